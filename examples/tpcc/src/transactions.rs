//! The transactions of the specification's clauses 2.4 to 2.8. Each is one event.

use std::collections::BTreeSet;

use ledgerline::{Decimal, Event, Keys, Rejection, Timestamp, Transaction};
use serde::{Deserialize, Serialize};

use crate::tables::{self, *};
use crate::text::Text;

/// No last name is nearly so common in a district.
const MOST_NAMESAKES: usize = 1000;
/// Stock-Level looks at so many of a district's latest orders.
const RECENT_ORDERS: u32 = 20;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    NewOrder(NewOrder),
    Payment(Payment),
    OrderStatus(OrderStatus),
    Delivery(Delivery),
    StockLevel(StockLevel),
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// `brand_generic` has a letter for each line.
    NewOrder {
        o_id: u32,
        total: Money,
        brand_generic: String,
    },
    Payment {
        c_id: u32,
        c_balance: Money,
    },
    /// Each line has its item, its supplier, its quantity and its amount.
    OrderStatus {
        c_id: u32,
        c_balance: Money,
        o_id: u32,
        o_carrier_id: Option<u8>,
        lines: Vec<(u32, u32, u8, Money)>,
    },
    /// The order that each district has delivered, if it had one.
    Delivery {
        o_ids: Vec<Option<u32>>,
    },
    StockLevel {
        low_stock: usize,
    },
}

impl Event for Request {
    type Output = Answer;

