//! Runs `ledgerline` commands, and talks to the ones that serve.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use ledgerline_local::TempDir;
use reqwest::StatusCode;
use reqwest::blocking::Body;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn vectors() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors")
}

pub fn ledgerline() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    command.env_remove("LEDGERLINE_LOG");
    command
}

/// The same command, with a limit on open files that it cannot raise.
pub fn with_few_files(most: u32, command: &Command) -> Command {
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={most}")).arg(command.get_program()).args(command.get_args());
    limited.env_remove("LEDGERLINE_LOG");
    limited
}

/// Polls until `look` finds something.
pub fn eventually<T>(what: &str, look: impl FnMut() -> Option<T>) -> T {
    ledgerline_local::rig::wait_for(what, PATIENCE, look)
}

/// Runs a command that must succeed, and returns what it printed.
pub fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs a command that must end with an error, and returns that.
pub fn fails(command: &mut Command) -> String {
    let mut process =
        Process(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    assert_eq!(process.exit_status().code(), Some(1), "{command:?}");
    let log = std::io::read_to_string(process.0.stderr.take().unwrap()).unwrap();
    log.split_once("error: ").unwrap_or_else(|| panic!("no error in {log}")).1.into()
}

/// A place for a ledger, with its starting tables.
pub struct Site {
    scratch: TempDir,
    pub memory_mib: u32,
}

impl Site {
    /// With no starting tables yet.
    pub fn new() -> Site {
        let site = Site { scratch: TempDir::new().unwrap(), memory_mib: 512 };
        fs::create_dir(site.tables()).unwrap();
        site
    }

    /// With the starting tables of the conformance vectors.
    pub fn with_vectors() -> Site {
        let site = Site::new();
        for file in fs::read_dir(vectors().join("genesis")).unwrap().map(Result::unwrap) {
            fs::write(site.tables().join(file.file_name()), fs::read(file.path()).unwrap())
                .unwrap();
        }
        site
    }

    pub fn tables(&self) -> PathBuf {
        self.scratch.path().join("tables")
    }

    pub fn dir(&self) -> PathBuf {
        self.scratch.path().join("ledger")
    }

    pub fn config(&self) -> PathBuf {
        self.dir().join("ledgerline.toml")
    }

    /// The same command line makes the ledger and restarts it.
    pub fn serve_command(&self) -> Command {
        let mut command = ledgerline();
        command.args([
            "serve",
            "--listen",
            "127.0.0.1:0",
            "--memory-mib",
            &self.memory_mib.to_string(),
        ]);
        command.arg("--dir").arg(self.dir());
        if !fs::read_dir(self.tables()).is_ok_and(|mut files| files.next().is_none()) {
            command.arg("--from").arg(self.tables());
        }
        command
    }

    /// Starts the ledger, and waits until it is ready.
    pub fn serve(&self) -> Server {
        Site::serve_by(self.serve_command())
    }

    /// The same, with a command that ends up as [`Site::serve_command`].
    pub fn serve_by(mut command: Command) -> Server {
        let mut process = Process(command.stderr(Stdio::piped()).spawn().unwrap());
        let log = BufReader::new(process.0.stderr.take().unwrap());
        let (announce, announced) = mpsc::channel();
        std::thread::spawn(move || {
            for line in log.lines().map_while(Result::ok) {
                eprintln!("{line}");
                if let Some((_, address)) = line.split_once(" at http://") {
                    let _ = announce.send(address.to_owned());
                }
            }
        });
        let client = Client::new(announced.recv_timeout(PATIENCE).expect("the ledger starts"));
        eventually("the ledger is ready", || {
            assert_eq!(process.0.try_wait().unwrap(), None, "the ledger ended");
            client.try_get("/readyz").ok().filter(|(status, _)| status.is_success())
        });
        Server { process, client }
    }

    /// Exports a CSV snapshot into a new folder. Returns that, and the snapshot's epoch.
    pub fn export(&self) -> (TempDir, u64) {
        let out = TempDir::new().unwrap();
        let mut command = ledgerline();
        command.args(["snapshot", "export", "--config"]).arg(self.config());
        succeeds(command.arg("--out").arg(out.path()));
        let about = json(&fs::read_to_string(out.path().join("snapshot.json")).unwrap());
        (out, about["epoch"].as_u64().unwrap())
    }
}

/// Dropping it is `kill -9`.
pub struct Process(pub Child);

impl Process {
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.0)
    }

    pub fn terminate(&mut self) -> ExitStatus {
        kill_process(self.pid(), Signal::TERM).unwrap();
        self.exit_status()
    }

    fn exit_status(&mut self) -> ExitStatus {
        eventually("the process ends", || self.0.try_wait().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Server {
    pub process: Process,
    pub client: Client,
}

#[derive(Clone)]
pub struct Client {
    pub address: String,
    http: reqwest::blocking::Client,
}

pub type Answer = (StatusCode, String);

impl Client {
    pub fn new(address: String) -> Client {
        let http = reqwest::blocking::Client::builder().no_proxy().timeout(PATIENCE);
        Client { address, http: http.build().unwrap() }
    }

    pub fn try_get(&self, path: &str) -> reqwest::Result<Answer> {
        let response = self.http.get(format!("http://{}{path}", self.address)).send()?;
        Ok((response.status(), response.text()?))
    }

    pub fn try_post(&self, path: &str, body: impl Into<Body>) -> reqwest::Result<Answer> {
        let response =
            self.http.post(format!("http://{}{path}", self.address)).body(body).send()?;
        Ok((response.status(), response.text()?))
    }

    pub fn post_with(
        &self,
        path: &str,
        headers: &[(&str, &str)],
        body: &(impl AsRef<[u8]> + ?Sized),
    ) -> Answer {
        let request = self.http.post(format!("http://{}{path}", self.address));
        let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        let response = request.body(body.as_ref().to_vec()).send().unwrap();
        (response.status(), response.text().unwrap())
    }

    /// The body of an answer that must be 200.
    pub fn get(&self, path: &str) -> String {
        body_of_success(self.try_get(path).unwrap())
    }

    /// The body of an answer that must be 200.
    pub fn post(&self, path: &str, body: impl Into<Body>) -> String {
        body_of_success(self.try_post(path, body).unwrap())
    }

    pub fn balance(&self, wallet: u64) -> i64 {
        json(&self.get(&format!("/v1/tables/wallets/rows/{wallet}")))["balance"].as_i64().unwrap()
    }
}

fn body_of_success((status, body): Answer) -> String {
    assert_eq!(status, StatusCode::OK, "{body}");
    body
}

pub fn json(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|error| panic!("{error} in {text}"))
}

pub const TRANSFER: &str = "/v1/streams/transfers/events";
pub const TRANSFERS: &str = "/v1/streams/transfers/batch";

pub fn transfer(id: &str, from: u64, to: u64, amount: u64) -> String {
    format!(
        r#"{{"id":"{id}","time":0,"from":{from},"to":{to},"amount":{amount},"currency":"USD"}}"#
    )
}
