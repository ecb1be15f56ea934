//! The cached rows of one table and slot: records packed in one buffer, found through four-byte
//! cells.
//!
//! A row costs its own bytes, two for its lengths and five for its cell. Nothing grows bit by bit.
//! When the buffer or the index is full, the rows are copied to larger ones, which also drops
//! overwritten records and, if the cache needs that, the oldest rows that nobody has read.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use ledgerline_engine::SlotRows;

/// The room that a load or a rebuild leaves. Slots fill evenly, so with the same room they would all need
/// their next rebuild, and its fresh memory, at the same moment.
const ROOM_PERCENT: Range<usize> = 18..48;

/// The most that one slot's rows may take. A cell must hold an offset and still have a tag.
pub const MAX_BYTES: usize = 256 << 20;

// A cell is [OCCUPIED][READ][tag][offset], and the tag takes the bits that the offset leaves.
const EMPTY: u32 = 0;
const REMOVED: u32 = 1;
const OCCUPIED: u32 = 1 << 31;
const READ: u32 = 1 << 30;

/// At most four cells in five are used.
const INDEX_BYTES_PER_ROW: usize = 5;
/// Covers the rounding when a few bytes are split between the buffer and the index.
const SPARE_BYTES: usize = 32;
/// A length byte with this value is followed by the real length, in four bytes.
const LONG: u8 = u8::MAX;

/// Hashes a key without its table and slot. It is seeded per process, so that nobody can choose
/// keys that collide. The seed decides only which cell a row has: never a size, nor any order.
#[inline]
pub fn key_hash(key: &[u8]) -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
    xxhash_rust::xxh3::xxh3_64_with_seed(key, *SEED)
}

/// A number of rows, and the bytes of their records.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    /// How many rows there are.
    pub rows: usize,
    /// Their keys and values, with the lengths of both.
    pub record_bytes: usize,
}

impl Size {
    /// Short rows whose keys and values have `bytes` in all.
    pub fn of_rows(rows: usize, bytes: usize) -> Size {
        Size { rows, record_bytes: bytes + 2 * rows }
    }

    /// One row.
    #[inline]
    pub fn of_row(key: &[u8], value: &[u8]) -> Size {
        let bytes = |part: &[u8]| part.len() + if part.len() < LONG.into() { 1 } else { 5 };
        Size { rows: 1, record_bytes: bytes(key) + bytes(value) }
    }

    /// Both together.
    #[inline]
    pub fn plus(self, other: Size) -> Size {
        Size { rows: self.rows + other.rows, record_bytes: self.record_bytes + other.record_bytes }
    }

    /// The memory that these rows take when there is no room for one more.
    pub fn packed_bytes(self) -> usize {
        match self.rows {
            0 => 0,
            rows => self.record_bytes + rows * INDEX_BYTES_PER_ROW + SPARE_BYTES,
        }
    }

    /// What to give them so that they can grow. Neighbouring slots should differ in `stagger`.
    pub fn roomy_bytes(self, stagger: usize) -> usize {
        self.packed_bytes() * (100 + ROOM_PERCENT.start + stagger * 7 % ROOM_PERCENT.len()) / 100
    }
}

/// Records laid end to end: the key's length, the key, the value's length, the value.
#[derive(Default)]
pub struct Records(pub Vec<u8>);

impl Records {
    /// Adds a record.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        for part in [key, value] {
            if part.len() < LONG.into() {
                self.0.push(part.len() as u8);
            } else {
                self.0.push(LONG);
                self.0.extend_from_slice(&(part.len() as u32).to_le_bytes());
            }
            self.0.extend_from_slice(part);
        }
    }

    /// Every record's offset, key and value, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[u8], &[u8])> + Clone {
        let mut next = 0;
        std::iter::from_fn(move || {
            let offset = next;
            (offset < self.0.len()).then(|| {
                let key = self.part(offset);
                let value = self.part(key.end);
                next = value.end;
                (offset, &self.0[key], &self.0[value])
            })
        })
    }

    /// The records as a slot of a resident table. Their keys must all differ.
    pub fn to_slot(&self, slot: u16, is_ordered: bool) -> SlotRows {
        SlotRows::of(self.iter().map(|(_, key, row)| (key, row)), is_ordered, slot.into())
    }

    #[inline(always)]
    fn part(&self, offset: usize) -> Range<usize> {
        let bytes = &self.0[offset..];
        let (start, length) = match bytes[0] {
            LONG => (5, u32::from_le_bytes([bytes[1], bytes[2], bytes[3], bytes[4]]) as usize),
            length => (1, length.into()),
        };
        offset + start..offset + start + length
    }
}

