//! The second pass of a load: giving a range's rows in key order, in bounded memory.
//!
//! A range usually fits in memory. But its size is only a guess from its table's file, and one slot
//! holds all rows of a parent. So whatever turns out too large is sorted in *runs*, which go back to
//! the disk and are merged.

use std::cmp::Ordering;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;

use anyhow::Result;
use ledgerline_api::erased::slot_of;
use ledgerline_checkpoints::{Row, SlotSorter, put_row, row_bytes, rows_in};

use super::scratch::ScratchFile;

/// What [`SlotSorter`] holds for a row, beside a copy of it.
const SORTER_BYTES_PER_ROW: usize = 40;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The rows of one run.
    run_bytes: usize,
    /// What it may take to sort one slot of those.
    slot_bytes: usize,
    /// A merge holds about this much of each run.
    block_bytes: usize,
    runs_at_once: usize,
}

pub(super) const LIMITS: Limits =
    Limits { run_bytes: 32 << 20, slot_bytes: 12 << 20, block_bytes: 64 << 10, runs_at_once: 192 };

/// Visits the rows in the order of their keys, and those of one key in the order of their values.
pub(super) fn sort(
    mut unsorted: ScratchFile,
    slots: Range<u16>,
    limits: Limits,
    mut visit: impl FnMut(Row) -> Result<()>,
) -> Result<()> {
    let (mut gathered, mut block) = (Gathered::new(slots), Vec::new());
    let mut runs = Runs::beside(&unsorted, limits)?;
    unsorted.end_block_over(0);
    // Going backwards lets the runs take the disk space that their rows had.
    for number in unsorted.blocks().rev() {
        unsorted.read(number, &mut block)?;
        for row in rows_in(&block) {
            if gathered.add(row) > limits.slot_bytes || gathered.bytes > limits.run_bytes {
                unsorted.cut_at(number)?;
                runs.add(|write| gathered.drain(write))?;
            }
        }
    }
    drop((unsorted, block));
    if runs.blocks.is_empty() {
        return gathered.drain(visit);
    }
    runs.add(|write| gathered.drain(write))?;
    drop(gathered);
    while runs.blocks.len() > limits.runs_at_once {
        let mut longer = Runs::beside(&runs.file, limits)?;
        while !runs.blocks.is_empty() {
            longer.add(|write| runs.merge_last(write))?;
        }
        runs = longer;
    }
    runs.merge_last(&mut visit)
}

/// The rows of a run, by slot.
struct Gathered {
    first_slot: u16,
    /// Encoded rows, and their number.
    slots: Vec<(Vec<u8>, usize)>,
    bytes: usize,
    sorter: SlotSorter,
}

impl Gathered {
    fn new(slots: Range<u16>) -> Gathered {
        let (first_slot, slots) = (slots.start, vec![Default::default(); slots.len()]);
        Gathered { first_slot, slots, bytes: 0, sorter: SlotSorter::default() }
    }

    /// Returns what it would take to sort the row's slot.
    fn add(&mut self, (key, value): Row) -> usize {
        let (rows, count) = &mut self.slots[usize::from(slot_of(key) - self.first_slot)];
        put_row(rows, key, value);
        *count += 1;
        self.bytes += row_bytes(key, value);
        rows.len() + *count * SORTER_BYTES_PER_ROW
    }

    fn drain(&mut self, mut visit: impl FnMut(Row) -> Result<()>) -> Result<()> {
        self.bytes = 0;
        for (mut rows, _) in self.slots.iter_mut().map(std::mem::take) {
            if self.sorter.sort(&mut rows).is_none() {
                rows_in(&rows).try_for_each(&mut visit)?;
            } else {
                let mut with_repeats = Vec::from_iter(rows_in(&rows));
                with_repeats.sort_unstable();
                with_repeats.into_iter().try_for_each(&mut visit)?;
            }
        }
        Ok(())
    }
}

