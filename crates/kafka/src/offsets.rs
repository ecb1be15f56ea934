//! Where a partition's log starts and ends, and moving its start.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use kafka_protocol::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::{
    DeleteRecordsRequest, ListOffsetsRequest, OffsetForLeaderEpochRequest,
};

use crate::error::{check, known_offset};
use crate::fetch::READ_COMMITTED;
use crate::metadata::topic_name;
use crate::{
    Batches, Client, Connection, Error, ErrorCode, FetchLimits, FetchOutcome, FetchPartition,
    Position, Result, TopicId, TopicPartition,
};

/// The replica id of anyone who is not a replica.
pub(crate) const CONSUMER: i32 = -1;
const DELETE_WAIT: Duration = Duration::from_secs(5);

/// Which offset of a partition to look up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OffsetOf {
    /// The first that has not been deleted.
    Start,
    /// The first on the broker's own disk. With tiered storage, earlier ones are in a remote store.
    LocalStart,
    /// The high watermark: the one after the last replicated record.
    End,
    /// Like `End`, but not past the start of an open transaction.
    StableEnd,
}

impl Connection {
    /// Looks up an offset in a partition that this broker leads.
    pub fn offset(
        &self,
        partition: &TopicPartition,
        which: OffsetOf,
    ) -> impl Future<Output = Result<i64>> + Send + use<> {
        let asked = ListOffsetsPartition::default()
            .with_partition_index(partition.index)
            .with_timestamp(match which {
                OffsetOf::Start => -2,
                OffsetOf::LocalStart => -4,
                OffsetOf::End | OffsetOf::StableEnd => -1,
            });
        let topic = ListOffsetsTopic::default().with_name(topic_name(&partition.topic));
        let request = ListOffsetsRequest::default()
            .with_replica_id(CONSUMER.into())
            .with_isolation_level(if which == OffsetOf::StableEnd { READ_COMMITTED } else { 0 })
            .with_topics(vec![topic.with_partitions(vec![asked])]);
        let response = self.send(&request, Duration::ZERO);
        let partition = partition.clone();
        async move {
            let answer = response.await?.topics.pop().and_then(|mut it| it.partitions.pop());
            let answer = answer.ok_or_else(|| Error::unanswered(&partition))?;
            check(&partition, answer.error_code, None)?;
            known_offset(&partition, answer.offset).map(|_| answer.offset)
        }
    }

    /// Where a leader epoch ends in this leader's log, if the log knows of it. For the current
    /// epoch that is the log's very end, including records that are not replicated yet.
    pub async fn end_of_epoch(
        &self,
        partition: &TopicPartition,
        epoch: i32,
    ) -> Result<Option<i64>> {
        let asked = OffsetForLeaderPartition::default().with_partition(partition.index);
        let topic = OffsetForLeaderTopic::default()
            .with_topic(topic_name(&partition.topic))
            .with_partitions(vec![asked.with_leader_epoch(epoch)]);
        let request = OffsetForLeaderEpochRequest::default()
            .with_replica_id(CONSUMER.into())
            .with_topics(vec![topic]);
        let mut response = self.send(&request, Duration::ZERO).await?;
        let answer = response.topics.pop().and_then(|mut topic| topic.partitions.pop());
        let answer = answer.ok_or_else(|| Error::unanswered(partition))?;
        check(partition, answer.error_code, None)?;
        Ok(Some(answer.end_offset).filter(|offset| *offset >= 0))
    }
}

impl Client {
    /// Looks up an offset in one partition, waiting out an election.
    pub async fn offset(&self, partition: &TopicPartition, which: OffsetOf) -> Result<i64> {
        let look_up =
            || async { self.connect_to_leader(partition).await?.offset(partition, which).await };
        self.retry(look_up).await
    }

    /// Looks up an offset in every partition of a topic, waiting out elections.
    pub async fn offsets(&self, topic: &str, which: OffsetOf) -> Result<Vec<i64>> {
        self.retry(|| self.try_offsets(topic, which)).await
    }

    async fn try_offsets(&self, topic: &str, which: OffsetOf) -> Result<Vec<i64>> {
        let mut connections = BTreeMap::new();
        let mut offsets = Vec::new();
        for (described, index) in self.topic(topic).await?.partitions.into_iter().zip(0..) {
            let partition = TopicPartition::new(topic, index);
            let leaderless = || Error::refused(&partition, ErrorCode::LeaderNotAvailable);
            let leader = described.leader.ok_or_else(leaderless)?;
            let connection = connections.entry(leader).or_insert_with(|| self.connect(leader));
            offsets.push(connection.clone()?.offset(&partition, which));
        }
        try_join_all(offsets).await
    }

    /// Deletes a partition's records before `offset`, for good. On a replicated partition, prefer
    /// [`Connection::delete_read`].
    pub async fn delete_records(&self, partition: &TopicPartition, offset: i64) -> Result<()> {
        let delete =
            || async { self.connect_to_leader(partition).await?.delete(partition, offset).await };
        self.retry(delete).await
    }
}

impl Connection {
    /// Deletes, for good, the batches that a reader at `position` has read to their ends.
    ///
    /// If the log has lost its tail and reused those offsets, the new records stay. That is decided
    /// on this connection, which no restart of the broker can leave open.
    ///
    /// A log must not start inside a batch. A deposed leader with an unreplicated tail would be sent
    /// all of that batch, find that it overlaps its own log, and stop replicating the partition.
    pub async fn delete_read(
        &self,
        partition: &TopicPartition,
        topic_id: TopicId,
        position: Position,
    ) -> Result<()> {
        const ONE_BATCH: FetchLimits =
            FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        let offset = match position.leader_epoch {
            Some(epoch) => self.end_of_epoch(partition, epoch).await?.unwrap_or(0),
            None => i64::MAX,
        };
        let offset = offset.min(position.offset);
        if offset <= self.offset(partition, OffsetOf::Start).await? {
            return Ok(());
        }
        let leader = self.client.metadata().leader(partition);
        let asked = FetchPartition {
            partition: partition.clone(),
            topic_id,
            current_leader_epoch: leader.map_or(-1, |leader| leader.epoch),
            from: Position::at(offset),
        };
        let outcome = self.fetch(&[asked], ONE_BATCH).await?.swap_remove(0)?;
        let FetchOutcome::Records(fetched) = outcome else {
            return Err(Error::unanswered(partition));
        };
        let first = Batches::new(&fetched.bytes).next().transpose()?;
        let start = first.map_or(fetched.high_watermark, |batch| batch.base_offset());
        self.delete(partition, start.min(offset)).await
    }

    async fn delete(&self, partition: &TopicPartition, offset: i64) -> Result<()> {
        let asked = DeleteRecordsPartition::default().with_partition_index(partition.index);
        let topic = DeleteRecordsTopic::default()
            .with_name(topic_name(&partition.topic))
            .with_partitions(vec![asked.with_offset(offset)]);
        let request = DeleteRecordsRequest::default()
            .with_topics(vec![topic])
            .with_timeout_ms(DELETE_WAIT.as_millis() as i32);
        let mut response = self.send(&request, DELETE_WAIT).await?;
        let answer = response.topics.pop().and_then(|mut topic| topic.partitions.pop());
        check(partition, answer.ok_or_else(|| Error::unanswered(partition))?.error_code, None)
    }
}
