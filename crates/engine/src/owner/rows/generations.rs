//! The generations of one range of slots: the rows that it has touched since the checkpoint in the
//! state store, with one generation for each stretch between two checkpoints.
//!
//! Only the newest is open. A row gets a cell there when an epoch first needs it, and its value
//! comes from an older generation or else from the state store. A checkpoint freezes the generation,
//! which then *is* that checkpoint's changes; once the state store has taken them in, it is dropped
//! whole. So nothing is ever pinned, copied out or evicted row by row. A fetched value is stale only
//! if an earlier epoch has written its key in a scope, and then its cell is filled already.
//!
//! Later epochs may reserve while a checkpoint's rows are still lent. Its generation is then
//! *closing*: it takes new cells only for its own epochs' scopes, and what the open one needs of it is copied when it freezes.
//!
//! A checkpoint can only follow a whole epoch, and an epoch may touch any number of rows. So a
//! generation that outgrows the memory is *flushed*: it goes into the state store ahead of its
//! checkpoint, and an empty one takes its place.
//!
//! An epoch prefetches only so many bytes. A cell that is left over says that its row is in the
//! state store, and a large one is fetched again for each loan that needs it, until it is written.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_api::erased::{TableId, table_of};
use ledgerline_protocol::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::address::Address;
use super::generation::{Generation, Overflow};
use super::index::{CellId, NextIndex};
use super::packed::WARMED_TOGETHER;
use crate::{KeyFilter, Setup};

pub(super) struct Generations {
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    filter: KeyFilter,
    /// For every possible table.
    is_ordered: [bool; 256],
    open: Generation,
    closing: Option<Closing>,
    /// Oldest first, each with its checkpoint.
    frozen: VecDeque<(Epoch, Arc<Generation>)>,
    next_index: NextIndex,
    /// How many cells the last generation came to, and so about how many the next will.
    usual_cells: usize,
    overflow: Overflow,
}

struct Closing {
    checkpoint: Epoch,
    rows: Generation,
    /// Its cells that the open generation needs, each with its cell there.
    carried: Vec<(CellId, CellId)>,
}

/// A key's cell.
#[derive(Clone, Copy)]
pub(super) struct Reserved {
    pub cell: CellId,
    /// Whether no generation had the row, so that the cell waits for the state store.
    pub is_unfilled: bool,
}

impl Generations {
    /// Those of one of so many ranges, which share the memory.
    pub fn new(setup: &Setup, ranges: usize) -> Generations {
        let after_bytes = setup.settings.unsaved_bytes / 2 / ranges as u64;
        let overflow = Overflow { after_bytes, spill: setup.spill.clone() };
        let tables = setup.application.tables();
        Generations {
            seed: setup.ledger,
            filter: setup.filter.clone(),
            is_ordered: std::array::from_fn(|id| tables.get(id).is_some_and(|it| it.is_ordered())),
            open: Generation::new(NextIndex::default().take(0), overflow.clone()),
            closing: None,
            frozen: VecDeque::new(),
            next_index: NextIndex::default(),
            usual_cells: 0,
            overflow,
        }
    }

    /// Finds or makes each key's cell: in the open generation, or if it is late in the one that lends.
    pub fn reserve(&mut self, keys: &[&[u8]], is_late: bool) -> Vec<Reserved> {
        let mut reserved = Vec::with_capacity(keys.len());
        let (mut hashes, mut found) = (Vec::new(), Vec::new());
        for keys in keys.chunks(WARMED_TOGETHER) {
            hashes.clear();
            hashes.extend(keys.iter().map(|key| xxh3_64_with_seed(key, self.seed)));
            self.open.warm(&hashes, &mut found);
            self.closing.iter().for_each(|closing| closing.rows.warm(&hashes, &mut found));
            self.frozen.iter().for_each(|(_, older)| older.warm(&hashes, &mut found));
            let hashed = keys.iter().zip(&hashes);
            match is_late {
                true => reserved.extend(hashed.map(|(key, &it)| self.reserve_late(key, it))),
                false => reserved.extend(hashed.map(|(key, &it)| self.reserve_one(key, it))),
            }
        }
        // The filter knows only the state store, so it is asked only about what no generation has.
        let unfilled = keys.iter().zip(&reserved).filter(|(_, it)| it.is_unfilled);
        let are_absent = self.filter.rule_out(&unfilled.map(|(&key, _)| key).collect::<Vec<_>>());
        let unfilled = reserved.iter_mut().filter(|it| it.is_unfilled);
        for (reserved, _) in unfilled.zip(are_absent).filter(|&(_, is_absent)| is_absent) {
            if is_late { self.lending_mut() } else { &mut self.open }.fill(reserved.cell, None);
            reserved.is_unfilled = false;
        }
        reserved
    }

