//! One server's copy of one lane's log, on raft-log.
//!
//! raft-log blocks its caller when it starts a segment, reads an old record or has much queued.
//! So Raft only ever touches memory. Every change is also queued, in order, for a thread that
//! writes all that waits and then fsyncs once. The server bounds that queue by holding back
//! appends while [`Store::unsynced_bytes`] is high. A busy server's lanes also have a [`shared`] log.

mod append;
pub(crate) mod files;
mod memory;
mod proof;
#[cfg(test)]
mod proof_tests;
mod raft_storage;
#[cfg(test)]
mod replaced_tail_tests;
mod shared;
#[cfg(test)]
mod shared_tests;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use openraft::EntryPayload;
use parking_lot::{Mutex, RwLock};
use raft_log::api::raft_log_writer::RaftLogWriter;
use tokio::sync::{Notify, oneshot};
use tokio_util::sync::CancellationToken;

use self::append::{Acknowledgements, Deferred};
use self::files::{Stored, Summary, Wal};
use self::memory::Memory;
use self::proof::Pen;
pub(crate) use self::raft_storage::RaftStorage;
pub(crate) use self::shared::SharedLog;
use crate::Lane;
use crate::raft::{Command, Entry, LogId, Snapshot, Vote, end_of, record_bytes};
use crate::wire::frame::{BATCH_BYTES, invalid};

/// An fsync from longer ago than this says nothing about the disk now.
const SYNC_TIME_LIFE: Duration = Duration::from_secs(2);

/// Runs once its change and all before it are durable, and never if one fails.
type Then = Box<dyn FnOnce() + Send>;

enum Change {
    Append(Vec<Entry>),
    Vote(Vote),
    /// Keeps the entries up to this one.
    Truncate(Option<LogId>),
    Purge(LogId),
    Snapshot(Box<Snapshot>, Option<LogId>),
    Then(Then),
}

pub(crate) struct Store {
    /// Names this copy, for as long as nothing is known to be missing from it.
    pub disk: u64,
    /// The damage that was found on opening.
    pub damage: Option<String>,
    /// Cancelled once the files are closed, by [`Store::close`] or after a failure.
    pub closed: CancellationToken,
    /// While this is set, trims also free the last segment, without waiting for it to fill.
    pub is_short_of_room: AtomicBool,
    appended: Notify,
    shared: Option<(Arc<SharedLog>, Lane)>,
    acknowledgements: Mutex<Acknowledgements>,
    acknowledging: Mutex<()>,
    pen: Mutex<Option<Pen>>,
    state: Mutex<State>,
    wal: RwLock<Option<Wal>>,
}

struct State {
    memory: Memory,
    vote: Option<Vote>,
    voted_at: Instant,
    queue: Option<mpsc::Sender<Vec<Change>>>,
    deferred: Option<Deferred>,
    /// How many changes have been queued, and how many the lane's own log has fsynced.
    writes: u64,
    synced: u64,
    /// The last of them that later entries depend on, and that the shared log lacks.
    last_unshared: u64,
    /// The last of them that was given to the shared log.
    last_shared: u64,
    unsynced_bytes: usize,
    disk_bytes: u64,
    syncing_since: Option<Instant>,
    synced_at: Instant,
    /// A moving average.
    sync_time: Duration,
    failure: Option<io::Error>,
}

impl State {
    fn queue(&mut self, change: Change) {
        self.queue_aside(change);
        self.last_unshared = self.writes;
    }

    /// For a change that no later entry depends on.
    fn queue_aside(&mut self, change: Change) {
        self.defer(change, 0);
        self.send_deferred();
    }

    fn summary(&self) -> Change {
        Change::Snapshot(Box::new(self.memory.snapshot.clone()), self.memory.committed)
    }
}

impl Store {
    /// Reads the whole copy, and so blocks. Of a damaged one it keeps what is sound.
    pub fn open(dir: &Path, segment_bytes: usize) -> io::Result<Arc<Store>> {
        Store::open_with(dir, segment_bytes, None)
    }

