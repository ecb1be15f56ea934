//! `memory_mib` bounds a node, also when events arrive as fast as it can take them.

use std::fs;

use ledgerline_local::{TempDir, TestLedger, find};
use ledgerline_trials::load::{Accounts, Generator, Load, fresh_seed};

use crate::stock::Producer;
use crate::{BINARY, eventually, json};

const MEMORY_MIB: u64 = 768;
const EVENTS: u64 = 2_000_000;

#[test]
fn a_node_stays_within_its_memory_while_it_clears_a_backlog() {
    let (tables, accounts) = (TempDir::new().unwrap(), Accounts::new(2_000_000).unwrap());
    accounts.write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let config = fs::read_to_string(&file).unwrap();
    assert!(config.contains("memory_mib = 256"));
    fs::write(file, config.replace("memory_mib = 256", &format!("memory_mib = {MEMORY_MIB}")))
        .unwrap();

    let mut generator = Generator::new(accounts, Load::STANDARD, fresh_seed()).unwrap();
    let producer = Producer::new(&ledger, &[("compression.type", "lz4")]);
    for number in 0..EVENTS {
        let event = generator.next(number / 100);
        producer.send(event.stream.name(), event.partition, Some(&event.json()));
        if number % 50_000 == 0 {
            producer.flush();
        }
    }
    producer.flush();

    ledger.launch();
    let node = &ledger.nodes[0];
    eventually("every event has run", || {
        json(&node.request("GET", "/v1/status", "").unwrap().1)["events"].as_u64() >= Some(EVENTS)
    });
    let status = fs::read_to_string(format!("/proc/{}/status", find(node).unwrap().pid())).unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    let peak_mib = peak.parse::<u64>().unwrap() >> 10;
    assert!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
}
