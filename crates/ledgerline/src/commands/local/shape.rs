//! How many of each process a local cluster has, and on which ports. It is kept in `local.json`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_config::identity::SqlFile;
use ledgerline_local::{Ports, Servers, port_is_free};
use serde::{Deserialize, Serialize};

const DEFAULT_PORT_BASE: u16 = 19_092;
const DEFAULT_LOG_SERVERS: u16 = 3;
const NO_PORTS: &str = "there are no more free ports";

/// The flags that shape a cluster. On an existing folder, each may be left out.
#[derive(Debug, clap::Args)]
pub struct ShapeFlags {
    /// How many shards the keys are split into [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: Option<u16>,
    /// How many nodes hold each shard [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=3))]
    replicas: Option<u16>,
    /// How many Kafka brokers to run; with 0, the nodes serve the topics themselves [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=32))]
    brokers: Option<u16>,
    /// With --brokers 0, serves no topics, so that the cluster takes only posted events
    #[arg(long)]
    no_topics: bool,
    /// Keeps checkpoints in a folder, and runs no S3 server [default: if --brokers 0 finds no Java]
    #[arg(long)]
    no_s3: bool,
    /// How many log servers hold the order log: 3 or more, or 1 with no second copy [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=32))]
    log_servers: Option<u16>,
    /// How many lanes the order log has [default: 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    lanes: Option<u16>,
    /// Deals the nodes and log servers out to so many zones, named `a`, `b` and so on [default: none]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..=26))]
    zones: Option<u16>,
    /// Does not fsync the sources, so a power cut can lose events that Kafka acknowledged
    #[arg(long)]
    unsynced_sources: bool,
    /// Turns on TLS, SASL and tokens, with test certificates in the folder `secrets`
    #[arg(long)]
    secure: bool,
    /// The first of the cluster's ports; all others follow it [default: 19092, or the next free run]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    port_base: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub shards: u16,
    pub replicas: u16,
    pub brokers: u16,
    pub log_servers: u16,
    pub lanes: u16,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zones: Option<u16>,
    pub unsynced_sources: bool,
    pub secure: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub serves_topics: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_s3: bool,
    pub port_base: u16,
    /// A copy of the ledger's SQL, for when its store is down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sql: Option<SqlFile>,
    /// False until `init` has succeeded. Until then the folder holds nothing worth keeping.
    pub created: bool,
    /// The HTTP and mesh ports of each log server. Once a resize has changed the usual pattern, also
    /// those of each past and present node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ports: BTreeMap<String, [u16; 2]>,
    /// If it serves topics, the port for Kafka clients of each past and present node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub kafka_ports: BTreeMap<String, u16>,
    /// What a resize that is under way aims at.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<Box<Shape>>,
}

impl Shape {
    /// Each node's shard, name, and HTTP and mesh ports.
    pub fn nodes(&self) -> impl Iterator<Item = (u16, String, [u16; 2])> + '_ {
        let (first_port, count) = (self.first_node_port(), self.shards * self.replicas);
        (0..count).map(move |index| {
            let (shard, replica) = (index / self.replicas, index % self.replicas);
            let name = format!("node-{shard}-{replica}");
            let usual = || [index, count + index].map(|place| first_port.saturating_add(place));
            let ports = self.ports.get(&name).copied().unwrap_or_else(usual);
            (shard, name, ports)
        })
    }

    /// Each log server's name, and its HTTP port and its own.
    pub fn log_servers(&self) -> impl Iterator<Item = (String, [u16; 2])> + '_ {
        self.log_server_names().filter_map(|name| self.ports.get(&name).map(|it| (name, *it)))
    }

    /// The zone whose turn this is, if the cluster has zones.
    pub fn zone(&self, turn: u16) -> Option<String> {
        self.zones.map(|zones| char::from(b'a' + (turn % zones) as u8).into())
    }

    fn check_zones(&self) -> Result<()> {
        ensure!(
            self.zones.is_none() || (self.replicas >= 2 && self.log_servers >= 3),
            "a cluster in zones must bear the loss of one, so it needs --replicas 2 or more, and \
             --log-servers 3 or more"
        );
        Ok(())
    }

    fn log_server_names(&self) -> impl Iterator<Item = String> + use<> {
        (0..self.log_servers).map(|index| format!("log-{index}"))
    }

    pub fn resized(&self, (shards, replicas, lanes): (u16, u16, u16)) -> Result<Shape> {
        let resized = Shape { shards, replicas, lanes, next: None, ..self.clone() };
        resized.check_zones()?;
        let ports = self.ports_with(resized.nodes().map(|(_, name, _)| name))?;
        Shape { ports, ..resized }.with_kafka_ports()
    }

    pub fn with_log_servers(&self, log_servers: u16) -> Result<Shape> {
        ensure!(log_servers != 2, "two log servers survive no failure; give 1, or 3 or more");
        let changed = Shape { log_servers, ..self.clone() };
        changed.check_zones()?;
        Ok(Shape { ports: self.ports_with(changed.log_server_names())?, ..changed })
    }

    /// A name keeps its ports for ever, as running processes may remember them. New ones get the
    /// first that are free.
    fn ports_with(
        &self,
        names: impl Iterator<Item = String>,
    ) -> Result<BTreeMap<String, [u16; 2]>> {
        let mut known = self.ports.clone();
        known.extend(self.nodes().map(|(_, name, ports)| (name, ports)));
        let mut free = self.free_ports(&known);
        for name in names {
            if let Entry::Vacant(entry) = known.entry(name) {
                let ports = free.next().zip(free.next()).context(NO_PORTS)?;
                entry.insert(ports.into());
            }
        }
        Ok(known)
    }

    fn with_kafka_ports(self) -> Result<Shape> {
        let (mut free, mut kafka_ports) = (self.free_ports(&self.ports), self.kafka_ports.clone());
        for (_, name, _) in self.nodes().filter(|_| self.serves_topics) {
            if let Entry::Vacant(entry) = kafka_ports.entry(name) {
                entry.insert(free.next().context(NO_PORTS)?);
            }
        }
        Ok(Shape { kafka_ports, ..self })
    }

    fn free_ports(&self, known: &BTreeMap<String, [u16; 2]>) -> impl Iterator<Item = u16> + use<> {
        let taken =
            Vec::from_iter(known.values().flatten().chain(self.kafka_ports.values()).copied());
        let ports = self.first_node_port()..=u16::MAX;
        ports.filter(move |port| !taken.contains(port) && port_is_free(*port))
    }

    fn first_node_port(&self) -> u16 {
        self.port_base + Servers::port_count(self.brokers)
    }
}

