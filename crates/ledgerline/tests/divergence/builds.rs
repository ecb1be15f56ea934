//! No build runs whose `placed_by` would hide a stored row.
//!
//! A copy of this executable stands for each build, and its name says what was edited.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use ledgerline::{Placement, Table};
use ledgerline_local::{Service, TestLedger, shut_down};
use serde_json::json;
use tempfile::TempDir;

use crate::replay::{ADD, Embedded, KEY, wait_until};
use crate::{MARKS, Mark};

const MOVING_BUILD: &str = "moving-build";
const MOVING_VERSION: &str = "moving-version";
const HARMLESS_VERSION: &str = "harmless-version";
const REFUSAL: &str = "would not find some stored rows of table marks";

pub(crate) fn is_build(name: &str) -> bool {
    std::env::current_exe().unwrap().ends_with(name)
}

pub(crate) fn place(key: &u32) -> Placement {
    Placement::of(&(*key ^ u32::from(*key == KEY && is_build(MOVING_BUILD))))
}

pub(crate) fn marks_of_second_version() -> Option<Table<u32, Mark>> {
    let moved = MARKS.placed_by(|key| Placement::of(&(*key ^ u32::from(*key == KEY))));
    is_build(MOVING_VERSION).then_some(moved).or(is_build(HARMLESS_VERSION).then_some(MARKS))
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
    let mut activate = Command::new(&site.binary);
    activate.args(["version", "activate", "--config"]).arg(site.path("ledger/ledgerline.toml"));
    // It may wait for the ledger to serve again.
    let mut activate = activate.spawn().unwrap();
    let log = || fs::read_to_string(site.path("log")).unwrap();
    let is_decided = || log().contains(REFUSAL) || log().matches("running from a").count() > 1;
    wait_until("the version runs or is refused", is_decided);
    let _ = (activate.kill(), activate.wait());
    assert!(log().contains(REFUSAL), "{}", log());
    restart_as(&mut site, HARMLESS_VERSION).unwrap();
    assert_eq!(site.add(), 2);
}

pub fn a_build_is_refused_for_a_key_that_was_stored_after_a_sibling_had_tried_it() {
    let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(binary, 1, 2, no_tables.path());
    let (folder, moving) = (ledger.kafka.dir(), build(ledger.kafka.dir(), MOVING_BUILD));
    let accepts_moving_build = |node: usize| {
        shut_down(&ledger.nodes[node..=node], Duration::ZERO);
        let mut command = Command::new(&moving);
        command.args(ledger.nodes[node].signature());
        ledger.kafka.reaper().adopt(command.stderr(File::create(folder.join("said")).unwrap()));
        let mut process = command.spawn().unwrap();
        let says = |words| fs::read_to_string(folder.join("said")).unwrap().contains(words);
        wait_until("it runs or is refused", || says("running from a") || says(REFUSAL));
        let _ = (process.kill(), process.wait());
        !says(REFUSAL)
    };
    ledger.start();
    assert!(accepts_moving_build(0));
    let add = json!({"edit": folder.join("edit")}).to_string();
    for (path, body) in [(ADD, &*add), ("/v1/checkpoints", "")] {
        let post = || ledger.nodes[1].request("POST", path, body);
        wait_until("the sibling goes on alone", || post().is_ok_and(|(status, _)| status == 200));
    }
    assert!(!accepts_moving_build(1));
    assert!(!accepts_moving_build(0));
}
