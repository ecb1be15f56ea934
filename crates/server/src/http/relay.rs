//! Passing a read on to a node that holds what it asks for, so that every node can answer it.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri, header};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_config::security::{RenewedClient, Role, SecurityConfig};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_runtime::status::addressed_to;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::error::{Error, Kind};

/// Marks a request that was passed on. Nodes differ on who holds what while the layout changes.
const RELAYED: &str = "ledgerline-relayed";
/// Once a node has taken this much longer than the request allows, the next is asked too.
const PATIENCE: Duration = Duration::from_secs(2);
/// When all of them are given up.
const DEADLINE: Duration = Duration::from_secs(15);

pub(super) struct Relay {
    security: SecurityConfig,
    ledger: Arc<OnceLock<u64>>,
    client: RenewedClient,
    /// The nodes whose last answer was late or an error. They are asked last.
    failed: Mutex<BTreeSet<String>>,
}

impl Relay {
    pub fn new(config: &Config, ledger: Arc<OnceLock<u64>>) -> Relay {
        // A request goes on with its own token.
        let security = SecurityConfig { tokens: None, ..config.security.clone() };
        let client = RenewedClient::new(security.clone(), Role::Read);
        Relay { security, ledger, client, failed: Mutex::default() }
    }

    /// Asks one node after another, until one has an answer. The request may `wait` there.
    pub async fn ask(
        &self,
        nodes: &[NodeConfig],
        (uri, headers): (&Uri, &HeaderMap),
        wait: Duration,
    ) -> Result<(StatusCode, Bytes), Error> {
        if headers.contains_key(RELAYED) {
            return Err(Kind::Unavailable.because("the ledger is changing its layout"));
        }
        let (mut nodes, mut problems) = (Vec::from_iter(nodes), String::new());
        nodes.sort_by_cached_key(|node| self.failed.lock().contains(&node.name));
        let (deadline, mut nodes) = (Instant::now() + DEADLINE, nodes.into_iter());
        let whole = uri.path_and_query().filter(|_| !wait.is_zero());
        let (mut path, mut wait) =
            (whole.map_or_else(|| without_wait(uri), ToString::to_string), wait);
        let mut asked = FuturesUnordered::new();
        loop {
            let next = nodes.next();
            if let Some(node) = next {
                let path = path.clone();
                asked.push(
                    async move { (node, self.ask_one(node, (&path, headers), deadline).await) },
                );
            }
            let Ok(finished) = timeout(wait + PATIENCE, asked.next()).await else {
                self.failed.lock().extend(next.map(|slow| slow.name.clone()));
                (path, wait) = (without_wait(uri), Duration::ZERO);
                continue;
            };
            let Some((node, answer)) = finished else { break };
            let mut failed = self.failed.lock();
            failed.remove(&node.name);
            let problem = match answer {
                Ok((status, _))
                    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS =>
                {
                    status.to_string()
                }
                Ok(answer) => return Ok(answer),
                Err(error) => error.root_cause().to_string(),
            };
            failed.insert(node.name.clone());
            problems += &format!("; {}: {problem}", node.name);
        }
        Err(Kind::Unavailable
            .because(format!("no node that holds the partition answers{problems}")))
    }

    async fn ask_one(
        &self,
        node: &NodeConfig,
        (path, headers): (&str, &HeaderMap),
        deadline: Instant,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let mut passed = self.ledger.get().map(|&ledger| addressed_to(ledger)).unwrap_or_default();
        passed.extend(
            headers.get(header::AUTHORIZATION).map(|it| (header::AUTHORIZATION, it.clone())),
        );
        let request =
            self.client.current()?.get(self.security.url(&node.http) + path).headers(passed);
        let response =
            request.header(RELAYED, "1").timeout(deadline - Instant::now()).send().await?;
        Ok((response.status(), response.bytes().await?))
    }
}

/// The same request, for when its time to wait is over.
fn without_wait(uri: &Uri) -> String {
    let parameters = uri.query().unwrap_or_default().split('&');
    let others = Vec::from_iter(parameters.filter(|parameter| !parameter.starts_with("wait_ms=")));
    format!("{}?{}", uri.path(), others.join("&"))
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn holder(name: &str) -> (NodeConfig, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let http = listener.local_addr().unwrap();
        let node = serde_json::json!({ "name": name, "shard": 0, "dir": name, "http": http });
        (serde_json::from_value(node).unwrap(), listener)
    }

    #[tokio::test]
    async fn a_silent_holder_is_overtaken_by_its_sibling() {
        let ((stuck, _silent), (sibling, listener)) = (holder("a").await, holder("b").await);
        let echo = axum::Router::new().fallback(async |uri: Uri| uri.to_string());
        tokio::spawn(axum::serve(listener, echo).into_future());
        let (security, ledger, failed) = Default::default();
        let client = RenewedClient::new(SecurityConfig::default(), Role::Read);
        let relay = Relay { security, ledger, client, failed };
        let request = (&Uri::from_static("/records?wait_ms=1&offset=7"), &HeaderMap::new());
        let answer = relay.ask(&[stuck, sibling], request, Duration::from_millis(1)).await.unwrap();
        assert_eq!(answer, (StatusCode::OK, "/records?offset=7".into()));
        assert!(relay.failed.lock().contains("a"));
    }
}
