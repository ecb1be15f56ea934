//! Work that needs none of a replica's state, and so can run beside it.

use crate::groups::{Planned, Worked};
use crate::home::{Answers, Declared};
use crate::{Data, Epoch, LaneId, Malformed};

/// A pure computation: declaring a batch, planning, executing, or writing results.
pub struct Job {
    pub(crate) epoch: Epoch,
    pub(crate) urgent: bool,
    pub(crate) work: Box<dyn FnOnce() -> Result<Product, Malformed> + Send>,
}

/// What a [`Job`] computed.
pub struct Finished {
    pub(crate) epoch: Epoch,
    pub(crate) product: Result<Product, Malformed>,
}

pub(crate) enum Product {
    Declared(LaneId, Declared),
    /// The batch with this digest, which may never count.
    DeclaredEarly(LaneId, u64, Declared),
    Planned(Planned),
    /// From guesses at the declarations.
    PlannedEarly(Planned),
    /// An executor's returns and outcomes, and its rows as they are now.
    Executed(Vec<Data>, Worked),
    Answers(LaneId, Answers),
}

impl Job {
    /// Whether the next epoch waits for it, so that it should not queue behind other jobs.
    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    /// Does the work.
    pub fn run(self) -> Finished {
        Finished { epoch: self.epoch, product: (self.work)() }
    }
}
