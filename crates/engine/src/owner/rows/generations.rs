//! The generations of one range of slots: the rows that it has touched since the checkpoint in the
//! state store, with one generation for each stretch between two checkpoints.
//!
//! Only the newest is open. A row that an epoch needs is copied there, from an older generation or
//! else from the state store. A checkpoint freezes the generation, which then *is* that checkpoint's
//! changes; once the state store has taken them in, it is dropped whole. So nothing is ever pinned,
//! copied out or evicted row by row.
//!
//! A checkpoint can only follow a whole epoch, and an epoch may touch any number of rows. So a
//! generation that outgrows the memory is *flushed*: it goes into the state store ahead of its
//! checkpoint, and an empty one takes its place.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::saved::Row;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::generation::{CellId, Found, Generation, Overflow};
use super::handle::{RowHandle, Seen};
use super::index::NextIndex;
use super::prefetch::{BURST_KEYS, Loads};
use crate::{KeyFilter, Setup};

/// A range's own clock. It ticks whenever rows are written, or move to another home.
pub(super) type Era = u64;

pub(super) struct Generations {
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    filter: KeyFilter,
    /// For every possible table.
    is_ordered: [bool; 256],
    pub open: Generation,
    /// Oldest first, each with its checkpoint.
    pub frozen: VecDeque<(Epoch, Arc<Generation>)>,
    era: Era,
    /// A handle from before this era is of no use.
    opened_at: Era,
    /// A write from before this era may be in no generation any more.
    remembers_from: Era,
    next_index: NextIndex,
    /// How many rows the last generation came to, and so about how many the next will.
    usual_rows: usize,
    overflow: Overflow,
}

impl Generations {
    /// Those of one of so many ranges, which share the memory.
    pub fn new(setup: &Setup, ranges: usize) -> Generations {
        let after_bytes = setup.settings.unsaved_bytes / ranges as u64;
        let overflow = Overflow { after_bytes, spill: setup.spill.clone() };
        let tables = setup.application.tables();
        Generations {
            seed: setup.ledger,
            filter: setup.filter.clone(),
            is_ordered: std::array::from_fn(|id| tables.get(id).is_some_and(|it| it.is_ordered())),
            open: Generation::new(NextIndex::default().take(0), overflow.clone()),
            frozen: VecDeque::new(),
            era: 0,
            opened_at: 0,
            remembers_from: 0,
            next_index: NextIndex::default(),
            usual_rows: 0,
            overflow,
        }
    }

    pub fn era(&self) -> Era {
        self.era
    }

