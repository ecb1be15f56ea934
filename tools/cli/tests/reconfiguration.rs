//! Changing a local cluster's layout while `bench` loads it, checked by `verify`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use ledgerline_checkpoints::{CheckpointStore, Verdict, block_on};
use ledgerline_config::Config;
use ledgerline_local::{Ports, TempDir};
use serde_json::Value;

const CONFIG: &str = "--config cluster/ledgerline.toml";
/// The usual `idempotency_window_s`.
const KEY_WINDOW: Duration = Duration::from_secs(120);

struct Site {
    root: TempDir,
    ports: Ports,
}

/// A process that is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Site {
    fn start(shards: u16, replicas: u16) -> Site {
        let site = Site { root: TempDir::new().unwrap(), ports: Ports::reserve(26).unwrap() };
        site.succeeds("generate --wallets 2000 --out tables");
        site.succeeds(&format!(
            "local up --dir cluster --shards {shards} --replicas {replicas} --brokers 1 \
             --from tables --port-base {} --tune memory_mib=256 \
             --tune allow_exceeding_memory=true",
            site.ports.base()
        ));
        site
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        command.current_dir(self.root.path()).args(arguments.split_whitespace());
        command
    }

    fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    #[track_caller]
    fn succeeds(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn fails(&self, arguments: &str, saying: &str) {
        let output = self.run(arguments);
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(saying), "{error}");
    }

    /// Starts a command, and returns it once it has printed `saying`.
    fn start_until(&self, arguments: &str, saying: &str) -> Running {
        let mut running = Running(self.command(arguments).stderr(Stdio::piped()).spawn().unwrap());
        let mut lines =
            BufReader::new(running.0.stderr.take().unwrap()).lines().map_while(Result::ok);
        let mut said = Vec::new();
        let has_said = lines.any(|line| said.push_mut(line).contains(saying));
        assert!(has_said, "`{arguments}` never said `{saying}`, but {said:#?}");
        thread::spawn(move || lines.for_each(drop));
        running
    }

    fn signal(&self, name: &str, signal: &str) {
        let listing = fs::read(self.root.path().join("cluster/cluster.json")).unwrap();
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let mut processes = listing["processes"].as_array().unwrap().iter();
        let pid = &processes.find(|process| process["name"] == name).unwrap()["pid"];
        assert!(ledgerline_local::send_signal(signal, pid.as_u64().unwrap() as u32));
    }

    /// Writes a copy of the cluster's configuration, with some text replaced.
    fn edit_config(&self, name: &str, edits: &[(&str, &str)]) {
        let mut text =
            fs::read_to_string(self.root.path().join("cluster/ledgerline.toml")).unwrap();
        for (old, new) in edits {
            assert!(text.contains(old), "{old}");
            text = text.replace(old, new);
        }
        fs::write(self.root.path().join("cluster").join(name), text).unwrap();
    }

    /// Keeps the load going during `reconfigure`, and then checks all of it against a serial run.
    fn verify_under_load(&self, reconfigure: impl FnOnce() + Send) {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let load = format!("bench {CONFIG} --wallets 2000 --rate 500 --seconds 2 --warmup 0");
            let is_over = &is_over;
            // Whether the rate was held is not this test's business.
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    self.run(&load);
                }
            });
            let changed = scope.spawn(reconfigure).join();
            is_over.store(true, Relaxed);
            changed.unwrap();
        });
        let verdict = self.succeeds(&format!("verify {CONFIG} --from tables --final-snapshot end"));
        assert!(verdict.contains("verify passed") && !verdict.contains(": 0 "), "{verdict}");
    }

    /// Posts two events under a key, and returns the status and the answer.
    fn post(&self, key: usize, id: &str) -> (u16, String) {
        let url = format!("http://127.0.0.1:{}/v1/streams/payments/batch", self.node_port());
        let request = reqwest::blocking::Client::new().post(url).header("Idempotency-Key", key);
        let answer = request.body(format!("{{\"id\":\"{id}\"}}\n").repeat(2)).send().unwrap();
        (answer.status().as_u16(), answer.text().unwrap())
    }

    fn node_port(&self) -> u16 {
        let config = Config::load(&self.root.path().join("cluster/ledgerline.toml")).unwrap();
        config.nodes[0].http.rsplit(':').next().unwrap().parse().unwrap()
    }

    fn folders_in(&self, path: &str) -> Vec<String> {
        let entries = fs::read_dir(self.root.path().join(path)).unwrap();
        let mut names =
            Vec::from_iter(entries.map(|it| it.unwrap().file_name().into_string().unwrap()));
        names.sort();
        names
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.run("local down --dir cluster");
    }
}

