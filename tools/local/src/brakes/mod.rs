//! Slowing a broker on this machine without privileges: its network, its host or its disk.

mod relay;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use self::relay::Relays;
use crate::{Ports, Process, Server, find};

/// Before each sync, sleeps for a microsecond for each byte of the file that `SLOW_DISK` names.
const SLOW_DISK: &str = r#"
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int sync_late(long call, int file) {
    struct stat delay;
    if (!stat(getenv("SLOW_DISK"), &delay) && delay.st_size) usleep(delay.st_size);
    return syscall(call, file);
}
int fsync(int file) { return sync_late(SYS_fsync, file); }
int fdatasync(int file) { return sync_late(SYS_fdatasync, file); }
"#;

/// A way in which a broker is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slowness {
    /// Whatever it exchanges with clients and with other brokers takes this much longer, each way.
    /// Its calls to the controller are not delayed, and under TLS neither are its own fetches.
    Network(Duration),
    /// It is frozen for this long, and then runs for as long, over and over.
    Host(Duration),
    /// Each of its fsyncs takes this much longer. This works only on Linux.
    Disk(Duration),
}

/// Slows the brokers that it was fitted to, for no longer than it lives.
#[derive(Debug)]
pub struct Brakes {
    brokers: Vec<Server>,
    relays: Relays,
    busy_hosts: Mutex<Vec<(usize, BusyHost)>>,
    _ports: Ports,
}

impl Brakes {
    /// Changes brokers that have not started yet. Each keeps its address, which is now that of a
    /// relay in this process. It needs the C compiler `cc`, and a folder for a few files.
    pub fn fit(brokers: &mut [Server], dir: &Path) -> Result<Self> {
        let ports = Ports::reserve(brokers.len() as u16)?;
        let library = build_preload_library(&dir.join("slow-disk.c"), SLOW_DISK)?;
        for (index, broker) in (0..).zip(brokers.iter_mut()) {
            broker.port_behind_relay = Some(ports.port(index));
            broker.environment.push(("LD_PRELOAD", library.clone()));
            broker.environment.push(("SLOW_DISK", disk_delay_file(broker)));
        }
        let relays = Relays::start(brokers)?;
        Ok(Self { brokers: brokers.to_vec(), relays, busy_hosts: Mutex::default(), _ports: ports })
    }

    /// Slows a broker, in addition to any other way in which it is slow. A slow network or disk
    /// outlasts the broker's process, and a busy host ends with it.
    pub fn apply(&self, id: usize, slowness: Slowness) -> Result<()> {
        let broker = &self.brokers[id];
        match slowness {
            Slowness::Network(delay) => self.relays.set_delay(id, delay),
            Slowness::Host(pause) => {
                let host = find(broker).map(|process| (id, BusyHost::start(process, pause)));
                self.busy_hosts.lock().unwrap_or_else(PoisonError::into_inner).extend(host);
            }
            Slowness::Disk(delay) => {
                fs::File::create(disk_delay_file(broker))?.set_len(delay.as_micros() as u64)?;
            }
        }
        Ok(())
    }

    /// Lets a broker run at full speed.
    pub fn release(&self, id: usize) -> Result<()> {
        self.busy_hosts.lock().unwrap_or_else(PoisonError::into_inner).retain(|it| it.0 != id);
        self.apply(id, Slowness::Network(Duration::ZERO))?;
        self.apply(id, Slowness::Disk(Duration::ZERO))
    }
}

/// It lies beside the broker's folder, which may be wiped.
fn disk_delay_file(broker: &Server) -> PathBuf {
    broker.dir.with_extension("slow-disk")
}

/// Writes C code to the file `source`, and compiles it into a library for `LD_PRELOAD`.
pub fn build_preload_library(source: &Path, code: &str) -> Result<PathBuf> {
    let library = source.with_extension("so");
    fs::write(source, code)?;
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source).status();
    let built = built.context("this fault needs the C compiler `cc`")?;
    ensure!(built.success(), "`cc` could not compile {}", source.display());
    Ok(library)
}

/// Freezes and wakes a process in turn. Once this is dropped, the process is awake.
#[derive(Debug)]
struct BusyHost(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl BusyHost {
    fn start(process: Process, pause: Duration) -> Self {
        let (alive, dropped) = mpsc::channel();
        let thread = thread::spawn(move || {
            while dropped.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
                process.pause();
                thread::sleep(pause);
                process.resume();
            }
        });
        Self(Some((alive, thread)))
    }
}

impl Drop for BusyHost {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            let _ = thread.join();
        }
    }
}
