//! Taking the engine's parts to the checkpoint store and then into the state store, one after the
//! other.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::FutureExt;
use ledgerline_api::erased::LedgerTime;
use ledgerline_checkpoints::topics::Catalog;
use ledgerline_checkpoints::{
    CheckpointStore, CheckpointStoreError, Delta, Retention, SortedPart, Stamp, patiently,
};
use ledgerline_engine::{Changes, Input, Part, SetAside};
use ledgerline_protocol::{Epoch, Layout, NodeId};
use ledgerline_state::{StateStore, StateStoreError, Writer};
use ledgerline_support::disk::Unstored;
use ledgerline_support::{Inputs, background};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::appending::Appending;
use super::compaction::{self, Retire, Turns};
use super::failure::{Failure, persist};
use super::outage::Outage;
use crate::samples::Samples;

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

/// Takes the catalogs of a shard's topics as of a checkpoint.
pub type AdoptCatalogs = Box<dyn Fn(Epoch, Vec<Catalog>) + Send + Sync>;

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
    /// Where parts wait during a long outage of the checkpoint store.
    pub outage_dir: PathBuf,
    /// Those of the shard's topics, as of the state store's checkpoint.
    pub catalogs: Vec<Catalog>,
    /// Is told where the records of topics are, once a part is set aside there.
    pub adopt_catalogs: AdoptCatalogs,
    /// How much the checkpoint store keeps.
    pub retention: Retention,
    /// Gets [`Input::CheckpointComplete`], [`Input::CheckpointStored`] and fatal errors.
    pub inputs: Inputs,
    /// Is told of the checkpoint before which nothing needs the order log, whenever that moves.
    pub retire: Retire,
    /// The node's samples of the events that a checkpoint covers.
    pub samples: Arc<Samples>,
}

/// Saves one replica's checkpoints. It stops when dropped, and none of its methods block.
pub struct Checkpointer {
    /// Bounded by the engine, which counts a part against its memory until it is stored.
    parts: mpsc::UnboundedSender<Unsaved>,
    complete: watch::Sender<Epoch>,
    wish: watch::Sender<SetAside>,
    _tasks: JoinSet<()>,
}

enum Unsaved {
    Part(Part, Unstored),
    Flush(Changes),
}

