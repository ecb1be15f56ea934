//! The rows of one range of a shard's slots. One thread at a time changes them.

use std::collections::VecDeque;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, TableSchema, table_of};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::address::Address;
use crate::generation::{Generation, Overflow};
use crate::index::{CellId, NextIndex};
use crate::packed::{Aim, PackedRows, WARMED_TOGETHER};
use crate::resident::Resident;
use crate::{Epoch, Setup};

/// Threads change neighbouring ranges at once, so no two may share a cache line.
#[repr(align(128))]
pub(super) struct SlotRange {
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    /// By table, up to the last that is resident.
    resident: Vec<Option<Resident>>,
    open: Generation,
    closing: Option<Closing>,
    /// Oldest first, each with its checkpoint.
    sealed: VecDeque<(Epoch, Arc<Generation>)>,
    next_index: NextIndex,
    /// How many cells the last generation came to, and so about how many the next will.
    usual_cells: usize,
    overflow: Overflow,
    /// The application, if any of its tables expires.
    expiring: Option<Arc<Application>>,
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

impl SlotRange {
    /// One of so many ranges, which share the memory.
    pub fn new(setup: &Setup, ranges: usize) -> SlotRange {
        let Setup { application, ledger, settings, spill, .. } = setup;
        let after_bytes = settings.unsaved_bytes / 2 / ranges as u64;
        let overflow = Overflow { after_bytes, spill: spill.clone() };
        SlotRange {
            seed: *ledger,
            resident: Vec::new(),
            open: Generation::new(NextIndex::default().take(0), overflow.clone()),
            closing: None,
            sealed: VecDeque::new(),
            next_index: NextIndex::default(),
            usual_cells: 0,
            overflow,
            expiring: application.expiring_tables().next().map(|_| application.clone()),
        }
    }

    /// Finds or makes each key's cell in the open generation.
    pub fn reserve(&mut self, keys: &[&[u8]]) -> Vec<Reserved> {
        let mut reserved = Vec::with_capacity(keys.len());
        let (mut hashes, mut found) = (Vec::new(), Vec::new());
        for keys in keys.chunks(WARMED_TOGETHER) {
            hashes.clear();
            hashes.extend(keys.iter().map(|key| xxh3_64_with_seed(key, self.seed)));
            self.open.warm(&hashes, &mut found);
            self.closing.iter().for_each(|closing| closing.rows.warm(&hashes, &mut found));
            self.sealed.iter().for_each(|(_, older)| older.warm(&hashes, &mut found));
            reserved.extend(keys.iter().zip(&hashes).map(|(key, &it)| self.reserve_one(key, it)));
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
        let row = find_sealed(&self.sealed, hash, key);
        row.inspect(|&row| self.open.fill(cell, row));
        Reserved { cell, is_unfilled: row.is_none() }
    }

    /// The generation that has an epoch's cells.
    #[inline]
    pub fn generation_of(&mut self, epoch: Epoch) -> &mut Generation {
        let closing = self.closing.as_mut().filter(|closing| epoch <= closing.checkpoint);
        closing.map_or(&mut self.open, |closing| &mut closing.rows)
    }

    /// Rows are lent from the oldest generation that is not sealed, and come back to it.
    #[inline]
    fn lending(&self) -> &Generation {
        self.closing.as_ref().map_or(&self.open, |closing| &closing.rows)
    }

    /// Gives a cell its row, unless it has one.
    pub fn keep(&mut self, cell: CellId, row: Option<&[u8]>) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        if rows.get(cell).is_none() {
            rows.fill(cell, row);
        }
    }

    #[inline]
    pub fn resident(&self, table: TableId) -> Option<&Resident> {
        self.resident.get(usize::from(table.0))?.as_ref()
    }

    /// Where a row is, if it is read and written in place.
    #[inline]
    pub fn locate(&self, Address { key, cell }: Address) -> Option<(&PackedRows, Aim)> {
        let table = self.resident(table_of(key)).filter(|table| cell.is_none() && !table.is_stale);
        Some(table?.locate(key))
    }

    /// A row as it is stored, or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, Address { key, cell }: Address) -> Option<Option<&[u8]>> {
        if let Some(cell) = cell {
            return self.lending().get(cell);
        }
        match self.resident(table_of(key)) {
            Some(table) if !table.is_stale => Some(table.get(key)),
            table => self.find(key).or_else(|| Some(table?.get(key))),
        }
    }

    /// A key's row or absence, if a generation knows it.
    fn find(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let hash = xxh3_64_with_seed(key, self.seed);
        match self.lending().find(hash, key) {
            Some(cell) => self.lending().get(cell),
            None => find_sealed(&self.sealed, hash, key),
        }
    }

    /// Writes rows that have come back, in order.
    pub fn set_all(&mut self, rows: &[(Address, Option<&[u8]>)], now: LedgerTime) {
        let (expiring, mut stamped) = (self.expiring.clone(), Vec::new());
        for rows in rows.chunks(WARMED_TOGETHER) {
            for (&(address, mut row), aim) in rows.iter().zip(self.aim_at(rows)) {
                let table = expiring.as_ref().and_then(|it| schema_of(it, address.key));
                if let Some((table, live)) = table.zip(row) {
                    live.clone_into(&mut stamped);
                    table.add_deadline(&mut stamped, now);
                    row = Some(&stamped);
                }
                if !aim.is_some_and(|aim| self.set_in_place(aim, address.key, row)) {
                    self.set_in_generation(address, row);
                }
            }
        }
    }

