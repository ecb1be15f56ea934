//! Work that needs none of a replica's state, and so can run beside it.
//!
//! In the order of an epoch: `declare` has the application name each event's keys, `planner` forms
//! the conflict groups, `executor` runs them, and `answer` turns their outcomes into results.

use std::sync::Arc;

use ledgerline_protocol::{Epoch, ExecutorId, LaneId, Malformed, Payload};

use crate::context::Urgency;
use crate::executor::run::Run;
use crate::executor::slices::{Executed, Slices};
use crate::guard::{Guard, Unfinished, Unguarded};
use crate::outputs::Merged;
use crate::planner::Planned;
use crate::sequencer::answer::Answers;
use crate::sequencer::declare::{Declared, Split, Transactions};
use crate::{Setup, hub};

/// A pure computation: declaring a batch, planning, executing, or writing results.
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
    Declared(LaneId, Declared, Transactions),
    Planned(Planned),
    Split(LaneId, Split),
    Prepared(Box<Slices>),
    Loaded(Box<Run>),
    /// An executor has applied its events. Its run goes on as the job's [sequel](Finished::take_sequel).
    Forwarded(ExecutorId, Vec<Payload>, Option<Box<Run>>),
    Executed(Executed),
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
            Ok(Product::Declared(..)) => "declare",
            Ok(Product::Planned(_)) => "plan",
            Ok(Product::Split(..)) => "split",
            Ok(Product::Prepared(_) | Product::Loaded(_)) => "load",
            Ok(Product::Forwarded(..)) => "apply",
            Ok(Product::Executed(_)) => "execute",
            Ok(Product::Answers(..)) => "answer",
            Ok(Product::Merged(_)) => "merge",
            Ok(Product::Hub(product)) => product.stage(),
            Err(_) => "failed",
        }
    }
}

impl Job {
    /// Whether the next epoch waits for it, so that it should not queue behind other jobs.
    pub fn is_urgent(&self) -> bool {
        self.urgency == Urgency::NextEpochWaits
    }

    /// Of the jobs that are neither urgent nor large, one of a lower rank should run first.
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
            Ok(Product::Forwarded(.., run)) => run.take().map(|run| {
                let work = Box::new(|setup: &Setup, guard: &dyn Guard| run.finish((setup, guard)));
                Job { epoch, urgency: Urgency::NextEpochWaits, setup, work, is_counted }
            }),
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
