//! The contract holds across shards, through Kafka and through any node's HTTP API.

use std::fs;
use std::path::{Path, PathBuf};

use ledgerline_local::{TestLedger, sorted_rows};
use ledgerline_trials::Stream;
use serde_json::{Value, json};

use crate::stock::{Producer, Results};
use crate::{BINARY, json};

fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

fn start(shards: u16, replicas: u16) -> TestLedger {
    let ledger = TestLedger::create(BINARY, shards, replicas, &vectors().join("genesis"));
    ledger.start();
    ledger
}

fn place(answer: &Value) -> (u64, u64) {
    (answer["epoch"].as_u64().unwrap(), answer["position"].as_u64().unwrap())
}

#[test]
fn the_conformance_vectors_pass_through_a_stock_client_and_end_in_their_snapshot() {
    let ledger = start(3, 2);
    let (producer, results) = (Producer::new(&ledger, &[]), Results::new(&ledger));
    let lines = fs::read_to_string(vectors().join("events.jsonl")).unwrap();
    let mut last_place = (0, 0);
    for (number, vector) in (0..).zip(lines.lines().map(json)) {
        let stream = Stream::named(vector["topic"].as_str().unwrap()).unwrap();
        let partition = number % stream.partitions();
        producer.send(stream.name(), partition, vector["value"].as_str());
        let published = results.next();
        let (result, note) = (&published.result, &vector["note"]);
        assert_eq!((&*published.topic, published.partition), (stream.results_topic(), partition));
        assert_eq!(published.key.as_deref(), result["id"].as_str(), "{note}");
        for field in ["status", "reason", "balance"] {
            assert_eq!(result[field], vector["expect"][field], "{note}: {result}");
        }
        assert!(std::mem::replace(&mut last_place, place(result)) < last_place, "{note}");
    }
    let exported = ledger.export();
    for table in ["wallets", "merchants", "limits", "fx_positions", "entries"] {
        assert_eq!(exported(table), sorted_rows(&vectors().join("final"), table), "{table}");
    }
}

#[test]
fn any_node_takes_an_event_and_every_node_then_reads_its_effect() {
    let ledger = start(2, 2);
    let results = Results::posted(&ledger);
    let wallets = json!({"rows": [{"table": "wallets", "key": 1}, {"table": "wallets", "key": 2}]});
    let balances =
        |found: &Value| [0, 1].map(|row| found["rows"][row]["balance"].as_i64().unwrap());
    let [payer, payee] = balances(&json(&ledger.nodes[0].post("/v1/reads", &wallets.to_string())));
    for (moved, node) in (1..).zip(&ledger.nodes) {
        let id = format!("through-{moved}");
        let event =
            json!({"id": id, "time": 0, "from": 1, "to": 2, "amount": 1, "currency": "USD"});
        let result = json(&node.post("/v1/streams/transfers/events", &event.to_string()));
        assert_eq!(result["balance"], payer - moved, "{result}");
        for reader in &ledger.nodes {
            let found = json(&reader.post("/v1/reads", &wallets.to_string()));
            assert_eq!(balances(&found), [payer - moved, payee + moved]);
            assert!(place(&found) > place(&result));
            let entry = reader.request("GET", &format!("/v1/tables/entries/rows/{id}"), "");
            assert_eq!(json(&entry.unwrap().1)["status"], "applied");
        }
        let record = json!({"event": event.to_string(), "result": result});
        assert_eq!(results.next().result, record, "Kafka's consumers see it too");
    }
}
