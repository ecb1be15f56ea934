//! `status`: the progress, lag and health of every node, as each of them tells it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use ledgerline_node::config::{Config, NodeConfig};
use ledgerline_node::security::Role;
use ledgerline_node::status::Preparation;
use serde::Serialize;

const PATIENCE: Duration = Duration::from_secs(3);
const HEADINGS: [&str; 9] =
    ["NODE", "SHARD", "PHASE", "EPOCH", "LAG", "CHECKPOINT", "QUEUED", "EVENTS", "UP"];

/// Which ledger to describe, and how.
#[derive(Debug, clap::Args)]
pub struct Status {
    /// The ledger's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Prints everything that the nodes report, as JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Overview {
    /// Whether every node is ready.
    healthy: bool,
    /// Whether every shard has a node that is.
    serving: bool,
    /// The newest epoch that any node has done.
    epoch: Option<u64>,
    nodes: Vec<NodeOverview>,
}

#[derive(Serialize)]
struct NodeOverview {
    name: String,
    shard: u16,
    http: String,
    ready: bool,
    /// How many epochs it is behind the node that is furthest.
    lag_epochs: Option<u64>,
    /// Why it could not be asked.
    error: Option<String>,
    status: Option<ledgerline_node::status::Status>,
}

impl Status {
    /// Fails only if no node answers, so that a script can read about a ledger that is in trouble.
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let overview = Overview::gather(&Config::load(&self.config)?).await?;
        if self.json {
            println!("{}", serde_json::to_string_pretty(&overview)?);
        } else {
            print!("{}", overview.describe());
        }
        let answered = overview.nodes.iter().any(|node| node.status.is_some());
        ensure!(answered, "no node of {} answers; is the ledger running?", self.config.display());
        Ok(())
    }
}

impl Overview {
    async fn gather(config: &Config) -> anyhow::Result<Overview> {
        let client = config.security.client(Role::Read)?.timeout(PATIENCE).build()?;
        let mut nodes =
            join_all(config.nodes.iter().map(|it| NodeOverview::ask(&client, config, it))).await;
        let epoch = nodes.iter().filter_map(NodeOverview::done).max();
        for node in &mut nodes {
            node.lag_epochs = epoch.zip(node.done()).map(|(newest, done)| newest - done);
        }
        let is_served = |shard| nodes.iter().any(|node| node.shard == shard && node.ready);
        Ok(Overview {
            healthy: nodes.iter().all(|node| node.ready),
            serving: nodes.iter().all(|node| is_served(node.shard)),
            epoch,
            nodes,
        })
    }

    fn describe(&self) -> String {
        let headings = HEADINGS.map(String::from);
        let rows: Vec<_> =
            [headings].into_iter().chain(self.nodes.iter().map(NodeOverview::row)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let widths: [usize; HEADINGS.len()] = std::array::from_fn(width);
        let mut text = String::new();
        for row in &rows {
            let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
            text += cells.collect::<String>().trim_end();
            text += "\n";
        }
        for node in &self.nodes {
            text.extend(
                node.remarks(self.healthy).iter().map(|it| format!("{}: {it}\n", node.name)),
            );
        }
        text + match (self.healthy, self.serving) {
            (true, _) => "Every node is ready.\n",
            (false, true) => "Every shard has a ready node, but some nodes are not ready.\n",
            (false, false) => "Some shard has no ready node.\n",
        }
    }
}

impl NodeOverview {
    async fn ask(client: &reqwest::Client, config: &Config, node: &NodeConfig) -> NodeOverview {
        let request = client.get(format!("{}/v1/status", config.security.url(&node.http)));
        let answer = async {
            let status: ledgerline_node::status::Status =
                request.send().await?.error_for_status()?.json().await?;
            ensure!(status.name == node.name, "`{}` answers there instead", status.name);
            Ok(status)
        };
        let (status, error) = match answer.await {
            Ok(status) => (Some(status), None),
            Err(error) => (None, Some(format!("cannot ask {}: {}", node.http, error.root_cause()))),
        };
        NodeOverview {
            name: node.name.clone(),
            shard: node.shard,
            http: node.http.clone(),
            ready: status.as_ref().is_some_and(|status| status.is_ready()),
            lag_epochs: None,
            error,
            status,
        }
    }

    fn done(&self) -> Option<u64> {
        Some(self.status.as_ref()?.engine.as_ref()?.done.0)
    }

    fn row(&self) -> [String; HEADINGS.len()] {
        let status = self.status.as_ref();
        let engine = status.and_then(|status| status.engine.as_ref());
        let number = |number: Option<u64>| number.map_or("-".into(), |number| number.to_string());
        [
            self.name.clone(),
            self.shard.to_string(),
            status.map_or("unreachable".into(), |status| status.phase.to_string()),
            number(self.done()),
            number(self.lag_epochs),
            number(engine.map(|engine| engine.complete.0)),
            number(engine.map(|engine| engine.queued_events)),
            number(status.map(|status| status.events)),
            status.map_or("-".into(), |status| format!("{} s", status.uptime_ms / 1000)),
        ]
    }

    /// In a healthy ledger some epoch always waits for something, which is not worth a line.
    fn remarks(&self, ledger_is_healthy: bool) -> Vec<String> {
        let mut remarks: Vec<String> = self.error.iter().cloned().collect();
        let Some(status) = &self.status else { return remarks };
        remarks.extend(status.problems.iter().cloned());
        if let Some(Preparation { stage, .. }) = &status.preparation {
            remarks.push(format!("a change of the layout or version is proposed: {stage}"));
        }
        if let Some(engine) = &status.engine {
            if engine.holding {
                remarks.push("holds new events back, for a checkpoint or for results".into());
            }
            if !ledger_is_healthy && !engine.waiting_for.is_empty() {
                remarks.push(format!("waits for {}", engine.waiting_for.join(", ")));
            }
        }
        if let Some(mesh) = &status.mesh
            && let Some((peer, reason)) = mesh.unreachable.first()
        {
            let count = mesh.unreachable.len();
            remarks.push(format!("cannot reach {count} of its peers, first {peer}: {reason}"));
        }
        remarks
    }
}
