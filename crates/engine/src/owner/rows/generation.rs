//! A *generation* holds the rows that a shard has touched between two checkpoints. It is a map that
//! only grows, in small steps, and is freed all at once. The rows of resident tables have no cells
//! here, only a log of their writes.

use std::collections::BTreeMap;
use std::hint::black_box;

use ledgerline_protocol::{Scan, Spillable};

use super::index::{CellId, Index};
use super::scan::{Write, in_order_of, merge};
use super::sort_key::SortKey;
use super::write_log::WriteLog;
use crate::Spill;

/// With its share of the index.
const CELL_BYTES: usize = size_of::<Cell>() + 16;
const CELLS_PER_BLOCK: usize = 8192;
const FIRST_BLOCK_BYTES: usize = 4 << 10;
const LARGEST_BLOCK_BYTES: usize = 1 << 20;

pub(super) struct Generation {
    index: Index,
    cells: Vec<Vec<Cell>>,
    count: usize,
    /// Apart from the rows, so that finding and sorting keys does not page in rows that are spilled.
    keys: Arena,
    rows: Arena,
    ordered: Ordered,
    /// A row that is both here and in a written cell has its last value in the cell.
    pub log: WriteLog,
    /// The size of what was flushed before it, since the last checkpoint.
    pub flushed_bytes: u64,
}

/// The written cells of ordered tables, and the memory that this takes.
#[derive(Default)]
struct Ordered {
    rows: ByKey,
    deletes: ByKey,
    bytes: usize,
}

type ByKey = BTreeMap<SortKey, CellId>;

#[derive(Clone, Copy)]
struct Cell {
    key: ArenaAddress,
    row: ArenaAddress,
    row_bytes: u32,
    /// How long a row fits at `row`.
    room_bytes: u32,
    key_bytes: u16,
    state: State,
    written: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unfilled,
    /// The prefetch had no room for the row, and nothing has written it since.
    InStore,
    Absent,
    Present,
}

impl Generation {
    pub fn new(index: Index, overflow: Overflow) -> Generation {
        let log = WriteLog::new(overflow.clone());
        let overflow = Overflow { after_bytes: overflow.after_bytes / 2, ..overflow };
        let keys = Arena { overflow: overflow.clone(), ..Arena::default() };
        // A cell that has no row yet points into this empty block.
        let rows = Arena { blocks: vec![Vec::new()], overflow, ..Arena::default() };
        let (cells, count, ordered, flushed_bytes) = Default::default();
        Generation { index, cells, count, keys, rows, ordered, log, flushed_bytes }
    }

    /// Whether its keys, rows or log have outgrown their share of the memory.
    pub fn has_spilled(&self) -> bool {
        !self.keys.spilled.is_empty() || !self.rows.spilled.is_empty() || self.log.has_spilled()
    }

    /// Checks all of it that is spilled.
    pub fn check(&self) {
        let blocks = self.keys.spilled.values().chain(self.rows.spilled.values());
        blocks.chain(&self.log.full).for_each(|block| block.read(|_| ()));
    }

    pub fn cells(&self) -> usize {
        self.count
    }

    /// What waits for its checkpoint, in memory or not.
    pub fn bytes(&self) -> u64 {
        let bytes = self.count * CELL_BYTES + self.keys.bytes + self.rows.bytes + self.log.bytes;
        self.flushed_bytes + (bytes + self.ordered.bytes) as u64
    }

    /// The memory that it takes, or would if its logged writes had to be given cells.
    pub fn memory_bytes(&self) -> u64 {
        let unspilled = |arena: &Arena| arena.overflow.after_bytes.min(arena.bytes as u64);
        let bytes = (self.count + self.log.writes) * CELL_BYTES + self.ordered.bytes;
        bytes as u64 + self.log.memory_bytes() + unspilled(&self.keys) + unspilled(&self.rows)
    }

    #[inline]
    pub fn find(&self, hash: u64, key: &[u8]) -> Option<CellId> {
        self.index.candidates(hash).find(|&cell| self.key(self.cell(cell)) == key)
    }

