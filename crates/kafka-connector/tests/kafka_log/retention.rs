//! Retention never takes an unread event by default, and the ledger trims only what it may.

use ledgerline_checkpoints::StartingTables;
use ledgerline_kafka::{OffsetOf, TopicPartition};

use super::*;

pub const SAFE_SOURCE: [(&str, &str); 2] = [("retention.ms", "-1"), ("flush.messages", "1")];
const DAY_MS: i64 = 86_400_000;

impl Ledger {
    async fn alter_source(&self, name: &str, value: &str) {
        self.client.alter_topic(self.source(), &[(name.into(), value.into())]).await.unwrap();
    }

    async fn send_dated(&self, topic: &str, index: i32, value: &str, age_ms: i64) {
        let (mut writer, name) =
            (ledgerline_kafka::BatchWriter::default(), TopicPartition::new(topic, index));
        writer.set_clock_error_ms(-age_ms);
        writer.push(None, Some(value.as_bytes()), &[]);
        let batch = writer.finish(None, ledgerline_kafka::Compression::None);
        self.client.offset(&name, OffsetOf::End).await.unwrap();
        let leader = self.client.connect_to_leader(&name).await.unwrap();
        leader.produce_one(&name, batch).await.unwrap();
    }

    async fn starts(&self, topic: &str) -> Vec<i64> {
        self.client.offsets(topic, OffsetOf::Start).await.unwrap()
    }

    /// Gives the checkpoint store a complete checkpoint that has ordered this much.
    async fn checkpoint(&self, positions: [Position; 2]) {
        let identity = &self.created.as_ref().unwrap().0;
        let checkpoint = Checkpoint::genesis(&identity.layout, (0..).map(partition).zip(positions));
        let tables = StartingTables::empty([""; 0], &identity.layout);
        self.checkpoint_store().create_ledger(identity, &checkpoint, &tables).await.unwrap();
        let file =
            serde_json::json!({"checkpoints": {"url": ""}, "kafka": self.config, "nodes": []});
        let file: ledgerline_config::Config = serde_json::from_value(file).unwrap();
        let record = |_| ledgerline_config::SettingsRecord::first(file.ledger_settings(), &file);
        self.checkpoint_store().update_settings(record).await.unwrap();
    }

