//! One connection to one broker, and the publisher's two requests in Kafka's terms.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_kafka::{
    Acks, Appended, BatchWriter, Batches, Compression, Connection, Ends, ErrorCode, FetchLimits,
    FetchOutcome, FetchPartition, OffsetOf, Position, ProducerSequence,
};
use ledgerline_protocol::metadata::read_headers;
use ledgerline_protocol::{LogPosition, OutputRecord, Partition};
use ledgerline_publisher::{
    Batch, Broker, End, Found, Input, Look, Outcome, Request, Sequence, TopicOffset,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Provenance;
use super::alerts::Troubles;
use super::signature::{EPOCH_HEADER, POSITION_HEADER, SIGNATURE_HEADER, damaged};
use super::topics::ResultsTopics;
use crate::topics::{producer_expiry_ms, young_below_ms};

/// How long a partition with a stalled follower may hold up the others of its request. After that
/// the publisher leaves it out until its high watermark has moved.
const REPLICATION_WAIT: Duration = Duration::from_millis(100);
/// Batches below this size are sent uncompressed: they would save too little to pay for the
/// broker's decompression.
const COMPRESS_FROM_BYTES: usize = 2048;
/// Other partitions' batches wait for a read, so a long one is made in pieces.
pub(super) const READ_LIMITS: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1 << 20, total_bytes: 2 << 20 };
/// For this long, a broker's clock and ours drift apart by no more than about a millisecond.
const CLOCKS_AGREE_FOR: Duration = Duration::from_secs(10);
/// The margin for that drift, and for the rounding of timestamps.
const CLOCK_SLACK_MS: i64 = 2;
/// The ways in which a broker says that another batch under the same producer id came first.
const OUT_OF_SEQUENCE: [ErrorCode; 6] = [
    ErrorCode::OutOfOrderSequenceNumber,
    ErrorCode::DuplicateSequenceNumber,
    ErrorCode::InvalidProducerEpoch,
    ErrorCode::ProducerFenced,
    ErrorCode::InvalidTxnState,
    ErrorCode::UnknownProducerId,
];

pub struct Link {
    connection: Connection,
    topics: Arc<ResultsTopics>,
    troubles: Arc<Mutex<Troubles>>,
    provenance: watch::Receiver<Provenance>,
    writer: BatchWriter,
    reads: usize,
    /// The last look at each partition in which [`Link::may_hide_lost_tail`] found nothing.
    cleared: BTreeMap<Partition, Look>,
    /// The broker's clock had passed this many milliseconds by this instant.
    clock: Option<(i64, Instant)>,
    /// The broker's `producer.id.expiration.ms`, once it was needed.
    expiry_ms: Option<i64>,
}

impl Link {
    pub fn new(
        connection: Connection,
        topics: Arc<ResultsTopics>,
        troubles: Arc<Mutex<Troubles>>,
        provenance: watch::Receiver<Provenance>,
    ) -> Link {
        let (writer, reads, cleared, clock, expiry_ms) = Default::default();
        Link { connection, topics, troubles, provenance, writer, reads, cleared, clock, expiry_ms }
    }

    pub fn broker(&self) -> Broker {
        Broker(self.connection.broker())
    }

    /// Returns the answer, or `None` if this link must not be used again. No answer of a broker
    /// stops the node: one that a person must cure raises an alert.
    pub async fn exchange(&mut self, request: Request, started_at: Instant) -> Option<Input> {
        // A batch must not wait out a throttle after its last check.
        self.connection.unthrottled().await;
        match request {
            Request::ReadEnds(looks) => self.read_ends(&looks).await,
            Request::Produce { batches, expires } => {
                self.produce(batches, started_at + expires).await
            }
        }
    }

