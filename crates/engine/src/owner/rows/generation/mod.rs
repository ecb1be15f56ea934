//! A *generation* holds the rows that a range has touched between two checkpoints. It is a map that
//! only grows, in small steps, and is freed all at once.
//!
//! | a row that is | lies in |
//! | --- | --- |
//! | written in a resident table | the log, where nothing looks for it |
//! | new, small and unordered | the log, where the index finds it |
//! | anything else, such as fetched or written again | a *cell*, where it changes in place |
//!
//! A row that is both in the log and in a written cell has its last value in the cell.

mod in_order;
mod writes;

use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::Row;

use self::in_order::InOrder;
use super::arena::{Arena, ArenaAddress};
use super::index::{Index, RowId};
use super::prefetch::{BURST_KEYS, Loads};
use super::write_log::{Position, WriteLog};
use crate::Spill;

/// What a row takes in the index.
const INDEXED_BYTES: usize = 16;
const CELL_BYTES: usize = size_of::<Cell>();
const CELLS_PER_BLOCK: usize = 8192;
/// Marks a [`RowId`] that is a position in the log.
const LOGGED: RowId = 1 << 31;
/// A larger row is not worth having twice, if it should be written again.
const MOST_LOGGED_ROW_BYTES: usize = 512;

/// Cells are numbered in the order in which they were added.
pub(super) type CellId = u32;

/// Where the index has found a row.
#[derive(Clone, Copy)]
pub(super) enum Found {
    Cell(CellId),
    Logged(Position),
}

pub(super) struct Generation {
    index: Index,
    /// How many rows the index has.
    indexed: usize,
    cells: Vec<Vec<Cell>>,
    cell_count: usize,
    /// Apart from the rows, so that finding and sorting keys does not page in rows that are spilled.
    keys: Arena,
    rows: Arena,
    ordered: InOrder,
    log: WriteLog,
    /// How many of the log's writes are to resident tables.
    resident_writes: usize,
    overflow: Overflow,
    /// The size of what was flushed before it, since the last checkpoint.
    pub flushed_bytes: u64,
    /// The [era](super::generations::Era) that began with its last write.
    pub written_at: u64,
}

/// What a generation does with its blocks once it is large.
#[derive(Clone, Default)]
pub(super) struct Overflow {
    /// Its cells' keys may take a quarter of this, and their rows and the log share the rest.
    pub after_bytes: u64,
    pub spill: Spill,
}

#[derive(Clone, Copy)]
struct Cell {
    key: ArenaAddress,
    row: ArenaAddress,
    /// While it is unfilled, the low bits of the earliest epoch that has sent for its row.
    row_bytes: u32,
    /// How long a row fits at `row`.
    room_bytes: u32,
    key_bytes: u16,
    state: State,
    written: bool,
    order: Order,
}

/// Where scans find a cell.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Nowhere,
    Waiting,
    Sorted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Only the state store knows the row.
    Unfilled,
    /// The same, and an epoch has sent for it. The answer may have had no room for it.
    SentFor,
    Absent,
    Present,
}

impl Found {
    #[inline]
    fn of(id: RowId) -> Found {
        if id & LOGGED == 0 { Found::Cell(id) } else { Found::Logged(id ^ LOGGED) }
    }
}

impl Generation {
    pub fn new(index: Index, overflow: Overflow) -> Generation {
        Generation {
            index,
            indexed: 0,
            cells: Vec::new(),
            cell_count: 0,
            keys: Arena::new(overflow.spill.clone()),
            rows: Arena::new(overflow.spill.clone()),
            ordered: InOrder::default(),
            log: WriteLog::new(overflow.spill.clone()),
            resident_writes: 0,
            overflow,
            flushed_bytes: 0,
            written_at: 0,
        }
    }

    /// Whether its keys, rows or log have outgrown their share of the memory.
    pub fn has_spilled(&self) -> bool {
        self.keys.spilled_bytes + self.rows.spilled_bytes + self.log.spilled_bytes > 0
    }

    /// How many rows can be found.
    pub fn indexed(&self) -> usize {
        self.indexed
    }

    /// It has no more writes than this.
    pub fn most_writes(&self) -> usize {
        self.cell_count + self.log.writes()
    }

    fn bookkeeping_bytes(&self) -> u64 {
        (self.indexed * INDEXED_BYTES + self.cell_count * CELL_BYTES + self.ordered.bytes) as u64
    }

