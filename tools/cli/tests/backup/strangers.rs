//! A follower that outlives its ledger, and finds another in the same store.

use std::fs;

use rustix::process::Signal;

use crate::site::{FENCE, Process, Site, assert_holds, eventually, files_in};
use crate::traffic::Traffic;

fn await_exit(site: &Site, follower: &mut Process, mut meanwhile: impl FnMut()) {
    let exit = eventually("the follower ends", || {
        meanwhile();
        follower.0.try_wait().unwrap()
    });
    assert!(!exit.success());
    assert_holds(&site.read("follower.log"), "now holds another ledger");
}

#[test]
fn a_follower_copies_nothing_of_a_ledger_that_was_created_in_the_place_of_its_own() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let shape = "--brokers 0 --no-s3 --replicas 1 --lanes 1 --log-servers 1 --from tables";
    site.up("old", shape);
    let mut follower = site.follow("old", "backup");
    let last = traffic.send(&site.url("old"), 5);
    site.await_epoch("backup", last);
    // It would write its report into the folder that is being deleted.
    follower.signal(Signal::STOP);
    site.destroy("old");
    let points = files_in(&site.path("backup/points"));

    site.up("old", shape);
    follower.signal(Signal::CONT);
    let stranger = Traffic::new();
    stranger.send(&site.url("old"), 40);
    let foreign = format!("{:020}", stranger.checkpoint(&site.url("old")));
    await_exit(&site, &mut follower, || {
        let mut added = files_in(&site.path("backup/points"));
        added.retain(|point| !points.contains(point) && point.to_str().unwrap().contains(&foreign));
        assert!(added.is_empty(), "the backup has another ledger's checkpoint: {added:?}");
    });
    let export = site.export("--from-backup backup");
    assert!(export.0 >= last);
    assert_eq!(export, traffic.serial_run(export.0));
}

#[test]
fn a_follower_that_slept_through_a_failover_to_the_same_folder_leaves_the_heir_alone() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (ledger, mut follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 5));
    follower.signal(Signal::STOP);
    drop(ledger);
    fs::remove_dir_all(site.path("old")).unwrap();
    site.succeeds(FENCE);

    let _heir = site.serve("old", "--from-backup backup");
    follower.signal(Signal::CONT);
    let check = || assert!(!site.path("old/checkpoints/HALTED").exists(), "the heir is halted");
    await_exit(&site, &mut follower, check);
    check();
    traffic.send(&site.url("old"), 5);
}

#[test]
fn a_follower_refuses_a_further_location_that_is_not_its_backups_own() {
    let site = Site::new();
    let _ledger = site.serve("old", "--from tables");
    let describe = |name: &str, further: &str| {
        let text =
            format!("[checkpoints]\nurl = '{name}'\n[[checkpoints.more]]\nurl = '{further}'");
        fs::write(site.path(&format!("{name}.toml")), text).unwrap();
        format!("backup follow --config old/ledgerline.toml --to {name}.toml --no-lease")
    };
    describe("first", "further");
    site.follow("old", "first.toml").stop();
    for taken in ["further", "tables"] {
        site.refuses(&describe("second", taken), "would delete what is there");
    }

    // An earlier release has left no mark.
    site.delete_both("further", "locations/backup");
    let follower = site.follow("old", "first.toml");
    eventually("it is marked", || site.path("further/locations/backup").exists().then_some(()));
    follower.stop();
    site.succeeds("backup verify --from first.toml");
    site.refuses(&describe("first", "old/checkpoints"), "would delete what is there");
}
