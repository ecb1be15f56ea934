//! The two places where a new ledger finds a checkpoint to continue: a backup, and another ledger's store.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_backup::{Backup, Heir, Report};
use ledgerline_checkpoints::topics::Holes;
use ledgerline_checkpoints::{
    CheckpointStore, Contents, Evidence, Hold, KnownIndexes, Manifest, Publication,
};
use ledgerline_config::identity::Identity;
use ledgerline_config::{CheckpointsConfig, LedgerSettings, Tuning};
use ledgerline_protocol::{Claim, Epoch};
use ledgerline_tables::{checkpoint_to_copy, topics_in_use};
use tokio::task::spawn_blocking;

use super::Restore;
use super::copying::{Leniency, copy_with_linked};

/// The checkpoint that a new ledger continues.
pub enum Predecessor {
    /// One that a replay of a backup makes.
    Backup(Box<Restore>),
    /// One that is in its ledger's own store.
    Store(Box<StoredCheckpoint>),
}

/// A checkpoint in the store of another ledger, which may have ended, be lost, or still run.
pub struct StoredCheckpoint {
    application: Arc<Application>,
    location: CheckpointsConfig,
    pub(crate) store: CheckpointStore,
    pub(crate) manifest: Manifest,
    /// Whether its ledger has ended there.
    pub(crate) is_final: bool,
    contents: Contents,
    _hold: Hold,
}

impl StoredCheckpoint {
    /// The checkpoint of this `epoch`, or else the newest.
    pub(crate) async fn find(
        application: &Arc<Application>,
        location: CheckpointsConfig,
        epoch: Option<Epoch>,
    ) -> Result<StoredCheckpoint> {
        application.check_overflow()?;
        let store = CheckpointStore::open(&location)?.for_a_long_command();
        let source = store.clone();
        let manifest = spawn_blocking(move || checkpoint_to_copy(&source, epoch)).await??;
        let is_final = store.is_final(manifest.epoch()).await?;
        let (contents, _hold) =
            store.contents(manifest.clone(), false, &mut KnownIndexes::default()).await?;
        let application = application.clone();
        Ok(StoredCheckpoint { application, location, store, manifest, is_final, contents, _hold })
    }

    /// Copies its files to the `target`, and returns the holes among them.
    async fn copy_to(&self, target: &CheckpointStore, accepts_holes: bool) -> Result<Holes> {
        let (store, manifest) = (&self.store, &self.manifest);
        let mut files = self.contents.files(&store.files())?;
        files.extend(store.segments_of(manifest.segment_epochs()).await?);
        let linked = async { Ok(store.linked_segments(manifest, &mut Default::default()).await?) };
        let leniency = Leniency::as_last_resort(accepts_holes);
        copy_with_linked(&files, linked, (store, target), leniency).await
    }

    /// Its ledger's backups. A takeover from one sees nothing of this store, so each must name the heir.
    async fn backups(&self) -> Result<Vec<Backup>> {
        let mut backups = Vec::new();
        for report in Report::all(&self.store).await? {
            let open = async {
                let location = report.location(&self.location).context("its server is unknown")?;
                let backup = Backup::open(&location).await?;
                let is_there = report.token.is_none_or(|token| backup.token() == Some(token));
                ensure!(is_there, "that location holds another backup");
                Ok(backup)
            };
            backups.push(open.await.with_context(|| {
                format!(
                    "cannot see whether a ledger has taken over from the backup {}. Take over from \
                     that backup instead, as docs/how-to/failover.md says. If it is gone for good, \
                     delete {}, and repeat this command",
                    report.url,
                    self.store.files().locate_both(&report.path)
                )
            })?);
        }
        Ok(backups)
    }
}

impl Predecessor {
    /// Whether a ledger that is made of it replaces the original. Any other is only a copy.
    pub fn takes_over(&self) -> bool {
        match self {
            Predecessor::Backup(restore) => restore.takes_over(),
            Predecessor::Store(stored) => stored.is_final,
        }
    }

    /// Where and which it is, for people.
    pub fn describe(&self) -> String {
        match self {
            Predecessor::Backup(restore) => restore.describe(),
            Predecessor::Store(stored) => {
                format!("{} as of epoch {}", stored.store.url(), stored.manifest.epoch())
            }
        }
    }

    /// What the ledger was after that checkpoint.
    pub async fn identity(&self) -> Result<Identity> {
        match self {
            Predecessor::Backup(restore) => restore.identity().await,
            Predecessor::Store(stored) => {
                Ok(stored.store.identity_in(stored.manifest.configuration).await?)
            }
        }
    }

