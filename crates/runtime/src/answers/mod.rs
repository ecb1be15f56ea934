//! Keeping a replay from changing what was answered.
//!
//! The order log holds events, and no results. So another build, or code that reads a clock, could
//! make something else of the events since the last checkpoint. A node therefore records a digest of
//! what each batch came to, and stops instead of answering that batch differently.
//!
//! A record is in the node's own `files` before the batch's answers leave, which covers any end of
//! the process. Within about a second it is in the checkpoint store too, for the node's siblings,
//! and in case the disk or the power is lost. A disk that fails or stalls is not waited for.
//!
//! An embedded ledger has no other disk, so it syncs each record, and waits as for its order log.

mod files;
mod record;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};
use ledgerline_checkpoints::{CheckpointStore, Finding, patiently};
use ledgerline_config::identity::Identity;
use ledgerline_engine::{
    AnswerDigest, Epoch, LogCommand, MeshCommand, Message, NodeId, Output, Stop,
};
use ledgerline_support::background;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use self::files::Files;
use self::record::{Record, Records};

/// Where a node keeps its records, within its folder.
pub const ANSWERS_FOLDER: &str = "answers";
/// How long answers wait for their record to be written.
const DISK_PATIENCE: Duration = Duration::from_millis(250);
const SYNC_PATIENCE: Duration = Duration::from_secs(60);
/// Beyond this many, records for a stalled disk are dropped.
const MOST_UNWRITTEN: usize = 4096;
/// A busy replica uploads this often. A quiet one saves up turns, and uploads each record at once.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(1);
const MOST_SAVED_TURNS: u32 = 10;
/// A replica that has ended does not wait out an outage for its last upload.
const LAST_UPLOAD_WITHIN: Duration = Duration::from_secs(1);

enum Task {
    Append(Record),
    Stored(Epoch),
}

/// One replica's records. It lives on the engine's thread, and none of its methods block.
pub(crate) struct Answers {
    records: Arc<Mutex<Records>>,
    /// What keeps the records from before a loss or an operator's acceptance from counting.
    scope: [u64; 3],
    /// The epochs of the events that are rejected as poison. A verdict changes all that follows.
    verdicts: Vec<Epoch>,
    build: u64,
    tasks: Sender<Task>,
    patience: Duration,
    /// How many records have gone to the writing thread, and how many it has dealt with.
    sent: u64,
    written: Arc<AtomicU64>,
    /// When each of the records between those two was sent.
    unwritten: VecDeque<Duration>,
    /// Outputs that let answers out, each with how many records come before it.
    held: VecDeque<(u64, Output)>,
    changed: watch::Sender<()>,
    /// Gets a message when [`Answers::next_released`] may have something new.
    pub wake: Receiver<()>,
}

/// Copies a replica's records to the checkpoint store.
pub(crate) struct Uploader {
    records: Arc<Mutex<Records>>,
    changes: watch::Receiver<()>,
    checkpoint_store: CheckpointStore,
    node: NodeId,
}

impl Answers {
    /// Reads what the shard's replicas have recorded after `checkpoint`. `dir` is the node's folder,
    /// and `syncs` says whether answers wait for their records to be synced there.
    pub async fn open(
        (identity, node): (&Identity, NodeId),
        (dir, syncs): (&Path, bool),
        checkpoint_store: &CheckpointStore,
        checkpoint: Epoch,
    ) -> Result<(Answers, Uploader)> {
        let folder = dir.join(ANSWERS_FOLDER);
        let read = move || {
            let mut records = Records::default();
            let files = Files::read(&folder, |record| records.add(record));
            files
                .map(|files| (files, records))
                .with_context(|| format!("cannot read {}; check that disk", folder.display()))
        };
        let (files, mut records) = spawn_blocking(read).await??;
        for replica in identity.layout.nodes_of(node.shard) {
            let saved = patiently(|| checkpoint_store.answer_digests(replica)).await?;
            Record::read_all(&saved).for_each(|record| records.add(record));
        }
        records.forget_through(checkpoint);
        let losses = patiently(|| checkpoint_store.log_losses()).await?.accepted;
        let changes = patiently(|| checkpoint_store.accepted_changes()).await?;
        let cases = patiently(|| checkpoint_store.cases(&[])).await?;
        let rejected = cases.iter().filter(|case| case.finding == Some(Finding::Poison));

        let (tasks, to_do) = crossbeam_channel::bounded(MOST_UNWRITTEN);
        let ((waker, wake), written) = (crossbeam_channel::bounded(1), Arc::<AtomicU64>::default());
        let count = written.clone();
        background::spawn("answers", move || write_all((files, syncs), &to_do, &count, &waker));
        let answers = Answers {
            records: Arc::new(Mutex::new(records)),
            scope: [identity.ledger, losses, changes],
            verdicts: rejected.map(|case| case.call.epoch).collect(),
            build: crate::poison::build().await?,
            tasks,
            patience: if syncs { SYNC_PATIENCE } else { DISK_PATIENCE },
            sent: 0,
            written,
            unwritten: VecDeque::new(),
            held: VecDeque::new(),
            changed: watch::Sender::new(()),
            wake,
        };
        let uploader = Uploader {
            records: answers.records.clone(),
            changes: answers.changed.subscribe(),
            checkpoint_store: checkpoint_store.clone(),
            node,
        };
        Ok((answers, uploader))
    }

