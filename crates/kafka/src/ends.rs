//! The ends of many partitions at once, from a leader that is known to be current.

use std::time::Duration;

use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::{ListOffsetsRequest, OffsetForLeaderEpochRequest};

use crate::error::{check, known_offset};
use crate::metadata::topic_name;
use crate::offsets::CONSUMER;
use crate::{Connection, Error, Result, TopicPartition};

/// Where a partition ends. The high watermark is read first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ends {
    /// The offset after the last replicated record.
    pub high_watermark: u64,
    /// The offset after the leader's last record.
    pub log_end: u64,
}

impl Connection {
    /// Reads the ends of some distinct partitions, each given with its leader's epoch, and returns
    /// them in that order. A partition is refused unless this broker leads it in that epoch.
    pub async fn ends(&self, partitions: &[(TopicPartition, i32)]) -> Result<Vec<Result<Ends>>> {
        let watermarks = self.send(&watermarks_request(partitions), Duration::ZERO);
        let log_ends = self.send(&log_ends_request(partitions), Duration::ZERO);
        let (watermarks, log_ends) = (watermarks.await?, log_ends.await?);
        let ends = partitions.iter().map(|(partition, _)| {
            let watermark = (watermarks.topics.iter())
                .filter(|topic| topic.name.as_str() == &*partition.topic)
                .flat_map(|topic| &topic.partitions)
                .find(|answer| answer.partition_index == partition.index);
            let log_end = (log_ends.topics.iter())
                .filter(|topic| topic.topic.as_str() == &*partition.topic)
                .flat_map(|topic| &topic.partitions)
                .find(|answer| answer.partition == partition.index);
            let (watermark, log_end) =
                watermark.zip(log_end).ok_or_else(|| Error::unanswered(partition))?;
            check(partition, watermark.error_code, None)?;
            check(partition, log_end.error_code, None)?;
            Ok(Ends {
                high_watermark: known_offset(partition, watermark.offset)?,
                log_end: known_offset(partition, log_end.end_offset)?,
            })
        });
        Ok(ends.collect())
    }
}

fn watermarks_request(partitions: &[(TopicPartition, i32)]) -> ListOffsetsRequest {
    const LATEST: i64 = -1;
    let entry = |(partition, epoch): &(TopicPartition, i32)| {
        ListOffsetsPartition::default()
            .with_partition_index(partition.index)
            .with_current_leader_epoch(*epoch)
            .with_timestamp(LATEST)
    };
    let topics = partitions.chunk_by(|a, b| a.0.topic == b.0.topic).map(|run| {
        let topic = ListOffsetsTopic::default().with_name(topic_name(&run[0].0.topic));
        topic.with_partitions(run.iter().map(entry).collect())
    });
    ListOffsetsRequest::default().with_replica_id(CONSUMER.into()).with_topics(topics.collect())
}

/// The end of the current leader epoch is the end of the leader's log.
fn log_ends_request(partitions: &[(TopicPartition, i32)]) -> OffsetForLeaderEpochRequest {
    let entry = |(partition, epoch): &(TopicPartition, i32)| {
        OffsetForLeaderPartition::default()
            .with_partition(partition.index)
            .with_current_leader_epoch(*epoch)
            .with_leader_epoch(*epoch)
    };
    let topics = partitions.chunk_by(|a, b| a.0.topic == b.0.topic).map(|run| {
        let topic = OffsetForLeaderTopic::default().with_topic(topic_name(&run[0].0.topic));
        topic.with_partitions(run.iter().map(entry).collect())
    });
    let request = OffsetForLeaderEpochRequest::default().with_replica_id(CONSUMER.into());
    request.with_topics(topics.collect())
}
