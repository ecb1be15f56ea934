//! One reading of the ledger's partitions and of what sidelining has recorded, and what follows from it.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_kafka::{BrokerId, BrokerSettings, Metadata, Partition, Settings, TopicPartition};

use super::entries::{
    self, Claim, Entry, FOLLOWER_LIST, FOLLOWER_RATE, Fact, LEADER_LIST, LEADER_RATE, OURS,
};

pub const MIN_IN_SYNC: &str = "min.insync.replicas";
pub const LAG_TIME: &str = "replica.lag.time.max.ms";
pub const FETCH_BYTES: &str = "replica.fetch.max.bytes";
pub const WINDOWS: &str = "replication.quota.window.num";
pub const WINDOW_SECONDS: &str = "replication.quota.window.size.seconds";

/// The ledger's partitions and our entries, as one broker knows them.
#[derive(Debug, Default)]
pub struct View {
    pub live: BTreeSet<BrokerId>,
    pub partitions: BTreeMap<TopicPartition, Partition>,
    /// In the order of their lists.
    pub entries: Vec<Entry>,
    settings: BTreeMap<String, Settings>,
}

impl View {
    /// It covers the topics that have settings here.
    pub fn new(metadata: &Metadata, settings: BTreeMap<String, Settings>) -> View {
        let mut view = View::default();
        view.live.extend(metadata.brokers().map(|(broker, _)| broker));
        for (topic, settings) in &settings {
            let partitions = metadata.topic(topic).into_iter().flat_map(|it| it.partitions.clone());
            view.partitions.extend((0..).map(|n| TopicPartition::new(&**topic, n)).zip(partitions));
            let ours = items(settings).filter_map(|(list, item)| Entry::parse(topic, list, item));
            view.entries.extend(ours);
        }
        View { settings, ..view }
    }

    pub fn topics(&self) -> impl Iterator<Item = &str> {
        self.settings.keys().map(String::as_str)
    }

    /// The topic that holds the claims, which are ordered only within one list.
    pub fn first_topic(&self) -> &str {
        self.topics().next().unwrap_or_default()
    }

    pub fn partition(&self, topic: &str, index: i32) -> Option<&Partition> {
        self.partitions.get(&TopicPartition::new(topic, index))
    }

    /// The partitions of which a broker has a replica.
    pub fn held_by(&self, broker: BrokerId) -> impl Iterator<Item = (&TopicPartition, &Partition)> {
        self.partitions.iter().filter(move |(_, it)| it.replicas.contains(&broker))
    }

    /// A stamp that changes with each election in a broker's partitions.
    pub fn stamp_of(&self, broker: BrokerId) -> i32 {
        let epochs = self.held_by(broker).map(|(_, it)| it.leader_epoch);
        super::entries::stamp(epochs.fold(0, i32::wrapping_add))
    }

    /// The other brokers that hold those partitions: the rest of its triple.
    pub fn peers(&self, broker: BrokerId) -> BTreeSet<BrokerId> {
        let replicas = self.held_by(broker).flat_map(|(_, it)| &it.replicas);
        replicas.copied().filter(|it| *it != broker).collect()
    }

    /// The partitions for which a broker is out of sync, by their leaders.
    pub fn missed_by(&self, broker: BrokerId) -> BTreeMap<BrokerId, Vec<TopicPartition>> {
        let mut led: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (name, partition) in self.held_by(broker) {
            if let Some(leader) = partition.leader.filter(|_| !partition.in_sync.contains(&broker))
            {
                led.entry(leader).or_default().push(name.clone());
            }
        }
        led
    }

    pub fn is_in_sync(&self, broker: BrokerId) -> bool {
        self.held_by(broker).all(|(_, it)| it.in_sync.contains(&broker))
    }

    /// The brokers about which anything is left to undo.
    pub fn demoted(&self) -> BTreeSet<BrokerId> {
        let records = self.entries.iter().filter(|it| it.is_demotion_of(it.broker));
        records.map(|it| it.broker).collect()
    }

    /// The claims that came first in their triples.
    pub fn claims(&self) -> BTreeMap<BrokerId, Claim> {
        let mut claims = BTreeMap::new();
        for entry in &self.entries {
            let Fact::Claim(claim) = entry.fact else { continue };
            if !self.peers(entry.broker).iter().any(|peer| claims.contains_key(peer)) {
                let known = claims.entry(entry.broker).or_insert(claim);
                *known = claim.max(*known);
            }
        }
        claims
    }

