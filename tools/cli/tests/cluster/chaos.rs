//! `chaos`: every promise holds under faults, and a ledger that breaks one does not pass.

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use ledgerline_config::Config;
use ledgerline_local::{Ports, TempDir, TestLedger, find};
use ledgerline_trials::load::Accounts;

use crate::BINARY;

const SHOWN_LOG_LINES: usize = 60;

/// The trial's folder goes with the test, and its seed does not repeat its timing. So a failure
/// shows what each process said of itself.
fn assert_success(output: &Output, dir: &Path) {
    if output.status.success() {
        return;
    }
    let mut files =
        Vec::from_iter(dir.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
    files.retain(|file| file.extension().is_some_and(|it| it == "log" || it == "status"));
    files.sort();
    for file in files {
        let bytes = fs::read(&file).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        // Retries would crowd out what led to them, so only the last of each kind is shown.
        let mut kinds = HashSet::new();
        let is_new = |line: &&str| kinds.insert(line.replace(|it: char| it.is_ascii_digit(), ""));
        let lines = Vec::from_iter(text.lines().rev().filter(is_new).take(SHOWN_LOG_LINES));
        eprintln!("{}:", file.display());
        lines.iter().rev().for_each(|line| eprintln!("{line}"));
    }
    panic!("{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn results_flow_and_every_promise_holds_while_a_zone_is_cut_off_or_killed() {
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    chaos
        .args("--faults kill-zone,isolate-zone --operations resize,replace-log-servers".split(' '));
    assert_success(&chaos.arg("--dir").arg(dir.path()).output().unwrap(), dir.path());
}

#[test]
fn every_promise_holds_through_faults_of_nodes_disks_links_brokers_and_power() {
    let faults = "kill-node,pause-node,corrupt-disk,full-disk,twin,isolate-node,cut-links,\
                  wipe-shard,store-outage,kill-broker,power-loss";
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --wallets 2000 --rate 1000 --patience 300".split(' '));
    // Only unsynced sources lose their tails with the power, which is the harder case.
    chaos.arg("--unsynced-sources");
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    let verdict = String::from_utf8_lossy(&output.stdout);
    assert!(verdict.starts_with("chaos passed"));
    let has_tried_keys = !verdict.contains(" 0 answers repeated") && !verdict.contains(" 0 reuses");
    assert!(has_tried_keys, "{verdict}");
}

#[test]
fn every_promise_holds_while_a_broker_is_slow_and_others_fail() {
    let faults = "slow-broker-network,wipe-broker,kill-broker,power-loss";
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 1 --wallets 2000 --rate 500 --patience 300".split(' '));
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

#[test]
fn every_promise_holds_through_faults_of_log_servers() {
    let faults = "kill-log,pause-log,wipe-log,old-log-disk,corrupt-log-disk,full-log-disk,slow-log,\
                  isolate-log,mute-log,deafen-log,cut-log,kill-log-majority,kill-logs-and-wipe-one";
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

#[test]
fn every_promise_holds_while_lanes_change_under_faults() {
    let faults = "kill-node,pause-node,wipe-nodes,wipe-log,kill-log-majority,kill-broker";
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    chaos.args(["--reconfigure", "--change-lanes", "--operations", "resize,replace-log-disks"]);
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    let verdict = String::from_utf8_lossy(&output.stdout);
    assert!(verdict.starts_with("chaos passed") && !verdict.contains(" 0 answers repeated"));
}

#[test]
fn every_promise_holds_while_an_operator_replaces_machines_by_the_probes() {
    operate("replace-node-disks,replace-log-disks,replace-log-servers,go-on-without-log-server");
}

#[test]
fn every_promise_holds_while_an_operator_follows_the_runbooks_for_topics_and_clocks() {
    operate(
        "skip-input,release-results,delete-source,delete-results,delete-posted,clock-ahead,export-without-nodes",
    );
}

#[test]
fn a_ledger_that_answers_nothing_over_http_does_not_pass() {
    let (tables, dir) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    Accounts::new(1_000).unwrap().write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    ledger.start();
    // The clients' file names a port where nobody listens, while Kafka is served as ever.
    let (file, nowhere) = (ledger.kafka.dir().join("ledgerline.toml"), Ports::reserve(1).unwrap());
    let http = Config::load(&file).unwrap().nodes.remove(0).http;
    let deaf = fs::read_to_string(&file).unwrap();
    let deaf = deaf.replace(&http, &format!("127.0.0.1:{}", nowhere.base()));
    fs::write(file.with_file_name("deaf.toml"), deaf).unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --wallets 1000 --rate 100 --seconds 1 --patience 10 --config".split(' '));
    chaos.arg(file.with_file_name("deaf.toml")).arg("--from").arg(tables.path());
    let output = chaos.arg("--dir").arg(dir.path()).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("(Progress): no node answered a new"), "{error}");
}

#[test]
fn a_trial_waits_for_a_broker_that_is_silent_at_its_start() {
    let tables = TempDir::new().unwrap();
    Accounts::new(100).unwrap().write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 1, 1, tables.path());
    ledger.start();
    let chaos = "chaos --dir trial --wallets 100 --rate 100 --seconds 2 --patience 300 --from";
    let chaos = Vec::from_iter(chaos.split(' ').chain(tables.path().to_str()));
    crate::with_silent_broker(&ledger, || {
        assert!(ledger.succeeds(&chaos).starts_with("chaos passed"));
    });
}

/// A fault of links fails if it finds a connection that it cannot break.
#[test]
fn links_can_still_be_cut_after_an_operator_has_added_nodes_and_log_servers() {
    drive(
        "operate five-log-servers\nstrike cut-log\nmend\noperate replace-node\nstrike split\n",
        &[],
    );
}

/// With this seed all three go at once, so the command has only their recorded addresses.
#[test]
fn all_log_servers_can_be_replaced_after_the_processes_got_new_relays() {
    drive("operate resize\nstrike cut-log\nmend\noperate replace-log-servers\n", &["--seed", "1"]);
}

fn drive(steps: &str, flags: &[&str]) {
    let dir = TempDir::new().unwrap();
    let orders = dir.path().join("orders");
    fs::write(&orders, steps).unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --driven --shards 1 --brokers 0 --wallets 2000 --patience 300".split(' '));
    chaos.arg("--dir").arg(dir.path().join("trial")).stdin(fs::File::open(orders).unwrap());
    let output = chaos.args(flags).output().unwrap();
    assert_success(&output, &dir.path().join("trial"));
    let reports = String::from_utf8(output.stdout).unwrap();
    let errors: Vec<_> = reports.lines().map(|line| crate::json(line)["error"].take()).collect();
    assert_eq!(errors, vec![serde_json::Value::Null; steps.lines().count() + 1]);
}

fn operate(operations: &str) {
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 500 --patience 300".split(' '));
    chaos.args(["--faults", "kill-nodes", "--operations", operations]);
    let output = chaos.arg("--dir").arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

/// At the usual tuning, only epochs of thousands of events use offers, or wait for a full window.
#[test]
fn every_promise_holds_through_faults_when_every_epoch_is_treated_as_large() {
    treat_every_epoch_as_large(
        "kill-node,pause-node,twin,cut-kafka,cut-links,wipe-shard,kill-nodes",
    );
}

#[test]
fn every_promise_holds_when_the_order_log_fails_while_every_epoch_is_treated_as_large() {
    treat_every_epoch_as_large("cut-log,kill-log,pause-log");
}

fn treat_every_epoch_as_large(faults: &str) {
    let tuning = ["lent_epochs=1", "offer_from_bytes=0"];
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 3 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    chaos.args(tuning.iter().flat_map(|line| ["--tune", line]));
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

#[test]
fn every_promise_holds_beside_a_steady_foreign_writer_on_the_results() {
    let faults = "foreign-writer,kill-node,wipe-nodes,kafka-power-loss";
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    let output = chaos.args(["--faults", faults, "--dir"]).arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

#[test]
fn every_promise_holds_through_floods_of_huge_reads_and_their_replay() {
    let dir = TempDir::new().unwrap();
    let mut chaos = Command::new(BINARY);
    chaos.args("chaos --shards 2 --brokers 1 --wallets 2000 --rate 1000 --patience 300".split(' '));
    chaos.args(["--faults", "huge-reads,kill-nodes", "--rounds", "4"]);
    let output = chaos.arg("--dir").arg(dir.path()).output().unwrap();
    assert_success(&output, dir.path());
    assert!(output.stdout.starts_with(b"chaos passed"));
}

#[test]
fn an_existing_cluster_passes_unless_it_holds_other_money_or_stalls() {
    let tables = TempDir::new().unwrap();
    Accounts::new(100).unwrap().write_tables(tables.path()).unwrap();
    let ledger = TestLedger::create(BINARY, 2, 1, tables.path());
    ledger.start();
    let observe = |dir, patience| {
        let load = ["--wallets", "100", "--rate", "1000", "--seconds", "2", "--patience", patience];
        let from = tables.path().to_str().unwrap();
        ledger.run(&[&["chaos", "--from", from, "--dir", dir][..], &load].concat())
    };
    assert!(observe("first", "300").unwrap().starts_with("chaos passed"));

    let positions = tables.path().join("fx_positions.csv");
    let richer = fs::read_to_string(&positions).unwrap().replace("USD,1", "USD,2");
    fs::write(positions, richer).unwrap();
    let error = observe("second", "300").unwrap_err();
    assert!(error.contains("the contract is broken"), "{error}");

    find(&ledger.nodes[1]).unwrap().kill();
    let error = observe("third", "1").unwrap_err();
    assert!(error.contains("(Progress)"), "{error}");
}
