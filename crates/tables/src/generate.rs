//! Loading a table from a recipe, with no file of rows.
//!
//! A row's slot is a hash, so the only way to find a slot's rows is to ask every row. A *sweep* does
//! that, and notes the numbers that fall in as many ranges as its memory allows, at two bytes each.
//! Then each range's rows are made, sorted and uploaded.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::ProgressBar;
use ledgerline_api::Application;
use ledgerline_api::erased::{GeneratedRows, LedgerTime, SLOTS, TableSchema, slot_of};
use ledgerline_checkpoints::{
    CheckpointStore, SlotSorter, StagedTable, StartingTables, block_on, put_row, rows_in,
};
use ledgerline_protocol::Layout;

use super::{cut_slots, progress_bar, workers};

/// A range has about this many rows, unless one slot alone has more.
const RANGE_ROWS: u64 = 500_000;
/// A sweep notes about this many numbers.
const SWEEP_ROWS: u64 = 200_000_000;
/// Stands for a gap of its own size, after which there is no row.
const SKIP: u16 = u16::MAX;

/// Writes share `index` of `count` of a table's generated rows to the checkpoint store, for a later
/// [`import`](super::import) of the same recipe to find. It blocks.
pub fn generate_share(
    application: &Application,
    layout: &Layout,
    checkpoint_store: &CheckpointStore,
    table: &TableSchema,
    recipe: &str,
    (index, count): (usize, usize),
) -> Result<()> {
    let recipe = Recipe::new(application, layout, checkpoint_store, table, recipe)?;
    let edge = |index: usize| index * recipe.ranges.len() / count;
    recipe.write(&recipe.ranges[edge(index)..edge(index + 1)])
}

pub(super) struct Recipe<'a> {
    table: &'a TableSchema,
    rows: Box<dyn GeneratedRows>,
    ranges: Vec<Range<u16>>,
    staged: StagedTable,
    checkpoint_store: CheckpointStore,
}

/// One thread's buffers.
#[derive(Default)]
struct Scratch {
    key: Vec<u8>,
    value: Vec<u8>,
    rows: Vec<u8>,
    sorter: SlotSorter,
}

impl<'a> Recipe<'a> {
    pub fn new(
        application: &Application,
        layout: &Layout,
        checkpoint_store: &CheckpointStore,
        table: &'a TableSchema,
        text: &str,
    ) -> Result<Self> {
        let generator = table.generator().with_context(|| {
            format!("this binary cannot generate `{}`; give a CSV or Parquet file", table.name())
        })?;
        let rows = generator(text).map_err(|problem| anyhow!(problem))?;
        let ranges = cut_slots(layout, rows.count().div_ceil(RANGE_ROWS));
        let source = format!("{} recipe {}", application.fingerprint(), text.trim());
        Ok(Self {
            table,
            rows,
            ranges,
            staged: checkpoint_store.staged_table(layout, table.id(), &source),
            checkpoint_store: checkpoint_store.clone(),
        })
    }

    pub fn load(&self, tables: &mut StartingTables) -> Result<()> {
        self.write(&self.ranges)?;
        Ok(tables.add(&self.staged, &self.ranges)?)
    }

    fn write(&self, ranges: &[Range<u16>]) -> Result<()> {
        let missing = self.staged.missing(ranges)?;
        let progress = progress_bar(missing.len() as u64);
        progress.set_message(format!("generating {}", self.table.name()));
        block_on(self.checkpoint_store.claim())?;
        let range_rows = self.rows.count() / self.ranges.len() as u64 + 1;
        let sweeps = (missing.len() as u64 * range_rows).div_ceil(SWEEP_ROWS).max(1);
        let per_sweep = missing.len().div_ceil(sweeps as usize).max(1);
        missing.chunks(per_sweep).try_for_each(|ranges| self.write_together(ranges, &progress))
    }

    fn write_together(&self, ranges: &[Range<u16>], progress: &ProgressBar) -> Result<()> {
        let (threads, count) = (workers::cores(), self.rows.count());
        let share = count.div_ceil(threads as u64);
        let shares = (0..threads as u64).map(|at| at * share..count.min((at + 1) * share));
        let found = workers::run(threads, shares, |found: &mut Vec<Found>, numbers| {
            found.push(self.sweep(numbers, ranges));
            Ok(())
        })?;
        workers::run(threads, ranges.iter(), |scratch: &mut Scratch, slots| {
            let mut writer = self.staged.writer(slots);
            for slot in slots.clone() {
                let numbers = found.iter().flatten().flat_map(|found| found.numbers(slot));
                self.make_slot(slot, numbers, scratch)?;
                rows_in(&scratch.rows).try_for_each(|(key, value)| writer.push(key, value))?;
            }
            self.staged.record(slots, writer)?;
            progress.inc(1);
            Ok(())
        })?;
        Ok(())
    }

    fn sweep(&self, numbers: Range<u64>, ranges: &[Range<u16>]) -> Found {
        let expected = numbers.end.saturating_sub(numbers.start) as usize / usize::from(SLOTS);
        let mut found = Found { first: numbers.start, gaps: vec![Vec::new(); SLOTS.into()] };
        let mut lasts = vec![None; SLOTS.into()];
        for slot in ranges.iter().cloned().flatten().map(usize::from) {
            lasts[slot] = Some(numbers.start);
            found.gaps[slot].reserve(expected + expected / 16);
        }
        for number in numbers {
            let slot = usize::from(self.rows.slot(number));
            if let Some(last) = &mut lasts[slot] {
                let gap = number - std::mem::replace(last, number);
                let skips = std::iter::repeat_n(SKIP, (gap / u64::from(SKIP)) as usize);
                found.gaps[slot].extend(skips.chain([(gap % u64::from(SKIP)) as u16]));
            }
        }
        found
    }

    /// Leaves a slot's rows in `scratch.rows`, sorted.
    fn make_slot(
        &self,
        slot: u16,
        numbers: impl Iterator<Item = u64>,
        Scratch { key, value, rows, sorter }: &mut Scratch,
    ) -> Result<()> {
        let name = self.table.name();
        rows.clear();
        for number in numbers {
            let encoded = self.rows.encode(number, self.table, key, value);
            encoded.with_context(|| format!("cannot generate row {number} of `{name}`"))?;
            ensure!(slot_of(key) == slot, "the generator of `{name}` misplaces row {number}");
            self.table.add_deadline(value, LedgerTime::START);
            put_row(rows, key, Some(value));
        }
        ensure!(sorter.sort(rows).is_none(), "the generator of `{name}` repeats a key");
        Ok(())
    }
}

/// The numbers from `first` on that fall in each slot, as the gaps between them.
struct Found {
    first: u64,
    gaps: Vec<Vec<u16>>,
}

impl Found {
    fn numbers(&self, slot: u16) -> impl Iterator<Item = u64> {
        let mut number = self.first;
        self.gaps[usize::from(slot)].iter().filter_map(move |&gap| {
            number += u64::from(gap);
            (gap != SKIP).then_some(number)
        })
    }
}
