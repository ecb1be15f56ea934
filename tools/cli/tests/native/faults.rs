//! Idempotent producers and group consumers, while `chaos` breaks the cluster under them.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::Duration;

use ledgerline_local::{Ports, TempDir};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, TopicPartitionList};
use serde_json::Value;

use crate::programs::Running;
use crate::stage::{Client, json, records, wait_until};

const CLIENTS: [Client; 3] =
    [Client::Java, Client::Librdkafka { is_idempotent: true }, Client::Go("franz-go")];

struct Trial {
    stage: Running,
    orders: usize,
    producers: Vec<Running>,
    consumers: Vec<Running>,
    /// How many events each producer has been given.
    sent: usize,
    /// How many lines Java's consumer had printed when every node went down, if that has happened.
    java_lines_at_outage: usize,
    /// What its group had committed by then, for each partition.
    java_commits: Vec<u64>,
}

fn java_commits(address: &str) -> Vec<u64> {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", address).set("group.id", "Java");
    let consumer: BaseConsumer = settings.create().unwrap();
    let (mut partitions, mut found) = (TopicPartitionList::new(), None);
    partitions.add_partition_range("payments.results", 0, 35);
    wait_until("Java's commits are known", || {
        found = consumer.committed_offsets(partitions.clone(), Duration::from_secs(30)).ok();
        found.is_some()
    });
    let found = found.unwrap();
    let offsets = found.elements().into_iter().map(|it| it.offset().to_raw().unwrap());
    offsets.map(|offset| offset.try_into().unwrap_or(0)).collect()
}

