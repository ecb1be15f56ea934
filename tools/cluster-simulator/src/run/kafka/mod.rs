//! Kafka: its topics, what producers and faults do to them, and the checks of what is published.
//!
//! The brokers speak Kafka's protocol (`requests.rs`), but share one copy of each partition
//! (`log.rs`). So a lagging follower shows only as a tail that an election takes.

mod log;
mod quirks;
mod requests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_kafka::{BatchWriter, Batches, Compression, ProducerSequence, Scratch};
use ledgerline_protocol::{Epoch, LaneId, Partition, Results};
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{millis, value_of};
use serde_json::Value;
use tokio::sync::Notify;

use self::log::{Holds, Log};
use self::quirks::Quirks;
use super::machines::FIRST_BROKER;
use super::{World, after, listen};

const FIRST_PORT: u16 = 9_092;
/// The one producer id that is ever given out.
const PRODUCER_ID: i64 = 7;

pub struct Kafka {
    pub brokers: Vec<Broker>,
    /// A topic's id is its place here, plus one.
    topics: Vec<Topic>,
    /// Wakes the fetches that wait for records.
    changed: Arc<Notify>,
    quirks: Quirks,
}

#[derive(Clone, Default)]
pub struct Broker {
    /// How many faults keep it out of the cluster.
    pub fencings: u32,
    /// How often it has started. A connection does not outlive a start.
    life: u64,
}

struct Topic {
    name: String,
    settings: BTreeMap<String, String>,
    partitions: Vec<Log>,
}

pub fn port_of(broker: usize) -> u16 {
    FIRST_PORT + broker as u16
}

pub async fn start(brokers: usize) {
    for broker in 0..brokers {
        let listener = listen(port_of(broker), FIRST_BROKER + broker).await;
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(requests::serve(broker, socket));
            }
        });
    }
}

impl Topic {
    /// What the ledger calls the events that one of this topic's partitions has the results of.
    fn results_of(&self, index: usize) -> Option<Partition> {
        let (stream, kind) = self.name.strip_prefix("stream-")?.split_once('.')?;
        let stream = StreamId(stream.parse().ok()?);
        Some(match kind {
            "posted" => Partition::posted(stream, LaneId(index as u16)),
            _ => Partition::of_source(stream, index as u32),
        })
    }
}

impl Kafka {
    pub fn new(brokers: usize, seed: u64) -> Kafka {
        Kafka {
            brokers: vec![Broker::default(); brokers],
            topics: Vec::new(),
            changed: Arc::default(),
            quirks: Quirks::new(seed),
        }
    }

    fn topic(&mut self, name: &str) -> Option<&mut Topic> {
        self.topics.iter_mut().find(|topic| topic.name == name)
    }

    fn source(&mut self, stream: StreamId, suffix: &str) -> &mut Vec<Log> {
        let topic = self.topic(&format!("stream-{}{suffix}", stream.0));
        &mut topic.expect("a stream has its topics").partitions
    }

    /// Every partition, with whose results it holds unless it is a source's.
    fn logs(&mut self) -> impl Iterator<Item = (Option<Partition>, &mut Log)> {
        self.topics.iter_mut().flat_map(|topic| {
            let names: Vec<_> =
                (0..topic.partitions.len()).map(|it| topic.results_of(it)).collect();
            names.into_iter().zip(&mut topic.partitions)
        })
    }

    pub fn results_log(&mut self, partition: Partition) -> &mut Log {
        self.logs().find(|(it, _)| *it == Some(partition)).expect("it has a results partition").1
    }

    fn live_brokers(&self) -> Vec<usize> {
        (0..self.brokers.len()).filter(|&broker| self.brokers[broker].fencings == 0).collect()
    }

    fn restart(&mut self, broker: usize) {
        self.brokers[broker].life += 1;
        os::reset_connections(FIRST_BROKER + broker);
    }
}

impl World {
    fn any_partition(&mut self) -> Partition {
        let stream = StreamId(self.dice.index(self.scenario.streams(self.configuration)) as u16);
        Partition::of_source(stream, self.dice.index(self.kafka.source(stream, "").len()) as u32)
    }

    /// Writes events to the sources, in batches of any size.
    pub(super) fn produce(&mut self, mut count: u64) {
        while count > 0 {
            let (partition, records) = (self.any_partition(), self.dice.within(1..=count.min(20)));
            self.produce_to(partition, records);
            count -= records;
        }
    }

    fn produce_to(&mut self, partition: Partition, records: u64) {
        let log = &mut self.kafka.source(partition.stream, "")[partition.index as usize];
        let (first, mut writer) = (self.history.next_id(), BatchWriter::default());
        for offset in (log.end()..).take(records as usize) {
            // Where offsets are used again, only an id tells results apart.
            let (id, needs_id) = (self.history.next_id() as u64, offset < log.highest_offset);
            let content = self.scenario.workload.content(&mut self.dice, id, needs_id);
            writer.push(None, value_of(&content).as_deref(), &[]);
            self.history.sent(partition, offset, content, os::now());
        }
        let batch = writer.finish(None, self.dice.pick(&[Compression::None, Compression::Lz4]));
        let end = log.append(&batch, Holds::Events(first..self.history.next_id())).offsets.end;
        log.commit(end);
        self.kafka.changed.notify_waiters();
    }

    pub(super) fn add_partition(&mut self) {
        self.note("late partitions");
        let stream = self.any_partition().stream;
        let leader = self.kafka.source(stream, "")[0].leader;
        for suffix in ["", ".results"] {
            self.kafka.source(stream, suffix).push(Log::led_by(leader));
        }
        let index = self.kafka.source(stream, "").len() as u32 - 1;
        self.produce_to(Partition::of_source(stream, index), 1);
    }

