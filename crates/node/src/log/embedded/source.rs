//! A stream's source in the embedded ledger. It stores nothing: events wait in their clients'
//! requests, in turn, for as long as the replica has the partition paused.

use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_engine::{ChunkBuilder, Input, Partition, Position, Ticket};
use tokio::sync::{Mutex, watch};

use crate::Inputs;
use crate::log::{Submission, SubmitError};

/// How long events wait for the replica to take them before their client is turned away.
const PATIENCE: Duration = Duration::from_secs(5);
/// About what a chunk adds to each event.
const RECORD_OVERHEAD_BYTES: usize = Ticket::BYTES + 12;

pub(super) struct Source {
    partition: Partition,
    inputs: Inputs,
    /// Where the replica last asked to follow from; `None` while it is paused.
    followed_from: watch::Sender<Option<Position>>,
    /// Where the last chunk ended. Waiting for this lock is the source's queue.
    end: Mutex<Position>,
}

impl Source {
    pub fn new(stream: StreamId, inputs: Inputs) -> Source {
        let partition = Partition { stream, index: 0 };
        inputs.send(Input::Partition(partition));
        let end = Mutex::new(Position::START);
        Source { partition, inputs, followed_from: watch::Sender::new(None), end }
    }

    pub fn follow(&self, from: Position) {
        self.followed_from.send_replace(Some(from));
    }

    pub fn pause(&self) {
        self.followed_from.send_replace(None);
    }

    /// Hands the replica all of the events, or none.
    pub async fn add(&self, events: Submission) -> Result<(), SubmitError> {
        let Ok((mut end, from)) = tokio::time::timeout(PATIENCE, self.turn()).await else {
            let reason = "the ledger is replaying its log, or has more events than it can run";
            return Err(SubmitError::Unavailable(reason.into()));
        };
        let count = events.ranges.len();
        let mut chunk =
            ChunkBuilder::with_capacity(events.body.len() + count * RECORD_OVERHEAD_BYTES);
        for (offset, (ticket, event)) in (from.offset..).zip(events.events()) {
            chunk.push(offset, Some(event), Some(ticket));
        }
        *end = Position { leader_epoch: 0, offset: from.offset + count as i64 };
        self.inputs.send(Input::Source(chunk.finish(self.partition, from, *end)));
        Ok(())
    }

    /// Waits for earlier submissions and for the replica, and says where the next chunk starts.
    async fn turn(&self) -> (tokio::sync::MutexGuard<'_, Position>, Position) {
        let end = self.end.lock().await;
        let mut changes = self.followed_from.subscribe();
        let followed = changes.wait_for(Option::is_some).await.ok().and_then(|from| *from);
        let from = followed.expect("the source holds the sender").max(*end);
        (end, from)
    }
}