    #[inline(always)]
    pub fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed)
    }

    /// What a handle says, if that still holds, and whether nothing has been written since.
    #[inline(always)]
    pub fn seen(&self, handle: RowHandle) -> Option<(Seen, bool)> {
        let (seen, age) = handle.seen(self.era)?;
        let is_valid = age <= self.era - self.opened_at
            || planted!("a-handle-outlives-its-generation") && matches!(seen, Seen::Absent);
        is_valid.then_some((seen, age == 0))
    }

    /// Makes the keys' handles valid. A row that only the state store knows gets an unfilled cell.
    pub fn resolve(&mut self, keys: &mut [(&[u8], &mut RowHandle)]) {
        let (mut hashes, mut loads) = (Vec::with_capacity(BURST_KEYS), Loads::new());
        let mut unknown = Vec::with_capacity(keys.len());
        for (first, burst) in (0..).step_by(BURST_KEYS).zip(keys.chunks_mut(BURST_KEYS)) {
            hashes.clear();
            hashes.extend(burst.iter().map(|(key, _)| self.hash(key)));
            self.all()
                .for_each(|rows| hashes.iter().for_each(|&it| rows.aim_at_index(it, &mut loads)));
            loads.start();
            self.all().for_each(|rows| rows.prefetch_found(&hashes, &mut loads));
            for ((index, (key, handle)), &hash) in (first..).zip(burst).zip(&hashes) {
                match self.find(hash, key) {
                    Some(seen) => **handle = RowHandle::of_stored(seen, self.era),
                    None => unknown.push(index),
                }
            }
        }
        if unknown.is_empty() {
            return;
        }
        // The filter knows only the state store, so it is asked only about what no generation has.
        let are_absent =
            self.filter.rule_out(&Vec::from_iter(unknown.iter().map(|&at| keys[at].0)));
        for (index, is_absent) in unknown.into_iter().zip(are_absent) {
            let (key, handle) = &mut keys[index];
            let seen = match is_absent {
                true => Seen::Absent,
                false => Seen::InCell(self.open.cell_for(self.hash(key), key)),
            };
            **handle = RowHandle::of_stored(seen, self.era);
        }
    }

    /// Finds a key in the open generation, or copies its row there from a frozen one.
    #[inline(always)]
    fn find(&mut self, hash: u64, key: &[u8]) -> Option<Seen> {
        match self.open.find(hash, key) {
            Some(Found::Cell(cell)) => return Some(Seen::InCell(cell)),
            Some(Found::Logged(_)) => return Some(Seen::Logged),
            None => {}
        }
        if planted!("the-filter-overrules-a-generation") && self.filter.rule_out(&[key])[0] {
            return None;
        }
        let row = find_frozen(&self.frozen, hash, key)?;
        let cell = self.open.make_cell(None, hash, key);
        self.open.fill(cell, row);
        Some(Seen::InCell(cell))
    }

    /// Adds what reading or writing a row will need.
    #[inline(always)]
    pub fn aim(&self, key: &[u8], handle: RowHandle, is_for_write: bool, loads: &mut Loads) {
        match self.seen(handle) {
            Some((Seen::InCell(cell), _)) => self.open.aim_at_cell(cell, loads),
            Some((Seen::Absent, true)) if !is_for_write => {}
            _ => self.open.aim_at_index(self.hash(key), loads),
        }
    }

    /// The row of a key whose handle is valid, or else its unfilled cell.
    #[inline(always)]
    pub fn get(&self, key: &[u8], handle: RowHandle) -> Result<Option<&[u8]>, CellId> {
        let found = match self.seen(handle).expect("the handle has been resolved") {
            (Seen::InCell(cell), _) => Found::Cell(cell),
            (Seen::Absent, true) => return Ok(None),
            (Seen::Absent, false) if planted!("an-absent-row-stays-absent") => return Ok(None),
            _ => match self.open.find(self.hash(key), key) {
                Some(found) => found,
                None => return Ok(None),
            },
        };
        self.open.get(found).ok_or_else(|| match found {
            Found::Cell(cell) => cell,
            Found::Logged(_) => unreachable!("the log has only writes"),
        })
    }

    /// A row or its absence, if a generation or the filter knows it.
    pub fn look_up(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.in_memory(self.hash(key), key)
            .or_else(|| self.filter.rule_out(&[key])[0].then_some(None))
    }

    #[inline]
    pub fn in_memory(&self, hash: u64, key: &[u8]) -> Option<Option<&[u8]>> {
        self.open.look_up(hash, key).or_else(|| find_frozen(&self.frozen, hash, key))
    }

    /// Whether a row that was sent for in this era is still right, if no generation knows it.
    pub fn can_trust(&self, sent_at: Era) -> bool {
        sent_at >= self.remembers_from || planted!("a-stale-fetch-is-kept")
    }

    /// Must come before rows are written.
    pub fn begin_writes(&mut self) {
        self.era += 1;
        self.open.written_at = self.era;
        if self.open.indexed() > self.usual_rows / 2 && self.usual_rows > 0 {
            self.next_index.prepare(self.usual_rows.max(self.open.indexed()));
        }
    }

    #[inline(always)]
    pub fn set(&mut self, (key, row): Row, handle: RowHandle) {
        let is_ordered = self.is_ordered(table_of(key));
        match self.seen(handle) {
            Some((Seen::InCell(cell), _)) => self.open.set(cell, row, is_ordered),
            _ => self.open.set_by_key(self.hash(key), (key, row), is_ordered),
        }
    }

    #[inline]
    pub fn is_ordered(&self, table: TableId) -> bool {
        self.is_ordered[usize::from(table.0)]
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = &Generation> {
        self.frozen.iter().map(|(_, rows)| &**rows).chain([&self.open])
    }

    /// The writes to some tables that the state store may lack, of which a key's last counts.
    pub fn writes_to(
        &self,
        is_wanted: impl Fn(TableId) -> bool + Copy,
    ) -> impl Iterator<Item = Row<'_>> {
        self.all().flat_map(move |rows| rows.changes(is_wanted))
    }

    /// Gives a cell to each of a table's rows that has been written since the stored checkpoint.
    #[cold]
    pub fn index_logged_writes(&mut self, table: TableId) {
        let is_ordered = self.is_ordered(table);
        let hash = |key: &[u8]| xxh3_64_with_seed(key, self.seed);
        for (key, row) in self.frozen.iter().flat_map(|(_, rows)| rows.changes(|it| it == table)) {
            let cell = self.open.cell_for(hash(key), key);
            self.open.restate(cell, row, is_ordered);
        }
        if !planted!("an-evicted-table-forgets-its-log") {
            self.open.index_log(table, is_ordered, hash);
        }
        self.forget_handles();
    }

    fn forget_handles(&mut self) {
        self.era += 1;
        self.opened_at = self.era;
    }

    /// Begins an empty generation for about so many rows, and returns the one that was open.
    fn end_open(&mut self, rows: usize) -> Arc<Generation> {
        let next = Generation::new(self.next_index.take(rows), self.overflow.clone());
        let mut ended = std::mem::replace(&mut self.open, next);
        ended.seal();
        self.forget_handles();
        Arc::new(ended)
    }

    pub fn freeze(&mut self, checkpoint: Epoch) {
        self.usual_rows = self.open.indexed();
        let ended = self.end_open(self.usual_rows);
        self.frozen.push_back((checkpoint, ended));
    }

    /// Drops the generations that the state store has taken in, and says whether there were any.
    pub fn forget_stored(&mut self, stored: Epoch) -> bool {
        let count = self.frozen.len();
        while let Some((_, rows)) = self.frozen.pop_front_if(|(epoch, _)| *epoch <= stored) {
            self.remembers_from = self.remembers_from.max(rows.written_at);
        }
        self.frozen.len() < count
    }

    /// Gives up the open generation, which must be the only one, and begins an empty one.
    pub fn flush(&mut self) -> Arc<Generation> {
        assert!(self.frozen.is_empty());
        self.next_index = NextIndex::default();
        let ended = self.end_open(0);
        self.open.flushed_bytes = ended.bytes();
        self.remembers_from = self.remembers_from.max(ended.written_at);
        ended
    }
}

/// A key's row or absence, if a frozen generation knows it.
#[inline(always)]
fn find_frozen<'a>(
    frozen: &'a VecDeque<(Epoch, Arc<Generation>)>,
    hash: u64,
    key: &[u8],
) -> Option<Option<&'a [u8]>> {
    if planted!("an-older-generation-wins") {
        return frozen.iter().find_map(|(_, older)| older.look_up(hash, key));
    }
    for (_, older) in frozen.iter().rev() {
        if let Some(row) = older.find(hash, key).and_then(|found| older.get(found)) {
            return Some(row);
        }
    }
    None
}
