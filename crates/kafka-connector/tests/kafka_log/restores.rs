//! A Kafka that is restored from a backup, controllers and all.

use std::process::Command;

use ledgerline_engine::{Epoch, Results};
use ledgerline_kafka::OffsetOf;

use super::retention::eventually;
use super::*;

impl Ledger {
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
        client.offsets(ledger.names.results(STREAM), OffsetOf::End).await.map_or(0, |ends| ends[0])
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
    let epoch = async || {
        let topic = Client::new(&ledger.config.brokers).topic(ledger.source()).await.unwrap();
        topic.partitions[0].leader_epoch
    };
    let lost_epoch = store.landmarks(&id, 0).await.unwrap().iter().find(|it| it.1 == 1).unwrap().0;
    while epoch().await <= lost_epoch {
        restart();
    }
    send("new");
    while epoch().await <= at.leader_epoch {
        restart();
    }
    let node = ledger.start().await;
    node.follow(0, at);
    assert_says(node.wait_for_alert("source_restored"), &["topics replace"]);
    node.assert_nothing_read();
}
