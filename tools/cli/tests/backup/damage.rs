//! Damaged backups, and commands that must be refused.

use std::collections::BTreeSet;
use std::fs;

use crate::site::{Site, assert_holds, eventually, files_in};
use crate::topics::consume;
use crate::traffic::Traffic;

/// A backup of two checkpoints and the log after each, whose ledger is gone. Returns its last epoch.
fn small_backup(site: &Site, traffic: &Traffic) -> u64 {
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 5));
    traffic.checkpoint(&site.url("old"));
    eventually("it has that checkpoint", || {
        (files_in(&site.path("backup/points")).len() > 1).then_some(())
    });
    site.await_epoch("backup", traffic.send(&site.url("old"), 5));
    drop(ledger);
    follower.stop();
    *site.spans("backup")[0].end()
}

#[test]
fn verify_names_each_file_that_is_missing_or_damaged_and_no_restore_is_wrong() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (last, mut kinds) = (small_backup(&site, &traffic), BTreeSet::new());
    for file in files_in(&site.path("backup")) {
        let (whole, name) = (fs::read(&file).unwrap(), file.file_name().unwrap().to_str().unwrap());
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        let top = file.strip_prefix(site.path("backup")).unwrap().iter().next().unwrap();
        let is_new_kind = kinds.insert((top.to_owned(), file.extension().unwrap().to_owned()));
        for left in [None, Some(&flipped[..]), Some(&whole[..whole.len() / 2])] {
            left.map_or_else(|| fs::remove_file(&file), |left| fs::write(&file, left)).unwrap();
            site.refuses("backup verify --from backup --files-only", name);
            if left.is_none() || is_new_kind {
                match site.try_export("--from-backup backup") {
                    Ok(export) => assert_eq!(export, traffic.serial_run(last), "without {name}"),
                    Err(error) => assert_holds(&error, name),
                }
            }
        }
        fs::write(&file, whole).unwrap();
    }
    assert!(kinds.len() >= 12, "{kinds:?}");
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
}

#[test]
fn a_document_that_a_killed_follower_half_wrote_is_no_damage() {
    let site = Site::new();
    small_backup(&site, &Traffic::new());
    let copies = site.path("backup/copies");
    let whole = fs::read(copies.join("stretches/000000.json")).unwrap();
    for unnamed in ["documents/0000000000000001.json", "stretches/000001.json"] {
        fs::write(copies.join(unnamed), &whole).unwrap();
    }
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
}

#[test]
fn a_restore_goes_back_to_an_earlier_checkpoint_if_the_nearest_is_damaged() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let last = small_backup(&site, &traffic);
    let keys = files_in(&site.path("backup/data"))
        .into_iter()
        .rfind(|it| it.extension().unwrap() == "keys");
    fs::remove_file(keys.unwrap()).unwrap();
    let _restored = site.serve("new", "--from-backup backup --accept-missing-events");
    assert_holds(&site.read("new.log"), "replaying from an earlier checkpoint");
    traffic.retry_all(&site.url("new"), last);
}

#[test]
fn a_restore_finds_the_epochs_that_a_follower_had_no_time_to_note() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    let reach = files_in(&site.path("backup/reach")).remove(0);
    let (early, last) = (fs::read(&reach).unwrap(), traffic.send(&site.url("old"), 5));
    site.await_epoch("backup", last);
    drop((follower, ledger));
    fs::write(reach, early).unwrap();
    assert!(site.export("--from-backup backup").0 >= last);
}

#[test]
fn mistakes_are_refused_and_change_nothing() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let last = small_backup(&site, &traffic);
    let (before, range) =
        (files_in(&site.path("backup")), format!("It has epochs 0 to {last}, from 20"));
    let beyond = format!("--epoch {}", last + 1);
    for moment in [&beyond, "--at 2001-01-01T00:00:00Z", "--at 2999-01-01T00:00:00+02:00"] {
        site.refuses(&format!("snapshot export --from-backup backup {moment} --out out"), &range);
        site.refuses(&Site::serve_words("new", &format!("--from-backup backup {moment}")), &range);
    }
    site.refuses(&Site::serve_words("new", "--from-backup nowhere"), "holds no backup");
    site.refuses(&Site::serve_words("new", "--from-backup old/checkpoints"), "holds no backup");
    site.refuses(&Site::serve_words("new", "--epoch 1"), "needs --from-backup");
    site.refuses(&Site::serve_words("new", "--from-backup backup --at noon"), "invalid value");
    site.refuses(&Site::serve_words("new", "--from-backup backup --from tables"), "cannot be used");
    assert!(["new", "out", "nowhere"].iter().all(|name| !site.path(name).exists()));

    site.refuses(&Site::serve_words("old", "--from-backup backup"), "is not empty");
    site.refuses(&Site::serve_words("tables", "--from-backup backup"), "new or empty folder");
    drop(site.serve("new", "--from-backup backup --epoch 3"));
    site.refuses(&Site::serve_words("new", "--from-backup backup --epoch 4"), "is not empty");

    site.up(
        "other",
        "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1 --tune memory_mib=1024",
    );
    let config = "--config other/ledgerline.toml";
    site.refuses(&format!("init {config} --from-backup backup"), "is not empty");
    site.refuses("local up --dir other --from-backup backup", "is not empty");
    site.refuses(
        &format!("snapshot export {config} --from-backup backup --out out"),
        "another ledger",
    );
    site.refuses(&format!("backup follow {config} --to backup"), "another ledger");
    site.refuses(&format!("backup follow {config} --to tables"), "is not empty");
    site.refuses(&format!("backup follow {config} --to b --keep 35"), "a unit");
    assert_eq!(files_in(&site.path("backup")), before);
}

