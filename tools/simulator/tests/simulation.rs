//! The engine under simulation. Replay a failing seed with `simulate SEED --trace`.

use ledgerline_simulator::{Flaw, Scenario};
use rayon::prelude::*;

use crate::sweeps::run_all;

mod sweeps;

#[test]
fn every_promise_holds_under_faults_for_2000_seeds() {
    const PARTS_IN_SLICES: &str = "parts side by side in slices";
    let mut coverage = run_all((0..2000).map(Scenario::from_seed));
    // Hardly one seed in 200 takes that path, so one whose settings suit it runs again. It counts for no other.
    let with_parts = run_all((2000..2040).map(|seed| {
        let mut scenario = Scenario::from_seed(1856);
        scenario.seed = seed;
        scenario
    }));
    *coverage.0.get_mut(PARTS_IN_SLICES).expect("some seed takes it") +=
        with_parts.0[PARTS_IN_SLICES];
    let outcomes = [
        "applied",
        "aborted",
        "refused",
        "insufficient_funds",
        "malformed",
        "panicked",
        "too_large",
        "undeclared_access",
    ];
    let rare_paths = [
        "answers from checkpoints",
        "checkpoints",
        "copies expired",
        "copies stale",
        "crashes",
        "payloads resent",
        "epochs with undeclared events",
        "events replied to",
        "fetches cut short",
        "foreign records stepped over",
        "holds",
        "state syncs",
        "keys reused",
        "late partitions",
        "later slices",
        "posts handed over",
        "posts turned away",
        "reads answered",
        "reads deferred",
        "replicas done without",
        "requests split",
        "resident tables evicted",
        "resident tables evicted within an epoch",
        "resident tables refused",
        "result backlogs",
        "result batches refused",
        "result batches repeated",
        "result batches stuck",
        "result tails lost",
        "keys ruled out",
        "results partitions released",
        "results recalled",
        "rows flushed",
        "parts set aside",
        "rows spilled",
        "searches for receipts",
        "source records lost",
        "sources paused",
        "epochs with events both in their lanes and on the hub",
        "parts side by side",
        PARTS_IN_SLICES,
        "twins",
    ];
    for what in outcomes.into_iter().chain(rare_paths) {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 20, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn every_promise_holds_while_layouts_and_versions_change_under_faults() {
    let coverage = run_all((0..2000).map(|seed| Scenario::from_seed(seed).with_reconfigurations()));
    let rare_paths = [
        "ends of configurations found in the checkpoint store",
        "faults during a reconfiguration",
        "layouts changed",
        "results recalled",
        "versions activated",
    ];
    for what in rare_paths {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn native_topics_keep_every_promise_through_faults_new_lanes_deploys_and_lone_survivors() {
    let coverage = run_all((0..1200).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_native_topics();
        match seed % 4 {
            0 => scenario,
            1 => scenario.with_lane_changes(),
            2 => scenario.with_builds(),
            _ => scenario.with_lane_changes().with_expiry().with_lone_survivors(),
        }
    }));
    for what in [
        "produced batches repeated",
        "sequences used again",
        "lanes retired",
        "partitions moved",
        "state syncs",
    ] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 100, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn scans_appends_and_look_ups_equal_the_serial_run_beside_every_other_feature() {
    let coverage = run_all((0..800).map(|seed| {
        let mut scenario = Scenario::from_seed(seed).with_scopes();
        scenario.has_verdicts = seed % 5 == 0;
        match seed % 8 {
            0 | 1 => scenario,
            2 => scenario.with_expiry().with_outputs(),
            3 => scenario.with_reconfigurations().with_resends(),
            4 => scenario.with_lane_changes().with_outputs(),
            5 => scenario.with_timers(),
            6 => scenario.with_native_topics(),
            _ => scenario.with_builds(),
        }
    }));
    let rounds = ["in sliced epochs", "in epochs with undeclared events"];
    let rounds = rounds.map(|kind| format!("rounds {kind}"));
    for what in rounds
        .iter()
        .map(String::as_str)
        .chain(["rows flushed", "epochs with events both in their lanes and on the hub"])
    {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 100, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn indexes_equal_a_search_of_all_rows_beside_every_other_feature() {
    let coverage = run_all((0..280).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_indexes();
        let scenario = if seed % 2 == 0 { scenario.with_scopes() } else { scenario };
        match seed % 7 {
            0 => scenario,
            1 => scenario.with_expiry().with_outputs(),
            2 => scenario.with_reconfigurations().with_resends(),
            3 => scenario.with_lane_changes().with_outputs(),
            4 => scenario.with_timers(),
            5 => scenario.with_native_topics(),
            _ => scenario.with_builds(),
        }
    }));
    assert!(coverage.0.get("not_unique").is_some_and(|&count| count >= 100));
}

#[test]
fn indexes_equal_a_search_of_all_rows_when_some_events_are_rejected_as_poison() {
    let coverage = run_all((0..48).map(|seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.has_verdicts = true;
        let scenario = scenario.with_indexes();
        if seed % 3 == 0 { scenario.with_expiry().with_outputs() } else { scenario }
    }));
    assert!(coverage.0["poison"] >= 20 && coverage.0["not_unique"] >= 20);
}

#[test]
fn entries_of_indexes_count_toward_an_events_keys_and_must_fit_at_each_look_up() {
    let coverage = run_all((0..20).map(Scenario::at_limits_of_indexes));
    for what in ["too_many_keys", "too_large"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 20, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn pages_equal_the_serial_run_under_faults_expiry_reconfigurations_and_deploys() {
    let coverage = run_all((0..800).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_pages();
        match seed % 5 {
            0 => scenario,
            1 => scenario.with_expiry(),
            2 => scenario.with_reconfigurations().with_expiry(),
            3 => scenario.with_lane_changes(),
            _ => scenario.with_builds(),
        }
    }));
    for what in [
        "empty pages",
        "full pages",
        "last pages",
        "rows flushed",
        "epochs with events both in their lanes and on the hub",
    ] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 100, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn an_id_keeps_its_outcome_though_the_engine_rejects_it_as_poison_or_too_large() {
    let coverage = run_all((0..200).map(|seed| {
        let mut scenario = Scenario::from_seed(seed).with_reconfigurations().with_resends();
        scenario.has_verdicts = seed % 2 == 0;
        scenario
    }));
    assert!(coverage.0["poison"] >= 200 && coverage.0["too_large"] >= 200);
}

#[test]
fn timers_fire_once_and_never_early_under_faults_and_every_kind_of_change() {
    let coverage = run_all((0..240).map(|seed| {
        let mut scenario = Scenario::from_seed(seed).with_timers();
        scenario.has_verdicts = seed % 5 == 0;
        match seed % 6 {
            0 => scenario.with_reconfigurations(),
            1 => scenario.with_lane_changes(),
            2 => scenario.with_resends(),
            3 => scenario.with_builds(),
            4 => scenario.with_lone_survivors(),
            _ => scenario,
        }
    }));
    for what in ["timers fired", "timers withdrawn", "enqueued events", "searches for timers"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn each_id_runs_once_while_builds_are_deployed() {
    let scenarios = (0..200).map(|seed| Scenario::from_seed(seed).with_builds().with_resends());
    let coverage = run_all(scenarios);
    assert!(coverage.0["repeats"] >= 200 && coverage.0["builds that exit alone"] >= 20);
}

#[test]
fn each_id_runs_once_under_faults_and_while_layouts_and_versions_change() {
    let coverage = run_all((0..600).map(|seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.limits.transaction_bytes = ledgerline_api::erased::MAX_TRANSACTION_BYTES;
        match seed % 3 {
            0 => scenario.with_resends(),
            1 => scenario.with_reconfigurations().with_resends(),
            _ => scenario.with_lane_changes().with_resends(),
        }
    }));
    for what in ["repeats of applied events", "repeats of rejections", "repeats with another body"]
    {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn every_promise_holds_while_lanes_change_under_faults() {
    let coverage = run_all((0..1000).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_lane_changes();
        match seed % 5 {
            0 => scenario.with_lone_survivors(),
            1 => scenario.with_expiry(),
            _ => scenario,
        }
    }));
    let rare_paths = [
        "answers from checkpoints",
        "keys inherited",
        "lanes added",
        "lanes retired",
        "lanes taken up again",
        "partitions moved",
    ];
    for what in rare_paths {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn every_promise_holds_while_rows_expire_and_clocks_leap_under_faults() {
    let coverage = run_all((0..600).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_expiry();
        if seed % 3 == 0 { scenario.with_reconfigurations() } else { scenario }
    }));
    for what in ["clock leaps", "expired rows dropped", "expired rows fetched", "rows expired"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn emits_and_changes_are_those_of_the_serial_run_under_all_faults() {
    let coverage = run_all((0..900).map(|seed| {
        let mut scenario = Scenario::from_seed(seed).with_outputs();
        scenario.has_verdicts = seed % 5 == 0;
        if seed % 7 < 3 {
            scenario = scenario.with_native_topics();
        }
        match seed % 6 {
            0 if seed % 4 == 0 => scenario.with_timers(),
            0 => scenario,
            1 => scenario.with_lane_changes(),
            2 => scenario.with_reconfigurations().with_expiry(),
            3 => scenario.with_resends(),
            4 => scenario.with_lone_survivors(),
            _ => scenario.with_builds(),
        }
    }));
    let rare_paths = [
        "records emitted",
        "inserts in the feed",
        "updates in the feed",
        "deletes in the feed",
        "expiries in the feed",
        "feeds changed",
        "result backlogs",
        "results recalled",
    ];
    for what in rare_paths {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn a_repeated_id_emits_nothing_while_layouts_and_versions_change() {
    let coverage = run_all((0..60).map(|seed| {
        let mut scenario = Scenario::from_seed(seed);
        scenario.has_verdicts = seed % 5 == 0;
        scenario.with_reconfigurations().with_resends().with_outputs()
    }));
    for what in ["layouts changed", "versions activated", "repeats", "records emitted"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 10, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn results_flow_with_one_replica_of_each_shard_whatever_it_has_slept_through() {
    let coverage = run_all((0..900).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_lone_survivors();
        match seed % 3 {
            0 => scenario,
            1 => scenario.with_reconfigurations(),
            _ => scenario.with_expiry(),
        }
    }));
    for what in ["layouts changed", "reads of a trimmed order log", "sleepers", "state syncs"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn one_machines_wrong_clock_hurts_no_other_machines_requests_under_faults() {
    let coverage = run_all((0..400).map(|seed| {
        let mut scenario = Scenario::from_seed(seed);
        if seed % 4 == 0 {
            scenario = Scenario::with_shape(seed, 1, 1);
            scenario.lanes = 1;
        }
        scenario.with_wrong_clock()
    }));
    for what in ["times refused", "wrong times admitted"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 20, "the seeds show `{what}` only {count} times");
    }
}

#[test]
fn times_that_a_wrong_clock_let_in_are_not_refused_when_they_really_come() {
    let coverage = run_all((0..100).map(Scenario::with_one_clock_put_right));
    assert!(coverage.0["wrong times admitted"] >= 20);
}

#[test]
fn no_line_of_a_request_runs_once_its_client_may_know_that_it_has_expired() {
    let coverage = run_all((0..600).map(|seed| {
        let scenario = Scenario::from_seed(seed);
        let mut scenario = match seed % 3 {
            0 => scenario,
            1 => scenario.with_lane_changes(),
            _ => scenario.with_expiry(),
        };
        scenario.has_seals = true;
        scenario
    }));
    assert!(coverage.0["requests sealed"] >= 200);
}

#[test]
fn every_promise_holds_when_some_events_are_rejected_as_poison() {
    let coverage = run_all((0..200).map(|seed| {
        let mut scenario = Scenario::from_seed(seed).with_reconfigurations();
        scenario.has_verdicts = true;
        scenario
    }));
    assert!(coverage.0["poison"] >= 200);
}

#[test]
fn on_1_to_64_shards_late_and_doubled_messages_leave_the_run_serial() {
    run_all((1..=64).map(|shards| {
        let mut scenario = Scenario::with_shape(shards.into(), shards, 1).without_faults();
        (scenario.late_percent, scenario.doubled_percent) = (1, 20);
        scenario
    }));
}

/// The time is simulated, so this is about the protocol's timeouts, and not the machine's speed.
#[test]
fn losing_any_one_replica_delays_no_result_by_a_quarter_of_a_second() {
    (0..150).into_par_iter().for_each(|seed| {
        let wait = Scenario::failover(seed, 4, 2).run().map(|summary| summary.longest_wait);
        assert!(matches!(wait, Ok(wait) if wait.as_millis() < 250), "seed {seed}: {wait:?}");
    });
}

#[test]
fn no_order_of_deploying_builds_changes_an_answer_or_halts_the_ledger_under_faults() {
    let coverage = run_all((0..1200).map(|seed| {
        let scenario = Scenario::from_seed(seed).with_builds();
        match seed % 6 {
            0 => scenario.with_lane_changes(),
            1 => scenario.with_lone_survivors(),
            2 => {
                let mut scenario = scenario.with_expiry();
                scenario.has_verdicts = true;
                scenario
            }
            _ => scenario,
        }
    }));
    for what in ["builds on trial", "builds that exit alone", "shadows"] {
        let count = coverage.0.get(what).copied().unwrap_or(0);
        assert!(count >= 200, "the seeds show `{what}` only {count} times");
    }
}

/// The time is simulated. Only a rollout that takes all of a shard's replicas first makes events wait.
#[test]
fn a_rollout_ends_in_any_order_and_neither_it_nor_a_hotfix_delays_a_result_by_a_second() {
    (0..90).into_par_iter().for_each(|seed| {
        let wait = Scenario::any_rollout(seed).run().map(|summary| summary.longest_wait);
        let is_shuffled = seed % 3 == 1;
        assert!(matches!(wait, Ok(it) if is_shuffled || it.as_secs() < 1), "seed {seed}: {wait:?}");
    });
}

#[test]
fn a_seed_replays_exactly() {
    (0..40).into_par_iter().for_each(|seed| {
        let [first, second] = [(); 2].map(|()| Scenario::from_seed(seed).run());
        assert_eq!(first, second, "seed {seed}");
    });
}

#[test]
fn an_application_that_is_not_deterministic_halts_the_ledger() {
    let flaws = Flaw::ALL.into_iter().cycle();
    run_all((0..300).zip(flaws).map(|(seed, flaw)| {
        let (shards, replicas) = (1 + (seed % 5) as u16, 2 + (seed % 2) as u8);
        Scenario::with_shape(seed, shards, replicas).with_flaw(flaw)
    }));
}

/// The hub's shard exchanges a few payloads with every other, however many events share rows.
#[test]
fn the_busiest_nodes_messages_per_epoch_grow_no_faster_than_the_node_count() {
    let runs = [(64, 4), (256, 4), (256, 12)].par_iter().map(|&(shards, groups)| {
        let summary = Scenario::fan_out(shards, groups).run().expect("answers are right");
        let busiest = summary.busiest_node_messages;
        assert!(busiest.len() >= 20, "only {} epochs were counted", busiest.len());
        f64::from(busiest.iter().sum::<u32>()) / busiest.len() as f64
    });
    let [small, large, more_groups] = runs.collect::<Vec<_>>()[..] else { unreachable!() };
    assert!(large < 4.0 * small, "{small} messages on 128 nodes, and {large} on 512");
    assert!(large < 2_800.0, "{large} messages on 512 nodes, where about 2,550 are known");
    assert!(more_groups < 1.5 * large, "{large} for 4 groups, and {more_groups} for 12");
}
