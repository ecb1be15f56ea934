//! Keeping the checkpoint store and the order log small. After each stored checkpoint, layers that
//! are due are merged into longer ones or new bases, and what nothing needs any more is deleted.
//!
//! The two run apart, as a base can take many checkpoints' time. Neither is ever waited for, so
//! after an outage they simply try again at their next turn.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_checkpoints::{CheckpointStore, CheckpointStoreError, Retention};
use ledgerline_protocol::{Checkpoint, NodeId};
use ledgerline_state::{Resources, StateStore};
use ledgerline_support::{Alert, background};
use tokio::sync::watch::{self, error::RecvError};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::failure::Failure;

const WAITS: &str =
    "compaction or garbage collection of the checkpoint store waits for a later checkpoint";
/// A merge is spread over this many checkpoints, which is nearly all the time until the next one
/// of large deltas. So its cost is even.
const MERGE_CHECKPOINTS: f64 = 110.0;
const LEAST_MERGE_BYTES_PER_SECOND: f64 = (4 << 20) as f64;
/// One thread merges the rows of about a million events a second, and takes up to 100 MiB.
const CORES_PER_MERGE_THREAD: usize = 8;
/// Of the state store's memory, whose cache gives way to a merge.
const MEMORY_PER_MERGE_THREAD: u64 = 512 << 20;
const MOST_MERGE_THREADS: usize = 4;
const LONGEST_SPREAD: Duration = Duration::from_secs(5);
/// About how many shards compact and collect garbage after one checkpoint.
const SHARDS_AT_ONCE: u16 = 8;
/// The most checkpoints between two of a shard's turns, which bounds how far its layer chains and
/// the order log grow meanwhile.
const MOST_CHECKPOINTS_PER_TURN: u16 = 16;
const TRIM_AT_LEAST_EVERY: Duration = Duration::from_secs(10);
/// How often a node of a small ledger looks for lost files, and reads some files back.
const LOOK_EVERY: Duration = Duration::from_secs(20);
/// It reads back at this rate on average, or faster if a pass would take longer than a day.
const LEAST_PATROL_BYTES_PER_SECOND: u64 = 3 << 20;
const LONGEST_PATROL_SECONDS: u64 = 24 * 3600;
/// While a cluster's store does not change, a pass is followed by a rest of so many times its length.
const REST_PER_PASS: u32 = 10;
const SHORTEST_REST: Duration = Duration::from_secs(600);

/// The kind of [`damage_alert`].
pub const DAMAGE_ALERT: &str = "checkpoint_store_damaged";

/// An alert, while the newest checkpoint is known to lack some rows, or else results for retries.
pub fn damage_alert(checkpoint_store: &CheckpointStore) -> Option<Alert> {
    let subject = checkpoint_store.url().into();
    let Some(damage) = checkpoint_store.damage() else {
        let results = checkpoint_store.lost_results().map(|problem| {
            format!("results, so some retries get 504 in place of their answers: {problem}")
        });
        let records = checkpoint_store.lost_records().map(|problem| {
            format!("records of topics, so consumers that reach them get an error: {problem}")
        });
        let message = format!("the checkpoint store has lost {}", results.or(records)?);
        return Some(Alert { kind: "stored_results_lost".into(), subject, message });
    };
    let message = format!(
        "the checkpoint store is damaged: {}. Restart no node: they are writing the tables back \
         from their own copies, and delete nothing until that is done",
        damage.lines().next().unwrap_or_default()
    );
    Some(Alert { kind: DAMAGE_ALERT.into(), subject, message })
}

/// Called with the checkpoint before which nothing needs the order log. It runs on the runtime, and
/// must not block.
pub type Retire = Box<dyn Fn(&Checkpoint) + Send>;

