//! The rows of one slot of a resident table that is ordered: a tree of small *leaves*, each a run of
//! saved rows in key order. A parent's rows are all in one slot, next to each other.
//!
//! A copy shares the leaves until either side changes them, so even a large slot is copied quickly.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use ledgerline_protocol::saved::{put_row, row_bytes, rows_in, take_row};

use super::prefetch::prefetch;
use super::sort_key::SortKey;

/// A longer leaf is split. All of a leaf is loaded at once, and then searched from its start.
const LEAF_BYTES: usize = 1024;
/// What a leaf takes in a tree whose nodes are half full, and what the first node takes.
const LEAF_OVERHEAD_BYTES: usize = 2 * (size_of::<SortKey>() + size_of::<Leaf>()) + 16;
const ROOT_BYTES: usize = 640;

#[derive(Clone, Default)]
pub(super) struct OrderedRows {
    /// Each has the keys from its own up to the next one's. None is empty.
    leaves: BTreeMap<SortKey, Leaf>,
    rows: usize,
    bytes: usize,
}

#[derive(Clone)]
struct Leaf {
    buffer: Arc<[u8]>,
    used: usize,
}

impl Leaf {
    /// Joins some runs of saved rows, and leaves `room_bytes` after them.
    fn of(runs: &[&[u8]], room_bytes: usize) -> Leaf {
        let used = runs.iter().map(|run| run.len()).sum();
        let mut buffer = Arc::<[u8]>::from_iter(std::iter::repeat_n(0, used + room_bytes));
        let mut rest = Arc::get_mut(&mut buffer).expect("it is new");
        for run in runs {
            rest.split_off_mut(..run.len()).expect("it has room").copy_from_slice(run);
        }
        Leaf { buffer, used }
    }

    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.buffer[..self.used]
    }

    fn memory_bytes(&self) -> usize {
        self.buffer.len() + LEAF_OVERHEAD_BYTES
    }

    fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        rows_in(self.bytes()).map(|(key, row)| (key, row.expect("a leaf holds no deletion")))
    }

    /// Where the key's saved row is, and the row. Without one, the empty place where it would be.
    #[inline]
    fn find(&self, key: &[u8]) -> (Range<usize>, Option<&[u8]>) {
        (0..self.used.min(LEAF_BYTES)).step_by(64).for_each(|line| prefetch(&self.buffer, line));
        let mut rest = self.bytes();
        loop {
            let start = self.used - rest.len();
            match take_row(&mut rest).map(|(other, row)| (compare(other, key), row)) {
                Some((std::cmp::Ordering::Less, _)) => {}
                Some((std::cmp::Ordering::Equal, row)) => {
                    return (start..self.used - rest.len(), row);
                }
                _ => return (start..start, None),
            }
        }
    }

    /// Replaces some of its bytes.
    fn splice(&mut self, place: Range<usize>, new: &[u8]) {
        let used = self.used - place.len() + new.len();
        let fits = (self.buffer.len() / 4..=self.buffer.len()).contains(&used);
        match Arc::get_mut(&mut self.buffer).filter(|_| fits) {
            Some(buffer) => {
                buffer.copy_within(place.end..self.used, place.start + new.len());
                buffer[place.start..][..new.len()].copy_from_slice(new);
                self.used = used;
            }
            None => {
                let room_bytes = (used / 2).min(LEAF_BYTES.saturating_sub(used)).max(used / 32);
                let (before, after) = (&self.bytes()[..place.start], &self.bytes()[place.end..]);
                *self = Leaf::of(&[before, new, after], room_bytes);
            }
        }
    }

    /// Gives up the later half of its rows, if it has several.
    fn split(&mut self) -> Option<Leaf> {
        let mut rest = self.bytes();
        take_row(&mut rest);
        let mut after = rest;
        while take_row(&mut after).is_some() && after.len() >= self.used / 3 {
            rest = after;
        }
        let (first, later) = self.bytes().split_at(self.used - rest.len());
        let [first, later] = [first, later].map(|run| Leaf::of(&[run], run.len() / 8));
        (later.used > 0).then(|| {
            *self = first;
            later
        })
    }
}

/// Most keys are a few bytes long, and comparing them here is quicker than calling the C library.
#[inline(always)]
fn compare(left: &[u8], right: &[u8]) -> std::cmp::Ordering {
    let (Some(one), Some(other)) = (left.first_chunk(), right.first_chunk()) else {
        return left.iter().cmp(right);
    };
    let heads = u64::from_be_bytes(*one).cmp(&u64::from_be_bytes(*other));
    heads.then_with(|| left[8..].cmp(&right[8..]))
}

