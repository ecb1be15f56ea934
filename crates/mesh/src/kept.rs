//! The payloads that a node has sent since the last complete checkpoint, for peers that ask again.
//!
//! The engine's thread only looks up and inserts. A thread of its own, the keeper, moves the oldest
//! payloads to disk, reads them back and frees what is retired. A payload leaves memory only once
//! it is written, so a full disk costs memory, up to the engine's own bound, and loses nothing.
//!
//! One epoch can send gigabytes, faster than any disk takes them. So the engine's thread
//! [waits](Kept::has_room_within) while the keeper is far behind. The keeper waits for nobody.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ledgerline_protocol::{Epoch, Message, Name, NodeId, Payload, Step};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::spill::{Spill, Spilled};
use super::{MeshReport, Shared};

/// About how much one write takes, so that reads get their turn in between.
const SPILL_BYTES: u64 = 4 << 20;
const SPILL_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// The engine waits once the payloads in memory are this many times their share.
const MOST_SHARES: u64 = 2;
/// Requests for spilled payloads beyond this many are dropped; their peers ask again.
const WANTED_NAMES: usize = 1 << 16;

/// The engine thread's end. Dropping it ends the keeper.
pub(super) struct Kept(Arc<Keep>);

struct Keep {
    mesh: Arc<Shared>,
    state: Mutex<State>,
    has_work: Condvar,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    memory: BTreeMap<Name, Payload>,
    memory_bytes: u64,
    disk: BTreeMap<Name, Spilled>,
    disk_bytes: u64,
    /// Spilled payloads to be sent. The oldest goes first, as that is what a peer waits for.
    wanted: BTreeSet<(Name, NodeId)>,
    /// When to retire which epochs, earliest first.
    retirements: VecDeque<(Instant, Epoch)>,
    /// When the last write failed, unless one has succeeded since.
    failed_at: Option<Instant>,
    stopped: bool,
}

impl Kept {
    pub fn start(mesh: Arc<Shared>, dir: &Path) -> anyhow::Result<Kept> {
        let (state, has_work, has_room) = Default::default();
        let keep = Arc::new(Keep { mesh, state, has_work, has_room });
        let keeper = Keeper { keep: keep.clone(), spill: Spill::new(dir.into()) };
        std::thread::Builder::new()
            .name("keeper".into())
            .spawn(move || keeper.run())
            .context("cannot start a thread for kept payloads")?;
        Ok(Kept(keep))
    }

    pub fn keep(&self, payload: Payload) {
        let mut state = self.0.state.lock();
        if state.memory.contains_key(&payload.name) || state.disk.contains_key(&payload.name) {
            return;
        }
        state.memory_bytes += payload.body.len() as u64;
        state.memory.insert(payload.name, payload);
        if state.memory_bytes > self.0.mesh.limits.kept_memory_bytes {
            self.0.has_work.notify_one();
        }
    }

    /// A disk that refuses writes is not waited for here. What fills it may be payloads that go only
    /// after the next checkpoint, which needs the engine.
    pub fn has_room_within(&self, patience: Duration) -> bool {
        let most_bytes = self.0.mesh.limits.kept_memory_bytes.saturating_mul(MOST_SHARES);
        let is_behind =
            |state: &mut State| state.memory_bytes > most_bytes && state.failed_at.is_none();
        let mut state = self.0.state.lock();
        !is_behind(&mut state)
            || !self.0.has_room.wait_while_for(&mut state, is_behind, patience).timed_out()
    }

    pub fn is_disk_failing(&self) -> bool {
        let state = self.0.state.lock();
        // The keeper tries the disk only while there is too much in memory.
        state.failed_at.is_some() && state.memory_bytes > self.0.mesh.limits.kept_memory_bytes
    }

    pub fn resend(&self, peer: NodeId, names: Vec<Name>) {
        let mut state = self.0.state.lock();
        for name in names {
            if let Some(payload) = state.memory.get(&name) {
                self.0.mesh.send(peer, &Message::Payload(payload.clone()));
            } else if state.disk.contains_key(&name) && state.wanted.len() < WANTED_NAMES {
                state.wanted.insert((name, peer));
                self.0.has_work.notify_one();
            }
        }
    }

