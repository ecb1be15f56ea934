//! All brokers stop, and the one that Kafka would elect returns with less than it had.

use std::fs;
use std::path::PathBuf;

use ledgerline_kafka::{BrokerId, Consumer, ConsumerOptions, Partition, Position};
use ledgerline_local::{Lifetime, Server, TestCluster, bring_up, shut_down};

use super::*;

const TOPIC: &str = "kept";

struct Triple {
    kafka: TestCluster,
    client: Client,
}

impl Triple {
    async fn start(partitions: i32) -> Triple {
        // Kafka's periodic elections would hide a partition that was left without a leader.
        let kafka =
            TestCluster::builder().controller_setting("auto.leader.rebalance.enable", "false");
        let kafka = kafka.brokers(3).version("4.2").start();
        let client = Client::new([kafka.bootstrap()]);
        let settings = [("min.insync.replicas", "2"), ("flush.messages", "1")];
        let settings = settings.map(|(name, value)| (name.into(), value.into())).into();
        let topic = NewTopic { name: TOPIC.into(), partitions, replicas: 3, settings };
        client.create_topic(&topic).await.unwrap();
        let triple = Triple { kafka, client };
        triple.await_in_sync(&[0, 1, 2]).await;
        triple
    }

    async fn await_all(&self, holds: impl Fn(&Partition) -> bool) {
        let topic = || self.client.topic(TOPIC);
        let wait =
            async { while !topic().await.is_ok_and(|it| it.partitions.iter().all(&holds)) {} };
        let got_there = tokio::time::timeout(PATIENCE, wait).await.is_ok();
        assert!(got_there, "the replicas stayed at {:?}", self.client.metadata().topic(TOPIC));
    }

    async fn await_in_sync(&self, brokers: &[BrokerId]) {
        let are_in = |it: &Partition| brokers.iter().all(|broker| it.in_sync.contains(broker));
        self.await_all(|it| it.leader.is_some() && it.in_sync.len() == brokers.len() && are_in(it))
            .await;
    }

    async fn kill(&self, broker: usize, left: &[BrokerId]) {
        self.kafka.kill_broker(broker);
        self.await_in_sync(left).await;
    }

    fn start_only(&self, brokers: [usize; 2]) {
        let server = |id| Server { absent_brokers: 1, ..self.kafka.broker(id).clone() };
        bring_up(&brokers.map(server), Lifetime::TiedTo(self.kafka.reaper()), PATIENCE).unwrap();
    }

    fn segment(&self, broker: usize, index: i32) -> PathBuf {
        self.kafka.broker(broker).data_dir().join(format!("{TOPIC}-{index}/{:020}.log", 0))
    }

