//! What a ledger's topics are called in Kafka.

use std::collections::BTreeMap;

use ledgerline_api::Application;
use ledgerline_api::erased::StreamId;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka::{Metadata, TopicPartition};
use ledgerline_protocol::{Layout, OutputId, Partition, StreamTopic};

use super::recorded_id;
use super::settings::Role;

/// The names of a ledger's topics.
#[derive(Clone, Debug)]
pub struct TopicNames {
    names: BTreeMap<StreamTopic, String>,
    /// How many partitions each output that is routed by key uses.
    used_partitions: BTreeMap<StreamTopic, usize>,
    streams: u16,
    group: String,
}

impl TopicNames {
    /// The topics that this application has in this layout.
    pub fn new(config: &KafkaConfig, application: &Application, layout: &Layout) -> Self {
        let (prefix, mut names) = (&config.topic_prefix, layout.topic_names(application));
        names.values_mut().for_each(|name| name.insert_str(0, prefix));
        let group = format!("{prefix}{}.ledgerline", application.name());
        let keyed = layout.live_outputs().filter(|output| output.id != OutputId::MARKERS);
        let used_partitions = keyed
            .map(|output| (StreamTopic::Output(output.id), output.partitions as usize))
            .collect();
        Self { names, used_partitions, streams: application.streams().len() as u16, group }
    }

    /// The topic that a stream's events arrive in.
    pub fn source(&self, stream: StreamId) -> &str {
        self.of(StreamTopic::Source(stream))
    }

    /// The topic that a stream's results go to, unless they are turned off.
    pub fn results(&self, stream: StreamId) -> Option<&str> {
        self.names.get(&StreamTopic::Results(stream)).map(String::as_str)
    }

    /// Likewise for its posted events.
    pub fn posted(&self, stream: StreamId) -> Option<&str> {
        self.names.get(&StreamTopic::Posted(stream)).map(String::as_str)
    }

    /// The name of one of the [`topics`](Self::topics).
    pub fn of(&self, topic: StreamTopic) -> &str {
        &self.names[&topic]
    }

    /// Every topic. The sources come first.
    pub fn topics(&self) -> impl Iterator<Item = StreamTopic> {
        self.names.keys().copied()
    }

    /// The consumer group in which lag monitors find the sources' positions.
    pub fn group(&self) -> &str {
        &self.group
    }

    /// Every stream.
    pub fn streams(&self) -> impl Iterator<Item = StreamId> + use<> {
        (0..self.streams).map(StreamId)
    }

    pub(crate) fn source_partition(&self, partition: Partition) -> TopicPartition {
        TopicPartition::new(self.source(partition.stream), partition.index as i32)
    }

    /// Each output whose topic has more partitions than the ledger uses, with a warning.
    pub(super) fn with_unused_partitions(&self, metadata: &Metadata) -> Vec<(String, String)> {
        let warning = |(topic, &used): (&StreamTopic, &usize)| {
            let name = self.names.get(topic)?;
            let count = metadata.topic(name).ok()?.partitions.len();
            let message = format!(
                "topic `{name}` has {count} partitions, but the ledger writes only to the first \
                 {used}, so that each key stays in one. No record is lost, but a join that expects \
                 keys to be spread over {count} partitions misses matches"
            );
            (count > used).then(|| (name.clone(), message))
        };
        self.used_partitions.iter().filter_map(warning).collect()
    }

    /// Fails unless these are the names that the ledger was created with.
    pub(crate) fn check_known(&self, identity: &KafkaIdentity) -> anyhow::Result<()> {
        self.all().try_for_each(|(name, _)| recorded_id(identity, name).map(drop))
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (&str, Role)> {
        self.names.iter().map(|(&topic, name)| (name.as_str(), Role::of(topic)))
    }
}