#[test]
fn a_cluster_grows_and_shrinks_under_load_even_if_killed_during_a_reconfiguration() {
    let site = Site::start(2, 1);
    site.verify_under_load(|| {
        site.succeeds("local resize --dir cluster --shards 3 --replicas 2");
        site.fails("local up --dir cluster --shards 2", "local resize");

        drop(site.start_until("local resize --dir cluster --shards 2", "approved"));
        ["node-0-0", "node-0-1", "node-1-0"].iter().for_each(|node| site.signal(node, "KILL"));
        site.succeeds("local up --dir cluster");

        site.succeeds("local resize --dir cluster --shards 1");
    });
    let nodes = site.folders_in("cluster").into_iter().filter(|name| name.starts_with("node-"));
    assert_eq!(Vec::from_iter(nodes), ["node-0-0", "node-0-1"]);
    let stores = site.folders_in("cluster/node-0-0");
    assert!(!stores.contains(&"store-0-1366".into()), "{stores:?}");
}

#[test]
fn a_shrinking_cluster_that_is_stopped_between_the_approval_and_the_switch_comes_back() {
    let site = Site::start(2, 1);
    let listing = site.root.path().join("cluster/cluster.json");
    let with_both_nodes = fs::read(&listing).unwrap();
    drop(site.start_until("local resize --dir cluster --shards 1", "changing from"));
    fs::write(listing, with_both_nodes).unwrap();
    ["node-0-0", "node-1-0"].iter().for_each(|node| site.signal(node, "KILL"));
    // The test approves in the command's place, so that the nodes cannot have acted on it.
    let config = Config::load(&site.root.path().join("cluster/ledgerline.toml")).unwrap();
    let store = CheckpointStore::open(&config.checkpoints).unwrap();
    assert_eq!(block_on(store.decide(1, Verdict::Approved)).unwrap(), Verdict::Approved);

    site.succeeds("local down --dir cluster");
    site.succeeds("local up --dir cluster");
    assert_eq!(site.post(0, "after").0, 200);
    assert!(!site.folders_in("cluster").contains(&"node-1-0".into()));
}

#[test]
fn lanes_change_under_load_and_every_key_keeps_its_first_answer() {
    let site = Site::start(2, 1);
    site.verify_under_load(|| {
        let mut answers = Vec::new();
        for (shards, lanes) in [(3, 6), (3, 1), (2, 7), (2, 2)] {
            let send = |key| (Instant::now(), site.post(key, "first"));
            answers.extend((answers.len()..).take(40).map(send));
            site.succeeds(&format!("local resize --dir cluster --shards {shards} --lanes {lanes}"));
            let mut checked = 0;
            for (key, (first_sent, answer)) in answers.iter().enumerate() {
                let (copy, reuse) = (site.post(key, "first"), site.post(key, "second"));
                // On a slow machine the first keys outlive their window, and may then run again.
                let age = first_sent.elapsed();
                if age < KEY_WINDOW {
                    assert_eq!((copy, reuse.0), ((200, answer.1.clone()), 422), "after {age:?}");
                    checked += 1;
                }
            }
            assert!(checked >= 40, "one change of the lanes outlasted the keys' window");
            // A result's position names its lane.
            let fresh = (0..200).map(|key| site.post(1000 * (lanes + 1) + key, "fresh").1);
            let position = |answer: String| {
                let result: Value = serde_json::from_str(answer.lines().next().unwrap()).unwrap();
                result["position"].as_u64().unwrap() as usize
            };
            let used = BTreeSet::from_iter(fresh.map(|answer| position(answer) / 1_000_000));
            assert!(used.into_iter().eq(0..lanes));
        }
    });
}

