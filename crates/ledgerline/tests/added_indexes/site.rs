//! An embedded ledger or a local cluster, which ends with its test.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_config::Config;
use ledgerline_local::{Ports, Reaper, TempDir};
use reqwest::blocking::{Client, RequestBuilder};
use serde_json::Value;

use crate::application::FOLDER_VARIABLE;

pub const CONFIG: &str = "--config ledger/ledgerline.toml";

pub struct Site {
    pub is_cluster: bool,
    http: Client,
    embedded: Mutex<Option<Child>>,
    turn: AtomicUsize,
    reaper: Reaper,
    ports: Ports,
    folder: TempDir,
}

/// Only a failing test waits for long.
#[track_caller]
pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, Duration::from_secs(240), attempt)
}

pub fn signal(name: &str, pid: u64) {
    Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status().unwrap();
}

impl Site {
    pub fn new(is_cluster: bool) -> Site {
        Site {
            is_cluster,
            http: Client::builder().no_proxy().timeout(Duration::from_secs(20)).build().unwrap(),
            embedded: Mutex::default(),
            turn: AtomicUsize::new(0),
            reaper: Reaper::start().unwrap(),
            ports: Ports::reserve(32).unwrap(),
            folder: TempDir::new().unwrap(),
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env(FOLDER_VARIABLE, self.folder.path()).current_dir(&self.folder);
        self.reaper.adopt(command.args(words.split_whitespace()));
        command
    }

    /// Fails with what the command says on standard error.
    pub fn run(&self, words: &str) -> Result<(), String> {
        self.output_of(words).map(drop)
    }

    /// As [`run`](Self::run), and it returns the standard output.
    pub fn output_of(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let [text, errors] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        output.status.success().then_some(text).ok_or(errors)
    }

    pub fn start(&self) {
        let port = self.ports.base();
        if self.is_cluster {
            let shape = format!("--shards 2 --replicas 2 --brokers 0 --no-s3 --port-base {port}");
            return self
                .run(&format!("local up --dir ledger --from tables {shape} --tune memory_mib=512"))
                .unwrap();
        }
        self.serve("--from tables");
    }

    pub fn spawn(&self, words: &str) -> Child {
        self.command(words).env("LEDGERLINE_LOG", "error").spawn().unwrap()
    }

    pub fn serve(&self, origin: &str) {
        self.launch(origin);
        self.ask(|url| self.http.get(format!("{url}/readyz")));
    }

    /// Starts an embedded ledger, and does not wait for it.
    pub fn launch(&self, origin: &str) {
        let listen = format!("--listen 127.0.0.1:{}", self.ports.base());
        let server = self.spawn(&format!("serve --dir ledger {origin} --memory-mib 512 {listen}"));
        *self.embedded.lock().unwrap() = Some(server);
    }

    pub fn kill_nodes(&self) {
        if let Some(mut embedded) = self.embedded.lock().unwrap().take() {
            _ = (embedded.kill(), embedded.wait());
        }
        let Ok(listing) = fs::read(self.path("ledger/cluster.json")) else { return };
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let nodes =
            listing["processes"].as_array().unwrap().iter().filter(|it| it["role"] == "node");
        for pid in nodes.filter_map(|node| node["pid"].as_u64()) {
            signal("KILL", pid);
            let command_line = || fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            eventually("it has ended", || command_line().is_empty().then_some(()));
        }
    }

    /// Tries one node after another, until the answer is neither a failure of theirs nor a 429.
    fn ask(&self, request: impl Fn(&str) -> RequestBuilder) -> (u16, String) {
        eventually("a node answers", || {
            let nodes = Config::load(&self.path("ledger/ledgerline.toml")).ok()?.nodes;
            let url =
                format!("http://{}", nodes[self.turn.fetch_add(1, Relaxed) % nodes.len()].http);
            let response = request(&url).send().ok()?;
            let status = Some(response.status().as_u16()).filter(|&it| it < 500 && it != 429)?;
            Some((status, response.text().ok()?))
        })
    }

    pub fn get(&self, path: &str) -> (u16, Value) {
        let (status, body) = self.ask(|url| self.http.get(format!("{url}{path}")));
        (status, serde_json::from_str(&body).unwrap())
    }

    /// As [`get`](Self::get), but it asks one node, once.
    pub fn get_once(&self, path: &str) -> (u16, Value) {
        let nodes = Config::load(&self.path("ledger/ledgerline.toml")).unwrap().nodes;
        let response = self.http.get(format!("http://{}{path}", nodes[0].http)).send().unwrap();
        (response.status().as_u16(), serde_json::from_str(&response.text().unwrap()).unwrap())
    }

    /// Runs some events once, and returns their results.
    pub fn send(&self, events: impl IntoIterator<Item = Value>) -> Vec<Value> {
        let body = String::from_iter(events.into_iter().map(|event| format!("{event}\n")));
        let key = rand::random::<u64>();
        let (status, results) = self.ask(|url| {
            let request = self.http.post(format!("{url}/v1/streams/changes/batch"));
            request.header("Idempotency-Key", key).body(body.clone())
        });
        assert_eq!(status, 200, "{results}");
        results.lines().map(|result| serde_json::from_str(result).unwrap()).collect()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        // A cluster's processes leave the reaper's group.
        match self.is_cluster {
            true => drop(self.run("local down --dir ledger")),
            false => self.kill_nodes(),
        }
    }
}
