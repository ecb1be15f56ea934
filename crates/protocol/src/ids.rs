//! Names for the things that the engine counts and addresses.

use std::fmt;

use ledgerline_api::erased::StreamId;
use serde::{Deserialize, Serialize};

use crate::OutputId;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// Batch number *e* of every lane, taken in lane order. Epoch 0 is the starting tables.
    Epoch(u64)
}

number! {
    /// A range of key slots.
    ShardId(u16)
}

number! {
    /// Some of one shard's slots, whose rows one thread lends and takes back.
    RangeId(u16)
}

number! {
    /// One partition of the order log.
    LaneId(u16)
}

impl Epoch {
    /// The epoch after this one.
    pub fn next(self) -> Epoch {
        self.plus(1)
    }

    /// The epoch `count` after this one.
    pub fn plus(self, count: u64) -> Epoch {
        Epoch(self.0.saturating_add(count))
    }

    /// The epoch `count` before this one, or epoch 0.
    pub fn minus(self, count: u64) -> Epoch {
        Epoch(self.0.saturating_sub(count))
    }
}

/// One replica of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The shard that the node holds.
    pub shard: ShardId,
    /// Which of the shard's replicas it is, from 0.
    pub replica: u8,
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "shard {} replica {}", self.shard, self.replica)
    }
}

/// Which kind of topic a partition belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OutputKind {
    /// The results of the events from its source. Each partition is routed with the source's
    /// partition of the same index.
    Results,
    /// The answers to the events that were posted to it. Each partition belongs to one lane.
    Posted,
    /// The records of an [output](crate::outputs), which belong to no stream. They are routed by key.
    Emitted,
}

/// One partition of an output. One of [`OutputKind::Results`] also names the source partition that
/// it answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "StoredPartition", into = "StoredPartition")]
pub struct Partition {
    /// The stream, or else the number of its [`OutputId`].
    pub stream: StreamId,
    /// The kind of its topic.
    pub output: OutputKind,
    /// The partition's number in its topic.
    pub index: u32,
}

impl Partition {
    /// A partition of a stream's source, and of its results.
    pub const fn of_source(stream: StreamId, index: u32) -> Partition {
        Partition { stream, output: OutputKind::Results, index }
    }

    /// The events posted to a stream through a lane. They have no source, and their results go to
    /// the lane's partition of `<stream>.posted`.
    pub fn posted(stream: StreamId, lane: LaneId) -> Partition {
        Partition { stream, output: OutputKind::Posted, index: lane.0.into() }
    }

    /// Whether its events were posted, and not read from a source.
    #[inline]
    pub fn is_posted(self) -> bool {
        self.output == OutputKind::Posted
    }

    /// Its output, unless it belongs to a stream.
    pub fn output_id(self) -> Option<OutputId> {
        (self.output == OutputKind::Emitted).then_some(OutputId(self.stream.0))
    }

    /// Its output and its index as one number, which is how they are stored and signed.
    #[inline]
    pub fn code(self) -> u32 {
        match self.output {
            OutputKind::Results => self.index,
            OutputKind::Posted => FIRST_POSTED_CODE + self.index,
            OutputKind::Emitted => FIRST_EMITTED_CODE + self.index,
        }
    }

    /// The inverse of [`Partition::code`].
    #[inline]
    pub fn from_code(stream: StreamId, code: u32) -> Partition {
        let (output, first) = match code {
            ..FIRST_POSTED_CODE => (OutputKind::Results, 0),
            FIRST_EMITTED_CODE..=LAST_EMITTED_CODE => (OutputKind::Emitted, FIRST_EMITTED_CODE),
            _ => (OutputKind::Posted, FIRST_POSTED_CODE),
        };
        Partition { stream, output, index: code - first }
    }
}

/// Kafka's partition numbers are below this.
const FIRST_POSTED_CODE: u32 = 1 << 31;
/// Outputs take only the codes that they need. All others read as they did in earlier releases.
const FIRST_EMITTED_CODE: u32 = 3 << 30;
const LAST_EMITTED_CODE: u32 = FIRST_EMITTED_CODE + crate::outputs::MAX_PARTITIONS - 1;

#[derive(Serialize, Deserialize)]
struct StoredPartition {
    stream: StreamId,
    #[serde(rename = "index")]
    code: u32,
}

impl From<StoredPartition> for Partition {
    fn from(stored: StoredPartition) -> Partition {
        Partition::from_code(stored.stream, stored.code)
    }
}

impl From<Partition> for StoredPartition {
    fn from(partition: Partition) -> StoredPartition {
        StoredPartition { stream: partition.stream, code: partition.code() }
    }
}

/// Travels with a posted request or a read, so that its answer finds the node where a client waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    /// The node that gets the reply.
    pub node: NodeId,
    /// Never repeats on that node, also across restarts: start at random and count up.
    pub number: u64,
}

impl Ticket {
    /// The length of [`Ticket::to_bytes`].
    pub const BYTES: usize = 11;

    /// Sorts before all others.
    pub const FIRST: Ticket = Ticket { node: NodeId { shard: ShardId(0), replica: 0 }, number: 0 };

    /// The ticket as it is written in messages and in the order log.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..2].copy_from_slice(&self.node.shard.0.to_le_bytes());
        bytes[2] = self.node.replica;
        bytes[3..].copy_from_slice(&self.number.to_le_bytes());
        bytes
    }

    /// The inverse of [`Ticket::to_bytes`]; `None` if the length is wrong.
    pub fn from_bytes(bytes: &[u8]) -> Option<Ticket> {
        let (&[low, high, replica], number) = bytes.split_first_chunk()?;
        let node = NodeId { shard: ShardId(u16::from_le_bytes([low, high])), replica };
        Some(Ticket { node, number: u64::from_le_bytes(number.try_into().ok()?) })
    }
}
