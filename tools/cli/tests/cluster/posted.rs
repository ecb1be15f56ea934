//! Events that are posted to a cluster.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use ledgerline_local::{Service, TempDir, TestCluster, TestLedger, TestNode, find};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::{Header, Headers, OwnedHeaders, OwnedMessage};
use rdkafka::producer::BaseRecord;
use rdkafka::{Message, Offset, TopicPartitionList};
use serde_json::Value;

use crate::stock::{PATIENCE, Producer, config};
use crate::{BINARY, eventually, json};

const EVENT: &str = "/v1/streams/transfers/events";
pub const BATCH: &str = "/v1/streams/transfers/batch";

pub fn start(shards: u16, replicas: u16, tuning: &str) -> TestLedger {
    let tables = TempDir::new().unwrap();
    let wallets = "id,currency,balance\n1,USD,1000000000\n2,USD,0\n";
    fs::write(tables.path().join("wallets.csv"), wallets).unwrap();
    let ledger = TestLedger::create(BINARY, shards, replicas, tables.path());
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let tuned =
        fs::read_to_string(&file).unwrap().replace("[tuning]", &format!("[tuning]\n{tuning}"));
    fs::write(file, tuned).unwrap();
    ledger.start();
    ledger
}

pub fn transfer(id: &str) -> String {
    format!(r#"{{"id":"{id}","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}}"#)
}

pub fn batch(name: &str, lines: usize) -> String {
    (0..lines).map(|line| transfer(&format!("{name}-{line}")) + "\n").collect()
}

/// Sends copies until one is answered.
pub fn post(node: &TestNode, path: &str, key: &str, body: &[u8]) -> String {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let (status, answer) =
            node.request_with("POST", path, &[("Idempotency-Key", key)], body).unwrap();
        match status {
            200 => return answer,
            429 | 503 | 504 if Instant::now() < deadline => {}
            _ => panic!("{key} got {status}: {answer}"),
        }
    }
}

/// All that a topic holds, once that is at least `least` records.
pub fn read_topic(ledger: &TestLedger, topic: &str, least: usize) -> Vec<OwnedMessage> {
    let consumer: BaseConsumer = config(ledger).set("group.id", "test").create().unwrap();
    let metadata = consumer.fetch_metadata(Some(topic), PATIENCE).unwrap();
    let (mut partitions, mut held) = (TopicPartitionList::new(), 0);
    for index in 0..metadata.topics()[0].partitions().len() as i32 {
        partitions.add_partition_offset(topic, index, Offset::Beginning).unwrap();
        // A broker that has just restarted is named as a partition's leader before it acts as one.
        let began = Instant::now();
        let (start, end) = loop {
            match consumer.fetch_watermarks(topic, index, PATIENCE) {
                Ok(watermarks) => break watermarks,
                Err(error) => assert!(began.elapsed() < PATIENCE, "{topic}-{index}: {error}"),
            }
            std::thread::sleep(Duration::from_millis(100));
        };
        held += (end - start) as usize;
    }
    consumer.assign(&partitions).unwrap();
    let (mut records, deadline) = (Vec::new(), Instant::now() + PATIENCE);
    while records.len() < least.max(held) {
        assert!(Instant::now() < deadline, "{topic} has only {} records", records.len());
        let record = consumer.poll(Duration::from_millis(200)).and_then(Result::ok);
        records.extend(record.map(|record| record.detach()));
    }
    records
}

