//! Work that needs none of a replica's state, and so can run beside it.
//!
//! In the order of an epoch: the [`hub`]'s jobs declare keys, lend rows and run events, `answer` turns
//! their outcomes into results, and `merge` joins what they have emitted.

use std::sync::Arc;

use ledgerline_protocol::{Epoch, LaneId, Malformed};

use crate::context::Urgency;
use crate::guard::{Guard, Unfinished, Unguarded};
use crate::outputs::Merged;
use crate::sequencer::answer::Answers;
use crate::{Setup, hub};

/// A pure computation: declaring a batch, lending rows, running events, or writing results.
pub struct Job {
    pub(crate) epoch: Epoch,
    pub(crate) urgency: Urgency,
    pub(crate) setup: Arc<Setup>,
    pub(crate) work: Work,
    /// Whether it is among its epoch's running jobs. The hub keeps the epoch of a sequel open itself.
    pub(crate) is_counted: bool,
}

pub(crate) type Work = Box<dyn FnOnce(&Setup, &dyn Guard) -> Result<Product, Unfinished> + Send>;

/// What a [`Job`] computed.
pub struct Finished {
    pub(crate) epoch: Epoch,
    pub(crate) product: Result<Product, Malformed>,
    pub(crate) is_counted: bool,
    sequel: Option<Job>,
}

pub(crate) enum Product {
    Answers(LaneId, Answers),
    Merged(Merged),
    Hub(hub::Product),
}

impl From<hub::Product> for Product {
    fn from(product: hub::Product) -> Product {
        Product::Hub(product)
    }
}

impl Finished {
    /// The job's second half, if it has one. A shell may take that, and run it on the same core once it
    /// has queued this for the replica. If not, the replica hands it out like any other job.
    pub fn take_sequel(&mut self) -> Option<Job> {
        self.sequel.take()
    }

    /// The name of the stage that the job belongs to, for profiles.
    pub fn stage(&self) -> &'static str {
        match &self.product {
            Ok(Product::Answers(..)) => "answer",
            Ok(Product::Merged(_)) => "merge",
            Ok(Product::Hub(product)) => product.stage(),
            Err(_) => "failed",
        }
    }
}

impl Job {
    /// Of the jobs that are not large, one of a lower rank should run first.
    pub fn rank(&self) -> u64 {
        if self.urgency == Urgency::Serial { 0 } else { self.epoch.0 }
    }

    /// Whether it works on an oversized batch, and takes tens of MiB. Every lane may have such a job
    /// at once, so the shell must run only as many as it has memory for.
    pub fn is_large(&self) -> bool {
        self.urgency == Urgency::TakesTurns
    }

    /// Does the work.
    pub fn run(self) -> Finished {
        self.run_guarded(&Unguarded).expect("only a guard holds a job")
    }

    /// Does the work under a guard. `None` if that holds it, and then its epoch never ends here.
    pub fn run_guarded(self, guard: &dyn Guard) -> Option<Finished> {
        let mut product = match (self.work)(&self.setup, guard) {
            Ok(product) => Ok(product),
            Err(Unfinished::Malformed(error)) => Err(error),
            Err(Unfinished::Held) => return None,
        };
        let Job { epoch, setup, is_counted, .. } = self;
        let sequel = match &mut product {
            Ok(Product::Hub(product)) => product.take_sequel().map(|(epoch, work)| Job {
                epoch,
                urgency: Urgency::Serial,
                setup,
                work,
                is_counted: false,
            }),
            _ => None,
        };
        Some(Finished { epoch, product, is_counted, sequel })
    }
}
