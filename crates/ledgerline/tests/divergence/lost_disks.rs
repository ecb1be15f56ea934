//! A replay is checked whatever has become of the nodes that answered, and of their disks.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use ledgerline_local::{Service, TestLedger, shut_down};
use serde_json::json;
use tempfile::TempDir;

use crate::builds::build;
use crate::replay::{ADD, CHANGED, KEY, checkpoint_only_on_request, value_in, wait_until};

/// One shard, whose nodes run this executable or a rebuild of it.
struct Cluster {
    ledger: TestLedger,
    rebuilt: Vec<Child>,
}

impl Cluster {
    fn start(replicas: u16) -> Cluster {
        let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
        let ledger = TestLedger::create(binary, 1, replicas, no_tables.path());
        build(ledger.kafka.dir(), "rebuild");
        let cluster = Cluster { ledger, rebuilt: Vec::new() };
        checkpoint_only_on_request(&cluster.path("ledgerline.toml"));
        cluster.ledger.start();
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.ledger.kafka.dir().join(name)
    }

    fn add(&self, node: usize) -> u64 {
        value_in(
            &self.ledger.nodes[node].post(ADD, &json!({"edit": self.path("edit")}).to_string()),
        )
    }

    fn kill(&mut self) {
        self.rebuilt.drain(..).for_each(|mut process| _ = (process.kill(), process.wait()));
        self.ledger.kill_nodes();
        shut_down(&self.ledger.nodes, Duration::ZERO);
    }

    /// Waits for the halt that a refused replay ends in, and lifts it.
    fn lift_halt(&mut self) {
        wait_until("the ledger is halted", || self.path("store/disputed").exists());
        self.kill();
        let reason = fs::read_to_string(self.path("store/HALTED")).unwrap();
        assert!(reason.contains(CHANGED), "{reason}");
        fs::remove_file(self.path("store/HALTED")).unwrap();
    }

    /// A rebuild that differs from the build that answered exits, and halts nothing.
    fn expect_exit_alone(&mut self, node: usize) {
        let words = self.rebuild(node).unwrap_err();
        assert!(words.contains(CHANGED) && !self.path("store/HALTED").exists(), "{words}");
    }

    /// Nothing that the node wrote lately is left, on its disk or in the store.
    fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.ledger.nodes[node].dir()).unwrap();
        let _ = fs::remove_dir_all(self.path("store/answers"));
        let _ = fs::remove_dir_all(self.path("store/copies/answers"));
    }

    /// Starts the rebuild on a node, and returns the row that it then has, or its last words.
    fn rebuild(&mut self, node: usize) -> Result<u64, String> {
        let (log, own) = (self.path(&format!("said-{node}")), &self.ledger.nodes[node]);
        let mut command = Command::new(self.path("rebuild"));
        command.args(own.signature());
        self.ledger.kafka.reaper().adopt(command.stderr(File::create(&log).unwrap()));
        let (mut process, mut row) = (command.spawn().unwrap(), None);
        wait_until("it answers or ends", || {
            let read = own.request("GET", &format!("/v1/tables/marks/rows/{KEY}"), "");
            row = read.ok().filter(|(status, _)| *status == 200).map(|(_, row)| value_in(&row));
            row.is_some() || process.try_wait().unwrap().is_some()
        });
        self.rebuilt.push(process);
        row.ok_or_else(|| fs::read_to_string(log).unwrap())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn no_build_changes_a_result_after_the_loss_of_every_disk() {
    let mut cluster = Cluster::start(1);
    assert_eq!(cluster.add(0), 1);
    cluster.kill();
    cluster.wipe(0);
    // The same executable, as if it read its environment.
    fs::write(cluster.path("edit"), "row").unwrap();
    let _ = cluster.ledger.try_launch();
    cluster.lift_halt();
    // The first try must not pass for the run that answered.
    cluster.expect_exit_alone(0);

    // A rebuild that gives the same results need not wait for the earlier build.
    fs::remove_file(cluster.path("edit")).unwrap();
    assert_eq!(cluster.rebuild(0), Ok(1));

    // Only an operator's word lets the results change, and only once.
    cluster.kill();
    fs::write(cluster.path("edit"), "row").unwrap();
    cluster.ledger.succeeds(&["results", "accept-changes"]);
    assert_eq!(cluster.rebuild(0), Ok(2));
    cluster.kill();
    fs::remove_file(cluster.path("edit")).unwrap();
    cluster.rebuild(0).unwrap_err();
    cluster.lift_halt();
}

pub fn a_node_that_was_down_does_not_change_what_only_its_lost_sibling_answered() {
    let mut cluster = Cluster::start(2);
    shut_down(&cluster.ledger.nodes[1..], Duration::ZERO);
    assert_eq!(cluster.add(0), 1);
    cluster.kill();
    cluster.wipe(0);
    fs::write(cluster.path("edit"), "row").unwrap();
    cluster.expect_exit_alone(1);
    fs::remove_file(cluster.path("edit")).unwrap();
    assert_eq!(cluster.rebuild(1), Ok(1));
}
