//! Nodes and log servers that come back knowing less than the ledger does, on real processes.

mod backups;
mod cluster;
mod exports;
mod kafka;
mod nodes;
mod proofs;
mod sleepers;
mod store;
mod topics;

use std::time::Duration;

use serde_json::Value;

const CONFIG: &str = "--config cluster/ledgerline.toml";
const PATIENCE: Duration = Duration::from_secs(120);
const LOGS: [&str; 3] = ["log-0", "log-1", "log-2"];
const NODES: [&str; 2] = ["node-0-0", "node-0-1"];

fn eventually(what: &str, holds: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, holds);
}

fn epoch_of(json: &str) -> u64 {
    serde_json::from_str::<Value>(json).unwrap()["epoch"].as_u64().unwrap()
}

#[track_caller]
fn assert_says(message: &str, part: &str) {
    assert!(message.contains(part), "`{part}` is not in: {message}");
}
