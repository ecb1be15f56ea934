//! Turns one node's readings into its opinion of each broker. It has no clock or socket.
//!
//! A slice counts against a broker if its probes took a multiple of its peers' time, and some
//! milliseconds more. So brokers that are all slow, or all seem so to a slow node, accuse nobody.
//! Each slice adds to a score or takes from it, which is a CUSUM test: gross slowness reaches the
//! limit within a second, mild slowness takes longer, and a single pause never does.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_kafka::BrokerId;
use serde::{Deserialize, Serialize};

use super::probe::{Reading, Standing};
use super::{Cause, Slowness};

/// A slice counts against a broker beyond this multiple of its peers' time, plus a margin.
const PEERS_TIMES: f64 = 2.0;
const FLOOR_MARGIN_MS: f64 = 4.0;
const PING_MARGIN_MS: f64 = 5.0;
const DISK_MARGIN_MS: f64 = 15.0;
/// A broker that is catching up fsyncs megabytes at once, however good its disk.
const CATCH_UP_MARGIN_MS: f64 = 100.0;
/// A slice adds 1 at most. The broker is slow from this score on, until its score is 0 again.
const SLOW_SCORE: f64 = 4.0;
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
    /// Whether its pings are slow.
    pub probes_slow: bool,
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
    floor: Score,
    pings: Score,
    disk: Score,
    missed_slices: u32,
    slowness: Option<Slowness>,
}

#[derive(Default)]
struct Score {
    points: f64,
    is_slow: bool,
    mean_ms: f64,
    /// The running mean of the peers' time.
    peers_ms: f64,
    /// The mean of how much slower it was, over the slices that have added to the points.
    excess_ms: f64,
    slices: u32,
}

impl Judge {
    /// Takes the next slice's readings, and returns an opinion of each broker in them.
    pub fn add(&mut self, readings: &BTreeMap<BrokerId, Reading>) -> BTreeMap<BrokerId, Opinion> {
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
        let ping = |it: &Reading| Some(it.ping_ms - self.distances_ms[&it.rack]);
        let mut opinions = BTreeMap::new();
        for (&broker, reading) in readings {
            let (record, distance_ms) =
                (self.records.entry(broker).or_default(), self.distances_ms[&reading.rack]);
            record.floor.add(floor(reading), peers_time(broker, readings, floor), FLOOR_MARGIN_MS);
            record.pings.add(ping(reading), peers_time(broker, readings, ping), PING_MARGIN_MS);
            let margin_ms = match reading.standing {
                Standing::Serving => DISK_MARGIN_MS,
                Standing::Joining | Standing::Out => CATCH_UP_MARGIN_MS,
            };
            record.disk.add(
                reading.disk_ms,
                peers_time(broker, readings, |it| it.disk_ms),
                margin_ms,
            );
            record.diagnose();
            let opinion = Opinion {
                ping_ms: record.pings.mean_ms + distance_ms,
                disk_ms: reading.disk_ms.map(|_| record.disk.mean_ms),
                probes_slow: record.floor.is_slow || record.pings.is_slow,
                slow: record.slowness.filter(|_| reading.standing != Standing::Out),
            };
            opinions.insert(broker, opinion);
        }
        opinions
    }
}

/// The time to compare a broker's with: the median of all others that serve. If even the quickest
/// of its partners is slower, it is that one's, since they have the same partitions and load.
fn peers_time(
    broker: BrokerId,
    readings: &BTreeMap<BrokerId, Reading>,
    time: impl Fn(&Reading) -> Option<f64>,
) -> Option<f64> {
    let others =
        readings.iter().filter(|(id, it)| **id != broker && it.standing == Standing::Serving);
    let mut times: Vec<_> = others.filter_map(|(id, it)| Some((time(it)?, id))).collect();
    times.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (median, _) = times.get(times.len() / 2)?;
    let partner = times.iter().find(|(_, id)| readings[&broker].partners.contains(id));
    Some(partner.map_or(*median, |(time, _)| time.max(*median)))
}

/// The running mean once it has this `count`-th value.
fn running(mean: f64, value: f64, count: u32) -> f64 {
    mean + (value - mean) * NEWEST_WEIGHT.max(1.0 / f64::from(count))
}

impl Score {
    fn add(&mut self, own_ms: Option<f64>, peers_ms: Option<f64>, margin_ms: f64) {
        self.slices = self.slices.saturating_add(1);
        self.mean_ms = running(self.mean_ms, own_ms.unwrap_or(0.0), self.slices);
        self.peers_ms = running(self.peers_ms, peers_ms.unwrap_or(0.0), self.slices);
        let points = own_ms.zip(peers_ms).map_or(-1.0, |(own_ms, peers_ms)| {
            // Among brokers that all stall now and then, the peers have quiet slices by chance.
            let peers_ms = peers_ms.max(self.peers_ms);
            let points = (own_ms - PEERS_TIMES * peers_ms - margin_ms) / margin_ms;
            if points > 0.0 {
                self.excess_ms = running(self.excess_ms, own_ms - peers_ms, self.points as u32 + 1);
            }
            points.clamp(-1.0, 1.0)
        });
        self.points = (self.points + points).clamp(0.0, HIGHEST_SCORE);
        self.is_slow = self.points >= SLOW_SCORE || self.is_slow && self.points > 0.0;
    }
}

impl Record {
    fn diagnose(&mut self) {
        let Record { floor, pings, disk, .. } = self;
        // A slow disk ties up the threads that answer pings, and a busy host stops threads that
        // hold a partition's lock. So either can show in all three scores.
        let (cause, delay_ms) = if disk.is_slow && disk.mean_ms > pings.mean_ms / 2.0 {
            (Cause::Disk, disk.excess_ms)
        } else if floor.is_slow && floor.mean_ms > pings.mean_ms / 4.0 {
            (Cause::Network, floor.excess_ms)
        } else if let Some(score) = [pings, floor, disk].into_iter().find(|it| it.is_slow) {
            (Cause::BusyHost, score.excess_ms)
        } else {
            return self.slowness = None;
        };
        // The delay is restated only when it has changed much, so that the alert's text holds still.
        let delay = Duration::from_millis(delay_ms as u64);
        let holds = |it: &Slowness| it.cause == cause && it.delay.abs_diff(delay) < it.delay / 3;
        self.slowness = self.slowness.filter(holds).or(Some(Slowness { cause, delay }));
    }
}
