//! Another build does not replay what may have been answered, if the digests of that are lost.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use ledgerline_local::{Service, TestLedger, shut_down};
use serde_json::json;
use tempfile::TempDir;

use crate::builds::build;
use crate::replay::{ADD, KEY, checkpoint_only_on_request, value_in, wait_until};

const UNCHECKED: &str = "This build might change them unseen";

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

    fn await_no_gaps(&self) {
        for replica in 0..self.ledger.nodes.len() {
            let run = || fs::read_to_string(self.path(&format!("store/answers/0-{replica}.json")));
            wait_until("no gap is left", || run().is_ok_and(|it| it.contains(r#""gaps":[]"#)));
        }
    }

    fn kill(&mut self) {
        self.rebuilt.drain(..).for_each(|mut process| _ = (process.kill(), process.wait()));
        self.ledger.kill_nodes();
        shut_down(&self.ledger.nodes, Duration::ZERO);
    }

    /// Kills the nodes as if before their uploads.
    fn kill_before_uploads(&mut self) {
        self.kill();
        for replica in 0..self.ledger.nodes.len() {
            fs::write(self.path(&format!("store/answers/0-{replica}.digests")), "").unwrap();
        }
    }

    fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.ledger.nodes[node].dir()).unwrap();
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

pub fn a_rebuild_waits_for_the_earlier_build_to_replay_what_lost_its_digests() {
    let mut cluster = Cluster::start(1);
    assert_eq!(cluster.add(0), 1);
    cluster.kill_before_uploads();
    cluster.wipe(0);
    fs::write(cluster.path("edit"), "row").unwrap();
    // The first try must not pass for a run that has the digests.
    for _ in 0..2 {
        let refusal = cluster.rebuild(0).unwrap_err();
        assert!(refusal.contains(UNCHECKED), "{refusal}");
    }
    fs::remove_file(cluster.path("edit")).unwrap();
    cluster.ledger.start();
    assert_eq!(cluster.add(0), 2);
    cluster.await_no_gaps();
    cluster.kill();
    assert_eq!(cluster.rebuild(0), Ok(2));

    // Only an operator's word lets another build go first.
    cluster.kill_before_uploads();
    cluster.wipe(0);
    let _ = cluster.ledger.try_launch();
    assert!(cluster.ledger.nodes[0].last_words().contains(UNCHECKED));
    cluster.ledger.succeeds(&["results", "accept-changes"]);
    cluster.ledger.start();
    assert_eq!(cluster.add(0), 3);
}

pub fn a_rebuild_starts_on_a_new_disk_beside_a_sibling_that_has_kept_its_own() {
    let mut cluster = Cluster::start(2);
    cluster.await_no_gaps();
    assert_eq!(cluster.add(0), 1);
    cluster.kill_before_uploads();
    cluster.wipe(1);
    assert_eq!(cluster.rebuild(0), Ok(1));
    // A running sibling is enough, whatever it has uploaded.
    fs::write(cluster.path("store/answers/0-0.digests"), "").unwrap();
    // On a busy machine the sibling may answer too late, and a supervisor then starts the node again.
    let mut row = None;
    wait_until("the node on the new disk runs", || {
        row = cluster.rebuild(1).inspect_err(|it| assert!(it.contains(UNCHECKED), "{it}")).ok();
        row.is_some()
    });
    assert_eq!(row, Some(1));
}
