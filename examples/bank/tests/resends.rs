//! Transfers that are sent several times, through Kafka and HTTP at once, while the ledger is killed,
//! resized and started over. Every result must be that of a serial run in which each id pays once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{fs, thread};

use futures::executor::block_on;
use futures::future::join_all;
use ledgerline_local::{TestLedger, TestNode};
use rdkafka::admin::{AdminClient, AdminOptions};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use serde_json::{Value, json};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(180);
const ACCOUNTS: u64 = 10;
const BALANCE: u64 = 60;
const IDS_OF_A_ROUND: u64 = 2000;
const PARTITIONS: i32 = 4;

type Point = (u64, u64);

/// The amounts are such that many transfers are refused, and would not be a moment later.
fn transfer(id: u64) -> Value {
    let (from, to) = (id * 7 % ACCOUNTS, id / 3 % ACCOUNTS);
    json!({"id": format!("t/{id}"), "from": from, "to": to, "amount": id * id % 47})
}

fn point_of(result: &Value) -> Point {
    (result["epoch"].as_u64().unwrap(), result["position"].as_u64().unwrap())
}

/// What a result says of its event, wherever that ran.
fn outcome_in(result: &Value) -> Value {
    let mut members = result.as_object().unwrap().clone();
    members.retain(|name, _| !["offset", "epoch", "position", "repeat"].contains(&&**name));
    members.into()
}

fn kafka(ledger: &TestLedger) -> ClientConfig {
    let mut client = ClientConfig::new();
    client.set("bootstrap.servers", ledger.kafka.bootstrap());
    client
}

/// Sends a request again after any failure, with no idempotency key.
fn insist(node: &TestNode, method: &str, path: &str, body: &str) -> String {
    let began = Instant::now();
    loop {
        match node.request(method, path, body) {
            Ok((200, answer)) if answer.ends_with('\n') => return answer,
            failure => assert!(began.elapsed() < PATIENCE, "{failure:?}"),
        }
        thread::sleep(Duration::from_millis(20));
    }
}

