//! Which operation a command line names, and whether an existing ledger came of it.
//!
//! | it names | with no flag | `--accept-missing-events` | `--tables-only` |
//! | --- | --- | --- | --- |
//! | tables that no ledger made | load | load | load |
//! | an ended ledger's export or store, or a fenced backup | take over | take over | load |
//! | any other export, store or backup | refused | a copy of its checkpoint | load |
//!
//! A moment of a backup is always a copy, and needs no flag.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_api::Application;
use ledgerline_backup::{Backup, Moment};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::Epoch;
use ledgerline_tables::{Snapshot, source_positions};
use tokio::task::spawn_blocking;

use super::{BareTables, NewLedger};
use crate::backup::{Predecessor, Restore, StoredCheckpoint, check_restored};

const OR_LOAD: &str = "To load only the tables, without idempotency keys, records, groups or \
    settings, pass --tables-only";

/// What a new ledger starts from.
#[derive(Clone, Debug, Default)]
pub enum StartingPoint {
    /// Every table is empty.
    #[default]
    Nothing,
    /// Table files, which may be an export.
    Folder(PathBuf),
    /// A store as [`open_store`] takes it, and a checkpoint other than its newest.
    Store(String, Option<Epoch>),
    /// A moment of a backup.
    Backup(Box<CheckpointsConfig>, Moment),
}

impl StartingPoint {
    /// The folder or store that it names, for people.
    pub fn tables(&self) -> Option<String> {
        match self {
            StartingPoint::Folder(folder) => Some(folder.display().to_string()),
            StartingPoint::Store(named, _) => Some(named.clone()),
            StartingPoint::Nothing | StartingPoint::Backup(..) => None,
        }
    }
}

/// What a command line says about the past of a new ledger.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// What it names.
    pub from: StartingPoint,
    /// `--tables-only`.
    pub is_tables_only: bool,
    /// `--accept-missing-events`.
    pub accepts_missing_events: bool,
    /// `--accept-missing-results`.
    pub accepts_missing_results: bool,
}

/// The operation that a [`Provenance`] names.
pub enum CreationPlan {
    /// See [`load`](super::load).
    Load(BareTables),
    /// See [`Succession`](super::Succession).
    Succeed(Predecessor),
}

impl Provenance {
    /// Finds what it names, and refuses that if a flag is lacking. It writes nothing to the new store.
    pub async fn plan(&self, new: NewLedger<'_>) -> Result<CreationPlan> {
        let (application, own) = (new.application, &new.config.checkpoints);
        let stored = match &self.from {
            StartingPoint::Nothing => return Ok(CreationPlan::Load(BareTables::Folder(None))),
            StartingPoint::Backup(location, moment) => {
                return self.plan_restore(application, location, *moment).await;
            }
            StartingPoint::Folder(folder) => match Snapshot::of_folder(folder)? {
                Some(export) if !self.is_tables_only => {
                    checkpoint_of(application, (folder, export), own).await.with_context(|| {
                        format!(
                            "cannot continue the ledger that was exported to {}. If its checkpoint \
                             store is at hand, name that with --from-store. {OR_LOAD}",
                            folder.display()
                        )
                    })?
                }
                _ => return Ok(CreationPlan::Load(BareTables::Folder(Some(folder.clone())))),
            },
            StartingPoint::Store(named, epoch) if self.is_tables_only => {
                let store = open_store(named, own)?.for_a_long_command();
                return Ok(CreationPlan::Load(BareTables::Store(store.into(), *epoch)));
            }
            StartingPoint::Store(named, epoch) => {
                StoredCheckpoint::find(application, find_store(named, own)?, *epoch).await?
            }
        };
        ensure!(
            stored.is_final || self.accepts_missing_events,
            "the old ledger had not ended at epoch {}, so it may have acknowledged later events. To \
             replace it, end it with `snapshot export --final`, as docs/how-to/start-over.md says. \
             If its order log is lost, pass --accept-missing-events. {OR_LOAD}",
            stored.manifest.epoch()
        );
        Ok(CreationPlan::Succeed(Predecessor::Store(stored.into())))
    }

    async fn plan_restore(
        &self,
        application: &Arc<Application>,
        location: &CheckpointsConfig,
        moment: Moment,
    ) -> Result<CreationPlan> {
        let backup = Backup::open(location).await?;
        backup.check_not_half_fenced().await?;
        let restore = Restore::find(application, backup, moment).await?;
        ensure!(
            restore.takes_over()
                || self.accepts_missing_events
                || !matches!(moment, Moment::Latest),
            "{} is not fenced, so its ledger or another successor may answer too. To take over, \
             first run `backup fence`. To restore a copy, as for a drill, pass \
             --accept-missing-events, or name a moment with --epoch or --at",
            location.url
        );
        Ok(CreationPlan::Succeed(Predecessor::Backup(restore.into())))
    }

    /// Whether the new ledger may become another's only successor.
    pub fn may_take_over(&self) -> bool {
        match &self.from {
            _ if self.is_tables_only => false,
            StartingPoint::Nothing => false,
            StartingPoint::Folder(folder) => export_with_store(folder).is_some(),
            StartingPoint::Store(..) => true,
            StartingPoint::Backup(_, moment) => matches!(moment, Moment::Latest),
        }
    }

