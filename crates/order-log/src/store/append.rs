//! Appending to a copy, and acknowledging once its own log or the [shared one](super::shared) has
//! fsynced the entries.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Change, State, Store, Then};
use crate::raft::{Entry, LogId, record_bytes};

/// Entries in the shared log go to the lane's own once there are this many bytes, or they are this old.
const DEFERRED_BYTES: usize = 512 << 10;
const DEFERRED_FOR: Duration = Duration::from_millis(500);

/// Appends that the lane's writer has not been woken for.
pub(super) struct Deferred {
    changes: Vec<Change>,
    bytes: usize,
    since: Instant,
}

#[derive(Default)]
pub(super) struct Acknowledgements {
    /// The last write that is durable, in either log.
    durable: u64,
    waiting: VecDeque<(u64, Then)>,
}

impl State {
    pub(super) fn send_deferred(&mut self) {
        if let Some((deferred, queue)) = self.deferred.take().zip(self.queue.as_ref()) {
            _ = queue.send(deferred.changes);
        }
    }

    pub(super) fn defer(&mut self, change: Change, bytes: usize) {
        self.writes += 1;
        let fresh = || Deferred { changes: Vec::new(), bytes: 0, since: Instant::now() };
        let deferred = self.deferred.get_or_insert_with(fresh);
        deferred.changes.push(change);
        deferred.bytes += bytes;
        if deferred.bytes >= DEFERRED_BYTES {
            self.send_deferred();
        }
    }
}

/// Has the lane's own log take over, if the shared one fails.
struct Fallback(Option<Arc<Store>>);

impl Fallback {
    /// An acknowledgement covers all earlier writes. So the own log still takes over if the shared
    /// one has lost the `earlier` write, and has been opened again since.
    fn disarm(mut self, earlier: u64) -> Option<Arc<Store>> {
        self.0.take_if(|store| store.acknowledgements.lock().durable >= earlier)
    }
}

impl Drop for Fallback {
    fn drop(&mut self) {
        if let Some(store) = &self.0 {
            let mut state = store.state.lock();
            state.last_unshared = state.writes;
            state.send_deferred();
        }
    }
}

impl Store {
    /// The entries can be read at once. `then` runs when they are durable. Calls must not overlap.
    pub fn append(self: &Arc<Self>, entries: Vec<Entry>, then: impl FnOnce() + Send + 'static) {
        let bytes = record_bytes(&entries);
        let shared = self.shared.as_ref().filter(|(log, _)| log.wants(bytes));
        let mut state = self.state.lock();
        let write = state.writes + 1;
        // The shared log can only lengthen a log whose earlier changes are durable, or are in it.
        let may_share = state.last_unshared <= state.synced && state.queue.is_some();
        let previous = state.memory.last().filter(|_| may_share);
        entries.iter().for_each(|entry| state.memory.push(entry.clone(), write));
        state.unsynced_bytes += bytes;
        if state.queue.is_some() {
            self.acknowledgements.lock().waiting.push_back((write, Box::new(then)));
        }
        if let Some(((log, lane), previous)) = shared.zip(previous) {
            state.defer(Change::Append(entries.clone()), bytes);
            let (last, fallback) = (state.memory.last(), Fallback(Some(self.clone())));
            let earlier = std::mem::replace(&mut state.last_shared, write);
            drop(state);
            let then = move || {
                if let Some(store) = fallback.disarm(earlier) {
                    store.acknowledge(write, last).unwrap_or_else(|error| store.fail(error));
                }
            };
            log.append((*lane, self.disk, write), &(previous, entries), Box::new(then));
        } else {
            state.queue(Change::Append(entries));
            drop(state);
        }
        self.appended.notify_waiters();
    }

    /// Moves entries that have waited long enough from the shared log to the lane's own.
    pub fn settle(&self) {
        let mut state = self.state.lock();
        if state.deferred.as_ref().is_some_and(|it| it.since.elapsed() >= DEFERRED_FOR) {
            state.send_deferred();
        }
    }

    /// The writes up to this one are durable, and they leave the log ending in `last`.
    pub(super) fn acknowledge(&self, write: u64, last: Option<LogId>) -> io::Result<()> {
        let mut all = self.acknowledgements.lock();
        if write <= all.durable {
            return Ok(());
        }
        self.note_durable(last)?;
        all.durable = write;
        let count = all.waiting.partition_point(|(waiting, _)| *waiting <= write);
        let due = Vec::from_iter(all.waiting.drain(..count));
        // The two logs' threads must not overtake one another, and must not hold up an append.
        let _in_order = self.acknowledging.lock();
        drop(all);
        due.into_iter().for_each(|(_, then)| then());
        Ok(())
    }

    /// For a copy whose files are closed, and whose note may soon be another's.
    pub(super) fn stop_acknowledging(&self) {
        let closed = Acknowledgements { durable: u64::MAX, waiting: VecDeque::new() };
        let dropped = std::mem::replace(&mut *self.acknowledgements.lock(), closed);
        drop(dropped);
    }
}