    /// Like [`Store::open`], for a lane that may have its last entries in a shared log.
    pub fn open_with(
        dir: &Path,
        segment_bytes: usize,
        shared: Option<(Arc<SharedLog>, Lane)>,
    ) -> io::Result<Arc<Store>> {
        let mut damage = None;
        let mut loaded = load(dir, segment_bytes);
        if let Some(error) = loaded.as_ref().err().filter(|error| files::is_damage(error)) {
            let found = error.to_string();
            let is_torn = files::cut_at_damage(dir)?;
            loaded = load(dir, segment_bytes);
            damage = (!is_torn || loaded.is_err()).then_some(found);
        }
        if loaded.as_ref().is_err_and(files::is_damage) {
            files::set_aside(dir)?;
            loaded = load(dir, segment_bytes);
        }
        let (mut wal, mut memory) = loaded?;
        let mut disk = files::disk_id(dir, memory.last().is_none())?;
        if let Some(((log, lane), last)) = shared.as_ref().zip(memory.last()) {
            let (tail, shared_damage) = log.tail(*lane, disk, last)?;
            if !tail.is_empty() {
                tail.iter().for_each(|entry| memory.push(entry.clone(), 0));
                let appended = apply(&mut wal, Change::Append(tail));
                let synced = appended.and_then(|_| files::sync(&mut wal)?());
                synced.map_err(|error| cause_of(&wal, error))?;
            }
            if shared_damage.is_some() {
                (disk, damage) = (files::disk_id(dir, true)?, shared_damage);
            }
        }
        shared.iter().for_each(|(log, lane)| log.release(*lane, 0));
        let leader = wal.log_state().vote().map(|vote| vote.0.leader_id);
        let leader = leader.max(memory.last().map(|last| last.leader_id));
        let (queue, changes) = mpsc::channel();
        let state = Mutex::new(State {
            memory,
            vote: leader.map(|leader_id| Vote { leader_id, committed: false }),
            voted_at: Instant::now(),
            queue: Some(queue),
            deferred: None,
            writes: 0,
            synced: 0,
            last_unshared: 0,
            last_shared: 0,
            unsynced_bytes: 0,
            disk_bytes: wal.on_disk_size(),
            syncing_since: None,
            synced_at: Instant::now(),
            sync_time: Duration::ZERO,
            failure: None,
        });
        let (closed, wal) = (CancellationToken::new(), RwLock::new(Some(wal)));
        let (is_short_of_room, appended, acknowledgements, acknowledging, pen) = Default::default();
        let store = Arc::new(Store {
            disk,
            damage,
            closed,
            is_short_of_room,
            appended,
            shared,
            acknowledgements,
            acknowledging,
            pen,
            state,
            wal,
        });
        let (writer, dir) = (store.clone(), dir.to_owned());
        std::thread::Builder::new().name("log-writer".to_owned()).spawn(move || {
            let _closed = writer.closed.clone().drop_guard();
            if let Err(error) = writer.write(&changes, &dir, segment_bytes) {
                writer.fail(error);
            }
            writer.stop_acknowledging();
            let wal = writer.wal.write().take();
            drop(wal);
        })?;
        Ok(store)
    }

    fn write(
        &self,
        changes: &mpsc::Receiver<Vec<Change>>,
        dir: &Path,
        segment_bytes: usize,
    ) -> io::Result<()> {
        let mut written = 0;
        while let Ok(first) = changes.recv() {
            let batch: Vec<_> = first.into_iter().chain(changes.try_iter().flatten()).collect();
            let (started, mut bytes, mut waiting) = (Instant::now(), 0, Vec::new());
            self.state.lock().syncing_since = Some(started);
            written += batch.len() as u64;
            let is_trim = batch.iter().any(|change| matches!(change, Change::Purge(_)));

            let mut guard = self.wal.write();
            let wal = guard.as_mut().expect("only this thread closes the log");
            for change in batch {
                if let Change::Append(entries) = &change {
                    bytes += record_bytes(entries);
                }
                self.announce(&change)?;
                waiting.extend(apply(wal, change).map_err(|error| cause_of(wal, error))?);
            }
            let (wait, disk_bytes, end) = (files::sync(wal), wal.on_disk_size(), files::end(wal));
            drop(guard);
            wait.and_then(|wait| wait()).map_err(|error| {
                cause_of(self.wal.read().as_ref().expect("only this thread closes it"), error)
            })?;
            self.state.lock().synced = written;
            self.shared.iter().for_each(|(log, lane)| log.release(*lane, written));
            self.acknowledge(written, end)?;
            waiting.into_iter().for_each(|then| then());
            if is_trim && self.is_short_of_room.load(Relaxed) {
                let mut guard = self.wal.write();
                let wasteful = |wal: &mut Wal| files::is_worth_ending_segment(wal, segment_bytes);
                if let Some(wal) = guard.take_if(wasteful) {
                    *guard = Some(files::end_segment(wal, dir, segment_bytes)?);
                }
            }

            let mut state = self.state.lock();
            state.unsynced_bytes -= bytes;
            state.disk_bytes = disk_bytes;
            state.sync_time = (3 * state.sync_time + started.elapsed()) / 4;
            (state.syncing_since, state.synced_at) = (None, Instant::now());
            state.memory.evict(written);
        }
        Ok(())
    }

