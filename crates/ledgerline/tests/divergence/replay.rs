//! A replay never changes what was answered, whatever has become of the application since.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use ledgerline::{Event, Keys, Rejection, Transaction};
use ledgerline_local::{Ports, Reaper, Service, TempDir, TestLedger, shut_down};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::builds::{build, is_build};
use crate::{MARKS, Mark};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);
pub(crate) const ADD: &str = "/v1/streams/adds/events";
pub(crate) const CHANGED: &str = "gives other results or rows";
/// The name of a build that gives other results.
pub(crate) const HOTFIX: &str = "hotfix";

/// No made-up key is this one.
pub(crate) const KEY: u32 = 4_711_000;

/// Adds 1 to a row. The file at `edit` stands for an edit of this code, and says what that changes.
#[derive(Deserialize)]
pub(crate) struct Add {
    edit: PathBuf,
}

impl Event for Add {
    type Output = Mark;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(MARKS, &KEY);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Mark, Rejection> {
        let edit = fs::read_to_string(&self.edit).unwrap_or_default();
        let value = transaction.get(MARKS, &KEY).map_or(0, |it| it.value) + 1;
        transaction.put(MARKS, &KEY, &Mark { value: value + u32::from(edit == "row") });
        Ok(Mark {
            value: value
                + u32::from(
                    edit == "result"
                        || is_build(HOTFIX)
                        || is_build(crate::rollouts::FLAWED_RELEASE),
                ),
        })
    }
}

pub(crate) fn value_in(result: &str) -> u64 {
    serde_json::from_str::<Value>(result).unwrap()["value"].as_u64().unwrap()
}

pub(crate) fn wait_until(what: &str, holds: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, holds);
}

pub(crate) fn checkpoint_only_on_request(config: &Path) {
    let mut table: toml::Table = fs::read_to_string(config).unwrap().parse().unwrap();
    let tuning = table.entry("tuning").or_insert_with(|| toml::Table::new().into());
    tuning.as_table_mut().unwrap().insert("checkpoint_interval_ms".into(), 3_600_000.into());
    fs::write(config, table.to_string()).unwrap();
}

