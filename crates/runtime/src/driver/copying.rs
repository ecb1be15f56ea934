//! How a background thread reads a running replica's tables. It asks the engine's thread for a few slots
//! at a time, which costs that only a copy.

use std::ops::Range;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::Stamp;
use ledgerline_engine::{Replica, SlotCopies};
use ledgerline_protocol::Epoch;

/// A job has a range for about this long.
const BUSY_RANGE_POLL: Duration = Duration::from_micros(300);
/// The engine's thread stops copying once it has this much.
const COPIED_BYTES: usize = 512 << 10;

/// A question for the engine's thread.
pub(super) enum Request {
    /// The first few of these slots.
    Slots { table: TableId, slots: Range<u16>, answer: Sender<SlotCopies> },
    /// The newest epoch that has begun.
    Begun(Sender<Epoch>),
}

impl Request {
    /// It goes unanswered if the table has left.
    pub fn answer(self, replica: &Replica) {
        let (table, slots, answer) = match self {
            Request::Slots { table, slots, answer } => (table, slots, answer),
            Request::Begun(answer) => return answer.send(replica.report().begun).unwrap_or(()),
        };
        replica.copy_slots(table, slots, COPIED_BYTES).map(|copies| answer.send(copies));
    }
}

/// One thread's way to the replica. Its methods block, and give `None` once the replica has ended.
pub(super) struct Source {
    asker: Sender<Request>,
    checkpoints: Receiver<(Epoch, Stamp)>,
    stored: (Epoch, Stamp),
}

impl Source {
    /// Waits for the replica's first checkpoint.
    pub fn new(asker: Sender<Request>, checkpoints: Receiver<(Epoch, Stamp)>) -> Option<Source> {
        let stored = checkpoints.recv().ok()?;
        Some(Source { asker, checkpoints, stored })
    }

    /// The newest checkpoint that the replica has stored.
    pub fn stored(&mut self) -> Epoch {
        self.stored = self.checkpoints.try_iter().last().unwrap_or(self.stored);
        self.stored.0
    }

    /// Waits for a checkpoint at `epoch` or later, and returns the newest that any stored row is from.
    pub fn until_stored(&mut self, epoch: Epoch) -> Option<Stamp> {
        while self.stored.0 < epoch {
            self.stored = self.checkpoints.recv().ok()?;
        }
        Some(self.stored.1)
    }

    /// Waits for the next checkpoint, but at most for `patience`.
    pub fn rest(&mut self, patience: Duration) -> Option<()> {
        match self.checkpoints.recv_timeout(patience) {
            Ok(next) => self.stored = next,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return None,
        }
        Some(())
    }

    /// The newest epoch that has begun.
    pub fn begun(&self) -> Option<Epoch> {
        let (answer, answered) = bounded(1);
        self.asker.send(Request::Begun(answer)).ok()?;
        answered.recv().ok()
    }

    /// Has the first few of these slots copied. It is also `None` if the engine does not hold the table.
    pub fn copy_slots(&self, table: TableId, slots: Range<u16>) -> Option<SlotCopies> {
        loop {
            let (answer, answered) = bounded(1);
            let _ = self.asker.send(Request::Slots { table, slots: slots.clone(), answer });
            let copies = answered.recv().ok()?;
            if !copies.slots.is_empty() {
                return Some(copies);
            }
            std::thread::sleep(BUSY_RANGE_POLL);
        }
    }
}