    /// Takes one round trip, unless records were deleted or a partition is held.
    async fn read_ends(&mut self, looks: &[Look]) -> Option<Input> {
        let asked: Vec<_> = (looks.iter())
            .map(|look| (self.topics.partition(look.partition), look.leader.epoch))
            .collect();
        // Kafka returns a batch that exceeds the fetch limits only for the first partition with
        // records, so the partitions take turns at being first.
        self.reads += 1;
        let in_turn = looks.iter().cycle().skip(self.reads % looks.len().max(1)).take(looks.len());
        let (fetching, wanted): (Vec<_>, Vec<_>) =
            in_turn.filter_map(|look| Some((look.partition, self.fetch_of(look)?))).unzip();
        let (ends, fetched) = tokio::join!(
            biased;
            self.connection.ends(&asked),
            self.connection.fetch_uncommitted(&wanted, READ_LIMITS),
        );
        let partitions = || looks.iter().map(|look| look.partition);
        let ends = ends.inspect_err(|error| self.note_failure(partitions(), error)).ok()?;
        let fetched = fetched.inspect_err(|error| self.note_failure(partitions(), error)).ok()?;
        let mut fetched: BTreeMap<_, _> = fetching.into_iter().zip(fetched).collect();
        let mut answers = BTreeMap::new();
        for (look, ends) in looks.iter().zip(ends) {
            let fetched = fetched.remove(&look.partition);
            let answer = async { self.end_of(look, ends?, fetched).await };
            match answer.await {
                Ok(end) => drop(answers.insert(look.partition, end)),
                Err(error) => self.note_failure([look.partition], &error),
            }
        }
        // An end is valid only for the connection that it was read on, and this one may have broken
        // meanwhile.
        (!self.connection.is_broken()).then(|| Input::Ends(self.broker(), answers))
    }

    fn fetch_of(&self, look: &Look) -> Option<FetchPartition> {
        let from = look.from?;
        Some(FetchPartition {
            partition: self.topics.partition(look.partition),
            topic_id: self.topics.topic_id(look.partition),
            current_leader_epoch: look.leader.epoch,
            from: Position { offset: from.offset as i64, leader_epoch: from.leader_epoch },
        })
    }

    async fn end_of(
        &mut self,
        look: &Look,
        Ends { high_watermark: committed, log_end: appended }: Ends,
        fetched: Option<ledgerline_kafka::Result<FetchOutcome<bytes::Bytes>>>,
    ) -> ledgerline_kafka::Result<End> {
        let (partition, signer) = (self.topics.partition(look.partition), self.topics.signer);
        let found = match look.from.zip(fetched) {
            None => Found::Batches(Vec::new()),
            Some((from, Ok(FetchOutcome::Records(bytes)))) => {
                match self.may_hide_lost_tail(look, from).await? {
                    true => Found::OutOfRange { start: from.offset },
                    false => Found::Batches(signer.sort(look.partition, &bytes, from, committed)),
                }
            }
            Some((_, Ok(FetchOutcome::Diverged(_)))) => Found::Diverged,
            Some((_, Err(error))) if error.code() == Some(ErrorCode::OffsetOutOfRange) => {
                let start = self.connection.offset(&partition, OffsetOf::Start).await?;
                Found::OutOfRange { start: start as u64 }
            }
            Some((from, Err(ledgerline_kafka::Error::Damaged(_)))) => {
                Found::Batches(Vec::from_iter(damaged(from.offset, 0, committed)))
            }
            Some((_, Err(error))) => return Err(error),
        };
        let (mut producer, mut is_producer_young) = (None, false);
        if look.wants_producer || matches!(found, Found::OutOfRange { .. }) {
            let known = self.connection.producer(&partition, signer.producer_id).await?;
            if let Some((next, last_time_ms)) = known {
                producer =
                    Some(Sequence { epoch: next.producer_epoch, number: next.base_sequence });
                is_producer_young = appended > committed && self.is_young(last_time_ms).await?;
            }
        }
        let (name, now) = (|| self.topics.name(look.partition), std::time::Instant::now());
        self.troubles.lock().note_ends(look.partition, name, committed..appended, now);
        Ok(End { committed, appended, found, producer, is_producer_young })
    }

    /// Whether a batch with this append time has over half of the broker's expiry before it.
    /// The broker has just said that it remembers the batch. So this machine's clock only keeps a
    /// repeat away from the one moment at which that ends.
    async fn is_young(&mut self, time_ms: i64) -> ledgerline_kafka::Result<bool> {
        let expiry_ms = match self.expiry_ms {
            Some(known) => known,
            None => *self.expiry_ms.insert(producer_expiry_ms(&self.connection).await?),
        };
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        Ok(now_ms.abs_diff(time_ms) < young_below_ms(expiry_ms) as u64)
    }

