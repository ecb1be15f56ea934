//! What every test of real processes needs: to wait for a condition, and to signal a process.
//!
//! A signal takes effect some time after it is sent, and much later on a busy machine. So [`signal`]
//! returns only once a paused process has stopped, and a killed one has let go of its ports and locks.

use std::thread::sleep;
use std::time::{Duration, Instant};

pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};

use crate::process::{has_stopped, thread_states};

/// A signal takes effect at once, unless the process is stuck in the kernel on a slow disk.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(120);
const SHORTEST_POLL: Duration = Duration::from_millis(1);
const LONGEST_POLL: Duration = Duration::from_millis(50);

/// Looks until it finds something, ever less often. It panics once the `patience` is over.
#[track_caller]
pub fn wait_for<T>(what: &str, patience: Duration, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < patience, "gave up waiting until {what}");
        sleep((began.elapsed() / 20).clamp(SHORTEST_POLL, LONGEST_POLL));
    }
}

/// As [`wait_for`], until something holds.
#[track_caller]
pub fn wait_until(what: &str, patience: Duration, mut holds: impl FnMut() -> bool) {
    wait_for(what, patience, || holds().then_some(()));
}

/// Sends a signal, and waits for a pause or a kill to take effect. Says whether there was such a process.
#[track_caller]
pub fn signal(pid: u32, signal: Signal) -> bool {
    let target = i32::try_from(pid).ok().and_then(Pid::from_raw).expect("a process id");
    let is_sent = kill_process(target, signal).is_ok();
    if signal == Signal::STOP {
        wait_until("a paused process has stopped", SIGNAL_PATIENCE, || has_stopped(pid));
    } else if signal == Signal::KILL {
        let is_gone = || thread_states(pid).all(|stat| stat.contains(") Z "));
        wait_until("a killed process is gone", SIGNAL_PATIENCE, is_gone);
    }
    is_sent
}

/// As [`signal`], by the name that `kill` takes.
#[track_caller]
pub fn send_signal(name: &str, pid: u32) -> bool {
    let named = match name.trim_start_matches('-') {
        "CONT" => Signal::CONT,
        "HUP" => Signal::HUP,
        "INT" => Signal::INT,
        "KILL" => Signal::KILL,
        "STOP" => Signal::STOP,
        "TERM" => Signal::TERM,
        other => panic!("no test sends {other}"),
    };
    signal(pid, named)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::TcpListener;
    use std::os::fd::OwnedFd;
    use std::process::Command;

    use super::*;
    use crate::Ports;

    #[test]
    fn a_killed_process_has_let_go_of_its_port() {
        let ports = Ports::reserve(1).unwrap();
        let address = ("127.0.0.1", ports.base());
        let socket = OwnedFd::from(TcpListener::bind(address).unwrap());
        let mut child = Command::new("sleep").arg("600").stdin(socket).spawn().unwrap();
        assert!(TcpListener::bind(address).is_err());
        assert!(signal(child.id(), Signal::KILL));
        assert!(thread_states(child.id()).all(|stat| stat.contains(") Z ")));
        TcpListener::bind(address).unwrap();
        child.wait().unwrap();
    }
}
