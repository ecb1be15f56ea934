//! A *resident* table has all of a shard's rows in the replica, where they change in place.
//!
//! Its rows need no cell and no fetch. Each write is also appended to a log, which is the table's
//! share of the next checkpoint.

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of};
use ledgerline_protocol::Epoch;

use super::packed::{Aim, PackedRows};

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
    /// By how much it may grow, until an [`Input::Room`](crate::Input::Room) says otherwise.
    pub spare_bytes: usize,
    /// Whether leaving would be expensive, so that a short burst of new rows is no reason to.
    pub is_settled: bool,
}

/// A table that is resident no longer.
pub struct EvictedTable {
    /// Which one it is.
    pub table: TableId,
    /// All of its rows, for each of the shard's slots.
    pub slots: Vec<PackedRows>,
    /// The last epoch whose writes they may hold. They hold all writes of the epochs before it, and
    /// of every checkpoint that the replica has handed over.
    pub epoch: Epoch,
}

/// A resident table's rows in one range of slots.
pub(super) struct Resident {
    first_slot: u16,
    pub slots: Vec<PackedRows>,
    /// What the slots take.
    pub bytes: usize,
    has_large_slot: bool,
    /// Its recent writes. The older half is forgotten whenever there are `remembered_writes`.
    writes: usize,
    written_bytes: usize,
    inserts: usize,
    remembered_writes: usize,
}

impl Resident {
    pub fn new(first_slot: u16, slots: Vec<PackedRows>, is_settled: bool) -> Resident {
        let rows: usize = slots.iter().map(|slot| slot.live().rows).sum();
        Resident {
            first_slot,
            bytes: slots.iter().map(PackedRows::memory_bytes).sum(),
            slots,
            has_large_slot: false,
            writes: if is_settled { rows / 32 } else { 0 },
            written_bytes: 0,
            inserts: 0,
            remembered_writes: (rows / 4).max(8 * LEAST_JUDGED_WRITES),
        }
    }

    #[inline]
    pub fn slot(&self, slot: u16) -> &PackedRows {
        &self.slots[usize::from(slot - self.first_slot)]
    }

    #[inline]
    pub fn slot_of(&self, key: &[u8]) -> &PackedRows {
        self.slot(slot_of(key))
    }

    /// Changes a row in place.
    #[inline]
    pub fn set(&mut self, aim: Aim, key: &[u8], row: Option<&[u8]>) {
        let number = usize::from(slot_of(key) - self.first_slot);
        let (slot, key) = (&mut self.slots[number], &key[KEY_PREFIX_BYTES..]);
        let Some(row) = row else { return slot.remove(aim.hash, key) };
        self.writes += 1;
        self.written_bytes += row.len();
        if slot.overwrite(aim, key, row) {
            return;
        }
        let (bytes, rows) = (slot.memory_bytes(), slot.live().rows);
        assert!(slot.set(aim.hash, key, row, number), "a table leaves long before a slot is full");
        self.bytes = self.bytes + slot.memory_bytes() - bytes;
        self.has_large_slot |= slot.memory_bytes() > MOST_RESIDENT_SLOT_BYTES;
        self.inserts += slot.live().rows - rows;
    }

    /// Judges its recent writes, and says whether the table is better off in the state store. One
    /// that mostly gets new rows would soon outgrow its room, and a filter serves it as well.
    pub fn is_unfit(&mut self) -> bool {
        if self.writes > self.remembered_writes {
            self.writes /= 2;
            self.written_bytes /= 2;
            self.inserts /= 2;
        }
        self.has_large_slot
            || self.inserts > LEAST_JUDGED_WRITES.max(self.writes / 4 * 3)
            || self.written_bytes > LEAST_JUDGED_BYTES.max(self.writes * MOST_RESIDENT_ROW_BYTES)
    }
}
