//! The warehouse of release 0.1. It has the same version numbers, but no delivery notes and no table
//! of their outcomes.

use ledgerline::{Application, ApplicationBuilder, BuildError, Event, Keys, Record, Rejection};
use ledgerline::{Table, Transaction};
use serde::Deserialize;

use crate::{Cancellation, ORDERS, Purchase, RESERVATIONS, STOCK, Stock};

#[derive(Deserialize)]
struct Delivery {
    item: String,
    quantity: u32,
}

impl Delivery {
    fn current(&self) -> crate::Delivery {
        crate::Delivery { note: None, item: self.item.clone(), quantity: self.quantity }
    }
}

impl Event for Delivery {
    type Output = Stock;

    fn declare(&self, keys: &mut Keys) {
        self.current().declare(keys);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Stock, Rejection> {
        self.current().apply(transaction)
    }
}

/// What both versions begin with.
pub(crate) fn builder(version: u32, orders: Table<u64, impl Record>) -> ApplicationBuilder {
    let tables = Application::builder("orders", version).table(STOCK).table(orders);
    tables.table(RESERVATIONS).stream::<Delivery>("deliveries", 2)
}

/// Version 1.
pub fn application() -> Result<Application, BuildError> {
    let builder = builder(1, ORDERS).stream::<Purchase>("purchases", 4);
    builder.stream::<Cancellation>("cancellations", 2).build()
}
