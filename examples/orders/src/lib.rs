//! A warehouse: an order reserves any number of stock items, all of them or none.
//!
//! `README.md` shows how to run it.

pub mod shipping;
#[cfg(test)]
mod tests;
pub mod without_notes;

use std::time::Duration;

use ledgerline::{Application, BuildError, Event, Keys, Placement, Rejection, Table, Transaction};
use serde::{Deserialize, Serialize};

const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

const STOCK: Table<String, Stock> = Table::new("stock", &["item"]);
const ORDERS: Table<u64, Order> = Table::new("orders", &["id"]);
const RESERVATIONS: Table<(u64, String), Reservation> =
    Table::new("reservations", &["order", "item"]).placed_by(|(order, _)| Placement::of(order));

#[derive(Default, Serialize, Deserialize)]
struct Stock {
    available: u64,
}

#[derive(Serialize, Deserialize)]
struct Order {
    customer: String,
    /// How many rows of `RESERVATIONS` it has.
    items: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Reservation {
    quantity: u64,
}

/// Adds to an item's stock, creating the item if need be.
#[derive(Deserialize)]
struct Delivery {
    /// The number of its delivery note. A delivery that has one is booked once.
    note: Option<String>,
    item: String,
    quantity: u32,
}

impl Event for Delivery {
    type Output = Stock;

    fn id(&self) -> Option<impl std::fmt::Display> {
        self.note.as_ref()
    }

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(STOCK, &self.item);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Stock, Rejection> {
        let mut stock = transaction.get_or_default(STOCK, &self.item);
        stock.available += u64::from(self.quantity);
        transaction.put(STOCK, &self.item, &stock);
        Ok(stock)
    }
}

/// Reserves every line, or nothing.
#[derive(Deserialize)]
struct Purchase {
    order: u64,
    customer: String,
    lines: Vec<Line>,
}

#[derive(Deserialize)]
struct Line {
    item: String,
    quantity: u64,
}

impl Event for Purchase {
    type Output = Order;

    fn declare(&self, keys: &mut Keys) {
        self.declare_lines(keys.read_write(ORDERS, &self.order));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Order, Rejection> {
        if transaction.get(ORDERS, &self.order).is_some() {
            return Err("duplicate_order".into());
        }
        let items = self.reserve_lines(transaction)?;
        let order = Order { customer: self.customer.clone(), items };
        transaction.put(ORDERS, &self.order, &order);
        Ok(order)
    }
}

impl Purchase {
    fn declare_lines(&self, keys: &mut Keys) {
        for Line { item, .. } in &self.lines {
            keys.read_write(STOCK, item).read_write(RESERVATIONS, &(self.order, item.clone()));
        }
    }

    /// Returns how many different items it reserved.
    fn reserve_lines(&self, transaction: &mut Transaction) -> Result<u32, Rejection> {
        if self.lines.is_empty() {
            return Err("empty_order".into());
        }
        let mut items = 0;
        for Line { item, quantity } in &self.lines {
            // Returning early also undoes the lines before this one.
            let rejection = |reason| Rejection::new(reason).with_detail(item.clone());
            let mut stock =
                transaction.get(STOCK, item).ok_or_else(|| rejection("unknown_item"))?;
            stock.available =
                stock.available.checked_sub(*quantity).ok_or_else(|| rejection("out_of_stock"))?;
            transaction.put(STOCK, item, &stock);

            let key = (self.order, item.clone());
            let earlier = transaction.get(RESERVATIONS, &key);
            items += u32::from(earlier.is_none());
            let quantity = earlier.unwrap_or_default().quantity + quantity;
            transaction.put(RESERVATIONS, &key, &Reservation { quantity });
        }
        Ok(items)
    }
}

/// Puts some or all of an order's items back in stock. The order goes with its last item.
///
/// It names the items because keys are declared from the event alone, before any row is read.
#[derive(Deserialize)]
struct Cancellation {
    order: u64,
    items: Vec<String>,
}

impl Event for Cancellation {
    type Output = Order;

    fn declare(&self, keys: &mut Keys) {
        self.declare_items(keys.read_write(ORDERS, &self.order));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Order, Rejection> {
        let mut order = transaction.get(ORDERS, &self.order).ok_or("unknown_order")?;
        order.items -= self.release_items(transaction)?;
        match order.items {
            0 => transaction.delete(ORDERS, &self.order),
            _ => transaction.put(ORDERS, &self.order, &order),
        }
        Ok(order)
    }
}

impl Cancellation {
    fn declare_items(&self, keys: &mut Keys) {
        for item in &self.items {
            keys.read_write(STOCK, item).read_write(RESERVATIONS, &(self.order, item.clone()));
        }
    }

    /// Returns how many items it put back.
    fn release_items(&self, transaction: &mut Transaction) -> Result<u32, Rejection> {
        for item in &self.items {
            let key = (self.order, item.clone());
            let reservation = transaction.get(RESERVATIONS, &key).ok_or("not_reserved")?;
            transaction.delete(RESERVATIONS, &key);

            let mut stock = transaction.get_or_default(STOCK, item);
            stock.available += reservation.quantity;
            transaction.put(STOCK, item, &stock);
        }
        Ok(self.items.len() as u32)
    }
}

/// Version 1.
pub fn application() -> Result<Application, BuildError> {
    Application::builder("orders", 1)
        .table(STOCK)
        .table(ORDERS)
        .table(RESERVATIONS)
        .stream::<Delivery>("deliveries", 2)
        .stream::<Purchase>("purchases", 4)
        .parse_ahead::<Purchase>()
        .stream::<Cancellation>("cancellations", 2)
        .once_per_id("deliveries", WEEK)
        .build()
}
