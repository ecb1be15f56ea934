//! Log servers that prove their disks whole, so that the ledger waits for no witness.

use ledgerline_checkpoints::Deposition;

use crate::cluster::Cluster;
use crate::{LOGS, NODES, PATIENCE, assert_says, eventually};

impl Cluster {
    fn stop(&self, names: &[&str]) {
        names.iter().filter_map(|name| self.process(name)).for_each(|it| it.stop(PATIENCE));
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
