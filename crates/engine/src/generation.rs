//! A map from keys to rows that only grows, in small steps, and is freed all at once.

use hashbrown::HashTable;

/// A row's place in a generation. Cells are numbered in the order in which they were added.
pub(crate) type CellId = u32;

/// The index is split so that no one step of its growth is a noticeable pause.
const INDEX_PARTS: usize = 64;
const CELLS_PER_BLOCK: usize = 8192;
const FIRST_BLOCK_BYTES: usize = 4 << 10;
const LARGEST_BLOCK_BYTES: usize = 1 << 20;

pub(crate) struct Generation {
    index: Vec<HashTable<Entry>>,
    cells: Vec<Vec<Cell>>,
    count: usize,
    arena: Arena,
}

/// Carries enough of the hash for the index to grow without looking at any key.
#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    cell: CellId,
}

#[derive(Clone, Copy)]
struct Cell {
    key: Place,
    row: Place,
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
    Absent,
    Present,
}

impl Generation {
    pub fn with_room_for(cells: usize) -> Generation {
        let index = (0..INDEX_PARTS).map(|_| HashTable::with_capacity(cells / INDEX_PARTS));
        Generation { index: index.collect(), cells: Vec::new(), count: 0, arena: Arena::default() }
    }

    pub fn cells(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> u64 {
        (self.count * (size_of::<Cell>() + 2 * size_of::<Entry>()) + self.arena.bytes) as u64
    }

    #[inline]
    pub fn find(&self, hash: u64, key: &[u8]) -> Option<CellId> {
        let (part, hash) = split(hash);
        let is_it = |entry: &Entry| entry.hash == hash && self.key(self.cell(entry.cell)) == key;
        self.index[part].find(widen(hash), is_it).map(|entry| entry.cell)
    }

    /// Adds an unfilled cell for a key that has none.
    #[inline]
    pub fn add(&mut self, hash: u64, key: &[u8]) -> CellId {
        let cell = CellId::try_from(self.count).expect("a checkpoint comes long before 2^32 rows");
        if self.count.is_multiple_of(CELLS_PER_BLOCK) {
            self.cells.push(Vec::with_capacity(CELLS_PER_BLOCK));
        }
        let place = self.arena.push(key, key.len());
        self.cells[self.count / CELLS_PER_BLOCK].push(Cell {
            key: place,
            row: place,
            row_bytes: 0,
            room_bytes: 0,
            key_bytes: u16::try_from(key.len()).expect("keys are short"),
            state: State::Unfilled,
            written: false,
        });
        self.count += 1;
        let (part, hash) = split(hash);
        self.index[part].insert_unique(widen(hash), Entry { hash, cell }, |old| widen(old.hash));
        cell
    }

    #[inline]
    pub fn next_unfilled(&self, mut from: CellId) -> CellId {
        while self.cell(from).state != State::Unfilled {
            from += 1;
        }
        from
    }

    #[inline]
    pub fn get(&self, cell: CellId) -> Option<&[u8]> {
        self.row(self.cell(cell))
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

    pub fn changes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        let written = self.cells.iter().flatten().filter(|cell| cell.written);
        written.map(|cell| (self.key(cell), self.row(cell)))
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
        if cell.row_bytes <= cell.room_bytes {
            self.arena.get_mut(cell.row, row.len()).copy_from_slice(row);
        } else {
            // With some slack, a row that keeps growing leaves little garbage behind.
            let room_bytes = row.len() + row.len() / 8 + 2;
            cell.row = self.arena.push(row, room_bytes);
            cell.room_bytes = room_bytes as u32;
        }
    }

    #[inline]
    fn cell(&self, cell: CellId) -> &Cell {
        &self.cells[cell as usize / CELLS_PER_BLOCK][cell as usize % CELLS_PER_BLOCK]
    }

    #[inline]
    fn key(&self, cell: &Cell) -> &[u8] {
        self.arena.get(cell.key, cell.key_bytes.into())
    }

    #[inline]
    fn row(&self, cell: &Cell) -> Option<&[u8]> {
        match cell.state {
            State::Present => Some(self.arena.get(cell.row, cell.row_bytes as usize)),
            State::Absent => None,
            State::Unfilled => panic!("a row was used before it was fetched"),
        }
    }
}

/// The part of the index that a hash belongs to, and the bits that it keeps there.
#[inline]
fn split(hash: u64) -> (usize, u32) {
    ((hash >> 32) as usize % INDEX_PARTS, hash as u32)
}

/// The table looks at both ends of a 64-bit hash.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

/// Bytes in blocks that never move.
#[derive(Default)]
struct Arena {
    blocks: Vec<Vec<u8>>,
    bytes: usize,
}

#[derive(Clone, Copy)]
struct Place {
    block: u32,
    offset: u32,
}

impl Arena {
    #[inline]
    fn push(&mut self, bytes: &[u8], room_bytes: usize) -> Place {
        if self.blocks.last().is_none_or(|block| block.capacity() - block.len() < room_bytes) {
            let block_bytes = self.bytes.clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES);
            self.blocks.push(Vec::with_capacity(block_bytes.max(room_bytes)));
        }
        let last = self.blocks.len() - 1;
        let block = &mut self.blocks[last];
        let offset = block.len();
        block.extend_from_slice(bytes);
        block.resize(offset + room_bytes, 0);
        self.bytes += room_bytes;
        Place { block: last as u32, offset: offset as u32 }
    }

    #[inline]
    fn get(&self, place: Place, length: usize) -> &[u8] {
        &self.blocks[place.block as usize][place.offset as usize..][..length]
    }

    #[inline]
    fn get_mut(&mut self, place: Place, length: usize) -> &mut [u8] {
        &mut self.blocks[place.block as usize][place.offset as usize..][..length]
    }
}
