//! Noting what an outside Kafka held when the ledger ended, so that its heir need not publish that.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use ledgerline_checkpoints::{Manifest, Publication};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Follower, NOTE_EVERY};

impl Follower {
    /// A ledger ends at a checkpoint, and publishes its last records some time later.
    pub(super) async fn note_published_end(
        &self,
        mut checkpoints: watch::Receiver<Option<Arc<Manifest>>>,
    ) -> Infallible {
        while self.publishes && checkpoints.changed().await.is_ok() {
            while let Err(error) = self.await_published_end().await {
                tracing::warn!("cannot tell whether the ledger has ended: {error:#}");
                sleep(NOTE_EVERY).await;
            }
        }
        std::future::pending().await
    }

    /// Returns at once unless the ledger has ended.
    async fn await_published_end(&self) -> Result<()> {
        if !self.store.read(|store| store.current_identity()).await?.configuration.has_ended {
            return Ok(());
        }
        let end = self.store.read(|store| store.newest_manifest()).await?.epoch();
        let mut copied = None;
        while copied != Some(Publication::All) {
            let noted = self.store.read(|store| async move { store.files().publication().await });
            // An export from before the end may have left a note too.
            let noted = noted.await?.filter(|(epoch, _)| *epoch >= end);
            match noted.filter(|(_, publication)| Some(publication) != copied.as_ref()) {
                Some((epoch, publication)) => {
                    self.clearance().await;
                    self.backup.files.note_publication(epoch, &publication).await?;
                    copied = Some(publication);
                }
                None => sleep(NOTE_EVERY).await,
            }
        }
        Ok(())
    }
}
