//! A *resident* table has all of a shard's rows in the replica, where they change in place.
//!
//! The state store hands over a table that its cache holds whole, and keeps no copy in memory. The
//! replica then needs no cell and no fetch for its rows, and appends each write to a log, which is
//! the table's share of the next checkpoint. A table that outgrows its room goes back. No result
//! and no payload depends on which tables are resident, so a shard's replicas may differ in that.

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of};

use super::packed::{Aim, PackedRows};
use crate::Epoch;

/// A slot is copied whole when it grows, and an epoch waits for that.
pub const MOST_RESIDENT_SLOT_BYTES: usize = 8 << 20;
/// The log holds a row once for each epoch that writes it, and a generation holds it only once.
/// That costs too much memory for rows that are larger than this on average.
pub const MOST_RESIDENT_ROW_BYTES: usize = 512;

/// Fewer writes than this, or fewer bytes of them, say nothing about a table.
const LEAST_JUDGED_WRITES: usize = 2048;
const LEAST_JUDGED_BYTES: usize = 256 << 10;

/// A table that is to become resident.
pub struct ResidentTable {
    /// Which one it is.
    pub table: TableId,
    /// All of its rows, for each of the shard's slots. A row may be as of any epoch from the last
    /// checkpoint that the replica knows to be stored, up to the last that it has written.
    pub slots: Vec<PackedRows>,
    /// By how much it may grow. It overshoots by what the epochs in flight add.
    pub spare_bytes: usize,
}

/// A table that is resident no longer.
pub struct EvictedTable {
    /// Which one it is.
    pub table: TableId,
    /// All of its rows, for each of the shard's slots. `None` if they are not up to date.
    pub slots: Option<Vec<PackedRows>>,
    /// The last epoch whose writes they may hold. They hold all writes of the epochs before it, and
    /// of every checkpoint that the replica has handed over.
    pub epoch: Epoch,
}

/// A resident table's rows in one range of slots.
pub(crate) struct Resident {
    first_slot: u16,
    slots: Vec<PackedRows>,
    /// What is left of its room to grow. It is negative once that is used up.
    spare_bytes: isize,
    has_large_slot: bool,
    /// Since it arrived.
    writes: usize,
    written_bytes: usize,
    inserts: usize,
    /// Whether it has refused a write. Generations then take all of its writes, and they come
    /// before it in every read, until it is evicted.
    pub is_stale: bool,
}

impl Resident {
    pub fn new(first_slot: u16, slots: Vec<PackedRows>, spare_bytes: usize) -> Resident {
        Resident {
            first_slot,
            slots,
            spare_bytes: spare_bytes.try_into().unwrap_or(isize::MAX),
            has_large_slot: false,
            writes: 0,
            written_bytes: 0,
            inserts: 0,
            is_stale: false,
        }
    }

    /// A key's slot, and an aim that has yet to be [taken](PackedRows::aim).
    #[inline]
    pub fn locate(&self, key: &[u8]) -> (&PackedRows, Aim) {
        let slot = &self.slots[usize::from(slot_of(key) - self.first_slot)];
        (slot, Aim::at(&key[KEY_PREFIX_BYTES..]))
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let (slot, aim) = self.locate(key);
        slot.get(aim.hash, &key[KEY_PREFIX_BYTES..], false)
    }

    /// Changes a row in place. It refuses once the table is over its room by `excess_bytes`, and
    /// the row may then have lost its old value.
    #[inline]
    pub fn set(&mut self, aim: Aim, key: &[u8], row: Option<&[u8]>, excess_bytes: usize) -> bool {
        let number = usize::from(slot_of(key) - self.first_slot);
        let (slot, key) = (&mut self.slots[number], &key[KEY_PREFIX_BYTES..]);
        let Some(row) = row else {
            slot.remove(aim.hash, key);
            return true;
        };
        self.writes += 1;
        self.written_bytes += row.len();
        if slot.overwrite(aim, key, row) {
            return true;
        }
        let (bytes, rows) = (slot.memory_bytes(), slot.live().rows);
        if self.spare_bytes.saturating_add_unsigned(excess_bytes) < row.len() as isize
            || !slot.set(aim.hash, key, row, number * 7)
        {
            return false;
        }
        if slot.memory_bytes() != bytes {
            let grown_bytes = slot.memory_bytes() as isize - bytes as isize;
            self.spare_bytes = self.spare_bytes.saturating_sub(grown_bytes);
            self.has_large_slot |= slot.memory_bytes() > MOST_RESIDENT_SLOT_BYTES;
        }
        self.inserts += slot.live().rows - rows;
        true
    }

    /// Whether the table is better off in the state store. One that mostly gets new rows would soon
    /// outgrow its room, and a filter of its keys serves it as well.
    pub fn should_leave(&self) -> bool {
        self.is_stale
            || self.spare_bytes < 0
            || self.has_large_slot
            || self.inserts > LEAST_JUDGED_WRITES.max(self.writes / 4 * 3)
            || self.written_bytes > LEAST_JUDGED_BYTES.max(self.writes * MOST_RESIDENT_ROW_BYTES)
    }

    pub fn into_slots(self) -> Vec<PackedRows> {
        self.slots
    }
}
