//! What the cache knows about one slot of one table, and how it gives way when memory runs short.

use std::hint::black_box;
use std::ops::BitXor;

use ledgerline_engine::packed::{PackedRows, ROOM_PERCENT, Records, Size, key_hash};

use super::GROUP_KEYS;

/// The memory that a slot may take now.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    /// Its even share of the table's allowance.
    pub share_bytes: usize,
    /// What it may take in order to stay whole. Placement can make slots very uneven.
    pub whole_bytes: usize,
}

impl Limit {
    /// A slot that evicts stays a little under its share, so that it is not rebuilt each time the
    /// share dips.
    fn evicting_bytes(self) -> usize {
        self.share_bytes - self.share_bytes / 16
    }

    /// What to give a whole slot that is loaded or rebuilt.
    fn whole_slot_bytes(self, size: Size) -> usize {
        roomy_bytes(size).min(self.share_bytes.max(size.snug_bytes()))
    }
}

fn roomy_bytes(size: Size) -> usize {
    size.packed_bytes() * (100 + rand::random_range(ROOM_PERCENT)) / 100
}

/// What follows when a key is not among a slot's cached rows.
#[derive(Default)]
enum Coverage {
    /// Nothing.
    #[default]
    Unknown,
    /// The row is absent.
    Whole,
    /// Nothing: the engine has all the rows, which took this much when it got them.
    Resident { bytes: usize },
}

/// The cache's answer for one key.
pub(super) enum Answer<'a> {
    Present(&'a [u8]),
    Absent,
    Unknown,
}

#[derive(Default)]
pub(super) struct Slot {
    rows: PackedRows,
    coverage: Coverage,
    /// Rises with every change of the stored rows. What was read from RocksDB may be cached only
    /// if this has not moved since before the read.
    version: u64,
    /// Roughly what RocksDB holds, unless the slot is whole. Zero until the first scan.
    stored: Size,
}

impl Slot {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Whether all its rows are in memory, here or in the engine.
    pub fn is_whole(&self) -> bool {
        matches!(self.coverage, Coverage::Whole | Coverage::Resident { .. })
    }

    /// Whether its rows were found not to fit.
    pub fn has_overflowed(&self) -> bool {
        !self.is_whole() && self.stored.rows > 0
    }

    fn is_resident(&self) -> bool {
        matches!(self.coverage, Coverage::Resident { .. })
    }

    pub fn memory_bytes(&self) -> usize {
        match self.coverage {
            Coverage::Resident { bytes } => bytes,
            _ => self.rows.memory_bytes(),
        }
    }

    /// The rows that it holds.
    pub fn size(&self) -> Size {
        self.rows.live()
    }

    /// Gives the rows of a whole slot away. It then answers nothing and follows no change.
    pub fn hand_over(&mut self) -> PackedRows {
        self.coverage = Coverage::Resident { bytes: self.memory_bytes() };
        self.version += 1;
        std::mem::take(&mut self.rows)
    }

    /// Takes back the rows that it gave away, if they are up to date.
    pub fn take_back(&mut self, rows: Option<PackedRows>) {
        let was_resident = self.is_resident();
        self.forget();
        if let Some(rows) = rows.filter(|_| was_resident) {
            (self.rows, self.coverage) = (rows, Coverage::Whole);
        }
    }

    /// Loads the first thing that [`Slot::get`] will need.
    #[inline]
    pub fn touch(&self, hash: u64) -> u32 {
        self.rows.touch_cell(hash)
    }

    /// Where the record that [`Slot::get`] will need most likely is.
    #[inline]
    pub fn likely_offset(&self, hash: u64) -> Option<usize> {
        self.rows.likely_offset(hash)
    }

    #[inline]
    pub fn touch_record(&self, offset: usize) -> u32 {
        self.rows.touch_record(offset)
    }

