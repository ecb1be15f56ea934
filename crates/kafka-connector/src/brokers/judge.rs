//! Turns one node's readings into its opinion of each broker. It has no clock or socket.
//!
//! A slice counts against a broker if its probes took a multiple of its peers' time, and some
//! milliseconds more. So brokers that are all slow, or all seem so to a slow node, accuse nobody.
//! Each slice adds to a score or takes from it, which is a CUSUM test: gross slowness reaches the
//! limit within a second, mild slowness takes longer, and one short pause never does.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_kafka::BrokerId;
use serde::{Deserialize, Serialize};

use super::probe::{Reading, Standing};
use super::{Cause, Slowness};

/// A slice counts against a broker beyond this multiple of its peers' time, plus a margin.
const PEERS_TIMES: f64 = 2.0;
/// Before that, this share of the quickest broker's slow pings is taken off all, as the node's own
/// stalls. With all of it off, a small difference between very slow brokers would count.
const COMMON_SHARE: f64 = 0.75;
/// The margins for the floor, the pings and the disk.
const MARGINS_MS: [f64; 3] = [4.0, 5.0, 15.0];
/// The same for a broker that is catching up or has just started. However good its machine, it
/// fsyncs megabytes at once, and Java has yet to compile its code.
const LENIENT_MARGINS_MS: [f64; 3] = [4.0, 20.0, 100.0];
/// A broker that has been away gets those until it has led for a minute, since only leading warms the
/// code that takes writes. So do its partners, which lead in its place and send it what it has missed.
/// All get them for the first 45 s of a new cluster's traffic.
const WARM_UP_SLICES: u32 = 300;
const FIRST_TRAFFIC_SLICES: u32 = 225;
/// A slice adds 1 at most. The broker is slow from this score on, until its score is 0 again.
/// A pause of half a second can touch four slices.
const SLOW_SCORE: f64 = 4.5;
const HIGHEST_SCORE: f64 = 10.0;
/// Kafka may fence a slow broker again and again, so its scores outlast this many slices without a
/// reading.
const MOST_MISSED_SLICES: u32 = 15;
/// The weight of the newest slice in a running mean, which so covers about two seconds.
const NEWEST_WEIGHT: f64 = 0.1;

/// What one node thinks of one broker. Times are running means, in milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opinion {
    /// Of [`Reading::ping_ms`].
    pub ping_ms: f64,
    /// Of [`Reading::disk_ms`].
    pub disk_ms: Option<f64>,
    /// How it delays writes, if it does.
    pub slow: Option<Slowness>,
}

/// One node's memory of the brokers' readings.
#[derive(Default)]
pub struct Judge {
    records: BTreeMap<BrokerId, Record>,
    /// The quickest ping that any broker of each rack has ever answered. That much is distance,
    /// which the operator chose, and no fault.
    distances_ms: BTreeMap<Option<String>, f64>,
}

#[derive(Default)]
struct Record {
    ping_ms: Mean,
    disk_ms: Mean,
    /// Of the floor, the pings and the disk.
    scores: [Score; 3],
    /// For each of those, how much slower it was in the slices that have raised the present scores.
    excesses_ms: [Mean; 3],
    missed_slices: u32,
    /// How much of its warm-up is left.
    cold_slices: u32,
    is_out: bool,
    slowness: Option<Slowness>,
}

#[derive(Default)]
struct Score {
    points: f64,
    is_slow: bool,
    peers_ms: Mean,
}

/// A running mean.
#[derive(Clone, Copy, Default)]
struct Mean {
    value: f64,
    count: f64,
}

impl Judge {
    /// Takes the next slice's readings, and returns an opinion of each broker in them.
    pub fn add(&mut self, readings: &BTreeMap<BrokerId, Reading>) -> BTreeMap<BrokerId, Opinion> {
        let cold_slices = if self.distances_ms.is_empty() { 0 } else { WARM_UP_SLICES };
        self.records.retain(|broker, record| {
            let missed = &mut record.missed_slices;
            *missed = if readings.contains_key(broker) { 0 } else { *missed + 1 };
            *missed <= MOST_MISSED_SLICES
        });
        for Reading { rack, floor_ms, .. } in readings.values() {
            let distance_ms = self.distances_ms.entry(rack.clone()).or_insert(*floor_ms);
            *distance_ms = distance_ms.min(*floor_ms);
        }
        let floor = |it: &Reading| Some(it.floor_ms - self.distances_ms[&it.rack]);
        let ping = |it: &Reading| it.ping_ms - self.distances_ms[&it.rack];
        // A broker that is out of sync has no load, and one that is slow would shield the next.
        let is_slow = |broker| self.records.get(broker).is_some_and(|it| it.slowness.is_some());
        let yardsticks =
            readings.iter().filter(|(id, it)| it.standing == Standing::Serving && !is_slow(*id));
        let yardsticks: Vec<_> = yardsticks.map(|(id, it)| (*id, it)).collect();
        let common_ms = COMMON_SHARE
            * yardsticks.iter().map(|(_, it)| ping(it)).min_by(f64::total_cmp).unwrap_or(0.0);
        let mut opinions = BTreeMap::new();
        for (&broker, reading) in readings {
            let is_cold = |it| self.records.get(it).is_some_and(|it| it.cold_slices > 0);
            let stands_in = reading.partners.iter().any(is_cold);
            let record = self
                .records
                .entry(broker)
                .or_insert_with(|| Record { cold_slices, ..Record::default() });
            let judged = (broker, reading);
            let times_ms = [
                compare(judged, &yardsticks, floor),
                compare(judged, &yardsticks, |it| Some(ping(it) - common_ms)),
                compare(judged, &yardsticks, |it| it.disk_ms),
            ];
            record.add(reading, times_ms, stands_in);
            let opinion = Opinion {
                ping_ms: record.ping_ms.add(reading.ping_ms),
                disk_ms: reading.disk_ms.map(|ms| record.disk_ms.add(ms)),
                slow: record.slowness.filter(|_| reading.standing != Standing::Out),
            };
            opinions.insert(broker, opinion);
        }
        opinions
    }
}

