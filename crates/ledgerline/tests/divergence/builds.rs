//! No build runs whose `placed_by` would hide a stored row.
//!
//! A copy of this executable stands for each build, and its name says what was edited.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use ledgerline::{Placement, Table};
use ledgerline_local::{Service, TestLedger, shut_down};
use serde_json::json;
use tempfile::TempDir;

use crate::replay::{ADD, Embedded, KEY, wait_until};
use crate::upgrades::{activate, approve, propose};
use crate::{MARKS, Mark};

pub(crate) const MOVING_BUILD: &str = "moving-build";
const MOVING_VERSION: &str = "moving-version";
const HARMLESS_VERSION: &str = "harmless-version";
const REFUSAL: &str = "would not find some stored rows of table marks";

pub(crate) fn is_build(name: &str) -> bool {
    std::env::current_exe().unwrap().ends_with(name)
}

pub(crate) fn place(key: &u32) -> Placement {
    Placement::of(&(*key ^ u32::from(*key == KEY && is_build(MOVING_BUILD))))
}

const MOVED_MARKS: Table<u32, Mark> =
    MARKS.placed_by(|key| Placement::of(&(*key ^ u32::from(*key == KEY))));

pub(crate) fn marks_of_second_version() -> Option<Table<u32, Mark>> {
    is_build(MOVING_VERSION).then_some(MOVED_MARKS).or(is_build(HARMLESS_VERSION).then_some(MARKS))
}

pub(crate) fn build(folder: &Path, name: &str) -> PathBuf {
    // Another process copies it, as a file that this one has open for writing could not be run.
    let copy = format!("cp \"$0\" \"$1\" && echo {name} >> \"$1\"");
    let mut shell = Command::new("sh");
    shell.args(["-c", &copy]).arg(std::env::current_exe().unwrap()).arg(folder.join(name));
    assert!(shell.status().unwrap().success());
    folder.join(name)
}

pub(crate) fn restart_as(site: &mut Embedded, name: &str) -> Result<(), String> {
    site.binary = build(&site.path(""), name);
    site.restart()
}

pub fn a_build_that_places_one_stored_key_elsewhere_is_refused() {
    let mut site = Embedded::new();
    assert_eq!(site.add(), 1);
    site.checkpoint();
    let refusal = restart_as(&mut site, MOVING_BUILD).unwrap_err();
    assert!(refusal.contains(REFUSAL), "{refusal}");
    restart_as(&mut site, "harmless-build").unwrap();
    assert_eq!(site.add(), 2);
}

pub fn a_version_is_refused_for_a_key_that_was_stored_after_its_build_had_started() {
    let mut site = Embedded::new();
    restart_as(&mut site, MOVING_VERSION).unwrap();
    assert_eq!(site.add(), 1);
    let said = site.path("said");
    let mut refused = activate(&site).stderr(File::create(&said).unwrap()).spawn().unwrap();
    let is_approved = || fs::read_to_string(site.path("log")).unwrap().contains("has changed");
    wait_until("it ends or is approved", || refused.try_wait().unwrap().is_some() || is_approved());
    let _ = (refused.kill(), refused.wait());
    let said = fs::read_to_string(said).unwrap();
    assert!(said.contains(REFUSAL) && said.contains("nothing is activated"), "{said}");
    assert_eq!(site.add(), 2);
    restart_as(&mut site, HARMLESS_VERSION).unwrap();
    assert!(activate(&site).output().unwrap().status.success());
    assert_eq!(site.add(), 3);
}

pub fn a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation() {
    let mut site = Embedded::new();
    restart_as(&mut site, MOVING_VERSION).unwrap();
    propose(&site);
    assert_eq!(site.add(), 1);
    approve(&site);
    let log = site.log_after_switch(REFUSAL);
    assert!(log.contains(REFUSAL), "{log}");
    restart_as(&mut site, HARMLESS_VERSION).unwrap();
    assert_eq!(site.add(), 2);
}

/// A cluster on whose nodes the moving build can be tried.
struct Rolling {
    ledger: TestLedger,
    moving: PathBuf,
}

impl Rolling {
    fn start(shards: u16, replicas: u16) -> Rolling {
        let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
        let ledger = TestLedger::create(binary, shards, replicas, no_tables.path());
        ledger.start();
        Rolling { moving: build(ledger.kafka.dir(), MOVING_BUILD), ledger }
    }

    fn says(&self, words: &str) -> bool {
        fs::read_to_string(self.ledger.kafka.dir().join("said")).unwrap().contains(words)
    }

    fn restart_as_moving_build(&self, node: usize) -> Child {
        let TestLedger { nodes, kafka, .. } = &self.ledger;
        shut_down(&nodes[node..=node], Duration::ZERO);
        let mut command = Command::new(&self.moving);
        command.args(nodes[node].signature());
        kafka.reaper().adopt(command.stderr(File::create(kafka.dir().join("said")).unwrap()));
        let process = command.spawn().unwrap();
        wait_until("it runs or is refused", || self.says("running from a") || self.says(REFUSAL));
        process
    }

    fn accepts_moving_build(&self, node: usize) -> bool {
        let mut process = self.restart_as_moving_build(node);
        let _ = (process.kill(), process.wait());
        !self.says(REFUSAL)
    }

    fn add(&self) -> String {
        json!({"edit": self.ledger.kafka.dir().join("edit")}).to_string()
    }

    fn store_the_rare_key(&self, node: usize) {
        for (path, body) in [(ADD, &*self.add()), ("/v1/checkpoints?wait_ms=300000", "")] {
            let post = || self.ledger.nodes[node].request("POST", path, body);
            wait_until("the old build goes on", || post().is_ok_and(|(status, _)| status == 200));
        }
    }
}

pub fn a_build_is_refused_for_a_key_that_was_stored_after_a_sibling_had_tried_it() {
    let cluster = Rolling::start(1, 2);
    assert!(cluster.accepts_moving_build(0));
    cluster.store_the_rare_key(1);
    assert!(!cluster.accepts_moving_build(1));
    assert!(!cluster.accepts_moving_build(0));
}

pub fn a_build_is_refused_for_a_key_of_any_shard() {
    let cluster = Rolling::start(2, 1);
    cluster.store_the_rare_key(0);
    assert!(!cluster.accepts_moving_build(0));
    assert!(!cluster.accepts_moving_build(1));
}
