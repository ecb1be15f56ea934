//! The producer and the consumer.
//!
//! The producer is not idempotent, and never retries in secret. An attempt that fails is recorded as
//! unknown, and its events are sent again as a new attempt. So the record says exactly how often an
//! event may be in the source, even after brokers have lost what they knew of producers.
//! Some batches are odd. Events that one of them makes unreadable are sent again too.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use ledgerline_kafka::{
    Acks, BatchWriter, BrokerId, Client, Compression, Connection, Consumer, ConsumerOptions,
    Content, Deliveries, OffsetOf, Position, Scratch, TopicPartition,
};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Shared;
use crate::Stream;
use crate::chaos::{Fate, Ledger, Partition, Seen, Sent};
use crate::load::Draft;
use crate::model::{Answer, Event};
use crate::odd::Oddity;
use crate::verify::{Promise, SIGNATURE_HEADER, Sieve, posted};

const TICK: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps a batch under the megabyte that brokers accept by default.
const MAX_BATCH_EVENTS: usize = 3_000;
/// While this many seconds of load wait for Kafka, no more is drawn.
const MAX_BACKLOG_SECONDS: u64 = 5;
/// Partitions take turns at a right clock, a backfill of eight days ago, one of ten years ago, and a
/// clock that is as far ahead as brokers accept.
const CLOCK_ERRORS_MINUTES: [i64; 4] = [0, -8 * 1440, -3650 * 1440, 50];
/// Of this many batches, one has each oddity.
const ODD_BATCHES_PERIOD: u64 = 97;

/// A record to be sent.
#[derive(Clone)]
pub(super) struct Outgoing {
    pub partition: (Stream, u32),
    pub event: Event,
    value: Bytes,
}

impl Outgoing {
    fn new(partition: (Stream, u32), json: String) -> Outgoing {
        let event = Event::parse(partition.0, json.as_bytes()).expect("our events are well formed");
        Outgoing { partition, event, value: json.into() }
    }

    fn drawn(draft: &Draft) -> Outgoing {
        Outgoing::new((draft.stream, draft.partition), draft.json())
    }

