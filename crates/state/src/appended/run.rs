//! The index of a row file's rows while that is in memory: eight bytes a row, grouped by hash.

use std::sync::Arc;

use ledgerline_engine::prefetch;

use super::row_file::{PLACE_BITS, Place};

const PLACE_MASK: u64 = (1 << PLACE_BITS) - 1;
/// A group has between so many entries and twice as many, which is a cache line of them.
const GROUP_ENTRIES: usize = 4;
/// An append waits for a merge, so none makes a larger run than this.
const MOST_MERGED_ENTRIES: usize = 1 << 20;

/// The top of a key's hash, and the place of a block that has a row under that key.
#[derive(Clone, Copy, Default)]
pub(super) struct Entry(pub u64);

impl Entry {
    #[inline]
    pub fn new(hash: u64, place: Place) -> Entry {
        Entry(hash & !PLACE_MASK | u64::from(place))
    }

    #[inline]
    pub fn place(self) -> Place {
        (self.0 & PLACE_MASK) as Place
    }
}

/// The entries of some consecutive blocks. Those of a group are in the order of their rows.
pub(super) struct Run {
    /// So many of a hash's top bits name its group.
    bits: u32,
    /// Where each group begins, and where the last ends.
    starts: Vec<u32>,
    entries: Vec<Entry>,
}

impl Run {
    /// Groups entries by at least `least_bits`. Those of one hash must be oldest first.
    pub fn of(pieces: &[&[Entry]], least_bits: u32) -> Run {
        let count: usize = pieces.iter().map(|piece| piece.len()).sum();
        let bits = (count / GROUP_ENTRIES).max(2).ilog2().max(least_bits);
        let group_of = |entry: &Entry| (entry.0 >> (64 - bits)) as usize;
        let mut starts = vec![0u32; (1 << bits) + 2];
        pieces.iter().copied().flatten().for_each(|entry| starts[group_of(entry) + 2] += 1);
        (2..starts.len()).for_each(|group| starts[group] += starts[group - 1]);
        let mut entries = vec![Entry::default(); count];
        pieces.iter().copied().flatten().for_each(|entry| {
            let next = &mut starts[group_of(entry) + 1];
            entries[*next as usize] = *entry;
            *next += 1;
        });
        starts.pop();
        Run { bits, starts, entries }
    }

    /// One run in place of several, which are oldest first.
    pub fn merged(runs: &[Arc<Run>], least_bits: u32) -> Run {
        Run::of(&Vec::from_iter(runs.iter().map(|run| &run.entries[..])), least_bits)
    }

    /// Moves all its blocks by so many places.
    pub fn shift(&mut self, places: Place) {
        self.entries.iter_mut().for_each(|entry| entry.0 += u64::from(places));
    }

    /// Adds the newest run to a file's, and keeps them few.
    pub fn add_to(self, runs: &mut Vec<Arc<Run>>) {
        runs.push(Arc::new(self));
        let (mut first, mut later) = (runs.len(), 0);
        for (index, run) in runs.iter().enumerate().rev() {
            if later + run.entries.len() > MOST_MERGED_ENTRIES {
                break;
            }
            first = if 3 * run.entries.len() <= later { index } else { first };
            later += run.entries.len();
        }
        if first < runs.len() {
            let merged = Run::merged(&runs.split_off(first), 0);
            runs.push(Arc::new(merged));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.entries)
    }

    /// The entries under each value of the top `bits`, of which it must be grouped by no fewer.
    pub fn buckets(&self, bits: u32) -> impl Iterator<Item = &[Entry]> {
        let step = 1 << (self.bits - bits);
        let bounds = self.starts.iter().step_by(step).map(|&start| start as usize);
        bounds.clone().zip(bounds.skip(1)).map(|(start, end)| &self.entries[start..end])
    }

    /// Begins to load what finding these hashes will need.
    pub fn prefetch(&self, hashes: impl Iterator<Item = u64> + Clone) {
        let groups = hashes.map(|hash| (hash >> (64 - self.bits)) as usize);
        groups.clone().for_each(|group| prefetch(&self.starts, group));
        for group in groups {
            let [start, end] = [group, group + 1].map(|group| self.starts[group] as usize);
            prefetch(&self.entries, start);
            prefetch(&self.entries, end.wrapping_sub(1));
        }
    }

    /// The blocks that may have a key with this hash, newest first.
    pub fn places(&self, hash: u64) -> impl Iterator<Item = Place> {
        let group = (hash >> (64 - self.bits)) as usize;
        let entries = &self.entries[self.starts[group] as usize..self.starts[group + 1] as usize];
        let matches = entries.iter().rev().filter(move |entry| (entry.0 ^ hash) <= PLACE_MASK);
        matches.map(|entry| entry.place())
    }
}
