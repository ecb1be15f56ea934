//! Whether the ledger would go on if a whole zone failed just now.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use utoipa::ToSchema;

use super::order_log::listed;
use super::spares::{Lack, Lost, check_spared};
use super::{LaneOverview, LogServerOverview, NodeOverview};

/// One zone. Kafka, the checkpoint store and a backup's follower are not counted.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ZoneOverview {
    /// Its name.
    pub name: String,
    /// Whether the nodes outside it could do all the work, and every lane in use would keep a majority.
    pub loss_is_borne: bool,
    /// Why it is not, if it is not.
    pub reason: Option<String>,
}

impl ZoneOverview {
    pub(super) fn all(
        nodes: &[NodeOverview],
        servers: &[LogServerOverview],
        lanes: &[LaneOverview],
    ) -> Vec<ZoneOverview> {
        let zones = nodes.iter().map(|it| &it.zone).chain(servers.iter().map(|it| &it.zone));
        let of = |name: &String| {
            let reason = reason(name, nodes, servers, lanes);
            ZoneOverview { name: name.clone(), loss_is_borne: reason.is_none(), reason }
        };
        BTreeSet::from_iter(zones.flatten()).into_iter().map(of).collect()
    }
}

fn reason(
    zone: &str,
    nodes: &[NodeOverview],
    servers: &[LogServerOverview],
    lanes: &[LaneOverview],
) -> Option<String> {
    let unplaced_nodes = nodes.iter().filter(|it| it.zone.is_none()).map(|it| &it.name);
    let unplaced_servers = servers.iter().filter(|it| it.zone.is_none()).map(|it| &it.name);
    if let Some(name) = unplaced_nodes.chain(unplaced_servers).next() {
        return Some(format!("{name} names no zone, and may stand in this one"));
    }
    let is_inside = |own: &Option<String>| own.as_deref() == Some(zone);
    let lost = Lost {
        nodes: nodes.iter().filter(|node| is_inside(&node.zone)).map(|node| &*node.name).collect(),
        log_servers: (servers.iter().filter(|server| is_inside(&server.zone)))
            .map(|server| &*server.name)
            .collect(),
    };
    let shard = check_spared(nodes, lanes, &lost).err().map(|lack| match lack {
        Lack::Node(_) | Lack::Build => format!("{lack} outside it"),
        _ => format!("without it, {lack}"),
    });

    let needy = || lanes.iter().filter(|lane| !lane.can_spare(|it| is_inside(&it.zone), servers));
    let is_misplaced = |lane: &LaneOverview| {
        let inside = servers.iter().filter(|it| is_inside(&it.zone));
        let held = inside.filter(|it| lane.members.contains(&it.name)).count();
        held > 1 && 2 * held >= lane.members.len()
    };
    let lanes = listed(needy().map(|it| it.lane)).map(|lanes| match needy().any(is_misplaced) {
        true => format!("{lanes} would have no majority; `zones apply` spreads the copies"),
        false => format!("{lanes} would have no majority"),
    });
    shard.into_iter().chain(lanes).reduce(|shard, lanes| format!("{shard}, and {lanes}"))
}

impl fmt::Display for ZoneOverview {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.reason {
            None => write!(f, "The loss of zone {} would be borne", self.name),
            Some(reason) => {
                write!(f, "The loss of zone {} would stop the ledger: {reason}", self.name)
            }
        }
    }
}
