//! A checkpoint store that is moved while one node keeps its old file.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::site::Site;

const SPLIT: &str = "uses another copy of the checkpoint store";
const LEFT: &str = "is a copy that was left behind";

fn await_status(site: &Site, is_awaited: impl Fn(&str) -> bool) {
    let began = Instant::now();
    while !site.run("status --config moved.toml").is_ok_and(|said| is_awaited(&said)) {
        assert!(began.elapsed() < Duration::from_secs(120), "`status` never says so");
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn move_store(site: &Site) {
    let copied =
        Command::new("cp").arg("-a").args([site.path("store"), site.path("moved")]).status();
    assert!(copied.unwrap().success());
    fs::copy(site.path("old.toml"), site.path("moved.toml")).unwrap();
    site.edit("moved.toml", "'store'", "'moved'");
}

#[test]
fn nodes_on_different_copies_of_the_store_say_so_and_leave_both_able_to_catch_up() {
    let site = Site::new();
    site.describe("old", &["store"]);
    site.add_sibling("old");
    site.succeeds("init --config old.toml --from tables");
    let _log = site.start("old", "log");
    let nodes = ["node", "sibling"].map(|name| site.start("old", name));
    site.transfer("first", None);
    drop(nodes);
    move_store(&site);

    let nodes = [site.start("old", "node"), site.start("moved", "sibling")];
    await_status(&site, |said| said.matches(SPLIT).count() == 2);
    drop(nodes);
    // The node on the old copy restarts, and takes more checkpoints than are kept.
    let node = site.start("old", "node");
    for round in 0..8 {
        site.transfer(&format!("t{round}"), None);
        site.succeeds("snapshot export --config old.toml --out old-export");
    }
    drop(node);

    fs::remove_dir_all(site.path("store")).unwrap();
    let _nodes = ["node", "sibling"].map(|name| site.start("moved", name));
    await_status(&site, |said| said.contains("Every node is ready") && !said.contains(SPLIT));
    site.succeeds("snapshot export --config moved.toml --out export");
    assert_eq!(ledgerline_local::sorted_rows(&site.path("export"), "entries").len(), 9);
}

#[test]
fn a_node_alone_on_the_copy_that_was_left_says_so_and_leaves_the_moved_one_able_to_catch_up() {
    let site = Site::new();
    site.describe("old", &["store"]);
    site.succeeds("init --config old.toml --from tables");
    let _log = site.start("old", "log");
    let run = |file, id| (site.start(file, "node"), site.transfer(id, None)).0;
    drop(run("old", "first"));
    move_store(&site);
    drop(run("moved", "second"));

    let node = run("old", "third");
    for round in 0..8 {
        site.transfer(&format!("t{round}"), None);
        site.succeeds("snapshot export --config old.toml --out old-export");
    }
    await_status(&site, |said| said.contains(LEFT));
    drop(node);

    let node = run("moved", "last");
    site.succeeds("snapshot export --config moved.toml --out export");
    assert_eq!(ledgerline_local::sorted_rows(&site.path("export"), "entries").len(), 12);
    assert!(!site.succeeds("status --config moved.toml").contains(LEFT));
    drop(node);

    // The operator gives the move up.
    let _node = site.start("old", "node");
    await_status(&site, |said| said.contains(LEFT));
    for mark in fs::read_dir(site.path("moved/moves")).unwrap() {
        site.write(&format!("store/moves/{}", mark.unwrap().file_name().display()), "");
    }
    await_status(&site, |said| said.contains("Every node is ready") && !said.contains(LEFT));
}

#[test]
fn exports_from_a_backup_of_the_store_leave_the_real_one_able_to_catch_up() {
    let site = Site::new();
    site.describe("old", &["store"]);
    site.succeeds("init --config old.toml --from tables");
    let _log = site.start("old", "log");
    let run = |id| (site.start("old", "node"), site.transfer(id, None)).0;
    drop(run("first"));
    move_store(&site);
    // Each takes a checkpoint that only the backup gets, and that is more than are kept.
    for _ in 0..6 {
        site.succeeds("snapshot export --config moved.toml --out backup-export");
    }

    let _node = run("second");
    site.succeeds("snapshot export --config old.toml --out export");
    assert_eq!(ledgerline_local::sorted_rows(&site.path("export"), "entries").len(), 2);
}
