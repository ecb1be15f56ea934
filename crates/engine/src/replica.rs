//! One replica of one shard.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::Application;

use crate::{Checkpoint, Input, Layout, NodeId, Output, Report, Scheduler, Settings};

/// What a replica is told once, at its start.
#[derive(Clone)]
pub struct Setup {
    /// The application.
    pub application: Arc<Application>,
    /// The ledger's id, which every batch carries.
    pub ledger: u64,
    /// The ledger's shape.
    pub layout: Layout,
    /// How epochs are executed.
    pub scheduler: Scheduler,
    /// This node.
    pub node: NodeId,
    /// Pacing and bounds.
    pub settings: Settings,
}

/// One replica of one shard. Times are measured from any fixed moment, and never step back.
///
/// Give it inputs with [`Replica::handle`], then call [`Replica::poll`] until it returns `None`.
/// Poll again at [`Replica::deadline`] at the latest.
pub struct Replica {}

#[allow(unused_variables)]
impl Replica {
    /// Resumes after `checkpoint`, which the local store must hold.
    pub fn new(setup: Setup, checkpoint: &Checkpoint, now: Duration) -> Replica {
        Replica {}
    }

    /// Takes in something that happened.
    pub fn handle(&mut self, input: Input, now: Duration) {}

    /// Does what can be done, and returns the next thing for the shell to do.
    pub fn poll(&mut self, now: Duration) -> Option<Output> {
        None
    }

    /// When to poll again if no input comes.
    pub fn deadline(&self) -> Duration {
        Duration::MAX
    }

    /// Describes the replica's state.
    pub fn report(&self) -> Report {
        Report::default()
    }
}