pub(crate) fn allow_hotfix(binary: &Path, config: &Path) {
    let mut command = Command::new(binary);
    let output = command.args(["version", "hotfix", "--config"]).arg(config).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

pub(crate) struct Embedded {
    pub(crate) binary: PathBuf,
    pub(crate) server: Option<Child>,
    ports: Ports,
    reaper: Reaper,
    folder: TempDir,
}

impl Embedded {
    pub(crate) fn new() -> Embedded {
        Self::of(|_| std::env::current_exe().unwrap())
    }

    /// `binary` is given a folder, and returns the executable that makes the ledger.
    pub(crate) fn of(binary: impl FnOnce(&Path) -> PathBuf) -> Embedded {
        let (ports, reaper) = (Ports::reserve(1).unwrap(), Reaper::start().unwrap());
        let folder = TempDir::new().unwrap();
        let mut site =
            Embedded { binary: binary(folder.path()), server: None, ports, reaper, folder };
        site.restart().unwrap();
        checkpoint_only_on_request(&site.path("ledger/ledgerline.toml"));
        site.restart().unwrap();
        site
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub(crate) fn url(&self, path: &str) -> String {
        format!("http://127.0.0.1:{}{path}", self.ports.base())
    }

    pub(crate) fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            let _ = (server.kill(), server.wait());
        }
    }

    /// Kills it and starts it again. The error is the log of a process that ended in its replay.
    pub(crate) fn restart(&mut self) -> Result<(), String> {
        self.restart_with(&[])
    }

    pub(crate) fn restart_with(&mut self, flags: &[&str]) -> Result<(), String> {
        self.kill();
        let mut serve = Command::new(&self.binary);
        serve.args(["serve", "--memory-mib", "512", "--dir"]).arg(self.path("ledger"));
        serve.args(flags).arg("--listen").arg(format!("127.0.0.1:{}", self.ports.base()));
        self.reaper.adopt(serve.stderr(File::create(self.path("log")).unwrap()));
        let (url, mut has_ended) = (self.url("/v1/status"), false);
        // A node is ready already with a few epochs left to replay.
        let has_replayed = || {
            let status = reqwest::blocking::get(&url).and_then(|it| it.text()).unwrap_or_default();
            let engine = &serde_json::from_str::<Value>(&status).unwrap_or_default()["engine"];
            engine["caught_up"] == true && engine["done"] == engine["begun"]
        };
        let server = self.server.insert(serve.spawn().unwrap());
        wait_until("it has replayed or ends", || {
            has_ended = server.try_wait().unwrap().is_some();
            has_ended || has_replayed()
        });
        if has_ended { Err(fs::read_to_string(self.path("log")).unwrap()) } else { Ok(()) }
    }

    /// The log, once an approved version has begun to run, or has met the `refusal`.
    pub(crate) fn log_after_switch(&self, refusal: &str) -> String {
        let log = || fs::read_to_string(self.path("log")).unwrap();
        let is_decided = || log().contains(refusal) || log().matches("running from a").count() > 1;
        wait_until("the version runs or is refused", is_decided);
        log()
    }

    fn edit(&self, what: &str) {
        fs::write(self.path("edit"), what).unwrap();
    }

    pub(crate) fn add(&self) -> u64 {
        value_in(&self.post(ADD, json!({"edit": self.path("edit")}).to_string()))
    }

    pub(crate) fn post(&self, path: &str, body: String) -> String {
        let client = reqwest::blocking::Client::builder().timeout(PATIENCE).build().unwrap();
        let answer = client.post(self.url(path)).body(body).send().unwrap();
        answer.error_for_status().unwrap().text().unwrap()
    }

    pub(crate) fn checkpoint(&self) {
        self.post("/v1/checkpoints?wait_ms=300000", String::new());
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn an_embedded_ledger_refuses_a_replay_that_changes_a_result_or_a_row() {
    let mut site = Embedded::new();
    assert_eq!(site.add(), 1);
    for edit in ["result", "row"] {
        site.kill();
        site.edit(edit);
        let refusal = site.restart().unwrap_err();
        assert!(refusal.contains(CHANGED), "{refusal}");
    }
    site.edit("nothing");
    site.restart().unwrap();
    assert_eq!(site.add(), 2);

    let mut accept = Command::new(std::env::current_exe().unwrap());
    accept.args(["results", "accept-changes", "--config"]).arg(site.path("ledger/ledgerline.toml"));
    // It would waive the next start of a ledger that runs, however late that comes.
    let refusal = String::from_utf8(accept.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("stop every node first"), "{refusal}");
    site.kill();
    site.edit("row");
    assert!(accept.output().unwrap().status.success());
    site.restart().unwrap();
    assert_eq!(site.add(), 5);
}

pub fn a_clean_stop_leaves_a_changed_build_nothing_to_replay() {
    let mut site = Embedded::new();
    // A stop waits only seconds for its checkpoint, and a busy machine may need more. Then the
    // receipts must hold, and the next stop has another try.
    for value in 1..=10 {
        assert_eq!(site.add(), value);
        let server = site.server.as_mut().unwrap();
        Command::new("sh").args(["-c", &format!("kill {}", server.id())]).status().unwrap();
        assert!(server.wait().unwrap().success());
        site.edit("row");
        match site.restart() {
            Ok(()) => return assert_eq!(site.add(), value + 1),
            Err(refusal) => assert!(refusal.contains(CHANGED), "{refusal}"),
        }
        site.edit("nothing");
        site.restart().unwrap();
    }
    panic!("no clean stop took a checkpoint");
}

pub fn changed_logic_takes_an_idle_ledger_over_only_on_the_operators_word() {
    let mut site = Embedded::new();
    let [agreeing, hotfix] = ["agreeing-build", HOTFIX].map(|name| build(site.folder.path(), name));
    let config = site.path("ledger/ledgerline.toml");
    let deploy = |site: &mut Embedded, binary: &Path| {
        let mut server = site.server.take().unwrap();
        if server.try_wait().unwrap().is_none() {
            Command::new("sh").args(["-c", &format!("kill {}", server.id())]).status().unwrap();
        }
        server.wait().unwrap();
        site.binary = binary.into();
        site.restart()
    };
    assert_eq!(site.add(), 1);
    site.checkpoint();
    // A build that answers nothing leaves the evidence of the one before it.
    deploy(&mut site, &agreeing).unwrap();
    for (binary, value) in [(&hotfix, 3), (&agreeing, 3)] {
        let refusal = deploy(&mut site, binary).unwrap_err();
        assert!(refusal.contains("a kept event of `adds`"), "{refusal}");
        allow_hotfix(binary, &config);
        deploy(&mut site, binary).unwrap();
        assert_eq!(site.add(), value);
        site.checkpoint();
    }
}

pub fn a_cluster_halts_at_a_replay_that_changes_a_result_and_goes_on_with_the_old_build() {
    let (binary, no_tables) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
    let ledger = TestLedger::create(binary, 2, 2, no_tables.path());
    let path = |name| ledger.kafka.dir().join(name);
    checkpoint_only_on_request(&path("ledgerline.toml"));
    ledger.start();
    let add = || value_in(&ledger.nodes[0].post(ADD, &json!({"edit": path("edit")}).to_string()));
    assert_eq!(add(), 1);
    ledger.kill_nodes();
    shut_down(&ledger.nodes, Duration::ZERO);
    ledger.nodes.iter().for_each(|node| fs::remove_dir_all(node.dir()).unwrap());

    fs::write(path("edit"), "result").unwrap();
    let _ = ledger.try_launch();
    wait_until("the ledger is halted", || path("store/disputed").exists());
    let reason = fs::read_to_string(path("store/HALTED")).unwrap();
    assert!(reason.contains(CHANGED), "{reason}");

    shut_down(&ledger.nodes, Duration::ZERO);
    fs::remove_file(path("edit")).unwrap();
    fs::remove_file(path("store/HALTED")).unwrap();
    ledger.start();
    assert_eq!(add(), 2);
}
