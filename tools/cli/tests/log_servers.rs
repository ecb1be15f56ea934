//! Looking after the log servers of a real cluster, as docs/how-to/recover-order-log.md tells an operator to.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ledgerline_local::{Ports, Reaper, TempDir};
use serde_json::Value;

const LEDGERLINE: &str = env!("CARGO_BIN_EXE_ledgerline");
const CONFIG: &str = "--config cluster/ledgerline.toml";
const LOAD: &str = "--wallets 1000 --rate 1000 --warmup 0";
const PATIENCE: Duration = Duration::from_secs(300);
/// A broker, its controller, the S3 server, and two each for a node and four log servers.
const PORTS: u16 = 13;

/// One node, one broker and three log servers.
struct Cluster {
    reaper: Reaper,
    root: TempDir,
    ports: Ports,
}

impl Cluster {
    fn start() -> Cluster {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(PORTS).unwrap());
        let cluster = Cluster { reaper: Reaper::start().unwrap(), root, ports };
        cluster.succeeds("generate --wallets 1000 --out tables");
        cluster.succeeds(&format!(
            "local up --dir cluster --shards 1 --replicas 1 --brokers 1 --from tables \
             --unsynced-sources --tune checkpoint_interval_ms=3600000 --port-base {}",
            cluster.ports.base()
        ));
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join("cluster").join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(LEDGERLINE);
        command.current_dir(&self.root).args(arguments.split_whitespace());
        self.reaper.adopt(&mut command);
        command
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let output = self.command(arguments).output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    fn succeeds(&self, arguments: &str) -> String {
        self.run(arguments).unwrap_or_else(|error| panic!("`{arguments}` failed:\n{error}"))
    }

