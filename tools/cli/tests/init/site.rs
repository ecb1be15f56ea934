//! A folder for clusters without Kafka, each of one log server and one shard.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use ledgerline_local::{Ports, Reaper, TempDir};

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// A node or a log server, which is killed when this is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Site {
    reaper: Reaper,
    root: TempDir,
    ports: Ports,
}

impl Site {
    /// It has the folder `tables`, in which wallet 1 holds a million and wallet 2 nothing.
    pub fn new() -> Site {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(6).unwrap());
        let site = Site { reaper: Reaper::start().unwrap(), root, ports };
        site.write("tables/wallets.csv", "id,currency,balance\n1,USD,1000000\n2,USD,0\n");
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    /// Writes `NAME.toml`, for a ledger with its checkpoints in these folders.
    pub fn describe(&self, name: &str, locations: &[&str]) {
        let [http, mesh, log, log_http] =
            [0, 1, 2, 3].map(|index| format!("127.0.0.1:{}", self.ports.port(index)));
        let locations = locations.join("'\n[[checkpoints.more]]\nurl = '");
        let text = format!(
            "[checkpoints]\nurl = '{locations}'\n[order_log]\nlanes = 2\n\
             [tuning]\nmemory_mib = 512\ncheckpoint_interval_ms = 3600000\n\
             [[log_servers]]\nname = 'log'\ndir = '{name}-log'\n\
             address = '{log}'\nhttp = '{log_http}'\n\
             [[nodes]]\nname = 'node'\nshard = 0\ndir = '{name}-node'\n\
             mesh = '{mesh}'\nhttp = '{http}'\n"
        );
        self.write(&format!("{name}.toml"), &text);
    }

    /// Adds the node `sibling` to `NAME.toml`, as a second replica.
    pub fn add_sibling(&self, name: &str) {
        let [http, mesh] = [4, 5].map(|index| format!("127.0.0.1:{}", self.ports.port(index)));
        let sibling = format!(
            "[[nodes]]\nname = 'sibling'\nshard = 0\ndir = '{name}-sibling'\n\
             mesh = '{mesh}'\nhttp = '{http}'\n[[nodes]]"
        );
        self.edit(&format!("{name}.toml"), "[[nodes]]", &sibling);
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
        self.reaper.adopt(command.current_dir(&self.root).args(words.split(' ')));
        command
    }

    pub fn run(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    #[track_caller]
    pub fn succeeds(&self, words: &str) -> String {
        self.run(words).unwrap_or_else(|error| panic!("`{words}` failed:\n{error}"))
    }

    #[track_caller]
    pub fn refuses(&self, words: &str, saying: &str) {
        crate::assert_says(self.run(words).expect_err(words), saying);
    }

    /// Starts a node, or the `log` server, of the ledger `NAME.toml`.
    pub fn start(&self, name: &str, process: &str) -> Running {
        let role = if process == "log" { "log-server" } else { "node" };
        let mut command = self.command(&format!("{role} --config {name}.toml --name {process}"));
        let running = Running(command.stderr(Stdio::null()).spawn().unwrap());
        let (address, began) = (("127.0.0.1", self.ports.port(2)), Instant::now());
        while process == "log" && std::net::TcpStream::connect(address).is_err() {
            assert!(began.elapsed() < PATIENCE, "the log server does not listen");
            std::thread::sleep(Duration::from_millis(20));
        }
        running
    }

    /// Sends one copy of a transfer of 1, whose key is its id. `None` if the node is not ready.
    pub fn try_transfer(&self, id: &str, time_ms: Option<u128>) -> Option<String> {
        let url = format!("http://127.0.0.1:{}/v1/streams/transfers/events", self.ports.port(0));
        let mut request = reqwest::blocking::Client::new().post(url).header("Idempotency-Key", id);
        if let Some(time_ms) = time_ms {
            request = request.header("Idempotency-Time", time_ms.to_string());
        }
        let event =
            format!(r#"{{"id":"{id}","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}}"#);
        let answer = request.body(event).send().ok()?.text().ok()?;
        (answer.contains(r#""epoch""#) || answer.contains(r#""expired":true"#)).then_some(answer)
    }

    /// Sends copies until one gets a result, or is told that it has expired.
    pub fn transfer(&self, id: &str, time_ms: Option<u128>) -> String {
        let began = Instant::now();
        loop {
            if let Some(answer) = self.try_transfer(id, time_ms) {
                return answer;
            }
            assert!(began.elapsed() < PATIENCE, "{id} gets no answer");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Replaces some text in a file.
    pub fn edit(&self, name: &str, old: &str, new: &str) {
        self.write(name, &fs::read_to_string(self.path(name)).unwrap().replace(old, new));
    }

    /// All that is in a folder. A folder within it counts as an empty file.
    pub fn contents(&self, folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
        fn add(folder: &Path, all: &mut BTreeMap<PathBuf, Vec<u8>>) {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                if path.is_dir() {
                    add(&path, all);
                }
                all.insert(path.clone(), fs::read(path).unwrap_or_default());
            }
        }
        let mut all = BTreeMap::new();
        add(&self.path(folder), &mut all);
        all
    }

    /// As [`Site::refuses`], for a command that must also leave `folder` as it is.
    #[track_caller]
    pub fn spares(&self, folder: &str, words: &str, saying: &str) {
        let before = self.contents(folder);
        self.refuses(words, saying);
        assert!(before == self.contents(folder), "`{words}` changed {folder}");
    }
}
