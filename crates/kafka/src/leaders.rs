//! Choosing which replica leads a partition.
//!
//! Kafka elects the first replica that qualifies. So choosing a leader means reordering the
//! replicas, which moves no data, and then asking for an election.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, ElectLeadersRequest, MetadataRequest,
};

use crate::client::PATIENCE;
use crate::error::check;
use crate::metadata::topic_name;
use crate::{BrokerId, Connection, Metadata, Result, TopicPartition};

/// The replicas of some partitions, with the preferred leader first.
pub type ReplicaOrders = BTreeMap<TopicPartition, Vec<BrokerId>>;

const SUBJECT: &str = "a change of replicas or leaders";
const UNCLEAN_ELECTION: i8 = 1;

impl Connection {
    /// Gives each of these partitions that has no leader to the first of its replicas that is alive,
    /// even if that is out of sync. Whatever that replica lacks is lost.
    pub async fn elect_uncleanly(&self, partitions: &ReplicaOrders) -> Result<()> {
        let topics = by_topic(partitions).into_iter().map(|(topic, partitions)| {
            let named = TopicPartitions::default().with_topic(topic_name(topic));
            named.with_partitions(partitions.iter().map(|(index, _)| *index).collect())
        });
        let request = ElectLeadersRequest::default().with_election_type(UNCLEAN_ELECTION);
        let request = request.with_topic_partitions(Some(topics.collect()));
        check(SUBJECT, self.send(&request, PATIENCE).await?.error_code, None)
    }

    /// Gives each partition these replicas. New ones then copy its records in the background.
    pub async fn reassign(&self, orders: &ReplicaOrders) -> Result<()> {
        let mut request = AlterPartitionReassignmentsRequest::default();
        for (topic, partitions) in by_topic(orders) {
            let partitions = partitions.into_iter().map(|(index, replicas)| {
                let replicas = replicas.iter().copied().map(Into::into).collect();
                let partition = ReassignablePartition::default().with_partition_index(index);
                partition.with_replicas(Some(replicas))
            });
            let named = ReassignableTopic::default().with_name(topic_name(topic));
            request.topics.push(named.with_partitions(partitions.collect()));
        }
        let answer = self.send(&request, PATIENCE).await?;
        check(SUBJECT, answer.error_code, answer.error_message.as_deref())
    }

    /// These topics, or all that we may describe, as this one broker knows them.
    pub async fn metadata(&self, topics: Option<&[&str]>) -> Result<Metadata> {
        let named = |name: &&str| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let request = MetadataRequest::default()
            .with_topics(topics.map(|topics| topics.iter().map(named).collect()))
            .with_allow_auto_topic_creation(false);
        Ok(Metadata::default().updated(self.send(&request, Duration::ZERO).await?, ""))
    }
}

fn by_topic(orders: &ReplicaOrders) -> BTreeMap<&str, Vec<(i32, &[BrokerId])>> {
    let mut by_topic: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for (partition, replicas) in orders {
        by_topic.entry(&partition.topic).or_default().push((partition.index, &replicas[..]));
    }
    by_topic
}
