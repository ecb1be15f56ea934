//! No deploy changes an answer or halts the ledger, and one that agrees needs no command.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_local::{Service, TestLedger, shut_down};
use ledgerline_protocol::Layout;
use serde_json::json;
use tempfile::TempDir;

use crate::builds::{MOVING_BUILD, build};
use crate::replay::{
    ADD, CHANGED, HOTFIX, allow_hotfix, checkpoint_only_on_request, value_in, wait_until,
};

const DISAGREES: &str = "this build disagrees with the ledger";
/// The next release of Ledgerline, under which events have other results.
pub(crate) const FLAWED_RELEASE: &str = "flawed-release";
pub(crate) const STOP_PATIENCE: Duration = Duration::from_secs(15);

/// A cluster whose nodes can each be started from a copy of this executable.
pub(crate) struct Cluster {
    pub(crate) ledger: TestLedger,
}

/// A node that runs such a copy.
pub(crate) struct Deployed {
    process: Child,
    log: PathBuf,
}

impl Deployed {
    pub(crate) fn has_exited(&mut self) -> bool {
        self.process.try_wait().unwrap().is_some()
    }

    fn says(&self, words: &str) -> bool {
        fs::read_to_string(&self.log).unwrap().contains(words)
    }
}

impl Drop for Deployed {
    fn drop(&mut self) {
        let _ = (self.process.kill(), self.process.wait());
    }
}

impl Cluster {
    fn start(shards: u16, replicas: u16) -> Cluster {
        let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
        Cluster::of(TestLedger::create(binary, shards, replicas, no_tables.path()))
    }

    pub(crate) fn of(ledger: TestLedger) -> Cluster {
        let cluster = Cluster { ledger };
        checkpoint_only_on_request(&cluster.path("ledgerline.toml"));
        cluster.ledger.start();
        cluster
    }

    fn path(&self, name: &str) -> PathBuf {
        self.ledger.kafka.dir().join(name)
    }

    pub(crate) fn deploy(&self, node: usize, name: &str) -> Deployed {
        let TestLedger { nodes, kafka, .. } = &self.ledger;
        shut_down(&nodes[node..=node], STOP_PATIENCE);
        let mut command = Command::new(self.binary(name));
        let log = self.path(&format!("{name}-{node}.log"));
        kafka
            .reaper()
            .adopt(command.args(nodes[node].signature()).stderr(File::create(&log).unwrap()));
        Deployed { process: command.spawn().unwrap(), log }
    }

    pub(crate) fn allow_hotfix(&self, name: &str) {
        allow_hotfix(&self.binary(name), &self.path("ledgerline.toml"));
    }

    fn binary(&self, name: &str) -> PathBuf {
        let made = Some(self.path(name)).filter(|path| path.exists());
        made.unwrap_or_else(|| build(self.ledger.kafka.dir(), name))
    }

    fn wait_until_all_are_ready(&self) {
        self.wait_until_ready_or_exited(&mut []);
    }

    pub(crate) fn wait_until_ready_or_exited(&self, deployed: &mut [Deployed]) {
        let is_ok = |answer: std::io::Result<(u16, String)>| answer.is_ok_and(|it| it.0 == 200);
        let nodes = || self.ledger.nodes.iter();
        wait_until("every node is ready", || {
            nodes().all(|it| is_ok(it.request("GET", "/readyz", "")))
                || deployed.iter_mut().any(Deployed::has_exited)
        });
    }

    /// The answer to the request with this number, from any node. Each new one adds 1.
    fn add(&self, number: u64) -> u64 {
        let (key, body) = (number.to_string(), json!({"edit": self.path("edit")}).to_string());
        let (mut nodes, mut value) = (self.ledger.nodes.iter().cycle(), None);
        wait_until("a node answers", || {
            let headers = [("Idempotency-Key", &*key)];
            let answer = nodes.next().unwrap().request_with("POST", ADD, &headers, body.as_bytes());
            value = answer.ok().filter(|it| it.0 == 200).map(|it| value_in(&it.1));
            value.is_some()
        });
        value.unwrap()
    }

    /// Adds until `deployed` disagrees, and returns the last request's number.
    fn add_until_refused(&self, mut deployed: Deployed, mut number: u64) -> u64 {
        wait_until("the build exits", || {
            // A row that a recent epoch wrote stays on the hub. After these epochs any lane may run the event.
            for _ in 0..Layout::default().lent_epochs {
                let _ =
                    self.ledger.nodes.last().unwrap().request("GET", "/v1/tables/marks/rows/0", "");
            }
            number += 1;
            self.add(number);
            deployed.has_exited()
        });
        assert!(deployed.says(DISAGREES));
        number
    }
}

