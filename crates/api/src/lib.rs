//! What an application author sees: tables, streams, keys and transactions.
//!
//! An application is a set of [`Table`]s and of streams of [`Event`]s. Each event first declares
//! the keys it will touch, then runs as one transaction on those rows.
//!
//! ```
//! use ledgerline_api::{Application, Event, Harness, Keys, Rejection, Table, Transaction};
//! use serde::{Deserialize, Serialize};
//!
//! #[derive(Default, Serialize, Deserialize)]
//! struct Account { balance: u64 }
//!
//! const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
//!
//! #[derive(Deserialize)]
//! struct Transfer { from: u64, to: u64, amount: u64 }
//!
//! impl Event for Transfer {
//!     type Output = Account;
//!
//!     fn declare(&self, keys: &mut Keys) {
//!         keys.read_write(ACCOUNTS, &self.from).read_write(ACCOUNTS, &self.to);
//!     }
//!
//!     fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
//!         let mut payer = transaction.get(ACCOUNTS, &self.from).ok_or("unknown_account")?;
//!         payer.balance = payer.balance.checked_sub(self.amount).ok_or("insufficient_funds")?;
//!         transaction.put(ACCOUNTS, &self.from, &payer);
//!         let mut payee = transaction.get_or_default(ACCOUNTS, &self.to);
//!         payee.balance += self.amount;
//!         transaction.put(ACCOUNTS, &self.to, &payee);
//!         Ok(payer)
//!     }
//! }
//!
//! let bank = Application::builder("bank", 1).table(ACCOUNTS).stream::<Transfer>("transfers", 4);
//! let mut ledger = Harness::new(bank.build()?);
//! ledger.put(ACCOUNTS, &1, &Account { balance: 100 });
//! assert_eq!(ledger.send("transfers", r#"{"from":1,"to":2,"amount":30}"#)["balance"], 70);
//! assert_eq!(ledger.get(ACCOUNTS, &2).unwrap().balance, 30);
//! # Ok::<(), ledgerline_api::BuildError>(())
//! ```
//!
//! The engine sees none of these types. It works on bytes, through [`erased`].

#[macro_use]
extern crate ledgerline_planted;

mod application;
mod captured;
mod columns;
mod decimal;
pub mod erased;
mod event;
mod fields;
mod frame;
mod harness;
mod index;
mod key_range;
mod key_set;
mod keys;
mod numbers;
mod outcome;
mod output;
mod overflow;
mod packed;
mod panics;
mod prefetch;
mod reach;
mod rejection;
mod rules;
mod scopes;
mod short;
mod source_record;
mod stored;
mod table;
mod timers;
mod timestamp;
mod transaction;
mod unfetched;
mod values;
mod writes;

pub use application::{Application, ApplicationBuilder, BuildError, UncaughtOverflow};
pub use captured::{Change, Emitted};
pub use decimal::{Decimal, ParseDecimalError};
pub use event::{Codec, Event};
pub use fields::{Fields, Token};
pub use harness::Harness;
pub use index::Index;
pub use key_range::{KeyRange, Prefix};
pub use keys::Keys;
pub use output::Output;
pub use rejection::Rejection;
pub use source_record::SourceRecord;
pub use table::{Placement, Record, Table};
pub use timers::Timers;
pub use timestamp::{ParseTimestampError, Timestamp};
pub use transaction::Transaction;
#[doc(no_inline)]
pub use uuid::Uuid;
