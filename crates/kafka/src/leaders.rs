//! Choosing which replica leads a partition.
//!
//! Kafka elects on request only a partition's *preferred* leader, which is its first replica. So
//! choosing a leader means reordering the replicas, which moves no data, and then asking for that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kafka_protocol::messages::alter_partition_reassignments_request::{
    ReassignablePartition, ReassignableTopic,
};
use kafka_protocol::messages::elect_leaders_request::TopicPartitions;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    AlterPartitionReassignmentsRequest, ElectLeadersRequest, ListPartitionReassignmentsRequest,
    MetadataRequest,
};

use crate::client::PATIENCE;
use crate::error::check;
use crate::metadata::topic_name;
use crate::{BrokerId, Connection, Metadata, Result, TopicPartition};

/// The replicas of some partitions, with the preferred leader first.
pub type ReplicaOrders = BTreeMap<TopicPartition, Vec<BrokerId>>;

const SUBJECT: &str = "a change of replicas or leaders";

impl Connection {
    /// Puts each partition's replicas in this order, and has the first lead.
    ///
    /// Partitions that somebody is moving are left alone, as are those whose first replica is not
    /// in sync. Any broker passes the requests on to the controller, which needs the rights
    /// `Describe` and `Alter` on the cluster.
    pub async fn prefer_leaders(&self, mut orders: ReplicaOrders) -> Result<()> {
        let moving = self.send(&ListPartitionReassignmentsRequest::default(), PATIENCE).await?;
        check(SUBJECT, moving.error_code, moving.error_message.as_deref())?;
        for topic in &moving.topics {
            for partition in &topic.partitions {
                orders.remove(&TopicPartition::new(topic.name.as_str(), partition.partition_index));
            }
        }
        self.keep_electable(&mut orders).await?;
        self.reassign(&orders).await?;
        let elect = by_topic(&orders).into_iter().map(|(topic, partitions)| {
            let named = TopicPartitions::default().with_topic(topic_name(topic));
            named.with_partitions(partitions.iter().map(|(index, _)| *index).collect())
        });
        let elect = ElectLeadersRequest::default().with_topic_partitions(Some(elect.collect()));
        check(SUBJECT, self.send(&elect, PATIENCE).await?.error_code, None)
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

    /// Looks at the last moment, because a reordering that no election follows does harm: the old
    /// leader cannot take followers back into sync until it has read of it, and it may be slow to.
    async fn keep_electable(&self, orders: &mut ReplicaOrders) -> Result<()> {
        let names: BTreeSet<&str> = orders.keys().map(|partition| &*partition.topic).collect();
        let named = |name| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
        let request = MetadataRequest::default()
            .with_topics(Some(names.into_iter().map(named).collect()))
            .with_allow_auto_topic_creation(false);
        let now = Metadata::default().updated(self.send(&request, Duration::ZERO).await?, "");
        orders.retain(|partition, order| {
            let topic = now.topic(&partition.topic).ok();
            topic.and_then(|it| it.partitions.get(partition.index as usize)).is_some_and(|now| {
                BTreeSet::from_iter(&now.replicas) == BTreeSet::from_iter(&*order)
                    && order.first().is_some_and(|first| now.in_sync.contains(first))
            })
        });
        Ok(())
    }
}

fn by_topic(orders: &ReplicaOrders) -> BTreeMap<&str, Vec<(i32, &[BrokerId])>> {
    let mut by_topic: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for (partition, replicas) in orders {
        by_topic.entry(&partition.topic).or_default().push((partition.index, &replicas[..]));
    }
    by_topic
}
