//! The ledger's settings in its backup, so that a restored ledger keeps all that the original would have.
//!
//! They are in a document of their own, and again in each note of the backup's reach. A fence holds the
//! last such note, so a takeover cannot lack them. The points could not take that part, as the settings of
//! an idle ledger change without a checkpoint.

use anyhow::{Result, ensure};
use ledgerline_checkpoints::Files;
use ledgerline_config::LedgerSettings;

use crate::{Backup, Damage};

pub(crate) const SETTINGS: &str = "settings.json";

impl Backup {
    /// The ledger's latest settings, unless the backup has never had any. It fails if they are lost.
    pub async fn settings(&self) -> Result<Option<LedgerSettings>> {
        let found = self.surviving_settings().await?;
        ensure!(
            found.is_some() || !self.has_had_settings().await?,
            "the backup has lost its ledger's settings, {}, so a restored ledger might delete records \
             that the original kept. Put that file back, or run `backup follow` while the original \
             runs. Otherwise write the original's retention and idempotency window into a \
             configuration file, and run `backup replace-settings` with it",
            self.files.locate(SETTINGS)
        );
        Ok(found)
    }

    /// Gives settings to a backup that lacks them.
    pub async fn replace_settings(&self, settings: &LedgerSettings) -> Result<()> {
        ensure!(
            self.surviving_settings().await?.is_none(),
            "{} has its ledger's settings, and they stay. Restore it, and change them with `settings \
             apply`",
            self.url()
        );
        Ok(self.files.put(SETTINGS, Files::encode(settings)).await?)
    }

    pub(crate) async fn surviving_settings(&self) -> Result<Option<LedgerSettings>> {
        if let Some(settings) = self.find_whole(SETTINGS).await? {
            return Ok(Some(settings));
        }
        let Some(newest) = self.points().await?.pop() else { return Ok(None) };
        match self.end_of(newest.stretch).await {
            Err(error) if error.is::<Damage>() => Ok(None),
            end => Ok(end?.0.settings),
        }
    }

    async fn has_had_settings(&self) -> Result<bool> {
        Ok(self.newest_whole_point().await?.is_some_and(|point| point.has_settings))
    }
}
