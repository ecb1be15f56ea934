//! Produce and InitProducerId. A batch is checked, stamped and handed to the ledger as it arrives,
//! without being copied. Every `acks` gets the same durability.
//!
//! Once one event times out, an idempotent client sends all its unanswered ones again under a new
//! epoch, where no sequence shows them to be repeats. So its batch must not outwait its request. It is
//! *withdrawn* when the connection closes or the request times out. A node cannot always see that in
//! time, so a batch that comes during a stall is withdrawn from the start. Its client is asked to send
//! it again when the stall ends. If a batch is logged all the same, its partition refuses the repeat.

mod flows;
mod overlap;
mod schema_ids;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, MaybeDone, maybe_done};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::PartitionProduceData;
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse, TopicName,
};
use kafka_protocol::protocol::StrBytes;
use ledgerline_kafka::{Batch, Produced, Record, Refusal, Scratch};
use ledgerline_protocol::topics::{PartitionId, Sampler, Stamp, Verdict};

use self::flows::Wait;
pub(crate) use self::flows::{Flows, Numbering};
use self::overlap::Overlap;
use self::schema_ids::SchemaIds;
use crate::broker::Misuse;
use crate::connection::Asker;
use crate::wire::{Call, code, millis, text};
use crate::{Broker, Close, Cluster, ProducedBatch, Reply, Response, Room, Topic};

/// Every client gives up at once on this error.
pub(crate) const NO_TRANSACTIONS: Failure = (
    ResponseError::TransactionalIdAuthorizationFailed,
    "a ledger takes no Kafka transactions; remove `transactional.id`, and keep idempotence on",
);

/// On a milder error, a client would renumber its batches, which the earlier ledger may have run.
const EARLIER_PRODUCER: Failure = (
    ResponseError::ProducerFenced,
    "this producer's id is from an earlier ledger; start a new producer",
);

/// No client retries this error, or takes it for success.
const NO_SEQUENCE: Failure = (
    ResponseError::InvalidRecord,
    "a retry could run these events twice; set enable.idempotence=true in the producer",
);

const NO_SCHEMA: &str = "the ledger waits for the schema registry";
/// An earlier copy of the batch may have been taken, and this error leaves that open.
const WITHDRAWN: Failure =
    (ResponseError::RequestTimedOut, "the ledger has stalled; send it again");
/// Kafka has no final error that leaves open whether the records were written. This is librdkafka's own
/// for a delivery timeout, which does. Other clients take it for `UNKNOWN_SERVER_ERROR`.
const OUTCOME_UNKNOWN: ResponseError = ResponseError::Unknown(-192);
const RENUMBERED: Failure = (
    OUTCOME_UNKNOWN,
    "some of these events may have run, as this producer sent their like under its last epoch",
);
const SEQUENCE_REUSED: &str = "this producer has sent other events under these sequence numbers; \
                               if this persists, start a new producer";
const UNPROVEN_REPEAT: Failure = (
    ResponseError::RequestTimedOut,
    "some of these sequence numbers are taken, and the stored events do not show a whole repeat",
);
/// Clients that fail over quickly set timeouts which a busy ledger would often pass.
const SHORTEST_TIMEOUT: Duration = Duration::from_secs(5);
/// What an unanswered request takes beside its frame, and what each of its topics and batches does.
const ENTRY_BYTES: usize = 512;

