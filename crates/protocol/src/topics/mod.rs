//! What nodes agree on about the topics that a ledger serves itself: how a partition's batches are
//! numbered, and which batches of a producer count.

mod fingerprint;
mod group_calls;
mod groups;
mod histories;
mod pages;
mod produced;
mod producer;
mod sequences;

use bytes::Bytes;
use ledgerline_api::erased::StreamId;

pub use self::fingerprint::{Sample, Sampler};
pub use self::group_calls::{
    EarlyGroupWrite, GroupAnswer, GroupCall, GroupEpochs, GroupRequest, GroupVerdict, GroupWrite,
    Removal,
};
pub use self::groups::{
    Committed, ConsumerGroups, GroupRecord, GroupSummary, MOST_GROUP_NAME_BYTES, MemberRecord,
    Membership,
};
pub use self::histories::{Histories, LEAST_LEAP, Rerun, may_follow};
pub use self::produced::{ProduceReply, Produced, TopicsSection};
pub use self::producer::{EarlierProducers, Moment, ProducerId, Stamp, Verdict};
pub use self::sequences::{ProducerRoom, SequenceLimits, Sequences};
use crate::{Epoch, OutputKind, Partition};

/// The kinds of output that are topics. A topic's number is its stream's, shifted by a byte, plus 0
/// for the source, or plus its place here counted from 1. Segments store it, so only add at the end.
const KINDS: &[OutputKind] = &[OutputKind::Results, OutputKind::Posted, OutputKind::Emitted];

/// One partition of a topic that the ledger serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PartitionId {
    /// The topic's number, which the ledger never gives to another topic.
    pub topic: u32,
    /// The partition's number in its topic.
    pub index: u32,
}

impl PartitionId {
    /// The partition of a source topic that holds these events.
    pub fn of_events(partition: Partition) -> PartitionId {
        PartitionId { topic: u32::from(partition.stream.0) << 8, index: partition.index }
    }

    /// The partition that holds an output's records, if that kind of output is a topic.
    pub fn of_output(partition: Partition) -> Option<PartitionId> {
        let kind = KINDS.iter().position(|&kind| kind == partition.output)? as u32 + 1;
        let source = PartitionId::of_events(partition);
        Some(PartitionId { topic: source.topic + kind, ..source })
    }

    /// The partitions whose offsets are this output's count: its own, and that of any source.
    pub fn all_of(partition: Partition) -> impl Iterator<Item = PartitionId> {
        let has_source = partition.output == OutputKind::Results;
        let source = has_source.then(|| PartitionId::of_events(partition));
        source.into_iter().chain(PartitionId::of_output(partition))
    }

    /// Whether clients produce to it.
    pub fn is_source(self) -> bool {
        self.topic as u8 == 0
    }

    /// The output that it holds, or for a source the one that answers it.
    pub fn partition(self) -> Option<Partition> {
        let output = *KINDS.get(usize::from(self.topic as u8).saturating_sub(1))?;
        let stream = StreamId((self.topic >> 8).try_into().ok()?);
        Some(Partition { stream, output, index: self.index })
    }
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
    /// Which of the ledger's [`Histories`] wrote them. Consumers see it as the leader epoch.
    pub history: u32,
    /// The newest timestamp among the records.
    pub newest_timestamp_ms: i64,
    /// The records. A consumer gets one Kafka batch, whose own offset and leader epoch are filled in
    /// only as it is served. Only a source's are stored like that, and others as in `Results`.
    pub bytes: Bytes,
}

impl TopicBatch {
    /// The offset after the last record.
    pub fn end(&self) -> u64 {
        self.first + u64::from(self.count)
    }
}

/// Which of a partition's offsets one node can serve. Those in the gap before a history have no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    /// The oldest that is kept.
    pub start: u64,
    /// Every record from this one on is in memory.
    pub recent: u64,
    /// The offset after the newest.
    pub end: u64,
}
