//! Taking the engine's parts to the checkpoint store and then into the state store, one after the
//! other.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::FutureExt;
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, Delta, Retention, SortedPart, Stamp,
};
use ledgerline_engine::{Changes, Input, Part};
use ledgerline_protocol::{Epoch, Layout, NodeId};
use ledgerline_state::{StateStore, StateStoreError, Writer};
use ledgerline_support::disk::Unstored;
use ledgerline_support::{Inputs, background};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::compaction::{self, Retire, Turns};
use super::failure::{Failure, persist};

const STORING: &str = "storing a checkpoint";
/// How long a replica waits for the replica ahead of it to upload.
const TURN: Duration = Duration::from_millis(300);
const TURN_PER_ROW: Duration = Duration::from_nanos(500);
/// Peers announce a completed checkpoint at once. Polling only covers the death of those that know
/// of it, so it backs off.
const FIRST_POLL: Duration = Duration::from_millis(500);
const SLOWEST_POLL: Duration = Duration::from_secs(5);
/// Outlive the engine's reference to a stored part, so that this background task pays for the
/// deallocation.
const HOLD_STORED_PART: Duration = Duration::from_millis(100);
/// Fewer rows than this are not worth another thread, nor its buffers.
const LEAST_ROWS_PER_THREAD: usize = 250_000;
/// Threads share the ingesting of a large table. Each share is a file, which RocksDB keeps open.
const MOST_SHARES: usize = 4;
const LEAST_SHARE_BYTES: usize = 12 << 20;
/// A node that must stop does not wait out an outage first.
const HALT_WITHIN: Duration = Duration::from_secs(10);

/// What a [`Checkpointer`] works with.
pub struct Setup {
    /// The state store, just restored.
    pub state_store: Arc<StateStore>,
    /// The checkpoint store.
    pub checkpoint_store: CheckpointStore,
    /// The ledger's shape.
    pub layout: Layout,
    /// This node.
    pub node: NodeId,
    /// How much the checkpoint store keeps.
    pub retention: Retention,
    /// Gets [`Input::CheckpointComplete`], [`Input::CheckpointStored`] and fatal errors.
    pub inputs: Inputs,
    /// Is told of the checkpoint before which nothing needs the order log, whenever that moves.
    pub retire: Retire,
}

/// Saves one replica's checkpoints. It stops when dropped, and none of its methods block.
pub struct Checkpointer {
    /// Bounded by the engine, which counts a part against its memory until it is stored.
    parts: mpsc::UnboundedSender<Unsaved>,
    complete: watch::Sender<Epoch>,
    _tasks: JoinSet<()>,
}

enum Unsaved {
    Part(Part, Unstored),
    Flush(Changes),
}