    /// What a partition held, without the repeats that a retry can make.
    async fn held(&self, index: i32) -> Vec<String> {
        let partition = TopicPartition::new(TOPIC, index);
        append(&self.client, &partition, &["end"]).await;
        let (consumer, mut deliveries) = Consumer::start(&self.client, ConsumerOptions::default());
        consumer.assign(&partition, Position::at(0));
        let mut values = read_until(&mut deliveries, "end").await;
        values.retain(|it| it != "end");
        values.dedup();
        values
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_broker_is_not_elected_and_neither_is_one_that_was_behind() {
    let triple = Triple::start(1).await;
    let partition = TopicPartition::new(TOPIC, 0);
    append(&triple.client, &partition, &["on three"]).await;
    triple.kill(0, &[1, 2]).await;
    append(&triple.client, &partition, &["on two"]).await;
    triple.kill(1, &[2]).await;
    triple.kafka.wipe_broker(2);

    // Broker 1 registers, so that Kafka itself no longer waits for it, and crashes again.
    triple.start_only([0, 1]);
    triple.kafka.kill_broker(1);
    triple.start_only([0, 2]);
    triple.await_all(|it| it.leader.is_none()).await;

    triple.kafka.restart();
    assert_eq!(triple.held(0).await, ["on three", "on two"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_or_old_log_is_not_elected_even_if_two_are_and_a_broker_may_stay_down() {
    let triple = Triple::start(4).await;
    let append_to_all = async |value| {
        for index in 0..4 {
            append(&triple.client, &TopicPartition::new(TOPIC, index), &[value]).await;
            // A busy machine can put a broker out of sync just then.
            let size = |broker| fs::metadata(triple.segment(broker, index)).map(|it| it.len()).ok();
            triple.await_all(|_| size(0) == size(1) && size(1) == size(2)).await;
        }
    };
    append_to_all("first").await;
    let backup = fs::read(triple.segment(2, 1)).unwrap();
    append_to_all("second").await;
    triple.await_in_sync(&[0, 1, 2]).await;
    triple.kill(0, &[1, 2]).await;
    triple.kill(1, &[2]).await;
    triple.kafka.kill_broker(2);
    let flip = |broker, index| {
        let mut bytes = fs::read(triple.segment(broker, index)).unwrap();
        bytes[65] ^= 1;
        fs::write(triple.segment(broker, index), bytes).unwrap();
    };
    flip(2, 0);
    fs::write(triple.segment(2, 1), backup).unwrap();
    flip(1, 2);
    flip(2, 2);
    flip(1, 3);

    // Both complete copies of partition 2 are empty now, so it alone waits for the third.
    triple.start_only([1, 2]);
    for index in [0, 1, 3] {
        assert_eq!(triple.held(index).await, ["first", "second"], "in partition {index}");
    }
    triple.kafka.restart();
    assert_eq!(triple.held(2).await, ["first", "second"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_does_not_win_by_a_damaged_leader_epoch_that_has_not_begun() {
    const LEADER_EPOCH_AT: usize = 12;
    let triple = Triple::start(1).await;
    append(&triple.client, &TopicPartition::new(TOPIC, 0), &["kept"]).await;
    triple.kill(0, &[1, 2]).await;
    triple.kill(1, &[2]).await;
    triple.kafka.kill_broker(2);
    let mut bytes = fs::read(triple.segment(1, 0)).unwrap();
    bytes[LEADER_EPOCH_AT] ^= 1;
    fs::write(triple.segment(1, 0), bytes).unwrap();
    triple.kafka.restart();
    triple.await_all(|it| it.leader.is_some() && it.in_sync.len() > 1).await;
    assert_eq!(triple.held(0).await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_never_had_a_record_does_not_wait_for_a_broker_that_is_gone() {
    let triple = Triple::start(1).await;
    triple.kill(0, &[1, 2]).await;
    let is_marked = |broker| triple.segment(broker, 0).with_file_name("never-written").exists();
    triple.await_all(|_| is_marked(1) && is_marked(2)).await;
    triple.kill(1, &[2]).await;
    triple.kafka.kill_broker(2);
    triple.start_only([1, 2]);
    assert_eq!(triple.held(0).await, [""; 0]);
    triple.await_all(|_| !is_marked(1) && !is_marked(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_does_not_make_the_others_wait_for_a_broker_that_was_out_of_sync() {
    let triple = Triple::start(1).await;
    triple.kill(0, &[1, 2]).await;
    append(&triple.client, &TopicPartition::new(TOPIC, 0), &["kept"]).await;
    triple.kill(1, &[2]).await;
    triple.kafka.wipe_broker(2);
    triple.start_only([1, 2]);
    assert_eq!(triple.held(0).await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_partitions_get_leaders_though_their_first_replica_has_a_new_disk() {
    let triple = Triple::start(60).await;
    // The election races with the broker's word of its new disk, so each broker has a turn.
    for wiped in 0..3 {
        (0..3).for_each(|broker| triple.kafka.kill_broker(broker));
        triple.kafka.wipe_broker(wiped);
        triple.kafka.restart();
        triple.await_in_sync(&[0, 1, 2]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broker_that_stopped_cleanly_is_not_trusted_either() {
    let triple = Triple::start(1).await;
    append(&triple.client, &TopicPartition::new(TOPIC, 0), &["kept"]).await;
    triple.kill(0, &[1, 2]).await;
    triple.kill(1, &[2]).await;
    shut_down(std::slice::from_ref(triple.kafka.broker(2)), PATIENCE);
    fs::remove_dir_all(triple.segment(2, 0).parent().unwrap()).unwrap();
    triple.kafka.restart();
    assert_eq!(triple.held(0).await, ["kept"]);
}
