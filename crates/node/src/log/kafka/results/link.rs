//! One connection to one broker, and the publisher's two requests in Kafka's terms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_engine::Partition;
use ledgerline_engine::publisher::{
    Batch, Broker, End, Input, Leader, Outcome, Request, sequence_of,
};
use ledgerline_kafka::{
    Acks, BatchWriter, Batches, Compression, Connection, ErrorCode, FetchLimits, FetchOutcome,
    FetchPartition, Position, ProducerSequence,
};
use tokio::time::Instant;

use super::topics::ResultsTopics;

/// How long a partition with a stalled follower may hold up the others of its request. After that
/// the publisher leaves it out until its high watermark has moved.
const REPLICATION_WAIT: Duration = Duration::from_millis(100);
/// Smaller batches save too little to pay for the broker's unpacking them.
const COMPRESS_FROM_BYTES: usize = 2048;

pub struct Link {
    connection: Connection,
    topics: Arc<ResultsTopics>,
    writer: BatchWriter,
    inspections: BTreeMap<Partition, Inspection>,
}

/// High watermarks of one partition.
#[derive(Clone, Copy, Default)]
struct Inspection {
    last_read: u64,
    /// The record before this one was the ledger's own.
    passed: u64,
}

impl Link {
    pub fn new(connection: Connection, topics: Arc<ResultsTopics>) -> Link {
        Link { connection, topics, writer: BatchWriter::default(), inspections: BTreeMap::new() }
    }

    pub fn broker(&self) -> Broker {
        Broker(self.connection.broker())
    }

    /// Returns the answer, or `None` if this link must not be used again.
    pub async fn exchange(
        &mut self,
        request: Request,
        started_at: Instant,
    ) -> Result<Option<Input>> {
        match request {
            Request::ReadEnds(partitions) => self.read_ends(&partitions).await,
            Request::Produce { batches, expires } => {
                self.produce(&batches, started_at + expires).await
            }
        }
    }

    async fn read_ends(&mut self, partitions: &[(Partition, Leader)]) -> Result<Option<Input>> {
        let asked: Vec<_> = (partitions.iter())
            .map(|&(partition, leader)| (self.topics.partition(partition), leader.epoch))
            .collect();
        let Some(answers) = unless_passing(self.connection.ends(&asked).await)? else {
            return Ok(None);
        };
        let mut ends = BTreeMap::new();
        for (&(partition, leader), answer) in partitions.iter().zip(answers) {
            if let Some(end) = unless_passing(answer)?
                && self.inspect(partition, leader, end.high_watermark).await?
            {
                ends.insert(
                    partition,
                    End { committed: end.high_watermark, appended: end.log_end },
                );
            }
        }
        Ok(Some(Input::Ends(self.broker(), ends)))
    }

    /// Checks that the last batch is the ledger's own and in its place, as a stranger's record
    /// would otherwise pass for a result. Returns whether `end` may be used.
    ///
    /// It looks when it first sees records, and whenever they stop coming. In between, the
    /// broker's own check of sequences refuses whatever follows a stranger's record.
    async fn inspect(&mut self, partition: Partition, leader: Leader, end: u64) -> Result<bool> {
        let inspection = self.inspections.entry(partition).or_default();
        let is_moving = std::mem::replace(&mut inspection.last_read, end) != end;
        if end == 0 || end == inspection.passed || (is_moving && inspection.passed > 0) {
            return Ok(true);
        }
        let last = FetchPartition {
            partition: self.topics.partition(partition),
            topic_id: self.topics.topic_id(partition),
            current_leader_epoch: leader.epoch,
            from: Position::at(end as i64 - 1),
        };
        let one_batch = FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        let fetched = self.connection.fetch(&[last], one_batch).await;
        let bytes = match fetched.and_then(|mut outcomes| outcomes.swap_remove(0)) {
            Ok(FetchOutcome::Records(fetched)) => fetched.bytes,
            // Retention has deleted every record.
            Err(error) if error.code() == Some(ErrorCode::OffsetOutOfRange) => Default::default(),
            other => return unless_passing(other).map(|_| false),
        };
        if let Some(batch) = Batches::new(&bytes).next().transpose()? {
            let (offset, producer, sequence) =
                (batch.base_offset(), batch.producer_id(), batch.base_sequence());
            if (producer, sequence) != (self.topics.producer_id, sequence_of(offset as u64)) {
                let evidence =
                    format!("offset {offset} is record {sequence} of producer {producer}");
                return Err(self.topics.spoiled(partition, evidence));
            }
        }
        inspection.passed = end;
        Ok(true)
    }

    async fn produce(&mut self, batches: &[Batch], expires: Instant) -> Result<Option<Input>> {
        let encode = |batch: &Batch| (self.topics.partition(batch.partition), self.encode(batch));
        let encoded = batches.iter().map(encode).collect();
        // A pause after this check is bounded too: brokers close connections that stay silent.
        if Instant::now() >= expires {
            return Ok(None);
        }
        let answers = self.connection.produce_within(REPLICATION_WAIT, Acks::All, encoded).await;
        let Some(answers) = unless_passing(answers)? else { return Ok(None) };
        let mut outcomes = BTreeMap::new();
        for (batch, answer) in batches.iter().zip(answers) {
            let outcome = match answer {
                Err(error) if error.code() == Some(ErrorCode::OutOfOrderSequenceNumber) => {
                    Some(Outcome::OutOfSequence)
                }
                other => unless_passing(other)?.map(|at| Outcome::Committed { offset: at as u64 }),
            };
            outcomes.extend(outcome.map(|outcome| (batch.partition, outcome)));
        }
        Ok(Some(Input::Produced(self.broker(), outcomes)))
    }

    fn encode(&mut self, batch: &Batch) -> bytes::Bytes {
        for (key, value) in batch.iter() {
            self.writer.push(key, Some(value), &[]);
        }
        let sequence = ProducerSequence {
            producer_id: self.topics.producer_id,
            producer_epoch: self.topics.producer_epoch,
            base_sequence: batch.sequence(),
        };
        let is_large = self.writer.size_bytes() >= COMPRESS_FROM_BYTES;
        self.writer
            .finish(Some(sequence), if is_large { Compression::Lz4 } else { Compression::None })
    }
}

/// Turns a failure that may pass into `None`. Any other stops the node.
fn unless_passing<T>(outcome: ledgerline_kafka::Result<T>) -> Result<Option<T>> {
    // A broker that is shutting down or changing roles may give either of these.
    let may_pass = [ErrorCode::UnknownServerError, ErrorCode::BrokerNotAvailable];
    match outcome {
        Err(error)
            if error.is_retriable() || error.code().is_some_and(|it| may_pass.contains(&it)) =>
        {
            tracing::debug!(%error, "a request about results failed");
            Ok(None)
        }
        outcome => Ok(Some(outcome?)),
    }
}
