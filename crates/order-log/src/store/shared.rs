//! The shared log, by which a busy server commits the appends of many lanes with one fsync.
//!
//! An entry is acknowledged once it is durable here. Its lane's own log gets it within about half a
//! second, together with many others, and this log is then trimmed. A copy that is opened takes from
//! here whatever follows its last entry.
//!
//! That writes each entry twice. So a server with few appends, or with so many bytes that those are
//! the cost, writes only to the lanes' own logs.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::EntryPayload;
use parking_lot::Mutex;

use super::{Store, Then};
use crate::Lane;
use crate::raft::{Command, Entry, LeaderId, LogId, NOBODY, Snapshot, end_of, record_of, salt_of};
use crate::wire::frame::invalid;

const WINDOW: Duration = Duration::from_secs(1);
/// The log is used while a [`WINDOW`] has at least this many appends, and at most this many bytes.
const LEAST_APPENDS: usize = 200;
const MOST_BYTES: usize = 32 << 20;
/// A larger append would hold up the other lanes, and is worth an fsync of its own.
const LARGEST_APPEND_BYTES: usize = 256 << 10;

/// One lane's entries, after the id of the entry before them. Its record's salt names the copy.
type Run = (LogId, Vec<Entry>);

pub(crate) struct SharedLog {
    dir: PathBuf,
    segment_bytes: usize,
    state: Mutex<State>,
    /// Held while the log is opened, read or trimmed, which may block.
    upkeep: Mutex<()>,
}

struct State {
    store: Option<Arc<Store>>,
    lanes: BTreeMap<Lane, Debt>,
    /// The window before this one, and this one.
    traffic: [Traffic; 2],
    window_began: Instant,
    is_short_of_room: bool,
}

#[derive(Clone, Copy, Default)]
struct Traffic {
    appends: usize,
    bytes: usize,
}

/// What a lane has here, and not yet in its own log.
#[derive(Default)]
struct Debt {
    /// Until then, any record may be one that it lacks.
    has_opened: bool,
    /// The last of the copy's writes that its own log has fsynced.
    paid: u64,
    /// Later writes, each with its index here.
    writes: VecDeque<(u64, u64)>,
}

impl State {
    fn open_store(&self) -> Option<Arc<Store>> {
        self.store.clone().filter(|store| !store.closed.is_cancelled())
    }

    fn is_worthwhile(&mut self) -> bool {
        let age = self.window_began.elapsed();
        if age >= WINDOW {
            let last = if age < 2 * WINDOW { self.traffic[1] } else { Traffic::default() };
            (self.traffic, self.window_began) = ([last, Traffic::default()], Instant::now());
        }
        self.lanes.len() > 1
            && !self.is_short_of_room
            && self.traffic.iter().any(|it| it.appends >= LEAST_APPENDS)
            && self.traffic.iter().all(|it| it.bytes <= MOST_BYTES)
    }

    /// The lowest index that some lane may need.
    fn needed_from(&self, end: u64) -> u64 {
        let indexes = self.lanes.values().flat_map(|debt| &debt.writes).map(|&(_, index)| index);
        let have_opened = self.lanes.values().all(|debt| debt.has_opened);
        if have_opened { indexes.fold(end, u64::min) } else { 0 }
    }
}

impl SharedLog {
    /// `lanes` are those in the server's folder. `dir` is made when it is first needed.
    pub fn new(dir: PathBuf, segment_bytes: usize, lanes: &[Lane]) -> Arc<SharedLog> {
        let state = Mutex::new(State {
            store: None,
            lanes: lanes.iter().map(|&lane| (lane, Debt::default())).collect(),
            traffic: Default::default(),
            window_began: Instant::now(),
            is_short_of_room: false,
        });
        Arc::new(SharedLog { dir, segment_bytes, state, upkeep: Mutex::default() })
    }

    /// Opens the log if it is wanted, and trims it. This blocks.
    pub fn tend(&self, is_short_of_room: bool) -> io::Result<()> {
        let _upkeep = self.upkeep.lock();
        self.state.lock().is_short_of_room = is_short_of_room;
        let is_wanted = self.state.lock().is_worthwhile();
        if is_wanted {
            self.open()?;
        }
        let state = self.state.lock();
        let Some(store) = state.open_store() else { return Ok(()) };
        let first = state.needed_from(end_of(store.last()));
        let became_short =
            is_short_of_room & !store.is_short_of_room.swap(is_short_of_room, Relaxed);
        if first > store.first() || (became_short && first > 0) {
            let mut snapshot = Snapshot { first, ..Snapshot::default() };
            snapshot.meta.last_log_id = Some(id_at(first - 1));
            store.save_snapshot(snapshot);
            store.purge(id_at(first - 1));
        }
        Ok(())
    }