    #[inline]
    pub fn get(&self, hash: u64, key: &[u8]) -> Answer<'_> {
        match self.rows.get(hash, key, !self.is_whole()) {
            Some(value) => Answer::Present(value),
            None if matches!(self.coverage, Coverage::Whole) => Answer::Absent,
            None => Answer::Unknown,
        }
    }

    /// Loads what changing these keys will need, with all the waits for memory overlapping.
    pub fn touch_all(&self, hashes: impl Iterator<Item = u64> + Clone) {
        let cells = hashes.clone().map(|hash| self.touch(hash));
        black_box(cells.fold(0, BitXor::bitxor));
        let mut offsets = [None; GROUP_KEYS];
        offsets
            .iter_mut()
            .zip(hashes)
            .for_each(|(offset, hash)| *offset = self.likely_offset(hash));
        let records = offsets.iter().flatten().map(|&offset| self.touch_record(offset));
        black_box(records.fold(0, BitXor::bitxor));
    }

    /// Follows a change that RocksDB has already taken.
    pub fn change(&mut self, hash: u64, key: &[u8], value: Option<&[u8]>, limit: Limit) {
        self.version += 1;
        if self.is_resident() {
            return;
        }
        let Some(value) = value else { return self.rows.remove(hash, key) };
        self.keep(hash, key, value, limit);
    }

    /// Caches a row, making room if it can.
    pub fn keep(&mut self, hash: u64, key: &[u8], value: &[u8], limit: Limit) {
        if self.rows.put(hash, key, value) {
            return;
        }
        let row = Size::of_row(key, value);
        // One large row must not cost a rebuild that evicts all the others.
        if !self.is_whole() && row.packed_bytes() > limit.evicting_bytes() / 4 {
            return;
        }
        self.rebuild(row, limit);
        let kept = self.rows.put(hash, key, value);
        assert!(kept || !self.is_whole(), "a whole slot was rebuilt without room for its next row");
    }

    /// Shrinks the slot if it is over its limit.
    pub fn trim(&mut self, limit: Limit) {
        let most_bytes = if self.is_whole() { limit.whole_bytes } else { limit.share_bytes };
        if self.memory_bytes() > most_bytes && !self.is_resident() {
            self.rebuild(Size::default(), limit);
        }
    }

    pub fn forget(&mut self) {
        *self = Slot { version: self.version + 1, ..Slot::default() };
    }

    /// Moves the rows to a table with room for `extra` and about a third more.
    fn rebuild(&mut self, extra: Size, limit: Limit) {
        let needed = self.rows.live().plus(extra);
        if self.is_whole() && needed.snug_bytes() > limit.whole_bytes {
            self.stored = needed;
            self.coverage = Coverage::Unknown;
        }
        let (bytes, evict_bytes) = if self.is_whole() {
            (limit.whole_slot_bytes(needed), 0)
        } else {
            let roomy_bytes = roomy_bytes(needed);
            let bytes = roomy_bytes.min(limit.evicting_bytes());
            (bytes, needed.record_bytes * (roomy_bytes - bytes) / roomy_bytes.max(1))
        };
        let mut rows = PackedRows::with_bytes(bytes, needed);
        self.rows.copy_to(&mut rows, evict_bytes);
        let is_complete = rows.live().rows == self.rows.live().rows;
        assert!(is_complete || !self.is_whole(), "a whole slot lost rows in a rebuild");
        self.rows = rows;
    }

    /// Whether a scan would make the slot whole.
    pub fn gains_from_scan(&self, limit: Limit, table: Size) -> bool {
        // Deletions don't show in `stored`, but no slot is larger than its table.
        let whole_bytes = self.stored.snug_bytes().min(table.snug_bytes());
        !self.is_whole() && whole_bytes + whole_bytes / 4 <= limit.whole_bytes
    }

    /// Takes what a scan found, and returns what that replaces.
    pub fn adopt(&mut self, mut scanned: Slot) -> Slot {
        // Rows that were written and read of late are worth more than a scan's first few.
        if !scanned.is_whole() && self.stored.rows > 0 {
            std::mem::swap(&mut scanned.rows, &mut self.rows);
        }
        scanned.version = self.version;
        std::mem::replace(self, scanned)
    }
}

/// Builds a slot from all its stored rows, outside any lock.
pub(super) struct Scan {
    limit: Limit,
    /// The first rows, as many as fit.
    records: Records,
    hashes: Vec<u64>,
    seen: Size,
}

impl Scan {
    pub fn new(limit: Limit) -> Scan {
        Scan { limit, records: Records::default(), hashes: Vec::new(), seen: Size::default() }
    }

    /// Takes the next row. Returns false once the slot is too large.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> bool {
        self.seen = self.seen.plus(Size::of_row(key, value));
        self.hashes.push(key_hash(key));
        if self.fits() {
            self.records.push(key, value);
        }
        self.fits()
    }

    fn fits(&self) -> bool {
        self.seen.snug_bytes() <= self.limit.whole_bytes
    }

    pub fn finish(self) -> Slot {
        let mut slot = Slot { stored: self.seen, ..Slot::default() };
        if self.fits() {
            slot.coverage = Coverage::Whole;
        } else {
            // The size is unknown, so the slot waits for much more memory before another try.
            slot.stored = self.seen.plus(self.seen);
        }
        let room_bytes = self.limit.evicting_bytes();
        let bytes = match slot.coverage {
            Coverage::Whole => self.limit.whole_slot_bytes(self.seen),
            // So few arbitrary rows would answer almost nothing. Recent ones take the room in time.
            _ if room_bytes < self.seen.snug_bytes() / 4 => return slot,
            _ => room_bytes,
        };
        slot.rows = PackedRows::with_bytes(bytes, self.seen);
        for ((_, key, value), &hash) in self.records.iter().zip(&self.hashes) {
            if !slot.rows.add(hash, key, value) {
                assert!(!slot.is_whole(), "a whole slot was built without room for its rows");
                break;
            }
        }
        slot
    }
}