/// A broker's time, and its peers': the median of the others. If even the quickest of its partners
/// is slower, it is that one's, since they have the same partitions and load.
fn compare(
    (broker, reading): (BrokerId, &Reading),
    yardsticks: &[(BrokerId, &Reading)],
    time: impl Fn(&Reading) -> Option<f64>,
) -> Option<(f64, f64)> {
    let others = yardsticks.iter().filter(|(id, _)| *id != broker);
    let mut times: Vec<_> = others.filter_map(|(id, it)| Some((time(it)?, id))).collect();
    times.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (median, _) = times.get(times.len() / 2)?;
    let partner = times.iter().find(|(_, id)| reading.partners.contains(id));
    Some((time(reading)?, partner.map_or(*median, |(time, _)| time.max(*median))))
}

impl Mean {
    fn add(&mut self, value: f64) -> f64 {
        self.count += 1.0;
        self.value += (value - self.value) * NEWEST_WEIGHT.max(1.0 / self.count);
        self.value
    }
}

impl Score {
    /// Takes the broker's time and its peers', and says whether that counts against it.
    fn add(&mut self, times_ms: Option<(f64, f64)>, margin_ms: f64) -> bool {
        let points = times_ms.map_or(-1.0, |(own_ms, peers_ms)| {
            // Among brokers that all stall now and then, the peers have quiet slices by chance.
            let peers_ms = peers_ms.max(self.peers_ms.add(peers_ms));
            ((own_ms - PEERS_TIMES * peers_ms - margin_ms) / margin_ms).clamp(-1.0, 1.0)
        });
        self.points = (self.points + points).clamp(0.0, HIGHEST_SCORE);
        self.is_slow = self.points >= SLOW_SCORE || self.is_slow && self.points > 0.0;
        points > 0.0
    }
}

impl Record {
    /// Takes the broker's time and its peers' for each score.
    fn add(&mut self, reading: &Reading, times_ms: [Option<(f64, f64)>; 3], stands_in: bool) {
        self.cold_slices = match reading.is_unused {
            true => self.cold_slices.max(FIRST_TRAFFIC_SLICES),
            false => self.cold_slices.saturating_sub((!reading.only_follows).into()),
        };
        // Any disk is slow while it takes a long backlog, so that is not held against it afterwards.
        if std::mem::replace(&mut self.is_out, reading.standing == Standing::Out) && !self.is_out {
            self.scores[2] = Score::default();
        }
        let margins_ms = match reading.standing {
            _ if self.cold_slices > 0 => LENIENT_MARGINS_MS,
            Standing::Serving if stands_in => LENIENT_MARGINS_MS,
            Standing::Serving => MARGINS_MS,
            Standing::Joining => LENIENT_MARGINS_MS,
            // It may be catching up. But its pings must tell whether it is fit to come back.
            Standing::Out => [MARGINS_MS[0], MARGINS_MS[1], LENIENT_MARGINS_MS[2]],
        };
        let counts = [0, 1, 2].map(|kind| self.scores[kind].add(times_ms[kind], margins_ms[kind]));
        if counts.contains(&true) {
            for (excess_ms, times_ms) in self.excesses_ms.iter_mut().zip(times_ms) {
                excess_ms.add(times_ms.map_or(0.0, |(own_ms, peers_ms)| own_ms - peers_ms));
            }
            self.diagnose();
        } else if self.scores.iter().all(|score| score.points == 0.0) {
            self.excesses_ms = Default::default();
        }
        self.slowness.take_if(|_| !self.scores.iter().any(|score| score.is_slow));
    }

    fn diagnose(&mut self) {
        let [floor, _, disk] = &self.scores;
        let [floor_ms, ping_ms, disk_ms] = self.excesses_ms.map(|mean| mean.value);
        // A slow disk ties up the threads that answer pings, and a busy host stops threads that
        // hold a partition's lock. So either can show in all three scores.
        let (cause, delay_ms) = if disk.is_slow && disk_ms > ping_ms / 2.0 {
            (Cause::Disk, disk_ms)
        } else if floor.points > 0.0 && floor_ms > ping_ms / 4.0 {
            (Cause::Network, floor_ms.midpoint(ping_ms))
        } else {
            (Cause::BusyHost, ping_ms)
        };
        // The delay is restated only when it has changed much, so that the alert's text holds still.
        let delay = Duration::from_millis(delay_ms as u64);
        let holds = |it: &Slowness| it.cause == cause && it.delay.abs_diff(delay) < it.delay / 3;
        self.slowness = self.slowness.filter(holds).or(Some(Slowness { cause, delay }));
    }
}
