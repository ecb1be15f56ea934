//! No one lost or damaged file of a store or a backup lets two ledgers answer.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use crate::site::{Site, assert_holds, eventually, files_in};
use crate::traffic::Traffic;

const CONFIG: &str = "--config old/ledgerline.toml";

/// One file of each kind under this folder. Files are of a kind if they differ only in their numbers.
fn kinds_in(site: &Site, folder: &str) -> Vec<PathBuf> {
    let is_number = |word: &&str| word.chars().all(|letter| letter.is_ascii_hexdigit());
    let kind_of = |file: &PathBuf| {
        let words = file.to_str().unwrap().split(['/', '.', '-', '_']);
        String::from_iter(words.filter(|word| !is_number(word)))
    };
    let files = files_in(&site.path(folder)).into_iter();
    BTreeMap::from_iter(files.map(|file| (kind_of(&file), file))).into_values().collect()
}

/// Loses and damages a file of each kind in turn, and has `refuses` check that its command is still
/// refused for this `reason`. If the file is stored once, its loss may be the reason instead.
fn without_each_kind(site: &Site, folder: &str, reason: &str, refuses: impl Fn(&str)) -> usize {
    let kinds = kinds_in(site, folder);
    site.copy(folder, "whole");
    for file in &kinds {
        let path = file.strip_prefix(site.path(folder)).unwrap();
        let is_twice = path.starts_with("copies") || site.path("whole/copies").join(path).exists();
        let mut flipped = fs::read(file).unwrap();
        let middle = flipped.len() / 2;
        flipped.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
        for left in [None, Some(&flipped)] {
            left.map_or_else(|| fs::remove_file(file), |left| fs::write(file, left)).unwrap();
            println!("{} is {}", file.display(), left.map_or("lost", |_| "damaged"));
            refuses(if is_twice { reason } else { "" });
            fs::remove_dir_all(site.path(folder)).unwrap();
            site.copy("whole", folder);
        }
    }
    fs::remove_dir_all(site.path("whole")).unwrap();
    kinds.len()
}

/// A ledger that has had a lease from its backup, and is stopped.
fn followed_ledger(site: &Site) {
    let (ledger, traffic) = (site.serve("old", "--from tables"), Traffic::new());
    let follower =
        site.start("follower", &format!("backup follow {CONFIG} --to backup --lease 10s"));
    eventually("the lease counts", || {
        site.run("backup list --from backup").ok()?.find("a lease of")
    });
    site.await_epoch("backup", traffic.send(&site.url("old"), 5));
    traffic.checkpoint(&site.url("old"));
    follower.stop();
    site.succeeds(&format!("backup end-lease {CONFIG} --from backup"));
    ledger.stop();
}

#[test]
fn no_lost_or_damaged_file_lets_a_second_ledger_answer() {
    let site = Site::new();
    followed_ledger(&site);
    let kinds = without_each_kind(&site, "backup", "--old-ledger-stopped", |reason| {
        site.refuses("backup fence --from backup --accept-data-loss", reason);
    });
    assert!(kinds >= 20, "{kinds}");

    site.succeeds("backup fence --from backup --accept-data-loss --old-ledger-stopped");
    site.serve("heir", "--from-backup backup").stop();
    without_each_kind(&site, "backup", "has already taken over", |reason| {
        _ = fs::remove_dir_all(site.path("second"));
        site.refuses_to_serve("second", "--from-backup backup", reason);
    });
    let kinds = without_each_kind(&site, "old/checkpoints", "is fenced", |reason| {
        site.refuses_to_serve("old", "", reason);
    });
    assert!(kinds >= 20, "{kinds}");
}

#[test]
fn a_follower_copies_what_an_earlier_release_stored_once() {
    let site = Site::new();
    followed_ledger(&site);
    let copies = files_in(&site.path("backup/copies"));
    fs::remove_dir_all(site.path("backup/copies")).unwrap();
    assert_holds(&site.succeeds("backup verify --from backup --files-only"), "whole");

    let _follower = site.start_follower("old", "--to backup");
    eventually("each has its copy again", || copies.iter().all(|copy| copy.exists()).then_some(()));
}
