//! The record of the settings that the ledger owns.
//!
//! Each change takes the next revision by a conditional create, so no writer undoes another's. The one
//! before is then emptied, since it may keep less. So if the newest is lost, there is no record.

use ledgerline_config::{Config, LedgerSettings, SettingChange, SettingsRecord};

use super::{CONFIGURATIONS, CheckpointStore, Result, document};

pub(super) const SUFFIX: &str = ".settings.json";

fn path(revision: u64) -> String {
    format!("{CONFIGURATIONS}/{revision:010}{SUFFIX}")
}

impl CheckpointStore {
    /// The ledger's settings. One of an earlier release has none until a node has started.
    pub async fn settings(&self) -> Result<Option<SettingsRecord>> {
        Ok(self.newest_settings().await?.1)
    }

    /// Records the settings of a ledger that is being created here, and whose nodes will have `file`.
    pub async fn begin_settings(&self, settings: LedgerSettings, file: &Config) -> Result<()> {
        // A rival creator may have finished, and its ledger keeps its own.
        if self.identity().await?.is_some() {
            return Ok(());
        }
        for SettingChange { name, from, to, .. } in file.ledger_settings().changes_to(&settings) {
            tracing::info!("the new ledger inherits `{name}`, which is {to} and not {from}");
        }
        self.update_settings(|_| SettingsRecord::first(settings.clone(), file)).await.map(drop)
    }

    /// Replaces the record by what `change` makes of it, and returns that. It writes only if the two
    /// differ, and calls `change` again if somebody else was faster.
    pub async fn update_settings(
        &self,
        change: impl Fn(Option<SettingsRecord>) -> SettingsRecord,
    ) -> Result<SettingsRecord> {
        let (mut free, mut found) = self.newest_settings().await?;
        loop {
            let wanted = change(found.clone());
            if found.as_ref() == Some(&wanted) {
                return Ok(wanted);
            }
            let (path, bytes) = (path(free), document::encode(&wanted));
            let stored = self.objects.create(&path, bytes.clone()).await?;
            if stored == bytes {
                if let Some(superseded) = free.checked_sub(1).map(self::path) {
                    self.objects
                        .put(&superseded, document::encode(&None::<SettingsRecord>))
                        .await?;
                }
                return Ok(wanted);
            }
            (free, found) = (free + 1, self.objects.decode(&path, &stored).ok());
        }
    }

    /// The first free revision, and the one before it.
    async fn newest_settings(&self) -> Result<(u64, Option<SettingsRecord>)> {
        let listed = self.objects.list(CONFIGURATIONS).await?;
        let revisions = listed.iter().filter_map(|object| {
            let revision = object.stem().parse::<u32>().ok()?.into();
            (object.path == path(revision)).then_some(revision)
        });
        let Some(mut newest) = revisions.max() else { return Ok((0, None)) };
        let mut found = self.objects.find_whole::<Option<SettingsRecord>>(&path(newest)).await?;
        // It may have been superseded since the listing.
        while found == Some(None)
            && let Some(later) = self.objects.find_whole(&path(newest + 1)).await?
        {
            (newest, found) = (newest + 1, Some(later));
        }
        Ok((newest + 1, found.flatten()))
    }
}
