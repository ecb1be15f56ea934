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
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub(super) use self::http::TIMEOUT as HTTP_TIMEOUT;
use self::kafka::Outgoing;
use super::{Ledger, Record, Trial};
use crate::Stream;
use crate::load::{Draft, Generator};
use crate::model::EventId;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A probe that Kafka lost would never get a result.
const PROBE_RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// Reads ask for the rows of this many of the newest events, so that they race with them.
const RECENT_EVENTS: usize = 4;

/// What the clients share.
struct Shared {
    trial: Trial,
    ledger: Ledger,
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
    closed: CancellationToken,
}

struct Draws {
    generator: Generator,
    recent: VecDeque<Draft>,
}

impl Shared {
    fn now(&self) -> Duration {
        self.started.elapsed()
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
    probes_sent: u64,
}

impl Clients {
    pub fn start(trial: &Trial, ledger: &Ledger, runtime: &Handle) -> Result<Clients> {
        let generator = Generator::new(trial.accounts, trial.load, trial.seed)?;
        let shared = Arc::new(Shared {
            trial: trial.clone(),
            ledger: ledger.clone(),
            started: Instant::now(),
            record: Mutex::default(),
            draws: Mutex::new(Draws { generator, recent: VecDeque::new() }),
            outbox: Mutex::default(),
            probes: Mutex::default(),
            exports_begun: AtomicU64::new(0),
            batches_begun: AtomicU64::new(0),
            load_ended: CancellationToken::new(),
            closed: CancellationToken::new(),
        });
        let (mut load, mut kafka) = (JoinSet::new(), JoinSet::new());
        runtime.block_on(async {
            let client = Client::secured([&ledger.brokers], &ledger.security)?;
            let consumer = kafka::ResultsConsumer::connect(&client, ledger).await;
            let consumer = consumer.with_context(|| format!("cannot use {}", ledger.brokers))?;
            kafka.spawn(consumer.run(shared.clone()));
            kafka.spawn(kafka::produce(client, shared.clone()));
            for address in &ledger.nodes {
                let node = http::Node::new(&ledger.http, address);
                load.spawn(node.clone().write(shared.clone()));
                load.spawn(node.read(shared.clone()));
            }
            load.spawn(keyed::send_regularly(shared.clone()));
            load.spawn(snapshots::export_regularly(shared.clone()));
            load.spawn(snapshots::interrupt_regularly(shared.clone()));
            anyhow::Ok(())
        })?;
        Ok(Clients { shared, runtime: runtime.clone(), load, kafka, probes_sent: 0 })
    }

    pub fn elapsed(&self) -> Duration {
        self.shared.now()
    }

    /// Sends an event to every partition. Names those that give no result within the trial's
    /// patience. `meanwhile` is called often.
    pub fn probe(&mut self, mut meanwhile: impl FnMut() -> Result<()>) -> Result<Option<String>> {
        let partitions = |stream: Stream| (0..stream.partitions()).map(move |at| (stream, at));
        for partition in Stream::ALL.into_iter().flat_map(partitions) {
            self.probes_sent += 1;
            let id = format!("probe-{}-{}", self.shared.trial.seed, self.probes_sent);
            let probe = Outgoing::probe(partition, &id);
            self.shared.probes.lock().insert(probe.event.id, probe);
        }
        let (started, mut resend_at) = (Instant::now(), Instant::now());
        loop {
            let waiting: Vec<_> = self.shared.probes.lock().values().cloned().collect();
            if waiting.is_empty() {
                return Ok(None);
            }
            if started.elapsed() > self.shared.trial.patience {
                let ((stream, index), count) = (waiting[0].partition, waiting.len());
                return Ok(Some(format!("{count} partitions, such as {} {index},", stream.name())));
            }
            if Instant::now() >= resend_at {
                resend_at = Instant::now() + PROBE_RESEND_INTERVAL;
                self.shared.outbox.lock().extend(waiting);
            }
            self.check()?;
            meanwhile()?;
            std::thread::sleep(POLL_INTERVAL);
        }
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

    /// Exports a last snapshot, and stops.
    pub fn finish(mut self) -> Result<Record> {
        let exported = self.runtime.block_on(snapshots::export(&self.shared))?;
        exported.map_err(anyhow::Error::msg).context("cannot export the final snapshot")?;
        self.shared.closed.cancel();
        self.runtime.block_on(join(&mut self.kafka))?;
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
