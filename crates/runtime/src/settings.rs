//! A node's side of the settings that the ledger owns.
//!
//! Whatever deletes records reads them from the checkpoint store just before. A replica takes the
//! others when it starts, and is started again if those change.

use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, Result, patiently};
use ledgerline_config::identity::Configuration;
use ledgerline_config::{LedgerSettings, SettingChange, SettingsRecord};
use ledgerline_support::Alert;
use tokio::time::sleep;

use crate::gateway::Gateway;

const POLL: Duration = Duration::from_secs(2);
/// Running nodes see a change within a poll and a survey of the checkpoint store.
const NOTICE: Duration = Duration::from_secs(8);

/// One node's watch over the settings, in one configuration.
pub(crate) struct SettingsWatch<'a> {
    pub name: &'a str,
    /// What the node's own file says.
    pub file: LedgerSettings,
    pub configuration: &'a Configuration,
    pub store: &'a CheckpointStore,
    pub gateway: &'a Gateway,
}

impl SettingsWatch<'_> {
    /// Shows the ledger this node's file, and returns the record that its next replica goes by.
    pub async fn join(&self) -> anyhow::Result<SettingsRecord> {
        let before = patiently(|| self.store.settings()).await?;
        let record = patiently(|| self.look()).await?;
        self.report(&record);
        let Some(before) = before.map(|record| record.current) else { return Ok(record) };
        for change in before.changes_to(&record.current) {
            tracing::info!("for the whole ledger, {change}");
        }
        // This node must not promise clients a window that its peers do not keep yet.
        if record.current.idempotency_window_s > before.idempotency_window_s
            && self.configuration.members.len() > 1
        {
            sleep(NOTICE).await;
        }
        Ok(record)
    }

    /// The record for a replica that events wait for. The node shows its file only once that runs.
    pub async fn at_a_switch(
        &self,
        at_hand: Option<SettingsRecord>,
    ) -> anyhow::Result<SettingsRecord> {
        let found = match at_hand {
            Some(record) => Some(record),
            None => patiently(|| self.store.settings()).await?,
        };
        match found.filter(|record| !record.is_provisional) {
            Some(record) => {
                self.report(&record);
                Ok(record)
            }
            None => self.join().await,
        }
    }

    /// Returns once a replica that was started by this record must be started again.
    pub async fn until_outdated(&self, started_by: &SettingsRecord, mut has_joined: bool) {
        let mut poller = self.store.poller();
        let mut wait = if has_joined { POLL } else { Duration::ZERO };
        loop {
            poller.next(std::mem::replace(&mut wait, POLL)).await;
            let look = async {
                match self.store.settings().await? {
                    Some(record) if has_joined && !record.is_provisional => Ok(record),
                    // A record that was lost needs every node's file again.
                    _ => self.look().await,
                }
            };
            match look.await.inspect(|_| has_joined = true) {
                Ok(record) if held_by_replica(&record) != held_by_replica(started_by) => {
                    return tracing::info!("the ledger's settings have changed");
                }
                Ok(record) => self.report(&record),
                Err(error) => {
                    tracing::debug!(%error, "cannot look for new settings");
                    poller.repeat();
                }
            }
        }
    }

    async fn look(&self) -> Result<SettingsRecord> {
        self.store.update_settings(|found| self.noted(found)).await
    }

    fn noted(&self, found: Option<SettingsRecord>) -> SettingsRecord {
        // A command may have lengthened a limit since this node read its file.
        let last_seen =
            || self.gateway.settings.lock().clone().unwrap_or_else(|| self.file.clone());
        let mut record = found.unwrap_or_else(|| SettingsRecord::provisional(last_seen()));
        let members = Vec::from_iter(self.configuration.members.iter().map(|node| &*node.name));
        record.note_file(self.name, &self.file, &members);
        record
    }

    fn report(&self, record: &SettingsRecord) {
        *self.gateway.settings.lock() = Some(record.current.clone());
        let describe =
            |SettingChange { name, from, to, .. }| format!("`{name}` is {from}, and not {to}");
        let changes =
            Vec::from_iter(record.current.changes_to(&self.file).into_iter().map(describe));
        let alert = (!changes.is_empty()).then(|| Alert {
            kind: "settings_differ".into(),
            subject: self.name.into(),
            message: format!(
                "{} follows the ledger's settings in place of its file's: {}. Restart it with the \
                 current file, or if its own is right, run `settings apply` with that",
                self.name,
                changes.join("; ")
            ),
        });
        let earlier = std::mem::replace(&mut *self.gateway.settings_alert.lock(), alert.clone());
        if let Some(alert) = alert.filter(|alert| earlier.as_ref() != Some(alert)) {
            tracing::warn!("{}", alert.message);
        }
    }
}

/// Asks the checkpoint store whether the registry that a replica started with is still the ledger's.
pub(crate) struct RegistryCheck {
    store: CheckpointStore,
    started_by: LedgerSettings,
}

impl RegistryCheck {
    /// `None` if the node's `file` names that registry, as other nodes' restarts cannot change it then.
    pub fn of(
        record: &SettingsRecord,
        file: &LedgerSettings,
        store: &CheckpointStore,
    ) -> Option<Self> {
        let started_by = record.for_replicas();
        (started_by.schema_registry != file.schema_registry)
            .then(|| RegistryCheck { store: store.clone(), started_by })
    }

    /// Fails unless it still is. A replica is replaced only some seconds after a change.
    pub async fn confirm(&self) -> anyhow::Result<()> {
        let current = self.store.settings().await?.map(|record| record.for_replicas());
        anyhow::ensure!(
            current.is_some_and(|now| now.schema_registry == self.started_by.schema_registry),
            "the ledger's [schema_registry] has just changed"
        );
        Ok(())
    }
}

/// All but the settings that are read afresh for each deletion, and those of the Kafka port.
fn held_by_replica(record: &SettingsRecord) -> (LedgerSettings, bool) {
    let (retention_seconds, retention_mib, trim_sources_after_seconds) = Default::default();
    let mut current = record.for_replicas();
    current.allow_repeated_events.clear();
    let held =
        LedgerSettings { retention_seconds, retention_mib, trim_sources_after_seconds, ..current };
    (held, record.is_registry_disputed())
}
