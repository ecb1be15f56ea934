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
mod readiness;
mod restarts;
mod stock;

use std::time::Duration;

use ledgerline_local::TestLedger;

use self::stock::PATIENCE;

const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");

fn eventually(what: &str, holds: impl Fn() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, holds);
}

/// Begins some work while the only broker is frozen, and wakes that once a first request has timed out.
fn with_silent_broker(ledger: &TestLedger, work: impl FnOnce()) {
    ledger.kafka.pause_broker(0);
    std::thread::scope(|threads| {
        threads.spawn(|| {
            // The work must succeed whenever the broker wakes.
            std::thread::sleep(Duration::from_secs(8));
            ledger.kafka.resume_broker(0);
        });
        work();
    });
}

fn json(text: &str) -> serde_json::Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error} in {text}"))
}
