//! Bringing the state store to the newest complete checkpoint: one path for a restart, an old,
//! empty or half-written disk, and a state sync.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, Manifest, Piece, Plan, block_on, put_row, rows_in,
};
use ledgerline_engine::RestoredKeys;
use ledgerline_protocol::{Checkpoint, Epoch, Layout, ShardId};
use ledgerline_state::{StateStore, StateStoreError, Writer};
use ledgerline_support::{Alert, background};
use tokio_util::sync::CancellationToken;

use super::failure::{Backoff, Failure, persist};
use super::room::{Gauge, Room};

const STEP: &str = "restoring the tables";
const KEYS_STEP: &str = "restoring the keys of posted requests";
const NO_KEYS: &str = "cannot restore the keys of posted requests";
const LOST_KEYS: &str = "the checkpoint store has lost some idempotency keys. So that no retry runs \
    twice, this node takes no request with a key that it does not know, until their window has \
    passed. To end that sooner, put the file back from a backup and restart the node";

/// If a round of restoring took this long, the ledger may be several checkpoints further on.
/// Restoring again is then far cheaper than replaying the order log.
const LONG_ROUND: Duration = Duration::from_secs(5);
/// After a round that is this short, a node in haste does not look for a newer checkpoint.
const SHORT_ROUND: Duration = Duration::from_secs(1);
/// Garbage collection may delete a file in mid-restore. Repeated misses on one checkpoint mean that
/// the file is lost.
const TRIES_WITH_FILES_MISSING: u32 = 4;
/// So many missing or corrupt layers are left out of a plan, one after the other.
const MOST_AVOIDED_LAYERS: u32 = 16;
/// About what one thread holds while it writes a piece's file, on top of what reading it takes.
const WRITER_BYTES: u64 = 16 << 20;
/// The restoring threads together may use 1/N of the state store's memory. The share is small
/// because the cache may already be full.
const MEMORY_PARTS: u64 = 4;
/// Changes up to this size pass through memory, which keeps the cache warm. It is their size as
/// rows, which can be a thousand times what the checkpoint store holds.
const SMALL_PIECE_BYTES: usize = 15 << 20;
/// A restore that can be refused looks at the disk after so much of rows.
const ROOM_CHECK_BYTES: usize = 1 << 20;

/// Brings the state store to the newest complete checkpoint, reading only what it lacks, and
/// returns that checkpoint. Any earlier [`Checkpointer`](super::Checkpointer) loses its right to
/// write. It is `None` if that checkpoint is not of `configuration`, as the node may then need
/// another state store.
///
/// It waits out outages and a full disk, and may be cancelled or killed at any moment.
pub async fn restore(
    state_store: &Arc<StateStore>,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
) -> anyhow::Result<Option<Checkpoint>> {
    restore_in_rounds(state_store, checkpoint_store, configuration, &Manner::PATIENT).await
}

/// As [`restore`], but it fails with [`NoRoom`](super::NoRoom) as soon as the tables are seen not to fit.
pub(crate) async fn restore_within(
    state_store: &Arc<StateStore>,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    room: Room,
) -> anyhow::Result<Option<Checkpoint>> {
    let manner = Manner { room: Some(room), ..Manner::PATIENT };
    restore_in_rounds(state_store, checkpoint_store, configuration, &manner).await
}

/// As [`restore_within`], for slots that this node is to have next. It yields to the events that the node
/// runs meanwhile, until the switch is near.
pub(crate) async fn preload(
    state_store: &Arc<StateStore>,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    room: Room,
) -> anyhow::Result<Option<Checkpoint>> {
    let manner = Manner { yields: !checkpoint_store.is_in_haste(), room: Some(room) };
    restore_in_rounds(state_store, checkpoint_store, configuration, &manner).await
}

/// What a restore leaves to others.
struct Manner {
    /// Whether the threads that load rows have a low priority. On busy cores they then fall behind the checkpoints.
    yields: bool,
    /// Without one, it waits for room on a full disk.
    room: Option<Room>,
}

impl Manner {
    const PATIENT: Manner = Manner { yields: false, room: None };
}

async fn restore_in_rounds(
    state_store: &Arc<StateStore>,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    manner: &Manner,
) -> anyhow::Result<Option<Checkpoint>> {
    let (writer, mut last_round) = (only_writer(state_store).await, Duration::MAX);
    loop {
        let start = Instant::now();
        let reached = restore_once(&writer, checkpoint_store, configuration, manner).await?;
        let round = start.elapsed();
        if reached.is_none() || round < LONG_ROUND || round >= last_round {
            return Ok(reached);
        }
        last_round = round;
    }
}

async fn only_writer(state_store: &Arc<StateStore>) -> Writer {
    let state_store = state_store.clone();
    background::run("restore", move || state_store.writer()).await
}

