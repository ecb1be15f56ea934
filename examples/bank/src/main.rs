use std::time::Duration;

use ledgerline::{Application, BuildError, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: u64,
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);

#[derive(Deserialize)]
struct Transfer {
    id: Option<String>,
    from: u64,
    to: u64,
    amount: u64,
}

impl Event for Transfer {
    type Output = Account;

    fn id(&self) -> Option<impl std::fmt::Display> {
        self.id.as_ref()
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.from).read_write(ACCOUNTS, &self.to);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        let mut payer = transaction.get(ACCOUNTS, &self.from).ok_or("unknown_account")?;
        payer.balance = payer.balance.checked_sub(self.amount).ok_or("insufficient_funds")?;
        transaction.put(ACCOUNTS, &self.from, &payer);
        let mut payee = transaction.get_or_default(ACCOUNTS, &self.to);
        payee.balance = payee.balance.checked_add(self.amount).ok_or("too_rich")?;
        transaction.put(ACCOUNTS, &self.to, &payee);
        Ok(payer)
    }
}

fn application() -> Result<Application, BuildError> {
    Application::builder("bank", 1)
        .table(ACCOUNTS)
        .stream::<Transfer>("transfers", 4)
        .parse_ahead::<Transfer>()
        .once_per_id("transfers", Duration::from_secs(24 * 3600))
        .build()
}

fn main() -> Result<std::process::ExitCode, BuildError> {
    application().map(ledgerline::main)
}

#[test]
fn a_transfer_to_oneself_creates_no_money() {
    let mut bank = ledgerline::Harness::new(application().unwrap());
    bank.put(ACCOUNTS, &1, &Account { balance: 100 });
    assert_eq!(bank.send("transfers", r#"{"from":1,"to":1,"amount":30}"#)["status"], "applied");
    assert_eq!(bank.get(ACCOUNTS, &1).unwrap().balance, 100);
}

#[test]
fn a_resent_transfer_pays_once() {
    let mut bank = ledgerline::Harness::new(application().unwrap());
    bank.put(ACCOUNTS, &1, &Account { balance: 100 });
    let transfer = r#"{"id":"t-1","from":1,"to":2,"amount":30}"#;
    assert_eq!(bank.send("transfers", transfer)["balance"], 70);
    assert_eq!(bank.send("transfers", transfer)["repeat"], true);
    assert_eq!(bank.get(ACCOUNTS, &1).unwrap().balance, 70);
}
