//! A log server's ticket is good for one start.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, block_on};
use ledgerline_config::CheckpointsConfig;

fn open(folder: &Path) -> CheckpointStore {
    let url = folder.display().to_string();
    CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap()
}

#[test]
fn only_the_first_start_redeems_a_ticket_and_only_while_it_is_open() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    let issue = |server, ticket| block_on(store.issue_ticket(server, ticket)).unwrap();
    let redeem =
        |server, ticket, start| block_on(store.redeem_ticket(server, ticket, start)).unwrap();
    let withdraw = |server| block_on(store.withdraw_tickets(server)).unwrap();

    issue("log-1", 1);
    assert!(redeem("log-1", 1, 100) && redeem("log-1", 1, 100), "a retry gets the same answer");
    assert!(!redeem("log-1", 1, 101));
    withdraw("log-1");
    issue("log-1", 1);
    assert!(!redeem("log-1", 1, 102), "a request that comes late opens nothing");
    assert!(!redeem("log-1", 2, 103), "it was never issued");

    issue("log-1", 3);
    issue("log-10", 4);
    withdraw("log-1");
    assert!(!redeem("log-1", 3, 104));
    assert!(redeem("log-10", 4, 105));
}

#[test]
fn a_ticket_that_comes_back_with_a_backup_of_the_store_is_void() {
    let root = tempfile::tempdir().unwrap();
    let [folder, backup, moved] = ["store", "backup", "moved"].map(|it| root.path().join(it));
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    fs::create_dir(&folder).unwrap();
    block_on(open(&folder).issue_ticket("log-1", 1)).unwrap();
    copy(&folder, &backup);
    fs::rename(&folder, &moved).unwrap();
    assert!(block_on(open(&moved).redeem_ticket("log-1", 1, 100)).unwrap(), "it is the same file");

    // File times are as coarse as the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    fs::remove_dir_all(&moved).unwrap();
    copy(&backup, &folder);
    assert!(!block_on(open(&folder).redeem_ticket("log-1", 1, 101)).unwrap());
}
