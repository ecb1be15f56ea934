//! How many of each process a local cluster has, and on which ports. It is kept in `local.json`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt::Display;

use anyhow::{Context, Result, bail, ensure};
use ledgerline_local::{Ports, Servers, port_is_free};
use serde::{Deserialize, Serialize};

const DEFAULT_PORT_BASE: u16 = 19_092;
const DEFAULT_LOG_SERVERS: u16 = 3;

/// The flags that shape a cluster. On an existing folder, each may be left out.
#[derive(Debug, clap::Args)]
pub struct ShapeFlags {
    /// How many shards the keys are split into [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=256))]
    shards: Option<u16>,
    /// How many nodes hold each shard [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=3))]
    replicas: Option<u16>,
    /// How many Kafka brokers to run; with 0, the cluster takes only posted events [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..=32))]
    brokers: Option<u16>,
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
    /// The first broker's port; all other ports follow it [default: 19092, or the next free run]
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
    pub port_base: u16,
    /// False until `init` has succeeded. Until then the folder holds nothing worth keeping.
    pub created: bool,
    /// The HTTP and mesh ports of each log server. Once a resize has changed the usual pattern, also
    /// those of each past and present node.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ports: BTreeMap<String, [u16; 2]>,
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
        Ok(Shape { ports, ..resized })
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
        let taken: Vec<u16> = known.values().flatten().copied().collect();
        let ports = self.first_node_port()..=u16::MAX;
        let mut free = ports.filter(|port| !taken.contains(port) && port_is_free(*port));
        for name in names {
            if let Entry::Vacant(entry) = known.entry(name) {
                let ports = free.next().zip(free.next()).context("there are no more free ports")?;
                entry.insert(ports.into());
            }
        }
        Ok(known)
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
            port_base: 0,
            created: false,
            ports: BTreeMap::new(),
            next: None,
        };
        let count = Servers::port_count(shape.brokers)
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
        Ok((shape.with_log_servers(self.log_servers())?, reservation))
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