impl ShapeFlags {
    /// The shape of a new cluster, on ports that are free now. Ports that it chose itself come with
    /// a reservation, which keeps another `local up` off them until the servers listen.
    pub fn new_shape(&self) -> Result<(Shape, Option<Ports>)> {
        let mut shape = Shape {
            shards: self.shards.unwrap_or(2),
            replicas: self.replicas.unwrap_or(2),
            brokers: self.brokers.unwrap_or(3),
            log_servers: 0,
            lanes: self.lanes.unwrap_or(4),
            zones: self.zones,
            unsynced_sources: self.unsynced_sources,
            secure: self.secure,
            serves_topics: self.brokers == Some(0) && !self.no_topics,
            no_s3: self.no_s3,
            kafka_ports: BTreeMap::new(),
            port_base: 0,
            sql: None,
            created: false,
            ports: BTreeMap::new(),
            next: None,
        };
        ensure!(shape.brokers == 0 || !self.no_topics, "--no-topics goes with --brokers 0");
        let count = Servers::port_count(shape.brokers)
            + u16::from(shape.serves_topics) * shape.shards * shape.replicas
            + 2 * (shape.shards * shape.replicas + self.log_servers());
        let check = |base: u16| -> Result<u16> {
            let end = base.checked_add(count).context("there are no ports above 65535")?;
            match (base..end).find(|&port| !port_is_free(port)) {
                Some(port) => bail!("port {port} is in use"),
                None => Ok(base),
            }
        };
        let found = match self.port_base {
            Some(base) => check(base).map(|base| (base, None)),
            None => Ports::reserve_at_one_of((DEFAULT_PORT_BASE..32_000).step_by(100), count)
                .map(|ports| (ports.base(), Some(ports))),
        };
        let (port_base, reservation) = found.with_context(|| {
            format!("this cluster needs {count} free ports in a row; give another --port-base")
        })?;
        shape.port_base = port_base;
        Ok((shape.with_log_servers(self.log_servers())?.with_kafka_ports()?, reservation))
    }

    pub fn log_servers(&self) -> u16 {
        self.log_servers.unwrap_or(DEFAULT_LOG_SERVERS)
    }

    /// Refuses flags that describe another cluster.
    pub fn check(&self, shape: &Shape) -> Result<()> {
        same("--shards", self.shards, shape.shards)?;
        same("--replicas", self.replicas, shape.replicas)?;
        same("--brokers", self.brokers, shape.brokers)?;
        let log_servers = self.log_servers.filter(|_| shape.log_servers > 0);
        same("--log-servers", log_servers, shape.log_servers)?;
        same("--lanes", self.lanes, shape.lanes)?;
        match shape.zones {
            Some(zones) => same("--zones", self.zones, zones)?,
            None => ensure!(self.zones.is_none(), "it was created without --zones"),
        }
        same("--port-base", self.port_base, shape.port_base)?;
        ensure!(
            shape.unsynced_sources || !self.unsynced_sources,
            "it was created without --unsynced-sources"
        );
        ensure!(!shape.serves_topics || !self.no_topics, "it was created without --no-topics");
        ensure!(shape.no_s3 || !self.no_s3, "it was created without --no-s3");
        ensure!(shape.secure || !self.secure, "it was created without --secure");
        Ok(())
    }
}

fn same<T: PartialEq + Display>(flag: &str, given: Option<T>, fixed: T) -> Result<()> {
    match given {
        Some(given) if given != fixed => bail!("it was created with {flag} {fixed}, not {given}"),
        _ => Ok(()),
    }
}
