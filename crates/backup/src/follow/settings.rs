//! Copying the ledger's settings, so that a restored ledger keeps all that the original would have.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::Files;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Follower;
use crate::SETTINGS;

const IDLE_POLL: Duration = Duration::from_secs(10);

impl Follower {
    /// Looks at them with each of the ledger's checkpoints, and now and then while it is idle.
    pub(super) async fn keep_settings<T>(&self, mut checkpoints: watch::Receiver<T>) -> Infallible {
        loop {
            if let Err(error) = self.copy_settings().await {
                tracing::warn!("cannot copy the ledger's settings: {error:#}");
            }
            _ = timeout(IDLE_POLL, checkpoints.changed()).await;
        }
    }

    /// Returns whether the ledger has any.
    pub(super) async fn copy_settings(&self) -> Result<bool> {
        let Some(record) = self.store.settings().await? else { return Ok(false) };
        if self.backup.settings().await?.as_ref() != Some(&record.current) {
            self.clearance().await;
            self.backup.files.put(SETTINGS, Files::encode(&record.current)).await?;
        }
        Ok(true)
    }
}