    /// An event that is well formed in any stream, and moves no money.
    pub fn probe(partition: (Stream, u32), id: &str) -> Outgoing {
        let fields = r#""from":0,"to":0,"wallet":0,"merchant":0,"payment":"none""#;
        let json = format!(r#"{{"id":"{id}","time":0,{fields},"amount":1,"currency":"USD"}}"#);
        Outgoing::new(partition, json)
    }
}

type Batches = BTreeMap<(Stream, u32), Vec<Outgoing>>;

/// Sends the load and the outbox, with one request in flight to each broker, until it is closed.
pub(super) async fn produce(
    client: Client,
    shared: Arc<Shared>,
    closed: CancellationToken,
) -> Result<()> {
    // A broker is busy while its connection is `None`.
    let mut connections: BTreeMap<BrokerId, Option<Connection>> = BTreeMap::new();
    let mut in_flight = JoinSet::new();
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut drawn = 0;
    while closed.run_until_cancelled(ticks.tick()).await.is_some() {
        while let Some(answered) = in_flight.try_join_next() {
            match answered? {
                (broker, None) => connections.remove(&broker),
                (broker, open) => connections.insert(broker, open),
            };
        }
        let due = (shared.now().as_secs_f64() * shared.trial.rate as f64) as u64;
        fill_outbox(&shared, due - std::mem::replace(&mut drawn, due));
        let is_idle = |broker| connections.get(&broker).is_none_or(Option::is_some);
        for (broker, batches) in take_batches(&client, &shared, is_idle) {
            let open = connections.insert(broker, None).flatten();
            let (client, shared) = (client.clone(), shared.clone());
            in_flight.spawn(async move {
                let connection = if open.is_some() { open } else { connect(&client, broker).await };
                (broker, send(connection, batches, &shared).await)
            });
        }
    }
    in_flight.join_all().await;
    Ok(())
}

fn fill_outbox(shared: &Shared, due: u64) {
    let waiting = shared.outbox.lock().len() as u64;
    let room = (shared.trial.rate * MAX_BACKLOG_SECONDS).saturating_sub(waiting);
    if !shared.load_ended.is_cancelled() {
        let drafts = shared.draw(due.min(room) as usize);
        shared.outbox.lock().extend(drafts.iter().map(Outgoing::drawn));
    }
}

/// Takes from the outbox what can be sent now.
fn take_batches(
    client: &Client,
    shared: &Shared,
    is_idle: impl Fn(BrokerId) -> bool,
) -> BTreeMap<BrokerId, Batches> {
    let metadata = client.metadata();
    let mut leaders = HashMap::new();
    let mut requests: BTreeMap<BrokerId, Batches> = BTreeMap::new();
    let held = *shared.held.lock();
    shared.outbox.lock().retain(|outgoing| {
        if held == Some(outgoing.partition.0) {
            return true;
        }
        let leader = leaders.entry(outgoing.partition).or_insert_with(|| {
            metadata.leader(&shared.ledger.source(outgoing.partition)).map(|leader| leader.broker)
        });
        let Some(broker) = leader.filter(|broker| is_idle(*broker)) else { return true };
        let batch = requests.entry(broker).or_default().entry(outgoing.partition).or_default();
        let full = batch.len() == MAX_BATCH_EVENTS;
        batch.extend((!full).then(|| outgoing.clone()));
        full
    });
    if leaders.values().any(Option::is_none) {
        client.refresh_soon();
    }
    requests
}

/// Waits until the broker has answered once, so that a dead broker leaves no attempt in doubt.
async fn connect(client: &Client, broker: BrokerId) -> Option<Connection> {
    sleep(RECONNECT_DELAY).await;
    let connection = client.connect(broker).ok()?;
    timeout(REQUEST_TIMEOUT, connection.ends(&[])).await.ok()?.ok()?;
    Some(connection)
}

/// Makes one attempt, and returns the connection if all went well.
async fn send(
    connection: Option<Connection>,
    batches: Batches,
    shared: &Shared,
) -> Option<Connection> {
    let Some(connection) = connection else {
        shared.outbox.lock().extend(batches.into_values().flatten());
        return None;
    };
    let oddities: Vec<_> = batches.iter().map(|_| next_oddity(shared)).collect();
    let encoded = batches.iter().zip(&oddities).map(|((partition, batch), oddity)| {
        (shared.ledger.source(*partition), encode(partition.1, batch, *oddity))
    });
    let (encoded, at) = (encoded.collect(), shared.now());
    let answer = timeout(REQUEST_TIMEOUT, connection.produce(Acks::All, encoded)).await;
    let offsets = answer.ok().and_then(Result::ok);
    for (index, ((_, partition), mut batch)) in batches.into_iter().enumerate() {
        let base = offsets.as_ref().and_then(|offsets| offsets[index].clone().ok());
        let readable = oddities[index].map_or(batch.len(), |oddity| oddity.readable(batch.len()));
        let sent = batch.iter().enumerate().map(|(number, outgoing)| {
            let fate = match base.map(|base| base as u64 + number as u64) {
                offset if number >= readable => Fate::Unreadable { partition, offset },
                Some(offset) => Fate::Acknowledged { partition, offset },
                None => Fate::Unknown,
            };
            Sent { event: outgoing.event, at, fate }
        });
        shared.record.lock().sent.extend(sent);
        shared.outbox.lock().extend(batch.drain(base.map_or(0, |_| readable)..));
    }
    offsets.filter(|offsets| offsets.iter().all(Result::is_ok)).map(|_| connection)
}

fn next_oddity(shared: &Shared) -> Option<Oddity> {
    let number = shared.batches_begun.fetch_add(1, Ordering::Relaxed);
    Oddity::ALL
        .get((number % ODD_BATCHES_PERIOD) as usize)
        .copied()
        .filter(|_| !shared.ledger.serves_topics)
}

fn encode(partition: u32, batch: &[Outgoing], oddity: Option<Oddity>) -> Bytes {
    let values = batch.iter().map(|outgoing| &outgoing.value);
    if let Some(oddity) = oddity {
        return oddity.batch(&values.collect::<Vec<_>>());
    }
    let mut writer = BatchWriter::default();
    let turn = partition as usize % CLOCK_ERRORS_MINUTES.len();
    writer.set_clock_error_ms(CLOCK_ERRORS_MINUTES[turn] * 60_000);
    values.for_each(|value| writer.push(None, Some(value), &[]));
    writer.finish(None, Compression::Lz4)
}

/// Follows every partition of results or posted events from its end. What Kafka loses it reads
/// again when it is back.
pub(super) struct ResultsConsumer {
    deliveries: Deliveries,
    names: HashMap<TopicPartition, (Stream, u32)>,
}

impl ResultsConsumer {
    pub async fn connect(
        client: &Client,
        ledger: &Ledger,
        start: impl Fn(&str, (Stream, u32)) -> Option<i64>,
    ) -> Result<ResultsConsumer> {
        let (consumer, deliveries) = Consumer::start(client, ConsumerOptions::default());
        let mut names = HashMap::new();
        for stream in Stream::ALL {
            client.topic(&ledger.source((stream, 0)).topic).await?;
            for (topic, base) in
                [(stream.results_topic(), 0), (stream.posted_topic(), Partition::POSTED)]
            {
                let topic = format!("{}{topic}", ledger.topic_prefix);
                let firsts = client.offsets(&topic, OffsetOf::Start).await?;
                for (index, end) in (0..).zip(client.offsets(&topic, OffsetOf::End).await?) {
                    let offset = start(&topic, (stream, base + index)).unwrap_or(end);
                    let partition = TopicPartition::new(&*topic, index as i32);
                    consumer.assign(&partition, Position::at(offset.max(firsts[index as usize])));
                    names.insert(partition, (stream, base + index));
                }
            }
        }
        Ok(ResultsConsumer { deliveries, names })
    }

