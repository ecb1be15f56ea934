//! Nodes and log servers that come back knowing less than the ledger does, on real processes.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, UNIX_EPOCH};

use ledgerline_checkpoints::{CheckpointStore, Deposition, block_on};
use ledgerline_config::Config;
use ledgerline_engine::{Epoch, LaneId, LogPosition};
use ledgerline_local::{Ports, Process, Reaper};
use rdkafka::consumer::{BaseConsumer, Consumer};
use serde_json::Value;
use tempfile::TempDir;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const CONFIG: &str = "--config cluster/ledgerline.toml";
const PATIENCE: Duration = Duration::from_secs(120);
const LOGS: [&str; 3] = ["log-0", "log-1", "log-2"];
const NODES: [&str; 2] = ["node-0-0", "node-0-1"];

/// Three log servers, and by default one lane and one shard of two replicas. Only a test asks for
/// checkpoints.
struct Cluster {
    reaper: Reaper,
    root: TempDir,
    ports: Ports,
}

impl Cluster {
    fn start(brokers: u8) -> Cluster {
        Cluster::with_lanes(brokers, 1)
    }

    fn with_lanes(brokers: u8, lanes: u8) -> Cluster {
        Cluster::of_shape(&format!("--shards 1 --replicas 2 --lanes {lanes} --brokers {brokers}"))
    }

