//! Times the three parts of an event's latency, for each partition.
//!
//! It times batches and never single events, at most one every few milliseconds for a partition.
//! A sample stands for all the events since the one before, so a stall weighs as much as it should.
//! Only the replica that leads a partition's lane does so, since its siblings fetch at leisure.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant, UNIX_EPOCH};

use ledgerline_kafka::{Batches, Fetched, Metadata};
use ledgerline_protocol::{OutputKind, Partition, Results, SourceState};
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
    /// The mark and time of the last start.
    last: Option<(u64, Instant)>,
    /// The same for each start that has had no stop, with the events that it stands for.
    running: VecDeque<(u64, Instant, u64)>,
    /// The newest come first, each with the time at which it was taken.
    samples: VecDeque<(Instant, Sample)>,
}

/// A duration, and how many events it stands for.
type Sample = (Duration, u64);

impl Timings {
    /// Says that these records have just been fetched.
    pub fn fetched(&self, partition: Partition, fetched: &Fetched) {
        let mut all = self.0.lock();
        let Some(parts) = all.get_mut(&partition).filter(|parts| parts.is_led_here) else { return };
        let now = Instant::now();
        if let Some(events) = parts.inside.start(fetched.next.offset as u64, now)
            && let Some(age) = age_of_some_record(fetched)
        {
            parts.before.record(now, (age, events));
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
        for results in results.iter().filter(|it| it.partition.output == OutputKind::Results) {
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
        let mut by_leader: BTreeMap<_, [Vec<Sample>; 3]> = BTreeMap::new();
        let mut by_triple: BTreeMap<_, [Vec<Sample>; 3]> = BTreeMap::new();
        let partitions: Vec<_> = self.0.lock().keys().copied().collect();
        for partition in partitions {
            // The engine's thread needs the lock too, so it is held for one partition at a time.
            let samples = self.0.lock()[&partition].recent();
            let (source, results) =
                (names.source(partition.stream), names.results(partition.stream));
            for (part, (samples, topic)) in
                samples.iter().zip([source, source].into_iter().chain(results)).enumerate()
            {
                let topic = metadata.topic(topic).ok();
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
    fn recent(&self) -> [Vec<Sample>; 3] {
        let now = Instant::now();
        [&self.before, &self.inside, &self.after].map(|stopwatch| {
            let recent = stopwatch.samples.iter().take_while(|(at, _)| now - *at < WINDOW);
            recent.map(|(_, sample)| *sample).collect()
        })
    }
}

impl Stopwatch {
    /// Returns how many events the start stands for, unless it comes too soon after the last.
    fn start(&mut self, mark: u64, now: Instant) -> Option<u64> {
        // The marks step back when a source is read again, or has lost its tail.
        while self.running.pop_back_if(|(later, ..)| *later > mark).is_some() {}
        if self.last.is_some_and(|(_, at)| now - at < LEAST_GAP)
            || self.running.len() >= MOST_SAMPLES
        {
            return None;
        }
        // After a pause, a sibling may have led the lane meanwhile.
        let last = self.last.replace((mark, now)).filter(|(_, at)| now - *at < WINDOW);
        let events = last.map_or(1, |(last, _)| mark.saturating_sub(last).max(1));
        self.running.push_back((mark, now, events));
        Some(events)
    }

    fn stop(&mut self, reached: u64, now: Instant) {
        while let Some((_, at, events)) = self.running.pop_front_if(|(mark, ..)| *mark <= reached) {
            self.record(now, (now - at, events));
        }
    }

    fn record(&mut self, now: Instant, sample: Sample) {
        self.samples.truncate(MOST_SAMPLES - 1);
        self.samples.push_front((now, sample));
    }
}

/// It reads only headers, and takes a batch's records to be spread evenly over its timestamps.
fn age_of_some_record(fetched: &Fetched) -> Option<Duration> {
    let offsets = Some(fetched.from.offset..fetched.next.offset).filter(|it| !it.is_empty())?;
    let offset = rand::random_range(offsets);
    let mut batches = Batches::new(&fetched.bytes).flatten();
    let batch = batches.find(|batch| batch.end_offset() > offset && !batch.is_control())?;
    let (first_ms, last_ms) = (batch.first_timestamp_ms(), batch.timestamp_ms());
    let written_ms = u64::try_from(rand::random_range(first_ms.min(last_ms)..=last_ms)).ok()?;
    // A timestamp in the future tells only that the producer's clock is ahead.
    let age = UNIX_EPOCH.elapsed().ok()?.checked_sub(Duration::from_millis(written_ms))?;
    (age < OLDEST_RECORD).then_some(age)
}

fn split(samples: [Vec<Sample>; 3]) -> TimeSplit {
    let [before_ledger, inside_ledger, until_published] = samples.map(|mut samples| {
        samples.sort_unstable();
        let all: f64 = samples.iter().map(|(_, events)| *events as f64).sum();
        let quantile_ms = |share: f64| {
            let mut quicker = 0.0;
            let (took, _) = samples.iter().find(|(_, events)| {
                quicker += *events as f64;
                quicker >= all * share
            })?;
            Some(took.as_micros() as f64 / 1000.0)
        };
        Some(Percentiles { p50_ms: quantile_ms(0.5)?, p99_ms: quantile_ms(0.99)? })
    });
    TimeSplit { before_ledger, inside_ledger, until_published }
}