    fn declare(&self, keys: &mut Keys) {
        match self {
            Request::NewOrder(it) => it.declare(keys),
            Request::Payment(it) => it.declare(keys),
            Request::OrderStatus(it) => it.declare(keys),
            Request::Delivery(it) => it.declare(keys),
            Request::StockLevel(it) => it.declare(keys),
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        match self {
            Request::NewOrder(it) => it.apply(transaction),
            Request::Payment(it) => it.apply(transaction),
            Request::OrderStatus(it) => it.apply(transaction),
            Request::Delivery(it) => it.apply(transaction),
            Request::StockLevel(it) => it.apply(transaction),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct NewOrder {
    pub w_id: u32,
    pub d_id: u8,
    pub c_id: u32,
    pub date: Timestamp,
    /// Each line's item, its supplying warehouse and its quantity.
    pub lines: Vec<(u32, u32, u8)>,
}

impl NewOrder {
    fn declare(&self, keys: &mut Keys) {
        let district = (self.w_id, self.d_id);
        keys.read(WAREHOUSE, &self.w_id).read_write(DISTRICT, &district);
        keys.read(CUSTOMER, &(self.w_id, self.d_id, self.c_id));
        keys.write_under(ORDERS, &district).write_under(NEW_ORDER, &district);
        keys.write_under(ORDER_LINE, &district).write_under(LAST_ORDER, &district);
        for &(i_id, supplier, _) in &self.lines {
            keys.read(ITEM, &i_id).read_write(STOCK, &(supplier, i_id));
            if supplier != self.w_id {
                // A Stock-Level of the same epoch then has this row at hand.
                keys.read(STOCK, &(self.w_id, i_id));
            }
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        let &NewOrder { w_id, d_id, c_id, date, ref lines } = self;
        require((1..=MOST_LINES).contains(&lines.len()), "bad_number_of_lines")?;
        require(lines.iter().all(|line| (1..=10).contains(&line.2)), "bad_quantity")?;
        let warehouse = transaction.get(WAREHOUSE, &w_id).ok_or("unknown_warehouse")?;
        let mut district = transaction.get(DISTRICT, &(w_id, d_id)).ok_or("unknown_district")?;
        let customer = transaction.get(CUSTOMER, &(w_id, d_id, c_id)).ok_or("unknown_customer")?;
        let o_id = district.d_next_o_id;
        district.d_next_o_id += 1;
        transaction.put(DISTRICT, &(w_id, d_id), &district);
        let order = Order {
            o_c_id: c_id,
            o_entry_d: date,
            o_carrier_id: None,
            o_ol_cnt: lines.len() as u8,
            o_all_local: lines.iter().all(|line| line.1 == w_id).into(),
        };
        transaction.put(ORDERS, &(w_id, d_id, o_id), &order);
        transaction.put(NEW_ORDER, &(w_id, d_id, o_id), &tables::NewOrder { no_c_id: c_id });
        transaction.put(LAST_ORDER, &(w_id, d_id, c_id), &LastOrder { lo_o_id: o_id });

        let (mut sum, mut brand_generic) = (Money::ZERO, String::with_capacity(MOST_LINES));
        for (&(i_id, supplier, quantity), number) in lines.iter().zip(1..) {
            // This is the specification's rollback: a rejection undoes all of the above.
            let item = transaction.get(ITEM, &i_id).ok_or("unknown_item")?;
            let mut stock = transaction.get(STOCK, &(supplier, i_id)).ok_or("unknown_warehouse")?;
            stock.s_quantity -= i32::from(quantity);
            stock.s_quantity += if stock.s_quantity < 10 { 91 } else { 0 };
            stock.s_ytd += u32::from(quantity);
            stock.s_order_cnt += 1;
            stock.s_remote_cnt += u32::from(supplier != w_id);
            transaction.put(STOCK, &(supplier, i_id), &stock);
            let line = OrderLine {
                ol_i_id: i_id,
                ol_supply_w_id: supplier,
                ol_delivery_d: None,
                ol_quantity: quantity,
                ol_amount: item.i_price * i64::from(quantity),
                ol_dist_info: stock.dist(d_id),
            };
            transaction.put(ORDER_LINE, &(w_id, d_id, o_id, number), &line);
            let is_brand = item.i_data.contains("ORIGINAL") && stock.s_data.contains("ORIGINAL");
            brand_generic.push(if is_brand { 'B' } else { 'G' });
            sum += line.ol_amount;
        }
        // Ten places hold both products exactly, so the total is rounded once.
        let (one, sum): (Rate, Decimal<10>) = (1.into(), sum.round());
        let total =
            sum.times(one - customer.c_discount).times(one + warehouse.w_tax + district.d_tax);
        Ok(Answer::NewOrder { o_id, total: total.round(), brand_generic })
    }
}

/// How a transaction names a customer of a district.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Who {
    #[serde(rename = "c_id")]
    Number(u32),
    #[serde(rename = "c_last")]
    LastName(Name),
}

impl Who {
    /// Of several with one last name, this is the middle one by first name.
    fn find(
        self,
        (w_id, d_id): (u32, u8),
        transaction: &mut Transaction,
    ) -> Result<InDistrict, Rejection> {
        let name = match self {
            Who::Number(c_id) => return Ok((w_id, d_id, c_id)),
            Who::LastName(name) => name,
        };
        let all = transaction.keys_by(CUSTOMER_BY_NAME, &(w_id, d_id, name), MOST_NAMESAKES);
        require(all.len() < MOST_NAMESAKES, "too_many_namesakes")?;
        Ok(*all.get(all.len().saturating_sub(1) / 2).ok_or("unknown_customer")?)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Payment {
    pub w_id: u32,
    pub d_id: u8,
    pub c_w_id: u32,
    pub c_d_id: u8,
    pub customer: Who,
    pub amount: Money,
    pub date: Timestamp,
}

impl Payment {
    fn declare(&self, keys: &mut Keys) {
        let &Payment { w_id, d_id, c_w_id, c_d_id, .. } = self;
        keys.read_write(WAREHOUSE, &w_id).read_write(DISTRICT, &(w_id, d_id));
        keys.write_under(HISTORY, &(c_w_id, c_d_id)).leaves(CUSTOMER_BY_NAME);
        match self.customer {
            Who::Number(c_id) => keys.read_write(CUSTOMER, &(c_w_id, c_d_id, c_id)),
            Who::LastName(name) => keys.read_write_by(CUSTOMER_BY_NAME, &(c_w_id, c_d_id, name)),
        };
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        let &Payment { w_id, d_id, c_w_id, c_d_id, customer, amount, date } = self;
        require(amount > Money::ZERO, "bad_amount")?;
        let key @ (.., c_id) = customer.find((c_w_id, c_d_id), transaction)?;
        let mut customer = transaction.get(CUSTOMER, &key).ok_or("unknown_customer")?;
        let mut warehouse = transaction.get(WAREHOUSE, &w_id).ok_or("unknown_warehouse")?;
        let mut district = transaction.get(DISTRICT, &(w_id, d_id)).ok_or("unknown_district")?;
        warehouse.w_ytd += amount;
        district.d_ytd += amount;
        customer.c_balance -= amount;
        customer.c_ytd_payment += amount;
        customer.c_payment_cnt += 1;
        if &*customer.c_credit == "BC" {
            let old = &*customer.c_data;
            customer.c_data =
                Text::cut(&format!("{c_id} {c_d_id} {c_w_id} {d_id} {w_id} {amount} {old}"));
        }
        transaction.put(WAREHOUSE, &w_id, &warehouse);
        transaction.put(DISTRICT, &(w_id, d_id), &district);
        transaction.put(CUSTOMER, &key, &customer);
        let h_data = Text::cut(&[&*warehouse.w_name, &*district.d_name].join("    "));
        let history =
            History { h_d_id: d_id, h_w_id: w_id, h_date: date, h_amount: amount, h_data };
        transaction.put(HISTORY, &(c_w_id, c_d_id, c_id, customer.c_payment_cnt), &history);
        Ok(Answer::Payment { c_id, c_balance: customer.c_balance })
    }
}

#[derive(Serialize, Deserialize)]
pub struct OrderStatus {
    pub w_id: u32,
    pub d_id: u8,
    pub customer: Who,
}

impl OrderStatus {
    fn declare(&self, keys: &mut Keys) {
        let &OrderStatus { w_id, d_id, customer } = self;
        match customer {
            Who::Number(c_id) => keys.read(CUSTOMER, &(w_id, d_id, c_id)),
            Who::LastName(name) => keys.read_by(CUSTOMER_BY_NAME, &(w_id, d_id, name)),
        };
        keys.read_under(LAST_ORDER, &(w_id, d_id));
        keys.read_under(ORDERS, &(w_id, d_id)).read_under(ORDER_LINE, &(w_id, d_id));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        let &OrderStatus { w_id, d_id, customer } = self;
        let key @ (.., c_id) = customer.find((w_id, d_id), transaction)?;
        let found = transaction.get(CUSTOMER, &key).zip(transaction.get(LAST_ORDER, &key));
        let (Customer { c_balance, .. }, LastOrder { lo_o_id: o_id }) =
            found.ok_or("unknown_customer")?;
        let lines = transaction.first(ORDER_LINE, &(w_id, d_id, o_id), MOST_LINES).into_iter();
        let Order { o_carrier_id, .. } =
            transaction.get(ORDERS, &(w_id, d_id, o_id)).ok_or("broken_order")?;
        let lines =
            lines.map(|(_, it)| (it.ol_i_id, it.ol_supply_w_id, it.ol_quantity, it.ol_amount));
        Ok(Answer::OrderStatus { c_id, c_balance, o_id, o_carrier_id, lines: lines.collect() })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Delivery {
    pub w_id: u32,
    pub carrier_id: u8,
    pub date: Timestamp,
}

impl Delivery {
    fn declare(&self, keys: &mut Keys) {
        for district in (1..=DISTRICTS).map(|d_id| (self.w_id, d_id)) {
            keys.read_write_under(NEW_ORDER, &district).read_write_under(ORDERS, &district);
            keys.read_write_under(ORDER_LINE, &district).read_write_under(CUSTOMER, &district);
        }
        keys.leaves(CUSTOMER_BY_NAME);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        // All districts get their turn before any `?`, so that their rows are fetched together.
        let all = Vec::from_iter((1..=DISTRICTS).map(|d_id| self.deliver(d_id, transaction)));
        Ok(Answer::Delivery { o_ids: all.into_iter().collect::<Result<_, _>>()? })
    }

    /// Delivers a district's oldest new order, if it has one.
    fn deliver(&self, d_id: u8, transaction: &mut Transaction) -> Result<Option<u32>, Rejection> {
        let Some((key, new)) = transaction.first(NEW_ORDER, &(self.w_id, d_id), 1).pop() else {
            return Ok(None);
        };
        transaction.delete(NEW_ORDER, &key);
        let buyer = (self.w_id, d_id, new.no_c_id);
        let lines = transaction.first(ORDER_LINE, &key, MOST_LINES);
        let found = transaction.get(ORDERS, &key).zip(transaction.get(CUSTOMER, &buyer));
        let (order, mut customer) = found.ok_or("broken_order")?;
        transaction.put(ORDERS, &key, &Order { o_carrier_id: Some(self.carrier_id), ..order });
        for (key, line) in lines {
            customer.c_balance += line.ol_amount;
            transaction.put(
                ORDER_LINE,
                &key,
                &OrderLine { ol_delivery_d: Some(self.date), ..line },
            );
        }
        customer.c_delivery_cnt += 1;
        transaction.put(CUSTOMER, &buyer, &customer);
        Ok(Some(key.2))
    }
}

#[derive(Serialize, Deserialize)]
pub struct StockLevel {
    pub w_id: u32,
    pub d_id: u8,
    pub threshold: i32,
}

impl StockLevel {
    fn declare(&self, keys: &mut Keys) {
        keys.read(DISTRICT, &(self.w_id, self.d_id))
            .read_under(ORDER_LINE, &(self.w_id, self.d_id));
        keys.read_under(STOCK, &self.w_id);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Answer, Rejection> {
        let &StockLevel { w_id, d_id, threshold } = self;
        let district = transaction.get(DISTRICT, &(w_id, d_id)).ok_or("unknown_district")?;
        let recent = (w_id, d_id, district.d_next_o_id.saturating_sub(RECENT_ORDERS))..;
        let lines = transaction.first(ORDER_LINE, recent, RECENT_ORDERS as usize * MOST_LINES);
        let items = BTreeSet::from_iter(lines.iter().map(|(_, line)| (w_id, line.ol_i_id)));
        let stock = transaction.get_many(STOCK, items);
        let low_stock = stock.iter().flatten().filter(|it| it.s_quantity < threshold).count();
        Ok(Answer::StockLevel { low_stock })
    }
}

fn require(condition: bool, reason: &'static str) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(reason.into()) }
}
