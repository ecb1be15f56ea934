//! The rows that a shard has touched since the checkpoint in its state store: the write-back cache.
//!
//! Rows live in *generations*, one for each stretch between two checkpoints. Only the newest is
//! open. A row gets a cell there when an epoch first needs it, and its value comes from an older
//! generation or else from the state store. A checkpoint seals the generation, which then *is* that
//! checkpoint's changes; once the state store has taken them in, it is dropped whole. So nothing is
//! ever pinned, copied out or evicted row by row, and a fetched value cannot be stale: no
//! generation held the key, and nothing can write it before it has been lent.
//!
//! Later epochs may reserve while a checkpoint's rows are still lent. Its generation is then
//! *closing*: it takes no new cells, and what the open one needs of it is copied at the seal.
//!
//! An epoch prefetches only so many bytes. A cell that is left over says that its row is in the
//! state store, and a large one is fetched again for each loan that needs it, until it is written.
//!
//! Rows of expiring tables get their deadlines here, and lose them as they are lent. An expired
//! one is lent as absent, so nobody can tell whether this replica's state store has dropped it yet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableSchema, table_of};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;
use crate::generation::{Generation, Overflow};
use crate::index::{CellId, NextIndex};
use crate::{Epoch, Fetch, Fetched, Output, Setup};

/// Fetches are split so that several threads can share an epoch's cold reads.
const KEYS_PER_FETCH: usize = 1024;

const KEYS_WARMED_TOGETHER: usize = 64;

const MOST_KEPT_ROW_BYTES: usize = 128;

/// Every sealed generation makes lookups slower, so only a few may wait for the state store.
const MOST_UNSTORED: usize = 4;

pub(crate) struct Rows {
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    open: Generation,
    closing: Option<Closing>,
    next_index: NextIndex,
    /// How many cells the last generation came to, and so about how many the next will.
    usual_cells: usize,
    /// Oldest first, each with its checkpoint.
    sealed: VecDeque<(Epoch, Arc<Generation>)>,
    /// Keys that have a cell and are not yet asked for.
    fetch: Fetch,
    /// The epoch of every fetch under way.
    fetching: Vec<Epoch>,
    /// For each epoch, rows that a loan has asked for and has yet to take.
    demanded: BTreeMap<Epoch, Fetched>,
    overflow: Overflow,
    /// The application, if any of its tables expires.
    expiring: Option<Arc<Application>>,
    /// Where a row is put together with its deadline.
    stamped: Vec<u8>,
}

/// How a loan names a row. Only an epoch that has no plan, and so no cells, uses keys.
#[derive(Clone, Copy)]
pub(crate) enum Address<'a> {
    Cell(CellId),
    Key(&'a [u8]),
}

struct Closing {
    checkpoint: Epoch,
    rows: Generation,
    /// Its cells that the open generation needs, each with its cell there.
    carried: Vec<(CellId, CellId)>,
}

impl Rows {
    pub fn new(Setup { application, ledger, settings, spill, .. }: &Setup) -> Rows {
        let (sealed, fetch, fetching, demanded, stamped) = Default::default();
        let overflow = Overflow { after_bytes: settings.unsaved_bytes / 2, spill: spill.clone() };
        let expiring = application.expiring_tables().next().map(|_| application.clone());
        Rows {
            seed: *ledger,
            open: Generation::new(NextIndex::default().take(0), overflow.clone()),
            closing: None,
            next_index: NextIndex::default(),
            usual_cells: 0,
            sealed,
            fetch,
            fetching,
            demanded,
            overflow,
            expiring,
            stamped,
        }
    }

    /// Finds or makes each key's cell, which is good for this epoch. Epochs reserve in order, each
    /// ending with [`Rows::fetch_reserved`]. It prefetches up to `row_bytes` a row, on average.
    pub fn reserve(
        &mut self,
        keys: &[&[u8]],
        (epoch, row_bytes): (Epoch, usize),
        cells: &mut Vec<CellId>,
        context: &mut Context,
    ) {
        cells.reserve(keys.len());
        let (mut hashes, mut found) = (Vec::new(), Vec::new());
        for keys in keys.chunks(KEYS_WARMED_TOGETHER) {
            hashes.clear();
            hashes.extend(keys.iter().map(|key| xxh3_64_with_seed(key, self.seed)));
            self.open.warm(&hashes, &mut found);
            self.closing.iter().for_each(|closing| closing.rows.warm(&hashes, &mut found));
            self.sealed.iter().for_each(|(_, older)| older.warm(&hashes, &mut found));
            for (key, &hash) in keys.iter().zip(&hashes) {
                cells.push(self.reserve_one(key, hash, (epoch, row_bytes), context));
            }
        }
    }