async fn restore_once(
    writer: &Writer,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    manner: &Manner,
) -> anyhow::Result<Option<Checkpoint>> {
    let (from, start) = (writer.store().epoch(), Instant::now());
    let reached = reach_newest(writer, checkpoint_store, configuration, manner).await;
    let reached = reached.map_err(Failure::into_cause).context("cannot restore the tables")?;
    let Some(reached) = reached else { return Ok(None) };
    if from != Some(reached.epoch()) {
        tracing::info!(epoch = %reached.epoch(), took = ?start.elapsed(), "restored the tables");
    }
    Ok(Some(reached.checkpoint))
}

/// As [`restore`], and also returns the keys that `shard`'s lanes remember at that checkpoint.
///
/// The keys are spread over every checkpoint of the window, so reading them can outlast several
/// new ones. Peers drop what a replay from an older one needs, so the replica would only state-sync
/// and read them all again. Each further round therefore adds the newer rows and keys, until the
/// checkpoint is still the newest, or the rounds get no shorter.
pub async fn restore_with_keys(
    state_store: &Arc<StateStore>,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    (layout, shard): (&Layout, ShardId),
) -> anyhow::Result<Option<(Checkpoint, RestoredKeys)>> {
    let writer = only_writer(state_store).await;
    let (mut earlier, mut last_round, mut has_read_again) = (None, Duration::MAX, false);
    loop {
        let start = Instant::now();
        let reached = restore_once(&writer, checkpoint_store, configuration, &Manner::PATIENT);
        let Some(checkpoint) = reached.await? else { return Ok(None) };
        let read = || {
            let keys = RestoredKeys::new(&checkpoint, layout, shard);
            let keys = earlier.take().into_iter().fold(keys, RestoredKeys::going_on_from);
            checkpoint_store.read_keys(keys, layout)
        };
        let keys = persist(KEYS_STEP, read).await;
        let mut keys = keys.map_err(Failure::into_cause).context(NO_KEYS)?;
        if keys.is_complete() && checkpoint_store.is_in_haste() && start.elapsed() < SHORT_ROUND {
            return Ok(Some((checkpoint, keys)));
        }
        let kept = persist(KEYS_STEP, || checkpoint_store.checkpoints()).await;
        let (kept, round) = (kept.map_err(Failure::into_cause).context(NO_KEYS)?, start.elapsed());
        if !keys.is_complete() && kept.contains(&checkpoint.epoch) {
            if !has_read_again {
                // Garbage collection does not explain the gap. Only reading them all proves a loss.
                drop(keys);
                let all = restore_keys(checkpoint_store, &checkpoint, layout, shard).await?;
                let Some(all) = all else { return Ok(None) };
                (earlier, last_round, has_read_again) = (Some(all), Duration::MAX, true);
                continue;
            }
            keys.give_up_missing();
        }
        if keys.is_complete() && (kept.last() == Some(&checkpoint.epoch) || round >= last_round) {
            return Ok(Some((checkpoint, keys)));
        }
        (earlier, last_round) = (Some(keys), round);
    }
}

/// The keys that `shard`'s lanes remember at `checkpoint`, without any that are lost. It is `None` if
/// some were collected because newer checkpoints have replaced that one. It waits out outages.
async fn restore_keys(
    checkpoint_store: &CheckpointStore,
    checkpoint: &Checkpoint,
    layout: &Layout,
    shard: ShardId,
) -> anyhow::Result<Option<RestoredKeys>> {
    let restore = async {
        let read =
            || checkpoint_store.read_keys(RestoredKeys::new(checkpoint, layout, shard), layout);
        let mut keys = persist(KEYS_STEP, read).await?;
        if !keys.is_complete() {
            let kept = persist(KEYS_STEP, || checkpoint_store.checkpoints()).await?;
            if !kept.contains(&checkpoint.epoch) {
                return Ok(None);
            }
            tracing::error!("{LOST_KEYS}");
            keys.give_up_missing();
        }
        Ok(Some(keys))
    };
    restore.await.map_err(Failure::into_cause).context(NO_KEYS)
}

/// An alert for a replica that runs without some keys.
pub(crate) fn lost_keys_alert(node: &str) -> Alert {
    Alert { kind: "stored_keys_lost".into(), subject: node.into(), message: LOST_KEYS.into() }
}

