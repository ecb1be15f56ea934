//! A Kafka that is restored from a backup, controllers and all.

use std::process::Command;

use ledgerline_kafka::OffsetOf;
use ledgerline_kafka_connector::Start;
use ledgerline_protocol::{Epoch, Results};
use ledgerline_tables::TopicPositions;

use super::retention::eventually;
use super::*;

impl Ledger {
    /// So it is if the nodes die before the checkpoint store has taken what they have seen.
    fn forget_landmarks(&self) {
        let store = self.kafka.dir().join(&self.config.topic_prefix);
        std::fs::create_dir_all(store.join("copies")).unwrap();
        for folder in ["copies/landmarks", "landmarks"] {
            let _ = std::fs::remove_dir_all(store.join(folder));
            std::fs::write(store.join(folder), "").unwrap();
        }
    }

    async fn leader_epoch(&self) -> i32 {
        let topic = Client::new(&self.config.brokers).topic(self.source()).await.unwrap();
        topic.partitions[0].leader_epoch
    }

    /// Stops Kafka, copies each of its folders from one suffix to another, and starts it.
    fn copy_kafka(&self, from: &str, to: &str) {
        for folder in self.kafka.kill_kafka() {
            let [from, to] = [from, to].map(|suffix| format!("{}{suffix}", folder.display()));
            let _ = std::fs::remove_dir_all(&to);
            assert!(Command::new("cp").args(["-a", &from, &to]).status().unwrap().success());
        }
        self.kafka.restart();
        // Kafka 3.9 lets a lone replica keep its leader epoch if the controller was down too.
        if std::env::var("LEDGERLINE_KAFKA").is_ok_and(|it| it.starts_with("3.9")) {
            self.kafka.kill_broker(0);
            self.kafka.restart();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_source_is_held_before_a_new_record_passes_for_an_old_one_and_results_go_on() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let send = |values: &[&str]| ledger.producer(&[("enable.idempotence", "true")]).send(0, values);
    let (running, mut at) = (ledger.start().await, Position::START);
    running.follow(0, at);
    send(&["saved"]);
    ledger.copy_kafka("", ".backup");
    send(&["lost"]);
    running.values_until(&mut at, "lost");
    let store = ledger.checkpoint_store();
    let id = ledger.client.topic(ledger.source()).await.unwrap().id.to_string();
    let is_noted = async || store.landmarks(&id, 0).await.unwrap().len() == 2;
    eventually("the new leader epoch is noted", is_noted).await;

    // The node gets to know a leader epoch that the restored Kafka will be far from.
    for _ in 0..2 {
        ledger.kafka.kill_broker(0);
        ledger.kafka.restart();
    }
    let publish = |count| {
        let results = Results::new(partition(0), Epoch(count + 1), count, [(None, &b"{}"[..])]);
        running.log.handle(LogCommand::Publish { results: vec![results], leading: true });
    };
    let results = async || {
        let client = Client::new(&ledger.config.brokers);
        client
            .offsets(ledger.names.results(STREAM).unwrap(), OffsetOf::End)
            .await
            .map_or(0, |ends| ends[0])
    };
    publish(0);
    eventually("the first result is published", async || results().await == 1).await;

    ledger.copy_kafka(".backup", "");
    send(&["new", "newer"]);
    publish(1);
    let restarted = ledger.start().await;
    restarted.follow(0, at);
    for node in [&restarted, &running] {
        assert_says(node.wait_for_alert("source_restored"), &["offset 1", "topics replace"]);
        node.assert_nothing_read();
    }
    eventually("both results are published", async || results().await == 2).await;
}

/// No landmark is left to compare: their places are empty, under a leader of a later epoch.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_source_is_held_though_its_reused_epoch_has_ended_before_that_epochs_landmark() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    let restart = || (ledger.kafka.kill_broker(0), ledger.kafka.restart());
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    send("saved");
    ledger.copy_kafka("", ".backup");
    send("lost");
    send("lost too");
    // The restored Kafka may take a few more elections to start than this one did.
    for _ in 0..2 {
        restart();
    }
    send("last");
    node.values_until(&mut at, "last");
    let store = ledger.checkpoint_store();
    let id = ledger.client.topic(ledger.source()).await.unwrap().id.to_string();
    let is_noted = async || store.landmarks(&id, 0).await.unwrap().iter().any(|it| it.1 == 3);
    eventually("the last leader epoch is noted", is_noted).await;
    drop(node);

    ledger.copy_kafka(".backup", "");
    let lost_epoch = store.landmarks(&id, 0).await.unwrap().iter().find(|it| it.1 == 1).unwrap().0;
    while ledger.leader_epoch().await <= lost_epoch {
        restart();
    }
    send("new");
    while ledger.leader_epoch().await <= at.leader_epoch {
        restart();
    }
    let node = ledger.start().await;
    node.follow(0, at);
    assert_says(node.wait_for_alert("source_restored"), &["topics replace"]);
    node.assert_nothing_read();
}

/// Kafka's leader epoch is beyond the position's by the time that a node looks.
#[tokio::test(flavor = "multi_thread")]
async fn a_position_alone_shows_a_restore_whether_or_not_the_sources_are_synced() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.forget_landmarks();
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    let restart = || (ledger.kafka.kill_broker(0), ledger.kafka.restart());
    send("saved");
    ledger.copy_kafka("", ".backup");
    send("lost");
    restart();
    send("last");
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    node.values_until(&mut at, "last");
    drop(node);

