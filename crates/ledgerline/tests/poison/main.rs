//! An event that hangs or crashes the application has a way out, and no other event has.
//!
//! The tests start this same executable as their nodes, so they have their own `main`.

mod application;
mod cluster;
mod embedded;
mod endings;
#[path = "../harness/mod.rs"]
mod harness;
mod local;
mod site;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use serde_json::{Value, json};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
const HEALTHY: &str = r#"{"key":1}"#;
/// The least that the command takes.
const TIME_LIMIT: [&str; 2] = ["--time-limit", "10"];

macro_rules! tests {
    ($($test:path),* $(,)?) => { [$(harness::test(stringify!($test), $test)),*] };
}

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    if arguments.iter().any(|it| it == "--config" || it == "--dir")
        || arguments == ["poison", "try"]
    {
        return ledgerline::main(application::build());
    }
    let tests = tests![
        embedded::a_hang_at_any_stage_is_named_and_rejected_without_a_restart,
        embedded::a_hang_on_rows_that_were_looked_up_is_tried_on_those_rows,
        embedded::crashes_at_every_stage_of_one_batch_are_named_and_rejected_in_turn,
        embedded::hangs_in_two_chunks_on_a_small_node_are_named_and_rejected_in_turn,
        embedded::hangs_on_two_threads_of_one_epoch_are_both_named_and_rejected_in_any_order,
        embedded::two_hangs_in_one_large_group_are_named_and_rejected_in_turn,
        embedded::an_interrupted_command_rejects_nothing_and_can_be_repeated,
        embedded::a_slow_event_before_a_poison_one_is_waited_for,
        embedded::a_backup_ends_before_an_event_that_hangs_and_then_replays_its_verdict,
        embedded::an_event_that_passes_its_trial_is_run,
        embedded::a_slow_event_that_was_answered_is_never_rejected,
        embedded::a_start_finishes_an_unfinished_checkpoint_and_runs_none_of_its_events_again,
        embedded::an_event_that_an_unfinished_checkpoint_depends_on_is_not_rejected,
        embedded::an_event_that_an_earlier_build_answered_is_not_rejected,
        embedded::an_event_is_judged_by_the_version_that_runs_it_also_during_an_activation,
        endings::an_event_that_ends_the_process_in_any_way_is_named_and_rejected,
        endings::an_event_that_overflows_the_stack_by_a_little_is_rejected,
        endings::the_command_waits_for_a_node_that_is_starting,
        endings::an_event_in_which_the_node_is_killed_again_and_again_runs_by_itself,
        endings::a_trial_that_is_killed_from_outside_proves_nothing,
        endings::an_event_that_was_answered_is_not_rejected_though_it_now_ends_the_process,
        endings::a_verdict_does_not_hide_that_a_later_event_was_answered,
        cluster::poison_events_get_one_result_each_which_outlasts_wiped_disks_and_a_resize,
        cluster::a_paused_node_blocks_a_verdict_and_if_given_up_rejoins_without_diverging,
        cluster::a_posted_event_whose_result_reached_kafka_is_not_rejected,
        local::a_cluster_without_kafka_comes_up_far_enough_to_reject_an_event,
        local::a_verdict_rejects_no_other_event_after_the_order_log_has_lost_its_own,
        local::a_verdict_on_the_last_batch_holds_in_the_export_of_a_halted_ledger,
        local::a_node_that_was_given_up_and_ran_the_event_keeps_none_of_its_writes,
        cluster::an_event_whose_result_is_published_is_not_rejected,
    ];
    harness::run(tests)
}

fn failing(stage: &str, how: &str) -> String {
    json!({"key": 1, "at": stage, "how": how}).to_string()
}

/// An event that hangs in `apply` for as long as there is no file at `gate`.
fn waiting_for(gate: &Path) -> String {
    json!({"key": 1, "at": "apply", "how": "wait", "gate": gate}).to_string()
}

fn eventually<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, PATIENCE, look)
}

/// The first alert about a poison event in the output of `status --json`: its event and message.
fn alert_in(overview: &str) -> Option<(String, String)> {
    let overview: Value = serde_json::from_str(overview).ok()?;
    let nodes = overview["nodes"].as_array()?.iter();
    let mut alerts = nodes.filter_map(|node| node["status"]["alerts"].as_array()).flatten();
    let alert = alerts.find(|alert| alert["kind"] == "poison_event")?;
    Some((alert["subject"].as_str()?.into(), alert["message"].as_str()?.into()))
}

#[track_caller]
fn assert_holds(text: &str, part: &str) {
    assert!(text.contains(part), "`{part}` is not in:\n{text}");
}

/// A copy of this executable that behaves the same, and has another digest.
fn another_build(folder: &Path) -> PathBuf {
    let path = folder.join("another-build");
    fs::copy(std::env::current_exe().unwrap(), &path).unwrap();
    fs::File::options().append(true).open(&path).unwrap().write_all(b"!").unwrap();
    path
}

/// Leaves checkpoints to those who ask for one, so that a restart replays all since.
fn checkpoint_only_on_request(config: &Path) {
    tune(config, "checkpoint_interval_ms", 3_600_000);
}

fn tune(config: &Path, name: &str, value: i64) {
    let mut table: toml::Table = fs::read_to_string(config).unwrap().parse().unwrap();
    let tuning = table.entry("tuning").or_insert_with(|| toml::Table::new().into());
    tuning.as_table_mut().unwrap().insert(name.into(), value.into());
    fs::write(config, table.to_string()).unwrap();
}
