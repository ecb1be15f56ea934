//! A checkpoint store that is moved while one node keeps its old file.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use crate::site::Site;

const SPLIT: &str = "uses another copy of the checkpoint store";

fn await_status(site: &Site, is_awaited: impl Fn(&str) -> bool) {
    let began = Instant::now();
    while !site.run("status --config moved.toml").is_ok_and(|said| is_awaited(&said)) {
        assert!(began.elapsed() < Duration::from_secs(120), "`status` never says so");
        std::thread::sleep(Duration::from_millis(100));
    }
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
    let copied =
        Command::new("cp").arg("-a").args([site.path("store"), site.path("moved")]).status();
    assert!(copied.unwrap().success());
    fs::copy(site.path("old.toml"), site.path("moved.toml")).unwrap();
    site.edit("moved.toml", "'store'", "'moved'");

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
