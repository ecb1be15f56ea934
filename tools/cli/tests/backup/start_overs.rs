//! A ledger that starts from another's tables lacks nothing that the operator has not given up.

use std::fs;
use std::time::{Duration, Instant};

use ledgerline_config::LONGEST_RECEIPT;

use crate::inheritance::{site_with_a_lost_ledger, write_file};
use crate::regions::Region;
use crate::site::{SMALL, Site, assert_holds, eventually, json};
use crate::traffic::Traffic;

const EXPORT: &str = "snapshot export --config old/ledgerline.toml --out export";

#[test]
fn a_rehearsed_copy_does_not_pass_for_that_of_the_ledgers_end() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[tuning]\nidempotency_window_s = 1");
    let old = site.serve("old", "--from tables");
    let [rehearsal, real] = ["rehearsal", "real"].map(|name| {
        Region::new(&site, name, site.next_ports());
        let file = format!("{name}.toml");
        fs::write(site.path(&file), site.read(&file).replace("= 3600", "= 1")).unwrap();
        format!("init --config {file} --from-store old/ledgerline.toml")
    });
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    traffic.send(&site.url("old"), 3);
    drop(old);
    site.succeeds(&format!("{EXPORT} --final"));

    site.refuses(&rehearsal, "did not start from these tables");
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    assert_holds(&site.succeeds(&real), "Created the ledger");
    assert_holds(&site.succeeds(&real), "holds this ledger already");
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "new serves")]
fn serve_refuses_the_export_of_a_cluster_that_has_not_ended() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let _running = old.create();
    traffic.send(&old.url, 1);
    site.succeeds("snapshot export --config old.toml --out export");
    traffic.send(&old.url, 1);
    site.refuses_to_serve("new", "--from export", "had not ended");
}

#[test]
fn init_takes_the_tables_of_an_embedded_ledger_that_has_not_ended_only_with_a_flag() {
    let site = site_with_a_lost_ledger(1);
    site.succeeds(EXPORT);
    let _new = Region::new(&site, "new", site.next_ports());
    site.refuses("init --config new.toml --from export", "had not ended");
    site.refuses("init --config new.toml --from-store old/ledgerline.toml", "had not ended");
    let said = site.succeeds("init --config new.toml --from export --accept-missing-events");
    assert!(!said.contains("so that no retry runs again"), "{said}");
    site.serve("copy", "--from export").stop();
}

/// Its embedded ledger `old` has a feed and a stream's settings, has ended, and is in `export`.
fn site_with_an_ended_ledger() -> Site {
    let site = Site::new();
    let stream = "topic = 'incoming'\ndead_letters = true\ncopy_headers = ['trace']";
    write_file(&site, "old", &format!("[streams.transfers]\n{stream}"));
    site.serve("old", "--from tables --change-feed wallets").stop();
    site.succeeds(&format!("{EXPORT} --final"));
    site
}

#[track_caller]
fn assert_has_the_old_topics(url: &str) {
    let status = Traffic::new().get(&format!("{url}/v1/status"));
    ["wallets.changes", "incoming.dead-letters"]
        .iter()
        .for_each(|name| assert_holds(&status, name));
}

#[test]
fn starting_over_in_an_empty_folder_keeps_the_streams_and_the_change_feeds() {
    let site = site_with_an_ended_ledger();
    let _new = site.serve("new", "--from export");
    assert_has_the_old_topics(&site.url("new"));
    assert_eq!(site.config("new").streams["transfers"].copy_headers, Some(vec!["trace".into()]));
    let applied = site.succeeds("layout apply --config new/ledgerline.toml");
    assert_holds(&applied, "has this layout already");
}

#[test]
fn a_cluster_that_starts_over_keeps_the_streams_and_the_change_feeds_that_its_file_lacks() {
    let site = site_with_an_ended_ledger();
    let new = Region::new(&site, "new", site.next_ports());
    for origin in ["--from-store old/ledgerline.toml", "--from export"] {
        _ = fs::remove_dir_all(site.path("new"));
        let init = format!("init --config new.toml {origin}");
        assert_holds(&site.succeeds(&init), "[change_feed]");
        assert_holds(&site.succeeds(&init), "holds this ledger already");
    }
    let _running = (new.log_servers(), new.nodes());
    Traffic::new().send(&new.url, 1);
    assert_has_the_old_topics(&new.url);
    let named = site.read("new.toml") + "[streams.transfers]\ntopic = 'incoming'\n";
    fs::write(site.path("new.toml"), named).unwrap();
    site.refuses("layout apply --config new.toml", "stops writing `wallets.changes`");
}

#[test]
fn starting_over_inherits_nothing_that_the_new_file_spells_out() {
    let site = Site::new();
    let file = |headers, tables, schemas| {
        format!(
            "[streams.transfers]\ncopy_headers = [{headers}]\n\
             [change_feed]\ntables = [{tables}]\nschemas = {schemas}"
        )
    };
    write_file(&site, "old", &file("'secret'", "'wallets', 'merchants'", true));
    site.serve("old", "--from tables").stop();
    site.succeeds(&format!("{EXPORT} --final"));
    write_file(&site, "new", &file("", "'wallets'", false));
    let _new = site.serve("new", "--from export");
    assert_eq!(site.config("new").change_feed.tables, ["wallets"]);
    assert_eq!(site.config("new").change_feed.schemas, Some(false));
    assert!(!site.read("new/ledgerline.toml").contains("secret"));
    let applied = site.succeeds("layout apply --config new/ledgerline.toml");
    assert_holds(&applied, "has this layout already");
}

