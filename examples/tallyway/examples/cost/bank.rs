//! A bank as one would write it without a thought for speed.

use std::fmt::Display;
use std::time::Duration;

use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::{Case, spread, uuid};

#[derive(Default, Serialize, Deserialize)]
struct Account {
    owner: String,
    balance: u64,
    recent: Vec<u64>,
}

const ACCOUNTS: Table<String, Account> = Table::new("accounts", &["number"]);

#[derive(Deserialize)]
struct Transfer {
    id: String,
    from: String,
    to: String,
    amount: u64,
}

#[derive(Serialize)]
struct Receipt {
    balance: u64,
    payee: String,
}

impl Event for Transfer {
    type Output = Receipt;

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.from).read_write(ACCOUNTS, &self.to);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Receipt, Rejection> {
        let mut payer = transaction.get(ACCOUNTS, &self.from).ok_or("unknown_account")?;
        payer.balance = payer.balance.checked_sub(self.amount).ok_or("insufficient_funds")?;
        payer.recent.truncate(2);
        payer.recent.insert(0, self.amount);
        transaction.put(ACCOUNTS, &self.from, &payer);
        let mut payee = transaction.get_or_default(ACCOUNTS, &self.to);
        payee.balance += self.amount;
        transaction.put(ACCOUNTS, &self.to, &payee);
        Ok(Receipt { balance: payer.balance, payee: payee.owner })
    }
}

pub fn application() -> Application {
    let builder = Application::builder("bank", 1).table(ACCOUNTS);
    let builder = builder.stream::<Transfer>("transfers", 4).parse_ahead::<Transfer>();
    builder.once_per_id("transfers", Duration::from_secs(3600)).build().unwrap()
}

pub fn case(random: &mut SmallRng) -> Case {
    let [from, to] = [(); 2].map(|()| format!("DE{:020}", random.random::<u64>()));
    let (id, amount) = (uuid(random), spread(random, 5..15));
    let json = format!(r#"{{"id":"{id}","from":"{from}","to":"{to}","amount":{amount}}}"#);
    let line = format!("0,Ada Lovelace,{},[{}]", spread(random, 16..24), spread(random, 5..15));
    let row = Box::new(move |table: &crate::TableSchema, _: &str| {
        (table.name() == "accounts").then(|| line.clone())
    });
    Case { stream: "transfers", json, row }
}