/// If the address of an answer showed in Kafka, a producer could claim the addresses that come next.
#[test]
fn a_producer_cannot_make_an_http_client_get_another_events_result() {
    const HEADER: &str = "ledgerline-ticket";
    let ledger = start(1, 1, "");
    ledger.nodes[0].post(EVENT, &transfer("probe"));
    let leaked = read_topic(&ledger, "transfers", 0);
    let seen = leaked.iter().find_map(|record| record.headers()?.get(0).value);
    let ticket: [u8; 11] = seen.map_or([0; 11], |bytes| bytes.try_into().unwrap());
    let number = u64::from_le_bytes(ticket[3..].try_into().unwrap());

    let (producer, is_over) =
        (Producer::new(&ledger, &[("linger.ms", "0")]), AtomicBool::new(false));
    let forge = |round: u64| {
        for later in 1..=50 {
            let forged = [&ticket[..3], &(number + later).to_le_bytes()].concat();
            let headers = OwnedHeaders::new().insert(Header { key: HEADER, value: Some(&forged) });
            let event = transfer(&format!("forged-{round}-{later}"));
            let record = BaseRecord::<(), _>::to("transfers").partition(0).payload(&event);
            producer.0.send(record.headers(headers)).unwrap();
        }
        std::thread::sleep(Duration::from_millis(2));
    };
    forge(0);
    producer.flush();
    let ids: Vec<_> = (0..50).map(|victim| format!("victim-{victim}")).collect();
    let answers: Vec<_> = std::thread::scope(|threads| {
        threads.spawn(|| (1..20_000).take_while(|_| !is_over.load(Relaxed)).for_each(forge));
        let answers = ids.iter().map(|id| ledger.nodes[0].post(EVENT, &transfer(id))).collect();
        is_over.store(true, Relaxed);
        answers
    });
    for (id, answer) in ids.iter().zip(answers) {
        assert_eq!(json(&answer)["id"], **id, "{answer}");
    }
    assert!(leaked.is_empty(), "a posted event is in the source");
}

#[test]
fn hedged_requests_run_once_and_reach_kafka_once_through_the_loss_of_every_node_and_a_resize() {
    let ledger = start(2, 2, "");
    let nodes = &ledger.nodes;
    let mut requests: Vec<_> =
        (0..40).map(|it| (BATCH, batch(&it.to_string(), 1 + it * 3).into_bytes())).collect();
    let odd = [b"\xff\"\0,\"result\":".to_vec(), Vec::new(), vec![1; 1 << 20], vec![b'x'; 3 << 20]];
    requests.extend(odd.iter().map(|event| (EVENT, event.clone())));
    requests.push((BATCH, batch("long", 20_000).into_bytes()));
    let hedge = |(number, (path, body)): (usize, &(&str, Vec<u8>))| {
        if number == 20 {
            nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
            find(&nodes[3]).unwrap().kill();
        }
        let send = |at: usize| post(&nodes[(number + at) % 3], path, &number.to_string(), body);
        let [first, second] = std::thread::scope(|threads| {
            [0, 1].map(|at| threads.spawn(move || send(at))).map(|it| it.join().unwrap())
        });
        assert!(first == second, "request {number} got {first:.300} and {second:.300}");
        first
    };
    let answers: Vec<_> = requests.iter().enumerate().map(hedge).collect();

    ledger.kill_nodes();
    nodes.iter().for_each(|node| fs::remove_dir_all(node.dir()).unwrap());
    ledger.start();
    let expect_same_answers = |node_count: usize| {
        for (number, ((path, body), answer)) in requests.iter().zip(&answers).enumerate() {
            let again = post(&nodes[number % node_count], path, &number.to_string(), body);
            assert!(again == *answer, "request {number} got {answer:.300}, and then {again:.300}");
        }
    };
    expect_same_answers(4);

    let place = |result: &Value| (result["epoch"].as_u64(), result["position"].as_u64());
    let mut results: Vec<_> = answers.iter().flat_map(|answer| answer.lines()).map(json).collect();
    let published = read_topic(&ledger, "transfers.posted", results.len());
    let parse = |record: &OwnedMessage| json(str::from_utf8(record.payload().unwrap()).unwrap());
    let mut published: Vec<_> = published.iter().map(parse).collect();
    results.sort_by_key(place);
    published.sort_by_key(|record| place(&record["result"]));
    assert!(published.iter().map(|record| &record["result"]).eq(&results));
    let (sound, rejected): (Vec<_>, Vec<_>) =
        published.iter().partition(|it| it["result"]["id"].is_string());
    assert!(sound.iter().all(|it| it["event"] == transfer(it["result"]["id"].as_str().unwrap())));
    assert_eq!(rejected[0]["event_base64"], "/yIALCJyZXN1bHQiOg==");
    assert_eq!(rejected[1]["event"], "");
    assert!(rejected[2]["event"].as_str().unwrap().as_bytes() == odd[2]);
    assert_eq!(rejected[3]["event_bytes"], 3 << 20);
    assert!(read_topic(&ledger, "transfers.results", 0).is_empty());

    let file = ledger.kafka.dir().join("ledgerline.toml");
    let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    config["nodes"].as_array_mut().unwrap().truncate(2);
    fs::write(file, config.to_string()).unwrap();
    ledger.succeeds(&["layout", "apply"]);
    expect_same_answers(2);
}

