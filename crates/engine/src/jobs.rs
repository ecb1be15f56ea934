//! Work that needs none of a replica's state, and so can run beside it.
//!
//! In the order of an epoch: `declare` has the application name each event's keys, `planner` forms
//! the conflict groups, `executor` runs them, and `answer` turns their outcomes into results.

use ledgerline_protocol::{Epoch, LaneId, Malformed};

use crate::executor::slices::Executed;
use crate::guard::{Guard, Unfinished, Unguarded};
use crate::outputs::Merged;
use crate::planner::Planned;
use crate::sequencer::answer::Answers;
use crate::sequencer::declare::{Declared, Split};

/// A pure computation: declaring a batch, planning, executing, or writing results.
pub struct Job {
    pub(crate) epoch: Epoch,
    pub(crate) urgent: bool,
    pub(crate) work: Work,
}

type Work = Box<dyn FnOnce(&dyn Guard) -> Result<Product, Unfinished> + Send>;

/// What a [`Job`] computed.
pub struct Finished {
    pub(crate) epoch: Epoch,
    pub(crate) product: Result<Product, Malformed>,
}

pub(crate) enum Product {
    Declared(LaneId, Declared),
    Planned(Planned),
    Split(LaneId, Split),
    Scheduled,
    /// Of the jobs that run an executor's tracks, only one has what they came to.
    Executed(Option<Executed>),
    Answers(LaneId, Answers),
    Merged(Merged),
}

impl Finished {
    /// The name of the stage that the job belongs to, for profiles.
    pub fn stage(&self) -> &'static str {
        match self.product {
            Ok(Product::Declared(..)) => "declare",
            Ok(Product::Planned(_)) => "plan",
            Ok(Product::Split(..)) => "split",
            Ok(Product::Scheduled) => "schedule",
            Ok(Product::Executed(_)) => "execute",
            Ok(Product::Answers(..)) => "answer",
            Ok(Product::Merged(_)) => "merge",
            Err(_) => "failed",
        }
    }
}

impl Job {
    /// Whether the next epoch waits for it, so that it should not queue behind other jobs.
    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    /// Does the work.
    pub fn run(self) -> Finished {
        self.run_guarded(&Unguarded).expect("only a guard holds a job")
    }

    /// Does the work under a guard. `None` if that holds it, and then its epoch never ends here.
    pub fn run_guarded(self, guard: &dyn Guard) -> Option<Finished> {
        let product = match (self.work)(guard) {
            Ok(product) => Ok(product),
            Err(Unfinished::Malformed(error)) => Err(error),
            Err(Unfinished::Held) => return None,
        };
        Some(Finished { epoch: self.epoch, product })
    }
}