    /// An aim for each of a few rows that is written in place.
    #[inline]
    fn aim_at(&self, rows: &[(Address, Option<&[u8]>)]) -> [Option<Aim>; WARMED_TOGETHER] {
        let (mut aims, mut lookups) = ([None; WARMED_TOGETHER], Vec::with_capacity(rows.len()));
        for (&(address, _), aim) in rows.iter().zip(&mut aims) {
            *aim = self.locate(address).inspect(|&lookup| lookups.push(lookup)).map(|it| it.1);
        }
        PackedRows::aim(&mut lookups);
        aims.iter_mut().flatten().zip(lookups).for_each(|(aim, (_, taken))| *aim = taken);
        aims
    }

    #[inline]
    fn set_in_generation(&mut self, Address { key, cell }: Address, row: Option<&[u8]>) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let cell = cell.unwrap_or_else(|| rows.find_or_add(xxh3_64_with_seed(key, self.seed), key));
        rows.set(cell, row);
    }

    /// Writes a resident table's row, and says whether it could. Neither the table nor the log can
    /// spill to disk, so an oversized epoch soon goes on in a generation, which can.
    #[inline]
    fn set_in_place(&mut self, aim: Aim, key: &[u8], row: Option<&[u8]>) -> bool {
        let table = self.resident[usize::from(table_of(key).0)].as_mut();
        let Some(table) = table.filter(|table| !table.is_stale) else { return false };
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let most_bytes = self.overflow.after_bytes as usize;
        if rows.log.bytes <= most_bytes && table.set(aim, key, row, most_bytes / 8) {
            rows.log.push(key, row);
            return true;
        }
        table.is_stale = true;
        self.index_logged_writes(table_of(key));
        false
    }

    /// Makes a table resident. Its rows catch up with the generations first.
    pub fn adopt(&mut self, table: TableId, mut resident: Resident) {
        assert!(self.closing.is_none(), "tables move only while no rows are lent");
        let is_ours = |key: &[u8]| table_of(key) == table;
        let generations = self.sealed.iter().map(|(_, rows)| &**rows).chain([&self.open]);
        let rows = generations.flat_map(Generation::known_rows);
        let set = |(key, row)| resident.set(resident.locate(key).1, key, row, 0);
        resident.is_stale = !rows.filter(|(key, _)| is_ours(key)).all(set);
        if !resident.is_stale {
            self.open.log_writes(is_ours);
        }
        let index = usize::from(table.0);
        self.resident.resize_with(self.resident.len().max(index + 1), || None);
        assert!(self.resident[index].replace(resident).is_none(), "it was resident already");
    }

    /// Ends a table's residence, and leaves the generations with all that the state store lacks.
    pub fn evict(&mut self, table: TableId) -> Resident {
        let resident = self.take(table);
        if !resident.is_stale {
            self.index_logged_writes(table);
        }
        resident
    }

    /// Ends a table's residence, in a replica that will read it no more.
    pub fn take(&mut self, table: TableId) -> Resident {
        self.resident[usize::from(table.0)].take().expect("the table is resident")
    }

    /// Gives a cell to each of a table's rows that has been written in place since the stored
    /// checkpoint. The writes stay in their logs, for their checkpoints.
    #[cold]
    fn index_logged_writes(&mut self, table: TableId) {
        let rows = self.closing.as_mut().map_or(&mut self.open, |closing| &mut closing.rows);
        let log = std::mem::take(&mut rows.log);
        // An older generation's cells may have overwritten its log, if the table had left before.
        let older = self.sealed.iter().flat_map(|(_, older)| older.changes());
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

    pub fn seal(&mut self, checkpoint: Epoch) {
        assert!(self.close(checkpoint));
        let Closing { rows, carried, .. } = self.closing.take().expect("it has just been closed");
        for (from, to) in carried {
            match rows.get(from) {
                Some(row) => self.open.fill(to, row),
                None => self.open.leave_in_store(to),
            }
        }
        self.sealed.push_back((checkpoint, Arc::new(rows)));
    }

    /// The checkpoints that the state store has yet to take in, oldest first.
    pub fn sealed(&self) -> impl Iterator<Item = &(Epoch, Arc<Generation>)> {
        self.sealed.iter()
    }

    pub fn forget_stored(&mut self, stored: Epoch) {
        self.sealed.retain(|(checkpoint, _)| *checkpoint > stored);
    }

    /// Gives up the open generation, which must be the only one, and begins an empty one.
    pub fn flush(&mut self) -> Arc<Generation> {
        assert!(self.closing.is_none() && self.sealed.is_empty());
        let mut next = Generation::new(NextIndex::default().take(0), self.overflow.clone());
        next.flushed_bytes = self.open.bytes();
        Arc::new(std::mem::replace(&mut self.open, next))
    }

    pub fn memory_bytes(&self) -> u64 {
        let older = self.sealed.iter().map(|(_, rows)| &**rows);
        let all = older.chain(self.closing.iter().map(|it| &it.rows)).chain([&self.open]);
        all.map(Generation::memory_bytes).sum()
    }

    pub fn bytes_after(&self, checkpoint: Epoch) -> u64 {
        let sealed = self.sealed.iter().filter(|(at, _)| *at > checkpoint);
        let closing = self.closing.as_ref().map_or(0, |closing| closing.rows.bytes());
        self.open.bytes() + closing + sealed.map(|(_, rows)| rows.bytes()).sum::<u64>()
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
pub(super) fn schema_of<'a>(application: &'a Application, key: &[u8]) -> Option<&'a TableSchema> {
    application.tables().get(usize::from(table_of(key).0))
}
