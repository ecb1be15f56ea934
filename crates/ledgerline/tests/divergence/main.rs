//! An application that is not deterministic stops every node loudly, and keeps them stopped.
//!
//! The test starts this same executable as its nodes, so it has no test harness.

mod replay;

use std::process::ExitCode;

use ledgerline::{Application, Event, Keys, Rejection, Table, Transaction};
use ledgerline_local::{Service, TestLedger};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

const MARKS: Table<u32, Mark> = Table::new("marks", &["id"]).placed_by(replay::place);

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

fn main() -> ExitCode {
    if std::env::args().any(|argument| argument == "--config" || argument == "--dir") {
        let application = Application::builder("leaky", 1).table(MARKS).stream::<Leak>("leaks", 1);
        let application = application.stream::<replay::Add>("adds", 1);
        return ledgerline::main(application.build().unwrap());
    }
    for (shards, place) in [(2, "key"), (2, "row"), (2, "result"), (1, "row"), (1, "result")] {
        replicas_that_disagree_stop_the_ledger(shards, place);
        println!("test replicas that disagree on a {place} stop {shards} shard(s) ... ok");
    }
    replay::an_embedded_ledger_refuses_a_replay_that_changes_a_result_or_a_row();
    replay::a_build_that_places_one_stored_key_elsewhere_is_refused();
    replay::a_clean_stop_leaves_a_changed_build_nothing_to_replay();
    replay::a_cluster_halts_at_a_replay_that_changes_a_result_and_goes_on_with_the_old_build();
    println!("test replays change no result ... ok");
    ExitCode::SUCCESS
}