/// Nodes are numbered shard by shard, so the second order takes both replicas of a shard first.
pub fn a_build_that_agrees_is_rolled_out_under_load_in_any_order() {
    for (replicas, order) in [(2, &[1, 3, 0, 2][..]), (2, &[3, 2, 1, 0]), (1, &[0, 1])] {
        let (cluster, is_over) = (Cluster::start(2, replicas), AtomicBool::new(false));
        std::thread::scope(|threads| {
            let load = threads.spawn(|| {
                let numbers = (1..).take_while(|_| !is_over.load(Relaxed));
                numbers.inspect(|&number| assert_eq!(cluster.add(number), number)).count() as u64
            });
            let deploy = |&node: &usize| {
                let deployed = cluster.deploy(node, "agreeing-build");
                cluster.wait_until_all_are_ready();
                deployed
            };
            let mut all = Vec::from_iter(order.iter().map(deploy));
            is_over.store(true, Relaxed);
            let next = load.join().unwrap() + 1;
            assert_eq!(cluster.add(next), next, "{order:?}");
            assert!(!all.iter_mut().any(Deployed::has_exited), "{order:?}");
        });
    }
}

/// One gives another result, and the other looks for the row in another slot.
pub fn a_build_that_disagrees_exits_alone_while_the_ledger_goes_on() {
    for (shards, name) in [(1, HOTFIX), (2, HOTFIX), (2, MOVING_BUILD)] {
        let cluster = Cluster::start(shards, 2);
        let mut canary = cluster.deploy(1, name);
        cluster.wait_until_all_are_ready();
        let mut number = 0;
        wait_until("the build exits", || {
            number += 1;
            assert_eq!(cluster.add(number), number);
            canary.has_exited()
        });
        assert!(canary.says(DISAGREES) && !cluster.path("store/HALTED").exists(), "{name}");
        (1..number + 10).for_each(|number| assert_eq!(cluster.add(number), number));
    }
}

/// The moving build gives the one event the same result and row, so only the row's slot tells.
pub fn a_hotfix_on_every_node_of_a_killed_cluster_leaves_the_earlier_build_free_to_go_on() {
    for name in [HOTFIX, MOVING_BUILD] {
        let cluster = Cluster::start(2, 2);
        assert_eq!(cluster.add(1), 1);
        cluster.ledger.kill_nodes();
        let mut all = Vec::from_iter((0..4).map(|node| cluster.deploy(node, name)));
        let is_refused = |it: &Deployed| it.says(DISAGREES) && it.says(CHANGED);
        wait_until("the build exits", || all.iter().any(is_refused));
        assert!(all.iter().any(|node| node.says("run `results accept-changes`")));
        all.clear();
        cluster.ledger.start();
        assert_eq!([1, 2].map(|number| cluster.add(number)), [1, 2], "{name}");
    }
}

pub fn a_release_that_gives_other_results_answers_nothing_and_leaves_the_way_back() {
    let cluster = Cluster::start(2, 2);
    let expect_no_finish = || {
        let mut finish = Command::new(cluster.binary(FLAWED_RELEASE));
        finish.args(["upgrade", "finish", "--config"]).arg(cluster.path("ledgerline.toml"));
        let said = String::from_utf8(finish.output().unwrap().stderr).unwrap();
        assert!(said.contains("nothing was changed"), "{said}");
    };
    let number = cluster.add_until_refused(cluster.deploy(1, FLAWED_RELEASE), 0);
    expect_no_finish();

    cluster.ledger.kill_nodes();
    let all = Vec::from_iter((0..4).map(|node| cluster.deploy(node, FLAWED_RELEASE)));
    wait_until("the release exits", || all.iter().any(|node| node.says(DISAGREES)));
    expect_no_finish();
    drop(all);
    cluster.ledger.start();
    (1..number + 3).for_each(|number| assert_eq!(cluster.add(number), number));
}

pub fn a_build_that_was_refused_takes_over_only_on_the_operators_word() {
    let cluster = Cluster::start(1, 2);
    let number = cluster.add_until_refused(cluster.deploy(1, HOTFIX), 0) + 1;
    drop(cluster.ledger.export());
    cluster.ledger.nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
    let mut forced = [0, 1].map(|node| cluster.deploy(node, HOTFIX));
    cluster.wait_until_ready_or_exited(&mut forced);
    assert!(forced.iter().any(|node| node.says(DISAGREES)));
    drop(forced);
    cluster.ledger.start();
    assert_eq!(cluster.add(number), number);

    cluster.ledger.nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
    cluster.allow_hotfix(HOTFIX);
    let _hotfix = [0, 1].map(|node| cluster.deploy(node, HOTFIX));
    assert_eq!([number, number + 1].map(|number| cluster.add(number)), [number, number + 2]);
}

pub fn changed_logic_is_refused_by_an_idle_cluster_and_a_build_that_agrees_is_not() {
    let cluster = Cluster::start(2, 1);
    assert_eq!(cluster.add(1), 1);
    cluster.ledger.nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
    shut_down(&cluster.ledger.nodes, STOP_PATIENCE);
    let mut changed = [0, 1].map(|node| cluster.deploy(node, HOTFIX));
    cluster.wait_until_ready_or_exited(&mut changed);
    assert!(changed.iter().any(|node| node.says(DISAGREES) && node.says("version hotfix")));
    drop(changed);
    let _agreeing = [0, 1].map(|node| cluster.deploy(node, "agreeing-build"));
    assert_eq!(cluster.add(2), 2);
}

