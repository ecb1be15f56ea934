//! Finding appended rows: by the runs in memory, and then by RocksDB's index.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ledgerline_api::erased::{TableId, slot_of};
use ledgerline_protocol::saved::{Row, rows_in};
use ledgerline_support::background;

use super::row_file::{self, Buffers, Place, offset_of, place_of};
use super::run::{Entry, Run};
use super::{Part, State, index};
use crate::error::{Result, StateStoreError};
use crate::tables::Tables;

const LOADED_RUN_ENTRIES: usize = 1 << 18;

/// A key that is looked for, with the caller's number for it.
#[derive(Clone, Copy)]
pub(crate) struct Sought<'a> {
    pub number: usize,
    pub key: &'a [u8],
    pub hash: u64,
}

impl Tables {
    /// Gives `found` the row or deletion of each key that a table's row files have, and leaves the
    /// other keys in `sought`.
    pub fn find_appended(
        &self,
        table: TableId,
        sought: &mut Vec<Sought>,
        mut found: impl FnMut(Sought, Option<&[u8]>, Age),
    ) -> Result<()> {
        let (state, mut buffers) = (self.loaded_state(table)?, Buffers::default());
        let mut confirm = |sought: Sought, (part, place): (&Part, Place), age| {
            let within = offset_of(place)..part.saved.bytes;
            if within.is_empty() || !part.counts_for(slot_of(sought.key)) {
                return Ok(false);
            }
            let rows = part.file.block(within, &mut buffers).map_err(|it| self.read_error(it))?;
            let is_sought = |(key, _): &Row| {
                key.last() == sought.key.last() && *key == &sought.key[1..]
                    || planted!("a-hash-passes-for-its-key")
            };
            let last = rows_in(rows).filter(is_sought).last();
            Ok(last.map(|(_, row)| found(sought, row, age)).is_some())
        };
        let recent = state.parts.iter().rev().map_while(|part| Some((part, part.runs.as_ref()?)));
        for (part, runs) in recent.clone() {
            for run in runs.iter().rev() {
                run.prefetch(sought.iter().map(|sought| sought.hash));
                keep_unfound(sought, |sought| {
                    let blocks = run.places(sought.hash).map(|place| (part, place));
                    any(blocks, |block| confirm(sought, block, Age::Recent))
                })?;
            }
        }
        let older = &state.parts[..state.parts.len() - recent.count()];
        let Some(newest) = older.last().filter(|_| !sought.is_empty()) else { return Ok(()) };
        let all_bits = older.iter().fold(0, |all, it| all | 1 << it.saved.index_bits.unwrap_or(0));
        let mut blocks = Vec::new();
        keep_unfound(sought, |sought| {
            blocks.clear();
            for bits in (1..32).filter(|bits| all_bits >> bits & 1 == 1) {
                let bucket = self.database.bucket(&index::bucket_key(table, bits, sought.hash));
                let bucket = bucket.map_err(|it| self.folder.tables_error("read an index", it))?;
                index::find(bucket.as_deref().unwrap_or_default(), bits, sought.hash, &mut blocks);
            }
            // Files under the floor have been folded, and may have lost some of their entries.
            let numbers = self.appended.floors.get(table)..=newest.saved.number;
            blocks.retain(|(number, _)| numbers.contains(number));
            blocks.sort_unstable();
            if !planted!("an-older-appended-row-wins") {
                blocks.reverse();
            }
            let blocks = blocks.iter().filter_map(|&(of, place)| Some((state.part(of)?, place)));
            any(blocks, |block| confirm(sought, block, Age::Old))
        })
    }

    /// Reads the runs that a restart has lost, which the first look-up would wait for. This blocks.
    pub fn load_runs(&self) -> Result<()> {
        self.database.tables().try_for_each(|table| self.loaded_state(table).map(drop))
    }

    /// A table's files, each of which has its index in memory or in RocksDB.
    pub(super) fn loaded_state(&self, table: TableId) -> Result<Arc<State>> {
        let (pile, state) = (self.appended.of(table), self.appended.of(table).state());
        let unindexed = |part: &&Part| part.saved.index_bits.is_none();
        if state.parts.iter().rev().take_while(unindexed).all(|part| part.runs.is_some()) {
            return Ok(state);
        }
        let _alone = pile.loading.lock();
        for part in pile.state().parts.iter().filter(unindexed).filter(|it| it.runs.is_none()) {
            let mut entries = Vec::with_capacity(part.saved.written.rows as usize);
            self.pass_over(table, part, &AtomicBool::new(false), |place, (key, _)| {
                entries.push(Entry::new(self.filters.blooms.hash(key), place));
            })?;
            // Grouping a stretch at a time keeps within the CPU's cache.
            let runs = entries.chunks(LOADED_RUN_ENTRIES).map(|it| Arc::new(Run::of(&[it], 0)));
            let runs = Some(runs.collect());
            pile.edit_part(part.saved.number, |part| part.runs = runs);
        }
        Ok(pile.state())
    }

    /// Adds the keys of a table's row files to its filter. RocksDB must be scanned afterwards, for
    /// the rows that are folded meanwhile.
    pub fn filter_appended(&self, table: TableId, is_stopped: &AtomicBool) -> Result<()> {
        let state = self.appended.of(table).state();
        background::share(self.cores.div_ceil(2).min(state.parts.len()), &state.parts, |part| {
            let mut adder = self.filters.adder(table);
            self.pass_over(table, part, is_stopped, |_, (key, row)| {
                if row.is_some_and(|row| !self.expiry.may_drop(table, row)) {
                    adder.push(key, true);
                }
            })?;
            adder.flush();
            Ok(())
        })
    }

    /// Gives `each` a file's rows with their whole keys, and their blocks' places.
    fn pass_over(
        &self,
        table: TableId,
        part: &Part,
        is_stopped: &AtomicBool,
        mut each: impl FnMut(Place, Row),
    ) -> Result<()> {
        let (mut left, mut buffers) = (row_file::START..part.saved.bytes, Buffers::default());
        let mut key = vec![table.0];
        while !left.is_empty() {
            if is_stopped.load(SeqCst) {
                return Err(StateStoreError::Superseded);
            }
            let block = part.file.next_block(left.clone(), &mut buffers);
            let (rows, next) = block.map_err(|error| self.read_error(error))?;
            for (rest, row) in rows_in(rows) {
                key.truncate(1);
                key.extend_from_slice(rest);
                each(place_of(left.start), (&key, row));
            }
            left.start = next;
        }
        Ok(())
    }

    pub(super) fn read_error(&self, error: io::Error) -> StateStoreError {
        match error.kind() {
            io::ErrorKind::InvalidData => self.folder.damage().remember(&error.to_string()),
            _ => self.folder.disk_error("read a row", error),
        }
    }
}

/// Whether a row was found without asking RocksDB.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Age {
    Recent,
    Old,
}

fn keep_unfound<'a>(
    sought: &mut Vec<Sought<'a>>,
    mut find: impl FnMut(Sought<'a>) -> Result<bool>,
) -> Result<()> {
    let mut kept = 0;
    for index in 0..sought.len() {
        sought[kept] = sought[index];
        kept += usize::from(!find(sought[index])?);
    }
    sought.truncate(kept);
    Ok(())
}

/// As [`Iterator::any`], for a test that can fail.
fn any<T>(items: impl Iterator<Item = T>, test: impl FnMut(T) -> Result<bool>) -> Result<bool> {
    items.map(test).find(|outcome| !matches!(outcome, Ok(false))).unwrap_or(Ok(false))
}
