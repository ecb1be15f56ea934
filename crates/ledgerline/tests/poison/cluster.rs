//! Poison events on a cluster of two shards with two replicas each.

use std::fs::{self, File};
use std::time::Duration;

use ledgerline_local::{Service, TestLedger, find, log_tail};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::Value;
use tempfile::TempDir;

use crate::{
    HEALTHY, PATIENCE, TIME_LIMIT, alert_in, assert_holds, checkpoint_only_on_request, eventually,
    failing, waiting_for,
};

const POST: &str = "/v1/streams/bumps/events";

fn start() -> TestLedger {
    let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(binary, 2, 2, no_tables.path());
    checkpoint_only_on_request(&ledger.kafka.dir().join("ledgerline.toml"));
    ledger.start();
    ledger
}

fn client(ledger: &TestLedger) -> ClientConfig {
    ClientConfig::new().set("bootstrap.servers", ledger.kafka.bootstrap()).clone()
}

fn produce(ledger: &TestLedger, partition: i32, events: &[&str]) {
    let producer: BaseProducer = client(ledger).set("enable.idempotence", "true").create().unwrap();
    for event in events {
        let record = BaseRecord::<(), str>::to("bumps").partition(partition).payload(event);
        producer.send(record).unwrap();
    }
    producer.flush(PATIENCE).unwrap();
}

/// Waits for so many results in a partition, and checks that it has no more.
fn results(ledger: &TestLedger, partition: i32, count: usize) -> Vec<Value> {
    let consumer: BaseConsumer = client(ledger).set("group.id", "test").create().unwrap();
    let mut wanted = TopicPartitionList::new();
    wanted.add_partition_offset("bumps.results", partition, Offset::Beginning).unwrap();
    consumer.assign(&wanted).unwrap();
    let next = || serde_json::from_slice(consumer.poll(Duration::ZERO)?.ok()?.payload()?).ok();
    let results = (0..count).map(|_| eventually("a result comes", next)).collect();
    let (_, end) = consumer.fetch_watermarks("bumps.results", partition, PATIENCE).unwrap();
    assert_eq!(end, count as i64);
    results
}

fn name_of(result: &Value) -> String {
    format!("{}:{}", result["epoch"], result["position"])
}