#[test]
fn a_flag_lets_a_ledger_start_over_without_the_old_topics() {
    let site = site_with_an_ended_ledger();
    let flags = "--from export --accept-changed-topics";
    site.serve("new", flags).stop();
    assert!(site.config("new").streams.is_empty());
    let _cluster = Region::new(&site, "cluster", site.next_ports());
    let said = site.succeeds(&format!("init --config cluster.toml {flags}"));
    assert!(!said.contains("inherited"), "{said}");
}

#[test]
fn a_copy_of_an_embedded_ledgers_store_has_the_events_since_its_last_checkpoint() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[tuning]\ncheckpoint_interval_ms = 600000");
    let _old = site.serve("old", "--from tables");
    let last = traffic.send(&site.url("old"), 5);
    let _new = Region::new(&site, "new", site.next_ports());
    let said = site.succeeds(
        "init --config new.toml --from-store old/ledgerline.toml --accept-missing-events",
    );
    assert!(!said.contains("so that no retry runs again"), "{said}");
    let copied = said.lines().find(|line| line.starts_with("Copied the tables")).unwrap();
    assert!(copied.rsplit(' ').next().unwrap().parse::<u64>().unwrap() >= last, "{said}");
}

#[test]
fn a_window_that_was_lowered_since_a_request_does_not_shorten_the_wait_for_its_retry() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[tuning]\nidempotency_window_s = 3600");
    let old = site.serve("old", "--from tables");
    traffic.send(&site.url("old"), 1);
    let file = site.read("old/ledgerline.toml").replace("window_s = 3600", "window_s = 1");
    fs::write(site.path("old/ledgerline.toml"), file).unwrap();
    site.succeeds("settings apply --config old/ledgerline.toml --accept-data-loss");
    old.stop();
    site.succeeds(&format!("{EXPORT} --final"));
    let origin = &json(&site.read("export/snapshot.json"))["origin"];
    assert!(origin["key_window_left_ms"].as_u64().unwrap() > 1_000_000, "{origin}");
}

#[test]
fn an_export_refuses_a_folder_in_which_it_would_not_load() {
    let site = Site::new();
    site.serve("old", "--from tables").stop();
    let put = |name: &str| {
        let path = site.path("export").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "id,currency,balance\n").unwrap();
    };
    for name in ["wallets.tsv", "Wallets.csv.gz", "wallets/0.csv", "report.csv", "rows.txt"] {
        put(name);
        site.refuses(EXPORT, "is from no export");
        fs::remove_dir_all(site.path("export")).unwrap();
    }
    put("monday/wallets.csv");
    fs::write(site.path("export/README.md"), "Nightly").unwrap();
    (0..2).for_each(|_| _ = site.succeeds(EXPORT));
    site.serve("new", "--from export").stop();
    for name in ["wallets.csv.sha256", "wallets.csv.done", "load_wallets.sql"] {
        fs::write(site.path("export").join(name), "0").unwrap();
    }
    site.succeeds(EXPORT);
}

#[test]
fn a_shorter_window_in_the_new_file_does_not_shorten_the_wait_for_retries() {
    const WINDOW_S: u64 = 8;
    let site = site_with_a_lost_ledger(WINDOW_S);
    site.succeeds(&format!("{EXPORT} --final"));
    write_file(&site, "new", "[tuning]\nidempotency_window_s = 1");
    let _cluster = Region::new(&site, "cluster", site.next_ports());
    let file = site.read("cluster.toml").replace("= 3600", "= 1");
    fs::write(site.path("cluster.toml"), file).unwrap();

    let began = Instant::now();
    let _new = site.serve("new", "--from export");
    let due = Duration::from_secs(WINDOW_S) + LONGEST_RECEIPT;
    assert!(began.elapsed() >= due, "`serve` has not waited");
    let began = Instant::now();
    site.succeeds("init --config cluster.toml --from export");
    assert!(began.elapsed().as_secs() >= WINDOW_S, "`init` has not waited");
}

#[test]
fn a_retry_that_reaches_serve_while_it_waits_does_not_run_once_the_wait_is_over() {
    const WINDOW: Duration = Duration::from_secs(8);
    let (site, traffic) = (site_with_a_lost_ledger(WINDOW.as_secs()), Traffic::new());
    site.succeeds(&format!("{EXPORT} --final"));
    let began = Instant::now();
    let _new = site.start("new", &Site::serve_words("new", "--from export"));
    eventually("it waits", || site.read("new.log").find("so that no retry runs again"));
    let url = site.url("new");
    // A node that is not ready holds each copy for a while.
    std::thread::scope(|threads| {
        while began.elapsed() < WINDOW {
            threads.spawn(|| assert_eq!(traffic.try_post(&url, 0), None));
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

#[test]
fn a_flag_that_names_the_risk_skips_the_wait_for_retries() {
    let site = site_with_a_lost_ledger(3600);
    site.succeeds(&format!("{EXPORT} --final"));
    let flags = "--from export --accept-repeated-requests";
    site.serve("new", flags).stop();
    let shape = "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1";
    let said = site.up("cluster", &format!("{shape} {SMALL} {flags}")) + &site.read("new.log");
    assert!(!said.contains("so that no retry runs again"), "{said}");
}
