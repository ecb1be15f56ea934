//! Tallyway on a sharded cluster of real processes and real Kafka, seen from outside.

mod chaos;
mod contract;
mod operations;
mod restarts;
mod stock;

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");

fn json(text: &str) -> serde_json::Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error} in {text}"))
}
