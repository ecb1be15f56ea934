//! The five tables.
//!
//! A wallet and its limit have the same key, so they are always on the same shard. No key or row here
//! can have a value that would not read back, so all are stored unchecked.

use ledgerline_api::Table;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{AccountId, Currency, EventId};

/// Customers' accounts.
pub const WALLETS: Table<AccountId, Account> = Table::new("wallets", &["id"]).unchecked();
/// Businesses' accounts. Merchant 7 has nothing to do with wallet 7.
pub const MERCHANTS: Table<AccountId, Account> = Table::new("merchants", &["id"]).unchecked();
/// What a wallet may spend in a day. A wallet without a row has no limit.
pub const LIMITS: Table<AccountId, Limit> = Table::new("limits", &["wallet"]).unchecked();
/// The network's own holdings, through which currencies are exchanged.
pub const FX_POSITIONS: Table<Currency, FxPosition> =
    Table::new("fx_positions", &["currency"]).unchecked();
/// What became of each event id.
pub const ENTRIES: Table<EventId, Entry> = Table::new("entries", &["id"]).unchecked();

/// A wallet or a merchant. Like all money here, its balance is in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The only currency that it holds.
    pub currency: Currency,
    /// Negative only if it started so.
    #[serde(deserialize_with = "bounded")]
    pub balance: i64,
}

/// A wallet's daily limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    /// The most that `spent` may reach.
    #[serde(deserialize_with = "bounded")]
    pub daily_limit: i64,
    /// The latest day on which the wallet paid, counted from 1970.
    #[serde(deserialize_with = "bounded")]
    pub day: i64,
    /// What has been counted against that day.
    #[serde(deserialize_with = "bounded")]
    pub spent: i64,
}

/// The network's holding of one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FxPosition {
    /// How much it holds.
    #[serde(deserialize_with = "bounded")]
    pub position: i64,
    /// No exchange may take the position below this.
    #[serde(deserialize_with = "bounded")]
    pub floor: i64,
}

/// The record of one event, applied or rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Which stream it came from.
    pub kind: Kind,
    /// What became of it.
    pub status: Status,
    /// A merchant for a refund, and otherwise a wallet.
    pub payer: AccountId,
    /// A merchant for a payment, and otherwise a wallet.
    pub payee: AccountId,
    /// What the payer was to lose.
    #[serde(deserialize_with = "bounded")]
    pub amount: i64,
    /// What the payee was to gain.
    #[serde(deserialize_with = "bounded")]
    pub credited: i64,
    /// How much of `credited` has been refunded since.
    #[serde(deserialize_with = "bounded")]
    pub refunded: i64,
}

/// The three kinds of movement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// From a wallet to a wallet.
    Transfer,
    /// From a wallet to a merchant.
    Payment,
    /// From a merchant back to a wallet.
    Refund,
}

/// What became of a well-formed event with a new id. The rejections are in the order of their rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The money moved.
    Applied,
    /// A transfer names one wallet twice.
    SameAccount,
    /// The payer or the payee does not exist.
    UnknownAccount,
    /// The payer or the payee holds another currency.
    CurrencyMismatch,
    /// A refund names no applied payment between its two accounts.
    UnknownPayment,
    /// Refunds would add up to more than the payment credited.
    RefundExceedsPayment,
    /// The payer has less than the amount.
    InsufficientFunds,
    /// The payer would pass its daily limit.
    LimitExceeded,
    /// A currency has no position, or the credited one would fall below its floor.
    FxUnavailable,
}

impl Status {
    /// The status as tables and results spell it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Applied => "applied",
            Self::SameAccount => "same_account",
            Self::UnknownAccount => "unknown_account",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::UnknownPayment => "unknown_payment",
            Self::RefundExceedsPayment => "refund_exceeds_payment",
            Self::InsufficientFunds => "insufficient_funds",
            Self::LimitExceeded => "limit_exceeded",
            Self::FxUnavailable => "fx_unavailable",
        }
    }
}

/// Holds starting data to ±2^60, which leaves the rules room to add. A stored value is exempt, as
/// it may have grown past that since.
#[inline]
fn bounded<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    let is_starting_data = deserializer.is_human_readable();
    let value = i64::deserialize(deserializer)?;
    if is_starting_data && value.unsigned_abs() > 1 << 60 {
        return Err(D::Error::custom(format_args!("{value} is not between -2^60 and 2^60")));
    }
    Ok(value)
}
