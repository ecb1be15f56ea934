//! The one queue from every part of the shell to the engine's thread.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, JoinHandle};

use anyhow::{Context, anyhow};
use crossbeam_channel::{Receiver, Sender};
use ledgerline_engine::Input;

/// The stack of every thread that runs the application, on a node and in a trial.
pub const STACK_BYTES: usize = 8 << 20;

/// Sends inputs to one replica, and never blocks.
///
/// The queue itself has no bound, so each sender must have one. Once the replica is gone, as after
/// a state sync, whatever is sent is dropped.
#[derive(Clone)]
pub struct Inputs(Sender<anyhow::Result<Input>>);

impl Inputs {
    /// A new queue, and the end that the engine's thread reads.
    pub fn new() -> (Inputs, Receiver<anyhow::Result<Input>>) {
        let (sender, receiver) = crossbeam_channel::unbounded();
        (Inputs(sender), receiver)
    }

    /// Hands the replica an input.
    pub fn send(&self, input: Input) {
        let _ = self.0.send(Ok(input));
    }

    /// Stops the node with an error that trying again cannot cure.
    pub fn fail(&self, error: anyhow::Error) {
        let _ = self.0.send(Err(error));
    }

    /// Starts a thread that the replica depends on. An error or a panic there stops the node.
    pub fn spawn(
        &self,
        name: &'static str,
        work: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<JoinHandle<()>> {
        let inputs = self.clone();
        let supervised = move || match catch_unwind(AssertUnwindSafe(work)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => inputs.fail(error),
            Err(_) => {
                inputs.fail(anyhow!("the {name} thread panicked. This is a bug; restart the node"))
            }
        };
        let thread = thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
        thread.spawn(supervised).with_context(|| format!("could not start a {name} thread"))
    }

    /// How many inputs wait for the engine's thread.
    pub fn waiting(&self) -> usize {
        self.0.len()
    }
}