async fn reach_newest(
    writer: &Writer,
    checkpoint_store: &CheckpointStore,
    configuration: u32,
    manner: &Manner,
) -> Result<Option<Manifest>, Failure> {
    let (mut backoff, mut failed_at, mut tries) = (Backoff::new(STEP), None, 0);
    loop {
        let look = || {
            let is_running = checkpoint_store.check_not_halted();
            checkpoint_store.in_turn_unless_in_haste(is_running, checkpoint_store.newest_manifest())
        };
        let ((), mut newest) = persist(STEP, look).await?;
        if writer.store().epoch() > Some(newest.epoch()) {
            newest = persist(STEP, || checkpoint_store.mend_manifests()).await?;
        }
        let crosses =
            planted!("a-restore-crosses-configurations") && newest.configuration > configuration;
        if newest.configuration != configuration && !crosses {
            return Ok(None);
        }
        tries = if failed_at == Some(newest.epoch()) { tries + 1 } else { 1 };
        match reach(writer, checkpoint_store, &newest, manner).await {
            Err(failure @ Failure::CheckpointStore(CheckpointStoreError::Missing { .. }))
                if tries < TRIES_WITH_FILES_MISSING
                    && !planted!("a-restore-gives-up-on-a-collected-file") =>
            {
                failed_at = Some(newest.epoch());
                tokio::time::sleep(backoff.next_wait(&failure)).await;
            }
            Err(Failure::CheckpointStore(error)) if error.is_damage() => {
                // A replica that runs can mend it, and its patrol may take hours to read that file.
                let _ = checkpoint_store.note_damage(&writer.store().slots(), &error).await;
                return Err(error.into());
            }
            outcome => return outcome.map(|()| Some(newest)),
        }
    }
}

async fn reach(
    writer: &Writer,
    checkpoint_store: &CheckpointStore,
    target: &Manifest,
    manner: &Manner,
) -> Result<(), Failure> {
    let (state_store, epoch) = (writer.store(), target.epoch());
    let stamp = target.lineage.stamp(epoch);
    let is_ancestor =
        state_store.newest() == stamp || target.lineage.includes(state_store.newest());
    if state_store.epoch() > Some(epoch) {
        // A store that has lost a checkpoint may have lost rows too, which only this disk still has.
        let slots = state_store.slots();
        persist(STEP, || checkpoint_store.check_restorable(&slots, target)).await?;
    }
    if state_store.epoch().is_some_and(|stored| stored > epoch || !is_ancestor) {
        tracing::warn!(
            %epoch,
            "this disk has rows that no checkpoint holds, from an unfinished burst or an abandoned \
             history, or it is many hours old. It is restored from nothing"
        );
        persist(STEP, || write(writer, Writer::disown)).await?;
    }
    let lineage = target.lineage.clone();
    let begin = move |writer: &Writer| {
        writer.forget_rows_after(epoch)?;
        writer.begin(stamp)?;
        writer.resume_tables(&lineage)
    };
    let starts = persist(STEP, || write(writer, begin.clone())).await?;
    if starts.iter().any(|&start| start != Some(epoch)) {
        let plan = persist(STEP, || plan(state_store, checkpoint_store, &starts, target)).await?;
        let cancelled = CancellationToken::new();
        let _cancel_on_drop = cancelled.clone().drop_guard();
        let resources = state_store.resources();
        let thread_bytes =
            WRITER_BYTES + plan.pieces.iter().map(Piece::reader_bytes).max().unwrap_or(0);
        let threads =
            resources.cores.min((resources.memory_bytes / MEMORY_PARTS / thread_bytes) as usize);
        let (writer, checkpoint_store) = (writer.clone(), checkpoint_store.clone());
        let (target, yields, room) = (target.clone(), manner.yields, manner.room.clone());
        let load_all = move || {
            if yields {
                background::lower_priority();
            }
            let plan = plan;
            let gauge =
                room.map(|room| Gauge::new(room, writer.store().disk_bytes(), &plan.pieces));
            let load = |piece: &Piece| {
                let way = (starts[usize::from(piece.table.0)], &target);
                let gauge = gauge.as_ref();
                let load =
                    || load_patiently(&writer, &checkpoint_store, piece, way, gauge, &cancelled);
                gauge.map_or_else(|| load().map(drop), |gauge| gauge.load(piece, load))
            };
            background::share(threads.min(plan.pieces.len()), &plan.pieces, load)
        };
        background::run("restore", load_all).await?;
    }
    let time = target.checkpoint.time();
    let commit = move |writer: &Writer| writer.expire(time).and_then(|()| writer.commit(epoch));
    persist(STEP, || write(writer, commit)).await
}