    #[inline]
    fn reserve_one(
        &mut self,
        key: &[u8],
        hash: u64,
        (epoch, row_bytes): (Epoch, usize),
        context: &mut Context,
    ) -> CellId {
        if let Some(cell) = self.open.find(hash, key) {
            return cell;
        }
        let cell = self.open.add(hash, key);
        if let Some(closing) = &mut self.closing
            && let Some(found) = closing.rows.find(hash, key)
        {
            closing.carried.push((found, cell));
            // Otherwise a fetch would take the cell for one of its own.
            self.open.fill(cell, None);
            return cell;
        }
        if let Some(row) = find_sealed(&self.sealed, hash, key) {
            self.open.fill(cell, row);
            return cell;
        }
        self.fetch.first_cell.get_or_insert(cell);
        self.fetch.push(key);
        self.fetch.most_bytes += row_bytes;
        if self.fetch.count == KEYS_PER_FETCH {
            self.fetch_reserved(epoch, context);
        }
        cell
    }

    /// Asks the state store for the reserved rows that no generation had.
    pub fn fetch_reserved(&mut self, epoch: Epoch, context: &mut Context) {
        if self.fetch.count > 0 {
            self.fetch.epoch = epoch;
            self.fetching.push(epoch);
            context.output(Output::Fetch(std::mem::take(&mut self.fetch)));
        }
    }

