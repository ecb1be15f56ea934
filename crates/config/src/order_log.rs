//! The `[order_log]` section and the `[[log_servers]]` that hold it.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ledgerline_order_log::{Client, ClientConfig, Member};
use serde::{Deserialize, Serialize};

use super::{Config, zones_of};

const USUAL_REPLICATION: usize = 3;

/// What is wrong with a cluster's configuration that lacks them.
pub const NO_LOG_SERVERS: &str = "the configuration lists no [[log_servers]], which hold a cluster's \
    order log. Add three, as docs/how-to/deploy-cluster.md shows";

/// The shape of a cluster's order log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderLogConfig {
    /// How many lanes it has. By default there is one for each shard, but at least 8 and at most 64.
    /// After a change, run `layout apply`.
    pub lanes: Option<u16>,
    /// How many log servers hold each lane: 3 by default, or 5. A ledger with one log server is
    /// for trials only. After a change, run `order-log apply`.
    pub replication: Option<usize>,
    /// A folder in tmpfs that outlives a log server's process, `/dev/shm` by default. Each server notes
    /// there what it has acknowledged, so that it counts at once after a crash.
    pub tmpfs: Option<PathBuf>,
}

/// One log server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogServerConfig {
    /// The name given to `log-server --name`.
    pub name: String,
    /// The group of machines that it may fail with. No zone gets the majority of a lane's copies.
    /// After a change, run `zones apply`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its folder. Relative folders start at the configuration file.
    pub dir: PathBuf,
    /// The `host:port` at which nodes and other log servers reach it, with the mesh's TLS.
    pub address: String,
    /// The `host:port` of its probes, status and metrics.
    pub http: String,
}

impl LogServerConfig {
    /// The server, as its groups know it.
    pub fn member(&self) -> Member {
        Member { name: self.name.clone(), address: self.address.clone() }
    }
}

/// The log servers that a ledger has now. The checkpoint store keeps this, because a process may
/// have read its configuration file long ago, or may start with an old one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogServers {
    /// Those that the lanes were created on, or that `order-log apply` last listed.
    pub current: Vec<LogServerConfig>,
    /// Those that have been removed or moved since.
    former: Vec<Member>,
    /// How many servers hold each lane. Earlier releases did not record it.
    pub replication: Option<usize>,
    /// The names that an `order-log apply` has listed, from its start until it has succeeded.
    pub moving_to: Option<Vec<String>>,
    /// How often this record has been replaced.
    #[serde(default)]
    pub revision: u64,
}

impl LogServers {
    /// Those of an order log that is created from this file.
    pub fn listed_in(file: &Config) -> LogServers {
        let replication = Some(file.log_replication());
        LogServers { current: file.log_servers.clone(), replication, ..LogServers::default() }
    }

    /// Makes these the current servers.
    pub fn replace(&mut self, servers: Vec<LogServerConfig>) {
        let before = std::mem::replace(&mut self.current, servers);
        self.former.extend(before.iter().map(LogServerConfig::member));
        self.former.retain(|former| self.current.iter().all(|server| server.member() != *former));
    }

    /// Whether a server of this name has been removed or moved.
    pub fn has_had(&self, name: &str) -> bool {
        self.former.iter().any(|server| server.name == name)
    }

    /// The listed servers, and the current ones that have other names.
    pub fn added_to(&self, listed: &[LogServerConfig]) -> Vec<LogServerConfig> {
        let unlisted = self.current.iter().filter(|it| listed.iter().all(|l| l.name != it.name));
        listed.iter().chain(unlisted).cloned().collect()
    }

    /// The listed servers, where one without a zone keeps the zone that it has. So a file from before
    /// the zones cannot undo them.
    pub fn with_zones(&self, listed: &[LogServerConfig]) -> Vec<LogServerConfig> {
        let zone = |it: &LogServerConfig| it.zone.clone().or_else(|| self.zone_of(&it.name));
        listed.iter().map(|it| LogServerConfig { zone: zone(it), ..it.clone() }).collect()
    }

    fn zone_of(&self, name: &str) -> Option<String> {
        self.current.iter().find(|server| server.name == name)?.zone.clone()
    }

    /// Brings a file's list up to date. An address that the ledger never had stays, since the file
    /// may be newer than the ledger, or may name a proxy.
    pub fn update(&self, listed: &[LogServerConfig]) -> Vec<LogServerConfig> {
        let kept = listed.iter().filter(|server| !self.former.contains(&server.member()));
        let zone = |it: &LogServerConfig| self.zone_of(&it.name).or_else(|| it.zone.clone());
        let kept = kept.map(|it| LogServerConfig { zone: zone(it), ..it.clone() });
        self.added_to(&kept.collect::<Vec<_>>())
    }
}

/// Every lane costs its log servers an append and an fsync in every epoch.
const MOST_USUAL_LANES: u16 = 64;

pub(super) fn usual_lanes() -> u16 {
    8
}

impl OrderLogConfig {
    /// Where log servers keep their notes.
    pub fn tmpfs(&self) -> &Path {
        self.tmpfs.as_deref().unwrap_or(Path::new("/dev/shm"))
    }

    pub(super) fn is_default(&self) -> bool {
        *self == OrderLogConfig::default()
    }
}

impl Config {
    /// Whether it describes a cluster, and not an embedded ledger.
    pub fn is_cluster(&self) -> bool {
        self.kafka.is_some() || !self.log_servers.is_empty()
    }

    /// How many lanes the order log has.
    pub fn lanes(&self) -> u16 {
        let usual = self.shards().clamp(usual_lanes(), MOST_USUAL_LANES);
        if self.is_cluster() { self.order_log.lanes.unwrap_or(usual) } else { 1 }
    }

    /// How many log servers hold each lane.
    pub fn log_replication(&self) -> usize {
        let usual = if self.log_servers.len() == 1 { 1 } else { USUAL_REPLICATION };
        self.order_log.replication.unwrap_or(usual)
    }

    /// Finds a log server by its name.
    pub fn log_server(&self, name: &str) -> anyhow::Result<&LogServerConfig> {
        self.log_servers.iter().find(|server| server.name == name).with_context(|| {
            let names: Vec<_> = self.log_servers.iter().map(|it| it.name.as_str()).collect();
            let names = if names.is_empty() { "none".into() } else { names.join(", ") };
            format!("the configuration has no log server `{name}`; it has {names}")
        })
    }

    /// The log servers, as their groups know them.
    pub fn log_members(&self) -> Vec<Member> {
        self.log_servers.iter().map(LogServerConfig::member).collect()
    }

    /// A client of the order log of the ledger with this id. It must be made inside a tokio runtime.
    pub fn log_client(&self, ledger: u64) -> anyhow::Result<Client> {
        ensure!(!self.log_servers.is_empty(), NO_LOG_SERVERS);
        let tls = self.security.mesh.as_ref().map(|files| files.mutual_connector()).transpose();
        let connector = tls.context("in [security.mesh]")?.unwrap_or_default();
        let client = Client::new(ClientConfig { ledger, servers: self.log_members(), connector });
        Ok(client.in_zones(zones_of(&self.log_servers)))
    }
}
