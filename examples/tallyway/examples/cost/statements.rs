//! Transfers that append to both accounts' statements, which lie in an ordered table.

use ledgerline_api::{Application, Event, Keys, Rejection, Table, Transaction};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};

use crate::{Case, spread};

#[derive(Serialize, Deserialize)]
struct Account {
    balance: i64,
    lines: u64,
}

#[derive(Serialize, Deserialize)]
struct Line {
    other: u64,
    amount: i64,
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);
const LINES: Table<(u64, u64), Line> = Table::new("lines", &["account", "number"]).ordered_under(1);

#[derive(Deserialize)]
struct Transfer {
    from: u64,
    to: u64,
    amount: i64,
}

impl Event for Transfer {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        for account in [&self.from, &self.to] {
            keys.read_write(ACCOUNTS, account).write_under(LINES, account);
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let sides = [(self.from, self.to, -self.amount), (self.to, self.from, self.amount)];
        for (own, other, amount) in sides {
            let Account { balance, lines } = transaction.get(ACCOUNTS, &own).ok_or("unknown")?;
            transaction.put(
                ACCOUNTS,
                &own,
                &Account { balance: balance + amount, lines: lines + 1 },
            );
            transaction.put(LINES, &(own, lines), &Line { other, amount });
        }
        Ok(())
    }
}

pub fn application() -> Application {
    let builder = Application::builder("statements", 1).table(ACCOUNTS).table(LINES);
    builder.stream::<Transfer>("transfers", 4).parse_ahead::<Transfer>().build().unwrap()
}

pub fn case(random: &mut SmallRng) -> Case {
    let [from, to] = [(); 2].map(|()| random.random_range(0..40_000_000));
    let json = format!(r#"{{"from":{from},"to":{to},"amount":{}}}"#, spread(random, 5..15));
    let line = format!("0,{},{}", spread(random, 16..24), spread(random, 0..12));
    Case { stream: "transfers", json, row: Box::new(move |_, _| Some(line.clone())) }
}
