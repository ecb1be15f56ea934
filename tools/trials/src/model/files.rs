//! Folders of CSV tables: loading the model from one, and comparing the model with one.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::hash::{BuildHasher, Hash};
use std::path::Path;
use std::str::{FromStr, Split};

use anyhow::{Context, Result, anyhow, ensure};
use hashbrown::DefaultHashBuilder;
use parking_lot::Mutex;

use super::{Account, Currency, Entry, EventId, FxPosition, Limit, Lines, Model, Reason};
use crate::Stream;
use crate::load::{Accounts, RECIPE_FILE};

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
        // One thread at a time can add to a table, so the two large ones are filled side by side.
        let (accounts, others) = rayon::join(
            || {
                WALLETS.load(tables, |id, row| wallets.add(id, row))?;
                FX_POSITIONS.load(tables, |id, row| fx_positions.insert(id, row).is_none())?;
                MERCHANTS.load(tables, |id, row| merchants.add(id, row))
            },
            || {
                LIMITS.load(tables, |id, row| limits.add(id, row))?;
                ENTRIES.load(tables, |id, row| entries.add(id, row))
            },
        );
        accounts.and(others).map(|()| model)
    }

    /// Compares every row of some tables with the model's. Fails only if they cannot be read.
    pub fn compare(&self, tables: &(impl Lines + ?Sized)) -> Result<Comparison> {
        let mut found = Comparison::default();
        WALLETS.compare(tables, self.wallets.ids(), |id| self.wallet(id), &mut found)?;
        let merchants = self.merchants.ids();
        MERCHANTS.compare(tables, merchants, |id| self.merchant(id), &mut found)?;
        LIMITS.compare(tables, self.limits.ids(), |id| self.limit(id), &mut found)?;
        let currencies = self.fx_positions.keys().copied();
        FX_POSITIONS.compare(tables, currencies, |id| self.fx_position(id), &mut found)?;
        ENTRIES.compare(tables, self.entries.ids(), |id| self.entry(id), &mut found)?;
        Ok(found)
    }

    /// The money in the model.
    pub fn totals(&self) -> Totals {
        let accounts = self.wallets.rows().chain(self.merchants.rows());
        let balances = accounts.map(|account| (account.currency, account.balance));
        let positions = self.fx_positions.iter().map(|(currency, row)| (*currency, row.position));
        let mut totals = Totals::new();
        add_money(&mut totals, balances.chain(positions));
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

/// The cells of one line, from left to right.
struct Cells<'a>(Split<'a, [char; 1]>);

impl Cells<'_> {
    fn number<N: FromStr>(&mut self) -> Option<N> {
        self.0.next()?.parse().ok()
    }

    fn text(&mut self) -> Option<&[u8]> {
        self.0.next().map(str::as_bytes)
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
    fn add(&mut self, hasher: &DefaultHashBuilder, keys: impl Iterator<Item: Hash>) {
        for key in keys {
            self.count += 1;
            self.hash_sum = self.hash_sum.wrapping_add(hasher.hash_one(key));
        }
    }
}

impl<Key: Copy + Hash, Row: Copy + Debug + PartialEq> Table<Key, Row> {
    /// Gives every row to `add`, which says whether its key was new.
    fn load(
        &self,
        tables: &(impl Lines + ?Sized),
        add: impl FnMut(Key, Row) -> bool + Send,
    ) -> Result<()> {
        let add = Mutex::new(add);
        self.scan(tables, |rows| {
            let mut add = add.lock();
            for (line, key, row) in rows {
                ensure!(add(*key, *row), "the key of `{line}` appears twice");
            }
            Ok(())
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
        model_row: impl Fn(Key) -> Option<Row> + Sync,
        comparison: &mut Comparison,
    ) -> Result<()> {
        let hasher = DefaultHashBuilder::default();
        let seen = Mutex::new((KeySet::default(), None, &mut comparison.totals));
        let check = |rows: &[(&str, Key, Row)]| {
            let wrong = rows.iter().find_map(|&(line, key, row)| match model_row(key) {
                Some(expected) if expected == row => None,
                Some(expected) => Some(format!("has `{line}`, but the serial run {expected:?}")),
                None => Some(format!("has `{line}`, but the serial run has no such key")),
            });
            let money = self.money_in(rows);
            let (keys, first_wrong, totals) = &mut *seen.lock();
            keys.add(&hasher, rows.iter().map(|(_, key, _)| key));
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
        let mut cells = Cells(line.split([',']));
        let parsed = (self.parse)(&mut cells).filter(|_| cells.text().is_none());
        let (key, row) = parsed.ok_or_else(|| anyhow!("{line:?} is not `{}`", self.header))?;
        Ok((line, key, row))
    }
}