    fn of_shape(shape: &str) -> Cluster {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(16).unwrap());
        fs::create_dir(root.path().join("tables")).unwrap();
        let wallets = "id,currency,balance\n1,USD,1000000\n2,USD,0\n";
        fs::write(root.path().join("tables/wallets.csv"), wallets).unwrap();
        let base = ports.base();
        let cluster = Cluster { reaper: Reaper::start().unwrap(), root, ports };
        cluster.succeeds(&format!(
            "local up --dir cluster {shape} --from tables --tune checkpoint_interval_ms=3600000 \
             --port-base {base}"
        ));
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("cluster").join(name)
    }

    fn command(&self) -> Command {
        let mut command = Command::new(LEDGERLINE);
        self.reaper.adopt(command.current_dir(&self.root));
        command
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let output = self.command().args(arguments.split_whitespace()).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    fn succeeds(&self, arguments: &str) -> String {
        self.run(arguments).unwrap_or_else(|error| panic!("`{arguments}` failed:\n{error}"))
    }

    /// The command line by which `local up` and `local down` know a node or a log server.
    fn signature(&self, name: &str) -> Vec<OsString> {
        let role = if LOGS.contains(&name) { "log-server" } else { "node" };
        let config = self.path("ledgerline.toml").canonicalize().unwrap();
        vec![role.into(), "--config".into(), config.into(), "--name".into(), name.into()]
    }

    fn process(&self, name: &str) -> Option<Process> {
        Process::find(&self.signature(name))
    }

    fn launch(&self, names: &[&str]) {
        for name in names {
            let mut command = self.command();
            command.args(self.signature(name)).stdout(Stdio::null()).stderr(Stdio::null());
            let mut child = command.spawn().unwrap();
            std::thread::spawn(move || child.wait());
        }
    }

    fn kill(&self, names: &[&str]) {
        names.iter().filter_map(|name| self.process(name)).for_each(|process| process.kill());
    }

    fn config(&self) -> Config {
        Config::load(&self.path("ledgerline.toml")).unwrap()
    }

    fn store(&self) -> CheckpointStore {
        CheckpointStore::open(&self.config().checkpoints).unwrap()
    }

    fn deposition(&self, node: &str) -> Deposition {
        block_on(self.store().deposition(node, 0)).unwrap().0
    }

    /// Changes the layout to one lane and these first replicas.
    fn retire_a_lane(&self, replicas: usize) {
        let mut config = self.config();
        config.nodes.truncate(replicas);
        config.order_log.lanes = Some(1);
        fs::write(self.path("smaller.toml"), toml::to_string(&config).unwrap()).unwrap();
        self.succeeds("layout apply --config cluster/smaller.toml");
    }

    fn listed(&self, name: &str) -> Value {
        let listing: Value =
            serde_json::from_slice(&fs::read(self.path("cluster.json")).unwrap()).unwrap();
        let mut processes = listing["processes"].as_array().unwrap().iter();
        processes.find(|process| process["name"] == name).unwrap().clone()
    }

    fn try_post(&self, node: &str, path: &str, key: &str, body: &str) -> Option<String> {
        let url = format!("http://{}{path}", self.listed(node)["http"].as_str().unwrap());
        let request = reqwest::blocking::Client::new().post(url).header("Idempotency-Key", key);
        let response = request.body(body.to_owned()).timeout(Duration::from_secs(5)).send();
        response.ok()?.error_for_status().ok()?.text().ok()
    }

    fn try_transfer(&self, node: &str, id: &str) -> Option<String> {
        let body =
            format!(r#"{{"id":"{id}","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}}"#);
        self.try_post(node, "/v1/streams/transfers/events", id, &body)
    }

    fn transfer(&self, node: &str, id: &str) {
        self.answer(node, id);
    }

    fn answer(&self, node: &str, id: &str) -> String {
        let mut answer = None;
        eventually(&format!("{node} answers {id}"), || {
            answer = self.try_transfer(node, id);
            answer.is_some()
        });
        answer.unwrap()
    }

    fn signal_broker(&self, signal: &str) {
        self.signal("broker-0", signal);
    }

    fn signal(&self, name: &str, signal: &str) {
        let pid = self.listed(name)["pid"].to_string();
        assert!(Command::new("kill").args([signal, &pid]).status().unwrap().success());
    }

    /// Copies the log servers' folders, as a snapshot of their disks would.
    fn back_up(&self, backup: &str) {
        let running: Vec<_> = LOGS.iter().filter_map(|name| self.process(name)).collect();
        running.iter().for_each(Process::pause);
        fs::create_dir(self.path(backup)).unwrap();
        LOGS.iter().for_each(|name| copy(&self.path(name), &self.path(backup).join(name)));
        running.iter().for_each(Process::resume);
    }

    /// Kills every node and log server, and starts the log servers on that backup.
    fn restore(&self, backup: &str) {
        self.kill(&NODES);
        self.restore_logs(backup);
    }

    /// Replaces one lane's folders by that backup's, on log servers that are down.
    fn restore_lane(&self, backup: &str, lane: i64) {
        for folder in LOGS.map(|name| format!("{name}/lanes/lane-{lane}")) {
            self.wipe(&[&folder]);
            copy(&self.path(backup).join(&folder), &self.path(&folder));
        }
    }

    fn restore_logs(&self, backup: &str) {
        self.kill(&LOGS);
        self.wipe(&LOGS);
        LOGS.iter().for_each(|name| copy(&self.path(backup).join(name), &self.path(name)));
        self.launch(&LOGS);
    }

    fn wipe(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::remove_dir_all(self.path(name)).unwrap());
    }

    /// Takes a backup of the log servers, and then has the ledger acknowledge some more events.
    fn run_past_a_backup(&self) {
        self.transfer(NODES[0], "first");
        self.back_up("old");
        for round in 0..20 {
            self.transfer(NODES[round % 2], &format!("lost-{round}"));
        }
    }

    /// Stops everything, and takes the batch of a published result's epoch from the lane that did
    /// not order it. Gives that lane.
    fn lose_the_other_lanes_batch(&self) -> i64 {
        self.back_up("old");
        self.transfer(NODES[0], "only");
        eventually("it is published", || self.posted(0) + self.posted(1) == 1);
        let other = self.posted(0);
        self.kill(&[&NODES[..], &LOGS].concat());
        self.restore_lane("old", other);
        self.wipe(&NODES);
        other
    }

    fn assert_waits_for_kafka(&self, node: &str) {
        self.assert_waits(node, "until it has been checked against Kafka");
    }

    fn assert_waits(&self, node: &str, saying: &str) {
        let id = format!("early-{}", UNIX_EPOCH.elapsed().unwrap().as_nanos());
        let refuses = || assert_eq!(self.try_transfer(node, &id), None, "it did not wait");
        eventually("it says that it waits", || {
            refuses();
            self.status().to_string().contains(saying)
        });
        refuses();
    }

    /// Waits until every node has stopped, and returns the reason that a start is then refused with.
    fn await_halt(&self) -> String {
        eventually("the nodes have stopped", || NODES.iter().all(|it| self.process(it).is_none()));
        let refusal = self.run(&format!("node {CONFIG} --name {}", NODES[0])).unwrap_err();
        assert_says(&refusal, "the ledger is halted");
        assert_says(&self.status()["findings"][0].to_string(), "the ledger is halted");
        refusal
    }

    /// Starts a node that must halt the ledger before it answers anything.
    fn start_and_halt(&self, node: &str) -> String {
        self.launch(&[node]);
        eventually("it has stopped", || {
            assert_eq!(self.try_transfer(node, "later"), None, "it went on from a short log");
            self.process(node).is_none()
        });
        self.await_halt()
    }

    fn balance(&self, node: &str) -> Value {
        let http = self.listed(node)["http"].as_str().unwrap().to_owned();
        let row = reqwest::blocking::get(format!("http://{http}/v1/tables/wallets/rows/2"));
        row.unwrap().json::<Value>().unwrap()["balance"].clone()
    }

    /// How many records a partition of `transfers.posted` holds.
    fn posted(&self, lane: i32) -> i64 {
        let mut config = rdkafka::ClientConfig::new();
        config.set("bootstrap.servers", format!("127.0.0.1:{}", self.ports.base()));
        let consumer: BaseConsumer = config.create().unwrap();
        let ends = consumer.fetch_watermarks("transfers.posted", lane, Duration::from_secs(5));
        ends.map_or(-1, |(_, end)| end)
    }

    fn status(&self) -> Value {
        let arguments = format!("status {CONFIG} --json");
        let output = self.command().args(arguments.split_whitespace()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// What each log server says of its copy of a lane.
    fn copies(&self, lane: usize, field: &str) -> [u64; 3] {
        LOGS.map(|name| {
            let http = self.listed(name)["http"].as_str().unwrap().to_owned();
            let status = reqwest::blocking::get(format!("http://{http}/v1/status")).unwrap();
            status.json::<Value>().unwrap()["lanes"][lane][field].as_u64().unwrap_or(0)
        })
    }

    /// Posts events and takes checkpoints, until no log server keeps what the log holds now.
    fn trim(&self, node: &str) {
        let end = self.copies(0, "committed").into_iter().max().unwrap();
        self.trim_to(node, 0, end + 11);
    }

    fn trim_to(&self, node: &str, lane: usize, end: u64) {
        let mut round = 0;
        eventually("the log is trimmed", || {
            round += 1;
            self.transfer(node, &format!("trim-{end}-{round}"));
            self.try_post(node, "/v1/checkpoints", "", "");
            self.copies(lane, "first").iter().all(|&first| first >= end)
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.run("local down --dir cluster");
    }
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn epoch_of(json: &str) -> u64 {
    serde_json::from_str::<Value>(json).unwrap()["epoch"].as_u64().unwrap()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[track_caller]
fn assert_says(message: &str, part: &str) {
    assert!(message.contains(part), "`{part}` is not in: {message}");
}

#[test]
fn a_node_that_slept_past_the_trim_wakes_though_its_sibling_has_died() {
    let (cluster, [sleeper, sibling]) = (Cluster::start(0), NODES);
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    // New processes have no connection to the sleeper, so nothing waits in its sockets.
    let others = [&LOGS[..], &[sibling]].concat();
    cluster.kill(&others);
    cluster.launch(&others);
    cluster.succeeds(&format!("order-log recover {CONFIG} --without {sleeper}"));
    cluster.transfer(sibling, "second");
    cluster.trim(sibling);
    cluster.kill(&[sibling]);

    cluster.process(sleeper).unwrap().resume();
    cluster.transfer(sleeper, "last");
    assert_eq!(cluster.status()["serving"], true);
}

#[test]
fn a_retired_lane_is_trimmed_to_its_last_batch() {
    let cluster = Cluster::with_lanes(0, 2);
    cluster.transfer(NODES[0], "first");
    cluster.retire_a_lane(2);
    let checkpoint = block_on(cluster.store().newest_manifest()).unwrap().checkpoint;
    cluster.trim_to(NODES[0], 1, checkpoint.lanes[0].retired[0].log_offset as u64);
}

#[test]
fn a_node_that_slept_while_its_lane_was_retired_does_not_take_that_for_a_loss() {
    let (cluster, [node, sleeper]) = (Cluster::with_lanes(1, 2), NODES);
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    // New processes have no connection to the sleeper, so nothing waits in its sockets.
    let others = [&LOGS[..], &[node]].concat();
    cluster.kill(&others);
    cluster.launch(&others);
    cluster.succeeds(&format!("order-log recover {CONFIG} --without {sleeper}"));
    cluster.transfer(node, "second");
    cluster.retire_a_lane(1);
    cluster.transfer(node, "third");
    eventually("the results are published", || cluster.posted(0) + cluster.posted(1) == 3);

    // Kafka names an epoch that the retired lane never had, before the store can tell of the change.
    cluster.signal("s3", "-STOP");
    cluster.process(sleeper).unwrap().resume();
    // That takes some seconds to time out. If the sleeper is slower, the test only shows less.
    cluster.try_transfer(sleeper, "asleep");
    cluster.signal("s3", "-CONT");
    eventually("it has retired", || cluster.process(sleeper).is_none());
    block_on(cluster.store().check_not_halted()).unwrap();
}

#[test]
fn a_nodes_disk_halts_a_restored_log_and_nothing_is_lost_once_the_newer_disks_are_back() {
    let (cluster, recover) = (Cluster::start(0), format!("order-log recover {CONFIG}"));
    cluster.run_past_a_backup();
    cluster.back_up("new");
    cluster.restore("old");
    assert_says(&cluster.start_and_halt(NODES[0]), "which node node-0-0 shows");

    cluster.wipe(&NODES);
    assert_says(&cluster.run(&recover).unwrap_err(), "stays halted");
    cluster.restore("new");
    cluster.succeeds(&recover);
    cluster.launch(&NODES);
    cluster.transfer(NODES[1], "last");
    assert_eq!(cluster.balance(NODES[1]), 22);
}

#[test]
fn a_node_that_returns_after_the_restored_log_has_grown_and_been_trimmed_still_halts_it() {
    let (cluster, [wiped, late]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.succeeds(&format!("order-log recover {CONFIG} --without {late}"));
    (0..60).for_each(|round| cluster.transfer(wiped, &format!("other-{round}")));
    cluster.trim(wiped);
    // A second resumption must not make it forget the first.
    cluster.kill(&LOGS);
    cluster.launch(&LOGS);
    cluster.transfer(wiped, "resumed");
    assert_says(&cluster.start_and_halt(late), "which node node-0-1 shows");

    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.launch(&NODES);
    NODES.iter().for_each(|node| cluster.transfer(node, node));
}

#[test]
fn no_client_is_answered_from_a_restored_log_while_its_only_witness_is_down() {
    let (cluster, [wiped, witness]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    cluster.assert_waits(wiped, &format!("--without {witness}"));
    assert_says(&cluster.start_and_halt(witness), "which node node-0-1 shows");
}

#[test]
fn the_lanes_of_every_shard_wait_for_the_only_witness_of_a_restored_log() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 2 --brokers 0");
    let nodes @ [witness, wiped] = ["node-0-0", "node-1-0"];
    cluster.transfer(wiped, "first");
    cluster.back_up("old");
    (0..20).for_each(|round| cluster.transfer(wiped, &format!("lost-{round}")));
    cluster.process(witness).unwrap().pause();
    cluster.kill(&[&[wiped], &LOGS[..]].concat());
    cluster.back_up("new");
    cluster.restore_logs("old");
    cluster.wipe(&[wiped]);
    cluster.launch(&[wiped]);
    // No replica of the witness's own shard runs, so only the other shard can say this.
    cluster.assert_waits(wiped, &format!("--without {witness}"));

    cluster.process(witness).unwrap().resume();
    eventually("both have stopped", || {
        assert_eq!(cluster.try_transfer(wiped, "later"), None, "it went on from a short log");
        nodes.iter().all(|node| cluster.process(node).is_none())
    });
    assert_says(&cluster.await_halt(), "its order log may have lost batches");

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(wiped, "last");
    assert_eq!(cluster.balance(wiped), 22);
}

/// Only the lane of `wiped` comes back old, and the node of another shard alone has run its lost epochs.
fn lose_a_lane_and_its_shards_disk(lanes: i64, [witness, wiped]: [&str; 2], witness_dies: bool) {
    let cluster =
        Cluster::of_shape(&format!("--shards 2 --replicas 1 --lanes {lanes} --brokers 0"));
    cluster.transfer(witness, "first");
    cluster.back_up("old");
    (0..20).for_each(|round| cluster.transfer(witness, &format!("lost-{round}")));
    let epoch = epoch_of(&cluster.answer(witness, "lost-last"));
    // The notes trail. Their second word is the last epoch that the node has run.
    let notes = || fs::read(cluster.path(witness).join("last-read")).unwrap();
    eventually("it is noted", || {
        notes().as_chunks().0.get(1).is_some_and(|&word| u64::from_le_bytes(word) >= epoch)
    });
    cluster.kill(&[&[wiped], &LOGS[..]].concat());
    cluster.kill(&[witness][..witness_dies.into()]);
    cluster.back_up("new");
    cluster.restore_lane("old", lanes - 1);
    cluster.wipe(&[wiped]);
    cluster.launch(&[&[wiped], &LOGS[..]].concat());
    if witness_dies {
        cluster.assert_waits(wiped, &format!("--without {witness}"));
        cluster.launch(&[witness]);
    }
    eventually("both have stopped", || {
        assert_eq!(cluster.try_transfer(wiped, "later"), None, "it went on from a short lane");
        [witness, wiped].iter().all(|node| cluster.process(node).is_none())
    });
    assert_says(&cluster.await_halt(), &format!("which node {witness} shows"));

    let recover = format!("order-log recover {CONFIG}");
    assert_says(&cluster.run(&recover).unwrap_err(), "stays halted");
    if witness_dies {
        cluster.succeeds(&format!("{recover} --accept-data-loss"));
    } else {
        cluster.kill(&LOGS);
        cluster.restore_lane("new", lanes - 1);
        cluster.launch(&LOGS);
        cluster.succeeds(&recover);
    }
    cluster.launch(&[witness, wiped]);
    cluster.transfer(wiped, "last");
    // A lane that has lost nothing may have taken the transfer that was never answered. It runs once.
    cluster.transfer(wiped, "later");
    assert!(witness_dies || cluster.balance(wiped) == 24);
}

#[test]
fn a_running_node_is_a_witness_of_another_shards_lane() {
    lose_a_lane_and_its_shards_disk(2, ["node-0-0", "node-1-0"], false);
}

#[test]
fn the_disk_of_a_node_without_lanes_is_a_witness_too() {
    lose_a_lane_and_its_shards_disk(1, ["node-1-0", "node-0-0"], true);
}

#[test]
fn a_node_without_lanes_deposes_though_it_reaches_no_log_server() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 1 --brokers 0");
    let witness = "node-1-0";
    cluster.transfer(witness, "first");
    cluster.kill(&[&[witness], &LOGS[..]].concat());
    block_on(cluster.store().depose(
        witness,
        0,
        &(Deposition::Idle(Vec::new()), Default::default()),
    ))
    .unwrap();
    // It needs no log server to run epochs, and to answer clients from them.
    cluster.launch(&[witness]);
    eventually("it has deposed", || matches!(cluster.deposition(witness), Deposition::Reading(_)));
}

#[test]
fn a_whole_log_waits_for_a_dead_replica_until_that_returns_or_is_given_up() {
    let (cluster, [node, dead]) = (Cluster::start(0), NODES);
    let give_up = |name| cluster.run(&format!("order-log recover {CONFIG} --without {name}"));
    let restart_logs = || (cluster.kill(&LOGS), cluster.launch(&LOGS));
    let lose_replica = |round| {
        cluster.transfer(dead, round);
        eventually("it reads", || matches!(cluster.deposition(dead), Deposition::Reading(_)));
        cluster.kill(&[dead]);
        restart_logs();
        cluster.assert_waits(node, &format!("--without {dead}"));
    };
    lose_replica("first");
    assert_says(&give_up(node).unwrap_err(), "still runs");
    // The two replicas must meet in the same timeline.
    restart_logs();
    cluster.launch(&[dead]);
    lose_replica("second");
    give_up(dead).unwrap();
    cluster.transfer(node, "third");
    restart_logs();
    cluster.transfer(node, "fourth");
    cluster.launch(&[dead]);
    lose_replica("fifth");
}

#[test]
fn a_whole_log_does_not_wait_for_a_replica_that_has_stopped_cleanly() {
    let (cluster, [node, stopped]) = (Cluster::start(0), NODES);
    // A stop waits only some seconds for the store, which a busy machine may miss.
    eventually("it leaves its notes behind", || {
        if cluster.process(stopped).is_none() {
            cluster.launch(&[stopped]);
        }
        cluster.transfer(stopped, "first");
        cluster.process(stopped).unwrap().stop(PATIENCE);
        matches!(cluster.deposition(stopped), Deposition::Idle(read) if !read.is_empty())
    });
    cluster.kill(&LOGS);
    cluster.launch(&LOGS);
    cluster.transfer(node, "second");
}

/// The log comes back old and the nodes empty. Only what one has `said` to the store is left, given
/// its last record and epoch.
fn lose_all_but_a_deposition(said: fn(LogPosition, Epoch) -> (Deposition, Epoch)) {
    let (cluster, [witness, sibling]) = (Cluster::start(0), NODES);
    cluster.run_past_a_backup();
    let epoch = Epoch(epoch_of(&cluster.answer(witness, "lost-last")));
    let offset = cluster.copies(0, "committed").into_iter().max().unwrap() as i64 - 1;
    let record = LogPosition { lane: LaneId(0), timeline: 0, leader: 0, offset };
    cluster.restore("old");
    cluster.wipe(&NODES);
    block_on(cluster.store().depose(witness, 0, &said(record, epoch))).unwrap();
    cluster.succeeds(&format!("order-log recover {CONFIG} --without {sibling}"));
    assert_says(&cluster.start_and_halt(witness), &format!("which node {witness} shows"));
}

#[test]
fn the_record_that_a_stopped_node_has_named_in_the_store_outlives_its_disk() {
    lose_all_but_a_deposition(|record, _| (Deposition::Idle(vec![record]), Epoch(0)));
}

#[test]
fn the_epoch_that_a_node_has_named_in_the_store_outlives_its_disk() {
    lose_all_but_a_deposition(|_, epoch| (Deposition::Reading(Vec::new()), epoch));
}

#[test]
fn an_export_does_not_pass_a_restored_log_off_as_every_acknowledged_event() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    cluster.restore("old");
    cluster.wipe(&[NODES[0]]);
    let export = format!("snapshot export {CONFIG} --out export");
    assert_says(&cluster.run(&export).unwrap_err(), "the ledger is halted");
    cluster.succeeds(&format!("{export} --accept-missing-events"));
}

#[test]
fn the_export_of_a_halted_ledger_holds_every_whole_epoch_and_the_newer_disks_still_lift_the_halt() {
    let cluster = Cluster::of_shape("--shards 2 --replicas 1 --lanes 4 --brokers 0");
    let nodes @ [node, _] = ["node-0-0", "node-1-0"];
    (0..10).for_each(|round| cluster.transfer(node, &format!("saved-{round}")));
    eventually("a checkpoint", || cluster.try_post(node, "/v1/checkpoints", "", "").is_some());
    (0..10).for_each(|round| cluster.transfer(node, &format!("logged-{round}")));
    cluster.back_up("old");
    let later = (0..11).map(|round| epoch_of(&cluster.answer(node, &format!("lost-{round}"))));
    let later = Vec::from_iter(later);
    cluster.kill(&LOGS);
    cluster.back_up("new");
    // The other lanes keep their later batches, whose events would get other results without these.
    cluster.restore_lane("old", 2);
    cluster.launch(&LOGS);
    eventually("both have stopped", || nodes.iter().all(|it| cluster.process(it).is_none()));
    cluster.await_halt();

    let export = |flags: &str, out: &str| {
        cluster.succeeds(&format!(
            "snapshot export {CONFIG} --accept-missing-events {flags} --out {out}"
        ));
        let read = |file| fs::read_to_string(cluster.root.path().join(out).join(file)).unwrap();
        (epoch_of(&read("snapshot.json")), read("wallets.csv"))
    };
    let (epoch, wallets) = export("", "salvaged");
    // Operators post again what has a later epoch than the export, so that must be exact.
    let balance = 20 + later.iter().filter(|&&it| it <= epoch).count();
    assert!(balance < 31);
    assert_says(&wallets, &format!("\n2,USD,{balance}\n"));
    // Now no receipt in the log counts, and the replay may append none.
    cluster.succeeds(&format!("results accept-changes {CONFIG}"));
    let (same_epoch, wallets) = export("", "without-receipts");
    assert_eq!(same_epoch, epoch);
    assert_says(&wallets, &format!("\n2,USD,{balance}\n"));
    assert_says(&export("--last-checkpoint", "saved").1, "\n2,USD,10\n");
    cluster.kill(&LOGS);
    assert_says(&export("", "without-the-log").1, "\n2,USD,10\n");

    cluster.restore_logs("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&nodes);
    cluster.transfer(node, "last");
    assert_eq!(cluster.balance(node), 32);
}

#[test]
fn the_tables_of_a_replay_that_was_killed_are_private_and_the_next_replay_deletes_them() {
    let (cluster, temporary) = (Cluster::start(0), TempDir::new().unwrap());
    cluster.transfer(NODES[0], "first");
    cluster.kill(&NODES);
    let mut export = cluster.command();
    export.args(format!("snapshot export {CONFIG} --out export").split(' '));
    export.env("TMPDIR", temporary.path()).stdout(Stdio::null()).stderr(Stdio::null());
    let left = || fs::read_dir(temporary.path()).unwrap().map(|entry| entry.unwrap().path());

    let log_servers = LOGS.map(|name| cluster.process(name).unwrap());
    log_servers.iter().for_each(Process::pause);
    let mut stuck = export.spawn().unwrap();
    eventually("it has tables", || left().any(|it| it.join(NODES[0]).join("store").exists()));
    stuck.kill().and_then(|()| stuck.wait()).unwrap();
    assert!(left().all(|folder| folder.metadata().unwrap().permissions().mode() & 0o077 == 0));

    log_servers.iter().for_each(Process::resume);
    assert!(export.status().unwrap().success());
    assert_eq!(left().count(), 0);
}

#[test]
fn a_checkpoint_halts_a_restored_log_though_no_node_remembers_it() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    eventually("a checkpoint", || cluster.try_post(NODES[0], "/v1/checkpoints", "", "").is_some());
    cluster.restore("old");
    cluster.wipe(&NODES);
    cluster.start_and_halt(NODES[0]);
    let refusal = cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(&refusal.unwrap_err(), "which the checkpoint store shows");
}

#[test]
fn a_checkpoint_in_doubt_is_discarded_only_once_the_order_log_holds_its_events() {
    let cluster = Cluster::start(0);
    cluster.run_past_a_backup();
    eventually("a checkpoint", || cluster.try_post(NODES[0], "/v1/checkpoints", "", "").is_some());
    cluster.back_up("new");
    cluster.restore("old");
    cluster.wipe(&NODES);
    let store = cluster.store();
    let epochs = || block_on(store.checkpoints()).unwrap();
    let before = epochs();
    // Replicas have disagreed, and an operator has lifted the halt.
    block_on(store.halt_for_order_log("no reason", None)).unwrap();
    block_on(store.halt_and_dispute("replicas disagree", before[before.len() - 2])).unwrap();
    block_on(store.lift_order_log_halt(false)).unwrap();
    assert_says(&cluster.start_and_halt(NODES[0]), "which the checkpoint store shows");
    assert_eq!(epochs(), before);

    cluster.restore("new");
    cluster.succeeds(&format!("order-log recover {CONFIG}"));
    cluster.launch(&NODES);
    cluster.transfer(NODES[1], "last");
    assert_eq!(cluster.balance(NODES[1]), 22);
}

#[test]
fn kafka_is_waited_for_and_halts_a_restored_log_before_any_client_sees_it() {
    let (cluster, node) = (Cluster::start(1), NODES[0]);
    cluster.run_past_a_backup();
    eventually("the results are published", || cluster.posted(0) == 21);
    cluster.signal_broker("-STOP");
    cluster.restore("old");
    cluster.wipe(&NODES);
    cluster.launch(&NODES);
    cluster.assert_waits_for_kafka(node);

    cluster.signal_broker("-CONT");
    assert_says(&cluster.await_halt(), "the last result in transfers.posted-0");
    eventually("the broker answers", || cluster.posted(0) >= 0);
    assert_eq!(cluster.posted(0), 21, "results of one history follow those of another");
    let refusal = cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(&refusal.unwrap_err(), "stays halted");
}

#[test]
fn a_node_that_keeps_running_and_has_seen_nothing_that_is_lost_checks_a_resumed_lane_too() {
    let (cluster, [sleeper, sibling]) = (Cluster::start(1), NODES);
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    cluster.kill(&LOGS);
    cluster.back_up("old");
    cluster.launch(&LOGS);
    cluster.succeeds(&format!("order-log recover {CONFIG} --without {sleeper}"));
    cluster.transfer(sibling, "lost");
    eventually("the results are published", || cluster.posted(0) == 2);
    cluster.kill(&[sibling]);
    cluster.restore_logs("old");

    cluster.process(sleeper).unwrap().resume();
    eventually("it has stopped", || {
        cluster.try_transfer(sleeper, "later");
        cluster.process(sleeper).is_none()
    });
    assert_says(&cluster.await_halt(), "the last result in transfers.posted-0");
    assert_eq!(cluster.posted(0), 2);
}

#[test]
fn a_result_is_a_witness_of_the_other_lanes_batches_of_its_epoch() {
    let cluster = Cluster::with_lanes(1, 2);
    let other = cluster.lose_the_other_lanes_batch();
    cluster.launch(&[&NODES[..], &LOGS].concat());
    assert_says(&cluster.await_halt(), &format!("lane {other} no longer holds the batch"));
}

#[test]
fn a_result_is_a_witness_of_the_other_lanes_batches_though_kafka_answers_late() {
    let cluster = Cluster::with_lanes(1, 2);
    let other = cluster.lose_the_other_lanes_batch();
    cluster.signal_broker("-STOP");
    cluster.launch(&[&NODES[..], &LOGS].concat());
    cluster.assert_waits_for_kafka(NODES[0]);
    cluster.signal_broker("-CONT");
    assert_says(&cluster.await_halt(), &format!("lane {other} no longer holds the batch"));
}

#[test]
fn a_whole_log_waits_for_kafka_only_until_it_has_been_checked_once() {
    let (cluster, node) = (Cluster::start(1), NODES[0]);
    cluster.transfer(node, "first");
    cluster.signal_broker("-STOP");
    cluster.kill(&LOGS);
    cluster.launch(&LOGS);
    cluster.assert_waits_for_kafka(node);
    cluster.signal_broker("-CONT");
    cluster.transfer(node, "second");

    cluster.signal_broker("-STOP");
    cluster.kill(&NODES);
    cluster.wipe(&NODES);
    cluster.launch(&NODES);
    cluster.transfer(node, "third");
    cluster.signal_broker("-CONT");
}

#[test]
fn a_log_that_lacks_nothing_resumes_by_itself_whatever_became_of_the_nodes_notes() {
    let (cluster, everybody) = (Cluster::start(0), [&LOGS[..], &NODES].concat());
    let note = cluster.path(NODES[0]).join("last-read");
    cluster.transfer(NODES[0], "first");
    eventually("it is noted", || fs::read(&note).is_ok_and(|it| !it.is_empty()));
    let old = fs::read(&note).unwrap();
    let mut torn = old.clone();
    torn[17] ^= 1;
    for (round, bytes) in [&old[..], &torn, &old[..20], &[0; 4096]].into_iter().enumerate() {
        cluster.transfer(NODES[0], &format!("round-{round}"));
        cluster.kill(&everybody);
        fs::write(&note, bytes).unwrap();
        cluster.launch(&everybody);
    }
    NODES.iter().for_each(|node| cluster.transfer(node, node));

    // The resumption after this backup is lost, but no record is.
    cluster.kill(&everybody);
    cluster.back_up("whole");
    cluster.launch(&LOGS);
    eventually("it has resumed", || cluster.status()["lanes"][0]["leader"].is_string());
    cluster.restore("whole");
    cluster.launch(&NODES);
    cluster.transfer(NODES[0], "last");
    assert_eq!(cluster.balance(NODES[0]), 8);
}
