//! Topics that somebody deletes, and the runbook "LedgerlineTopicLost" in docs/reference/runbooks.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::executor::block_on;
use ledgerline_kafka::{BatchWriter, Client, Compression, ProducerSequence, TopicPartition};
use ledgerline_local::{TestLedger, find};
use rdkafka::Message;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::client::DefaultClientContext;

use crate::eventually;
use crate::posted::{BATCH, batch, post, read_topic, start, transfer};
use crate::stock::{PATIENCE, Producer, config};

const SOURCE: &str = "transfers";
const RESULTS: &str = "transfers.results";
const POSTED: &str = "transfers.posted";

fn admin(ledger: &TestLedger) -> AdminClient<DefaultClientContext> {
    config(ledger).create().unwrap()
}

fn delete(ledger: &TestLedger, topic: &str) {
    let admin = admin(ledger);
    block_on(admin.delete_topics(&[topic], &AdminOptions::new())).unwrap().remove(0).unwrap();
    let topics = || admin.inner().fetch_metadata(None, PATIENCE).unwrap();
    eventually("it is gone", || topics().topics().iter().all(|it| it.name() != topic));
}

/// As Kafka's auto-creation would: with one partition, and settings that are not safe.
fn recreate(ledger: &TestLedger, topic: &str) {
    delete(ledger, topic);
    let new = NewTopic::new(topic, 1, TopicReplication::Fixed(1));
    block_on(admin(ledger).create_topics([&new], &AdminOptions::new())).unwrap().remove(0).unwrap();
}

fn send(ledger: &TestLedger, partition: u32, name: &str, numbers: Range<usize>) {
    let producer = Producer::new(ledger, &[]);
    numbers
        .for_each(|it| producer.send(SOURCE, partition, Some(&transfer(&format!("{name}-{it}")))));
    producer.flush();
}

/// Plays a write of the ledger's that was under way when its topic was recreated.
async fn write_stray(ledger: &TestLedger) {
    let identity = std::fs::read_to_string(ledger.kafka.dir().join("store/ledger.json")).unwrap();
    let (_, rest) = identity.split_once("\"producer_id\":").unwrap();
    let producer_id = rest.split(',').next().unwrap().trim().parse().unwrap();
    let mut writer = BatchWriter::default();
    writer.push(Some(b"stray"), Some(b"{}"), &[]);
    let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence: 20 };
    let (client, partition) =
        (Client::new([ledger.kafka.bootstrap()]), TopicPartition::new(RESULTS, 0));
    let leader = client.connect_to_leader(&partition).await.unwrap();
    leader.produce_one(&partition, writer.finish(Some(sequence), Compression::None)).await.unwrap();
}

#[track_caller]
fn assert_holds_once(ledger: &TestLedger, topic: &str, events: usize) {
    let records = read_topic(ledger, topic, events);
    let ids: BTreeSet<_> = records.iter().map(|record| record.key().unwrap()).collect();
    assert_eq!((records.len(), ids.len()), (events, events), "in {topic}");
}

fn status(ledger: &TestLedger) -> String {
    ledger.run(&["status"]).unwrap_or_default()
}

/// The command that `status` gives for a lost topic, without its `--config`.
fn cure(ledger: &TestLedger, topic: &str) -> Vec<String> {
    let command = format!("topics replace --config FILE --topic {topic}");
    eventually("`status` names the cure", || status(ledger).contains(&format!("`{command}`")));
    command.replace(" --config FILE", "").split(' ').map(String::from).collect()
}

fn run(ledger: &TestLedger, command: &[String]) -> String {
    ledger.succeeds(&Vec::from_iter(command.iter().map(String::as_str)))
}

fn restart(ledger: &TestLedger) {
    ledger.kill_nodes();
    ledger.start();
}