impl Checkpointer {
    /// Starts on the current tokio runtime.
    pub fn start(setup: Setup) -> Checkpointer {
        let Setup {
            state_store,
            checkpoint_store,
            layout,
            node,
            outage_dir,
            catalogs,
            adopt_catalogs,
            retention,
            inputs,
            retire,
            samples,
        } = setup;
        let epoch =
            state_store.epoch().expect("the state store is restored before checkpoints are saved");
        checkpoint_store.forget_upload_failure();
        let (parts, unsaved) = mpsc::unbounded_channel();
        let (complete, completions) = watch::channel(epoch);
        let (to_ingest, uploaded) = mpsc::unbounded_channel();
        let (stored, last_stored) = watch::channel(Duration::ZERO);
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_store(checkpoint_store.clone(), completions.clone(), inputs.clone()));
        tasks.spawn(spare_indexes(checkpoint_store.clone(), catalogs.clone()));
        let writer = state_store.writer();
        let uploader = Uploader {
            writer: writer.clone(),
            checkpoint_store: checkpoint_store.clone(),
            node,
            replicas: layout.replicas,
            cores: state_store.resources().cores,
            completions,
            to_ingest,
            adopt_catalogs,
            samples,
            inputs: inputs.clone(),
        };
        let (wish, wishes) = watch::channel(SetAside::default());
        let upload =
            uploader.run(unsaved, Outage { dir: outage_dir, catalogs: Some(catalogs), wishes });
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
        Checkpointer { parts, complete, wish, _tasks: tasks }
    }

    /// Handles [`Output::Save`](ledgerline_engine::Output::Save).
    pub fn save(&self, part: Part) {
        // This fails only after an error that is already stopping the node.
        let _ = self.parts.send(Unsaved::Part(part, Unstored::begin()));
    }

    /// Handles [`Output::SetAside`](ledgerline_engine::Output::SetAside).
    pub fn set_aside(&self, wish: SetAside) {
        self.wish.send_replace(wish);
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

async fn spare_indexes(checkpoint_store: CheckpointStore, catalogs: Vec<Catalog>) {
    while let Err(error) = checkpoint_store.topics_shelf(0).spare_all_indexes(&catalogs).await {
        tracing::debug!(%error, "cannot copy the indexes of older segments yet");
        tokio::time::sleep(SLOWEST_POLL).await;
    }
}

/// What the state store is to take in of a checkpoint. The engine bounds how many there are. A part
/// that is set aside comes twice: first its rows, and later its stamp.
struct Ingestion {
    epoch: Epoch,
    previous: Epoch,
    time: LedgerTime,
    rows: Option<(Part, Arc<Delta>, Unstored)>,
    /// `None` until the checkpoint is complete.
    stamp: Option<Stamp>,
}

/// A part that is set aside, with this replica's [place](Uploader::place) and the ledger's time.
type Waiting = (SortedPart, u32, LedgerTime);

struct Uploader {
    writer: Writer,
    to_ingest: mpsc::UnboundedSender<Ingestion>,
    adopt_catalogs: AdoptCatalogs,
    samples: Arc<Samples>,
    checkpoint_store: CheckpointStore,
    node: NodeId,
    replicas: u8,
    cores: usize,
    completions: watch::Receiver<Epoch>,
    inputs: Inputs,
}

impl Uploader {
    async fn run(
        self,
        parts: mpsc::UnboundedReceiver<Unsaved>,
        outage: Outage,
    ) -> Result<(), Failure> {
        let ((set_aside, mut waiting), count) = (mpsc::unbounded_channel(), watch::Sender::new(0));
        let catch_up = async {
            while let Some((part, place, time)) = waiting.recv().await {
                let stamp = Some(self.complete(&part, place, 1).await?);
                let SortedPart { epoch, previous, .. } = part;
                let _ = self.to_ingest.send(Ingestion { epoch, previous, time, rows: None, stamp });
                count.send_modify(|count| *count -= 1);
            }
            Ok(())
        };
        tokio::try_join!(self.save_all(parts, outage, (set_aside, &count)), catch_up).map(drop)
    }

    /// Parts are uploaded in order, so a new one waits for the `count` of those that are set aside
    /// to reach zero, or joins them.
    async fn save_all(
        &self,
        mut parts: mpsc::UnboundedReceiver<Unsaved>,
        mut outage: Outage,
        (set_aside, count): (mpsc::UnboundedSender<Waiting>, &watch::Sender<usize>),
    ) -> Result<(), Failure> {
        // The rows of the next part that are in the state store already, oldest first.
        let mut flushed = Vec::new();
        while let Some(unsaved) = parts.recv().await {
            let (mut part, counted) = match unsaved {
                Unsaved::Part(part, counted) => (part, counted),
                Unsaved::Flush(rows) => {
                    flushed.push(self.flush(rows).await?);
                    continue;
                }
            };
            let threads =
                (part.rows.most_rows() / LEAST_ROWS_PER_THREAD).min(self.cores / 4).max(1);
            let earlier = std::mem::take(&mut flushed);
            let (sorted, delta) = self.prepare(part.clone(), earlier, threads).await;
            let place = self.place(&part);
            let upload = async {
                self.samples.save_novelties().await;
                let _ = count.subscribe().wait_for(|&count| count == 0).await;
                let stamp = self.complete(&sorted, place, threads).await?;
                let catalogs = match sorted.topics {
                    Some(_) => self.catalogs_at(sorted.epoch).await,
                    None => Some(Vec::new()),
                };
                Ok::<_, Failure>((stamp, catalogs))
            };
            let store = self.checkpoint_store.with_threads(threads);
            let (uploaded, on_disk) = tokio::select! {
                biased;
                uploaded = upload => (Some(uploaded?), None),
                on_disk = outage.set_aside(&store, &sorted, self.writer.store().slots()) => (None, Some(on_disk)),
            };
            let (stamp, catalogs) = uploaded.unzip();
            outage.catalogs = catalogs.flatten();
            if let Some(files) = on_disk.as_ref().and_then(|it| it.on_disk.as_ref()) {
                outage.catalogs = Some(files.catalogs.clone());
                (self.adopt_catalogs)(part.epoch, files.catalogs.clone());
            }
            // Free the results now. They are saved, and ingesting the rows can take seconds.
            let (results, keys) =
                (std::mem::take(&mut part.results), std::mem::take(&mut part.keys));
            let topics = part.topics.take();
            background::spawn("free", move || drop((sorted, results, keys, topics)));
            let Part { epoch, previous, time, .. } = part;
            let rows = Some((part, delta, counted));
            let _ = self.to_ingest.send(Ingestion { epoch, previous, time, rows, stamp });
            if let Some(on_disk) = on_disk {
                count.send_modify(|count| *count += 1);
                tracing::info!(%epoch, waiting = *count.borrow(), "a checkpoint waits on disk for the checkpoint store");
                let _ = set_aside.send((on_disk, place, time));
            }
        }
        Ok(())
    }

    /// Returns the whole part, and those of its rows that the state store lacks. It sorts the tables
    /// that the state store will need sorted, so that an upload need not sort them too.
    async fn prepare(
        &self,
        part: Part,
        flushed: Vec<Arc<Delta>>,
        threads: usize,
    ) -> (SortedPart, Arc<Delta>) {
        let writer = self.writer.clone();
        let prepare = move || {
            let mut whole = SortedPart::new(&part);
            let unstored = whole.delta.clone();
            let is_sorted =
                |&table: &_| !writer.is_left_to_engine(table) && !writer.may_append(table);
            unstored.sort(&Vec::from_iter(unstored.tables().filter(is_sorted)), threads);
            if flushed.iter().any(|delta| !delta.is_empty()) {
                let all = flushed.iter().chain([&unstored]).map(Arc::as_ref);
                whole.delta = Arc::new(Delta::merged(all, &part.rows.spill));
            }
            (whole, unstored)
        };
        background::run("sort", prepare).await
    }

    /// Puts rows into the state store ahead of their checkpoint. Until that is stored, a restart
    /// discards the state store.
    async fn flush(&self, rows: Changes) -> Result<Arc<Delta>, Failure> {
        let sort = move || Delta::merged([&Delta::of(&rows)], &rows.spill);
        let delta = Arc::new(background::run("sort", sort).await);
        if !delta.is_empty() {
            store(&self.writer, &delta, Stamp::UNCONFIRMED).await?;
            tracing::debug!("flushed rows ahead of their checkpoint");
        }
        self.inputs.send(Input::Flushed);
        Ok(delta)
    }

    /// Returns the stamp of the part's checkpoint, once that is complete. A replica that did not
    /// upload still compares its part with the checkpoint store's first, so rows that diverged never
    /// come to count on its disk.
    async fn complete(
        &self,
        part: &SortedPart,
        place: u32,
        threads: usize,
    ) -> Result<Stamp, Failure> {
        const STEP: &str = "uploading a checkpoint";
        let results: usize = part.results.iter().map(|results| results.count as usize).sum();
        let turn = TURN + TURN_PER_ROW.mul_f64((part.delta.len() + results) as f64);
        self.hears_of_completion(part.epoch, turn * place).await;
        persist(STEP, || self.checkpoint_store.check_not_halted()).await?;
        let checkpoint_store = self.checkpoint_store.with_threads(threads);
        let (shard, mut poll) = (self.node.shard, FIRST_POLL);
        // A repeated upload sends no rows. It writes the manifest if the node that should have done
        // so died first.
        while !persist(STEP, || checkpoint_store.upload_part(shard, part)).await?
            && !self.hears_of_completion(part.epoch, poll).await
        {
            poll = SLOWEST_POLL.min(poll * 2);
        }
        self.inputs.send(Input::CheckpointComplete(part.epoch));
        let newest =
            persist(STORING, || self.checkpoint_store.newest_manifest_since(part.epoch)).await?;
        if newest.indexed.iter().any(|&(_, built)| built == part.epoch) {
            // The part lacks the new index, so only the next configuration's restore may bring the
            // state store to this checkpoint.
            std::future::pending::<()>().await;
        }
        Ok(newest.lineage.stamp(part.epoch))
    }

    /// It waits out an outage.
    async fn catalogs_at(&self, epoch: Epoch) -> Option<Vec<Catalog>> {
        let (store, shard) = (&self.checkpoint_store, self.node.shard);
        patiently(|| async { store.catalogs_at(&store.manifest(epoch).await?, shard).await })
            .await
            .ok()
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

    async fn hears_of_completion(&self, epoch: Epoch, within: Duration) -> bool {
        let mut completions = self.completions.clone();
        let heard = completions.wait_for(|&newest| newest >= epoch);
        matches!(timeout(within, heard).await, Ok(Ok(_)))
    }
}

async fn ingest_all(
    writer: Writer,
    mut all: mpsc::UnboundedReceiver<Ingestion>,
    stored: watch::Sender<Duration>,
    inputs: Inputs,
) -> Result<(), Failure> {
    let (mut last_stored_at, mut newest_rows) = (Instant::now(), Epoch(0));
    while let Some(Ingestion { epoch, previous, time, rows, stamp }) = all.recv().await {
        if stamp.is_some() {
            writer.check_follows(previous)?;
            if planted!("a-checkpoint-is-stored-before-its-ingestion") {
                inputs.send(Input::CheckpointStored(epoch));
            }
        }
        newest_rows = newest_rows.max(epoch);
        let vouches = epoch == newest_rows || planted!("rows-set-aside-pass-for-confirmed");
        let newest = stamp.filter(|_| vouches).unwrap_or(Stamp::UNCONFIRMED);
        let delta = rows.as_ref().map_or_else(|| Arc::new(Delta::new([])), |it| it.1.clone());
        store(&writer, &delta, newest).await?;
        // Tables move and are compacted only at a commit, so rows that are ahead get one too.
        let commit = || {
            let writer = writer.clone();
            background::run("ingest", move || match stamp {
                Some(_) => writer.expire(time).and_then(|()| writer.commit(epoch)),
                None => writer.store().epoch().map_or(Ok(()), |stored| writer.commit(stored)),
            })
        };
        persist(STORING, commit).await?;
        let part = rows.map(|(part, ..)| part);
        if stamp.is_some() {
            tracing::debug!(%epoch, rows = delta.len(), bytes = delta.bytes(), "stored a checkpoint");
            inputs.send(Input::CheckpointStored(epoch));
            let interval = std::mem::replace(&mut last_stored_at, Instant::now()).elapsed();
            stored.send_replace(interval);
        } else {
            inputs.send(Input::CheckpointSetAside(epoch));
        }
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
    let appending = Arc::new(Appending::default());
    let divide = || {
        let (writer, delta, appending) = (writer.clone(), delta.clone(), appending.clone());
        background::run("ingest", move || {
            writer.begin(stamp)?;
            let mut all = Vec::new();
            for table in delta.tables() {
                let is_done = match writer.is_left_to_engine(table) {
                    true => writer.note_changes(table, delta.changed_rows(table))?,
                    false => appending.append(&writer, (&delta, table), threads)?,
                };
                if !is_done {
                    let shares =
                        delta.shares_of(table, threads.min(MOST_SHARES), LEAST_SHARE_BYTES);
                    all.extend(shares.into_iter().map(|pieces| (table, pieces)));
                }
            }
            Ok::<_, StateStoreError>(all)
        })
    };
    let shares = persist(STORING, divide).await?.into_iter();
    // Only the shares that are still to do are tried again, so that a full disk gets no fuller.
    let left = Arc::new(Mutex::new(BTreeMap::from_iter(shares.enumerate())));
    let attempt = || {
        let (writer, delta, left) = (writer.clone(), delta.clone(), left.clone());
        background::run("ingest", move || {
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
