//! The process of a node or a log server, and a node's links.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_local::Reaper;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::network::Link;
use crate::verify::Promise;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A process that runs under the name of a node or a log server. It is killed when this is dropped.
pub(super) struct Process {
    /// The command that runs it.
    role: &'static str,
    name: String,
    /// Its folder. Its configuration and its log lie beside it, and so survive a wipe.
    pub dir: PathBuf,
    pub http_port: u16,
    pub mesh_port: u16,
    child: Option<Child>,
    /// A node may stop when its disk fails, and leave the rest to its next start.
    pub may_stop: bool,
    disk_is_full: bool,
}

/// A node, with the links over which it reaches everything else.
pub(super) struct Node {
    pub shard: u16,
    pub process: Process,
    /// By node. The link to itself is never used.
    pub to_peers: Vec<Link>,
    pub to_brokers: Vec<Link>,
    pub to_log_servers: Vec<Link>,
    pub to_store: Link,
}

impl Node {
    pub fn links(&self) -> impl Iterator<Item = &Link> {
        self.to_peers
            .iter()
            .chain(&self.to_brokers)
            .chain(&self.to_log_servers)
            .chain([&self.to_store])
    }
}

impl Process {
    pub fn new(
        role: &'static str,
        name: &str,
        dir: PathBuf,
        http_port: u16,
        mesh_port: u16,
    ) -> Process {
        let name = name.into();
        Process {
            role,
            name,
            dir,
            http_port,
            mesh_port,
            child: None,
            may_stop: false,
            disk_is_full: false,
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn config_file(&self) -> PathBuf {
        self.dir.with_extension("toml")
    }

    pub fn old_dir(&self) -> PathBuf {
        self.dir.with_extension("old")
    }

    fn log_file(&self) -> PathBuf {
        self.dir.with_extension("log")
    }

    /// Starts it if it is down, and undoes a pause and a full disk.
    pub fn repair(&mut self, binary: &Path, reaper: &Reaper) -> Result<()> {
        if std::mem::take(&mut self.disk_is_full) {
            self.limit_files("unlimited")?;
        }
        self.signal(Signal::CONT);
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(self.log_file())?;
            let mut command = Command::new(binary);
            command.args([self.role, "--name", &self.name, "--config"]).arg(self.config_file());
            command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
            reaper.adopt(&mut command);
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
        self.child = None;
        // A node that knows why it stops exits with 1. Anything else is a crash.
        if std::mem::take(&mut self.may_stop) && status.code() == Some(1) {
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

    pub fn wipe(&mut self) -> Result<()> {
        self.kill();
        self.may_stop = false;
        super::disks::remove(&self.dir)
    }

    pub fn fill_disk(&mut self) -> Result<()> {
        (self.may_stop, self.disk_is_full) = (true, true);
        self.limit_files("0")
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

    pub fn is_ready(&self) -> bool {
        self.get("/readyz").starts_with("HTTP/1.0 200")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
