//! Getting a claimed broker out of sync, and keeping it there.
//!
//! Kafka's throttles spare a replica that is up to date, so they alone do nothing. But a follower
//! forgets that it is up to date when its fetcher threads are rearranged, as they are when their number
//! changes. Under a throttle it then stops fetching, and its leaders drop it. We call that a *kick.*
//!
//! The follower's throttle would let it fetch again when the quota's window has passed. The leaders'
//! throttle never does, because the traffic of the other follower uses it up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_kafka::{BrokerId, BrokerSettings, Edit, Partition, TopicPartition};
use tokio::time::Instant;

use super::entries::{self, Claim, Entry, FETCHERS, FOLLOWER_RATE, Fact, LEADER_RATE};
use super::fetchers::Fetchers;
use super::link::{Change, Link};
use super::rations::{self, Growth, NO_RATE, ROUND, Ration};
use super::view::{self, View};
use super::watermarks::Watermarks;

/// A kick misses the partitions that get no record before the quota's window has passed, as when a
/// producer waits for each in turn. So several may be needed. They back off while they achieve nothing.
const FIRST_KICK_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_KICK_PAUSE: Duration = Duration::from_secs(32);
const ESCAPES_SHOW_WITHIN: Duration = Duration::from_secs(10);

/// What we have seen of one claim. Every node sees the others' kicks and rations, and times its own
/// from those, so that together they make no more than one node would.
pub struct Hold {
    pub claim: Claim,
    pub since: Instant,
    /// When its probes were last slow. A slow disk shows only while it takes a ration.
    pub seemed_slow_at: Option<Instant>,
    /// A setting that we have found since, and that ends the claim.
    pub obstacle: Option<String>,
    /// The bytes that the broker lacked at the last ration.
    pub lag_bytes: u64,
    /// Whether the broker is, or may be, in sync for a partition that takes records.
    pub needs_kick: bool,
    /// When the last kick was seen, and how long the next must wait.
    kick: (Instant, Duration),
    added_fetchers: u32,
    /// The partitions that it has gone on fetching since.
    escaped: BTreeSet<TopicPartition>,
    /// Its logs' ends at the last look, where it was in sync.
    ends: BTreeMap<TopicPartition, i64>,
    ration: (Ration, Instant),
    /// The sum of its logs' ends where it is out of sync, and when that last changed.
    fetched: (i64, Instant),
    growth: Growth,
    watermarks: Watermarks,
}

impl Hold {
    pub fn new(claim: Claim) -> Hold {
        let now = Instant::now();
        Hold {
            claim,
            since: now,
            seemed_slow_at: None,
            obstacle: None,
            lag_bytes: 0,
            needs_kick: true,
            kick: (now, Duration::ZERO),
            added_fetchers: 0,
            escaped: BTreeSet::new(),
            ends: BTreeMap::new(),
            ration: (Ration::NONE, now),
            fetched: (0, now),
            growth: Growth::default(),
            watermarks: Watermarks::default(),
        }
    }

    /// The next changes. A broker that does not answer is passed over until it does.
    pub async fn next(&mut self, link: &mut Link, view: &View, broker: BrokerId) -> Vec<Change> {
        let present: BTreeSet<_> = view.entries.iter().collect();
        let (mut missing, mut fed) = (Vec::new(), BTreeSet::new());
        for (name, partition) in view.held_by(broker) {
            let throttled = Entry::new(&name.topic, broker, Fact::Throttled(name.index));
            let withheld = withholding(name, partition, broker);
            if !present.contains(&throttled) || partition.in_sync.contains(&broker) {
                missing.extend(withheld.chain([throttled]).filter(|it| !present.contains(it)));
            } else if withheld.into_iter().any(|it| !present.contains(&it)) {
                fed.insert(name.clone());
            }
        }
        if !missing.is_empty() {
            return vec![Change::Add(missing)];
        }

        let nudge = self.watermarks.nudge(link, view, broker).await;
        if !nudge.is_empty() {
            return nudge;
        }

        let answers = link.settings(view.peers(broker).into_iter().chain([broker])).await;
        let settings: BTreeMap<_, _> =
            answers.into_iter().filter_map(|(it, settings)| Some((it, settings.ok()?))).collect();
        self.obstacle = settings.iter().find_map(|(it, settings)| view::obstacle_at(*it, settings));
        if self.obstacle.is_some() {
            return Vec::new();
        }
        let rates = settings.iter().filter_map(|(&it, settings)| {
            let key = if it == broker { FOLLOWER_RATE } else { LEADER_RATE };
            let is_missing = entries::ours(settings, key).is_none();
            is_missing.then(|| (it, [(key.to_owned(), entries::set_rate(NO_RATE))].into()))
        });
        let rates: BTreeMap<_, _> = rates.collect();
        if !rates.is_empty() {
            return vec![Change::Configure(rates)];
        }

        let names: &Vec<_> = &view.held_by(broker).map(|(name, _)| name.clone()).collect();
        let Some(own) = settings.get(&broker) else { return Vec::new() };
        let ends = link.ask_each([broker], |it| async move { it.log_ends(names).await }).await;
        let Some(Ok(ends)) = ends.into_values().next() else { return Vec::new() };
        let bytes_per_second = entries::ours(own, FOLLOWER_RATE).unwrap_or(NO_RATE);
        self.observe(view, broker, own, &ends, Ration { partitions: fed, bytes_per_second });

        if self.needs_kick && self.kick.0.elapsed() >= self.kick.1 {
            if self.ration.0 != Ration::NONE {
                return self.serve(view, broker, &Ration::NONE);
            }
            let aims =
                self.ends.keys().filter(|it| self.escaped.is_empty() || self.escaped.contains(it));
            let kick = Fetchers::of(own).and_then(|it| it.moving(aims));
            return Vec::from_iter(kick.map(|it| edit(broker, FETCHERS, it)));
        }
        let is_settled = !self.needs_kick && self.kick.0.elapsed() >= ESCAPES_SHOW_WITHIN;
        if let Some(fetchers) = Fetchers::of(own).filter(|it| is_settled && it.is_over_double()) {
            return vec![edit(broker, FETCHERS, fetchers.lower())];
        }
        let ((ration, since), window) = (&self.ration, rations::window(&own.effective));
        let is_due = match (ration.is_one_fetch(), ration.partitions.is_empty()) {
            (true, true) => {
                self.fetched.1.elapsed() > window + ROUND && since.elapsed() > ROUND * 4
            }
            (true, false) => since.elapsed() > ROUND,
            (false, _) => since.elapsed() > window,
        };
        if !is_due {
            return Vec::new();
        }
        let lags = self.lags(link, view, broker, &ends).await;
        (self.lag_bytes, self.ration.1) = (lags.values().sum(), Instant::now());
        self.serve(view, broker, &self.ration.0.then(&lags, &own.effective))
    }