#[test]
fn balancing_spreads_uneven_partitions_over_the_shards() {
    let site = Site::start(2, 1);
    let load = format!("bench {CONFIG} --wallets 2000 --rate 2000 --seconds 3 --warmup 0");
    let balance = || {
        site.run(&format!("{load} --partition-skew 10"));
        let _ = fs::remove_dir_all(site.root.path().join("so-far"));
        site.succeeds(&format!("snapshot export {CONFIG} --out so-far"));
        site.succeeds(&format!("layout apply {CONFIG} --balance"))
    };
    // Partition 0 of every stream begins in lane 0.
    assert!(balance().contains("runs on its new layout"));
    assert!(balance().contains("has this layout already"));
    assert!(site.succeeds(&format!("layout apply {CONFIG}")).contains("has this layout already"));
    let verdict = site.succeeds(&format!("verify {CONFIG} --from tables --final-snapshot end"));
    assert!(verdict.contains("verify passed"), "{verdict}");
}

#[test]
fn a_machine_that_sleeps_through_its_replacement_retires_when_it_wakes() {
    let site = Site::start(1, 2);
    let [old_http, old_mesh, http, mesh] =
        [4, 6, 24, 25].map(|it| format!(":{}", site.ports.port(it)));
    site.edit_config("clash.toml", &[("node-0-1", "spare")]);
    site.fails("layout apply --config cluster/clash.toml", "has an address of `node-0-1`");
    for name in ["spare", "typo"] {
        let edits = [("node-0-1", name), (&old_http, &http), (&old_mesh, &mesh)];
        site.edit_config(&format!("{name}.toml"), &edits);
    }

    let mut survivor = None;
    site.verify_under_load(|| {
        drop(site.start_until("layout apply --config cluster/typo.toml", "typo: does not answer"));
        site.fails(
            "layout apply --config cluster/spare.toml",
            "another reconfiguration is under way",
        );
        assert!(site.succeeds(&format!("layout cancel {CONFIG}")).contains("Cancelled"));

        site.signal("node-0-1", "STOP");
        let _spare =
            site.start_until("node --config cluster/spare.toml --name spare", "standing by");
        site.succeeds("layout apply --config cluster/spare.toml");
        site.signal("node-0-1", "CONT");
        let log = site.root.path().join("cluster/node-0-1/output.log");
        let has_retired = |_| {
            thread::sleep(Duration::from_millis(50));
            fs::read_to_string(&log).unwrap().contains("removed from the layout")
        };
        assert!((0..1200).any(has_retired), "the old node never retired");

        // The new node can carry on alone, and the one that stayed recovers with the old file.
        site.signal("node-0-0", "KILL");
        site.succeeds(&format!("snapshot export {CONFIG} --out by-the-spare"));
        // A killed process holds its ports until its last thread has ended.
        let has_ended = |_| {
            thread::sleep(Duration::from_millis(50));
            ledgerline_local::port_is_free(site.node_port())
        };
        assert!((0..1200).any(has_ended), "the killed node never ended");
        survivor =
            Some(site.start_until(&format!("node {CONFIG} --name node-0-0"), "running from"));
    });
}

#[test]
fn a_new_node_deletes_what_it_loaded_for_a_cancelled_resize_even_if_it_was_down_then() {
    let site = Site::start(1, 2);
    let ports = [3, 22, 4, 23, 5, 24, 6, 25].map(|it| format!(":{}", site.ports.port(it)));
    let mut edits = Vec::from_iter(ports.chunks(2).map(|pair| (&*pair[0], &*pair[1])));
    edits.extend([("node-0-0", "absent"), ("node-0-1", "spare")]);
    site.edit_config("new.toml", &edits);
    let start_spare =
        || site.start_until("node --config cluster/new.toml --name spare", "standing by");
    let loaded = site.root.path().join("cluster/spare/store-0-4096");
    let comes_true = |condition: &dyn Fn() -> bool| {
        (0..2400).any(|_| {
            thread::sleep(Duration::from_millis(50));
            condition()
        })
    };

    for is_down in [false, true] {
        drop(site.start_until("layout apply --config cluster/new.toml", "does not answer"));
        let mut spare = Some(start_spare());
        assert!(comes_true(&|| loaded.join("tables").exists()), "the new node loaded nothing");
        spare.take_if(|_| is_down);
        assert!(site.succeeds(&format!("layout cancel {CONFIG}")).contains("Cancelled"));
        let _spare = spare.unwrap_or_else(start_spare);
        assert!(comes_true(&|| !loaded.exists()), "the tables stayed; it was down: {is_down}");
    }
}
