//! An application that is not tuned for speed: it has the default JSON codec, rows that hold
//! strings, and a table of outcomes.

use std::fmt::Display;
use std::time::Duration;

use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
struct Account {
    currency: String,
    balance: u64,
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);

#[derive(Deserialize)]
struct Transfer {
    id: String,
    from: u64,
    to: u64,
    amount: u64,
}

impl Event for Transfer {
    type Output = Account;

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.from).read_write(ACCOUNTS, &self.to);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        let mut payer = transaction.get(ACCOUNTS, &self.from).ok_or("unknown_account")?;
        payer.balance = payer.balance.checked_sub(self.amount).ok_or("insufficient_funds")?;
        transaction.put(ACCOUNTS, &self.from, &payer);
        let mut payee = transaction.get(ACCOUNTS, &self.to).ok_or("unknown_account")?;
        payee.balance += self.amount;
        transaction.put(ACCOUNTS, &self.to, &payee);
        Ok(payer)
    }
}

pub fn application(parses_ahead: bool) -> Application {
    let builder =
        Application::builder("bank", 1).table(ACCOUNTS).stream::<Transfer>("transfers", 4);
    let builder = if parses_ahead { builder.parse_ahead::<Transfer>() } else { builder };
    builder.once_per_id("transfers", Duration::from_secs(3600)).build().expect("it is well formed")
}

/// Two transfers in five go to one account. Each has so many members that the bank ignores.
pub fn transfer(number: u64, other_members: usize) -> String {
    let random = xxh3_64(&number.to_le_bytes());
    let (from, to) = (random >> 40, if number % 5 < 2 { 0 } else { random % (1 << 24) });
    let others = String::from_iter((0..other_members).map(|it| format!(r#","note{it}":"{from}""#)));
    format!(r#"{{"id":"{random:x}","from":{from},"to":{to},"amount":{}{others}}}"#, random % 999)
}
