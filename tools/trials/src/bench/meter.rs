//! Counts and latencies, filed under the second in which each event was due.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use ledgerline_kafka::BrokerId;
use serde::{Deserialize, Serialize};

use super::LATENCY_BOUND;
use super::brokers::Share;
use super::pacer::ROUTES;
use crate::model::{Outcome, Reason};

/// Durations, to within 1%. In JSON, pairs of microseconds and a count.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(super) struct Durations(Histogram<u64>);

impl Durations {
    pub fn record(&mut self, duration: Duration, count: u64) {
        if count > 0 {
            let recorded = self.0.record_n(duration.as_micros() as u64, count);
            recorded.expect("the histogram grows as needed");
        }
    }

    pub fn add(&mut self, other: &Durations) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1e3
    }
}

impl Default for Durations {
    fn default() -> Self {
        Durations(Histogram::new(2).expect("two digits are a valid precision"))
    }
}

impl From<Vec<(u64, u64)>> for Durations {
    fn from(pairs: Vec<(u64, u64)>) -> Self {
        let mut durations = Durations::default();
        for (microseconds, count) in pairs {
            durations.record(Duration::from_micros(microseconds.min(1 << 40)), count);
        }
        durations
    }
}

impl From<Durations> for Vec<(u64, u64)> {
    fn from(durations: Durations) -> Self {
        let buckets = durations.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

/// One second of the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Second {
    /// The events that fell due in it.
    pub scheduled: u64,
    /// How many of those have their result.
    pub answered: u64,
    /// How many of those missed the latency bound.
    pub late: u64,
    pub latency: Durations,
    /// The results that arrived in it, whenever their events were due.
    pub arrived: u64,
    /// The longest wait of a partition that ended in it.
    pub longest_wait: Duration,
}

/// Everything that a run measured, in a form that adds up over parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    /// From the start of the warm-up until the last result. The other fields leave the warm-up out.
    pub seconds: Vec<Second>,
    pub longest_wait: Duration,
    pub rejections: BTreeMap<String, u64>,
    /// Events that were posted to a further node, because the first was slow to answer.
    #[serde(default)]
    pub hedged: u64,
    /// Events of which a copy got 429.
    #[serde(default)]
    pub turned_away: u64,
    /// How long after its tick the pacer handed each event over.
    pub generator_lag: Durations,
    /// From an event's scheduled time until Kafka acknowledged it.
    pub input_latency: Durations,
    /// Events that were sent again over HTTP, and may have taken effect the first time.
    pub in_doubt: u64,
    #[serde(default)]
    pub shares: Vec<Share>,
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        for (index, theirs) in other.seconds.iter().enumerate() {
            let ours = self.second(index as u64);
            ours.scheduled += theirs.scheduled;
            ours.answered += theirs.answered;
            ours.late += theirs.late;
            ours.arrived += theirs.arrived;
            ours.longest_wait = ours.longest_wait.max(theirs.longest_wait);
            ours.latency.add(&theirs.latency);
        }
        for (reason, count) in &other.rejections {
            *self.rejections.entry(reason.clone()).or_default() += count;
        }
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        self.hedged += other.hedged;
        self.turned_away += other.turned_away;
        self.generator_lag.add(&other.generator_lag);
        self.input_latency.add(&other.input_latency);
        self.in_doubt += other.in_doubt;
        self.shares.extend(other.shares.iter().cloned());
    }

    fn second(&mut self, second: u64) -> &mut Second {
        if self.seconds.len() <= second as usize {
            self.seconds.resize_with(second as usize + 1, Second::default);
        }
        &mut self.seconds[second as usize]
    }
}

/// The state of a run, for showing while it lasts.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// Seconds since the start of the warm-up.
    pub second: u64,
    /// Whether the last second was part of the warm-up.
    pub warming_up: bool,
    /// The results that arrived in the last second.
    pub results: u64,
    /// Their median latency.
    pub p50_ms: f64,
    /// Their 99th percentile.
    pub p99_ms: f64,
    /// Events that are due and have no result.
    pub waiting: u64,
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Progress { second, results, p50_ms, p99_ms, waiting, .. } = self;
        write!(formatter, "{second:4} s {results:8} results/s  p50 {p50_ms:6.1} ms  ")?;
        let phase = if self.warming_up { " (warm-up)" } else { "" };
        write!(formatter, "p99 {p99_ms:6.1} ms {waiting:8} waiting{phase}")
    }
}

