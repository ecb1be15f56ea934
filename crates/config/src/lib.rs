//! `ledgerline.toml`: one file that describes a whole ledger, and is the same on every machine.

mod budget;
mod check;
mod file;
pub mod identity;
mod order_log;
pub mod security;
mod topics;
mod tuning;
mod zones;

use std::path::PathBuf;

use anyhow::Context;
pub use budget::{Budget, ScaledDown};
use ledgerline_api::Application;
pub use ledgerline_kafka::Mechanism;
use ledgerline_kafka::{Client, Login, Security};
use ledgerline_protocol::{Layout, NodeId, ShardId};
use ledgerline_security::{SecretSource, TlsFiles};
pub use order_log::{LogServerConfig, LogServers, NO_LOG_SERVERS, OrderLogConfig};
use serde::{Deserialize, Serialize};
pub use topics::{TopicsAccess, TopicsConfig};
pub use tuning::{LEAST_MEMORY_MIB, LONGEST_PAUSE, LONGEST_RECEIPT, Tuning, machine_memory_bytes};
pub use zones::zones_of;

use self::order_log::usual_lanes;
use crate::security::SecurityConfig;

/// A whole ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where checkpoints go.
    pub checkpoints: CheckpointsConfig,
    /// An outside Kafka. Left out for a ledger that serves its own topics, or only takes posted events.
    pub kafka: Option<KafkaConfig>,
    /// The shape of a cluster's order log.
    #[serde(default, skip_serializing_if = "OrderLogConfig::is_default")]
    pub order_log: OrderLogConfig,
    /// The topics that the nodes serve themselves, if they have `kafka` addresses.
    #[serde(default, skip_serializing_if = "TopicsConfig::is_default")]
    pub topics: TopicsConfig,
    /// TLS and tokens for the nodes' ports.
    #[serde(default, skip_serializing_if = "SecurityConfig::is_default")]
    pub security: SecurityConfig,
    /// Numbers that most users leave alone.
    #[serde(default)]
    pub tuning: Tuning,
    /// The servers that hold the order log. An embedded ledger has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_servers: Vec<LogServerConfig>,
    /// Every node. A shard's replicas are numbered by their zones, or else in the order of this list.
    pub nodes: Vec<NodeConfig>,
}

/// The checkpoint store: a folder, or a place in an object store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CheckpointsConfig {
    /// `s3://bucket/prefix`, or a folder. Relative folders start at the configuration file.
    pub url: String,
    /// The address of an S3 server other than Amazon's.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: Option<String>,
    /// Sends requests unsigned. Otherwise credentials come from `credentials`, or else from the usual
    /// `AWS_*` variables.
    #[serde(default)]
    pub anonymous: bool,
    /// A key for the store, which may be renewed without a restart.
    pub credentials: Option<StoreCredentials>,
    /// More locations, which share the large files. They are fixed when the ledger is created.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<CheckpointsConfig>,
}

/// An access key of an S3 store.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreCredentials {
    /// Where the key's id is.
    pub access_key_id: SecretSource,
    /// Where its secret is.
    pub secret_access_key: SecretSource,
    /// Where its token is, if it is temporary.
    pub session_token: Option<SecretSource>,
}

impl CheckpointsConfig {
    /// The first location, and then the others.
    pub fn locations(&self) -> impl Iterator<Item = &CheckpointsConfig> {
        std::iter::once(self).chain(&self.more)
    }
}

