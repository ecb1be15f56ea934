//! The checkpoint store as a witness.

use ledgerline_checkpoints::{Deposition, block_on};
use ledgerline_protocol::{Epoch, LaneId, LogPosition};

use crate::cluster::Cluster;
use crate::{CONFIG, NODES, assert_says, epoch_of};

/// The log comes back old and the nodes empty. Only what one has `said` to the store is left, given
/// its last record and epoch.
fn lose_all_but_a_deposition(said: fn(LogPosition, Epoch) -> (Deposition, Epoch)) {
    let (cluster, [witness, sibling]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    let epoch = Epoch(epoch_of(&cluster.answer(witness, "lost-last")));
    let offset = cluster.copies(0, "committed").into_iter().max().unwrap() as i64 - 1;
    let record = LogPosition { lane: LaneId(0), timeline: 0, leader: 0, offset };
    cluster.restore("old");
    cluster.wipe(&NODES);
    block_on(cluster.store().depose(witness, 0, &said(record, epoch))).unwrap();
    cluster.give_up(sibling).unwrap();
    assert_says(&cluster.start_and_halt(witness), &format!("which node {witness} shows"));
}

#[test]
fn the_record_that_a_stopped_node_has_named_in_the_store_outlives_its_disk() {
    lose_all_but_a_deposition(|record, _| (Deposition::Idle(vec![record]), Epoch(0)));
}

#[test]
fn the_epoch_that_a_node_has_named_in_the_store_outlives_its_disk() {
    lose_all_but_a_deposition(|_, epoch| (Deposition::Reading(Vec::new()), epoch));
}

#[test]
fn a_checkpoint_halts_a_restored_log_though_no_node_remembers_it() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    cluster.checkpoint(NODES[0]);
    cluster.restore("old");
    cluster.wipe(&NODES);
    cluster.start_and_halt(NODES[0]);
    let refusal = cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(&refusal.unwrap_err(), "which the checkpoint store shows");
}

#[test]
fn a_checkpoint_in_doubt_is_discarded_only_once_the_order_log_holds_its_events() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    cluster.checkpoint(NODES[0]);
    cluster.back_up("new");
    cluster.restore("old");
    cluster.wipe(&NODES);
    let store = cluster.store();
    let epochs = || block_on(store.checkpoints()).unwrap();
    let before = epochs();
    // Replicas have disagreed, and an operator has lifted the halt.
    block_on(store.halt_for_order_log("no reason", None)).unwrap();
    block_on(store.halt_and_dispute("replicas disagree", before[before.len() - 2])).unwrap();
    block_on(store.lift_order_log_halt(false)).unwrap();
    assert_says(&cluster.start_and_halt(NODES[0]), "which the checkpoint store shows");
    assert_eq!(epochs(), before);

    cluster.restore("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&NODES);
    cluster.transfer(NODES[1], "last");
    assert_eq!(cluster.balance(NODES[1]), 22);
}
