//! Where in Kafka a shard's results go, and under whose name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{Metadata, TopicId, TopicPartition};
use ledgerline_protocol::{Layout, Partition, ShardId, StreamTopic};
use ledgerline_publisher::{Broker, Leader};
use parking_lot::Mutex;

use super::local_copies::LocalCopies;
use super::signature::Signer;
use crate::TopicNames;
use crate::topics::is_lost;

/// The topics whose results must wait in the checkpoints for now, as those of a lost topic do.
pub type Withheld = Arc<Mutex<BTreeSet<StreamTopic>>>;

/// Where a ledger's results go.
pub struct Destinations {
    /// The name of each topic that the ledger writes to.
    pub topics: BTreeMap<StreamTopic, String>,
    /// Those that are not safe to write to.
    pub withheld: Withheld,
    /// Where results that leave memory unpublished are kept, beside the checkpoints.
    pub copies: Option<LocalCopies>,
}

impl Destinations {
    pub(crate) fn of(names: &TopicNames) -> Destinations {
        let written = names.topics().filter(|topic| !matches!(topic, StreamTopic::Source(_)));
        let topics = written.map(|topic| (topic, names.of(topic).to_owned())).collect();
        Destinations { topics, withheld: Withheld::default(), copies: None }
    }
}

pub struct ResultsTopics {
    /// Each topic's name, with the id that the ledger's identity gives it.
    topics: BTreeMap<StreamTopic, (Arc<str>, TopicId)>,
    withheld: Withheld,
    pub layout: Layout,
    pub shard: ShardId,
    pub signer: Signer,
}

impl ResultsTopics {
    pub fn new(
        destinations: Destinations,
        identity: &Identity,
        shard: ShardId,
    ) -> Result<ResultsTopics> {
        let kafka = identity.kafka.as_ref().context("an embedded ledger has no results topics")?;
        let with_id = |(topic, name): (StreamTopic, String)| {
            let id = kafka.topic_ids.get(&name).and_then(|id| id.parse().ok());
            let id = id.with_context(|| format!("`{name}` is not a topic of this ledger"))?;
            Ok((topic, (name.into(), id)))
        };
        Ok(ResultsTopics {
            topics: destinations.topics.into_iter().map(with_id).collect::<Result<_>>()?,
            withheld: destinations.withheld,
            layout: identity.layout.clone(),
            shard,
            signer: Signer { ledger: identity.ledger, producer_id: kafka.producer_id },
        })
    }

    fn topic(&self, partition: Partition) -> &(Arc<str>, TopicId) {
        &self.topics[&StreamTopic::for_results_of(partition)]
    }

    pub fn partition(&self, partition: Partition) -> TopicPartition {
        TopicPartition::new(self.topic(partition).0.clone(), partition.index as i32)
    }

    pub fn topic_id(&self, partition: Partition) -> TopicId {
        self.topic(partition).1
    }

    /// The topics that this view shows to be lost, and those that are withheld.
    pub fn lost(&self, metadata: &Metadata) -> Vec<StreamTopic> {
        let lost = self.topics.iter().filter(|(_, (name, id))| is_lost(metadata, name, *id));
        lost.map(|(topic, _)| *topic).chain(self.withheld.lock().iter().copied()).collect()
    }

    /// The partitions of all shards, each with its leader if it has one. A topic that is missing or
    /// was created anew has none.
    pub fn partitions(&self, metadata: &Metadata) -> Vec<(Partition, Option<Leader>)> {
        let mut partitions = Vec::new();
        for (&topic, (name, id)) in &self.topics {
            let Some(found) = metadata.topic(name).ok().filter(|it| it.id == *id) else { continue };
            let used = match topic {
                StreamTopic::Posted(_) if planted!("a-retired-lane-is-not-published") => {
                    self.layout.lanes.into()
                }
                StreamTopic::Posted(_) => self.layout.lanes_ever().into(),
                StreamTopic::Output(id) => self.layout.output(id).map_or(0, |it| it.partitions),
                StreamTopic::Source(_) | StreamTopic::Results(_) => u32::MAX,
            };
            for (described, index) in found.partitions.iter().zip(0..used) {
                let partition = topic.partition(index);
                let leader =
                    |broker| Leader { broker: Broker(broker), epoch: described.leader_epoch };
                partitions.push((partition, described.leader.map(leader)));
            }
        }
        partitions
    }

    /// The leaders of those of this shard's partitions that have one.
    pub fn leaders(&self, metadata: &Metadata) -> Vec<(Partition, Leader)> {
        let withheld = self.withheld.lock();
        let is_ours = |it| {
            self.layout.sequencer_of(self.layout.lane_of(it)) == self.shard
                && !withheld.contains(&StreamTopic::for_results_of(it))
        };
        let ours = self.partitions(metadata).into_iter().filter(|(it, _)| is_ours(*it));
        ours.filter_map(|(partition, leader)| Some((partition, leader?))).collect()
    }

    /// The partition as Kafka's tools name it, such as `transfers.results-3`.
    pub fn name(&self, partition: Partition) -> String {
        let TopicPartition { topic, index } = self.partition(partition);
        format!("{topic}-{index}")
    }
}