pub fn changed_logic_is_refused_after_the_node_that_saw_the_event_has_left() {
    let cluster = Cluster::start(1, 2);
    let (ledger, heir) = (&cluster.ledger, &cluster.ledger.nodes[0]);
    shut_down(&ledger.nodes[..1], STOP_PATIENCE);
    fs::remove_dir_all(heir.dir()).unwrap();
    assert_eq!(cluster.add(1), 1);
    ledger.nodes[1].post("/v1/checkpoints?wait_ms=300000", "");
    ledger.start();
    let mut file: toml::Table =
        fs::read_to_string(cluster.path("ledgerline.toml")).unwrap().parse().unwrap();
    file["nodes"].as_array_mut().unwrap().pop();
    fs::write(cluster.path("ledgerline.toml"), file.to_string()).unwrap();
    ledger.succeeds(&["layout", "apply"]);
    shut_down(&ledger.nodes, STOP_PATIENCE);

    let deploy = |name| {
        let mut deployed = cluster.deploy(0, name);
        let is_ready = || heir.request("GET", "/readyz", "").is_ok_and(|answer| answer.0 == 200);
        wait_until("it is ready or exits", || deployed.has_exited() || is_ready());
        deployed
    };
    let evidence = cluster.path("store/samples/node-0.conduct.json");
    assert!(deploy(HOTFIX).says("a kept event of `adds`"));

    // The node that has left knows nothing of this build, so the other must try its samples.
    let _agreeing = deploy("agreeing-build");
    let before = fs::read(&evidence).ok();
    heir.post("/v1/streams/leaks/events", r#"{"into":"nothing"}"#);
    heir.post("/v1/checkpoints?wait_ms=300000", "");
    wait_until("it has saved its conduct", || fs::read(&evidence).ok() != before);
    assert!(deploy(HOTFIX).says("a kept event of `adds`"));
}

/// The earlier build exits on the first replica of each shard, and takes over on the second.
pub fn a_hotfix_is_rolled_back_under_load() {
    const EARLIER: &str = "agreeing-build";
    let (cluster, is_over, mut all) = (Cluster::start(2, 2), AtomicBool::new(false), Vec::new());
    for (name, number) in [(EARLIER, 1), (HOTFIX, 2)] {
        cluster.allow_hotfix(name);
        all.extend([0, 2, 1, 3].map(|node| cluster.deploy(node, name)));
        cluster.add(number);
        cluster.wait_until_all_are_ready();
        cluster.ledger.nodes[0].post("/v1/checkpoints?wait_ms=300000", "");
    }
    cluster.allow_hotfix(EARLIER);
    let refuse = |number, node| cluster.add_until_refused(cluster.deploy(node, EARLIER), number);
    let number = [0, 2].into_iter().fold(2, refuse);
    let event = json!({"edit": cluster.path("edit")}).to_string();
    let mut earlier = std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                let _ = cluster.ledger.nodes[3].request("POST", ADD, &event);
            }
        });
        let earlier = [1, 3, 0, 2].map(|node| cluster.deploy(node, EARLIER));
        is_over.store(true, Relaxed);
        earlier
    });
    cluster.wait_until_ready_or_exited(&mut earlier);
    assert!(!earlier.iter_mut().any(Deployed::has_exited));
    assert_eq!(cluster.add(number), number + 1);
    assert!(cluster.add(number + 1) > number);
}

pub fn status_says_that_results_wait_while_no_build_runs_in_every_shard() {
    let cluster = Cluster::start(2, 1);
    assert_eq!(cluster.add(1), 1);
    let _new = cluster.deploy(0, "agreeing-build");
    wait_until("status says so", || {
        let (Ok(text) | Err(text)) = cluster.ledger.run(&["status"]);
        text.contains("Results do not flow: no build runs in every shard")
    });
}

pub fn a_layout_in_which_no_build_has_every_shard_is_refused() {
    let cluster = Cluster::start(1, 2);
    assert_eq!(cluster.add(1), 1);
    let _second = cluster.deploy(1, "agreeing-build");
    cluster.wait_until_all_are_ready();
    let file = cluster.path("ledgerline.toml");
    let text = fs::read_to_string(&file).unwrap();
    let (before, after) = text.rsplit_once("shard = 0").unwrap();
    fs::write(file, format!("{before}shard = 1{after}")).unwrap();
    let refusal = cluster.ledger.run(&["layout", "apply"]).unwrap_err();
    assert!(refusal.contains("no one build would run in every shard"), "{refusal}");
    assert_eq!(cluster.add(2), 2);

    let _first = cluster.deploy(0, "agreeing-build");
    cluster.wait_until_all_are_ready();
    cluster.ledger.succeeds(&["layout", "apply"]);
    assert_eq!(cluster.add(3), 3);
}
