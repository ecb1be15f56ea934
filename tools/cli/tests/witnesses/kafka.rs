//! Results in Kafka as witnesses.

use crate::cluster::Cluster;
use crate::{CONFIG, LOGS, NODES, assert_says, eventually};

#[test]
fn kafka_is_waited_for_and_halts_a_restored_log_before_any_client_sees_it() {
    let (cluster, node) = (Cluster::start(1), NODES[0]);
    cluster.run_past_a_backup();
    eventually("the results are published", || cluster.posted(0) == 21);
    cluster.signal_broker("-STOP");
    cluster.restore("old");
    cluster.wipe(&NODES);
    cluster.launch(&NODES);
    cluster.assert_waits_for_kafka(node);

    cluster.signal_broker("-CONT");
    assert_says(&cluster.await_halt(), "the last result in transfers.posted-0");
    eventually("the broker answers", || cluster.posted(0) >= 0);
    assert_eq!(cluster.posted(0), 21, "results of one history follow those of another");
    let refusal = cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(&refusal.unwrap_err(), "stays halted");
}

#[test]
fn a_node_that_keeps_running_and_has_seen_nothing_that_is_lost_checks_a_resumed_lane_too() {
    let (cluster, [sleeper, sibling]) = (Cluster::start(1), NODES);
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    cluster.cut_power(&LOGS);
    cluster.back_up("old");
    cluster.launch(&LOGS);
    cluster.give_up(sleeper).unwrap();
    cluster.transfer(sibling, "lost");
    eventually("the results are published", || cluster.posted(0) == 2);
    cluster.kill(&[sibling]);
    cluster.restore_logs("old");

    cluster.process(sleeper).unwrap().resume();
    eventually("it has stopped", || {
        cluster.try_transfer(sleeper, "later");
        cluster.process(sleeper).is_none()
    });
    assert_says(&cluster.await_halt(), "the last result in transfers.posted-0");
    assert_eq!(cluster.posted(0), 2);
}

#[test]
fn a_result_is_a_witness_of_the_other_lanes_batches_of_its_epoch() {
    let cluster = Cluster::with_lanes(1, 2);
    let other = cluster.lose_the_other_lanes_batch();
    cluster.launch(&[&NODES[..], &LOGS].concat());
    assert_says(&cluster.await_halt(), &format!("lane {other} no longer holds the batch"));
}

#[test]
fn a_result_is_a_witness_of_the_other_lanes_batches_though_kafka_answers_late() {
    let cluster = Cluster::with_lanes(1, 2);
    let other = cluster.lose_the_other_lanes_batch();
    cluster.signal_broker("-STOP");
    cluster.launch(&[&NODES[..], &LOGS].concat());
    cluster.assert_waits_for_kafka(NODES[0]);
    cluster.signal_broker("-CONT");
    assert_says(&cluster.await_halt(), &format!("lane {other} no longer holds the batch"));
}

#[test]
fn a_whole_log_waits_for_kafka_only_until_it_has_been_checked_once() {
    let (cluster, node) = (Cluster::start(1), NODES[0]);
    cluster.transfer(node, "first");
    cluster.signal_broker("-STOP");
    cluster.reboot(&LOGS);
    cluster.assert_waits_for_kafka(node);
    cluster.signal_broker("-CONT");
    cluster.transfer(node, "second");

    cluster.signal_broker("-STOP");
    cluster.kill(&NODES);
    cluster.wipe(&NODES);
    cluster.launch(&NODES);
    cluster.transfer(node, "third");
    cluster.signal_broker("-CONT");
}
