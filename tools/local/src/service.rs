//! Bringing services up and down, whatever state they are found in.
//!
//! No supervisor stays behind. [`bring_up`] looks at what runs, starts what doesn't, and returns
//! when everything serves, so calling it again is the whole of repair.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};

use crate::child::Child;
use crate::ports::port_is_free;
use crate::process::{Process, Reaper};

const LOG_FILE: &str = "output.log";
const LOG_TAIL_BYTES: u64 = 3000;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A killed process loses its command line a little before its sockets.
const PORT_PATIENCE: Duration = Duration::from_secs(10);

/// A program that runs in the background, with a folder of its own.
pub trait Service: Sync {
    /// What people call it, such as `broker-0`.
    fn name(&self) -> String;
    /// The folder for its data and its log.
    fn dir(&self) -> &Path;
    /// The ports that it listens on.
    fn ports(&self) -> Vec<u16>;
    /// Its last arguments, which no other process has.
    fn signature(&self) -> Vec<OsString>;
    /// Readies its folder, and returns its command without the signature.
    fn prepare(&self) -> Result<Command>;
    /// Whether it answers requests now.
    fn is_serving(&self) -> bool;
    /// Why it will not serve until somebody acts, if it says so.
    fn obstacle(&self) -> Option<String> {
        None
    }
}

/// How long started processes live.
#[derive(Clone, Copy, Debug)]
pub enum Lifetime<'a> {
    /// Until somebody stops them.
    Detached,
    /// No longer than this reaper.
    TiedTo(&'a Reaper),
}

/// The service's process, if it is alive.
pub fn find(service: &impl Service) -> Option<Process> {
    Process::find(&service.signature())
}

/// Starts the services that are down, resumes those that are paused, and waits until all serve.
///
/// After an error, the services that did start keep running.
pub fn bring_up(
    services: &[impl Service],
    lifetime: Lifetime<'_>,
    patience: Duration,
) -> Result<()> {
    let deadline = Instant::now() + patience;
    let abandoned = AtomicBool::new(false);
    let attend = |service| {
        attend(service, lifetime, deadline, &abandoned)
            .inspect_err(|_| abandoned.store(true, Ordering::Relaxed))
    };
    thread::scope(|scope| {
        let threads: Vec<_> =
            services.iter().map(|service| scope.spawn(move || attend(service))).collect();
        threads.into_iter().try_for_each(|thread| {
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    })
}

/// Stops the services together, and kills those that take longer than `patience`.
pub fn shut_down(services: &[impl Service], patience: Duration) {
    thread::scope(|scope| {
        for service in services {
            scope.spawn(move || {
                let Some(process) = find(service) else { return };
                process.stop(patience);
                let _taken_by_another_program = busy_port(service);
            });
        }
    });
}

fn attend(
    service: &impl Service,
    lifetime: Lifetime<'_>,
    deadline: Instant,
    abandoned: &AtomicBool,
) -> Result<()> {
    let found = find(service);
    match &found {
        Some(process) if service.dir().join(LOG_FILE).exists() => process.resume(),
        // Its folder was wiped under it, so it is writing to files that no longer exist.
        Some(process) => process.kill(),
        None => {}
    }
    let mut started: Option<JoinHandle<String>> = None;
    while !abandoned.load(Ordering::Relaxed) {
        if let Some(exit) = started.take_if(|exit| exit.is_finished()) {
            let status = exit.join().map_err(|_| anyhow!("lost track of {}", service.name()))?;
            bail!("{} stopped as it started ({status}). {}", service.name(), log_tail(service));
        }
        // A process that was found may have been killed just before, so look every time.
        if started.is_none() && !found.as_ref().is_some_and(Process::is_alive) {
            let exit = start(service, lifetime);
            started = Some(exit.with_context(|| format!("can't start {}", service.name()))?);
        }
        if service.is_serving() {
            break;
        }
        if let Some(obstacle) = service.obstacle() {
            bail!("{} is running, but {obstacle}", service.name());
        }
        ensure!(
            Instant::now() < deadline,
            "{} is running but does not serve yet. {}",
            service.name(),
            log_tail(service)
        );
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Waits for the service's ports to be free, and returns one that stays taken.
fn busy_port(service: &impl Service) -> Option<u16> {
    let deadline = Instant::now() + PORT_PATIENCE;
    loop {
        let port = service.ports().into_iter().find(|&port| !port_is_free(port))?;
        if Instant::now() >= deadline {
            return Some(port);
        }
        sleep(POLL_INTERVAL);
    }
}

/// Returns a thread that reaps the process and says how it ended.
fn start(service: &impl Service, lifetime: Lifetime<'_>) -> Result<JoinHandle<String>> {
    if let Some(port) = busy_port(service) {
        bail!("another program listens on port {port}; stop it");
    }
    let dir = service.dir();
    fs::create_dir_all(dir).with_context(|| format!("can't create {}", dir.display()))?;
    let mut command = service.prepare()?;
    // The child shares none of our pipes, or whoever captures our output would wait for it.
    let log = File::options().create(true).append(true).open(dir.join(LOG_FILE))?;
    command.args(service.signature()).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    match lifetime {
        Lifetime::Detached => _ = command.process_group(0),
        Lifetime::TiedTo(reaper) => reaper.adopt(&mut command),
    }
    let child = Child::spawn(&mut command)
        .with_context(|| format!("can't run {}", command.get_program().display()))?;
    Ok(thread::spawn(move || match child.wait() {
        Ok(ended) => ended.status.to_string(),
        Err(error) => error.to_string(),
    }))
}

/// Where the service's log is, and its last lines, for an error message.
pub fn log_tail(service: &impl Service) -> String {
    let path = service.dir().join(LOG_FILE);
    let read = || -> std::io::Result<Vec<u8>> {
        let mut file = File::open(&path)?;
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
        let mut tail = Vec::new();
        file.read_to_end(&mut tail)?;
        Ok(tail)
    };
    match read() {
        Ok(tail) => format!("{} ends:\n{}", path.display(), String::from_utf8_lossy(&tail).trim()),
        Err(error) => format!("Can't read {}: {error}", path.display()),
    }
}
