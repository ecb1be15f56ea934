//! The hub under simulation. Replay a failing seed with `simulate SEED --trace`, and its other options.

use ledgerline_simulator::{Coverage, Flaw, Scenario};

use crate::sweeps::run_all;

mod sweeps;

fn assert_reached(coverage: &Coverage, least: u64, paths: &[&str]) {
    for what in paths {
        let count = coverage.0.get(*what).copied().unwrap_or(0);
        assert!(count >= least, "the seeds show `{what}` only {count} times");
    }
}

/// Replicas compare their payloads, so one whose marks differ after a restore halts the run.
#[test]
fn every_promise_holds_under_faults_and_a_restored_replica_has_the_marks_of_one_that_ran_on() {
    let coverage = run_all((0..600).map(Scenario::from_seed));
    let paths = [
        "crashes",
        "state syncs",
        "later slices",
        "rounds",
        "too_large",
        "reads deferred",
        "rows flushed",
        "resident tables evicted",
        "payloads resent",
        "parts side by side",
        "parts side by side in slices",
        "epochs with events both in their lanes and on the hub",
    ];
    assert_reached(&coverage, 5, &paths);
}

#[test]
fn every_feature_equals_the_serial_run() {
    let coverage = run_all((0..720).map(|seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.has_verdicts = seed % 5 == 0;
        match seed % 12 {
            0 | 1 => scenario.with_scopes(),
            2 => scenario.with_scopes().with_expiry().with_outputs(),
            3 => scenario.with_reconfigurations().with_scopes().with_resends(),
            4 | 5 => scenario.with_indexes(),
            6 => scenario.with_indexes().with_expiry().with_outputs(),
            7 => scenario.with_timers(),
            8 => scenario.with_lane_changes().with_native_topics(),
            9 => scenario.with_builds().with_pages(),
            10 => scenario.with_reconfigurations().with_resends().with_outputs(),
            _ => scenario.with_lone_survivors(),
        }
    }));
    assert_reached(&coverage, 20, &["layouts changed", "rounds", "later slices"]);
}

#[test]
fn a_lone_node_looks_rows_up_where_they_are() {
    let coverage = run_all((0..240).map(|seed| {
        let mut scenario = Scenario::with_shape(seed, 1, 1);
        scenario.has_verdicts = seed % 5 == 0;
        match seed % 4 {
            0 => scenario.with_scopes(),
            1 => scenario.with_scopes().with_expiry().with_outputs(),
            2 => scenario.with_indexes(),
            _ => scenario.with_indexes().with_expiry().with_timers(),
        }
    }));
    assert_reached(&coverage, 20, &["rounds", "later slices", "resident tables evicted"]);
}

/// The seed picks the replica and its fate, so a quarter of the runs lose one of the hub's.
#[test]
fn losing_any_one_replica_even_of_the_hub_delays_no_result_by_a_quarter_of_a_second() {
    for seed in 0..24 {
        let mut scenario = Scenario::failover(seed, 4, 2);
        scenario.lent_epochs = 6;
        let wait = scenario.run().map(|summary| summary.longest_wait);
        assert!(wait.as_ref().is_ok_and(|wait| wait.as_millis() < 250), "seed {seed}: {wait:?}");
    }
}

#[test]
fn an_application_that_is_not_deterministic_halts_the_ledger() {
    run_all(
        (0..120).zip(Flaw::ALL.into_iter().cycle()).map(|(seed, flaw)| {
            Scenario::with_shape(seed, 1 + (seed % 4) as u16, 2).with_flaw(flaw)
        }),
    );
}

#[test]
fn it_runs_on_up_to_64_shards() {
    let shards = [1, 2, 3, 5, 16, 17, 31, 49, 64];
    run_all(shards.map(|shards| Scenario::with_shape(shards.into(), shards, 1).without_faults()));
}
