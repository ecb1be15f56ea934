//! Adds events posted over HTTP to their stream's source, each with its ticket in a header.
//!
//! A few writers per stream take turns at one queue. Each gathers what waits, sends it to one
//! partition, and waits for the answer. Batches are numbered under the writer's own producer id,
//! so that a broker that has lost one refuses the next.
//!
//! A batch that may have been appended is never sent again. The broker's check for duplicates
//! would not make that safe: an unsynced source can lose the batch, and all memory of it, after a
//! home has read it. The tickets' replies tell what became of such a batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_kafka::{
    BatchWriter, BrokerId, Client, Compression, Connection, Error, ErrorCode, ProducerSequence,
    TopicPartition,
};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::topics::Topics;
use super::{TICKET_HEADER, Tasks};
use crate::log::{Submission, SubmitError};

const WRITERS_PER_STREAM: usize = 3;
const MAX_QUEUED_SUBMISSIONS: usize = 4096;
const BATCH_BYTES: usize = 1 << 20;
/// More than a batch's header, and than what a record adds to its value with its ticket.
const OVERHEAD_BYTES: usize = 64;
/// How long one batch is offered while it is certainly not taken.
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(30);

type Outcome = Result<(), SubmitError>;

struct Request {
    events: Submission,
    reply: oneshot::Sender<Outcome>,
}

/// The queues of all streams.
pub struct Submitter {
    topics: Arc<Topics>,
    queues: Vec<mpsc::Sender<Request>>,
}

impl Submitter {
    pub fn start(client: &Client, topics: Arc<Topics>, tasks: &mut Tasks) -> Self {
        let queues = topics.names.streams().map(|stream| {
            let (queue, requests) = mpsc::channel(MAX_QUEUED_SUBMISSIONS);
            let requests = Arc::new(Mutex::new(requests));
            let topic = topics.names.source(stream);
            for _ in 0..WRITERS_PER_STREAM {
                let writer = Writer {
                    client: client.clone(),
                    topic: topic.into(),
                    batch_bytes: topics.max_batch_bytes(topic).min(BATCH_BYTES),
                    turn: rand::random::<u16>().into(),
                    connections: BTreeMap::new(),
                    producer: None,
                };
                tasks.spawn(writer.run(requests.clone()).map(Ok));
            }
            queue
        });
        Self { queues: queues.collect(), topics }
    }

    pub fn submit(&self, events: Submission) -> BoxFuture<'static, Outcome> {
        let topic = self.topics.names.source(events.stream);
        let limit_bytes = self.topics.max_batch_bytes(topic).saturating_sub(2 * OVERHEAD_BYTES);
        if let Some(range) = events.ranges.iter().find(|range| range.len() > limit_bytes) {
            let size = range.len();
            let why =
                format!("an event has {size} bytes; topic `{topic}` takes {limit_bytes} at most");
            return std::future::ready(Err(SubmitError::TooLarge(why))).boxed();
        }
        let queue = self.queues[usize::from(events.stream.0)].clone();
        let (reply, outcome) = oneshot::channel();
        Box::pin(async move {
            let restarting = || "the node is restarting; try again".to_owned();
            let request = Request { events, reply };
            queue.send(request).await.map_err(|_| SubmitError::Unavailable(restarting()))?;
            outcome.await.unwrap_or_else(|_| Err(SubmitError::Unknown(restarting())))
        })
    }
}

struct Writer {
    client: Client,
    topic: Arc<str>,
    batch_bytes: usize,
    turn: usize,
    connections: BTreeMap<BrokerId, Connection>,
    /// A producer id and its next sequence in each partition. Any failure leaves those in doubt,
    /// so it is given up for a new one.
    producer: Option<(i64, BTreeMap<i32, i32>)>,
}

impl Writer {
    async fn run(mut self, queue: Arc<Mutex<mpsc::Receiver<Request>>>) {
        while let Some(mut requests) = self.gather(&queue).await {
            requests.retain(|request| !request.reply.is_closed());
            if !requests.is_empty() {
                let outcome = self.write(&requests).await;
                for request in requests {
                    let _ = request.reply.send(outcome.clone());
                }
            }
        }
    }

    async fn gather(&self, queue: &Mutex<mpsc::Receiver<Request>>) -> Option<Vec<Request>> {
        let mut queue = queue.lock().await;
        let first = queue.recv().await?;
        let mut size_bytes = first.events.body.len();
        let mut requests = vec![first];
        while size_bytes < self.batch_bytes / 2
            && let Ok(request) = queue.try_recv()
        {
            size_bytes += request.events.body.len() + OVERHEAD_BYTES;
            requests.push(request);
        }
        Some(requests)
    }

