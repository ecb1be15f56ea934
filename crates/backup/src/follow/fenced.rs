//! A follower's side of the [fence](crate::Fence).

use tokio::time::{Instant, sleep_until, timeout};

use super::{Follower, NOTE_EVERY};
use crate::fence::{Absent, CLEARANCE};

impl Follower {
    /// Comes before each change to the backup. In a fenced one it never returns.
    pub(super) async fn clearance(&self) {
        let is_recent = |at: &Option<Instant>| at.is_some_and(|at| at.elapsed() < CLEARANCE);
        _ = self.unfenced_at.subscribe().wait_for(is_recent).await;
    }

    pub(super) async fn until_fenced(&self) {
        loop {
            let began = Instant::now();
            match timeout(CLEARANCE, self.backup.is_fence_begun()).await {
                Ok(Ok(true)) => return,
                Ok(Ok(false)) => _ = self.unfenced_at.send_replace(Some(began)),
                Ok(Err(error)) => {
                    tracing::warn!("waiting for the backup's store: {error:#}");
                    if error.is::<Absent>() {
                        self.unfenced_at.send_replace(None);
                        self.found_absent.notify_waiters();
                    }
                }
                Err(_) => tracing::warn!("waiting for the backup's store: it does not answer"),
            }
            sleep_until(began + NOTE_EVERY).await;
        }
    }
}
