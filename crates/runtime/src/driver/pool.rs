//! Threads that work beside the engine's, and sleep when there is nothing to do.

use anyhow::Result;
use crossbeam_channel::Sender;
use ledgerline_engine::Input;
use ledgerline_support::Inputs;

/// Turns tasks into inputs, on any of its threads. They end soon after it is dropped.
///
/// The replica bounds the queue: it gives out work only for the epochs in its window.
pub(super) struct Pool<Task>(Sender<Task>);

impl<Task: Send + 'static> Pool<Task> {
    /// An error or a panic in `work` stops the node.
    pub fn start(
        name: &'static str,
        threads: usize,
        inputs: &Inputs,
        work: impl Fn(Task) -> Result<Option<Input>> + Clone + Send + 'static,
    ) -> Result<Self> {
        let (sender, receiver) = crossbeam_channel::unbounded();
        for _ in 0..threads {
            let (tasks, work, answers) = (receiver.clone(), work.clone(), inputs.clone());
            inputs.spawn(name, move || {
                tasks.iter().try_for_each(|task| {
                    work(task).map(|input| input.into_iter().for_each(|input| answers.send(input)))
                })
            })?;
        }
        Ok(Self(sender))
    }

    pub fn run(&self, task: Task) {
        // With no thread left to take the task, an error is already on its way to the driver.
        let _ = self.0.send(task);
    }
}
