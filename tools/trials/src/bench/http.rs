//! The link to the HTTP batch API: many clients, each with one batch of one stream in flight.
//!
//! Whichever client is free takes its stream's events that are due, so the schedule never waits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use ledgerline_security::resources::share_of_files;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::hedge::{Answered, Gateways};
use super::meter::Arrivals;
use super::pacer::{Scheduled, Traffic};
use crate::Stream;
use crate::load::Draft;
use crate::model::{Answer, EventId};
use crate::verify::recording::Recorder;

const MAX_BATCH_EVENTS: usize = 1_000;

/// The HTTP API of an embedded ledger, or of a cluster's nodes.
#[derive(Clone, Debug)]
pub struct HttpTarget {
    /// Such as `http://127.0.0.1:7070`. Batches are spread over them.
    pub urls: Vec<String>,
    /// Carries any token, and checks any certificate.
    pub client: reqwest::Client,
    /// A folder in which to record what was sent and answered, for `verify`.
    pub recording: Option<PathBuf>,
    /// The least time after which a batch without an answer is sent to another node too, if ever.
    pub hedge_after: Option<Duration>,
    /// Without a budget, every batch is hedged after exactly that time, and retried at once.
    pub keeps_budget: bool,
    /// How many batches of each stream may be under way.
    pub clients: usize,
}

/// An event's stream.
pub(super) fn route(draft: &Draft) -> usize {
    draft.stream as usize
}

pub(super) struct HttpLink(HttpTarget);

/// What the clients of one stream share.
struct Clients {
    gateways: Arc<Gateways>,
    stream: Stream,
    recording: Option<PathBuf>,
    /// Each batch in flight holds a recorder. They are shared, to keep the files few.
    idle_recorders: Mutex<Vec<Recorder>>,
}

impl HttpTarget {
    /// Even at a million events a second in one stream, a client is free until the ledger is 256 ms
    /// behind. With fewer, they and not the ledger would limit the rate that can be held.
    pub const USUAL_CLIENTS: usize = 256;

    /// How many connections may be in use, and how many more may be idle. A recording takes two
    /// files for each batch under way, so together that leaves a fifth of the process's files free.
    pub fn most_connections() -> usize {
        share_of_files(5).max(Stream::ALL.len())
    }

    /// One node that answers is enough, as a run may begin while a machine is down.
    pub(super) async fn connect(&self) -> Result<HttpLink> {
        let probe = |url: &String| self.client.get(url).timeout(Duration::from_secs(10)).send();
        let mut probes: JoinSet<_> = self.urls.iter().map(probe).collect();
        let mut failure = anyhow!("give the address of the ledger's HTTP API");
        while let Some(answer) = probes.join_next().await {
            let Err(error) = answer? else { return Ok(HttpLink(self.clone())) };
            let urls = self.urls.join(" or ");
            failure = anyhow!(error)
                .context(format!("no ledger answers at {urls}; start one with `serve`"));
        }
        Err(failure)
    }
}

impl HttpLink {
    pub fn start(self, traffic: &Arc<Traffic>, tasks: &mut JoinSet<Result<()>>) {
        let (violations, mut violated) = mpsc::channel(1);
        let count = self.0.clients.min(HttpTarget::most_connections() / Stream::ALL.len());
        if count < self.0.clients {
            eprintln!(
                "The limit on open files allows only {count} clients for each stream. For more, \
                 raise `ulimit -Hn`."
            );
        }
        let recording = self.0.recording.clone();
        let gateways = Arc::new(Gateways::new(self.0, violations));
        tasks.spawn(async move { violated.recv().await.map_or(Ok(()), |it| Err(it.into())) });
        for stream in Stream::ALL {
            let (gateways, recording) = (gateways.clone(), recording.clone());
            let clients =
                Arc::new(Clients { gateways, stream, recording, idle_recorders: Mutex::default() });
            for _ in 0..count {
                tasks.spawn(clients.clone().run_one(traffic.clone()));
            }
        }
    }
}

impl Clients {
    async fn run_one(self: Arc<Self>, traffic: Arc<Traffic>) -> Result<()> {
        let route = &traffic.routes[self.stream as usize];
        loop {
            route.filled.notified().await;
            let events = route.take(MAX_BATCH_EVENTS).concat();
            if !events.is_empty() {
                let exchanged = self.exchange(&events, &traffic).await;
                exchanged.with_context(|| format!("posting events to {}", self.stream.name()))?;
            }
        }
    }

    async fn exchange(&self, events: &[Scheduled], traffic: &Traffic) -> Result<()> {
        let mut lines = Vec::with_capacity(events.len() * 192);
        for event in events {
            event.draft.write_json(&mut lines);
            lines.push(b'\n');
        }
        let mut recorder = self.take_recorder()?;
        recorder.as_mut().map(|recorder| recorder.sending(&lines)).transpose()?;
        let answered = self.gateways.post(self.stream, lines.into()).await;
        let now = traffic.elapsed();
        if let Some(mut recorder) = recorder {
            match &answered {
                Ok(answered) => recorder.answered(&answered.results)?,
                Err(_) => recorder.in_doubt()?,
            }
            self.idle_recorders.lock().push(recorder);
        }
        let Answered { results, was_hedged, was_in_doubt, was_turned_away } = answered?;
        let mut results = std::str::from_utf8(&results)?.lines();
        let mut arrivals = Arrivals::default();
        for event in events {
            let result = results.next().context("there are fewer results than events")?;
            let answer = Answer::parse(result.as_bytes())
                .map_err(|flaw| anyhow!("the result `{result}` is wrong: {flaw}"))?;
            let matches = answer.id == EventId::parse(&event.draft.id());
            ensure!(matches, "`{result}` is not the result of `{}`", event.draft.json());
            arrivals.push(event.due, answer.outcome);
        }
        ensure!(results.next().is_none(), "there are more results than events");
        let mut meter = traffic.meter.lock();
        meter.in_doubt(if was_in_doubt { events.len() } else { 0 });
        meter.results(self.stream as usize, &arrivals, now);
        meter.copied(&arrivals.dues, was_hedged, was_turned_away);
        Ok(())
    }

    fn take_recorder(&self) -> Result<Option<Recorder>> {
        let Some(folder) = &self.recording else { return Ok(None) };
        let idle = self.idle_recorders.lock().pop();
        idle.map_or_else(|| Recorder::create(folder, self.stream), Ok).map(Some)
    }
}