    fn observe(
        &mut self,
        view: &View,
        broker: BrokerId,
        own: &BrokerSettings,
        ends: &BTreeMap<TopicPartition, i64>,
        ration: Ration,
    ) {
        if ration != self.ration.0 {
            self.ration = (ration, Instant::now());
        }
        let added_fetchers = Fetchers::of(own).map_or(0, Fetchers::added);
        if self.added_fetchers != added_fetchers {
            let (last, pause) = self.kick;
            let pause = if last.elapsed() > pause * 3 { FIRST_KICK_PAUSE } else { pause * 2 };
            self.kick = (Instant::now(), pause.min(LONGEST_KICK_PAUSE));
            (self.added_fetchers, self.needs_kick) = (added_fetchers, false);
            self.escaped.clear();
            self.ends.clear();
        }
        let is_in_sync =
            |(name, _): &(TopicPartition, i64)| view.partitions[name].in_sync.contains(&broker);
        let (ends, out): (BTreeMap<_, _>, BTreeMap<_, _>) =
            ends.clone().into_iter().partition(is_in_sync);
        if self.fetched.0 != out.values().sum::<i64>() {
            self.fetched = (out.values().sum(), Instant::now());
        }
        let grown = ends.iter().filter(|(it, end)| self.ends.get(it).is_some_and(|it| it != *end));
        self.escaped.extend(grown.map(|(name, _)| name.clone()));
        self.escaped.retain(|name| ends.contains_key(name));
        self.needs_kick = (self.needs_kick || !self.escaped.is_empty()) && !ends.is_empty();
        if ends.len() < self.ends.len() {
            self.kick.1 = self.kick.1.min(FIRST_KICK_PAUSE);
        }
        self.ends = ends;
    }

    /// The bytes that the broker lacks in each partition for which it is out of sync.
    async fn lags(
        &mut self,
        link: &mut Link,
        view: &View,
        broker: BrokerId,
        own_ends: &BTreeMap<TopicPartition, i64>,
    ) -> BTreeMap<TopicPartition, u64> {
        let led = &view.missed_by(broker);
        let logs = link.ask_each(led.keys().copied(), |leader| async move {
            let names = &led[&leader.broker()];
            tokio::try_join!(leader.log_ends(names), leader.log_sizes(names))
        });
        let mut lags = BTreeMap::new();
        for (leader, logs) in logs.await {
            let (ends, sizes) = logs.unwrap_or_default();
            for (name, end) in ends {
                let Some((size, own_end)) = sizes.get(&name).zip(own_ends.get(&name)) else {
                    continue;
                };
                let lag = self.growth.bytes_in(&name, (leader, end, *size), end - own_end);
                lags.insert(name, lag);
            }
        }
        lags
    }

    /// The changes from the present ration to this one. The rate falls first and rises last, so that
    /// no partition fetches at a rate that was meant for more.
    fn serve(&self, view: &View, broker: BrokerId, ration: &Ration) -> Vec<Change> {
        let present = &self.ration.0;
        let only_in = |these: &Ration, those: &Ration| {
            let names = these.partitions.difference(&those.partitions);
            let entries = names.flat_map(|name| withholding(name, &view.partitions[name], broker));
            Some(Vec::from_iter(entries)).filter(|it| !it.is_empty())
        };
        let (from, to) = (present.bytes_per_second, ration.bytes_per_second);
        let set_rate = || edit(broker, FOLLOWER_RATE, entries::set_rate(to));
        let changes = [
            (to < from).then(set_rate),
            only_in(present, ration).map(Change::Add),
            only_in(ration, present).map(Change::Remove),
            (to > from).then(set_rate),
        ];
        changes.into_iter().flatten().collect()
    }
}

/// The entries that keep a partition's records from this broker, whichever of the others leads.
fn withholding(
    name: &TopicPartition,
    partition: &Partition,
    broker: BrokerId,
) -> impl Iterator<Item = Entry> {
    let others = partition.replicas.iter().filter(move |it| **it != broker);
    others.map(|other| Entry::new(&name.topic, *other, Fact::Withholds(name.index)))
}

fn edit(broker: BrokerId, key: &str, edit: Edit) -> Change {
    Change::Configure([(broker, [(key.to_owned(), edit)].into())].into())
}
