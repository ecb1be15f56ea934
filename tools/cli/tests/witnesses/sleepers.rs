//! Nodes that sleep through a trim or a change of lanes.

use ledgerline_checkpoints::block_on;

use crate::cluster::Cluster;
use crate::{LOGS, NODES, eventually};

/// Pauses the sleeper, and has the other node go on without it.
fn go_on_without(cluster: &Cluster, sleeper: &str, other: &str) {
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    // New processes have no connection to the sleeper, so nothing waits in its sockets.
    cluster.reboot(&[&LOGS[..], &[other]].concat());
    cluster.give_up(sleeper).unwrap();
    cluster.transfer(other, "second");
}

#[test]
fn a_node_that_slept_past_the_trim_wakes_though_its_sibling_has_died() {
    let (cluster, [sleeper, sibling]) = (Cluster::start(0), NODES);
    go_on_without(&cluster, sleeper, sibling);
    cluster.trim(sibling);
    cluster.kill(&[sibling]);

    cluster.process(sleeper).unwrap().resume();
    cluster.transfer(sleeper, "last");
    assert_eq!(cluster.status()["serving"], true);
}

#[test]
fn a_retired_lane_is_trimmed_to_its_last_batch() {
    let cluster = Cluster::with_lanes(0, 2);
    cluster.transfer(NODES[0], "first");
    cluster.retire_a_lane(2);
    let checkpoint = block_on(cluster.store().newest_manifest()).unwrap().checkpoint;
    cluster.trim_to(NODES[0], 1, checkpoint.lanes[0].retired[0].log_offset as u64);
}

#[test]
fn a_node_that_slept_while_its_lane_was_retired_does_not_take_that_for_a_loss() {
    let (cluster, [node, sleeper]) = (Cluster::with_lanes(1, 2), NODES);
    go_on_without(&cluster, sleeper, node);
    cluster.retire_a_lane(1);
    cluster.transfer(node, "third");
    eventually("the results are published", || cluster.posted(0) + cluster.posted(1) == 3);

    // Kafka names an epoch that the retired lane never had, before the store can tell of the change.
    cluster.signal("s3", "-STOP");
    cluster.process(sleeper).unwrap().resume();
    // That takes some seconds to time out. If the sleeper is slower, the test only shows less.
    cluster.try_transfer(sleeper, "asleep");
    cluster.signal("s3", "-CONT");
    eventually("it has retired", || cluster.process(sleeper).is_none());
    block_on(cluster.store().check_not_halted()).unwrap();
}
