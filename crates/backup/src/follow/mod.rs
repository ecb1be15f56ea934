//! Keeping a backup current.
//!
//! A follower has no state but the backup. It finds the end of the newest stretch, and copies epochs
//! and checkpoints side by side. The ledger never waits for it. Of two followers, the one that loses
//! the name of a chunk stands by for as long as the other makes progress.

mod assembler;
mod checkpoints;
mod epochs;
mod fenced;
mod handovers;
pub(crate) mod keep;
mod mending;
mod own_store;
mod published;
mod resume;
pub(crate) mod samples;
mod settings;
mod standing;
mod totals;
mod written;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Files, Manifest};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::{Epoch, LaneId, Malformed};
use ledgerline_release::Release;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

pub use self::keep::Keep;
use self::own_store::OwnStore;
pub use self::totals::Totals;
use crate::chunk::Cursor;
use crate::fence::Absent;
use crate::points::documents_paths;
use crate::stretches::{Reach, reach_path};
use crate::{Access, Backup, LogSource, Report, SPARE_ROOT, now_ms};

const RETRY_AFTER: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_secs(1);
const LAG_SAMPLE_EVERY: Duration = Duration::from_millis(37);
/// A follower that stands by takes over once the other has noted nothing for one to two of these.
const TAKE_OVER_AFTER: Duration = Duration::from_millis(2500);
/// How long a follower that is asked to stop tries to copy what the ledger had by then.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
const PINNED_PATIENCE: Duration = Duration::from_secs(10);
const NO_POINT: &str = "its first checkpoint is still being copied";

/// What an operator chooses.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// For how long every moment stays restorable.
    pub keep: Keep,
    /// As [`Report::archive_seconds`].
    pub archive_for: Duration,
    /// As [`Report::archive_bytes`].
    pub archive_bytes: u64,
    /// Whether a lease was asked for or declined. No backup begins without that choice.
    pub has_chosen_on_lease: bool,
}

/// Keeps one backup current.
pub struct Follower {
    store: OwnStore,
    log: Arc<dyn LogSource>,
    backup: Backup,
    access: Access,
    settings: Settings,
    /// Whether the ledger publishes to an outside Kafka, which may lack any results that it keeps.
    publishes: bool,
    totals: Mutex<Totals>,
    has_reported: CancellationToken,
    has_settled_keep: AtomicBool,
    /// When the last look began that found no fence.
    unfenced_at: watch::Sender<Option<Instant>>,
    /// Told when the location does not show the backup, so that the last writes may have gone astray.
    found_absent: Notify,
    /// Why it does not follow the ledger's order log, if it refuses to.
    objection: Mutex<Option<String>>,
}

/// Why a follower stops adding to a stretch.
enum Ending {
    /// Another follower is at work.
    Overtaken,
    /// Its next epoch is not to be had, for this reason.
    Broken(Cause),
    /// It was asked to.
    Stopped,
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
enum Cause {
    #[error("the ledger dropped them before a follower had copied them")]
    Dropped,
    #[error("lane {0} of the ledger's order log had lost records that the backup holds")]
    OtherHistory(LaneId),
}

/// The stretch, and the epoch after which it is broken, with the reason.
type Break = ((u32, Epoch), Cause);

/// A follower's work on one stretch.
struct Session {
    follower: Arc<Follower>,
    stretch: u32,
    start: Cursor,
    /// What is durable in the backup.
    reach: watch::Sender<Reach>,
    /// The chunks that the location has [yet to show](written), after the last that it has shown.
    unshown: Mutex<Vec<String>>,
    /// Epochs may be held back until the backup has this checkpoint, so it is copied without a rest.
    awaited_handover: watch::Sender<Epoch>,
    problem: Mutex<Option<String>>,
    /// Cancelled once the ledger's order log was seen to go on from the backup's end.
    confirmed: CancellationToken,
    /// Whether the stretch held nothing when the session began.
    began_empty: bool,
}

impl Follower {
    /// A follower of the ledger that has this store and this order log. It refuses a location that is
    /// neither empty nor this ledger's backup.
    pub async fn new(
        (store, log): (CheckpointStore, Arc<dyn LogSource>),
        location: &CheckpointsConfig,
        settings: Settings,
    ) -> Result<Arc<Follower>> {
        let identity = store.identity_in(0).await?;
        let backup =
            Backup::open_or_begin(location, &identity, settings.has_chosen_on_lease).await?;
        if !backup.is_fence_begun().await? {
            let has_begun = !backup.stretches().await?.is_empty();
            backup.store.claim_for_backup(backup.token().unwrap_or(0), has_begun).await?;
            backup.files.mend_copies().await?;
        }
        let (publishes, (totals, has_reported)) = (identity.kafka.is_some(), Default::default());
        let unfenced_at = watch::Sender::new(None);
        Ok(Arc::new(Follower {
            store: OwnStore::new(store, identity.ledger),
            log,
            backup,
            access: Access::of(location),
            settings,
            publishes,
            totals,
            has_reported,
            has_settled_keep: AtomicBool::new(false),
            unfenced_at,
            found_absent: Notify::new(),
            objection: Mutex::default(),
        }))
    }

