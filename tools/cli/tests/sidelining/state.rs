//! What the brokers say about themselves, and the watcher that keeps asking.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Client, Connection, Partition, Result, TopicPartition};
use tokio::time::{sleep, timeout};

const SAMPLING_INTERVAL: Duration = Duration::from_millis(25);
/// The watcher asks another broker if one takes longer.
const SAMPLING_PATIENCE: Duration = Duration::from_secs(1);
const MIN_IN_SYNC: &str = "min.insync.replicas";

pub type Partitions = BTreeMap<TopicPartition, Partition>;

/// Every setting and every order of replicas, each under a name such as `broker 1: num.io.threads`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State(BTreeMap<String, String>);

impl State {
    /// The state of these brokers, and of the topics as each of them knows it.
    pub async fn read(client: &Client, brokers: &[BrokerId]) -> Result<State> {
        let mut state = BTreeMap::new();
        for broker in brokers {
            let connection = client.connect(*broker)?;
            let mut note = |name: String, value| state.insert(format!("{broker}/{name}"), value);
            let own = connection.broker_settings(&[]).await?;
            own.effective.into_iter().for_each(|(key, value)| drop(note(key, value)));
            own.overrides
                .into_iter()
                .for_each(|(key, it)| drop(note(format!("dynamic {key}"), it)));
            let partitions = partitions(&connection).await?;
            let topics = BTreeSet::from_iter(partitions.keys().map(|it| &*it.topic));
            for (topic, settings) in connection.topic_settings(&Vec::from_iter(topics), &[]).await?
            {
                settings?
                    .into_iter()
                    .for_each(|(key, it)| drop(note(format!("{topic}/{key}"), it)));
            }
            for (name, partition) in partitions {
                note(format!("{name}/replicas"), format!("{:?}", partition.replicas));
            }
        }
        Ok(State(state))
    }

    /// What this state has that the other lacks, or has otherwise.
    pub fn changes_since(&self, other: &State) -> Vec<String> {
        let changed = self.0.iter().filter(|(name, value)| other.0.get(*name) != Some(value));
        changed.map(|(name, it)| format!("{name}: {:?} -> {it:?}", other.0.get(name))).collect()
    }

    /// The same both ways, for the brokers that both states cover.
    pub fn differences(&self, other: &State) -> Vec<String> {
        let broker = |name: &str| name.split('/').next().map(str::to_owned);
        let covered: BTreeSet<_> = self.0.keys().map(|name| broker(name)).collect();
        let lost = other.0.keys().filter(|it| !self.0.contains_key(*it));
        let lost =
            lost.filter(|it| covered.contains(&broker(it))).map(|it| format!("{it} is gone"));
        self.changes_since(other).into_iter().chain(lost).collect()
    }
}

/// The partitions of all topics but Kafka's own.
pub async fn partitions(connection: &Connection) -> Result<Partitions> {
    let (metadata, mut all) = (connection.metadata(None).await?, Partitions::new());
    for topic in metadata.topic_names().filter(|name| !name.starts_with("__")) {
        let partitions = metadata.topic(topic)?.partitions.clone();
        all.extend((0..).map(|index| TopicPartition::new(topic, index)).zip(partitions));
    }
    Ok(all)
}

/// What the watcher has seen.
#[derive(Debug, Default)]
pub struct Watch {
    /// Brokers that the test has made fail. What they miss or lead is not the ledger's doing.
    pub excused: BTreeSet<BrokerId>,
    pub broken_rules: BTreeSet<String>,
    /// The brokers that were out of sync anywhere.
    pub ever_out: BTreeSet<BrokerId>,
    /// Whether a topic had a throttle.
    pub ever_throttled: bool,
    pub samples: usize,
}

/// Samples one broker after another, for ever.
pub async fn watch(client: Client, brokers: Vec<BrokerId>, watch: Arc<Mutex<Watch>>) {
    let mut connections: BTreeMap<BrokerId, Connection> = BTreeMap::new();
    for &broker in brokers.iter().cycle() {
        sleep(SAMPLING_INTERVAL).await;
        let excused = watch.lock().unwrap().excused.clone();
        let open = connections.remove(&broker).map_or_else(|| client.connect(broker), Ok);
        let (Ok(connection), false) = (open, excused.contains(&broker)) else { continue };
        if let Ok(Ok(())) = timeout(SAMPLING_PATIENCE, sample(&connection, excused, &watch)).await {
            connections.insert(broker, connection);
        }
    }
}

async fn sample(
    connection: &Connection,
    mut excused: BTreeSet<BrokerId>,
    watch: &Mutex<Watch>,
) -> Result<()> {
    let partitions = partitions(connection).await?;
    let topics = Vec::from_iter(BTreeSet::from_iter(partitions.keys().map(|it| &*it.topic)));
    let keys = [MIN_IN_SYNC, "follower.replication.throttled.replicas"];
    let settings = connection.topic_settings(&topics, &keys).await?;
    let mut watch = watch.lock().unwrap();
    excused.extend(&watch.excused);
    for (name, Partition { leader, replicas, in_sync, .. }) in &partitions {
        let out: Vec<_> = replicas.iter().filter(|it| !in_sync.contains(it)).collect();
        if in_sync.len() + out.iter().filter(|it| excused.contains(it)).count() < 2
            && leader.is_some_and(|it| !excused.contains(&it))
        {
            watch.broken_rules.insert(format!("{name} had only {in_sync:?} in sync"));
        }
        watch.ever_out.extend(out);
    }
    for (topic, settings) in settings {
        let settings = settings?;
        if settings[MIN_IN_SYNC].parse::<u8>().unwrap() < 2 {
            watch.broken_rules.insert(format!("{topic} had {settings:?}"));
        }
        // `init` leaves bids in that list, for partitions that do not exist.
        let indexes =
            settings[keys[1]].split(',').flat_map(|it| it.split(':').next()?.parse().ok());
        watch.ever_throttled |= indexes.into_iter().any(|index: i32| index < 1000);
    }
    watch.samples += 1;
    Ok(())
}
