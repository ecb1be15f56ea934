//! Reads the source partitions that the replica follows, and hands it their committed records.
//!
//! Everything odd about a source ends here: codecs, markers, aborted records and gaps. Nothing that
//! a source holds stops the node, or holds up any partition but its own. A source that loses its
//! tail is read again from where its log now differs. Its new records have a higher leader epoch,
//! so they come after everything read before, though they reuse its offsets. Where they do not, as
//! after a restore from a backup, the partition is held.

mod coordinators;
mod cutter;
mod holds;
mod landmarks;
mod markers;
mod rhythm;
mod sequences;
mod side_jobs;
mod transactions;
mod wishes;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::{Budget, KafkaConfig};
use ledgerline_engine::Input;
use ledgerline_kafka::{
    self as kafka, Batches, Client, Consumer, Content, Delivery, Error, ErrorCode, Fetched,
    Scratch, TopicPartition,
};
use ledgerline_protocol::{Chunk, Partition, Position};
use ledgerline_support::Inputs;
use tokio::sync::Semaphore;
use tokio::task::{self, AbortHandle, JoinSet};

pub use self::coordinators::Coordinators;
use self::cutter::{Cut, Cutter, Effort, Rest};
use self::holds::Holds;
pub use self::holds::skip_arguments;
pub use self::landmarks::Landmarks;
use self::markers::Marked;
use self::sequences::Sequences;
use self::side_jobs::Finding;
use self::wishes::Wish;
pub use self::wishes::Wishes;
use super::brokers::Timings;
use super::topics::Topics;

/// Reading waits while this much may be on its way to the engine's thread, which cannot pause a
/// partition for records that it has not seen yet.
const UNSEEN_BYTES: usize = 16 << 20;
/// If a sibling has ordered fewer than this many records beyond this reader, the reader reads on
/// and drops them instead of seeking.
const NEAR_RECORDS: i64 = 4096;
/// How many times a broker must refuse a position, after the lane has been read to its end, before
/// the refusal is believed. Refusals come about four times a second.
const REFUSALS: u32 = 12;
/// The time between the fetches of a replica that cuts no batches.
const STANDBY_PACE: Duration = Duration::from_millis(20);
/// The time between two questions to a leader about an obstacle.
const PROBE_PACE: Duration = Duration::from_millis(50);
/// The time between two tries at a batch or a gap that holds its partition.
const HELD_PACE: Duration = Duration::from_secs(1);
/// How many times in a row a consumer must report an open transaction before that raises an alert.
/// Reports come every two seconds.
const TRANSACTION_REPORTS: u32 = 8;
/// How many threads may decompress giant records at once. Each may need a window of 128 MiB.
const LONG_CUTS: usize = 1;

/// Reads all of one replica's sources.
pub struct Sources {
    client: Client,
    topics: Arc<Topics>,
    coordinators: Arc<Coordinators>,
    landmarks: Arc<Landmarks>,
    checkpoint_store: CheckpointStore,
    inputs: Inputs,
    consumer: Consumer,
    deliveries: kafka::Deliveries,
    followed: BTreeMap<TopicPartition, Source>,
    holds: Arc<Holds>,
    timings: Arc<Timings>,
    scratch: Scratch,
    side_jobs: JoinSet<(TopicPartition, Finding)>,
    long_cuts: Arc<Semaphore>,
    /// The sizes of the chunks sent last.
    sent_bytes: VecDeque<usize>,
    /// What was fetched before its partition was paused is dropped if it expands beyond this.
    paused_bytes: usize,
    cut_bytes: u64,
}

struct Source {
    partition: Partition,
    /// Everything before this is handed over, or ordered already.
    position: Position,
    fetched_to: i64,
    /// Whether the consumer may still be reading what a sibling has ordered.
    overtaken: bool,
    paused: bool,
    /// `Some` while the consumer cannot read its offset.
    refusals: Option<u32>,
    /// Slow work that the other partitions must not wait for. Fetching pauses until it ends.
    side_job: Option<AbortHandle>,
    /// The gaps from before the ledger's start. They are loaded when the first gap is met.
    old_gaps: Option<Arc<[Range<i64>]>>,
    /// The consumer's connection on which the partition was found to be the log that was read so far.
    trusted: Option<u64>,
    /// How many checks in a row have found that it is another.
    mistrusts: u32,
    /// How many times a leader has failed to show an obstacle that the consumer met, since any
    /// record was read.
    vain_probes: u32,
    /// Whether the side job is that check. It is needed wherever the position moves meanwhile.
    is_checking: bool,
    /// The position before which the leader was last found to have lost records.
    lost_before: Option<Position>,
    marked: Marked,
    sequences: Sequences,
}

