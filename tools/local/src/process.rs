//! Finding and signalling our own processes.
//!
//! A recorded process id proves nothing: the process may be a zombie, or the id may belong to a
//! stranger by now. So a process is ours only while its command line ends with our *signature*,
//! which holds the absolute path of its configuration. That also survives a wiped folder.

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Signal, kill_process};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System, UpdateKind};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A killed process ends at once, unless it is stuck in the kernel on a slow disk.
const KILL_PATIENCE: Duration = Duration::from_secs(30);

/// A process that had our signature when it was found.
#[derive(Clone, Debug)]
pub struct Process {
    pid: u32,
    signature: Vec<OsString>,
}

impl Process {
    /// The live process whose arguments end with `signature`, if there is one.
    pub fn find(signature: &[OsString]) -> Option<Self> {
        let pid = matching(ProcessesToUpdate::All, signature)?;
        Some(Self { pid, signature: signature.to_vec() })
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Whether it is still alive. A paused process is.
    pub fn is_alive(&self) -> bool {
        matching(ProcessesToUpdate::Some(&[Pid::from_u32(self.pid)]), &self.signature).is_some()
    }

    /// Freezes it. Its threads go on until one of them gets a core and takes the signal.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Freezes it, and returns only once it can answer nothing more.
    pub fn pause_and_wait(&self) {
        self.pause();
        let deadline = Instant::now() + KILL_PATIENCE;
        while !has_stopped(self.pid) && Instant::now() < deadline {
            sleep(Duration::from_millis(1));
        }
    }

    /// Lets it go on, if it was paused.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Ends it as a crash would, and waits until it is gone.
    pub fn kill(&self) {
        self.signal(Signal::KILL);
        self.wait_for_exit(KILL_PATIENCE);
        // Its command line goes with its first thread, and its ports and locks only with its last.
        let deadline = Instant::now() + KILL_PATIENCE;
        while self.has_threads_left() && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
        }
    }

    /// Asks it to stop, and kills it if it has not after `patience`.
    pub fn stop(&self, patience: Duration) {
        self.signal(Signal::TERM);
        self.resume();
        self.wait_for_exit(patience);
        self.kill();
    }

    /// Whether it is still ending. Only Linux says.
    fn has_threads_left(&self) -> bool {
        let command_line = fs::read(format!("/proc/{}/cmdline", self.pid));
        let is_ending = command_line.is_ok_and(|line| line.is_empty());
        is_ending && thread_states(self.pid).any(|stat| !stat.contains(") Z "))
    }

    fn wait_for_exit(&self, patience: Duration) {
        let deadline = Instant::now() + patience;
        while self.is_alive() && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
        }
    }

    fn signal(&self, signal: Signal) {
        let pid = i32::try_from(self.pid).ok().and_then(rustix::process::Pid::from_raw);
        if let Some(pid) = pid.filter(|_| self.is_alive()) {
            // It can fail only if the process has just ended, which leaves nothing to do.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Whether a process that was sent `SIGSTOP` can answer nothing more, or has ended. Only Linux says.
///
/// Its threads go on until one of them gets a core and takes the signal.
pub(crate) fn has_stopped(pid: u32) -> bool {
    let is_in = |state| thread_states(pid).any(|stat| stat.contains(state));
    is_in(") T ") || is_in(") t ") || thread_states(pid).all(|stat| stat.contains(") Z "))
}

/// The `stat` file of each thread.
pub(crate) fn thread_states(pid: u32) -> impl Iterator<Item = String> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    threads.flatten().filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
}

/// The lowest id among `candidates` with this signature. A zombie has no command line.
fn matching(candidates: ProcessesToUpdate<'_>, signature: &[OsString]) -> Option<u32> {
    let mut system = System::new().ok()?;
    let details = ProcessRefreshKind::nothing().without_tasks().with_cmd(UpdateKind::Always);
    system.refresh_processes_specifics(candidates, true, details);
    let ours = system.processes().values().filter(|process| process.cmd().ends_with(signature));
    ours.map(|process| process.pid().as_u32()).min()
}

/// Kills the processes that it adopted when it is dropped, or when this process ends in any way.
///
/// It is a shell that leads a process group and waits for a pipe from this process to close.
#[derive(Debug)]
pub struct Reaper {
    shell: Child,
}

impl Reaper {
    /// Starts a reaper with no processes.
    pub fn start() -> Result<Self> {
        // The kernel hangs up on an orphaned group that has a paused member.
        let shell = Command::new("sh")
            .args(["-c", "trap '' HUP; read -r line; kill -s KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("can't start `sh`")?;
        Ok(Self { shell })
    }

    /// Ties whatever `command` starts to this reaper.
    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.shell.id() as i32);
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes the shell's standard input first.
        let _ = self.shell.wait();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_process_has_stopped_once_its_pause_has_been_waited_for() {
        let reaper = Reaper::start().unwrap();
        let seconds = format!("600.{}", std::process::id());
        let mut command = Command::new("sleep");
        reaper.adopt(command.arg(&seconds));
        let mut child = command.spawn().unwrap();
        let process = Process { pid: child.id(), signature: vec![seconds.into()] };
        while !process.is_alive() {
            sleep(POLL_INTERVAL);
        }
        for _ in 0..200 {
            process.pause_and_wait();
            let stat = fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap();
            assert!(stat.contains(") T "), "{stat}");
            process.resume();
        }
        process.kill();
        child.wait().unwrap();
    }
}