fn post(node: &TestNode, ids: &[u64]) -> Vec<Value> {
    let body = String::from_iter(ids.iter().map(|&id| format!("{}\n", transfer(id))));
    let answer = insist(node, "POST", "/v1/streams/transfers/batch", &body);
    answer.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Sends each id to two partitions and two nodes while `trouble` happens. Returns the nodes' answers.
fn send_round(ledger: &TestLedger, ids: &[u64], trouble: impl FnOnce()) -> Vec<Value> {
    let producer: FutureProducer =
        kafka(ledger).set("enable.idempotence", "true").create().unwrap();
    let send_all = |node: &TestNode, shift: u64, has_begun: std::sync::mpsc::Sender<()>| {
        let mut answers = Vec::new();
        for chunk in ids.chunks(25) {
            let sent = Vec::from_iter(chunk.iter().map(|&id| {
                let (event, partition) =
                    (transfer(id).to_string(), (id + shift) as i32 % PARTITIONS);
                let record = FutureRecord::<(), _>::to("transfers").partition(partition);
                producer.send_result(record.payload(&event)).map_err(|it| it.0).unwrap()
            }));
            let delivered = join_all(sent);
            answers.extend(post(node, chunk));
            block_on(delivered).into_iter().for_each(|it| _ = it.unwrap().expect("Kafka takes it"));
            let _ = has_begun.send(());
        }
        answers
    };
    thread::scope(|threads| {
        let (has_begun, begun) = std::sync::mpsc::channel();
        let senders = Vec::from_iter(ledger.nodes[..2].iter().zip(0..).map(|(node, shift)| {
            let has_begun = has_begun.clone();
            threads.spawn(move || send_all(node, shift, has_begun))
        }));
        begun.iter().take(20).for_each(drop);
        trouble();
        senders.into_iter().flat_map(|sender| sender.join().unwrap()).collect()
    })
}

/// Reads both topics of results until they are `enough`.
fn published(
    ledger: &TestLedger,
    enough: impl Fn(&BTreeMap<Point, Value>) -> bool,
) -> BTreeMap<Point, Value> {
    let consumer: BaseConsumer = kafka(ledger).set("group.id", "test").create().unwrap();
    let mut partitions = TopicPartitionList::new();
    for topic in ["transfers.results", "transfers.posted"] {
        for it in consumer.fetch_metadata(Some(topic), PATIENCE).unwrap().topics()[0].partitions() {
            partitions.add_partition_offset(topic, it.id(), Offset::Beginning).unwrap();
        }
    }
    consumer.assign(&partitions).unwrap();
    let (mut results, began) = (BTreeMap::new(), Instant::now());
    while !enough(&results) {
        assert!(began.elapsed() < PATIENCE, "only {} results were published", results.len());
        while let Some(record) = consumer.poll(Duration::from_millis(200)) {
            let value: Value = serde_json::from_slice(record.unwrap().payload().unwrap()).unwrap();
            let result = value.get("result").unwrap_or(&value).clone();
            assert_eq!(results.insert(point_of(&result), result), None);
        }
    }
    results
}

/// Runs the results' events in their order, and returns the balances and each id's outcome.
fn check_serial(results: &BTreeMap<Point, Value>) -> (Vec<String>, BTreeMap<u64, Value>) {
    let (mut balances, mut outcomes) = ([BALANCE; ACCOUNTS as usize], BTreeMap::new());
    for result in results.values() {
        let id: u64 = result["id"].as_str().unwrap()[2..].parse().unwrap();
        assert_eq!(result["repeat"] == true, outcomes.contains_key(&id), "{result}");
        let expected = outcomes.entry(id).or_insert_with(|| {
            let event = transfer(id);
            let [from, to, amount] = ["from", "to", "amount"].map(|it| event[it].as_u64().unwrap());
            let Some(left) = balances[from as usize].checked_sub(amount) else {
                return json!({"id": event["id"], "status": "rejected", "reason": "insufficient_funds"});
            };
            balances[from as usize] = left;
            balances[to as usize] += amount;
            json!({"id": event["id"], "status": "applied", "balance": left})
        });
        assert_eq!(outcome_in(result), *expected);
    }
    (balances.iter().zip(0..).map(|(it, id)| format!("{id},{it}")).collect(), outcomes)
}

fn shrink_to_one_shard(ledger: &TestLedger) {
    let path = ledger.kafka.dir().join("ledgerline.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["nodes"].as_array_mut().unwrap().truncate(2);
    fs::write(&path, config.to_string()).unwrap();
    ledger.succeeds(&["layout", "apply"]);
}

#[test]
fn an_id_pays_once_across_partitions_transports_crashes_a_resize_and_an_export() {
    let tables = tempfile::tempdir().unwrap();
    let rows = String::from_iter((0..ACCOUNTS).map(|id| format!("{id},{BALANCE}\n")));
    fs::write(tables.path().join("accounts.csv"), format!("id,balance\n{rows}")).unwrap();
    let mut ledger = TestLedger::create(env!("CARGO_BIN_EXE_bank"), 2, 2, tables.path());
    ledger.start();
    // The second round sends half of the first one's ids again.
    let ids = Vec::from_iter(0..IDS_OF_A_ROUND * 3 / 2);
    let round = IDS_OF_A_ROUND as usize;
    let mut answers = send_round(&ledger, &ids[..round], || {
        ledger.kill_nodes();
        ledger.start();
    });
    answers.extend(send_round(&ledger, &ids[round / 2..], || shrink_to_one_shard(&ledger)));
    ledger.nodes.truncate(2);

    let results = published(&ledger, |results| {
        let firsts = results.values().filter(|it| it["repeat"].is_null());
        results.values().filter(|it| it["offset"].is_u64()).count() == 4 * round
            && BTreeSet::from_iter(firsts.map(|it| it["id"].as_str())).len() == ids.len()
            && answers.iter().all(|it| results.contains_key(&point_of(it)))
    });
    answers.iter().for_each(|answer| assert_eq!(results[&point_of(answer)], *answer));
    let (balances, outcomes) = check_serial(&results);
    assert_eq!(ledger.export()("accounts"), balances);
    let statuses = BTreeSet::from_iter(outcomes.values().map(|it| it["status"].as_str()));
    assert_eq!(statuses.len(), 2, "some transfers are applied, and some rejected");

    ledger.succeeds(&["snapshot", "export", "--final", "--out", "export"]);
    ledger.abandon_keeping_its_store();
    let admin: AdminClient<_> = kafka(&ledger).create().unwrap();
    let old = ["transfers.results", "transfers.posted"];
    block_on(admin.delete_topics(&old, &AdminOptions::new())).unwrap();
    let topics = || admin.inner().fetch_metadata(None, PATIENCE).unwrap();
    while topics().topics().iter().any(|it| old.contains(&it.name())) {}
    ledger.succeeds(&["init", "--from", "export", "--start", "export"]);
    ledger.start();
    let node = &ledger.nodes[0];
    for (id, result) in ids.iter().zip(post(node, &ids)) {
        assert_eq!((outcome_in(&result), &result["repeat"]), (outcomes[id].clone(), &json!(true)));
    }
    assert_eq!(ledger.export()("accounts"), balances);
    for id in ids.iter().step_by(100) {
        let found = insist(node, "GET", &format!("/v1/streams/transfers/outcomes/t%2F{id}"), "");
        assert_eq!(serde_json::from_str::<Value>(&found).unwrap(), outcomes[id]);
    }
    let (status, error) = node.request("GET", "/v1/streams/transfers/outcomes/other", "").unwrap();
    assert!(status == 404 && error.contains("unknown_id"), "{error}");
}
