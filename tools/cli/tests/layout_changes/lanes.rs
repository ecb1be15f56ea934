//! Every lane is on the ledger's own log servers, with the ledger's own number of copies.

use serde_json::json;

use crate::{Cluster, LOG_SERVERS};

const FIVE: [&str; 5] = ["log0", "log1", "log2", "log3", "log4"];
const SUCCESSORS: [&str; 3] = ["log3", "log4", "log5"];

impl Cluster {
    #[track_caller]
    fn has_lanes_on(&mut self, count: usize, servers: &[&str]) {
        self.until("every lane is on those servers", |it| {
            let lanes = it.status()["lanes"].as_array().unwrap().clone();
            lanes.len() == count && lanes.iter().all(|lane| lane["members"] == json!(servers))
        });
    }

    /// Leaves an `order-log apply` under way, as `move`, with no lane that can move yet.
    fn begin_stuck_move(&mut self) {
        self.kill(&["log1", "log2"]);
        self.until("no lane has a leader", |it| {
            it.status()["lanes"].as_array().unwrap().iter().all(|lane| lane["leader"].is_null())
        });
        self.write(&SUCCESSORS, &[0, 0]);
        self.start(&SUCCESSORS);
        self.begin("move", "order-log apply");
        self.until_written("store/order-log.json", "log5");
    }
}

#[test]
fn an_old_file_lowers_the_number_of_copies_neither_of_new_lanes_nor_in_a_recovery() {
    let mut cluster = Cluster::serving();
    cluster.write(&FIVE, &[0, 0]);
    cluster.set_order_log("replication = 5");
    cluster.start(&FIVE[3..]);
    cluster.run("order-log apply").unwrap();

    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.set_order_log("lanes = 9");
    cluster.run("layout apply").unwrap();
    cluster.has_lanes_on(9, &FIVE);

    cluster.kill(&["log4"]);
    cluster.write(&FIVE[..4], &[0, 0]);
    cluster.run("order-log recover --without log4").unwrap();
    cluster.has_lanes_on(9, &FIVE[..4]);
    cluster.until("status misses the fifth", |it| {
        it.status()["findings"].to_string().contains("fewer than 5 log servers")
    });
}

#[test]
fn no_lane_is_added_until_an_interrupted_change_of_the_servers_is_finished() {
    let mut cluster = Cluster::serving();
    cluster.begin_stuck_move();
    cluster.kill(&["move"]);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.start(&["log1", "log2"]);
    cluster.takes_events();
    cluster.write(&SUCCESSORS, &[0, 0]);
    cluster.set_order_log("lanes = 10");
    cluster.refuses("layout apply", "`order-log apply` is under way");

    cluster.run("order-log apply").unwrap();
    LOG_SERVERS.iter().for_each(|name| cluster.wipe(name));
    cluster.run("layout apply").unwrap();
    cluster.has_lanes_on(10, &SUCCESSORS);
    cluster.takes_events();
}

#[test]
fn a_command_that_sleeps_through_a_change_of_the_servers_leaves_no_lane_on_the_old_ones() {
    let mut cluster = Cluster::serving();
    cluster.write(&SUCCESSORS, &[0, 0]);
    cluster.set_order_log("lanes = 16");
    cluster.start(&SUCCESSORS);
    cluster.begin("add", "layout apply");
    cluster.until("a lane is added", |it| it.root.path().join("log0/lanes/lane-8").exists());
    cluster.signal("-STOP", &["add"]);
    cluster.run("order-log apply").unwrap();
    cluster.signal("-CONT", &["add"]);
    // Its patience may have run out while it slept.
    if !cluster.ends_well("add") {
        cluster.run("layout apply").unwrap();
    }
    LOG_SERVERS.iter().for_each(|name| cluster.wipe(name));
    cluster.has_lanes_on(16, &SUCCESSORS);
    cluster.takes_events();
}

#[test]
fn a_change_of_the_servers_stops_once_a_later_one_has_begun() {
    let mut cluster = Cluster::serving();
    cluster.begin_stuck_move();
    cluster.signal("-STOP", &["move"]);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.start(&["log1", "log2"]);
    cluster.run("order-log apply").unwrap();
    cluster.signal("-CONT", &["move"]);
    assert!(!cluster.ends_well("move"));
    SUCCESSORS.iter().for_each(|name| cluster.wipe(name));
    cluster.has_lanes_on(8, &LOG_SERVERS);
    cluster.takes_events();
}

#[test]
fn no_lane_is_added_until_a_server_that_was_given_up_has_a_successor() {
    let mut cluster = Cluster::serving();
    cluster.kill(&["log2"]);
    cluster.run("order-log recover --without log2").unwrap();
    cluster.start(&["log2"]);
    let servers = ["log0", "log1", "log3"];
    cluster.write(&servers, &[0, 0]);
    cluster.set_order_log("lanes = 9");
    cluster.refuses("layout apply", "run `order-log apply` first");

    cluster.start(&["log3"]);
    cluster.run("order-log apply").unwrap();
    cluster.run("layout apply").unwrap();
    cluster.has_lanes_on(9, &servers);
}

#[test]
fn the_empty_servers_of_a_copied_file_do_not_take_the_places_of_those_that_run() {
    let mut cluster = Cluster::serving();
    let record = cluster.root.path().join("store/order-log.json");
    let recorded = std::fs::read(&record).unwrap();
    cluster.moved.extend(LOG_SERVERS.into_iter().zip(3..));
    cluster.write(&LOG_SERVERS, &[0, 0]);
    let file = cluster.root.path().join("ledgerline.toml");
    let text = std::fs::read_to_string(&file).unwrap().replace("dir = 'log", "dir = 'copy");
    std::fs::write(file, text).unwrap();
    for name in LOG_SERVERS {
        cluster.begin(&format!("{name}.out"), &format!("log-server --name {name}"));
    }
    cluster.begin("move", "order-log apply");
    cluster.until_written("move", "log0 still runs");
    assert!(!cluster.ends_well("move"));
    assert_eq!(std::fs::read(&record).unwrap(), recorded);
}