impl Sources {
    pub fn new(
        client: &Client,
        (topics, timings): (Arc<Topics>, Arc<Timings>),
        (coordinators, landmarks): (Arc<Coordinators>, Arc<Landmarks>),
        checkpoint_store: &CheckpointStore,
        inputs: Inputs,
        config: &KafkaConfig,
        budget: Budget,
    ) -> Self {
        let mut options = budget.sources();
        let eager_pace = config.fetch_interval_ms.map_or(options.pace, Duration::from_millis);
        (options.pace, options.eager_pace) = (eager_pace.max(STANDBY_PACE), eager_pace);
        let paused_bytes = options.partition_bytes * Budget::FETCH_GROWTH;
        let (consumer, deliveries) = Consumer::start(client, options);
        Self {
            client: client.clone(),
            topics,
            coordinators,
            landmarks,
            checkpoint_store: checkpoint_store.clone(),
            inputs,
            consumer,
            deliveries,
            followed: BTreeMap::new(),
            holds: Arc::default(),
            timings,
            scratch: Scratch::default(),
            side_jobs: JoinSet::new(),
            long_cuts: Arc::new(Semaphore::new(LONG_CUTS)),
            sent_bytes: VecDeque::new(),
            paused_bytes,
            cut_bytes: budget.expanded_fetch_bytes(),
        }
    }

    /// The way for the replica to steer this reader.
    pub fn wishes(&self) -> Wishes {
        Wishes::new(self.consumer.clone(), self.holds.clone())
    }

    /// Reads what is wished for. `caught_up` says whether the replica has read a partition's lane
    /// to its end. Ends only if a side job panics.
    pub async fn run(
        mut self,
        wishes: Arc<Wishes>,
        caught_up: impl Fn(Partition) -> bool,
    ) -> anyhow::Result<()> {
        loop {
            let pending = std::mem::take(&mut *wishes.pending.lock());
            pending.into_iter().for_each(|(partition, wish)| self.grant(partition, wish));
            if self.engine_is_behind() {
                tokio::time::sleep(Duration::from_millis(1)).await;
                continue;
            }
            tokio::select! {
                biased;
                () = wishes.changed.notified() => {}
                Some(ended) = self.side_jobs.join_next_with_id() => match ended {
                    Ok((job, (name, finding))) => self.take_finding(&name, job, finding, &caught_up),
                    Err(error) if error.is_panic() => return Err(error.into()),
                    Err(_aborted) => {}
                },
                delivery = self.deliveries.next() => self.take(delivery, &caught_up),
            }
        }
    }

    fn grant(&mut self, partition: Partition, Wish { from, rewinds, paused }: Wish) {
        let name = self.topics.names.source_partition(partition);
        let far = match (self.followed.get_mut(&name), from) {
            (None, None) => return,
            (None, Some(position)) => {
                let source = Source {
                    partition,
                    position,
                    fetched_to: 0,
                    overtaken: false,
                    paused,
                    refusals: None,
                    side_job: None,
                    old_gaps: None,
                    trusted: None,
                    mistrusts: 0,
                    vain_probes: 0,
                    is_checking: false,
                    lost_before: None,
                    marked: Marked::default(),
                    sequences: Sequences::default(),
                };
                self.followed.insert(name.clone(), source);
                true
            }
            (Some(source), Some(from))
                if rewinds || source.position.trail.contradicts(&from.trail) =>
            {
                (source.position, source.trusted, source.is_checking) = (from, None, false);
                true
            }
            (Some(source), Some(from)) if from > source.position => {
                // The sibling may have read that leader's records before a restore.
                source.trusted.take_if(|_| from.leader_epoch != source.position.leader_epoch);
                let near = source.refusals.is_none()
                    && source.side_job.is_none()
                    && from.leader_epoch == source.position.leader_epoch
                    && from.offset - source.fetched_to < NEAR_RECORDS;
                (source.position, source.overtaken) = (from, true);
                self.holds.release(&name);
                !near
            }
            (Some(_), _) => false,
        };
        let source = self.source(&name);
        source.paused = paused;
        if far && !source.is_checking {
            self.seek(&name);
        } else if source.side_job.is_none() {
            self.consumer.set_paused(&name, paused);
        }
    }

