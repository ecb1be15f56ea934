//! Losing every node, log server and the first store under load.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use ledgerline::Timestamp;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::site::{SMALL, Site, assert_holds, eventually, files_in};
use crate::traffic::Traffic;

/// Long enough for any test to retry all of its requests.
const KEYS_STAY: &str = "--tune idempotency_window_s=3600";

/// The ledger in `restored` goes on from `epoch` as the serial run does.
fn goes_on(site: &Site, traffic: &Traffic, restored: &str, epoch: u64) {
    traffic.retry_all(&site.url(restored), epoch);
    traffic.send(&site.url(restored), 10);
    let now = site.export(&format!("--config {restored}/ledgerline.toml"));
    assert_eq!(now, traffic.serial_run(now.0));
}

fn random_epochs_equal_the_serial_run(site: &Site, traffic: &Traffic, dice: &mut StdRng) {
    let [span] = &site.spans("backup")[..] else { panic!("the backup has a gap") };
    for _ in 0..6 {
        let epoch = dice.random_range(span.clone());
        let export = site.export(&format!("--from-backup backup --epoch {epoch}"));
        assert_eq!(export, traffic.serial_run(epoch));
    }
}

#[test]
fn a_cluster_that_is_resized_and_destroyed_under_load_goes_on_in_other_layouts() {
    let (site, traffic, mut dice) = (Site::new(), Traffic::new(), StdRng::seed_from_u64(1));
    site.up("old", &format!("--brokers 0 --no-s3 --from tables {SMALL} {KEYS_STAY}"));
    let follower = site.follow("old", "backup");
    traffic.during(&site.url("old"), || {
        traffic.await_more(200);
        site.succeeds("local resize --dir old --shards 3 --replicas 1 --lanes 2");
        traffic.await_more(dice.random_range(100..300));
        site.await_epoch("backup", traffic.last_epoch());
        drop(follower);
        site.destroy("old");
    });
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
    let last = *site.spans("backup")[0].end();

    let shape = "--brokers 0 --no-s3 --shards 2 --replicas 1 --lanes 3 --log-servers 1";
    let said = site.up(
        "new",
        &format!("{shape} --from-backup backup --accept-missing-events {SMALL} {KEYS_STAY}"),
    );
    assert_holds(&said, &format!("as of epoch {last},"));
    site.refuses("backup follow --config new/ledgerline.toml --to backup", "of another ledger");
    let follower = site.follow("new", "second-backup");
    goes_on(&site, &traffic, "new", last);
    // One of these lanes was retired in the original.
    site.succeeds("local resize --dir new --shards 2 --lanes 5");
    site.await_epoch("second-backup", traffic.send(&site.url("new"), 20));
    drop(follower);
    site.destroy("new");
    random_epochs_equal_the_serial_run(&site, &traffic, &mut dice);

    let _third = site.serve("third", "--from-backup second-backup --accept-missing-events");
    goes_on(&site, &traffic, "third", *site.spans("second-backup")[0].end());
}

#[test]
fn an_embedded_ledger_that_is_destroyed_under_load_goes_on_as_a_cluster() {
    let (site, traffic, mut dice) = (Site::new(), Traffic::new(), StdRng::seed_from_u64(2));
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    traffic.send(&site.url("old"), 30);
    drop(ledger);
    let ledger = site.serve("old", "");
    traffic.during(&site.url("old"), || {
        traffic.await_more(100);
        traffic.checkpoint(&site.url("old"));
        traffic.await_more(dice.random_range(100..300));
        site.await_epoch("backup", traffic.last_epoch());
        drop((follower, ledger));
        fs::remove_dir_all(site.path("old")).unwrap();
    });
    site.up("new", &format!("--brokers 0 --no-s3 --log-servers 1 --from-backup backup --accept-missing-events {SMALL}"));
    goes_on(&site, &traffic, "new", *site.spans("backup")[0].end());
    random_epochs_equal_the_serial_run(&site, &traffic, &mut dice);
}