    /// Returns once the ledger's store holds a [`Report`] of this backup.
    pub async fn until_reported(&self) {
        self.has_reported.cancelled().await;
    }

    /// Runs until `shutdown`, a fence, or an error that waiting does not cure.
    pub async fn run(self: &Arc<Self>, shutdown: impl Future<Output = ()>) -> Result<Totals> {
        let (stopping, began) = (CancellationToken::new(), Instant::now());
        let mut work = pin!(async {
            tokio::select! {
                ended = self.work(&stopping) => ended,
                other = self.store.until_replaced() => Err(other.into()),
                never = self.note_sightings() => match never {},
                () = self.until_fenced() => self.halt_the_ledger().await,
            }
        });
        tokio::select! {
            ended = &mut work => ended?,
            () = shutdown => {
                stopping.cancel();
                match timeout(STOP_PATIENCE, work).await {
                    Ok(ended) => ended?,
                    Err(_) => tracing::warn!("stopping, though the backup is not known to be current"),
                }
            }
        }
        let mut totals = self.totals.lock().clone();
        totals.ran_for = began.elapsed();
        Ok(totals)
    }

    async fn work(self: &Arc<Self>, stopping: &CancellationToken) -> Result<()> {
        let mut broken = None;
        loop {
            let attempt = async {
                let session = self.resume(broken.as_ref()).await?;
                let ending = session.run(stopping).await?;
                if matches!(ending, Ending::Broken(_)) && session.confirmed.is_cancelled() {
                    // A dispute that this session has settled must not count against the next stretch.
                    session.note_reach().await?;
                }
                anyhow::Ok((ending, session))
            };
            let ended = tokio::select! {
                ended = attempt => ended,
                () = self.found_absent.notified() => continue,
            };
            match ended {
                Ok((Ending::Stopped, _)) => return Ok(()),
                Ok((Ending::Broken(cause), session)) => {
                    broken =
                        Some(((session.stretch, session.reach.borrow().cursor.epoch()), cause));
                }
                Ok((Ending::Overtaken, session)) => {
                    tracing::info!("another follower is at work on this backup; standing by");
                    if stopping.run_until_cancelled(self.stand_by(session.stretch)).await.is_none()
                    {
                        return Ok(());
                    }
                }
                Err(error) if is_lasting(&error) => return Err(error),
                Err(error) => {
                    tracing::warn!("the backup waits: {error:#}");
                    broken = None;
                    sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    async fn note_reach(&self, stretch: u32, reach: &Reach) -> Result<()> {
        let bytes = Files::encode(reach);
        self.totals.lock().others.add(bytes.len());
        self.clearance().await;
        Ok(self.backup.files.put(&reach_path(stretch), bytes).await?)
    }

    /// The time by the ledger's clocks, or else by this machine's.
    fn now_ms(&self) -> u64 {
        self.log.now_ms().unwrap_or_else(now_ms)
    }

    async fn stand_by(&self, stretch: u32) {
        let look = async || self.backup.files.get(&reach_path(stretch)).await.ok();
        let mut seen = look().await;
        loop {
            sleep(TAKE_OVER_AFTER.mul_f64(rand::random_range(1.0..1.2))).await;
            let now = look().await;
            if std::mem::replace(&mut seen, now.clone()) == now {
                return;
            }
        }
    }

    /// Copies the ledger's documents as they are now, and returns the name of their bundle.
    async fn copy_documents(&self) -> Result<u64> {
        let bytes = Files::encode(&self.store.read(|store| store.documents()).await?);
        let checksum = xxh3_64(&bytes);
        self.totals.lock().others.add(2 * bytes.len());
        self.clearance().await;
        let (files, [path, spare]) = (&self.backup.files, documents_paths(checksum));
        let root = files.put(SPARE_ROOT, Files::encode(&self.backup.root));
        tokio::try_join!(files.put(&path, bytes.clone()), files.put(&spare, bytes.clone()), root)?;
        Ok(checksum)
    }

    /// The caller has pinned a checkpoint in the ledger's store, so this waits out no outage.
    async fn upload(&self, path: &str, bytes: Bytes) -> Result<()> {
        self.totals.lock().checkpoints.add(bytes.len());
        let cleared = timeout(PINNED_PATIENCE, self.clearance()).await;
        ensure!(cleared.is_ok(), "the backup's store does not answer in time");
        Ok(self.backup.files.upload(path, bytes).await?)
    }

    async fn report(&self, reach: Reach, problem: Option<String>) -> Result<()> {
        let Reach { cursor, current_to_ms, point, .. } = reach;
        let mut offsets = Vec::new();
        for state in &cursor.checkpoint.lanes {
            offsets.push((state.lane, state.log_offset));
            offsets.extend(state.retired.iter().map(|lane| (lane.lane, lane.log_offset)));
        }
        offsets.sort();
        let problem = self.objection.lock().clone().or(problem);
        let [path, former_path] = self.backup.report_paths();
        let report = Report {
            path,
            url: self.backup.url().into(),
            token: self.backup.token(),
            access: Some(self.access.clone()),
            epoch: cursor.epoch(),
            checkpoint: point.map(|point| point.epoch),
            offsets: offsets.into_iter().map(|(_, offset)| offset).collect(),
            current_to_ms,
            written_ms: self.now_ms(),
            problem: problem.or(point.is_none().then(|| NO_POINT.into())),
            archive_seconds: self.settings.archive_for.as_secs(),
            archive_bytes: self.settings.archive_bytes,
            release: Some(tokio::task::spawn_blocking(Release::own).await?),
        };
        // The ledger must go on archiving whatever lies beyond a fence.
        self.clearance().await;
        self.store.for_writing().await?.put(&report.path, Files::encode(&report)).await?;
        if !self.has_reported.is_cancelled() && former_path != report.path {
            let paths = [former_path];
            let mut former = self.store.read(|store| Report::read(store, &paths)).await?;
            former.retain(|former| former.is_of(&self.backup));
            self.store
                .for_writing()
                .await?
                .delete(former.into_iter().map(|former| former.path).collect())
                .await?;
        }
        self.has_reported.cancel();
        Ok(())
    }
}

fn is_lasting(error: &anyhow::Error) -> bool {
    error.is::<Malformed>()
        || matches!(
            error.downcast_ref(),
            Some(CheckpointStoreError::Refused(_) | CheckpointStoreError::LaterFormat { .. })
        )
}

impl Session {
    async fn run(self: &Arc<Self>, stopping: &CancellationToken) -> Result<Ending> {
        let (newest, checkpoints) = watch::channel(None);
        // Epochs have a task of their own, so that no work on a checkpoint delays them.
        let (session, seen) = (self.clone(), checkpoints.clone());
        let epochs = tokio::spawn(async move { epochs::copy(&session, seen).await });
        tokio::select! {
            ending = AbortOnDropHandle::new(epochs) => ending?,
            never = self.keep_settings(checkpoints.clone()) => match never {},
            never = self.keep_samples() => match never {},
            never = self.keep_standing() => match never {},
            never = self.follower.note_published_end(checkpoints.clone()) => match never {},
            ending = checkpoints::copy(self, checkpoints) => Ok(ending),
            never = self.watch_checkpoints(newest) => match never {},
            never = self.keep_noting(|| self.note_reach()) => match never {},
            never = self.keep_noting(|| self.report()) => match never {},
            never = self.mend_files() => match never {},
            never = self.sample_lag() => match never {},
            finished = self.finish(stopping) => finished.map(|()| Ending::Stopped),
        }
    }

    async fn finish(&self, stopping: &CancellationToken) -> Result<()> {
        stopping.cancelled().await;
        let asked_ms = self.follower.now_ms();
        let is_current = |reach: &Reach| reach.point.is_some() && reach.current_to_ms >= asked_ms;
        self.reach.subscribe().wait_for(is_current).await?;
        self.shown_reach().await?;
        _ = tokio::join!(self.note_reach(), self.report());
        Ok(())
    }

    /// Nothing of a ledger with another history may join, or replace, what the stretch has.
    async fn until_trusted(&self) {
        if !self.began_empty {
            self.confirmed.cancelled().await;
        }
    }

    fn confirm(&self) {
        if !self.confirmed.is_cancelled() {
            *self.follower.objection.lock() = None;
            self.reach.send_if_modified(|reach| std::mem::take(&mut reach.is_disputed));
            self.confirmed.cancel();
        }
    }

    /// Takes the path of a chunk that is written, as are all before it, and the cursor after it.
    fn advance(&self, (path, cursor): (String, Cursor)) {
        self.unshown.lock().push(path);
        self.reach.send_modify(|reach| {
            (reach.current_to_ms, reach.cursor) = (cursor.true_to_ms(), cursor)
        });
    }

    /// It replaces the earlier time, so that a wrong clock counts only while it is wrong.
    fn note_current(&self, time_ms: u64) {
        self.reach
            .send_modify(|reach| reach.current_to_ms = reach.cursor.true_to_ms().max(time_ms));
    }

    async fn watch_checkpoints(&self, newest: watch::Sender<Option<Arc<Manifest>>>) -> Infallible {
        let mut handover = self.awaited_handover.subscribe();
        loop {
            let known = newest.borrow().as_ref().map(|manifest| manifest.epoch());
            let look = self.follower.store.read(|store| async move {
                match store.checkpoints().await?.pop().filter(|&epoch| Some(epoch) != known) {
                    Some(epoch) => store.manifest(epoch).await.map(Some),
                    None => Ok(None),
                }
            });
            match look.await {
                Ok(Some(manifest)) => _ = newest.send_replace(Some(Arc::new(manifest))),
                Ok(None) => {}
                Err(error) => tracing::warn!("cannot look for the ledger's checkpoints: {error}"),
            }
            _ = timeout(NOTE_EVERY, handover.changed()).await;
        }
    }

    /// A follower that makes no progress notes nothing. So the ledger sees its lag grow, and a second
    /// follower takes over.
    async fn keep_noting<F: Future<Output = Result<()>>>(
        &self,
        note: impl Fn() -> F,
    ) -> Infallible {
        let mut progress = self.reach.subscribe();
        loop {
            let (noted, ()) = tokio::join!(note(), sleep(NOTE_EVERY));
            match noted {
                Ok(()) => _ = progress.changed().await,
                Err(error) => tracing::warn!("cannot note how far the backup reaches: {error}"),
            }
        }
    }

    async fn note_reach(&self) -> Result<()> {
        self.follower.note_reach(self.stretch, &self.shown_reach().await?).await
    }

    async fn report(&self) -> Result<()> {
        let (reach, problem) = (self.shown_reach().await?, self.problem.lock().clone());
        let epoch = reach.cursor.epoch();
        if let Err(error) = self.follower.check_is_no_copy().await {
            if error.is::<Absent>() {
                self.follower.found_absent.notify_waiters();
            }
            return Err(error);
        }
        self.follower.report(reach, problem).await?;
        // That is no progress, so it wakes nobody.
        self.reach.send_if_modified(|reach| {
            reach.reported = epoch;
            false
        });
        Ok(())
    }

    /// What a disaster would cost at any instant, once the backup has first been current.
    async fn sample_lag(&self) -> Infallible {
        let began_ms = self.follower.now_ms();
        _ = self.reach.subscribe().wait_for(|reach| reach.current_to_ms >= began_ms).await;
        loop {
            let lag_ms = self.follower.now_ms().saturating_sub(self.reach.borrow().current_to_ms);
            self.follower.totals.lock().note_lag(lag_ms);
            sleep(LAG_SAMPLE_EVERY).await;
        }
    }
}
