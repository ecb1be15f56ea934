//! Posts an application's events on a fixed schedule, and measures the latency of their results.
//!
//! Latency runs from an event's scheduled time, so a ledger that falls behind cannot hide it.

mod meter;
mod nodes;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
pub use bytes::Bytes;
pub use ledgerline_config::Config;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

pub use self::meter::{Figures, Meter};
pub use self::nodes::Nodes;

/// How many tasks make events.
pub const SENDERS: u64 = 4;
const TICK: Duration = Duration::from_millis(5);
const MAX_BATCH_EVENTS: u64 = 1000;
/// Events that are due stay unsent while those of so long a time have no results.
const MOST_BEHIND: Duration = Duration::from_millis(500);

/// The options of every benchmark.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The ledger's configuration file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Events a second
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..100_000_000))]
    pub rate: u64,
    /// How long to measure
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..1_000_000))]
    pub seconds: u64,
    /// How many seconds to send before that
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(..1_000_000))]
    pub warmup: u64,
    /// Decides the events. By default it is new each time
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
}

/// A batch of one stream's events and their results, with a line for each.
pub struct Exchange {
    /// What was sent.
    pub events: Bytes,
    /// What came back.
    pub results: Bytes,
}

/// The lines of a batch, without their ends.
pub fn lines(batch: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    memchr::memchr_iter(b'\n', batch)
        .map(move |end| &batch[std::mem::replace(&mut start, end + 1)..end])
}

/// Sends events until the meter's time is up, and returns once each has its result.
///
/// `source` is called with the number of each of the [`SENDERS`]. What it returns is then called for
/// each event, and appends its line to the batch of its stream.
pub async fn send<Source: FnMut(&mut [Vec<u8>]) + Send + 'static>(
    (nodes, meter): (&Arc<Nodes>, &Arc<Meter>),
    streams: &'static [&'static str],
    source: impl Fn(u64) -> Result<Source>,
    receive: impl Fn(Exchange) -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let most_unanswered = (meter.rate as f64 * MOST_BEHIND.as_secs_f64()) as u64 + MAX_BATCH_EVENTS;
    let room = Semaphore::new(most_unanswered as usize);
    let link =
        Arc::new(Link { nodes: nodes.clone(), meter: meter.clone(), streams, room, receive });
    let mut senders = JoinSet::new();
    for number in 0..SENDERS {
        senders.spawn(link.clone().send_share(number, source(number)?));
    }
    finish(senders).await
}

/// Waits for all tasks, or for the first that fails.
pub async fn finish(mut tasks: JoinSet<Result<()>>) -> Result<()> {
    while let Some(ended) = tasks.join_next().await {
        ended??;
    }
    Ok(())
}

struct Link<Receive> {
    nodes: Arc<Nodes>,
    meter: Arc<Meter>,
    streams: &'static [&'static str],
    /// A permit for each event that may be under way.
    room: Semaphore,
    receive: Receive,
}

impl<Receive: Fn(Exchange) -> Result<()> + Send + Sync + 'static> Link<Receive> {
    /// Sends every event whose number leaves this remainder among the senders.
    async fn send_share(
        self: Arc<Self>,
        remainder: u64,
        mut source: impl FnMut(&mut [Vec<u8>]),
    ) -> Result<()> {
        let numbers = (remainder..).step_by(SENDERS as usize);
        let mut schedule = numbers.map_while(|number| self.meter.time_of(number)).peekable();
        let mut posts = JoinSet::new();
        while schedule.peek().is_some() && self.meter.elapsed() < self.meter.end + MOST_BEHIND {
            let now = self.meter.elapsed();
            let due = std::iter::from_fn(|| schedule.next_if(|&time| time <= now));
            let due = Vec::from_iter(due.take(MAX_BATCH_EVENTS as usize));
            self.room.acquire_many(due.len() as u32).await?.forget();
            let mut batches = vec![Vec::new(); self.streams.len()];
            let mut times = vec![(0, Vec::new()); self.streams.len()];
            for &time in &due {
                source(&mut batches);
                let grown = batches.iter().zip(&mut times).find(|(batch, it)| batch.len() > it.0);
                let (batch, (bytes, times)) = grown.expect("a source adds a line");
                *bytes = batch.len();
                times.push(time);
            }
            for (stream, (batch, (_, times))) in batches.into_iter().zip(times).enumerate() {
                if !times.is_empty() {
                    posts.spawn(self.clone().post(stream, batch.into(), times));
                }
            }
            while let Some(ended) = posts.try_join_next() {
                ended??;
            }
            if due.len() < MAX_BATCH_EVENTS as usize {
                tokio::time::sleep(TICK).await;
            }
        }
        finish(posts).await
    }

    async fn post(
        self: Arc<Self>,
        stream: usize,
        events: Bytes,
        times: Vec<Duration>,
    ) -> Result<()> {
        let results = self.nodes.post(self.streams[stream], events.clone()).await?;
        self.meter.record(&times);
        self.room.add_permits(times.len());
        ensure!(lines(&results).count() == times.len(), "a batch lacks a result for each event");
        (self.receive)(Exchange { events, results })
    }
}