type Visitor<'a> = &'a mut dyn FnMut(Row) -> Result<()>;

/// Sorted runs, one after another in a file.
struct Runs {
    file: ScratchFile,
    /// Those of each run. None is empty.
    blocks: Vec<Range<usize>>,
    limits: Limits,
}

impl Runs {
    fn beside(other: &ScratchFile, limits: Limits) -> Result<Runs> {
        Ok(Runs { file: ScratchFile::new(&other.folder)?, blocks: Vec::new(), limits })
    }

    fn add(&mut self, fill: impl FnOnce(Visitor) -> Result<()>) -> Result<()> {
        let (first, mut block) = (self.file.blocks().end, Vec::new());
        let mut write = |block: &mut Vec<u8>| {
            self.file.append(block)?;
            self.file.end_block_over(0);
            block.clear();
            Ok(())
        };
        fill(&mut |(key, value)| {
            put_row(&mut block, key, value);
            if block.len() >= self.limits.block_bytes { write(&mut block) } else { Ok(()) }
        })?;
        write(&mut block)?;
        self.blocks.extend(Some(first..self.file.blocks().end).filter(|run| !run.is_empty()));
        Ok(())
    }

    /// Takes as many runs off the end as can be merged at once, and visits their rows in order.
    fn merge_last(&mut self, visit: Visitor) -> Result<()> {
        let taken =
            self.blocks.split_off(self.blocks.len().saturating_sub(self.limits.runs_at_once));
        let (first_block, mut heads) = (taken[0].start, BinaryHeap::new());
        for unread in taken {
            let mut head = RunHead { block: Vec::new(), at: 0, unread };
            head.refill(&self.file)?;
            heads.push(head);
        }
        while let Some(mut head) = heads.peek_mut() {
            let (key, value) = head.row();
            visit((key, value))?;
            head.at += row_bytes(key, value);
            if head.at == head.block.len() && !head.refill(&self.file)? {
                PeekMut::pop(head);
            }
        }
        self.file.cut_at(first_block)
    }
}

/// What is left of a run. The one with the lowest row is the greatest.
struct RunHead {
    block: Vec<u8>,
    at: usize,
    unread: Range<usize>,
}

impl RunHead {
    fn row(&self) -> Row<'_> {
        rows_in(&self.block[self.at..]).next().expect("a run that has ended leaves the heap")
    }

    /// Returns whether there was another block.
    fn refill(&mut self, file: &ScratchFile) -> Result<bool> {
        let Some(next) = self.unread.next() else { return Ok(false) };
        self.at = 0;
        file.read(next, &mut self.block).map(|()| true)
    }
}

impl Ord for RunHead {
    fn cmp(&self, other: &Self) -> Ordering {
        other.row().cmp(&self.row())
    }
}

impl PartialOrd for RunHead {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RunHead {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for RunHead {}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn rows_come_in_order_however_skewed_and_through_any_number_of_merges() {
        let limits =
            Limits { run_bytes: 2000, slot_bytes: 1500, block_bytes: 100, runs_at_once: 3 };
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let (slots, count) = (random.random_range(1..20u8), 1 << random.random_range(0..12));
            let mut file = ScratchFile::new(&std::env::temp_dir()).unwrap();
            let mut rows = Vec::new();
            for _ in 1..count {
                let key = vec![0, 0, random.random_range(0..slots), random.random()];
                let (value, mut encoded) =
                    (vec![random.random(); random.random_range(0..200)], Vec::new());
                put_row(&mut encoded, &key, Some(&value));
                file.append(&encoded).unwrap();
                file.end_block_over(5000);
                rows.push((key, value));
            }
            let mut sorted = Vec::new();
            let keep = |(key, value): Row| {
                sorted.push((key.to_vec(), value.unwrap().to_vec()));
                Ok(())
            };
            sort(file, 0..slots.into(), limits, keep).unwrap();
            rows.sort();
            assert!(sorted == rows, "seed {seed}");
        }
    }
}
