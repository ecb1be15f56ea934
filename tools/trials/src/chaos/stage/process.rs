//! The process of a node or a log server, with its links.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_local::Ports;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;

use super::commands::Launcher;
use super::network::Link;
use crate::verify::Promise;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a process may take to stop over a write that failed just before its disk had room again.
const STOP_DELAY: Duration = Duration::from_secs(10);

/// A process that runs under the name of a node or a log server. It is killed when this is dropped.
pub(in crate::chaos) struct Process {
    /// The shard of a node. A log server has none.
    pub shard: Option<u16>,
    name: String,
    /// Its folder. Its configuration and its log lie beside it, and so survive a wipe.
    pub dir: PathBuf,
    pub http_port: u16,
    pub mesh_port: u16,
    pub kafka_port: u16,
    /// The relays over which it reaches everything else, by the port that each leads to.
    pub links: BTreeMap<u16, Link>,
    /// Environment variables for its next start.
    pub environment: Vec<(&'static str, String)>,
    /// The executable for its next start, if not the launcher's.
    pub binary: Option<PathBuf>,
    child: Option<Child>,
    /// A node may stop when it meets damage on its disk, and leave the rest to its next start.
    pub may_stop: bool,
    disk_is_full: bool,
    /// The process whose disk was full, and when it had room again.
    had_full_disk: Option<(u32, Instant)>,
    _ports: Ports,
}

impl Process {
    pub fn new(name: &str, shard: Option<u16>, dir: PathBuf) -> Result<Process> {
        let ports = Ports::reserve(3)?;
        Ok(Process {
            shard,
            name: name.into(),
            dir,
            http_port: ports.port(0),
            mesh_port: ports.port(1),
            kafka_port: ports.port(2),
            links: BTreeMap::new(),
            environment: Vec::new(),
            binary: None,
            child: None,
            may_stop: false,
            disk_is_full: false,
            had_full_disk: None,
            _ports: ports,
        })
    }

    pub fn link_to(&self, other: &Process) -> &Link {
        &self.links[&other.mesh_port]
    }

    pub fn url(&self) -> String {
        format!("http://{}", super::loopback(self.http_port))
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn config_file(&self) -> PathBuf {
        self.dir.with_extension("toml")
    }

    fn old_dir(&self) -> PathBuf {
        self.dir.with_extension("old")
    }

    pub fn log_file(&self) -> PathBuf {
        self.dir.with_extension("log")
    }

    /// Starts it if it is down, and undoes a pause and a full disk.
    pub fn repair(&mut self, launcher: &Launcher) -> Result<()> {
        self.make_room()?;
        self.signal(Signal::CONT);
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(self.log_file())?;
            let mut command = launcher.command_of(self.binary.as_ref().unwrap_or(&launcher.binary));
            command.arg(if self.shard.is_some() { "node" } else { "log-server" });
            command.args(["--name", &self.name, "--config"]).arg(self.config_file());
            command.envs(self.environment.iter().cloned());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            self.child =
                Some(command.spawn().with_context(|| format!("cannot start {}", self.name))?);
        }
        Ok(())
    }

    /// Whether it has stopped by itself, for a reason. Without one, that is an error.
    pub fn has_stopped(&mut self) -> Result<bool> {
        let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() else {
            return Ok(false);
        };
        let pid = self.child.take().map(|child| child.id());
        let was_just_full = (self.had_full_disk)
            .is_some_and(|(victim, until)| pid == Some(victim) && until.elapsed() < STOP_DELAY);
        let has_reason = std::mem::take(&mut self.may_stop) || self.disk_is_full || was_just_full;
        // A node that knows why it stops exits with 1. Anything else is a crash.
        if has_reason && status.code() == Some(1) {
            return Ok(true);
        }
        let log = fs::read_to_string(self.log_file()).unwrap_or_default();
        let mut last_lines: Vec<_> = log.lines().rev().take(5).collect();
        last_lines.reverse();
        let (file, last_lines) = (self.log_file(), last_lines.join("\n"));
        let name = &self.name;
        Promise::Progress
            .broken(format!("{name} stopped ({status}). {} ends:\n{last_lines}", file.display()))
    }

    /// Whether it is down, as it has been asked to be. Only a clean exit counts.
    pub fn has_left(&mut self) -> Result<bool> {
        match self.child.as_mut().map(Child::try_wait).transpose()? {
            Some(None) => return Ok(false),
            Some(Some(status)) if !status.success() => _ = self.has_stopped()?,
            _ => self.child = None,
        }
        Ok(true)
    }