#[derive(Clone, Copy, Default)]
struct RouteState {
    waiting: u64,
    /// When its last result came, or when it began to wait if that is later.
    quiet_since: Duration,
    /// Which of the tally's shares it counts in.
    share: Option<usize>,
}

/// Results that have come together, by the times at which their events were due.
#[derive(Default)]
pub(super) struct Arrivals {
    pub dues: Vec<Duration>,
    rejections: Vec<(Duration, Reason)>,
}

impl Arrivals {
    pub fn push(&mut self, due: Duration, outcome: Outcome) {
        self.dues.push(due);
        if let Outcome::Rejected(reason) = outcome {
            self.rejections.push((due, reason));
        }
    }
}

/// Cuts `dues` into runs within one second whose latencies differ by less than the histograms show,
/// and which are all late or all not. Each is given by its earliest time, and its length.
fn alike(mut dues: &[Duration], now: Duration) -> impl Iterator<Item = (Duration, u64)> {
    std::iter::from_fn(move || {
        let (&first, later) = dues.split_first()?;
        let latency = now.saturating_sub(first);
        let mut end = (first + latency / 256).min(Duration::from_secs(first.as_secs() + 1));
        if latency > LATENCY_BOUND {
            end = end.min(now - LATENCY_BOUND);
        }
        let count = 1 + later.iter().take_while(|&due| (first..end).contains(due)).count();
        dues = &dues[count..];
        Some((first, count as u64))
    })
}

/// Measures a run. All times are counted from its start.
pub(super) struct Meter {
    warmup: Duration,
    tally: Tally,
    routes: [RouteState; ROUTES],
    answered: u64,
    /// Latencies since the last [`Progress`].
    recent: Durations,
}

impl Meter {
    pub fn new(warmup_seconds: u64) -> Meter {
        Meter {
            warmup: Duration::from_secs(warmup_seconds),
            tally: Tally::default(),
            routes: [RouteState::default(); ROUTES],
            answered: 0,
            recent: Durations::default(),
        }
    }

    /// Notes which brokers a route depends on.
    pub fn place(&mut self, route: usize, brokers: &BTreeSet<BrokerId>) {
        let shares = &mut self.tally.shares;
        if shares.iter().all(|share| share.brokers != *brokers) {
            shares.push(Share { brokers: brokers.clone(), ..Share::default() });
        }
        self.routes[route].share = shares.iter().position(|share| share.brokers == *brokers);
    }

    /// Notes how many events fell due on each route.
    pub fn scheduled(&mut self, second: u64, counts: impl Iterator<Item = usize>, lag: Duration) {
        let mut events = 0;
        for (route, count) in self.routes.iter_mut().zip(counts) {
            if route.waiting == 0 {
                route.quiet_since = route.quiet_since.max(Duration::from_secs(second));
            }
            route.waiting += count as u64;
            events += count as u64;
        }
        self.tally.second(second).scheduled += events;
        if second >= self.warmup.as_secs() {
            self.tally.generator_lag.record(lag, events);
        }
    }

    /// Kafka has taken the events that were due at these times.
    pub fn acknowledged(&mut self, dues: &[Duration], now: Duration) {
        for (due, count) in alike(dues, now).filter(|(due, _)| *due >= self.warmup) {
            self.tally.input_latency.record(now.saturating_sub(due), count);
        }
    }

    pub fn copied(&mut self, dues: &[Duration], was_hedged: bool, was_turned_away: bool) {
        let measured = || dues.iter().filter(|&&due| due >= self.warmup).count() as u64;
        self.tally.hedged += if was_hedged { measured() } else { 0 };
        self.tally.turned_away += if was_turned_away { measured() } else { 0 };
    }