    /// After a failure, this gives that failure once, and then opens the log again.
    pub(super) fn open(&self) -> io::Result<Arc<Store>> {
        let last = self.state.lock().store.clone();
        match last {
            Some(store) if !store.closed.is_cancelled() => return Ok(store),
            Some(store) => store.take_failure().map_or(Ok(()), Err)?,
            None => {}
        }
        let store = Store::open(&self.dir, self.segment_bytes)?;
        Ok(self.state.lock().store.insert(store).clone())
    }

    /// Counts an append, and says whether it should come here.
    pub(super) fn wants(&self, bytes: usize) -> bool {
        let mut state = self.state.lock();
        state.traffic[1].appends += 1;
        state.traffic[1].bytes += bytes;
        state.is_worthwhile() && bytes <= LARGEST_APPEND_BYTES && state.open_store().is_some()
    }

    /// `then` runs once the entries are durable, and is dropped if this log fails first.
    pub(super) fn append(&self, (lane, disk, write): (Lane, u64, u64), run: &Run, then: Then) {
        let record = postcard::to_stdvec(run).expect("new entries have their records");
        let payload = EntryPayload::Normal(Command::Record(record.into(), disk));
        let mut state = self.state.lock();
        let Some(store) = state.open_store() else { return };
        let (index, debt) = (end_of(store.last()), state.lanes.entry(lane).or_default());
        if write > debt.paid {
            debt.writes.push_back((write, index));
            store.append(vec![Entry { log_id: id_at(index), payload }], then);
        }
    }

    /// Notes that the lane's own log has fsynced its copy's writes up to this one. A copy that has
    /// just been opened, and has fsynced its [tail](Self::tail), says 0.
    pub(super) fn release(&self, lane: Lane, paid: u64) {
        let mut state = self.state.lock();
        let debt = state.lanes.entry(lane).or_default();
        debt.writes.retain(|&(write, _)| paid > 0 && write > paid);
        (debt.has_opened, debt.paid) = (true, paid);
    }

    /// The entries of a copy that follow its `last`, and the damage that may have cost it others.
    pub(super) fn tail(
        &self,
        lane: Lane,
        disk: u64,
        last: LogId,
    ) -> io::Result<(Vec<Entry>, Option<String>)> {
        let _upkeep = self.upkeep.lock();
        if !self.dir.try_exists()? {
            return Ok((Vec::new(), None));
        }
        let (store, mut tail) = (self.open()?, Vec::<Entry>::new());
        let is_own = |record: &&Entry| salt_of(&record.payload) == disk;
        let records: Vec<_> =
            store.state.lock().memory.entries(0..u64::MAX).filter(is_own).cloned().collect();
        for mut record in records {
            store.fill(&mut record);
            let unread = || store.take_failure().unwrap_or(invalid("the shared log is closed"));
            let bytes = record_of(&record.payload).ok_or_else(unread)?;
            let (mut previous, entries): Run = postcard::from_bytes(bytes).map_err(invalid)?;
            for entry in entries {
                // A later record replaces entries that were truncated.
                let kept = previous.index.checked_sub(last.index).map(|count| count as usize);
                let before = |kept: usize| match kept.checked_sub(1) {
                    Some(at) => tail.get(at).map(|entry| entry.log_id),
                    None => Some(last),
                };
                let kept = kept.filter(|&kept| before(kept) == Some(previous));
                previous = entry.log_id;
                if let Some(kept) = kept {
                    tail.truncate(kept);
                    tail.push(entry);
                }
            }
        }
        let may_lack = |debt: &Debt| !debt.has_opened || !debt.writes.is_empty();
        let may_lack = self.state.lock().lanes.get(&lane).is_some_and(may_lack);
        Ok((tail, store.damage.clone().filter(|_| may_lack)))
    }

    /// How long a write takes just now.
    pub fn delay(&self) -> Duration {
        self.state.lock().open_store().map_or(Duration::ZERO, |store| store.delay())
    }

    pub fn disk_bytes(&self) -> u64 {
        self.state.lock().store.as_ref().map_or(0, |store| store.disk_bytes())
    }

    /// Every copy must be closed. This blocks.
    pub fn close(&self) {
        let _upkeep = self.upkeep.lock();
        let mut state = self.state.lock();
        state.lanes.clear();
        let Some(store) = state.store.take() else { return };
        drop(state);
        store.close();
        futures::executor::block_on(store.closed.cancelled());
    }
}

impl Drop for SharedLog {
    fn drop(&mut self) {
        self.state.get_mut().store.iter().for_each(|store| store.close());
    }
}

fn id_at(index: u64) -> LogId {
    LogId::new(LeaderId { term: 0, node_id: NOBODY }, index)
}
