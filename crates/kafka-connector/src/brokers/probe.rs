//! Times two kinds of request to every broker that holds a partition of the ledger.
//!
//! A *ping* asks about no partition. So it measures the network, and how soon the broker's threads
//! get to run. A *disk probe* asks about the source partitions' producers. A broker answers that
//! under each partition's lock, which it also holds during an fsync, whether it leads or follows.
//! So the probe waits for real appends, and writes nothing itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_kafka::{BrokerId, Client, Connection, Metadata, TopicPartition};
use ledgerline_protocol::StreamTopic;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use crate::TopicNames;

/// The time that one [`Reading`] covers, on average.
pub const SLICE: Duration = Duration::from_millis(200);
/// The pings of a slice. There are half as many disk probes.
const PINGS: u32 = 8;
/// A disk probe asks about this many partitions at most.
const MOST_PARTITIONS: usize = 32;
/// The answer to a disk probe lists producers. For each so many of them, one probe is left out.
const PRODUCERS_PER_PAUSE: usize = 500;
/// A broker counts as joining for this long after it has come into sync for some partition.
const JOINING: Duration = Duration::from_secs(3);

/// What one node saw of one broker in one slice of time. Times are in milliseconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// The quickest ping.
    pub floor_ms: f64,
    /// The mean of the slowest quarter of the pings.
    pub ping_ms: f64,
    /// How much longer the slowest quarter of the disk probes took, if there were any.
    pub disk_ms: Option<f64>,
    /// Whether writes wait for it.
    pub standing: Standing,
    /// Whether it leads none of the ledger's partitions.
    pub only_follows: bool,
    /// Whether it remembers no producer of any source, as before a new cluster's first events.
    pub is_unused: bool,
    /// The brokers with which it shares a partition.
    pub partners: BTreeSet<BrokerId>,
    /// The rack that it names.
    pub rack: Option<String>,
}

/// Whether writes wait for a broker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It leads a partition, or is in sync for all that it holds.
    #[default]
    Serving,
    /// It is catching up, and has just come into sync for some partition.
    Joining,
    /// It is in sync only where nothing is written, if anywhere.
    Out,
}

/// Probes the brokers while it is asked for readings.
pub struct Prober {
    client: Client,
    names: TopicNames,
    targets: BTreeMap<BrokerId, Target>,
    under_way: FuturesUnordered<BoxFuture<'static, Answer>>,
}

/// A probe's broker and kind, and how many producers were listed unless it failed.
type Answer = (BrokerId, usize, Option<usize>);

const PING: usize = 0;
const DISK: usize = 1;

#[derive(Default)]
struct Target {
    /// Each kind has its own connection, as a broker serves a connection's requests one at a time.
    series: [Series; 2],
    place: BrokerRole,
    joined_at: Option<Instant>,
    has_had_producers: bool,
}

/// A broker's part in the ledger's topics.
#[derive(Default)]
struct BrokerRole {
    leads: bool,
    out_of_sync: BTreeSet<TopicPartition>,
    sources: Vec<TopicPartition>,
    partners: BTreeSet<BrokerId>,
}

/// One kind of probe of one broker. Only one is under way at a time.
#[derive(Default)]
struct Series {
    connection: Option<Connection>,
    sent_at: Option<Instant>,
    answered_in: Option<Duration>,
    pauses: usize,
    samples_ms: Vec<f64>,
}

impl Prober {
    /// Probes the brokers that hold these topics, or all brokers if none of the topics exists.
    pub fn new(client: &Client, names: &TopicNames) -> Prober {
        names.topics().for_each(|topic| client.track(names.of(topic)));
        let (targets, under_way) = Default::default();
        let mut prober =
            Prober { client: client.clone(), names: names.clone(), targets, under_way };
        prober.update_targets();
        prober
    }

    /// Probes for one [`SLICE`]. Brokers that refuse connections have no reading.
    pub async fn next(&mut self) -> BTreeMap<BrokerId, Reading> {
        for tick in 0..PINGS {
            self.send(PING);
            if tick % 2 == 0 {
                self.send(DISK);
            }
            // At a fixed pace, the probes could always miss a stall that also has one.
            self.take_answers((SLICE / PINGS).mul_f64(rand::random_range(0.6..1.4))).await;
            for Target { series, .. } in self.targets.values_mut() {
                series[PING].sample();
                if tick % 2 == 1 {
                    series[DISK].sample();
                }
            }
        }
        self.update_targets();
        let metadata = self.client.metadata();
        let read = |(&broker, target): (&BrokerId, &mut Target)| {
            Some((broker, target.read(metadata.rack(broker))?))
        };
        let readings: BTreeMap<_, _> = self.targets.iter_mut().filter_map(read).collect();
        // A slow broker must be noticed as soon as it is back in sync.
        if readings.values().any(|reading| reading.standing != Standing::Serving) {
            self.client.refresh_soon();
        }
        readings
    }

    fn update_targets(&mut self) {
        let places = places(&self.client.metadata(), &self.names);
        self.targets.retain(|broker, _| places.contains_key(broker));
        for (broker, place) in places {
            let target = self.targets.entry(broker).or_default();
            if !target.place.out_of_sync.is_subset(&place.out_of_sync) {
                target.joined_at = Some(Instant::now());
            }
            target.place = place;
            for series in &mut target.series {
                series.connection.take_if(|connection| connection.is_broken());
                if series.connection.is_none() {
                    series.connection = self.client.connect(broker).ok();
                }
            }
        }
    }

