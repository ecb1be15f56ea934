//! One connection to one broker, and the publisher's two requests in Kafka's terms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_engine::Partition;
use ledgerline_engine::publisher::{Batch, Broker, End, Input, Leader, Outcome, Request};
use ledgerline_kafka::{
    Acks, BatchWriter, Batches, Compression, Connection, ErrorCode, FetchLimits, FetchOutcome,
    FetchPartition, Position, ProducerSequence,
};
use tokio::time::Instant;

use super::strangers::Census;
use super::topics::ResultsTopics;

/// How long a partition with a stalled follower may hold up the others of its request. After that
/// the publisher leaves it out until its high watermark has moved.
const REPLICATION_WAIT: Duration = Duration::from_millis(100);
/// Smaller batches save too little to pay for the broker's unpacking them.
const COMPRESS_FROM_BYTES: usize = 2048;
/// How far back to look for the records of other writers.
const MOST_INSPECTED_BATCHES: usize = 10_000;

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
    /// The records before this one are accounted for.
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
                let foreign = self.topics.foreign_records(partition);
                let [committed, appended] =
                    [end.high_watermark, end.log_end].map(|end| end.saturating_sub(foreign));
                ends.insert(partition, End { committed, appended });
            }
        }
        Ok(Some(Input::Ends(self.broker(), ends)))
    }

    /// Checks that there are just as many foreign records as the configuration says, as a
    /// stranger's record would otherwise pass for a result. Returns whether `end` may be used.
    ///
    /// It looks when it first sees records, and whenever they stop coming. In between, the
    /// broker's own check of sequences refuses whatever follows a stranger's record.
    async fn inspect(&mut self, partition: Partition, leader: Leader, end: u64) -> Result<bool> {
        let inspection = self.inspections.entry(partition).or_default();
        let is_moving = std::mem::replace(&mut inspection.last_read, end) != end;
        let known = self.topics.foreign_records(partition);
        // A lost tail may have taken foreign records with it.
        let may_skip =
            is_moving && inspection.passed > 0 && (known == 0 || end > inspection.passed);
        if end >= known && (end == inspection.passed || may_skip) {
            return Ok(true);
        }
        match self.count_strangers(partition, leader, end).await? {
            None => return Ok(false),
            Some(found) if found != known => return Err(self.topics.shifted(partition, found)),
            Some(_) => self.inspections.entry(partition).or_default().passed = end,
        }
        Ok(true)
    }

    /// Gives `None` if the broker cannot tell just now.
    async fn count_strangers(
        &self,
        partition: Partition,
        leader: Leader,
        end: u64,
    ) -> Result<Option<u64>> {
        if end == 0 {
            return Ok(Some(0));
        }
        let known = self.topics.foreign_records(partition);
        let mut census = Census::new(self.topics.producer_id, known, end);
        for _ in 0..MOST_INSPECTED_BATCHES {
            let bytes = match self.fetch_batch(partition, leader, census.reached - 1).await {
                Ok(FetchOutcome::Records(fetched)) => fetched.bytes,
                Err(error) if error.code() == Some(ErrorCode::OffsetOutOfRange) => {
                    let retention_deleted_all = census.reached == end;
                    if retention_deleted_all {
                        return Ok(Some(known));
                    }
                    break;
                }
                other => return unless_passing(other).map(|_| None),
            };
            // A stranger's open transaction hides the batch until it ends.
            let Some(batch) = Batches::new(&bytes).next().transpose()? else { return Ok(None) };
            match census.take(&batch) {
                None => {}
                Some(total) if census.explains(total) => return Ok(Some(total)),
                Some(_) => break,
            }
        }
        let evidence = format!("its results from offset {} on are out of place", census.reached);
        Err(self.topics.spoiled(partition, evidence))
    }

    async fn fetch_batch(
        &self,
        partition: Partition,
        leader: Leader,
        offset: u64,
    ) -> ledgerline_kafka::Result<FetchOutcome> {
        let wanted = FetchPartition {
            partition: self.topics.partition(partition),
            topic_id: self.topics.topic_id(partition),
            current_leader_epoch: leader.epoch,
            from: Position::at(offset as i64),
        };
        let one_batch = FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };
        self.connection.fetch(&[wanted], one_batch).await?.swap_remove(0)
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
                other => match unless_passing(other)? {
                    Some(at) => Some(self.landed(batch, at as u64).await?),
                    None => None,
                },
            };
            outcomes.extend(outcome.map(|outcome| (batch.partition, outcome)));
        }
        Ok(Some(Input::Produced(self.broker(), outcomes)))
    }

    /// A batch that is out of place stops the node in any case. If strangers explain that, the
    /// error here says how to go on, which the publisher's cannot.
    async fn landed(&self, batch: &Batch, at: u64) -> Result<Outcome> {
        let known = self.topics.foreign_records(batch.partition);
        let offset = at.wrapping_sub(known);
        if offset != batch.first {
            let any_epoch = Leader { broker: self.broker(), epoch: -1 };
            let end = at + batch.count as u64;
            if let Ok(Some(found)) = self.count_strangers(batch.partition, any_epoch, end).await
                && found != known
            {
                return Err(self.topics.shifted(batch.partition, found));
            }
        }
        Ok(Outcome::Committed { offset })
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
