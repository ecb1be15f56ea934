//! A ledger that starts from another lacks nothing that the operator has not given up.

use std::fs;

use crate::inheritance::{site_with_a_lost_ledger, write_file};
use crate::regions::Region;
use crate::site::{FENCE, SMALL, Site, assert_holds, eventually, files_in};
use crate::traffic::Traffic;

const EXPORT: &str = "snapshot export --config old/ledgerline.toml --out export";
const END: &str = "snapshot export --config old/ledgerline.toml --final --out export";
const TAKEN: &str = "has already taken over";
const ONE_NODE: &str = "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1";

/// Its embedded ledger `old` has answered the `traffic`, and has ended under load.
fn site_that_has_ended(traffic: &Traffic) -> Site {
    let site = Site::new();
    write_file(&site, "old", "[tuning]\nidempotency_window_s = 3600");
    let _old = site.serve("old", "--from tables");
    traffic.during(&site.url("old"), || {
        traffic.await_more(20);
        site.succeeds(END);
    });
    site
}

/// Refuses these flags in each of the three commands. `init` has the file `cluster.toml`.
#[track_caller]
fn assert_all_refuse(site: &Site, flags: &str, reason: &str) {
    site.refuses_to_serve("refused", flags, reason);
    site.refuses(&format!("init --config cluster.toml {flags}"), reason);
    site.refuses(&format!("local up --dir refused {ONE_NODE} {SMALL} {flags}"), reason);
    assert!(!site.path("refused/local.json").exists());
}

#[test]
fn a_retry_gets_its_first_answer_from_the_one_successor_of_a_ledger_that_ended_under_load() {
    let traffic = Traffic::new();
    let site = site_that_has_ended(&traffic);
    let (new, _cluster) = (
        Region::new(&site, "new", site.next_ports()),
        Region::new(&site, "cluster", site.next_ports()),
    );
    // A shorter window forgets no key.
    fs::write(site.path("new.toml"), site.read("new.toml").replace("= 3600", "= 1")).unwrap();
    let init = "init --config new.toml --from export";
    assert_holds(&site.succeeds(init), "Restored");
    assert_holds(&site.succeeds(init), "holds this ledger already");
    let _running = (new.log_servers(), new.nodes());
    traffic.retry_all(&new.url, traffic.last_epoch());
    let export = site.export("--config new.toml");
    assert_eq!(export, traffic.serial_run(export.0));

    assert_all_refuse(&site, "--from export", TAKEN);
    assert_all_refuse(&site, "--from-store old/checkpoints --accept-missing-events", TAKEN);
    site.refuses("backup follow --config old/ledgerline.toml --to late", "has taken over");
    site.serve("copy", "--from export --tables-only").stop();
}

#[test]
fn an_ended_ledger_has_one_successor_whether_that_comes_from_its_store_or_its_backup() {
    let origins = ["--from export", "--from-backup backup"];
    for [first, second] in [origins, [origins[1], origins[0]]] {
        let site = Site::new();
        let _old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
        site.succeeds(END);
        eventually("the backup is fenced", || site.run("backup fence --from backup").ok());
        site.rename("backup", "away");
        site.refuses_to_serve("blind", "--from export", "cannot see whether a ledger has taken");
        site.rename("away", "backup");

        site.serve("first", first).stop();
        site.refuses_to_serve("second", second, TAKEN);
    }
}

#[test]
fn a_store_that_has_lost_a_segment_gets_no_successor_unless_that_is_accepted() {
    let site = site_that_has_ended(&Traffic::new());
    let _cluster = Region::new(&site, "cluster", site.next_ports());
    let lost = files_in(&site.path("old/checkpoints/topics/records")).pop().unwrap();
    fs::remove_file(&lost).unwrap();

    let init = "init --config cluster.toml --from export";
    site.refuses(init, lost.file_name().unwrap().to_str().unwrap());
    assert!(!site.path("old/checkpoints/heir.json").exists());
    assert_holds(&site.succeeds(&format!("{init} --accept-missing-results")), "Restored");
}

