//! Choosing the tables that the engine holds and changes in place, and taking them back.
//!
//! RocksDB goes on taking in their checkpoints, so it can serve any table again at any moment.
//! Rows that come back are ahead of it. That is harmless: the engine fetches no row that it has
//! written since the stored checkpoint, and each later checkpoint sets the rows that it changes.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::Duration;

use ledgerline_api::erased::TableId;
use ledgerline_engine::packed::{PackedRows, Size};
use ledgerline_engine::{MOST_RESIDENT_ROW_BYTES, MOST_RESIDENT_SLOT_BYTES, ResidentTable};

use super::{Cache, Table};

/// Lets a table that is nearly empty have rows in each of its slots.
const LEAST_SPARE_BYTES_PER_SLOT: usize = 256;
/// The engine's thread does not wait for one of low priority. It tries again at the next checkpoint.
const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// A table that was evicted sits out twice as many checkpoints each time, up to this many.
const LONGEST_REST: u32 = 256;
/// RocksDB counts overwritten rows too, which seldom makes a large table seem this much larger.
pub(super) const MOST_OVERCOUNT: usize = 8;

#[derive(Default)]
pub(super) struct Residence {
    is_resident: AtomicBool,
    /// The room that a resident table may grow into.
    spare_bytes: AtomicUsize,
    is_recalled: AtomicBool,
    /// How many more offers it sits out, and how many it did the last time.
    rest_left: AtomicU32,
    last_rest: AtomicU32,
}

impl Residence {
    pub fn spare_bytes(&self) -> usize {
        self.spare_bytes.load(Relaxed)
    }
}

impl Cache {
    pub fn is_resident(&self, table: TableId) -> bool {
        self.table(table).residence.is_resident.load(Relaxed)
    }

    /// Whether a table is not resident, and is not merely waiting to be loaded and handed over.
    pub fn has_left(&self, id: TableId) -> bool {
        let table = self.table(id);
        let is_hopeless =
            table.stored.lock().snug_bytes() / MOST_OVERCOUNT > table.allowance_bytes.load(Relaxed);
        let has_overflowed = || table.slots.iter().any(|slot| slot.read().has_overflowed());
        let is_too_large = !table.is_whole() && (is_hopeless || has_overflowed());
        !self.is_resident(id) && (table.is_mostly_absent.load(Relaxed) || is_too_large)
    }

    /// Gives a table away, if it is whole, has small rows that are mostly found, and has room to
    /// grow by a third. One thread does this, and takes tables back.
    pub fn hand_over(&self, id: TableId) -> Option<ResidentTable> {
        let table @ Table { residence, .. } = self.table(id);
        let rests = residence.rest_left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
        if rests.is_ok() || self.is_resident(id) || !table.is_whole() {
            return None;
        }
        let used_bytes = table.used_bytes.load(Relaxed);
        let least_spare_bytes = self.slots.len() * LEAST_SPARE_BYTES_PER_SLOT;
        let free_bytes = self.room_for(table).saturating_sub(used_bytes);
        if table.is_mostly_absent.load(Relaxed) || free_bytes < used_bytes / 3 + least_spare_bytes {
            return None;
        }
        let slots = table.slots.iter().map(|slot| slot.try_write_for(LONGEST_WAIT));
        let mut slots: Vec<_> = slots.collect::<Option<_>>()?;
        let size = slots.iter().map(|slot| slot.size()).fold(Size::default(), Size::plus);
        // A slot is judged by its rows, because the room that it was given to grow into is random.
        let is_unfit = size.record_bytes > size.rows * MOST_RESIDENT_ROW_BYTES / 2
            || slots.iter().any(|it| it.size().snug_bytes() > MOST_RESIDENT_SLOT_BYTES / 2);
        if is_unfit {
            residence.rest();
        }
        if is_unfit || !slots.iter().all(|slot| slot.is_whole()) {
            return None;
        }
        let spare_bytes = (free_bytes / 4).clamp(used_bytes / 3, used_bytes) + least_spare_bytes;
        residence.spare_bytes.store(spare_bytes, Relaxed);
        residence.is_recalled.store(false, Relaxed);
        residence.is_resident.store(true, Relaxed);
        let slots = slots.iter_mut().map(|slot| slot.hand_over()).collect();
        Some(ResidentTable { table: id, slots, spare_bytes })
    }

