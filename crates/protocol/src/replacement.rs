//! Going on with a new topic in place of one that was deleted.
//!
//! The switch is a reconfiguration: the order log marks the last epoch with the old topic, and every
//! replica starts afresh from that epoch's checkpoint, which forgets the old topic's offsets. So no
//! replica ever knows both topics, and replay needs nothing from either.

use ledgerline_api::erased::StreamId;
use serde::{Deserialize, Serialize};

use crate::{Mark, OutputId, OutputKind, Partition};

/// One of a stream's three topics, or that of an output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StreamTopic {
    /// Where its events arrive.
    Source(StreamId),
    /// Where their results go.
    Results(StreamId),
    /// Where its posted events go.
    Posted(StreamId),
    /// Where an output's records go.
    Output(OutputId),
}

impl StreamTopic {
    /// Its stream, unless it is an output's.
    pub fn stream(self) -> Option<StreamId> {
        match self {
            Self::Source(stream) | Self::Results(stream) | Self::Posted(stream) => Some(stream),
            Self::Output(_) => None,
        }
    }

    /// One of its partitions.
    pub fn partition(self, index: u32) -> Partition {
        match self {
            Self::Source(stream) | Self::Results(stream) => Partition::of_source(stream, index),
            Self::Posted(stream) => Partition { stream, output: OutputKind::Posted, index },
            Self::Output(id) => id.partition(index),
        }
    }

    /// The topic that takes a partition's results.
    pub fn for_results_of(partition: Partition) -> StreamTopic {
        match partition.output {
            OutputKind::Posted => StreamTopic::Posted(partition.stream),
            OutputKind::Results => StreamTopic::Results(partition.stream),
            OutputKind::Emitted => StreamTopic::Output(OutputId(partition.stream.0)),
        }
    }
}

/// The latest replacement of one topic. Every later checkpoint keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    /// The topic.
    pub topic: StreamTopic,
    /// The last configuration that had the old topic.
    pub after: u32,
    /// Of a topic for results: where each partition begins in the new topic, and the number of its
    /// first result there. One that is not listed begins at [`Mark::default`].
    pub origins: Vec<(Partition, Mark)>,
    /// Of a source: the offset up to which each partition of the old topic had been read.
    pub read_to: Vec<(Partition, i64)>,
}
