//! What operators and their tools see of a cluster that stalls, and recovers.

use std::collections::BTreeSet;
use std::path::Path;

use ledgerline_local::{TestLedger, find};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

use crate::stock::{PATIENCE, Producer};
use crate::{BINARY, eventually};

const ALERTS: &str = include_str!("../../../../deploy/prometheus/alerts.yaml");
const GUIDE: &str = concat!(
    include_str!("../../../../docs/reference/metrics.md"),
    include_str!("../../../../docs/reference/runbooks.md"),
    include_str!("../../../../docs/how-to/recover-order-log.md")
);
const PARTITIONS: u32 = ledgerline_trials::Stream::Transfers.partitions();
const WEEK_SECONDS: f64 = 7.0 * 86_400.0;

/// What a lag monitor reads.
fn committed(ledger: &TestLedger) -> Vec<Offset> {
    let mut config = ClientConfig::new();
    config
        .set("bootstrap.servers", ledger.kafka.bootstrap())
        .set("group.id", "tallyway.ledgerline");
    let consumer: BaseConsumer = config.create().unwrap();
    let mut partitions = TopicPartitionList::new();
    partitions.add_partition_range("transfers", 0, PARTITIONS as i32 - 1);
    let found = consumer.committed_offsets(partitions, PATIENCE).unwrap_or_default();
    found.elements().iter().map(|partition| partition.offset()).collect()
}

#[test]
fn a_stall_shows_as_lag_and_comes_with_its_cure() {
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create(BINARY, 2, 1, &tables);
    ledger.start();
    let week = [("retention.ms".to_owned(), "604800000".to_owned())];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client =
        runtime.block_on(async { ledgerline_kafka::Client::new([ledger.kafka.bootstrap()]) });
    runtime.block_on(client.alter_topic("transfers", &week)).unwrap();
    let metrics = || ledger.nodes[0].request("GET", "/metrics", "").unwrap().1;
    let source = |name: &str| {
        let series = format!("ledgerline_source_{name}{{topic=\"transfers\"}} ");
        metrics().lines().find_map(|line| line.strip_prefix(&series)?.parse::<f64>().ok())
    };

    // A new node begins no epoch until it has asked every shard for the time. This result shows that it has.
    ledger.nodes[0].post("/v1/streams/payments/events", "{}");
    find(&ledger.nodes[1]).unwrap().kill();
    let producer = Producer::new(&ledger, &[]);
    (0..3 * PARTITIONS).for_each(|index| producer.send("transfers", index % PARTITIONS, Some("{")));
    producer.flush();
    eventually("the events have an age", || source("lag_seconds") >= Some(4.0));
    assert_eq!(source("lag_events"), Some(f64::from(3 * PARTITIONS / 2)));
    let headroom = source("retention_headroom_seconds").unwrap();
    assert!((WEEK_SECONDS - 600.0..WEEK_SECONDS).contains(&headroom), "{headroom}");
    eventually("status says what is awaited", || {
        ledger.succeeds(&["status"]).contains("payload from shard 1; see that one of that shard's")
    });
    let status = ledger.succeeds(&["status"]);
    assert!(status.contains("the ledger needs one: start node-1."), "{status}");
    assert!(status.contains(" stalled "), "{status}");
    assert!(status.contains("--topic transfers --add-config retention.ms=-1"), "{status}");
    let config = ledger.kafka.dir().join("ledgerline.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    let allowing = text.replace("[kafka]", "[kafka]\nallow_event_loss_by_retention = true");
    std::fs::write(config, allowing).unwrap();

    ledger.start();
    eventually("the lag is gone", || source("lag_events") == Some(0.0));
    let all = [Offset::Offset(3); PARTITIONS as usize];
    eventually("the positions are committed", || committed(&ledger) == all);

    let event = r#"{"id":"t","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}"#;
    eventually("a key is hot", || {
        ledger.nodes[0].post("/v1/streams/transfers/batch", &[event; 500].join("\n"));
        let status = ledger.nodes[0].request("GET", "/v1/status", "").unwrap().1;
        status.contains(r#""table":"wallets","key":"1""#)
            && metrics().contains(r#"ledgerline_hot_key_share{table="wallets",rank="#)
    });
    assert!(!metrics().contains("key=\""), "a metric shows a key");
    let of_log_server = ledger.log_servers[0].request("GET", "/metrics", "").unwrap().1;
    let (metrics, texts) = (metrics() + &of_log_server, [ALERTS, GUIDE].concat());
    let words = texts.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let names = words.filter(|word| word.starts_with("ledgerline_") && !word.ends_with('_'));
    // This ledger serves no topics. The suite `native` looks for those metrics.
    let names = names.filter(|name| !name.starts_with("ledgerline_listener_"));
    // Nor has it a backup, whose metric the suite `backup` looks for.
    let names = names.filter(|&name| name != "ledgerline_backup_lag_seconds");
    // Nor has it a sink, whose metric the suite `outputs` looks for.
    let names = names.filter(|&name| name != "ledgerline_sink_lag_seconds");
    // Nor has it outputs, whose metric checks/operations/units.py looks for.
    let names = names.filter(|&name| name != "ledgerline_output_records_total");
    let missing = BTreeSet::from_iter(names.filter(|it| !metrics.contains(&format!("\n{it}"))));
    // This ledger has no certificate. The suite `secured` looks for that metric.
    assert_eq!(missing, ["ledgerline_certificate_expiry_timestamp_seconds"].into());
}
