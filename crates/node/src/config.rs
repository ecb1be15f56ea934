//! `ledgerline.toml`: one file that describes a whole ledger, and is the same on every machine.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use ledgerline_api::Application;
use ledgerline_api::erased::SLOTS;
use ledgerline_engine::{Layout, NodeId, Settings, ShardId};
use ledgerline_kafka::{Client, Login, Security};
use ledgerline_security::{SecretSource, TlsFiles};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use ledgerline_kafka::Mechanism;

use crate::security::{OR_ALLOW, SecurityConfig};

/// A whole ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where checkpoints go.
    pub store: StoreConfig,
    /// Left out for an embedded ledger.
    pub kafka: Option<KafkaConfig>,
    /// TLS and tokens for the nodes' ports.
    #[serde(default, skip_serializing_if = "SecurityConfig::is_default")]
    pub security: SecurityConfig,
    /// Numbers that most users leave alone.
    #[serde(default)]
    pub tuning: Tuning,
    /// Every node. A shard's replicas are numbered in the order in which they are listed.
    pub nodes: Vec<NodeConfig>,
}

/// The object store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// `s3://bucket/prefix`, or a folder. Relative folders start at the configuration file.
    pub url: String,
    /// The address of an S3 server other than Amazon's.
    pub endpoint: Option<String>,
    /// The bucket's region.
    pub region: Option<String>,
    /// Sends requests unsigned. Otherwise credentials come from the usual `AWS_*` variables.
    #[serde(default)]
    pub anonymous: bool,
    /// More locations, which share the large files. They are fixed when the ledger is created.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more: Vec<StoreConfig>,
}

impl StoreConfig {
    /// Reads the `[store]` section of a configuration file, and ignores any others.
    pub fn load(path: &Path) -> anyhow::Result<StoreConfig> {
        #[derive(Deserialize)]
        struct Sections {
            store: StoreConfig,
        }
        let Sections { mut store } = parse_file(path)?.1;
        store.start_at(&std::path::absolute(path)?.with_file_name(""));
        Ok(store)
    }

    /// The first location, and then the others.
    pub fn locations(&self) -> impl Iterator<Item = &StoreConfig> {
        std::iter::once(self).chain(&self.more)
    }

    fn start_at(&mut self, folder: &Path) {
        if !self.url.contains("://") {
            self.url = folder.join(&self.url).display().to_string();
        }
        self.more.iter_mut().for_each(|location| location.start_at(folder));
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
    /// How many partitions the order log has. It is fixed when the ledger is created.
    #[serde(default = "default_lanes")]
    pub lanes: u16,
    /// Makes brokers fsync the sources too, at a cost in latency.
    #[serde(default)]
    pub sync_inputs: bool,
    /// Goes on when unread input was deleted, instead of stopping. Set it for one start only.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skip_deleted_input: bool,
    /// How many records of other writers a results partition holds, by `TOPIC-PARTITION`.
    /// The error that such a record causes gives the line to add.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub foreign_records: BTreeMap<String, u64>,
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
            let password = password.read().context("cannot get the password for Kafka")?;
            anyhow::Ok(Login { mechanism, username, password })
        };
        Ok(Security { tls: self.tls.clone(), login: self.sasl.clone().map(login).transpose()? })
    }
}

fn default_replication() -> u8 {
    3
}

fn default_lanes() -> u16 {
    8
}

/// Numbers that most users leave alone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// The memory of each node. By default, half of the machine's.
    pub memory_mib: Option<u64>,
    /// The cores that each node should count on. By default, all that it may use.
    pub cores: Option<usize>,
    /// The least time between two epochs.
    pub epoch_interval_ms: Option<u64>,
    /// The most events in an epoch.
    pub epoch_events: Option<usize>,
    /// How many epochs may be begun and not yet done.
    pub epochs_in_flight: Option<u64>,
    /// Data of this size or more goes to one replica of a shard, and is only offered to the rest.
    pub offer_from_bytes: Option<usize>,
    /// A checkpoint is begun early once a node has this much to save.
    pub checkpoint_mib: Option<u64>,
    /// The time between checkpoints while events arrive.
    pub checkpoint_interval_ms: Option<u64>,
    /// An epoch gets one executor for about this many events. It is part of the layout.
    pub events_per_executor: Option<u32>,
    /// With more shards than this, data goes through relays. It is part of the layout.
    pub relay_above_shards: Option<u16>,
    /// Whether transactions that only credit a row may run apart. It is part of the layout.
    pub credits_commute: Option<bool>,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The name given to `node --name`.
    pub name: String,
    /// The shard that it holds, from 0.
    pub shard: u16,
    /// Its folder. Relative folders start at the configuration file.
    pub dir: PathBuf,
    /// The `host:port` at which peers reach it. Left out for an embedded ledger.
    pub mesh: Option<String>,
    /// The `host:port` of its HTTP API.
    pub http: String,
}