/// Schedules a node's compaction and garbage collection. A turn lists what every shard has written,
/// so the turns are staggered across nodes and, with many shards, across checkpoints. Otherwise the
/// listings would swamp the checkpoint store.
#[derive(Clone)]
pub(super) struct Turns {
    /// The time between the last two checkpoints that were stored.
    last_stored: watch::Receiver<Duration>,
    checkpoints_per_turn: u16,
    checkpoints_left: u16,
    /// How long after a checkpoint the turn comes, in 256ths of the spread.
    place: u8,
}

impl Turns {
    pub fn new(last_stored: watch::Receiver<Duration>, node: NodeId, shards: u16) -> Turns {
        let checkpoints_per_turn = shards.div_ceil(SHARDS_AT_ONCE).min(MOST_CHECKPOINTS_PER_TURN);
        let checkpoints_left = node.shard.0 % checkpoints_per_turn;
        let place = xxh3_64(node.to_string().as_bytes()) as u8;
        Turns { last_stored, checkpoints_per_turn, checkpoints_left, place }
    }

    /// Waits for the next turn, or for the first checkpoint at which a turn `is_wanted`.
    async fn next(&mut self, is_wanted: impl Fn() -> bool) -> Result<(), RecvError> {
        self.last_stored.changed().await?;
        while self.checkpoints_left > 0 && !is_wanted() {
            self.checkpoints_left -= 1;
            self.last_stored.changed().await?;
        }
        self.checkpoints_left = self.checkpoints_per_turn - 1;
        let spread = (*self.last_stored.borrow() / 2).min(LONGEST_SPREAD);
        sleep(spread * u32::from(self.place) / 256).await;
        Ok(())
    }
}

pub(super) async fn merge(
    checkpoint_store: CheckpointStore,
    (node, slots): (NodeId, Range<u16>),
    Resources { cores, memory_bytes }: Resources,
    mut turns: Turns,
) -> Result<(), Failure> {
    let threads =
        (cores / CORES_PER_MERGE_THREAD).min((memory_bytes / MEMORY_PER_MERGE_THREAD) as usize);
    let threads = threads.clamp(1, MOST_MERGE_THREADS);
    let checkpoint_store = checkpoint_store.with_threads(threads);
    let stopped = CancellationToken::new();
    let _stop_on_drop = stopped.clone().drop_guard();
    while turns.next(|| checkpoint_store.wants_bases()).await.is_ok() {
        // Its many requests would come before those that events wait for.
        if checkpoint_store.is_in_haste() {
            continue;
        }
        let Some(newest) = unless_passing(checkpoint_store.newest_manifest().await)? else {
            continue;
        };
        let (store, pace) =
            (checkpoint_store.clone(), pace(turns.last_stored.clone(), stopped.clone()));
        let merged = background::run("merge", move || {
            background::lower_priority();
            store.merge_layers(node, &newest, pace)
        });
        let merged = unless_damaged(merged.await, &checkpoint_store, &slots).await?;
        if let Some(merged) = merged.filter(|merged| merged.layers > 0) {
            tracing::debug!(merged.layers, merged.bases, merged.bytes, "merged layers");
        }
    }
    Ok(())
}