    /// Why the ledger's partitions cannot do without this broker now, if they cannot.
    pub fn need_for(&self, broker: BrokerId) -> Option<String> {
        self.held_by(broker).find_map(|(name, partition)| {
            let others = || partition.replicas.iter().filter(|it| **it != broker);
            let least = self.settings[&*name.topic].get(MIN_IN_SYNC).and_then(|it| it.parse().ok());
            let least = least.unwrap_or(0).max(2);
            if others().count() < least {
                let copies = partition.replicas.len();
                return Some(format!("{name} has {copies} replicas, and needs {least} in sync"));
            }
            let missing = others().find(|it| !partition.in_sync.contains(it))?;
            let state = if self.live.contains(missing) { "out of sync" } else { "down" };
            Some(format!("{name} already lacks a copy, as broker {missing} is {state}"))
        })
    }

    /// Says where an operator throttles replicas of the ledger's topics, if anywhere.
    pub fn operators_throttle(&self) -> Option<String> {
        operators_throttle(&self.settings)
    }
}

fn items(settings: &Settings) -> impl Iterator<Item = (&'static str, &str)> {
    [FOLLOWER_LIST, LEADER_LIST].into_iter().flat_map(|list| {
        let items = settings.get(list).into_iter().flat_map(|it| it.split(','));
        items.map(move |item| (list, item))
    })
}

/// A broker has one throttled rate for all topics, so ours would apply to an operator's replicas too.
pub fn operators_throttle(topics: &BTreeMap<String, Settings>) -> Option<String> {
    topics.iter().find_map(|(topic, settings)| {
        let (list, _) = items(settings).find(|(_, item)| entries::is_operators(item))?;
        Some(format!(
            "topic `{topic}` has a throttle of its own in {list}, which sidelining would disturb. \
             When its reassignment is over, remove it with `kafka-reassign-partitions.sh --verify`"
        ))
    })
}

/// A setting that is a whole number, or 0.
pub fn number(settings: &Settings, key: &str) -> u64 {
    settings.get(key).and_then(|it| it.parse().ok()).unwrap_or(0)
}

/// Why this broker's settings allow no sidelining in its triple, if they do not.
pub fn obstacle_at(broker: BrokerId, settings: &BrokerSettings) -> Option<String> {
    operators_rate(broker, settings).or_else(|| unfit_settings(broker, &settings.effective))
}

fn operators_rate(broker: BrokerId, settings: &BrokerSettings) -> Option<String> {
    let is_limited = |key: &str| (1..i64::MAX as u64).contains(&number(&settings.effective, key));
    // While a broker takes in a change, a rate of ours can be in effect but not among its overrides.
    let is_ours = |key: &str| {
        entries::ours(settings, key).is_some() || settings.effective[key].starts_with(OURS)
    };
    let is_theirs = |key: &&str| is_limited(key) && !is_ours(key);
    let key = [LEADER_RATE, FOLLOWER_RATE].into_iter().find(is_theirs)?;
    Some(format!(
        "broker {broker} has a throttle of its own in {key}, which sidelining would replace. When \
         its reassignment is over, remove it with `kafka-reassign-partitions.sh --verify`"
    ))
}

/// Why sidelining in this broker's triple could stall its partitions for long, with the fix.
pub fn unfit_settings(broker: BrokerId, settings: &Settings) -> Option<String> {
    let limits = [
        (LAG_TIME, 2000, 200, "writes would wait that long for a broker that is being sidelined"),
        (FETCH_BYTES, 8 << 20, 2 << 20, "a sidelined broker would lag too far to return quickly"),
        (WINDOWS, 11, 2, "a sidelined broker would lag too far to return quickly"),
        (WINDOW_SECONDS, 2, 1, "a sidelined broker would lag too far to return quickly"),
    ];
    let third_of_window = number(settings, WINDOWS) * number(settings, WINDOW_SECONDS) * 1000 / 3;
    let harm = "its throttle, which lasts one window of the replication quota, would end before it is dropped";
    let mut limits = limits.into_iter().chain([(LAG_TIME, third_of_window, 200, harm)]);
    let (key, _, advised, harm) = limits.find(|it| number(settings, it.0) > it.1)?;
    Some(format!(
        "broker {broker} has {key}={}, so {harm}. Set {key}={advised} on every broker, and restart \
         them one at a time",
        settings[key]
    ))
}