#[test]
fn a_hole_that_was_accepted_once_keeps_no_later_ledger_from_taking_over() {
    let traffic = Traffic::new();
    let site = site_that_has_ended(&traffic);
    let lost = files_in(&site.path("old/checkpoints/topics/records")).pop().unwrap();
    fs::write(&lost, "garbled").unwrap();
    site.refuses_to_serve("second", "--from export", "--accept-missing-results");
    let second = site.serve("second", "--from export --accept-missing-results");
    drop((site.follow("second", "backup"), second));

    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
    site.succeeds(FENCE);
    let _third = site.serve("third", "--from-backup backup");
    assert_holds(&site.read("third.log"), lost.file_name().unwrap().to_str().unwrap());
    traffic.retry_all(&site.url("third"), traffic.last_epoch());
}

#[test]
fn a_backup_that_began_after_a_segment_was_damaged_restores_once_that_is_accepted() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = site.serve("old", "--from tables");
    traffic.send(&site.url("old"), 3);
    traffic.checkpoint(&site.url("old"));
    old.stop();
    let lost = files_in(&site.path("old/checkpoints/topics/records")).remove(0);
    fs::write(&lost, "garbled").unwrap();
    drop((site.serve("old", ""), site.follow("old", "backup")));
    site.succeeds(FENCE);

    site.refuses_to_serve("new", "--from-backup backup", "--accept-missing-results");
    let _new = site.serve("new", "--from-backup backup --accept-missing-results");
    traffic.retry_all(&site.url("new"), traffic.last_epoch());
}

#[test]
fn a_succession_that_is_killed_at_any_point_can_be_repeated() {
    let traffic = Traffic::new();
    let site = site_that_has_ended(&traffic);
    let mut kills = 0;
    while !site.path("new/checkpoints/ledger.json").exists() {
        let before = files_in(&site.path("new")).len();
        let mut process = site.start("new", &Site::serve_words("new", "--from export"));
        while files_in(&site.path("new")).len() <= before
            && !site.path("new/checkpoints/ledger.json").exists()
        {
            assert_eq!(process.0.try_wait().unwrap(), None, "{}", site.read("new.log"));
        }
        kills += 1;
    }
    assert!(kills > 1);
    let _new = site.serve("new", "--from export");
    traffic.retry_all(&site.url("new"), traffic.last_epoch());
}

#[test]
fn a_local_cluster_that_is_interrupted_just_after_it_has_taken_over_can_be_repeated() {
    let traffic = Traffic::new();
    let site = site_that_has_ended(&traffic);
    let ports = site.next_ports();
    let up = format!("local up --dir new --port-base {ports} {ONE_NODE} {SMALL} --from export");
    let mut interrupted = site.start("up", &up);
    eventually("it is the heir", || site.path("old/checkpoints/heir.json").exists().then_some(()));
    interrupted.signal(rustix::process::Signal::INT);
    interrupted.0.wait().unwrap();
    site.succeeds(&up);
    traffic.retry_all(&site.url("new"), traffic.last_epoch());
}

#[test]
fn no_command_guesses_what_to_do_with_a_ledger_that_has_not_ended() {
    let site = site_with_a_lost_ledger(3600);
    let _cluster = Region::new(&site, "cluster", site.next_ports());
    site.succeeds(EXPORT);
    assert_all_refuse(&site, "--from export", "had not ended");
    assert_all_refuse(&site, "--from-store old/ledgerline.toml", "had not ended");

    let flags = "--from export --tables-only";
    site.serve("embedded", flags).stop();
    site.succeeds(&format!("init --config cluster.toml {flags}"));
    site.up("local", &format!("{ONE_NODE} {SMALL} {flags}"));
    let (_, balances, entries) = site.export("--config old/ledgerline.toml");
    let loaded = site.export("--config cluster.toml");
    assert_eq!(loaded, (0, balances, entries));
}

#[test]
fn a_backup_without_a_fence_is_restored_only_if_a_flag_asks_for_a_copy() {
    let site = Site::new();
    let _cluster = Region::new(&site, "cluster", site.next_ports());
    let old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    assert_all_refuse(&site, "--from-backup backup", "is not fenced");
    site.serve("drill", "--from-backup backup --accept-missing-events").stop();
    drop(old);
    site.succeeds(FENCE);
    site.serve("heir", "--from-backup backup").stop();
}