    /// Asks the state store for rows that are not in memory, up to about this size.
    pub fn demand<'a>(
        &mut self,
        epoch: Epoch,
        addresses: impl Iterator<Item = Address<'a>>,
        most_bytes: usize,
        context: &mut Context,
    ) {
        let most_bytes = most_bytes.min(context.layout().limits.slice_bytes);
        let mut fetch = Fetch { epoch, most_bytes, ..Fetch::default() };
        addresses.for_each(|address| fetch.push(self.key_of(address)));
        self.fetching.push(epoch);
        context.output(Output::Fetch(fetch));
    }

    pub fn take_demanded(&mut self, epoch: Epoch) -> Option<Fetched> {
        self.demanded.remove(&epoch)
    }

    /// Gives a cell the row that was demanded for it, if that takes little more than the cell does.
    pub fn keep_if_small(&mut self, address: Address, row: Option<&[u8]>) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        if let Address::Cell(cell) = address
            && rows.get(cell).is_none()
            && row.is_none_or(|row| row.len() <= MOST_KEPT_ROW_BYTES)
        {
            rows.fill(cell, row);
        }
    }

    pub fn fill(&mut self, fetched: Fetched) {
        assert!(fetched.bytes() > 0, "the state store must answer the first key of a fetch");
        let index = self.fetching.iter().position(|&epoch| epoch == fetched.epoch);
        self.fetching.swap_remove(index.expect("a fetch is answered once"));
        let Some(mut cell) = fetched.first_cell else {
            self.demanded.insert(fetched.epoch, fetched);
            return;
        };
        let closing = self.closing.as_mut().filter(|it| fetched.epoch <= it.checkpoint);
        let rows = closing.map_or(&mut self.open, |closing| &mut closing.rows);
        for row in fetched.rows() {
            cell = rows.next_unfilled(cell);
            rows.fill(cell, row);
        }
        for _ in 0..fetched.missing {
            cell = rows.next_unfilled(cell);
            rows.leave_in_store(cell);
        }
    }

    /// Whether every row reserved up to this epoch has its value.
    pub fn are_fetched(&self, epoch: Epoch) -> bool {
        self.fetching.iter().all(|&fetching| fetching > epoch)
    }

    /// Rows are lent from the oldest generation that is not sealed, and come back to it.
    #[inline]
    fn lending(&self) -> &Generation {
        self.closing.as_ref().map_or(&self.open, |closing| &closing.rows)
    }

    #[inline]
    fn key_of<'a>(&'a self, address: Address<'a>) -> &'a [u8] {
        match address {
            Address::Cell(cell) => self.lending().key_of(cell),
            Address::Key(key) => key,
        }
    }

    /// A row as it is stored, or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, address: Address) -> Option<Option<&[u8]>> {
        let key = match address {
            Address::Cell(cell) => return self.lending().get(cell),
            Address::Key(key) => key,
        };
        let hash = xxh3_64_with_seed(key, self.seed);
        match self.lending().find(hash, key) {
            Some(cell) => self.lending().get(cell),
            None => find_sealed(&self.sealed, hash, key),
        }
    }

    /// A stored row without its deadline, unless that has passed.
    #[inline]
    pub fn live<'a>(
        &self,
        address: Address,
        stored: &'a [u8],
        now: LedgerTime,
    ) -> Option<&'a [u8]> {
        let Some(application) = &self.expiring else { return Some(stored) };
        schema_of(application, self.key_of(address))?.live_row(stored, now)
    }

    #[inline]
    pub fn set(&mut self, address: Address, row: Option<&[u8]>, now: LedgerTime) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let cell = match address {
            Address::Cell(cell) => cell,
            Address::Key(key) => {
                let hash = xxh3_64_with_seed(key, self.seed);
                rows.find(hash, key).unwrap_or_else(|| rows.add(hash, key))
            }
        };
        let table = self.expiring.as_ref().and_then(|it| schema_of(it, rows.key_of(cell)));
        let Some((table, row)) = table.zip(row) else { return rows.set(cell, row) };
        row.clone_into(&mut self.stamped);
        table.add_deadline(&mut self.stamped, now);
        rows.set(cell, Some(&self.stamped));
    }

    /// Does a little of what the next checkpoint will need. It is called once an epoch.
    pub fn prepare_for_checkpoint(&mut self) {
        if self.open.cells() > self.usual_cells / 2 && self.usual_cells > 0 {
            self.next_index.prepare(self.usual_cells.max(self.open.cells()));
        }
    }

    /// A checkpoint's epoch has all its cells. Says whether later epochs may now reserve, which
    /// they can't while an earlier checkpoint is still closing.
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

    /// A checkpoint's rows have all come back.
    pub fn seal(&mut self, checkpoint: Epoch) {
        assert!(self.are_fetched(checkpoint) && self.close(checkpoint));
        let Closing { rows, carried, .. } = self.closing.take().expect("it has just been closed");
        for (from, to) in carried {
            match rows.get(from) {
                Some(row) => self.open.fill(to, row),
                None => self.open.leave_in_store(to),
            }
        }
        self.sealed.push_back((checkpoint, Arc::new(rows)));
    }

    /// The generation that ended at this epoch, if it was a checkpoint.
    pub fn sealed_at(&self, epoch: Epoch) -> Option<Arc<Generation>> {
        self.sealed.iter().find(|(at, _)| *at == epoch).map(|(_, rows)| rows.clone())
    }

    pub fn forget_stored(&mut self, stored: Epoch) {
        self.sealed.retain(|(checkpoint, _)| *checkpoint > stored);
    }

    /// The memory taken by the generations after a checkpoint.
    pub fn bytes_after(&self, checkpoint: Epoch) -> u64 {
        let sealed = self.sealed.iter().filter(|(at, _)| *at > checkpoint);
        let closing = self.closing.as_ref().map_or(0, |closing| closing.rows.bytes());
        self.open.bytes() + closing + sealed.map(|(_, rows)| rows.bytes()).sum::<u64>()
    }

    /// Whether the state store is so far behind the complete checkpoints that no more epochs may
    /// reserve. That is this node's own trouble, so it only falls behind, and holds up nobody else.
    pub fn must_await_store(&self, context: &Context) -> bool {
        let unstored = self.sealed.iter().filter(|(at, _)| *at <= context.complete).count();
        unstored >= MOST_UNSTORED
            || (unstored > 0 && self.bytes_after(Epoch(0)) > context.settings().unsaved_bytes)
    }
}

/// A key's row or absence, if a sealed generation knows it.
#[inline]
fn find_sealed<'a>(
    sealed: &'a VecDeque<(Epoch, Arc<Generation>)>,
    hash: u64,
    key: &[u8],
) -> Option<Option<&'a [u8]>> {
    sealed.iter().rev().find_map(|(_, older)| older.get(older.find(hash, key)?))
}

#[inline]
fn schema_of<'a>(application: &'a Application, key: &[u8]) -> Option<&'a TableSchema> {
    application.tables().get(usize::from(table_of(key).0))
}
