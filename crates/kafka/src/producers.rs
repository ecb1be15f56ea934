//! What a broker remembers of idempotent producers.

use std::time::Duration;

use kafka_protocol::messages::DescribeProducersRequest;
use kafka_protocol::messages::describe_producers_request::TopicRequest;

use crate::error::check;
use crate::metadata::topic_name;
use crate::{Connection, Error, ProducerSequence, Result, TopicPartition};

impl Connection {
    /// How many producers this broker remembers in these partitions, which it may lead or follow.
    /// It takes each partition's lock to answer. Partitions that it refuses count for none.
    pub fn count_producers(
        &self,
        partitions: &[&TopicPartition],
    ) -> impl Future<Output = Result<usize>> + use<> {
        let topics = partitions.chunk_by(|a, b| a.topic == b.topic).map(|run| {
            let topic = TopicRequest::default().with_name(topic_name(&run[0].topic));
            topic.with_partition_indexes(run.iter().map(|it| it.index).collect())
        });
        let request = DescribeProducersRequest::default().with_topics(topics.collect());
        let response = self.send(&request, Duration::ZERO);
        async move {
            let answers = response.await?.topics.into_iter().flat_map(|topic| topic.partitions);
            Ok(answers.map(|answer| answer.active_producers.len()).sum())
        }
    }

    /// The sequence that this broker expects of a producer's next batch in a partition that it
    /// leads. `None` if it does not remember the producer there, and so would take any.
    pub async fn next_sequence(
        &self,
        partition: &TopicPartition,
        producer_id: i64,
    ) -> Result<Option<ProducerSequence>> {
        Ok(self.producer(partition, producer_id).await?.map(|(next, _)| next))
    }

    /// The same, with the timestamp of the producer's last batch, from which its expiry counts.
    pub async fn producer(
        &self,
        partition: &TopicPartition,
        producer_id: i64,
    ) -> Result<Option<(ProducerSequence, i64)>> {
        let topic = TopicRequest::default()
            .with_name(topic_name(&partition.topic))
            .with_partition_indexes(vec![partition.index]);
        let request = DescribeProducersRequest::default().with_topics(vec![topic]);
        let mut response = self.send(&request, Duration::ZERO).await?;
        let answer = response.topics.pop().and_then(|mut topic| topic.partitions.pop());
        let answer = answer.ok_or_else(|| Error::unanswered(partition))?;
        check(partition, answer.error_code, answer.error_message.as_deref())?;
        let producer = answer.active_producers.iter().find(|it| it.producer_id.0 == producer_id);
        Ok(producer.map(|producer| {
            (
                ProducerSequence {
                    producer_id,
                    producer_epoch: producer.producer_epoch as i16,
                    base_sequence: producer.last_sequence.wrapping_add(1) & i32::MAX,
                },
                producer.last_timestamp,
            )
        }))
    }
}
