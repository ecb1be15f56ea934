//! The floor: a stand-in for the ledger that only copies sources to results.
//!
//! It keeps no order log and no tables, and answers each event as soon as it has fetched it. So its
//! latency is what Kafka's two legs cost on the same brokers, and no ledger can do better.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ledgerline_kafka::{
    BatchWriter, Compression, Consumer, ConsumerOptions, Content, OffsetOf, Position, Scratch,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::pacer::ROUTES;
use super::producer::{Feed, MAX_BATCH_EVENTS, Producer};
use super::{KafkaTarget, Part};

/// Where the load puts an event's id.
const ID: std::ops::Range<usize> = 7..43;
const PATIENCE: Duration = Duration::from_secs(60);

/// An event's offset and id.
type Event = (i64, [u8; 36]);

/// The events that have no result yet, by route.
struct Unanswered {
    routes: Vec<Mutex<VecDeque<Event>>>,
    filled: Notify,
}

/// Answers a share of the partitions from their ends on, and calls `ready` once it follows them.
/// It fetches from a broker at most once in `fetch_interval`, and ends only with an error.
pub async fn run_floor(
    target: &KafkaTarget,
    part: Part,
    fetch_interval: Duration,
    ready: impl FnOnce(),
) -> Result<()> {
    let link = target.connect(part, PATIENCE).await?;
    let options = ConsumerOptions { pace: fetch_interval, ..ConsumerOptions::default() };
    let (consumer, mut deliveries) = Consumer::start(&link.client, options);
    for leg in &link.legs {
        let end = link.client.offset(&leg.source, OffsetOf::End).await?;
        consumer.assign(&leg.source, Position::at(end));
    }
    ready();
    let routes = (0..ROUTES).map(|_| Mutex::default()).collect();
    let unanswered = Arc::new(Unanswered { routes, filled: Notify::new() });
    let results = link.legs.iter().map(|leg| (leg.route, 0, leg.results.clone()));
    let producer = Producer::new(&link.client, Compression::Lz4, link.producer_id, results);
    let routes: HashMap<_, _> = link.legs.iter().map(|leg| (&leg.source, leg.route)).collect();
    let copy = async {
        let mut scratch = Scratch::default();
        loop {
            let delivery = deliveries.next().await;
            let mut route = unanswered.routes[routes[&delivery.partition]].lock();
            match delivery.content {
                Content::Records(fetched) => fetched.for_each(&mut scratch, |record| {
                    let id = record.value.and_then(|event| event.get(ID)?.try_into().ok());
                    route.extend(id.map(|id| (record.offset, id)));
                })?,
                Content::Diverged { .. } => {}
                Content::Failed { error, .. } => bail!("cannot read the sources: {error}"),
            }
            unanswered.filled.notify_one();
        }
    };
    // In one task, all that a fetch brought is noted before any of it is sent.
    tokio::select! {
        biased;
        failed = copy => failed,
        failed = producer.run(unanswered.clone()) => failed.context("cannot write the results"),
    }
}

impl Feed for Unanswered {
    fn filled(&self) -> &Notify {
        &self.filled
    }

    fn is_empty(&self, route: usize) -> bool {
        self.routes[route].lock().is_empty()
    }

    /// The results have the form and the size of a ledger's.
    fn write(&self, route: usize, batch: &mut BatchWriter) {
        let (mut events, mut result) = (self.routes[route].lock(), Vec::new());
        let count = events.len().min(MAX_BATCH_EVENTS);
        for (offset, id) in events.drain(..count) {
            result.clear();
            result.extend_from_slice(br#"{"offset":"#);
            result.extend_from_slice(itoa::Buffer::new().format(offset).as_bytes());
            result.extend_from_slice(br#","epoch":100000,"position":1000,"id":""#);
            result.extend_from_slice(&id);
            result.extend_from_slice(br#"","status":"applied","balance":1000000}"#);
            batch.push(Some(&id), Some(&result), &[]);
        }
    }
}
