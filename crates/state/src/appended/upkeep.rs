//! Deciding which tables append, and the work on their files that no checkpoint waits for.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ledgerline_api::erased::TableId;
use ledgerline_support::disk;

use super::run::Run;
use super::{Part, Pile, index};
use crate::error::{Result, StateStoreError};
use crate::tables::Tables;

/// All tables' runs together may take one part in so many of the memory.
const MEMORY_PARTS: usize = 8;
/// Files are so small that the runs of so many fit.
const LEAST_FILES_WITH_RUNS: usize = 5;
/// Up to so many of a table's newest files keep their runs, which is 80 million small rows. Retries, refunds
/// and the like come back to those, and RocksDB's index is ten times slower.
const MOST_FILES_WITH_RUNS: usize = 16;
/// What a row takes in a run, with the copy that a merge makes of one file in so many.
const RUN_BYTES_PER_ROW: usize = 10;
const LEAST_FILE_ROWS: usize = 1 << 10;
const EAGER_FILE_ROWS: usize = 16;
/// An append or a fold holds about so much of rows at a time, and one part in so many of the memory.
const PIECE_BYTES: (u64, u64) = (64 << 10, 8 << 20);
const PIECES_IN_MEMORY: u64 = 128;
/// An append indexes a file itself once so many wait for that.
const MOST_UNINDEXED_FILES: usize = 3;
/// For all tables. So many full ones take 2 TiB.
const MOST_FILES: u64 = 8192;
/// Files are folded once one part in so many of their table is waste, by rows or by bytes.
const WASTE_PARTS: u64 = 4;
/// The table then takes sorted changes for so many checkpoints.
const WASTEFUL_REST: u32 = 64;

static IS_EAGER: AtomicBool = AtomicBool::new(false);

/// For simulations, whose tables are tiny. From now on this process appends to every table that it may,
/// in files of a few rows, and folds them at random.
pub fn append_eagerly() {
    IS_EAGER.store(true, SeqCst);
}

impl Pile {
    /// Whether many of the table's changes have lately replaced or deleted rows.
    pub fn was_wasteful(&self) -> bool {
        self.rest_left.load(SeqCst) > 0
    }
}

impl Tables {
    /// A file has at most so many rows, so that the runs of several fit in memory.
    pub(super) fn file_rows(&self) -> usize {
        if IS_EAGER.load(SeqCst) {
            return EAGER_FILE_ROWS;
        }
        let table_bytes = self.cache.memory_bytes() / MEMORY_PARTS / self.appending_tables();
        (table_bytes / LEAST_FILES_WITH_RUNS / RUN_BYTES_PER_ROW).max(LEAST_FILE_ROWS)
    }

    pub(super) fn piece_bytes(&self) -> u64 {
        (self.cache.memory_bytes() as u64 / PIECES_IN_MEMORY).clamp(PIECE_BYTES.0, PIECE_BYTES.1)
    }

    fn appending_tables(&self) -> usize {
        self.appended.all().filter(|(_, pile)| pile.is_on()).count().max(1)
    }

    /// Whether a table's row files have made over one part in so many of all its stored rows useless.
    fn has_waste_over(&self, table: TableId, parts: u64) -> bool {
        let wasted = self.appended.of(table).state().sum(|file| file.wasted);
        wasted.rows > 0 && {
            let all = self.size(table);
            wasted.rows * parts > all.rows as u64 || wasted.bytes * parts > all.record_bytes as u64
        }
    }

    /// Each file is kept open, and is in the label. A table begins to append only if there is room for some.
    fn has_too_many_files(&self, table: TableId) -> bool {
        let most_files = self.database.open_files.share().min(MOST_FILES) as usize;
        let pile = self.appended.of(table);
        match pile.is_on() {
            true => pile.files() > most_files / self.appending_tables(),
            false => self.appending_tables() >= most_files / LEAST_FILES_WITH_RUNS,
        }
    }

    /// Judges, after a checkpoint, whether a table should append from now on.
    pub fn review_appending(&self, table: TableId) {
        let pile = self.appended.of(table);
        let rest_left = match self.has_waste_over(table, WASTE_PARTS) {
            true => WASTEFUL_REST,
            false => pile.rest_left.load(SeqCst).saturating_sub(1),
        };
        pile.rest_left.store(rest_left, SeqCst);
        let is_wanted = match IS_EAGER.load(SeqCst) {
            true => !self.is_scanned(table) && rand::random_ratio(15, 16),
            false => self.suits_appending(table) && !self.has_too_many_files(table),
        };
        pile.is_wanted.store(is_wanted, SeqCst);
        self.switch(table);
    }

    /// Turns appending on or off, if that is due and the table is at rest.
    fn switch(&self, table: TableId) {
        let (pile, resident) = (self.appended.of(table), self.residents.of(table));
        let is_due = || pile.is_wanted.load(SeqCst) || pile.files() > 0;
        if is_due() != pile.is_on()
            && let Some(_alone) = resident.moving.try_write()
            && resident.is_only_stored()
        {
            pile.is_on.store(is_due(), SeqCst);
            let news = if pile.is_on() { "begins" } else { "ceases" };
            tracing::debug!(table = table.0, "a table {news} to append its rows");
        }
    }

