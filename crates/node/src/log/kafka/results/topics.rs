//! Where in Kafka a shard's results go, and under whose name.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use ledgerline_api::erased::StreamId;
use ledgerline_engine::publisher::{Broker, Leader};
use ledgerline_engine::{Layout, Partition, ShardId};
use ledgerline_kafka::{Metadata, TopicId, TopicPartition};

use crate::identity::Identity;

/// Where a ledger's results go.
pub struct Destinations {
    /// Each stream's results topic, in the order of the streams.
    pub topics: Vec<String>,
    /// How many records of other writers a partition holds, by `TOPIC-PARTITION`.
    pub foreign_records: BTreeMap<String, u64>,
}

pub struct ResultsTopics {
    /// Each stream's results topic, with the id that it had when the ledger was created.
    topics: Vec<(Arc<str>, TopicId)>,
    foreign_records: BTreeMap<String, u64>,
    layout: Layout,
    shard: ShardId,
    pub producer_id: i64,
    pub producer_epoch: i16,
}

impl ResultsTopics {
    pub fn new(
        destinations: Destinations,
        identity: &Identity,
        shard: ShardId,
    ) -> Result<ResultsTopics> {
        let kafka = identity.kafka.as_ref().context("an embedded ledger has no results topics")?;
        let with_id = |name: String| {
            let id = kafka.topic_ids.get(&name).and_then(|id| id.parse().ok());
            let id = id.with_context(|| format!("`{name}` is not a topic of this ledger"))?;
            Ok((name.into(), id))
        };
        Ok(ResultsTopics {
            topics: destinations.topics.into_iter().map(with_id).collect::<Result<_>>()?,
            foreign_records: destinations.foreign_records,
            layout: identity.layout.clone(),
            shard,
            producer_id: kafka.producer_id,
            producer_epoch: kafka.producer_epoch,
        })
    }

    pub fn partition(&self, partition: Partition) -> TopicPartition {
        let (name, _) = &self.topics[usize::from(partition.stream.0)];
        TopicPartition::new(name.clone(), partition.index as i32)
    }

    pub fn topic_id(&self, partition: Partition) -> TopicId {
        self.topics[usize::from(partition.stream.0)].1
    }

    /// The leaders of those of this shard's partitions that have one.
    pub fn leaders(&self, metadata: &Metadata) -> Vec<(Partition, Leader)> {
        let mut leaders = Vec::new();
        for ((name, id), stream) in self.topics.iter().zip(0..) {
            // A topic that is missing or was replaced gets no results, and its watcher stops the node.
            let Some(topic) = metadata.topic(name).ok().filter(|it| it.id == *id) else { continue };
            for (described, index) in topic.partitions.iter().zip(0..) {
                let partition = Partition { stream: StreamId(stream), index };
                let is_ours = self.layout.home_of(self.layout.lane_of(partition)) == self.shard;
                if let Some(broker) = described.leader.filter(|_| is_ours) {
                    let leader = Leader { broker: Broker(broker), epoch: described.leader_epoch };
                    leaders.push((partition, leader));
                }
            }
        }
        leaders
    }

    /// By how much a partition's offsets are ahead of the count of its results.
    pub fn foreign_records(&self, partition: Partition) -> u64 {
        if self.foreign_records.is_empty() {
            return 0;
        }
        self.foreign_records.get(&self.setting_name(partition)).copied().unwrap_or(0)
    }

    fn setting_name(&self, partition: Partition) -> String {
        format!("{}-{}", self.topics[usize::from(partition.stream.0)].0, partition.index)
    }

    /// The error for a write that did not land where it belongs.
    pub fn disturbed(&self, partition: Partition, evidence: impl Display) -> anyhow::Error {
        let advice = "start the node again: it then looks, and says how to go on";
        self.stranger_in(partition, evidence, advice)
    }

    /// The error for a partition that holds `found` foreign records, and is otherwise sound.
    pub fn shifted(&self, partition: Partition, found: u64) -> anyhow::Error {
        let (name, expected) = (self.setting_name(partition), self.foreign_records(partition));
        let advice = format!(
            "set `\"{name}\" = {found}` under [kafka.foreign_records] for every node. No result \
             is then lost or repeated, but consumers will meet those records"
        );
        let evidence = format!("other writers have {found} records there, and not {expected}");
        self.stranger_in(partition, evidence, advice)
    }

    /// The error for a partition in which the ledger's own results can no longer be counted.
    pub fn spoiled(&self, partition: Partition, evidence: impl Display) -> anyhow::Error {
        let advice = "`init` a new ledger from `snapshot export --last-checkpoint`, which may \
                      lack the latest events";
        self.stranger_in(partition, evidence, advice)
    }

    fn stranger_in(
        &self,
        partition: Partition,
        evidence: impl Display,
        advice: impl Display,
    ) -> anyhow::Error {
        anyhow!(
            "{} holds a record that does not belong there: {evidence}. Nothing but the ledger may \
             write to a results topic. Stop the other writer, and {advice}",
            self.partition(partition)
        )
    }
}
