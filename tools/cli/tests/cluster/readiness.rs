//! A node that is cut off from Kafka, beside one that is not.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

use crate::BINARY;

#[test]
fn a_node_that_alone_has_lost_kafka_is_not_ready_and_its_sibling_not_safe_to_restart() {
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --driven --shards 1 --brokers 1 --wallets 2000 --patience 300".split(' '));
    chaos.arg("--dir").arg(dir.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut chaos = chaos.spawn().unwrap();
    let mut orders = chaos.stdin.take().unwrap();
    let mut reports = BufReader::new(chaos.stdout.take().unwrap()).lines();
    let mut await_report =
        || assert!(crate::json(&reports.next().unwrap().unwrap())["error"].is_null());
    // Each node's readiness, and whether it is safe to restart.
    let await_nodes = |wanted: [(bool, bool); 2]| {
        let began = Instant::now();
        loop {
            let mut status = Command::new(BINARY);
            status.args(["status", "--json", "--config"]).arg(dir.path().join("ledgerline.toml"));
            let status: Value = serde_json::from_slice(&status.output().unwrap().stdout).unwrap();
            let flags = |it: &Value| (it["ready"] == true, it["safe_to_restart"] == true);
            let mut nodes = Vec::from_iter(status["nodes"].as_array().unwrap().iter().map(flags));
            nodes.sort();
            if nodes == wanted && status["results"]["state"] == "flowing" {
                return;
            }
            assert!(
                began.elapsed() < Duration::from_secs(120),
                "{nodes:?}: {}",
                status["findings"]
            );
            std::thread::sleep(Duration::from_millis(200));
        }
    };
    await_report();
    writeln!(orders, "strike cut-kafka").unwrap();
    await_report();
    await_nodes([(false, true), (true, false)]);
    writeln!(orders, "mend").unwrap();
    await_report();
    await_nodes([(true, true); 2]);
    drop(orders);
    assert!(chaos.wait().unwrap().success());
}