    fn spawn(&self, arguments: &str) -> Child {
        self.command(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
    }

    fn load(&self, seconds: u32) -> Child {
        self.spawn(&format!("bench {CONFIG} {LOAD} --seconds {seconds}"))
    }

    fn load_and_wait(&self) {
        if let Err(error) = self.run(&format!("bench {CONFIG} {LOAD} --seconds 2")) {
            let log = fs::read_to_string(self.path("node-0-0/output.log")).unwrap_or_default();
            panic!("the load failed: {error}\n{:#}\n{log}", self.status());
        }
    }

    fn verify(&self) {
        self.succeeds(&format!("verify {CONFIG} --from tables --stream-snapshot"));
    }

    /// Ends a process that `local up` started, as a crash would.
    fn kill(&self, name: &str) {
        let listing: Value =
            serde_json::from_slice(&fs::read(self.path("cluster.json")).unwrap()).unwrap();
        let mut processes = listing["processes"].as_array().unwrap().iter();
        let process = processes.find(|process| process["name"] == name).unwrap();
        assert_eq!(process["role"] == "log", name.starts_with("log-"));
        assert!(ledgerline_local::send_signal("KILL", process["pid"].as_u64().unwrap() as u32));
    }

    fn wipe(&self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(self.path(name)).unwrap();
    }

    /// Starts a log server under the command line by which `local up` and `local down` know it.
    fn start_log_server(&self, name: &str) -> Child {
        let config = self.path("ledgerline.toml").canonicalize().unwrap();
        self.spawn(&format!("log-server --config {} --name {name}", config.display()))
    }

    fn status(&self) -> Value {
        let output = self.command(&format!("status {CONFIG} --json")).output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn all_lanes_count(&self, servers: &[&str]) -> bool {
        let counts = |lane: &Value| lane["counting"] == Value::from(servers);
        self.status()["lanes"].as_array().unwrap().iter().all(counts)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.run("local down --dir cluster");
    }
}

fn eventually(what: &str, holds: impl Fn() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, holds);
}

#[track_caller]
fn assert_says(message: impl ToString, part: &str) {
    let message = message.to_string();
    assert!(message.contains(part), "`{part}` is not in: {message}");
}

#[test]
fn a_log_server_is_wiped_and_another_replaced_under_load_and_every_result_is_right() {
    let cluster = Cluster::start();
    let mut load = cluster.load(15);
    eventually("events flow", || cluster.status()["nodes"][0]["status"]["events"] != 0);

    cluster.wipe("log-1");
    assert_says(&cluster.status()["findings"], "log-1: cannot ask");
    cluster.succeeds("local up --dir cluster");
    assert!(cluster.all_lanes_count(&["log-0", "log-1", "log-2"]));

    // The running node's configuration never lists the new server.
    let file = cluster.path("ledgerline.toml");
    let mut config: toml::Value = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    let [http, address] =
        [PORTS - 2, PORTS - 1].map(|it| format!("127.0.0.1:{}", cluster.ports.port(it)));
    let new = format!("name = 'log-3'\ndir = 'log-3'\nhttp = '{http}'\naddress = '{address}'");
    config["log_servers"][0] = toml::from_str(&new).unwrap();
    fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
    let mut newcomer = cluster.start_log_server("log-3");
    config["log_servers"].as_array_mut().unwrap().truncate(1);
    fs::write(cluster.path("new.toml"), toml::to_string(&config).unwrap()).unwrap();
    let with_only_the_newcomer = cluster.run("order-log apply --config cluster/new.toml");
    assert_says(with_only_the_newcomer.unwrap_err(), "the only copy");
    assert_says(cluster.succeeds(&format!("order-log apply {CONFIG}")), "3 of log-3, log-1, log-2");
    cluster.wipe("log-0");
    eventually("the new server counts", || cluster.all_lanes_count(&["log-1", "log-2", "log-3"]));

    // Every majority now includes it.
    cluster.kill("log-1");
    assert!(load.wait().unwrap().success());
    cluster.load_and_wait();
    cluster.verify();
    newcomer.kill().unwrap();
    newcomer.wait().unwrap();
}

#[test]
fn after_losing_two_disks_the_ledger_waits_and_goes_on_from_a_survivor_that_has_everything() {
    let cluster = Cluster::start();
    cluster.load_and_wait();
    eventually("no server lags", || {
        cluster.status()["lanes"].as_array().unwrap().iter().all(|it| it["lag"] == 0)
    });
    cluster.wipe("log-0");
    cluster.wipe("log-1");
    let empty = ["log-0", "log-1"].map(|name| cluster.start_log_server(name));
    eventually("status names the loss", || {
        let status = cluster.status();
        let all_answer =
            status["log_servers"].as_array().unwrap().iter().all(|it| it["error"].is_null());
        all_answer && status["findings"].to_string().contains("Losing a majority")
    });
    assert_eq!(cluster.status()["serving"], false);

    let recover = format!("order-log recover {CONFIG} --accept-data-loss");
    assert_says(
        cluster.run(&format!("order-log recover {CONFIG}")).unwrap_err(),
        "--accept-data-loss",
    );
    assert_says(cluster.run(&recover).unwrap_err(), "stop every node first");
    cluster.kill("node-0-0");
    assert_says(cluster.succeeds(&recover), "goes on from the copy on log-2");
    cluster.succeeds("local up --dir cluster");
    cluster.load_and_wait();
    cluster.verify();
    cluster.succeeds("local down --dir cluster");
    empty.into_iter().for_each(|mut server| _ = server.wait());
}

#[test]
fn a_lone_survivor_is_recovered_and_fills_the_others_when_they_return_empty() {
    let cluster = Cluster::start();
    cluster.load_and_wait();
    eventually("no server lags", || {
        cluster.status()["lanes"].as_array().unwrap().iter().all(|it| it["lag"] == 0)
    });
    cluster.kill("node-0-0");
    cluster.wipe("log-0");
    cluster.wipe("log-1");

    let recovered = cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(recovered, "goes on from the copy on log-2");
    assert!(cluster.all_lanes_count(&["log-2"]));
    cluster.succeeds("local up --dir cluster");
    assert!(cluster.all_lanes_count(&["log-0", "log-1", "log-2"]));
    cluster.load_and_wait();
    cluster.verify();
}

#[test]
fn local_up_names_the_fix_instead_of_waiting_for_disks_that_are_lost() {
    let cluster = Cluster::start();
    cluster.load_and_wait();
    eventually("no server lags", || {
        cluster.status()["lanes"].as_array().unwrap().iter().all(|it| it["lag"] == 0)
    });
    let up_without = |wiped: &[&str]| {
        cluster.succeeds("local down --dir cluster");
        wiped.iter().for_each(|name| fs::remove_dir_all(cluster.path(name)).unwrap());
        cluster.run("local up --dir cluster").unwrap_err()
    };

    let refusal = up_without(&["log-0", "log-2"]);
    assert_says(&refusal, "has lost a majority of its disks");
    assert_says(&refusal, "`order-log recover --config");
    cluster.succeeds(&format!("order-log recover {CONFIG} --accept-data-loss"));
    cluster.succeeds("local up --dir cluster");
    cluster.verify();

    assert_says(up_without(&["log-0", "log-1", "log-2"]), "has lost every copy of a lane");
    assert_says(&cluster.status()["findings"], "No log server holds lanes 0, 1");
    cluster.succeeds(&format!("snapshot export {CONFIG} --accept-missing-events --out saved"));
}

#[test]
fn a_survivor_that_lacks_published_batches_leaves_the_ledger_halted() {
    let cluster = Cluster::start();
    cluster.load_and_wait();
    cluster.kill("log-2");
    cluster.load_and_wait();
    cluster.wipe("log-0");
    cluster.wipe("log-1");
    cluster.kill("node-0-0");
    let servers = ["log-0", "log-1", "log-2"].map(|name| cluster.start_log_server(name));
    eventually("they run", || {
        cluster.status()["log_servers"].as_array().unwrap().iter().all(|it| it["error"].is_null())
    });

    let refusal =
        cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss")).unwrap_err();
    assert_says(&refusal, "stays halted");
    assert_says(&refusal, "Starting over");
    assert_says(cluster.run("local up --dir cluster").unwrap_err(), "the ledger is halted");
    cluster.succeeds(&format!("snapshot export {CONFIG} --accept-missing-events --out saved"));
    cluster.succeeds("local down --dir cluster");
    servers.into_iter().for_each(|mut server| _ = server.wait());
}

#[test]
fn a_node_that_has_seen_more_than_restored_disks_hold_halts_the_ledger() {
    const SERVERS: [&str; 3] = ["log-0", "log-1", "log-2"];
    let cluster = Cluster::start();
    let backup = |name: &str| cluster.root.path().join(name);
    cluster.succeeds("local down --dir cluster");
    for name in SERVERS {
        let copied = Command::new("cp").arg("-a").args([cluster.path(name), backup(name)]).status();
        assert!(copied.unwrap().success());
    }
    cluster.succeeds("local up --dir cluster");
    cluster.load_and_wait();
    for name in SERVERS {
        cluster.wipe(name);
        fs::rename(backup(name), cluster.path(name)).unwrap();
    }
    let servers = SERVERS.map(|name| cluster.start_log_server(name));
    eventually("the node has stopped", || cluster.run(&format!("status {CONFIG}")).is_err());

    // A node that a supervisor restarts has forgotten what it saw.
    let refusal = cluster.run("local up --dir cluster").unwrap_err();
    assert_says(&refusal, "the ledger is halted");
    assert_says(&refusal, "Losing a majority");
    let refusal = cluster.run(&format!("order-log recover {CONFIG} --accept-data-loss"));
    assert_says(refusal.unwrap_err(), "stays halted");
    cluster.succeeds("local down --dir cluster");
    servers.into_iter().for_each(|mut server| _ = server.wait());
}
