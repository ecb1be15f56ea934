//! The clients: a Kafka producer and consumer, a writer and a reader on every node, a writer that
//! hedges, and an exporter of snapshots.
//! They ride out any fault, and record every attempt and every answer.

mod http;
mod kafka;
mod keyed;
mod snapshots;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use hashbrown::HashMap;
use ledgerline_kafka::Client;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub(super) use self::http::TIMEOUT as HTTP_TIMEOUT;
use self::kafka::Outgoing;
use super::{Ledger, Record, Trial};
use crate::Stream;
use crate::load::{Draft, Generator};
use crate::model::EventId;
use crate::verify::Promise;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A probe that Kafka lost would never get a result.
const PROBE_RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// Reads ask for the rows of this many of the newest events, so that they race with them.
const RECENT_EVENTS: usize = 4;

/// A machine whose clock is wrong. It runs a node, and a client of that node.
#[derive(Clone)]
pub(super) struct WrongClock {
    pub node: String,
    pub error_ms: i64,
}

/// What the clients share.
struct Shared {
    trial: Trial,
    ledger: Ledger,
    /// The URLs of the nodes that the ledger has now.
    nodes: Mutex<Vec<String>>,
    wrong_clock: Mutex<Option<WrongClock>>,
    /// The producer sends nothing to this stream.
    held: Mutex<Option<Stream>>,
    /// When the newest request began that has a key and the right time, and has got its results.
    newest_answered: Mutex<Duration>,
    /// The same for a request without a key, and for a read.
    newest_posted: Mutex<Duration>,
    newest_read: Mutex<Duration>,
    started: Instant,
    record: Mutex<Record>,
    draws: Mutex<Draws>,
    /// Records for the producer to send, or to send again.
    outbox: Mutex<VecDeque<Outgoing>>,
    /// The probes that have no result yet.
    probes: Mutex<HashMap<EventId, Outgoing>>,
    exports_begun: AtomicU64,
    batches_begun: AtomicU64,
    /// No more load is drawn, though probes are still sent.
    load_ended: CancellationToken,
}

struct Draws {
    generator: Generator,
    recent: VecDeque<Draft>,
}

impl Shared {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn lists(&self, node: &String) -> bool {
        self.nodes.lock().contains(node)
    }

    fn draw(&self, count: usize) -> Vec<Draft> {
        let Draws { generator, recent } = &mut *self.draws.lock();
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let drafts: Vec<_> = (0..count).map(|_| generator.next(time_ms)).collect();
        recent.extend(drafts.iter().rev().take(RECENT_EVENTS));
        recent.drain(..recent.len().saturating_sub(RECENT_EVENTS));
        drafts
    }

    /// Waits, and says whether the load goes on.
    async fn rest(&self, time: Duration) -> bool {
        self.load_ended.run_until_cancelled(tokio::time::sleep(time)).await.is_some()
    }
}

/// The running clients. Their methods block, and must be called outside the runtime.
pub(super) struct Clients {
    shared: Arc<Shared>,
    runtime: Handle,
    load: JoinSet<Result<()>>,
    kafka: JoinSet<Result<()>>,
    /// Ends the producer and the consumer that run now.
    kafka_closed: CancellationToken,
    probes_sent: u64,
}

impl Clients {
    pub fn start(trial: &Trial, ledger: &Ledger, runtime: &Handle) -> Result<Clients> {
        let generator = Generator::new(trial.accounts, trial.load, trial.seed)?;
        let shared = Arc::new(Shared {
            trial: trial.clone(),
            ledger: ledger.clone(),
            nodes: Mutex::default(),
            wrong_clock: Mutex::default(),
            held: Mutex::default(),
            newest_answered: Mutex::default(),
            newest_posted: Mutex::default(),
            newest_read: Mutex::default(),
            started: Instant::now(),
            record: Mutex::default(),
            draws: Mutex::new(Draws { generator, recent: VecDeque::new() }),
            outbox: Mutex::default(),
            probes: Mutex::default(),
            exports_begun: AtomicU64::new(0),
            batches_begun: AtomicU64::new(0),
            load_ended: CancellationToken::new(),
        });
        let (runtime, (load, kafka, kafka_closed)) = (runtime.clone(), Default::default());
        let mut clients = Clients { shared, runtime, load, kafka, kafka_closed, probes_sent: 0 };
        clients.connect_to_kafka(|_, _| None)?;
        clients.follow(ledger.nodes.clone());
        let Clients { shared, runtime, load, .. } = &mut clients;
        load.spawn_on(keyed::send_regularly(shared.clone()), runtime);
        load.spawn_on(snapshots::export_regularly(shared.clone()), runtime);
        load.spawn_on(snapshots::interrupt_regularly(shared.clone()), runtime);
        Ok(clients)
    }