impl Checkpointer {
    /// Starts on the current tokio runtime.
    pub fn start(setup: Setup) -> Checkpointer {
        let Setup { state_store, checkpoint_store, layout, node, retention, inputs, retire } =
            setup;
        let epoch =
            state_store.epoch().expect("the state store is restored before checkpoints are saved");
        checkpoint_store.forget_upload_failure();
        let (parts, unsaved) = mpsc::unbounded_channel();
        let (complete, completions) = watch::channel(epoch);
        let (to_ingest, uploaded) = mpsc::unbounded_channel();
        let (stored, last_stored) = watch::channel(Duration::ZERO);
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_store(checkpoint_store.clone(), completions.clone(), inputs.clone()));
        let writer = state_store.writer();
        let uploader = Uploader {
            writer: writer.clone(),
            flushed: Vec::new(),
            checkpoint_store: checkpoint_store.clone(),
            node,
            replicas: layout.replicas,
            cores: state_store.resources().cores,
            completions,
            inputs: inputs.clone(),
        };
        let upload = uploader.run(unsaved, to_ingest);
        tasks.spawn(supervise(upload, checkpoint_store.clone(), inputs.clone()));
        let ingest = ingest_all(writer, uploaded, stored, inputs.clone());
        tasks.spawn(supervise(ingest, checkpoint_store.clone(), inputs.clone()));
        let turns = Turns::new(last_stored, node, layout.shards);
        let merge = compaction::merge(
            checkpoint_store.clone(),
            (node, state_store.slots()),
            state_store.resources(),
            turns.clone(),
        );
        tasks.spawn(supervise(merge, checkpoint_store.clone(), inputs.clone()));
        let slots = state_store.slots();
        let trim = compaction::trim(
            checkpoint_store.clone(),
            slots.clone(),
            retention,
            retire,
            turns.clone(),
        );
        tasks.spawn(supervise(trim, checkpoint_store.clone(), inputs.clone()));
        let patrol = compaction::patrol(checkpoint_store.clone(), state_store, turns.clone());
        tasks.spawn(supervise(patrol, checkpoint_store.clone(), inputs.clone()));
        let collect =
            compaction::collect(checkpoint_store.clone(), (node, slots), retention, turns);
        tasks.spawn(supervise(collect, checkpoint_store, inputs));
        Checkpointer { parts, complete, _tasks: tasks }
    }

    /// Handles [`Output::Save`](ledgerline_engine::Output::Save).
    pub fn save(&self, part: Part) {
        // This fails only after an error that is already stopping the node.
        let _ = self.parts.send(Unsaved::Part(part, Unstored::begin()));
    }

    /// Handles [`Output::Flush`](ledgerline_engine::Output::Flush).
    pub fn flush(&self, rows: Changes) {
        let _ = self.parts.send(Unsaved::Flush(rows));
    }

    /// Handles [`Output::Complete`](ledgerline_engine::Output::Complete).
    pub fn completed(&self, epoch: Epoch) {
        self.complete.send_modify(|newest| *newest = epoch.max(*newest));
    }
}

/// Writes the marker that stops every node at its next checkpoint, and keeps them from starting.
/// The checkpoints after `trusted` will be computed again.
pub async fn halt(checkpoint_store: &CheckpointStore, reason: &str, trusted: Epoch) {
    tracing::error!("halting the ledger: {reason}");
    let written = timeout(
        HALT_WITHIN,
        persist("halting the ledger", || checkpoint_store.halt_and_dispute(reason, trusted)),
    )
    .await;
    if !matches!(written, Ok(Ok(()))) {
        tracing::error!(
            "cannot write the halt marker to {}; stop all nodes",
            checkpoint_store.url()
        );
    }
}

/// Stops the node if `task` fails or panics.
async fn supervise(
    task: impl Future<Output = Result<(), Failure>>,
    checkpoint_store: CheckpointStore,
    inputs: Inputs,
) {
    let outcome = AssertUnwindSafe(task).catch_unwind().await;
    if let Ok(Err(Failure::CheckpointStore(
        diverged @ CheckpointStoreError::Diverged { previous, .. },
    ))) = &outcome
    {
        halt(&checkpoint_store, &diverged.to_string(), *previous).await;
    }
    match outcome.ok().context("the checkpointer panicked; this is a bug") {
        Ok(Ok(()) | Err(Failure::StateStore(StateStoreError::Superseded))) => {}
        Ok(Err(failure)) => inputs.fail(failure.into_cause()),
        Err(panic) => inputs.fail(panic),
    }
}

/// Tells the replica of complete checkpoints that no peer has announced. The order log and the peers
/// drop what those cover, so a replica that is behind one is stuck until it knows, and every node
/// that could tell it may be dead.
async fn follow_store(
    checkpoint_store: CheckpointStore,
    mut completions: watch::Receiver<Epoch>,
    inputs: Inputs,
) {
    let mut poller = checkpoint_store.poller();
    loop {
        tokio::select! {
            announced = completions.changed() => if announced.is_ok() { continue } else { return },
            () = poller.next(SLOWEST_POLL) => {}
        }
        let listed = checkpoint_store.checkpoints().await.inspect_err(|_| poller.repeat());
        let known = *completions.borrow();
        // Reading a manifest makes sure that it is durable. After a failure, the next turn looks again.
        if let Some(newest) = listed.unwrap_or_default().pop().filter(|&newest| newest > known)
            && checkpoint_store.manifest(newest).await.inspect_err(|_| poller.repeat()).is_ok()
            && !planted!("a-sleeper-waits-for-a-peers-word")
        {
            inputs.send(Input::CheckpointComplete(newest));
        }
    }
}

