//! A *resident* table has all of a shard's rows in the replica, where they change in place.
//!
//! Its rows need no cell and no fetch. Each write is also appended to a log, which is the table's
//! share of the next checkpoint.

use ledgerline_api::erased::{TableId, slot_of};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::Row;

use super::handle::RowHandle;
use super::slot_rows::{Probe, SlotRows};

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
    pub slots: Vec<SlotRows>,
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
    pub slots: Vec<SlotRows>,
    /// The last epoch whose writes they may hold. They hold all writes of every checkpoint
    /// that the replica has handed over.
    pub epoch: Epoch,
}

/// A resident table's rows in one range of slots.
pub(super) struct Resident {
    first_slot: u16,
    pub slots: Vec<SlotRows>,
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
    pub fn new(first_slot: u16, slots: Vec<SlotRows>, is_settled: bool) -> Resident {
        let rows: usize = slots.iter().map(|slot| slot.len()).sum();
        Resident {
            first_slot,
            bytes: slots.iter().map(SlotRows::memory_bytes).sum(),
            slots,
            has_large_slot: false,
            writes: if is_settled { rows / 32 } else { 0 },
            written_bytes: 0,
            inserts: 0,
            remembered_writes: (rows / 4).max(8 * LEAST_JUDGED_WRITES),
        }
    }

    #[inline]
    pub fn slot(&self, slot: u16) -> &SlotRows {
        &self.slots[usize::from(slot - self.first_slot)]
    }

    #[inline(always)]
    pub fn prefetch(&self, key: &[u8], probe: &Probe, handle: RowHandle) {
        self.slot(slot_of(key)).prefetch(probe, handle.place());
    }

    /// A key's row. Its handle learns where that is.
    #[inline(always)]
    pub fn get(&self, key: &[u8], probe: &Probe, handle: &mut RowHandle) -> Option<&[u8]> {
        let slot = self.slot(slot_of(key));
        let place = slot.find(probe, handle.place()).ok()?;
        *handle = RowHandle::of_resident(place);
        Some(slot.row_at(place))
    }

    /// Changes a row in place.
    #[inline(always)]
    pub fn set(&mut self, (key, row): Row, probe: &Probe, handle: RowHandle) {
        let number = usize::from(slot_of(key) - self.first_slot);
        let slot = &mut self.slots[number];
        self.writes += usize::from(row.is_some());
        self.written_bytes += row.map_or(0, <[u8]>::len);
        let (bytes, rows) = (slot.memory_bytes(), slot.len());
        if slot.store(probe, handle.place(), row, number) {
            self.bytes = self.bytes + slot.memory_bytes() - bytes;
            self.has_large_slot |= slot.memory_bytes() > MOST_RESIDENT_SLOT_BYTES;
            self.inserts += slot.len().saturating_sub(rows);
        }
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
