//! A poison event on a cluster that `local up` runs.

use std::fs;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, block_on};
use ledgerline_config::Config;
use ledgerline_local::{Ports, TempDir};
use serde_json::{Value, json};

use crate::{HEALTHY, PATIENCE, alert_in, assert_holds, eventually, failing, waiting_for};

struct Cluster(TempDir);

impl Cluster {
    /// Everything that a command prints in the cluster's folder.
    fn run(&self, line: &str) -> String {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let output = command.args(line.split(' ')).current_dir(&self.0).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    /// Returns the process's HTTP address.
    fn signal(&self, name: &str, signal: &str) -> String {
        let listing = fs::read(self.0.path().join("cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let mut processes = listing["processes"].as_array().unwrap().iter();
        let process = processes.find(|process| process["name"] == name).unwrap();
        ledgerline_local::send_signal(signal, process["pid"].as_u64().unwrap() as u32);
        process["http"].as_str().unwrap().to_owned()
    }

    fn kill(&self, name: &str) {
        let address = self.signal(name, "-KILL");
        eventually("it ends", || TcpStream::connect(&address).err());
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.run("local down --dir .");
    }
}

pub fn a_cluster_without_kafka_comes_up_far_enough_to_reject_an_event() {
    let (ports, cluster) = (Ports::reserve(40).unwrap(), Cluster(TempDir::new().unwrap()));
    let shape = format!("--brokers 0 --shards 1 --replicas 2 --port-base {}", ports.base());
    assert_holds(&cluster.run(&format!("local up --dir . {shape}")), "The cluster is up");
    let config = Config::load(&cluster.0.path().join("ledgerline.toml")).unwrap();
    let post = |key: &str, event: &str| {
        let url = format!("http://{}/v1/streams/bumps/events", config.nodes[0].http);
        let request = reqwest::blocking::Client::new().post(url).timeout(PATIENCE);
        request.header("Idempotency-Key", key).body(event.to_owned()).send()?.text()
    };
    let event = failing("apply", "overflow");
    post("first", &event).expect_err("the node crashes");
    let status = || cluster.run("status --config ledgerline.toml");
    eventually("both crash", || (status().matches("last crash").count() == 2).then_some(()));

    // A node counts as ready for its first seconds, whatever it waits for.
    cluster.run("local up --dir .");
    let is_stuck = || cluster.run("local up --dir .").contains("which `status` names");
    eventually("`local up` says why it fails", || is_stuck().then_some(()));
    let (name, _) = alert_in(&cluster.run("status --json --config ledgerline.toml")).unwrap();
    assert_holds(
        &cluster.run(&format!("poison reject {name} --config ledgerline.toml")),
        "is rejected",
    );

    let answer = |key, event| {
        eventually("it answers", || post(key, event).ok().filter(|it| it.contains("epoch")))
    };
    assert_holds(&answer("first", &event), r#""reason":"poison""#);
    assert_holds(&answer("second", HEALTHY), r#""count":1"#);
}

pub fn a_verdict_rejects_no_other_event_after_the_order_log_has_lost_its_own() {
    let (ports, cluster) = (Ports::reserve(40).unwrap(), Cluster(TempDir::new().unwrap()));
    let shape = format!("--brokers 0 --shards 1 --replicas 1 --port-base {}", ports.base());
    let up = format!("local up --dir . {shape} --tune checkpoint_interval_ms=3600000");
    assert_holds(&cluster.run(&up), "The cluster is up");
    let file = cluster.0.path().canonicalize().unwrap().join("ledgerline.toml");
    let url =
        format!("http://{}/v1/streams/bumps/events", Config::load(&file).unwrap().nodes[0].http);

    cluster.kill("log-2");
    std::thread::spawn(|| {
        reqwest::blocking::Client::new().post(url).body(failing("apply", "loop")).send()
    });
    let status = || cluster.run("status --json --config ledgerline.toml");
    let (name, _) = eventually("the event is named", || alert_in(&status()));
    let reject = format!("poison reject {name} --config ledgerline.toml --time-limit 10");
    assert_holds(&cluster.run(&reject), "is rejected");

    ["node-0-0", "log-0", "log-1"].into_iter().for_each(|name| cluster.kill(name));
    for lost in ["log-0", "log-1"] {
        fs::remove_dir_all(cluster.0.path().join(lost)).unwrap();
    }
    let servers = ["log-0", "log-1", "log-2"].map(|name| {
        let mut server = Command::new(std::env::current_exe().unwrap());
        server.args(["log-server", "--config"]).arg(&file).args(["--name", name]);
        server.stderr(Stdio::null()).spawn().unwrap()
    });
    let recovered = cluster.run("order-log recover --config ledgerline.toml --accept-data-loss");
    servers.into_iter().for_each(|mut server| _ = (server.kill(), server.wait()));
    assert_holds(&recovered, "stays halted");
}

pub fn a_verdict_on_the_last_batch_holds_in_the_export_of_a_halted_ledger() {
    let (ports, cluster) = (Ports::reserve(40).unwrap(), Cluster(TempDir::new().unwrap()));
    let shape = format!("--brokers 0 --shards 1 --replicas 1 --port-base {}", ports.base());
    let up = format!("local up --dir . {shape} --lanes 1 --tune checkpoint_interval_ms=3600000");
    assert_holds(&cluster.run(&up), "The cluster is up");
    let config = Config::load(&cluster.0.path().join("ledgerline.toml")).unwrap();
    let url = format!("http://{}/v1/streams/bumps/events", config.nodes[0].http);
    let post = move |key: &str, event: &str| {
        let request = reqwest::blocking::Client::new().post(&url).header("Idempotency-Key", key);
        request.body(event.to_owned()).send().ok()?.error_for_status().ok()
    };
    eventually("it answers", || post("first", HEALTHY));
    // A verdict on declaring an event names its batch by its digest.
    std::thread::spawn(move || post("last", &failing("declare", "loop")));
    let status = || cluster.run("status --json --config ledgerline.toml");
    let (name, _) = eventually("the event is named", || alert_in(&status()));
    let reject = format!("poison reject {name} --config ledgerline.toml --time-limit 10");
    assert_holds(&cluster.run(&reject), "is rejected");

    cluster.kill("node-0-0");
    let store = CheckpointStore::open(&config.checkpoints).unwrap();
    block_on(store.halt_for_order_log("no reason", None)).unwrap();
    let said =
        cluster.run("snapshot export --config ledgerline.toml --accept-missing-events --out out");
    let counts = fs::read_to_string(cluster.0.path().join("out/counts.csv"));
    assert_eq!(counts.ok().as_deref(), Some("id,count\n1,1\n"), "{said}");
}

pub fn a_node_that_was_given_up_and_ran_the_event_keeps_none_of_its_writes() {
    let (ports, cluster) = (Ports::reserve(40).unwrap(), Cluster(TempDir::new().unwrap()));
    let shape = format!("--brokers 0 --shards 1 --replicas 2 --port-base {}", ports.base());
    let up = format!("local up --dir . {shape} --tune checkpoint_interval_ms=3600000");
    assert_holds(&cluster.run(&up), "The cluster is up");
    let config = Config::load(&cluster.0.path().join("ledgerline.toml")).unwrap();
    let post = |node: usize, path: &str, body: String| {
        let url = format!("http://{}/v1/{path}", config.nodes[node].http);
        let request = reqwest::blocking::Client::new().post(url).timeout(PATIENCE);
        request.body(body).send().ok()?.error_for_status().ok()?.text().ok()
    };
    let bump = |node, event: String| post(node, "streams/bumps/events", event);
    let [gate, later_gate] = ["gate", "later-gate"].map(|name| cluster.0.path().join(name));

    std::thread::scope(|threads| {
        threads.spawn(|| bump(0, waiting_for(&gate)));
        // The second node is paused inside the call, and before it has named it.
        std::thread::sleep(Duration::from_secs(1));
        cluster.signal("node-0-1", "-STOP");
        let status = || cluster.run("status --json --config ledgerline.toml");
        let (name, _) = eventually("the event is named", || alert_in(&status()));
        let flags = "--config ledgerline.toml --time-limit 10 --risk-unfenced-node node-0-1";
        assert_holds(&cluster.run(&format!("poison reject {name} {flags}")), "is rejected");
    });
    // This event will keep it from reaching the checkpoint by itself, and so from comparing parts.
    fs::write(&later_gate, "").unwrap();
    let later = json!({"key": 2, "at": "apply", "how": "wait", "gate": later_gate});
    eventually("the ledger goes on", || bump(0, later.to_string()));
    fs::remove_file(&later_gate).unwrap();
    let checkpoint = post(0, "checkpoints", String::new()).unwrap();
    let checkpoint = serde_json::from_str::<Value>(&checkpoint).unwrap()["epoch"].clone();

    cluster.kill("node-0-0");
    fs::write(&gate, "").unwrap();
    cluster.signal("node-0-1", "-CONT");
    eventually("it starts from that checkpoint", || {
        let log = fs::read_to_string(cluster.0.path().join("node-0-1/output.log")).unwrap();
        let starts = log.lines().filter(|line| line.contains("running from a checkpoint"));
        starts.map(str::to_owned).find(|line| line.contains(&format!("epoch={checkpoint}")))
    });
    assert_holds(&eventually("it answers", || bump(1, HEALTHY.into())), r#""count":1"#);
}
