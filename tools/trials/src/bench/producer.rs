//! An idempotent producer, which rides out broker faults without losing or doubling an event.
//!
//! A request has one batch for each of its connection's partitions. Kafka serves one at a time, so it
//! gets no more; a ledger's own nodes get five, as from a stock client. Events that fall due
//! meanwhile make the next batch larger, so a stalled partition catches up quickly.
//! A batch that fails is sent again byte for byte, and the broker knows it by its sequence number.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::OptionFuture;
use ledgerline_kafka::{
    Acks, BatchWriter, BrokerId, Client, Compression, Connection, Error, ErrorCode,
    ProducerSequence, TopicPartition,
};
use tokio::sync::Notify;
use tokio::task::JoinSet;

/// Keeps a batch of the longest events under the megabyte that brokers accept by default.
pub(super) const MAX_BATCH_EVENTS: usize = 3_000;
/// A broker remembers this many of a producer's batches for each partition.
const MOST_IN_FLIGHT: usize = 5;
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
    sequence: ProducerSequence,
    /// The batches that no broker has acknowledged yet, oldest first, each with its number of records.
    unacknowledged: VecDeque<(Bytes, usize)>,
    /// How many batches came before those.
    acknowledged: usize,
    /// The number of the next batch to send. It goes back once nothing is in flight.
    next: usize,
    /// How many are in flight, all on one line, and whether one of them has failed.
    in_flight: usize,
    line: Line,
    has_failed: bool,
}

/// What became of one batch of a request.
struct Outcome {
    outlet: usize,
    batch: usize,
    is_acknowledged: bool,
}

pub(super) struct Producer {
    client: Client,
    compression: Compression,
    most_in_flight: usize,
    outlets: Vec<Outlet>,
    /// It is empty between batches. The outlets share it, so that it stays in the CPU's cache.
    writer: BatchWriter,
    /// Each line's connection, and its number of requests in flight.
    lines: BTreeMap<Line, (Option<Connection>, usize)>,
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
            sequence: ProducerSequence { producer_id, producer_epoch: 0, base_sequence: 0 },
            unacknowledged: VecDeque::new(),
            acknowledged: 0,
            next: 0,
            in_flight: 0,
            line: Line::default(),
            has_failed: false,
        };
        let is_ledger = client.metadata().cluster_id().starts_with("ledgerline-");
        Producer {
            client: client.clone(),
            compression,
            most_in_flight: if is_ledger { MOST_IN_FLIGHT } else { 1 },
            outlets: routes.map(outlet).collect(),
            writer: BatchWriter::default(),
            lines: BTreeMap::new(),
        }
    }

    pub async fn run(mut self, feed: Arc<dyn Feed>) -> Result<()> {
        let mut in_flight = JoinSet::new();
        let mut metadata = self.client.watch_metadata();
        loop {
            for (line, outlets) in self.ready_outlets(&*feed) {
                in_flight.spawn(self.send(line, outlets, &*feed));
            }
            tokio::select! {
                () = feed.filled().notified() => {}
                changed = metadata.changed() => changed?,
                Some(answered) = in_flight.join_next() => {
                    let (line, outcomes) = answered??;
                    self.lines.entry(line).or_default().1 -= 1;
                    outcomes.iter().for_each(|it| self.outlets[it.outlet].settle(it, &*feed));
                }
            }
        }
    }

    fn ready_outlets(&self, feed: &dyn Feed) -> BTreeMap<Line, Vec<usize>> {
        let metadata = self.client.metadata();
        let mut by_line: BTreeMap<Line, Vec<usize>> = BTreeMap::new();
        for (index, outlet) in self.outlets.iter().enumerate() {
            let Some(leader) = metadata.leader(&outlet.partition) else {
                self.client.refresh_soon();
                continue;
            };
            let line = (leader.broker, outlet.connection);
            let has_room = self.lines.get(&line).is_none_or(|it| it.1 < self.most_in_flight);
            let keeps_order = outlet.in_flight == 0 || (outlet.line == line && !outlet.has_failed);
            if has_room && keeps_order && (outlet.must_repeat() || !feed.is_empty(outlet.route)) {
                by_line.entry(line).or_default().push(index);
            }
        }
        by_line
    }

    /// The request leaves at once, so that requests keep their order.
    fn send(
        &mut self,
        line: Line,
        outlets: Vec<usize>,
        feed: &dyn Feed,
    ) -> impl Future<Output = Result<(Line, Vec<Outcome>)>> + use<> {
        let (mut outcomes, mut batches) = (Vec::new(), Vec::new());
        for outlet in outlets {
            outcomes.push(Outcome {
                outlet,
                batch: self.outlets[outlet].next,
                is_acknowledged: false,
            });
            let outlet = &mut self.outlets[outlet];
            batches.push(outlet.take_next(line, feed, &mut self.writer, self.compression));
        }
        let (connection, in_flight) = self.lines.entry(line).or_default();
        let open = connection.take().filter(|it| !it.is_broken());
        (*connection, *in_flight) =
            (open.or_else(|| self.client.connect(line.0).ok()), *in_flight + 1);
        let answers =
            OptionFuture::from(connection.as_ref().map(|it| it.produce(Acks::All, batches)));
        async move {
            let answers = answers.await.filter(|it| !it.as_ref().is_err_and(Error::is_retriable));
            for (outcome, answer) in
                outcomes.iter_mut().zip(answers.transpose()?.unwrap_or_default())
            {
                match answer {
                    Err(error) if error.is_retriable() => {}
                    Err(error) if error.code() != Some(ErrorCode::DuplicateSequenceNumber) => {
                        return Err(error)
                            .context("Kafka refuses events, or lost some that it had");
                    }
                    _ => outcome.is_acknowledged = true,
                }
            }
            if outcomes.iter().all(|it| !it.is_acknowledged) {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Ok((line, outcomes))
        }
    }
}

impl Outlet {
    fn must_repeat(&self) -> bool {
        self.next < self.acknowledged + self.unacknowledged.len()
    }

    /// The next batch to repeat, or else a new one of the records that wait.
    fn take_next(
        &mut self,
        line: Line,
        feed: &dyn Feed,
        writer: &mut BatchWriter,
        compression: Compression,
    ) -> (TopicPartition, Bytes) {
        if !self.must_repeat() {
            feed.write(self.route, writer);
            let count = writer.count();
            self.unacknowledged.push_back((writer.finish(Some(self.sequence), compression), count));
            let sequence = &mut self.sequence.base_sequence;
            *sequence = sequence.wrapping_add(count as i32) & i32::MAX;
        }
        let (batch, _) = &self.unacknowledged[self.next - self.acknowledged];
        (self.next, self.in_flight, self.line) = (self.next + 1, self.in_flight + 1, line);
        (self.partition.clone(), batch.clone())
    }

    /// A broker takes batches only in order, so an acknowledgement also covers the earlier ones.
    fn settle(&mut self, outcome: &Outcome, feed: &dyn Feed) {
        while outcome.is_acknowledged
            && self.acknowledged <= outcome.batch
            && let Some((_, count)) = self.unacknowledged.pop_front()
        {
            self.acknowledged += 1;
            feed.acknowledged(self.route, count);
        }
        self.in_flight -= 1;
        self.has_failed |= !outcome.is_acknowledged;
        if self.in_flight == 0 {
            (self.next, self.has_failed) = (self.acknowledged, false);
        }
    }
}
