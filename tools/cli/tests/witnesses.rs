//! Nodes and log servers that come back knowing less than the ledger does, on real processes.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, Process, Reaper};
use serde_json::Value;
use tempfile::TempDir;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const CONFIG: &str = "--config cluster/ledgerline.toml";
const PATIENCE: Duration = Duration::from_secs(120);
const LOGS: [&str; 3] = ["log-0", "log-1", "log-2"];
const NODES: [&str; 2] = ["node-0-0", "node-0-1"];

/// One shard of two replicas, one lane and three log servers. Only a test asks for checkpoints.
struct Cluster {
    reaper: Reaper,
    root: TempDir,
    _ports: Ports,
}

impl Cluster {
    fn start(brokers: u8) -> Cluster {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(16).unwrap());
        fs::create_dir(root.path().join("tables")).unwrap();
        let wallets = "id,currency,balance\n1,USD,1000000\n2,USD,0\n";
        fs::write(root.path().join("tables/wallets.csv"), wallets).unwrap();
        let base = ports.base();
        let cluster = Cluster { reaper: Reaper::start().unwrap(), root, _ports: ports };
        cluster.succeeds(&format!(
            "local up --dir cluster --shards 1 --replicas 2 --lanes 1 --brokers {brokers} \
             --from tables --tune checkpoint_interval_ms=3600000 --port-base {base}"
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
        eventually(&format!("{node} answers {id}"), || self.try_transfer(node, id).is_some());
    }

    fn status(&self) -> Value {
        let arguments = format!("status {CONFIG} --json");
        let output = self.command().args(arguments.split_whitespace()).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Posts events and takes checkpoints, until no log server keeps what the log holds now.
    fn trim(&self, node: &str) {
        let lanes = |field: &str| -> Vec<u64> {
            let servers = LOGS.map(|name| self.listed(name)["http"].as_str().unwrap().to_owned());
            let of = |http: &String| {
                let status = reqwest::blocking::get(format!("http://{http}/v1/status")).unwrap();
                status.json::<Value>().unwrap()["lanes"][0][field].as_u64().unwrap()
            };
            servers.iter().map(of).collect()
        };
        let (end, mut round) = (lanes("committed").into_iter().max().unwrap(), 0);
        eventually("the log is trimmed", || {
            round += 1;
            self.transfer(node, &format!("trim-{end}-{round}"));
            self.try_post(node, "/v1/checkpoints", "", "");
            lanes("first").iter().all(|&first| first > end + 10)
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

#[test]
fn a_node_that_slept_past_the_trim_wakes_though_its_sibling_has_died() {
    let (cluster, [sleeper, sibling]) = (Cluster::start(0), NODES);
    cluster.transfer(sleeper, "first");
    cluster.process(sleeper).unwrap().pause();
    // New processes have no connection to the sleeper, so nothing waits in its sockets.
    let others = [&LOGS[..], &[sibling]].concat();
    cluster.kill(&others);
    cluster.launch(&others);
    cluster.transfer(sibling, "second");
    cluster.trim(sibling);
    cluster.kill(&[sibling]);

    cluster.process(sleeper).unwrap().resume();
    cluster.transfer(sleeper, "last");
    assert_eq!(cluster.status()["serving"], true);
}
