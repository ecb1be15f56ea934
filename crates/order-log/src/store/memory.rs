//! What a store keeps in memory: every entry, but only the latest records' bytes.

use std::collections::VecDeque;
use std::ops::Range;

use openraft::EntryPayload;

use crate::raft::{Command, Entry, LogId, Snapshot, end_of, record_of, salt_of};

/// Enough for a follower or a reader that is a few hundred milliseconds behind.
const CACHE_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Memory {
    pub snapshot: Snapshot,
    /// See [`Store::note_committed`](super::Store::note_committed).
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    slots: VecDeque<Slot>,
    /// How many slots at the front have given up their bytes.
    evicted: usize,
    /// The running total of record bytes, as of the last slot.
    total_bytes: u64,
}

struct Slot {
    entry: Entry,
    /// The running total of record bytes before this entry.
    bytes_before: u64,
    /// The number of the write that takes it to disk.
    write: u64,
}

impl Memory {
    pub fn last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.entry.log_id).or(self.purged)
    }

    /// The position of an index among the slots, or the nearest end.
    fn position(&self, index: u64) -> usize {
        index.saturating_sub(end_of(self.purged)).min(self.slots.len() as u64) as usize
    }

    fn bytes_before(&self, position: usize) -> u64 {
        self.slots.get(position).map_or(self.total_bytes, |slot| slot.bytes_before)
    }

    /// The bytes of the records at this index and after it.
    pub fn bytes_from(&self, index: u64) -> u64 {
        self.total_bytes - self.bytes_before(self.position(index))
    }

    /// Those entries of the range that are held.
    pub fn entries(&self, range: Range<u64>) -> impl Iterator<Item = &Entry> {
        let start = self.position(range.start);
        self.slots.range(start..self.position(range.end).max(start)).map(|slot| &slot.entry)
    }

    /// The start of the range, up to the entry that brings it to `bytes`.
    pub fn entries_up_to(&self, range: Range<u64>, bytes: u64) -> Vec<Entry> {
        if range.start < end_of(self.purged) {
            return Vec::new();
        }
        let start = self.position(range.start);
        let limit = self.bytes_before(start) + bytes;
        let count = self.slots.range(start..).take_while(|slot| slot.bytes_before < limit).count();
        self.entries(range).take(count).cloned().collect()
    }

    pub fn push(&mut self, entry: Entry, write: u64) {
        let bytes_before = self.total_bytes;
        self.total_bytes += record_of(&entry.payload).map_or(0, |record| record.len() as u64);
        self.slots.push_back(Slot { entry, bytes_before, write });
    }

    pub fn truncate(&mut self, end: u64) {
        let position = self.position(end);
        self.total_bytes = self.bytes_before(position);
        self.slots.truncate(position);
        self.evicted = self.evicted.min(position);
    }

    pub fn purge(&mut self, last: LogId) {
        let position = self.position(end_of(Some(last)));
        self.slots.drain(..position);
        self.evicted = self.evicted.saturating_sub(position);
        self.purged = self.purged.max(Some(last));
    }

    /// Drops the bytes of old records, if the writes up to `synced` have put them on disk.
    pub fn evict(&mut self, synced: u64) {
        while let Some(slot) = self.slots.get_mut(self.evicted)
            && slot.write <= synced
            && self.total_bytes - slot.bytes_before > CACHE_BYTES
        {
            if record_of(&slot.entry.payload).is_some() {
                slot.entry.payload =
                    EntryPayload::Normal(Command::Evicted(salt_of(&slot.entry.payload)));
            }
            self.evicted += 1;
        }
    }
}
