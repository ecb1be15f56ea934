//! Choosing which replica leads a partition.
//!
//! Kafka elects on request only a partition's *preferred* leader, which is its first replica. So
//! choosing a leader means reordering the replicas, which moves no data, and then asking for that.

use std::collections::BTreeMap;

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, ElectLeadersRequest, ListPartitionReassignmentsRequest,
};

use crate::client::PATIENCE;
use crate::error::check;
use crate::metadata::topic_name;
use crate::{BrokerId, Connection, Result, TopicPartition};

/// The replicas of some partitions, with the preferred leader first.
pub type ReplicaOrders = BTreeMap<TopicPartition, Vec<BrokerId>>;

const SUBJECT: &str = "a change of leaders";

impl Connection {
    /// Puts each partition's replicas in this order, and has the first lead if it is in sync.
    ///
    /// Partitions that somebody is moving to other brokers are left alone. Any broker passes the
    /// requests on to the controller, which needs the rights `Describe` and `Alter` on the cluster.
    pub async fn prefer_leaders(&self, mut orders: ReplicaOrders) -> Result<()> {
        let moving = self.send(&ListPartitionReassignmentsRequest::default(), PATIENCE).await?;
        check(SUBJECT, moving.error_code, moving.error_message.as_deref())?;
        for topic in &moving.topics {
            for partition in &topic.partitions {
                orders.remove(&TopicPartition::new(topic.name.as_str(), partition.partition_index));
            }
        }
        let mut by_topic: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for (partition, replicas) in &orders {
            by_topic.entry(&partition.topic).or_default().push((partition.index, replicas));
        }

        let (mut reorder, mut elect) = (AlterPartitionReassignmentsRequest::default(), Vec::new());
        for (topic, partitions) in by_topic {
            let reordered = partitions.iter().map(|(index, replicas)| {
                let replicas = replicas.iter().copied().map(Into::into).collect();
                let partition = ReassignablePartition::default().with_partition_index(*index);
                partition.with_replicas(Some(replicas))
            });
            let named = ReassignableTopic::default().with_name(topic_name(topic));
            reorder.topics.push(named.with_partitions(reordered.collect()));
            let named = TopicPartitions::default().with_topic(topic_name(topic));
            elect.push(named.with_partitions(partitions.iter().map(|(index, _)| *index).collect()));
        }
        let reordered = self.send(&reorder, PATIENCE).await?;
        check(SUBJECT, reordered.error_code, reordered.error_message.as_deref())?;
        let elect = ElectLeadersRequest::default().with_topic_partitions(Some(elect));
        check(SUBJECT, self.send(&elect, PATIENCE).await?.error_code, None)
    }
}