#[test]
fn lost_results_topics_hold_nothing_else_and_their_replacements_get_every_result_once() {
    let ledger = start(2, 2, "posted_backlog_events = 80");
    let post_ten = |name: &str| post(&ledger.nodes[0], BATCH, name, batch(name, 10).as_bytes());
    (0..2).for_each(|partition| send(&ledger, partition, &format!("sent{partition}"), 0..10));
    post_ten("early");
    assert_holds_once(&ledger, RESULTS, 20);
    assert_holds_once(&ledger, POSTED, 10);
    drop(ledger.export());

    delete(&ledger, POSTED);
    let cure_of_posted = cure(&ledger, POSTED);
    // That is more than the backlog that an outage of Kafka allows.
    (0..30).for_each(|round| drop(post_ten(&format!("held{round}"))));
    send(&ledger, 0, "sent0", 10..20);
    assert_holds_once(&ledger, RESULTS, 30);

    ledger.kill_nodes();
    recreate(&ledger, RESULTS);
    ledger.start();
    assert!(ledger.succeeds(&["init"]).contains("topics replace"));
    send(&ledger, 1, "sent1", 10..20);
    eventually("its events run", || ledger.export()("entries").len() == 350);
    let cure_of_results = cure(&ledger, RESULTS);
    assert_holds_once(&ledger, RESULTS, 0);
    tokio::runtime::Runtime::new().unwrap().block_on(write_stray(&ledger));

    find(&ledger.nodes[3]).unwrap().kill();
    let said = run(&ledger, &cure_of_posted);
    assert!(said.contains(" 0 results are too old"), "{said}");
    assert_holds_once(&ledger, POSTED, 310);
    run(&ledger, &cure_of_results);
    assert_holds_once(&ledger, RESULTS, 40);

    restart(&ledger);
    assert_eq!(run(&ledger, &cure_of_posted), said);
    post_ten("late");
    send(&ledger, 1, "sent1", 20..30);
    assert_holds_once(&ledger, POSTED, 320);
    assert_holds_once(&ledger, RESULTS, 50);
    assert!(!status(&ledger).contains("topic `transfers"), "{}", status(&ledger));
}

#[test]
fn a_recreated_source_waits_for_its_replacement_and_is_then_read_from_its_beginning() {
    let ledger = start(2, 1, "");
    (0..2).for_each(|partition| send(&ledger, partition, &format!("old{partition}"), 0..10));
    assert_holds_once(&ledger, RESULTS, 20);

    recreate(&ledger, SOURCE);
    send(&ledger, 0, "new", 0..25);
    let command = cure(&ledger, SOURCE);
    restart(&ledger);
    post(&ledger.nodes[0], BATCH, "posted", batch("posted", 10).as_bytes());
    cure(&ledger, SOURCE);
    assert_eq!(ledger.export()("entries").len(), 30);

    let said = run(&ledger, &command);
    assert!(said.contains("-0: offsets 10..\n  transfers-1: offsets 10..\n"), "{said}");
    assert_holds_once(&ledger, RESULTS, 45);
    restart(&ledger);
    assert_eq!(run(&ledger, &command), said);

    delete(&ledger, SOURCE);
    let said = run(&ledger, &cure(&ledger, SOURCE));
    assert!(said.contains("-0: offsets 25..\n  transfers-1: offsets 0..\n"), "{said}");
    send(&ledger, 1, "newest", 0..5);
    assert_holds_once(&ledger, RESULTS, 50);
    assert_eq!(ledger.export()("entries").len(), 60);
}

/// Kafka takes a write by its topic's name, so some results reach the new topic out of their order.
#[test]
fn a_topic_that_is_recreated_under_load_gets_every_result_once() {
    let ledger = start(1, 2, "");
    let post_ten = |name: &str| post(&ledger.nodes[0], BATCH, name, batch(name, 10).as_bytes());
    let rounds = std::thread::scope(|threads| {
        let operator = threads.spawn(|| {
            for _ in 0..2 {
                recreate(&ledger, POSTED);
                run(&ledger, &cure(&ledger, POSTED));
            }
        });
        let rounds = (0..).take_while(|_| !operator.is_finished());
        rounds.map(|round| post_ten(&format!("round{round}"))).count()
    });
    assert_holds_once(&ledger, POSTED, rounds * 10);
}

