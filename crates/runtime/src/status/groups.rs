//! How far the consumer groups of native topics lag behind.
//!
//! Any node can read the groups' offsets, but a partition's end is known only in its shard. So each
//! node reports its ends in its status, and the lag is computed from an [`Overview`].

use std::collections::BTreeMap;
use std::sync::Weak;

use futures::future::try_join_all;
use ledgerline_kafka_server::{Ledger, Topic, Unavailable};
use ledgerline_protocol::topics::{Extent, GroupRecord, Histories, PartitionId};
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
    /// The records beyond those offsets, and all records of the other partitions. It is null if no
    /// node that holds some partition answers.
    pub lag: Option<u64>,
}

impl TopicLag {
    /// Takes each partition's committed offset. `None` if there is none.
    pub(super) fn of(
        topic: &str,
        offsets: impl Iterator<Item = Option<i64>> + Clone,
        histories: &Histories,
        overview: &Overview,
    ) -> Option<TopicLag> {
        let lag_of = |(committed, index): (Option<i64>, u32)| {
            let pick = |all: &Offsets| all.get(topic)?.get(&index).copied();
            let statuses = || overview.nodes.iter().flat_map(|node| &node.status);
            let end = statuses().filter_map(|status| pick(&status.topic_ends)).max()?;
            let start = || statuses().filter_map(|status| pick(&status.topic_starts)).max();
            let next = committed.and_then(|offset| offset.try_into().ok()).or_else(start)?;
            Some(histories.number_at(end).saturating_sub(histories.number_at(next)))
        };
        let partitions = offsets.clone().flatten().count() as u32;
        (partitions > 0).then(|| TopicLag { partitions, lag: offsets.zip(0..).map(lag_of).sum() })
    }
}

/// By topic and partition.
type Offsets = BTreeMap<String, BTreeMap<u32, u64>>;

/// The groups as the ledger has stored them.
#[derive(Default)]
pub struct CommittedOffsets {
    groups: Vec<(String, GroupRecord)>,
    total: usize,
    topics: Vec<Topic>,
    histories: Histories,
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
        Ok(CommittedOffsets {
            groups,
            total,
            topics: ledger.cluster().topics.to_vec(),
            histories: ledger.histories(),
        })
    }

    /// Compares them with the furthest end that any node reports for each partition.
    pub fn lags(self, overview: &Overview) -> GroupLags {
        let groups = self.groups.iter().map(|(name, record)| {
            let lag_in = |topic: &Topic| {
                let committed =
                    |index| record.offsets.get(&PartitionId { topic: topic.number, index });
                let offsets =
                    (0..topic.replicas.len() as u32).map(|index| Some(committed(index)?.offset));
                Some((
                    topic.name.clone(),
                    TopicLag::of(&topic.name, offsets, &self.histories, overview)?,
                ))
            };
            let (name, topics) = (name.clone(), self.topics.iter().filter_map(lag_in).collect());
            GroupLag { name, members: record.membership.members.len(), topics }
        });
        GroupLags { groups: groups.collect(), total: self.total }
    }
}

/// One offset of each partition that this node holds.
pub(crate) fn topic_offsets(ledger: &dyn Ledger, pick: fn(Extent) -> u64) -> Offsets {
    let cluster = ledger.cluster();
    let topics = cluster.topics.iter().map(|topic| {
        let offset =
            |index| Some((index, pick(ledger.extent(PartitionId { topic: topic.number, index })?)));
        (topic.name.clone(), (0..topic.replicas.len() as u32).filter_map(offset).collect())
    });
    topics.collect()
}
