//! Bringing a backup to one moment.
//!
//! It is the usual recovery: restore a checkpoint, and replay the order log. The replicas have the
//! layout and the version of their epochs, and run in this process. Their checkpoint store is a
//! temporary folder, through which the backup's files show. They write to nothing else.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_api::Application;
use ledgerline_backup::{Backup, Damage, Moment, Point, Route, of_backup, shown};
use ledgerline_checkpoints::topics::Holes;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, DataFile, Manifest};
use ledgerline_config::identity::Identity;
use ledgerline_config::{Config, Tuning};
use ledgerline_engine::Stop;
use ledgerline_protocol::Epoch;
use serde_json::json;
use tempfile::TempDir;

use super::BackedUp;
use super::copying::{Leniency, LostSegment, copy_with_linked};
use crate::log::cluster::Replay;
use crate::replay::{lock, move_here, run_replicas, temporary_folder, until_saved};

/// One moment of a backup, on its way to being a checkpoint.
pub struct Restore {
    pub(super) application: Arc<Application>,
    pub(super) backup: Backup,
    pub(super) route: Route,
    takes_over: bool,
    scratch: Scratch,
    /// How many points to go back by if this one is damaged too.
    step: usize,
}

struct Scratch {
    store: CheckpointStore,
    /// The point that it began with, and that point's files.
    manifest: Manifest,
    files: Vec<DataFile>,
    _folder: (File, TempDir),
}

impl Restore {
    /// Finds the moment, and refuses a binary that could not replay up to it. That is quick.
    pub async fn find(
        application: &Arc<Application>,
        backup: Backup,
        moment: Moment,
    ) -> Result<Self> {
        application.check_overflow()?;
        backup.sql().map_or(Ok(()), |sql| sql.check(application))?;
        ensure!(
            backup.application() == application.name(),
            "{} is the backup of a ledger of the application `{}`, but this binary holds `{}`; run \
             that application's binary, or name another backup",
            backup.url(),
            backup.application(),
            application.name()
        );
        let (mut route, mut step) = (backup.route_to(moment).await?, 1);
        let scratch = Scratch::nearest(application, &backup, (&mut route, &mut step)).await?;
        let takes_over = backup.fence().is_some() && matches!(moment, Moment::Latest);
        Ok(Restore { application: application.clone(), backup, route, takes_over, scratch, step })
    }

    /// Whether a ledger that is made of it replaces the original. Any other is only a copy.
    pub fn takes_over(&self) -> bool {
        self.takes_over
    }

    /// The moment's epoch.
    pub fn epoch(&self) -> Epoch {
        self.route.epoch
    }

    /// Whether its nearest checkpoint is of an earlier configuration than the moment.
    pub fn replays_a_switch(&self) -> bool {
        self.scratch.manifest.configuration != self.route.configuration
    }

    /// The moment and the backup, for people.
    pub fn describe(&self) -> String {
        let (epoch, time) = (self.route.epoch, shown(self.route.time_ms));
        format!("{} as of epoch {epoch}, at {time}", self.backup.url())
    }

    /// What the ledger was after that epoch.
    pub async fn identity(&self) -> Result<Identity> {
        Ok(self.scratch.store.identity_in(self.route.configuration).await?)
    }

    /// After [`Restore::replay`], its newest checkpoint is the moment. It ends with this.
    pub fn store(&self) -> &CheckpointStore {
        &self.scratch.store
    }

    /// Replays the order log up to the moment, and checks each receipt.
    pub async fn replay(&mut self, tuning: &Tuning) -> Result<()> {
        while let Err(error) = self.replay_from_point(tuning).await {
            self.fall_back(error).await?;
        }
        Ok(())
    }

    /// As [`Self::replay`]. Meanwhile it copies to the `target` of a new ledger those files that are known
    /// already, and returns the holes among them.
    pub(super) async fn replay_into(
        &mut self,
        tuning: &Tuning,
        target: &CheckpointStore,
        accepts_holes: bool,
    ) -> Result<Holes> {
        let (nearest, first_step) = (self.route.clone(), self.step);
        let leniency = Leniency { accepts_holes, lost_up_to: nearest.oldest_point() };
        match self.replay_and_copy(tuning, target, leniency).await {
            Err(error) if self.step != first_step => {
                // No earlier checkpoint was of use, so a segment that the nearest one lacks is lost.
                (self.route, self.step) = (nearest, first_step);
                let place = (&mut self.route, &mut self.step);
                self.scratch = Scratch::nearest(&self.application, &self.backup, place).await?;
                tracing::warn!("no earlier checkpoint can be restored: {error:#}");
                self.replay_and_copy_once(tuning, target, Leniency::as_last_resort(accepts_holes))
                    .await
                    .map_err(|last| if last.is::<LostSegment>() { last } else { error })
            }
            reached => reached,
        }
    }

    async fn replay_and_copy(
        &mut self,
        tuning: &Tuning,
        target: &CheckpointStore,
        leniency: Leniency,
    ) -> Result<Holes> {
        loop {
            match self.replay_and_copy_once(tuning, target, leniency).await {
                Ok(holes) => return Ok(holes),
                Err(error) => self.fall_back(error).await?,
            }
        }
    }