    /// Writes all the events to one partition, in as many batches as it takes.
    async fn write(&mut self, requests: &[Request]) -> Outcome {
        let partition = self.choose_partition();
        let mut batch = BatchWriter::default();
        let mut reached_kafka = false;
        let written = async {
            for request in requests {
                for (ticket, event) in request.events.events() {
                    let size_bytes = batch.size_bytes() + event.len() + OVERHEAD_BYTES;
                    if size_bytes > self.batch_bytes && !batch.is_empty() {
                        self.send(&partition, &mut batch, &mut reached_kafka).await?;
                    }
                    batch.push(None, Some(event), &[(TICKET_HEADER, &ticket.to_bytes())]);
                }
            }
            self.send(&partition, &mut batch, &mut reached_kafka).await
        };
        let Err(error) = written.await else { return Ok(()) };
        self.producer = None;
        Err(match error.code() {
            _ if reached_kafka => SubmitError::Unknown(error.to_string()),
            Some(ErrorCode::MessageTooLarge) => SubmitError::TooLarge(error.to_string()),
            _ => SubmitError::Unavailable(error.to_string()),
        })
    }

    /// The next partition in turn that has a leader, if any has.
    fn choose_partition(&mut self) -> TopicPartition {
        let metadata = self.client.metadata();
        let partitions = metadata.topic(&self.topic).map_or(&[][..], |topic| &topic.partitions);
        let mut candidates =
            (1..=partitions.len()).map(|step| (self.turn + step) % partitions.len());
        self.turn = candidates.find(|index| partitions[*index].leader.is_some()).unwrap_or(0);
        TopicPartition::new(self.topic.clone(), self.turn as i32)
    }

    /// Appends one batch at most once. Sets `reached_kafka` if it may be in the log.
    async fn send(
        &mut self,
        partition: &TopicPartition,
        batch: &mut BatchWriter,
        reached_kafka: &mut bool,
    ) -> Result<(), Error> {
        let deadline = Instant::now() + PATIENCE;
        let sequence = self.number(partition, batch.count()).await?;
        let bytes = batch.finish(Some(sequence), Compression::None);
        loop {
            let mut maybe_appended = false;
            let attempt = self.attempt(partition, bytes.clone(), &mut maybe_appended);
            let outcome = timeout_at(deadline, attempt).await;
            *reached_kafka |= maybe_appended;
            let may_retry = !maybe_appended && Instant::now() + RETRY_DELAY < deadline;
            match outcome {
                Ok(Err(error)) if may_retry && error.is_retriable() => sleep(RETRY_DELAY).await,
                Ok(outcome) => return outcome,
                Err(_) => {
                    let reason = "the request timed out".to_owned();
                    return Err(Error::Unreachable { address: partition.to_string(), reason });
                }
            }
        }
    }

    async fn number(
        &mut self,
        partition: &TopicPartition,
        count: usize,
    ) -> Result<ProducerSequence, Error> {
        let (producer_id, sequences) = match &mut self.producer {
            Some(producer) => producer,
            none => none.insert((self.client.new_producer_id().await?, BTreeMap::new())),
        };
        let next = sequences.entry(partition.index).or_default();
        let base_sequence = std::mem::replace(next, next.wrapping_add(count as i32) & i32::MAX);
        Ok(ProducerSequence { producer_id: *producer_id, producer_epoch: 0, base_sequence })
    }

    async fn attempt(
        &mut self,
        partition: &TopicPartition,
        batch: Bytes,
        maybe_appended: &mut bool,
    ) -> Result<(), Error> {
        let leader = self.client.metadata().leader(partition);
        let open = leader.and_then(|leader| self.connections.get(&leader.broker));
        let connection = match open.filter(|connection| !connection.is_broken()) {
            Some(connection) => connection.clone(),
            None => self.client.connect_to_leader(partition).await?,
        };
        connection.established().await?;
        self.connections.insert(connection.broker(), connection.clone());

        *maybe_appended = true;
        let outcome = connection.produce_one(partition, batch).await;
        *maybe_appended = !outcome.as_ref().is_err_and(refused_before_appending);
        outcome.map(drop)
    }
}

/// A lost leadership is not among these: a broker also reports it of a batch that it has appended.
fn refused_before_appending(error: &Error) -> bool {
    use ErrorCode::*;
    matches!(
        error.code(),
        Some(
            NotEnoughReplicas
                | MessageTooLarge
                | OutOfOrderSequenceNumber
                | UnknownProducerId
                | TopicAuthorizationFailed
        )
    )
}