thread_local! {
    /// A decoder can take megabytes, so connections share their thread's.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// An error, and what it means here.
pub(crate) type Failure = (ResponseError, &'static str);

/// A produce request whose batches are with the ledger.
pub(crate) struct Producing {
    call: Call,
    wants_answer: bool,
    /// Each with its number of entries in `batches`.
    topics: Vec<(TopicName, usize)>,
    batches: Vec<(i32, Result<HandedOver, Failure>)>,
    /// The partition and first record of each that is refused as it would overtake another.
    overtakers: Vec<(PartitionId, u64)>,
    /// How many of the first batches need no more waiting.
    settled: usize,
    /// Ends when the idempotent client's batches have waited for long enough.
    patience: Option<BoxFuture<'static, ()>>,
    /// Whether it came during a stall, so that its answer waits for `patience`.
    is_held: bool,
}

struct HandedOver {
    partition: PartitionId,
    stamp: Stamp,
    first_record: u64,
    is_idempotent: bool,
    /// `None` once it is withdrawn.
    verdict: Option<MaybeDone<Reply<Judgement>>>,
}

/// A verdict, and how the records compare if it says that an idempotent client's batch overlaps.
type Judgement = (Verdict, Option<Overlap>);

impl Producing {
    pub fn begin(asker: &Asker, call: Call, request: ProduceRequest, flows: &mut Flows) -> Self {
        let (cluster, mut seen) = (asker.broker.ledger.cluster(), BTreeSet::new());
        let (mut sound, wants_answer) = (Vec::new(), request.acks != 0);
        let mut overtakers = Vec::new();
        let mut check = |name: &TopicName, data: PartitionProduceData| {
            if request.transactional_id.as_ref().is_some_and(|id| !id.is_empty()) {
                return Err(NO_TRANSACTIONS);
            } else if !(-1..=1).contains(&request.acks) {
                return Err((ResponseError::InvalidRequiredAcks, "`acks` must be 0, 1 or all"));
            }
            let (topic, partition) = source_partition(asker, &cluster, name, data.index)?;
            if !seen.insert(partition) {
                return Err((ResponseError::InvalidRequest, "the partition is listed twice"));
            }
            let (bytes, limits) = (data.records.unwrap_or_default(), asker.broker.settings.batch);
            let (mut schema_ids, mut first_record) = (SchemaIds::default(), None);
            let mut sampler = Sampler::default();
            let see = |batch: &Batch, record: &Record| {
                sampler.see(batch, record);
                let value = record.value.unwrap_or_default();
                first_record.get_or_insert_with(|| digest(value));
                schema_ids.see(value);
            };
            let checked =
                SCRATCH.with_borrow_mut(|it| Produced::check_with(&bytes, limits, it, see));
            let mut checked = checked.map_err(explain)?;
            // With `acks=0` a client sends no batch again, and would not hear of a refusal.
            if topic.needs_sequence && checked.sequence.is_none() && wants_answer {
                if asker.broker.may_warn(Misuse::NoSequence) {
                    tracing::warn!(
                        stream = topic.stream,
                        "a Kafka client is refused: {}. To accept that risk, list the stream in \
                         `allow_repeated_events` under [topics], and run `settings apply`",
                        NO_SEQUENCE.1
                    );
                }
                return Err(NO_SEQUENCE);
            }
            if topic.uses_registry {
                schema_ids.check(&*asker.broker.ledger)?;
            }
            if let Some(given) = &mut checked.sequence {
                let id = cluster.earlier_producers.id_within(given.producer_id);
                given.producer_id = id.ok_or(EARLIER_PRODUCER)?;
            }
            let Produced { newest_timestamp_ms, expanded_bytes, .. } = checked;
            let first_record = first_record.unwrap_or_default();
            if checked.sequence.is_none() && flows.would_overtake(partition, first_record) {
                overtakers.push((partition, first_record));
                return Err((ResponseError::NotEnoughReplicas, NO_SCHEMA));
            }
            let stamp = Stamp { sample: sampler.finish(), ..flows.stamp(partition, &checked) };
            sound.push(ProducedBatch {
                partition,
                stamp,
                newest_timestamp_ms,
                expanded_bytes,
                schema_ids: schema_ids.finish(),
                is_sent_once: !wants_answer,
                bytes,
            });
            Ok(HandedOver {
                partition,
                stamp,
                first_record,
                is_idempotent: !flows.is_own(&stamp),
                verdict: None,
            })
        };
        let (mut topics, mut batches) = (Vec::new(), Vec::new());
        for topic in request.topic_data {
            let (name, all) = (topic.name, topic.partition_data);
            topics.push((name.clone(), all.len()));
            batches.extend(all.into_iter().map(|data| (data.index, check(&name, data))));
        }
        let may_withdraw = wants_answer && sound.iter().any(|batch| !flows.is_own(&batch.stamp));
        let stall = may_withdraw.then(|| asker.broker.ledger.stall()).flatten();
        let is_held = stall.is_some();
        sound.retain(|batch| !is_held || flows.is_own(&batch.stamp));
        let handed_over = batches.iter_mut().filter_map(|(_, batch)| batch.as_mut().ok());
        let handed_over = handed_over.filter(|batch| !(is_held && batch.is_idempotent));
        let contents = Vec::from_iter(sound.iter().map(|batch| batch.bytes.clone()));
        let verdicts = asker.broker.ledger.produce(sound);
        for ((batch, verdict), bytes) in handed_over.zip(verdicts).zip(contents) {
            let comparable = (wants_answer && batch.is_idempotent).then_some(bytes);
            let judgement = judge(asker.broker.clone(), batch.partition, verdict, comparable);
            batch.verdict = Some(maybe_done(judgement));
        }
        let patience = may_withdraw.then(|| {
            let clock = asker.broker.clock.clone();
            let deadline = clock.now() + millis(request.timeout_ms).max(SHORTEST_TIMEOUT);
            let resumed = stall.unwrap_or_else(|| future::pending().boxed());
            async move { _ = clock.before(deadline, resumed).await }.boxed()
        });
        Producing { call, wants_answer, topics, batches, overtakers, settled: 0, patience, is_held }
    }

    /// Lets go of the request's frame if the ledger has none of its batches. So a stall does not stop
    /// the reading, and leaves no old requests in the sockets.
    pub fn give_back(&mut self, room: &mut Room) {
        let mut sound = self.batches.iter().flat_map(|(_, batch)| batch);
        if self.is_held && sound.all(|batch| batch.verdict.is_none()) {
            let mut bytes = ENTRY_BYTES * (1 + self.topics.len() + self.batches.len());
            for (name, _) in &mut self.topics {
                *name = text(name.to_string()).into();
                bytes += name.len();
            }
            room.shrink_to(bytes);
        }
    }

    /// Withdraws the batches that their client can send again, and that have no verdict yet.
    pub fn withdraw(&mut self) {
        (self.patience, self.is_held) = (None, false);
        for batch in self.batches.iter_mut().flat_map(|(_, batch)| batch) {
            if self.wants_answer && batch.is_idempotent {
                batch.verdict.take_if(|verdict| verdict.now_or_never().is_none());
            }
        }
    }

    pub fn poll_verdicts(&mut self, context: &mut Context) -> Poll<()> {
        if !self.is_held && self.poll_batches(context).is_ready() {
            return Poll::Ready(());
        }
        ready!(self.patience.as_mut().map_or(Poll::Pending, |wait| wait.poll_unpin(context)));
        self.withdraw();
        self.poll_batches(context)
    }

    fn poll_batches(&mut self, context: &mut Context) -> Poll<()> {
        while let Some((_, batch)) = self.batches.get_mut(self.settled) {
            if let Ok(HandedOver { verdict: Some(verdict), .. }) = batch {
                ready!(verdict.poll_unpin(context));
            }
            self.settled += 1;
        }
        Poll::Ready(())
    }

    /// Only once all verdicts are in.
    pub fn answer(&mut self, flows: &mut Flows, now: Duration) -> Result<Response, Close> {
        self.overtakers
            .drain(..)
            .for_each(|(partition, first)| flows.refused(partition, first, now));
        let (mut batches, mut response) = (self.batches.drain(..), ProduceResponse::default());
        for (name, count) in self.topics.drain(..) {
            let mut topic = TopicProduceResponse::default().with_name(name);
            for (index, batch) in batches.by_ref().take(count) {
                let outcome = match batch {
                    Ok(batch) => batch.outcome(flows, now)?,
                    Err(failure) => Err(failure),
                };
                let answer = PartitionProduceResponse::default().with_index(index);
                topic.partition_responses.push(match outcome {
                    Ok(offset) => answer.with_base_offset(offset.cast_signed()),
                    Err((_, why)) if !self.wants_answer => return Err(Close::Refused(why.into())),
                    Err((error, why)) => answer
                        .with_base_offset(-1)
                        .with_error_code(error.code())
                        .with_error_message(Some(StrBytes::from_static_str(why))),
                });
            }
            response.responses.push(topic);
        }
        if self.wants_answer { self.call.answer(&response) } else { Ok(Response::default()) }
    }
}

impl HandedOver {
    fn outcome(mut self, flows: &mut Flows, now: Duration) -> Result<Result<u64, Failure>, Close> {
        let Some(verdict) = &mut self.verdict else {
            flows.answered(self.partition, &self.stamp, None, now);
            return Ok(Err(WITHDRAWN));
        };
        let verdict = Pin::new(verdict).take_output().expect("the verdict is in");
        let (verdict, overlap) = verdict.map_err(|_| Close::UnknownOutcome)?;
        let wait = match verdict {
            Verdict::Gap => Some(Wait::ForItsProducer),
            Verdict::Crowded | Verdict::PutOff => Some(Wait::ForTheLedger),
            _ => (overlap == Some(Overlap::Different)).then_some(Wait::ForItsProducer),
        };
        let is_hopeless = flows.answered(self.partition, &self.stamp, wait, now);
        // Every client retries this error as it is, without a new epoch or a look at metadata.
        let retry = ResponseError::NotEnoughReplicas;
        let out_of_order = ResponseError::OutOfOrderSequenceNumber;
        Ok(Err(match verdict {
            Verdict::Taken(offset) | Verdict::Repeat(offset) => return Ok(Ok(offset)),
            _ if flows.is_put_off(
                self.partition,
                (&self.stamp, self.first_record),
                verdict,
                now,
            ) =>
            {
                (retry, NO_SCHEMA)
            }
            // The connection's numbering is broken, and the client knows nothing of it.
            _ if flows.is_own(&self.stamp) => {
                flows.break_own();
                return Err(Close::UnknownOutcome);
            }
            Verdict::Overlaps(_) => match overlap.unwrap_or(Overlap::Unproven) {
                Overlap::Same(offset) => return Ok(Ok(offset)),
                // Clients take this for success.
                Overlap::Scattered => {
                    (ResponseError::DuplicateSequenceNumber, "all these events were taken before")
                }
                Overlap::Different if is_hopeless => {
                    if flows.broker.may_warn(Misuse::ReusedSequence) {
                        let partition = self.partition.index;
                        tracing::warn!(partition, "a Kafka client is refused: {SEQUENCE_REUSED}");
                    }
                    (OUTCOME_UNKNOWN, SEQUENCE_REUSED)
                }
                Overlap::Different => (ResponseError::RequestTimedOut, SEQUENCE_REUSED),
                Overlap::Unproven => UNPROVEN_REPEAT,
                Overlap::Elsewhere => (
                    ResponseError::NotLeaderOrFollower,
                    "only the partition's replicas can tell whether this is a repeat",
                ),
            },
            Verdict::Gap if is_hopeless => (out_of_order, "an earlier batch is missing for good"),
            Verdict::Gap => (retry, "an earlier batch of this producer has yet to arrive"),
            Verdict::Crowded => (retry, "the partition has too many producers; reuse them"),
            Verdict::PutOff => (retry, NO_SCHEMA),
            Verdict::Fenced => (ResponseError::InvalidProducerEpoch, "a later epoch has begun"),
            Verdict::Renumbered => RENUMBERED,
        }))
    }
}

fn judge(
    broker: Arc<Broker>,
    partition: PartitionId,
    verdict: Reply<Verdict>,
    comparable: Option<Bytes>,
) -> Reply<Judgement> {
    Box::pin(async move {
        let verdict = verdict.await?;
        let (Verdict::Overlaps(before), Some(bytes)) = (verdict, comparable) else {
            return Ok((verdict, None));
        };
        // Boxed, so that the usual batch allocates no room for a comparison.
        let overlap = overlap::compare(&broker, partition, &bytes, before).boxed().await;
        Ok((verdict, Some(overlap)))
    })
}

/// Tells one client's records apart by their lengths and both their ends.
fn digest(value: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    (value.len(), value.chunks(256).next(), value.rchunks(256).next()).hash(&mut hasher);
    hasher.finish()
}

fn source_partition<'a>(
    asker: &Asker,
    cluster: &'a Cluster,
    name: &str,
    index: i32,
) -> Result<(&'a Topic, PartitionId), Failure> {
    match asker.grant.partition(cluster, name, index) {
        _ if !asker.grant.may_produce() => {
            Err((ResponseError::TopicAuthorizationFailed, "this needs a token of the role `write`"))
        }
        Err(error) => {
            Err((error, "this client has no such partition; a ledger's topics are fixed"))
        }
        Ok((topic, _)) if !topic.is_source => {
            Err((ResponseError::InvalidTopicException, "only the ledger writes to this topic"))
        }
        Ok(source) => Ok(source),
    }
}

fn explain(refusal: Refusal) -> Failure {
    match refusal {
        Refusal::Corrupt => (ResponseError::CorruptMessage, "the batch fails its checksum"),
        Refusal::TooLarge => (
            ResponseError::MessageTooLarge,
            "the batch has too many bytes, as sent or once decompressed, or too many records",
        ),
        Refusal::OldFormat => (ResponseError::InvalidRecord, "only batches of format 2 are taken"),
        Refusal::Transactional => NO_TRANSACTIONS,
        Refusal::Invalid(why) => (ResponseError::InvalidRecord, why),
    }
}

/// A producer that asks again gets a new id, as it does from Kafka.
pub(crate) async fn init_producer_id(
    asker: Asker,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    let id = if request.transactional_id.is_some_and(|id| !id.is_empty()) {
        Err(NO_TRANSACTIONS.0)
    } else if !asker.grant.may_produce() {
        Err(ResponseError::ClusterAuthorizationFailed)
    } else {
        let (ledger, own) = (&asker.broker.ledger, asker.broker.ledger.new_producer().await.ok());
        let id = own.and_then(|own| ledger.cluster().earlier_producers.id_for_client(own));
        id.ok_or(ResponseError::CoordinatorLoadInProgress)
    };
    InitProducerIdResponse::default()
        .with_error_code(code(&id))
        .with_producer_id(id.unwrap_or(-1).into())
        .with_producer_epoch(id.map_or(-1, |_| 0))
}