    /// Makes the checkpoint if need be, and copies to the `target` those files that are known already.
    /// It records there the segments that are lost, and refuses them unless it `accepts_holes`.
    pub async fn reach(
        &mut self,
        tuning: &Tuning,
        target: &CheckpointStore,
        accepts_holes: bool,
    ) -> Result<()> {
        let holes = match self {
            Predecessor::Backup(restore) => {
                restore.replay_into(tuning, target, accepts_holes).await
            }
            Predecessor::Store(stored) => stored.copy_to(target, accepts_holes).await,
        }?;
        for path in &holes {
            tracing::warn!("the new ledger lacks {path}; move consumers past its records");
        }
        Ok(target.note_holes(&holes).await?)
    }

    /// The checkpoint, once it is [reached](Self::reach).
    pub async fn manifest(&self) -> Result<Manifest> {
        match self {
            Predecessor::Backup(restore) => Ok(restore.store().manifest(restore.epoch()).await?),
            Predecessor::Store(stored) => Ok(stored.manifest.clone()),
        }
    }

    /// Reserves the empty `target` for the new ledger, unless another ledger has taken over.
    pub async fn claim(&self, target: &CheckpointStore) -> Result<()> {
        match self {
            _ if !self.takes_over() => {}
            Predecessor::Backup(restore) => restore.backup.check_no_other_heir(target).await?,
            Predecessor::Store(stored) => {
                Heir::check_none_but(target, (stored.store.url(), &stored.store.files())).await?;
                for backup in stored.backups().await? {
                    Heir::check_none_but(target, (backup.url(), backup.files())).await?;
                }
            }
        }
        Ok(target.claim().await?)
    }

    /// Makes the ledger that is being created in `target` the only one that takes over.
    pub(super) async fn appoint_heir(&self, target: &CheckpointStore) -> Result<()> {
        match self {
            Predecessor::Backup(restore) => restore.backup.appoint_heir(target).await,
            Predecessor::Store(stored) => {
                // From now on no backup begins, so the list is whole.
                Heir::appoint(target, (stored.store.url(), &stored.store.files())).await?;
                for backup in stored.backups().await? {
                    Heir::appoint(target, (backup.url(), backup.files())).await?;
                }
                Ok(())
            }
        }
    }

    /// Whether the original will serve and publish nothing more, as it is fenced or has ended.
    pub(super) async fn is_original_gone(&self) -> Result<bool> {
        Ok(self.takes_over() || self.identity().await?.configuration.has_ended)
    }

    /// The original's topics in an outside Kafka, unless it is gone.
    pub(crate) async fn topics_in_use(&self) -> Result<Option<Vec<String>>> {
        Ok(topics_in_use(&self.identity().await?).filter(|_| !self.takes_over()))
    }

    /// What an outside Kafka was seen to hold, if anybody has looked.
    pub(super) async fn publication(&self) -> Result<Option<Publication>> {
        let (files, epoch) = match self {
            Predecessor::Backup(restore) => (restore.backup.files().clone(), restore.epoch()),
            Predecessor::Store(stored) => (stored.store.files(), stored.manifest.epoch()),
        };
        // Followers of earlier releases have copied empty epochs beyond a ledger's end.
        let noted = files.publication().await?.filter(|(noted, _)| *noted <= epoch);
        Ok(noted.map(|(_, publication)| publication))
    }

    /// The settings that the ledger owned, if they are known.
    pub(super) async fn settings(&self) -> Result<Option<LedgerSettings>> {
        match self {
            Predecessor::Backup(restore) => restore.backup.settings().await,
            Predecessor::Store(stored) => {
                Ok(stored.store.settings().await?.map(|record| record.current))
            }
        }
    }

    /// The ledger's samples, and the claim of the build that answered at that checkpoint.
    pub(super) async fn evidence(&self) -> Result<(Evidence, Claim)> {
        match self {
            // A replay's own checkpoint names the build that has replayed.
            Predecessor::Backup(restore) => restore.backup.evidence_at(&restore.route).await,
            Predecessor::Store(stored) => {
                Ok((stored.store.evidence().await?, stored.manifest.checkpoint.lanes[0].claim))
            }
        }
    }

    pub(super) fn application(&self) -> &Arc<Application> {
        match self {
            Predecessor::Backup(restore) => &restore.application,
            Predecessor::Store(stored) => &stored.application,
        }
    }

    /// The store that has the checkpoint.
    pub(super) fn store(&self) -> &CheckpointStore {
        match self {
            Predecessor::Backup(restore) => restore.store(),
            Predecessor::Store(stored) => &stored.store,
        }
    }
}
