//! Whether the ledger could spare some of its processes, judged by what the others run and reach.
//!
//! Ready nodes in every shard are not enough. Results need a *crew*: ready nodes of one build, each of
//! which reaches a log server of its lanes, and exchanges messages with the crew in every other shard.

use std::collections::BTreeSet;

use ledgerline_protocol::Standing;

use super::flow::{HOLDING_ALERTS, KAFKA_ALERT};
use super::{LaneOverview, NodeOverview, Status};

/// The names of the processes that are supposed to stop.
#[derive(Default)]
pub(super) struct Lost<'a> {
    pub nodes: Vec<&'a str>,
    pub log_servers: Vec<&'a str>,
}

/// Why the others are not enough.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Lack {
    #[error("shard {0} has no ready node")]
    Node(u16),
    #[error("no build runs in every shard")]
    Build,
    #[error("two builds contend for the ledger")]
    Contest,
    #[error("shard {0} reaches no log server of one of its lanes")]
    LogServer(u16),
    #[error("the shards' nodes do not all reach each other")]
    Mesh,
    #[error("the rest of shard {0} cannot do all its work")]
    StandIn(u16),
}

/// The nodes of every crew that would be left without these processes.
pub(super) fn crews<'a>(
    nodes: &'a [NodeOverview],
    lanes: &[LaneOverview],
    lost: &Lost,
) -> Result<Vec<&'a Status>, Lack> {
    let shards = BTreeSet::from_iter(nodes.iter().map(|node| node.shard));
    let unserved = |by: &mut dyn Iterator<Item = &&Status>| {
        shards.difference(&by.map(|status| status.shard).collect()).next().copied()
    };
    // Leaving one node out may take away another's only partner in a shard.
    let keep_partnered = |left: &mut Vec<&Status>, are_partners: fn(&Status, &Status) -> bool| loop {
        let before = left.clone();
        left.retain(|own| {
            unserved(&mut before.iter().filter(|peer| are_partners(own, peer))).is_none()
        });
        if left.len() == before.len() {
            break !left.is_empty();
        }
    };
    let mut left =
        Vec::from_iter(ready(nodes).filter(|status| !lost.nodes.contains(&&*status.name)));
    if let Some(shard) = unserved(&mut left.iter()) {
        return Err(Lack::Node(shard));
    }
    left.retain(|status| !status.has_standing(Standing::Shadowing));
    // No other build takes over while the named one has a replica in every shard, even a useless one.
    let running =
        nodes.iter().flat_map(|node| &node.status).filter(|status| status.engine.is_some());
    let named = running.clone().find(|status| status.has_standing(Standing::Named));
    let running = Vec::from_iter(running.filter(|status| !lost.nodes.contains(&&*status.name)));
    if let Some(named) = named
        && unserved(&mut running.iter().filter(|status| status.has_build_of(named))).is_none()
    {
        left.retain(|status| status.has_build_of(named));
        if running.iter().flat_map(|status| &status.engine).any(|engine| engine.wants_name)
            && unserved(&mut running.iter().filter(|status| !status.has_build_of(named))).is_none()
        {
            return Err(Lack::Contest);
        }
    }
    if !keep_partnered(&mut left, Status::has_build_of) {
        return Err(Lack::Build);
    }
    left.retain(|status| status.reaches_its_lanes(lanes, lost));
    if let Some(shard) = unserved(&mut left.iter()) {
        return Err(Lack::LogServer(shard));
    }
    let are_linked = |a: &Status, b: &Status| a.has_build_of(b) && a.reaches(b) && b.reaches(a);
    keep_partnered(&mut left, are_linked).then_some(left).ok_or(Lack::Mesh)
}

/// Fails unless a crew would be left without these processes, and would do all that they do.
pub(super) fn check_spared(
    nodes: &[NodeOverview],
    lanes: &[LaneOverview],
    lost: &Lost,
) -> Result<(), Lack> {
    let left = crews(nodes, lanes, lost)?;
    let mut lost = ready(nodes).filter(|status| lost.nodes.contains(&&*status.name));
    let needed = lost.find(|lost| {
        !left.iter().any(|other| other.shard == lost.shard && other.is_as_well_as(lost))
    });
    needed.map_or(Ok(()), |needed| Err(Lack::StandIn(needed.shard)))
}

/// Whether this node could come back from a restart, and a sibling would do all its work meanwhile.
pub(super) fn is_safe_to_restart(
    node: &NodeOverview,
    nodes: &[NodeOverview],
    lanes: &[LaneOverview],
) -> bool {
    let Some(own) = &node.status else { return false };
    let mut statuses = nodes.iter().flat_map(|node| &node.status);
    let is_store_damaged =
        statuses.any(|status| status.has_alert(&[crate::checkpoint::DAMAGE_ALERT]));
    let stands_in = |other: &&Status| {
        other.shard == node.shard && other.is_as_well_as(own) && !other.has_alert(&[KAFKA_ALERT])
    };
    let lost = Lost { nodes: vec![&node.name], ..Lost::default() };
    own.checkpoint_store_error.is_none()
        && !is_store_damaged
        && crews(nodes, lanes, &lost).is_ok_and(|left| left.iter().any(stands_in))
}

fn ready(nodes: &[NodeOverview]) -> impl Iterator<Item = &Status> {
    nodes.iter().filter(|node| node.ready).flat_map(|node| &node.status)
}

impl Status {
    fn has_standing(&self, standing: Standing) -> bool {
        self.engine.as_ref().is_some_and(|engine| engine.standing == standing)
    }

    fn has_build_of(&self, other: &Status) -> bool {
        let [own, others] =
            [self, other].map(|status| status.engine.as_ref().map(|engine| &engine.build));
        own == others
    }

    fn reaches(&self, peer: &Status) -> bool {
        let mut unreachable = self.mesh.iter().flat_map(|mesh| &mesh.unreachable);
        unreachable.all(|(node, _)| (node.shard.0, node.replica) != (peer.shard, peer.replica))
    }

    /// Any server that counts will do, since a follower relays to its leader.
    fn reaches_its_lanes(&self, lanes: &[LaneOverview], lost: &Lost) -> bool {
        let is_usable = |name: &String| {
            !lost.log_servers.contains(&&**name) && !self.silent_log_servers.contains(name)
        };
        let own = self.engine.iter().flat_map(|engine| &engine.released);
        let mut own = own.filter_map(|(lane, _)| lanes.get(usize::from(lane.0)));
        own.all(|lane| lane.counting.iter().any(is_usable))
    }

    /// Whether this node has no trouble that the other is free of.
    fn is_as_well_as(&self, other: &Status) -> bool {
        let troubles: [fn(&Status) -> bool; 3] = [
            |status| status.checkpoint_store_error.is_some(),
            |status| status.listener.is_some_and(|port| !port.is_open),
            Status::holds_events_back,
        ];
        troubles.iter().all(|has| !has(self) || has(other))
            && HOLDING_ALERTS
                .iter()
                .all(|kind| !self.has_alert(&[kind]) || other.has_alert(&[kind]))
    }
}
