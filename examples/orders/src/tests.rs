//! The warehouse's rules, tested without a server.

use ledgerline::Harness;
use serde_json::{Value, json};

use super::{ORDERS, RESERVATIONS, STOCK, application};

const STARTING_STOCK: &str = include_str!("../tables/stock.csv");

fn warehouse() -> Harness {
    let mut warehouse = Harness::new(application().unwrap());
    warehouse.load_csv("stock", STARTING_STOCK).unwrap();
    warehouse
}

fn purchase(warehouse: &mut Harness, order: u64, lines: &[(&str, u64)]) -> Value {
    let lines = Value::from_iter(
        lines.iter().map(|(item, quantity)| json!({"item": item, "quantity": quantity})),
    );
    warehouse
        .send("purchases", json!({"order": order, "customer": "Ada", "lines": lines}).to_string())
}

fn cancel(warehouse: &mut Harness, order: u64, items: &[&str]) -> Value {
    warehouse.send("cancellations", json!({"order": order, "items": items}).to_string())
}

fn available(warehouse: &Harness, item: &str) -> u64 {
    warehouse.get(STOCK, &item.to_owned()).unwrap().available
}

#[test]
fn an_order_reserves_every_line_once() {
    let mut warehouse = warehouse();
    let result = purchase(&mut warehouse, 1, &[("gear", 5), ("motor", 1)]);
    assert_eq!(result, json!({"status": "applied", "customer": "Ada", "items": 2}));
    assert_eq!(purchase(&mut warehouse, 1, &[("gear", 5)])["reason"], "duplicate_order");
    assert_eq!((available(&warehouse, "gear"), available(&warehouse, "motor")), (15, 2));
}

#[test]
fn one_short_line_leaves_nothing_reserved() {
    let mut warehouse = warehouse();
    let result = purchase(&mut warehouse, 1, &[("gear", 5), ("motor", 4)]);
    assert_eq!(result, json!({"status": "rejected", "reason": "out_of_stock", "detail": "motor"}));
    assert_eq!(warehouse.to_csv("stock"), STARTING_STOCK);
    assert_eq!(warehouse.to_csv("reservations"), "order,item,quantity\n");
}

#[test]
fn two_lines_for_one_item_draw_on_the_same_stock() {
    let mut warehouse = warehouse();
    assert_eq!(
        purchase(&mut warehouse, 1, &[("motor", 2), ("motor", 2)])["reason"],
        "out_of_stock"
    );
    assert_eq!(purchase(&mut warehouse, 1, &[("motor", 2), ("motor", 1)])["items"], 1);
    assert_eq!(warehouse.get(RESERVATIONS, &(1, "motor".to_owned())).unwrap().quantity, 3);
}

#[test]
fn cancelling_every_item_restores_the_stock_and_deletes_the_order() {
    let mut warehouse = warehouse();
    purchase(&mut warehouse, 1, &[("gear", 5), ("motor", 1)]);
    assert_eq!(cancel(&mut warehouse, 1, &["gear", "gear"])["reason"], "not_reserved");
    assert_eq!(cancel(&mut warehouse, 1, &["gear"])["items"], 1);
    assert_eq!(cancel(&mut warehouse, 1, &["motor"])["items"], 0);
    assert!(warehouse.get(ORDERS, &1).is_none());
    assert_eq!(warehouse.to_csv("stock"), STARTING_STOCK);
    assert_eq!(warehouse.to_csv("reservations"), "order,item,quantity\n");
}

#[test]
fn an_order_may_have_thousands_of_lines() {
    let mut warehouse = warehouse();
    let items = Vec::from_iter((0..4000).map(|number| format!("part-{number}")));
    for item in &items {
        warehouse.send("deliveries", json!({"item": item, "quantity": 3}).to_string());
    }
    let lines = Vec::from_iter(items.iter().map(|item| (item.as_str(), 2)));
    assert_eq!(purchase(&mut warehouse, 1, &lines)["items"], 4000);
    assert!(items.iter().all(|item| available(&warehouse, item) == 1));
}

#[test]
fn a_delivery_note_is_booked_once() {
    let mut warehouse = warehouse();
    let delivery = json!({"note": "N-17", "item": "motor", "quantity": 10}).to_string();
    assert_eq!(warehouse.send("deliveries", &delivery)["repeat"], Value::Null);
    assert_eq!(warehouse.send("deliveries", &delivery)["repeat"], true);
    assert_eq!(available(&warehouse, "motor"), 13);
}
