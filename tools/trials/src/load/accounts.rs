//! The accounts: numbered from 0, with ids, currencies and balances that follow from the number.
//!
//! Most wallets are so rich that the busiest cannot run dry in a long run, which keeps the share of
//! rejections steady. The last few are poor, so that some rejections depend on the order of events.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde::{Deserialize, Serialize};

use super::aged::MAX_AGED_ENTRIES;
use super::draft::{push_number, push_text};

/// Account number `n` holds `CURRENCIES[n % 8]`.
pub const CURRENCIES: [&str; 8] = ["USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "SEK"];
pub(super) const CURRENCY_COUNT: u64 = CURRENCIES.len() as u64;

/// Stands for the aged entries in a folder of starting tables.
pub(crate) const RECIPE_FILE: &str = "entries.recipe";

const MIN_WALLETS: u64 = 32;
const MIN_MERCHANTS: u64 = 8;
const MAX_ACCOUNTS: u64 = 1 << 32;
const POOR_BALANCE: u64 = 2_000;
const POOR_DAILY_LIMIT: u64 = 20_000;
const ROWS_PER_WRITE: u64 = 50_000;

/// How many accounts and aged entries there are, from which everything else about them follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accounts {
    wallets: u64,
    merchants: u64,
    aged_entries: u64,
}

impl Accounts {
    /// What each merchant starts with.
    pub const MERCHANT_BALANCE: u64 = 1_000_000;
    /// The network's starting position in each currency.
    pub const FX_POSITION: u64 = 100_000_000_000_000;

    /// This many wallets, and a merchant for every twenty, as in production.
    pub fn new(wallets: u64) -> Result<Accounts> {
        Self::with_merchants(wallets, (wallets / 20).max(MIN_MERCHANTS))
    }

    /// This many wallets and merchants.
    pub fn with_merchants(wallets: u64, merchants: u64) -> Result<Accounts> {
        ensure!(
            wallets >= MIN_WALLETS && merchants >= MIN_MERCHANTS,
            "the load needs at least {MIN_WALLETS} wallets and {MIN_MERCHANTS} merchants"
        );
        ensure!(wallets.max(merchants) <= MAX_ACCOUNTS, "a table has {MAX_ACCOUNTS} rows at most");
        Ok(Accounts { wallets, merchants, aged_entries: 0 })
    }

    /// These accounts, with this many entries of earlier events between them.
    pub fn aged(self, aged_entries: u64) -> Result<Accounts> {
        ensure!(aged_entries <= MAX_AGED_ENTRIES, "there are {MAX_AGED_ENTRIES} entries at most");
        Ok(Accounts { aged_entries, ..self })
    }

    /// The text from which the aged entries can be made.
    pub fn recipe(self) -> String {
        serde_json::to_string(&self).expect("numbers can be serialized")
    }

    /// Reads a [`recipe`](Self::recipe).
    pub fn from_recipe(recipe: &str) -> Result<Accounts> {
        let Accounts { wallets, merchants, aged_entries } =
            serde_json::from_str(recipe).context("it is not a recipe that `generate` wrote")?;
        Self::with_merchants(wallets, merchants)?.aged(aged_entries)
    }

    /// The number of aged entries.
    pub fn aged_entries(self) -> u64 {
        self.aged_entries
    }

    /// The number of wallets.
    pub fn wallets(self) -> u64 {
        self.wallets
    }

    /// The number of merchants.
    pub fn merchants(self) -> u64 {
        self.merchants
    }

    /// The id of wallet or merchant number `number`. Ids are spread over all 53 bits, and distinct.
    #[inline]
    pub fn id(number: u64) -> u64 {
        const MASK: u64 = (1 << 53) - 1;
        // Each step can be undone, so no two numbers share an id.
        let id = (number + 1).wrapping_mul(0x0013_C6EF_372F_E94F) & MASK;
        let id = (id ^ (id >> 27)).wrapping_mul(0x000B_F584_76D1_CE4F) & MASK;
        id ^ (id >> 25)
    }

    /// The currency of wallet or merchant number `number`.
    #[inline]
    pub fn currency(number: u64) -> &'static str {
        CURRENCIES[(number % CURRENCY_COUNT) as usize]
    }

    /// What wallet number `number` starts with.
    pub fn balance(self, number: u64) -> u64 {
        if number < self.rich_wallets() { self.rich_balance() } else { POOR_BALANCE }
    }

    /// What wallet number `number` may spend in a day.
    pub fn daily_limit(self, number: u64) -> u64 {
        if number < self.rich_wallets() { self.rich_daily_limit() } else { POOR_DAILY_LIMIT }
    }

    /// Writes the starting tables into a folder: the accounts as CSV, and a recipe for any entries.
    pub fn write_tables(self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
        let recipe = folder.join(RECIPE_FILE);
        let written = match self.aged_entries {
            0 if recipe.exists() => fs::remove_file(&recipe),
            0 => Ok(()),
            _ => fs::write(&recipe, self.recipe()),
        };
        written.with_context(|| format!("cannot write {}", recipe.display()))?;
        let account = |line: &mut Vec<u8>, number, balance| {
            push_number(line, "", Self::id(number));
            push_text(line, ",", Self::currency(number));
            push_number(line, ",", balance);
        };
        write_table(folder, "wallets", "id,currency,balance", self.wallets, |line, number| {
            account(line, number, self.balance(number));
        })?;
        write_table(folder, "merchants", "id,currency,balance", self.merchants, |line, number| {
            account(line, number, Self::MERCHANT_BALANCE);
        })?;
        let header = "wallet,daily_limit,day,spent";
        write_table(folder, "limits", header, self.wallets, |line, number| {
            push_number(line, "", Self::id(number));
            push_number(line, ",", self.daily_limit(number));
            line.extend_from_slice(b",0,0");
        })?;
        let header = "currency,position,floor";
        write_table(folder, "fx_positions", header, CURRENCY_COUNT, |line, number| {
            push_text(line, "", Self::currency(number));
            push_number(line, ",", Self::FX_POSITION);
            line.extend_from_slice(b",0");
        })
    }

    /// Wallets below this number are rich. There are equally many in each currency.
    pub(super) fn rich_wallets(self) -> u64 {
        (self.wallets - self.poor_wallets()) / CURRENCY_COUNT * CURRENCY_COUNT
    }

    /// This many poor wallets follow the rich ones, equally many in each currency.
    pub(super) fn poor_wallets(self) -> u64 {
        (self.wallets / 64).next_multiple_of(CURRENCY_COUNT).max(CURRENCY_COUNT)
    }

    pub(super) fn rich_daily_limit(self) -> u64 {
        self.rich_balance() / 4 * 3
    }

    /// Keeps each currency's total well within the contract's 2^60.
    fn rich_balance(self) -> u64 {
        ((1 << 59) / self.wallets.div_ceil(CURRENCY_COUNT)).min(10_000_000_000_000)
    }
}

fn write_table(
    folder: &Path,
    name: &str,
    header: &str,
    rows: u64,
    write_row: impl Fn(&mut Vec<u8>, u64) + Sync,
) -> Result<()> {
    let path = folder.join(name).with_extension("csv");
    let write_file = || {
        let file = Mutex::new(File::create(&path)?);
        writeln!(file.lock(), "{header}")?;
        (0..rows.div_ceil(ROWS_PER_WRITE)).into_par_iter().try_for_each(|block| {
            let mut lines = Vec::new();
            for number in block * ROWS_PER_WRITE..rows.min((block + 1) * ROWS_PER_WRITE) {
                write_row(&mut lines, number);
                lines.push(b'\n');
            }
            file.lock().write_all(&lines)
        })
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
