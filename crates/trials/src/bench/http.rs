//! The link to the HTTP batch API: many clients, each with one batch of one stream in flight.
//!
//! Whichever client is free takes all of its stream's events that are due, so batches grow when the
//! ledger is slow, and the schedule never waits.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use reqwest::StatusCode;
use reqwest::header::CONTENT_TYPE;
use tokio::task::JoinSet;

use super::pacer::{Scheduled, Traffic};
use crate::Stream;
use crate::load::Draft;
use crate::model::{Answer, EventId};
use crate::verify::recording::Recorder;

const CLIENTS_PER_STREAM: usize = 16;
const MAX_BATCH_EVENTS: usize = 4_000;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// The HTTP API of an embedded ledger, or of a cluster's nodes.
#[derive(Clone, Debug)]
pub struct HttpTarget {
    /// Such as `http://127.0.0.1:7070`. Clients are spread over them.
    pub urls: Vec<String>,
    /// Carries any token, and checks any certificate.
    pub client: reqwest::Client,
    /// A folder in which to record what was sent and answered, for `verify`.
    pub recording: Option<PathBuf>,
}

/// An event's stream.
pub(super) fn route(draft: &Draft) -> usize {
    draft.stream as usize
}

pub(super) struct HttpLink(Vec<Client>);

struct Client {
    http: reqwest::Client,
    url: reqwest::Url,
    stream: Stream,
    recorder: Option<Recorder>,
}

impl HttpTarget {
    pub(super) async fn connect(&self) -> Result<HttpLink> {
        ensure!(!self.urls.is_empty(), "give the address of the ledger's HTTP API");
        let http = &self.client;
        for url in &self.urls {
            let answer = http.get(url).timeout(Duration::from_secs(10)).send().await;
            answer
                .with_context(|| format!("no ledger answers at {url}; start one with `serve`"))?;
        }
        let mut clients = Vec::new();
        for stream in Stream::ALL {
            for base in self.urls.iter().cycle().take(CLIENTS_PER_STREAM) {
                let (base, name) = (base.trim_end_matches('/'), stream.name());
                let url = format!("{base}/v1/streams/{name}/batch").parse()?;
                let recorder = self.recording.as_ref().map(|into| Recorder::create(into, stream));
                let (http, recorder) = (http.clone(), recorder.transpose()?);
                clients.push(Client { http, url, stream, recorder });
            }
        }
        Ok(HttpLink(clients))
    }
}

impl HttpLink {
    pub fn start(self, traffic: &Arc<Traffic>, tasks: &mut JoinSet<Result<()>>) {
        for client in self.0 {
            tasks.spawn(client.run(traffic.clone()));
        }
    }
}

impl Client {
    async fn run(mut self, traffic: Arc<Traffic>) -> Result<()> {
        let route = &traffic.routes[self.stream as usize];
        loop {
            route.filled.notified().await;
            let events = route.take(MAX_BATCH_EVENTS);
            if !events.is_empty() {
                let exchanged = self.exchange(&events, &traffic).await;
                exchanged.with_context(|| format!("posting events to {}", self.url))?;
            }
        }
    }

    async fn exchange(&mut self, events: &[Scheduled], traffic: &Traffic) -> Result<()> {
        let mut lines = Vec::with_capacity(events.len() * 192);
        for event in events {
            event.draft.write_json(&mut lines);
            lines.push(b'\n');
        }
        if let Some(recorder) = &mut self.recorder {
            recorder.sending(&lines)?;
        }
        let lines = Bytes::from(lines);
        let results = self.post(&lines, || traffic.meter.lock().in_doubt(events.len())).await?;
        let now = traffic.elapsed();
        if let Some(recorder) = &mut self.recorder {
            recorder.answered(&results)?;
        }
        let mut results = std::str::from_utf8(&results)?.lines();
        let outcomes = events.iter().map(|event| {
            let result = results.next().context("there are fewer results than events")?;
            let answer = Answer::parse(result.as_bytes())
                .map_err(|flaw| anyhow!("the result `{result}` is wrong: {flaw}"))?;
            let matches = answer.id == EventId::parse(&event.draft.id());
            ensure!(matches, "`{result}` is not the result of `{}`", event.draft.json());
            Ok(answer.outcome)
        });
        let outcomes = outcomes.collect::<Result<Vec<_>>>()?;
        let mut meter = traffic.meter.lock();
        for (event, outcome) in events.iter().zip(outcomes) {
            meter.result(self.stream as usize, event.due, now, outcome);
        }
        Ok(())
    }

    /// Posts a batch until it is answered. If an attempt may have taken effect, says so once.
    async fn post(&self, lines: &Bytes, in_doubt: impl FnOnce()) -> Result<Bytes> {
        let mut in_doubt = Some(in_doubt);
        loop {
            let request = self.http.post(self.url.clone()).body(lines.clone());
            let attempt = async {
                let response = request.header(CONTENT_TYPE, "application/x-ndjson").send().await?;
                reqwest::Result::Ok((response.status(), response.bytes().await?))
            };
            let surely_refused = match attempt.await {
                Ok((StatusCode::OK, results)) => return Ok(results),
                Ok((StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE, _)) => true,
                Ok((status, _)) if status.is_server_error() => false,
                Ok((status, body)) => bail!("{status}: {}", String::from_utf8_lossy(&body)),
                Err(error) => error.is_connect(),
            };
            if let Some(in_doubt) = in_doubt.take_if(|_| !surely_refused) {
                in_doubt();
                self.recorder.as_ref().map(Recorder::in_doubt).transpose()?;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
