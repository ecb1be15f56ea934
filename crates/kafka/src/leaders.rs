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
use crate::{BrokerId, Connection, Metadata, Partition, Result, TopicPartition};

/// The replicas of some partitions, with the preferred leader first.
pub type ReplicaOrders = BTreeMap<TopicPartition, Vec<BrokerId>>;

const SUBJECT: &str = "a change of replicas or leaders";
const PREFERRED_ELECTION: i8 = 0;
const UNCLEAN_ELECTION: i8 = 1;

/// For some partitions, the leader epoch that was seen and the order that is wanted.
pub type LeaderChanges = BTreeMap<TopicPartition, (i32, Vec<BrokerId>)>;

impl Connection {
    /// The partitions that are being reassigned. It needs the right `Describe` on the cluster.
    pub async fn moving_partitions(&self) -> Result<BTreeSet<TopicPartition>> {
        let moving = self.send(&ListPartitionReassignmentsRequest::default(), PATIENCE).await?;
        check(SUBJECT, moving.error_code, moving.error_message.as_deref())?;
        let partitions = moving.topics.iter().flat_map(|topic| {
            let indexes = topic.partitions.iter().map(|it| it.partition_index);
            indexes.map(|index| TopicPartition::new(topic.name.as_str(), index))
        });
        Ok(partitions.collect())
    }

    /// Puts each partition's replicas in this order, and has the first lead.
    ///
    /// Partitions that somebody is moving or has moved are left alone, as are those that have had an
    /// election since, and those whose first replica is not in sync. Any broker passes the requests on
    /// to the controller, which needs the rights `Describe` and `Alter` on the cluster.
    pub async fn prefer_leaders(&self, changes: LeaderChanges) -> Result<()> {
        let orders = self.unchanged(changes, |now, order| now.in_sync.contains(&order[0])).await?;
        self.reassign(&orders).await?;
        self.elect(&orders, PREFERRED_ELECTION).await
    }

    /// Like [`prefer_leaders`](Self::prefer_leaders), but the leaders stay as they are.
    pub async fn reorder(&self, changes: LeaderChanges) -> Result<()> {
        self.reassign(&self.unchanged(changes, |_, _| true).await?).await
    }

    /// Gives each of these partitions that has no leader to the first of its replicas that is alive,
    /// even if that is out of sync. Whatever that replica lacks is lost.
    pub async fn elect_uncleanly(&self, partitions: &ReplicaOrders) -> Result<()> {
        self.elect(partitions, UNCLEAN_ELECTION).await
    }

    async fn elect(&self, partitions: &ReplicaOrders, kind: i8) -> Result<()> {
        let topics = by_topic(partitions).into_iter().map(|(topic, partitions)| {
            let named = TopicPartitions::default().with_topic(topic_name(topic));
            named.with_partitions(partitions.iter().map(|(index, _)| *index).collect())
        });
        let request = ElectLeadersRequest::default().with_election_type(kind);
        let request = request.with_topic_partitions(Some(topics.collect()));
        check(SUBJECT, self.send(&request, PATIENCE).await?.error_code, None)
    }

    /// Makes these partitions' leaders work out their high watermarks again, as they do at any change
    /// of a partition. Two replicas other than `spared` swap places, and then get back to this order.
    pub async fn nudge(&self, partitions: LeaderChanges, spared: BrokerId) -> Result<()> {
        let orders = self.unchanged(partitions, |now, order| now.replicas == order).await?;
        let swapped = orders.iter().map(|(name, order)| (name.clone(), swap_others(order, spared)));
        let swapped = swapped.collect();
        // Both requests leave at once, so that the second is made even if we die.
        tokio::try_join!(biased; self.reassign(&swapped), self.reassign(&orders)).map(drop)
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
    async fn unchanged(
        &self,
        mut changes: LeaderChanges,
        is_due: fn(&Partition, &[BrokerId]) -> bool,
    ) -> Result<ReplicaOrders> {
        let moving = self.moving_partitions().await?;
        changes.retain(|partition, _| !moving.contains(partition));
        let names: BTreeSet<&str> = changes.keys().map(|partition| &*partition.topic).collect();
        let now = self.metadata(Some(&Vec::from_iter(names))).await?;
        changes.retain(|partition, (epoch, order)| {
            let topic = now.topic(&partition.topic).ok();
            topic.and_then(|it| it.partitions.get(partition.index as usize)).is_some_and(|now| {
                now.leader_epoch == *epoch
                    && BTreeSet::from_iter(&now.replicas) == BTreeSet::from_iter(&*order)
                    && is_due(now, order)
            })
        });
        Ok(changes.into_iter().map(|(partition, (_, order))| (partition, order)).collect())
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

/// This order of replicas, with the last two other than `spared` in each other's places.
pub fn swap_others(order: &[BrokerId], spared: BrokerId) -> Vec<BrokerId> {
    let mut swapped = order.to_vec();
    if let [.., a, b] = Vec::from_iter((0..order.len()).filter(|at| order[*at] != spared))[..] {
        swapped.swap(a, b);
    }
    swapped
}

fn by_topic(orders: &ReplicaOrders) -> BTreeMap<&str, Vec<(i32, &[BrokerId])>> {
    let mut by_topic: BTreeMap<&str, Vec<_>> = BTreeMap::new();
    for (partition, replicas) in orders {
        by_topic.entry(&partition.topic).or_default().push((partition.index, &replicas[..]));
    }
    by_topic
}