/// A part of a complete checkpoint, on its way into the state store. The engine bounds how many
/// there are.
struct Uploaded {
    part: Part,
    delta: Arc<Delta>,
    stamp: Stamp,
    counted: Unstored,
}

struct Uploader {
    writer: Writer,
    /// The rows of the next part that are in the state store already, oldest first.
    flushed: Vec<Arc<Delta>>,
    checkpoint_store: CheckpointStore,
    node: NodeId,
    replicas: u8,
    cores: usize,
    completions: watch::Receiver<Epoch>,
    inputs: Inputs,
}

impl Uploader {
    async fn run(
        mut self,
        mut parts: mpsc::UnboundedReceiver<Unsaved>,
        to_ingest: mpsc::UnboundedSender<Uploaded>,
    ) -> Result<(), Failure> {
        while let Some(unsaved) = parts.recv().await {
            let (mut part, counted) = match unsaved {
                Unsaved::Part(part, counted) => (part, counted),
                Unsaved::Flush(rows) => {
                    self.flush(rows).await?;
                    continue;
                }
            };
            let delta = self.complete(&part).await?;
            self.inputs.send(Input::CheckpointComplete(part.epoch));
            // Free the results now. They are in the checkpoint store, and ingesting the rows can
            // take seconds.
            let (results, keys) =
                (std::mem::take(&mut part.results), std::mem::take(&mut part.keys));
            let topics = part.topics.take();
            background::spawn("free", move || drop((results, keys, topics)));
            let newest = persist(STORING, || self.checkpoint_store.newest_manifest()).await?;
            let stamp = newest.lineage.stamp(part.epoch);
            let _ = to_ingest.send(Uploaded { part, delta, stamp, counted });
        }
        Ok(())
    }

    /// Puts rows into the state store ahead of their checkpoint. Until that is stored, a restart
    /// discards the state store.
    async fn flush(&mut self, rows: Changes) -> Result<(), Failure> {
        let sort = move || {
            let (sorted, spill) = (Delta::of(&rows, 1), rows.spill.clone());
            drop(rows);
            Delta::merged([&sorted], &spill)
        };
        let delta = Arc::new(background::run("sort", sort).await);
        if !delta.is_empty() {
            store(&self.writer, &delta, Stamp::UNCONFIRMED).await?;
            tracing::debug!("flushed rows ahead of their checkpoint");
            self.flushed.push(delta);
        }
        self.inputs.send(Input::Flushed);
        Ok(())
    }

    /// Returns once the part's checkpoint is complete, with the rows that the state store lacks. A
    /// replica that did not upload still compares its part with the checkpoint store's first, so
    /// rows that diverged never come to count on its disk.
    async fn complete(&mut self, part: &Part) -> Result<Arc<Delta>, Failure> {
        const STEP: &str = "uploading a checkpoint";
        let results: usize = part.results.iter().map(|results| results.count as usize).sum();
        let threads = (part.rows.most_rows() / LEAST_ROWS_PER_THREAD).min(self.cores / 4).max(1);
        let unsorted = part.clone();
        let flushed = std::mem::take(&mut self.flushed);
        let sort = move || {
            let mut sorted = SortedPart::new(&unsorted, threads);
            let unstored = sorted.delta.clone();
            if !flushed.is_empty() {
                let all = flushed.iter().chain([&unstored]).map(Arc::as_ref);
                sorted.delta = Arc::new(Delta::merged(all, &unsorted.rows.spill));
            }
            (sorted, unstored)
        };
        let (sorted, unstored) = background::run("sort", sort).await;
        let turn = TURN + TURN_PER_ROW.mul_f64((sorted.delta.len() + results) as f64);
        self.hears_of_completion(part.epoch, turn * self.place(part)).await;
        persist(STEP, || self.checkpoint_store.check_not_halted()).await?;
        let checkpoint_store = self.checkpoint_store.with_threads(threads);
        let (shard, mut poll) = (self.node.shard, FIRST_POLL);
        // A repeated upload sends no rows. It writes the manifest if the node that should have done
        // so died first.
        while !persist(STEP, || checkpoint_store.upload_part(shard, &sorted)).await?
            && !self.hears_of_completion(part.epoch, poll).await
        {
            poll = SLOWEST_POLL.min(poll * 2);
        }
        background::spawn("free", move || drop(sorted));
        Ok(unstored)
    }

