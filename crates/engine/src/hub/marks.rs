//! Marks: how the epochs of the window use each key of one range. They follow from the keys alone.
//!
//! A row goes to its transaction's lane if no transaction of this epoch or the window before it may
//! write it, or if only that transaction uses it and no earlier epoch of the window may write it.
//! Otherwise it is *shared*. Earlier readers never matter, as they have their copies.
//!
//! A range moves between cores, so a table of the whole window's keys would miss the cache for each key.
//! An epoch instead has a small table of its own keys, for a moment. The hashes of the keys that the earlier
//! epochs may write are read past that, in order.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::slot_of;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::{Malformed, Reader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cells::{Cell, Row};
use super::facts::Facts;
use super::scopes::ScopeMarks;
use crate::Setup;
use crate::owner::rows::RowHandle;
use crate::transaction::Key;

/// A cell's number takes two more bits in a loan.
const MOST_KEY_BYTES: usize = 1 << 30;
/// The memory of a forgotten epoch is kept if its keys and rows took no more than this each, for so many epochs.
const USUAL_CELL_BYTES: usize = 128;
const MOST_SPARES: usize = 2;
const NO_CELL: Cell = Cell::MAX;
/// With so many bits for each place of an epoch's table, about one other key in 50 passes its filter.
const FILTER_BITS_PER_PLACE: usize = 16;

pub(super) struct Marks {
    slots: Range<u16>,
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    /// Consecutive ones, oldest first.
    epochs: VecDeque<Marked>,
    spare: Vec<Marked>,
    scopes: ScopeMarks,
}

/// One use of a key.
#[derive(Clone, Copy)]
struct Use {
    hash: u32,
    key_start: u32,
    key_bytes: u16,
    writes: bool,
}

/// Finds the cells of the epoch that is being marked.
struct Index {
    /// Open addressing, at most half full.
    places: Vec<Cell>,
    /// Each cell's hash.
    hashes: Vec<u32>,
    /// A bit for each of those.
    filter: Vec<u64>,
}

/// One epoch's cells in one range.
#[derive(Default)]
pub(super) struct Marked {
    pub facts: Facts,
    /// All chunks' keys, end to end.
    pub keys: Vec<u8>,
    pub cells: Vec<Mark>,
    /// One for each cell.
    pub handles: Vec<RowHandle>,
    /// The cell of each use of a key, and where each chunk's uses end.
    pub uses: Vec<Cell>,
    pub chunk_ends: Vec<u32>,
    /// The rows that were read for the cells, and those that lanes have returned.
    pub rows: Vec<u8>,
    pub are_early_rows_stored: bool,
    /// Whether those are too large to keep once the epoch has settled. It is known with the early returns.
    pub is_large: bool,
    /// The hash and the cell of each key that it may write.
    written: Vec<(u32, Cell)>,
    /// The cells that are scopes.
    pub scopes: Vec<Cell>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    key_start: u32,
    key_bytes: u16,
    /// How many times the epoch uses the key, as far as this type can count.
    pub uses: u16,
    pub may_write: bool,
    pub state: State,
    /// If the row is inherited, the last earlier epoch that may write it, and its cell there.
    pub written_epochs_ago: u8,
    pub written_cell: Cell,
    row_start: u32,
    row_end: u32,
    /// How many copies of any rows had been lent once its own last one was.
    pub copies_before: u32,
}

/// Where the newest value of a cell's row is.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum State {
    /// In the store, and it is yet to be read.
    #[default]
    Unread,
    /// In the store, and in the epoch's `rows`.
    Read,
    /// Only in the epoch's `rows`, as a lane has changed it.
    Changed,
    /// The lane has passed it to the hub.
    Passed,
    /// With the earlier epoch that may write it.
    Inherited,
    /// Wherever it is, the hub must ask for it.
    Withheld,
    /// The key is a scope, and has no row.
    Scope,
}

impl Mark {
    /// Whether the transactions that use it run on the hub.
    #[inline]
    pub fn is_shared(&self) -> bool {
        let may_write = self.may_write && !planted!("a-row-with-one-writer-is-private");
        matches!(self.state, State::Inherited | State::Withheld | State::Scope)
            || may_write && self.uses > 1
    }

