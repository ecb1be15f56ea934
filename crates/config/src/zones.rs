//! Zones: groups of machines that may fail together. A ledger must bear the loss of any one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use ledgerline_order_log::Zones;

use super::check::{Mistake, require};
use super::{Config, LogServerConfig};

const LONGEST_NAME: usize = 63;

/// The zones of these log servers, for placing lanes.
pub fn zones_of(servers: &[LogServerConfig]) -> Zones {
    servers.iter().filter_map(|it| Some((it.name.clone(), it.zone.clone()?))).collect()
}

impl Config {
    /// Every zone that a node or log server names.
    pub fn zones(&self) -> BTreeSet<&str> {
        let of_nodes = self.nodes.iter().map(|node| &node.zone);
        let all = of_nodes.chain(self.log_servers.iter().map(|server| &server.zone));
        all.filter_map(Option::as_deref).collect()
    }

    /// Refuses nodes and log servers that would not bear the loss of some zone. Loading a file checks
    /// that, so this is for a configuration that has taken zones from the ledger's records.
    pub fn check_zones(&self) -> Result<()> {
        self.find_zone_mistake().map_err(|mistake| anyhow!(mistake.problem))
    }

    pub(super) fn find_zone_mistake(&self) -> Result<(), Mistake> {
        let nodes = Vec::from_iter(self.nodes.iter().map(|it| (&*it.name, it.zone.as_deref())));
        let servers = self.log_servers.iter().map(|it| (&*it.name, it.zone.as_deref()));
        check_names("node", &nodes)?;
        check_names("log server", &Vec::from_iter(servers))?;
        self.check_shards()?;
        self.check_lanes()
    }

    fn check_shards(&self) -> Result<(), Mistake> {
        let mut shards = BTreeMap::<u16, Vec<_>>::new();
        for (index, node) in self.nodes.iter().enumerate() {
            if let Some(zone) = &node.zone {
                shards.entry(node.shard).or_default().push((index, &node.name, zone));
            }
        }
        shards.into_iter().try_for_each(|(shard, replicas)| {
            let (index, name, zone) = replicas[replicas.len() - 1];
            require(replicas.iter().any(|it| it.2 != zone), "shard", index, || {
                let fix = match replicas.len() {
                    1 => "Give each shard a second node, in another zone".into(),
                    _ => format!("Move `{name}` to another zone"),
                };
                format!(
                    "zone `{zone}` holds every replica of shard {shard}, so its loss would stop the \
                     ledger. {fix}"
                )
            })
        })
    }

    fn check_lanes(&self) -> Result<(), Mistake> {
        let (servers, copies) = (&self.log_servers, self.log_replication());
        let excess = zones_of(servers).excess(servers.iter().map(|it| it.name.as_str()), copies);
        let lacking = copies.saturating_sub(servers.len() - excess);
        let mut held = BTreeMap::<&str, usize>::new();
        servers.iter().flat_map(|it| &it.zone).for_each(|it| *held.entry(it).or_default() += 1);
        let Some((fullest, _)) = held.iter().max_by_key(|(_, count)| **count) else {
            return Ok(());
        };
        require(lacking == 0, "log_servers", 0, || {
            let fix = match copies {
                1 => "Run at least three log servers, in three zones, with `replication = 3`",
                3 => "Put log servers in at least three zones",
                _ => "Spread five log servers so that no zone has more than two of them",
            };
            format!(
                "zone `{fullest}` would hold the majority of a lane's copies, so its loss would stop \
                 the ledger. {fix}"
            )
        })
    }
}

/// Takes the name and zone of every process of one kind.
fn check_names(kind: &str, processes: &[(&str, Option<&str>)]) -> Result<(), Mistake> {
    let Some((other, _)) = processes.iter().find(|(_, zone)| zone.is_some()) else { return Ok(()) };
    let mistake = |problem| Mistake { field: "zone", occurrence: usize::MAX, problem };
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "-_.".contains(it);
    let is_name =
        |zone: &str| (1..=LONGEST_NAME).contains(&zone.len()) && zone.chars().all(is_plain);
    processes.iter().try_for_each(|&(name, zone)| match zone {
        Some(zone) if is_name(zone) => Ok(()),
        Some(_) => Err(mistake(format!(
            "name the zone of {kind} `{name}` with 1 to {LONGEST_NAME} letters, digits, `-`, `_` or `.`"
        ))),
        None => Err(mistake(format!(
            "{kind} `{other}` has a zone, and `{name}` has none. Give every {kind} a `zone`"
        ))),
    })
}