#[test]
fn a_restore_makes_a_lost_segment_again_however_many_the_backup_has() {
    let (site, traffic) = (Site::new(), Traffic::new());
    small_backup(&site, &traffic);
    let lost = files_in(&site.path("backup/topics/records")).pop().unwrap();
    let name = Vec::from_iter(lost.file_name().unwrap().to_str().unwrap().split('-'));
    for later_ms in 1..=600 {
        let time_ms = name[1].parse::<u64>().unwrap() + later_ms;
        let other = lost.with_file_name(format!("{}-{time_ms:020}-{}", name[0], name[2]));
        fs::copy(&lost, other).unwrap();
    }
    fs::remove_file(&lost).unwrap();
    let _restored = site.serve("new", "--from-backup backup --accept-missing-events");
    assert_holds(&site.read("new.log"), "replaying from an earlier checkpoint");
    let brokers = site.config("new").nodes[0].kafka.clone().unwrap();
    assert_eq!(consume(&brokers, "transfers.posted", 10)[9].0, 9);
}

#[test]
fn a_restore_deletes_the_later_segments_of_an_interrupted_one() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let last = small_backup(&site, &traffic);
    let name = format!("{:020}-{:020}-{:016x}.segment", last + 1_000_000, 1, 1);
    // This ledger only provides a configuration file.
    drop(site.serve("new", "--from-backup backup --accept-missing-events"));
    let store = site.path("again/checkpoints");
    let mut config = site.config("new");
    config.checkpoints.url = store.to_str().unwrap().into();
    let target = ledgerline_checkpoints::CheckpointStore::open(&config.checkpoints).unwrap();
    futures::executor::block_on(target.claim()).unwrap();
    let strays = [format!("records/{name}"), format!("spare-indexes/records/{name}.indexes")];
    let strays = strays.map(|path| store.join("topics").join(path));
    for stray in &strays {
        fs::create_dir_all(stray.parent().unwrap()).unwrap();
        fs::write(stray, "of a later moment").unwrap();
    }
    fs::copy(site.path("new/ledgerline.toml"), site.path("again/ledgerline.toml")).unwrap();
    let _restored = site.serve("again", "--from-backup backup --accept-missing-events");
    assert!(!strays.iter().any(|stray| stray.exists()));
    let brokers = site.config("again").nodes[0].kafka.clone().unwrap();
    assert_eq!(consume(&brokers, "transfers.posted", 10)[9].0, 9);
}

#[test]
fn without_the_backup_a_takeover_restarts_but_a_drill_does_not_pass_for_one() {
    let (site, traffic) = (Site::new(), Traffic::new());
    small_backup(&site, &traffic);
    site.serve("drill", "--from-backup backup --accept-missing-events").stop();
    site.succeeds("backup fence --from backup --accept-data-loss --old-ledger-stopped");
    site.serve("heir", "--from-backup backup").stop();
    fs::remove_dir_all(site.path("backup")).unwrap();

    let mut drill = site.start("drill", &Site::serve_words("drill", "--from-backup backup"));
    let exit = eventually("the drill's ledger is refused", || {
        assert!(!site.status("drill").contains("Every node is ready"));
        drill.0.try_wait().unwrap()
    });
    assert!(!exit.success());
    assert_holds(&site.read("drill.log"), "holds only a copy");
    site.serve("drill", "").stop();
    site.serve("heir", "--from-backup backup").stop();
}

#[test]
fn whoever_finishes_a_restore_deletes_the_segments_of_an_interrupted_one() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let last = small_backup(&site, &traffic);
    let _new = crate::regions::Region::new(&site, "new", site.next_ports());
    let config = ledgerline_config::Config::load(&site.path("new.toml")).unwrap();
    let target = ledgerline_checkpoints::CheckpointStore::open(&config.checkpoints).unwrap();
    let stray = format!("topics/records/{:020}-{:020}-{:016x}.segment", last + 1_000_000, 1, 1);
    let leave_stray =
        || ledgerline_checkpoints::block_on(target.files().put(&stray, "later".into()));
    ledgerline_checkpoints::block_on(target.claim()).unwrap();
    leave_stray().unwrap();
    let init = "init --config new.toml --from-backup backup --accept-missing-events";
    site.succeeds(init);

    // This is what a command leaves that dies just after it has written the identity.
    leave_stray().unwrap();
    fs::remove_dir_all(site.path("new/store/manifests")).unwrap();
    site.succeeds(init);
    assert!(!site.path("new/store").join(&stray).exists());
}

/// `status` makes that folder if it reads the file of a restore that is just being refused.
#[test]
fn an_empty_folder_of_checkpoints_stops_no_new_ledger() {
    let site = Site::new();
    fs::create_dir_all(site.path("new/checkpoints")).unwrap();
    site.serve("new", "--from tables").stop();
}
