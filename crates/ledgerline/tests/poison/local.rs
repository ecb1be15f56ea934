//! A poison event on a cluster that `local up` runs.

use std::process::Command;

use ledgerline_config::Config;
use ledgerline_local::Ports;
use tempfile::TempDir;

use crate::{HEALTHY, PATIENCE, alert_in, assert_holds, eventually, failing};

struct Cluster(TempDir);

impl Cluster {
    /// Everything that a command prints in the cluster's folder.
    fn run(&self, line: &str) -> String {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let output = command.args(line.split(' ')).current_dir(&self.0).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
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
