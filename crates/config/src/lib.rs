//! `ledgerline.toml`: one file that describes a whole ledger, and is the same on every machine.

mod budget;
mod change_feed;
mod check;
mod file;
pub mod identity;
mod inheritance;
mod kafka;
mod order_log;
mod owned;
mod schemas;
pub mod security;
mod streams;
mod topics;
mod tuning;
mod zones;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
pub use budget::{Budget, ScaledDown};
pub use change_feed::ChangeFeedConfig;
pub use kafka::{KafkaConfig, OauthConfig, SaslConfig};
use ledgerline_api::Application;
pub use ledgerline_kafka::Mechanism;
use ledgerline_protocol::{Layout, NodeId, ShardId};
use ledgerline_security::SecretSource;
pub use order_log::{LogServerConfig, LogServers, NO_LOG_SERVERS, OrderLogConfig};
pub use owned::{LedgerSettings, SettingChange, SettingsRecord};
pub use schemas::{SchemaConfig, SchemaRegistryConfig};
use serde::{Deserialize, Serialize};
pub use streams::{StreamConfig, TopicChoice, check_topics};
pub use topics::{TopicsAccess, TopicsConfig};
pub use tuning::{LEAST_MEMORY_MIB, LONGEST_PAUSE, LONGEST_RECEIPT, Tuning, machine_memory_bytes};
pub use zones::zones_of;

use crate::security::SecurityConfig;

/// A whole ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where checkpoints go.
    pub checkpoints: CheckpointsConfig,
    /// An outside Kafka. Left out for a ledger that serves its own topics, or only takes posted events.
    pub kafka: Option<KafkaConfig>,
    /// The tables whose changes are published.
    #[serde(default, skip_serializing_if = "ChangeFeedConfig::is_default")]
    pub change_feed: ChangeFeedConfig,
    /// Each stream's own topics, under `[streams.NAME]`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub streams: BTreeMap<String, StreamConfig>,
    /// A schema registry with Confluent's API, for Avro, Protobuf and JSON in its wire format.
    pub schema_registry: Option<SchemaRegistryConfig>,
    /// The schema that a results topic or an output is written in. `NAME` is the topic's, in quotes and
    /// without any `topic_prefix`. After a change, run `layout apply`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub schemas: BTreeMap<String, SchemaConfig>,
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
    /// `s3://bucket/prefix`, `gs://bucket/prefix`, `az://container/prefix`, or a folder. Relative
    /// folders start at the configuration file.
    pub url: String,
    /// The address of a server other than the cloud's own.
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
        let usual = self.route_streams(self.change_feed.add_to(usual, application), application, 0);
        Layout { lent_epochs: self.tuning.lent_epochs.unwrap_or(usual.lent_epochs), ..usual }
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
