//! The processes that the tests run, and what can happen to their disks.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use ledgerline_checkpoints::{CheckpointStore, Deposition, block_on};
use ledgerline_config::Config;
use ledgerline_local::{Ports, Process, Reaper, TempDir, lose_notes};
use rdkafka::consumer::{BaseConsumer, Consumer};
use serde_json::Value;

use crate::{CONFIG, LOGS, NODES, assert_says, eventually};

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");

/// Three log servers, and by default one lane and one shard of two replicas. Only a test asks for
/// checkpoints.
pub struct Cluster {
    reaper: Reaper,
    pub root: TempDir,
    ports: Ports,
}

impl Cluster {
    pub fn start(brokers: u8) -> Cluster {
        Cluster::with_lanes(brokers, 1)
    }

    pub fn with_lanes(brokers: u8, lanes: u8) -> Cluster {
        Cluster::of_shape(&format!("--shards 1 --replicas 2 --lanes {lanes} --brokers {brokers}"))
    }

    pub fn of_shape(shape: &str) -> Cluster {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(24).unwrap());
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

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("cluster").join(name)
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(LEDGERLINE);
        self.reaper.adopt(command.current_dir(&self.root));
        command
    }

    pub fn run(&self, arguments: &str) -> Result<String, String> {
        let output = self.command().args(arguments.split_whitespace()).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub fn succeeds(&self, arguments: &str) -> String {
        self.run(arguments).unwrap_or_else(|error| panic!("`{arguments}` failed:\n{error}"))
    }

    /// The command line by which `local up` and `local down` know a node or a log server.
    pub fn signature(&self, name: &str) -> Vec<OsString> {
        let role = if LOGS.contains(&name) { "log-server" } else { "node" };
        let config = self.path("ledgerline.toml").canonicalize().unwrap();
        vec![role.into(), "--config".into(), config.into(), "--name".into(), name.into()]
    }

    pub fn process(&self, name: &str) -> Option<Process> {
        Process::find(&self.signature(name))
    }

    pub fn launch(&self, names: &[&str]) {
        for name in names {
            let mut command = self.command();
            command.args(self.signature(name)).stdout(Stdio::null()).stderr(Stdio::null());
            let mut child = command.spawn().unwrap();
            std::thread::spawn(move || child.wait());
        }
    }

    pub fn kill(&self, names: &[&str]) {
        names.iter().filter_map(|name| self.process(name)).for_each(|process| process.kill());
    }

    /// Log servers then cannot prove their disks whole.
    pub fn cut_power(&self, names: &[&str]) {
        self.kill(names);
        names.iter().for_each(|name| lose_notes(&self.path(name), name));
    }

    pub fn reboot(&self, names: &[&str]) {
        self.cut_power(names);
        self.launch(names);
    }

    pub fn give_up(&self, node: &str) -> Result<String, String> {
        let recover = format!("order-log recover {CONFIG} --without {node}");
        let refusal = self.run(&recover).unwrap_err();
        assert!(refusal.contains("pass --node-stopped"), "{refusal}");
        self.run(&format!("{recover} --node-stopped"))
    }

    pub fn config(&self) -> Config {
        Config::load(&self.path("ledgerline.toml")).unwrap()
    }

    pub fn store(&self) -> CheckpointStore {
        CheckpointStore::open(&self.config().checkpoints).unwrap()
    }

    pub fn deposition(&self, node: &str) -> Deposition {
        block_on(self.store().deposition(node, 0)).unwrap().0
    }

    /// Changes the layout to one lane and these first replicas.
    pub fn retire_a_lane(&self, replicas: usize) {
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

    pub fn try_post(&self, node: &str, path: &str, key: &str, body: &str) -> Option<String> {
        let url = format!("http://{}{path}", self.listed(node)["http"].as_str().unwrap());
        let request = reqwest::blocking::Client::new().post(url).header("Idempotency-Key", key);
        let response = request.body(body.to_owned()).timeout(Duration::from_secs(5)).send();
        response.ok()?.error_for_status().ok()?.text().ok()
    }

    pub fn try_transfer(&self, node: &str, id: &str) -> Option<String> {
        let body =
            format!(r#"{{"id":"{id}","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}}"#);
        self.try_post(node, "/v1/streams/transfers/events", id, &body)
    }

    pub fn transfer(&self, node: &str, id: &str) {
        self.answer(node, id);
    }

    pub fn answer(&self, node: &str, id: &str) -> String {
        let mut answer = None;
        eventually(&format!("{node} answers {id}"), || {
            answer = self.try_transfer(node, id);
            answer.is_some()
        });
        answer.unwrap()
    }

    pub fn checkpoint(&self, node: &str) {
        eventually("a checkpoint", || self.try_post(node, "/v1/checkpoints", "", "").is_some());
    }

    pub fn signal_broker(&self, signal: &str) {
        self.signal("broker-0", signal);
    }

    pub fn signal(&self, name: &str, signal: &str) {
        assert!(ledgerline_local::send_signal(
            signal,
            self.listed(name)["pid"].as_u64().unwrap() as u32
        ));
    }

    /// Copies the log servers' folders, as a snapshot of their disks would.
    pub fn back_up(&self, backup: &str) {
        let running: Vec<_> = LOGS.iter().filter_map(|name| self.process(name)).collect();
        running.iter().for_each(Process::pause);
        fs::create_dir(self.path(backup)).unwrap();
        LOGS.iter().for_each(|name| copy(&self.path(name), &self.path(backup).join(name)));
        running.iter().for_each(Process::resume);
    }

    /// Kills every node and log server, and starts the log servers on that backup.
    pub fn restore(&self, backup: &str) {
        self.kill(&NODES);
        self.restore_logs(backup);
    }

    /// Replaces one lane's folders by that backup's, on log servers that are down.
    pub fn restore_lane(&self, backup: &str, lane: i64) {
        for folder in LOGS.map(|name| format!("{name}/lanes/lane-{lane}")) {
            self.wipe(&[&folder]);
            copy(&self.path(backup).join(&folder), &self.path(&folder));
        }
    }

    pub fn restore_logs(&self, backup: &str) {
        self.kill(&LOGS);
        self.wipe(&LOGS);
        LOGS.iter().for_each(|name| copy(&self.path(backup).join(name), &self.path(name)));
        self.launch(&LOGS);
    }

    pub fn wipe(&self, names: &[&str]) {
        names.iter().for_each(|name| fs::remove_dir_all(self.path(name)).unwrap());
    }

    /// Takes a backup of the log servers, and then has the ledger acknowledge some more events.
    pub fn run_past_a_backup(&self) {
        self.transfer(NODES[0], "first");
        self.back_up("old");
        for round in 0..20 {
            self.transfer(NODES[round % 2], &format!("lost-{round}"));
        }
    }

    /// Stops everything, and takes the batch of a published result's epoch from the lane that did
    /// not order it. Gives that lane.
    pub fn lose_the_other_lanes_batch(&self) -> i64 {
        self.back_up("old");
        self.transfer(NODES[0], "only");
        eventually("it is published", || self.posted(0) + self.posted(1) == 1);
        let other = self.posted(0);
        self.kill(&[&NODES[..], &LOGS].concat());
        self.restore_lane("old", other);
        self.wipe(&NODES);
        other
    }

    pub fn assert_waits_for_kafka(&self, node: &str) {
        self.assert_waits(node, "until it has been checked against Kafka");
    }

    pub fn assert_waits(&self, node: &str, saying: &str) {
        let id = format!("early-{}", UNIX_EPOCH.elapsed().unwrap().as_nanos());
        let refuses = || assert_eq!(self.try_transfer(node, &id), None, "it did not wait");
        eventually("it says that it waits", || {
            refuses();
            self.status().to_string().contains(saying)
        });
        refuses();
    }

    /// Waits until every node has stopped, and returns the reason that a start is then refused with.
    pub fn await_halt(&self) -> String {
        eventually("the nodes have stopped", || NODES.iter().all(|it| self.process(it).is_none()));
        let refusal = self.run(&format!("node {CONFIG} --name {}", NODES[0])).unwrap_err();
        assert_says(&refusal, "the ledger is halted");
        assert_says(&self.status()["findings"][0].to_string(), "the ledger is halted");
        refusal
    }

    /// Starts a node that must halt the ledger before it answers anything.
    pub fn start_and_halt(&self, node: &str) -> String {
        self.launch(&[node]);
        self.refuses_until_stopped(node, &[node]);
        self.await_halt()
    }

    pub fn refuses_until_stopped(&self, asked: &str, nodes: &[&str]) {
        eventually("they have stopped", || {
            assert_eq!(self.try_transfer(asked, "later"), None, "it went on from a short log");
            nodes.iter().all(|node| self.process(node).is_none())
        });
    }

    pub fn balance(&self, node: &str) -> Value {
        let http = self.listed(node)["http"].as_str().unwrap().to_owned();
        let row = reqwest::blocking::get(format!("http://{http}/v1/tables/wallets/rows/2"));
        row.unwrap().json::<Value>().unwrap()["balance"].clone()
    }

    /// How many records a partition of `transfers.posted` holds.
    pub fn posted(&self, lane: i32) -> i64 {
        let mut config = rdkafka::ClientConfig::new();
        config.set("bootstrap.servers", format!("127.0.0.1:{}", self.ports.base()));
        let consumer: BaseConsumer = config.create().unwrap();
        let ends = consumer.fetch_watermarks("transfers.posted", lane, Duration::from_secs(5));
        ends.map_or(-1, |(_, end)| end)
    }

    pub fn status(&self) -> Value {
        let arguments = format!("status {CONFIG} --json");
        let output = self.command().args(arguments.split_whitespace()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// What each log server says of its copy of a lane.
    pub fn copies(&self, lane: usize, field: &str) -> [u64; 3] {
        LOGS.map(|name| {
            let http = self.listed(name)["http"].as_str().unwrap().to_owned();
            let status = reqwest::blocking::get(format!("http://{http}/v1/status")).unwrap();
            status.json::<Value>().unwrap()["lanes"][lane][field].as_u64().unwrap_or(0)
        })
    }

    /// How many voters the first lane has, as this log server sees it.
    pub fn voters(&self, name: &str) -> usize {
        let http = self.listed(name)["http"].as_str().unwrap().to_owned();
        let status = reqwest::blocking::get(format!("http://{http}/v1/status")).unwrap();
        status.json::<Value>().unwrap()["lanes"][0]["members"].as_array().map_or(0, Vec::len)
    }

    /// Posts events and takes checkpoints, until no log server keeps what the log holds now.
    pub fn trim(&self, node: &str) {
        let end = self.copies(0, "committed").into_iter().max().unwrap();
        self.trim_to(node, 0, end + 11);
    }

    pub fn trim_to(&self, node: &str, lane: usize, end: u64) {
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

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}
