//! Holds expire once and never early, on real processes that crash, move and have wrong clocks.

mod site;

use std::fs;
use std::time::Duration;

use ledgerline_local::sorted_rows;

use self::site::{CARDS, Site, eventually, real_time};

const HOUR_S: u64 = 3600;
const DAY: Duration = Duration::from_secs(24 * HOUR_S);

#[test]
fn timers_survive_a_crash_and_an_export_and_those_that_fell_due_meanwhile_fire() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let serve = |folders: &str| site.start(&format!("serve {folders} --listen {address}"), "clock");
    let (first, node) = (serve("--dir old --from tables"), site.node(&address));
    node.authorise(0, HOUR_S);
    node.authorise(1, 30 * HOUR_S);
    site.succeeds("snapshot export --config old/ledgerline.toml --out export");
    node.authorise(2, HOUR_S);
    node.expect_expiry(3, node.authorise(3, 1));
    drop(first);

    site.set_ahead("clock", DAY);
    for folders in ["--dir old", "--dir new --from export --tables-only"] {
        let (_running, node) = (serve(folders), site.node(&address));
        if folders == "--dir old" {
            site.succeeds("clocks confirm --config old/ledgerline.toml");
        }
        eventually("the hour's holds have expired", || {
            (!node.holds(0) && !node.holds(2)).then_some(())
        });
        assert!(node.holds(1));
    }
}

#[test]
fn events_that_were_enqueued_under_a_fast_clock_run_at_once_after_starting_over() {
    let site = Site::new();
    let due_ms = (real_time() + 30 * DAY).unix_millis();
    let payout = r#""{""merchant"":""inn"",""amount"":""10""}""#;
    let rows = format!("name,format,due_ms,event\n~{:038x}:0,1,{due_ms},{payout}\n", 0);
    fs::write(site.path("tables/payouts_timers.csv"), rows).unwrap();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let _running =
        site.start(&format!("serve --dir new --from tables --listen {address}"), "clock");
    let node = site.node(&address);
    let paid = || node.try_get("/v1/tables/merchants/rows/inn").filter(|(code, _)| *code == 200);
    assert!(eventually("the merchant is paid", paid).1.contains("10.00"));
}

#[test]
fn an_embedded_ledger_does_not_follow_a_leap_of_its_clock() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let _running =
        site.start(&format!("serve --dir ledger --from tables --listen {address}"), "clock");
    let node = site.node(&address);
    node.authorise(0, HOUR_S);
    site.set_ahead("clock", DAY);
    node.expect_alert("time_held_back", true);
    node.expect_expiry(1, node.authorise(1, 1));
    site.set_ahead("clock", Duration::ZERO);
    node.expect_alert("time_held_back", false);
    node.expect_expiry(2, node.authorise(2, 1));
    assert!(node.holds(0));
}

#[test]
fn a_clock_that_is_set_back_is_followed_once_an_operator_confirms_it() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    site.set_ahead("clock", DAY);
    let _running =
        site.start(&format!("serve --dir ledger --from tables --listen {address}"), "clock");
    let node = site.node(&address);
    site.set_ahead("clock", Duration::ZERO);
    node.expect_alert("time_held_back", true);
    site.succeeds("clocks confirm --config ledger/ledgerline.toml");
    node.expect_alert("time_held_back", false);
    node.expect_expiry(0, node.authorise(0, 1));
}

#[test]
fn a_start_with_a_fast_clock_fires_no_timer_early() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let serve =
        |from: &str| site.start(&format!("serve --dir ledger {from} --listen {address}"), "clock");
    let first = serve("--from tables");
    site.node(&address).authorise(0, HOUR_S);
    eventually("it has noted the time", || site.note_of_time("ledger"));
    drop(first);

    site.set_ahead("clock", DAY);
    let _second = serve("");
    let node = site.node(&address);
    node.expect_alert("time_held_back", true);
    node.expect_expiry(1, node.authorise(1, 1));
    assert!(node.holds(0));
}

#[test]
fn after_a_reboot_a_long_gap_holds_only_timers_until_an_operator_confirms_it() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let serve =
        |from: &str| site.start(&format!("serve --dir ledger {from} --listen {address}"), "clock");
    let first = serve("--from tables");
    site.node(&address).authorise(0, HOUR_S);
    site.node(&address).authorise(1, 100 * 24 * HOUR_S);
    eventually("it has noted the time", || site.note_of_time("ledger"));
    drop(first);

    site.reboot("ledger");
    site.set_ahead("clock", 30 * DAY);
    let _second = serve("");
    let node = site.node(&address);
    node.expect_alert("timers_held", true);
    // The payout is an enqueued event, which is due after the first hold.
    assert_eq!(node.send(1, "capture", 0)["status"], "applied");
    let paid = || node.try_get("/v1/tables/merchants/rows/inn").filter(|(code, _)| *code == 200);
    eventually("the merchant is paid", paid);
    assert!(node.holds(0));

    site.succeeds("clocks confirm --config ledger/ledgerline.toml");
    node.expect_alert("timers_held", false);
    eventually("the hold has expired", || (!node.holds(0)).then_some(()));
}