/// Starts nodes that crash, as a supervisor would, until they all run and one names an event.
fn suspect(ledger: &TestLedger, holders: usize) -> (String, String) {
    eventually("the nodes name an event", || {
        let _ = ledger.try_launch();
        let overview = ledger.run(&["status", "--json"]).ok()?;
        let is_settled = overview.matches(r#""kind": "poison_event""#).count() >= holders;
        alert_in(&overview).filter(|_| is_settled)
    })
}

fn reject(ledger: &TestLedger, event: &str, flags: &[&str]) -> Result<String, String> {
    ledger.run(&[&["poison", "reject", event], &TIME_LIMIT[..], flags].concat())
}

fn wipe_and_restart(ledger: &TestLedger) {
    ledger.kill_nodes();
    ledger.nodes.iter().for_each(|node| fs::remove_dir_all(node.dir()).unwrap());
    ledger.start();
}

pub fn poison_events_get_one_result_each_which_outlasts_wiped_disks_and_a_resize() {
    let ledger = start();
    let ways =
        [("parse", "overflow"), ("declare", "loop"), ("apply", "overflow"), ("apply", "loop")];
    let mut last = String::new();
    for (round, (stage, how)) in (1..).zip(ways) {
        let (partition, event) = (2 * round - 1, failing(stage, how));
        produce(&ledger, partition, &[HEALTHY, &event, HEALTHY]);
        let (name, message) = suspect(&ledger, 2);
        assert_holds(&message, &format!("(bumps, partition {partition}, offset 1)"));
        assert_holds(&message, &event);
        if (stage, how) == ("apply", "loop") {
            // It needs no row, so it gets a result in a later epoch while the ledger is stuck.
            produce(&ledger, 0, &["nonsense"]);
            assert_eq!(results(&ledger, 0, 1)[0]["reason"], "malformed");
        }
        reject(&ledger, &name, &[]).unwrap();
        let got = results(&ledger, partition, 3);
        assert_eq!((&name_of(&got[1]), &got[1]["reason"]), (&name, &"poison".into()));
        assert_eq!([&got[0]["count"], &got[2]["count"]], [2 * round - 1, 2 * round]);
        last = name;
    }

    // No checkpoint has been taken, so this replays them all.
    wipe_and_restart(&ledger);
    assert_holds(&ledger.nodes[3].post(POST, HEALTHY), r#""count":9"#);
    let config = ledger.kafka.dir().join("ledgerline.toml");
    let mut table: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    table["nodes"].as_array_mut().unwrap().truncate(2);
    fs::write(&config, table.to_string()).unwrap();
    ledger.succeeds(&["layout", "apply"]);
    assert_eq!(ledger.export()("counts"), ["1,9"]);
    assert_holds(&reject(&ledger, &last, &[]).unwrap(), "already");
}

pub fn a_paused_node_blocks_a_verdict_and_if_given_up_rejoins_without_diverging() {
    let ledger = start();
    let gate = ledger.kafka.dir().join("gate");
    let event = waiting_for(&gate);
    // Whether the client is still waiting at the verdict does not matter.
    std::thread::scope(|threads| {
        threads.spawn(|| ledger.nodes[0].request("POST", POST, &event));
        let (name, _) = suspect(&ledger, 2);
        let sleeper = ledger.nodes.iter().rfind(|node| log_tail(*node).contains(&name)).unwrap();
        let (process, node) = (find(sleeper).unwrap(), sleeper.name());
        process.pause();
        let refusal = reject(&ledger, &name, &[]).unwrap_err();
        assert_holds(&refusal, "cannot be fenced");
        assert_holds(&refusal, &format!("--risk-unfenced-node {node}"));
        reject(&ledger, &name, &["--risk-unfenced-node", &node]).unwrap();
        assert_holds(&ledger.nodes[0].post(POST, HEALTHY), r#""count":1"#);

        // It wakes with no word of the verdict, and finishes the event.
        File::create(&gate).unwrap();
        process.resume();
        eventually("it finishes the event", || {
            log_tail(sleeper).contains("after all").then_some(())
        });
        ledger.start();
        assert!(process.is_alive());
    });
    for (node, count) in ledger.nodes.iter().zip(2..) {
        assert_holds(&node.post(POST, HEALTHY), &format!(r#""count":{count}"#));
    }
    assert_eq!(ledger.export()("counts"), ["1,5"]);
}

pub fn an_event_whose_result_is_published_is_not_rejected() {
    let ledger = start();
    let gate = ledger.kafka.dir().join("gate");
    File::create(&gate).unwrap();
    produce(&ledger, 2, &[&waiting_for(&gate)]);
    let published = results(&ledger, 2, 1);

    // Only Kafka knows that the event ever had a result.
    ledger.kill_nodes();
    fs::remove_file(&gate).unwrap();
    let (name, _) = suspect(&ledger, 2);
    assert_eq!(name, name_of(&published[0]));
    assert_holds(&reject(&ledger, &name, &["--wait", "15"]).unwrap_err(), "has given results");

    File::create(&gate).unwrap();
    produce(&ledger, 2, &[HEALTHY]);
    assert_eq!(results(&ledger, 2, 2)[1]["count"], 2);
}

pub fn a_posted_event_whose_result_reached_kafka_is_not_rejected() {
    let ledger = start();
    let gate = ledger.kafka.dir().join("gate");
    File::create(&gate).unwrap();
    let result: Value =
        serde_json::from_str(&ledger.nodes[0].post(POST, &waiting_for(&gate))).unwrap();
    let lane = (result["position"].as_u64().unwrap() / 1_000_000) as i32;
    let consumer: BaseConsumer = client(&ledger).create().unwrap();
    let end = || consumer.fetch_watermarks("bumps.posted", lane, PATIENCE).ok();
    eventually("it is in Kafka", || end().filter(|(_, end)| *end == 1));

    ledger.kill_nodes();
    fs::remove_file(&gate).unwrap();
    let (name, _) = suspect(&ledger, 2);
    assert_eq!(name, name_of(&result));
    assert_holds(&reject(&ledger, &name, &["--wait", "15"]).unwrap_err(), "has given results");
}