    /// Waits until it ends by itself, for this long at most.
    pub fn await_exit(&mut self, patience: Duration) -> Result<ExitStatus> {
        let started = Instant::now();
        loop {
            let child = self.child.as_mut().with_context(|| format!("{} is down", self.name))?;
            if let Some(status) = child.try_wait()? {
                self.child = None;
                return Ok(status);
            }
            ensure!(started.elapsed() < patience, "{} still runs after {patience:?}", self.name);
            std::thread::sleep(super::POLL_INTERVAL);
        }
    }

    pub fn signal(&self, signal: Signal) {
        // The child is not reaped while we hold it, so the id is still its own.
        self.child.as_ref().map(|child| kill_process(Pid::from_child(child), signal));
    }

    /// Returns once all its threads have stopped, or it has exited.
    pub fn freeze(&self) {
        self.signal(Signal::STOP);
        let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        self.child.as_ref().map(|child| waitid(WaitId::Pid(Pid::from_child(child)), until));
    }

    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.child.take().map(|mut child| child.wait());
    }

    /// Keeps a copy of its disk as a crash would leave it now.
    pub fn back_up(&self) -> Result<()> {
        self.freeze();
        let copied = super::disks::copy(&self.dir, &self.old_dir());
        self.signal(Signal::CONT);
        copied
    }

    /// Kills it, and gives it the disk of its last backup, or else an empty one.
    pub fn restore(&mut self) -> Result<()> {
        self.kill();
        super::disks::copy(&self.old_dir(), &self.dir)
    }

    pub fn wipe(&mut self) -> Result<()> {
        self.kill();
        self.may_stop = false;
        super::disks::remove(&self.dir)
    }

    pub fn fill_disk(&mut self) -> Result<()> {
        self.disk_is_full = true;
        self.limit_files("0")
    }

    fn make_room(&mut self) -> Result<()> {
        if std::mem::take(&mut self.disk_is_full) {
            self.limit_files("unlimited")?;
            self.had_full_disk = self.pid().map(|pid| (pid, Instant::now()));
        }
        Ok(())
    }

    pub fn disk_is_full(&self) -> bool {
        self.disk_is_full
    }

    fn limit_files(&self, bytes: &str) -> Result<()> {
        let Some(child) = &self.child else { return Ok(()) };
        let limit = [format!("--pid={}", child.id()), format!("--fsize={bytes}:")];
        let status = Command::new("prlimit").args(limit).status();
        let status = status.context("the full-disk fault needs `prlimit`, from util-linux")?;
        ensure!(status.success(), "`prlimit` failed ({status})");
        Ok(())
    }

    /// The whole HTTP response to a `GET`, or why there is none.
    pub fn get(&self, path: &str) -> String {
        let ask = || {
            let address = (Ipv4Addr::LOCALHOST, self.http_port).into();
            let mut socket = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
            socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
            socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            let mut response = String::new();
            socket.read_to_string(&mut response).map(|_| response)
        };
        ask().unwrap_or_else(|error| error.to_string())
    }

    /// What it says about itself, or null.
    pub fn status(&self) -> Value {
        let response = self.get("/v1/status");
        let body = response.split_once("\r\n\r\n").map_or("", |(_, body)| body);
        serde_json::from_str(body).unwrap_or_default()
    }

    pub fn is_alive(&self) -> bool {
        self.get("/healthz").starts_with("HTTP/1.0 200")
    }

    pub fn is_ready(&self) -> bool {
        self.get("/readyz").starts_with("HTTP/1.0 200")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process that exits with 1, as a node that knows why it stops, once its input ends.
    fn with_full_disk(dir: &tempfile::TempDir) -> Process {
        let mut process = Process::new("node-0", Some(0), dir.path().join("node-0")).unwrap();
        start(&mut process);
        process.fill_disk().unwrap();
        process
    }

    fn start(process: &mut Process) {
        let mut command = Command::new("sh");
        command.args(["-c", "read line; exit 1"]).stdin(Stdio::piped());
        process.child = Some(command.spawn().unwrap());
    }

    fn exit_is_excused(process: &mut Process) -> bool {
        process.child.as_mut().unwrap().wait().unwrap();
        process.has_stopped().is_ok()
    }

    #[test]
    fn a_full_disk_excuses_an_exit_only_while_it_lasts_and_just_after() {
        let dir = tempfile::tempdir().unwrap();
        assert!(exit_is_excused(&mut with_full_disk(&dir)));

        let mut process = with_full_disk(&dir);
        process.make_room().unwrap();
        std::thread::sleep(STOP_DELAY);
        assert!(!exit_is_excused(&mut process));
    }

    #[test]
    fn a_full_disk_excuses_no_exit_of_a_later_process() {
        let dir = tempfile::tempdir().unwrap();
        let mut process = with_full_disk(&dir);
        process.kill();
        process.make_room().unwrap();
        start(&mut process);
        assert!(!exit_is_excused(&mut process));
    }
}
