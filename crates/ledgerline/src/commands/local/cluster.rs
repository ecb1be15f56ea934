//! A local cluster's folder, and the processes that belong to it.
//!
//! Everything follows from the folder's path and its [`Shape`]. `cluster.json` is written for
//! other programs, and is read back only to learn whether the folder has moved.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use ledgerline_config::security::SecurityConfig;
use ledgerline_config::{
    CheckpointsConfig, Config, KafkaConfig, LEAST_MEMORY_MIB, Mechanism, OrderLogConfig,
    SaslConfig, Tuning, machine_memory_bytes,
};
use ledgerline_local::{
    BUCKET, KAFKA_USER, Lifetime, MANY_CORES, Server, Servers, Service, Size, bring_up, cores,
    find, shut_down,
};
use ledgerline_security::TestFiles;
use serde_json::{Value, json};

use super::log_server::LogServer;
use super::node::{Node, loopback};
use super::order_log;
use super::shape::Shape;
use super::write_back::WriteBackProcess;

const SHAPE_FILE: &str = "local.json";
const CONFIG_FILE: &str = "ledgerline.toml";
const LISTING_FILE: &str = "cluster.json";
const CHECKPOINTS_FOLDER: &str = "checkpoints";
const SECRETS_FOLDER: &str = "secrets";

/// What a broker takes, with its share of the controllers and the S3 server.
const MEMORY_PER_BROKER_MIB: u64 = 2048;
const LEAST_IO_THREADS: usize = 4;
/// Over loopback, and with cores to spare for the brokers, epochs can be more frequent.
const SHORT_EPOCH_INTERVAL_MS: u64 = 7;
/// Without brokers, which pay for each epoch's results, they can be more frequent still.
const SHORTEST_EPOCH_INTERVAL_MS: u64 = 3;
const SHORT_FETCH_INTERVAL_MS: u64 = 2;
/// A broker flushes all its partitions in one burst, so here that is left to the write-back process.
const SELDOM_FLUSH: &str = "log.flush.interval.ms=600000";

/// Brokers check their logs after a crash, and a node may have to fetch and replay a whole shard.
pub const START_PATIENCE: Duration = Duration::from_secs(600);
/// A broker that is killed instead has to check its logs at the next start.
pub const STOP_PATIENCE: Duration = Duration::from_secs(20);

pub struct Cluster {
    pub dir: PathBuf,
    pub shape: Shape,
    pub servers: Servers,
    write_back: WriteBackProcess,
    pub log_servers: Vec<LogServer>,
    pub nodes: Vec<Node>,
}

impl Cluster {
    /// Lays out a cluster under the canonical path `dir`, without touching it.
    pub fn new(dir: &Path, shape: Shape) -> Cluster {
        let secured = shape.secure.then(|| TestFiles::at(dir.join(SECRETS_FOLDER)));
        let mut servers = Servers::new(dir, shape.brokers, shape.port_base, Size::Full);
        secured.iter().for_each(|files| servers.secure(files));
        servers.brokers.iter_mut().for_each(|broker| broker.settings.push(SELDOM_FLUSH.into()));
        // A server that has lost its folder must run what the others do.
        let version =
            servers.brokers.iter().chain(&servers.controllers).find_map(Server::version_needed);
        servers
            .brokers
            .iter_mut()
            .chain(&mut servers.controllers)
            .for_each(|it| it.version = version);
        let io_threads =
            (cores() / shape.nodes().count().max(1)).max(LEAST_IO_THREADS).min(cores());
        let nodes = shape.nodes().zip(0..).map(|((shard, name, [http, mesh]), index)| Node {
            kafka: shape.kafka_ports.get(&name).copied().map(loopback),
            zone: shape.zone(shard + index % shape.replicas),
            dir: dir.join(&name),
            name,
            shard,
            config_file: dir.join(CONFIG_FILE),
            http: loopback(http),
            mesh: loopback(mesh),
            secured: secured.clone(),
            probe: "/readyz",
            io_threads,
        });
        let log_servers =
            shape.log_servers().zip(0..).map(|((name, [http, address]), at)| LogServer {
                zone: shape.zone(at),
                dir: dir.join(&name),
                name,
                config_file: dir.join(CONFIG_FILE),
                http: loopback(http),
                address: loopback(address),
                secured: secured.clone(),
            });
        let (nodes, log_servers) = (nodes.collect(), log_servers.collect());
        let write_back = WriteBackProcess::of(dir);
        Cluster { dir: dir.to_owned(), servers, write_back, log_servers, nodes, shape }
    }

