//! The whole ledger, as each of its nodes tells it.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::identity::Identity;
use ledgerline_config::security::{Role, SecurityConfig};
use ledgerline_config::{Config, LogServerConfig, LogServers, NodeConfig};
use ledgerline_support::KafkaTimes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time::timeout;
use utoipa::ToSchema;

use super::diagnosis::{cuts, findings};
use super::flow::Flow;
use super::spares::{Lost, crews, is_safe_to_restart};
use super::{
    LaneOverview, LogServerOverview, LogServerStatus, Status, ZoneOverview, accepted, addressed_to,
    credentials, order_log,
};

const PATIENCE: Duration = Duration::from_secs(3);
const STORE_PATIENCE: Duration = Duration::from_secs(1);
const NO_STORE: &str = "The checkpoint store cannot be read from here. Restart no node, as none can \
                        start without it.";

/// Every node's state at about one moment.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Overview {
    /// The id of the ledger that was asked for, if the checkpoint store could say.
    #[serde(skip)]
    pub ledger: Option<u64>,
    /// Whether every node and log server is ready.
    pub healthy: bool,
    /// Whether every shard has a node that is, and every lane in use a majority.
    pub serving: bool,
    /// Whether an event that came now would get its result.
    pub results: Flow,
    /// The newest epoch that any node has done.
    pub epoch: Option<u64>,
    /// What needs attention and what to do, with causes before their symptoms.
    pub findings: Vec<String>,
    /// The nodes that the ledger has.
    pub nodes: Vec<NodeOverview>,
    /// Its log servers.
    pub log_servers: Vec<LogServerOverview>,
    /// The lanes of a cluster's order log.
    pub lanes: Vec<LaneOverview>,
    /// The zones of its nodes and log servers, and whether it would bear the loss of each.
    pub zones: Vec<ZoneOverview>,
    /// Where the time of events that come through Kafka goes, over all nodes.
    pub kafka: KafkaTimes,
}

/// One node's answer, or its lack.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct NodeOverview {
    /// Its name in the configuration file.
    pub name: String,
    /// Its shard.
    pub shard: u16,
    /// Its zone, if it has one.
    pub zone: Option<String>,
    /// Where it was asked.
    pub http: String,
    /// Whether clients should be sent to it.
    pub ready: bool,
    /// Whether it runs, could start again, and has a sibling that would do all its work meanwhile.
    pub safe_to_restart: bool,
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
    /// The ledger's id. Until it is known, whoever answers under the right name is believed.
    ledger: Arc<OnceLock<u64>>,
    log_servers: Vec<LogServerConfig>,
    /// It knows of log servers that are newer than the file, and of a halt.
    checkpoint_store: Option<CheckpointStore>,
    /// What the file says, which counts only while no log server does.
    lanes: u16,
    replication: usize,
}

impl Surveyor {
    /// Reads the authority and the token that the nodes need.
    pub fn new(config: &Config) -> anyhow::Result<Surveyor> {
        let client = config.security.client(Role::Read)?.timeout(PATIENCE).build()?;
        let lanes = if config.log_servers.is_empty() { 0 } else { config.lanes() };
        let (security, log_servers) = (config.security.clone(), config.log_servers.clone());
        let checkpoint_store = (lanes > 0).then(|| CheckpointStore::open(&config.checkpoints));
        let (checkpoint_store, replication) =
            (checkpoint_store.and_then(Result::ok), config.log_replication());
        let ledger = Arc::default();
        Ok(Surveyor { security, client, ledger, log_servers, checkpoint_store, lanes, replication })
    }

    /// This surveyor, which takes no process of another ledger for one of this.
    pub fn of_ledger(self, ledger: Arc<OnceLock<u64>>) -> Surveyor {
        Surveyor { ledger, ..self }
    }

