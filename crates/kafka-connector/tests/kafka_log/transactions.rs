//! Transactions whose outcome Kafka may have got wrong.

use ledgerline_checkpoints::SeenCoordinators;
use ledgerline_kafka::{BatchWriter, Compression, NewTopic, TRANSACTION_STATE_TOPIC};
use ledgerline_local::Slowness;
use rdkafka::producer::Producer as _;

use super::retention::{SAFE_SOURCE, eventually};
use super::*;

const START: Position = Position::START;
const HELD: &str = "source_transaction_unsafe";

impl Ledger {
    /// What `init --fix-topics` does for producers that use transactions.
    pub async fn sync_transactions(&self) {
        kafka::fix(&self.config, &self.names).await.unwrap();
    }

    fn commit(&self, value: &str) {
        let transaction = self.open_transaction();
        transaction.send(0, &[value]);
        transaction.inner.commit_transaction(PATIENCE).unwrap();
    }

    /// A node that follows both partitions, the first from `at`.
    async fn reader(&self, at: Position) -> Node {
        let node = self.start().await;
        node.catch_up();
        node.follow(0, at);
        node.follow(1, START);
        node
    }

    /// Two brokers, of which 0 holds the source, and 1 coordinates every transaction.
    async fn apart(kafka: TestCluster) -> Ledger {
        let mut ledger = Ledger::planned(Arc::new(kafka), 1);
        let state = [("cleanup.policy", "compact"), ("flush.messages", "1")];
        for (name, broker, settings) in
            [(ledger.source(), 0, &SAFE_SOURCE[..]), (TRANSACTION_STATE_TOPIC, 1, &state)]
        {
            let settings = settings.iter().chain(&[("min.insync.replicas", "1")]);
            let settings = settings.map(|&(name, value)| (name.into(), value.into())).collect();
            let topic = NewTopic { name: name.into(), partitions: 4, replicas: 1, settings };
            ledger.client.create_topic_on(&topic, Some(vec![vec![broker]; 4])).await.unwrap();
        }
        ledger.create().await.unwrap();
        ledger
    }

    async fn kill_and_fence(&self, broker: i32) {
        self.kafka.kill_broker(broker as usize);
        let is_fenced = async || !self.client.refreshed().await.is_alive(broker);
        eventually("the broker is fenced", is_fenced).await;
    }
}

impl Node {
    /// Waits for the hold of partition 0, and checks that nothing more has been handed over.
    fn assert_held(&self, says: &[&str]) {
        let deadline = std::time::Instant::now() + PATIENCE;
        while !says.iter().all(|part| self.wait_for_alert(HELD).contains(part)) {
            assert!(std::time::Instant::now() < deadline, "{says:?}: {:?}", self.source_alerts());
            self.assert_nothing_read();
            std::thread::sleep(Duration::from_millis(20));
        }
        self.assert_nothing_read();
    }

    pub fn assert_nothing_read(&self) {
        assert!(self.inputs.try_iter().all(|input| !matches!(input.unwrap(), Input::Source(_))));
    }
}

/// One transaction is aborted while its partition has no leader, and the next is committed.
async fn abort_without_a_leader(version: &'static str) -> Ledger {
    let ledger = Ledger::apart(TestCluster::builder().brokers(2).version(version).start()).await;
    ledger.send(0, &["before"]);
    let producer = ledger.open_transaction();
    producer.send(0, &["aborted"]);
    ledger.kill_and_fence(0).await;
    producer.inner.abort_transaction(PATIENCE).unwrap();
    ledger.kafka.restart();
    producer.inner.begin_transaction().unwrap();
    producer.send(0, &["committed"]);
    producer.inner.commit_transaction(PATIENCE).unwrap();
    ledger
}

