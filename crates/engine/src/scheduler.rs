//! What a scheduler is given, and what it must do: take declared batches to outcomes and new rows.

use std::sync::Arc;
use std::time::Duration;

use crate::calvin::Calvin;
use crate::context::Context;
use crate::exchange::{Exchange, Gather};
use crate::groups::Groups;
use crate::home::{Declared, Home};
use crate::rows::Rows;
use crate::{Data, Epoch, LaneId, Malformed, Message, Name, NodeId, Scheduler, Stop};

/// The parts of a replica that a scheduler works with.
pub(crate) struct Shard {
    pub context: Context,
    pub exchange: Exchange,
    pub rows: Rows,
    pub home: Home,
}

impl Shard {
    pub fn send(&mut self, data: Data) -> Result<(), Stop> {
        self.exchange.send(data, &mut self.context)
    }

    pub fn gather(&mut self, names: impl IntoIterator<Item = Name>) -> Gather {
        self.exchange.gather(names, &self.context)
    }
}

/// Executes epochs. For each one it hands the home its lanes' outcomes, leaves the rows as a serial
/// run would, and seals them if the epoch ends in a checkpoint.
pub(crate) trait Schedule: Send {
    /// An epoch has begun and fits into the window. Epochs open and close in order.
    fn open(&mut self, epoch: Epoch, shard: &mut Shard);

    /// One of this home's batches is declared.
    fn handle_declared(
        &mut self,
        epoch: Epoch,
        lane: LaneId,
        declared: Arc<Declared>,
        shard: &mut Shard,
    ) -> Result<(), Stop>;

    /// Data may have arrived for an epoch.
    fn handle_data(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop>;

    /// A message that only this scheduler knows.
    fn handle_message(&mut self, _: NodeId, _: Message, _: &mut Shard) -> Result<(), Stop> {
        Ok(())
    }

    /// When to take a step though nothing has happened.
    fn deadline(&self) -> Duration {
        Duration::MAX
    }

    /// Takes one step with the rows, and says whether there was one to take.
    fn step(&mut self, shard: &mut Shard) -> Result<bool, Stop>;

    /// Forgets the oldest epoch if it has no more duties in it, and says whether it did.
    fn close(&mut self, epoch: Epoch) -> bool;
}

impl Scheduler {
    pub(crate) fn start(self, done: Epoch) -> Box<dyn Schedule> {
        match self {
            Scheduler::Calvin => Box::new(Calvin::new(done)),
            Scheduler::Groups { events_per_executor } => {
                Box::new(Groups::new(events_per_executor, done))
            }
        }
    }
}

impl From<Malformed> for Stop {
    fn from(error: Malformed) -> Stop {
        Stop::Corrupt(format!("an epoch's data is bad: {error}"))
    }
}
