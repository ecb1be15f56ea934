//! The whole ledger, as each of its nodes tells it.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use serde::Serialize;
use utoipa::ToSchema;

use super::Status;
use super::diagnosis::findings;
use crate::config::{Config, NodeConfig};
use crate::security::{Role, SecurityConfig};

const PATIENCE: Duration = Duration::from_secs(3);

/// Every node's state at about one moment.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Overview {
    /// Whether every node is ready.
    pub healthy: bool,
    /// Whether every shard has a node that is.
    pub serving: bool,
    /// The newest epoch that any node has done.
    pub epoch: Option<u64>,
    /// What needs attention and what to do, with causes before their symptoms.
    pub findings: Vec<String>,
    /// The nodes, in the order of the configuration.
    pub nodes: Vec<NodeOverview>,
}

/// One node's answer, or its lack.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct NodeOverview {
    /// Its name in the configuration.
    pub name: String,
    /// Its shard there.
    pub shard: u16,
    /// Where it was asked.
    pub http: String,
    /// Whether clients should be sent to it.
    pub ready: bool,
    /// How many epochs it is behind the node that is furthest.
    pub lag_epochs: Option<u64>,
    /// Why it could not be asked.
    pub error: Option<String>,
    /// What it said.
    pub status: Option<Status>,
}

/// Asks nodes for their status.
pub struct Surveyor {
    security: SecurityConfig,
    client: reqwest::Client,
}

impl Surveyor {
    /// Reads the authority and the token that the nodes need.
    pub fn new(config: &Config) -> anyhow::Result<Surveyor> {
        let client = config.security.client(Role::Read)?.timeout(PATIENCE).build()?;
        Ok(Surveyor { security: config.security.clone(), client })
    }

    /// Takes a few seconds at most, whichever nodes are down.
    pub async fn survey(&self, nodes: &[NodeConfig]) -> Overview {
        let answers = join_all(nodes.iter().map(|node| self.ask(node))).await;
        let nodes = nodes.iter().zip(answers);
        Overview::of(nodes.map(|(node, answer)| NodeOverview::new(node, answer)).collect())
    }

    async fn ask(&self, node: &NodeConfig) -> anyhow::Result<Status> {
        let url = format!("{}/v1/status", self.security.url(&node.http));
        let status: Status = self.client.get(url).send().await?.error_for_status()?.json().await?;
        ensure!(status.name == node.name, "`{}` answers there instead", status.name);
        Ok(status)
    }
}

impl Overview {
    pub(crate) fn of_embedded(node: &NodeConfig, status: Status) -> Overview {
        Overview::of(vec![NodeOverview::new(node, Ok(status))])
    }

    fn of(mut nodes: Vec<NodeOverview>) -> Overview {
        let epoch = nodes.iter().filter_map(NodeOverview::done).max();
        for node in &mut nodes {
            node.lag_epochs = epoch.zip(node.done()).map(|(newest, done)| newest - done);
        }
        let is_served = |shard| nodes.iter().any(|node| node.shard == shard && node.ready);
        Overview {
            healthy: nodes.iter().all(|node| node.ready),
            serving: nodes.iter().all(|node| is_served(node.shard)),
            epoch,
            findings: findings(&nodes),
            nodes,
        }
    }
}

impl NodeOverview {
    fn new(node: &NodeConfig, answer: anyhow::Result<Status>) -> NodeOverview {
        let explain = |error: &anyhow::Error| {
            // The node's folder may be on this machine, and say why the node is down.
            let crash = crate::poison::read_notes(&node.dir).pop();
            let crash = crash.map(|it| format!(". At its last crash, {}", it.with_payload()));
            format!("cannot ask {}: {}{}", node.http, error.root_cause(), crash.unwrap_or_default())
        };
        NodeOverview {
            name: node.name.clone(),
            shard: node.shard,
            http: node.http.clone(),
            ready: answer.as_ref().is_ok_and(Status::is_ready),
            lag_epochs: None,
            error: answer.as_ref().err().map(explain),
            status: answer.ok(),
        }
    }

    fn done(&self) -> Option<u64> {
        Some(self.status.as_ref()?.engine.as_ref()?.done.0)
    }
}
