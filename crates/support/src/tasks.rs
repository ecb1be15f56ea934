//! Asynchronous tasks that a replica depends on.

use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::Inputs;

/// Tasks that live and fail together.
pub type Tasks = JoinSet<anyhow::Result<()>>;

/// Runs the tasks until the handle is dropped, and stops the node if any of them fails or panics.
pub fn supervise(mut tasks: Tasks, inputs: &Inputs) -> AbortOnDropHandle<()> {
    let inputs = inputs.clone();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Some(ended) = tasks.join_next().await {
            match ended {
                Ok(Err(error)) => return inputs.fail(error),
                Err(error) if error.is_panic() => return inputs.fail(error.into()),
                Ok(Ok(())) | Err(_) => {}
            }
        }
    }))
}
