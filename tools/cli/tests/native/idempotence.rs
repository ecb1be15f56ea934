//! Producers without idempotence, as `kcat` is by default, on a new ledger and through an upgrade.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::sql::{Bank, Process, serve};
use crate::stage::{CONFIG, Site, wait_until};

/// A stream whose events are counted in a table of its own.
fn stream(name: &str, arguments: &str) -> String {
    format!(
        "CREATE TABLE {name}_counts (id text PRIMARY KEY, runs bigint NOT NULL);
        CREATE PROCEDURE {name}(_id text) LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO {name}_counts VALUES (_id, 1)
                ON CONFLICT (id) DO UPDATE SET runs = {name}_counts.runs + 1;
        END $$;
        CALL ledgerline.stream('{name}'{arguments});
        "
    )
}

/// Serves the site's embedded ledger, and returns once it takes Kafka clients.
fn serve_topics(site: &Site, file: &str) -> (Process, Bank) {
    let topics = format!("--kafka-listen 127.0.0.1:{}", site.ports.port(1));
    let served = serve(site, 0, &format!("{file} --dir ledger {topics}"));
    wait_until("its Kafka port is open", || site.kcat("-L", "").0);
    served
}

fn takes(site: &Site, stream: &str, flags: &str) -> bool {
    site.kcat(&format!("-P -t {stream} {flags}"), r#"{"id":"a"}"#).0
}

fn allow_repeats(site: &Site, streams: &str) {
    let file = site.read(CONFIG);
    let rest = file.split("\n[topics]\n").next().unwrap();
    let text = format!("{rest}\n[topics]\nallow_repeated_events = [{streams}]\n");
    fs::write(site.path(CONFIG), text).unwrap();
    site.succeeds(&format!("settings apply --config {CONFIG}"));
}

#[test]
fn a_new_ledger_takes_them_only_where_a_copy_is_harmless_or_allowed() {
    let site = Site::new();
    let streams = [
        stream("tip", ""),
        stream("once", ", once_per_id => '1 hour'"),
        stream("harmless", ", repeats_are_harmless => true"),
    ];
    fs::write(site.path("tips.sql"), streams.concat()).unwrap();
    let _served = serve_topics(&site, "tips.sql");
    assert!(takes(&site, "once", "") && takes(&site, "harmless", ""));
    assert!(!takes(&site, "tip", ""));
    assert!(takes(&site, "tip", "-X enable.idempotence=true"));
    assert_eq!(site.kcat("-C -t tip -e", "").1.len(), 1);

    allow_repeats(&site, "'tip'");
    wait_until("the node follows the setting", || takes(&site, "tip", ""));
}

#[test]
fn an_old_ledger_takes_them_and_its_upgrade_waits_until_they_are_allowed() {
    let site = Site::new();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../checks/old-ledgers/archives/8be6bd15-sql-embedded-stopped.tar.xz");
    let unpacked = Command::new("tar").arg("xf").arg(archive).current_dir(&site.root).status();
    assert!(unpacked.unwrap().success());
    // Its backup's follower is gone for good.
    for reports in ["backups/reports", "copies/backups/reports"] {
        fs::remove_dir_all(site.path("ledger/checkpoints").join(reports)).unwrap();
    }
    let (process, ledger) = serve_topics(&site, "");
    let deploy = |site: &Site, arguments| {
        fs::write(site.path("next.sql"), site.read("pay.sql") + &stream("tip", arguments)).unwrap();
        site.run(&format!("deploy next.sql --config {CONFIG}"))
    };
    let refusal = deploy(&site, ", repeats_are_harmless => true").unwrap_err();
    assert!(refusal.contains("needs `upgrade finish` first"), "{refusal}");
    deploy(&site, "").unwrap();
    wait_until("the new stream takes an event", || takes(&site, "tip", ""));

    // The next process finds that batch only in a checkpoint.
    ledger.request("/v1/checkpoints", Some(serde_json::json!({}))).unwrap();
    drop(process);
    let (_process, ledger) = serve_topics(&site, "");
    let finish = || site.run(&format!("upgrade finish --config {CONFIG}"));
    wait_until("only the producer holds the upgrade up", || {
        finish().unwrap_err().contains("`tip` has lately had events from a producer without")
    });
    assert!(ledger.request("/metrics", None).unwrap().contains("producers_not_idempotent"));

    allow_repeats(&site, "'tip'");
    wait_until("the upgrade is finished", || finish().is_ok());
    assert!(takes(&site, "tip", ""));
    allow_repeats(&site, "");
    wait_until("they are refused", || !takes(&site, "tip", ""));
}
