//! Zones: taking them under load, losing one, and replacing one.

use std::collections::BTreeSet;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::{Cluster, LOG_SERVERS};

const SIX: [&str; 6] = ["log0", "log1", "log2", "log3", "log4", "log5"];

impl Cluster {
    /// Writes a file with two replicas of one shard. Each name ends in its zone's letter.
    fn write_zones(&self, processes: &str) {
        let mut text = "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 1024\n".to_owned();
        for (name, zone) in processes.split(' ').map(|it| it.split_at(it.len() - 1)) {
            let [http, peers] = self.addresses(name);
            text += &match name.starts_with("log") {
                true => format!("[[log_servers]]\naddress = '{peers}'\n"),
                false => format!("[[nodes]]\nshard = 0\nmesh = '{peers}'\n"),
            };
            text += &format!("name = '{name}'\ndir = '{name}'\nhttp = '{http}'\nzone = '{zone}'\n");
        }
        fs::write(self.root.path().join("ledgerline.toml"), text).unwrap();
    }

    /// The zones whose loss `status` calls borne, as one word.
    fn borne(&self) -> String {
        let status = self.status();
        let zones = status["zones"].as_array().unwrap().iter();
        let borne = zones.filter(|zone| zone["loss_is_borne"] == true);
        borne.map(|zone| zone["name"].as_str().unwrap()).collect()
    }

    /// Runs a command while events are posted, each of which must be acknowledged.
    fn run_under_load(&mut self, arguments: &str) {
        let (is_done, url) = (AtomicBool::new(false), self.addresses("node0")[0].clone());
        let http = reqwest::blocking::Client::new();
        let post = |number| {
            let id = format!("load-{}-{number}", self.sent);
            let event =
                json!({"id": id, "time": 0, "from": 1, "to": 2, "amount": 1, "currency": "USD"});
            let request = http.post(format!("http://{url}/v1/streams/transfers/events"));
            assert_eq!(request.body(event.to_string()).send().unwrap().status(), 200);
            id
        };
        let acknowledged = std::thread::scope(|scope| {
            let load = || Vec::from_iter((0..).take_while(|_| !is_done.load(Relaxed)).map(post));
            let (load, outcome) = (scope.spawn(load), self.run(arguments));
            is_done.store(true, Relaxed);
            outcome.unwrap();
            load.join().unwrap()
        });
        self.acknowledged.extend(acknowledged);
        self.takes_events();
    }

    fn in_three_zones() -> Cluster {
        let mut cluster = Cluster::serving();
        cluster.write_zones("log0a log1b log2c node0a node1c");
        cluster.run("zones apply").unwrap();
        cluster.until("every loss is borne", |it| it.borne() == "abc");
        cluster
    }
}

#[test]
fn a_ledger_takes_zones_under_load_and_then_goes_on_without_any_one() {
    let mut cluster = Cluster::serving();
    cluster.write(&SIX, &[0, 0]);
    cluster.start(&SIX[3..]);
    cluster.run("order-log apply").unwrap();
    cluster.write_zones("log0a log1a log2b log3b log4c log5c node0b node1c");
    cluster.becomes_healthy();
    assert_ne!(cluster.borne(), "abc", "the lanes were placed without zones");
    assert!(cluster.run("status").unwrap().contains("`zones apply` spreads the copies"));
    assert!(cluster.run("doctor").is_err());

    cluster.run_under_load("zones apply");
    cluster.until("every loss is borne", |it| it.borne() == "abc");
    assert!(cluster.run("doctor").unwrap().contains("The loss of zone a would be borne"));

    // A file from before the zones neither undoes them, nor places new lanes without them.
    cluster.write(&SIX, &[0, 0]);
    cluster.set_order_log("lanes = 13");
    cluster.run("order-log apply").unwrap();
    cluster.run("layout apply").unwrap();
    for zone in [&["log0", "log1"][..], &["log4", "log5", "node1"]] {
        cluster.until("every loss is borne", |it| it.borne() == "abc");
        cluster.kill(zone);
        cluster.takes_events();
        assert!(cluster.borne().len() <= 1);
        cluster.start(zone);
    }
}

