//! The tables that differ from Tallyway's.

use ledgerline::Table;
use serde::{Deserialize, Serialize};
use tallyway::{AccountId, Currency, EventId};

pub const WALLETS: Table<AccountId, Account> = Table::new("wallets", &["id"]);
pub const MERCHANTS: Table<AccountId, Account> = Table::new("merchants", &["id"]);
/// Each account's lines are numbered from 1, without gaps.
pub const STATEMENTS: Table<(Holder, u64, u64), Line> =
    Table::new("statements", &["holder", "account", "number"]).ordered_under(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    Wallet,
    Merchant,
}

#[derive(Serialize, Deserialize)]
pub struct Account {
    pub currency: Currency,
    pub balance: i64,
    /// How many its statement has.
    pub lines: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub event: EventId,
    /// It is negative if the account has paid.
    pub amount: i64,
    /// The account's balance afterwards.
    pub balance: i64,
}

impl Holder {
    pub fn table(self) -> Table<AccountId, Account> {
        match self {
            Holder::Wallet => WALLETS,
            Holder::Merchant => MERCHANTS,
        }
    }
}
