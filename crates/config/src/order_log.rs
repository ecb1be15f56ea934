//! The `[order_log]` section and the `[[log_servers]]` that hold it.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use ledgerline_order_log::{Client, ClientConfig, Member};
use serde::{Deserialize, Serialize};

use super::Config;

const USUAL_REPLICATION: usize = 3;

/// What is wrong with a cluster's configuration that lacks them.
pub const NO_LOG_SERVERS: &str = "the configuration lists no [[log_servers]], which hold a cluster's \
    order log. Add three, as docs/order-log.md shows";

/// The shape of a cluster's order log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderLogConfig {
    /// How many lanes it has, by default 8. This is fixed when the ledger is created.
    pub lanes: Option<u16>,
    /// How many log servers hold each lane: 3 by default, or 5. A ledger with one log server is
    /// for trials only. After a change, run `order-log apply`.
    pub replication: Option<usize>,
}

/// One log server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogServerConfig {
    /// The name given to `log-server --name`.
    pub name: String,
    /// Its folder. Relative folders start at the configuration file.
    pub dir: PathBuf,
    /// The `host:port` at which nodes and other log servers reach it, with the mesh's TLS.
    pub address: String,
    /// The `host:port` of its probes, status and metrics.
    pub http: String,
}

pub(super) fn usual_lanes() -> u16 {
    8
}

impl OrderLogConfig {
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
        if self.is_cluster() { self.order_log.lanes.unwrap_or_else(usual_lanes) } else { 1 }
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
        let member = |server: &LogServerConfig| Member {
            name: server.name.clone(),
            address: server.address.clone(),
        };
        self.log_servers.iter().map(member).collect()
    }

    /// A client of the order log of the ledger with this id. It must be made inside a tokio runtime.
    pub fn log_client(&self, ledger: u64) -> anyhow::Result<Client> {
        ensure!(!self.log_servers.is_empty(), NO_LOG_SERVERS);
        let tls = self.security.mesh.as_ref().map(|files| files.connector()).transpose();
        let connector = tls.context("in [security.mesh]")?.unwrap_or_default();
        Ok(Client::new(ClientConfig { ledger, servers: self.log_members(), connector }))
    }
}
