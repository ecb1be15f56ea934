//! How far the consumer groups of native topics lag behind.
//!
//! Any node can read the groups' offsets, but a partition's end is known only in its shard. So each
//! node reports its ends in its status, and the lag is computed from an [`Overview`].

use std::collections::BTreeMap;
use std::sync::Weak;

use futures::future::try_join_all;
use ledgerline_kafka_server::{Ledger, Unavailable};
use ledgerline_protocol::topics::{GroupRecord, PartitionId};
use serde::Serialize;
use utoipa::ToSchema;

use super::Overview;
use crate::gateway::{Failure, Gateway};

/// Each takes a read through the order log.
const MOST_GROUPS: usize = 100;

/// The consumer groups of a ledger's native topics.
#[derive(Serialize, ToSchema)]
pub struct GroupLags {
    /// At most 100 groups, beginning with those that have members.
    pub groups: Vec<GroupLag>,
    /// How many groups there are in all.
    pub total: usize,
}

/// One consumer group.
#[derive(Serialize, ToSchema)]
pub struct GroupLag {
    /// Its name.
    pub name: String,
    /// How many consumers it has.
    pub members: usize,
    /// Each topic in which it has committed an offset.
    pub topics: BTreeMap<String, TopicLag>,
}

/// A group's lag in one topic.
#[derive(Serialize, ToSchema)]
pub struct TopicLag {
    /// In how many partitions it has committed an offset.
    pub partitions: u32,
    /// The records beyond those offsets. It is null if no node that holds one of them answers.
    pub lag: Option<u64>,
}

/// The groups as the ledger has stored them.
#[derive(Default)]
pub struct CommittedOffsets {
    groups: Vec<(String, GroupRecord)>,
    total: usize,
    topic_names: BTreeMap<u32, String>,
}

impl CommittedOffsets {
    /// There are none if this node serves no native topics.
    pub async fn read(gateway: &Gateway) -> Result<CommittedOffsets, Failure> {
        let Some(broker) = gateway.broker.get().and_then(Weak::upgrade) else {
            return Ok(CommittedOffsets::default());
        };
        let stalled =
            |Unavailable| Failure::Unavailable("the ledger is stalled; see `status`".into());
        let ledger = broker.ledger();
        let mut listed = ledger.groups().await.map_err(stalled)?;
        let total = listed.len();
        listed.sort_by(|a, b| (!a.has_members, &a.name).cmp(&(!b.has_members, &b.name)));
        listed.truncate(MOST_GROUPS);
        let reads = try_join_all(listed.iter().map(|group| ledger.read_group(&group.name)));
        let records = reads.await.map_err(stalled)?.into_iter().map(|(_, record)| record);
        let groups = listed.into_iter().map(|group| group.name).zip(records).collect();
        let topic_names =
            ledger.cluster().topics.iter().map(|it| (it.number, it.name.clone())).collect();
        Ok(CommittedOffsets { groups, total, topic_names })
    }

    /// Compares them with the furthest end that any node reports for each partition.
    pub fn lags(self, overview: &Overview) -> GroupLags {
        let end = |topic: &String, index: u32| {
            let statuses = overview.nodes.iter().flat_map(|node| &node.status);
            statuses.filter_map(|status| status.topic_ends.get(topic)?.get(&index)).max()
        };
        let groups = self.groups.into_iter().map(|(name, record)| {
            let mut topics = BTreeMap::new();
            for (partition, committed) in &record.offsets {
                let Some(topic) = self.topic_names.get(&partition.topic) else { continue };
                let offset = committed.offset.try_into().unwrap_or(0);
                let sum =
                    topics.entry(topic.clone()).or_insert(TopicLag { partitions: 0, lag: Some(0) });
                sum.partitions += 1;
                sum.lag = sum
                    .lag
                    .zip(end(topic, partition.index))
                    .map(|(lag, end)| lag + end.saturating_sub(offset));
            }
            GroupLag { name, members: record.membership.members.len(), topics }
        });
        GroupLags { groups: groups.collect(), total: self.total }
    }
}

/// See [`Status::topic_ends`](super::Status::topic_ends).
pub(crate) fn topic_ends(ledger: &dyn Ledger) -> BTreeMap<String, BTreeMap<u32, u64>> {
    let cluster = ledger.cluster();
    let topics = cluster.topics.iter().map(|topic| {
        let end =
            |index| Some((index, ledger.extent(PartitionId { topic: topic.number, index })?.end));
        (topic.name.clone(), (0..topic.replicas.len() as u32).filter_map(end).collect())
    });
    topics.collect()
}
