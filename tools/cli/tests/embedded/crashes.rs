//! Whenever the process ends, every result that was seen stands, and nothing is applied twice.

use std::fs;
use std::process::Stdio;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use ledgerline_trials::model::totals_in;
use rand::random_range;

use crate::support::{Process, Site, TRANSFERS, eventually, transfer};
use crate::traffic::Traffic;

fn sleep_at_random(most_ms: u64) {
    sleep(Duration::from_micros(random_range(0..most_ms * 1000)));
}

/// Kills the ledger while it loads, restores or replays.
fn kill_while_starting(site: &Site) {
    let _process = Process(site.serve_command().stderr(Stdio::null()).spawn().unwrap());
    sleep_at_random(150);
}

/// Checkpoints follow each other without a pause, so most kills land in one.
#[test]
fn after_kills_during_checkpoints_the_tables_equal_the_serial_run() {
    kill_again_and_again(true);
}

/// With no checkpoint asked for, every result rests on the order log alone.
#[test]
fn after_kills_between_checkpoints_the_tables_equal_the_serial_run() {
    kill_again_and_again(false);
}

fn kill_again_and_again(takes_checkpoints: bool) {
    let site = Site::new();
    let mut traffic = Traffic::new(&site);
    traffic.takes_checkpoints = takes_checkpoints;
    let _server = traffic.during(|| {
        for _ in 0..20 {
            kill_while_starting(&site);
            let server = site.serve();
            traffic.aim_at(Some(&server.client));
            traffic.let_flow(random_range(0..30));
            sleep_at_random(30);
            traffic.aim_at(None);
        }
        let server = site.serve();
        traffic.aim_at(Some(&server.client));
        server
    });
    assert!(traffic.resent_batches.load(SeqCst) > 0, "no kill met a batch in flight");
    traffic.assert_tables_equal_the_serial_run(&site);
}

#[test]
fn the_export_of_a_killed_ledger_holds_every_event_that_had_a_result() {
    let site = Site::with_vectors();
    let server = site.serve();
    let answer = server.client.post(TRANSFERS, transfer("last-words", 1, 2, 1));
    assert!(answer.contains("applied"), "{answer}");
    drop(server);
    let entries = fs::read_to_string(site.export().0.path().join("entries.csv")).unwrap();
    assert!(entries.contains("last-words"), "{entries}");
    site.serve();
}

#[test]
fn a_shutdown_under_load_is_clean_and_loses_nothing() {
    let site = Site::new();
    let traffic = Traffic::new(&site);
    let _server = traffic.during(|| {
        for _ in 0..3 {
            let mut server = site.serve();
            traffic.aim_at(Some(&server.client));
            traffic.let_flow(10);
            traffic.aim_at(None);
            assert_eq!(server.process.terminate().code(), Some(0));
        }
        let server = site.serve();
        traffic.aim_at(Some(&server.client));
        server
    });
    traffic.assert_tables_equal_the_serial_run(&site);
}

#[test]
fn a_snapshot_under_load_is_fresh_and_conserves_money() {
    let site = Site::new();
    let traffic = Traffic::new(&site);
    let server = site.serve();
    traffic.aim_at(Some(&server.client));
    traffic.during(|| {
        for _ in 0..3 {
            traffic.let_flow(10);
            let seen_before = traffic.newest_epoch();
            let (snapshot, epoch) = site.export();
            assert!(epoch >= seen_before);
            assert_eq!(totals_in(snapshot.path()).unwrap(), totals_in(&site.tables()).unwrap());
        }
    });
    traffic.assert_tables_equal_the_serial_run(&site);
}

#[test]
fn the_order_log_is_retired_and_a_restart_does_without_it() {
    let site = Site::with_vectors();
    let server = site.serve();
    let oldest_segment = fs::read_dir(site.dir().join("order-log")).unwrap().next().unwrap();
    let oldest_segment = oldest_segment.unwrap().path();
    let padding = " ".repeat(1_000_000);
    for number in 0..40 {
        server.client.post(TRANSFERS, transfer(&format!("t{number}"), 1, 2, 1) + &padding);
    }
    eventually("the oldest segment is deleted", || {
        server.client.post("/v1/checkpoints?wait_ms=300000", "");
        (!oldest_segment.exists()).then_some(())
    });
    server.client.post(TRANSFERS, transfer("last", 1, 2, 1));
    drop(server);
    assert_eq!(site.serve().client.balance(1), 10_000 - 41);
}
