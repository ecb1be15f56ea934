//! Probes, replacements and lost machines, on a cluster without Kafka whose processes are started by
//! hand, as an operator's scripts or Kubernetes would.

mod layout_changes;

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, Reaper, TempDir};
use reqwest::blocking::Client;
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(120);
/// How long to watch for something that must not happen.
const A_WHILE: Duration = Duration::from_secs(3);
const LOG_SERVERS: [&str; 3] = ["log0", "log1", "log2"];
/// A process's machine is the digit that ends its name, unless it has moved.
const MACHINES: u16 = 7;

struct Cluster {
    running: BTreeMap<String, Child>,
    moved: BTreeMap<&'static str, u16>,
    acknowledged: Vec<String>,
    sent: u32,
    http: Client,
    reaper: Reaper,
    root: TempDir,
    ports: Ports,
}

impl Cluster {
    /// Three log servers run, and no node has yet.
    fn new() -> Cluster {
        let mut cluster = Cluster {
            running: BTreeMap::new(),
            moved: BTreeMap::new(),
            acknowledged: Vec::new(),
            sent: 0,
            http: Client::builder().timeout(Duration::from_secs(5)).build().unwrap(),
            reaper: Reaper::start().unwrap(),
            root: TempDir::new().unwrap(),
            ports: Ports::reserve(4 * MACHINES).unwrap(),
        };
        let tables = cluster.root.path().join("tables");
        fs::create_dir(&tables).unwrap();
        fs::write(tables.join("wallets.csv"), "id,currency,balance\n1,USD,1000000\n2,USD,0\n")
            .unwrap();
        cluster.write(&LOG_SERVERS, &[0, 0]);
        cluster.run("init --from tables").unwrap();
        cluster.start(&LOG_SERVERS);
        cluster
    }

    /// Two replicas of one shard have taken some events.
    fn serving() -> Cluster {
        Cluster::new().with_nodes()
    }

    fn with_nodes(mut self) -> Cluster {
        self.start(&["node0", "node1"]);
        self.takes_events();
        self.becomes_healthy();
        self
    }

    /// Its HTTP address, and the one for its peers.
    fn addresses(&self, name: &str) -> [String; 2] {
        let machine = self.moved.get(name).copied();
        let machine = machine.unwrap_or_else(|| name[name.len() - 1..].parse().unwrap());
        let first = 4 * machine + if name.starts_with("log") { 0 } else { 2 };
        [first, first + 1].map(|port| format!("127.0.0.1:{}", self.ports.port(port)))
    }

    fn write(&self, log_servers: &[&str], shards: &[u16]) {
        let mut text = "[checkpoints]\nurl = 'store'\n[tuning]\nmemory_mib = 1024\n".to_owned();
        for name in log_servers {
            let [http, address] = self.addresses(name);
            text += &format!("[[log_servers]]\nname = '{name}'\ndir = '{name}'\n");
            text += &format!("http = '{http}'\naddress = '{address}'\n");
        }
        for (index, shard) in shards.iter().enumerate() {
            let [http, mesh] = self.addresses(&format!("node{index}"));
            text += &format!("[[nodes]]\nname = 'node{index}'\ndir = 'node{index}'\n");
            text += &format!("shard = {shard}\nhttp = '{http}'\nmesh = '{mesh}'\n");
        }
        fs::write(self.root.path().join("ledgerline.toml"), text).unwrap();
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        command.current_dir(&self.root).args(arguments.split_whitespace());
        self.reaper.adopt(command.args(["--config", "ledgerline.toml"]));
        command
    }

    fn run(&self, arguments: &str) -> Result<String, String> {
        let output = self.command(arguments).output().unwrap();
        let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
        if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
    }

    fn start(&mut self, names: &[&str]) {
        for name in names {
            let role = if name.starts_with("log") { "log-server" } else { "node" };
            let mut command = self.command(&format!("{role} --name {name}"));
            let child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            assert!(self.running.insert(name.to_string(), child).is_none());
        }
        names.iter().for_each(|name| self.until(name, |it| it.get(name, "/healthz").is_some()));
    }

