//! The nine tables of the specification's clause 1.3, and two ways to find their rows.

use ledgerline::{Decimal, Index, Table, Timestamp};
use serde::{Deserialize, Serialize};

use crate::text::Text;

pub type Money = Decimal<2>;
pub type Rate = Decimal<4>;
pub type Name = Text<16>;
/// A warehouse, one of its districts, and a customer or an order of that.
pub type InDistrict = (u32, u8, u32);

pub const DISTRICTS: u8 = 10;
pub const CUSTOMERS: u32 = 3000;
pub const ITEMS: u32 = 100_000;
pub const MOST_LINES: usize = 15;

pub const WAREHOUSE: Table<u32, Warehouse> = Table::new("warehouse", &["w_id"]);
pub const DISTRICT: Table<(u32, u8), District> = Table::new("district", &["d_w_id", "d_id"]);
pub const CUSTOMER: Table<InDistrict, Customer> =
    Table::new("customer", &["c_w_id", "c_d_id", "c_id"]).ordered_under(2);
/// The specification gives it no key. `h_id` counts a customer's payments.
pub const HISTORY: Table<(u32, u8, u32, u32), History> =
    Table::new("history", &["h_c_w_id", "h_c_d_id", "h_c_id", "h_id"]).ordered_under(2);
pub const NEW_ORDER: Table<InDistrict, NewOrder> =
    Table::new("new_order", &["no_w_id", "no_d_id", "no_o_id"]).ordered_under(2);
pub const ORDERS: Table<InDistrict, Order> =
    Table::new("orders", &["o_w_id", "o_d_id", "o_id"]).ordered_under(2);
pub const ORDER_LINE: Table<(u32, u8, u32, u8), OrderLine> =
    Table::new("order_line", &["ol_w_id", "ol_d_id", "ol_o_id", "ol_number"]).ordered_under(2);
pub const ITEM: Table<u32, Item> = Table::new("item", &["i_id"]);
pub const STOCK: Table<(u32, u32), Stock> =
    Table::new("stock", &["s_w_id", "s_i_id"]).ordered_under(1);

/// It begins with its table's parent, so it is local, and joins no two districts.
pub const CUSTOMER_BY_NAME: Index<InDistrict, Customer, (u32, u8, Name)> =
    Index::new("customer_by_name", CUSTOMER, &["c_w_id", "c_d_id", "c_last"])
        .sorted_by(&["c_first"]);
/// Each customer's latest order. An index of `orders` would have to look up the row that each new
/// order replaces, which makes every such event run twice.
pub const LAST_ORDER: Table<InDistrict, LastOrder> =
    Table::new("last_order", &["lo_w_id", "lo_d_id", "lo_c_id"]).ordered_under(2);

#[derive(Serialize, Deserialize)]
pub struct LastOrder {
    pub lo_o_id: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Warehouse {
    pub w_name: Text<10>,
    pub w_street_1: Text<20>,
    pub w_street_2: Text<20>,
    pub w_city: Text<20>,
    pub w_state: Text<2>,
    pub w_zip: Text<9>,
    pub w_tax: Rate,
    pub w_ytd: Money,
}

#[derive(Serialize, Deserialize)]
pub struct District {
    pub d_name: Text<10>,
    pub d_street_1: Text<20>,
    pub d_street_2: Text<20>,
    pub d_city: Text<20>,
    pub d_state: Text<2>,
    pub d_zip: Text<9>,
    pub d_tax: Rate,
    pub d_ytd: Money,
    pub d_next_o_id: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Customer {
    pub c_first: Name,
    pub c_middle: Text<2>,
    pub c_last: Name,
    pub c_street_1: Text<20>,
    pub c_street_2: Text<20>,
    pub c_city: Text<20>,
    pub c_state: Text<2>,
    pub c_zip: Text<9>,
    pub c_phone: Text<16>,
    pub c_since: Timestamp,
    pub c_credit: Text<2>,
    pub c_credit_lim: Money,
    pub c_discount: Rate,
    pub c_balance: Money,
    pub c_ytd_payment: Money,
    pub c_payment_cnt: u32,
    pub c_delivery_cnt: u32,
    pub c_data: Text<500>,
}

#[derive(Serialize, Deserialize)]
pub struct History {
    pub h_d_id: u8,
    pub h_w_id: u32,
    pub h_date: Timestamp,
    pub h_amount: Money,
    pub h_data: Text<24>,
}

#[derive(Serialize, Deserialize)]
pub struct NewOrder {
    /// The specification has only the key, but a row needs a column.
    pub no_c_id: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub o_c_id: u32,
    pub o_entry_d: Timestamp,
    pub o_carrier_id: Option<u8>,
    pub o_ol_cnt: u8,
    pub o_all_local: u8,
}

#[derive(Serialize, Deserialize)]
pub struct OrderLine {
    pub ol_i_id: u32,
    pub ol_supply_w_id: u32,
    pub ol_delivery_d: Option<Timestamp>,
    pub ol_quantity: u8,
    pub ol_amount: Money,
    pub ol_dist_info: Text<24>,
}

#[derive(Serialize, Deserialize)]
pub struct Item {
    pub i_im_id: u32,
    pub i_name: Text<24>,
    pub i_price: Money,
    pub i_data: Text<50>,
}

#[derive(Serialize, Deserialize)]
pub struct Stock {
    pub s_quantity: i32,
    pub s_dist_01: Text<24>,
    pub s_dist_02: Text<24>,
    pub s_dist_03: Text<24>,
    pub s_dist_04: Text<24>,
    pub s_dist_05: Text<24>,
    pub s_dist_06: Text<24>,
    pub s_dist_07: Text<24>,
    pub s_dist_08: Text<24>,
    pub s_dist_09: Text<24>,
    pub s_dist_10: Text<24>,
    pub s_ytd: u32,
    pub s_order_cnt: u32,
    pub s_remote_cnt: u32,
    pub s_data: Text<50>,
}

impl Stock {
    /// `s_dist_xx` for a district from 1 to 10.
    pub fn dist(&self, d_id: u8) -> Text<24> {
        let low =
            [&self.s_dist_01, &self.s_dist_02, &self.s_dist_03, &self.s_dist_04, &self.s_dist_05];
        let high =
            [&self.s_dist_06, &self.s_dist_07, &self.s_dist_08, &self.s_dist_09, &self.s_dist_10];
        *[low, high].as_flattened()[usize::from(d_id - 1)]
    }
}
