//! What the cluster looks like: its live brokers, and who leads each partition.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{MetadataResponse, TopicName};
use kafka_protocol::protocol::StrBytes;
use tokio::time::Instant;

use crate::{Error, ErrorCode, Result};

/// If every answer for this long, and two from each broker, has an older leader epoch than is known,
/// it is the cluster that has gone back, as when it is restored from a backup.
const OUTVOTED_AFTER: Duration = Duration::from_secs(5);

/// A broker's node id.
pub type BrokerId = i32;

/// Tells a topic from an earlier or later one of the same name.
pub type TopicId = uuid::Uuid;

/// One partition of one topic. Cheap to clone.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicPartition {
    /// The topic's name.
    pub topic: Arc<str>,
    /// The partition's number.
    pub index: i32,
}

impl TopicPartition {
    /// Names a partition.
    pub fn new(topic: impl Into<Arc<str>>, index: i32) -> Self {
        Self { topic: topic.into(), index }
    }
}

impl fmt::Display for TopicPartition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "partition {} of topic `{}`", self.index, self.topic)
    }
}

pub(crate) fn topic_name(name: &str) -> TopicName {
    TopicName(StrBytes::from_string(name.to_owned()))
}

/// A partition's leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Leader {
    /// The leading broker.
    pub broker: BrokerId,
    /// Rises with every election, even of the same broker.
    pub epoch: i32,
}

/// A partition, as last seen.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Partition {
    /// Absent during an election.
    pub leader: Option<BrokerId>,
    /// Falls only if all brokers have insisted on that for some seconds.
    pub leader_epoch: i32,
    /// The brokers that hold a copy.
    pub replicas: Vec<BrokerId>,
    /// The replicas that are up to date.
    pub in_sync: Vec<BrokerId>,
}

/// A topic, as last seen.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Topic {
    /// Its id.
    pub id: TopicId,
    /// Its partitions, by number.
    pub partitions: Vec<Partition>,
}

/// A view of the cluster, with the topics that the [`Client`](crate::Client) tracks.
#[derive(Debug, Default)]
pub struct Metadata {
    pub(crate) brokers: BTreeMap<BrokerId, String>,
    pub(crate) topics: BTreeMap<String, Result<Topic, ErrorCode>>,
    racks: BTreeMap<BrokerId, String>,
    cluster_id: String,
    /// The topics of which the latest answers were all behind: since when, and how many.
    behind: BTreeMap<String, (Instant, usize)>,
    /// The broker that gave this view, or else some live one.
    pub(crate) answered_by: Option<BrokerId>,
}

impl Metadata {
    /// The cluster's id. It is empty until a broker has answered.
    pub fn cluster_id(&self) -> &str {
        &self.cluster_id
    }

    /// The brokers that the cluster has not fenced, with their addresses.
    pub fn brokers(&self) -> impl ExactSizeIterator<Item = (BrokerId, &str)> {
        self.brokers.iter().map(|(id, address)| (*id, address.as_str()))
    }

    /// The rack or zone in which a live broker says that it stands.
    pub fn rack(&self, broker: BrokerId) -> Option<&str> {
        self.racks.get(&broker).map(String::as_str)
    }

    /// Whether the cluster counts this broker as alive.
    pub fn is_alive(&self, broker: BrokerId) -> bool {
        self.brokers.contains_key(&broker)
    }

    /// A tracked topic, or why it is not known.
    pub fn topic(&self, name: &str) -> Result<&Topic> {
        let code = match self.topics.get(name) {
            Some(Ok(topic)) => return Ok(topic),
            Some(Err(code)) => *code,
            None => ErrorCode::UnknownTopicOrPartition,
        };
        Err(Error::refused(format_args!("topic `{name}`"), code))
    }

    /// The topics that this view says anything about.
    pub fn topic_names(&self) -> impl Iterator<Item = &str> {
        self.topics.keys().map(String::as_str)
    }

    /// The leader of a partition of a tracked topic, if it has one.
    pub fn leader(&self, partition: &TopicPartition) -> Option<Leader> {
        let topic = self.topics.get(&*partition.topic)?.as_ref().ok()?;
        let partition = topic.partitions.get(usize::try_from(partition.index).ok()?)?;
        Some(Leader { broker: partition.leader?, epoch: partition.leader_epoch })
    }

    /// The view after a response. Its broker may be behind the one that answered last, as after
    /// a pause, so whatever we know from a later leader epoch is kept.
    pub(crate) fn updated(&self, response: MetadataResponse, asked: &str) -> Self {
        let racks = (response.brokers.iter())
            .filter_map(|broker| Some((broker.node_id.0, broker.rack.as_ref()?.to_string())))
            .collect();
        let (mut topics, mut behind) = (self.topics.clone(), self.behind.clone());
        let mut brokers: BTreeMap<_, _> = (response.brokers.iter())
            .map(|broker| (broker.node_id.0, address(&broker.host, broker.port)))
            .collect();
        for described in response.topics {
            let Some(name) = described.name.as_ref().map(|name| name.to_string()) else { continue };
            let mut topic = read_topic(described);
            let (since, answers) = behind.remove(&name).unwrap_or((Instant::now(), 0));
            let is_outvoted = since.elapsed() > OUTVOTED_AFTER && answers >= 2 * brokers.len();
            if let (Ok(topic), Some(Ok(known))) = (&mut topic, topics.get(&name))
                && !is_outvoted
                && keep_newer(topic, known)
            {
                behind.insert(name.clone(), (since, answers + 1));
            }
            topics.insert(name, topic);
        }
        let partitions = topics.values().flatten().flat_map(|topic| &topic.partitions);
        for leader in partitions.filter_map(|partition| partition.leader) {
            if let Some(address) = self.brokers.get(&leader) {
                brokers.entry(leader).or_insert_with(|| address.clone());
            }
        }
        let asked = brokers.iter().find(|(_, address)| *address == asked);
        let answered_by = asked.or(brokers.first_key_value()).map(|(id, _)| *id);
        let cluster_id = response.cluster_id.unwrap_or_default().to_string();
        Self { brokers, topics, racks, cluster_id, behind, answered_by }
    }
}

fn address(host: &str, port: i32) -> String {
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

fn read_topic(mut described: MetadataResponseTopic) -> Result<Topic, ErrorCode> {
    if let Some(code) = ErrorCode::try_from_code(described.error_code) {
        return Err(code);
    }
    described.partitions.sort_by_key(|partition| partition.partition_index);
    let numbered = described.partitions.iter().zip(0..);
    let partitions = numbered
        .take_while(|(partition, index)| partition.partition_index == *index)
        .map(|(partition, _)| Partition {
            leader: Some(partition.leader_id.0).filter(|id| *id >= 0),
            leader_epoch: partition.leader_epoch,
            replicas: partition.replica_nodes.iter().map(|id| id.0).collect(),
            in_sync: partition.isr_nodes.iter().map(|id| id.0).collect(),
        });
    Ok(Topic { id: described.topic_id, partitions: partitions.collect() })
}

/// Returns whether `known` had anything newer.
fn keep_newer(topic: &mut Topic, known: &Topic) -> bool {
    if topic.id != known.id {
        return false;
    }
    let mut is_behind = false;
    for (index, known) in known.partitions.iter().enumerate() {
        match topic.partitions.get_mut(index) {
            Some(partition) if partition.leader_epoch >= known.leader_epoch => continue,
            Some(partition) => *partition = known.clone(),
            None => topic.partitions.push(known.clone()),
        }
        is_behind = true;
    }
    is_behind
}
