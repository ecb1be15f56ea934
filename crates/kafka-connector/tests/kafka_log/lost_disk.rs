//! Which copy leads after a broker's disk has been given up.

use std::fs;

use ledgerline_kafka::BrokerId;
use ledgerline_local::{Lifetime, Server, bring_up};

use super::odd_sources::FORMAT_AT;
use super::retention::eventually;
use super::*;

impl Ledger {
    async fn first_partition(&self) -> Option<ledgerline_kafka::Partition> {
        self.client.topic(self.source()).await.ok()?.partitions.first().cloned()
    }

    async fn await_in_sync(&self, brokers: &[BrokerId]) {
        let are_in = |it: ledgerline_kafka::Partition| {
            it.in_sync.len() == brokers.len() && brokers.iter().all(|id| it.in_sync.contains(id))
        };
        let is_so = async || self.first_partition().await.is_some_and(are_in);
        eventually("just these brokers are in sync", is_so).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_has_lost_records_is_not_elected_for_a_leader_epoch_that_has_not_begun() {
    const LEADER_EPOCH_AT: usize = FORMAT_AT - 4;
    // If a busy machine had broker 2 fenced around its election, broker 1 could rightly lead.
    let kafka = TestCluster::builder().brokers(3).version("4.2").session(Duration::from_secs(6));
    let ledger = Ledger::on(Arc::new(kafka.start()), 3).await;
    for value in ["a", "b"] {
        ledger.send(0, &[value]);
    }
    for (broker, left) in [(0, &[1, 2][..]), (1, &[2])] {
        ledger.kafka.kill_broker(broker);
        ledger.await_in_sync(left).await;
    }
    ledger.kafka.kill_broker(2);

    // Broker 1 was complete. It now claims a later epoch, and cuts off its torn last batch.
    let folder = ledger.kafka.broker(1).data_dir().join(format!("{}-0", ledger.source()));
    let path = folder.join(format!("{:020}.log", 0));
    let mut segment = fs::read(&path).unwrap();
    segment[LEADER_EPOCH_AT] ^= 1;
    segment.pop();
    fs::write(path, segment).unwrap();
    let others = [1, 2].map(|id| Server { absent_brokers: 1, ..ledger.kafka.broker(id).clone() });
    bring_up(&others, Lifetime::TiedTo(ledger.kafka.reaper()), PATIENCE).unwrap();

    let lost = [0].into();
    let give_up = || kafka::give_up_disks(&ledger.client, &ledger.names, &lost);
    eventually("the disk is given up", async || give_up().await.is_ok()).await;
    let leader = async || ledger.first_partition().await.and_then(|it| it.leader);
    eventually("a broker leads", async || leader().await.is_some()).await;
    assert_ne!(leader().await, Some(1));
}