#[test]
fn topics_that_were_recreated_with_one_replica_get_three() {
    let (kafka, tables) = (ledgerline_local::TestCluster::kafka(3), tempfile::tempdir().unwrap());
    let ledger = TestLedger::create_on(kafka, crate::BINARY, (1, 1), tables.path());
    recreate(&ledger, SOURCE);
    recreate(&ledger, RESULTS);
    send(&ledger, 0, "new", 0..5);
    ledger.start();
    ledger.succeeds(&["topics", "replace", "--topic", SOURCE, "--topic", RESULTS]);
    assert_holds_once(&ledger, RESULTS, 5);
    assert!(!ledger.succeeds(&["init"]).contains("Warning"), "`init` checks the replicas");
}

#[test]
fn a_detour_through_other_brokers_runs_no_source_twice() {
    let ledger = start(1, 1, "");
    send(&ledger, 0, "sent", 0..10);
    assert_holds_once(&ledger, RESULTS, 10);
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let own = std::fs::read_to_string(&file).unwrap();
    let replace = || ledger.run(&["topics", "replace", "--topic", SOURCE]);

    ledger.kafka.pause_broker(0);
    let other = ledgerline_local::TestCluster::steady_broker();
    std::fs::write(&file, own.replace(&ledger.kafka.bootstrap(), &other.bootstrap())).unwrap();
    assert!(replace().unwrap_err().contains("no node says"));
    restart(&ledger);
    replace().unwrap();

    drop(other);
    ledger.kafka.resume_broker(0);
    std::fs::write(&file, own).unwrap();
    restart(&ledger);
    assert!(replace().unwrap_err().contains("before, and went on with another"));
    delete(&ledger, SOURCE);
    replace().unwrap();
    send(&ledger, 0, "sent", 10..15);
    assert_holds_once(&ledger, RESULTS, 15);
    assert!(ledger.run(&["verify", "--from", "."]).unwrap_err().contains("has been replaced"));
}

#[test]
fn commands_wait_for_a_broker_that_is_silent_for_a_while() {
    let ledger = start(1, 1, "");
    for command in
        [&["topics", "replace", "--topic", SOURCE][..], &["init"], &["init", "--fix-topics"]]
    {
        crate::with_silent_broker(&ledger, || drop(ledger.succeeds(command)));
    }
}

/// The commands of "Starting over", without their `--config`.
fn runbook() -> Vec<Vec<String>> {
    let (_, text) = include_str!("../../../../docs/how-to/start-over.md")
        .split_once("\n## Starting over")
        .unwrap();
    let steps = text.lines().take_while(|line| !line.starts_with('#'));
    let commands =
        steps.filter_map(|line| line.split_once(". Run `ledgerline ")?.1.split('`').next());
    let words = |it: &str| {
        it.replace(" --config ledgerline.toml", "").split(' ').map(String::from).collect()
    };
    commands.map(words).collect()
}

/// A ledger that has acknowledged 100 events since its last checkpoint, and whose nodes are dead.
fn after_a_crash(prepare: impl Fn(&TestLedger)) -> TestLedger {
    let ledger = start(2, 2, "");
    ledger.kill_nodes();
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, text.replace("interval_ms = 1000", "interval_ms = 3600000")).unwrap();
    ledger.start();
    send(&ledger, 0, "sent", 0..10);
    assert_holds_once(&ledger, RESULTS, 10);
    prepare(&ledger);
    for name in (0..9).map(|round| format!("round{round}")) {
        post(&ledger.nodes[1], BATCH, &name, batch(&name, 10).as_bytes());
    }
    ledger.kill_nodes();
    ledger
}

#[test]
fn starting_over_as_the_runbook_says_keeps_and_publishes_every_acknowledged_event() {
    let ledger = after_a_crash(|ledger| ledger.kafka.pause_broker(0));
    ledger.kafka.resume_broker(0);
    send(&ledger, 0, "sent", 10..15);
    let [export, init] = &runbook()[..] else { panic!("{:?}", runbook()) };
    run(&ledger, export);
    assert_holds_once(&ledger, POSTED, 90);
    assert_holds_once(&ledger, RESULTS, 10);
    for stream in ledgerline_trials::Stream::ALL {
        delete(&ledger, stream.results_topic());
        delete(&ledger, stream.posted_topic());
    }
    ledger.abandon_keeping_its_store();
    run(&ledger, init);
    ledger.start();
    assert_holds_once(&ledger, RESULTS, 5);
    assert_eq!(ledger.export()("entries").len(), 105);
}