    pub fn retire(&self, epoch: Epoch) {
        let due = Instant::now() + self.0.mesh.limits.retire_after;
        self.0.state.lock().retirements.push_back((due, epoch));
        self.0.has_work.notify_one();
    }

    pub fn describe(&self, report: &mut MeshReport) {
        let state = self.0.state.lock();
        (report.kept_bytes, report.spilled_bytes) = (state.memory_bytes, state.disk_bytes);
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.state.lock().stopped = true;
        self.0.has_work.notify_one();
    }
}

/// Does all that is slow, and always with the state unlocked.
struct Keeper {
    keep: Arc<Keep>,
    spill: Spill,
}

impl Keeper {
    fn run(mut self) {
        let keep = self.keep.clone();
        let mut state = keep.state.lock();
        while !state.stopped {
            let now = Instant::now();
            let too_much = state.memory_bytes > keep.mesh.limits.kept_memory_bytes;
            let spill_at =
                too_much.then(|| state.failed_at.map_or(now, |at| at + SPILL_AGAIN_AFTER));
            let retire_at = state.retirements.front().map(|&(due, _)| due);
            if let Some((_, epoch)) = state.retirements.pop_front_if(|(due, _)| *due <= now) {
                retire(&mut state, epoch);
                keep.has_room.notify_all();
            } else if spill_at.is_some_and(|at| at <= now) {
                self.spill_oldest(&mut state);
                keep.has_room.notify_all();
            } else if let Some((name, peer)) = state.wanted.pop_first() {
                self.send_spilled(&mut state, name, peer);
            } else if let Some(next) = spill_at.into_iter().chain(retire_at).min() {
                keep.has_work.wait_until(&mut state, next);
            } else {
                keep.has_work.wait(&mut state);
            }
        }
    }

    fn spill_oldest(&mut self, state: &mut MutexGuard<State>) {
        let (mut oldest, mut bytes) = (Vec::new(), 0);
        for payload in state.memory.values() {
            bytes += payload.body.len() as u64;
            oldest.push(payload.clone());
            if bytes >= SPILL_BYTES {
                break;
            }
        }
        match MutexGuard::unlocked(state, || self.spill.write(&oldest)) {
            Ok(places) => {
                tracing::debug!(bytes, "kept payloads went to the disk");
                state.failed_at = None;
                for (payload, place) in oldest.iter().zip(places) {
                    state.memory.remove(&payload.name);
                    state.disk.insert(payload.name, place);
                }
                state.memory_bytes -= bytes;
                state.disk_bytes += bytes;
                MutexGuard::unlocked(state, || drop(oldest));
            }
            Err(error) if state.failed_at.replace(Instant::now()).is_none() => {
                let dir = self.spill.dir.display();
                MutexGuard::unlocked(state, || {
                    tracing::warn!(
                        "cannot spill kept payloads to {dir}: {error}. They stay in memory; make room \
                         on that disk"
                    );
                });
            }
            Err(_reported) => {}
        }
    }

    fn send_spilled(&self, state: &mut MutexGuard<State>, name: Name, peer: NodeId) {
        let Some(place) = state.disk.get(&name).cloned() else { return };
        let mesh = &self.keep.mesh;
        MutexGuard::unlocked(state, || {
            if mesh.links.get(&peer).is_some_and(|link| link.would_send(&name)) {
                match self.spill.read(name, &place) {
                    Ok(payload) => mesh.send(peer, &Message::Payload(payload)),
                    Err(error) => mesh.inputs.fail(error),
                }
            }
        });
    }
}

fn retire(state: &mut MutexGuard<State>, epoch: Epoch) {
    let (memory, disk) = (take_up_to(&mut state.memory, epoch), take_up_to(&mut state.disk, epoch));
    let (memory_bytes, disk_bytes): (u64, u64) = MutexGuard::unlocked(state, || {
        let memory_bytes = memory.into_values().map(|payload| payload.body.len() as u64).sum();
        (memory_bytes, disk.into_values().map(|place| place.bytes).sum())
    });
    state.memory_bytes -= memory_bytes;
    state.disk_bytes -= disk_bytes;
}

fn take_up_to<T>(all: &mut BTreeMap<Name, T>, epoch: Epoch) -> BTreeMap<Name, T> {
    let later =
        all.split_off(&Name { epoch: epoch.next(), slice: 0, step: Step::Pages, from: 0, to: 0 });
    std::mem::replace(all, later)
}
