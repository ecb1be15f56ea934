//! The two places where a new ledger finds a checkpoint to continue: a backup, and another ledger's store.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ledgerline_api::Application;
use ledgerline_backup::{Backup, Heir, Report};
use ledgerline_checkpoints::{CheckpointStore, Contents, Evidence, Hold, KnownIndexes, Manifest};
use ledgerline_config::identity::Identity;
use ledgerline_config::{CheckpointsConfig, LedgerSettings, Tuning};
use ledgerline_protocol::{Claim, Epoch};
use ledgerline_tables::checkpoint_to_copy;
use tokio::task::spawn_blocking;

use super::Restore;
use super::restore::copy;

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

    /// Refuses if the store has lost records of native topics. A listing alone would hide that.
    pub(super) async fn check_segments(&self) -> Result<()> {
        let listed = self.store.segments_of(self.manifest.segment_epochs()).await?;
        match self.store.check_segments(&self.manifest, &listed).await {
            Err(error) if error.is_damage() => Err(error).context(
                "the old store lacks records of its topics, and consumers would stop at them. No \
                 ledger was created. Put the file back, take over from a backup, or pass \
                 --accept-missing-results",
            ),
            checked => Ok(checked?),
        }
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
    pub async fn reach(&mut self, tuning: &Tuning, target: &CheckpointStore) -> Result<()> {
        match self {
            Predecessor::Backup(restore) => restore.replay(tuning, Some(target)).await,
            Predecessor::Store(stored) => {
                copy(stored.contents.files(&stored.store.files())?, &stored.store, target).await
            }
        }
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

    /// Whether the new ledger may trim the original's sources. A drill must not delete records that the
    /// heir may need. But a store is also continued when its order log is lost, and never ends.
    pub(crate) async fn leaves_its_sources(&self) -> Result<bool> {
        Ok(matches!(self, Predecessor::Store(_)) || self.is_original_gone().await?)
    }

    /// Whether the ledger ended there, and an outside Kafka then held all its results and outputs.
    pub(super) async fn was_all_published(&self) -> Result<bool> {
        match self {
            Predecessor::Backup(restore) => {
                restore.backup.was_all_published_at(restore.epoch()).await
            }
            Predecessor::Store(stored) => {
                Ok(stored.store.all_published().await? == Some(stored.manifest.epoch()))
            }
        }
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