    /// What a table may take as a resident. A quarter of the cache stays free to give way at once,
    /// since a table comes back only when the epochs in flight are over.
    fn room_for(&self, table: &Table) -> usize {
        let resident = self.tables.iter().filter(|it| it.residence.is_resident.load(Relaxed));
        let taken = resident.map(|it| it.used_bytes.load(Relaxed) + it.residence.spare_bytes());
        let left_bytes = (self.share_bytes() / 4 * 3).saturating_sub(taken.sum());
        left_bytes.min(table.allowance_bytes.load(Relaxed))
    }

    /// Takes a table back, with its rows if they are up to date. Unless the engine has `ended`, it
    /// did not want the table, and is not offered it again at once.
    pub fn take_back(&self, id: TableId, rows: Option<Vec<PackedRows>>, has_ended: bool) {
        let (table, mut rows) = (self.table(id), rows.into_iter().flatten());
        // A slot may be loaded from RocksDB as soon as it is back, and must then miss no change.
        table.residence.is_resident.store(false, Relaxed);
        for slot in &table.slots {
            table.edit(&mut slot.write(), |slot, _| slot.take_back(rows.next()));
        }
        table.residence.spare_bytes.store(0, Relaxed);
        if !has_ended {
            table.residence.rest();
        }
    }

    pub(super) fn recall(&self, table: &Table) {
        if table.residence.is_resident.load(Relaxed) {
            table.residence.is_recalled.store(true, Relaxed);
            self.has_recalls.store(true, Release);
        }
    }

    /// The resident tables whose memory has come to be needed since the last call.
    pub fn take_recalls(&self) -> Vec<TableId> {
        if !self.has_recalls.swap(false, Acquire) {
            return Vec::new();
        }
        let tables = (0..=u8::MAX).map(TableId).zip(&self.tables);
        tables
            .filter(|(_, it)| it.residence.is_recalled.swap(false, Relaxed))
            .map(|it| it.0)
            .collect()
    }
}

impl Residence {
    fn rest(&self) {
        let rest = (2 * self.last_rest.load(Relaxed)).clamp(1, LONGEST_REST);
        self.last_rest.store(rest, Relaxed);
        self.rest_left.store(rest, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::super::Lookup;
    use super::*;

    const TABLE: TableId = TableId(0);
    const KEY: &[u8] = &[0, 0, 0, 7];

    fn scan(cache: &Cache, slot: u16, stored: &[u8]) {
        let Ok(()) = cache.warm(TABLE, slot, false, |each| {
            _ = slot == 0 && each(KEY, stored);
            Ok::<(), Infallible>(())
        });
    }

    #[test]
    fn a_slot_follows_checkpoints_from_the_moment_that_it_is_back() {
        let cache = Cache::new(1, 0..2, 1 << 20);
        cache.rebalance(&[Size::default()], |_| false);
        (0..2).for_each(|slot| scan(&cache, slot, b"old"));
        drop(cache.hand_over(TABLE).unwrap());
        std::thread::scope(|threads| {
            // While the second slot is busy, the first is loaded, and then a checkpoint comes.
            let _busy = cache.slot(TABLE, 1).read();
            threads.spawn(|| cache.take_back(TABLE, None, false));
            while cache.is_whole(TABLE) {
                std::thread::yield_now();
            }
            scan(&cache, 0, b"old");
            cache.change([(KEY, Some(&b"new"[..]))].into_iter());
        });
        cache.look_up(&[KEY], |lookup| assert!(matches!(lookup, Lookup::Hit(Some(b"new")))));
    }
}
