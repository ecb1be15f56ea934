//! One damaged file costs a backup as little as it can.

use std::fs;
use std::path::{Path, PathBuf};

use crate::inheritance::write_file;
use crate::site::{FENCE, Process, Site, assert_holds, eventually, files_in};
use crate::traffic::Traffic;

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// A ledger that saves only on request, and its follower.
fn backed_up(site: &Site) -> (Process, Process) {
    write_file(site, "old", "[tuning]\ncheckpoint_interval_ms = 600000");
    (site.serve("old", "--from tables"), site.follow("old", "backup"))
}

fn files_of(site: &Site, folder: &str, epoch: u64, extension: &str) -> Vec<PathBuf> {
    let mut files = files_in(&site.path("backup").join(folder));
    files.retain(|file| {
        let name = file.file_name().unwrap().to_str().unwrap();
        name.contains(&format!("{epoch:020}")) && name.ends_with(extension)
    });
    files
}

pub fn back_up_a_checkpoint(site: &Site, traffic: &Traffic) -> u64 {
    traffic.send(&site.url("old"), 3);
    let epoch = traffic.checkpoint(&site.url("old"));
    eventually("it is copied", || files_of(site, "points", epoch, ".json").pop());
    eventually("the log leads there", || (site.spans("backup") == [0..=epoch]).then_some(epoch))
}

#[test]
fn a_fence_ends_a_backup_before_a_damaged_chunk_so_that_a_ledger_can_take_over() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running = backed_up(&site);
    let mut chunks = Vec::new();
    for _ in 0..3 {
        let epoch = traffic.send(&site.url("old"), 1);
        site.await_epoch("backup", epoch);
        chunks.push((epoch, files_in(&site.path("backup/log")).len()));
    }
    running.1.stop();
    drop(running.0);
    flip_a_bit(&files_in(&site.path("backup/log"))[chunks[1].1 - 1]);

    site.refuses("backup fence --from backup", "is damaged");
    assert_holds(&site.succeeds(FENCE), "are left out");
    let last = *site.spans("backup")[0].end();
    assert!((chunks[0].0..chunks[2].0).contains(&last));
    let lost = site.succeeds("backup lost-events --config old/ledgerline.toml --from backup");
    assert_holds(&lost, &format!("has {} events", traffic.answered_after(last).len()));
    let _heir = site.serve("new", "--from-backup backup");
    assert!(site.path("backup/heir.json").exists());
    traffic.retry_all(&site.url("new"), last);
}

#[test]
fn a_moment_that_is_a_damaged_checkpoint_is_restored_all_the_same() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running = backed_up(&site);
    let epoch = back_up_a_checkpoint(&site, &traffic);
    drop(running);
    let kinds = [("points", ".json"), ("data", ".rows"), ("indexes", ".json")];
    let files = kinds.map(|(folder, kind)| files_of(&site, folder, epoch, kind).remove(0));
    for file in files
        .into_iter()
        .chain([site.path("backup/backup.json")])
        .chain(files_in(&site.path("backup/documents")))
    {
        flip_a_bit(&file);
        assert_eq!(site.export("--from-backup backup"), traffic.serial_run(epoch), "{file:?}");
        flip_a_bit(&file);
    }
}

#[test]
fn a_follower_replaces_damaged_files_that_the_ledger_still_has() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (_ledger, follower) = backed_up(&site);
    let epoch = back_up_a_checkpoint(&site, &traffic);
    let (reach, stretch) = ("backup/reach/000000.json", "backup/stretches/000000.json");
    let (noted, last) = (site.read(reach), traffic.send(&site.url("old"), 1));
    site.await_epoch("backup", last);
    follower.stop();
    fs::write(site.path(reach), noted).unwrap();
    flip_a_bit(&site.path(stretch));
    flip_a_bit(&files_of(&site, "log", epoch + 1, ".log")[0]);
    flip_a_bit(&files_of(&site, "data", 0, ".rows")[0]);
    flip_a_bit(&files_of(&site, "indexes", epoch, ".json")[0]);

    let _follower = site.start_follower("old", "--to backup");
    eventually("the backup is whole", || {
        assert!(!site.path("backup/stretches/000001.json").exists());
        site.run("backup verify --from backup --files-only").ok()
    });
    assert_eq!(
        site.export(&format!("--from-backup backup --epoch {last}")),
        traffic.serial_run(last)
    );
}

#[test]
fn a_copy_does_not_pass_for_the_takeover_that_was_interrupted_in_its_store() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running = backed_up(&site);
    site.await_epoch("backup", traffic.send(&site.url("old"), 3));
    drop(running);
    site.succeeds(FENCE);
    site.serve("heir", "--from-backup backup").stop();
    site.serve("copy", "--from-backup backup --epoch 1").stop();
    site.copy("heir/checkpoints/backups/heir.json", "copy/checkpoints/backups");
    site.refuses_to_serve("copy", "--from-backup backup", "is not empty");
}

#[test]
fn a_backup_without_a_fence_is_restored_though_its_root_is_damaged_or_lost() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let running = backed_up(&site);
    let epoch = back_up_a_checkpoint(&site, &traffic);
    drop(running);
    let restore = |ledger| {
        let _restored = site.serve(ledger, "--from-backup backup --accept-missing-events");
        traffic.retry_all(&site.url(ledger), epoch);
    };
    flip_a_bit(&site.path("backup/backup.json"));
    restore("damaged");
    fs::remove_file(site.path("backup/backup.json")).unwrap();
    restore("lost");
}

#[test]
fn a_follower_goes_on_with_a_damaged_root_and_says_how_to_put_a_lost_one_back() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (_ledger, follower) = backed_up(&site);
    follower.stop();
    flip_a_bit(&site.path("backup/backup.json"));
    let mut follower = site.start_follower("old", "--to backup");
    let last = traffic.send(&site.url("old"), 3);
    eventually("the backup has those events", || {
        assert_eq!(follower.0.try_wait().unwrap(), None);
        site.spans("backup").pop().filter(|span| span.contains(&last))
    });
    drop(follower);

    site.delete_both("backup", "backup.json");
    let follow = "backup follow --config old/ledgerline.toml --to backup";
    site.refuses(follow, "copy documents/backup.copy.json");
}
