//! A small operating system in a library. It runs ordinary threaded programs deterministically.
//!
//! A program that links this crate gets its threads, locks, clocks, random numbers, sockets and
//! `fsync` from here instead of from the C library (`exports.rs`). Inside [`run`]:
//!
//! - Every thread is a coroutine, and one real thread runs them all. A thread runs until it waits,
//!   and the seed picks the next. Time jumps ahead whenever all are waiting (`kernel.rs`).
//! - Each simulated process has its own copy of the program's static variables (`statics.rs`), so
//!   it can be killed at any wait, and started again, without a trace in the others.
//! - TCP connections are queues in memory, with delays, cuts and resets (`network.rs`).
//! - Files are real, but a power cut takes what was not synced (`disk.rs`).
//!
//! So tokio, RocksDB and openraft run as they are. Code that makes system calls without the C
//! library is caught by a seccomp filter (`raw_calls.rs`).
//!
//! Processes share the heap. They may share plain data, but no lock or channel that one of them
//! would wait on. The crate is empty except on x86-64 Linux with glibc.

#![cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
#![allow(unsafe_code, reason = "this crate stands in for the C library")]

mod calls;
mod descriptors;
mod disk;
mod exports;
mod kernel;
mod network;
mod pthread;
mod raw_calls;
mod statics;
mod thread;

use std::time::Duration;

pub use self::calls::START_SINCE_1970;
pub use self::disk::{TMPFS_MARK, count_as_synced, files_under, lose_unsynced_writes};
use self::kernel::{Kernel, TERMINATION, kernel};
pub use self::network::Cut;

/// A machine's number. The caller of [`run`] is on machine 0.
pub type MachineId = usize;

/// A process that was started with [`spawn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(usize);

/// How long things take, and how often they go wrong. It may change at any time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The longest that a packet usually takes.
    pub network: Duration,
    /// The longest that an `fsync` usually takes.
    pub sync: Duration,
    /// The longest that a thread which is held up waits for a core.
    pub scheduling: Duration,
    /// Of a million wake-ups, how many are held up. As many threads that wake another are too.
    pub held_up_ppm: u32,
    /// Of a million packets, syncs and held-up threads, how many take up to 1.5 s.
    pub late_ppm: u32,
    /// Of a million packets, how many break their connection.
    pub reset_ppm: u32,
    /// How much a connection holds before its writer must wait.
    pub window_bytes: usize,
}

/// A machine's condition.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machine {
    /// Whether it has no power, so that packets for it get no answer.
    pub is_off: bool,
    /// Whether writes to its files fail for want of space.
    pub is_full: bool,
    /// Whether they then fail as under a limit on the size of files, and not as on a full disk.
    pub limits_files: bool,
    /// Files whose paths contain this have reached a limit on their size, while others still grow.
    pub limited_files: Option<&'static str>,
    /// No `fsync` returns before this time.
    pub syncs_stalled_until: Duration,
    /// Each `fsync` takes this much longer than usual.
    pub sync_delay: Duration,
    /// Of a million packets between it and other machines, how many are lost.
    pub loss_ppm: u32,
    /// How far its wall clock is ahead.
    pub wall_clock_lead: Duration,
    /// How far it has been set back from there.
    pub wall_clock_lag: Duration,
    /// How far its monotonic clock is. This must not fall.
    pub monotonic_clock_lead: Duration,
}

/// Runs `main` as process 0, which must end the run with [`exit`].
///
/// The real process must have no other thread, and must not have printed anything.
pub fn run(seed: u64, machines: usize, main: impl FnOnce() + 'static) -> ! {
    Kernel::boot(seed, machines);
    spawn(0, main);
    kernel::run_threads()
}

/// Has the real processes that this one starts lay out their memory the same way every time.
///
/// A few libraries act on addresses. `parking_lot`, for one, hashes them to decide when to unlock
/// fairly. Where the system refuses this, such a run may now and then take another course.
pub fn fix_childrens_addresses() {
    // SAFETY: it takes no pointer.
    unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as libc::c_ulong) };
}

/// Leaves the simulation from any process, does `last` on the real system, and ends the real process.
pub fn exit(last: impl FnOnce() -> std::io::Result<()>) -> ! {
    kernel().current = None;
    // SAFETY: it skips the exit handlers, which would destroy the statics of one process.
    unsafe { libc::_exit(last().is_err().into()) }
}

/// Starts a process, which ends when `main` returns.
pub fn spawn(machine: MachineId, main: impl FnOnce() + 'static) -> ProcessId {
    kernel().start_process(machine, Box::new(main))
}

/// Ends a process at once. Its peers notice, unless its machine [is off](Machine::is_off).
pub fn kill(process: ProcessId) {
    kernel().end_process(process);
}

/// Stops a process as `SIGSTOP` does, or lets it go on.
pub fn set_paused(process: ProcessId, is_paused: bool) {
    kernel().set_paused(process, is_paused);
}

/// Asks a process to end, as `SIGTERM` does.
pub fn terminate(process: ProcessId) {
    kernel().processes[process.0].is_asked_to_end = true;
    kernel().wake(process, TERMINATION, usize::MAX);
}

/// Blocks until this process is [asked to end](terminate).
pub fn wait_for_termination() {
    while !kernel().own_process().is_asked_to_end {
        kernel::park(TERMINATION, None);
    }
}

/// The time since the start. Unlike a program's own clocks, reading it changes nothing.
pub fn now() -> Duration {
    kernel().now
}

/// A hash of when each thread ran, and of every byte that was sent.
pub fn digest() -> u64 {
    kernel().digest
}

/// Sets the weather from now on.
pub fn set_weather(weather: Weather) {
    kernel().weather = weather;
}

/// Looks at a machine's condition, or changes it.
pub fn with_machine<T>(machine: MachineId, act: impl FnOnce(&mut Machine) -> T) -> T {
    let mut condition = kernel().machines[machine];
    let outcome = act(&mut condition);
    kernel().machines[machine] = condition;
    outcome
}

/// Says which machine a port of 127.0.0.1 leads to. Process 0 can listen for any machine.
pub fn route(port: u16, machine: MachineId) {
    kernel().network.routes.insert(port, machine);
}

/// Cuts the network, and returns the number by which to [`heal`] that.
pub fn cut(cut: Cut) -> usize {
    kernel().network.cuts.push(Some(cut));
    kernel().network.cuts.len() - 1
}

/// Ends a [`cut`].
pub fn heal(number: usize) {
    kernel().network.cuts[number] = None;
}

/// Breaks every connection that a machine has.
pub fn reset_connections(machine: MachineId) {
    kernel().reset_connections(machine);
}
