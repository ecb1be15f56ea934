//! Reads the source partitions that the replica follows, and hands it their committed records.
//!
//! Everything odd about a source ends here: codecs, markers, aborted records and gaps. A source
//! that loses its tail is read again from where its log now differs. Its new records have a higher
//! leader epoch, so they come after everything read before, though they reuse its offsets.

mod cutter;
mod rhythm;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use ledgerline_engine::{Input, Partition, Position};
use ledgerline_kafka::{
    self as kafka, Client, Consumer, Content, Delivery, ErrorCode, Fetched, OffsetOf, Scratch,
    TopicPartition,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use self::cutter::Cutter;
use self::rhythm::Rhythm;
use super::topics::Topics;
use crate::Inputs;
use crate::config::{Budget, KafkaConfig};

/// Reading waits while this much may be on its way to the engine's thread, which cannot pause a
/// partition for records that it has not seen yet.
const UNSEEN_BYTES: usize = 16 << 20;
/// A reader that a sibling has overtaken by fewer records than this reads on, and drops them.
const NEAR_RECORDS: i64 = 4096;
/// How often a position must be refused, with its lane read to the end, before that is believed.
/// Refusals come about four times a second.
const REFUSALS: u32 = 12;
/// The time between the fetches of a replica that cuts no batches.
const STANDBY_PACE: Duration = Duration::from_millis(20);

/// What the replica wants of its sources.
pub struct Wishes {
    pending: Mutex<BTreeMap<Partition, Wish>>,
    changed: Notify,
    rhythm: Mutex<Rhythm>,
    consumer: Consumer,
}

#[derive(Default)]
struct Wish {
    from: Option<Position>,
    paused: bool,
}

impl Wishes {
    pub fn follow(&self, partition: Partition, from: Position) {
        self.pending.lock().insert(partition, Wish { from: Some(from), paused: false });
        self.changed.notify_one();
    }

    pub fn pause(&self, partition: Partition) {
        self.pending.lock().entry(partition).or_default().paused = true;
        self.changed.notify_one();
    }

    /// The replica has just cut a batch.
    pub fn note_cut(&self) {
        let next = self.rhythm.lock().cut(Instant::now());
        next.into_iter().for_each(|times| self.consumer.want_between(times));
    }
}

/// Reads all of one replica's sources.
pub struct Sources {
    client: Client,
    topics: Arc<Topics>,
    inputs: Inputs,
    skip_deleted_input: bool,
    consumer: Consumer,
    deliveries: kafka::Deliveries,
    followed: BTreeMap<TopicPartition, Source>,
    scratch: Scratch,
    /// The sizes of the chunks sent last.
    sent_bytes: VecDeque<usize>,
}

struct Source {
    partition: Partition,
    /// Everything before this is handed over, or ordered already.
    position: Position,
    fetched_to: i64,
    /// Whether the consumer may still be reading what a sibling has ordered.
    overtaken: bool,
    paused: bool,
    /// `Some` while the consumer's offset is out of range.
    refusals: Option<u32>,
}

impl Sources {
    pub fn new(
        client: &Client,
        topics: Arc<Topics>,
        inputs: Inputs,
        config: &KafkaConfig,
        budget: Budget,
    ) -> Self {
        let mut options = budget.sources();
        options.pace = config.fetch_interval_ms.map_or(options.pace, Duration::from_millis);
        options.idle_pace = if std::env::var("LL_RHYTHM").is_ok() {
            options.pace.max(STANDBY_PACE)
        } else {
            options.pace
        }; // TEMP
        let (consumer, deliveries) = Consumer::start(client, options);
        let (client, (followed, scratch, sent_bytes)) = (client.clone(), Default::default());
        Self {
            client,
            topics,
            inputs,
            skip_deleted_input: config.skip_deleted_input,
            consumer,
            deliveries,
            followed,
            scratch,
            sent_bytes,
        }
    }

    /// The way for the replica to steer this reader.
    pub fn wishes(&self) -> Wishes {
        let (pending, changed, rhythm) = Default::default();
        Wishes { pending, changed, rhythm, consumer: self.consumer.clone() }
    }

    /// Reads what is wished for. `caught_up` says whether the replica has read a partition's lane
    /// to its end. Ends only with an error that trying again cannot cure.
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
                delivery = self.deliveries.next() => self.take(delivery, &caught_up).await?,
            }
        }
    }

    fn grant(&mut self, partition: Partition, Wish { from, paused }: Wish) {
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
                };
                self.followed.insert(name.clone(), source);
                true
            }
            (Some(source), Some(from)) if from > source.position => {
                let near = source.refusals.is_none()
                    && from.leader_epoch == source.position.leader_epoch
                    && from.offset - source.fetched_to < NEAR_RECORDS;
                (source.position, source.overtaken) = (from, true);
                !near
            }
            (Some(_), _) => false,
        };
        self.followed.entry(name.clone()).and_modify(|source| source.paused = paused);
        if far {
            self.seek(&name);
        } else {
            self.consumer.set_paused(&name, paused);
        }
    }

    /// Makes the consumer go on from the source's position.
    fn seek(&mut self, name: &TopicPartition) {
        let Position { leader_epoch, offset } = self.followed[name].position;
        let leader_epoch = Some(leader_epoch).filter(|epoch| *epoch >= 0);
        self.fetch_from(name, kafka::Position { offset, leader_epoch });
    }

    fn fetch_from(&mut self, name: &TopicPartition, position: kafka::Position) {
        let source = self.followed.get_mut(name).expect("the source is followed");
        (source.fetched_to, source.overtaken, source.refusals) = (position.offset, false, None);
        self.consumer.assign_exactly(name, self.topics.id(&name.topic), position);
        self.consumer.set_paused(name, source.paused);
    }

    /// Of all that waits for the engine, the worst case is that it is our latest chunks.
    fn engine_is_behind(&mut self) -> bool {
        self.sent_bytes.truncate(self.inputs.waiting());
        self.sent_bytes.iter().sum::<usize>() > UNSEEN_BYTES
    }

    async fn take(
        &mut self,
        Delivery { partition: name, content, .. }: Delivery,
        caught_up: impl Fn(Partition) -> bool,
    ) -> anyhow::Result<()> {
        let source = self.followed.get_mut(&name).expect("only followed partitions are assigned");
        match content {
            Content::Records(fetched) => self.hand_over(&name, &fetched)?,
            Content::Diverged { from, to } => {
                (source.fetched_to, source.refusals) = (to.offset, None);
                tracing::warn!(
                    "Kafka lost offsets {}..{} of {name} and will reuse them. Whatever of them is \
                     in the order log still counts; an event without a result is safe to resend",
                    to.offset,
                    from.offset,
                );
            }
            // Missing and recreated topics are for the watch on topics to judge.
            Content::Failed { error, .. } if error.is_retriable() => {}
            Content::Failed { .. } if source.overtaken => self.seek(&name),
            Content::Failed { at, error } if error.code() == Some(ErrorCode::OffsetOutOfRange) => {
                // A replica that is behind its lane will be told to follow from further on.
                let refusals = source.refusals.get_or_insert(0);
                *refusals += u32::from(caught_up(source.partition));
                if *refusals >= REFUSALS {
                    *refusals = 0;
                    self.out_of_range(&name, at.offset).await?;
                }
            }
            Content::Failed { error, .. } => bail!("cannot read {name}: {error}"),
        }
        Ok(())
    }

    fn hand_over(&mut self, name: &TopicPartition, fetched: &Fetched) -> anyhow::Result<()> {
        let source = self.followed.get_mut(name).expect("the source is followed");
        let cut = Cutter::cut(source.partition, source.position, fetched, &mut self.scratch)
            .with_context(|| {
                format!(
                    "cannot read {name}; check its leader's disk. To go on without that batch, \
                     delete the records up to its end and set `skip_deleted_input` under [kafka]"
                )
            })?;
        (source.position, source.fetched_to, source.refusals) = (cut.to, fetched.next.offset, None);
        for chunk in cut.chunks {
            self.sent_bytes.push_front(chunk.bytes());
            self.inputs.send(Input::Source(chunk));
        }
        if !cut.whole {
            self.seek(name);
        }
        Ok(())
    }

    async fn out_of_range(&mut self, name: &TopicPartition, offset: i64) -> anyhow::Result<()> {
        let Ok(start) = self.client.offset(name, OffsetOf::Start).await else { return Ok(()) };
        if start <= offset {
            tracing::warn!("{name} has no offset {offset}; waiting for a leader that has it");
            return Ok(());
        }
        let loss =
            format!("offsets {offset}..{start} of {name} were deleted before they were read");
        if !self.skip_deleted_input {
            bail!(
                "{loss}. Raise the topic's retention. To go on without those events, set \
                 `skip_deleted_input = true` under [kafka] for one start of the nodes; the \
                 events never took effect, and are safe to resend"
            );
        }
        tracing::error!("{loss}; going on without them, as `skip_deleted_input` allows");
        self.fetch_from(name, kafka::Position::at(start));
        Ok(())
    }
}