    fn send(&mut self, kind: usize) {
        for (&broker, target) in &mut self.targets {
            // Appends to a partition that is catching up delay nobody, but they show whether a broker
            // that is out is fit to come back.
            let is_out = target.standing() == Standing::Out;
            let Target { series, place, .. } = target;
            let counts =
                |it: &&TopicPartition| kind == DISK && (is_out || !place.out_of_sync.contains(it));
            let (series, partitions) =
                (&mut series[kind], Vec::from_iter(place.sources.iter().filter(counts)));
            let is_paused = series.pauses > 0;
            series.pauses = series.pauses.saturating_sub(1);
            if is_paused || series.sent_at.is_some() || kind == DISK && partitions.is_empty() {
                continue;
            }
            // Waiting out a quota says nothing of the broker's speed.
            let is_usable = |it: &&Connection| !it.is_broken() && !it.is_throttled();
            let Some(connection) = series.connection.as_ref().filter(is_usable) else {
                continue;
            };
            let step = partitions.len().div_ceil(MOST_PARTITIONS).max(1);
            let asked = partitions.iter().skip(rand::random_range(0..step)).step_by(step).copied();
            series.sent_at = Some(Instant::now());
            let answer = connection.count_producers(&Vec::from_iter(asked));
            self.under_way.push(answer.map(move |it| (broker, kind, it.ok())).boxed());
        }
    }

    async fn take_answers(&mut self, wait: Duration) {
        let until = Instant::now() + wait;
        loop {
            let (broker, kind, producers) = tokio::select! {
                biased;
                Some(answer) = self.under_way.next() => answer,
                () = sleep_until(until) => return,
            };
            if let Some(target) = self.targets.get_mut(&broker) {
                target.has_had_producers |= producers > Some(0);
                let series = &mut target.series[kind];
                series.answered_in = producers.and(series.sent_at.take()).map(|at| at.elapsed());
                series.pauses = producers.unwrap_or(0) / PRODUCERS_PER_PAUSE;
            }
        }
    }
}

impl Series {
    /// A probe that is still under way counts with its age, so a stall counts for as long as it lasts.
    /// While probes are left out, the last answer stands for them.
    fn sample(&mut self) {
        let took = self.sent_at.map(|at| at.elapsed()).or(self.answered_in);
        self.answered_in.take_if(|_| self.pauses == 0);
        self.samples_ms.extend(took.map(|took| took.as_secs_f64() * 1000.0));
    }

    /// The least of the slice's samples, and the mean of the greatest quarter.
    fn summarize(&mut self) -> Option<(f64, f64)> {
        let mut samples = std::mem::take(&mut self.samples_ms);
        samples.sort_by(f64::total_cmp);
        let slowest = &samples[samples.len() * 3 / 4..];
        Some((*samples.first()?, slowest.iter().sum::<f64>() / slowest.len() as f64))
    }
}

impl Target {
    fn standing(&self) -> Standing {
        if self.place.leads || self.place.out_of_sync.is_empty() {
            Standing::Serving
        } else if self.joined_at.is_some_and(|at| at.elapsed() < JOINING) {
            Standing::Joining
        } else {
            Standing::Out
        }
    }

    fn read(&mut self, rack: Option<&str>) -> Option<Reading> {
        let [pings, disk_probes] = self.series.each_mut().map(Series::summarize);
        let (floor_ms, ping_ms) = pings?;
        Some(Reading {
            floor_ms,
            ping_ms,
            disk_ms: disk_probes.map(|(_, slowest_ms)| (slowest_ms - ping_ms).max(0.0)),
            standing: self.standing(),
            only_follows: !self.place.leads,
            is_unused: !self.has_had_producers,
            partners: self.place.partners.clone(),
            rack: rack.map(str::to_owned),
        })
    }
}

/// The place of each broker that has one. A fenced broker still answers on an open connection.
fn places(metadata: &Metadata, names: &TopicNames) -> BTreeMap<BrokerId, BrokerRole> {
    let mut places: BTreeMap<BrokerId, BrokerRole> = BTreeMap::new();
    for topic in names.topics() {
        let name: Arc<str> = names.of(topic).into();
        let is_source = matches!(topic, StreamTopic::Source(_));
        let partitions = metadata.topic(&name).into_iter().flat_map(|it| &it.partitions);
        for (partition, index) in partitions.zip(0..) {
            for &broker in &partition.replicas {
                let (place, name) =
                    (places.entry(broker).or_default(), TopicPartition::new(name.clone(), index));
                place.leads |= partition.leader == Some(broker);
                place.partners.extend(partition.replicas.iter().filter(|it| **it != broker));
                place.sources.extend(is_source.then(|| name.clone()));
                if !partition.in_sync.contains(&broker) || !metadata.is_alive(broker) {
                    place.out_of_sync.insert(name);
                }
            }
        }
    }
    if places.is_empty() {
        places.extend(metadata.brokers().map(|(broker, _)| (broker, BrokerRole::default())));
    }
    places
}
