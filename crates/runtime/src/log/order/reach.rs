//! Whether every shard reaches the order log. An idle replica appends nothing, so it would not notice an outage by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_engine::Input;
use ledgerline_order_log::Client;
use ledgerline_protocol::{LaneId, NodeId, ShardId};

use super::Setup;

const POLL: Duration = Duration::from_millis(500);
/// The replica notices by itself that a shard has fallen silent.
const NOTICE_LASTS: Duration = Duration::from_secs(3);

/// Tells the other nodes of this node's reach, and the replica of lane 0 of everybody's.
pub(super) async fn report(client: Client, setup: Arc<Setup>) -> Result<()> {
    let lanes = Vec::from_iter(setup.identity.layout.lanes_of(setup.shard));
    let mut told = true;
    loop {
        tokio::time::sleep(POLL).await;
        let lacks_a_log = !lanes.iter().all(|lane| client.reaches_leader(lane.0));
        setup.bulletins.amend(|notice| notice.lacks_a_log = lacks_a_log);
        if !lanes.contains(&LaneId(0)) {
            continue;
        }
        let notices = setup.bulletins.notices().into_iter();
        let others = notices.filter(|(node, (heard_at, _))| {
            node.shard != setup.shard && heard_at.elapsed() < NOTICE_LASTS
        });
        let others = others.map(|(node, (_, notice))| (node, notice.lacks_a_log));
        let is_reached = !lacks_a_log && !is_a_shard_cut_off(others);
        if std::mem::replace(&mut told, is_reached) != is_reached {
            setup.inputs.send(Input::LogIsReached(is_reached));
        }
    }
}

/// Whether all the replicas of some shard lack a log, among these nodes.
fn is_a_shard_cut_off(nodes: impl Iterator<Item = (NodeId, bool)>) -> bool {
    let mut shards = BTreeMap::<ShardId, bool>::new();
    for (node, lacks_a_log) in nodes {
        *shards.entry(node.shard).or_insert(true) &= lacks_a_log;
    }
    shards.into_values().any(|is_cut_off| is_cut_off)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_cut_off_only_if_none_of_its_replicas_reaches_the_log() {
        let is_cut_off = |lack: [bool; 3]| {
            let nodes = [(1, 0), (1, 1), (2, 0)];
            let nodes = nodes.map(|(shard, replica)| NodeId { shard: ShardId(shard), replica });
            is_a_shard_cut_off(nodes.into_iter().zip(lack))
        };
        assert!(!is_cut_off([false; 3]) && !is_cut_off([true, false, false]));
        assert!(is_cut_off([true, true, false]) && is_cut_off([false, false, true]));
    }
}
