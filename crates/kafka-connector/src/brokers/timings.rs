//! Times the three parts of an event's latency, for each partition.
//!
//! It times batches and never single events, at most one every few milliseconds for a partition.
//! Only the replica that leads a partition's lane does so, since its siblings fetch at leisure.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use ledgerline_engine::{Partition, Results, SourceState};
use ledgerline_kafka::{Batches, Fetched, Metadata};
use ledgerline_publisher::Published;
use ledgerline_support::{BrokerTimes, KafkaTimes, Percentiles, TimeSplit, TripleTimes};
use parking_lot::Mutex;

use crate::TopicNames;

/// A report covers this long.
const WINDOW: Duration = Duration::from_secs(5);
const LEAST_GAP: Duration = Duration::from_millis(20);
const MOST_SAMPLES: usize = (WINDOW.as_millis() / LEAST_GAP.as_millis()) as usize;
/// An older record is taken for a backfill, or for one whose timestamp means something else.
const OLDEST_RECORD: Duration = Duration::from_secs(60);

/// The recent timings of one replica.
#[derive(Default)]
pub struct Timings(Mutex<BTreeMap<Partition, Parts>>);

#[derive(Default)]
struct Parts {
    is_led_here: bool,
    before: Stopwatch,
    /// It goes by the source's offsets.
    inside: Stopwatch,
    /// It goes by the count of results.
    after: Stopwatch,
}

/// Times how long a partition takes to get as far in one place as it had got in another.
#[derive(Default)]
struct Stopwatch {
    started_at: Option<Instant>,
    running: VecDeque<(u64, Instant)>,
    /// When each sample was taken, and its value.
    samples: VecDeque<(Instant, Duration)>,
}

impl Timings {
    /// Says that these records have just been fetched.
    pub fn fetched(&self, partition: Partition, fetched: &Fetched) {
        let mut all = self.0.lock();
        let Some(parts) = all.get_mut(&partition).filter(|parts| parts.is_led_here) else { return };
        let (now, batches) = (Instant::now(), Batches::new(&fetched.bytes).flatten());
        if !parts.inside.start(fetched.next.offset as u64, now) {
            return;
        }
        let mut batches = batches.filter(|batch| !batch.is_control());
        let batch = batches.nth(rand::random_range(0..batches.clone().count().max(1)));
        let written = batch.and_then(|batch| u64::try_from(batch.timestamp_ms()).ok());
        let written = written.and_then(|ms| UNIX_EPOCH.checked_add(Duration::from_millis(ms)));
        // A timestamp in the future tells only that the producer's clock is ahead.
        let age = written.and_then(|written| SystemTime::now().duration_since(written).ok());
        if let Some(age) = age.filter(|age| *age < OLDEST_RECORD) {
            parts.before.record(now, age);
        }
    }

    /// Says how far the source partitions have results.
    pub fn answered(&self, sources: &[SourceState]) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        for source in sources {
            if let Some(parts) = all.get_mut(&source.partition) {
                parts.inside.stop(source.position.offset as u64, now);
            }
        }
    }

    /// Says that these results are going to the publisher.
    pub fn publishing(&self, results: &[Results], leading: bool) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        for results in results.iter().filter(|it| !it.partition.is_posted()) {
            let parts = all.entry(results.partition).or_default();
            parts.is_led_here = leading;
            if leading {
                parts.after.start(results.first + u64::from(results.count), now);
            }
        }
    }

    /// Says how many results Kafka has.
    pub fn published(&self, published: &[Published]) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        for Published { partition, count, .. } in published {
            if let Some(parts) = all.get_mut(partition) {
                parts.after.stop(*count, now);
            }
        }
    }

    /// Puts each partition's samples down to the brokers that hold it now.
    pub(super) fn report(&self, metadata: &Metadata, names: &TopicNames) -> KafkaTimes {
        let mut by_leader: BTreeMap<_, [Vec<Duration>; 3]> = BTreeMap::new();
        let mut by_triple: BTreeMap<_, [Vec<Duration>; 3]> = BTreeMap::new();
        let partitions: Vec<_> = self.0.lock().keys().copied().collect();
        for partition in partitions {
            // The engine's thread needs the lock too, so it is held for one partition at a time.
            let samples = self.0.lock()[&partition].recent();
            let (source, results) =
                (names.source(partition.stream), names.results(partition.stream));
            for (part, (samples, topic)) in
                samples.iter().zip([source, source, results]).enumerate()
            {
                let topic = metadata.topic(topic).ok().filter(|_| !samples.is_empty());
                let Some(held) = topic.and_then(|it| it.partitions.get(partition.index as usize))
                else {
                    continue;
                };
                let mut triple = held.replicas.clone();
                triple.sort_unstable();
                by_triple.entry(triple).or_default()[part].extend(samples);
                if let Some(leader) = held.leader {
                    by_leader.entry(leader).or_default()[part].extend(samples);
                }
            }
        }
        let broker =
            |(broker, samples)| BrokerTimes { broker, split: split(samples), ..Default::default() };
        let triple = |(brokers, samples)| TripleTimes { brokers, split: split(samples) };
        KafkaTimes {
            brokers: by_leader.into_iter().map(broker).collect(),
            triples: by_triple.into_iter().map(triple).collect(),
        }
    }
}

impl Parts {
    fn recent(&self) -> [Vec<Duration>; 3] {
        let now = Instant::now();
        [&self.before, &self.inside, &self.after].map(|stopwatch| {
            let recent = stopwatch.samples.iter().take_while(|(at, _)| now - *at < WINDOW);
            recent.map(|(_, took)| *took).collect()
        })
    }
}

impl Stopwatch {
    /// Says whether it did, which it does not if it has only just started another time.
    fn start(&mut self, mark: u64, now: Instant) -> bool {
        // The marks step back when a source is read again, or has lost its tail.
        while self.running.pop_back_if(|(later, _)| *later > mark).is_some() {}
        let is_due = self.started_at.is_none_or(|at| now - at >= LEAST_GAP);
        let starts = is_due && self.running.len() < MOST_SAMPLES;
        if starts {
            self.started_at = Some(now);
            self.running.push_back((mark, now));
        }
        starts
    }

    fn stop(&mut self, reached: u64, now: Instant) {
        while let Some((_, started_at)) = self.running.pop_front_if(|(mark, _)| *mark <= reached) {
            self.record(now, now - started_at);
        }
    }

    fn record(&mut self, now: Instant, took: Duration) {
        self.samples.truncate(MOST_SAMPLES - 1);
        self.samples.push_front((now, took));
    }
}

fn split(samples: [Vec<Duration>; 3]) -> TimeSplit {
    let [before_ledger, inside_ledger, until_published] = samples.map(|mut samples| {
        let count = Some(samples.len()).filter(|count| *count > 0)?;
        let mut percentile_ms = |percent| {
            samples.select_nth_unstable(count * percent / 100).1.as_micros() as f64 / 1000.0
        };
        Some(Percentiles { p50_ms: percentile_ms(50), p99_ms: percentile_ms(99) })
    });
    TimeSplit { before_ledger, inside_ledger, until_published }
}
