//! The settings that a ledger owns, through outdated files, restores and starting over.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::{Duration, UNIX_EPOCH};

use crate::inheritance::write_file;
use crate::site::{FENCE, Site, assert_holds, eventually, files_in};
use crate::traffic::{Traffic, event};

const LONG: &str = "[topics]\nretention_seconds = 31536000\n[tuning]\nidempotency_window_s = 3600";
const SHORT: &str = "[topics]\nretention_seconds = 1\n[tuning]\nidempotency_window_s = 1";

#[test]
fn records_outlast_an_outdated_file_and_a_restore_and_go_only_on_command() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", LONG);
    site.serve("old", "--from tables").stop();
    write_file(&site, "old", "[topics]\nretention_seconds = 1");
    let (_old, url) = (site.serve("old", ""), site.url("old"));
    let work = || {
        traffic.send(&url, 1);
        std::thread::sleep(Duration::from_millis(400));
        traffic.checkpoint(&url)
    };
    work();
    let first_segment = files_in(&site.path("old/checkpoints/topics")).remove(0);
    let last = (0..12).map(|_| work()).max().unwrap();
    assert!(first_segment.exists());
    assert_holds(&site.status("old"), "`retention_seconds` is 31536000, and not 1");

    let _follower = site.follow("old", "backup");
    site.await_epoch("backup", last);
    let _new = site.serve("new", "--from-backup backup --accept-missing-events");
    let shown = site.succeeds("settings show --config new/ledgerline.toml");
    assert_holds(&shown, "retention_seconds: 31536000\n");
    assert_holds(&shown, "idempotency_window_s: 3600\n");

    site.refuses("settings apply --config old/ledgerline.toml", "lose all records older than 1 s");
    site.succeeds("settings apply --config old/ledgerline.toml --accept-data-loss");
    eventually("the records go", || Some(work()).filter(|_| !first_segment.exists()));
}

#[test]
fn a_restore_has_the_ledgers_settings_or_is_refused() {
    let site = Site::new();
    write_file(&site, "old", LONG);
    let old = site.serve("old", "--from tables");
    site.follow("old", "backup").stop();
    drop(old);
    let restore = |name: &str, flags: &str| {
        write_file(&site, name, SHORT);
        site.serve(name, flags).stop();
        let shown = site.succeeds(&format!("settings show --config {name}/ledgerline.toml"));
        assert_holds(&shown, "retention_seconds: 31536000");
    };
    site.copy("backup", "ruin");
    site.lose("backup", "settings.json");
    site.succeeds(FENCE);
    site.lose("backup", "reach/000000.json");
    restore("heir", "--from-backup backup");
    let replace = "backup replace-settings --config old/ledgerline.toml --from";
    site.refuses(&format!("{replace} backup"), "and they stay");

    site.lose("ruin", "settings.json");
    site.lose("ruin", "reach/000000.json");
    let origin = "--from-backup ruin --epoch 0";
    site.refuses_to_serve("copy", origin, "has lost its ledger's settings");
    site.succeeds(&format!("{replace} ruin"));
    restore("copy", origin);
}

#[test]
fn a_ledger_that_has_gone_back_does_not_replace_the_settings_in_its_backup() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", SHORT);
    site.serve("old", "--from tables").stop();
    site.copy("old", "snapshot");
    write_file(&site, "old", LONG);
    site.succeeds("settings apply --config old/ledgerline.toml");
    let running = (site.serve("old", ""), site.follow("old", "backup"));
    site.await_epoch("backup", traffic.send(&site.url("old"), 3));
    drop(running);

    let running = (site.serve("snapshot", ""), site.follow("snapshot", "backup"));
    eventually("it objects", || site.read("follower.log").find("has lost epochs that its backup"));
    drop(running);
    assert_holds(&site.read("backup/settings.json"), "31536000");
}

#[test]
fn an_idle_ledger_deletes_its_old_records_and_then_comes_to_rest() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "ledger", "[topics]\nretention_seconds = 1");
    let (_running, url) = (site.serve("ledger", "--from tables"), site.url("ledger"));
    traffic.send(&url, 1);
    traffic.checkpoint(&url);
    let segment = files_in(&site.path("ledger/checkpoints/topics/records")).remove(0);
    eventually("the records go", || (!segment.exists()).then_some(()));
    let checkpoints = || site.succeeds("checkpoints --config ledger/ledgerline.toml");
    eventually("no checkpoint comes for three retentions", || {
        let before = checkpoints();
        std::thread::sleep(Duration::from_secs(3));
        (checkpoints() == before).then_some(())
    });
}

