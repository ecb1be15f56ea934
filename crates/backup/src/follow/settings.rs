//! Copying the ledger's [settings](crate::settings).

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use ledgerline_checkpoints::Files;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Session;
use crate::settings::SETTINGS;

const IDLE_POLL: Duration = Duration::from_secs(10);

impl Session {
    /// Looks at them with each of the ledger's checkpoints, and now and then while it is idle.
    pub(super) async fn keep_settings<T>(&self, mut checkpoints: watch::Receiver<T>) -> Infallible {
        self.until_trusted().await;
        loop {
            if let Err(error) = self.copy_settings().await {
                tracing::warn!("cannot copy the ledger's settings: {error:#}");
            }
            _ = timeout(IDLE_POLL, checkpoints.changed()).await;
        }
    }

    /// Returns whether the backup has any now.
    pub(super) async fn copy_settings(&self) -> Result<bool> {
        let (follower, backup) = (&self.follower, &self.follower.backup);
        let settings = match follower.store.read(|store| store.settings()).await? {
            Some(record) if !record.is_provisional => Some(record.current),
            // A ledger that has lost its record may know less than its backup.
            record => backup.surviving_settings().await?.or(record.map(|record| record.current)),
        };
        let Some(settings) = settings else { return Ok(false) };
        if backup.find_whole(SETTINGS).await?.as_ref() != Some(&settings)
            || backup.files.lacks_original(SETTINGS)
        {
            follower.clearance().await;
            backup.files.put(SETTINGS, Files::encode(&settings)).await?;
        }
        self.reach.send_if_modified(|reach| {
            reach.settings.replace(settings.clone()).as_ref() != Some(&settings)
        });
        Ok(true)
    }
}
