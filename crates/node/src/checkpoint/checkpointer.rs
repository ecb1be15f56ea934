//! Taking the engine's parts to the archive and then into the store, one after the other.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::FutureExt;
use ledgerline_api::erased::{LedgerTime, TableId};
use ledgerline_engine::{Epoch, Input, Layout, NodeId, Part};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::failure::{Failure, persist};
use super::tidy::{self, Retire, Stored};
use crate::archive::{Archive, ArchiveError, Retention, SortedPart, Stamp};
use crate::store::{Store, StoreError, Writer};
use crate::{Inputs, background};

/// How long a replica gives the one before it to upload, plus so much for each row.
const TURN: Duration = Duration::from_millis(300);
const TURN_PER_ROW: Duration = Duration::from_nanos(500);
/// Peers tell of a completion at once. Polling is for when its finder died, so it slows down.
const FIRST_POLL: Duration = Duration::from_millis(500);
const SLOWEST_POLL: Duration = Duration::from_secs(5);
/// The engine lets go of a part soon after it is stored. Holding it for longer makes the freeing ours.
const HOLD_STORED_PART: Duration = Duration::from_millis(100);
/// A small checkpoint is no burden to the disk, and is stored at once.
const LONGEST_TIME_PER_ROW: Duration = Duration::from_micros(5);
/// Bounds the wait for a large checkpoint that follows a quiet time.
const LONGEST_INGEST: Duration = Duration::from_secs(5);
/// A node that must stop does not wait out an outage first.
const HALT_WITHIN: Duration = Duration::from_secs(10);

/// What a [`Checkpointer`] works with.
pub struct Setup {
    /// The store, just restored.
    pub store: Arc<Store>,
    /// The archive.
    pub archive: Archive,
    /// The ledger's shape.
    pub layout: Layout,
    /// This node.
    pub node: NodeId,
    /// How much the archive keeps.
    pub retention: Retention,
    /// Gets [`Input::CheckpointComplete`], [`Input::CheckpointStored`] and fatal errors.
    pub inputs: Inputs,
    /// Is told of the oldest checkpoint that is kept, whenever that moves.
    pub retire: Retire,
}

/// Saves one replica's checkpoints. It stops when dropped, and none of its methods block.
pub struct Checkpointer {
    /// Bounded by the engine, which counts a part against its memory until it is stored.
    parts: mpsc::UnboundedSender<Part>,
    complete: watch::Sender<Epoch>,
    _tasks: JoinSet<()>,
}

impl Checkpointer {
    /// Starts on the current tokio runtime.
    pub fn start(setup: Setup) -> Checkpointer {
        let Setup { store, archive, layout, node, retention, inputs, retire } = setup;
        let epoch = store.epoch().expect("the store is restored before checkpoints are saved");
        let (parts, unsaved) = mpsc::unbounded_channel();
        let (complete, completions) = watch::channel(epoch);
        let (to_ingest, uploaded) = mpsc::unbounded_channel();
        let (stored, stores) = watch::channel(Stored::default());
        let uploader = Uploader {
            archive: archive.clone(),
            node,
            replicas: layout.replicas,
            completions,
            inputs: inputs.clone(),
        };
        let mut tasks = JoinSet::new();
        let upload = uploader.run(unsaved, to_ingest);
        tasks.spawn(supervise(upload, archive.clone(), inputs.clone()));
        let ingest = ingest_all(store.writer(), uploaded, stored, inputs.clone());
        tasks.spawn(supervise(ingest, archive.clone(), inputs.clone()));
        let merge = tidy::merge(archive.clone(), node, stores.clone());
        tasks.spawn(supervise(merge, archive.clone(), inputs.clone()));
        let collect = tidy::collect(archive.clone(), node, retention, retire, stores);
        tasks.spawn(supervise(collect, archive, inputs));
        Checkpointer { parts, complete, _tasks: tasks }
    }

    /// Handles [`Output::Save`](ledgerline_engine::Output::Save).
    pub fn save(&self, part: Part) {
        // This fails only after an error that is already stopping the node.
        let _ = self.parts.send(part);
    }

    /// Handles [`Output::Complete`](ledgerline_engine::Output::Complete).
    pub fn completed(&self, epoch: Epoch) {
        self.complete.send_modify(|newest| *newest = epoch.max(*newest));
    }
}

/// Writes the marker that stops every node at its next checkpoint, and keeps them from starting.
pub async fn halt(archive: &Archive, reason: &str) {
    tracing::error!("halting the ledger: {reason}");
    let written =
        timeout(HALT_WITHIN, persist("halting the ledger", || archive.halt(reason))).await;
    if !matches!(written, Ok(Ok(()))) {
        tracing::error!("cannot write the halt marker to {}; stop all nodes", archive.url());
    }
}

/// Stops the node if `task` fails or panics.
async fn supervise(
    task: impl Future<Output = Result<(), Failure>>,
    archive: Archive,
    inputs: Inputs,
) {
    let outcome = AssertUnwindSafe(task).catch_unwind().await;
    if let Ok(Err(Failure::Archive(diverged @ ArchiveError::Diverged { .. }))) = &outcome {
        halt(&archive, &diverged.to_string()).await;
    }
    match outcome.ok().context("the checkpointer panicked; this is a bug") {
        Ok(Ok(()) | Err(Failure::Store(StoreError::Superseded))) => {}
        Ok(Err(failure)) => inputs.fail(failure.into_cause()),
        Err(panic) => inputs.fail(panic),
    }
}

/// A part of a complete checkpoint, on its way into the store. The engine bounds how many there are.
struct Uploaded {
    part: Part,
    sorted: SortedPart,
    stamp: Stamp,
    /// Cancelled once the next part has come, or the replica has ended.
    hurry: CancellationToken,
}

