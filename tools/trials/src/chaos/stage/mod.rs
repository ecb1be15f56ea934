//! A cluster of real processes on this machine, built to be broken.
//!
//! Each node has a configuration file of its own, in which every other address is that of a
//! [`Link`]. No process outlives the stage, however the trial ends.

mod config;
mod disks;
mod faults;
mod log_servers;
mod network;
mod node;
mod reads;
mod reconfiguration;
mod stranger;

use std::fs;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_kafka::Client;
use ledgerline_local::{Jars, Lifetime, Ports, Reaper, Servers, Size, bring_up, shut_down};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use self::log_servers::{LOG_SERVERS, LogServer};
use self::network::{Condition, Link};
use self::node::{Node, Process};
use self::reconfiguration::Applying;
use super::{Ledger, Trial};
use crate::Stream;
use crate::verify::Promise;

const LANES: usize = 8;
const SERVER_PATIENCE: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Above this many events a second, brokers need their full tuning.
const SMALL_SERVERS_RATE: u64 = 30_000;

/// The layout of a cluster.
#[derive(Clone, Debug)]
pub struct Shape {
    /// How many shards it has.
    pub shards: u16,
    /// How many nodes hold each.
    pub replicas: u16,
    /// How many Kafka brokers it has.
    pub brokers: u16,
    /// Whether they leave the sources unsynced.
    pub unsynced_sources: bool,
    /// Lines for the `[tuning]` section.
    pub tuning: Vec<String>,
    /// Whether each round of faults strikes during a reconfiguration.
    pub reconfigure: bool,
}

pub(super) struct Stage {
    trial: Trial,
    shape: Shape,
    runtime: Handle,
    servers: Servers,
    log_servers: Vec<LogServer>,
    nodes: Vec<Node>,
    twin: Option<Process>,
    stranger: Option<AbortOnDropHandle<()>>,
    /// How far the newest reconfiguration moves each node's shard from its first.
    shard_shift: u16,
    applying: Option<Applying>,
    /// After the servers' ports come two for each node, two for a twin, and two for each log server.
    ports: Ports,
    reaper: Reaper,
}

impl Stage {
    /// Starts the cluster from the trial's tables, and returns when it serves.
    pub fn start(trial: &Trial, shape: &Shape, runtime: &Handle) -> Result<Stage> {
        Jars::locate()?.fetch()?;
        let node_count = shape.shards * shape.replicas;
        let ports = Ports::reserve(
            Servers::port_count(shape.brokers) + 2 * (node_count + 1 + LOG_SERVERS),
        )?;
        let size = if trial.rate > SMALL_SERVERS_RATE { Size::Full } else { Size::Small };
        let mut servers = Servers::new(&trial.dir, shape.brokers, ports.base(), size);
        servers.keep_controllers(1);
        let mut stage = Stage {
            trial: trial.clone(),
            shape: shape.clone(),
            runtime: runtime.clone(),
            servers,
            log_servers: Vec::new(),
            nodes: Vec::new(),
            twin: None,
            stranger: None,
            shard_shift: 0,
            applying: None,
            ports,
            reaper: Reaper::start()?,
        };
        stage.nodes = (0..node_count).map(|index| stage.new_node(index)).collect::<Result<_>>()?;
        stage.log_servers =
            (0..LOG_SERVERS).map(|index| stage.new_log_server(index)).collect::<Result<_>>()?;
        fs::write(stage.config_file(), stage.config(None))?;
        for (index, server) in stage.log_servers.iter().enumerate() {
            fs::write(server.process.config_file(), stage.log_server_config(index))?;
        }
        for (index, node) in stage.nodes.iter().enumerate() {
            fs::write(node.process.config_file(), stage.config(Some((index, &node.process))))?;
        }
        stage.repair_servers()?;
        stage.init()?;
        stage.repair()?;
        stage.await_recovery()?;
        Ok(stage)
    }

    /// How clients reach the cluster. Their connections are never cut.
    pub fn ledger(&self) -> Result<Ledger> {
        let url = |node: &Node| format!("http://{}", loopback(node.process.http_port));
        Ok(Ledger {
            config: self.config_file(),
            brokers: self.servers.bootstrap(),
            security: Default::default(),
            topic_prefix: String::new(),
            nodes: self.nodes.iter().map(url).collect(),
            http: Ledger::http_client(reqwest::Client::builder().tls_certs_only([]))?,
        })
    }

    /// Ends every fault. Nodes start first, so they meet servers that are not yet back.
    pub fn repair(&mut self) -> Result<()> {
        self.supervise()?;
        (self.twin, self.stranger) = (None, None);
        for node in &self.nodes {
            node.links().for_each(|link| link.set(Condition::Sound));
            let peers = node.to_peers.iter().zip(&self.nodes);
            peers.for_each(|(link, peer)| link.lead_to(peer.process.mesh_port));
        }
        for server in &mut self.log_servers {
            server.to_peers.iter().for_each(|link| link.set(Condition::Sound));
            server.process.repair(&self.trial.binary, &self.reaper)?;
        }
        for node in &mut self.nodes {
            node.process.repair(&self.trial.binary, &self.reaper)?;
        }
        self.repair_servers()
    }

