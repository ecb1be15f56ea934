//! Native topics: how a Kafka producer's batch gets into a lane, and how records become visible.
//!
//! ```text
//! courier --Produce--> intake of every replica --cut--> order log --judged--> final --> verdict
//!                                                                              '--> shown
//! ```
//!
//! The gateway's `courier` sends a batch to every replica of its partition's lane, where it waits in
//! the `queues`. The leading replica logs it unjudged. Every replica's `intake` judges it on reading
//! the log, by the producers' sequences, so a copy that is logged twice counts once.
//!
//! A logged batch is not yet *final*: it is dropped if an earlier epoch turns out to end the
//! configuration, and the lanes are then dealt anew. Verdicts and records therefore wait for the
//! plans of all earlier epochs. They do not wait for their own epoch to run.

pub(crate) mod courier;
mod held;
pub(crate) mod intake;
mod queues;
pub(crate) mod unsequenced;

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_protocol::topics::{PartitionId, Sequences, TopicBatch};
use ledgerline_protocol::{Epoch, LaneState, OutputKind, Partition, Results};

use crate::Output;
use crate::context::Context;

/// Final records of some partitions, each partition's in order. Cloning is cheap.
///
/// A source's batch is the producer's. That of any other topic holds the `records` of [`Results`].
/// One without records only says at which offset its partition begins.
pub type Shown = std::sync::Arc<[(PartitionId, TopicBatch)]>;

/// What a checkpoint keeps of one shard's native topics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicsPart {
    /// The checkpoint's calendar time, in milliseconds since 1970, or 0 if that is unknown.
    pub time_ms: u64,
    /// The records since the checkpoint before.
    pub shown: Vec<Shown>,
    /// The producers of each source partition that has had any.
    pub sequences: BTreeMap<Partition, Sequences>,
}

/// What shown records take in memory beside the results that they share their bytes with.
pub(crate) fn own_bytes(shown: &Shown) -> usize {
    let of_sources = shown.iter().filter(|(id, _)| id.is_source()).map(|(_, it)| it.bytes.len());
    of_sources.sum::<usize>() + 2 * size_of_val(&**shown)
}

impl Context {
    /// Lets consumers see an open epoch's records, and keeps them for the next checkpoint.
    pub fn show(&mut self, epoch: Epoch, batches: Vec<(PartitionId, TopicBatch)>) {
        if !batches.is_empty() {
            let shown = Shown::from(batches);
            self.open_epoch(epoch).shown.push(shown.clone());
            self.output(Output::Shown(shown));
        }
    }

    /// Shows results that have their receipt. `lane` is the state of theirs after that batch.
    pub fn show_results(&mut self, results: &[Results], lane: &LaneState) {
        let (Some(history), Some(&Results { epoch, .. })) = (lane.topics_history, results.first())
        else {
            return;
        };
        let histories = &self.setup.issuer.histories;
        let history = histories.of_results(epoch, history);
        let shift_of_outputs = histories.shift_of_outputs(epoch, lane.topics_shift);
        let newest_timestamp_ms = self.trace(epoch).calendar.0.cast_signed();
        let batch = |it @ &Results { first, count, .. }: &Results| {
            let bytes = Bytes::clone(&it.records.open());
            // A result stays at its event's offset even if it runs again in a later history.
            let has_event = it.partition.output == OutputKind::Results;
            let first = first + if has_event { lane.topics_shift } else { shift_of_outputs };
            let batch = TopicBatch { first, count, epoch, history, newest_timestamp_ms, bytes };
            Some((PartitionId::of_output(it.partition)?, batch))
        };
        self.show(epoch, results.iter().filter_map(batch).collect());
    }
}
