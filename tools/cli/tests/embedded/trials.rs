//! `generate`, `bench` and `verify` together, over HTTP.

use std::fs;
use std::process::Command;

use ledgerline_trials::Stream;
use ledgerline_trials::verify::recording::Recorder;

use crate::support::{Server, Site, fails, json, ledgerline, succeeds, with_few_files};

fn generated_site() -> Site {
    let site = Site::new();
    succeeds(ledgerline().args(["generate", "--wallets", "1000", "--out"]).arg(site.tables()));
    site
}

fn bench(server: &Server, wallets: &str) -> Command {
    bench_at(server, wallets, "2000")
}

fn bench_at(server: &Server, wallets: &str, rate: &str) -> Command {
    let mut command = ledgerline();
    command.args(["bench", "--wallets", wallets, "--rate", rate, "--seconds", "1"]);
    command.args(["--warmup", "1", "--max-wait", "120", "--patience", "120"]);
    command.arg("--url").arg(format!("http://{}", server.client.address));
    command
}

#[test]
fn recorded_runs_verify_until_an_event_is_missing_from_the_recording() {
    let (site, scratch) = (generated_site(), tempfile::tempdir().unwrap());
    let path = |name: &str| scratch.path().join(name);
    let server = site.serve();
    succeeds(bench(&server, "1000").arg("--record").arg(path("recording")));
    let (midway, _) = site.export();
    let mut more = bench(&server, "1000");
    more.args(["--load", "all-fx,one-group", "--record"]).arg(path("recording"));
    succeeds(more.arg("--json").arg(path("report.json")));
    let reports = json(&fs::read_to_string(path("report.json")).unwrap());
    assert_eq!(reports[1]["plan"]["name"], "one-group");
    assert_eq!(reports[1]["summary"]["events"], 2000);

    let mut verify = ledgerline();
    verify.args(["verify", "--config"]).arg(site.config()).arg("--from").arg(site.tables());
    verify.arg("--recording").arg(path("recording")).arg("--snapshot").arg(midway.path());
    verify.arg("--final-snapshot").arg(path("final"));
    let verdict = succeeds(&mut verify);
    assert!(verdict.contains("12000 events") && verdict.contains("2 snapshot"), "{verdict}");

    succeeds(&mut bench(&server, "1000"));
    let error = fails(&mut verify);
    assert!(error.contains("the contract is broken"), "{error}");
}

#[test]
fn bench_keeps_its_batches_and_their_copies_within_its_limit_on_files() {
    let (site, recording) = (generated_site(), tempfile::tempdir().unwrap());
    drop(site.serve());
    // With slow epochs, hundreds of batches are under way.
    let tuning = "[tuning]\nepoch_interval_ms = 250";
    let config = fs::read_to_string(site.config()).unwrap().replace("[tuning]", tuning);
    fs::write(site.config(), config).unwrap();
    let server = site.serve();
    let (mut careless, url) = (bench(&server, "1000"), format!("http://{}", server.client.address));
    careless.args(["--url", &url, "--url", &url, "--no-budget", "--clients", "2000"]);
    succeeds(&mut with_few_files(256, careless.arg("--record").arg(recording.path())));
}

#[test]
fn verify_fails_if_there_is_nothing_to_check_or_the_ledger_has_lost_what_it_answered() {
    let (site, recording) = (generated_site(), tempfile::tempdir().unwrap());
    let verify = |site: &Site| {
        let mut verify = ledgerline();
        verify.args(["verify", "--config"]).arg(site.config()).arg("--from").arg(site.tables());
        verify.arg("--recording").arg(recording.path());
        verify
    };
    let server = site.serve();
    drop(Recorder::create(recording.path(), Stream::Refunds).unwrap());
    let error = fails(&mut verify(&site));
    assert!(error.contains("no event to check"), "{error}");

    let (older, _) = site.export();
    succeeds(bench(&server, "1000").arg("--record").arg(recording.path()));
    succeeds(&mut verify(&site));
    let emptied = generated_site();
    let _server = emptied.serve();
    let error = fails(&mut verify(&emptied));
    assert!(error.contains("the contract is broken (Snapshots)"), "{error}");
    let error = fails(verify(&emptied).arg("--snapshot").arg(older.path()));
    assert!(error.contains("the contract is broken (Snapshots)"), "{error}");
}