    /// Gives new nodes their writers and readers. Those of nodes that are not listed end.
    pub fn follow(&mut self, nodes: Vec<String>) {
        let before = std::mem::replace(&mut *self.shared.nodes.lock(), nodes.clone());
        for address in nodes.iter().filter(|address| !before.contains(address)) {
            let node = http::Node::new(&self.shared.ledger.http, address);
            self.load.spawn_on(node.clone().write(self.shared.clone()), &self.runtime);
            self.load.spawn_on(node.read(self.shared.clone()), &self.runtime);
        }
    }

    /// Makes the producer keep back one stream's events, or none. Nothing is in flight afterwards.
    pub fn hold(&mut self, stream: Option<Stream>) -> Result<()> {
        if std::mem::replace(&mut *self.shared.held.lock(), stream) == stream {
            return Ok(());
        }
        self.read_again("")
    }

    /// Starts a new producer and consumer, which know nothing of deleted topics. The consumer reads
    /// this topic from its start, and goes on in the others.
    pub fn read_again(&mut self, topic: &str) -> Result<()> {
        self.close_kafka()?;
        let next: HashMap<_, _> =
            self.record().seen.iter().map(|seen| (seen.partition, seen.offset + 1)).collect();
        self.connect_to_kafka(|name, partition| {
            Some(next.get(&partition).filter(|_| name != topic).map_or(0, |next| *next as i64))
        })
    }

    /// `start` gives the consumer's first offset in a topic's partition, unless that is its end.
    fn connect_to_kafka(
        &mut self,
        start: impl Fn(&str, (Stream, u32)) -> Option<i64>,
    ) -> Result<()> {
        let (shared, ledger) = (&self.shared, &self.shared.ledger);
        let connect = async || {
            let client = Client::secured([&ledger.brokers], &ledger.security)?;
            Ok((kafka::ResultsConsumer::connect(&client, ledger, &start).await?, client))
        };
        let connected = shared.trial.patiently(|| self.runtime.block_on(connect()));
        let (consumer, client) =
            connected.with_context(|| format!("cannot use {}", ledger.brokers))?;
        let closed = &self.kafka_closed;
        self.kafka.spawn_on(consumer.run(shared.clone(), closed.clone()), &self.runtime);
        self.kafka.spawn_on(kafka::produce(client, shared.clone(), closed.clone()), &self.runtime);
        Ok(())
    }

    fn close_kafka(&mut self) -> Result<()> {
        std::mem::take(&mut self.kafka_closed).cancel();
        self.runtime.block_on(join(&mut self.kafka))
    }

    pub fn set_wrong_clock(&self, clock: Option<WrongClock>) {
        *self.shared.wrong_clock.lock() = clock;
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.shared.record.lock()
    }

    pub fn elapsed(&self) -> Duration {
        self.shared.now()
    }

    /// Sends an event to each of the chosen partitions.
    pub fn send_probes(&mut self, chosen: impl Fn((Stream, u32)) -> bool) -> Vec<EventId> {
        let partitions = |stream: Stream| (0..stream.partitions()).map(move |at| (stream, at));
        let send = |partition| {
            self.probes_sent += 1;
            let id = format!("probe-{}-{}", self.shared.trial.seed, self.probes_sent);
            let probe = Outgoing::probe(partition, &id);
            self.shared.probes.lock().insert(probe.event.id, probe.clone());
            self.shared.outbox.lock().push_back(probe.clone());
            probe.event.id
        };
        Stream::ALL.into_iter().flat_map(partitions).filter(|it| chosen(*it)).map(send).collect()
    }