#[test]
fn a_change_that_would_undo_the_zones_is_refused_with_its_fix() {
    let cluster = Cluster::in_three_zones();
    cluster.write(&["log0", "log1", "log2", "log3"], &[0, 0]);
    cluster.refuses("order-log apply", "`log3` has none. Give every log server a `zone`");
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.refuses("layout apply", "Give each shard a second node, in another zone");
    cluster.write_zones("log0a log1b log3d node0a node2d");
    cluster.refuses("zones replace --lost b", "the file leaves out `node1`");
    cluster.refuses("zones replace --lost c", "zone `c` is not lost");
    cluster.write(&LOG_SERVERS, &[0, 0]);
    assert_eq!(cluster.borne(), "abc");
}

#[test]
fn one_command_replaces_a_zone_though_the_lanes_wait_for_it() {
    let mut cluster = Cluster::in_three_zones();
    cluster.wipe("log2");
    cluster.wipe("node1");
    cluster.takes_events();
    cluster.cut_power(&["log0", "log1"]);
    cluster.start(&["log0", "log1"]);
    cluster.write_zones("log0a log1b log3d node0a node2d");
    cluster.start(&["log3", "node2"]);
    for _ in 0..2 {
        cluster.run("zones replace --lost c").unwrap();
        cluster.becomes_healthy();
        assert_eq!(cluster.borne(), "abd");
        cluster.takes_events();
    }
}

/// Each server is asked again and again who votes, so this sees most of the steps.
#[test]
fn no_step_between_two_sets_of_log_servers_gives_a_zone_half_of_a_lanes_votes() {
    let mut cluster = Cluster::in_three_zones();
    let zones = [("log0", 'a'), ("log1", 'b'), ("log2", 'c'), ("log3", 'c'), ("log4", 'a')];
    let zone_of = |name: &Value| zones.iter().find(|it| name == it.0).map_or('b', |it| it.1);
    cluster.write_zones("log0a log1b log2c log3c log4a log5b node0a node1c");
    cluster.start(&SIX[3..]);
    let mut seen = BTreeSet::new();
    for (servers, replication) in
        [("log3c log4a log5b", 3), ("log0a log1b log3c log4a log5b", 5), ("log0a log1b log2c", 3)]
    {
        cluster.write_zones(&format!("{servers} node0a node1c"));
        cluster.set_order_log(&format!("replication = {replication}"));
        cluster.begin("apply", "order-log apply");
        while cluster.running.get_mut("apply").unwrap().try_wait().unwrap().is_none() {
            let statuses = SIX.iter().filter_map(|name| cluster.get(name, "/v1/status"));
            for status in statuses.map(|text| serde_json::from_str::<Value>(&text).unwrap()) {
                for lane in status["lanes"].as_array().unwrap() {
                    let group = |field: &str| {
                        let members = lane[field].as_array().unwrap().iter();
                        let mut zones = Vec::from_iter(members.map(|it| zone_of(&it["name"])));
                        zones.sort();
                        String::from_iter(zones)
                    };
                    seen.insert((group("assigned"), group("members")));
                }
            }
        }
        assert!(cluster.ends_well("apply"));
        cluster.takes_events();
    }
    // The voters of a joint membership are listed together, so a swap shows as four.
    let is_sound = |zones: &str| zones.is_empty() || "abc".chars().all(|it| zones.contains(it));
    assert!(
        seen.iter().all(|(assigned, voters)| is_sound(assigned) && is_sound(voters)),
        "{seen:?}"
    );
    assert!(!seen.iter().any(|(assigned, voters)| (assigned.len(), voters.len()) == (5, 4)));
    assert!(seen.iter().any(|(_, voters)| voters == "aabbc"), "{seen:?}");
}
