//! Marks: how the epochs of the window use each key of one range. They follow from the keys alone.
//!
//! A row goes to its transaction's lane if no transaction of this epoch or the window before it may
//! write it, or if only that transaction uses it and no earlier epoch of the window may write it.
//! Otherwise it is *shared*. Earlier readers never matter, as they have their copies.
//!
//! A range moves between cores, so a table of the whole window's keys would miss the cache for each key.
//! An epoch instead has a small table of its own keys, for a moment. The hashes of the keys that the earlier
//! epochs may write are read past that, in order.

mod settled;

use std::collections::VecDeque;
use std::hint::select_unpredictable;
use std::ops::Range;

use ledgerline_api::erased::{
    Front, TableId, TableSet, append_short, prefetch, prefetch_after, slot_of, table_of,
};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{Epoch, Spillable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::by_cell::ByCell;
use super::cells::{Cell, Row};
use super::facts::Facts;
use super::scopes::ScopeMarks;
use crate::Setup;
use crate::owner::rows::RowHandle;
use crate::transaction::Key;

/// A cell's number takes two more bits in a loan.
const MOST_KEY_BYTES: usize = 1 << 30;
/// Only for sizing an epoch's table.
const USUAL_KEY_BYTES: usize = 10;
const NO_CELL: Cell = Cell::MAX;
/// With so many bits for each bucket of an epoch's table, at most one other key in 32 passes its filter.
const FILTER_BITS_PER_BUCKET: usize = 32;
/// The earlier epochs' hashes are sifted so many at a time.
const SIFTED_HASHES: usize = 256;

pub(super) struct Marks {
    slots: Range<u16>,
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    /// Consecutive ones, oldest first.
    epochs: VecDeque<Marked>,
    spare: Vec<Marked>,
    scopes: ScopeMarks,
    /// This range's share of the window's room.
    room_bytes: usize,
    /// The last settled epoch that has been given its lasting form.
    reviewed: Epoch,
}

/// Finds the cells of the epoch that is being marked.
struct Index {
    /// The last cell of each bucket. Adding a cell takes no search, and so no branch.
    buckets: Vec<Cell>,
    /// Each cell's hash, and the cell before it in its bucket.
    links: Vec<(u32, Cell)>,
    /// A bit for each hash.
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
    /// Where among those each mention of a key begins that a lane has written in a private scope.
    pub appended: Vec<u32>,
    pub are_early_rows_stored: bool,
    /// If it is large, the parts of its early returns that are yet to be stored. They are not in `rows`.
    pub unstored: VecDeque<Spillable>,
    pub written_tables: TableSet,
    /// Whether those are too large to keep once the epoch has settled. It is known with the early returns.
    pub is_large: bool,
    /// The hash and the cell of each key that it may write, and no later epoch may.
    written_hashes: Vec<u32>,
    written_cells: Vec<Cell>,
    /// The cells that the hub gets from the owner. They are known once the epoch is lent.
    pub shared: Vec<Cell>,
    /// The cells that are scopes.
    pub scopes: Vec<Cell>,
    /// Once it has settled, this may take the place of its keys, cells and rows.
    residue: Option<ByCell>,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    key_start: u32,
    key_bytes: u16,
    /// How many times the epoch uses the key, as far as this type can count.
    pub uses: u16,
    pub table: TableId,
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
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// In the store, and it is yet to be read.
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
    /// The key is a shared scope, and has no row.
    Scope,
}

impl Mark {
    /// Whether the transactions that use it run on the hub.
    #[inline]
    pub fn is_shared(&self) -> bool {
        let may_write = self.may_write && !planted!("a-row-with-one-writer-is-private");
        matches!(self.state, State::Inherited | State::Withheld | State::Scope)
            | (may_write & (self.uses > 1))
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

    /// The same, to be copied into a payload.
    #[inline(always)]
    pub fn front<'a>(&self, rows: &'a [u8]) -> Front<'a> {
        let bytes = self.row_end.wrapping_sub(self.row_start) as usize;
        Front::new(&rows[self.row_start as usize..], bytes).expect("the row was set")
    }

    /// Its lane has either changed the row, which then lies at this place in the epoch's `rows`, or passed it on.
    #[inline(always)]
    pub fn note_return(&mut self, (is_changed, place): (bool, Range<u32>)) {
        self.state = select_unpredictable(is_changed, State::Changed, State::Passed);
        self.row_start = select_unpredictable(is_changed, place.start, self.row_start);
        self.row_end = select_unpredictable(is_changed, place.end, self.row_end);
    }

    #[inline(always)]
    pub fn set_row(&mut self, row: Row, state: State, rows: &mut Vec<u8>) {
        (self.row_start, self.state) = (rows.len() as u32, state);
        prefetch_after(rows, rows.len(), 1);
        row.into_iter().for_each(|row| append_short(rows, row));
        self.row_end = u32::try_from(rows.len()).expect("a range lends under 4 GiB in an epoch");
    }
}

