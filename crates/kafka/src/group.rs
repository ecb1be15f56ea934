//! Committing offsets to a consumer group that has no members, for other tools to read.

use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{FindCoordinatorRequest, GroupId, OffsetCommitRequest};

use crate::error::check;
use crate::metadata::topic_name;
use crate::{Client, Result, TopicPartition};

/// The generation of a committer that is not a member.
const NO_GENERATION: i32 = -1;

impl Client {
    /// Sets a group's offsets, in one try. The group must have no members.
    pub async fn commit(&self, group: &str, offsets: &[(TopicPartition, i64)]) -> Result<()> {
        let subject = &format!("group `{group}`");
        let find = FindCoordinatorRequest::default().with_key(group.to_owned().into());
        let found = self.connect_to_any().await?.send(&find, Duration::ZERO).await?;
        check(subject, found.error_code, found.error_message.as_deref())?;

        let entry = |(partition, offset): &(TopicPartition, i64)| {
            let entry = OffsetCommitRequestPartition::default();
            entry.with_partition_index(partition.index).with_committed_offset(*offset)
        };
        let topics = offsets.chunk_by(|a, b| a.0.topic == b.0.topic).map(|run| {
            let topic = OffsetCommitRequestTopic::default().with_name(topic_name(&run[0].0.topic));
            topic.with_partitions(run.iter().map(entry).collect())
        });
        let request = OffsetCommitRequest::default()
            .with_group_id(GroupId(group.to_owned().into()))
            .with_generation_id_or_member_epoch(NO_GENERATION)
            .with_topics(topics.collect());
        let response = self.connect(found.node_id.0)?.send(&request, Duration::ZERO).await?;
        let mut answers = response.topics.iter().flat_map(|topic| &topic.partitions);
        answers.try_for_each(|answer| check(subject, answer.error_code, None))
    }
}
