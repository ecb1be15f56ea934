//! Folders of CSV tables: loading the model from one, and comparing the model with one.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{BuildHasher, Hash};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail};
use hashbrown::DefaultHashBuilder;
use parking_lot::Mutex;
use rayon::iter::ParallelIterator;

use super::by_id::ById;
use super::{Account, Currency, Entry, EventId, FxPosition, Limit, Lines, Model, Reason};
use crate::Stream;
use crate::load::{Accounts, RECIPE_FILE};

/// So many rows are asked for together before they are compared.
const WARMED_ROWS: usize = 128;

/// For each currency, the sum of wallet balances, merchant balances and the FX position.
pub type Totals = BTreeMap<Currency, i128>;

/// How a folder of tables compares with the model.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// The rows in the folder.
    pub rows: u64,
    /// The money in the folder.
    pub totals: Totals,
    /// One difference for each table that has any. Empty if the folder equals the model.
    pub differences: Vec<String>,
}

impl Model {
    /// Reads starting tables from a folder of CSV files.
    pub fn load(folder: &Path) -> Result<Model> {
        Model::load_with(folder, folder)
    }

    /// As [`Model::load`], with another reader for the folder's files.
    pub fn load_with(folder: &Path, tables: &(impl Lines + ?Sized)) -> Result<Model> {
        let mut model = Model::default();
        let recipe = folder.join(RECIPE_FILE);
        if recipe.exists() {
            let read = || Accounts::from_recipe(&std::fs::read_to_string(&recipe)?);
            let aged = read().with_context(|| format!("cannot read {}", recipe.display()))?;
            model.entries.aged = Some(aged);
        }
        let Model { wallets, merchants, limits, fx_positions, entries } = &mut model;
        WALLETS.load(tables, wallets.filler())?;
        FX_POSITIONS.load(tables, in_turn(|id, row| fx_positions.insert(id, row).is_none()))?;
        MERCHANTS.load(tables, merchants.filler())?;
        LIMITS.load(tables, limits.filler())?;
        ENTRIES.load(tables, in_turn(|id, row| entries.add(id, row)))?;
        Ok(model)
    }

    /// Compares every row of some tables with the model's. Fails only if they cannot be read.
    pub fn compare(&self, tables: &(impl Lines + ?Sized)) -> Result<Comparison> {
        let mut found = Comparison::default();
        WALLETS.compare_by_id(tables, &self.wallets, &mut found)?;
        MERCHANTS.compare_by_id(tables, &self.merchants, &mut found)?;
        LIMITS.compare_by_id(tables, &self.limits, &mut found)?;
        let currencies = self.fx_positions.keys().copied();
        FX_POSITIONS.compare(tables, currencies, |_| {}, |id| self.fx_position(id), &mut found)?;
        let warm = |rows: &[(&str, EventId, Entry)]| {
            rows.iter().for_each(|(_, id, _)| self.entries.warm_index(id));
            rows.iter().for_each(|(_, id, _)| self.entries.warm_row(id));
        };
        ENTRIES.compare(tables, self.entries.ids(), warm, |id| self.entry(id), &mut found)?;
        Ok(found)
    }

    /// The money in the model.
    pub fn totals(&self) -> Totals {
        let accounts = self.wallets.rows().chain(self.merchants.rows());
        let sums = accounts.fold(Totals::new, |mut sums, account| {
            add_money(&mut sums, [(account.currency, account.balance)]);
            sums
        });
        let positions = self.fx_positions.iter().map(|(currency, row)| (*currency, row.position));
        let mut totals = Totals::new();
        add_money(&mut totals, sums.collect::<Vec<_>>().into_iter().flatten());
        add_money(&mut totals, positions);
        totals
    }
}

/// The money in a folder of CSV files.
pub fn totals_in(folder: &Path) -> Result<Totals> {
    let totals = Mutex::default();
    WALLETS.count_money(folder, &totals)?;
    MERCHANTS.count_money(folder, &totals)?;
    FX_POSITIONS.count_money(folder, &totals)?;
    Ok(totals.into_inner())
}

fn add_money<N: Into<i128>>(totals: &mut Totals, money: impl IntoIterator<Item = (Currency, N)>) {
    for (currency, amount) in money {
        *totals.entry(currency).or_default() += amount.into();
    }
}

