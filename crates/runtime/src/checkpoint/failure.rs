//! Which failures pass with time, and how long to wait for that.

use std::time::{Duration, Instant};

use ledgerline_checkpoints::{CheckpointStoreError, note_failure};
use ledgerline_state::StateStoreError;

use super::room::NoRoom;

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(transparent)]
    CheckpointStore(#[from] CheckpointStoreError),
    #[error(transparent)]
    StateStore(#[from] StateStoreError),
    #[error(transparent)]
    NoRoom(#[from] NoRoom),
}

impl Failure {
    /// The error within, so that a caller can tell its kind.
    pub fn into_cause(self) -> anyhow::Error {
        match self {
            Failure::CheckpointStore(error) => error.into(),
            Failure::StateStore(error) => error.into(),
            Failure::NoRoom(error) => error.into(),
        }
    }
}

/// The waits between tries of one step.
pub(super) struct Backoff {
    step: &'static str,
    wait: Duration,
    failing_since: Option<Instant>,
}

impl Backoff {
    pub fn new(step: &'static str) -> Backoff {
        Backoff { step, wait: FIRST_WAIT, failing_since: None }
    }

    /// How long to wait before the next try, or the failure itself if waiting does not cure it.
    pub fn after(&mut self, failure: impl Into<Failure>) -> Result<Duration, Failure> {
        match failure.into() {
            failure @ (Failure::CheckpointStore(
                CheckpointStoreError::Unavailable { .. } | CheckpointStoreError::FaultyMemory,
            )
            | Failure::StateStore(StateStoreError::Disk { .. })) => Ok(self.next_wait(&failure)),
            failure => Err(failure),
        }
    }

    pub fn next_wait(&mut self, failure: &Failure) -> Duration {
        tracing::warn!("{} is delayed: {failure}", self.step);
        note_failure(self.step, *self.failing_since.get_or_insert_with(Instant::now), failure);
        let wait = self.wait;
        self.wait = LONGEST_WAIT.min(wait * 2);
        wait
    }
}

/// Repeats `attempt` until it succeeds, or fails for good.
pub(super) async fn persist<T, E: Into<Failure>, F: Future<Output = Result<T, E>>>(
    step: &'static str,
    mut attempt: impl FnMut() -> F,
) -> Result<T, Failure> {
    let mut backoff = Backoff::new(step);
    loop {
        let wait = match attempt().await {
            Ok(value) => return Ok(value),
            Err(failure) => backoff.after(failure)?,
        };
        tokio::time::sleep(wait).await;
    }
}