#[test]
fn a_node_that_has_no_note_of_the_time_goes_by_its_checkpoint_and_fires_no_timer_early() {
    let site = Site::new();
    let address = format!("127.0.0.1:{}", site.ports.port(0));
    let serve =
        |from: &str| site.start(&format!("serve --dir ledger {from} --listen {address}"), "clock");
    let first = serve("--from tables");
    site.node(&address).authorise(0, HOUR_S);
    site.succeeds("snapshot export --config ledger/ledgerline.toml --out export");
    let note = eventually("it has noted the time", || site.note_of_time("ledger"));
    drop(first);

    fs::remove_file(note).unwrap();
    site.set_ahead("clock", 30 * DAY);
    let _second = serve("");
    let node = site.node(&address);
    node.expect_alert("timers_held", true);
    assert!(node.holds(0));
}

/// The machine has a log server and the only node.
#[test]
fn one_machines_wrong_clock_fires_no_timer_early_even_with_a_log_server_down() {
    let site = Site::for_cluster();
    let at = |index| format!("127.0.0.1:{}", site.ports.port(index));
    let mut config = "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 1024\n".to_owned();
    for n in 0..3 {
        config += &format!("[[log_servers]]\nname = 'log{n}'\ndir = 'log{n}'\n");
        config += &format!("address = '{}'\nhttp = '{}'\n", at(2 + n), at(5 + n));
    }
    config += "[[nodes]]\nname = 'node'\ndir = 'node'\nshard = 0\n";
    config += &format!("http = '{}'\nmesh = '{}'\n", at(0), at(1));
    fs::write(site.path("ledgerline.toml"), config).unwrap();
    site.succeeds("init --config ledgerline.toml --from tables");

    site.set_ahead("wrong", DAY);
    let start = |role: &str, clock| site.start(&format!("{role} --config ledgerline.toml"), clock);
    let _running =
        [start("log-server --name log0", "wrong"), start("log-server --name log1", "right")];
    let (third, first) =
        (start("log-server --name log2", "right"), start("node --name node", "wrong"));
    let node = site.node(&at(0));
    node.authorise(0, HOUR_S);
    node.expect_expiry(1, node.authorise(1, 1));
    (5..8).for_each(|index| drop(site.node(&at(index))));
    drop(third);
    node.expect_expiry(2, node.authorise(2, 3));
    drop(first);
    let (_second, node) = (start("node --name node", "wrong"), site.node(&at(0)));
    node.expect_expiry(3, node.authorise(3, 1));
    assert!(node.holds(0));
}

/// The ledger has no checkpoint of its own yet.
#[test]
fn a_node_without_a_count_leads_no_other_after_wrong_clocks_and_nor_does_a_quick_confirmation() {
    let site = Site::for_cluster();
    let at = |index| format!("127.0.0.1:{}", site.ports.port(index));
    let mut config = "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 1024\n".to_owned();
    for n in 0..3 {
        config += &format!("[[log_servers]]\nname = 'log{n}'\ndir = 'log{n}'\n");
        config += &format!("address = '{}'\nhttp = '{}'\n", at(4 + n), at(7 + n));
    }
    for n in 0..2 {
        config += &format!("[[nodes]]\nname = 'node{n}'\ndir = 'node{n}'\nshard = {n}\n");
        config += &format!("http = '{}'\nmesh = '{}'\n", at(n), at(2 + n));
    }
    fs::write(site.path("ledgerline.toml"), config).unwrap();
    site.succeeds("init --config ledgerline.toml --from tables");
    let start = |role: &str| site.start(&format!("{role} --config ledgerline.toml"), "clock");
    let _log_servers = [0, 1, 2].map(|n| start(&format!("log-server --name log{n}")));
    let first = [0, 1].map(|n| start(&format!("node --name node{n}")));
    site.node(&at(0)).authorise(0, HOUR_S);
    eventually("the time is noted", || site.note_of_time("node0"));
    site.set_ahead("clock", DAY);
    drop(first);
    fs::remove_dir_all(site.path("node1")).unwrap();

    let _emptied = start("node --name node1");
    let status = || site.unready_node(&at(1)).try_get("/v1/status");
    eventually("it misses a shard", || {
        status().filter(|(_, text)| text.contains("no node of shard 0"))
    });
    let _counting = start("node --name node0");
    let node = site.node(&at(1));
    let expect_the_real_time = |card| {
        let result = node.send(card, "authorise", 1);
        let dated: ledgerline::Timestamp = result["at"].as_str().unwrap().parse().unwrap();
        assert!(dated < real_time() + Duration::from_secs(HOUR_S), "{result}");
        eventually("the short hold has expired", || (!node.holds(card)).then_some(()));
        assert!(node.holds(0));
    };
    expect_the_real_time(1);
    node.expect_alert("time_held_back", true);
    site.set_ahead("clock", Duration::ZERO);
    site.succeeds("clocks confirm --config ledgerline.toml");
    expect_the_real_time(2);
}

