//! An embedded ledger in a process of its own.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread::{self, JoinHandle};

use ledgerline_local::{Ports, Reaper, TempDir, sorted_rows};
use serde_json::Value;

use crate::{HEALTHY, PATIENCE, TIME_LIMIT, alert_in, checkpoint_only_on_request, eventually};

pub struct Site {
    pub binary: PathBuf,
    pub variables: Vec<(&'static str, &'static str)>,
    pub memory_mib: &'static str,
    server: Option<Child>,
    ports: Ports,
    reaper: Reaper,
    pub folder: TempDir,
}

impl Site {
    /// A running ledger whose row has the count 1.
    pub fn new() -> Site {
        let (ports, reaper) = (Ports::reserve(1).unwrap(), Reaper::start().unwrap());
        let (binary, folder) = (std::env::current_exe().unwrap(), TempDir::new().unwrap());
        let (variables, memory_mib) = (Vec::new(), "512");
        let mut site = Site { binary, variables, memory_mib, server: None, ports, reaper, folder };
        site.restart();
        site.wait_until_ready();
        checkpoint_only_on_request(&site.path("ledger/ledgerline.toml"));
        site.restart();
        assert_eq!(site.bump(), 1);
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn url(&self, path: &str) -> String {
        format!("http://127.0.0.1:{}{path}", self.ports.base())
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.path("log")).unwrap()
    }

    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            let _ = (server.kill(), server.wait());
        }
    }

    pub fn restart(&mut self) {
        self.kill();
        let mut serve = Command::new(&self.binary);
        serve.args(["serve", "--memory-mib", self.memory_mib, "--dir"]).arg(self.path("ledger"));
        serve.envs(self.variables.clone());
        serve.arg("--listen").arg(format!("127.0.0.1:{}", self.ports.base()));
        self.reaper.adopt(serve.stderr(File::create(self.path("log")).unwrap()));
        // A file that was just copied is busy while another test's new child still has it open.
        self.server = Some(eventually("it starts", || serve.spawn().ok()));
    }

    pub fn has_ended(&mut self) -> bool {
        self.server.as_mut().unwrap().try_wait().unwrap().is_some()
    }

    pub fn wait_until_ready(&self) {
        let ask = || reqwest::blocking::get(self.url("/readyz")).ok()?.error_for_status().ok();
        eventually("it is ready", ask);
    }

    /// The request's answer, if it gets one.
    pub fn post(&self, lines: &str) -> JoinHandle<Option<String>> {
        self.wait_until_ready();
        let client = reqwest::blocking::Client::builder().timeout(PATIENCE).build().unwrap();
        let request = client.post(self.url("/v1/streams/bumps/batch")).body(lines.to_owned());
        thread::spawn(|| request.send().ok()?.error_for_status().ok()?.text().ok())
    }

    /// Runs a healthy event, and returns the count after it.
    pub fn bump(&self) -> u64 {
        let result = self.post(HEALTHY).join().unwrap().expect("it is answered");
        serde_json::from_str::<Value>(&result).unwrap()["count"].as_u64().unwrap()
    }

    /// Like [`Site::bump`], for a ledger that may still turn requests away for a while.
    pub fn bump_once_events_run(&self) -> u64 {
        eventually("events run", || self.post(r#"{"key":2}"#).join().unwrap());
        self.bump()
    }

    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments).arg("--config").arg(self.path("ledger/ledgerline.toml"));
        self.reaper.adopt(command.current_dir(self.folder.path()).envs(self.variables.clone()));
        command
    }

    /// Everything that the command prints, as an error if it fails.
    pub fn run(&self, arguments: &[&str]) -> Result<String, String> {
        let output = self.command(arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub fn alert(&self) -> Option<(String, String)> {
        alert_in(&self.run(&["status", "--json"]).ok()?)
    }

    pub fn suspect(&self) -> String {
        eventually("an event is named", || self.alert()).0
    }

    pub fn reject(&self, event: &str) -> Result<String, String> {
        self.run(&[&["poison", "reject", event][..], &TIME_LIMIT].concat())
    }

    pub fn exported_rows(&self) -> Vec<String> {
        self.run(&["snapshot", "export", "--out", "export"]).unwrap();
        sorted_rows(&self.path("export"), "counts")
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill();
        if thread::panicking() {
            eprintln!("{}", self.log());
        }
    }
}
