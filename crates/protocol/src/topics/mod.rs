//! What nodes agree on about the topics that a ledger serves itself: how a partition's batches are
//! numbered, and which batches of a producer count.

mod groups;
mod producer;
mod sequences;

use bytes::Bytes;

pub use self::groups::{
    Committed, ConsumerGroups, GroupAnswer, GroupCall, GroupRecord, GroupRequest, GroupSummary,
    GroupVerdict, GroupWrite, MemberRecord, Membership,
};
pub use self::producer::{ProducerId, Stamp, Verdict};
pub use self::sequences::{Moment, SequenceLimits, Sequences};
use crate::Epoch;

/// One partition of a topic that the ledger serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartitionId {
    /// The topic's number, which the ledger never gives to another topic.
    pub topic: u32,
    /// The partition's number in its topic.
    pub index: u32,
}

/// Consecutive records of one partition, with their final offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicBatch {
    /// The first record's offset.
    pub first: u64,
    /// How many records there are; at least one.
    pub count: u32,
    /// The epoch that ordered them.
    pub epoch: Epoch,
    /// How often the ledger had lost its tail before then. Consumers see it as the leader epoch.
    pub history: u32,
    /// The newest timestamp among the records.
    pub newest_timestamp_ms: i64,
    /// The records. For a topic they are one Kafka batch, whose own offset and leader epoch are
    /// filled in only as it is served.
    pub bytes: Bytes,
}

impl TopicBatch {
    /// The offset after the last record.
    pub fn end(&self) -> u64 {
        self.first + u64::from(self.count)
    }
}

/// Which of a partition's offsets one node can serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// The oldest that is kept.
    pub start: u64,
    /// The oldest that is in memory.
    pub recent: u64,
    /// The offset after the newest.
    pub end: u64,
}
