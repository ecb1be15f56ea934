//! What a backup says that it has, whatever links and clocks do.

use std::fs;
use std::process::Command;
use std::time::Duration;

use ledgerline::Timestamp;
use ledgerline_local::build_preload_library;
use rustix::process::Signal;

use crate::regions::Region;
use crate::site::{LEDGERLINE, Process, Site, eventually, files_in};
use crate::traffic::Traffic;

const AN_HOUR_AHEAD: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (!failed && clock == CLOCK_REALTIME) time->tv_sec += 3600;
    return failed;
}";

fn now() -> Timestamp {
    Timestamp::from_unix_millis(std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64)
}

/// The time that ends the line with these words.
fn time_in(text: &str, words: &str) -> Timestamp {
    let line = text.lines().rfind(|line| line.contains(words)).expect(text);
    line.rsplit(' ').next().unwrap().trim_end_matches('.').parse().unwrap()
}

fn listed_end(site: &Site) -> Timestamp {
    time_in(&site.succeeds("backup list --from backup"), "It has epochs")
}

fn fence_time(site: &Site) -> Timestamp {
    let said = site.succeeds("backup fence --from backup --accept-data-loss --old-ledger-stopped");
    time_in(&said, "It may lack")
}

pub fn an_hour_ahead(site: &Site) -> Command {
    let mut program = Command::new(LEDGERLINE);
    program.env("LD_PRELOAD", build_preload_library(&site.path("clock.c"), AN_HOUR_AHEAD).unwrap());
    program
}

fn fast_follower(site: &Site, config: &str) -> Process {
    let words = format!("backup follow --config {config} --to backup --no-lease");
    let follower = site.start_as(an_hour_ahead(site), "follower", &words);
    site.await_epoch("backup", 0);
    let began = now();
    eventually("the backup is current", || (listed_end(site) > began).then_some(()));
    follower
}

#[test]
fn a_backup_is_current_only_as_of_the_log_servers_last_word_and_by_their_clocks() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let (log_servers, _nodes) = old.create();
    traffic.send(&old.url, 3);
    let _follower = fast_follower(&site, "old.toml");
    assert!(listed_end(&site) <= now());

    log_servers.iter().for_each(|server| server.signal(Signal::STOP));
    // A signal takes a moment to stop every thread.
    let silent_from = now() + Duration::from_millis(1500);
    assert!(fence_time(&site) <= silent_from);
}

#[test]
fn a_follower_that_dies_with_a_fast_clock_hides_no_lag() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let _ledger = site.serve("old", "--from tables");
    let follower = fast_follower(&site, "old/ledgerline.toml");
    eventually("the ledger knows of it", || site.status("old").find("/backup lags"));
    drop(follower);
    let died = now();
    traffic.send(&site.url("old"), 1);
    eventually("status warns", || site.status("old").find("Start `backup follow`"));
    assert!(fence_time(&site) <= died);
}

/// A node without the note of its count believes its clock, as one does after a reboot.
#[test]
fn after_a_start_with_a_fast_clock_no_time_claims_more_than_the_backup_has() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let forget_the_time = || {
        let notes =
            files_in(&site.path("old")).into_iter().filter(|file| file.ends_with("boot-time"));
        notes.for_each(|note| fs::remove_file(note).unwrap());
    };
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    traffic.send(&site.url("old"), 3);
    ledger.stop();
    forget_the_time();
    let ledger = site.start_as(an_hour_ahead(&site), "old", &Site::serve_words("old", ""));
    eventually("it runs", || site.status("old").find("Results flow"));
    traffic.send(&site.url("old"), 1);
    ledger.stop();
    forget_the_time();
    let ledger = site.serve("old", "");
    let epoch = traffic.send(&site.url("old"), 3);
    let moment = now();
    site.await_epoch("backup", epoch);
    eventually("the backup has that time", || (listed_end(&site) > moment).then_some(()));
    let refusal = site.try_export(&format!("--from-backup backup --at {moment}")).unwrap_err();
    assert!(refusal.contains("clock was ahead"), "{refusal}");
    assert_eq!(
        site.export(&format!("--from-backup backup --epoch {epoch}")),
        traffic.serial_run(epoch)
    );

    drop(follower);
    let died = now();
    traffic.send(&site.url("old"), 1);
    drop(ledger);
    assert!((moment..=died).contains(&fence_time(&site)));
}

#[test]
fn a_backup_is_not_current_while_batches_lie_beyond_an_embedded_logs_noted_end() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 3));
    drop(follower);
    let note = site.path("old/order-log.end");
    let (early, unsaved_from) = (fs::read(&note).unwrap(), now());
    traffic.send(&site.url("old"), 3);
    drop(ledger);
    fs::write(note, early).unwrap();
    // A checkpoint that held those events would rightly bring the backup up to date.
    for manifest in files_in(&site.path("old/checkpoints/manifests")).iter().skip(1) {
        fs::remove_file(manifest).unwrap();
    }

    fs::remove_file(site.path("follower.log")).unwrap();
    let follower = site.follow("old", "backup");
    eventually("it has begun", || site.read("follower.log").find("following the ledger"));
    follower.stop();
    assert!(listed_end(&site) <= unsaved_from);
}
