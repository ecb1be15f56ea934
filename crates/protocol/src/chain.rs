//! Following a lane's hash-chained batches without running them, for tools that look at a log.

use bytes::Bytes;

use crate::batch::Batch;
use crate::{Checkpoint, Epoch, LaneId, Malformed};

/// A lane, as far as its records have been seen. It accepts the same batches as a replica does.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    ledger: u64,
    lane: LaneId,
    epoch: Epoch,
    digest: u64,
}

impl Chain {
    /// The lane as of a checkpoint of the ledger with this id.
    pub fn after(ledger: u64, checkpoint: &Checkpoint, lane: LaneId) -> Chain {
        let digest = checkpoint.lanes[usize::from(lane.0)].digest;
        Chain { ledger, lane, epoch: checkpoint.epoch, digest }
    }

    /// A record that stops any replica that reads it, so that nothing after it is ever run.
    pub fn fence(ledger: u64) -> Bytes {
        Batch::of_no_version(ledger)
    }

    /// The epoch of the last batch that counted.
    pub fn epoch(&self) -> Epoch {
        self.epoch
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