    /// The cluster in `dir`, if there is one.
    pub fn open(dir: &Path) -> Result<Option<Cluster>> {
        let path = dir.join(SHAPE_FILE);
        let shape = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => {
                read.map_err(anyhow::Error::from).and_then(|it| Ok(serde_json::from_slice(&it)?))
            }
        };
        Ok(Some(Cluster::new(
            dir,
            shape.with_context(|| format!("can't read {}", path.display()))?,
        )))
    }

    /// The same cluster at the path where it was last started, if its folder has moved since.
    /// Processes are known by that path. A copy's original is still there, and is left alone.
    pub fn before_its_move(&self) -> Result<Option<Cluster>> {
        let path = self.dir.join(LISTING_FILE);
        let listing = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.with_context(|| format!("can't read {}", path.display()))?,
        };
        let listing: Value = serde_json::from_slice(&listing).unwrap_or_default();
        let former = listing["processes"][0]["dir"].as_str().and_then(|it| Path::new(it).parent());
        let Some(former) = former.filter(|&it| it != self.dir) else { return Ok(None) };
        let is_link_to_here = former.canonicalize().is_ok_and(|it| it == self.dir);
        let has_moved = is_link_to_here || former.join(SHAPE_FILE).try_exists().is_ok_and(|it| !it);
        Ok(has_moved.then(|| Cluster::new(former, self.shape.clone())))
    }

    pub fn config_file(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    /// The folder with the certificates and tokens, if the cluster is secured.
    pub fn secrets_dir(&self) -> Option<PathBuf> {
        self.shape.secure.then(|| self.dir.join(SECRETS_FOLDER))
    }

    /// Where Kafka clients connect, as `host:port,host:port`. Empty if there are no topics.
    pub fn bootstrap(&self) -> String {
        let nodes = self.nodes.iter().filter_map(|node| Some(node.kafka?.to_string()));
        Vec::from_iter(self.servers.brokers.iter().map(Server::address).chain(nodes)).join(",")
    }

    /// The folder that holds the checkpoint store's files.
    pub fn objects_dir(&self) -> PathBuf {
        self.s3().map_or_else(|| self.dir.join(CHECKPOINTS_FOLDER), Server::data_dir)
    }

    fn s3(&self) -> Option<&Server> {
        (!self.shape.no_s3).then_some(&self.servers.s3)
    }

    fn java_servers(&self) -> Vec<Server> {
        let kafka = self.servers.brokers.iter().chain(&self.servers.controllers);
        kafka.chain(self.s3()).cloned().collect()
    }

    /// Everything that the cluster puts in its folder. The shape is last, to be deleted last.
    fn paths(&self) -> Vec<PathBuf> {
        let nodes = self.nodes.iter().map(|node| node.dir.clone());
        let servers = self.servers.all().into_iter().map(|server| server.dir);
        let servers = servers.chain(self.log_servers.iter().map(|server| server.dir.clone()));
        let servers = servers.chain([self.write_back.dir().to_owned(), self.objects_dir()]);
        let files = [CONFIG_FILE, LISTING_FILE, SHAPE_FILE].map(|file| self.dir.join(file));
        nodes.chain(servers).chain(self.secrets_dir()).chain(files).collect()
    }

    /// Refuses to share a name with anything already there, as [`Self::remove`] would delete it.
    pub fn check_vacant(&self) -> Result<()> {
        match self.paths().into_iter().find(|path| path.exists()) {
            Some(path) => bail!("{} is in the way; move it, or name another --dir", path.display()),
            None => Ok(()),
        }
    }

    pub fn start_servers(&self) -> Result<()> {
        bring_up(&self.java_servers(), Lifetime::Detached, START_PATIENCE)?;
        bring_up(&self.log_servers, Lifetime::Detached, START_PATIENCE)?;
        bring_up(std::slice::from_ref(&self.write_back), Lifetime::Detached, START_PATIENCE)
    }

    pub fn start_nodes(&self) -> Result<()> {
        // A shard that is down gets this build, and the ledger goes on only if the others have it too.
        let is_down = |shard| self.nodes.iter().all(|it| it.shard != shard || find(it).is_none());
        if self.nodes.iter().any(|it| is_down(it.shard)) {
            let outdated = self.nodes.iter().filter(|it| it.runs_another_file());
            shut_down(&Vec::from_iter(outdated.cloned()), Duration::ZERO);
        }
        bring_up(&self.nodes, Lifetime::Detached, START_PATIENCE)?;
        order_log::await_every_server(self)
    }

    /// Brokers go before the controllers, which they need in order to stop cleanly.
    pub fn stop(&self, patience: Duration) {
        shut_down(&self.nodes, patience);
        if let Some(next) = self.shape.next.clone() {
            shut_down(&Cluster::new(&self.dir, *next).nodes, patience);
        }
        shut_down(&self.log_servers, patience);
        shut_down(&self.servers.brokers, patience);
        shut_down(&self.servers.all(), patience);
        shut_down(std::slice::from_ref(&self.write_back), Duration::ZERO);
    }

    /// Kills every process, and deletes everything that the cluster made.
    pub fn remove(&self) -> Result<()> {
        self.stop(Duration::ZERO);
        for path in self.paths().into_iter().filter(|path| path.exists()) {
            let removed =
                if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("can't delete {}", path.display()))?;
        }
        Ok(())
    }

    pub fn write_shape(&self) -> Result<()> {
        self.write(SHAPE_FILE, &serde_json::to_string_pretty(&self.shape)?)
    }

    /// Nodes get half of the memory that the servers leave. The rest is for the page cache.
    pub fn write_config(&self, mut tuning: Tuning) -> Result<()> {
        let servers_mib = u64::from(self.shape.brokers) * MEMORY_PER_BROKER_MIB;
        let nodes_mib = (machine_memory_bytes() >> 20).saturating_sub(servers_mib) / 2;
        let memory_mib = nodes_mib / self.nodes.len() as u64;
        tuning.memory_mib.get_or_insert(memory_mib.max(LEAST_MEMORY_MIB));
        let cores = cores();
        tuning.cores.get_or_insert((cores / self.nodes.len()).max(2));
        let has_spare_cores = cores >= MANY_CORES.max(4 * self.nodes.len());
        if has_spare_cores {
            tuning.epoch_interval_ms.get_or_insert(match self.shape.brokers {
                0 => SHORTEST_EPOCH_INTERVAL_MS,
                _ => SHORT_EPOCH_INTERVAL_MS,
            });
        }
        let secured = self.shape.secure.then(|| TestFiles::at(SECRETS_FOLDER));
        let config = Config {
            checkpoints: CheckpointsConfig {
                url: self
                    .s3()
                    .map_or(CHECKPOINTS_FOLDER.into(), |_| format!("s3://{BUCKET}/ledger")),
                endpoint: self.s3().map(|_| self.servers.s3_endpoint()),
                anonymous: self.s3().is_some(),
                ..CheckpointsConfig::default()
            },
            kafka: (self.shape.brokers > 0).then(|| KafkaConfig {
                brokers: self.servers.brokers.iter().map(|broker| broker.address()).collect(),
                topic_prefix: String::new(),
                replication: self.shape.brokers.min(3) as u8,
                lanes: self.shape.lanes,
                allow_event_loss_on_power_cut: self.shape.unsynced_sources,
                allow_event_loss_by_retention: false,
                allow_event_loss_by_skipped_markers: false,
                allow_result_loss_on_power_cut: false,
                allow_event_loss_by_unmended_brokers: self
                    .servers
                    .brokers
                    .iter()
                    .any(Server::is_unmended),
                allow_loss_by_unchecked_settings: false,
                allow_unclaimed_topics: false,
                oauth: None,
                msk_iam_region: None,
                let_kafka_place_partitions: false,
                trim_sources_after_seconds: None,
                fetch_interval_ms: has_spare_cores.then_some(SHORT_FETCH_INTERVAL_MS),
                tls: secured.as_ref().map(TestFiles::client),
                sasl: secured.as_ref().map(|files| SaslConfig {
                    mechanism: Mechanism::ScramSha256,
                    username: KAFKA_USER.into(),
                    password: files.kafka_password(),
                }),
            }),
            streams: Default::default(),
            schema_registry: None,
            schemas: Default::default(),
            order_log: OrderLogConfig { lanes: Some(self.shape.lanes), ..Default::default() },
            log_servers: self.log_servers.iter().map(LogServer::config).collect(),
            change_feed: Default::default(),
            topics: Default::default(),
            security: secured.as_ref().map(SecurityConfig::for_trials).unwrap_or_default(),
            tuning,
            nodes: self.nodes.iter().map(Node::config).collect(),
        };
        config.check_memory(1)?;
        self.write(CONFIG_FILE, &toml::to_string(&config)?)
    }

    /// Removes the line that earlier releases wrote into every cluster's file, and that is now refused.
    pub fn drop_dedicated(&self) -> Result<()> {
        const LINE: &str = "\ndedicated = true\n";
        let text = fs::read_to_string(self.config_file())?;
        if text.contains(LINE) {
            self.write(CONFIG_FILE, &text.replace(LINE, "\n"))?;
            eprintln!(
                "Brokers are no longer sidelined, so `dedicated` was removed from {CONFIG_FILE}. \
                 Run `doctor`, which names any throttle that is left."
            );
        }
        Ok(())
    }

    /// Lists this cluster's nodes and log servers in the configuration, and keeps its other settings.
    pub fn write_members(&self) -> Result<()> {
        let mut config: Config = toml::from_str(&fs::read_to_string(self.config_file())?)?;
        config.nodes = self.nodes.iter().map(Node::config).collect();
        config.log_servers = self.log_servers.iter().map(LogServer::config).collect();
        config.order_log.lanes = Some(self.shape.lanes);
        config.check_memory(1)?;
        self.write(CONFIG_FILE, &toml::to_string(&config)?)
    }

    /// Names the tables that have a change feed, and keeps the configuration's other settings.
    pub fn write_change_feed(&self, tables: &[String]) -> Result<()> {
        let mut config: Config = toml::from_str(&fs::read_to_string(self.config_file())?)?;
        config.change_feed.tables = tables.into();
        self.write(CONFIG_FILE, &toml::to_string(&config)?)
    }

    /// Writes `cluster.json`. A process that is down has a null `pid`.
    pub fn write_listing(&self) -> Result<()> {
        let servers = &self.servers;
        let in_zone = |mut entry: Value, zone: &Option<String>| {
            zone.iter().for_each(|zone| entry["zone"] = json!(zone));
            entry
        };
        let node = |it: &Node| in_zone(entry(it, "node", Some(it.shard), Some(it.http)), &it.zone);
        let log_server = |it: &LogServer| in_zone(entry(it, "log", None, Some(it.http)), &it.zone);
        let nodes = self.nodes.iter().map(node);
        let processes: Vec<Value> = nodes
            .chain(self.log_servers.iter().map(log_server))
            .chain(servers.brokers.iter().map(|broker| entry(broker, "broker", None, None)))
            .chain(servers.controllers.iter().map(|server| entry(server, "controller", None, None)))
            .chain(self.s3().map(|server| entry(server, "s3", None, None)))
            .chain([entry(&self.write_back, "write-back", None, None)])
            .collect();
        let listing = json!({
            "kafka": self.bootstrap(),
            "s3": self.s3().map(|_| servers.s3_endpoint()),
            "processes": processes,
        });
        self.write(LISTING_FILE, &serde_json::to_string_pretty(&listing)?)
    }

    /// Replaces a file whole, even if the power fails.
    fn write(&self, name: &str, text: &str) -> Result<()> {
        let (path, draft) = (self.dir.join(name), self.dir.join(format!(".{name}.draft")));
        let write = || {
            let mut file = File::create(&draft)?;
            writeln!(file, "{}", text.trim_end())?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.dir)?.sync_all()
        };
        write().with_context(|| format!("can't write {}", path.display()))
    }
}

/// Waits for any other `local` command on this folder. Also returns the folder's canonical path,
/// by which its processes are recognised.
pub fn lock(dir: &Path) -> Result<(PathBuf, File)> {
    let lock = || -> std::io::Result<_> {
        let folder = File::open(dir)?;
        folder.lock()?;
        Ok((dir.canonicalize()?, folder))
    };
    lock().with_context(|| format!("can't open the cluster's folder {}", dir.display()))
}

pub fn no_cluster_in(dir: &Path) -> anyhow::Error {
    anyhow!("{} holds no cluster; name the --dir that `local up` was given", dir.display())
}

fn entry(
    service: &impl Service,
    role: &str,
    shard: Option<u16>,
    http: Option<SocketAddr>,
) -> Value {
    json!({
        "name": service.name(),
        "role": role,
        "pid": find(service).map(|process| process.pid()),
        "dir": service.dir().to_string_lossy(),
        "shard": shard,
        "http": http,
    })
}
