//! Accounts, and transfers between them. Replace these with your own tables and events.

use std::fmt::Display;
use std::time::Duration;

use ledgerline_api::{Application, BuildError, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

/// A row. Each field is a column.
#[derive(Default, Serialize, Deserialize)]
struct Account {
    balance: u64,
}

const ACCOUNTS: Table<u64, Account> = Table::new("accounts", &["id"]);

/// An event, which clients send as JSON.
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

    /// Names every row that `apply` may use.
    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ACCOUNTS, &self.from);
        keys.read_write(ACCOUNTS, &self.to);
    }

    /// Runs as one transaction, which an error undoes. Every replica must reach the same result,
    /// so use no I/O, system clock or random numbers here.
    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        let Some(mut payer) = transaction.get(ACCOUNTS, &self.from) else {
            return Err("unknown_account".into());
        };
        if payer.balance < self.amount {
            return Err("insufficient_funds".into());
        }
        payer.balance -= self.amount;
        transaction.put(ACCOUNTS, &self.from, &payer);

        // Read after the write above, since the payee may be the payer.
        let mut payee = transaction.get_or_default(ACCOUNTS, &self.to);
        payee.balance = payee.balance.checked_add(self.amount).ok_or("too_rich")?;
        transaction.put(ACCOUNTS, &self.to, &payee);
        Ok(transaction.get_or_default(ACCOUNTS, &self.from))
    }
}

/// The tables and streams, which the server runs.
pub fn application() -> Result<Application, BuildError> {
    Application::builder("{name}", 1)
        .table(ACCOUNTS)
        .stream::<Transfer>("transfers", 4)
        // A transfer that is resent within a day gets its first result, and pays nothing.
        .once_per_id("transfers", Duration::from_secs(24 * 3600))
        .build()
}

#[cfg(test)]
mod tests {
    use ledgerline_api::Harness;

    use super::*;

    fn ledger() -> Harness {
        let mut ledger = Harness::new(application().unwrap());
        ledger.put(ACCOUNTS, &1, &Account { balance: 100 });
        ledger
    }

    #[test]
    fn a_resent_transfer_pays_once() {
        let mut ledger = ledger();
        let transfer = r#"{"id":"t-1","from":1,"to":2,"amount":30}"#;
        assert_eq!(ledger.send("transfers", transfer)["balance"], 70);
        assert_eq!(ledger.send("transfers", transfer)["repeat"], true);
        assert_eq!(ledger.get(ACCOUNTS, &2).unwrap().balance, 30);
    }

    #[test]
    fn an_overdraft_changes_nothing() {
        let mut ledger = ledger();
        let result = ledger.send("transfers", r#"{"id":"t-1","from":1,"to":2,"amount":101}"#);
        assert_eq!(result["reason"], "insufficient_funds");
        assert_eq!(ledger.get(ACCOUNTS, &1).unwrap().balance, 100);
        assert!(ledger.get(ACCOUNTS, &2).is_none());
    }

    #[test]
    fn a_transfer_to_oneself_creates_no_money() {
        let result = ledger().send("transfers", r#"{"id":"t-1","from":1,"to":1,"amount":30}"#);
        assert_eq!(result["balance"], 100);
    }
}
