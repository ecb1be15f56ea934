//! An idempotent producer, which rides out broker faults without losing or doubling an event.
//!
//! Each connection has one request in flight, with one batch for each of its partitions. Events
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
use tokio::sync::Notify;
use tokio::task::JoinSet;

/// Keeps a batch of the longest events under the megabyte that brokers accept by default.
pub(super) const MAX_BATCH_EVENTS: usize = 3_000;
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// The records that wait to be produced, by route.
pub(super) trait Feed: Send + Sync {
    /// It is notified when records have been added.
    fn filled(&self) -> &Notify;

    fn is_empty(&self, route: usize) -> bool;

    /// Moves the oldest into a batch.
    fn write(&self, route: usize, batch: &mut BatchWriter);

    /// Kafka has taken so many more.
    fn acknowledged(&self, _route: usize, _count: usize) {}
}

/// A broker, and the number of one of the connections to it.
type Line = (BrokerId, usize);

/// The writing end of one partition.
struct Outlet {
    route: usize,
    connection: usize,
    partition: TopicPartition,
    writer: BatchWriter,
    sequence: ProducerSequence,
    /// The batch that no broker has acknowledged yet, and how many records it has.
    unacknowledged: Option<(Bytes, usize)>,
}

/// One request, which owns its partitions and its connection until it is answered.
struct Request {
    line: Line,
    connection: Option<Connection>,
    outlets: Vec<Outlet>,
}

pub(super) struct Producer {
    client: Client,
    compression: Compression,
    idle_outlets: Vec<Outlet>,
    idle_connections: BTreeMap<Line, Connection>,
    busy_lines: BTreeSet<Line>,
}

impl Producer {
    /// Each route comes with the number of the connection to its leader that it uses.
    pub fn new(
        client: &Client,
        compression: Compression,
        producer_id: i64,
        routes: impl Iterator<Item = (usize, usize, TopicPartition)>,
    ) -> Producer {
        let outlet = |(route, connection, partition)| Outlet {
            route,
            connection,
            partition,
            writer: BatchWriter::default(),
            sequence: ProducerSequence { producer_id, producer_epoch: 0, base_sequence: 0 },
            unacknowledged: None,
        };
        Producer {
            client: client.clone(),
            compression,
            idle_outlets: routes.map(outlet).collect(),
            idle_connections: BTreeMap::new(),
            busy_lines: BTreeSet::new(),
        }
    }

    pub async fn run(mut self, feed: Arc<dyn Feed>) -> Result<()> {
        let mut in_flight = JoinSet::new();
        let mut metadata = self.client.watch_metadata();
        loop {
            for request in self.next_requests(&*feed) {
                in_flight.spawn(request.send(feed.clone(), self.compression));
            }
            tokio::select! {
                () = feed.filled().notified() => {}
                changed = metadata.changed() => changed?,
                Some(answered) = in_flight.join_next() => {
                    let Request { line, connection, outlets } = answered??;
                    self.busy_lines.remove(&line);
                    self.idle_connections.extend(connection.map(|open| (line, open)));
                    self.idle_outlets.extend(outlets);
                }
            }
        }
    }

    fn next_requests(&mut self, feed: &dyn Feed) -> Vec<Request> {
        let metadata = self.client.metadata();
        let mut by_line: BTreeMap<Line, Vec<Outlet>> = BTreeMap::new();
        for outlet in std::mem::take(&mut self.idle_outlets) {
            let ready = outlet.unacknowledged.is_some() || !feed.is_empty(outlet.route);
            match metadata
                .leader(&outlet.partition)
                .map(|leader| (leader.broker, outlet.connection))
            {
                Some(line) if ready && !self.busy_lines.contains(&line) => {
                    by_line.entry(line).or_default().push(outlet);
                }
                Some(_) => self.idle_outlets.push(outlet),
                None => {
                    self.client.refresh_soon();
                    self.idle_outlets.push(outlet);
                }
            }
        }
        self.busy_lines.extend(by_line.keys());
        let requests = by_line.into_iter().map(|(line, outlets)| {
            let open = self.idle_connections.remove(&line);
            let connection = open.or_else(|| self.client.connect(line.0).ok());
            Request { line, connection, outlets }
        });
        requests.collect()
    }
}

impl Request {
    async fn send(mut self, feed: Arc<dyn Feed>, compression: Compression) -> Result<Request> {
        let batches = self.outlets.iter_mut().map(|outlet| outlet.batch(&*feed, compression));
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
                _ => outlet.acknowledge(&*feed),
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
    /// The unacknowledged batch, or else a new one of the records that wait.
    fn batch(&mut self, feed: &dyn Feed, compression: Compression) -> (TopicPartition, Bytes) {
        let (batch, _) = self.unacknowledged.get_or_insert_with(|| {
            feed.write(self.route, &mut self.writer);
            let count = self.writer.count();
            (self.writer.finish(Some(self.sequence), compression), count)
        });
        (self.partition.clone(), batch.clone())
    }

    fn acknowledge(&mut self, feed: &dyn Feed) {
        let count = self.unacknowledged.take().map_or(0, |(_, count)| count);
        let sequence = &mut self.sequence.base_sequence;
        *sequence = sequence.wrapping_add(count as i32) & i32::MAX;
        feed.acknowledged(self.route, count);
    }
}