    /// Brings all that finding these hashes will need into the CPU's cache. Each pass loads what
    /// the next one reads, and its loads don't depend on one another, so they are awaited together.
    pub fn warm(&self, hashes: &[u64], found: &mut Vec<CellId>) {
        black_box(hashes.iter().fold(0, |all, &hash| all ^ self.index.touch(hash)));
        found.clear();
        found.extend(hashes.iter().filter_map(|&hash| self.index.candidates(hash).next()));
        let cells = found.iter().map(|&cell| self.cell(cell));
        black_box(cells.clone().fold(0, |all, cell| all ^ cell.key_bytes));
        let touch = |arena: &Arena, ArenaAddress { block, offset }| {
            arena.blocks[block as usize].get(offset as usize).copied().unwrap_or(0)
        };
        black_box(
            cells.fold(0, |all, cell| {
                all ^ touch(&self.keys, cell.key) ^ touch(&self.rows, cell.row)
            }),
        );
    }

    #[inline]
    pub fn find_or_add(&mut self, hash: u64, key: &[u8]) -> CellId {
        self.find(hash, key).unwrap_or_else(|| self.add(hash, key))
    }

    /// Adds an unfilled cell for a key that has none.
    #[inline]
    pub fn add(&mut self, hash: u64, key: &[u8]) -> CellId {
        let cell = CellId::try_from(self.count).expect("a checkpoint comes long before 2^32 rows");
        if self.count.is_multiple_of(CELLS_PER_BLOCK) {
            self.cells.push(Vec::with_capacity(CELLS_PER_BLOCK));
        }
        let place = self.keys.push(key, key.len());
        self.cells[self.count / CELLS_PER_BLOCK].push(Cell {
            key: place,
            row: ArenaAddress { block: 0, offset: 0 },
            row_bytes: 0,
            room_bytes: 0,
            key_bytes: u16::try_from(key.len()).expect("keys are short"),
            state: State::Unfilled,
            written: false,
        });
        self.count += 1;
        self.index.insert(hash, cell);
        cell
    }

    /// A cell's row or absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, cell: CellId) -> Option<Option<&[u8]>> {
        let cell = self.cell(cell);
        (cell.state != State::InStore).then(|| self.row(cell))
    }

    #[inline]
    pub fn is_unfilled(&self, cell: CellId) -> bool {
        self.cell(cell).state == State::Unfilled
    }

    pub fn leave_in_store(&mut self, cell: CellId) {
        let cell = cell as usize;
        self.cells[cell / CELLS_PER_BLOCK][cell % CELLS_PER_BLOCK].state = State::InStore;
    }

    /// Gives a cell the value that it had before this generation.
    #[inline]
    pub fn fill(&mut self, cell: CellId, row: Option<&[u8]>) {
        self.put(cell, row, false);
    }

    #[inline]
    pub fn set(&mut self, cell: CellId, row: Option<&[u8]>) {
        self.put(cell, row, true);
    }

    /// Lets scans find a cell that is about to get a row, or else to be deleted.
    pub fn keep_in_order(&mut self, id: CellId, gets_row: bool) {
        let cell = *self.cell(id);
        let key = self.keys.get(cell.key, cell.key_bytes.into());
        let Ordered { rows, deletes, bytes } = &mut self.ordered;
        let (to, from) = if gets_row { (rows, deletes) } else { (deletes, rows) };
        if !cell.written {
            let key = SortKey::new(key);
            *bytes += key.bytes();
            to.insert(key, id);
        } else if gets_row != (cell.state == State::Present) {
            to.extend(from.remove_entry(&SortKey::new(key)));
        }
    }

    /// The writes within a scan's bounds, in its order.
    pub fn writes_within<'a>(&'a self, scan: &'a Scan) -> impl Iterator<Item = Write<'a>> {
        let runs = [&self.ordered.rows, &self.ordered.deletes].map(|it| self.within(it, scan));
        merge(runs.into_iter(), scan.is_descending)
    }

    /// The same without the deletes.
    pub fn rows_within<'a>(&'a self, scan: &'a Scan) -> impl Iterator<Item = Write<'a>> {
        self.within(&self.ordered.rows, scan)
    }

    fn within<'a>(&'a self, cells: &'a ByKey, scan: &'a Scan) -> impl Iterator<Item = Write<'a>> {
        let cells = cells.range(SortKey::new(&scan.start)..SortKey::new(&scan.end));
        let cells = in_order_of(scan, cells).map(|(_, &cell)| self.cell(cell));
        cells.map(|cell| (self.key(cell), self.row(cell)))
    }

    /// Moves the writes to some keys from their cells to the log, where later ones will follow them.
    pub fn log_writes(&mut self, is_moved: impl Fn(&[u8]) -> bool) {
        let Generation { cells, keys, rows, log, .. } = self;
        for cell in cells.iter_mut().flatten().filter(|cell| cell.written) {
            let key = keys.get(cell.key, cell.key_bytes.into());
            if is_moved(key) {
                let is_present = cell.state == State::Present;
                log.push(key, is_present.then(|| rows.get(cell.row, cell.row_bytes as usize)));
                cell.written = false;
            }
        }
    }

    /// The writes, of which a key's last counts.
    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        let is_left_out =
            |cell: &Cell| planted!("checkpoints-leave-out-deletes") && cell.state != State::Present;
        let written =
            self.cells.iter().flatten().filter(move |cell| cell.written && !is_left_out(cell));
        self.log.iter().chain(written.map(|cell| (self.key(cell), self.row(cell))))
    }

    #[inline]
    fn put(&mut self, cell: CellId, row: Option<&[u8]>, written: bool) {
        let cell =
            &mut self.cells[cell as usize / CELLS_PER_BLOCK][cell as usize % CELLS_PER_BLOCK];
        cell.written = written;
        let Some(row) = row else {
            cell.state = State::Absent;
            return;
        };
        cell.state = State::Present;
        cell.row_bytes = row.len() as u32;
        if cell.row_bytes <= cell.room_bytes
            && let Some(room) = self.rows.get_mut(cell.row, row.len())
        {
            room.copy_from_slice(row);
        } else {
            // With some slack, a row that keeps growing leaves little garbage behind.
            let room_bytes = row.len() + row.len() / 8 + 2;
            cell.row = self.rows.push(row, room_bytes);
            cell.room_bytes = room_bytes as u32;
        }
    }

    #[inline]
    fn cell(&self, cell: CellId) -> &Cell {
        &self.cells[cell as usize / CELLS_PER_BLOCK][cell as usize % CELLS_PER_BLOCK]
    }

    #[inline]
    fn key(&self, cell: &Cell) -> &[u8] {
        self.keys.get(cell.key, cell.key_bytes.into())
    }

    #[inline]
    fn row(&self, cell: &Cell) -> Option<&[u8]> {
        match cell.state {
            State::Present => Some(self.rows.get(cell.row, cell.row_bytes as usize)),
            State::Absent => None,
            State::Unfilled | State::InStore => panic!("a row was used before it was fetched"),
        }
    }
}

