//! Noting that a ledger has ended with all its records in Kafka, so that its heir need not publish them.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Result;
use ledgerline_checkpoints::{Files, Manifest};
use ledgerline_protocol::Epoch;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{Follower, NOTE_EVERY};
use crate::Backup;

const ALL_PUBLISHED: &str = "all-published.json";

impl Backup {
    /// Whether its ledger ended at this epoch, and an outside Kafka then held all its results and outputs.
    pub async fn was_all_published_at(&self, epoch: Epoch) -> Result<bool> {
        Ok(self.find_whole(ALL_PUBLISHED).await? == Some(epoch))
    }
}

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
        while self.store.read(|store| store.current_identity()).await?.configuration.has_ended {
            if let Some(epoch) = self.store.read(|store| store.all_published()).await? {
                self.clearance().await;
                return Ok(self.backup.files.put(ALL_PUBLISHED, Files::encode(&epoch)).await?);
            }
            sleep(NOTE_EVERY).await;
        }
        Ok(())
    }
}
