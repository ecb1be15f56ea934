//! Ways in which a ledger could go on answering after its lease should have ended.

use std::fs;
use std::time::Duration;

use reqwest::blocking::Client;
use rustix::process::Signal;

use crate::regions::{NO_LEASE, PRODUCED, Region};
use crate::site::{Process, Site, assert_holds, eventually, json};
use crate::traffic::{Traffic, event};

fn leasing_follower(site: &Site, config: &str) -> Process {
    site.start("follower", &format!("backup follow --config {config} --to backup --lease 10s"))
}

fn await_lease(site: &Site) {
    eventually("the lease counts", || {
        site.run("backup list --from backup").ok()?.find("a lease of")
    });
}

fn await_lapse(traffic: &Traffic, url: &str) {
    eventually("the lease lapses", || traffic.get(&format!("{url}/v1/status")).find(NO_LEASE));
}

#[test]
fn an_event_that_is_ordered_after_the_lapse_is_answered_only_after_a_renewal() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let (log_servers, _nodes) = old.create();
    let follower = leasing_follower(&site, "old.toml");
    await_lease(&site);
    traffic.send(&old.url, 1);
    traffic.checkpoint(&old.url);

    let client = Client::builder().no_proxy().timeout(Duration::from_secs(5)).build().unwrap();
    let post = || {
        let request = client.post(format!("{}/v1/streams/transfers/events", old.url));
        let request = request.header("Idempotency-Key", "late").body(event(PRODUCED));
        request.send().ok()?.error_for_status().ok()?.text().ok()
    };
    drop(follower);
    log_servers[..2].iter().for_each(|server| server.signal(Signal::STOP));
    assert_eq!(post(), None);
    await_lapse(&traffic, &old.url);
    log_servers[..2].iter().for_each(|server| server.signal(Signal::CONT));
    assert_eq!(post(), None);

    let _follower = leasing_follower(&site, "old.toml");
    assert_holds(&eventually("it is answered", post), &format!("t-{PRODUCED}"));
}

#[test]
fn a_location_that_does_not_show_the_backup_renews_no_lease() {
    let (site, traffic, config) = (Site::new(), Traffic::new(), "old/ledgerline.toml");
    let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
    drop(site.follow("old", "twin"));
    let follower = leasing_follower(&site, config);
    await_lease(&site);
    follower.stop();
    site.copy("backup", "older");
    let (follower, epoch) = (leasing_follower(&site, config), traffic.send(&url, 3));
    eventually("the backup has reported that", || {
        let status = json(&traffic.get(&format!("{url}/v1/status")));
        status["backups"]
            .as_array()?
            .iter()
            .position(|backup| backup["epoch"].as_u64() >= Some(epoch))
    });
    let mount = |name: &str, away: &str| {
        _ = fs::rename(site.path("backup"), site.path(away));
        fs::rename(site.path(name), site.path("backup")).unwrap();
    };

    fs::rename(site.path("backup"), site.path("unmounted")).unwrap();
    await_lapse(&traffic, &url);
    drop(follower);
    fs::create_dir(site.path("empty")).unwrap();
    for stand_in in ["empty", "older", "twin"] {
        mount(stand_in, &format!("before-{stand_in}"));
        fs::remove_file(site.path("follower.log")).unwrap();
        let _follower = leasing_follower(&site, config);
        eventually("it objects", || site.read("follower.log").find("does not show the backup"));
        assert!(site.run(&format!("backup end-lease --config {config} --from backup")).is_err());
        assert_holds(&traffic.get(&format!("{url}/v1/status")), NO_LEASE);
    }

    mount("unmounted", "twin");
    let _follower = leasing_follower(&site, config);
    site.await_epoch("backup", traffic.send(&url, 3));
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
}

#[test]
fn an_older_copy_that_is_mounted_under_a_running_follower_renews_no_lease() {
    let (site, traffic, config) = (Site::new(), Traffic::new(), "old/ledgerline.toml");
    let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
    let follower = leasing_follower(&site, config);
    await_lease(&site);
    follower.signal(Signal::STOP);
    site.copy("backup", "older");
    follower.signal(Signal::CONT);
    site.await_epoch("backup", traffic.send(&url, 3));
    let renewal = || site.read("old/checkpoints/backups/renewal.json");
    let await_renewal = || {
        let before = renewal();
        eventually("the lease is renewed", || (renewal() != before).then_some(()));
    };
    (0..2).for_each(|_| await_renewal());

    follower.signal(Signal::STOP);
    site.rename("backup", "original");
    site.rename("older", "backup");
    follower.signal(Signal::CONT);
    let mut renewals = std::collections::BTreeSet::new();
    eventually("the lease lapses", || {
        renewals.insert(renewal());
        assert!(renewals.len() <= 2, "the copy renews the lease");
        traffic.get(&format!("{url}/v1/status")).find(NO_LEASE)
    });
    // The follower has written to the copy meanwhile, which must not make it pass for the backup.
    drop(follower);
    fs::remove_file(site.path("follower.log")).unwrap();
    let follower = leasing_follower(&site, config);
    eventually("it objects", || site.read("follower.log").find("does not show the backup"));

    drop(follower);
    site.rename("backup", "older");
    site.rename("original", "backup");
    let _follower = leasing_follower(&site, config);
    await_renewal();
}

#[test]
fn an_idle_ledger_whose_lease_has_lapsed_does_not_say_that_an_output_has_no_more_records() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let _ledger = site.serve("old", "--from tables --change-feed wallets");
    let (url, follower) = (site.url("old"), leasing_follower(&site, "old/ledgerline.toml"));
    await_lease(&site);
    traffic.checkpoint(&url);
    let page =
        || json(&traffic.get(&format!("{url}/v1/outputs/wallets.changes/partitions/0/records")));
    eventually("it gives a page", || page()["records"].as_array().map(drop));
    drop(follower);
    await_lapse(&traffic, &url);
    assert!(page()["records"].is_null());
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "the copy has renewed the lease")]
fn a_copy_of_a_backups_last_state_renews_no_lease() {
    let (site, traffic, config) = (Site::new(), Traffic::new(), "old/ledgerline.toml");
    let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
    let follower = leasing_follower(&site, config);
    await_lease(&site);
    site.await_epoch("backup", traffic.send(&url, 1));
    drop(follower);
    site.rename("backup", "original");
    site.copy("original", "backup");
    await_lapse(&traffic, &url);

    fs::remove_file(site.path("follower.log")).unwrap();
    let _follower = leasing_follower(&site, config);
    eventually("it objects", || {
        let status = traffic.get(&format!("{url}/v1/status"));
        assert!(status.contains(NO_LEASE), "the copy has renewed the lease");
        site.read("follower.log").find("does not show the backup")
    });
}

#[test]
fn a_follower_stops_renewing_once_the_lease_has_moved_to_another_backup() {
    let (site, traffic, config) = (Site::new(), Traffic::new(), "old/ledgerline.toml");
    let _ledger = site.serve("old", "--from tables");
    let first = leasing_follower(&site, config);
    await_lease(&site);
    // It sleeps through the time in which no node asks for a lease.
    first.signal(Signal::STOP);
    site.succeeds(&format!("backup end-lease --config {config} --from backup"));
    let _second =
        site.start("second", &format!("backup follow --config {config} --to next --lease 20s"));
    eventually("the next lease counts", || {
        site.run("backup list --from next").ok()?.find("a lease of 20 s")
    });
    first.signal(Signal::CONT);
    eventually("the first gives up", || site.read("follower.log").find("lease has been ended"));
    traffic.send(&site.url("old"), 1);
}