#[test]
fn a_final_export_that_was_edited_or_has_lost_its_store_only_loads() {
    let traffic = Traffic::new();
    let site = site_that_has_ended(&traffic);
    site.copy("export", "edited");
    let wallets = site.read("edited/wallets.csv") + "99,USD,5\n";
    fs::write(site.path("edited/wallets.csv"), wallets).unwrap();
    site.refuses_to_serve("new", "--from edited", "wallets.csv was changed");

    site.rename("old", "moved");
    site.refuses_to_serve("new", "--from export", "--tables-only");
    assert!(!site.path("old").exists());
    site.serve("bare", "--from export --tables-only").stop();
    site.refuses_to_serve("bare", "--from export", "has not taken over");

    let _new = site.serve("new", "--from-store moved/checkpoints");
    traffic.retry_all(&site.url("new"), traffic.last_epoch());
}

#[test]
fn a_ledger_whose_order_log_is_lost_goes_on_with_the_keys_of_its_last_checkpoint() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(
        &site,
        "old",
        "[tuning]\nidempotency_window_s = 3600\ncheckpoint_interval_ms = 600000",
    );
    let old = site.serve("old", "--from tables");
    traffic.send(&site.url("old"), 5);
    let saved = traffic.checkpoint(&site.url("old"));
    traffic.send(&site.url("old"), 5);
    drop(old);
    fs::remove_dir_all(site.path("old/order-log")).unwrap();
    site.succeeds(&format!("{EXPORT} --accept-missing-events"));

    site.refuses_to_serve("new", "--from export", "--accept-missing-events");
    let _new = site.serve("new", "--from export --accept-missing-events");
    let (epoch, _, entries) = site.export("--config new/ledgerline.toml");
    assert!(epoch >= saved && entries == 5);
    let first = traffic.try_post(&site.url("new"), 0).unwrap();
    assert!(crate::site::json(&first)["epoch"].as_u64().unwrap() <= saved, "{first}");
}

#[test]
fn a_rehearsed_copy_does_not_pass_for_that_of_the_ledgers_end() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = site.serve("old", "--from tables");
    let [rehearsal, real] = ["rehearsal", "real"].map(|name| {
        Region::new(&site, name, site.next_ports());
        format!("init --config {name}.toml --from-store old/ledgerline.toml")
    });
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    traffic.send(&site.url("old"), 3);
    drop(old);
    site.succeeds(END);

    site.refuses(&rehearsal, "has not taken over");
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    assert_holds(&site.succeeds(&real), "Created the ledger");
    assert_holds(&site.succeeds(&real), "holds this ledger already");
}

/// Its embedded ledger `old` has a feed and a stream's settings, has ended, and is in `export`.
fn site_with_an_ended_ledger() -> Site {
    let site = Site::new();
    let stream = "topic = 'incoming'\ndead_letters = true\ncopy_headers = ['trace']";
    write_file(&site, "old", &format!("[streams.transfers]\n{stream}"));
    site.serve("old", "--from tables --change-feed wallets").stop();
    site.succeeds(END);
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
fn starting_over_copies_no_header_that_the_new_file_turns_off() {
    let site = site_with_an_ended_ledger();
    write_file(&site, "new", "[streams.transfers]\ncopy_headers = []");
    let _new = site.serve("new", "--from export");
    assert_eq!(site.config("new").streams["transfers"].copy_headers, Some(Vec::new()));
    let applied = site.succeeds("layout apply --config new/ledgerline.toml");
    assert_holds(&applied, "has this layout already");
}

#[test]
fn a_cluster_that_starts_over_keeps_the_streams_and_the_change_feeds_that_its_file_lacks() {
    let site = site_with_an_ended_ledger();
    let new = Region::new(&site, "new", site.next_ports());
    for origin in ["--from-store old/ledgerline.toml", "--from export"] {
        // The first has answered nobody, so it may give way to another heir.
        if fs::remove_dir_all(site.path("new")).is_ok() {
            site.delete_both("old/checkpoints", "heir.json");
        }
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
fn a_flag_lets_a_ledger_start_over_without_the_old_topics() {
    let site = site_with_an_ended_ledger();
    let flags = "--from export --tables-only";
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
    let copied = said.lines().find(|line| line.starts_with("Restored")).unwrap();
    assert!(
        copied.trim_end_matches('.').rsplit(' ').next().unwrap().parse::<u64>().unwrap() >= last,
        "{said}"
    );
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
    site.serve("new", "--from export --tables-only").stop();
    for name in ["wallets.csv.sha256", "wallets.csv.done", "load_wallets.sql"] {
        fs::write(site.path("export").join(name), "0").unwrap();
    }
    site.succeeds(EXPORT);
}