/// Most keys are a few bytes long, and comparing them here is quicker than calling the C library.
#[inline]
fn is_same(left: &[u8], right: &[u8]) -> bool {
    let ends = |bytes: &[u8]| Some((*bytes.first_chunk::<4>()?, *bytes.last_chunk::<4>()?));
    left.len() == right.len()
        && match left.len() {
            ..4 => left.iter().zip(right).all(|(left, right)| left == right),
            4..=8 => ends(left) == ends(right),
            _ => left == right,
        }
}

/// A hash table of rows with a fixed size and linear probing.
#[derive(Default)]
pub struct PackedRows {
    /// Atomic only so that readers can set `READ`.
    cells: Box<[AtomicU32]>,
    records: Records,
    offset_mask: u32,
    /// How many more cells may be taken. Some always stay empty, which ends every search.
    free_cells: u32,
    live: Size,
}

impl PackedRows {
    /// An empty table of at most `bytes`, shaped for rows as long as those of `sample`.
    pub fn with_bytes(bytes: usize, sample: Size) -> PackedRows {
        if sample.rows == 0 || bytes <= SPARE_BYTES {
            return PackedRows::default();
        }
        let bytes = bytes.min(MAX_BYTES);
        let sample_bytes = sample.packed_bytes() - SPARE_BYTES;
        let rows = (bytes - SPARE_BYTES) * sample.rows / sample_bytes;
        let cells = rows * INDEX_BYTES_PER_ROW / size_of::<u32>() + 1;
        let buffer_bytes = bytes - cells * size_of::<u32>();
        PackedRows {
            cells: (0..cells).map(|_| AtomicU32::new(EMPTY)).collect(),
            records: Records(Vec::with_capacity(buffer_bytes)),
            offset_mask: buffer_bytes.next_power_of_two() as u32 - 1,
            free_cells: rows as u32,
            live: Size::default(),
        }
    }

    /// The rows, without overwritten records.
    #[inline]
    pub fn live(&self) -> Size {
        self.live
    }

