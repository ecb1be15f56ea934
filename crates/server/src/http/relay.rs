//! Passing a read on to a node that holds what it asks for, so that every node can answer it.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri, header};
use bytes::Bytes;
use ledgerline_config::security::{Role, SecurityConfig};
use ledgerline_config::{Config, NodeConfig};
use ledgerline_runtime::status::addressed_to;
use ledgerline_security::renewal;
use parking_lot::Mutex;

use super::error::{Error, Kind};

/// Marks a request that was passed on. Nodes differ on who holds what while the layout changes.
const RELAYED: &str = "ledgerline-relayed";
/// A node that takes this much longer than the request allows is left for the next.
const PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Relay {
    security: SecurityConfig,
    ledger: Arc<OnceLock<u64>>,
    /// Made at the first use, and again after a renewal of secrets. It is kept with their count.
    client: Mutex<Option<(u64, reqwest::Client)>>,
    /// The nodes whose last answer was none or an error. They are asked last.
    failed: Mutex<Vec<String>>,
}

impl Relay {
    pub fn new(config: &Config, ledger: Arc<OnceLock<u64>>) -> Relay {
        // A request goes on with its own token.
        let security = SecurityConfig { tokens: None, ..config.security.clone() };
        Relay { security, ledger, client: Mutex::default(), failed: Mutex::default() }
    }

    /// Asks one node after another, until one has an answer. The request may `wait` there.
    pub async fn ask(
        &self,
        nodes: &[NodeConfig],
        request @ (_, headers): (&Uri, &HeaderMap),
        wait: Duration,
    ) -> Result<(StatusCode, Bytes), Error> {
        if headers.contains_key(RELAYED) {
            return Err(Kind::Unavailable.because("the ledger is changing its layout"));
        }
        let (mut nodes, mut problems) = (Vec::from_iter(nodes), String::new());
        nodes.sort_by_cached_key(|node| self.failed.lock().contains(&node.name));
        for node in nodes {
            let answer = self.ask_one(node, request, wait).await;
            let mut failed = self.failed.lock();
            failed.retain(|name| *name != node.name);
            let problem = match answer {
                Ok((status, _))
                    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS =>
                {
                    status.to_string()
                }
                Ok(answer) => return Ok(answer),
                Err(error) => error.root_cause().to_string(),
            };
            failed.push(node.name.clone());
            problems += &format!("; {}: {problem}", node.name);
        }
        Err(Kind::Unavailable
            .because(format!("no node that holds the partition answers{problems}")))
    }

    async fn ask_one(
        &self,
        node: &NodeConfig,
        (uri, headers): (&Uri, &HeaderMap),
        wait: Duration,
    ) -> anyhow::Result<(StatusCode, Bytes)> {
        let mut passed = self.ledger.get().map(|&ledger| addressed_to(ledger)).unwrap_or_default();
        passed.extend(
            headers.get(header::AUTHORIZATION).map(|it| (header::AUTHORIZATION, it.clone())),
        );
        let path = uri.path_and_query().map_or("/", |it| it.as_str());
        let request = self.client()?.get(self.security.url(&node.http) + path).headers(passed);
        let response = request.header(RELAYED, "1").timeout(wait + PATIENCE).send().await?;
        Ok((response.status(), response.bytes().await?))
    }

    fn client(&self) -> anyhow::Result<reqwest::Client> {
        let (mut kept, renewals) = (self.client.lock(), renewal::count());
        Ok(match &mut *kept {
            Some((count, client)) if *count == renewals => client.clone(),
            stale => stale.insert((renewals, self.security.client(Role::Read)?.build()?)).1.clone(),
        })
    }
}