#[test]
fn a_node_with_an_outdated_file_keeps_the_ledgers_window() {
    let site = Site::new();
    write_file(&site, "ledger", LONG);
    site.serve("ledger", "--from tables").stop();
    write_file(&site, "ledger", SHORT);
    let _running = site.serve("ledger", "");
    let (client, mut numbers) = (reqwest::blocking::Client::new(), 0..);
    let mut post_late = || {
        let sent = UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(600);
        let number = numbers.next().unwrap();
        let request = client.post(format!("{}/v1/streams/transfers/events", site.url("ledger")));
        let request = request.header("Idempotency-Time", sent.as_millis().to_string());
        request.header("Idempotency-Key", number).body(event(number)).send().unwrap().status()
    };
    assert_eq!(post_late(), 200);
    site.succeeds("settings apply --config ledger/ledgerline.toml --accept-data-loss");
    eventually("the running node has the shorter window", || (post_late() == 504).then_some(()));
}

#[test]
fn a_ledger_that_starts_over_keeps_the_settings_that_its_file_leaves_out() {
    let site = Site::new();
    write_file(&site, "old", LONG);
    let _old = site.serve("old", "--from tables");
    site.succeeds("snapshot export --config old/ledgerline.toml --final --out export");
    let _new = site.serve("new", "--from export");
    let shown = site.succeeds("settings show --config new/ledgerline.toml");
    assert_holds(&shown, "retention_seconds: 31536000\n");
}

#[test]
fn a_store_that_loses_the_newest_settings_does_not_go_back_to_shorter_ones() {
    let site = Site::new();
    write_file(&site, "ledger", SHORT);
    site.serve("ledger", "--from tables").stop();
    write_file(&site, "ledger", LONG);
    site.succeeds("settings apply --config ledger/ledgerline.toml");
    let show = || site.succeeds("settings show --config ledger/ledgerline.toml");
    let newest = || files_in(&site.path("ledger/checkpoints/configurations")).pop().unwrap();
    let lose_newest = || {
        let name = newest().file_name().unwrap().to_str().unwrap().to_owned();
        site.delete_both("ledger/checkpoints", &format!("configurations/{name}"));
    };
    std::fs::write(newest(), "garbled").unwrap();
    assert_holds(&show(), "retention_seconds: 31536000\n");
    write_file(&site, "ledger", SHORT);
    for _ in 0..3 {
        lose_newest();
        site.serve("ledger", "").stop();
        assert_holds(&show(), "retention_seconds: 31536000 (the file has 1)");
    }
    write_file(&site, "ledger", LONG);
    lose_newest();
    lose_newest();
    assert_holds(&show(), "deletes no old records");
    let _running = site.serve("ledger", "");
    assert_holds(&show(), "retention_seconds: 31536000\n");
}

/// The address of a registry that has a schema for every id, under every path.
fn start_registry() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            let schema = r#"{"schemaType":"JSON","schema":"{}"}"#;
            _ = write!(socket, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{schema}");
        }
    });
    url
}

#[test]
fn a_file_that_names_another_registry_gives_no_topic_a_schema() {
    let (site, url) = (Site::new(), start_registry());
    write_file(&site, "ledger", &format!("[schema_registry]\nurl = '{url}/current'"));
    let _running = site.serve("ledger", "--from tables");
    let outdated = site.read("ledger/ledgerline.toml").replace("/current", "/former");
    let text = format!("{outdated}\n[schemas.'transfers.results']\nid = 1\n");
    std::fs::write(site.path("ledger/old.toml"), text).unwrap();
    site.refuses("layout apply --config ledger/old.toml", "the ledger's [schema_registry] is");
}

/// A file's sections for the registry at `url`, in which the results' schema has this `id`.
fn with_schema(url: &str, id: u32) -> String {
    format!("[schema_registry]\nurl = '{url}'\n[schemas.'transfers.results']\nid = {id}")
}

#[test]
fn a_successor_takes_no_schemas_id_to_another_registry() {
    let (site, url) = (Site::new(), start_registry());
    write_file(&site, "old", &with_schema(&format!("{url}/old"), 7));
    site.serve("old", "--from tables").stop();
    site.succeeds("snapshot export --config old/ledgerline.toml --final --out export");
    write_file(&site, "new", &format!("[schema_registry]\nurl = '{url}/new'"));
    site.refuses_to_serve("new", "--from export", r#"Add [schemas."transfers.results"]"#);

    write_file(&site, "new", &with_schema(&format!("{url}/new"), 9));
    let _new = site.serve("new", "--from export");
    assert_eq!(site.config("new").schemas["transfers.results"].id, Some(9));
    let applied = site.succeeds("layout apply --config new/ledgerline.toml");
    assert_holds(&applied, "has this layout already");
}

#[test]
fn a_failover_takes_the_schemas_ids_to_a_mirror_of_the_registry() {
    let (site, url) = (Site::new(), start_registry());
    write_file(&site, "old", &with_schema(&format!("{url}/old"), 7));
    let old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    site.await_epoch("backup", Traffic::new().send(&site.url("old"), 1));
    drop(old);
    write_file(&site, "new", &format!("[schema_registry]\nurl = '{url}/mirror'"));
    let _new = site.serve("new", "--from-backup backup --accept-missing-events");
    assert_eq!(site.config("new").schemas["transfers.results"].id, Some(7));
}