    /// Writes what is queued, and closes the files.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.send_deferred();
        state.queue = None;
    }

    fn fail(&self, error: io::Error) {
        let mut state = self.state.lock();
        state.failure.get_or_insert(error);
        state.queue = None;
    }

    pub fn take_failure(&self) -> Option<io::Error> {
        self.state.lock().failure.take()
    }

    /// Returns once there is an entry after this one.
    pub async fn grows_beyond(&self, last: LogId) {
        let appended = self.appended.notified();
        if self.last() == Some(last) {
            appended.await;
        }
    }

    /// The vote is noted at once, and written in its turn.
    pub fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.amend_note(|note| note.vote = Some(vote.leader_id))?;
        let mut state = self.state.lock();
        (state.vote, state.voted_at) = (Some(vote), Instant::now());
        state.queue(Change::Vote(vote));
        Ok(())
    }

    /// Drops the entries from `end` on.
    pub fn truncate(&self, end: u64) {
        let mut state = self.state.lock();
        state.memory.truncate(end);
        let kept = state.memory.last();
        state.queue(Change::Truncate(kept));
    }

    /// Drops the entries up to `last`, which a snapshot must cover.
    pub fn purge(&self, last: LogId) {
        let mut state = self.state.lock();
        state.memory.purge(last);
        state.queue(Change::Purge(last));
    }

    /// Keeps the snapshot, unless a later one is kept already.
    pub fn save_snapshot(&self, snapshot: Snapshot) {
        let mut state = self.state.lock();
        if snapshot.end() > state.memory.snapshot.end() {
            state.memory.snapshot = snapshot;
            let summary = state.summary();
            state.queue(summary);
        }
    }

    /// Notes how far the log is committed, and says whether that is news. Raft never reads the note.
    /// It shows after a restart that this copy must not be overwritten by a log that lacks the entry.
    pub fn note_committed(&self, committed: Option<LogId>) -> bool {
        let mut state = self.state.lock();
        let is_news = committed > state.memory.committed;
        if is_news {
            state.memory.committed = committed;
            let summary = state.summary();
            state.queue_aside(summary);
        }
        is_news
    }

    pub fn noted_committed(&self) -> Option<LogId> {
        self.state.lock().memory.committed
    }

    /// Whether this entry is held, or may have been trimmed.
    pub fn covers(&self, id: LogId) -> bool {
        let memory = &self.state.lock().memory;
        match id.index < memory.snapshot.end() {
            true => Some(id) <= memory.snapshot.meta.last_log_id,
            false => {
                memory.entries(id.index..id.index.saturating_add(1)).any(|entry| entry.log_id == id)
            }
        }
    }

    /// Waits until every change so far is durable.
    pub async fn synced(&self) -> io::Result<()> {
        let (done, waiting) = oneshot::channel();
        self.state.lock().queue(Change::Then(Box::new(|| _ = done.send(()))));
        waiting.await.map_err(|_| io::Error::other("the store is closed"))
    }

    /// The entries at the start of the range, about [`BATCH_BYTES`] of them, with their records.
    /// It gives fewer, or none, if they are dropped in the meantime.
    pub async fn read(self: &Arc<Self>, range: Range<u64>) -> io::Result<Vec<Entry>> {
        let mut entries = self.state.lock().memory.entries_up_to(range, BATCH_BYTES as u64);
        if !entries.iter().any(is_evicted) {
            return Ok(entries);
        }
        let store = self.clone();
        let read = tokio::task::spawn_blocking(move || {
            let found = entries.iter_mut().map(|entry| store.fill(entry));
            let count = found.take_while(|&is_whole| is_whole).count();
            entries.truncate(count);
            entries
        });
        read.await.map_err(io::Error::other)
    }

    /// Puts an evicted record back. The lock is taken for each, so that the writer gets its turn.
    fn fill(&self, entry: &mut Entry) -> bool {
        if !is_evicted(entry) {
            return true;
        }
        let index = entry.log_id.index;
        let found = self.wal.read().as_ref().and_then(|wal| wal.read(index, index + 1).next());
        match found {
            Some(Ok((id, payload))) if id.0 == entry.log_id => entry.payload = payload.0,
            Some(Err(error)) => self.fail(error),
            _ => {}
        }
        !is_evicted(entry)
    }

    /// The vote, and when it was cast.
    pub fn vote(&self) -> (Option<Vote>, Instant) {
        let state = self.state.lock();
        (state.vote, state.voted_at)
    }

    pub fn last(&self) -> Option<LogId> {
        self.state.lock().memory.last()
    }

    /// The id of the entry at this index, if it is held or was the last to be purged.
    pub fn id_at(&self, index: u64) -> Option<LogId> {
        let memory = &self.state.lock().memory;
        let held = memory.entries(index..index.saturating_add(1)).next().map(|entry| entry.log_id);
        held.or(memory.purged).filter(|id| id.index == index)
    }

    /// The lowest offset that can be read.
    pub fn first(&self) -> u64 {
        self.state.lock().memory.snapshot.first
    }

    pub fn snapshot_end(&self) -> u64 {
        self.state.lock().memory.snapshot.end()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.state.lock().memory.snapshot.clone()
    }

    /// Moves a state on through the entries before `end`.
    pub fn advance(&self, mut state: Snapshot, end: u64) -> Snapshot {
        let memory = &self.state.lock().memory;
        if state.end() < memory.snapshot.end() {
            state = memory.snapshot.clone();
        }
        memory.entries(state.end()..end).for_each(|entry| state.apply(entry));
        state
    }

    /// Whether any record was ever appended to this copy.
    pub fn has_held_records(&self) -> bool {
        let memory = &self.state.lock().memory;
        let is_trimmed = memory.purged.is_some_and(|purged| purged.index < memory.snapshot.first);
        is_trimmed || memory.bytes_from(0) > 0
    }

    /// The bytes of the records at this index and after it.
    pub fn bytes_from(&self, index: u64) -> u64 {
        self.state.lock().memory.bytes_from(index)
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.state.lock().unsynced_bytes
    }

    pub fn disk_bytes(&self) -> u64 {
        self.state.lock().disk_bytes
    }

    /// How long a write takes just now.
    pub fn delay(&self) -> Duration {
        let state = self.state.lock();
        let is_recent = state.synced_at.elapsed() < SYNC_TIME_LIFE;
        let usual = if is_recent { state.sync_time } else { Duration::ZERO };
        usual.max(state.syncing_since.map_or(Duration::ZERO, |since| since.elapsed()))
    }
}

