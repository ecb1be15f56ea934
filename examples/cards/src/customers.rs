//! Customers, whom a unique index finds by their e-mail addresses.

use std::fmt::Display;

use ledgerline::{Event, Index, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

use crate::statements::{STATEMENTS, credit};
use crate::{CARDS, Money, require};

#[derive(Serialize, Deserialize)]
pub struct Customer {
    /// In lower case.
    email: String,
    name: String,
    card: u64,
}

pub const CUSTOMERS: Table<u64, Customer> = Table::new("customers", &["id"]);
pub const BY_EMAIL: Index<u64, Customer, String> =
    Index::new("customers_by_email", CUSTOMERS, &["email"]).unique();

/// Adds or changes a customer. The index rejects it if another has that address.
#[derive(Deserialize)]
pub struct Registration {
    customer: u64,
    email: String,
    name: String,
    card: u64,
}

impl Event for Registration {
    type Output = ();

    fn declare(&self, keys: &mut Keys) {
        keys.write(CUSTOMERS, &self.customer).read(CARDS, &self.card);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        transaction.get(CARDS, &self.card).ok_or("unknown_card")?;
        let (email, name) = (self.email.to_ascii_lowercase(), self.name.clone());
        transaction.put(CUSTOMERS, &self.customer, &Customer { email, name, card: self.card });
        Ok(())
    }
}

/// Moves money from a card to that of the customer with an address.
#[derive(Deserialize)]
pub struct Gift {
    id: String,
    card: u64,
    to: String,
    amount: Money,
}

impl Event for Gift {
    type Output = ();

    fn id(&self) -> Option<impl Display> {
        Some(&self.id)
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_by(BY_EMAIL, &self.to.to_ascii_lowercase());
        keys.read_write_any(CARDS).read_write_any(STATEMENTS);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        require(self.amount > Money::ZERO, "bad_amount")?;
        let found = transaction.get_by(BY_EMAIL, &self.to.to_ascii_lowercase());
        let (_, customer) = found.ok_or("unknown_email")?;
        credit(transaction, self.card, -self.amount, format!("given to {}", customer.name))?;
        credit(transaction, customer.card, self.amount, format!("given by card {}", self.card))
    }
}