#[test]
fn verify_starts_from_any_tables_that_a_ledger_starts_from() {
    let (site, recording) = (generated_site(), tempfile::tempdir().unwrap());
    let tables = site.tables();
    fs::create_dir(tables.join("wallets")).unwrap();
    fs::rename(tables.join("wallets.csv"), tables.join("wallets/part-0.csv")).unwrap();
    let server = site.serve();
    succeeds(bench(&server, "1000").arg("--record").arg(recording.path()));
    let mut verify = ledgerline();
    verify.args(["verify", "--config"]).arg(site.config()).arg("--from").arg(&tables);
    succeeds(verify.arg("--recording").arg(recording.path()));

    let limits = fs::read_to_string(tables.join("limits.csv")).unwrap();
    fs::write(tables.join("limits.csv"), limits.replace(',', ";").replace('\n', "\r\n")).unwrap();
    succeeds(&mut verify);
    fs::write(tables.join("wallets/part-1.csv"), "id,currency,balance\n5000,USD,1\n").unwrap();
    let error = fails(&mut verify);
    assert!(error.contains("the contract is broken"), "{error}");
}

#[test]
fn large_groups_on_decoded_rows_give_the_serial_results() {
    let (mut site, recording) = (generated_site(), tempfile::tempdir().unwrap());
    site.memory_mib = 2048;
    drop(site.serve());
    let tuning = "[tuning]\ncores = 8\nepoch_interval_ms = 250";
    let config = fs::read_to_string(site.config()).unwrap().replace("[tuning]", tuning);
    fs::write(site.config(), config).unwrap();
    let server = site.serve();
    let loads = ["--load", "standard,zipf-wallets,all-fx,one-group,moving", "--record"];
    succeeds(bench_at(&server, "1000", "20000").args(loads).arg(recording.path()));
    let metrics = server.client.get("/metrics");
    let groups = |part: &str| {
        let name = format!("ledgerline_largest_group_events_{part} ");
        metrics.lines().find_map(|it| it.strip_prefix(&name)).unwrap()
    };
    assert_ne!(groups(r#"bucket{le="4096.0"}"#), groups("count"));

    let mut verify = ledgerline();
    verify.args(["verify", "--stream-snapshot", "--config"]).arg(site.config());
    succeeds(verify.arg("--from").arg(site.tables()).arg("--recording").arg(recording.path()));
}

#[test]
fn a_run_on_other_tables_than_the_ledgers_is_refused() {
    let site = generated_site();
    let error = fails(&mut bench(&site.serve(), "100000"));
    assert!(error.contains("give the sizes that `generate` was given"), "{error}");
}

#[test]
fn a_run_on_aged_entries_verifies_against_its_own_recipe_and_no_other() {
    let (site, scratch) = (Site::new(), tempfile::tempdir().unwrap());
    let generate = |entries: &str| {
        let arguments = ["generate", "--wallets", "1000", "--entries", entries, "--out"];
        succeeds(ledgerline().args(arguments).arg(site.tables()));
    };
    generate("600000");
    let server = site.serve();
    let aged = ["--entries", "600000", "--aged-share", "0.5", "--record"];
    succeeds(bench(&server, "1000").args(aged).arg(scratch.path()));
    let mut verify = ledgerline();
    verify.args(["verify", "--stream-snapshot", "--config"]).arg(site.config());
    verify.arg("--from").arg(site.tables()).arg("--recording").arg(scratch.path());
    assert!(succeeds(&mut verify).contains("1 snapshot(s) with 60"));

    generate("600001");
    assert!(fails(&mut verify).contains("entries lacks or repeats rows"));
    generate("1000");
    assert!(fails(&mut verify).contains("(SerialResults)"));
}