impl OrderedRows {
    /// It is quickest if the keys rise.
    pub fn of<'a>(rows: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> OrderedRows {
        let (mut tree, mut run, mut last) = (OrderedRows::default(), Vec::new(), None);
        let mut rows = rows.peekable();
        while let Some((key, row)) = rows.next_if(|&(key, _)| last < Some(key)) {
            if !run.is_empty() && run.len() + row_bytes(key, Some(row)) > LEAF_BYTES {
                tree.add_leaf(Leaf::of(&[&run], run.len() / 32));
                run.clear();
            }
            put_row(&mut run, key, Some(row));
            (tree.rows, last) = (tree.rows + 1, Some(key));
        }
        if !run.is_empty() {
            tree.add_leaf(Leaf::of(&[&run], run.len() / 32));
        }
        rows.for_each(|(key, row)| tree.set(key, Some(row)));
        tree
    }

    fn add_leaf(&mut self, leaf: Leaf) {
        let (first, _) = leaf.rows().next().expect("no leaf is empty");
        self.add_leaf_at(SortKey::new(first), leaf);
    }

    fn add_leaf_at(&mut self, least: SortKey, leaf: Leaf) {
        self.bytes += leaf.memory_bytes() + least.tail_bytes();
        assert!(self.leaves.insert(least, leaf).is_none(), "leaves don't overlap");
    }

    pub fn len(&self) -> usize {
        self.rows
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + if self.leaves.is_empty() { 0 } else { ROOT_BYTES }
    }

    /// By rising key.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.leaves.values().flat_map(Leaf::rows)
    }

    #[inline(never)]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.leaves.range(..=SortKey::new(key)).next_back()?.1.find(key).1
    }

    #[inline(never)]
    pub fn set(&mut self, key: &[u8], row: Option<&[u8]>) {
        let mut saved = Vec::with_capacity(row.map_or(0, |_| row_bytes(key, row)));
        row.inspect(|_| put_row(&mut saved, key, row));
        let Some((least, leaf)) = self.leaves.range_mut(..=SortKey::new(key)).next_back() else {
            if row.is_some() {
                self.rows += 1;
                self.add_leaf_at(SortKey::new(&[]), Leaf::of(&[&saved], saved.len()));
            }
            return;
        };
        let (place, _) = leaf.find(key);
        self.rows = self.rows + usize::from(row.is_some()) - usize::from(!place.is_empty());
        // Keys that rise leave full leaves behind.
        if place.start == leaf.used && row.is_some() && leaf.used + saved.len() > LEAF_BYTES {
            return self.add_leaf(Leaf::of(&[&saved], saved.len().min(LEAF_BYTES / 4)));
        }
        self.bytes -= leaf.memory_bytes();
        leaf.splice(place, &saved);
        if leaf.used == 0 {
            let least = least.clone();
            self.bytes -= least.tail_bytes();
            self.leaves.remove(&least);
            return;
        }
        let later = if leaf.used > LEAF_BYTES + LEAF_BYTES / 8 { leaf.split() } else { None };
        self.bytes += leaf.memory_bytes();
        later.into_iter().for_each(|later| self.add_leaf(later));
    }

    /// Gives `each` the rows from `start` on and before any `end`, until it returns false.
    pub fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        is_descending: bool,
        mut each: impl FnMut(&[u8], &[u8]) -> bool,
    ) {
        let is_before_end = |key: &[u8]| end.is_none_or(|end| compare(key, end).is_lt());
        if is_descending {
            let end = end.map_or(Bound::Unbounded, |end| Bound::Excluded(SortKey::new(end)));
            let mut rows = Vec::new();
            for (_, leaf) in self.leaves.range((Bound::Unbounded, end)).rev() {
                rows.extend(leaf.rows().take_while(|(key, _)| is_before_end(key)));
                if !rows.drain(..).rev().all(|(key, row)| key >= start && each(key, row)) {
                    return;
                }
            }
            return;
        }
        let least = SortKey::new(start);
        let first = self.leaves.range(..=&least).next_back().map_or(&least, |(least, _)| least);
        let rows = self.leaves.range(first..).flat_map(|(_, leaf)| leaf.rows());
        let mut rows = rows.skip_while(|(key, _)| compare(key, start).is_lt());
        rows.all(|(key, row)| is_before_end(key) && each(key, row));
    }
}
