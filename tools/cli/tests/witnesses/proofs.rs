//! Log servers that prove their disks whole, so that the ledger waits for no witness.

use std::fs;
use std::path::PathBuf;

use ledgerline_checkpoints::{Deposition, block_on};

use crate::cluster::Cluster;
use crate::{LOGS, NODES, PATIENCE, assert_says, eventually};

impl Cluster {
    fn stop(&self, names: &[&str]) {
        names.iter().filter_map(|name| self.process(name)).for_each(|it| it.stop(PATIENCE));
    }

    fn notes(&self, server: &str) -> PathBuf {
        let ledger = block_on(self.store().current_identity()).unwrap().ledger;
        self.config().order_log.tmpfs().join(format!("ledgerline-{ledger}-{server}.notes"))
    }

    /// Kills a replica that a lane without proofs would wait for.
    fn lose_replica(&self, node: &str) {
        self.transfer(node, "first");
        eventually("it reads", || matches!(self.deposition(node), Deposition::Reading(_)));
        self.kill(&[node]);
    }
}

#[test]
fn log_servers_restart_without_a_dead_node_a_dead_log_server_or_kafka() {
    let (cluster, [node, dead]) = (Cluster::start(1), NODES);
    cluster.lose_replica(dead);
    cluster.signal_broker("-STOP");
    cluster.kill(&LOGS);
    cluster.launch(&LOGS);
    cluster.transfer(node, "after-a-crash-of-all");

    cluster.cut_power(&LOGS[2..]);
    cluster.transfer(node, "without-a-zone");
    cluster.kill(&LOGS[1..2]);
    cluster.launch(&LOGS[1..2]);
    cluster.transfer(node, "after-a-crash-of-another");

    cluster.stop(&LOGS[..2]);
    cluster.launch(&LOGS[..2]);
    cluster.transfer(node, "after-a-clean-restart-of-both");
    assert_eq!(cluster.balance(node), 5);
    cluster.signal_broker("-CONT");
}

#[test]
fn a_clean_stop_while_the_store_is_down_leaves_the_proof_in_tmpfs() {
    let (cluster, [node, dead]) = (Cluster::start(0), NODES);
    cluster.lose_replica(dead);
    cluster.cut_power(&LOGS[2..]);
    cluster.signal("s3", "-STOP");
    cluster.stop(&LOGS[..1]);
    cluster.launch(&LOGS[..1]);
    cluster.transfer(node, "second");
    cluster.signal("s3", "-CONT");
}

#[test]
fn backups_of_a_clean_stop_wait_for_their_only_witness() {
    let (cluster, [wiped, witness]) = (Cluster::start(0), NODES);
    cluster.transfer(wiped, "first");
    cluster.stop(&LOGS);
    cluster.back_up("old");
    cluster.launch(&LOGS);
    (0..20).for_each(|round| cluster.transfer(witness, &format!("lost-{round}")));
    cluster.kill(&NODES);
    cluster.cut_power(&LOGS);
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.assert_waits(wiped, &format!("--without {witness}"));
    assert_says(&cluster.start_and_halt(witness), "which node node-0-1 shows");
}

#[test]
fn folders_that_a_move_left_behind_with_their_notes_wait_for_their_only_witness() {
    let (cluster, [wiped, witness]) = (Cluster::start(0), NODES);
    cluster.transfer(wiped, "first");
    cluster.stop(&LOGS);
    // The old machines keep the folders and the notes. The new ones get only the folders.
    cluster.back_up("old");
    let notes = LOGS.map(|name| cluster.notes(name)).map(|path| (fs::read(&path).unwrap(), path));
    cluster.reboot(&LOGS);
    (0..20).for_each(|round| cluster.transfer(witness, &format!("lost-{round}")));

    cluster.kill(&[&NODES[..], &LOGS].concat());
    notes.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.assert_waits(wiped, &format!("--without {witness}"));
    assert_says(&cluster.start_and_halt(witness), "which node node-0-1 shows");
}

#[test]
fn a_node_that_ran_through_a_later_timeline_does_not_go_on_with_the_old_servers() {
    let (cluster, [node, sibling]) = (Cluster::start(0), NODES);
    cluster.stop(&NODES);
    let output = cluster.path("watched.log");
    let mut command = cluster.command();
    command.args(cluster.signature(node)).stderr(fs::File::create(&output).unwrap());
    let mut child = command.spawn().unwrap();
    std::thread::spawn(move || child.wait());
    cluster.transfer(node, "first");
    let Deposition::Reading(old) = cluster.deposition(node) else { panic!("it reads") };

    cluster.kill(&LOGS);
    // This is what nodes record that have gone on elsewhere, without this one.
    block_on(cluster.store().end_timeline(old[0])).unwrap();
    eventually("it notices", || fs::read_to_string(&output).unwrap().contains("resumed on log"));
    cluster.launch(&[&LOGS[..], &[sibling]].concat());
    cluster.transfer(node, "second");
    assert_ne!(cluster.deposition(node), Deposition::Reading(old));
}

#[test]
fn with_a_zone_down_the_other_log_servers_can_lose_power_in_turn() {
    let (cluster, [node, dead]) = (Cluster::start(0), NODES);
    cluster.lose_replica(dead);
    cluster.cut_power(&LOGS[2..]);
    eventually("the dead server has no vote", || {
        LOGS[..2].iter().all(|it| cluster.voters(it) == 2)
    });
    for name in &LOGS[..2] {
        cluster.reboot(&[name]);
        cluster.transfer(node, &format!("after-{name}"));
    }
    assert_eq!(cluster.balance(node), 3);
}