/// The backlog's bound is far more than a node of this size keeps in memory for Kafka.
#[test]
fn without_kafka_events_are_answered_up_to_the_backlogs_bound_and_reach_it_later_once_each() {
    let ledger = start(1, 1, "posted_backlog_events = 480000");
    let (node, mut answered) = (&ledger.nodes[0], Vec::new());
    let mut send = |number: usize| {
        let key = number.to_string();
        let (headers, body) = ([("Idempotency-Key", &*key)], batch(&key, 1000));
        let (status, answer) = node.request_with("POST", BATCH, &headers, body.as_bytes()).unwrap();
        answered.extend((status == 200).then_some(answer));
        status
    };
    ledger.kafka.pause_broker(0);
    (0..100).for_each(|number| assert_eq!(send(number), 200));
    // A load balancer that goes by `/readyz` must keep sending clients here.
    eventually("the node names the outage", || {
        node.request("GET", "/v1/status", "").unwrap().1.contains("cannot reach Kafka")
    });
    assert_eq!(node.request("GET", "/readyz", "").unwrap().0, 200);
    // A node that starts in the outage answers too, and counts its backlog anew.
    ledger.kill_nodes();
    ledger.launch();
    eventually("the node reads", || {
        node.request("GET", "/v1/tables/wallets/rows/1", "").unwrap().0 == 200
    });
    (100..200).for_each(|number| assert_eq!(send(number), 200));
    let refused = (200..900).map(&mut send).find(|status| *status != 200);
    assert_eq!(refused, Some(429));
    assert_eq!(post(node, BATCH, "0", batch("0", 1000).as_bytes()), answered[0]);

    ledger.kafka.resume_broker(0);
    answered.push(post(node, BATCH, "last", batch("last", 1000).as_bytes()));
    let mut expected: Vec<_> = answered.iter().flat_map(|answer| answer.lines()).collect();
    let published = read_topic(&ledger, "transfers.posted", expected.len());
    let mut results: Vec<_> = published.iter().map(result_in).collect();
    expected.sort_unstable();
    results.sort_unstable();
    assert!(results == expected, "{} results for {} answers", results.len(), expected.len());
}

#[test]
fn a_retired_lanes_results_are_published_again_if_kafka_loses_them() {
    let kafka = TestCluster::builder().brokers(1).session(Duration::from_secs(15)).start();
    let tables = TempDir::new().unwrap();
    let ledger = TestLedger::create_on(kafka, BINARY, (1, 1), tables.path());
    ledger.start();
    let send = |key: String| post(&ledger.nodes[0], BATCH, &key, batch(&key, 1).as_bytes());
    let mut answers = Vec::from_iter((0..40).map(|key| send(key.to_string())));
    let published = read_topic(&ledger, "transfers.posted", answers.len());
    assert!(published.iter().any(|record| record.partition() == 1), "lane 1 had no request");

    let file = ledger.kafka.dir().join("ledgerline.toml");
    let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
    let order_log = config.entry("order_log").or_insert(toml::Table::new().into());
    order_log.as_table_mut().unwrap().insert("lanes".into(), 1.into());
    fs::write(file, config.to_string()).unwrap();
    ledger.succeeds(&["layout", "apply"]);
    // Nodes of the earlier layout must not be the ones that publish again.
    ledger.kill_nodes();
    ledger.kafka.kill_broker(0);
    let segment = format!("transfers.posted-1/{:020}.log", 0);
    fs::write(ledger.kafka.broker(0).data_dir().join(segment), "").unwrap();
    ledger.kafka.restart();
    ledger.start();

    let published = read_topic(&ledger, "transfers.posted", answers.len());
    let mut results = Vec::from_iter(published.iter().map(|it| result_in(it).to_owned() + "\n"));
    answers.sort_unstable();
    results.sort_unstable();
    assert_eq!(results, answers);
}

