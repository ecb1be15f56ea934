//! Appending batches.

use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};

use crate::error::check;
use crate::metadata::topic_name;
use crate::{Connection, Error, Result, TopicPartition};

/// How long a leader waits for its followers. A dead follower is dropped well before this.
const REPLICATION_TIMEOUT: Duration = Duration::from_secs(5);

/// When a broker answers an append.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Acks {
    /// Once the leader has the batch, which may then still be lost. Consumers see it no sooner,
    /// but a slow follower does not hold up the connection's later requests.
    Leader = 1,
    /// Once every replica in sync has the batch.
    All = -1,
}

/// Where and when a broker appended a batch, or the earlier batch that it seems to repeat.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Appended {
    /// The offset of its first record.
    pub offset: i64,
    /// The broker's time, if the topic is stamped with that, and otherwise -1.
    pub time_ms: i64,
}

impl Connection {
    /// Appends one batch to each of some distinct partitions that this broker leads.
    ///
    /// Returns each batch's base offset or refusal, in the order given. After an outer error, or
    /// a refusal that reports a timeout or a lost leadership, a batch may still have been appended.
    pub fn produce(
        &self,
        acks: Acks,
        batches: Vec<(TopicPartition, Bytes)>,
    ) -> impl Future<Output = Result<Vec<Result<i64>>>> + Send + use<> {
        let answers = self.append_within(REPLICATION_TIMEOUT, acks, batches);
        async move { Ok(answers.await?.into_iter().map(|it| it.map(|it| it.offset)).collect()) }
    }

    /// Like [`produce`](Self::produce), but a batch that is not replicated within `wait` is
    /// answered with a timeout, so that it does not hold up the others. It stays appended.
    pub fn append_within(
        &self,
        wait: Duration,
        acks: Acks,
        batches: Vec<(TopicPartition, Bytes)>,
    ) -> impl Future<Output = Result<Vec<Result<Appended>>>> + Send + use<> {
        let mut topics: Vec<TopicProduceData> = Vec::new();
        let mut partitions = Vec::with_capacity(batches.len());
        for (partition, batch) in batches {
            let known = topics.iter().position(|topic| topic.name.as_str() == &*partition.topic);
            let index = known.unwrap_or_else(|| {
                topics.push(TopicProduceData::default().with_name(topic_name(&partition.topic)));
                topics.len() - 1
            });
            let data = PartitionProduceData::default().with_index(partition.index);
            topics[index].partition_data.push(data.with_records(Some(batch)));
            partitions.push(partition);
        }
        let request = ProduceRequest::default()
            .with_acks(acks as i16)
            .with_timeout_ms(wait.as_millis().try_into().unwrap_or(i32::MAX))
            .with_topic_data(topics);
        let response = self.send(&request, Duration::ZERO);
        let client = self.client.clone();
        async move {
            let response = response.await?;
            let offsets: Vec<_> =
                partitions.iter().map(|partition| appended(&response, partition)).collect();
            if offsets.iter().any(|offset| offset.as_ref().is_err_and(Error::is_retriable)) {
                client.refresh_soon();
            }
            Ok(offsets)
        }
    }

    /// Appends one batch with [`Acks::All`], and returns its base offset.
    pub fn produce_one(
        &self,
        partition: &TopicPartition,
        batch: Bytes,
    ) -> impl Future<Output = Result<i64>> + Send + use<> {
        let offsets = self.produce(Acks::All, vec![(partition.clone(), batch)]);
        async move { offsets.await?.swap_remove(0) }
    }
}

fn appended(response: &ProduceResponse, partition: &TopicPartition) -> Result<Appended> {
    let answer = (response.responses.iter())
        .filter(|topic| topic.name.as_str() == &*partition.topic)
        .flat_map(|topic| &topic.partition_responses)
        .find(|answer| answer.index == partition.index)
        .ok_or_else(|| Error::unanswered(partition))?;
    check(partition, answer.error_code, answer.error_message.as_deref())?;
    Ok(Appended { offset: answer.base_offset, time_ms: answer.log_append_time_ms })
}
