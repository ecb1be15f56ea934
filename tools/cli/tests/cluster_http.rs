//! The HTTP API gives the same answers on every node of a cluster on real Kafka.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, TempDir};
use reqwest::blocking::Client;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// One broker, its controller, the S3 server, and two each for four nodes and three log servers.
const PORTS: u16 = 17;
const PATIENCE: Duration = Duration::from_secs(120);

struct Cluster {
    folder: TempDir,
    ports: Ports,
    http: Client,
}

struct Node {
    pid: Pid,
    url: String,
}

impl Cluster {
    fn start() -> (Cluster, Vec<Node>) {
        let http = Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
        let (folder, ports) = (TempDir::new().unwrap(), Ports::reserve(PORTS).unwrap());
        let cluster = Cluster { folder, ports, http };
        let mut up = cluster.local("up");
        up.args(["--shards", "2", "--replicas", "2", "--brokers", "1", "--port-base"]);
        up.arg(cluster.ports.base().to_string()).arg("--from").arg(vectors().join("genesis"));
        let output = up.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

        let listing = fs::read_to_string(cluster.folder.path().join("cluster/cluster.json"));
        let listing = json(&listing.unwrap());
        let processes = listing["processes"].as_array().unwrap().iter();
        let nodes = processes.filter(|it| it["role"] == "node").map(|node| Node {
            pid: Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(),
            url: format!("http://{}", node["http"].as_str().unwrap()),
        });
        (cluster, nodes.collect())
    }

    fn local(&self, action: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        command.args(["local", action, "--dir"]).arg(self.folder.path().join("cluster"));
        command
    }

    /// The body of the first 200. Only a 503 is tried again, as it promises that nothing happened.
    fn post(&self, node: &Node, path: &str, body: &str) -> Value {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let request = self.http.post(format!("{}{path}", node.url)).body(body.to_owned());
            let response = request.send().unwrap();
            let (status, text) = (response.status(), response.text().unwrap());
            if status == 200 {
                return json(&text);
            }
            assert!(status == 503 && Instant::now() < deadline, "{status}: {text}");
        }
    }

    /// Sends each vector to the next of `nodes`.
    fn check_vectors(&self, vectors: &[Value], nodes: &[Node]) {
        for (vector, node) in vectors.iter().zip(nodes.iter().cycle()) {
            let path = format!("/v1/streams/{}/events", vector["topic"].as_str().unwrap());
            let result = self.post(node, &path, vector["value"].as_str().unwrap_or_default());
            for field in ["status", "reason", "balance"] {
                assert_eq!(result[field], vector["expect"][field], "{}: {result}", vector["note"]);
            }
        }
    }

    fn check_final_wallets(&self, node: &Node) {
        let table = fs::read_to_string(vectors().join("final/wallets.csv")).unwrap();
        for line in table.lines().skip(1) {
            let cells: Vec<_> = line.split(',').collect();
            let read = format!(r#"{{"rows":[{{"table":"wallets","key":{}}}]}}"#, cells[0]);
            assert_eq!(self.post(node, "/v1/reads", &read)["rows"][0]["balance"], json(cells[2]));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.local("down").output();
    }
}

fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[test]
fn the_vectors_pass_through_any_node_and_one_that_slept_reads_nothing_stale() {
    let (cluster, nodes) = Cluster::start();
    let events = fs::read_to_string(vectors().join("events.jsonl")).unwrap();
    let events: Vec<_> = events.lines().map(json).collect();
    let (early, late) = events.split_at(5);
    cluster.check_vectors(early, &nodes);

    let (sleeper, awake) = nodes.split_first().unwrap();
    assert!(ledgerline_local::rig::signal(sleeper.pid.as_raw_pid() as u32, Signal::STOP));
    for some in late.chunks(20) {
        cluster.check_vectors(some, awake);
        cluster.post(&awake[0], "/v1/checkpoints?wait_ms=300000", "");
    }
    kill_process(sleeper.pid, Signal::CONT).unwrap();
    nodes.iter().for_each(|node| cluster.check_final_wallets(node));
}
