//! Real nodes and log servers under simulation. Replay a failing seed with `simulate-cluster SEED --trace`.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]

use std::iter::repeat;
use std::ops::Range;
use std::process::Command;

/// How many times its first seeds a test may run, to show a rare path often enough.
const MOST_ROUNDS: usize = 4;

/// Returns what the simulator printed, if every seed passed.
fn simulate(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_simulate-cluster")).args(arguments).output();
    let output = output.expect("the simulator starts");
    let [text, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success(), "{text}{errors}");
    text.into()
}

fn count_of(text: &str, path: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_suffix(path)?.trim().parse().ok())
}

/// Runs `seeds`, and then as many again while some paths have been shown less often than their demand asks.
/// Every change draws the seeds anew, so no fixed ones are sure to show a rare path. All that run must pass.
fn simulate_until_shown(seeds: Range<u64>, flags: &[&str], demands: &[(&[&str], u64)]) {
    let mut texts: Vec<String> = Vec::new();
    let mut next = seeds.clone();
    loop {
        texts.push(simulate(&[&[format!("{next:?}").as_str()], flags].concat()));
        let count = |path| texts.iter().filter_map(|text| count_of(text, path)).sum::<u64>();
        let mut paths = demands.iter().flat_map(|(paths, least)| paths.iter().zip(repeat(*least)));
        let Some((rare, _)) = paths.find(|(path, least)| count(path) < *least) else { return };
        assert!(texts.len() < MOST_ROUNDS, "the seeds show `{rare}` only {} times", count(rare));
        next = next.end..next.end + (seeds.end - seeds.start);
    }
}

/// For what most or all seeds show.
fn expect_paths(text: &str, paths: &[&str], least: u64) {
    for what in paths {
        let count = count_of(text, what);
        assert!(count >= Some(least), "the seeds show `{what}` only {count:?} times");
    }
}

#[test]
fn every_promise_holds_for_real_nodes_under_faults_for_200_seeds() {
    let rare_paths = [
        "clock leaps",
        "copies expired",
        "disks damaged",
        "disks emptied",
        "elections",
        "filters rebuilt by a scan",
        "images loaded",
        "images refused or missing",
        "keys reused",
        "layers merged",
        "layouts changed",
        "log copies proven",
        "log servers killed",
        "log servers stopped cleanly",
        "nodes retired",
        "objects collected",
        "old disks",
        "order logs resumed",
        "pauses noticed",
        "requests throttled",
        "result batches repeated",
        "results recalled",
        "row files folded",
        "row files indexed",
        "rows expired",
        "source batches lost",
        "state stores reopened",
        "state syncs",
        "tables that left RocksDB",
        "tables that turned to inserts",
        "tables written out",
        "twins",
        "unsynced writes lost",
        "versions activated",
    ];
    simulate_until_shown(0..200, &[], &[(&rare_paths, 10)]);
    simulate(&["200..400"]);
}

#[test]
fn results_flow_with_one_real_replica_of_each_shard_and_a_bare_majority_of_log_servers() {
    let rare_paths = [
        "bare majorities",
        "log servers called back",
        "log servers given up",
        "outages of all brokers",
        "power cuts beside a dead log server",
        "reads of a trimmed order log",
        "sleepers",
    ];
    simulate_until_shown(0..100, &["--liveness"], &[(&rare_paths, 3)]);
}

#[test]
fn every_promise_holds_for_real_nodes_while_lanes_change_under_faults() {
    simulate_until_shown(
        0..100,
        &["--change-lanes"],
        &[(&["keys reused", "lanes added", "lanes retired", "order logs resumed"], 10)],
    );
}

#[test]
fn kafka_clients_of_real_nodes_get_every_promise_under_faults_and_while_lanes_change() {
    simulate_until_shown(
        0..40,
        &["--native", "--small-limits"],
        &[(
            &[
                "produced batches acknowledged",
                "sequences used again",
                "state syncs",
                "pieces spilled",
            ],
            10,
        )],
    );
    simulate_until_shown(
        0..40,
        &["--native", "--change-lanes"],
        &[(&["produced batches acknowledged", "lanes added", "lanes retired"], 10)],
    );
}