impl Index {
    fn new(uses: usize) -> Index {
        let buckets = uses.next_power_of_two().max(2);
        let filter = vec![0; buckets * FILTER_BITS_PER_BUCKET / u64::BITS as usize];
        Index { buckets: vec![NO_CELL; buckets], links: Vec::with_capacity(uses), filter }
    }

    /// The cell with this hash that `is_it`.
    #[inline(always)]
    fn find(&self, hash: u32, is_it: impl Fn(Cell) -> bool) -> Option<Cell> {
        let mut cell = self.buckets[self.bucket_of(hash)];
        loop {
            let &(its_hash, before) = self.links.get(cell as usize)?;
            if its_hash == hash && is_it(cell) {
                return Some(cell);
            }
            cell = before;
        }
    }

    #[inline(always)]
    fn add(&mut self, hash: u32) -> Cell {
        let (cell, bucket, word) =
            (self.links.len() as Cell, self.bucket_of(hash), self.word_of(hash));
        self.links.push((hash, std::mem::replace(&mut self.buckets[bucket], cell)));
        self.filter[word] |= 1 << (hash % u64::BITS);
        cell
    }

    #[inline(always)]
    fn bucket_of(&self, hash: u32) -> usize {
        hash.rotate_right(16) as usize & self.buckets.len().wrapping_sub(1)
    }

    /// Gives `each` the rising places of those hashes that some cell has.
    #[inline(always)]
    fn sift(&self, hashes: &[u32], mut each: impl FnMut(usize)) {
        let mut passed = [0_u8; SIFTED_HASHES];
        for (first, some) in (0..).step_by(SIFTED_HASHES).zip(hashes.chunks(SIFTED_HASHES)) {
            prefetch_after(some, 0, size_of::<[u32; SIFTED_HASHES]>() / 64);
            // This has no branch that depends on a hash.
            let mut count = 0_usize;
            for (place, &hash) in some.iter().enumerate() {
                passed[count % SIFTED_HASHES] = place as u8;
                count = count.wrapping_add(self.may_have(hash).into());
            }
            for place in passed[..count].iter().map(|&place| first + usize::from(place)) {
                if self.find(hashes[place], |_| true).is_some() {
                    each(place);
                }
            }
        }
    }

    #[inline(always)]
    fn may_have(&self, hash: u32) -> bool {
        self.filter[self.word_of(hash)] >> (hash % u64::BITS) & 1 == 1
    }

    #[inline(always)]
    fn word_of(&self, hash: u32) -> usize {
        (hash / u64::BITS) as usize & self.filter.len().wrapping_sub(1)
    }
}

impl Marks {
    pub fn new(slots: Range<u16>, setup: &Setup) -> Marks {
        let (epochs, spare) = (VecDeque::new(), Vec::new());
        let ranges = usize::from(setup.layout.ranges() / setup.layout.shards);
        Marks {
            slots,
            seed: setup.ledger,
            epochs,
            spare,
            scopes: ScopeMarks::new(setup),
            room_bytes: setup.settings.window_bytes / ranges,
            reviewed: Epoch(0),
        }
    }

    /// Gives the next epoch's keys their cells. There is a piece for each chunk.
    pub fn mark(&mut self, facts: Facts, pieces: &[Spillable]) -> Result<(), Malformed> {
        let mut marked = Marked { facts, ..self.spare.pop().unwrap_or_default() };
        let index = self.give_cells(pieces, &mut marked)?;
        let mut reach = (facts.epoch.0 - facts.lent_after.0 - 1) as usize;
        reach = reach.saturating_sub(planted!("a-mark-leaves-an-epoch-early").into());
        let first = self.epochs.len().saturating_sub(reach);
        if !marked.cells.is_empty() {
            marked.inherit(&index, &mut Vec::from_iter(self.epochs.range_mut(first..)));
        }
        self.scopes.mark(&mut marked, self.epochs.range(first..).rev());
        self.epochs.push_back(marked);
        Ok(())
    }

