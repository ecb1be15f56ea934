//! Keeping a replay from changing what was answered.
//!
//! The order log holds events, and no results. So another build, or code that reads a clock, could
//! make something else of the events since the last checkpoint. A node therefore records a digest of
//! what each batch came to, and stops instead of answering that batch differently.
//!
//! A record is in the node's own `files` before the batch's answers leave, which covers any end of
//! the process. Within about a second it is in the checkpoint store too, for the node's siblings,
//! and in case the disk or the power is lost. A disk that fails or stalls is not waited for.
//! What another build may do where records are missing is in `gaps`.
//!
//! An embedded ledger has no other disk, so it syncs each record, and waits as for its order log.

mod files;
mod gaps;
mod record;
mod uploader;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender};
use ledgerline_checkpoints::{AnsweringRun, Finding, patiently};
use ledgerline_engine::{AnswerDigest, Epoch, LogCommand, MeshCommand, Message, Output, Stop};
use ledgerline_support::background;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use self::files::Files;
pub(crate) use self::gaps::Siblings;
use self::gaps::{Disk, Saved};
use self::record::{Record, Records};
pub(crate) use self::uploader::Uploader;

/// Where a node keeps its records, within its folder.
pub const ANSWERS_FOLDER: &str = "answers";
/// How long answers wait for their record to be written.
const DISK_PATIENCE: Duration = Duration::from_millis(250);
const SYNC_PATIENCE: Duration = Duration::from_secs(60);
/// Beyond this many, records for a stalled disk are dropped.
const MOST_UNWRITTEN: usize = 4096;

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
    /// Whether another build may have answered batches of which there is no record.
    has_gap: bool,
    /// Tells the uploader of each new record, and whether the replay has ended.
    changed: watch::Sender<bool>,
    /// Gets a message when [`Answers::next_released`] may have something new.
    pub wake: Receiver<()>,
}

impl Answers {
    /// Reads what the shard's replicas have recorded after `checkpoint`. `dir` is the node's folder.
    pub async fn open(
        siblings @ Siblings { config, identity, node, checkpoint_store }: Siblings<'_>,
        dir: &Path,
        checkpoint: Epoch,
        only_replays: bool,
    ) -> Result<(Answers, Uploader)> {
        let (folder, syncs) = (dir.join(ANSWERS_FOLDER), !config.is_cluster());
        let read = move || {
            let mut records = Records::default();
            let files = Files::read(&folder, |record| records.add(record))
                .with_context(|| format!("cannot read {}; check that disk", folder.display()))?;
            let newest = records.newest();
            let disk = (!syncs).then(|| Disk { name: gaps::name_disk(&folder), newest });
            anyhow::Ok((files, records, disk))
        };
        let (files, mut records, disk) = spawn_blocking(read).await??;
        let changes = patiently(|| checkpoint_store.accepted_changes()).await?;
        let (scope, build) =
            ((identity.configuration.number, changes), crate::poison::build().await?);
        let mut others = Vec::new();
        for replica in identity.layout.nodes_of(node.shard) {
            // A run ends after its last upload, so it is read first.
            let run = patiently(|| checkpoint_store.answering_run(replica)).await?;
            let saved = patiently(|| checkpoint_store.answer_digests(replica)).await?;
            let epochs = Record::read_all(&saved).inspect(|it| records.add(*it)).map(|it| it.epoch);
            let newest = epochs.max().unwrap_or_default();
            others.push(Saved { run: run.filter(|it| it.scope == scope), newest });
        }
        let own = others.remove(node.replica.into());
        let mut run = disk.map(|disk| {
            let gaps = gaps::find(&disk, checkpoint, &own, &others);
            AnsweringRun { scope, build, disk: disk.name, has_ended: false, gaps }
        });
        // A replay for an export borrows the node's name, and no sibling compares with it.
        if let Some(run) = run.as_mut().filter(|_| !only_replays) {
            if gaps::has_gap_of_another_build(run) && siblings.have_witness().await? {
                run.gaps.clear();
            }
            if own.run.as_ref() != Some(run) {
                patiently(|| checkpoint_store.save_answering_run(node, run)).await?;
            }
        }
        records.forget_through(checkpoint);
        let losses = patiently(|| checkpoint_store.log_losses()).await?.accepted;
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
            build,
            tasks,
            patience: if syncs { SYNC_PATIENCE } else { DISK_PATIENCE },
            sent: 0,
            written,
            unwritten: VecDeque::new(),
            held: VecDeque::new(),
            has_gap: run.as_ref().is_some_and(gaps::has_gap_of_another_build),
            changed: watch::Sender::new(false),
            wake,
        };
        let uploader = Uploader {
            records: answers.records.clone(),
            changes: answers.changed.subscribe(),
            checkpoint_store: checkpoint_store.clone(),
            node,
            run,
        };
        Ok((answers, uploader))
    }

    /// Records what a batch has come to, unless it came to something else before, or may have.
    pub fn check(
        &mut self,
        answered: AnswerDigest,
        end_of_replay: Option<Epoch>,
        now: Duration,
    ) -> Result<(), Stop> {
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
        if self.has_gap && end_of_replay.is_none_or(|end| epoch <= end) && !records.covers(&record)
        {
            return Err(Stop::Unchecked(epoch));
        }
        records.add(record);
        drop(records);
        self.changed.send_modify(|_| {});
        if self.tasks.try_send(Task::Append(record)).is_ok() {
            self.sent += 1;
            self.unwritten.push_back(now);
        }
        Ok(())
    }

    /// Whether this build has answered the batch with this digest, also before a verdict on an earlier
    /// event. Without a digest, whether anything from that epoch on has been answered.
    pub fn has_answered(&self, epoch: Epoch, batch: Option<u64>) -> bool {
        let records = self.records.lock();
        let Some(batch) = batch else { return records.newest() >= epoch };
        let keys = (0..=self.verdicts_through(epoch)).map(|count| self.key_after(count, batch));
        keys.flat_map(|key| records.of_batch(epoch, key)).any(|it| it.build == self.build)
    }

    fn key(&self, epoch: Epoch, batch: u64) -> u64 {
        self.key_after(self.verdicts_through(epoch), batch)
    }

    fn verdicts_through(&self, epoch: Epoch) -> u64 {
        self.verdicts.iter().filter(|&&it| it <= epoch).count() as u64
    }

    fn key_after(&self, verdicts: u64, batch: u64) -> u64 {
        let [ledger, losses, changes] = self.scope;
        xxh3_64([ledger, losses, changes, verdicts, batch].map(u64::to_le_bytes).as_flattened())
    }

    /// Every batch that was answered before this replica started has a record now.
    pub fn note_replayed(&mut self) {
        self.changed.send_replace(true);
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