fn is_evicted(entry: &Entry) -> bool {
    matches!(entry.payload, EntryPayload::Normal(Command::Evicted(_)))
}

fn apply(wal: &mut Wal, change: Change) -> io::Result<Option<Then>> {
    match change {
        Change::Append(entries) => {
            wal.append(entries.into_iter().map(|e| (Stored(e.log_id), Stored(e.payload))))?
        }
        Change::Then(then) => return Ok(Some(then)),
        // An earlier process may have seen this leader elected, which counts as a greater vote.
        Change::Vote(vote) if wal.log_state().vote() >= Some(&Stored(vote)) => return Ok(None),
        Change::Vote(vote) => wal.save_vote(Stored(vote))?,
        Change::Truncate(kept) => wal.truncate(end_of(kept))?,
        Change::Purge(last) => return files::purge(wal, last).map(|()| None),
        Change::Snapshot(snapshot, committed) => {
            wal.save_user_data(Some(Stored(Summary::new(*snapshot, committed))))?
        }
    };
    Ok(None)
}

/// Once raft-log's own thread has failed, its callers only learn that it is gone.
fn cause_of(wal: &Wal, error: io::Error) -> io::Error {
    wal.wait_worker_idle().err().unwrap_or(error)
}

fn load(dir: &Path, segment_bytes: usize) -> io::Result<(Wal, Memory)> {
    let mut wal = files::open_wal(dir, segment_bytes)?;
    let mut memory = Memory::default();
    (memory.snapshot, memory.committed) =
        wal.log_state().user_data.clone().map(|stored| stored.0.into_parts()).unwrap_or_default();
    if let Some(last) = memory.snapshot.meta.last_log_id {
        files::purge(&mut wal, last)?;
        memory.purge(last);
    }
    for found in wal.read(0, u64::MAX) {
        let (Stored(log_id), Stored(payload)) = found?;
        if log_id.index != end_of(memory.last()) || Some(log_id) < memory.last() {
            return Err(invalid(format!("entries before offset {} are missing", log_id.index)));
        }
        memory.push(Entry { log_id, payload }, 0);
        memory.evict(0);
    }
    // Damage may have cut the log off before that.
    memory.committed = memory.committed.min(memory.last());
    let state = wal.log_state();
    let ends = [state.purged(), state.last()].map(|id| id.map(|stored| stored.0));
    if ends != [memory.purged, memory.last()] {
        return Err(invalid("a segment is missing"));
    }
    // A process that was killed may have left entries in the page cache only.
    files::sync(&mut wal).and_then(|wait| wait()).map_err(|error| cause_of(&wal, error))?;
    Ok((wal, memory))
}