    /// Gives each distinct key a cell.
    fn give_cells(&self, pieces: &[Spillable], marked: &mut Marked) -> Result<Index, Malformed> {
        let bytes: usize = pieces.iter().map(Spillable::len).sum();
        if bytes > MOST_KEY_BYTES {
            return Err(Malformed("an epoch has too many keys"));
        }
        let Marked { facts, keys, cells, uses, chunk_ends, .. } = marked;
        keys.reserve(bytes);
        pieces.iter().for_each(|piece| piece.read(|piece| keys.extend_from_slice(piece)));
        let expected = (bytes / USUAL_KEY_BYTES).min(facts.keys);
        cells.reserve(expected);
        uses.reserve(expected);
        let (mut index, mut end) = (Index::new(expected), 0);
        for piece in pieces {
            let mut reader = Reader(&keys[end..][..piece.len()]);
            end += piece.len();
            while !reader.is_empty() {
                let Key { bytes: key, writes } = Key::read(&mut reader)?;
                let hash = xxh3_64_with_seed(key, self.seed) as u32;
                let is_same = |cell: Cell| cells[cell as usize].key(keys) == key;
                if index.may_have(hash)
                    && let Some(cell) = index.find(hash, is_same)
                {
                    let mark = &mut cells[cell as usize];
                    mark.uses = mark.uses.saturating_add(1);
                    mark.may_write |= writes;
                    uses.push(cell);
                    continue;
                }
                if !self.slots.contains(&slot_of(key)) {
                    return Err(Malformed("a key has come to another range"));
                }
                prefetch_after(cells, cells.len(), 1);
                prefetch_after(uses, uses.len(), 1);
                cells.push(Mark {
                    key_start: (end - reader.0.len() - key.len()) as u32,
                    key_bytes: key.len() as u16,
                    uses: 1,
                    table: table_of(key),
                    may_write: writes,
                    state: State::Unread,
                    written_epochs_ago: 0,
                    written_cell: 0,
                    row_start: 0,
                    row_end: 0,
                    copies_before: 0,
                });
                uses.push(index.add(hash));
            }
            chunk_ends.push(uses.len() as u32);
        }
        let Marked { cells, handles, written_hashes, written_cells, written_tables, .. } = marked;
        handles.resize(cells.len(), RowHandle::default());
        written_cells.extend((0..).zip(&*cells).filter(|it| it.1.may_write).map(|it| it.0));
        written_hashes.extend(written_cells.iter().map(|&cell| index.links[cell as usize].0));
        // Keys come sorted by their tables.
        let mut last = None;
        for table in written_cells.iter().map(|&cell| cells[cell as usize].table) {
            if last.replace(table) != Some(table) {
                written_tables.insert(table);
            }
        }
        Ok(index)
    }

    /// Asks for the marks and rows that supplying an epoch's shared cells will need.
    pub fn prefetch_shared(&self, epoch: Epoch) {
        let Marked { cells, shared, rows, .. } = self.of(epoch);
        shared.iter().for_each(|&cell| prefetch(cells, cell as usize));
        let marks = shared.iter().map(|&cell| &cells[cell as usize]);
        let earlier = |mark: &Mark| self.of(epoch.minus(mark.written_epochs_ago.into()));
        for mark in marks.clone() {
            prefetch(&earlier(mark).cells, mark.written_cell as usize);
            prefetch(rows, mark.row_start as usize);
        }
        for mark in marks {
            let Marked { cells, rows, .. } = earlier(mark);
            if let Some(writer) = cells.get(mark.written_cell as usize) {
                prefetch(rows, writer.row_start as usize);
            }
        }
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
}

impl Marked {
    /// Notes the rows that an earlier epoch may write. The `window` is oldest first.
    fn inherit(&mut self, index: &Index, window: &mut [&mut Marked]) {
        // The earlier keys are not in the cache. So all likely ones are found first, and their loads overlap.
        let mut likely = Vec::with_capacity(self.cells.len() / 2);
        for (age, earlier) in window.iter().rev().enumerate() {
            index.sift(&earlier.written_hashes, |place| {
                prefetch(&earlier.written_cells, place);
                likely.push((window.len() - 1 - age, place));
            });
        }
        for &(epoch, place) in &likely {
            prefetch(&window[epoch].cells, window[epoch].written_cells[place] as usize);
        }
        for &(epoch, place) in &likely {
            let Marked { keys, cells, written_cells, .. } = &*window[epoch];
            if let Some(writer) = cells.get(written_cells[place] as usize) {
                prefetch(keys, writer.key_start as usize);
            }
        }
        let (Marked { keys, cells, .. }, epochs) = (self, window.len());
        // Newer writers come last and prevail, and a removal moves no place that is still to come.
        for (epoch, place) in likely.into_iter().rev() {
            let earlier = &mut *window[epoch];
            let written_cell = earlier.written_cells[place];
            let key = earlier.written_key(written_cell);
            let is_same = |cell: Cell| cells[cell as usize].key(keys) == key;
            let Some(cell) = index.find(earlier.written_hashes[place], is_same) else { continue };
            let (mark, hides) =
                (&mut cells[cell as usize], planted!("an-older-writer-hides-a-newer"));
            if !(hides && mark.state == State::Inherited) {
                (mark.state, mark.written_cell) = (State::Inherited, written_cell);
                mark.written_epochs_ago = (epochs - epoch) as u8;
            }
            // Any window that has the earlier epoch will have this one too.
            if mark.may_write && !hides {
                earlier.written_hashes.swap_remove(place);
                earlier.written_cells.swap_remove(place);
            }
        }
    }
}
