//! How far one broker's copies of some partitions go, whether it leads them or not.

use std::collections::BTreeMap;
use std::time::Duration;

use kafka_protocol::messages::describe_topic_partitions_request::{Cursor, TopicRequest};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{DescribeTopicPartitionsRequest, ListOffsetsRequest};

use crate::error::check;
use crate::metadata::topic_name;
use crate::versions::Served;
use crate::{
    BrokerId, Connection, ErrorCode, FetchLimits, FetchOutcome, FetchPartition, Position, Result,
    TopicId, TopicPartition,
};

/// With this replica id, followers answer too, and go by their logs' very ends.
const DEBUGGING_REPLICA: i32 = -2;
const LATEST: i64 = -1;

impl Connection {
    /// The offset after the last record of each of these partitions that this broker can answer for.
    /// The partitions must be sorted.
    pub async fn log_ends(
        &self,
        partitions: &[TopicPartition],
    ) -> Result<BTreeMap<TopicPartition, i64>> {
        let topics = partitions.chunk_by(|a, b| a.topic == b.topic).map(|run| {
            let entry = |it: &TopicPartition| {
                ListOffsetsPartition::default()
                    .with_partition_index(it.index)
                    .with_timestamp(LATEST)
            };
            let topic = ListOffsetsTopic::default().with_name(topic_name(&run[0].topic));
            topic.with_partitions(run.iter().map(entry).collect())
        });
        let request = ListOffsetsRequest::default().with_replica_id(DEBUGGING_REPLICA.into());
        let answer = self.send(&request.with_topics(topics.collect()), Duration::ZERO).await?;
        let ends = answer.topics.iter().flat_map(|topic| {
            let known = topic.partitions.iter().filter(|it| it.error_code == 0);
            known
                .map(|it| (TopicPartition::new(topic.name.as_str(), it.partition_index), it.offset))
        });
        Ok(ends.collect())
    }

    /// The last leader epoch in this broker's copy of a partition, and the offset at which that copy
    /// ends, unless it is empty. The end alone could be that of a deposed leader's tail.
    pub async fn log_tip(
        &self,
        partition: &TopicPartition,
        topic_id: TopicId,
        current_epoch: i32,
    ) -> Result<Option<(i32, i64)>> {
        for epoch in (0..=current_epoch).rev() {
            if let Some(end) = self.epoch_end(partition, topic_id, epoch).await? {
                return Ok(Some((epoch, end.offset)));
            }
        }
        Ok(None)
    }

    /// Whether this broker's copy of a partition has every record of a copy with that tip.
    pub async fn log_contains(
        &self,
        partition: &TopicPartition,
        topic_id: TopicId,
        (epoch, offset): (i32, i64),
    ) -> Result<bool> {
        let end = self.epoch_end(partition, topic_id, epoch).await?;
        Ok(end.is_some_and(|it| it.leader_epoch == Some(epoch) && it.offset >= offset))
    }

    /// Where this epoch ends in this broker's copy, or else the last epoch before it. A follower tells
    /// that only to a reader that claims to be past it, and calls any epoch after its last out of range.
    async fn epoch_end(
        &self,
        partition: &TopicPartition,
        topic_id: TopicId,
        epoch: i32,
    ) -> Result<Option<Position>> {
        const NOTHING: FetchLimits =
            FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        let asked = FetchPartition {
            partition: partition.clone(),
            topic_id,
            current_leader_epoch: -1,
            from: Position { offset: i64::MAX, leader_epoch: Some(epoch) },
        };
        match self.fetch(&[asked], NOTHING).await?.swap_remove(0) {
            Ok(FetchOutcome::Diverged(end)) => Ok(Some(end)),
            Err(error) if error.code() != Some(ErrorCode::OffsetOutOfRange) => Err(error),
            _ => Ok(None),
        }
    }

    /// Replicas that had every acknowledged record of a leaderless partition when they stopped, as far
    /// as Kafka keeps track of that.
    pub async fn last_complete(&self, partition: &TopicPartition) -> Result<Vec<BrokerId>> {
        let name = topic_name(&partition.topic);
        let from = Cursor::default().with_topic_name(name.clone());
        let request = DescribeTopicPartitionsRequest::default()
            .with_topics(vec![TopicRequest::default().with_name(name)])
            .with_cursor(Some(from.with_partition_index(partition.index)))
            .with_response_partition_limit(1);
        let mut complete = Vec::new();
        for topic in self.send(&request, Duration::ZERO).await?.topics {
            check(partition, topic.error_code, None)?;
            for described in topic.partitions {
                let lists = [described.eligible_leader_replicas, described.last_known_elr];
                complete.extend(lists.into_iter().flatten().flatten().map(|it| it.0));
            }
        }
        Ok(complete)
    }

    /// Whether the cluster keeps track of the replicas that are out of sync and yet complete.
    pub async fn has_eligible_leaders(&self) -> Result<bool> {
        let response = self.send(&Served::question(), Duration::ZERO).await?;
        check(format_args!("broker {}", self.broker()), response.error_code, None)?;
        let mut features = response.finalized_features.iter().filter(|it| it.max_version_level > 0);
        Ok(features.any(|it| &*it.name == "eligible.leader.replicas.version"))
    }
}