    /// What waits for its checkpoint, in memory or not.
    pub fn bytes(&self) -> u64 {
        let bytes = self.keys.bytes + self.rows.bytes + self.log.bytes;
        self.flushed_bytes + self.bookkeeping_bytes() + bytes as u64
    }

    /// The memory that it takes, or would if its resident tables left, so that their writes needed cells.
    pub fn memory_bytes(&self) -> u64 {
        let reserve_bytes = self.resident_writes * (CELL_BYTES + INDEXED_BYTES);
        let blocks = self.keys.memory_bytes() + self.rows.memory_bytes() + self.log_memory_bytes();
        self.bookkeeping_bytes() + reserve_bytes as u64 + blocks.min(self.overflow.after_bytes)
    }

    #[inline]
    fn log_memory_bytes(&self) -> u64 {
        (self.log.bytes - self.log.spilled_bytes) as u64
    }

    #[inline(always)]
    pub fn find(&self, hash: u64, key: &[u8]) -> Option<Found> {
        self.index.find(hash, |id| self.is_of_key(id, &self.log, key)).map(Found::of)
    }

    #[inline(never)]
    fn is_of_key(&self, id: RowId, log: &WriteLog, key: &[u8]) -> bool {
        match Found::of(id) {
            Found::Cell(cell) => self.key(self.cell(cell)) == key,
            Found::Logged(position) => log.get(position).0 == key,
        }
    }

    /// Adds the place where a search for this hash starts.
    #[inline(always)]
    pub fn aim_at_index(&self, hash: u64, loads: &mut Loads) {
        self.index.aim(hash, loads);
    }

    #[inline(always)]
    pub fn aim_at_cell(&self, cell: CellId, loads: &mut Loads) {
        let index = cell as usize % CELLS_PER_BLOCK;
        loads.add(&self.cells[cell as usize / CELLS_PER_BLOCK], [index, index + 1]);
    }

    /// Begins to load all that finding a burst of hashes will most likely need.
    pub fn prefetch(&self, hashes: &[u64], loads: &mut Loads) {
        hashes.iter().for_each(|&hash| self.aim_at_index(hash, loads));
        loads.start();
        self.prefetch_found(hashes, loads);
    }

    /// The same once the index is on its way: the logged rows and the cells, and then the cells' keys and rows.
    pub fn prefetch_found(&self, hashes: &[u64], loads: &mut Loads) {
        let (mut cells, mut count) = ([0; BURST_KEYS], 0);
        for &hash in hashes.iter().take(BURST_KEYS) {
            match self.index.find(hash, |_| true).map(Found::of) {
                None => {}
                Some(Found::Logged(position)) => self.log.aim(position, loads),
                Some(Found::Cell(cell)) => {
                    self.aim_at_cell(cell, loads);
                    (cells[count], count) = (cell, count + 1);
                }
            }
        }
        loads.start();
        for cell in cells[..count].iter().map(|&cell| self.cell(cell)) {
            self.keys.aim(cell.key, cell.key_bytes.into(), loads);
            self.rows.aim(cell.row, cell.room_bytes as usize, loads);
        }
        loads.start();
    }

    /// The key's cell. If that is new it is unfilled, and hides the key's row in the log.
    #[inline]
    pub fn cell_for(&mut self, hash: u64, key: &[u8]) -> CellId {
        self.make_cell(self.find(hash, key), hash, key)
    }

    /// The same, given what [`Generation::find`] says.
    #[inline]
    pub fn make_cell(&mut self, found: Option<Found>, hash: u64, key: &[u8]) -> CellId {
        let cell = CellId::try_from(self.cell_count).ok().filter(|&cell| cell < LOGGED / 2);
        let cell = cell.expect("a checkpoint comes long before 2^30 rows");
        match found {
            Some(Found::Cell(cell)) => return cell,
            Some(Found::Logged(position)) => self.index.replace(hash, position | LOGGED, cell),
            None => self.index.insert(hash, cell),
        }
        self.indexed += usize::from(found.is_none());
        if self.cell_count.is_multiple_of(CELLS_PER_BLOCK) {
            self.cells.push(Vec::with_capacity(CELLS_PER_BLOCK));
        }
        self.cells[self.cell_count / CELLS_PER_BLOCK].push(Cell {
            key: self.keys.push(key, key.len(), self.overflow.after_bytes / 4),
            row: ArenaAddress::default(),
            row_bytes: 0,
            room_bytes: 0,
            key_bytes: u16::try_from(key.len()).expect("keys are short"),
            state: State::Unfilled,
            written: false,
            order: Order::Nowhere,
        });
        self.cell_count += 1;
        cell
    }