    #[inline]
    fn reserve_one(&mut self, key: &[u8], hash: u64) -> Reserved {
        if let Some(cell) = self.open.find(hash, key) {
            return Reserved { cell, is_unfilled: false };
        }
        let cell = self.open.add(hash, key);
        if let Some(closing) = &mut self.closing
            && let Some(found) = closing.rows.find(hash, key)
        {
            closing.carried.push((found, cell));
            return Reserved { cell, is_unfilled: false };
        }
        let is_overruled =
            planted!("the-filter-overrules-a-generation") && self.filter.rule_out(&[key])[0];
        let row = if is_overruled { Some(None) } else { find_frozen(&self.frozen, hash, key) };
        row.inspect(|&row| self.open.fill(cell, row));
        Reserved { cell, is_unfilled: row.is_none() }
    }

    /// A later epoch may have sent for the row already, but the oldest does not wait for its fetches.
    fn reserve_late(&mut self, key: &[u8], hash: u64) -> Reserved {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let cell = rows.find_or_add(hash, key);
        if rows.is_unfilled(cell) {
            find_frozen(&self.frozen, hash, key).inspect(|&row| rows.fill(cell, row));
        }
        Reserved { cell, is_unfilled: rows.is_unfilled(cell) }
    }

    /// Loads the places where some keys that have no cells are about to be written.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        let hashes = Vec::from_iter(keys.map(|key| xxh3_64_with_seed(key, self.seed)));
        self.lending().warm(&hashes, &mut Vec::new());
    }

    /// The cell of a row that is about to be written, though it may never have been reserved.
    fn find_for_write(&mut self, key: &[u8]) -> CellId {
        let hash = xxh3_64_with_seed(key, self.seed);
        let cell = self.lending_mut().find_or_add(hash, key);
        if let Some(closing) = &mut self.closing
            && !planted!("an-append-is-not-carried-over")
        {
            closing.carried.extend(self.open.find(hash, key).map(|later| (cell, later)));
        }
        cell
    }

    /// The generation that has an epoch's cells.
    #[inline]
    pub fn generation_of(&mut self, epoch: Epoch) -> &mut Generation {
        let closing = self.closing.as_mut().filter(|closing| epoch <= closing.checkpoint);
        closing.map_or(&mut self.open, |closing| &mut closing.rows)
    }

    /// Rows are lent from the oldest generation that is not frozen, and come back to it.
    #[inline]
    pub fn lending(&self) -> &Generation {
        self.closing.as_ref().map_or(&self.open, |closing| &closing.rows)
    }

    #[inline]
    pub fn lending_mut(&mut self) -> &mut Generation {
        self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows)
    }

    #[inline]
    fn cell_of(&self, Address { key, cell, .. }: Address) -> Option<CellId> {
        let rows =
            || if planted!("a-later-slice-misses-its-cells") { &self.open } else { self.lending() };
        cell.or_else(|| rows().find(xxh3_64_with_seed(key, self.seed), key))
    }

    /// Gives a key's cell its row, unless it has one.
    pub fn keep(&mut self, address: Address, row: Option<&[u8]>) {
        if let Some(cell) = self.cell_of(address).filter(|&it| self.lending().get(it).is_none()) {
            self.lending_mut().fill(cell, row);
        }
    }

    /// A row or its absence, if a generation knows it.
    #[inline]
    pub fn get(&self, address @ Address { key, .. }: Address) -> Option<Option<&[u8]>> {
        match self.cell_of(address) {
            Some(cell) => self.lending().get(cell),
            None => find_frozen(&self.frozen, xxh3_64_with_seed(key, self.seed), key),
        }
    }

    #[inline]
    pub fn set(&mut self, Address { key, cell, .. }: Address, row: Option<&[u8]>) {
        let is_ordered = self.is_ordered(table_of(key));
        let cell = cell.unwrap_or_else(|| self.find_for_write(key));
        let rows = self.lending_mut();
        if is_ordered {
            rows.keep_in_order(cell, row.is_some());
        }
        rows.set(cell, row);
    }

    #[inline]
    pub fn is_ordered(&self, table: TableId) -> bool {
        self.is_ordered[usize::from(table.0)]
    }

    /// The writes to a table that the state store may lack, oldest first. No rows may be lent.
    pub fn writes_to(&self, table: TableId) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        assert!(self.closing.is_none(), "tables arrive only while no rows are lent");
        let frozen =
            self.frozen.iter().filter(|_| !planted!("a-resident-table-misses-the-generations"));
        let generations = frozen.map(|(_, rows)| &**rows).chain([&self.open]);
        generations.flat_map(Generation::changes).filter(move |(key, _)| table_of(key) == table)
    }

    /// The writes of every generation, oldest first.
    pub fn all_writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let frozen = self.frozen.iter().map(|(_, rows)| &**rows);
        let closing = self.closing.iter().map(|closing| &closing.rows);
        frozen.chain(closing).chain([&self.open]).flat_map(Generation::changes)
    }

    /// Gives a cell to each of a table's rows that has been written in place since the stored
    /// checkpoint. The writes stay in their logs, for their checkpoints.
    #[cold]
    pub fn index_logged_writes(&mut self, table: TableId) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let log = std::mem::take(&mut rows.log);
        // An older generation's cells may have overwritten its log, if the table had left before.
        let older = self.frozen.iter().flat_map(|(_, older)| {
            let forgets = planted!("an-evicted-table-forgets-its-cells");
            older.changes().take(if forgets { older.log.iter().count() } else { usize::MAX })
        });
        let writes = older.chain(log.iter());
        for (key, row) in writes.filter(|(key, _)| table_of(key) == table) {
            let cell = rows.find_or_add(xxh3_64_with_seed(key, self.seed), key);
            rows.fill(cell, row);
        }
        rows.log = log;
    }

    pub fn prepare_for_checkpoint(&mut self) {
        if self.open.cells() > self.usual_cells / 2 && self.usual_cells > 0 {
            self.next_index.prepare(self.usual_cells.max(self.open.cells()));
        }
    }

    pub fn close(&mut self, checkpoint: Epoch) -> bool {
        let closing = self.closing.get_or_insert_with(|| {
            self.usual_cells = self.open.cells();
            let next =
                Generation::new(self.next_index.take(self.usual_cells), self.overflow.clone());
            let rows = std::mem::replace(&mut self.open, next);
            Closing { checkpoint, rows, carried: Vec::new() }
        });
        closing.checkpoint == checkpoint
    }

    /// Undoes [`close`](Self::close). Nothing has been written to the open generation yet.
    pub fn reopen(&mut self) {
        self.closing.take().into_iter().for_each(|closing| self.open = closing.rows);
    }

    pub fn freeze(&mut self, checkpoint: Epoch) {
        assert!(self.close(checkpoint));
        let Closing { rows, carried, .. } = self.closing.take().expect("it has just been closed");
        let most = if planted!("rows-are-not-carried-over") { 1 } else { usize::MAX };
        for (from, to) in carried.into_iter().take(most) {
            match rows.get(from) {
                Some(row) => self.open.fill(to, row),
                None if planted!("a-row-left-in-the-state-store-is-absent") => {
                    self.open.fill(to, None)
                }
                None => self.open.leave_in_store(to),
            }
        }
        self.frozen.push_back((checkpoint, Arc::new(rows)));
    }

    /// The checkpoints that the state store has yet to take in, oldest first.
    pub fn frozen(&self) -> impl Iterator<Item = &(Epoch, Arc<Generation>)> {
        self.frozen.iter()
    }

    pub fn forget_stored(&mut self, stored: Epoch) {
        self.frozen.retain(|(checkpoint, _)| *checkpoint > stored);
    }

    /// Gives up the open generation, which must be the only one, and begins an empty one.
    pub fn flush(&mut self) -> Arc<Generation> {
        assert!(self.closing.is_none() && self.frozen.is_empty());
        let mut next = Generation::new(NextIndex::default().take(0), self.overflow.clone());
        next.flushed_bytes = self.open.bytes();
        Arc::new(std::mem::replace(&mut self.open, next))
    }

    pub fn memory_bytes(&self) -> u64 {
        let older = self.frozen.iter().map(|(_, rows)| &**rows);
        let all = older.chain(self.closing.iter().map(|it| &it.rows)).chain([&self.open]);
        all.map(Generation::memory_bytes).sum()
    }

    pub fn bytes_after(&self, checkpoint: Epoch) -> u64 {
        let frozen = self.frozen.iter().filter(|(at, _)| *at > checkpoint);
        let closing = self.closing.as_ref().map_or(0, |closing| closing.rows.bytes());
        self.open.bytes() + closing + frozen.map(|(_, rows)| rows.bytes()).sum::<u64>()
    }
}

/// A key's row or absence, if a frozen generation knows it.
#[inline]
fn find_frozen<'a>(
    frozen: &'a VecDeque<(Epoch, Arc<Generation>)>,
    hash: u64,
    key: &[u8],
) -> Option<Option<&'a [u8]>> {
    let mut found = frozen.iter().filter_map(|(_, older)| older.get(older.find(hash, key)?));
    if planted!("an-older-generation-wins") { found.next() } else { found.next_back() }
}