    fn created_sources(&self) -> Vec<String> {
        let identity = self.created.as_ref().unwrap().0.kafka.as_ref().unwrap();
        identity.created_sources.iter().cloned().collect()
    }
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let deadline = std::time::Instant::now() + PATIENCE;
    while !holds().await {
        assert!(std::time::Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn alert(node: &Node, kind: &str) -> Option<String> {
    node.log.alerts().into_iter().find(|alert| alert.kind == kind).map(|alert| alert.message)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_with_an_old_timestamp_waits_in_its_source_and_keeps_its_timestamp() {
    let ledger = Ledger::new().await;
    ledger.send_dated(ledger.source(), 0, "old", 8 * DAY_MS).await;
    // A topic with Kafka's default retention shows when the broker has had its chance, twice over.
    let witness = format!("{}witness", ledger.config.topic_prefix);
    ledger.create_topic(&witness, 1, &[]).await;
    for round in 1..=2 {
        ledger.send_dated(&witness, 0, "old", 8 * DAY_MS).await;
        eventually("retention has run", async || ledger.starts(&witness).await == [round]).await;
    }
    assert_eq!(ledger.starts(ledger.source()).await, [0, 0]);
    let settings = ledger.client.topic_settings(ledger.source()).await.unwrap();
    assert_eq!(settings["message.timestamp.type"], "CreateTime");
    let node = ledger.start().await;
    node.follow(0, Position::START);
    assert_eq!(node.values_until(&mut { Position::START }, "old"), ["old"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn finite_retention_needs_the_setting_and_raises_an_alert_before_it_bites() {
    for (setting, limit, age_ms) in
        [("retention.ms", "86400000", DAY_MS / 2), ("retention.bytes", "3000", 0)]
    {
        let mut ledger = Ledger::planned(shared_broker(), 1);
        ledger.create_topic(ledger.source(), 2, &SAFE_SOURCE).await;
        ledger.alter_source(setting, limit).await;
        let settings = async || ledger.client.topic_settings(ledger.source()).await.unwrap();
        eventually("it is set", async || settings().await[setting] == limit).await;
        let fix = format!("--add-config {setting}=-1");
        assert_says(ledger.create().await.unwrap_err(), &[&fix, "allow_event_loss_by_retention"]);

        ledger.config.allow_event_loss_by_retention = true;
        ledger.create().await.unwrap();
        let node = ledger.start().await;
        ledger.send_dated(ledger.source(), 1, &"x".repeat(1000), age_ms).await;
        eventually("it alerts", async || alert(&node, "input_at_risk").is_some()).await;
        assert_says(alert(&node, "input_at_risk").unwrap(), &[ledger.source(), setting]);
        assert_eq!(alert(&node, "unsafe_topic"), None);
        assert_eq!(ledger.starts(ledger.source()).await, [0, 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_made_unsafe_under_a_running_node_raises_an_alert_until_it_is_fixed() {
    let ledger = Ledger::on(Arc::new(TestCluster::steady_broker()), 1).await;
    let node = ledger.start().await;
    ledger.alter_source("retention.ms", "604800000").await;
    drop(ledger.open_transaction());
    eventually("both alert", async || node.log.alerts().len() == 2).await;
    assert_says(alert(&node, "unsafe_topic").unwrap(), &[ledger.source(), "retention.ms=-1"]);
    assert_says(alert(&node, "unsynced_transactions").unwrap(), &["flush.messages=1"]);

    assert_eq!(kafka::fix(&ledger.config, &ledger.names).await.unwrap().len(), 2);
    eventually("the alerts end", async || node.log.alerts().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_that_are_added_to_an_output_raise_an_alert() {
    let mut ledger = Ledger::planned(shared_broker(), 1);
    let application = ledgerline_api::Application::builder("desk", 1).stream::<Note>("notes", 2);
    let notices = ledgerline_api::Output::<String>::new("notices");
    ledger.application = application.output(notices, 2).build().unwrap();
    ledger.layout = Layout::new(&ledger.application, 1, 1, 1);
    ledger.create().await.unwrap();
    let (node, topic) = (ledger.start().await, format!("{}notices", ledger.config.topic_prefix));
    assert_eq!(alert(&node, "unused_partitions"), None);
    ledger.client.grow_topic(&topic, 5).await.unwrap();
    eventually("it alerts", async || alert(&node, "unused_partitions").is_some()).await;
    assert_says(alert(&node, "unused_partitions").unwrap(), &[&topic, "5 partitions", "first 2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_owns_the_sources_of_its_interrupted_init_and_nobody_elses() {
    let mut ledger = Ledger::new().await;
    ledger.create().await.unwrap();
    assert_eq!(ledger.created_sources(), [ledger.source()]);

    std::fs::remove_dir_all(ledger.kafka.dir().join(&ledger.config.topic_prefix)).unwrap();
    ledger.delete_topic(ledger.names.results(STREAM).unwrap()).await;
    ledger.create().await.unwrap();
    assert_eq!(ledger.created_sources(), [""; 0], "another checkpoint store is another ledger");
}

#[tokio::test(flavor = "multi_thread")]
async fn ordered_records_are_trimmed_on_time_across_restarts_and_only_from_the_ledgers_own_source()
{
    const AGE: Duration = Duration::from_secs(4);
    let [mut own, mut other] = [(); 2].map(|()| Ledger::planned(shared_broker(), 1));
    other.create_topic(other.source(), 2, &SAFE_SOURCE).await;
    for ledger in [&mut own, &mut other] {
        ledger.config.trim_sources_after_seconds = Some(AGE.as_secs());
        ledger.create().await.unwrap();
        for (index, age_ms) in [(0, 8 * DAY_MS), (1, -DAY_MS / 48)] {
            for value in ["ordered", "ordered", "not in the checkpoint"] {
                ledger.send_dated(ledger.source(), index, value, age_ms).await;
            }
        }
        ledger.checkpoint([Position::new(0, 2); 2]).await;
    }
    let started = std::time::Instant::now();
    let _running = other.start().await;
    eventually("they are trimmed, though no node runs for as long as they are kept", async || {
        let _node = own.start().await;
        tokio::time::sleep(AGE / 3).await;
        let starts = own.starts(own.source()).await;
        assert!(starts == [0, 0] || started.elapsed() >= AGE, "they were trimmed early");
        starts == [2, 2]
    })
    .await;
    assert_eq!(other.starts(other.source()).await, [0, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn trimming_spares_new_records_under_offsets_that_were_ordered_and_then_lost() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.config.trim_sources_after_seconds = Some(0);
    ledger.send(0, &["kept"]);
    let synced_bytes = first_segment(&ledger.kafka, ledger.source()).metadata().unwrap().len();
    ledger.send(0, &["lost 1", "lost 2"]);
    let (node, mut ordered) = (ledger.start().await, Position::START);
    node.follow(0, ordered);
    node.values_until(&mut ordered, "lost 2");
    drop(node);

    lose_tail(&ledger.kafka, ledger.source(), synced_bytes);
    let new = ["new 1", "new 2", "new 3"];
    new.iter().for_each(|value| ledger.send(0, &[value]));
    ledger.checkpoint([ordered, Position::START]).await;
    let node = ledger.start().await;
    eventually("it is trimmed", async || ledger.starts(ledger.source()).await[0] > 0).await;
    assert_eq!(ledger.starts(ledger.source()).await, [1, 0]);
    node.follow(0, ordered);
    assert_eq!(node.values_until(&mut ordered, "new 3"), new);
}