    pub async fn run(mut self, shared: Arc<Shared>, closed: CancellationToken) -> Result<()> {
        let (mut scratch, mut results) = (Scratch::default(), Vec::new());
        let mut sieves: HashMap<_, Sieve> = HashMap::new();
        while let Some(delivery) = closed.run_until_cancelled(self.deliveries.next()).await {
            let Content::Records(fetched) = delivery.content else { continue };
            let (partition, at) = (self.names[&delivery.partition], shared.now());
            let (sieve, mut is_disturbed) = (sieves.entry(partition).or_default(), false);
            fetched.for_each(&mut scratch, |record| {
                let (offset, value) = (record.offset as u64, record.value.unwrap_or_default());
                match sieve.is_result(offset, record.header(SIGNATURE_HEADER), value) {
                    true if partition.1 >= Partition::POSTED => {
                        let result = posted::split(value).map_err(|_| "it is no posted event");
                        results
                            .push((offset, result.and_then(|(_, result)| Answer::parse(result))));
                    }
                    true => results.push((offset, Answer::parse(value))),
                    false => is_disturbed = true,
                }
            })?;
            let (mut record, mut probes) = (shared.record.lock(), shared.probes.lock());
            record.disturbed.extend(is_disturbed.then_some(partition));
            for (offset, answer) in results.drain(..) {
                let answer = answer.or_else(|flaw| {
                    Promise::ResultForm.broken(format!("{} {offset}: {flaw}", delivery.partition))
                })?;
                record.seen.push(Seen { partition, offset, answer, at });
                answer.id.map(|id| probes.remove(&id));
            }
        }
        Ok(())
    }
}
