//! Noticing a connection whose other end has gone without a word, as after a split or power loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::anyhow;

/// How many heartbeats may be missed in a row.
pub(super) const PATIENCE: u32 = 3;

/// Counts the intervals in which nothing was heard.
///
/// Counting costs no timer for each read. It also means that a process that wakes from a pause
/// does not blame its peers for the time that it slept.
#[derive(Default)]
pub(super) struct Pulse {
    silent_intervals: AtomicU32,
    sign_of_life: Arc<AtomicBool>,
}

impl Pulse {
    /// One that also raises this flag whenever it hears anything.
    pub fn raising(sign_of_life: Arc<AtomicBool>) -> Pulse {
        Pulse { silent_intervals: 0.into(), sign_of_life }
    }

    pub fn heard(&self) {
        self.sign_of_life.store(true, Ordering::Relaxed);
        self.silent_intervals.store(0, Ordering::Relaxed);
    }

    /// Waits for one interval, and fails if the peer has now been silent for too many.
    pub async fn tick(&self, interval: Duration) -> anyhow::Result<()> {
        tokio::time::sleep(interval).await;
        if self.silent_intervals.fetch_add(1, Ordering::Relaxed) < PATIENCE {
            return Ok(());
        }
        Err(anyhow!("it has been silent for {:?}", interval * PATIENCE))
    }
}
