//! The starting tables: Tallyway's accounts, each with a statement that is made from a recipe.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ledgerline::Uuid;
use ledgerline::erased::{Cell, GeneratedRows, RowError, TableSchema, default_slot};
use ledgerline_trials::load::Accounts;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::tables::Holder;

const RECIPE_FILE: &str = "statements.recipe";

#[derive(clap::Args)]
pub struct Generate {
    /// There is a merchant for every twenty
    #[arg(long)]
    wallets: u64,
    /// How many lines each account's statement starts with
    #[arg(long)]
    lines: u32,
    /// A new folder for the tables
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// The statements before the first event. They are only bulk, and do not add up to any balance.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct History {
    pub accounts: Accounts,
    pub lines: u64,
}

impl Generate {
    pub fn run(self) -> Result<()> {
        ensure!(!self.out.exists(), "{} exists; name a new folder", self.out.display());
        History { accounts: Accounts::new(self.wallets)?, lines: self.lines.into() }
            .write(&self.out)
    }
}

pub fn from_recipe(recipe: &str) -> Result<Box<dyn GeneratedRows>, String> {
    Ok(Box::new(serde_json::from_str::<History>(recipe).map_err(|error| error.to_string())?))
}

impl History {
    pub fn write(self, folder: &Path) -> Result<()> {
        self.accounts.write_tables(folder)?;
        for path in ["wallets.csv", "merchants.csv"].map(|name| folder.join(name)) {
            let mut rows = BufReader::new(File::open(&path)?).lines();
            fs::remove_file(&path)?;
            let mut out = BufWriter::new(File::create(&path)?);
            writeln!(out, "{},lines", rows.next().context("it has a header")??)?;
            rows.try_for_each(|row| writeln!(out, "{},{}", row?, self.lines))?;
            out.flush()?;
        }
        Ok(fs::write(folder.join(RECIPE_FILE), serde_json::to_string(&self)?)?)
    }

    pub fn read(folder: &Path) -> Result<History> {
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(folder.join(RECIPE_FILE))?)?);
        read().with_context(|| format!("{} is not what `generate` wrote", folder.display()))
    }

    pub fn account_count(self) -> u64 {
        self.accounts.wallets() + self.accounts.merchants()
    }

    /// Whether the account at this place among all is a merchant's, and its id.
    pub fn account(self, place: u64) -> (bool, u64) {
        let merchant = place.checked_sub(self.accounts.wallets());
        (merchant.is_some(), Accounts::id(merchant.unwrap_or(place)))
    }

    /// The event, the amount and the balance of an account's line.
    pub fn line(account: u64, number: u64) -> (Uuid, i64, i64) {
        let random = xxh3_128([account, number].map(u64::to_le_bytes).as_flattened());
        (Uuid::from_u128(random), random as i64 >> 52, (random >> 84) as i64)
    }
}

pub fn holder_name(is_merchant: bool) -> &'static str {
    if is_merchant { "merchant" } else { "wallet" }
}

impl GeneratedRows for History {
    fn count(&self) -> u64 {
        self.account_count() * self.lines
    }

    fn slot(&self, number: u64) -> u16 {
        let (is_merchant, id) = self.account(number / self.lines);
        let parent = (if is_merchant { Holder::Merchant } else { Holder::Wallet }, id);
        default_slot(postcard::to_slice(&parent, &mut [0; 16]).expect("it is two numbers"))
    }

    fn encode(
        &self,
        number: u64,
        table: &TableSchema,
        key: &mut Vec<u8>,
        row: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let ((is_merchant, id), number) =
            (self.account(number / self.lines), number % self.lines + 1);
        let ((event, amount, balance), text) =
            (History::line(id, number), &mut Uuid::encode_buffer());
        let of_key = [Cell::Text(holder_name(is_merchant)), Cell::U64(id), Cell::U64(number)];
        let event = Cell::Text(event.hyphenated().encode_lower(text));
        table.encode(
            of_key.into_iter().chain([event, Cell::I64(amount), Cell::I64(balance)]),
            key,
            row,
        )
    }
}