#[test]
fn the_last_node_that_knows_the_time_is_not_replaced_while_the_clocks_are_wrong() {
    let site = Site::for_cluster();
    let at = |index| format!("127.0.0.1:{}", site.ports.port(index));
    let mut servers = "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 1024\n".to_owned();
    for n in 0..3 {
        servers += &format!("[[log_servers]]\nname = 'log{n}'\ndir = 'log{n}'\n");
        servers += &format!("address = '{}'\nhttp = '{}'\n", at(4 + n), at(7 + n));
    }
    for (n, name) in [(0, "old"), (1, "new")] {
        let node = format!("[[nodes]]\nname = '{name}'\ndir = '{name}'\nshard = 0\n");
        let addresses = format!("http = '{}'\nmesh = '{}'\n", at(n), at(2 + n));
        fs::write(site.path(&format!("{name}.toml")), servers.clone() + &node + &addresses)
            .unwrap();
    }
    site.succeeds("init --config old.toml --from tables");
    let _log_servers = [0, 1, 2]
        .map(|n| site.start(&format!("log-server --name log{n} --config old.toml"), "clock"));
    let _old = site.start("node --name old --config old.toml", "clock");
    let old = site.node(&at(0));
    old.authorise(0, HOUR_S);
    site.set_ahead("clock", DAY);
    old.expect_alert("time_held_back", true);

    let _new = site.start("node --name new --config new.toml", "clock");
    let refusal = site.refuses("layout apply --config new.toml");
    assert!(refusal.contains("keeps none of the nodes"), "{refusal}");
    site.set_ahead("clock", Duration::ZERO);
    old.expect_alert("time_held_back", false);
    site.succeeds("layout apply --config new.toml");
    let new = site.node(&at(1));
    new.expect_expiry(1, new.authorise(1, 1));
    assert!(new.holds(0));
}

#[test]
fn every_hold_is_paid_or_given_back_once_while_a_cluster_is_resized() {
    let site = Site::for_cluster();
    let shape = format!("--shards 2 --replicas 1 --brokers 0 --port-base {}", site.ports.base());
    site.succeeds(&format!("local up --dir cluster --from tables {shape}"));
    let config = fs::read_to_string(site.path("cluster/ledgerline.toml")).unwrap();
    let config: toml::Table = config.parse().unwrap();
    let node = site.node(config["nodes"][0]["http"].as_str().unwrap());
    let last_due = (0..CARDS).map(|card| node.authorise(card, 1 + card / 4)).max().unwrap();
    let capture = |card: &u64| node.send(*card, "capture", 0)["status"] == "applied";
    let mut captured = Vec::from_iter((0..CARDS).step_by(4).filter(capture));
    site.succeeds("local resize --dir cluster --shards 3 --lanes 1");
    captured.extend((1..CARDS).step_by(4).filter(capture));

    eventually("all holds are due", || (real_time() > last_due).then_some(()));
    let rows = |table| sorted_rows(&site.path("out"), table);
    eventually("no timer is left", || {
        site.succeeds("snapshot export --config cluster/ledgerline.toml --out out");
        (rows("card_events_timers").is_empty() && rows("payouts_timers").is_empty()).then_some(())
    });
    assert_eq!(rows("merchants"), [format!("inn,{}.00", 30 * captured.len())]);
    let cards = rows("cards");
    for card in 0..CARDS {
        let row = format!("{card},{}.00,0.00,", if captured.contains(&card) { 70 } else { 100 });
        assert!(cards.iter().any(|it| it.starts_with(&row)), "no {row} in {cards:?}");
    }
}
