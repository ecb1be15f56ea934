//! Ledgers that end with their test, and the clients that use them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ledgerline_config::Config;
use ledgerline_local::{Ports, Reaper, TempDir};
use serde_json::Value;

use crate::librdkafka;
use crate::programs::{Running, go_clients, java_clients};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");
pub const PATIENCE: Duration = Duration::from_secs(240);
pub const CONFIG: &str = "ledger/ledgerline.toml";

#[track_caller]
pub fn wait_until(what: &str, has_happened: impl FnMut() -> bool) {
    ledgerline_local::rig::wait_until(what, PATIENCE, has_happened);
}

pub fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

pub fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error}: {text}"))
}

#[derive(Clone, Copy, Debug)]
pub enum Client {
    Java,
    Librdkafka { is_idempotent: bool },
    Go(&'static str),
}

impl Client {
    /// Takes the arguments of Clients.java. `None` if it needs Go, and that is not installed.
    pub fn start(self, arguments: &[&str]) -> Option<Running> {
        Some(match self {
            Client::Java => java_clients(arguments),
            Client::Librdkafka { is_idempotent } => librdkafka::start(is_idempotent, arguments),
            Client::Go(name) => {
                Running::process(Command::new(go_clients()?).arg(name).args(arguments))
            }
        })
    }
}

/// The partition, offset and text of each record that a client has printed.
pub fn records(lines: Vec<String>) -> Vec<(u32, u64, String)> {
    let record = |line: &String| {
        let mut words = line.splitn(3, ' ');
        Some((words.next()?.parse().ok()?, words.next()?.parse().ok()?, words.next()?.into()))
    };
    let lines = lines.iter().filter(|line| *line != "assigned");
    lines.map(|line| record(line).unwrap_or_else(|| panic!("a client said: {line}"))).collect()
}

/// A folder for a ledger with the contract's starting tables. Its commands find no Java.
pub struct Site {
    reaper: Reaper,
    embedded: Option<Child>,
    pub root: TempDir,
    pub ports: Ports,
}

impl Site {
    pub fn new() -> Site {
        let (root, ports) = (TempDir::new().unwrap(), Ports::reserve(32).unwrap());
        std::os::unix::fs::symlink(vectors().join("genesis"), root.path().join("tables")).unwrap();
        Site { reaper: Reaper::start().unwrap(), embedded: None, root, ports }
    }

    /// With the tables that `bench` needs.
    pub fn generated() -> Site {
        let site = Site::new();
        fs::remove_file(site.path("tables")).unwrap();
        site.succeeds("generate --wallets 1000 --out tables");
        site
    }

    /// With a copy of one of the applications in SQL.
    pub fn with_example(self, file: &str) -> Site {
        fs::copy(vectors().join("../../sql").join(file), self.path(file)).unwrap();
        self
    }

    pub fn cluster(flags: &str) -> Site {
        Site::new().with_cluster(flags)
    }

    pub fn with_cluster(self, flags: &str) -> Site {
        self.succeeds(&format!(
            "local up --dir ledger --brokers 0 --from tables --tune memory_mib=1024 --port-base {} {flags}",
            self.ports.base()
        ));
        self
    }

    pub fn embedded() -> Site {
        let mut site = Site::new();
        site.serve(&format!("--kafka-listen 127.0.0.1:{}", site.ports.port(1)));
        site
    }

    /// Starts the embedded ledger, after killing it if it runs.
    pub fn serve(&mut self, flags: &str) {
        self.embedded.take().into_iter().for_each(|mut it| _ = (it.kill(), it.wait()));
        let listen = format!("--listen 127.0.0.1:{}", self.ports.port(0));
        let mut serve = self.command(&format!("serve --dir ledger --from tables {listen} {flags}"));
        self.embedded =
            Some(serve.args(["--memory-mib", "512"]).stderr(Stdio::null()).spawn().unwrap());
        let status = || self.run(&format!("status --config {CONFIG}"));
        wait_until("it is ready", || status().is_ok_and(|it| it.contains("Every node is ready")));
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        assert!(ledgerline_local::rig::signal(self.embedded.as_ref().unwrap().id(), signal));
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn config(&self) -> Config {
        Config::load(&self.path(CONFIG)).unwrap()
    }

    pub fn bootstrap(&self) -> String {
        Vec::from_iter(self.config().nodes.into_iter().filter_map(|node| node.kafka)).join(",")
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(words.split_whitespace()).env("PATH", "/nonexistent").env_remove("JAVA_HOME");
        self.reaper.adopt(command.current_dir(&self.root));
        command
    }

    pub fn run(&self, words: &str) -> Result<String, String> {
        let output = self.command(words).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub fn succeeds(&self, words: &str) -> String {
        self.run(words).unwrap_or_else(|error| panic!("`{words}` failed:\n{error}"))
    }

    /// Whether `kcat` succeeds with this input, and what it prints.
    pub fn kcat(&self, words: &str, input: &str) -> (bool, Vec<String>) {
        let mut kcat = Command::new("kcat");
        kcat.args(["-q", "-b", &self.bootstrap()]).args(words.split_whitespace());
        Running::process(kcat.current_dir(&self.root).stderr(Stdio::null())).with_input(input).end()
    }
}

impl Drop for Site {
    /// A cluster's processes leave the reaper's group.
    fn drop(&mut self) {
        for entry in std::fs::read_dir(&self.root).into_iter().flatten().flatten() {
            if entry.path().join("cluster.json").exists() {
                let _ = self.command("local down --dir").arg(entry.path()).output();
            }
        }
    }
}