/// Adds blocks of rows one at a time, with a function that says whether a key was new.
fn in_turn<Key: Copy, Row: Copy>(
    add: impl FnMut(Key, Row) -> bool + Send,
) -> impl Fn(&[(&str, Key, Row)]) -> Option<usize> + Sync {
    let add = Mutex::new(add);
    move |rows| {
        let mut add = add.lock();
        rows.iter().position(|&(_, key, row)| !add(key, row))
    }
}

/// The cells of one line that have not been taken yet.
struct Cells<'a>(Option<&'a str>);

impl<'a> Cells<'a> {
    #[inline]
    fn next(&mut self) -> Option<&'a str> {
        let rest = self.0.take()?;
        let Some(end) = rest.bytes().position(|byte| byte == b',') else { return Some(rest) };
        self.0 = Some(&rest[end + 1..]);
        Some(&rest[..end])
    }

    #[inline]
    fn number<N: FromStr>(&mut self) -> Option<N> {
        self.next()?.parse().ok()
    }

    #[inline]
    fn text(&mut self) -> Option<&[u8]> {
        self.next().map(str::as_bytes)
    }
}

/// The form of one table's file.
struct Table<Key, Row> {
    name: &'static str,
    header: &'static str,
    parse: fn(&mut Cells) -> Option<(Key, Row)>,
    money: fn(&Key, &Row) -> Option<(Currency, i64)>,
}

const WALLETS: Table<u64, Account> = Table {
    name: "wallets",
    header: "id,currency,balance",
    parse: |cells| {
        let (id, currency) = (cells.number()?, Currency::parse(cells.text()?)?);
        Some((id, Account { currency, balance: cells.number()? }))
    },
    money: |_, account| Some((account.currency, account.balance)),
};

const MERCHANTS: Table<u64, Account> = Table { name: "merchants", ..WALLETS };

const LIMITS: Table<u64, Limit> = Table {
    name: "limits",
    header: "wallet,daily_limit,day,spent",
    parse: |cells| {
        let (wallet, daily_limit) = (cells.number()?, cells.number()?);
        Some((wallet, Limit { daily_limit, day: cells.number()?, spent: cells.number()? }))
    },
    money: |_, _| None,
};

const FX_POSITIONS: Table<Currency, FxPosition> = Table {
    name: "fx_positions",
    header: "currency,position,floor",
    parse: |cells| {
        let currency = Currency::parse(cells.text()?)?;
        Some((currency, FxPosition { position: cells.number()?, floor: cells.number()? }))
    },
    money: |currency, row| Some((*currency, row.position)),
};

const ENTRIES: Table<EventId, Entry> = Table {
    name: "entries",
    header: "id,kind,status,payer,payee,amount,credited,refunded",
    parse: |cells| {
        let id = EventId::parse(cells.text()?)?;
        let kind = cells.text()?;
        let entry = Entry {
            kind: Stream::ALL.into_iter().find(|stream| stream.kind().as_bytes() == kind)?,
            rejected: match cells.text()? {
                b"applied" => None,
                reason => Some(Reason::parse(reason)?),
            },
            payer: cells.number()?,
            payee: cells.number()?,
            amount: cells.number()?,
            credited: cells.number()?,
            refunded: cells.number()?,
        };
        Some((id, entry))
    },
    money: |_, _| None,
};

/// A set of keys, boiled down so that two sets are compared without sorting or keeping either.
#[derive(Default, PartialEq)]
struct KeySet {
    count: u64,
    hash_sum: u64,
}

impl KeySet {
    fn join(&mut self, other: KeySet) {
        self.count += other.count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }

    fn add(&mut self, hasher: &DefaultHashBuilder, keys: impl Iterator<Item: Hash>) {
        for key in keys {
            self.count += 1;
            self.hash_sum = self.hash_sum.wrapping_add(hasher.hash_one(key));
        }
    }
}

impl<Row: Copy + Debug + PartialEq + Send + Sync> Table<u64, Row> {
    fn compare_by_id(
        &self,
        tables: &(impl Lines + ?Sized),
        model: &ById<Row>,
        comparison: &mut Comparison,
    ) -> Result<()> {
        let warm = |rows: &[(&str, u64, Row)]| rows.iter().for_each(|(_, id, _)| model.warm(*id));
        self.compare(tables, model.ids(), warm, |id| model.get(id), comparison)
    }
}

