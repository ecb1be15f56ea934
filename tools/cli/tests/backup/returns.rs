//! A ledger without a lease that runs on after a failover, or returns.

use std::fs;

use crate::followers::known_follower;
use crate::site::{FENCE, Site, assert_holds, eventually};
use crate::traffic::Traffic;

const REPLACED: &str = "another ledger has taken its place";

#[test]
fn a_ledger_that_returns_after_a_failover_does_not_start_unless_it_gives_up_that_backup() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 3));
    drop(running);
    site.succeeds(FENCE);
    site.refuses_to_serve("old", "", REPLACED);
    site.rename("backup", "unmounted");
    site.refuses_to_serve("old", "", REPLACED);

    site.rename("unmounted", "backup");
    fs::remove_file(site.path("old/checkpoints/HALTED")).unwrap();
    site.delete_both("old/checkpoints", "backups/reports");
    let _ledger = site.serve("old", "");
    traffic.retry_all(&site.url("old"), u64::MAX);
}

#[test]
fn a_ledger_runs_while_its_backup_is_out_of_reach_and_stops_once_it_sees_a_fence_there() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running =
        (site.serve("old", "--from tables"), known_follower(&site, &traffic, "--to backup"));
    drop(running);
    site.succeeds(FENCE);
    site.rename("backup", "unmounted");
    let mut ledger = site.serve("old", "");
    traffic.send(&site.url("old"), 1);
    assert!(!site.path("backup").exists());

    site.rename("unmounted", "backup");
    assert!(!eventually("it exits", || ledger.0.try_wait().unwrap()).success());
    assert_holds(&site.read("old.log"), REPLACED);
}

#[test]
fn neither_another_backups_lease_nor_a_damaged_root_hides_a_fence() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running =
        (site.serve("old", "--from tables"), known_follower(&site, &traffic, "--to backup"));
    let leasing = "backup follow --config old/ledgerline.toml --to grantor --lease 10s";
    let _grantor = site.start("grantor", leasing);
    eventually("the lease counts", || {
        site.run("backup list --from grantor").ok()?.find("a lease of")
    });
    drop(running);
    site.succeeds(FENCE);
    fs::write(site.path("backup/backup.json"), "garbled").unwrap();
    let mut ledger = site.start("again", "serve --dir old");
    assert!(!eventually("it exits", || ledger.0.try_wait().unwrap()).success());
    assert_holds(&site.read("again.log"), REPLACED);
}

#[test]
fn the_fence_of_another_ledgers_backup_in_the_same_place_stops_nothing() {
    let site = Site::new();
    drop((site.serve("old", "--from tables"), site.follow("old", "backup")));
    fs::remove_dir_all(site.path("backup")).unwrap();
    drop((site.serve("other", "--from tables"), site.follow("other", "backup")));
    site.succeeds(FENCE);
    site.serve("old", "").stop();
}

#[test]
fn either_file_of_a_fence_stops_a_ledger_that_returns() {
    for lost in ["backup/fence-begun.json", "backup/fence.json"] {
        let (site, traffic) = (Site::new(), Traffic::new());
        drop((site.serve("old", "--from tables"), known_follower(&site, &traffic, "--to backup")));
        site.succeeds(FENCE);
        fs::remove_file(site.path(lost)).unwrap();
        let mut ledger = site.start("again", "serve --dir old");
        assert!(!eventually("it exits", || ledger.0.try_wait().unwrap()).success());
        assert_holds(&site.read("again.log"), REPLACED);
    }
}
