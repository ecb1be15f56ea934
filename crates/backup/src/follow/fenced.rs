//! A follower's side of the [fence](crate::Fence).

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_checkpoints::Files;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Follower, NOTE_EVERY};
use crate::fence::{Absent, CLEARANCE};
use crate::report::sighting_path;

const SIGHTING_EVERY: Duration = Duration::from_secs(3);

impl Follower {
    /// Comes before each change to the backup. In a fenced one it never returns.
    pub(super) async fn clearance(&self) {
        let is_recent = |at: &Option<Instant>| at.is_some_and(|at| at.elapsed() < CLEARANCE);
        _ = self.unfenced_at.subscribe().wait_for(is_recent).await;
    }

    /// What goes into an older copy is not in the backup, so the ledger must not be told of it.
    pub(super) async fn check_is_no_copy(&self) -> Result<()> {
        let is_copy = self.store.read(|store| self.backup.lacks_last_renewal(store)).await?;
        ensure!(!is_copy, Absent(self.backup.url().into()));
        Ok(())
    }

    /// Tells nodes that wait at a cold start, and cannot read the backup themselves, that it has no fence.
    /// The reports will not do, as they stand still while the order log waits for those nodes.
    pub(super) async fn note_sightings(&self) -> Infallible {
        let [report, _] = self.backup.report_paths();
        loop {
            sleep(SIGHTING_EVERY).await;
            let noted = async {
                self.check_is_no_copy().await?;
                self.clearance().await;
                let files = self.store.for_writing().await?.once();
                let sighting = Files::encode(&rand::random::<u64>());
                anyhow::Ok(files.put(&sighting_path(&report), sighting).await?)
            };
            if let Err(error) = noted.await {
                tracing::debug!("cannot note that the backup has no fence: {error:#}");
            }
        }
    }

    pub(super) async fn halt_the_ledger(&self) -> Result<()> {
        let [report, _] = self.backup.report_paths();
        self.store.halt(self.backup.url(), &report).await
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
