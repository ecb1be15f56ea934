//! The bank of release 0.1. It has the same version number, but no ids and no table of outcomes.

use ledgerline::{Application, BuildError, Event, Keys, Rejection, Transaction};
use serde::Deserialize;

use super::{ACCOUNTS, Account};

#[derive(Deserialize)]
struct Transfer {
    from: u64,
    to: u64,
    amount: u64,
}

impl Transfer {
    fn current(&self) -> super::Transfer {
        super::Transfer { id: None, from: self.from, to: self.to, amount: self.amount }
    }
}

impl Event for Transfer {
    type Output = Account;

    fn declare(&self, keys: &mut Keys) {
        self.current().declare(keys);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Account, Rejection> {
        self.current().apply(transaction)
    }
}

/// The tutorial's application, and then this one.
pub fn after_current() -> Result<[Application; 2], BuildError> {
    let builder = Application::builder("bank", 1).table(ACCOUNTS);
    Ok([super::application()?, builder.stream::<Transfer>("transfers", 4).build()?])
}