    fn source(&mut self, name: &TopicPartition) -> &mut Source {
        self.followed.get_mut(name).expect("only followed partitions are read")
    }

    /// Makes the consumer go on from the source's position.
    fn seek(&mut self, name: &TopicPartition) {
        let Source { partition, position, .. } = self.followed[name];
        let leader_epoch = Some(self.holds.leader_epoch_at(partition, position));
        let leader_epoch = leader_epoch.filter(|epoch| *epoch >= 0);
        self.fetch_from(name, kafka::Position { offset: position.offset, leader_epoch });
    }

    fn fetch_from(&mut self, name: &TopicPartition, position: kafka::Position) {
        let source = self.source(name);
        (source.fetched_to, source.overtaken, source.refusals) = (position.offset, false, None);
        source.side_job.take().inspect(|job| job.abort());
        self.consumer.assign_exactly(name, self.topics.id(&name.topic), position);
        self.consumer.set_paused(name, self.followed[name].paused);
    }

    /// Whether too many bytes may be waiting for the engine's thread. The queue only tells its
    /// length, so assume that it holds this reader's latest chunks.
    fn engine_is_behind(&mut self) -> bool {
        self.sent_bytes.truncate(self.inputs.waiting());
        self.sent_bytes.iter().sum::<usize>() > UNSEEN_BYTES
    }

    fn take(&mut self, delivery: Delivery, caught_up: impl Fn(Partition) -> bool) {
        let Delivery { partition: name, content, connection, .. } = delivery;
        let source = self.followed.get_mut(&name).expect("only followed partitions are assigned");
        let is_about_log = match &content {
            Content::Failed { error, .. } => error.code() == Some(ErrorCode::OffsetOutOfRange),
            Content::Records(_) | Content::Diverged { .. } => true,
        };
        match content {
            // It was fetched before the pause took hold, and will be fetched again.
            _ if source.side_job.is_some() => {}
            _ if is_about_log && source.trusted != Some(connection) => {
                self.check_landmarks(&name, connection, content);
            }
            Content::Records(fetched) if fetched.is_blocked() => {
                let at = fetched.from;
                if source.overtaken {
                    self.seek(&name);
                } else if at.offset < fetched.last_stable_offset {
                    self.look_for_obstacle(&name, at, PROBE_PACE);
                } else {
                    let reports = source.refusals.get_or_insert(0);
                    *reports += 1;
                    if *reports >= TRANSACTION_REPORTS {
                        self.holds.wait_for_transaction(&name, at.offset);
                    }
                }
            }
            Content::Records(fetched) => self.take_records(&name, fetched),
            Content::Diverged { .. } => self.check_landmarks(&name, connection, content),
            // Missing and recreated topics are for the watch on topics to judge.
            Content::Failed { error, .. } if error.is_retriable() => {}
            Content::Failed { .. } if source.overtaken => self.seek(&name),
            Content::Failed { at, error } => {
                // A replica that is behind its lane will be told to follow from further on.
                let refusals = source.refusals.get_or_insert(0);
                *refusals += u32::from(caught_up(source.partition));
                let may_be_skipped = matches!(error, Error::Damaged(_) | Error::Unsupported(_))
                    || error.code() == Some(ErrorCode::OffsetOutOfRange);
                let skip_end = self.holds.skip_end(source.partition, source.position, at.offset);
                if may_be_skipped && (*refusals >= REFUSALS || skip_end.is_some()) {
                    self.look_for_obstacle(&name, at, PROBE_PACE);
                } else if *refusals >= REFUSALS {
                    self.holds.hold_unreadable(&name, at.offset, &error.to_string());
                }
            }
        }
    }

