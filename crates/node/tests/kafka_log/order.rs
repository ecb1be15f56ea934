//! Appending to, reading and retiring the order log.

use bytes::Bytes;
use ledgerline_kafka::{OffsetOf, TopicPartition};

use super::*;

impl Node {
    fn append(&self, batch: impl Into<Bytes>) {
        self.log.handle(LogCommand::Append { lane: LANE, batch: batch.into() });
    }

    fn read_batches(&self, from: i64, count: usize) -> Vec<Bytes> {
        let mut batches = Vec::new();
        while batches.len() < count {
            for (offset, batch) in self.read_log(from + batches.len() as i64).0 {
                assert_eq!(offset, from + batches.len() as i64);
                batches.push(batch);
            }
        }
        batches
    }
}

impl Ledger {
    fn lane(&self) -> TopicPartition {
        TopicPartition::new(self.names.order(), 0)
    }

    async fn lane_state(&self) -> ledgerline_kafka::Partition {
        self.client.topic(self.names.order()).await.unwrap().partitions.remove(0)
    }
}

fn noise(size_bytes: usize) -> Bytes {
    std::iter::repeat_with(rand::random::<u8>).take(size_bytes).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_of_every_size_come_back_in_order_and_in_bounded_answers() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    assert_eq!(node.read_log(0), (Vec::new(), true));
    let batches = [10, 6 << 20, 5000, 3 << 20, 3 << 20, 3 << 20, 6 << 20, 20, 30].map(noise);
    batches.iter().for_each(|batch| node.append(batch.clone()));
    assert!(node.read_batches(0, batches.len()) == batches);

    let late = ledger.start().await;
    let (records, at_end) = late.read_log(1);
    assert!(!at_end && records == [(1, batches[1].clone())]);
    assert!(late.read_batches(2, 7) == batches[2..]);
    assert_eq!(ledger.start().await.read_log(9), (Vec::new(), true));
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_records_are_deleted_and_asking_for_them_is_not_an_error() {
    let ledger = Ledger::new().await;
    let node = ledger.start().await;
    // Only whole requests are deleted, so each batch gets its own.
    for (offset, batch) in (0..).zip(["a", "b", "c"]) {
        node.append(batch);
        node.read_batches(offset, 1);
    }
    let mut oldest_kept = ledger.genesis();
    oldest_kept.lanes[0].log_offset = 2;
    node.log.retire(&oldest_kept);
    while ledger.client.offset(&ledger.lane(), OffsetOf::Start).await.unwrap() != 2 {}

    let stale = ledger.start().await;
    stale.log.handle(LogCommand::ReadLog { lane: LANE, offset: 0 });
    // This node stops for being beyond the end, which shows that there was time enough to.
    let ahead = ledger.start().await;
    ahead.log.handle(LogCommand::ReadLog { lane: LANE, offset: 4 });
    assert_says(ahead.wait_for_stop(), &["order log has lost records", "up to offset 3"]);
    assert_eq!(stale.read_log(2), (vec![(2, "c".into())], true));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_log_that_loses_records_already_read_stops_the_node() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(1)), 1).await;
    let node = ledger.start().await;
    node.append("a");
    node.read_batches(0, 1);
    lose_tail(&ledger.kafka, ledger.names.order(), 0);
    assert_says(node.wait_for_stop(), &["order log has lost records"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_read_only_once_two_brokers_hold_it_and_survives_them_all_restarting() {
    let ledger = Ledger::on(Arc::new(TestCluster::kafka(3)), 3).await;
    let (kafka, node) = (&ledger.kafka, ledger.start().await);
    node.append("replicated");
    node.read_batches(0, 1);

    let leader = ledger.lane_state().await.leader.unwrap() as usize;
    (0..3).filter(|broker| *broker != leader).for_each(|broker| kafka.kill_broker(broker));
    while ledger.lane_state().await.in_sync.len() > 1 {}
    node.append("alone");
    let connection = ledger.client.connect_to_leader(&ledger.lane()).await.unwrap();
    let leader_epoch = ledger.lane_state().await.leader_epoch;
    while connection.end_of_epoch(&ledger.lane(), leader_epoch).await.unwrap() != Some(2) {}
    assert_eq!(ledger.start().await.read_log(1), (Vec::new(), true));
    while node.log.problem().is_none() {
        ledger.client.refreshed().await;
    }
    assert_says(node.log.problem().unwrap(), &["waits for its brokers"]);

    kafka.restart();
    assert_eq!(node.read_batches(1, 1), ["alone"]);

    // The brokers come back with the high watermark that they saved last, which is an old one.
    (0..3).for_each(|broker| kafka.kill_broker(broker));
    node.append("afterwards");
    kafka.restart();
    let restarted = ledger.start().await;
    assert_eq!(restarted.read_batches(2, 1)[0], "afterwards");
    assert_eq!(node.read_batches(2, 1)[0], "afterwards");
}