struct Uploader {
    archive: Archive,
    node: NodeId,
    replicas: u8,
    completions: watch::Receiver<Epoch>,
    inputs: Inputs,
}

impl Uploader {
    async fn run(
        mut self,
        mut parts: mpsc::UnboundedReceiver<Part>,
        to_ingest: mpsc::UnboundedSender<Uploaded>,
    ) -> Result<(), Failure> {
        let mut hurry_on_drop = None;
        while let Some(part) = parts.recv().await {
            let hurry = CancellationToken::new();
            drop(hurry_on_drop.replace(hurry.clone().drop_guard()));
            let (mut sorted, mut part) =
                background::run("sort", || (SortedPart::new(&part), part)).await;
            self.complete(&sorted).await?;
            self.inputs.send(Input::CheckpointComplete(part.epoch));
            // The archive has the results now, and the store can take seconds over the rows.
            (part.results, sorted.results) = Default::default();
            let newest = persist("storing a checkpoint", || self.archive.newest_manifest()).await?;
            let stamp = newest.lineage.stamp(part.epoch);
            let _ = to_ingest.send(Uploaded { part, sorted, stamp, hurry });
        }
        Ok(())
    }

    /// Returns once the part's checkpoint is complete. A replica that did not upload still compares
    /// its part with the archive's first, so rows that diverged never reach its disk.
    async fn complete(&mut self, part: &SortedPart) -> Result<(), Failure> {
        const STEP: &str = "uploading a checkpoint";
        self.hears_of_completion(part.epoch, self.wait_for_turn(part)).await;
        persist(STEP, || self.archive.check_not_halted()).await?;
        let mut poll = FIRST_POLL;
        // Uploading again moves no rows, and writes the manifest if its finder died first.
        while !persist(STEP, || self.archive.upload_part(self.node.shard, part)).await?
            && !self.hears_of_completion(part.epoch, poll).await
        {
            poll = SLOWEST_POLL.min(poll * 2);
        }
        Ok(())
    }

    /// The replicas take turns at going first, so that most parts are uploaded once. Events wait
    /// for an era's last part, so for that they race.
    fn wait_for_turn(&self, part: &SortedPart) -> Duration {
        if part.ends_era {
            return Duration::ZERO;
        }
        let shuffle = xxh3_64(&part.epoch.0.to_le_bytes()) >> 1;
        let place = (shuffle + u64::from(self.node.replica)) % u64::from(self.replicas);
        (TURN + TURN_PER_ROW.mul_f64(part.delta.len() as f64)) * place as u32
    }

    async fn hears_of_completion(&mut self, epoch: Epoch, within: Duration) -> bool {
        let heard = self.completions.wait_for(|&newest| newest >= epoch);
        matches!(timeout(within, heard).await, Ok(Ok(_)))
    }
}

async fn ingest_all(
    writer: Writer,
    mut parts: mpsc::UnboundedReceiver<Uploaded>,
    stored: watch::Sender<Stored>,
    inputs: Inputs,
) -> Result<(), Failure> {
    let (mut last_begun_at, mut last_stored_at) = (Instant::now(), Instant::now());
    while let Some(Uploaded { part, sorted, stamp, hurry }) = parts.recv().await {
        let gap = std::mem::replace(&mut last_begun_at, Instant::now()).elapsed();
        let writer = writer.paced(time_per_row(gap, sorted.delta.len()), hurry);
        let left = Arc::new(Mutex::new(sorted.delta.tables().collect()));
        let time = part.time;
        let attempt = || {
            let (writer, sorted, left) = (writer.clone(), sorted.clone(), left.clone());
            background::run("ingest", move || ingest(&writer, &sorted, stamp, time, &left))
        };
        let bytes = persist("storing a checkpoint", attempt).await?;
        tracing::debug!(epoch = %part.epoch, rows = sorted.delta.len(), bytes, "stored a checkpoint");
        inputs.send(Input::CheckpointStored(part.epoch));
        let interval = std::mem::replace(&mut last_stored_at, Instant::now()).elapsed();
        stored.send_replace(Stored { bytes, interval });
        background::spawn("free", move || {
            drop(sorted);
            std::thread::sleep(HOLD_STORED_PART);
            drop(part);
        });
    }
    Ok(())
}

/// Spreads a checkpoint's writes over half of the gap since the one before. Written at once, they
/// hold up the order log's fsyncs on a shared disk.
fn time_per_row(gap: Duration, rows: usize) -> Duration {
    (gap / 2).min(LONGEST_INGEST).div_f64(rows.max(1) as f64).min(LONGEST_TIME_PER_ROW)
}

/// Puts a complete checkpoint's rows into the store, and returns their size. `left` names the
/// tables that are still to do, so that retries on a full disk don't fill it further.
fn ingest(
    writer: &Writer,
    part: &SortedPart,
    stamp: Stamp,
    time: LedgerTime,
    left: &Mutex<Vec<TableId>>,
) -> Result<u64, StoreError> {
    let (store, delta) = (writer.store(), &part.delta);
    writer.check_follows(part.previous)?;
    writer.begin(stamp)?;
    let tables = left.lock().clone();
    let threads = tables.len().min(store.resources().cores / 4);
    background::share(threads, tables, |table| {
        writer.change(table, || delta.rows_of(table))?;
        left.lock().retain(|&other| other != table);
        Ok(())
    })?;
    writer.expire(time)?;
    writer.commit(part.epoch)?;
    Ok(delta.rows().map(|(key, value)| (key.len() + value.map_or(0, <[u8]>::len)) as u64).sum())
}