    /// A batch of the ledger's has landed after `first` results. It must hold the next ones.
    fn check_published(&mut self, partition: Partition, first: u64, bytes: &[u8]) {
        if self.scenario.flaw.is_some() {
            return;
        }
        let mut all = Vec::new();
        for batch in Batches::new(bytes).flatten() {
            let read = batch.read(&mut Scratch::default(), 0, |record| {
                let value = record.value.unwrap_or_default();
                let json: Value = serde_json::from_slice(value).unwrap_or_default();
                let epoch = json.get("result").unwrap_or(&json)["epoch"].as_u64().unwrap_or(0);
                let number = first + all.len() as u64;
                all.push(Results::new(partition, Epoch(epoch), number, [(record.key, value)]));
                std::ops::ControlFlow::Continue(())
            });
            if let Err(error) = read {
                self.fail(Promise::ExactlyOnce, format!("results cannot be read: {error}"));
            }
        }
        let verdict = all.iter().try_for_each(|results| self.history.publishing(results));
        self.expect(verdict);
    }

    /// How many results are known, and are not in their partitions.
    pub(super) fn unpublished(&mut self) -> u64 {
        let results = self.kafka.logs().filter_map(|(partition, log)| Some((partition?, log)));
        results.map(|(it, log)| self.history.result_count(it) - log.results_in(log.committed)).sum()
    }

    /// Holds an election wherever `moves` says. The new leader may lack what was not committed.
    fn elect(&mut self, leader: usize, forgets: bool, moves: impl Fn(&Log, bool) -> bool) {
        for (_, log) in self.kafka.logs() {
            if moves(log, self.dice.one_in(2)) {
                log.elect(
                    leader,
                    log.committed + self.dice.index(log.batches.len() - log.committed + 1),
                );
                if forgets {
                    log.forget_producers();
                }
            }
        }
        self.kafka.changed.notify_waiters();
    }

    pub(super) fn fence(&mut self, broker: usize) {
        self.kafka.brokers[broker].fencings += 1;
        let others = self.kafka.live_brokers();
        if !others.is_empty() {
            let leader = self.dice.pick(&others);
            self.elect(leader, false, |log, _| log.leader == broker);
        }
    }

    /// Some partitions move to one broker. If it has come back empty, it forgets the producer.
    pub(super) fn move_leaders(&mut self) {
        let (broker, was_wiped) = (self.dice.index(self.scenario.brokers), self.dice.one_in(2));
        if was_wiped {
            self.kafka.restart(broker);
        }
        self.elect(broker, was_wiped, |log, by_chance| log.leader == broker || by_chance);
    }

    pub(super) fn cut_brokers_power(&mut self) {
        (0..self.scenario.brokers).for_each(|broker| self.kafka.restart(broker));
        for (results, log) in self.kafka.logs() {
            let most = self.dice.pick(&[0, 1, 4, if results.is_some() { usize::MAX } else { 10 }]);
            let kept = log.batches.len() - self.dice.index(most.min(log.batches.len()) + 1);
            for lost in log.elect(self.dice.index(self.scenario.brokers), kept) {
                lost.events.for_each(|id| self.history.lost(id));
                self.witness.note(if results.is_some() {
                    "result batches lost"
                } else {
                    "source batches lost"
                });
            }
        }
        self.kafka.changed.notify_waiters();
    }

    /// The writer keeps the log's end ahead of the high watermark.
    pub(super) fn start_foreign_writer(&mut self, span: Duration) {
        let (partition, gap) = (self.any_partition(), millis(self.dice.pick(&[20, 300])));
        self.write_foreign_batch(partition, gap, os::now() + span);
    }

    fn write_foreign_batch(&mut self, partition: Partition, gap: Duration, until: Duration) {
        let (records, log) = (self.dice.pick(&[1, 1, 3, 100]), self.kafka.results_log(partition));
        log.commit(log.end());
        if os::now() <= until {
            log.append(&noise(records, None), Holds::Noise);
            self.note("foreign batches");
            after(gap, move |world| world.write_foreign_batch(partition, gap, until));
        }
    }

    /// Appends a batch under the ledger's producer id, with the next sequence or a higher epoch.
    pub(super) fn impersonate_ledger(&mut self) {
        let (partition, records) = (self.any_partition(), self.dice.within(1..=2));
        let (raises_epoch, log) = (self.dice.one_in(3), self.kafka.results_log(partition));
        let first =
            ProducerSequence { producer_id: PRODUCER_ID, producer_epoch: 0, base_sequence: 0 };
        let next = log.next_sequence(PRODUCER_ID).unwrap_or(first);
        let raised = ProducerSequence { producer_epoch: next.producer_epoch + 1, ..first };
        log.append(&noise(records, Some(if raises_epoch { raised } else { next })), Holds::Noise);
        log.commit(log.end());
        log.may_be_held = true;
        // The broker takes a batch of the same size for a repeat of the forgery.
        if self.dice.one_in(2) {
            self.produce_to(partition, records);
        }
    }

    pub(super) fn delete_results(&mut self) {
        for (_, log) in self.kafka.logs().filter(|(results, _)| results.is_some()) {
            let batches = if self.dice.one_in(2) {
                log.committed
            } else {
                self.dice.index(log.committed + 1)
            };
            let end = log.batches[..batches].last().map_or(0, |last| last.offsets.end);
            log.start = log.start.max(end);
            log.may_be_held |= log.start > 0;
        }
    }
}

fn noise(records: u64, sequence: Option<ProducerSequence>) -> bytes::Bytes {
    let mut writer = BatchWriter::default();
    (0..records).for_each(|_| writer.push(None, Some(b"hello, is this on?"), &[]));
    writer.finish(sequence, Compression::None)
}