/// Malformed events change no table, so no snapshot shows that their results are missing.
#[test]
fn verify_fails_while_kafka_lacks_results_that_a_checkpoint_counts() {
    let tables =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis");
    let ledger = TestLedger::create(BINARY, 1, 1, &tables);
    ledger.start();
    let node = &ledger.nodes[0];
    post(node, EVENT, "published", b"{}");
    read_topic(&ledger, "transfers.posted", 1);
    ledger.kafka.pause_broker(0);
    eventually("the node names the outage", || {
        node.request("GET", "/v1/status", "").unwrap().1.contains("cannot reach Kafka")
    });
    // Only the first few of these can wait in the broker's socket.
    for key in 0..40 {
        post(node, EVENT, &key.to_string(), b"{}");
        node.post("/v1/checkpoints?wait_ms=300000", "");
    }
    let (snapshot, from) = (TempDir::new().unwrap(), tables.to_str().unwrap());
    let snapshot = snapshot.path().to_str().unwrap();
    ledger.succeeds(&["snapshot", "export", "--format", "csv", "--out", snapshot]);
    ledger.kill_nodes();
    ledger.kafka.resume_broker(0);
    let verify = |patience| {
        ledger.run(&["verify", "--from", from, "--snapshot", snapshot, "--patience", patience])
    };
    read_topic(&ledger, "transfers.posted", 1);
    let error = verify("15").unwrap_err();
    assert!(error.contains("that the newest checkpoint counts"), "{error}");
    ledger.start();
    verify("180").unwrap();
}

fn result_in(record: &OwnedMessage) -> &str {
    let text = str::from_utf8(record.payload().unwrap()).unwrap();
    text.split_once(r#","result":"#).unwrap().1.strip_suffix('}').unwrap()
}

#[test]
fn every_answer_to_two_hedging_loaders_verifies_though_a_node_dies() {
    let scratch = TempDir::new().unwrap();
    let path = |name| scratch.path().join(name).to_str().unwrap().to_owned();
    let (tables, recording) = (path("tables"), path("recording"));
    let generate = ["generate", "--wallets", "1000", "--out", &tables];
    assert!(Command::new(BINARY).args(generate).output().unwrap().status.success());
    let ledger = TestLedger::create(BINARY, 1, 2, tables.as_ref());
    ledger.start();
    let bench = |more: &str| {
        let usual = "bench --wallets 1000 --rate 2000 --warmup 0 --max-wait 120 --patience 120";
        ledger.succeeds(&Vec::from_iter(usual.split(' ').chain(more.split(' '))))
    };
    bench("--seconds 1");
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let posted = format!(
        "--posted --hedge-ms 1 --no-budget --seconds 4 --record {recording} --start-at {start}"
    );
    let node = find(&ledger.nodes[0]).unwrap();
    let reports = std::thread::scope(|threads| {
        let (bench, posted) = (&bench, &posted);
        let parts =
            [0, 1].map(|part| threads.spawn(move || bench(&format!("{posted} --part {part}/2"))));
        eventually("the load has begun", || fs::exists(&recording).unwrap());
        std::thread::sleep(Duration::from_secs(1));
        node.kill();
        parts.map(|part| part.join().unwrap()).concat()
    });
    assert!(reports.contains("hedged_percent="), "{reports}");
    let verify = ["verify", "--from", &tables, "--recording", &recording, "--stream-snapshot"];
    let verdict = ledger.succeeds(&verify);
    assert!(verdict.contains("passed: 10000 events"), "{verdict}");

    // A malformed event changes no table, so only the topic shows that it is not in the recording.
    post(&ledger.nodes[1], EVENT, "unrecorded", b"{}");
    ledger.nodes[1].post("/v1/checkpoints?wait_ms=300000", "");
    let error = ledger.run(&verify).unwrap_err();
    assert!(error.contains("the 8001 events and results in the `.posted` topics"), "{error}");
}
