//! Every node names a slow broker, and says where the time goes.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_local::{Slowness, TestCluster, TestLedger, TestNode, find};
use serde_json::Value;

use crate::stock::Producer;
use crate::{BINARY, eventually, json};

const DELAY: Duration = Duration::from_millis(200);

/// Kafka neither fences a broker here nor drops it, so every write waits for the slow one.
fn ledger_of_four_nodes() -> TestLedger {
    let kafka = TestCluster::builder().steady_broker().brokers(3).slowable();
    let kafka = kafka.setting("replica.lag.time.max.ms", "3600000").start();
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create_on(kafka, BINARY, (2, 2), &tables);
    ledger.start();
    ledger
}

/// Sends a trickle of events for as long as `test` runs.
fn under_load(ledger: &TestLedger, test: impl FnOnce()) {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (producer, has_ended) = (Producer::new(ledger, &[]), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                (0..6).for_each(|index| producer.send("transfers", index, Some("{}")));
                producer.flush();
            }
        });
        let _stop = Stop(&has_ended);
        test();
    });
}

fn metrics(node: &TestNode) -> String {
    node.request("GET", "/metrics", "").unwrap().1
}

/// Each broker that the node calls slow, as the labels of its metric.
fn named_by(node: &TestNode) -> Vec<String> {
    let labels = |line: &str| {
        Some(line.strip_prefix("ledgerline_broker_slow{")?.strip_suffix("} 1.0")?.into())
    };
    metrics(node).lines().filter_map(labels).collect()
}

#[test]
fn every_node_names_a_slow_broker_with_its_cause_until_it_recovers() {
    let ledger = ledger_of_four_nodes();
    let ways = [
        (Slowness::Network(DELAY), "network"),
        (Slowness::Host(DELAY), "busy_host"),
        (Slowness::Disk(DELAY), "disk"),
    ];
    under_load(&ledger, || {
        for (broker, (slowness, cause)) in ways.into_iter().enumerate() {
            ledger.kafka.slow_broker(broker, slowness);
            let expected = [format!(r#"broker="{broker}",cause="{cause}""#)];
            eventually(&format!("every node names {expected:?} alone"), || {
                ledger.nodes.iter().all(|node| named_by(node) == expected)
            });
            let alert =
                format!(r#"ledgerline_alert{{kind="slow_broker",subject="broker {broker}"}} 1"#);
            eventually("it has an alert", || metrics(&ledger.nodes[3]).contains(&alert));
            let command = "`kafka-server-stop.sh`";
            eventually("status gives the cure", || ledger.succeeds(&["status"]).contains(command));
            ledger.kafka.release_broker(broker);
            eventually("nobody is named", || ledger.nodes.iter().all(|it| named_by(it).is_empty()));
        }

        // These two were among the three that probed.
        [0, 2].into_iter().for_each(|node| find(&ledger.nodes[node]).unwrap().kill());
        ledger.kafka.slow_broker(1, Slowness::Network(DELAY));
        let names_it =
            |node: usize| named_by(&ledger.nodes[node]) == [r#"broker="1",cause="network""#];
        eventually("the survivors name it", || names_it(1) && names_it(3));
        find(&ledger.nodes[1]).unwrap().kill();
        ledger.kafka.release_broker(1);
        ledger.kafka.slow_broker(2, Slowness::Network(DELAY));
        eventually("the last node judges alone", || {
            named_by(&ledger.nodes[3]) == [r#"broker="2",cause="network""#]
        });
        ledger.kafka.release_broker(2);
    });
}

#[test]
fn a_slow_broker_shows_in_the_time_before_the_ledger_and_after_it() {
    let ledger = ledger_of_four_nodes();
    ledger.kafka.slow_broker(0, Slowness::Network(DELAY));
    let is_delayed = |times: &Value| {
        let is_late = |part: &str| times[part]["p50_ms"].as_f64() >= Some(DELAY.as_millis() as f64);
        is_late("before_ledger") && is_late("until_published") && times["inside_ledger"].is_object()
    };
    under_load(&ledger, || {
        eventually("every part has a time", || {
            let kafka = &json(&ledger.succeeds(&["status", "--json"]))["kafka"];
            let (broker, triple) = (&kafka["brokers"][0], &kafka["triples"][0]);
            is_delayed(broker)
                && broker["round_trip_ms"].as_f64() >= Some(DELAY.as_millis() as f64)
                && is_delayed(triple)
                && triple["brokers"] == json("[0, 1, 2]")
        });
        eventually("the text has them", || ledger.succeeds(&["status"]).contains("\n0,1,2 "));
        eventually("the metrics have them", || {
            let all: String = ledger.nodes.iter().map(metrics).collect();
            let has_time = |series: &str| {
                let series =
                    format!(r#"ledgerline_{series},part="until_published",quantile="0.99"}} "#);
                let mut values = all.lines().filter_map(|line| line.strip_prefix(&series));
                values.any(|seconds| seconds.parse::<f64>().unwrap() >= DELAY.as_secs_f64())
            };
            has_time(r#"broker_latency_seconds{broker="0""#)
                && has_time(r#"triple_latency_seconds{triple="0,1,2""#)
        });
        ledger.kafka.release_broker(0);
    });
}