    /// A new event in each of the chosen partitions must get its result within the trial's patience.
    /// `meanwhile` is called often.
    pub fn expect_results(
        &mut self,
        when: &str,
        chosen: impl Fn((Stream, u32)) -> bool,
        meanwhile: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        let (ids, mut sent_at) = (self.send_probes(chosen), Instant::now());
        self.wait_while(when, meanwhile, |shared| {
            let probes = shared.probes.lock();
            let waiting: Vec<_> = ids.iter().filter_map(|id| probes.get(id).cloned()).collect();
            let ((stream, index), count) = (waiting.first()?.partition, waiting.len());
            if sent_at.elapsed() >= PROBE_RESEND_INTERVAL {
                sent_at = Instant::now();
                shared.outbox.lock().extend(waiting);
            }
            Some(format!("{count} partitions, such as {} {index}, gave no result", stream.name()))
        })
    }

    /// Likewise for a new request with an idempotency key.
    pub fn expect_answers(
        &mut self,
        when: &str,
        meanwhile: impl FnMut() -> Result<()>,
    ) -> Result<()> {
        let now = self.elapsed();
        self.wait_while(when, meanwhile, |shared| {
            (*shared.newest_answered.lock() < now).then(|| "no new request got results".into())
        })
    }

    /// Likewise for a new request without a key, and for a new read.
    pub fn expect_http(&mut self, when: &str, meanwhile: impl FnMut() -> Result<()>) -> Result<()> {
        let now = self.elapsed();
        self.wait_while(when, meanwhile, |shared| {
            let kinds = [("posted event", &shared.newest_posted), ("read", &shared.newest_read)];
            let (kind, _) = kinds.into_iter().find(|(_, newest)| *newest.lock() < now)?;
            Some(format!("no node answered a new {kind}"))
        })
    }

    fn wait_while(
        &mut self,
        when: &str,
        mut meanwhile: impl FnMut() -> Result<()>,
        mut problem: impl FnMut(&Shared) -> Option<String>,
    ) -> Result<()> {
        let (patience, started) = (self.shared.trial.patience, Instant::now());
        while let Some(problem) = problem(&self.shared) {
            if started.elapsed() > patience {
                return Promise::Progress.broken(format!("{problem} for {patience:?} {when}"));
            }
            self.check()?;
            meanwhile()?;
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Fails if a client has met an answer that no fault explains.
    pub fn check(&mut self) -> Result<()> {
        while let Some(ended) = self.load.try_join_next().or_else(|| self.kafka.try_join_next()) {
            ended??;
        }
        Ok(())
    }

    /// Draws no more events, and waits for the requests in flight.
    pub fn end_load(&mut self) -> Result<()> {
        self.shared.load_ended.cancel();
        self.runtime.block_on(join(&mut self.load))
    }

    /// Exports a snapshot, which must succeed.
    pub fn export(&self) -> Result<()> {
        let exported = self.runtime.block_on(snapshots::export(&self.shared))?;
        exported.map_err(anyhow::Error::msg).context("cannot export a snapshot")
    }

    /// Exports a last snapshot, and stops.
    pub fn finish(mut self) -> Result<Record> {
        self.export()?;
        self.close_kafka()?;
        Ok(std::mem::take(&mut self.shared.record.lock()))
    }
}

async fn join(tasks: &mut JoinSet<Result<()>>) -> Result<()> {
    while let Some(ended) = tasks.join_next().await {
        ended??;
    }
    Ok(())
}

impl fmt::Display for Clients {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Record { sent, seen, reads, exports, .. } = &*self.shared.record.lock();
        let begun = self.shared.exports_begun.load(Ordering::Relaxed);
        write!(formatter, "{} sent, {} results, ", sent.len(), seen.len())?;
        write!(formatter, "{} reads, {} of {begun} snapshots", reads.len(), exports.len())
    }
}