    #[inline]
    pub fn key<'a>(&self, keys: &'a [u8]) -> &'a [u8] {
        &keys[self.key_start as usize..][..usize::from(self.key_bytes)]
    }

    /// The row that was last [set](Self::set_row). No stored row is empty.
    #[inline]
    pub fn row<'a>(&self, rows: &'a [u8]) -> Row<'a> {
        Some(&rows[self.row_start as usize..self.row_end as usize]).filter(|row| !row.is_empty())
    }

    #[inline]
    pub fn set_row(&mut self, row: Row, state: State, rows: &mut Vec<u8>) {
        (self.row_start, self.state) = (rows.len() as u32, state);
        rows.extend_from_slice(row.unwrap_or_default());
        self.row_end = u32::try_from(rows.len()).expect("a range lends under 4 GiB in an epoch");
    }
}

impl Index {
    fn new(uses: usize) -> Index {
        let places = (2 * uses).next_power_of_two().max(4);
        let filter = vec![0; places * FILTER_BITS_PER_PLACE / u64::BITS as usize];
        Index { places: vec![NO_CELL; places], hashes: Vec::with_capacity(uses), filter }
    }

    /// The first cell with this hash that `is_it`, or else the free place for it.
    #[inline(always)]
    fn find(&self, hash: u32, is_it: impl Fn(Cell) -> bool) -> Result<Cell, usize> {
        let mut place = hash as usize;
        loop {
            place &= self.places.len() - 1;
            match self.places[place] {
                NO_CELL => return Err(place),
                cell if self.hashes[cell as usize] == hash && is_it(cell) => return Ok(cell),
                _ => place += 1,
            }
        }
    }

    #[inline(always)]
    fn add(&mut self, hash: u32, place: usize) -> Cell {
        let (cell, word) = (self.hashes.len() as Cell, self.word_of(hash));
        self.places[place] = cell;
        self.hashes.push(hash);
        self.filter[word] |= 1 << (hash % u64::BITS);
        cell
    }

    #[inline(always)]
    fn may_have(&self, hash: u32) -> bool {
        self.filter[self.word_of(hash)] >> (hash % u64::BITS) & 1 == 1
    }

    #[inline(always)]
    fn word_of(&self, hash: u32) -> usize {
        (hash / u64::BITS) as usize & (self.filter.len() - 1)
    }
}

impl Marks {
    pub fn new(slots: Range<u16>, setup: &Setup) -> Marks {
        let (epochs, spare) = (VecDeque::new(), Vec::new());
        Marks { slots, seed: setup.ledger, epochs, spare, scopes: ScopeMarks::new(setup) }
    }

    /// Gives the next epoch's keys their cells. There is a piece for each chunk.
    pub fn mark(&mut self, facts: Facts, pieces: &[Bytes]) -> Result<(), Malformed> {
        let mut marked = Marked { facts, ..self.spare.pop().unwrap_or_default() };
        let uses = self.read_uses(pieces, &mut marked)?;
        let mut reach = (facts.epoch.0 - facts.lent_after.0 - 1) as usize;
        reach = reach.saturating_sub(planted!("a-mark-leaves-an-epoch-early").into());
        let window = self.epochs.iter().rev().take(reach);
        if !uses.is_empty() {
            let index = marked.give_cells(&uses);
            (1..).zip(window.clone()).for_each(|earlier| marked.inherit(&index, earlier));
        }
        self.scopes.mark(&mut marked, window);
        self.epochs.push_back(marked);
        Ok(())
    }

    fn read_uses(&self, pieces: &[Bytes], marked: &mut Marked) -> Result<Vec<Use>, Malformed> {
        let bytes: usize = pieces.iter().map(Bytes::len).sum();
        if bytes > MOST_KEY_BYTES {
            return Err(Malformed("an epoch has too many keys"));
        }
        let mut uses = Vec::with_capacity(bytes / 8);
        for piece in pieces {
            let start = marked.keys.len();
            marked.keys.extend_from_slice(piece);
            let mut reader = Reader(&marked.keys[start..]);
            while !reader.is_empty() {
                let Key { bytes: key, writes } = Key::read(&mut reader)?;
                if !self.slots.contains(&slot_of(key)) {
                    return Err(Malformed("a key has come to another range"));
                }
                let key_start = (marked.keys.len() - reader.0.len() - key.len()) as u32;
                let hash = xxh3_64_with_seed(key, self.seed) as u32;
                uses.push(Use { hash, key_start, key_bytes: key.len() as u16, writes });
            }
            marked.chunk_ends.push(uses.len() as u32);
        }
        Ok(uses)
    }