impl Config {
    /// Reads and checks a configuration file.
    pub fn load(path: &Path) -> anyhow::Result<Config> {
        let (text, mut config): (_, Config) = parse_file(path)?;
        if let Err(Mistake { field, occurrence, problem }) = config.check() {
            let line = line_of(&text, field, occurrence).map(|line| format!(", line {line}"));
            bail!("{}{}, field `{field}`: {problem}", path.display(), line.unwrap_or_default());
        }
        let folder = std::path::absolute(path)?.with_file_name("");
        for node in &mut config.nodes {
            node.dir = folder.join(&node.dir).components().collect();
        }
        config.security.start_at(&folder);
        if let Some(KafkaConfig { tls, sasl, .. }) = &mut config.kafka {
            tls.iter_mut().for_each(|files| files.start_at(&folder));
            sasl.iter_mut().for_each(|sasl| sasl.password.start_at(&folder));
        }
        config.store.start_at(&folder);
        Ok(config)
    }

    /// The ledger's shape.
    pub fn layout(&self, application: &Application) -> Layout {
        let shards = self.shards();
        let lanes = self.kafka.as_ref().map_or(1, |kafka| kafka.lanes);
        let replicas = (self.nodes.len() / usize::from(shards)) as u8;
        let usual = Layout::new(application, shards, replicas, lanes);
        let Tuning { events_per_executor, relay_above_shards, .. } = self.tuning;
        Layout {
            events_per_executor: events_per_executor.unwrap_or(usual.events_per_executor),
            relay_above_shards: relay_above_shards.unwrap_or(usual.relay_above_shards),
            credits_commute: self.tuning.credits_commute.unwrap_or(usual.credits_commute),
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

    /// The memory that one node may use.
    pub fn memory_bytes(&self) -> u64 {
        self.tuning.memory_mib.map_or_else(|| machine_memory_bytes() / 2, |mib| mib << 20)
    }

    /// The share of that memory for the store's caches. The rest holds what no checkpoint has yet.
    pub fn store_memory_bytes(&self) -> u64 {
        self.memory_bytes() / 2
    }

    /// The cores that one node should count on.
    pub fn cores(&self) -> usize {
        let available = || std::thread::available_parallelism().map_or(1, usize::from);
        self.tuning.cores.unwrap_or_else(available)
    }

    /// The engine's pacing and bounds.
    pub fn settings(&self) -> Settings {
        let mut settings = Settings {
            publishes: self.kafka.is_some(),
            unsaved_bytes: self.memory_bytes() / 3,
            ..Settings::default()
        };
        // Past this size an epoch gains nothing, and its messages and buffers get in each other's way.
        let lanes = self.kafka.as_ref().map_or(1, |kafka| usize::from(kafka.lanes));
        settings.batch_events =
            (self.tuning.epoch_events.unwrap_or(32_768) / lanes).clamp(1, 16_384);
        if self.kafka.is_none() {
            settings.epoch_interval = Duration::from_millis(2);
        }
        if let Some(interval_ms) = self.tuning.epoch_interval_ms {
            settings.epoch_interval = Duration::from_millis(interval_ms);
        }
        if let Some(interval_ms) = self.tuning.checkpoint_interval_ms {
            settings.checkpoint_interval = Duration::from_millis(interval_ms);
        }
        settings.offer_from_bytes =
            self.tuning.offer_from_bytes.unwrap_or(settings.offer_from_bytes);
        if let Some(mib) = self.tuning.checkpoint_mib {
            settings.checkpoint_bytes = mib.saturating_mul(1 << 20);
        }
        settings.epochs_in_flight =
            self.tuning.epochs_in_flight.unwrap_or(settings.epochs_in_flight);
        settings
    }

    fn shards(&self) -> u16 {
        self.nodes.iter().map(|node| node.shard.saturating_add(1)).max().unwrap_or(1)
    }

    fn check(&self) -> Result<(), Mistake> {
        self.check_nodes()?;
        let is_flat = self.store.more.iter().all(|location| location.more.is_empty());
        require(is_flat, "more", 0, || "list every location as [[store.more]]".into())?;
        let Tuning { memory_mib, cores, epochs_in_flight, .. } = self.tuning;
        require(
            memory_mib.is_none_or(|mib| (64..1 << 30).contains(&mib)),
            "memory_mib",
            0,
            || "give at least 64, in MiB".into(),
        )?;
        require(cores != Some(0), "cores", 0, || "give at least 1".into())?;
        require(
            epochs_in_flight.is_none_or(|n| (1..=16).contains(&n)),
            "epochs_in_flight",
            0,
            || "give 1 to 16".into(),
        )?;
        let Some(kafka) = &self.kafka else {
            return require(self.nodes.len() == 1, "name", 1, || {
                "an embedded ledger has one node; add a [kafka] section for a cluster".into()
            });
        };
        let reachable = !kafka.brokers.is_empty() && kafka.brokers.iter().all(|at| is_address(at));
        require(reachable, "brokers", 0, || "list at least one broker, as host:port".into())?;
        let is_plain = kafka.sasl.as_ref().is_some_and(|sasl| sasl.mechanism == Mechanism::Plain);
        let guarded = !is_plain || kafka.tls.is_some() || self.security.allow_insecure_network;
        require(guarded, "mechanism", 0, || {
            format!("PLAIN would send the password unencrypted; add [kafka.tls], {OR_ALLOW}")
        })?;
        require(kafka.replication > 0, "replication", 0, || "give at least 1".into())?;
        require((1..=1024).contains(&kafka.lanes), "lanes", 0, || "give 1 to 1024".into())
    }

    fn check_nodes(&self) -> Result<(), Mistake> {
        require(!self.nodes.is_empty(), "nodes", 0, || "list at least one node".into())?;
        let replicas_of = |shard| self.nodes.iter().filter(|node| node.shard == shard).count();
        let mut names = BTreeSet::new();
        for (index, node) in self.nodes.iter().enumerate() {
            let name = &node.name;
            require(names.insert(name), "name", index, || format!("`{name}` is listed twice"))?;
            require(node.shard < SLOTS, "shard", index, || format!("give less than {SLOTS}"))?;
            require(is_address(&node.http), "http", index, || "write it as host:port".into())?;
            let reachable = node.mesh.as_deref().map_or(self.kafka.is_none(), is_address);
            require(reachable, "mesh", index, || format!("give `{name}` one, as host:port"))?;
            let replicas = replicas_of(node.shard);
            let even = replicas == replicas_of(node.shard.saturating_sub(1));
            require(even && replicas <= 3, "shard", index, || {
                "number the shards from 0, and give each the same 1, 2 or 3 nodes".into()
            })?;
        }
        Ok(())
    }
}

/// A configuration file's text, and what it says.
fn parse_file<T: DeserializeOwned>(path: &Path) -> anyhow::Result<(String, T)> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the configuration {}", path.display()))?;
    let parsed = toml::from_str(&text)
        .map_err(|error| anyhow!("{}{}", path.display(), without_values(&text, &error)))?;
    Ok((text, parsed))
}

/// A value that parses and still makes no sense.
struct Mistake {
    field: &'static str,
    /// Which of the fields of that name it is, from 0.
    occurrence: usize,
    problem: String,
}

fn require(
    holds: bool,
    field: &'static str,
    occurrence: usize,
    problem: impl FnOnce() -> String,
) -> Result<(), Mistake> {
    if holds { Ok(()) } else { Err(Mistake { field, occurrence, problem: problem() }) }
}

/// Where and why parsing failed. The parser's own text quotes the line and the value, and either
/// could be a secret that was written in the wrong place.
fn without_values(text: &str, error: &toml::de::Error) -> String {
    let problem = match error.message().rsplit_once(", expected ") {
        Some((found, expected)) if found.starts_with("invalid") => format!("expected {expected}"),
        _ => error.message().to_owned(),
    };
    let Some(before) = error.span().and_then(|span| text.get(..span.start)) else {
        return format!(": {problem}");
    };
    let (line, start) = (1..).zip(before.split('\n')).last().unwrap_or((1, ""));
    match start.split_once('=') {
        Some((field, _)) => format!(", line {line}, field `{}`: {problem}", field.trim()),
        None => format!(", line {line}: {problem}"),
    }
}

fn line_of(text: &str, field: &str, occurrence: usize) -> Option<usize> {
    let sets_field = |line: &str| line.split_once('=').is_some_and(|(key, _)| key.trim() == field);
    (1..).zip(text.lines()).filter(|(_, line)| sets_field(line)).nth(occurrence).map(|(n, _)| n)
}

fn is_address(text: &str) -> bool {
    text.rsplit_once(':')
        .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
}

/// The machine's memory, or its container's if that is less.
pub fn machine_memory_bytes() -> u64 {
    let first_number = |path: &str| {
        let text = std::fs::read_to_string(path).ok()?;
        text.split_whitespace().find_map(|word| word.parse::<u64>().ok())
    };
    let machine = first_number("/proc/meminfo").map_or(8 << 30, |kib| kib << 10);
    machine.min(first_number("/sys/fs/cgroup/memory.max").unwrap_or(u64::MAX))
}
