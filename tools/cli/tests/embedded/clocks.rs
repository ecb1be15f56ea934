//! Real processes whose wall clocks are wrong.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::SystemTime;

use ledgerline_local::{Ports, TempDir};
use serde_json::Value;

use crate::support::*;

const HOUR_S: i64 = 3600;
const YEAR_S: i64 = 365 * 24 * HOUR_S;
const SHIM: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_ERROR_S"));
    return result;
}"#;

/// Three log servers and two replicas of one shard, without Kafka.
struct Cluster {
    root: TempDir,
    ports: Ports,
}

impl Cluster {
    fn new() -> Cluster {
        let cluster = Cluster { root: TempDir::new().unwrap(), ports: Ports::reserve(10).unwrap() };
        let at = |index| format!("\"127.0.0.1:{}\"", cluster.ports.port(index));
        let mut config = "[checkpoints]\nurl = \"store\"\n[tuning]\nmemory_mib = 1024\n".to_owned();
        for n in 0..3 {
            config += &format!("[[log_servers]]\nname = \"log{n}\"\ndir = \"log{n}\"\n");
            config += &format!("address = {}\nhttp = {}\n", at(4 + n), at(7 + n));
        }
        for n in 0..2 {
            config += &format!("[[nodes]]\nname = \"node{n}\"\ndir = \"node{n}\"\nshard = 0\n");
            config += &format!("http = {}\nmesh = {}\n", at(n), at(2 + n));
        }
        fs::write(cluster.path("ledgerline.toml"), config).unwrap();
        fs::write(cluster.path("shim.c"), SHIM).unwrap();
        let mut compile = Command::new("cc");
        succeeds(
            compile
                .current_dir(&cluster.root)
                .args(["-shared", "-fPIC", "shim.c", "-o", "shim.so"]),
        );
        succeeds(ledgerline().args(["init", "--config"]).arg(cluster.path("ledgerline.toml")));
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start(&self, name: &str, error_s: i64) -> Process {
        let mut command = ledgerline();
        command.arg(if name.starts_with("log") { "log-server" } else { "node" });
        command.args(["--name", name, "--config"]).arg(self.path("ledgerline.toml"));
        command.env("LD_PRELOAD", self.path("shim.so")).env("CLOCK_ERROR_S", error_s.to_string());
        Process(command.spawn().unwrap())
    }

    fn node(&self, number: u16) -> Client {
        let client = Client::new(format!("127.0.0.1:{}", self.ports.port(number)));
        eventually("it is ready", || client.try_get("/readyz").ok().filter(|it| it.0.is_success()));
        client
    }
}

/// The status of a new request from a client whose clock is so far off. It follows a 503's advice.
fn post(node: &Client, error_s: i64) -> u16 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let key = now.as_nanos().to_string();
    let time = (now.as_millis() as i64 + error_s * 1000).to_string();
    let headers = [("Idempotency-Key", &*key), ("Idempotency-Time", &*time)];
    let send = || node.post_with(TRANSFER, &headers, &transfer(&key, 1, 2, 1)).0.as_u16();
    eventually("the node is available", || Some(send()).filter(|&status| status != 503))
}

fn expect_alerts(node: &Client, kind: &str, subjects: &[&str]) {
    eventually(&format!("{kind} is raised for exactly {subjects:?}"), || {
        let status = json(&node.get("/v1/status"));
        let alerts = status["alerts"].as_array()?.iter().filter(|alert| alert["kind"] == kind);
        let raised: Vec<&Value> = alerts.map(|alert| &alert["subject"]).collect();
        (raised == subjects).then_some(())
    });
    let series = format!("ledgerline_alert{{kind=\"{kind}\"");
    assert_eq!(node.get("/metrics").matches(&series).count(), subjects.len());
}

/// The machine has a log server, a node and a client.
#[test]
fn one_machines_wrong_clock_hurts_only_its_own_clients_and_raises_alerts() {
    for (error_s, refusal) in [(8 * HOUR_S, 400), (60, 400), (-10 * YEAR_S, 504)] {
        let cluster = Cluster::new();
        let _running = [("log0", 0), ("log1", error_s), ("node0", 0), ("node1", error_s)]
            .map(|(name, error_s)| cluster.start(name, error_s));
        let third = cluster.start("log2", 0);
        let nodes = [cluster.node(0), cluster.node(1)];
        let expect_only_its_own_to_fail = || {
            for node in &nodes {
                assert_eq!((post(node, error_s), post(node, 0)), (refusal, 200), "{error_s} s off");
            }
        };
        expect_alerts(&nodes[0], "client_clock", &[]);
        expect_only_its_own_to_fail();
        expect_alerts(&nodes[0], "wrong_clock", &["log1"]);
        expect_alerts(&nodes[1], "wrong_clock", &["log1", "node1"]);
        expect_alerts(&nodes[1], "client_clock", &["node1"]);
        drop(third);
        expect_only_its_own_to_fail();
    }
}

/// Its own clock is the second of three, but that is one machine's word against another's.
#[test]
fn a_node_that_sides_with_one_of_two_clocks_sends_the_others_clients_elsewhere() {
    for error_s in [HOUR_S, -HOUR_S] {
        let cluster = Cluster::new();
        let _running = [("log0", 0), ("log1", error_s), ("node0", 0)]
            .map(|(name, error_s)| cluster.start(name, error_s));
        let third = cluster.start("log2", 0);
        assert_eq!(post(&cluster.node(0), 0), 200);
        for port in [7, 8] {
            let server = Client::new(format!("127.0.0.1:{}", cluster.ports.port(port)));
            eventually("it counts", || {
                server.try_get("/readyz").ok().filter(|it| it.0.is_success())
            });
        }
        drop(third);
        let _late = cluster.start("node1", error_s);
        let node = Client::new(format!("127.0.0.1:{}", cluster.ports.port(1)));
        eventually("it listens", || node.try_get("/healthz").ok());
        eventually("it names the dispute", || {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis().to_string();
            let headers = [("Idempotency-Key", &*now), ("Idempotency-Time", &*now)];
            let (status, body) = node.post_with(TRANSFER, &headers, &transfer(&now, 1, 2, 1));
            (status == 503 && body.contains("clocks disagree")).then_some(())
        });
    }
}

/// An earlier copy may be waiting anywhere, and no clock can tell.
#[test]
fn no_request_is_said_to_have_expired_while_the_order_log_is_stalled() {
    let cluster = Cluster::new();
    let running = ["log0", "log1", "log2", "node0", "node1"].map(|name| cluster.start(name, 0));
    let node = cluster.node(0);
    let old = (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() - 200_000).to_string();
    let has_expired = || {
        let headers = [("Idempotency-Key", "k"), ("Idempotency-Time", &*old)];
        let (status, body) = node.post_with(TRANSFER, &headers, &transfer("a", 1, 2, 1));
        (status == 504).then(|| json(&body)["expired"] == true)
    };
    let [_log0, log1, log2, _node0, _node1] = running;
    drop((log1, log2));
    assert!(!eventually("the outcome is unknown", has_expired));
    let _back = ["log1", "log2"].map(|name| cluster.start(name, 0));
    eventually("the request has expired", || has_expired().filter(|&it| it));
}
