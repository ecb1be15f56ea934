//! "Starting over" in docs/how-to/start-over.md, without Kafka.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use ledgerline_local::sorted_rows;
use rustix::process::{Pid, Signal, kill_process};

use crate::site::{Running, Site};
use crate::twins::wait_until;

const END: &str = "snapshot export --config old.toml --final --out export";
const INIT: &str = "init --config new.toml --from export";

/// The ledger `old`, its log server and its node, which has run one transfer.
pub fn running_ledger() -> (Site, Running, Running) {
    let site = Site::new();
    site.describe("old", &["old"]);
    site.describe("new", &["new"]);
    site.succeeds("init --config old.toml --from tables");
    let (log, node) = (site.start("old", "log"), site.start("old", "node"));
    site.transfer("first", None);
    (site, log, node)
}

#[test]
fn a_ledger_is_replaced_only_once_it_has_ended_and_then_never_runs_again() {
    let (site, _log, node) = running_ledger();
    drop(node);
    site.succeeds("snapshot export --config old.toml --out export");
    let node = site.start("old", "node");
    site.transfer("after-the-backup", None);
    drop(node);
    site.refuses(INIT, "had not ended");
    site.refuses("init --config new.toml --from-store old.toml", "--final");

    (0..2).for_each(|_| _ = site.succeeds(END));
    assert_eq!(sorted_rows(&site.path("export"), "entries").len(), 2);
    site.refuses("node --config old.toml --name node", "the ledger was ended");
    site.refuses("status --config old.toml", "the ledger was ended");
    site.succeeds(INIT);
    site.succeeds("init --config new.toml --from-store old.toml");
    fs::remove_dir_all(site.path("new")).unwrap();
    site.refuses("init --config new.toml --from-store old.toml", "has already taken over");
}

#[test]
fn a_final_export_that_is_refused_its_folder_leaves_the_ledger_running() {
    let (site, _log, _node) = running_ledger();
    site.succeeds("init --config new.toml --from tables");
    site.succeeds("snapshot export --config new.toml --last-checkpoint --out foreign");
    site.succeeds("snapshot export --config old.toml --out wider");
    for (out, refusal) in [
        ("foreign", "an export of another ledger"),
        ("tables", "wallets.csv is from no export"),
        ("wider --tables wallets", "which this one lacks"),
        ("old.toml/export", "cannot write tables"),
    ] {
        site.refuses(&format!("snapshot export --config old.toml --final --out {out}"), refusal);
        site.transfer(&out.replace(' ', "-"), None);
    }
    site.succeeds("snapshot export --config old.toml --final --out wider");
}

#[test]
fn a_backup_is_restored_only_with_a_flag_that_names_the_loss() {
    let (site, _log, _node) = running_ledger();
    site.succeeds("snapshot export --config old.toml --out export");
    site.refuses(INIT, "--accept-missing-events");
    site.succeeds(&format!("{INIT} --accept-missing-events"));
}

#[test]
fn a_node_that_runs_on_answers_nothing_that_the_final_export_lacks() {
    for is_in_reach in [false, true] {
        let (site, _log, mut node) = running_ledger();
        if !is_in_reach {
            // Nothing listens at that address, as if a firewall were in the way.
            site.edit("old.toml", "http = '127.0.0.1", "http = '127.0.0.2");
        }
        let has_stopped = AtomicBool::new(false);
        let answered = std::thread::scope(|threads| {
            let client = threads.spawn(|| {
                let ids =
                    (0..).map(|it| format!("t{it}")).take_while(|_| !has_stopped.load(Relaxed));
                let answers = ids.filter_map(|id| Some((site.try_transfer(&id, None)?, id)));
                Vec::from_iter(answers.filter(|(answer, _)| answer.contains("applied")))
            });
            let ended = site.run(END).map(|_| node.0.wait());
            has_stopped.store(true, Relaxed);
            ended.map(|_| client.join().unwrap()).unwrap()
        });
        let rows = sorted_rows(&site.path("export"), "entries");
        let exported = BTreeSet::from_iter(rows.iter().filter_map(|row| row.split(',').next()));
        assert!(answered.iter().all(|(_, id)| exported.contains(id.as_str())));
    }
}

#[test]
fn no_retry_of_a_request_to_the_old_ledger_runs_on_the_new_one() {
    let (site, log, node) = running_ledger();
    let now_ms = || Some(UNIX_EPOCH.elapsed().unwrap().as_millis());
    let sent_ms = now_ms();
    let retry = || [site.transfer("timed", sent_ms), site.transfer("untimed", None)];
    let answers = retry();
    assert!(answers.iter().all(|answer| answer.contains("applied")));
    drop(node);
    site.succeeds(END);
    drop(log);

    site.succeeds(INIT);
    let _running = ["log", "node"].map(|process| site.start("new", process));
    assert_eq!(retry(), answers);
    assert!(site.transfer("new", now_ms()).contains("applied"));
}

#[test]
fn a_node_that_stops_leaves_its_notes_in_no_other_ledgers_store() {
    let (site, log, mut node) = running_ledger();
    site.succeeds("init --config new.toml --from tables");
    drop(log);
    let pid = Pid::from_child(&node.0);
    assert!(ledgerline_local::rig::signal(node.0.id(), Signal::STOP));
    fs::rename(site.path("old"), site.path("gone")).unwrap();
    fs::rename(site.path("new"), site.path("old")).unwrap();
    [Signal::TERM, Signal::CONT].into_iter().for_each(|it| kill_process(pid, it).unwrap());
    wait_until("it has stopped", || node.0.try_wait().unwrap().is_some());
    // The new ledger's node of that name would take them for its own, and halt.
    let said =
        site.contents("old").into_values().map(|it| String::from_utf8_lossy(&it).into_owned());
    assert_eq!(said.into_iter().find(|it| it.contains("Idle")), None);
}

#[test]
fn an_export_has_every_event_if_the_record_of_the_log_servers_is_lost_before_any_checkpoint() {
    let (site, _log, node) = running_ledger();
    drop(node);
    fs::remove_file(site.path("old/order-log.json")).unwrap();
    site.succeeds("snapshot export --config old.toml --out export");
    assert_eq!(sorted_rows(&site.path("export"), "entries").len(), 1);
}

#[test]
fn a_store_that_has_lost_its_record_of_the_log_servers_is_not_taken_for_one_that_never_ran() {
    let (site, _log, node) = running_ledger();
    site.succeeds("snapshot export --config old.toml --out export");
    site.transfer("after-the-checkpoint", None);
    drop(node);
    let lose_record = || fs::remove_file(site.path("old/order-log.json")).unwrap();
    lose_record();
    site.succeeds("snapshot export --config old.toml --out export");
    assert_eq!(sorted_rows(&site.path("export"), "entries").len(), 2);

    lose_record();
    site.succeeds("snapshot export --config old.toml --out export --accept-missing-events");
    site.refuses(INIT, "--final");
}
