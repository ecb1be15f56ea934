//! Following a lane's hash-chained batches without running them, for tools that look at a log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::{Checkpoint, Epoch, LaneId, LaneState, Malformed};

/// Names a record of the order log, and all before it, among all the histories that its lane has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The lane.
    pub lane: LaneId,
    /// A lane begins a new timeline, under a random id, whenever it resumes after a majority of its
    /// log servers has restarted.
    pub timeline: u64,
    /// Names the Raft leader that appended the record, or is 0 if that is forgotten.
    pub leader: u64,
    /// The record's offset.
    pub offset: i64,
}

/// A lane, as far as its records have been seen. It accepts the same batches as a replica does.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    ledger: u64,
    /// With [`LaneState::dealt_in`].
    lane: (LaneId, u32),
    epoch: Epoch,
    digest: u64,
}

impl Chain {
    /// The lane as of a checkpoint of the ledger with this id.
    pub fn after(ledger: u64, checkpoint: &Checkpoint, lane: LaneId) -> Chain {
        let LaneState { dealt_in, digest, .. } = checkpoint.lanes[usize::from(lane.0)];
        Chain { ledger, lane: (lane, dealt_in), epoch: checkpoint.epoch, digest }
    }

    /// The epoch of the last batch that counted.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether this record is that batch.
    pub fn ends_with(&self, record: &Bytes) -> bool {
        matches!(Batch::decode(self.ledger, record), Ok(Some(it)) if it.digest == self.digest)
    }

    /// Takes the lane's next record, and says whether it is a batch that counts.
    pub fn accept(&mut self, record: &Bytes) -> Result<bool, Malformed> {
        let batch = Batch::decode(self.ledger, record)?;
        let Some(batch) = batch.filter(|it| it.follows(self.lane, self.epoch, self.digest)) else {
            return Ok(false);
        };
        (self.epoch, self.digest) = (batch.header.epoch, batch.digest);
        Ok(true)
    }
}