/// The Kafka cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KafkaConfig {
    /// Some of the brokers, as `host:port`.
    pub brokers: Vec<String>,
    /// Put before the name of every topic, so that ledgers can share a cluster.
    #[serde(default)]
    pub topic_prefix: String,
    /// How many brokers hold each partition. Less than 3 is for trials only.
    #[serde(default = "default_replication")]
    pub replication: u8,
    /// A copy of `lanes` under `[order_log]`, for code that is given only this section.
    #[serde(skip, default = "usual_lanes")]
    pub lanes: u16,
    /// Leaves the placement of new topics to Kafka. Otherwise each lane's sources and results go on
    /// one of several disjoint groups of brokers, so that a slow broker delays only its own group.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub let_kafka_place_partitions: bool,
    /// Allows sources that brokers do not fsync. They are faster, but a power cut on all of a
    /// partition's brokers can lose events that Kafka acknowledged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_on_power_cut: bool,
    /// Allows sources with a finite `retention.ms` or `retention.bytes`. Kafka can then delete
    /// events that the ledger has not read, and at once if their timestamps are old.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_by_retention: bool,
    /// Reads producers' transactions though a broker runs Kafka 4.3 or newer, or may. Such a broker
    /// can skip a transaction's marker, so that committed events are lost and aborted ones run.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_event_loss_by_skipped_markers: bool,
    /// How long an event stays in its source after the ledger has ordered it, by default 604800,
    /// which is a week. The ledger trims only the sources that it created.
    pub trim_sources_after_seconds: Option<u64>,
    /// The least time between two fetches of sources from one broker, by default 5. A shorter one
    /// trades the brokers' CPU for latency.
    pub fetch_interval_ms: Option<u64>,
    /// Encrypts every connection. A `certificate` and `key` are for brokers that ask for one.
    pub tls: Option<TlsFiles>,
    /// Logs in on every connection.
    pub sasl: Option<SaslConfig>,
}

/// A user of the Kafka cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SaslConfig {
    /// `PLAIN`, `SCRAM-SHA-256` or `SCRAM-SHA-512`.
    pub mechanism: Mechanism,
    /// The user's name.
    pub username: String,
    /// Where the user's password is.
    pub password: SecretSource,
}

impl KafkaConfig {
    /// A client of the cluster. It must be made inside a tokio runtime.
    pub fn client(&self) -> anyhow::Result<Client> {
        Client::secured(&self.brokers, &self.security()?)
    }

    /// What the brokers ask of a client, with the password read.
    pub fn security(&self) -> anyhow::Result<Security> {
        let login = |SaslConfig { mechanism, username, password }| {
            let password = password.renewed().context("cannot get the password for Kafka")?;
            anyhow::Ok(Login { mechanism, username, password })
        };
        Ok(Security { tls: self.tls.clone(), login: self.sasl.clone().map(login).transpose()? })
    }
}

fn default_replication() -> u8 {
    3
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The name given to `node --name`.
    pub name: String,
    /// The shard that it holds, from 0.
    pub shard: u16,
    /// The group of machines that it may fail with. No zone may hold all of a shard's replicas.
    /// After a change, run `zones apply`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its folder. Relative folders start at the configuration file.
    pub dir: PathBuf,
    /// The `host:port` at which peers reach it. Left out for an embedded ledger.
    pub mesh: Option<String>,
    /// The `host:port` of its HTTP API.
    pub http: String,
    /// The `host:port` at which Kafka clients reach it, if the ledger serves its own topics. Give it
    /// to every node or to none, and leave out `[kafka]`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kafka: Option<String>,
}

impl Config {
    /// The ledger's shape.
    pub fn layout(&self, application: &Application) -> Layout {
        let shards = self.shards();
        let replicas = (self.nodes.len() / usize::from(shards)) as u8;
        let usual = Layout::new(application, shards, replicas, self.lanes());
        let Tuning { events_per_executor, relay_above_shards, .. } = self.tuning;
        Layout {
            events_per_executor: events_per_executor.unwrap_or(usual.events_per_executor),
            relay_above_shards: relay_above_shards.unwrap_or(usual.relay_above_shards),
            ..usual
        }
    }

    /// Every node with its id.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &NodeConfig)> {
        let mut listed = vec![0u8; usize::from(self.shards())];
        self.nodes.iter().map(move |node| {
            let replica = listed[usize::from(node.shard)];
            listed[usize::from(node.shard)] += 1;
            (NodeId { shard: ShardId(node.shard), replica }, node)
        })
    }

    /// Finds a node by its name.
    pub fn member(&self, name: &str) -> anyhow::Result<(NodeId, &NodeConfig)> {
        self.members().find(|(_, node)| node.name == name).with_context(|| {
            let names: Vec<_> = self.nodes.iter().map(|node| node.name.as_str()).collect();
            format!("the configuration has no node `{name}`; it has {}", names.join(", "))
        })
    }

    fn shards(&self) -> u16 {
        self.nodes.iter().map(|node| node.shard.saturating_add(1)).max().unwrap_or(1)
    }
}