    pub fn in_doubt(&mut self, events: usize) {
        self.tally.in_doubt += events as u64;
    }

    pub fn results(&mut self, route: usize, arrivals: &Arrivals, now: Duration) {
        alike(&arrivals.dues, now).for_each(|(due, count)| self.count(route, due, count, now));
        for (_, reason) in arrivals.rejections.iter().filter(|(due, _)| *due >= self.warmup) {
            match self.tally.rejections.get_mut(reason.name()) {
                Some(count) => *count += 1,
                None => drop(self.tally.rejections.insert(reason.name().to_owned(), 1)),
            }
        }
    }

    fn count(&mut self, route: usize, due: Duration, count: u64, now: Duration) {
        let latency = now.saturating_sub(due);
        let second = self.tally.second(due.as_secs());
        second.answered += count;
        second.late += if latency > LATENCY_BOUND { count } else { 0 };
        second.latency.record(latency, count);
        self.recent.record(latency, count);
        self.answered += count;

        let route = &mut self.routes[route];
        let wait = now.saturating_sub(route.quiet_since.max(due).max(self.warmup));
        self.tally.longest_wait = self.tally.longest_wait.max(wait);
        let second = self.tally.second(now.as_secs());
        second.arrived += count;
        second.longest_wait = second.longest_wait.max(wait);
        route.quiet_since = route.quiet_since.max(now);
        route.waiting -= count;
        if let Some((share, measured)) = route.share.zip(due.checked_sub(self.warmup)) {
            let share = &mut self.tally.shares[share];
            share.second(measured.as_secs() as usize).record(latency, count);
            share.longest_wait = share.longest_wait.max(wait);
        }
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    pub fn waiting(&self) -> u64 {
        self.routes.iter().map(|route| route.waiting).sum()
    }

    /// Measured events whose results came late.
    pub fn late(&self) -> u64 {
        let measured = self.tally.seconds.iter().skip(self.warmup.as_secs() as usize);
        measured.map(|second| second.late).sum()
    }

    /// How long the oldest event without a result has waited at least.
    pub fn oldest_wait(&self, now: Duration) -> Duration {
        let oldest =
            self.tally.seconds.iter().position(|second| second.answered < second.scheduled);
        now.saturating_sub(oldest.map_or(now, |second| Duration::from_secs(second as u64 + 1)))
    }

    /// How long no route that waits has had a result.
    pub fn silence(&self, now: Duration) -> Duration {
        self.waits(now).min().unwrap_or_default()
    }

    pub fn progress(&mut self, now: Duration) -> Progress {
        let recent = std::mem::take(&mut self.recent);
        Progress {
            second: now.as_secs(),
            warming_up: now.as_secs() <= self.warmup.as_secs(),
            results: recent.0.len(),
            p50_ms: recent.quantile_ms(0.5),
            p99_ms: recent.quantile_ms(0.99),
            waiting: self.waiting(),
        }
    }

    /// Ends the run. Events without a result count as late, with the time that they have waited.
    pub fn finish(&mut self, now: Duration) -> Tally {
        let mut tally = std::mem::take(&mut self.tally);
        tally.longest_wait = self.waits(now).fold(tally.longest_wait, Duration::max);
        for route in self.routes.iter().filter(|route| route.waiting > 0) {
            if let Some(share) = route.share.map(|share| &mut tally.shares[share]) {
                share.longest_wait = share.longest_wait.max(now.saturating_sub(route.quiet_since));
            }
        }
        for (end, second) in (1..).map(Duration::from_secs).zip(&mut tally.seconds) {
            let unanswered = second.scheduled - second.answered;
            second.late += unanswered;
            second.latency.record(now.saturating_sub(end), unanswered);
        }
        tally
    }

    fn waits(&self, now: Duration) -> impl Iterator<Item = Duration> {
        let waiting = self.routes.iter().filter(|route| route.waiting > 0);
        waiting.map(move |route| now.saturating_sub(route.quiet_since))
    }
}