#[test]
fn a_time_gives_the_tables_as_they_were_then_also_if_the_ledger_was_idle() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (_ledger, _follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    let now = || Timestamp::from_unix_millis(UNIX_EPOCH.elapsed().unwrap().as_millis() as i64);
    let moments = [0, 7, 1, 12].map(|count| {
        let (epoch, time) = (traffic.send(&site.url("old"), count), now());
        eventually("the clock moves", || (now() > time + Duration::from_millis(5)).then_some(()));
        (epoch, time)
    });
    for (epoch, time) in moments.into_iter().rev() {
        let export = || site.try_export(&format!("--from-backup backup --at {time}")).ok();
        assert_eq!(eventually("the backup has that time", export), traffic.serial_run(epoch));
    }
    let (epoch, time) = moments[1];
    let _restored = site.serve("new", &format!("--from-backup backup --at {time}"));
    goes_on(&site, &traffic, "new", epoch);
    site.succeeds(&format!(
        "snapshot export --from-backup backup --at {time} --format parquet --out p"
    ));
    assert!(site.path("p/wallets.parquet").exists());
}

/// Starts a copy of the interrupted restore as a supervisor would, with no flag.
fn assert_is_whole_without_the_backup(site: &Site, traffic: &Traffic, last: u64) {
    _ = fs::remove_dir_all(site.path("copy"));
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-r")
            .args(["new", "copy"].map(|name| site.path(name)))
            .status()
            .unwrap()
            .success()
    );
    let _ledger = site.serve("copy", "");
    let export = site.export("--config copy/ledgerline.toml");
    assert!(export.0 >= last);
    assert_eq!(export, traffic.serial_run(export.0));
}

#[test]
fn a_restore_that_is_killed_after_each_file_that_it_writes_can_be_repeated() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let ledger = site.serve("old", "--from tables");
    traffic.send(&site.url("old"), 20);
    traffic.checkpoint(&site.url("old"));
    let follower = site.follow("old", "backup");
    let last = traffic.send(&site.url("old"), 20);
    site.await_epoch("backup", last);
    drop((follower, ledger));

    let (before, mut kills) = (files_in(&site.path("backup")), 0);
    let is_created = || !files_in(&site.path("new/checkpoints/manifests")).is_empty();
    let (mut goal, mut ever_written) = (1, BTreeSet::new());
    while !is_created() {
        // Each try begins by deleting files, so it is killed once it has had one more than the last.
        let (leftovers, mut written) = (files_in(&site.path("tmp")), BTreeSet::new());
        let mut restoring = site.start(
            "new",
            &Site::serve_words("new", "--from-backup backup --accept-missing-events"),
        );
        while written.len() < goal && !is_created() {
            assert_eq!(restoring.0.try_wait().unwrap(), None, "{}", site.read("new.log"));
            let files = ["new", "tmp"].into_iter().flat_map(|name| files_in(&site.path(name)));
            written.extend(files.filter(|file| !leftovers.contains(file)));
        }
        drop(restoring);
        // An earlier try's files count towards the goal, so this one may have written none.
        (goal, kills) = (goal + 1, kills + u32::from(!written.is_subset(&ever_written)));
        ever_written.extend(written);
        // The identity's second copy is written first, and counts from then on.
        let identities = ["new/checkpoints/ledger.json", "new/checkpoints/copies/ledger.json"];
        let has_identity = identities.iter().any(|path| site.path(path).exists());
        if has_identity {
            assert_is_whole_without_the_backup(&site, &traffic, last);
        } else if site.path("new/loading").exists() {
            site.refuses(&Site::serve_words("new", ""), "was interrupted");
        }
    }
    assert!(kills > 1);
    drop(site.serve("new", "--from-backup backup --accept-missing-events"));
    assert_eq!(files_in(&site.path("backup")), before);
    fs::remove_dir_all(site.path("backup")).unwrap();
    // The backup was not fenced, so this is a copy, which must not pass for the takeover.
    site.refuses(&Site::serve_words("new", "--from-backup backup"), "holds only a copy");
    let _restarted = site.serve("new", "");
    goes_on(&site, &traffic, "new", last);
}