/// Spreads a merge over time, so that it floods neither the network nor the disk.
fn pace(
    last_stored: watch::Receiver<Duration>,
    stopped: CancellationToken,
) -> impl FnMut(u64, u64) -> ControlFlow<()> + Clone + Sync {
    let mut resumed_at = Instant::now();
    move |bytes, all_bytes| {
        let seconds = MERGE_CHECKPOINTS * last_stored.borrow().as_secs_f64().max(0.001);
        let bytes_per_second = LEAST_MERGE_BYTES_PER_SECOND.max(all_bytes as f64 / seconds);
        let due = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
        std::thread::sleep(due.saturating_sub(resumed_at.elapsed()));
        resumed_at = Instant::now();
        if stopped.is_cancelled() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

pub(super) async fn collect(
    checkpoint_store: CheckpointStore,
    (node, slots): (NodeId, Range<u16>),
    retention: Retention,
    mut turns: Turns,
) -> Result<(), Failure> {
    while turns.next(|| false).await.is_ok() {
        if unless_passing(checkpoint_store.review_damage(&slots).await)? == Some(false) {
            let collected = checkpoint_store.collect_garbage(node.shard, retention).await;
            unless_damaged(collected, &checkpoint_store, &slots).await?;
        }
    }
    Ok(())
}

/// Lets go of the order log, unless the checkpoint store is damaged. It does not wait for a new
/// checkpoint, which needs room in that log.
pub(super) async fn trim(
    checkpoint_store: CheckpointStore,
    slots: Range<u16>,
    retention: Retention,
    retire: Retire,
    mut turns: Turns,
) -> Result<(), Failure> {
    let (mut retired, mut poller) = (None, checkpoint_store.poller());
    loop {
        let start = unless_passing(checkpoint_store.start_of_order_log(retention, retired).await)?;
        if let Some(Some(start)) = &start
            && unless_passing(checkpoint_store.review_damage(&slots).await)? == Some(false)
        {
            retired = Some(start.epoch());
            retire(&start.checkpoint);
        } else if !matches!(start, Some(None)) {
            poller.repeat();
        }
        tokio::select! {
            turn = turns.next(|| false) => if turn.is_err() { return Ok(()) },
            () = poller.next(TRIM_AT_LEAST_EVERY) => {}
        }
    }
}

/// Looks for lost and corrupt files for as long as the replica runs, also while it is idle.
pub(super) async fn patrol(
    checkpoint_store: CheckpointStore,
    state_store: Arc<StateStore>,
    turns: Turns,
) -> Result<(), Failure> {
    let interval = LOOK_EVERY * u32::from(turns.checkpoints_per_turn);
    let step_bytes = |all_bytes: u64| {
        LEAST_PATROL_BYTES_PER_SECOND.max(all_bytes / LONGEST_PATROL_SECONDS) * interval.as_secs()
    };
    let mut patrol = checkpoint_store.patrol(state_store.slots());
    let (mut poller, mut began) = (checkpoint_store.poller(), Instant::now());
    let mut pause = interval;
    loop {
        sleep(std::mem::replace(&mut pause, interval)).await;
        if poller.take_news() {
            patrol.begin_again();
            began = Instant::now();
        }
        if let Err(error) = patrol.step(state_store.newest(), step_bytes).await {
            tracing::debug!(%error, "cannot look for damage in the checkpoint store");
            poller.repeat();
        } else if patrol.has_found_all_whole() {
            let pass = began.elapsed();
            let rest_of_day = Duration::from_secs(LONGEST_PATROL_SECONDS).saturating_sub(pass);
            tokio::select! {
                biased;
                () = poller.until_news((pass * REST_PER_PASS).max(SHORTEST_REST).min(rest_of_day)) => {}
                () = patrol.until_a_file_is_gone(interval) => pause = Duration::ZERO,
            }
            poller.repeat();
        }
    }
}

/// As [`unless_passing`], but it records rows that are lost or corrupt. The node must then run on,
/// as its own tables may be their only whole copy.
async fn unless_damaged<T>(
    outcome: Result<T, CheckpointStoreError>,
    checkpoint_store: &CheckpointStore,
    slots: &Range<u16>,
) -> Result<Option<T>, CheckpointStoreError> {
    match outcome {
        Err(error) if error.is_damage() => {
            if unless_passing(checkpoint_store.note_damage(slots, &error).await)? != Some(true) {
                tracing::warn!("{WAITS}: {error}");
            }
            Ok(None)
        }
        outcome => unless_passing(outcome),
    }
}

/// Turns a transient failure into `None`: an outage, a missing object, which another collector has
/// most likely deleted, or a corrupt manifest, which later checkpoints replace.
fn unless_passing<T>(
    outcome: Result<T, CheckpointStoreError>,
) -> Result<Option<T>, CheckpointStoreError> {
    match outcome {
        Err(error) if error.is_retryable() || error.is_damage() => {
            tracing::warn!("{WAITS}: {error}");
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