    /// Asks the nodes that the ledger has now, since `config` may be older or newer than that.
    pub async fn survey_ledger(config: &Config) -> anyhow::Result<Overview> {
        let surveyor = Surveyor::new(config)?;
        // Opening a folder that is missing would create it.
        let url = &config.checkpoints.url;
        let embedded =
            || Path::new(url).is_dir().then(|| CheckpointStore::open(&config.checkpoints));
        let store = surveyor.checkpoint_store.clone().or_else(|| embedded()?.ok());
        let identity =
            async { timeout(STORE_PATIENCE, store?.current_identity()).await.ok()?.ok() };
        let identity = identity.await;
        identity.as_ref().inspect(|it| _ = surveyor.ledger.set(it.ledger));
        let current = identity.filter(|_| config.is_cluster()).map(|it| it.configure(config));
        Ok(surveyor.survey(&current.as_ref().unwrap_or(config).nodes).await)
    }

    /// Takes a few seconds at most, whichever nodes are down.
    pub async fn survey(&self, nodes: &[NodeConfig]) -> Overview {
        let nodes = nodes.iter().map(async |node| NodeOverview::new(node, self.ask(node).await));
        let servers = async {
            let recorded = self.recorded_log_servers().await.unwrap_or_default();
            let current = recorded.update(&self.log_servers);
            let ask = async |it| LogServerOverview::new(it, self.ask_log_server(it).await);
            (join_all(current.iter().map(ask)).await, recorded.replication.unwrap_or(0))
        };
        let (nodes, (servers, replication), identity, halt) =
            tokio::join!(join_all(nodes), servers, self.identity(), self.halt());
        let copies = servers.iter().flat_map(|it| &it.status).flat_map(|status| &status.lanes);
        let lanes = copies.map(|copy| copy.lanes).max().unwrap_or(self.lanes);
        let lanes = (lanes, identity.as_ref().map_or(lanes, |it| it.layout.lanes.min(lanes)));
        let mut overview = Overview::of(nodes, servers, lanes, self.replication.max(replication));
        let lacks_store = self.checkpoint_store.is_some() && identity.is_none();
        let ended = identity.and_then(|it| it.check_not_ended().err()).map(|it| it.to_string());
        let barred = ended.or(halt).map(|why| format!("No node may run, as {why}."));
        if barred.is_some() {
            overview.results = Flow::Stopped("no node may run".into());
        }
        if let Some(finding) = barred.or(lacks_store.then(|| NO_STORE.into())) {
            overview.nodes.iter_mut().for_each(|node| node.safe_to_restart = false);
            overview.findings.insert(0, finding);
        }
        overview.ledger = self.ledger.get().copied();
        overview
    }

    async fn identity(&self) -> Option<Identity> {
        timeout(PATIENCE, self.checkpoint_store.as_ref()?.current_identity()).await.ok()?.ok()
    }

    /// Why the ledger is halted, if it is. No node is left to say so.
    async fn halt(&self) -> Option<String> {
        let checked = timeout(STORE_PATIENCE, self.checkpoint_store.as_ref()?.check_not_halted());
        checked.await.ok()?.err().filter(|error| !error.is_retryable()).map(|it| it.to_string())
    }

    async fn recorded_log_servers(&self) -> Option<LogServers> {
        let recorded = timeout(STORE_PATIENCE, self.checkpoint_store.as_ref()?.log_servers()).await;
        recorded.ok()?.ok()?
    }

    async fn ask(&self, node: &NodeConfig) -> anyhow::Result<Status> {
        let status: Status = self.status_at(&node.http).await?;
        ensure!(status.name == node.name, "`{}` answers there instead", status.name);
        Ok(status)
    }

    async fn ask_log_server(&self, server: &LogServerConfig) -> anyhow::Result<LogServerStatus> {
        let status: LogServerStatus = self.status_at(&server.http).await?;
        ensure!(
            status.server.name == server.name,
            "`{}` answers there instead",
            status.server.name
        );
        Ok(status)
    }

    async fn status_at<T: DeserializeOwned>(&self, address: &str) -> anyhow::Result<T> {
        let url = format!("{}/v1/status", self.security.url(address));
        let request = self.client.get(url).headers(addressed_to(self.ledger.get().copied()));
        Ok(accepted(request.send().await?)?.json().await?)
    }
}

/// Those of these addresses at which anything listens, as even a paused process does.
pub async fn listening(addresses: impl Iterator<Item = &String>) -> Vec<String> {
    let probes = addresses.map(async |address| {
        timeout(PATIENCE, TcpStream::connect(address)).await.ok()?.ok().map(|_| address.clone())
    });
    join_all(probes).await.into_iter().flatten().collect()
}

