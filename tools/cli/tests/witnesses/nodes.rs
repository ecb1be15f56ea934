//! The nodes as witnesses, and the wait for them.

use std::fs;

use ledgerline_checkpoints::{Deposition, block_on};

use crate::cluster::Cluster;
use crate::{CONFIG, LOGS, NODES, PATIENCE, assert_says, epoch_of, eventually};

#[test]
fn a_nodes_disk_halts_a_restored_log_and_nothing_is_lost_once_the_newer_disks_are_back() {
    let (cluster, recover) = (Cluster::start(0), format!("order-log recover {CONFIG}"));
    cluster.run_past_a_backup();
    // Otherwise a node might yet read a sibling's second receipt, which the newer disks would lack.
    cluster.kill(&NODES);
    cluster.back_up("new");
    cluster.restore("old");
    assert_says(&cluster.start_and_halt(NODES[0]), "which node node-0-0 shows");

    cluster.wipe(&NODES);
    assert_says(&cluster.run(&recover).unwrap_err(), "stays halted");
    cluster.restore("new");
    cluster.succeeds(&recover);
    cluster.launch(&NODES);
    cluster.transfer(NODES[1], "last");
    assert_eq!(cluster.balance(NODES[1]), 22);
}

#[test]
fn a_node_that_returns_after_the_restored_log_has_grown_and_been_trimmed_still_halts_it() {
    let (cluster, [wiped, late]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.give_up(late).unwrap();
    (0..60).for_each(|round| cluster.transfer(wiped, &format!("other-{round}")));
    cluster.trim(wiped);
    // A second resumption must not make it forget the first.
    cluster.reboot(&LOGS);
    cluster.transfer(wiped, "resumed");
    assert_says(&cluster.start_and_halt(late), "which node node-0-1 shows");

    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.launch(&NODES);
    NODES.iter().for_each(|node| cluster.transfer(node, node));
}

#[test]
fn no_client_is_answered_from_a_restored_log_while_its_only_witness_is_down() {
    let (cluster, [wiped, witness]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.assert_waits(wiped, &format!("--without {witness}"));
    assert_says(&cluster.start_and_halt(witness), "which node node-0-1 shows");
}

#[test]
fn the_lanes_of_every_shard_wait_for_the_only_witness_of_a_restored_log() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 2 --brokers 0");
    let nodes @ [witness, wiped] = ["node-0-0", "node-1-0"];
    cluster.transfer(wiped, "first");
    cluster.back_up("old");
    (0..20).for_each(|round| cluster.transfer(wiped, &format!("lost-{round}")));
    cluster.process(witness).unwrap().pause();
    cluster.kill(&[&[wiped], &LOGS[..]].concat());
    cluster.back_up("new");
    cluster.restore_logs("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    // No replica of the witness's own shard runs, so only the other shard can say this.
    cluster.assert_waits(wiped, &format!("--without {witness}"));

    cluster.process(witness).unwrap().resume();
    cluster.refuses_until_stopped(wiped, &nodes);
    assert_says(&cluster.await_halt(), "its order log may have lost batches");

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(wiped, "last");
    assert_eq!(cluster.balance(wiped), 22);
}

/// Only the lane of `wiped` comes back old, and the node of another shard alone has run its lost epochs.
fn lose_a_lane_and_its_shards_disk(lanes: i64, [witness, wiped]: [&str; 2], witness_dies: bool) {
    let cluster =
        Cluster::of_shape(&format!("--shards 2 --replicas 1 --lanes {lanes} --brokers 0"));
    cluster.transfer(witness, "first");
    cluster.back_up("old");
    (0..20).for_each(|round| cluster.transfer(witness, &format!("lost-{round}")));
    let epoch = epoch_of(&cluster.answer(witness, "lost-last"));
    // The notes trail. Their second word is the last epoch that the node has run.
    let notes = || fs::read(cluster.path(witness).join("last-read")).unwrap();
    eventually("it is noted", || {
        notes().as_chunks().0.get(1).is_some_and(|&word| u64::from_le_bytes(word) >= epoch)
    });
    cluster.kill(&[&[wiped], &LOGS[..]].concat());
    cluster.kill(&[witness][..witness_dies.into()]);
    cluster.back_up("new");
    cluster.restore_lane("old", lanes - 1);
    cluster.wipe(&[wiped]);
    cluster.launch(&[&[wiped], &LOGS[..]].concat());
    if witness_dies {
        cluster.assert_waits(wiped, &format!("--without {witness}"));
        cluster.launch(&[witness]);
    }
    cluster.refuses_until_stopped(wiped, &[witness, wiped]);
    assert_says(&cluster.await_halt(), &format!("which node {witness} shows"));

    let recover = format!("order-log recover {CONFIG}");
    assert_says(&cluster.run(&recover).unwrap_err(), "stays halted");
    if witness_dies {
        cluster.succeeds(&format!("{recover} --accept-data-loss"));
    } else {
        cluster.kill(&LOGS);
        cluster.restore_lane("new", lanes - 1);
        cluster.launch(&LOGS);
        cluster.succeeds(&recover);
    }
    cluster.launch(&[witness, wiped]);
    cluster.transfer(wiped, "last");
    // A lane that has lost nothing may have taken the transfer that was never answered. It runs once.
    cluster.transfer(wiped, "later");
    assert!(witness_dies || cluster.balance(wiped) == 24);
}

#[test]
fn a_running_node_is_a_witness_of_another_shards_lane() {
    lose_a_lane_and_its_shards_disk(2, ["node-0-0", "node-1-0"], false);
}

#[test]
fn the_disk_of_a_node_without_lanes_is_a_witness_too() {
    lose_a_lane_and_its_shards_disk(1, ["node-1-0", "node-0-0"], true);
}

#[test]
fn a_node_without_lanes_deposes_though_it_reaches_no_log_server() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 1 --brokers 0");
    let witness = "node-1-0";
    cluster.transfer(witness, "first");
    cluster.kill(&[&[witness], &LOGS[..]].concat());
    block_on(cluster.store().depose(
        witness,
        0,
        &(Deposition::Idle(Vec::new()), Default::default()),
    ))
    .unwrap();
    // It needs no log server to run epochs, and to answer clients from them.
    cluster.launch(&[witness]);
    eventually("it has deposed", || matches!(cluster.deposition(witness), Deposition::Reading(_)));
}

#[test]
fn a_whole_log_waits_for_a_dead_replica_until_that_returns_or_is_given_up() {
    let (cluster, [node, dead]) = (Cluster::start(0), NODES);
    let lose_replica = |round| {
        cluster.transfer(dead, round);
        eventually("it reads", || matches!(cluster.deposition(dead), Deposition::Reading(_)));
        cluster.kill(&[dead]);
        cluster.reboot(&LOGS);
        cluster.assert_waits(node, &format!("--without {dead}"));
    };
    lose_replica("first");
    assert_says(&cluster.give_up(node).unwrap_err(), "still runs");
    // The two replicas must meet in the same timeline.
    cluster.reboot(&LOGS);
    cluster.launch(&[dead]);
    lose_replica("second");
    cluster.give_up(dead).unwrap();
    cluster.transfer(node, "third");
    cluster.reboot(&LOGS);
    cluster.transfer(node, "fourth");
    cluster.launch(&[dead]);
    lose_replica("fifth");
}

#[test]
fn a_whole_log_does_not_wait_for_a_replica_that_has_stopped_cleanly() {
    let (cluster, [node, stopped]) = (Cluster::start(0), NODES);
    // A stop waits only some seconds for the store, which a busy machine may miss.
    eventually("it leaves its notes behind", || {
        if cluster.process(stopped).is_none() {
            cluster.launch(&[stopped]);
        }
        cluster.transfer(stopped, "first");
        cluster.process(stopped).unwrap().stop(PATIENCE);
        matches!(cluster.deposition(stopped), Deposition::Idle(read) if !read.is_empty())
    });
    cluster.reboot(&LOGS);
    cluster.transfer(node, "second");
}

#[test]
fn a_log_that_lacks_nothing_resumes_by_itself_whatever_became_of_the_nodes_notes() {
    let (cluster, everybody) = (Cluster::start(0), [&LOGS[..], &NODES].concat());
    let note = cluster.path(NODES[0]).join("last-read");
    cluster.transfer(NODES[0], "first");
    eventually("it is noted", || fs::read(&note).is_ok_and(|it| !it.is_empty()));
    let old = fs::read(&note).unwrap();
    let mut torn = old.clone();
    torn[17] ^= 1;
    for (round, bytes) in [&old[..], &torn, &old[..20], &[0; 4096]].into_iter().enumerate() {
        cluster.transfer(NODES[0], &format!("round-{round}"));
        cluster.cut_power(&everybody);
        fs::write(&note, bytes).unwrap();
        cluster.launch(&everybody);
    }
    NODES.iter().for_each(|node| cluster.transfer(node, node));

    // The resumption after this backup is lost, but no record is.
    cluster.cut_power(&everybody);
    cluster.back_up("whole");
    cluster.launch(&LOGS);
    eventually("it has resumed", || cluster.status()["lanes"][0]["leader"].is_string());
    cluster.restore("whole");
    cluster.launch(&NODES);
    cluster.transfer(NODES[0], "last");
    assert_eq!(cluster.balance(NODES[0]), 8);
}
