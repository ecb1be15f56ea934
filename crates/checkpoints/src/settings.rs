//! The record of the settings that the ledger owns.
//!
//! Each change takes the next revision by a conditional create, so no writer undoes another's. The one
//! before then becomes a copy of it, and the earlier copy is emptied, since it may keep less. So the
//! record outlasts the loss of one file, and after that of two there is none.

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

    /// Records the settings and log servers of a ledger that is being created here, and whose nodes will
    /// have `file`.
    pub async fn begin_settings(&self, settings: LedgerSettings, file: &Config) -> Result<()> {
        // A rival creator may have finished, and its ledger keeps its own.
        if self.identity().await?.is_some() {
            return Ok(());
        }
        self.plan_log_servers(file).await?;
        for SettingChange { name, from, to, .. } in file.ledger_settings().changes_to(&settings) {
            tracing::info!("the new ledger inherits `{name}`, which is {to} and not {from}");
        }
        self.update_settings(|_| SettingsRecord::first(settings.clone(), file)).await.map(drop)
    }

    /// Replaces the record by what `change` makes of it, and returns that. It writes only if the two
    /// differ or the copy is lost, and calls `change` again if somebody else was faster.
    pub async fn update_settings(
        &self,
        change: impl Fn(Option<SettingsRecord>) -> SettingsRecord,
    ) -> Result<SettingsRecord> {
        let (mut free, mut found) = self.newest_settings().await?;
        let mut lacks_copy = match free.checked_sub(2) {
            Some(copy) => self.objects.find_whole(&path(copy)).await?.as_ref() != Some(&found),
            None => true,
        };
        loop {
            let wanted = change(found.clone());
            if found.as_ref() == Some(&wanted) && !lacks_copy {
                return Ok(wanted);
            }
            let bytes = document::encode(&wanted);
            let stored = self.objects.create(&path(free), bytes.clone()).await?;
            if stored == bytes {
                self.objects.put(&path(free - 1), bytes).await?;
                if let Some(earlier) = free.checked_sub(2).map(path) {
                    self.objects.put(&earlier, document::encode(&None::<SettingsRecord>)).await?;
                }
                return Ok(wanted);
            }
            found = self.objects.decode(&path(free), &stored).ok();
            (free, lacks_copy) = (free + 1, false);
        }
    }

    /// The first free revision, and the one before it. Revision 0 is for the first one's copy.
    async fn newest_settings(&self) -> Result<(u64, Option<SettingsRecord>)> {
        let listed = self.objects.list(CONFIGURATIONS).await?;
        let revisions = listed.iter().filter_map(|object| {
            let revision = object.stem().parse::<u32>().ok()?.into();
            (object.path == path(revision)).then_some(revision)
        });
        let Some(mut newest) = revisions.max() else { return Ok((1, None)) };
        let mut found = self.objects.find_whole::<Option<SettingsRecord>>(&path(newest)).await?;
        // It may have been superseded since the listing.
        while found == Some(None)
            && let Some(later) = self.objects.find_whole(&path(newest + 1)).await?
        {
            (newest, found) = (newest + 1, Some(later));
        }
        if let (None, Some(copy)) = (&found, newest.checked_sub(1)) {
            found = self.objects.find_whole(&path(copy)).await?;
        }
        Ok((newest + 1, found.flatten()))
    }
}
