//! A ledger without a lease that runs on after a failover, or returns.

use std::fs;
use std::time::UNIX_EPOCH;

use ledgerline_checkpoints::Files;

use crate::followers::known_follower;
use crate::site::{FENCE, Process, Site, assert_holds, eventually};
use crate::traffic::Traffic;

const REPLACED: &str = "another ledger has taken its place";
const CONFIRM: &str = "backup confirm-unfenced --config old/ledgerline.toml";
const READY: &str = "Every node is ready";
const RUNNING: &str = "old/checkpoints/backups/running.json";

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
    site.succeeds(CONFIRM);
    let mut ledger = site.serve("old", "");
    traffic.send(&site.url("old"), 1);
    assert!(!site.path("backup").exists());

    site.rename("unmounted", "backup");
    assert!(!eventually("it exits", || ledger.0.try_wait().unwrap()).success());
    assert_holds(&site.read("old.log"), REPLACED);
}

/// A stopped ledger whose backup is unmounted, and which last ran two minutes ago.
fn cold_site(fences: bool) -> (Site, Traffic) {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running =
        (site.serve("old", "--from tables"), known_follower(&site, &traffic, "--to backup"));
    eventually("it notes that it runs", || site.path(RUNNING).exists().then_some(()));
    drop(running);
    if fences {
        site.succeeds(FENCE);
    }
    site.rename("backup", "unmounted");
    age_the_last_run(&site);
    (site, traffic)
}

fn age_the_last_run(site: &Site) {
    let time_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 120_000;
    fs::write(site.path(RUNNING), Files::encode(&time_ms)).unwrap();
}

fn start_and_see_it_wait(site: &Site) -> Process {
    _ = fs::remove_file(site.path("old.log"));
    let ledger = site.start("old", &Site::serve_words("old", ""));
    eventually("it says why it waits", || {
        assert!(!site.status("old").contains(READY), "it answers");
        site.read("old.log").find("backup confirm-unfenced")
    });
    ledger
}

#[test]
fn a_ledger_that_returns_after_a_failover_answers_nothing_while_it_cannot_see_its_backup() {
    let (site, _) = cold_site(true);
    // An empty mount point shows no fence either.
    fs::create_dir(site.path("backup")).unwrap();
    let mut ledger = start_and_see_it_wait(&site);
    site.rename("unmounted", "backup");
    assert!(!eventually("it exits", || ledger.0.try_wait().unwrap()).success());
    assert_holds(&site.read("old.log"), REPLACED);
}

#[test]
fn a_cold_start_goes_on_once_the_node_or_a_follower_sees_the_backup_or_an_operator_says_so() {
    let (site, traffic) = cold_site(false);
    let answers = |ledger: Process| {
        eventually("it is ready", || site.status("old").find(READY));
        traffic.send(&site.url("old"), 1);
        drop(ledger);
    };
    let ledger = start_and_see_it_wait(&site);
    site.succeeds(CONFIRM);
    answers(ledger);

    age_the_last_run(&site);
    site.rename("unmounted", "backup");
    answers(site.serve("old", ""));

    // The follower reaches the backup by another path than the one that the node knows.
    site.rename("backup", "unmounted");
    age_the_last_run(&site);
    let ledger = start_and_see_it_wait(&site);
    let _follower = site.start_follower("old", "--to unmounted");
    answers(ledger);
}

#[test]
fn an_ordinary_restart_needs_no_sight_of_the_backup() {
    let (site, traffic) = cold_site(false);
    site.rename("unmounted", "backup");
    let (aged, ledger) = (site.read(RUNNING), site.serve("old", ""));
    site.rename("backup", "unmounted");
    eventually("it notes that it runs", || (site.read(RUNNING) != aged).then_some(()));
    drop(ledger);
    let _ledger = site.serve("old", "");
    traffic.send(&site.url("old"), 1);
}

#[test]
fn the_word_that_the_old_ledger_is_stopped_does_not_shorten_its_lease() {
    let site = Site::new();
    let ledger = site.serve("old", "--from tables");
    let follower = site.start_follower("old", "--to backup --lease 10s");
    site.await_epoch("backup", 0);
    eventually("the lease counts", || {
        site.run("backup list --from backup").ok()?.find("a lease of")
    });
    drop((follower, ledger));
    assert_holds(&site.succeeds(FENCE), "Waiting out the old ledger's lease of 10 s");
}

#[test]
fn only_a_new_backup_needs_a_choice_for_or_against_a_lease() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let _ledger = site.serve("old", "--from tables");
    let follow = "backup follow --config old/ledgerline.toml --to backup";
    site.refuses(follow, "--no-lease");
    assert!(!site.path("backup/backup.json").exists());
    site.follow("old", "backup").stop();

    let _follower = site.start("follower", follow);
    site.await_epoch("backup", traffic.send(&site.url("old"), 1));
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
    site.succeeds(CONFIRM);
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