impl<Key: Copy + Hash, Row: Copy + Debug + PartialEq> Table<Key, Row> {
    /// Gives every block of rows to `add`, which returns the place of a key that was not new.
    fn load(
        &self,
        tables: &(impl Lines + ?Sized),
        add: impl Fn(&[(&str, Key, Row)]) -> Option<usize> + Sync,
    ) -> Result<()> {
        self.scan(tables, |rows| match add(rows) {
            Some(place) => bail!("the key of `{}` appears twice", rows[place].0),
            None => Ok(()),
        })
    }

    fn count_money(&self, folder: &Path, totals: &Mutex<Totals>) -> Result<()> {
        self.scan(folder, |rows| {
            let money = self.money_in(rows);
            add_money(&mut totals.lock(), money);
            Ok(())
        })
    }

    fn money_in(&self, rows: &[(&str, Key, Row)]) -> Totals {
        let mut totals = Totals::new();
        add_money(&mut totals, rows.iter().filter_map(|(_, key, row)| (self.money)(key, row)));
        totals
    }

    fn compare(
        &self,
        tables: &(impl Lines + ?Sized),
        model_keys: impl Iterator<Item = Key> + Send,
        warm: impl Fn(&[(&str, Key, Row)]) + Sync,
        model_row: impl Fn(Key) -> Option<Row> + Sync,
        comparison: &mut Comparison,
    ) -> Result<()> {
        let hasher = DefaultHashBuilder::default();
        let seen = Mutex::new((KeySet::default(), None, &mut comparison.totals));
        let check = |rows: &[(&str, Key, Row)]| {
            let mut warmed = rows.chunks(WARMED_ROWS).inspect(|some| warm(some)).flatten();
            let wrong = warmed.find_map(|&(line, key, row)| match model_row(key) {
                Some(expected) if expected == row => None,
                Some(expected) => Some(format!("has `{line}`, but the serial run {expected:?}")),
                None => Some(format!("has `{line}`, but the serial run has no such key")),
            });
            let money = self.money_in(rows);
            let mut these = KeySet::default();
            these.add(&hasher, rows.iter().map(|(_, key, _)| key));
            let (keys, first_wrong, totals) = &mut *seen.lock();
            keys.join(these);
            add_money(totals, money);
            *first_wrong = first_wrong.take().or(wrong);
            Ok(())
        };
        let (mut expected, is_whole) = (KeySet::default(), !tables.is_sampled(self.name));
        std::thread::scope(|threads| {
            threads.spawn(|| expected.add(&hasher, model_keys.take_while(|_| is_whole)));
            self.scan(tables, check)
        })?;
        let (keys, wrong, _) = seen.into_inner();
        let incomplete = (is_whole && keys != expected).then(|| {
            let (found, expected) = (keys.count, expected.count);
            format!("lacks or repeats rows: it has {found}, and the serial run {expected}")
        });
        comparison.rows += keys.count;
        let difference = wrong.or(incomplete).map(|what| format!("{} {what}", self.name));
        comparison.differences.extend(difference);
        Ok(())
    }

    /// Calls `visit` on many threads, with blocks of (line, key, row) in no particular order.
    fn scan(
        &self,
        tables: &(impl Lines + ?Sized),
        visit: impl Fn(&[(&str, Key, Row)]) -> Result<()> + Sync,
    ) -> Result<()> {
        tables.scan(self.name, self.header, &|block| {
            let rows = str::from_utf8(block)?.split_terminator('\n');
            visit(&rows.map(|line| self.parse_line(line)).collect::<Result<Vec<_>>>()?)
        })
    }

    fn parse_line<'a>(&self, line: &'a str) -> Result<(&'a str, Key, Row)> {
        let mut cells = Cells(Some(line));
        let parsed = (self.parse)(&mut cells).filter(|_| cells.text().is_none());
        let (key, row) = parsed.ok_or_else(|| anyhow!("{line:?} is not `{}`", self.header))?;
        Ok((line, key, row))
    }
}