    /// A new leader cannot tell whether it lost the records before `from` once its log begins
    /// there. Its memory of the ledger's producer can, if it has one.
    async fn may_hide_lost_tail(
        &mut self,
        look: &Look,
        from: TopicOffset,
    ) -> ledgerline_kafka::Result<bool> {
        if from.leader_epoch.is_none_or(|epoch| epoch == look.leader.epoch)
            || self.cleared.get(&look.partition) == Some(look)
        {
            return Ok(false);
        }
        let (partition, signer) = (self.topics.partition(look.partition), self.topics.signer);
        let start = self.connection.offset(&partition, OffsetOf::Start).await?;
        let may_hide = start as u64 == from.offset
            && self.connection.next_sequence(&partition, signer.producer_id).await?.is_some();
        self.cleared.extend((!may_hide).then_some((look.partition, *look)));
        Ok(may_hide)
    }

    async fn produce(&mut self, mut batches: Vec<Batch>, expires: Instant) -> Option<Input> {
        let Provenance { read, is_listing, unchecked } = self.provenance.borrow().clone();
        // The check waits for a stuck high watermark, which only a repeat can move.
        batches.retain(|it| !is_listing && (it.is_repeat || !unchecked.contains(&it.partition)));
        if batches.is_empty() {
            return Some(Input::Produced(self.broker(), BTreeMap::new()));
        }
        let encode = |batch: &Batch| {
            let read = read.get(&self.topics.layout.lane_of(batch.partition));
            (self.topics.partition(batch.partition), self.encode(batch, read))
        };
        let encoded: Vec<_> = batches.iter().map(encode).collect();
        let sent_bytes = encoded.iter().map(|(_, bytes)| bytes.len()).sum();
        // A pause after this check is bounded too: brokers close connections that stay silent.
        let sent_at = Instant::now();
        if sent_at >= expires {
            return None;
        }
        let answers = self.connection.append_within(REPLICATION_WAIT, Acks::All, encoded).await;
        let partitions = batches.iter().map(|batch| batch.partition);
        let answers = answers.inspect_err(|error| self.note_failure(partitions, error)).ok()?;
        let (earliest_ms, mut outcomes) = (self.earliest_append_ms(sent_at), BTreeMap::new());
        for (batch, answer) in batches.iter().zip(&answers) {
            let outcome = match answer.clone() {
                Err(error) if error.code().is_some_and(|it| OUT_OF_SEQUENCE.contains(&it)) => {
                    Some(Outcome::OutOfSequence)
                }
                Err(error) => {
                    self.note_failure([batch.partition], &error);
                    (error.code().is_some() && !error.may_pass()).then_some(Outcome::Denied)
                }
                Ok(Appended { offset, time_ms }) => {
                    Some(match earliest_ms.is_some_and(|earliest_ms| time_ms >= earliest_ms) {
                        true => Outcome::Committed { offset: offset as u64 },
                        false => Outcome::Unconfirmed,
                    })
                }
            };
            outcomes.extend(outcome.map(|outcome| (batch.partition, outcome)));
        }
        if let Some(time_ms) = answers.iter().flatten().map(|appended| appended.time_ms).max() {
            self.clock = (time_ms >= earliest_ms.unwrap_or(0)).then(|| (time_ms, Instant::now()));
        }
        self.read_back(&batches, sent_bytes, &mut outcomes).await;
        Some(Input::Produced(self.broker(), outcomes))
    }

