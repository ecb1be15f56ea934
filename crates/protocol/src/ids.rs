//! Names for the things that the engine counts and addresses.

use std::fmt;

use ledgerline_api::erased::StreamId;
use serde::{Deserialize, Serialize};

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
    /// A place where some of an epoch's groups run, on one thread of one shard.
    ExecutorId(u16)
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

/// One partition of one stream's source, and the matching partition of its results. The events
/// that are posted to a stream through one lane also count as a partition: [`Partition::posted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition {
    /// The stream.
    pub stream: StreamId,
    /// The partition's number in its topic, unless it is of posted events.
    pub index: u32,
}

impl Partition {
    /// Kafka's partition numbers are below this.
    const POSTED: u32 = 1 << 31;

    /// The events posted to a stream through a lane. They have no source, and their results go to
    /// the lane's partition of `<stream>.posted`.
    pub fn posted(stream: StreamId, lane: LaneId) -> Partition {
        Partition { stream, index: Self::POSTED | u32::from(lane.0) }
    }

    /// Whether its events were posted, and not read from a source.
    pub fn is_posted(self) -> bool {
        self.index >= Self::POSTED
    }

    /// Its number in the topic that its results go to.
    pub fn number(self) -> u32 {
        self.index % Self::POSTED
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