    /// How many live replicas get to upload before this one. The order rotates, and most parts are
    /// uploaded only once. Events wait for a configuration's last part, so all replicas race to
    /// upload that.
    fn place(&self, part: &Part) -> u32 {
        let shuffle = xxh3_64(&part.epoch.0.to_le_bytes()) >> 1;
        let rank = |replica: u8| (shuffle + u64::from(replica)) % u64::from(self.replicas);
        let live = (0..self.replicas).filter(|replica| !part.silent_replicas.contains(replica));
        let earlier = live.filter(|&replica| rank(replica) < rank(self.node.replica));
        if part.ends_configuration { 0 } else { earlier.count() as u32 }
    }

    async fn hears_of_completion(&mut self, epoch: Epoch, within: Duration) -> bool {
        let heard = self.completions.wait_for(|&newest| newest >= epoch);
        matches!(timeout(within, heard).await, Ok(Ok(_)))
    }
}

async fn ingest_all(
    writer: Writer,
    mut parts: mpsc::UnboundedReceiver<Uploaded>,
    stored: watch::Sender<Duration>,
    inputs: Inputs,
) -> Result<(), Failure> {
    let mut last_stored_at = Instant::now();
    while let Some(Uploaded { part, delta, stamp, counted }) = parts.recv().await {
        writer.check_follows(part.previous)?;
        if planted!("a-checkpoint-is-stored-before-its-ingestion") {
            inputs.send(Input::CheckpointStored(part.epoch));
        }
        store(&writer, &delta, stamp).await?;
        let (time, epoch) = (part.time, part.epoch);
        let commit = || {
            let writer = writer.clone();
            background::run("ingest", move || {
                writer.expire(time).and_then(|()| writer.commit(epoch))
            })
        };
        persist(STORING, commit).await?;
        drop(counted);
        let bytes = delta.bytes();
        tracing::debug!(%epoch, rows = delta.len(), bytes, "stored a checkpoint");
        inputs.send(Input::CheckpointStored(part.epoch));
        let interval = std::mem::replace(&mut last_stored_at, Instant::now()).elapsed();
        stored.send_replace(interval);
        background::spawn("free", move || {
            drop(delta);
            std::thread::sleep(HOLD_STORED_PART);
            drop(part);
        });
    }
    Ok(())
}

/// Puts rows into the state store, which are from the checkpoint that `stamp` names.
async fn store(writer: &Writer, delta: &Arc<Delta>, stamp: Stamp) -> Result<(), Failure> {
    let threads = (writer.store().resources().cores / 4).max(1);
    let shares = delta.tables().flat_map(|table| {
        let shares = delta.shares_of(table, threads.min(MOST_SHARES), LEAST_SHARE_BYTES);
        shares.map(move |pieces| (table, pieces.to_vec()))
    });
    // Only the shares that are still to do are tried again, so that a full disk gets no fuller.
    let left = Arc::new(Mutex::new(BTreeMap::from_iter(shares.enumerate())));
    let attempt = || {
        let (writer, delta, left) = (writer.clone(), delta.clone(), left.clone());
        background::run("ingest", move || {
            writer.begin(stamp)?;
            let shares = left.lock().clone();
            background::share(threads.min(shares.len()), shares, |(number, (table, pieces))| {
                writer.change(table, || delta.rows_in(&pieces))?;
                left.lock().remove(&number);
                Ok::<(), StateStoreError>(())
            })
        })
    };
    persist(STORING, attempt).await
}
