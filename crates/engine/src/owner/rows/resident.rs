//! A *resident* table has all of a shard's rows in the replica, where they change in place.
//!
//! Its rows need no cell and no fetch. Each write is also appended to a log, which is the table's
//! share of the next checkpoint.

use std::cell::Cell;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId, slot_of};
use ledgerline_protocol::saved::Row;
use ledgerline_protocol::{Epoch, Scan};

use super::handle::RowHandle;
use super::prefetch::{Loads, prefetch};
use super::probe::Probe;
use super::slot_rows::{Form, SlotRows};

/// A slot that is not ordered is copied whole when it grows, and an epoch waits for that.
pub const MOST_RESIDENT_SLOT_BYTES: usize = 8 << 20;

/// The log holds a row once for each epoch that writes it, and a generation holds it only once. That
/// costs too much memory for rows that are larger than this on average. An ordered table gains more by
/// being resident, so it may cost more.
pub fn most_resident_row_bytes(is_ordered: bool) -> usize {
    if is_ordered { 2048 } else { 512 }
}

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
    /// It leaves once a slot takes more.
    pub most_slot_bytes: usize,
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
    most_slot_bytes: usize,
    most_row_bytes: usize,
    has_large_slot: bool,
    /// Its recent writes, and the rows that were read if it is ordered. The older half is forgotten
    /// whenever there are `remembered_uses`.
    writes: usize,
    written_bytes: usize,
    inserts: usize,
    ordered_reads: Cell<usize>,
    remembered_uses: usize,
}

impl Resident {
    /// `table` has the slots from `first_slot` on.
    pub fn new(first_slot: u16, table: ResidentTable) -> Resident {
        let ResidentTable { slots, is_settled, most_slot_bytes, .. } = table;
        let rows: usize = slots.iter().map(SlotRows::len).sum();
        Resident {
            first_slot,
            bytes: slots.iter().map(SlotRows::memory_bytes).sum(),
            most_slot_bytes,
            most_row_bytes: most_resident_row_bytes(slots.iter().any(SlotRows::is_ordered)),
            slots,
            has_large_slot: false,
            writes: if is_settled { rows / 32 } else { 0 },
            written_bytes: 0,
            inserts: 0,
            ordered_reads: Cell::new(0),
            remembered_uses: (rows / 4).max(8 * LEAST_JUDGED_WRITES),
        }
    }

    #[inline(always)]
    pub fn slot(&self, slot: u16) -> &SlotRows {
        &self.slots[usize::from(slot - self.first_slot)]
    }

    /// Begins to load the fields of a key's slot. There are too many slots for those to stay cached.
    #[inline(always)]
    pub fn prefetch_slot(&self, key: &[u8]) {
        prefetch(&self.slots, usize::from(slot_of(key) - self.first_slot));
    }

    /// Adds what finding a key will need. Says whether [`Resident::aim_outside`] should follow.
    #[inline(always)]
    pub fn aim(&self, key: &[u8], probe: &Probe, handle: RowHandle, loads: &mut Loads) -> bool {
        let Form::Hashed(rows) = &self.slot(slot_of(key)).0 else { return false };
        rows.aim(probe, handle.place(), loads);
        rows.has_many_outside()
    }

    /// Adds the key's row, if that is too large for its place.
    #[inline]
    pub fn aim_outside(&self, key: &[u8], probe: &Probe, handle: RowHandle, loads: &mut Loads) {
        if let Form::Hashed(rows) = &self.slot(slot_of(key)).0 {
            rows.aim_outside(probe, handle.place(), loads);
        }
    }

    /// A key's row. Its handle learns where that is.
    #[inline(always)]
    pub fn get(&self, key: &[u8], probe: &Probe, handle: &mut RowHandle) -> Option<&[u8]> {
        match &self.slot(slot_of(key)).0 {
            Form::Hashed(rows) => {
                let place = rows.find(probe, handle.place()).ok()?;
                *handle = RowHandle::of_resident(place);
                Some(rows.row_at(place))
            }
            Form::Ordered(rows) => rows.get(&key[KEY_PREFIX_BYTES..]).inspect(|_| self.note_read()),
        }
    }

    /// As [`SlotRows::scan`].
    pub fn scan(&self, scan: &Scan, mut each: impl FnMut(&[u8], &[u8]) -> bool) {
        self.slot(slot_of(&scan.start)).scan(scan, |key, row| {
            self.note_read();
            each(key, row)
        });
    }

    fn note_read(&self) {
        self.ordered_reads.update(|reads| reads + 1);
    }

    /// Changes a row in place.
    #[inline(always)]
    pub fn set(&mut self, (key, row): Row, probe: &Probe, handle: RowHandle) {
        let number = usize::from(slot_of(key) - self.first_slot);
        let slot = &mut self.slots[number];
        self.writes += usize::from(row.is_some());
        self.written_bytes += row.map_or(0, <[u8]>::len);
        let mut found = Err(0);
        if let Form::Hashed(rows) = &mut slot.0 {
            found = rows.find(probe, handle.place());
            if rows.overwrite(found, probe, row) {
                return;
            }
        }
        let (bytes, count) = (slot.memory_bytes(), slot.len());
        match &mut slot.0 {
            Form::Hashed(rows) => rows.change(found, probe, row, number),
            Form::Ordered(rows) => rows.set(&key[KEY_PREFIX_BYTES..], row),
        }
        self.bytes = self.bytes + slot.memory_bytes() - bytes;
        self.has_large_slot |= slot.memory_bytes() > self.most_slot_bytes;
        self.inserts += slot.len().saturating_sub(count);
    }

    /// Judges its recent use, and says whether the table is better off in the state store. One that
    /// mostly gets new rows would soon outgrow its room, and a filter serves it as well. No filter
    /// serves a scan, so an ordered table stays while its rows are read.
    pub fn is_unfit(&mut self) -> bool {
        let reads = self.ordered_reads.get_mut();
        if self.writes + *reads > self.remembered_uses {
            [&mut self.writes, &mut self.written_bytes, &mut self.inserts, &mut *reads]
                .into_iter()
                .for_each(|count| *count /= 2);
        }
        self.has_large_slot
            || self.inserts > LEAST_JUDGED_WRITES.max((self.writes + *reads) / 4 * 3)
            || self.written_bytes > LEAST_JUDGED_BYTES.max(self.writes * self.most_row_bytes)
    }
}