    fn take_records(&mut self, name: &TopicPartition, fetched: Fetched) {
        // A later leader's records before the position are new only if a tail was lost there.
        let Source { position, lost_before, .. } = self.followed[name];
        if fetched.from.offset < position.offset
            && lost_before != Some(position)
            && (Batches::new(&fetched.bytes).flatten())
                .any(|batch| batch.leader_epoch() > position.leader_epoch)
        {
            return self.seek(name);
        }
        let doubted = match self.first_doubted(name, &fetched) {
            Ok(doubted) => doubted,
            Err(scan) => return self.look_for_markers(name, scan, fetched),
        };
        let Source { partition, position, overtaken, .. } = self.followed[name];
        if fetched.next.offset > position.offset {
            self.timings.fetched(partition, &fetched);
        }
        let (holds, old_gaps) = (self.holds.clone(), self.followed[name].old_gaps.clone());
        self.landmarks.note(name, &fetched);
        if let Some(gap) = self.source(name).sequences.pass(&fetched) {
            self.holds.report_producer_gap(name, gap);
        }
        let cut_bytes = self.cut_bytes;
        let cut_with = move |fetched: &Fetched, scratch: &mut Scratch, effort| {
            let old_gaps = old_gaps.as_deref().unwrap_or_default();
            let may_pass = |at, gap: &Range<i64>| holds.may_pass(partition, old_gaps, at, gap);
            Cutter::cut(
                partition,
                position,
                (fetched, doubted),
                scratch,
                (effort, cut_bytes),
                &may_pass,
            )
        };
        let cut = cut_with(&fetched, &mut self.scratch, Effort::Short);
        if cut.rest != Rest::Unread || cut.to != position || overtaken {
            return self.hand_over(name, fetched.from, cut);
        }
        // Any number of partitions may wait for a thread, so those that do hold no decoder.
        let threads = self.long_cuts.clone();
        let is_next = self.side_jobs.len() < LONG_CUTS;
        let mut scratch =
            Box::new(if is_next { self.scratch.split_off() } else { Scratch::default() });
        self.start_side_job(name, async move {
            let permit = threads.acquire_owned().await;
            let cut = task::spawn_blocking(move || {
                let cut = cut_with(&fetched, &mut scratch, Effort::Long);
                drop(permit);
                Finding::Cut(fetched.from, cut, scratch)
            });
            cut.await.expect("cutting does not panic")
        });
    }

    fn hand_over(&mut self, name: &TopicPartition, fetched_from: kafka::Position, cut: Cut) {
        let bytes: usize = cut.chunks.iter().map(Chunk::bytes).sum();
        if self.followed[name].paused && bytes > self.paused_bytes {
            return self.seek(name);
        }
        let source = self.source(name);
        let is_stuck = cut.to == source.position && !source.overtaken;
        (source.position, source.refusals) = (cut.to, None);
        if !is_stuck {
            source.vain_probes = 0;
        }
        cut.chunks.into_iter().for_each(|chunk| self.send(chunk));
        if let Some((offsets, why)) = cut.fault {
            tracing::warn!(
                "offsets {offsets:?} of {name} are rejected as malformed, because no consumer can \
                 read their batch from there on: {why}. Look for the producer that wrote it"
            );
        }
        match cut.rest {
            Rest::Obstacle if is_stuck => {
                let delay = if self.holds.is_held(name) { HELD_PACE } else { PROBE_PACE };
                return self.look_for_obstacle(name, fetched_from, delay);
            }
            Rest::Transaction { offset } if is_stuck => {
                return self.wait_at_transaction(name, fetched_from, offset);
            }
            Rest::EpochFalls { offset } if is_stuck => {
                self.holds.hold_falling_epoch(name, offset);
                return self.rest(name, HELD_PACE);
            }
            Rest::Obstacle | Rest::Transaction { .. } | Rest::EpochFalls { .. } | Rest::Unread => {
                self.seek(name);
            }
            Rest::Nothing { next } if self.followed[name].side_job.is_some() => {
                self.fetch_from(name, next);
            }
            Rest::Nothing { next } => self.source(name).fetched_to = next.offset,
        }
        self.holds.release(name);
    }

    fn send(&mut self, chunk: Chunk) {
        self.sent_bytes.push_front(chunk.bytes());
        self.inputs.send(Input::Source(chunk));
    }
}
