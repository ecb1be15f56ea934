//! Tallyway on a sharded cluster of real processes and real Kafka, seen from outside.

mod brokers;
mod chaos;
mod contract;
mod foreign;
mod lost_topics;
#[cfg(target_os = "linux")]
mod memory;
mod naming;
mod odd_sources;
mod operations;
mod posted;
mod restarts;
mod stock;

use std::time::{Duration, Instant};

use self::stock::PATIENCE;

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");

fn eventually(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn json(text: &str) -> serde_json::Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error} in {text}"))
}