#[tokio::test(flavor = "multi_thread")]
async fn mended_kafka_4_4_skips_no_marker() {
    let mut ledger = abort_without_a_leader("4.4").await;
    ledger.config.allow_event_loss_by_skipped_markers = true;
    let node = ledger.reader(START).await;
    assert_eq!(node.values_until(&mut { START }, "committed"), ["before", "committed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_aborted_transaction_whose_marker_kafka_4_4_skipped_never_runs_unless_that_is_accepted()
{
    let mut ledger = abort_without_a_leader("4.4-unmended").await;
    let (node, mut at) = (ledger.reader(START).await, START);
    assert_eq!(node.values_until(&mut at, "before"), ["before"]);
    node.assert_held(&["offset 1", "Kafka 4.3 or newer", "allow_event_loss_by_skipped_markers"]);
    ledger.send(1, &["elsewhere"]);
    assert_eq!(node.values_until(&mut { START }, "elsewhere"), ["elsewhere"]);

    ledger.config.allow_event_loss_by_skipped_markers = true;
    let node = ledger.start().await;
    node.follow(0, at);
    node.values_until(&mut at, "committed");
}

/// No node has seen a broker that skips markers. The proof lies megabytes after the first record.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_held_if_its_producer_goes_on_under_a_later_epoch_with_no_marker() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.sync_transactions().await;
    let path = first_segment(&ledger.kafka, ledger.source());
    let send_filler = || {
        ledger.producer(&[("enable.idempotence", "true")]).send(0, &vec!["x".repeat(900_000); 4])
    };
    // Each of these producers has the next epoch, and the first is fenced by the second.
    let fenced = ledger.open_transaction();
    fenced.send(0, &["fenced"]);
    let healthy = ledger.open_transaction();
    healthy.send(0, &["healthy"]);
    send_filler();
    healthy.inner.commit_transaction(PATIENCE).unwrap();
    let aborting = ledger.open_transaction();
    aborting.send(0, &["aborted"]);
    send_filler();
    let marker_at = path.metadata().unwrap().len();
    aborting.inner.abort_transaction(PATIENCE).unwrap();
    ledger.commit("committed");
    let (node, mut at) = (ledger.reader(START).await, START);
    let values = node.values_until(&mut at, "committed");
    assert_eq!(Vec::from_iter(values.iter().filter(|it| it.len() < 10)), ["healthy", "committed"]);
    assert_eq!(node.source_alerts(), []);
    drop((node, fenced, healthy, aborting));

    // A plain batch of the marker's size takes its place, and the broker rebuilds its indexes.
    ledger.kafka.kill_broker(0);
    let (mut writer, mut log) = (BatchWriter::default(), std::fs::read(&path).unwrap());
    writer.push(None, Some(b"not marked"), &[]);
    let (plain, marker) = (writer.finish(None, Compression::None), &mut log[marker_at as usize..]);
    assert_eq!(marker[8..12], plain[8..12], "their lengths differ");
    marker[16..plain.len()].copy_from_slice(&plain[16..]);
    std::fs::write(&path, log).unwrap();
    std::fs::remove_file(path.with_extension("txnindex")).unwrap();
    ledger.kafka.restart();
    let store = ledger.kafka.dir().join(&ledger.config.topic_prefix);
    let _ = std::fs::remove_dir_all(store.join("copies/landmarks"));
    let _ = std::fs::remove_dir_all(store.join("landmarks"));

    let (node, mut at) = (ledger.reader(START).await, START);
    assert_says(node.wait_for_alert(HELD), &["offset 8", "has skipped that transaction's marker"]);
    for input in node.inputs.try_iter() {
        if let Input::Source(chunk) = input.unwrap() {
            at = chunk.to;
        }
    }
    assert_eq!(at.offset, 8);
    ledger.config.allow_event_loss_by_skipped_markers = true;
    let node = ledger.reader(at).await;
    assert_eq!(node.values_until(&mut at, "committed")[0], "aborted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_that_is_down_holds_transactions_only_if_no_node_has_seen_what_it_runs() {
    let ledger = Ledger::apart(TestCluster::kafka(2)).await;
    ledger.commit("committed");
    let partition = ledgerline_kafka::TopicPartition::new(ledger.source(), 0);
    let end =
        async || ledger.client.offset(&partition, ledgerline_kafka::OffsetOf::StableEnd).await;
    eventually("the marker is written", async || end().await.is_ok_and(|end| end > 0)).await;
    ledger.kill_and_fence(1).await;
    let node = ledger.reader(START).await;
    node.assert_held(&["broker 1 has not said"]);
    ledger.kafka.restart();
    assert_eq!(node.values_until(&mut { START }, "committed"), ["committed"]);

    let store = ledger.checkpoint_store();
    let is_noted = async || store.seen_coordinators().await.unwrap().1.known.contains(&1);
    eventually("the broker is noted", is_noted).await;
    ledger.kill_and_fence(1).await;
    let node = ledger.reader(START).await;
    assert_eq!(node.values_until(&mut { START }, "committed"), ["committed"]);
}

/// Each answer takes longer than a node waits for one that it has had before.
#[tokio::test(flavor = "multi_thread")]
async fn transactions_are_read_from_a_broker_that_is_always_slow() {
    let kafka = TestCluster::builder().steady_broker().slowable().start();
    let ledger = Ledger::on(Arc::new(kafka), 1).await;
    ledger.sync_transactions().await;
    ledger.commit("committed");
    let node = ledger.start().await;
    ledger.kafka.slow_broker(0, Slowness::Network(Duration::from_millis(1_010)));
    node.catch_up();
    node.follow(0, START);
    assert_eq!(node.values_until(&mut { START }, "committed"), ["committed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_downgrade_frees_later_transactions_and_not_those_whose_marker_may_be_missing() {
    let ledger = Ledger::new().await;
    ledger.sync_transactions().await;
    ledger.commit("earlier");
    let store = ledger.checkpoint_store();
    let upgraded =
        SeenCoordinators { known: [0].into(), suspect: [0].into(), ..Default::default() };
    assert!(store.note_coordinators(0, &upgraded).await.unwrap());
    let says = ["offset 0", "were there while a broker ran Kafka 4.3"];
    let node = ledger.reader(START).await;
    node.assert_held(&says);
    let is_cleared = async || store.seen_coordinators().await.unwrap().1.suspect.is_empty();
    eventually("the downgrade is noted", is_cleared).await;

    ledger.commit("later");
    ledger.reader(START).await.assert_held(&says);
    let mut at = Position { offset: 2, ..START };
    assert_eq!(ledger.reader(at).await.values_until(&mut at, "later"), ["later"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_wait_until_kafkas_log_of_them_is_fsynced() {
    let ledger = Ledger::on(Arc::new(TestCluster::steady_broker()), 1).await;
    ledger.commit("committed");
    let node = ledger.reader(START).await;
    node.assert_held(&["--topic __transaction_state --add-config flush.messages=1"]);
    ledger.sync_transactions().await;
    assert_eq!(node.values_until(&mut { START }, "committed"), ["committed"]);
    eventually("the alert ends", async || node.source_alerts().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fixing_topics_does_not_succeed_while_kafka_cannot_create_its_log_of_transactions() {
    let kafka = TestCluster::builder().steady_broker();
    let kafka = kafka.setting("transaction.state.log.replication.factor", "2").start();
    let ledger = Ledger::planned(Arc::new(kafka), 1);
    // This outlasts the client's own retries.
    let fixed = kafka::fix(&ledger.config, &ledger.names);
    let early = tokio::time::timeout(Duration::from_secs(15), fixed).await;
    assert!(!matches!(early, Ok(Ok(_))), "it ended without that topic: {early:?}");
}