    /// What the index and the buffer take.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.cells) + self.records.0.capacity()
    }

    /// Loads the cell where the search for `hash` starts, so that it is in the CPU's cache later.
    #[inline]
    pub fn touch_cell(&self, hash: u64) -> u32 {
        self.bits_in(self.first_cell(hash))
    }

    /// The offset of the record that most likely has this hash.
    #[inline]
    pub fn likely_offset(&self, hash: u64) -> Option<usize> {
        self.search(hash, |_| true).ok().map(|cell| self.offset_in(cell))
    }

    /// Loads a record's first bytes, so that they are in the CPU's cache later.
    #[inline]
    pub fn touch_record(&self, offset: usize) -> u32 {
        let byte = |offset| self.records.0.get(offset).copied().unwrap_or(0);
        (byte(offset) ^ byte(offset + 20)).into()
    }

    /// The value under `key`. With `mark`, the row will survive the next eviction.
    #[inline]
    pub fn get(&self, hash: u64, key: &[u8], mark: bool) -> Option<&[u8]> {
        let cell = self.find(hash, key).ok()?;
        if mark {
            self.cells[cell].store(self.cells[cell].load(Relaxed) | READ, Relaxed);
        }
        Some(&self.records.0[self.value_in(cell)])
    }

    /// Sets a row, or returns false if there is no room. Either way its old value is gone.
    #[inline]
    pub fn put(&mut self, hash: u64, key: &[u8], value: &[u8]) -> bool {
        match self.find(hash, key) {
            Ok(cell) => {
                let old = self.value_in(cell);
                if old.len() == value.len() {
                    self.records.0[old].copy_from_slice(value);
                    return true;
                }
                self.vacate(cell);
                self.occupy(cell, hash, key, value)
            }
            Err(cell) => self.occupy_empty(cell, hash, key, value),
        }
    }

    /// As [`PackedRows::put`], for a key that is known to be new.
    #[inline]
    pub fn add(&mut self, hash: u64, key: &[u8], value: &[u8]) -> bool {
        let (Ok(cell) | Err(cell)) = self.search(hash, |_| false);
        self.occupy_empty(cell, hash, key, value)
    }

    /// Deletes a row, if it is here.
    pub fn remove(&mut self, hash: u64, key: &[u8]) {
        if let Ok(cell) = self.find(hash, key) {
            self.vacate(cell);
        }
    }

    /// Copies the rows to an empty `target`, leaving out `evict_bytes` of records: the oldest that
    /// are unread.
    pub fn copy_to(&self, target: &mut PackedRows, mut evict_bytes: usize) {
        let mut left_bytes = self.live.record_bytes;
        for (read, key, value) in self.live_rows() {
            let bytes = Size::of_row(key, value).record_bytes;
            if evict_bytes > 0 && (!read || left_bytes <= evict_bytes) {
                evict_bytes = evict_bytes.saturating_sub(bytes);
            } else {
                target.add(key_hash(key), key, value);
            }
            left_bytes -= bytes;
        }
    }

    /// Whether each row was read, its key and its value, oldest first.
    fn live_rows(&self) -> impl Iterator<Item = (bool, &[u8], &[u8])> {
        // One bit for each byte of the records. A record has at least two bytes: the first one's
        // bit says that it is live, and the second one's that it was read.
        let mut marks = vec![0u64; self.records.0.len() / 64 + 1];
        for bits in self.cells.iter().map(|cell| cell.load(Relaxed)) {
            let offset = (bits & self.offset_mask) as usize;
            marks[offset / 64] |= u64::from(bits & OCCUPIED != 0) << (offset % 64);
            if bits & READ != 0 {
                marks[(offset + 1) / 64] |= 1 << ((offset + 1) % 64);
            }
        }
        let is_marked = move |offset: usize| marks[offset / 64] >> (offset % 64) & 1 != 0;
        self.records.iter().filter_map(move |(offset, key, value)| {
            let row = (is_marked(offset + 1), key, value);
            is_marked(offset).then_some(row)
        })
    }

    #[inline]
    fn occupy_empty(&mut self, cell: usize, hash: u64, key: &[u8], value: &[u8]) -> bool {
        let done = self.free_cells > 0 && self.occupy(cell, hash, key, value);
        self.free_cells -= u32::from(done);
        done
    }

    #[inline]
    fn occupy(&mut self, cell: usize, hash: u64, key: &[u8], value: &[u8]) -> bool {
        let (offset, size) = (self.records.0.len(), Size::of_row(key, value));
        if offset + size.record_bytes > self.records.0.capacity() {
            return false;
        }
        self.records.push(key, value);
        *self.cells[cell].get_mut() = self.tag(hash) | offset as u32;
        self.live = self.live.plus(size);
        true
    }

    fn vacate(&mut self, cell: usize) {
        self.live.rows -= 1;
        self.live.record_bytes -= self.value_in(cell).end - self.offset_in(cell);
        *self.cells[cell].get_mut() = REMOVED;
    }

    #[inline]
    fn find(&self, hash: u64, key: &[u8]) -> Result<usize, usize> {
        self.search(hash, |offset| is_same(&self.records.0[self.records.part(offset)], key))
    }

    /// The first cell with this hash's tag whose offset is accepted, or else the empty cell after.
    #[inline]
    fn search(&self, hash: u64, accept: impl Fn(usize) -> bool) -> Result<usize, usize> {
        let tag = self.tag(hash);
        let mut cell = self.first_cell(hash);
        loop {
            let bits = self.bits_in(cell);
            if bits == EMPTY {
                return Err(cell);
            }
            if bits & !(READ | self.offset_mask) == tag
                && accept((bits & self.offset_mask) as usize)
            {
                return Ok(cell);
            }
            cell = if cell + 1 == self.cells.len() { 0 } else { cell + 1 };
        }
    }

    #[inline]
    fn bits_in(&self, cell: usize) -> u32 {
        self.cells.get(cell).map_or(EMPTY, |cell| cell.load(Relaxed))
    }

    #[inline]
    fn first_cell(&self, hash: u64) -> usize {
        (((hash >> 32) * self.cells.len() as u64) >> 32) as usize
    }

    #[inline]
    fn tag(&self, hash: u64) -> u32 {
        (hash as u32 | OCCUPIED) & !(READ | self.offset_mask)
    }

    #[inline]
    fn offset_in(&self, cell: usize) -> usize {
        (self.cells[cell].load(Relaxed) & self.offset_mask) as usize
    }

    #[inline]
    fn value_in(&self, cell: usize) -> Range<usize> {
        self.records.part(self.records.part(self.offset_in(cell)).end)
    }
}
