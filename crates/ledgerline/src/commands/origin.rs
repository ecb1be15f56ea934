//! The flags by which `init` and `local up` name what a new ledger starts from.

use std::path::{Path, PathBuf};
use std::process;
use std::sync::Arc;

use anyhow::{Result, ensure};
use ledgerline_config::{CheckpointsConfig, Config};
use ledgerline_protocol::Epoch;
use ledgerline_runtime::creation::{Provenance, StartingPoint, open_store};

use super::from_backup::FromBackup;
use crate::Application;
use crate::snapshot::{self, MAY_LACK_EVENTS};

#[derive(Debug, clap::Args)]
pub struct OriginFlags {
    /// A folder with the starting tables, as CSV or Parquet. An export continues its ledger, from the
    /// checkpoint store that it names. Only a new ledger reads it.
    #[arg(long, value_name = "TABLES")]
    from: Option<PathBuf>,
    /// Loads only the tables of an export or a store, without idempotency keys, records, groups or
    /// settings. A retry of a request to the old ledger runs again.
    #[arg(long)]
    tables_only: bool,
    /// Continues a ledger that has not ended, or a backup that is not fenced, though the original may
    /// have acknowledged later events. Nothing stops that original.
    #[arg(long)]
    accept_missing_events: bool,
    /// Replaces a ledger, though unread or unpublished records of its topics stay behind.
    #[arg(long)]
    accept_missing_results: bool,
    #[command(flatten)]
    stores: FromStores,
}

/// Another ledger's store or backup, if the command line names one.
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("origin").args(["from", "from_store", "from_backup"]))]
#[command(group = clap::ArgGroup::new("whole").args(["tables_only", "from_backup"]))]
pub struct FromStores {
    /// Continues another ledger, named by its configuration file, or by the URL or folder of its
    /// checkpoint store. --epoch may name a checkpoint that `checkpoints` lists.
    #[arg(long, value_name = "STORE")]
    from_store: Option<String>,
    #[command(flatten)]
    backup: FromBackup,
}

impl FromStores {
    /// What they name, or else the `folder`. A bucket is reached as `usual` is.
    pub(super) fn or_folder(
        &self,
        folder: Option<&Path>,
        usual: Option<&CheckpointsConfig>,
    ) -> Result<StartingPoint> {
        if let Some(named) = &self.from_store {
            return Ok(StartingPoint::Store(named.clone(), self.backup.epoch.map(Epoch)));
        }
        Ok(match self.backup.resolve(usual)? {
            Some((location, moment)) => StartingPoint::Backup(location.into(), moment),
            None => {
                folder.map_or(StartingPoint::Nothing, |path| StartingPoint::Folder(path.into()))
            }
        })
    }
}

impl OriginFlags {
    /// What they say. A bucket is reached as `usual` is.
    pub(super) fn resolve(&self, usual: Option<&CheckpointsConfig>) -> Result<Provenance> {
        Ok(Provenance {
            from: self.stores.or_folder(self.from.as_deref(), usual)?,
            is_tables_only: self.tables_only,
            accepts_missing_events: self.accept_missing_events,
            accepts_missing_results: self.accept_missing_results,
        })
    }

    /// Gives another command the same arguments.
    pub(super) fn pass_to(&self, command: &mut process::Command) {
        if let Some(tables) = &self.from {
            command.arg("--from").arg(tables);
        }
        command.args(self.stores.from_store.iter().map(|named| format!("--from-store={named}")));
        self.stores.backup.pass_to(command);
        command.args(self.tables_only.then_some("--tables-only"));
        command.args(self.accept_missing_events.then_some("--accept-missing-events"));
        command.args(self.accept_missing_results.then_some("--accept-missing-results"));
    }
}

/// Brings the store of a ledger that has not ended up to date, as `snapshot export` does, before a new
/// ledger starts from it.
pub(super) async fn refresh_old_store(
    application: &Arc<Application>,
    provenance: &Provenance,
    usual: &CheckpointsConfig,
) -> Result<()> {
    let StartingPoint::Store(named, epoch) = &provenance.from else { return Ok(()) };
    let old = open_store(named, usual)?.for_a_long_command();
    let can_update = Path::new(named).is_file() && epoch.is_none();
    let update = async || {
        let config = Config::load(Path::new(named))?;
        snapshot::open_up_to_date(application, &config, false).await
    };
    if provenance.accepts_missing_events {
        // An embedded ledger's order log is at hand, unless it is lost.
        if can_update
            && !old.identity_in(0).await?.is_cluster()
            && let Err(error) = update().await
        {
            tracing::warn!("taking the old ledger's last checkpoint as it is: {error:#}");
        }
        if can_update
            && !provenance.is_tables_only
            && let Ok(config) = Config::load(Path::new(named))
            && !old.current_identity().await?.configuration.has_ended
        {
            snapshot::note_published(application, &config, &old).await;
        }
    } else if provenance.is_tables_only
        && snapshot::has_run(&old).await?
        && !old.is_final(epoch.unwrap_or(old.newest_manifest().await?.epoch())).await?
    {
        ensure!(
            can_update,
            "name the old ledger's configuration file and no --epoch, and the copy will hold every \
             event. {MAY_LACK_EVENTS}"
        );
        update().await?;
    }
    Ok(())
}
