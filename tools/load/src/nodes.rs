//! A ledger's HTTP API, on whichever node answers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use ledgerline_config::Config;
use ledgerline_config::security::Role;
use reqwest::{Client, RequestBuilder, StatusCode};

/// A node that takes longer may be paused, so the next one is tried.
const NODE_PATIENCE: Duration = Duration::from_secs(5);
/// This is within the window of an idempotency key.
const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_WAIT: Duration = Duration::from_millis(50);

/// Takes the nodes in turn, and repeats a request until one answers it.
pub struct Nodes {
    client: Client,
    urls: Vec<String>,
    turn: AtomicUsize,
}

impl Nodes {
    /// The nodes of a configuration file. It fails unless one of them answers.
    pub async fn connect(config: &Config) -> Result<Arc<Nodes>> {
        let client = config.security.client(Role::Write)?.timeout(NODE_PATIENCE).build()?;
        let urls = Vec::from_iter(config.nodes.iter().map(|node| config.security.url(&node.http)));
        for url in &urls {
            if client.get(format!("{url}/healthz")).send().await.is_ok() {
                return Ok(Arc::new(Nodes { client, urls, turn: AtomicUsize::new(0) }));
            }
        }
        bail!("no node answers at {}; start the ledger first", urls.join(" or "))
    }

    /// Runs a batch of events once, and returns their results.
    pub async fn post(&self, stream: &str, events: Bytes) -> Result<Bytes> {
        let (key, time) = (rand::random::<u128>(), UNIX_EPOCH.elapsed()?.as_millis());
        self.ask(|url| {
            (self.client.post(format!("{url}/v1/streams/{stream}/batch")).body(events.clone()))
                .header("Idempotency-Key", format!("{key:x}"))
                .header("Idempotency-Time", time.to_string())
        })
        .await
    }

    /// The body of the answer to a `GET`.
    pub async fn get(&self, path: &str) -> Result<Bytes> {
        self.ask(|url| self.client.get(format!("{url}{path}"))).await
    }

    async fn ask(&self, request: impl Fn(&str) -> RequestBuilder) -> Result<Bytes> {
        let (began, mut turn) = (Instant::now(), self.turn.fetch_add(1, Relaxed));
        loop {
            let url = &self.urls[turn % self.urls.len()];
            let answer = async {
                let answer = request(url).send().await?;
                reqwest::Result::Ok((answer.status(), answer.bytes().await?))
            };
            let failure = match answer.await {
                Ok((StatusCode::OK, body)) => return Ok(body),
                Ok((status, body)) => {
                    let failure =
                        anyhow!("{url} answers {status}: {}", String::from_utf8_lossy(&body));
                    if !status.is_server_error() && status != StatusCode::TOO_MANY_REQUESTS {
                        return Err(failure);
                    }
                    failure
                }
                Err(error) => error.into(),
            };
            if began.elapsed() > PATIENCE {
                return Err(failure.context(format!("no node has answered within {PATIENCE:?}")));
            }
            turn += 1;
            tokio::time::sleep(RETRY_WAIT).await;
        }
    }
}
