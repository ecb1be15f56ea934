//! A ledger and a PostgreSQL server that end with their test.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_config::Config;
use ledgerline_local::{Ports, Reaper, TempDir};
use reqwest::blocking::Client;
use serde_json::Value;

use crate::{ACCOUNTS, BALANCE, eventually};

pub const CONFIG: &str = "--config ledger/ledgerline.toml";
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65_534;

pub struct Site {
    /// `None` for an embedded ledger.
    pub brokers: Option<u16>,
    pub http: Client,
    embedded: Mutex<Option<Process>>,
    turn: AtomicUsize,
    reaper: Reaper,
    ports: Ports,
    folder: TempDir,
    database: tempfile::TempDir,
}

/// It is killed when dropped.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

impl Site {
    pub fn new(brokers: Option<u16>) -> Site {
        let site = Site {
            brokers,
            http: Client::builder().no_proxy().timeout(Duration::from_secs(20)).build().unwrap(),
            embedded: Mutex::default(),
            turn: AtomicUsize::new(0),
            reaper: Reaper::start().unwrap(),
            ports: Ports::reserve(64).unwrap(),
            folder: TempDir::new().unwrap(),
            database: tempfile::tempdir_in("/tmp").unwrap(),
        };
        let rows = String::from_iter((0..ACCOUNTS).map(|id| format!("{id},{BALANCE}\n")));
        fs::create_dir(site.path("tables")).unwrap();
        fs::write(site.path("tables/accounts.csv"), format!("id,balance\n{rows}")).unwrap();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn json(&self, file: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(file)).unwrap()).unwrap()
    }

    /// Starts whatever is not running. An embedded ledger is killed first.
    pub fn start(&self, flags: &str) {
        let port = self.ports.port(1);
        let Some(brokers) = self.brokers else {
            self.kill_nodes();
            let from = if flags.contains("--from-backup") { "" } else { "--from tables" };
            let serve =
                format!("serve --dir ledger {from} --memory-mib 512 --listen 127.0.0.1:{port}");
            *self.embedded.lock().unwrap() = Some(self.spawn(&format!("{serve} {flags}")));
            let ask = || self.http.get(self.url("/readyz")?).send().ok()?.error_for_status().ok();
            return drop(eventually("it is ready", ask));
        };
        let shape = format!("--brokers {brokers} --port-base {port} --tune memory_mib=512");
        self.run(&format!("local up --dir ledger --from tables {shape} {flags}")).unwrap();
    }

    pub fn kill_nodes(&self) {
        if self.brokers.is_none() {
            return drop(self.embedded.lock().unwrap().take());
        }
        self.kill("node");
    }

    pub fn kill(&self, role: &str) {
        let pids = self.pids(role);
        signal("KILL", &pids);
        let has_ended =
            |pid| fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty();
        eventually("they have ended", || pids.iter().all(has_ended).then_some(()));
    }

    pub fn pids(&self, role: &str) -> Vec<String> {
        let listing = self.json("ledger/cluster.json");
        let all = listing["processes"].as_array().unwrap().iter();
        all.filter(|process| process["role"] == role)
            .map(|process| process["pid"].to_string())
            .collect()
    }

    /// Each call takes the next node.
    pub fn url(&self, path: &str) -> Option<String> {
        let nodes = Config::load(&self.path("ledger/ledgerline.toml")).ok()?.nodes;
        Some(format!("http://{}{path}", nodes[self.turn.fetch_add(1, Relaxed) % nodes.len()].http))
    }

    /// The first answer that is not 503.
    pub fn get(&self, path: &str) -> (u16, Value) {
        eventually(path, || {
            let response =
                self.http.get(self.url(path)?).send().ok().filter(|it| it.status() != 503)?;
            Some((response.status().as_u16(), response.json().unwrap()))
        })
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(std::env::current_exe().unwrap());
        self.reaper.adopt(command.args(words.split_whitespace()).current_dir(&self.folder));
        command
    }

    pub fn run(&self, words: &str) -> Result<String, String> {
        output_of(&mut self.command(words))
    }

    pub fn spawn(&self, words: &str) -> Process {
        self.spawn_with(&[], words)
    }

    pub fn spawn_with(&self, environment: &[(&str, &str)], words: &str) -> Process {
        Process(
            self.command(words)
                .envs(environment.iter().copied())
                .stderr(self.log())
                .spawn()
                .unwrap(),
        )
    }

    fn log(&self) -> File {
        File::options().create(true).append(true).open(self.path("commands.log")).unwrap()
    }

    fn postgres(&self, program: &str) -> Command {
        // Debian keeps the server's programs off the PATH.
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let found =
            versions.map(|it| it.path().join("bin").join(program)).filter(|it| it.exists()).max();
        let mut command = Command::new(found.unwrap_or(program.into()));
        if self.database.path().metadata().unwrap().uid() == 0 {
            command.uid(NOBODY).gid(NOBODY);
        }
        command.current_dir(&self.database).env("PGDATA", "data").env("LC_ALL", "C");
        self.reaper.adopt(command.env("PGCLIENTENCODING", "UTF8"));
        command
    }

    pub fn start_postgres(&self) {
        fs::set_permissions(&self.database, Permissions::from_mode(0o777)).unwrap();
        output_of(self.postgres("initdb").args(["-U", "test", "-A", "trust", "-E", "UTF8", "-N"]))
            .unwrap();
        self.control_postgres("start");
    }

    /// `restart` and `stop` end it as a crash would.
    pub fn control_postgres(&self, verb: &str) {
        let options = format!("-h 127.0.0.1 -p {} -k '' -F", self.ports.port(0));
        let mut control = self.postgres("pg_ctl");
        output_of(control.args([
            verb,
            "-m",
            "immediate",
            "-t",
            "240",
            "-l",
            "log",
            "-o",
            &options,
        ]))
        .unwrap();
    }

    pub fn restart_postgres_as_standby(&self) {
        fs::write(self.database.path().join("data/standby.signal"), "").unwrap();
        self.control_postgres("restart");
    }

    /// The command that runs the sink.
    pub fn sink(&self) -> String {
        format!("sink postgres {CONFIG} --url {}", self.database_url())
    }

    fn database_url(&self) -> String {
        format!("postgresql://test@127.0.0.1:{}/postgres", self.ports.port(0))
    }

    pub fn sql(&self, query: &str) -> Result<String, String> {
        let rows = output_of(self.postgres("psql").args(["-XAtc", query, &self.database_url()]))?;
        Ok(rows.trim_end().into())
    }
}

pub fn signal(name: &str, pids: &[String]) {
    pids.iter().for_each(|pid| assert!(ledgerline_local::send_signal(name, pid.parse().unwrap())));
}

/// What a command prints, or its errors if it fails.
pub fn output_of(command: &mut Command) -> Result<String, String> {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("{command:?}: {error}; run scripts/setup.sh"));
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path("commands.log")).unwrap_or_default());
        }
        // A cluster's processes leave the reaper's group.
        if self.brokers.is_some() {
            let _ = self.command("local down --dir ledger").output();
        }
    }
}
