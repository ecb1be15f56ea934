//! The warehouse's own binary as a sharded cluster on real Kafka.

use std::path::Path;

use ledgerline_local::{TestLedger, TestNode};
use serde_json::{Value, json};

const CUSTOMERS_PER_NODE: u64 = 10;

fn send(node: &TestNode, stream: &str, event: Value) -> Value {
    let result = node.post(&format!("/v1/streams/{stream}/events"), &event.to_string());
    serde_json::from_str(&result).unwrap()
}

/// The motor comes last, so that running out of them has two lines to undo.
fn buy(node: &TestNode, order: u64) -> Option<u64> {
    let lines = [("bolt", 10), ("gear", 2), ("motor", 1)];
    let lines = lines.map(|(item, quantity)| json!({"item": item, "quantity": quantity}));
    let result =
        send(node, "purchases", json!({"order": order, "customer": "Ada", "lines": lines}));
    assert!(result["status"] == "applied" || result["reason"] == "out_of_stock", "{result}");
    (result["status"] == "applied").then_some(order)
}

#[test]
fn racing_orders_never_oversell_and_their_rows_survive_a_crash_of_every_node() {
    let tables = Path::new(env!("CARGO_MANIFEST_DIR")).join("tables");
    let ledger = TestLedger::create(env!("CARGO_BIN_EXE_orders"), 3, 2, &tables);
    ledger.start();
    let customers = (0..CUSTOMERS_PER_NODE).flat_map(|_| &ledger.nodes).zip(1..);
    let served: Vec<u64> = std::thread::scope(|threads| {
        let racing = customers.map(|(node, order)| threads.spawn(move || buy(node, order)));
        racing.collect::<Vec<_>>().into_iter().filter_map(|it| it.join().unwrap()).collect()
    });
    assert_eq!(served.len(), 3, "there were three motors");
    let rows = ledger.export();
    assert_eq!(rows("stock"), ["bolt,470", "gear,14", "motor,0", "spring,120"]);
    assert_eq!((rows("orders").len(), rows("reservations").len()), (3, 9));

    // These delete rows that a checkpoint holds, and only the order log may know it.
    for (order, node) in served.iter().zip(&ledger.nodes).skip(1) {
        let cancellation = json!({"order": order, "items": ["bolt", "gear", "motor"]});
        assert_eq!(send(node, "cancellations", cancellation)["status"], "applied");
    }
    ledger.kill_nodes();
    ledger.start();
    let (rows, kept) = (ledger.export(), served[0]);
    assert_eq!(rows("stock"), ["bolt,490", "gear,18", "motor,2", "spring,120"]);
    assert_eq!(rows("orders"), [format!("{kept},Ada,3")]);
    assert_eq!(
        rows("reservations"),
        ["bolt,10", "gear,2", "motor,1"].map(|it| format!("{kept},{it}"))
    );
}