    /// Has a thread that has just appended so much do the work that has fallen behind.
    pub(super) fn keep_up(&self, table: TableId, appended_bytes: u64) -> Result<()> {
        let pile = self.appended.of(table);
        let unindexed =
            || pile.state().parts.iter().filter(|part| part.saved.index_bits.is_none()).count();
        while unindexed() > MOST_UNINDEXED_FILES && self.index_file(table)? {}
        if !pile.is_wanted.load(SeqCst) && self.has_waste_over(table, WASTE_PARTS / 2) {
            for _ in 0..(2 * appended_bytes).div_ceil(self.piece_bytes()) {
                self.fold_some(table)?;
            }
        }
        Ok(())
    }

    /// Indexes full files, drops or folds those that are not wanted, and deletes those that are gone.
    pub fn tend_row_files(&self, is_stopped: &AtomicBool) {
        let step = |table: TableId, pile: &Pile| {
            self.delete_old_files(table)?;
            let has_dropped = self.drop_expired(table)?;
            let has_indexed = self.index_file(table)?;
            let has_folded = !pile.is_wanted.load(SeqCst) && self.fold_some(table)?;
            self.switch(table);
            Ok::<_, StateStoreError>(has_dropped || has_indexed || has_folded)
        };
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) && !is_stopped.load(SeqCst) {
            for (table, pile) in self.appended.all() {
                match step(table, pile) {
                    Ok(has_worked) => is_busy |= has_worked,
                    Err(error) => tracing::warn!(%error, "row files wait for the next checkpoint"),
                }
            }
        }
    }

    /// Gives RocksDB the index of the oldest closed file that it lacks, and says whether there was one.
    fn index_file(&self, table: TableId) -> Result<bool> {
        let pile = self.appended.of(table);
        let _alone = pile.indexing.lock();
        let state = self.loaded_state(table)?;
        let part = state.parts.iter().find(|part| part.saved.index_bits.is_none());
        let Some(Part { saved, is_open: false, runs: Some(runs), .. }) = part else {
            return Ok(false);
        };
        let (number, bits) = (saved.number, index::bits_for(self.file_rows()));
        let run = Arc::new(Run::merged(runs, bits));
        drop(state);
        pile.edit_part(number, |part| part.runs = Some(vec![run.clone()]));
        self.add_to_index((table, number), &run, bits)?;
        pile.edit_part(number, |part| part.saved.index_bits = Some(bits));
        tracing::debug!(table = table.0, number, "indexed a row file");
        self.trim_runs();
        Ok(true)
    }

    /// What one table's runs may take at the moment.
    fn run_bytes(&self) -> usize {
        self.cache.share_bytes() / MEMORY_PARTS / self.appending_tables()
    }

    /// Closes each open file whose runs alone no longer fit, so that it can be indexed. It says whether
    /// there was one.
    pub fn close_unfit_files(&self) -> bool {
        let mut has_closed = false;
        for (_, pile) in self.appended.all() {
            let (_alone, state) = (pile.writing.lock(), pile.state());
            let is_unfit = |part: &&Part| part.is_open && part.memory_bytes() > self.run_bytes();
            if let Some(part) = state.parts.last().filter(is_unfit) {
                pile.edit_part(part.saved.number, |part| part.is_open = false);
                has_closed = true;
            }
        }
        has_closed
    }

    /// Drops the oldest runs that RocksDB's index can stand in for, until the others fit.
    pub fn trim_runs(&self) {
        let table_bytes = self.run_bytes();
        for (_, pile) in self.appended.all() {
            let (state, mut bytes) = (pile.state(), 0);
            for (newer_files, part) in state.parts.iter().rev().enumerate() {
                bytes += part.memory_bytes();
                let is_over = newer_files >= MOST_FILES_WITH_RUNS || bytes > table_bytes;
                if is_over && part.runs.is_some() && part.saved.index_bits.is_some() {
                    pile.edit_part(part.saved.number, |part| part.runs = None);
                }
            }
        }
    }

    /// Deletes the files under a table's floor, and its index if that has no others.
    fn delete_old_files(&self, table: TableId) -> Result<()> {
        let (pile, floor) = (self.appended.of(table), self.appended.floors.get(table));
        let mut deleted_to = pile.indexing.lock();
        if floor == 0 || *deleted_to == Some(floor) {
            return Ok(());
        }
        let failed = |error| self.folder.disk_error("delete a row file", error);
        let mut old = self.appended.list().map_err(failed)?;
        old.retain(|&(of, number)| of == table && number < floor);
        if !old.is_empty() && pile.state().next_number == floor {
            self.clear_index(table)?;
        }
        for (_, number) in old {
            disk::in_turn(|| fs::remove_file(self.appended.path(table, number))).map_err(failed)?;
        }
        *deleted_to = Some(floor);
        Ok(())
    }
}
