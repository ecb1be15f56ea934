//! Scenarios that aim at the hub's own hazards. Those of `simulation.rs` run on it too.

use ledgerline_simulator::{Coverage, Fault, Scenario};
use rayon::prelude::*;

use crate::sweeps::run_all;

mod sweeps;

const BOTH: &str = "epochs with events both in their lanes and on the hub";

fn assert_reached(coverage: &Coverage, least: u64, paths: &[&str]) {
    for what in paths {
        let count = coverage.0.get(*what).copied().unwrap_or(0);
        assert!(count >= least, "the seeds show `{what}` only {count} times");
    }
}

/// Replicas compare their payloads, so one whose marks differ after a restore halts the run.
#[test]
fn a_restored_replica_has_the_marks_of_one_that_ran_on() {
    let coverage = run_all((0..120).map(|seed| {
        let mut scenario = Scenario::with_shape(seed, 1 + (seed % 3) as u16, 2);
        (scenario.lent_epochs, scenario.faults) = (9, vec![Fault::Crash]);
        if seed % 2 == 0 { scenario } else { scenario.with_scopes() }
    }));
    assert_reached(&coverage, 100, &["crashes", "checkpoints", BOTH]);
}

#[test]
fn jobs_may_finish_in_any_order() {
    let coverage = run_all((0..60).map(|seed| {
        let scenario = Scenario::with_shape(seed, 1 + (seed % 3) as u16, 2).with_slow_jobs();
        if seed % 4 == 0 { scenario.with_scopes() } else { scenario }
    }));
    assert_reached(&coverage, 20, &["jobs overtaken by two epochs", "parts side by side", BOTH]);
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

#[test]
fn a_look_up_after_a_slice_that_uses_no_row_sees_the_epoch_before() {
    let coverage = run_all((0..120).map(|seed| {
        let shards = if seed % 4 == 0 { 2 } else { 1 };
        let scenario = Scenario::with_shape(seed, shards, 1).with_spells();
        if seed % 2 == 0 { scenario } else { scenario.with_slow_jobs() }
    }));
    assert_reached(&coverage, 100, &["rounds", "later slices"]);
}

#[test]
fn a_dead_or_paused_replica_of_the_hub_delays_no_result_by_a_quarter_of_a_second() {
    (0..24).into_par_iter().for_each(|seed| {
        let wait = Scenario::hub_outage(seed, 4, 1).run().map(|summary| summary.longest_wait);
        assert!(wait.as_ref().is_ok_and(|wait| wait.as_millis() < 250), "seed {seed}: {wait:?}");
    });
}

#[test]
fn every_promise_holds_when_the_whole_hub_dies_or_pauses_and_comes_back() {
    let coverage =
        run_all((0..40).map(|seed| Scenario::hub_outage(seed, 2 + (seed % 3) as u16, 2)));
    assert_reached(&coverage, 20, &["crashes", "payloads resent", BOTH]);
}

#[test]
fn it_runs_on_up_to_64_shards() {
    let shards = [1, 2, 3, 5, 16, 17, 31, 49, 64];
    run_all(shards.map(|shards| Scenario::with_shape(shards.into(), shards, 1).without_faults()));
}
