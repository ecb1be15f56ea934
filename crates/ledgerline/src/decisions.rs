//! Puts an operator's decision into the order log, through whichever node is quickest.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_config::security::Role;
use ledgerline_config::{Config, NodeConfig};
use ledgerline_protocol::Decision;
use ledgerline_runtime::status::{accepted, addressed_to};

/// Longer than a node takes to say that the ledger is stalled.
const PATIENCE: Duration = Duration::from_secs(60);

/// Returns once the decision is durable. Recording it twice changes nothing.
pub(crate) async fn record(
    config: &Config,
    ledger: Option<u64>,
    decision: &Decision,
) -> Result<()> {
    let client = &config.security.client(Role::Admin)?.timeout(PATIENCE).build()?;
    let ask = async |node: &NodeConfig| {
        let url = format!("{}/v1/decisions", config.security.url(&node.http));
        let response = client.post(url).headers(addressed_to(ledger)).json(decision).send().await;
        let answer = response.map_err(Into::into).and_then(accepted);
        answer.map_err(|error| format!("\n  {} at {}: {error}", node.name, node.http))
    };
    let mut answers: FuturesUnordered<_> = config.nodes.iter().map(ask).collect();
    let mut failures = String::new();
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(_) => return Ok(()),
            Err(failure) => failures += &failure,
        }
    }
    bail!(
        "no node confirmed the decision, though it may be recorded. See `status`, and if the \
         partition is still held, run this command again{failures}"
    )
}
