use ledgerline::Harness;
use serde_json::{Value, json};

use super::*;

const DATE: &str = "2030-01-01T00:00:00Z";

/// Two warehouses that stock items 1 and 2. District 1 of the first has three customers of one name.
fn ledger() -> Harness {
    let (tables, mut ledger) = (application().unwrap(), Harness::new(application().unwrap()));
    let mut load = |table: &str, rows: &[String]| {
        let header =
            Vec::from_iter(tables.table_named(table).unwrap().columns().iter().map(|it| it.name));
        ledger.load_csv(table, &format!("{}\n{}", header.join(","), rows.join("\n"))).unwrap();
    };
    load("warehouse", &[1, 2].map(|w| format!("{w},W,a,b,c,XY,z,0.1000,0")));
    load("district", &[1, 2].map(|w| format!("{w},1,D,a,b,c,XY,z,0.0500,0,1")));
    let customer = |(id, first)| {
        format!("1,1,{id},{first},OE,BAR,a,b,c,XY,z,p,{DATE},BC,50000,0.5000,0,0,0,0,old")
    };
    load("customer", &[(1, "Zoe"), (2, "Ada"), (3, "Max")].map(customer));
    load("item", &["1,1,nut,2.00,ORIGINAL".into(), "2,1,bolt,10.00,plain".into()]);
    let stock = |(w, i)| format!("{w},{i},15,a,b,c,d,e,f,g,h,i,j,0,0,0,ORIGINAL");
    load("stock", &[(1, 1), (1, 2), (2, 1), (2, 2)].map(stock));
    ledger
}

fn send(ledger: &mut Harness, kind: &str, mut fields: Value) -> Value {
    for (name, usual) in [("w_id", json!(1)), ("d_id", json!(1)), ("date", json!(DATE))] {
        fields.as_object_mut().unwrap().entry(name).or_insert(usual);
    }
    ledger.send(STREAM, json!({kind: fields}).to_string())
}

#[test]
fn an_order_takes_stock_from_each_supplier_and_one_with_an_unused_item_leaves_nothing() {
    let mut ledger = ledger();
    let failed =
        send(&mut ledger, "new_order", json!({"c_id": 1, "lines": [[1, 1, 5], [9, 1, 1]]}));
    assert_eq!(failed["reason"], "unknown_item");
    let order = send(&mut ledger, "new_order", json!({"c_id": 1, "lines": [[1, 1, 5], [2, 2, 9]]}));
    assert_eq!(
        order,
        json!({"status": "applied", "o_id": 1, "total": "57.50", "brand_generic": "BG"})
    );
    let stock = [(1, 1), (2, 2)].map(|key| ledger.get(STOCK, &key).unwrap());
    assert_eq!(stock.map(|it| (it.s_quantity, it.s_remote_cnt)), [(10, 0), (97, 1)]);
    assert_eq!(send(&mut ledger, "stock_level", json!({"threshold": 11}))["low_stock"], 1);
}

#[test]
fn a_payment_by_name_at_another_warehouse_goes_to_the_middle_namesake() {
    let mut ledger = ledger();
    let payment = json!({"w_id": 2, "c_w_id": 1, "c_d_id": 1, "customer": {"c_last": "BAR"}, "amount": "7.50"});
    assert_eq!(send(&mut ledger, "payment", payment)["c_id"], 3);
    assert_eq!(&*ledger.get(CUSTOMER, &(1, 1, 3)).unwrap().c_data, "3 1 1 1 2 7.50 old");
    assert_eq!(&*ledger.get(HISTORY, &(1, 1, 3, 1)).unwrap().h_data, "W    D");
    assert_eq!(ledger.get(WAREHOUSE, &2).unwrap().w_ytd.to_string(), "7.50");
}

#[test]
fn a_delivery_takes_the_oldest_order_and_a_status_shows_the_newest() {
    let mut ledger = ledger();
    for quantity in [1, 2] {
        send(&mut ledger, "new_order", json!({"c_id": 3, "lines": [[2, 1, quantity]]}));
    }
    let delivered = send(&mut ledger, "delivery", json!({"carrier_id": 4}));
    assert_eq!(delivered["o_ids"].as_array().unwrap()[..2], [json!(1), Value::Null]);
    assert_eq!(
        send(&mut ledger, "order_status", json!({"customer": {"c_last": "BAR"}})),
        json!({"status": "applied", "c_id": 3, "c_balance": "10.00", "o_id": 2, "o_carrier_id": null,
            "lines": [[2, 1, 2, "20.00"]]})
    );
}