    /// A succession may be repeated, also once its export or old store is gone. This refuses a `target`
    /// that holds any other ledger, and returns the last epoch that it shares with its predecessor.
    /// It returns `None` if the command names no succession, as far as can still be told.
    pub async fn check_succeeded(
        &self,
        (own, target): (&CheckpointsConfig, &CheckpointStore),
        is_restart: bool,
    ) -> Result<Option<Epoch>> {
        let identity = target.identity_in(0).await?;
        let ancestry = identity.configuration.ancestry;
        let is_same = match &self.from {
            StartingPoint::Backup(location, moment) => {
                let ancestry = check_restored(target, (location, *moment), is_restart).await?;
                return Ok(Some(ancestry.epoch));
            }
            _ if self.is_tables_only => return Ok(None),
            StartingPoint::Nothing => return Ok(None),
            StartingPoint::Folder(folder) => match export_with_store(folder) {
                // The ledger may have put its own export there since.
                Some(Snapshot { origin: Some(old), epoch, .. }) if !old.is(identity.ledger) => {
                    ancestry.is_some_and(|past| old.is(past.parent) && past.epoch == epoch)
                }
                _ => return Ok(None),
            },
            StartingPoint::Store(named, epoch) => {
                let old = match ledger_in(named, own).await {
                    Err(_) if is_restart => None,
                    old => old?,
                };
                ancestry.is_some_and(|past| {
                    old.is_none_or(|old| old == past.parent)
                        && epoch.is_none_or(|epoch| epoch == past.epoch)
                })
            }
        };
        // The copy that a rehearsal has left must not pass for the ledger that takes over.
        let is_meant = |has_taken_over| has_taken_over == Some(true) || self.accepts_missing_events;
        let Some(past) = ancestry.filter(|past| is_same && is_meant(past.has_taken_over)) else {
            bail!(
                "{} holds a ledger already, which has not taken over from that one. Nothing was \
                 restored. Name an empty location, or to use that ledger, leave out --from and \
                 --from-store",
                target.url()
            )
        };
        // The command that made it may have been killed before it wrote the first manifest.
        target.newest_manifest().await?;
        Ok(Some(past.epoch))
    }
}

fn export_with_store(folder: &Path) -> Option<Snapshot> {
    let export = Snapshot::of_folder(folder).ok()??;
    (!export.origin.as_ref()?.store.is_empty()).then_some(export)
}

/// The checkpoint that an export was written from. It stands in for the export only if they are alike.
async fn checkpoint_of(
    application: &Arc<Application>,
    (folder, export): (&Path, Snapshot),
    own: &CheckpointsConfig,
) -> Result<StoredCheckpoint> {
    let origin = export.origin.clone().unwrap_or_default();
    let location = origin.find_store(folder, own).context(
        "the export names no checkpoint store, as it is of a backup or of an earlier release",
    )?;
    for CheckpointsConfig { url, .. } in location.locations() {
        ensure!(may_exist(url), "its checkpoint store {url} is not there");
    }
    let url = location.url.clone();
    let found = CheckpointStore::open(&location)?.identity().await?;
    ensure!(
        found.is_some_and(|found| origin.is(found.ledger)),
        "{url} no longer holds that ledger"
    );
    let stored = StoredCheckpoint::find(application, location, Some(export.epoch))
        .await
        .context("the ledger may have run on, as it had not ended")?;
    let identity = stored.store.identity_in(stored.manifest.configuration).await?;
    let version = identity.version_in(application)?;
    let sources = source_positions(version, &identity, &stored.manifest.checkpoint);
    ensure!(export.sources == sources, "the export's source offsets were edited");
    let folder = folder.to_owned();
    spawn_blocking(move || export.check_unedited(&folder)).await??;
    Ok(stored)
}

/// Opening a folder that is missing would create it.
fn may_exist(named: &str) -> bool {
    named.contains("://") || !matches!(Path::new(named).try_exists(), Ok(false))
}

async fn ledger_in(named: &str, usual: &CheckpointsConfig) -> Result<Option<u64>> {
    if !may_exist(named) {
        return Ok(None);
    }
    Ok(open_store(named, usual)?.identity().await?.map(|identity| identity.ledger))
}

fn find_store(named: &str, usual: &CheckpointsConfig) -> Result<CheckpointsConfig> {
    let path = Path::new(named);
    if path.is_file() {
        return CheckpointsConfig::load(path);
    }
    ensure!(named.contains("://") || path.is_dir(), "there is no file or folder {named}");
    Ok(CheckpointsConfig { url: named.into(), more: Vec::new(), ..usual.clone() })
}

/// Opens a checkpoint store that a command line names by its URL, its folder or a configuration file.
/// A bucket is reached as `usual` is.
pub fn open_store(named: &str, usual: &CheckpointsConfig) -> Result<CheckpointStore> {
    Ok(CheckpointStore::open(&find_store(named, usual)?)?)
}
