//! An application that is not deterministic stops every node loudly, and keeps them stopped.
//!
//! The test starts this same executable as its nodes, so it has its own `main`.

mod activations;
mod backups;
mod builds;
#[path = "../harness/mod.rs"]
mod harness;
mod lost_disks;
mod replay;
mod rollouts;
mod salvage;
mod samples;
mod timers;
mod upgrades;

use std::process::ExitCode;

use ledgerline::{Application, ApplicationBuilder, Event, Keys, Rejection, Table, Transaction};
use ledgerline_local::{Service, TestLedger};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const MARKS: Table<u32, Mark> = Table::new("marks", &["id"]).placed_by(builds::place);

#[derive(Serialize, Deserialize)]
struct Mark {
    value: u32,
}

/// Lets the process's id into one place, and so comes out differently on every replica.
#[derive(Deserialize)]
struct Leak {
    into: String,
}

impl Leak {
    fn value_for(&self, place: &str) -> u32 {
        if self.into == place { std::process::id() } else { 0 }
    }
}

impl Event for Leak {
    type Output = Mark;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(MARKS, &self.value_for("key"));
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Mark, Rejection> {
        transaction.put(MARKS, &self.value_for("key"), &Mark { value: self.value_for("row") });
        Ok(Mark { value: self.value_for("result") })
    }
}

fn replicas_that_disagree_stop_the_ledger(shards: u16, place: &str) {
    let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(binary, shards, 2, no_tables.path());
    ledger.start();
    let (path, first) = ("/v1/streams/leaks/events", &ledger.nodes[0]);
    first.post(path, r#"{"into":"nothing"}"#);
    // The node may answer before it hears from its sibling, or stop first.
    let _ = first.request("POST", path, &format!(r#"{{"into":"{place}"}}"#));
    for node in &ledger.nodes {
        let words = node.last_words();
        assert!(words.contains("error: ") && words.contains("deterministic"), "{words}");
    }
    let refusal = ledger.run(&["node", "--name", &first.name()]).unwrap_err();
    assert!(refusal.contains("halted"), "{refusal}");
}

fn version(number: u32, marks: Table<u32, Mark>) -> ApplicationBuilder {
    let tables = Application::builder("leaky", number).table(marks).table(salvage::NOTES);
    let streams = tables.stream::<Leak>("leaks", 1).stream::<replay::Add>("adds", 1);
    streams.stream::<salvage::Append>("appends", 1)
}

/// The application that this executable holds, which its file's name decides.
fn application() -> Application {
    let others = [
        upgrades::application,
        samples::application,
        activations::application,
        timers::application,
    ];
    others.into_iter().find_map(|application| application()).unwrap_or_else(|| {
        let first = version(1, MARKS).build().unwrap();
        match builds::marks_of_second_version() {
            Some(marks) => version(2, marks).upgrades(first).build().unwrap(),
            None => first,
        }
    })
}

macro_rules! tests {
    ($($test:path),* $(,)?) => { [$(harness::test(stringify!($test), $test)),*] };
}

fn main() -> ExitCode {
    if std::env::args().any(|argument| ["--config", "--dir", "--from"].contains(&&*argument)) {
        if builds::is_build(rollouts::FLAWED_RELEASE) {
            ledgerline_upgrades::become_next_release();
        }
        if std::env::args().any(|argument| argument == upgrades::PROPOSE) {
            upgrades::exit_at_proposal(application());
        }
        return ledgerline::main(application());
    }
    let leaks = [(2, "key"), (2, "row"), (2, "result"), (1, "row"), (1, "result")];
    let disagreements = leaks.map(|(shards, place)| {
        let name = format!("replicas_that_disagree_on_a_{place}_stop_{shards}_shards");
        harness::test(name, move || replicas_that_disagree_stop_the_ledger(shards, place))
    });
    let tests = tests![
        replay::an_embedded_ledger_refuses_a_replay_that_changes_a_result_or_a_row,
        replay::a_clean_stop_leaves_a_changed_build_nothing_to_replay,
        replay::a_cluster_halts_at_a_replay_that_changes_a_result_and_goes_on_with_the_old_build,
        backups::the_moments_after_accepted_changes_are_restored_and_checked,
        backups::a_restore_by_other_logic_names_the_build_that_it_needs_and_halts_nothing,
        backups::a_hotfix_takes_over_from_a_backup_that_ends_at_its_first_event,
        backups::changed_logic_takes_over_from_a_backup_only_on_the_operators_word,
        lost_disks::no_build_changes_a_result_after_the_loss_of_every_disk,
        lost_disks::a_node_that_was_down_does_not_change_what_only_its_lost_sibling_answered,
        builds::a_build_that_places_one_stored_key_elsewhere_is_refused,
        builds::a_version_is_refused_for_a_key_that_was_stored_after_its_build_had_started,
        builds::a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation,
        builds::a_build_is_refused_for_a_key_that_was_stored_after_a_sibling_had_tried_it,
        builds::a_build_is_refused_for_a_key_of_any_shard,
        rollouts::a_build_that_disagrees_exits_alone_while_the_ledger_goes_on,
        rollouts::a_hotfix_on_every_node_of_a_killed_cluster_leaves_the_earlier_build_free_to_go_on,
        rollouts::a_build_that_agrees_is_rolled_out_under_load_in_any_order,
        rollouts::status_says_that_results_wait_while_no_build_runs_in_every_shard,
        rollouts::a_layout_in_which_no_build_has_every_shard_is_refused,
        rollouts::a_build_that_was_refused_takes_over_only_on_the_operators_word,
        rollouts::changed_logic_is_refused_by_an_idle_cluster_and_a_build_that_agrees_is_not,
        rollouts::changed_logic_is_refused_after_the_node_that_saw_the_event_has_left,
        replay::changed_logic_takes_an_idle_ledger_over_only_on_the_operators_word,
        rollouts::a_hotfix_is_rolled_back_under_load,
        rollouts::a_release_that_gives_other_results_answers_nothing_and_leaves_the_way_back,
        timers::a_hotfix_and_its_rollback_take_over_while_timers_fire,
        timers::overdue_timers_of_two_streams_fire_earliest_first,
        upgrades::a_build_that_stores_a_column_in_another_form_is_refused,
        upgrades::an_older_ledger_refuses_another_form_once_it_has_run,
        upgrades::an_older_ledger_is_not_restored_in_another_form,
        upgrades::a_version_is_activated_only_if_it_reads_every_stored_row,
        upgrades::a_version_does_not_begin_if_it_misreads_a_row_that_came_during_its_activation,
        upgrades::an_older_ledger_refuses_its_first_start_until_the_application_is_confirmed_unchanged,
        upgrades::a_resize_that_an_earlier_release_proposed_is_resumed,
        samples::an_embedded_ledger_refuses_a_version_that_would_reject_a_kept_event,
        samples::a_cluster_refuses_a_version_that_would_reject_a_kept_event,
        activations::a_command_of_another_build_than_the_nodes_activates_nothing,
        activations::an_interrupted_activation_is_checked_again_by_the_build_that_finishes_it,
        activations::a_version_is_refused_if_it_cannot_parse_a_pending_timer,
        activations::a_build_that_arrives_after_the_approval_is_checked_before_the_version_begins,
        activations::a_rare_kind_of_event_is_tried_even_after_a_kill_at_its_checkpoint,
        activations::a_build_is_refused_if_its_default_would_change_a_stored_row,
        salvage::a_table_in_rocksdb_is_written_back_to_a_store_that_has_lost_it,
    ];
    harness::run(disagreements.into_iter().chain(tests))
}