    ledger.copy_kafka(".backup", "");
    send("new");
    while ledger.leader_epoch().await <= at.leader_epoch {
        restart();
    }
    for is_unsynced in [false, true] {
        ledger.config.allow_event_loss_on_power_cut = is_unsynced;
        let node = ledger.start().await;
        node.follow(0, at);
        assert_says(node.wait_for_alert("source_restored"), &["topics replace"]);
        node.assert_nothing_read();
    }
}

/// The first leader's last record is lost before it is read, and is back once the second's is lost.
#[tokio::test(flavor = "multi_thread")]
async fn an_earlier_leaders_records_that_resurface_hold_their_partition() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    ledger.config.allow_event_loss_on_power_cut = true;
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    let path = first_segment(&ledger.kafka, ledger.source());
    send("kept");
    let kept_bytes = path.metadata().unwrap().len();
    send("resurfaces");
    let first_log = std::fs::read(&path).unwrap();
    lose_tail(&ledger.kafka, ledger.source(), kept_bytes);
    send("second");
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    assert_eq!(node.values_until(&mut at, "second"), ["kept", "second"]);

    ledger.kafka.kill_broker(0);
    std::fs::write(&path, first_log).unwrap();
    std::fs::remove_file(path.with_file_name("leader-epoch-checkpoint")).unwrap();
    ledger.kafka.restart();
    send("third");
    assert_says(node.wait_for_alert("source_restored"), &["offset 1"]);
    node.assert_nothing_read();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_of_several_leaders_that_is_simply_lost_holds_nothing() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    send("kept");
    let kept_bytes = first_segment(&ledger.kafka, ledger.source()).metadata().unwrap().len();
    send("lost");
    ledger.kafka.kill_broker(0);
    ledger.kafka.restart();
    send("last");
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    node.values_until(&mut at, "last");
    lose_tail(&ledger.kafka, ledger.source(), kept_bytes);
    send("new");
    assert_eq!(node.values_until(&mut at, "new"), ["new"]);
}

/// Such an export's positions have no trail, so a node cannot tell the refill from a damaged epoch.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_tail_that_a_start_from_an_older_export_has_accepted_may_be_refilled() {
    let mut ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    send("kept");
    let kept_bytes = first_segment(&ledger.kafka, ledger.source()).metadata().unwrap().len();
    send("lost");
    let mut at = Position::START;
    ledger.following().await.values_until(&mut at, "lost");
    lose_tail(&ledger.kafka, ledger.source(), kept_bytes);

    let (Ledger { config, application, .. }, store) = (&ledger, ledger.checkpoint_store());
    let prepared = kafka::prepare(config, (application, &ledger.layout), &store).await.unwrap();
    let (topic, applied) = (ledger.source().to_owned(), Position::new(at.leader_epoch, at.offset));
    let (topic_id, partitions) =
        (prepared.identity.topic_ids[&topic].clone(), [(0, applied)].into());
    let positions = TopicPositions { topic, topic_id, partitions, is_trimmed: true };
    let (exported, start) = ([("notes".to_owned(), positions)].into(), Start::ExportSkippingLost);
    let starts = || prepared.starts_at(config, application, Some(start), &exported, &store);
    let (_, start) = kafka::patiently(starts).await.unwrap()[0];
    send("new");

    let held = ledger.start().await;
    held.follow(0, applied);
    held.wait_for_alert("source_damaged");
    assert_eq!(start.offset, 1);
    // The second is the way out for a ledger that is held.
    for (mut at, is_unsynced) in [(start, false), (applied, true)] {
        ledger.config.allow_event_loss_on_power_cut = is_unsynced;
        let node = ledger.start().await;
        node.follow(0, at);
        assert_eq!(node.values_until(&mut at, "new"), ["new"]);
    }
}

/// The replica was paused while its sibling ordered records that the restore has taken.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_is_ahead_in_another_log_goes_back_to_what_was_ordered_and_is_held() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let send = |value| ledger.producer(&[("enable.idempotence", "true")]).send(0, &[value]);
    send("saved");
    ledger.kafka.kill_broker(0);
    ledger.kafka.restart();
    send("new");
    send("newer");
    let (node, mut at) = (ledger.start().await, Position::START);
    node.follow(0, at);
    node.values_until(&mut at, "newer");

    let (leader_epoch, offset, checksum) = at.trail[1];
    let trail = [at.trail[0], (leader_epoch, offset, !checksum)].into_iter().collect();
    node.follow(0, Position { leader_epoch, offset: offset + 1, trail });
    assert_says(node.wait_for_alert("source_restored"), &["offset 1"]);
}
