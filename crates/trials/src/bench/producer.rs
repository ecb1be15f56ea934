//! An idempotent producer, which rides out broker faults without losing or doubling an event.
//!
//! Each broker has one request in flight, with one batch for each partition that it leads. Events
//! that fall due meanwhile make the next batch larger, so a stalled partition catches up quickly. A
//! batch that fails is sent again byte for byte, and the broker knows it by its sequence number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use ledgerline_kafka::{
    Acks, BatchWriter, BrokerId, Client, Compression, Connection, ErrorCode, ProducerSequence,
    TopicPartition,
};
use tokio::task::JoinSet;

use super::kafka::Awaited;
use super::pacer::Traffic;
use crate::model::EventId;

/// Keeps a batch of the longest events under the megabyte that brokers accept by default.
const MAX_BATCH_EVENTS: usize = 3_000;
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// The writing end of one partition.
struct Outlet {
    route: usize,
    partition: TopicPartition,
    awaited: Awaited,
    writer: BatchWriter,
    sequence: ProducerSequence,
    /// The batch that no broker has acknowledged yet, and its events' scheduled times.
    unacknowledged: Option<Bytes>,
    dues: Vec<Duration>,
}

/// One request, which owns its partitions and its connection until it is answered.
struct Request {
    broker: BrokerId,
    connection: Option<Connection>,
    outlets: Vec<Outlet>,
}

pub(super) struct Producer {
    client: Client,
    compression: Compression,
    producer_id: i64,
    idle_outlets: Vec<Outlet>,
    idle_connections: BTreeMap<BrokerId, Connection>,
    busy_brokers: BTreeSet<BrokerId>,
}

impl Producer {
    pub async fn new(client: &Client, compression: Compression) -> Result<Producer> {
        Ok(Producer {
            client: client.clone(),
            compression,
            producer_id: client.new_producer_id().await?,
            idle_outlets: Vec::new(),
            idle_connections: BTreeMap::new(),
            busy_brokers: BTreeSet::new(),
        })
    }

    pub fn add(&mut self, route: usize, partition: TopicPartition, awaited: Awaited) {
        let producer_id = self.producer_id;
        self.idle_outlets.push(Outlet {
            route,
            partition,
            awaited,
            writer: BatchWriter::default(),
            sequence: ProducerSequence { producer_id, producer_epoch: 0, base_sequence: 0 },
            unacknowledged: None,
            dues: Vec::new(),
        });
    }

    pub async fn run(mut self, traffic: Arc<Traffic>) -> Result<()> {
        let mut in_flight = JoinSet::new();
        let mut metadata = self.client.watch_metadata();
        loop {
            for request in self.next_requests(&traffic) {
                in_flight.spawn(request.send(traffic.clone(), self.compression));
            }
            tokio::select! {
                () = traffic.ticked.notified() => {}
                changed = metadata.changed() => changed?,
                Some(answered) = in_flight.join_next() => {
                    let Request { broker, connection, outlets } = answered??;
                    self.busy_brokers.remove(&broker);
                    self.idle_connections.extend(connection.map(|open| (broker, open)));
                    self.idle_outlets.extend(outlets);
                }
            }
        }
    }

    fn next_requests(&mut self, traffic: &Traffic) -> Vec<Request> {
        let metadata = self.client.metadata();
        let mut by_leader: BTreeMap<BrokerId, Vec<Outlet>> = BTreeMap::new();
        for outlet in std::mem::take(&mut self.idle_outlets) {
            let ready = outlet.unacknowledged.is_some() || !traffic.routes[outlet.route].is_empty();
            match metadata.leader(&outlet.partition).map(|leader| leader.broker) {
                Some(broker) if ready && !self.busy_brokers.contains(&broker) => {
                    by_leader.entry(broker).or_default().push(outlet);
                }
                Some(_) => self.idle_outlets.push(outlet),
                None => {
                    self.client.refresh_soon();
                    self.idle_outlets.push(outlet);
                }
            }
        }
        self.busy_brokers.extend(by_leader.keys());
        let requests = by_leader.into_iter().map(|(broker, outlets)| {
            let open = self.idle_connections.remove(&broker);
            let connection = open.or_else(|| self.client.connect(broker).ok());
            Request { broker, connection, outlets }
        });
        requests.collect()
    }
}

impl Request {
    async fn send(mut self, traffic: Arc<Traffic>, compression: Compression) -> Result<Request> {
        let batches = self.outlets.iter_mut().map(|outlet| outlet.batch(&traffic, compression));
        let answers = match &self.connection {
            Some(connection) => connection.produce(Acks::All, batches.collect()).await,
            None => Ok(Vec::new()),
        };
        let answers = answers.or_else(|error| {
            self.connection = None;
            if error.is_retriable() { Ok(Vec::new()) } else { Err(error) }
        })?;
        let mut acknowledged = 0;
        for (outlet, answer) in self.outlets.iter_mut().zip(answers) {
            match answer {
                Err(error) if error.is_retriable() => continue,
                Err(error) if error.code() != Some(ErrorCode::DuplicateSequenceNumber) => {
                    return Err(error).context("Kafka refuses events, or lost some that it had");
                }
                _ => outlet.acknowledge(&traffic),
            }
            acknowledged += 1;
        }
        if acknowledged == 0 {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
        Ok(self)
    }
}

impl Outlet {
    /// The unacknowledged batch, or else a new one of the events that are due.
    fn batch(&mut self, traffic: &Traffic, compression: Compression) -> (TopicPartition, Bytes) {
        let batch = self.unacknowledged.get_or_insert_with(|| {
            let events = traffic.routes[self.route].take(MAX_BATCH_EVENTS);
            let (mut json, mut ids) = (Vec::new(), Vec::with_capacity(events.len()));
            for event in &events {
                json.clear();
                event.draft.write_json(&mut json);
                self.writer.push(None, Some(&json), &[]);
                let id = EventId::parse(&event.draft.id()).expect("a UUID is a valid id");
                ids.push((id, event.due));
                self.dues.push(event.due);
            }
            self.awaited.lock().extend(ids);
            self.writer.finish(Some(self.sequence), compression)
        });
        (self.partition.clone(), batch.clone())
    }

    fn acknowledge(&mut self, traffic: &Traffic) {
        self.unacknowledged = None;
        let sequence = &mut self.sequence.base_sequence;
        *sequence = sequence.wrapping_add(self.dues.len() as i32) & i32::MAX;
        let (now, mut meter) = (traffic.elapsed(), traffic.meter.lock());
        self.dues.drain(..).for_each(|due| meter.acknowledged(due, now));
    }
}
