//! What `status` concludes, and a halt that no node is told of.

use std::fs;

use crate::{Cluster, LOG_SERVERS};

impl Cluster {
    #[track_caller]
    fn until_status_ends(&mut self, line: &str) {
        self.until(line, |it| it.run("status").is_ok_and(|said| said.trim_end().ends_with(line)));
    }
}

#[test]
fn no_node_is_safe_to_restart_while_the_checkpoint_store_is_down() {
    let mut cluster = Cluster::serving();
    let [store, away] = ["store", "away"].map(|name| cluster.root.path().join(name));
    cluster.signal("-STOP", &["node0", "node1"]);
    fs::rename(&store, &away).unwrap();
    fs::write(&store, "no folder").unwrap();
    cluster.signal("-CONT", &["node0", "node1"]);
    cluster.takes_events();
    cluster.until("only log servers may restart", |it| it.safe_to_restart() == LOG_SERVERS);
    cluster.signal("-STOP", &["node0", "node1"]);
    fs::remove_file(&store).unwrap();
    fs::rename(&away, &store).unwrap();
    cluster.signal("-CONT", &["node0", "node1"]);
    cluster.until("all may restart", |it| it.safe_to_restart().len() == 5);
}

#[test]
fn the_last_line_of_status_says_whether_results_flow() {
    let mut cluster = Cluster::serving();
    cluster.until_status_ends("Results flow. Every node is ready.");
    cluster.kill(&["node1"]);
    cluster.until_status_ends("Results flow, but some nodes are not ready.");
    cluster.kill(&LOG_SERVERS);
    cluster.until_status_ends("Results do not flow: the order log cannot take batches.");
    cluster.start(&["node1"]);
    cluster.start(&LOG_SERVERS);
    cluster.until_status_ends("Results flow. Every node is ready.");
}

#[test]
fn a_halt_stops_a_node_whether_its_lookout_runs_or_is_frozen() {
    for is_frozen in [false, true] {
        let mut cluster = Cluster::serving();
        // By then node1 has left the watch to node0.
        cluster.never("a node is not ready", |it| !it.is_ready("node1"));
        if is_frozen {
            cluster.signal("-STOP", &["node0"]);
        }
        fs::write(cluster.root.path().join("store/HALTED"), "a test\n").unwrap();
        assert!(!cluster.ends_well("node1"));
        if is_frozen {
            cluster.signal("-CONT", &["node0"]);
        }
        assert!(!cluster.ends_well("node0"));
    }
}