/// Bytes in blocks that never move.
#[derive(Default)]
struct Arena {
    /// One that is spilled is empty here, and is never written again.
    blocks: Vec<Vec<u8>>,
    spilled: BTreeMap<u32, Spillable>,
    bytes: usize,
    overflow: Overflow,
}

/// What a generation does with its blocks once it is large.
#[derive(Clone, Default)]
pub(super) struct Overflow {
    pub after_bytes: u64,
    pub spill: Spill,
}

#[derive(Clone, Copy)]
struct ArenaAddress {
    block: u32,
    offset: u32,
}

impl Arena {
    #[inline]
    fn push(&mut self, bytes: &[u8], room_bytes: usize) -> ArenaAddress {
        if self.blocks.last().is_none_or(|block| block.capacity() - block.len() < room_bytes) {
            self.add_block(room_bytes);
        }
        let last = self.blocks.len() - 1;
        let block = &mut self.blocks[last];
        let offset = block.len();
        block.extend_from_slice(bytes);
        block.resize(offset + room_bytes, 0);
        self.bytes += room_bytes;
        ArenaAddress { block: last as u32, offset: offset as u32 }
    }

    #[cold]
    fn add_block(&mut self, least_bytes: usize) {
        if self.bytes as u64 > self.overflow.after_bytes
            && let Some(full) = self.blocks.last_mut()
        {
            let spilled = self.overflow.spill.keep(std::mem::take(full));
            self.spilled.insert(self.blocks.len() as u32 - 1, spilled);
        }
        let block_bytes = self.bytes.clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES);
        self.blocks.push(Vec::with_capacity(block_bytes.max(least_bytes)));
    }

    #[inline]
    fn get(&self, place: ArenaAddress, length: usize) -> &[u8] {
        let range = place.offset as usize..place.offset as usize + length;
        let in_memory = self.blocks[place.block as usize].get(range.clone());
        in_memory.unwrap_or_else(|| self.spilled[&place.block].part(range))
    }

    /// `None` if its block is spilled.
    #[inline]
    fn get_mut(&mut self, place: ArenaAddress, length: usize) -> Option<&mut [u8]> {
        let start = place.offset as usize;
        self.blocks[place.block as usize].get_mut(start..start + length)
    }
}