#[test]
fn topics_on_which_no_node_would_start_keep_no_event_out_of_an_export() {
    let ledger = after_a_crash(|_| ());
    let file = ledger.kafka.dir().join("ledgerline.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, text.replace("replication = 1", "replication = 3")).unwrap();
    assert!(ledger.run(&["init"]).unwrap_err().contains("Kafka is not safe to use"));
    assert_eq!(ledger.export()("entries").len(), 100);
}

#[test]
fn without_kafka_a_copy_holds_every_acknowledged_event_unless_a_flag_names_the_risk() {
    let ledger = after_a_crash(|ledger| ledger.kafka.kill_broker(0));
    let (dir, export) = (ledger.kafka.dir(), ["snapshot", "export", "--out", "export"]);
    let entries = |flags: &[&str]| {
        let exported = ledger.run(&[&export, flags].concat());
        exported.map(|_| ledgerline_local::sorted_rows(&dir.join("export"), "entries").len())
    };
    assert!(entries(&["--last-checkpoint"]).unwrap_err().contains("--accept-missing-events"));
    assert!(entries(&["--accept-missing-events"]).unwrap() < 100);
    find(&ledger.log_servers[0]).unwrap().kill();
    ledgerline_local::lose_notes(&dir.join("log"), "log");
    assert!(entries(&[]).unwrap_err().contains("Start the log servers"));

    let lifetime = ledgerline_local::Lifetime::TiedTo(ledger.kafka.reaper());
    ledgerline_local::bring_up(&ledger.log_servers, lifetime, PATIENCE).unwrap();
    // The log server's machine has rebooted, and only Kafka may know that its disk is old.
    assert!(entries(&[]).unwrap_err().contains("with --accept-missing-results"));
    assert_eq!(entries(&["--accept-missing-results"]), Ok(100));
    // The copy has no Kafka, and is never started.
    let old = std::fs::read_to_string(dir.join("ledgerline.toml")).unwrap();
    let new = format!("[checkpoints]\nurl = 'copy'\n{}", &old[old.find("[tuning]").unwrap()..]);
    std::fs::write(dir.join("old.toml"), old).unwrap();
    std::fs::write(dir.join("ledgerline.toml"), new).unwrap();
    ledger.succeeds(&["init", "--from-store", "old.toml", "--tables-only"]);
    std::fs::remove_dir_all(dir.join("export")).unwrap();
    assert_eq!(entries(&[]), Ok(100));
}

#[test]
fn a_ledger_does_not_end_without_results_that_kafka_has_lost_since_they_were_counted() {
    let kafka = ledgerline_local::TestCluster::builder().brokers(1);
    let (kafka, tables) = (kafka.session(Duration::from_secs(15)), tempfile::tempdir().unwrap());
    let ledger = TestLedger::create_on(kafka.start(), crate::BINARY, (1, 1), tables.path());
    ledger.start();
    send(&ledger, 0, "sent", 0..10);
    assert_holds_once(&ledger, RESULTS, 10);
    // A clean stop saves how many results are published.
    drop(ledger.export());
    ledgerline_local::shut_down(&ledger.nodes, PATIENCE);
    // Results are not fsynced, so a power cut can take them all.
    let cut_power = || {
        ledger.kafka.kill_broker(0);
        let folder = ledger.kafka.broker(0).data_dir().join(format!("{RESULTS}-0"));
        std::fs::File::create(folder.join(format!("{:020}.log", 0))).unwrap();
    };

    let end = ["snapshot", "export", "--final"];
    cut_power();
    assert!(ledger.run(&end).unwrap_err().contains("--accept-missing-results"));
    ledger.kafka.restart();
    ledger.succeeds(&end);
    assert_holds_once(&ledger, RESULTS, 10);

    // The same after the end, when no node can publish them any more.
    cut_power();
    ledger.kafka.restart();
    ledger.succeeds(&end);
    assert_holds_once(&ledger, RESULTS, 10);
}