impl Overview {
    /// The overview of an embedded ledger, whose only node has this status.
    pub fn of_embedded(node: &NodeConfig, status: Status) -> Overview {
        Overview::of(vec![NodeOverview::new(node, Ok(status))], Vec::new(), (0, 0), 0)
    }

    pub(super) fn of(
        mut nodes: Vec<NodeOverview>,
        mut log_servers: Vec<LogServerOverview>,
        (lanes, in_use): (u16, u16),
        replication: usize,
    ) -> Overview {
        let epoch = nodes.iter().filter_map(NodeOverview::done).max();
        let alerts = nodes.iter().flat_map(|node| &node.status).flat_map(|it| &it.alerts);
        let mut alerts = alerts.chain(log_servers.iter().flat_map(|it| &it.alerts));
        let can_reconnect = alerts.all(|it| it.kind != credentials::EXPIRED);
        let lanes: Vec<_> = (0..lanes).map(|lane| LaneOverview::of(lane, &log_servers)).collect();
        let (used, unused) = lanes.split_at(in_use.into());
        let safe = Vec::from_iter(nodes.iter().map(|node| is_safe_to_restart(node, &nodes, used)));
        for (node, is_safe) in nodes.iter_mut().zip(safe) {
            node.safe_to_restart = is_safe
                && can_reconnect
                && node.status.iter().all(|it| credentials::can_start(&it.alerts));
            node.lag_epochs = epoch.zip(node.done()).map(|(newest, done)| newest - done);
        }
        let is_served = |shard| nodes.iter().any(|node| node.shard == shard && node.ready);
        let is_stopped = crews(&nodes, used, &Lost::default()).is_err();
        for index in 0..log_servers.len() {
            let LogServerOverview { name, status, alerts, .. } = &log_servers[index];
            let lost = Lost { log_servers: vec![name], ..Lost::default() };
            log_servers[index].safe_to_restart = status.is_some()
                && (is_stopped || crews(&nodes, used, &lost).is_ok())
                && can_reconnect
                && credentials::can_start(alerts)
                && lanes.iter().all(|lane| lane.can_spare(|it| it.name == *name, &log_servers));
        }
        let is_log_whole = log_servers.iter().all(|it| it.ready)
            && lanes.iter().all(|lane| lane.is_whole() && lane.assigned >= replication);
        Overview {
            ledger: None,
            healthy: nodes.iter().all(|node| node.ready) && is_log_whole,
            serving: nodes.iter().all(|node| is_served(node.shard))
                && used.iter().all(LaneOverview::has_majority),
            results: Flow::of(&nodes, &log_servers, used),
            epoch,
            kafka: KafkaTimes::merged(nodes.iter().flat_map(|it| &it.status).map(|it| &it.kafka)),
            findings: [
                order_log::findings(&log_servers, (used, unused), replication),
                cuts(&nodes, &log_servers),
                findings(&nodes),
            ]
            .concat(),
            zones: ZoneOverview::all(&nodes, &log_servers, used),
            nodes,
            log_servers,
            lanes,
        }
    }
}

impl NodeOverview {
    pub(super) fn new(node: &NodeConfig, answer: anyhow::Result<Status>) -> NodeOverview {
        let explain = |error: &anyhow::Error| {
            // The node's folder may be on this machine, and say why the node is down.
            let crash = crate::poison::last_crash(&node.dir);
            let crash = crash.map(|it| format!(". At its last crash, {}", it.with_payload()));
            format!("cannot ask {}: {}{}", node.http, error.root_cause(), crash.unwrap_or_default())
        };
        NodeOverview {
            name: node.name.clone(),
            // The checkpoint store may be down, and the file old.
            shard: answer
                .as_ref()
                .ok()
                .filter(|it| it.is_ready())
                .map_or(node.shard, |it| it.shard),
            zone: node.zone.clone(),
            http: node.http.clone(),
            ready: answer.as_ref().is_ok_and(Status::is_ready),
            safe_to_restart: false,
            lag_epochs: None,
            error: answer.as_ref().err().map(explain),
            status: answer.ok(),
        }
    }

    fn done(&self) -> Option<u64> {
        Some(self.status.as_ref()?.engine.as_ref()?.done.0)
    }
}