/// Plans the way from each table's start. Reading takes memory for each layer, so a pile of them is
/// merged first.
async fn plan(
    state_store: &StateStore,
    checkpoint_store: &CheckpointStore,
    starts: &[Option<Epoch>],
    target: &Manifest,
) -> Result<Plan, Failure> {
    let (store, slots, target) = (checkpoint_store.clone(), state_store.slots(), target.clone());
    let (starts, memory_bytes) = (starts.to_vec(), state_store.resources().memory_bytes);
    let plan = move || {
        let start_of = |table: TableId| starts[usize::from(table.0)];
        around_damage(&store, |store| {
            let plan = || block_on(store.plan_by_table(slots.clone(), start_of, &target));
            let first = plan()?;
            match store.merge_piles((&first, memory_bytes / 2), slots.clone(), start_of, &target)? {
                true => Ok(plan()?),
                false => Ok(first),
            }
        })
    };
    background::run("restore", plan).await
}

/// Repeats `attempt` without each layer that it finds missing or corrupt, while other layers lead to
/// the checkpoint. A merge may have replaced that one, or a node may have mended the store with a base
/// that costs more to read. If there is no other way, the error names the last such file.
fn around_damage<T>(
    checkpoint_store: &CheckpointStore,
    mut attempt: impl FnMut(&CheckpointStore) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let mut outcome = attempt(checkpoint_store);
    let mut store = checkpoint_store.clone();
    for _ in 0..MOST_AVOIDED_LAYERS {
        let Err(Failure::CheckpointStore(error)) = &outcome else { break };
        let detour = store.avoiding(error);
        let Some(detour) = detour.filter(|_| !planted!("a-restore-gives-up-on-a-collected-file"))
        else {
            break;
        };
        let object = error.damaged().unwrap_or_default();
        tracing::info!("planning one piece of a restore again, for want of {object}");
        if !planted!("a-restore-insists-on-a-lost-layer") {
            store = detour;
        }
        match attempt(&store) {
            Err(Failure::CheckpointStore(next))
                if next.is_missing() && store.avoiding(&next).is_none() =>
            {
                tracing::info!("no other layers lead to the checkpoint: {next}");
                break;
            }
            next => outcome = next,
        }
    }
    outcome
}

async fn write<T: Send + 'static>(
    writer: &Writer,
    write: impl FnOnce(&Writer) -> Result<T, StateStoreError> + Send + 'static,
) -> Result<T, StateStoreError> {
    let writer = writer.clone();
    background::run("restore", move || write(&writer)).await
}

/// Each piece is retried on its own, so that neither an outage nor a merge costs the pieces that
/// are done. Loading those again would also take their room on the disk again. Returns what it has written.
fn load_patiently(
    writer: &Writer,
    checkpoint_store: &CheckpointStore,
    piece: &Piece,
    (from, to): (Option<Epoch>, &Manifest),
    gauge: Option<&Gauge>,
    cancelled: &CancellationToken,
) -> Result<u64, Failure> {
    let mut backoff = Backoff::new(STEP);
    let load = |piece: &Piece| load(writer, checkpoint_store, piece, gauge);
    while !cancelled.is_cancelled() {
        let mut planned = Some(piece);
        let loaded = around_damage(checkpoint_store, |store| match planned.take() {
            Some(piece) => load(piece),
            None => block_on(store.plan_again(piece, from, to))?.pieces.iter().map(load).sum(),
        });
        match (loaded, gauge) {
            (Ok(written_bytes), _) => return Ok(written_bytes),
            (Err(Failure::StateStore(error)), Some(gauge)) if error.is_full_disk() => {
                return Err(gauge.refusal().into());
            }
            (Err(failure), _) => std::thread::sleep(backoff.after(failure)?),
        }
    }
    Err(StateStoreError::Superseded.into())
}

fn load(
    writer: &Writer,
    checkpoint_store: &CheckpointStore,
    piece: &Piece,
    gauge: Option<&Gauge>,
) -> Result<u64, Failure> {
    let (mut rows, mut changes) = (checkpoint_store.read(piece), Vec::new());
    if !piece.replaces && piece.bytes <= SMALL_PIECE_BYTES as u64 {
        while changes.len() < SMALL_PIECE_BYTES {
            match rows.next_row()? {
                Some((_, None)) if planted!("a-restore-keeps-deleted-rows") => {}
                Some((key, value)) => put_row(&mut changes, key, value),
                None => return Ok(writer.change(piece.table, || rows_in(&changes)).map(|()| 0)?),
            }
        }
    }
    let mut load = writer.load(piece.table, piece.slots.clone(), piece.replaces)?;
    rows_in(&changes).try_for_each(|(key, value)| load.push(key, value))?;
    drop(changes);
    let mut unchecked_bytes = 0;
    while let Some((key, value)) = rows.next_row()? {
        load.push(key, value)?;
        unchecked_bytes += key.len() + value.map_or(0, <[u8]>::len);
        if let Some(gauge) = gauge.filter(|_| unchecked_bytes > ROOM_CHECK_BYTES) {
            gauge.check()?;
            unchecked_bytes = 0;
        }
    }
    Ok(load.finish()?)
}