    /// Records what a batch has come to, unless it came to something else before.
    pub fn check(&mut self, answered: AnswerDigest, now: Duration) -> Result<(), Stop> {
        let AnswerDigest { epoch, batch, digest } = answered;
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (key, build) = (self.key(epoch, batch), self.build);
        let record = Record { epoch, key, digest, build, time_ms };
        let mut records = self.records.lock();
        if let Some(first) = records.contradicted_by(&record) {
            let by = if first.build == build { "this same build" } else { "another build" };
            return Err(Stop::Changed(format!(
                "replaying epoch {epoch} gives other results or rows than {by} gave when that \
                 epoch was answered"
            )));
        }
        records.add(record);
        drop(records);
        self.changed.send_replace(());
        if self.tasks.try_send(Task::Append(record)).is_ok() {
            self.sent += 1;
            self.unwritten.push_back(now);
        }
        Ok(())
    }

    /// The epoch of the first of these batches, given with their digests, that this build has answered.
    pub fn first_answered(&self, mut batches: impl Iterator<Item = (Epoch, u64)>) -> Option<Epoch> {
        let records = self.records.lock();
        let is_answered = |&(epoch, batch): &(Epoch, u64)| {
            records.of_batch(epoch, self.key(epoch, batch)).any(|it| it.build == self.build)
        };
        batches.find(is_answered).map(|(epoch, _)| epoch)
    }

    fn key(&self, epoch: Epoch, batch: u64) -> u64 {
        let verdicts = self.verdicts.iter().filter(|&&it| it <= epoch).count() as u64;
        let [ledger, losses, changes] = self.scope;
        xxh3_64([ledger, losses, changes, verdicts, batch].map(u64::to_le_bytes).as_flattened())
    }

    /// No replay begins before this checkpoint any more.
    pub fn note_stored(&mut self, checkpoint: Epoch) {
        self.records.lock().forget_through(checkpoint);
        let _ = self.tasks.try_send(Task::Stored(checkpoint));
    }

    /// Keeps an output that lets answers out for [`Answers::next_released`], and returns any other.
    pub fn hold(&mut self, output: Output) -> Option<Output> {
        match output {
            Output::Replies(_)
            | Output::Posted(_)
            | Output::Log(LogCommand::Publish { .. })
            | Output::Mesh(MeshCommand::Send(_, Message::Replies(_) | Message::PostReplies(_))) => {
                self.held.push_back((self.sent, output));
                None
            }
            _ => Some(output),
        }
    }

    /// The next output whose records are written, or are no longer waited for.
    pub fn next_released(&mut self, now: Duration) -> Option<Output> {
        let written = self.written.load(Ordering::Acquire);
        self.unwritten.drain(..self.unwritten.len() - (self.sent - written) as usize);
        let is_overdue = self.deadline() <= now;
        self.held.pop_front_if(|(after, _)| *after <= written || is_overdue).map(|it| it.1)
    }

    /// When the outputs that are held are released at the latest.
    pub fn deadline(&self) -> Duration {
        let oldest = self.unwritten.front().filter(|_| !self.held.is_empty());
        oldest.map_or(Duration::MAX, |sent_at| *sent_at + self.patience)
    }
}

fn write_all(
    (mut files, syncs): (Files, bool),
    tasks: &Receiver<Task>,
    written: &AtomicU64,
    waker: &Sender<()>,
) {
    let mut is_failing = false;
    for first in tasks {
        let (mut count, mut stored, mut outcome) = (0, None, Ok(()));
        // One sync covers all that have queued up, as far as the end of their file.
        for task in [first].into_iter().chain(tasks.try_iter().take(MOST_UNWRITTEN)) {
            match task {
                Task::Append(record) => {
                    (count, outcome) = (count + 1, outcome.and(files.append(&record)));
                }
                Task::Stored(checkpoint) => {
                    stored = Some(checkpoint);
                    break;
                }
            }
        }
        if count > 0 {
            let outcome = if syncs { outcome.and(files.sync()) } else { outcome };
            let was_failing = std::mem::replace(&mut is_failing, outcome.is_err());
            if let (false, Err(error)) = (was_failing, outcome) {
                tracing::warn!("only the checkpoint store keeps the digests of results: {error}");
            }
            written.fetch_add(count, Ordering::Release);
            let _ = waker.try_send(());
        }
        stored.into_iter().for_each(|checkpoint| files.note_stored(checkpoint));
    }
}

impl Uploader {
    /// Uploads while `replica` runs, and once more when it has ended.
    pub async fn beside<T>(mut self, replica: impl Future<Output = T>) -> T {
        let mut is_saved = true;
        let keep_up = async {
            let mut paid_until = Instant::now();
            while !is_saved || self.changes.changed().await.is_ok() {
                is_saved = false;
                is_saved = self.upload().await;
                let now = Instant::now();
                paid_until = paid_until.max(now) + UPLOAD_INTERVAL;
                sleep((paid_until - now).saturating_sub(UPLOAD_INTERVAL * MOST_SAVED_TURNS)).await;
            }
            std::future::pending().await
        };
        let ending = tokio::select! {
            ending = replica => ending,
            never = keep_up => never,
        };
        if !is_saved || self.changes.borrow().has_changed() {
            let _ = timeout(LAST_UPLOAD_WITHIN, self.upload()).await;
        }
        ending
    }

    async fn upload(&self) -> bool {
        let bytes = self.records.lock().encode().into();
        let saved = self.checkpoint_store.save_answer_digests(self.node, bytes).await;
        saved.inspect_err(|error| tracing::debug!(%error, "cannot save digests of results")).is_ok()
    }
}