    /// An epoch that has been marked, and not forgotten.
    #[inline]
    pub fn of(&self, epoch: Epoch) -> &Marked {
        &self.epochs[(epoch.0 - self.epochs[0].facts.epoch.0) as usize]
    }

    pub fn of_mut(&mut self, epoch: Epoch) -> &mut Marked {
        let index = (epoch.0 - self.epochs[0].facts.epoch.0) as usize;
        &mut self.epochs[index]
    }

    /// Forgets the epochs up to this one. The memory of an ordinary one is used again.
    pub fn forget(&mut self, last: Epoch, most_spare_bytes: usize) {
        while let Some(mut marked) = self.epochs.pop_front_if(|it| it.facts.epoch <= last) {
            let most_bytes = most_spare_bytes.max(USUAL_CELL_BYTES * marked.cells.len());
            if marked.keys.capacity() + marked.rows.capacity() > most_bytes
                || self.spare.len() >= MOST_SPARES
            {
                continue;
            }
            marked.keys.clear();
            marked.cells.clear();
            marked.handles.clear();
            marked.uses.clear();
            marked.chunk_ends.clear();
            marked.rows.clear();
            marked.written.clear();
            marked.scopes.clear();
            marked.are_early_rows_stored = false;
            self.spare.push(marked);
        }
    }
}

impl Marked {
    /// Gives each distinct key a cell.
    fn give_cells(&mut self, uses: &[Use]) -> Index {
        let (keys, cells, mut index) = (&self.keys, &mut self.cells, Index::new(uses.len()));
        cells.reserve(uses.len());
        self.uses.extend(uses.iter().map(|&Use { hash, key_start, key_bytes, writes }| {
            let key = || &keys[key_start as usize..][..key_bytes.into()];
            match index.find(hash, |cell| cells[cell as usize].key(keys) == key()) {
                Ok(cell) => {
                    let mark = &mut cells[cell as usize];
                    mark.uses = mark.uses.saturating_add(1);
                    mark.may_write |= writes;
                    cell
                }
                Err(place) => {
                    cells.push(Mark {
                        key_start,
                        key_bytes,
                        uses: 1,
                        may_write: writes,
                        ..Mark::default()
                    });
                    index.add(hash, place)
                }
            }
        }));
        self.handles.resize(cells.len(), RowHandle::default());
        let hashed = index.hashes.iter().copied().zip(0..).zip(&*cells);
        self.written.extend(hashed.filter(|(_, mark)| mark.may_write).map(|(hashed, _)| hashed));
        index
    }

    /// Notes the rows that an earlier epoch may write. The later ones of the window must have come first.
    fn inherit(&mut self, index: &Index, (epochs_ago, earlier): (u8, &Marked)) {
        // This has no branch that depends on a hash.
        let (mut passed, mut count) = (vec![(0, 0); earlier.written.len() + 1], 0);
        for &(hash, cell) in &earlier.written {
            passed[count] = (hash, cell);
            count += usize::from(index.may_have(hash));
        }
        let Marked { keys, cells, .. } = self;
        let is_open =
            |mark: &Mark| mark.state == State::Unread || planted!("an-older-writer-hides-a-newer");
        passed.truncate(count);
        passed.retain(|&(hash, _)| index.find(hash, |cell| is_open(&cells[cell as usize])).is_ok());
        // The earlier keys are not in the cache, and these loads of them overlap.
        let their_keys =
            passed.iter().map(|&(_, cell)| earlier.cells[cell as usize].key(&earlier.keys));
        let their_keys = Vec::from_iter(their_keys.map(|key| (key, key[0])));
        for ((hash, written_cell), (key, table)) in passed.into_iter().zip(their_keys) {
            let is_same = |own: &[u8]| own[0] == table && own == key;
            if let Ok(cell) = index.find(hash, |cell| is_same(cells[cell as usize].key(keys)))
                && let mark = &mut cells[cell as usize]
                && is_open(mark)
            {
                *mark = Mark {
                    state: State::Inherited,
                    written_epochs_ago: epochs_ago,
                    written_cell,
                    ..*mark
                };
            }
        }
    }
}