    async fn replay_and_copy_once(
        &self,
        tuning: &Tuning,
        target: &CheckpointStore,
        leniency: Leniency,
    ) -> Result<Holes> {
        let Scratch { store, manifest, files, .. } = &self.scratch;
        let linked = self.backup.linked_segments(manifest);
        let copied = copy_with_linked(files, linked, (store, target), leniency);
        // The replicas must end in order, so the first failure does not cut the other short.
        let (replayed, holes) = tokio::join!(self.replay_from_point(tuning), copied);
        holes.and_then(|holes| replayed.map(|()| holes))
    }

    /// Takes an error in reading the [store](Self::store). If that is a damaged file, the next
    /// [`Restore::replay`] starts from an earlier checkpoint. Any other error is returned.
    pub async fn fall_back(&mut self, error: anyhow::Error) -> Result<()> {
        if !error.downcast_ref().is_some_and(CheckpointStoreError::is_damage) {
            return Err(error);
        }
        let mut place = (&mut self.route, &mut self.step);
        go_back(&mut place, of_backup(error))?;
        self.scratch = Scratch::nearest(&self.application, &self.backup, place).await?;
        Ok(())
    }

    async fn replay_from_point(&self, tuning: &Tuning) -> Result<()> {
        let (store, last, epochs) = (self.store(), self.epoch(), BackedUp::new(self.route.clone()));
        let backup = Some((store.clone(), epochs.clone()));
        let replay = Replay { ends_after: Some(last), backup, ..Replay::default() };
        // Each configuration has other replicas.
        while let from = store.newest_manifest().await?.epoch()
            && from < last
        {
            tracing::info!("replaying epochs {} to {last} of the backup", from.next());
            let (identity, folder) = (store.current_identity().await?, temporary_folder()?);
            let (mut config, _lock) = (stand_in(&identity, store, tuning)?, lock(folder.path())?);
            move_here(&mut config, &identity, folder.path())?;
            let goal = async |_: &[_]| until_saved(store, last).await;
            let ran = run_replicas(&self.application, (&config, store), (&identity, &replay), goal);
            Box::pin(ran).await.map_err(|error| explain(error, &epochs))?;
        }
        let unchecked = std::mem::take(&mut epochs.notes.lock().unchecked);
        if let Some(first) = unchecked.first() {
            let count = unchecked.len();
            tracing::warn!(
                "the backup has no receipts to check {count} epochs by, the first being {first}"
            );
        }
        Ok(())
    }
}

impl Scratch {
    /// From the nearest point whose documents are whole.
    async fn nearest(
        application: &Arc<Application>,
        backup: &Backup,
        mut place: (&mut Route, &mut usize),
    ) -> Result<Scratch> {
        let Point { contents, documents, files } = loop {
            match backup.start_of(place.0).await {
                Err(error) if error.is::<Damage>() => go_back(&mut place, error)?,
                point => break point?,
            }
        };
        let (folder, route) = (temporary_folder()?, place.0);
        let locked = lock(folder.path())?;
        let (point, underlay) = ((&contents, documents), (&files[..], backup.files()));
        let store = CheckpointStore::unfold(folder.path(), point, underlay).await?;
        store.forgo_indexes(route.configuration).await?;
        let mut identity = store.identity_in(contents.manifest.configuration).await?;
        loop {
            let refusal = || format!("cannot restore epoch {} of {}", route.epoch, backup.url());
            identity.version_in(application).with_context(refusal)?;
            let number = identity.configuration.number;
            match store.successor_of(number).await?.filter(|_| number < route.configuration) {
                Some(next) => identity = next.identity,
                None => break,
            }
        }
        Ok(Scratch { store, manifest: contents.manifest, files, _folder: (locked, folder) })
    }
}

/// An earlier point may share the damaged file, so each step is twice the one before.
fn go_back((route, step): &mut (&mut Route, &mut usize), damage: anyhow::Error) -> Result<()> {
    if !route.go_back(**step) {
        return Err(damage.context("the backup is damaged, and `backup verify` names all that is"));
    }
    tracing::warn!("replaying from an earlier checkpoint: {damage}");
    **step *= 2;
    Ok(())
}

/// The configuration file of the replicas. It says only whether the ledger had Kafka and log servers,
/// and has no address of either.
fn stand_in(identity: &Identity, store: &CheckpointStore, tuning: &Tuning) -> Result<Config> {
    let log_server = json!({"name": "backup", "dir": "", "address": "", "http": ""});
    let config = serde_json::from_value(json!({
        "checkpoints": {"url": store.url()},
        "kafka": identity.kafka.as_ref().map(|_| json!({"brokers": []})),
        "log_servers": Vec::from_iter(identity.is_cluster().then_some(log_server)),
        "order_log": {"lanes": identity.layout.lanes},
        "topics": {"retention_seconds": u32::MAX},
        "nodes": [],
    }))?;
    Ok(identity.configure(&Config { tuning: tuning.clone(), ..config }))
}

fn explain(error: anyhow::Error, epochs: &BackedUp) -> anyhow::Error {
    let Some(Stop::Changed(how) | Stop::Disagrees(how) | Stop::Diverged(how)) =
        error.downcast_ref()
    else {
        return error;
    };
    let builds = Vec::from_iter(epochs.notes.lock().builds.iter().map(ToString::to_string));
    anyhow!(
        "nothing is restored, as in this replay {}. These epochs were run by build {}, so restore \
         with that executable, or name another moment. If this is that executable, the application \
         is not deterministic or the ledger answered wrongly, and no build can replay that epoch. \
         `--epoch` then restores any moment before it, or from the backup's next checkpoint on",
        how.replace("this same build", "the ledger"),
        builds.join(" and build ")
    )
}