    fn kill(&mut self, names: &[&str]) {
        for name in names {
            let mut child = self.running.remove(*name).unwrap();
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    fn cut_power(&mut self, names: &[&str]) {
        self.kill(names);
        names.iter().for_each(|it| ledgerline_local::lose_notes(&self.root.path().join(it), it));
    }

    fn wipe(&mut self, name: &str) {
        self.kill(&[name]);
        fs::remove_dir_all(self.root.path().join(name)).unwrap();
    }

    fn signal(&self, signal: &str, names: &[&str]) {
        for name in names {
            assert!(ledgerline_local::send_signal(signal, self.running[*name].id()));
        }
    }

    /// The body of a successful answer.
    fn get(&self, name: &str, path: &str) -> Option<String> {
        let answer = self.http.get(format!("http://{}{path}", self.addresses(name)[0])).send();
        answer.ok()?.error_for_status().ok()?.text().ok()
    }

    fn is_ready(&self, name: &str) -> bool {
        self.get(name, "/readyz").is_some()
    }

    fn lanes_counted_in(&self, name: &str) -> usize {
        let status: Value = serde_json::from_str(&self.get(name, "/v1/status").unwrap()).unwrap();
        status["lanes"].as_array().unwrap().iter().filter(|lane| lane["counts"] == true).count()
    }

    fn status(&self) -> Value {
        serde_json::from_slice(&self.command("status --json").output().unwrap().stdout).unwrap()
    }

    fn safe_to_restart(&self) -> Vec<String> {
        let status = self.status();
        let all =
            ["nodes", "log_servers"].into_iter().flat_map(|it| status[it].as_array().unwrap());
        let safe = all.filter(|process| process["safe_to_restart"] == true);
        safe.map(|process| process["name"].as_str().unwrap().into()).collect()
    }

    #[track_caller]
    fn until(&mut self, what: &str, mut holds: impl FnMut(&mut Cluster) -> bool) {
        let deadline = Instant::now() + PATIENCE;
        while !holds(self) {
            assert!(Instant::now() < deadline, "{what}: never so: {}", self.status()["findings"]);
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    #[track_caller]
    fn never(&self, what: &str, holds: impl Fn(&Cluster) -> bool) {
        let deadline = Instant::now() + A_WHILE;
        while Instant::now() < deadline {
            assert!(!holds(self), "{what}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    #[track_caller]
    fn becomes_healthy(&mut self) {
        self.until("all are ready", |it| it.status()["healthy"] == true);
    }

    /// Waits until a new event is acknowledged, and checks that every earlier one is still there.
    #[track_caller]
    fn takes_events(&mut self) {
        self.until("an event is acknowledged", |it| {
            it.sent += 1;
            let id = format!("event-{}", it.sent);
            let event =
                json!({"id": id, "time": 0, "from": 1, "to": 2, "amount": 1, "currency": "USD"});
            let url = format!("http://{}/v1/streams/transfers/events", it.addresses("node0")[0]);
            let answer = it.http.post(url).body(event.to_string()).send();
            let is_acknowledged = answer.is_ok_and(|answer| answer.status() == 200);
            it.acknowledged.extend(is_acknowledged.then_some(id));
            is_acknowledged
        });
        for id in self.acknowledged.clone() {
            self.until(&id, |it| {
                it.get("node0", &format!("/v1/tables/entries/rows/{id}")).is_some()
            });
        }
    }

    /// How many events an export holds.
    fn exported(&self) -> usize {
        self.run("snapshot export --out export").unwrap();
        ledgerline_local::sorted_rows(&self.root.path().join("export"), "entries").len()
    }

    /// With log2 gone, log1 loses power and returns, and the lanes wait.
    fn stall_without_log2(&mut self) {
        self.kill(&["log2"]);
        self.takes_events();
        self.until("only nodes may restart", |it| it.safe_to_restart() == ["node0", "node1"]);
        self.cut_power(&["log1"]);
        self.start(&["log1"]);
        self.until("status names the way out", |it| {
            it.status()["findings"].to_string().contains("--without log2")
        });
    }

    /// Replaces the three log servers, one by one.
    fn replace_log_servers(&mut self) {
        let names = ["log0", "log1", "log2", "log3", "log4", "log5"];
        for step in names.windows(4) {
            self.write(&step[1..], &[0, 0]);
            self.start(&step[3..]);
            self.run("order-log apply").unwrap();
            self.wipe(step[0]);
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for child in self.running.values_mut() {
            _ = child.kill();
            _ = child.wait();
        }
    }
}

#[test]
fn log_servers_and_nodes_outlive_a_hang_up() {
    let mut cluster = Cluster::serving();
    cluster.signal("-HUP", &["log0", "log1", "node0"]);
    cluster.takes_events();
    assert!(cluster.running.values_mut().all(|child| child.try_wait().unwrap().is_none()));
}

#[test]
fn replacing_every_disk_as_fast_as_the_probes_allow_loses_nothing() {
    let mut cluster = Cluster::new();
    // A rollout may wait for the log servers of a new ledger before it starts the nodes.
    LOG_SERVERS.iter().for_each(|name| cluster.until(name, |it| it.is_ready(name)));
    let mut cluster = cluster.with_nodes();

    cluster.wipe("log0");
    cluster.signal("-STOP", &["log1", "log2"]);
    cluster.start(&["log0"]);
    cluster.never("an empty server is ready", |it| it.is_ready("log0"));
    cluster.signal("-CONT", &["log1", "log2"]);
    cluster.becomes_healthy();
    for name in LOG_SERVERS {
        cluster.wipe(name);
        cluster.start(&[name]);
        cluster.until(name, |it| it.is_ready(name));
        assert_eq!(cluster.lanes_counted_in(name), 8);
    }
    cluster.takes_events();
}

#[test]
fn a_log_server_or_a_node_that_is_cut_off_is_not_ready_though_the_ledger_is_idle() {
    let mut cluster = Cluster::serving();
    cluster.signal("-STOP", &["log1", "log2"]);
    cluster.until("log0 is not ready", |it| !it.is_ready("log0"));
    cluster.until("node0 is not ready", |it| !it.is_ready("node0"));
    cluster.signal("-CONT", &["log1", "log2"]);
    cluster.becomes_healthy();

    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.run("layout apply").unwrap();
    cluster.becomes_healthy();
    assert_eq!(cluster.safe_to_restart(), LOG_SERVERS);
    cluster.kill(&["node1"]);
    cluster.until("node0 is not ready", |it| !it.is_ready("node0"));
}

#[test]
fn an_added_server_is_ready_once_it_counts_in_its_share_of_the_lanes() {
    let mut cluster = Cluster::serving();
    cluster.write(&["log0", "log1", "log2", "log3"], &[0, 0]);
    cluster.start(&["log3"]);
    cluster.never("a server without lanes is ready", |it| it.is_ready("log3"));
    cluster.run("order-log apply").unwrap();
    cluster.becomes_healthy();

    cluster.wipe("log3");
    cluster.start(&["log3"]);
    cluster.until("log3 is ready", |it| it.is_ready("log3"));
    assert_eq!(cluster.lanes_counted_in("log3"), 6);
}

#[test]
fn nodes_and_commands_with_an_old_file_find_the_log_after_all_its_servers_are_replaced() {
    let mut cluster = Cluster::serving();
    cluster.signal("-STOP", &["node1"]);
    cluster.replace_log_servers();
    cluster.signal("-CONT", &["node1"]);
    cluster.until("the node that slept reads", |it| {
        it.get("node1", "/v1/tables/wallets/rows/1").is_some()
    });

    cluster.write(&["log3", "log4", "log5"], &[0, 1]);
    cluster.run("layout apply").unwrap();
    cluster.takes_events();

    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.kill(&["node0", "node1"]);
    cluster.start(&["node0", "node1"]);
    cluster.takes_events();
    cluster.becomes_healthy();
}

#[test]
fn a_successor_at_a_new_address_is_found_without_a_restart_of_anything() {
    let mut cluster = Cluster::serving();
    cluster.stall_without_log2();
    fs::remove_dir_all(cluster.root.path().join("log2")).unwrap();
    cluster.moved.insert("log2", 6);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.start(&["log2"]);
    cluster.run("order-log recover --without log2").unwrap();
    cluster.becomes_healthy();
    cluster.until("it leads a lane", |it| {
        it.status()["lanes"].as_array().unwrap().iter().any(|lane| lane["leader"] == "log2")
    });
    cluster.kill(&["log0"]);
    cluster.takes_events();
}

#[test]
fn a_server_that_was_given_up_never_votes_again_and_one_of_another_name_takes_its_place() {
    let mut cluster = Cluster::serving();
    assert_eq!(cluster.safe_to_restart(), ["node0", "node1", "log0", "log1", "log2"]);
    assert!(cluster.run("status").unwrap().contains("one at a time: node0, node1, log0, log1"));
    cluster.stall_without_log2();
    assert!(cluster.run("order-log recover --without log1").unwrap_err().contains("still runs"));
    assert!(cluster.run("order-log recover --without log9").unwrap_err().contains("no log server"));
    cluster.run("order-log recover --without log2").unwrap();
    cluster.run("order-log recover --without log2").unwrap();
    cluster.takes_events();
    assert_eq!(cluster.status()["healthy"], false);

    cluster.start(&["log2"]);
    cluster.never("it votes", |it| it.is_ready("log2") || it.lanes_counted_in("log2") > 0);
    cluster.kill(&["log2"]);
    cluster.write(&["log0", "log1", "log3"], &[0, 0]);
    cluster.start(&["log3"]);
    cluster.run("order-log apply").unwrap();
    cluster.becomes_healthy();
    cluster.kill(&["log0"]);
    cluster.takes_events();
}

#[test]
fn going_on_without_a_server_is_refused_if_another_has_lost_even_one_lane() {
    let mut cluster = Cluster::serving();
    cluster.cut_power(&LOG_SERVERS);
    fs::remove_dir_all(cluster.root.path().join("log1/lanes/lane-5")).unwrap();
    cluster.start(&["log0", "log1"]);
    let refusal = cluster.run("order-log recover --without log2").unwrap_err();
    assert!(refusal.contains("lane 5") && refusal.contains("empty or damaged"), "{refusal}");

    // The refusal has changed nothing, so the server's return is enough.
    cluster.start(&["log2"]);
    cluster.becomes_healthy();
    cluster.takes_events();
}

#[test]
fn a_retired_lane_that_has_lost_its_majority_holds_nothing_up_and_status_says_so() {
    let mut cluster = Cluster::serving();
    let file = cluster.root.path().join("ledgerline.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap() + "[order_log]\nlanes = 7\n").unwrap();
    cluster.run("layout apply").unwrap();
    cluster.kill(&LOG_SERVERS);
    for name in &LOG_SERVERS[..2] {
        fs::remove_dir_all(cluster.root.path().join(name).join("lanes/lane-7")).unwrap();
    }
    cluster.start(&LOG_SERVERS);
    cluster.takes_events();
    cluster.until("status says that it serves", |it| {
        let status = it.status();
        status["serving"] == true
            && status["findings"].to_string().contains("lane 7, which the layout")
    });
}

#[test]
fn status_with_an_old_file_goes_by_the_ledgers_own_layout() {
    let mut cluster = Cluster::serving();
    cluster.write(&LOG_SERVERS, &[0, 1]);
    cluster.run("layout apply").unwrap();
    cluster.becomes_healthy();
    cluster.write(&LOG_SERVERS, &[0, 0]);
    assert_eq!(cluster.safe_to_restart(), LOG_SERVERS);

    cluster.write(&LOG_SERVERS, &[0]);
    cluster.kill(&["node1"]);
    assert!(cluster.status()["findings"].to_string().contains("start node1"));
}

#[test]
fn going_on_without_a_server_removes_no_other_though_the_file_is_old() {
    let mut cluster = Cluster::serving();
    cluster.write(&["log0", "log1", "log2", "log3", "log4"], &[0, 0]);
    cluster.start(&["log3", "log4"]);
    cluster.run("order-log apply").unwrap();
    cluster.kill(&["log4"]);
    cluster.write(&LOG_SERVERS, &[0, 0]);
    cluster.run("order-log recover --without log4").unwrap();
    cluster.takes_events();
    assert!(cluster.status()["lanes"].to_string().contains("log3"));
}

#[test]
fn dead_and_paused_nodes_do_not_hold_up_a_snapshot() {
    let mut cluster = Cluster::new();
    cluster.kill(&LOG_SERVERS);
    fs::remove_dir_all(cluster.root.path().join("store")).unwrap();
    let log_servers = ["log3", "log4", "log5"];
    cluster.write(&log_servers, &[0, 0, 0]);
    cluster.run("init --from tables").unwrap();
    cluster.start(&log_servers);
    cluster.start(&["node2"]);
    let mut cluster = cluster.with_nodes();
    cluster.kill(&["node1"]);
    cluster.signal("-STOP", &["node2"]);
    cluster.takes_events();
    let exported = cluster.exported();
    assert!(exported >= cluster.acknowledged.len());
    assert_eq!(cluster.exported(), exported, "an idle ledger can be exported again");
}

#[test]
fn a_node_with_another_list_than_init_had_creates_no_order_log_until_that_is_applied() {
    let mut cluster = Cluster::new();
    cluster.write(&["log0"], &[0, 0]);
    cluster.start(&["node0"]);
    cluster.never("an old file has created the log", |cluster| {
        cluster.root.path().join("log0/lane-0").exists()
    });
    assert!(cluster.run("order-log apply").unwrap_err().contains("only copy"));

    let changed = ["log0", "log1", "log3"];
    cluster.write(&changed, &[0, 0]);
    cluster.start(&["log3", "node1"]);
    cluster.run("order-log apply").unwrap();
    cluster.kill(&["log2"]);
    cluster.takes_events();
    cluster.becomes_healthy();
    assert!(changed.iter().all(|name| cluster.lanes_counted_in(name) > 0));
}

#[test]
fn a_successor_may_get_other_log_servers_before_its_first_start() {
    let mut cluster = Cluster::serving();
    cluster.kill(&["node0", "node1"]);
    cluster.run("snapshot export --final").unwrap();
    LOG_SERVERS.iter().for_each(|name| cluster.wipe(name));
    let root = cluster.root.path();
    ["node0", "node1"].iter().for_each(|name| fs::remove_dir_all(root.join(name)).unwrap());
    fs::rename(root.join("store"), root.join("old-store")).unwrap();
    cluster.run("init --from-store old-store").unwrap();

    let changed = ["log0", "log1", "log3"];
    cluster.write(&changed, &[0, 0]);
    cluster.start(&changed);
    cluster.run("order-log apply").unwrap();
    cluster.with_nodes();
}