    /// Restarts a node that has stopped over a damaged disk. Fails if one stops for no reason.
    pub fn supervise(&mut self) -> Result<()> {
        let log_servers = self.log_servers.iter_mut().map(|server| &mut server.process);
        let nodes = self.nodes.iter_mut().map(|node| &mut node.process);
        for process in nodes.chain(&mut self.twin).chain(log_servers) {
            if process.has_stopped()? && !process.disk_is_full() {
                process.repair(&self.trial.binary, &self.reaper)?;
            }
        }
        Ok(())
    }

    /// Waits until every node serves, and every broker and log server holds all that it should.
    pub fn await_recovery(&mut self) -> Result<()> {
        self.await_brokers()?;
        self.await_log_servers()?;
        let (patience, started) = (self.trial.patience, Instant::now());
        while let Some(node) = self.nodes.iter().find(|node| !node.process.is_ready()) {
            if started.elapsed() > patience {
                let name = node.process.name();
                return Promise::Progress.broken(format!("{name} is not ready in {patience:?}"));
            }
            std::thread::sleep(POLL_INTERVAL);
            self.supervise()?;
        }
        Ok(())
    }

    /// Writes what each node and log server says about itself beside its log.
    pub fn save_statuses(&self) -> Result<()> {
        self.processes().try_for_each(|process| {
            Ok(fs::write(process.dir.with_extension("status"), process.get("/v1/status"))?)
        })
    }

    fn processes(&self) -> impl Iterator<Item = &Process> {
        let log_servers = self.log_servers.iter().map(|server| &server.process);
        self.nodes.iter().map(|node| &node.process).chain(log_servers)
    }

    fn await_brokers(&self) -> Result<()> {
        let streams = Stream::ALL
            .into_iter()
            .flat_map(|it| [it.name(), it.results_topic(), it.posted_topic()]);
        let topics: Vec<_> = streams.collect();
        let wait = async {
            let client = Client::new([self.servers.bootstrap()]);
            let is_whole = async |name: &str| {
                let topic = client.topic(name).await;
                topic.is_ok_and(|it| {
                    it.partitions.iter().all(|it| it.in_sync.len() == it.replicas.len())
                })
            };
            for topic in topics {
                while !is_whole(topic).await {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            }
        };
        let waited =
            self.runtime.block_on(async { tokio::time::timeout(SERVER_PATIENCE, wait).await });
        waited.context("Kafka's replicas did not get back in sync; see the brokers' logs")
    }

    fn repair_servers(&self) -> Result<()> {
        bring_up(&self.servers.all(), Lifetime::TiedTo(&self.reaper), SERVER_PATIENCE)
    }

    /// Kills `init` ever later, until one run ends by itself. Each must resume what the last left.
    fn init(&self) -> Result<()> {
        let mut init = Command::new(&self.trial.binary);
        init.args(["init", "--config"]).arg(self.config_file());
        init.arg("--from").arg(&self.trial.tables).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut time = Duration::from_millis(20 + self.trial.seed % 20);
        let output = loop {
            let mut run = init.spawn()?;
            std::thread::sleep(time);
            run.kill()?;
            match run.wait_with_output()? {
                killed if killed.status.code().is_none() => time = time.mul_f64(1.5),
                ended => break ended,
            }
        };
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    /// The HTTP and mesh ports of a node. Those after the last node's are the twin's.
    fn node_ports(&self, index: u16) -> (u16, u16) {
        let first = Servers::port_count(self.shape.brokers) + 2 * index;
        (self.ports.port(first), self.ports.port(first + 1))
    }

    fn new_node(&self, index: u16) -> Result<Node> {
        let Shape { shards, replicas, .. } = self.shape;
        let name = format!("node-{}-{}", index / replicas, index % replicas);
        let (http_port, mesh_port) = self.node_ports(index);
        let to_peer = |peer| Link::open(self.node_ports(peer).1, &self.runtime);
        let broker_ports: Vec<_> = self.servers.brokers.iter().map(|broker| broker.port).collect();
        Ok(Node {
            shard: index / replicas,
            process: Process::new("node", &name, self.trial.dir.join(&name), http_port, mesh_port),
            to_peers: (0..shards * replicas).map(to_peer).collect::<Result<_>>()?,
            to_brokers: Link::open_to_brokers(&broker_ports, &self.runtime)?,
            to_log_servers: self.links_to_log_servers()?,
            to_store: Link::open(self.servers.s3.port, &self.runtime)?,
        })
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        // The reaper would kill them too, but they must be gone before their folders can be.
        self.nodes.clear();
        self.log_servers.clear();
        shut_down(&self.servers.all(), Duration::ZERO);
    }
}

fn loopback(port: u16) -> String {
    format!("127.0.0.1:{port}")
}