    /// A row or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, found: Found) -> Option<Option<&[u8]>> {
        match found {
            Found::Cell(cell) => self.row(self.cell(cell)),
            Found::Logged(position) => Some(self.log.get(position).1),
        }
    }

    /// The same for a key.
    #[inline]
    pub fn look_up(&self, hash: u64, key: &[u8]) -> Option<Option<&[u8]>> {
        self.get(self.find(hash, key)?)
    }

    /// Says whether an epoch must send for a cell's row, and notes that it does. It need not if the
    /// cell is filled, or if an epoch that is no later has sent for it.
    #[inline]
    pub fn send_for(&mut self, cell: CellId, epoch: Epoch) -> bool {
        let cell = cell_mut(&mut self.cells, cell);
        let is_earlier = (epoch.0 as u32).wrapping_sub(cell.row_bytes).cast_signed() < 0;
        let must = cell.state == State::Unfilled || cell.state == State::SentFor && is_earlier;
        if must {
            (cell.state, cell.row_bytes) = (State::SentFor, epoch.0 as u32);
        }
        must
    }

    /// Gives a cell the value that it had before this generation.
    #[inline]
    pub fn fill(&mut self, cell: CellId, row: Option<&[u8]>) {
        self.put(cell, row, false);
    }

    /// Gives a cell a write that is in a log already.
    pub fn restate(&mut self, cell: CellId, row: Option<&[u8]>, is_ordered: bool) {
        let had_row = self.cell(cell).state == State::Present;
        self.fill(cell, row);
        if is_ordered && !planted!("a-scan-misses-a-resident-write") {
            self.keep_in_order(cell, had_row);
        }
    }

    /// Writes to a cell.
    #[inline]
    pub fn set(&mut self, cell: CellId, row: Option<&[u8]>, is_ordered: bool) {
        let had_row = self.cell(cell).state == State::Present;
        self.put(cell, row, true);
        if is_ordered {
            self.keep_in_order(cell, had_row);
        }
    }

    /// Writes to a key, which need not have a cell.
    #[inline]
    pub fn set_by_key(&mut self, hash: u64, (key, row): Row, is_ordered: bool) {
        let found = self.find(hash, key);
        let is_small = row.is_none_or(|row| row.len() <= MOST_LOGGED_ROW_BYTES);
        if found.is_none() && is_small && !is_ordered && self.log.has_positions() {
            let position = self.append((key, row));
            self.index.insert(hash, position | LOGGED);
            self.indexed += 1;
        } else {
            let cell = self.make_cell(found, hash, key);
            self.set(cell, row, is_ordered);
        }
    }

    /// Notes a write that a resident table has had.
    #[inline(always)]
    pub fn log_resident_write(&mut self, write: Row) {
        self.append(write);
        self.resident_writes += 1;
    }

    #[inline(always)]
    fn append(&mut self, write: Row) -> Position {
        let Generation { log, rows, overflow, .. } = self;
        log.push(write, || (overflow.after_bytes / 4 * 3).saturating_sub(rows.memory_bytes()))
    }

    #[inline]
    fn put(&mut self, cell: CellId, row: Option<&[u8]>, written: bool) {
        let log_bytes = self.log_memory_bytes();
        let cell = cell_mut(&mut self.cells, cell);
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
            let arena_bytes = (self.overflow.after_bytes / 4 * 3).saturating_sub(log_bytes);
            cell.row = self.rows.push(row, room_bytes, arena_bytes);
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
    fn row(&self, cell: &Cell) -> Option<Option<&[u8]>> {
        match cell.state {
            State::Present => Some(Some(self.rows.get(cell.row, cell.row_bytes as usize))),
            State::Absent => Some(None),
            State::Unfilled | State::SentFor => None,
        }
    }

    #[inline]
    fn write_in(&self, cell: &Cell) -> Row<'_> {
        (self.key(cell), self.row(cell).expect("a written cell is filled"))
    }
}

#[inline]
fn cell_mut(cells: &mut [Vec<Cell>], cell: CellId) -> &mut Cell {
    &mut cells[cell as usize / CELLS_PER_BLOCK][cell as usize % CELLS_PER_BLOCK]
}