    /// Leaves as committed only the batches whose signatures are found where the broker said. Another
    /// writer's batch with the same sequence gets the same answer, if it came just before.
    async fn read_back(
        &self,
        batches: &[Batch],
        sent_bytes: usize,
        outcomes: &mut BTreeMap<Partition, Outcome>,
    ) {
        let committed = batches.iter().filter_map(|batch| {
            let &Outcome::Committed { offset } = outcomes.get(&batch.partition)? else {
                return None;
            };
            let asked = FetchPartition {
                partition: self.topics.partition(batch.partition),
                topic_id: self.topics.topic_id(batch.partition),
                current_leader_epoch: -1,
                from: Position::at(offset as i64),
            };
            Some((batch, asked))
        });
        let (batches, asked): (Vec<_>, Vec<_>) = committed.unzip();
        if asked.is_empty() {
            return;
        }
        let total_bytes = sent_bytes + READ_LIMITS.partition_bytes;
        let limits = FetchLimits { partition_bytes: total_bytes, total_bytes, ..READ_LIMITS };
        let found = self.connection.fetch_uncommitted(&asked, limits).await.unwrap_or_default();
        for (index, batch) in batches.into_iter().enumerate() {
            let count = match found.get(index) {
                Some(Ok(FetchOutcome::Records(bytes))) => (Batches::new(bytes).next())
                    .and_then(|it| self.topics.signer.count_after(batch.partition, &it.ok()?)),
                _ => None,
            };
            if count.is_none() && planted!("a-repeated-batch-counts-as-published") {
                continue;
            }
            if count != Some(batch.first + batch.count as u64) {
                outcomes.insert(batch.partition, Outcome::Unconfirmed);
            }
        }
    }

    /// Raises an alert for these partitions, unless the failure may pass by itself.
    fn note_failure(
        &self,
        partitions: impl IntoIterator<Item = Partition>,
        error: &ledgerline_kafka::Error,
    ) {
        if error.may_pass() {
            return tracing::debug!(%error, "a request about results failed");
        }
        for partition in partitions {
            self.troubles.lock().note_refusal(partition, self.topics.name(partition), error);
        }
    }

    /// The earliest append time that the broker can give a batch sent at `sent_at`.
    ///
    /// A broker acknowledges a batch whose sequence numbers repeat an earlier batch's as a
    /// duplicate, without comparing their contents. It then reports the earlier batch's append
    /// time, which tells an old repeat from a fresh append.
    fn earliest_append_ms(&self, sent_at: Instant) -> Option<i64> {
        let (time_ms, at) = self.clock?;
        let passed = Some(sent_at - at).filter(|passed| *passed < CLOCKS_AGREE_FOR)?;
        Some(time_ms + passed.as_millis() as i64 - CLOCK_SLACK_MS)
    }

    fn encode(&mut self, batch: &Batch, read: Option<&LogPosition>) -> bytes::Bytes {
        let signer = self.topics.signer;
        let signature =
            signer.sign(batch.partition, batch.sequence, batch.first, batch.count as u64);
        let read = read.map(|&read| signer.position(read)).unwrap_or_default();
        for (epoch, results) in batch.by_epoch() {
            let epoch = epoch.to_string();
            let all = [
                (SIGNATURE_HEADER, signature.as_bytes()),
                (POSITION_HEADER, read.as_bytes()),
                (EPOCH_HEADER, epoch.as_bytes()),
            ];
            let mut headers = if self.writer.is_empty() { &all[..] } else { &all[2..] };
            for OutputRecord { key, value, raw_headers } in results {
                let own = std::mem::take(&mut headers);
                if raw_headers.is_empty() {
                    self.writer.push(key, value, own);
                    continue;
                }
                // A dead letter may be another ledger's record, whose headers would pass for ours.
                let is_own = |name: &[u8]| all.iter().any(|(own, _)| own.as_bytes() == name);
                let others = read_headers(raw_headers).filter(|(name, _)| !is_own(name));
                let own = own.iter().map(|(name, value)| (name.as_bytes(), Some(*value)));
                self.writer.push_any(key, value, others.chain(own));
            }
        }
        let sequence = ProducerSequence {
            producer_id: signer.producer_id,
            producer_epoch: batch.sequence.epoch,
            base_sequence: batch.sequence.number,
        };
        let is_large = self.writer.size_bytes() >= COMPRESS_FROM_BYTES;
        self.writer
            .finish(Some(sequence), if is_large { Compression::Lz4 } else { Compression::None })
    }
}
