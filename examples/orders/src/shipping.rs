//! Version 2: orders can be shipped, and then no longer cancelled.
//!
//! It adds a column, a table and a stream. Version 1 stays as it is, because nodes go on running it
//! until this one is activated.

use ledgerline::{Application, BuildError, Event, Keys, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

use crate::{Delivery, RESERVATIONS, STOCK, WEEK};

const ORDERS: Table<u64, Order> = Table::new("orders", &["id"]);
const PARCELS: Table<u64, Parcel> = Table::new("parcels", &["order"]);

#[derive(Serialize, Deserialize)]
struct Order {
    customer: String,
    items: u32,
    /// Rows that version 1 wrote get the default.
    #[serde(default)]
    shipped: bool,
}

#[derive(Serialize, Deserialize)]
struct Parcel {
    carrier: String,
}

#[derive(Deserialize)]
struct Purchase(crate::Purchase);

impl Event for Purchase {
    type Output = Order;

    fn declare(&self, keys: &mut Keys) {
        self.0.declare_lines(keys.read_write(ORDERS, &self.0.order));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Order, Rejection> {
        if transaction.get(ORDERS, &self.0.order).is_some() {
            return Err("duplicate_order".into());
        }
        let items = self.0.reserve_lines(transaction)?;
        let order = Order { customer: self.0.customer.clone(), items, shipped: false };
        transaction.put(ORDERS, &self.0.order, &order);
        Ok(order)
    }
}

#[derive(Deserialize)]
struct Cancellation(crate::Cancellation);

impl Event for Cancellation {
    type Output = Order;

    fn declare(&self, keys: &mut Keys) {
        self.0.declare_items(keys.read_write(ORDERS, &self.0.order));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Order, Rejection> {
        let mut order = transaction.get(ORDERS, &self.0.order).ok_or("unknown_order")?;
        if order.shipped {
            return Err("already_shipped".into());
        }
        order.items -= self.0.release_items(transaction)?;
        match order.items {
            0 => transaction.delete(ORDERS, &self.0.order),
            _ => transaction.put(ORDERS, &self.0.order, &order),
        }
        Ok(order)
    }
}

/// Hands a whole order to a carrier.
#[derive(Deserialize)]
struct Shipment {
    order: u64,
    carrier: String,
}

impl Event for Shipment {
    type Output = Order;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(ORDERS, &self.order).write(PARCELS, &self.order);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Order, Rejection> {
        let mut order = transaction.get(ORDERS, &self.order).ok_or("unknown_order")?;
        if std::mem::replace(&mut order.shipped, true) {
            return Err("already_shipped".into());
        }
        transaction.put(ORDERS, &self.order, &order);
        transaction.put(PARCELS, &self.order, &Parcel { carrier: self.carrier.clone() });
        Ok(order)
    }
}

/// Version 2, which also holds version 1.
pub fn application() -> Result<Application, BuildError> {
    Application::builder("orders", 2)
        .table(STOCK)
        .table(ORDERS)
        .table(RESERVATIONS)
        .stream::<Delivery>("deliveries", 2)
        .stream::<Purchase>("purchases", 4)
        .parse_ahead::<Purchase>()
        .stream::<Cancellation>("cancellations", 2)
        .once_per_id("deliveries", WEEK)
        .table(PARCELS)
        .stream::<Shipment>("shipments", 2)
        .upgrades(crate::application()?)
        .build()
}

/// Version 2 of [the warehouse of release 0.1](crate::without_notes).
pub fn without_notes() -> Result<Application, BuildError> {
    crate::without_notes::builder(2, ORDERS)
        .table(PARCELS)
        .stream::<Purchase>("purchases", 4)
        .stream::<Cancellation>("cancellations", 2)
        .stream::<Shipment>("shipments", 2)
        .upgrades(crate::without_notes::application()?)
        .build()
}