impl Trial {
    fn send(&mut self) {
        for (index, producer) in self.producers.iter_mut().enumerate() {
            let id = format!("{index}-{}", self.sent);
            let fields = r#""time":0,"wallet":1,"merchant":1,"amount":1,"currency":"USD""#;
            let event = format!(r#"{{"id":"{id}",{fields}}}"#);
            let hex = String::from_iter(event.bytes().map(|byte| format!("{byte:02x}")));
            producer.write(&format!("payments {id} {hex}\n"));
        }
        self.sent += 1;
    }

    /// Sends events until the stage has carried the order out, and for a hundred more.
    fn order(&mut self, order: &str) {
        self.stage.write(&format!("{order}\n"));
        self.orders += 1;
        wait_until(order, || {
            self.send();
            self.stage.lines().len() > self.orders
        });
        assert_eq!(json(&self.stage.lines()[self.orders])["error"], Value::Null, "{order}");
        let enough = self.sent + 100;
        wait_until(order, || {
            self.send();
            self.sent == enough
        });
    }

    fn await_results(&self, when: &str) {
        for (consumer, client) in self.consumers.iter().zip(CLIENTS) {
            wait_until(&format!("{client:?} has every result {when}"), || {
                BTreeSet::from_iter(records(consumer.lines())).len()
                    >= self.sent * self.producers.len()
            });
        }
    }

    /// Every event was acknowledged once and in order, at the offset at which each consumer found its
    /// result. No consumer saw anything else, skipped an offset, or was rewound.
    ///
    /// Java's consumer alone joins its group anew once it has lost every broker, and its last commit
    /// leaves out the partitions whose leaders have just changed. It then rightly reads those again,
    /// but from no earlier than what was committed before the outage.
    fn judge(self) {
        let mut acknowledged = BTreeMap::new();
        for producer in self.producers {
            let mut sent = records(producer.finish());
            assert_eq!(sent.len(), self.sent);
            sent.sort();
            let number = |id: &str| id.split_once('-').unwrap().1.parse::<u32>().unwrap();
            assert!(sent.is_sorted_by_key(|(partition, _, id)| (*partition, number(id))));
            for (partition, offset, id) in sent {
                assert_eq!(acknowledged.insert((partition, offset), id), None);
            }
        }
        for (consumer, client) in self.consumers.into_iter().zip(CLIENTS) {
            let (mut next, mut may_repeat) = (BTreeMap::new(), BTreeSet::new());
            let mut seen = BTreeSet::new();
            for (index, line) in consumer.finish().into_iter().enumerate() {
                let Some((partition, offset, result)) = records(vec![line]).pop() else {
                    let is_excused =
                        matches!(client, Client::Java) && index >= self.java_lines_at_outage;
                    may_repeat = next.keys().copied().filter(|_| is_excused).collect();
                    continue;
                };
                seen.insert((partition, offset));
                let due = next.insert(partition, offset + 1).unwrap_or(0);
                let is_due = if may_repeat.remove(&partition) {
                    (self.java_commits[partition as usize]..=due).contains(&offset)
                } else {
                    offset == due
                };
                assert!(is_due, "{client:?} got {offset} for {due} in partition {partition}");
                assert_eq!(json(&result)["id"], acknowledged[&(partition, offset)], "{client:?}");
            }
            assert_eq!(seen.len(), acknowledged.len(), "{client:?}");
        }
    }
}

#[derive(PartialEq)]
enum Route {
    Direct,
    ThroughProxy,
}

/// Each order comes with whether results must flow before it is mended.
fn holds_through(flags: &str, route: Route, orders: &[(&str, bool)]) {
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(crate::stage::BINARY);
    chaos.args("chaos --driven --native --shards 2 --wallets 2000 --patience 200".split(' '));
    let stage = Running::process(chaos.args(flags.split(' ')).arg("--dir").arg(dir.path()));
    wait_until("the cluster is up", || !stage.lines().is_empty());
    let mut address = json(&stage.lines()[0])["kafka"].as_str().unwrap().to_owned();
    let _proxy = (route == Route::ThroughProxy).then(|| {
        let ports = Ports::reserve(32).unwrap();
        address = format!("127.0.0.1:{}", ports.base());
        let mut proxy = Command::new(crate::stage::BINARY);
        proxy.args(["proxy", "--listen", &address, "--config"]);
        (Running::process(proxy.arg(dir.path().join("ledgerline.toml"))), ports)
    });
    let producers = CLIENTS.iter().filter_map(|it| it.start(&["send", &address])).collect();
    let consume = |it: &Client| it.start(&["consume", &address, &format!("{it:?}")]);
    let consumers = CLIENTS.iter().filter_map(consume).collect();
    let mut trial = Trial {
        stage,
        orders: 0,
        producers,
        consumers,
        sent: 0,
        java_lines_at_outage: usize::MAX,
        java_commits: Vec::new(),
    };
    for (order, is_masked) in [("look", true)].iter().chain(orders) {
        if *order == "strike power-loss" {
            trial.java_commits = java_commits(&address);
            trial.java_lines_at_outage = trial.consumers[0].lines().len();
        }
        trial.order(order);
        if *is_masked {
            trial.await_results(&format!("during `{order}`"));
        }
        trial.order("mend");
        trial.await_results(&format!("after `{order}`"));
    }
    trial.judge();
}

#[test]
fn no_event_is_lost_or_doubled_and_no_consumer_is_rewound_by_faults() {
    let orders = [
        ("strike kill-zone", true),
        ("strike isolate-zone", true),
        ("strike cut-log", true),
        ("strike wipe-shard", false),
        ("strike power-loss", false),
    ];
    holds_through("--zones 3 --seed 1", Route::Direct, &orders);
}

#[test]
fn no_event_is_lost_or_doubled_and_no_consumer_is_rewound_by_an_operator() {
    let orders = ["operate restart-nodes", "operate resize", "operate replace-node"];
    holds_through("--change-lanes --seed 2", Route::Direct, &orders.map(|order| (order, false)));
}

#[test]
fn no_event_is_lost_or_doubled_and_no_consumer_is_rewound_behind_a_proxy() {
    let orders = [
        ("strike pause-node", true),
        ("strike kill-zone", true),
        ("strike isolate-zone", true),
        ("operate resize", false),
        ("operate replace-node", false),
    ];
    holds_through("--zones 3 --seed 3", Route::ThroughProxy, &orders);
}
