//! What a ledger keeps through a command whose file does not mention it.

use std::fs;

use crate::site::{SMALL, Site, assert_holds};
use crate::traffic::Traffic;

/// Gives an embedded ledger a file with these sections.
pub fn write_file(site: &Site, ledger: &str, sections: &str) {
    let node = "[[nodes]]\nname = 'embedded'\nshard = 0\ndir = '.'\nhttp = '127.0.0.1:0'";
    fs::create_dir_all(site.path(ledger)).unwrap();
    let text = format!("[checkpoints]\nurl = 'checkpoints'\n{sections}\n{node}\n");
    fs::write(site.path(ledger).join("ledgerline.toml"), text).unwrap();
}

/// Its embedded ledger `old` was killed, and the last checkpoint has a request that may still be retried.
pub fn site_with_a_lost_ledger(window_s: u64) -> Site {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", &format!("[tuning]\nidempotency_window_s = {window_s}"));
    let old = site.serve("old", "--from tables");
    traffic.send(&site.url("old"), 1);
    traffic.checkpoint(&site.url("old"));
    drop(old);
    site
}

#[test]
fn a_restore_into_an_empty_folder_keeps_the_topics_headers_dead_letters_and_feeds() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let stream = "topic = 'incoming'\ndead_letters = true\ncopy_headers = ['trace']";
    write_file(&site, "old", &format!("[streams.transfers]\n{stream}"));
    let _old = site.serve("old", "--from tables --change-feed wallets");
    let _follower = site.follow("old", "backup");
    site.await_epoch("backup", traffic.send(&site.url("old"), 5));

    let _new = site.serve("new", "--from-backup backup --accept-missing-events");
    let outputs = traffic.get(&format!("{}/v1/status", site.url("new")));
    ["wallets.changes", "incoming.dead-letters"]
        .iter()
        .for_each(|name| assert_holds(&outputs, name));
    assert_eq!(site.config("new").streams["transfers"].copy_headers, Some(vec!["trace".into()]));
    let applied = site.succeeds("layout apply --config new/ledgerline.toml");
    assert_holds(&applied, "has this layout already");
}

#[test]
fn neither_a_balance_nor_a_change_of_lanes_with_an_outdated_file_turns_a_feed_off() {
    let site = Site::new();
    let shape = "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1";
    site.up("ledger", &format!("{shape} {SMALL} --change-feed wallets"));
    let current = site.read("ledger/ledgerline.toml");
    let outdated = current.replace(r#"["wallets"]"#, "[]");
    fs::write(site.path("ledger/old.toml"), &outdated).unwrap();
    site.refuses("layout apply --balance --config ledger/old.toml", "does not undo a change");
    fs::write(site.path("ledger/old.toml"), outdated.replace("lanes = ", "lanes = 1")).unwrap();
    site.refuses("layout apply --config ledger/old.toml", "stops writing `wallets.changes`");
}

#[test]
fn a_restored_cluster_loses_nothing_that_it_inherited_to_the_file_that_never_listed_it() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[streams.transfers]\ndead_letters = true\ncopy_headers = ['trace']");
    let old =
        (site.serve("old", "--from tables --change-feed wallets"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 1));
    drop(old);
    let new = crate::regions::Region::new(&site, "new", site.next_ports());
    assert_holds(
        &site.succeeds("init --config new.toml --from-backup backup --accept-missing-events"),
        "Created",
    );
    let _running = (new.log_servers(), new.nodes());
    traffic.send(&new.url, 1);

    let refusal = site.refuses("layout apply --config new.toml", "stops writing `wallets.changes`");
    let sections = refusal.split_once("\n\n").unwrap().1.lines();
    let sections = Vec::from_iter(sections.filter(|line| !line.contains(" INFO "))).join("\n");
    fs::write(site.path("whole.toml"), site.read("new.toml") + &sections).unwrap();
    assert_holds(&site.succeeds("layout apply --config whole.toml"), "has this layout already");
    site.refuses("layout apply --config new.toml", "--accept-data-loss");
    let applied = site.succeeds("layout apply --config new.toml --accept-data-loss");
    assert_holds(&applied, "stops writing");
}