/// The simulated producers accept `REQUEST_TIMED_OUT` only where something may stall the ledger.
#[test]
fn undisturbed_real_nodes_never_ask_a_producer_to_send_a_batch_again() {
    let text = simulate(&["0..20", "--native", "--without-faults"]);
    expect_paths(&text, &["batches that may not time out"], 10);
}

#[test]
fn results_keep_their_true_dates_while_all_clocks_are_set_back() {
    let text = simulate(&["0..20", "--native", "--without-faults", "--slow-clocks"]);
    expect_paths(&text, &["clocks set back"], 10);
}

#[test]
fn the_pages_of_real_nodes_equal_the_serial_run_under_faults() {
    simulate_until_shown(
        0..24,
        &["--pages", "--small-limits"],
        &[(&["full pages", "last pages"], 50)],
    );
}

#[test]
fn every_promise_holds_for_real_nodes_in_slices_and_spills_and_under_backpressure() {
    let rare_paths = [
        "backpressure for a checkpoint",
        "backpressure for the publisher",
        "epochs in slices",
        "epochs without a plan",
        "generations flushed",
        "kept payloads spilled",
        "pieces spilled",
    ];
    simulate_until_shown(0..100, &["--small-limits"], &[(&rare_paths, 10)]);
}

#[test]
fn results_flow_and_every_promise_holds_for_real_nodes_without_any_one_zone() {
    simulate_until_shown(
        0..60,
        &["--zones"],
        &[
            (&["zones crashed", "zones cut off", "zones done without"], 10),
            (&["idle ledgers measured"], 3),
        ],
    );
}

#[test]
fn no_event_waits_half_a_second_in_a_resize_or_an_activation() {
    for seeds in ["13..15", "28..30", "43..45"] {
        expect_paths(&simulate(&[seeds, "--waits"]), &["loads timed"], 2);
    }
}

#[test]
fn no_event_waits_half_a_second_while_a_zone_link_or_process_is_dead_slow_or_cut_off() {
    for (seeds, loads) in [("0..13", 13), ("15..28", 13)] {
        expect_paths(&simulate(&[seeds, "--waits"]), &["loads timed"], loads);
    }
}

#[test]
fn no_event_waits_half_a_second_while_two_zones_part_and_every_lane_is_busy() {
    expect_paths(&simulate(&["0..4", "--waits", "--busy-split"]), &["loads timed"], 4);
}

#[test]
fn every_promise_holds_while_two_releases_are_mixed_under_faults_and_the_upgrade_is_finished() {
    let text = simulate(&["0..40", "--upgrade"]);
    expect_paths(&text, &["upgrades finished"], 40);
    expect_paths(&text, &["old binaries turned away"], 3);
    simulate_until_shown(
        40..60,
        &["--upgrade", "--native", "--backup"],
        &[(&["upgrades finished", "moments restored"], 10)],
    );
}

#[test]
fn no_event_waits_half_a_second_while_a_release_goes_forward_back_and_forward() {
    expect_paths(
        &simulate(&["0..2", "--upgrade", "--waits"]),
        &["loads timed", "upgrades finished"],
        2,
    );
}

#[test]
fn an_idle_ledger_asks_its_store_hardly_anything() {
    simulate_until_shown(200..208, &["--zones", "--native"], &[(&["idle ledgers measured"], 1)]);
}

#[test]
fn no_record_is_lost_while_log_servers_change_and_the_store_moves_beside_a_dropped_voter() {
    let paths = [
        "changes beside a dead log server",
        "commands delayed",
        "pairs' voters away in turn",
        "stores moved",
    ];
    simulate_until_shown(0..24, &["--change-log", "--change-lanes"], &[(&paths, 5)]);
}

#[test]
fn a_backup_restores_the_serial_run_whenever_all_else_is_destroyed() {
    for mode in ["--pages", "--native", "--change-lanes"] {
        simulate_until_shown(
            0..50,
            &["--backup", mode],
            &[
                (&["moments restored", "followers killed"], 13),
                (&["followers overtaken", "leases waited out", "returns after a fence"], 5),
            ],
        );
    }
}

#[test]
fn an_application_that_is_not_deterministic_stops_every_real_node() {
    simulate(&["0..100", "--flawed"]);
}

/// Every thread must run at the same nanosecond, and every byte that is sent must be the same.
#[test]
fn a_seed_of_real_nodes_replays_exactly_also_with_a_trace() {
    simulate(&["200..220", "--twice"]);
}
