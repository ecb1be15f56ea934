//! A shard's writes between two checkpoints. They are sorted only where something needs that: at the
//! replica that uploads them, and for the tables in RocksDB.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::convert::Infallible;
use std::iter::from_fn;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use ledgerline_api::erased::{SLOTS, TableId, slot_of, table_of};
use ledgerline_engine::{Changes, Spill};
use ledgerline_protocol::saved::{Row, put_row, row_bytes, rows_in};
use ledgerline_protocol::{SavedChanges, Spillable, TableChanges};
use ledgerline_support::background;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::row_sum::{sum_of_distinct, sum_of_last};
use super::sorter::RangeSorter;

/// About the size of a piece of sorted rows.
const PIECE_BYTES: usize = 4 << 20;
/// About the memory that sorting rows takes, if they are too large to sort all at once.
const RUN_BYTES: usize = 24 << 20;
/// The distinct keys of a table are counted among about this many of its writes.
const SAMPLED_WRITES: usize = 20_000;

/// The rows that one shard changed between two checkpoints.
pub struct Delta {
    /// By table, and then by slots.
    sections: Vec<Section>,
    /// Where the pieces are, if they were too large for memory.
    spill: Spill,
}

/// One table's writes in one range of slots.
pub(super) struct Section {
    slots: Range<u16>,
    changes: TableChanges,
    sorted: OnceLock<Sorted>,
    row_sum: OnceLock<u64>,
}

/// The last write of each key, in key order.
#[derive(Default)]
struct Sorted {
    pieces: Vec<Spillable>,
    rows: usize,
}

impl Delta {
    /// Copies some writes. The last of each key counts.
    pub fn new<'a>(writes: impl IntoIterator<Item = Row<'a>>) -> Self {
        Self::of_ranges([SavedChanges::of(writes)])
    }

    /// Takes the writes of ranges of slots that don't overlap. It copies no row.
    pub fn of_ranges(ranges: impl IntoIterator<Item = SavedChanges>) -> Self {
        let mut sections = Vec::new();
        for SavedChanges { slots, tables } in ranges {
            for changes in tables {
                sections.push(Section {
                    slots: slots.clone(),
                    changes,
                    sorted: OnceLock::new(),
                    row_sum: OnceLock::new(),
                });
            }
        }
        sections.retain(|section| section.changes.writes > 0);
        sections.sort_by_key(|section| (section.table(), section.slots.start));
        Self { sections, spill: Spill::default() }
    }

    /// Takes what a replica has written. If that is too large for memory, it is sorted at once.
    pub fn of(changes: &Changes) -> Self {
        let whole = Self::of_ranges(changes.ranges());
        if !changes.have_spilled() {
            return whole;
        }
        let blocks = whole.sections.iter().flat_map(|section| &section.changes.blocks);
        let writes = blocks.flat_map(|block| {
            changes.spill.note_reading(block.len());
            block.items(rows_in)
        });
        Self::spilled(writes, &changes.spill)
    }

    /// As [`Delta::new`], for rows that are too large for memory. It sorts them run by run.
    pub fn spilled<'a>(writes: impl IntoIterator<Item = Row<'a>>, spill: &Spill) -> Self {
        let (mut writes, mut runs) = (writes.into_iter().peekable(), Vec::new());
        while writes.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |&(key, value): &Row| {
                let fits = bytes < RUN_BYTES;
                bytes += row_bytes(key, value) + size_of::<Row>();
                fits
            };
            runs.push(Self::merged([&Self::new(from_fn(|| writes.next_if(&mut fits)))], spill));
        }
        Self::merged(&runs, spill)
    }

    /// Merges deltas, of which later ones win, and hands the result to `spill` piece by piece.
    pub fn merged<'a>(deltas: impl IntoIterator<Item = &'a Delta>, spill: &Spill) -> Self {
        let deltas = Vec::from_iter(deltas);
        let mut runs = Vec::from_iter(deltas.iter().map(|delta| delta.rows()));
        let mut head_of = |run: usize| runs[run].next().map(|(key, row)| (Reverse(key), run, row));
        let mut heads: BinaryHeap<_> = (0..deltas.len()).filter_map(&mut head_of).collect();
        let (mut sections, mut sorted, mut piece) = (Vec::new(), Sorted::default(), Vec::new());
        while let Some(&(Reverse(key), _, value)) = heads.peek() {
            put_row(&mut piece, key, value);
            sorted.rows += 1;
            while let Some(mut head) = heads.peek_mut().filter(|head| head.0.0 == key) {
                match head_of(head.1) {
                    Some(next) => *head = next,
                    None => _ = PeekMut::pop(head),
                }
            }
            let table = table_of(key);
            let ends_table = heads.peek().is_none_or(|next| table_of(next.0.0) != table);
            if ends_table || piece.len() >= PIECE_BYTES {
                sorted.pieces.push(spill.keep(Bytes::copy_from_slice(&piece)));
                piece.clear();
            }
            if ends_table {
                sections.push(Section::of_sorted(table, std::mem::take(&mut sorted)));
            }
        }
        Self { sections, spill: spill.clone() }
    }

    /// The tables that have changed rows, in order.
    pub fn tables(&self) -> impl Iterator<Item = TableId> + '_ {
        self.by_table().map(|sections| sections[0].table())
    }

    /// One table's writes as they were made, range by range. Reading them sorts nothing.
    pub fn changes_of(&self, table: TableId) -> impl Iterator<Item = &TableChanges> {
        self.sections_of(table).iter().map(|section| &section.changes)
    }

    /// Sorts these tables on some threads, and keeps the sorted copy. Reading their rows would sort
    /// them too, but on one thread.
    pub fn sort(&self, tables: &[TableId], threads: usize) {
        let due = self.sections.iter().filter(|section| tables.contains(&section.table()));
        let due = Vec::from_iter(due.filter(|section| section.sorted.get().is_none()));
        let Ok(()) = background::share(threads.min(due.len()), due, |section| {
            section.sorted();
            Ok::<(), Infallible>(())
        });
    }

    /// The last write of every key, in key order.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.tables().flat_map(|table| self.rows_of(table))
    }

    /// The same for one table.
    pub fn rows_of(&self, table: TableId) -> impl Iterator<Item = Row<'_>> {
        self.pieces_of(table).flat_map(|piece| self.rows_in(std::slice::from_ref(piece)))
    }

    /// The rows in some of its pieces.
    pub fn rows_in<'a>(&'a self, pieces: &'a [Spillable]) -> impl Iterator<Item = Row<'a>> {
        pieces.iter().flat_map(|piece| {
            self.spill.note_reading(piece.len());
            piece.items(rows_in)
        })
    }

    /// One table's encoded rows in key order, in at most so many shares of about `least_bytes` or
    /// more.
    pub fn shares_of(
        &self,
        table: TableId,
        most: usize,
        least_bytes: usize,
    ) -> Vec<Vec<Spillable>> {
        let pieces = Vec::from_iter(self.pieces_of(table).cloned());
        let bytes: usize = pieces.iter().map(Spillable::len).sum();
        let shares = (bytes / least_bytes).min(most).max(1);
        pieces.chunks(pieces.len().div_ceil(shares).max(1)).map(Vec::from).collect()
    }

    /// About how many of a table's rows have changed. It sorts nothing, and counts only a sample.
    pub fn changed_rows(&self, table: TableId) -> usize {
        let sections = self.sections_of(table);
        let writes: usize = sections.iter().map(|section| section.changes.writes).sum();
        let slots: usize = sections.iter().map(|section| section.slots.len()).sum();
        let sampled_slots = (slots * SAMPLED_WRITES).div_ceil(writes.max(1)).min(slots);
        let (mut hashes, mut left) = (Vec::new(), sampled_slots);
        for section in sections {
            let end = section.slots.start + left.min(section.slots.len()) as u16;
            left -= usize::from(end - section.slots.start);
            let sampled = section.changes.iter().filter(|(key, _)| slot_of(key) < end);
            hashes.extend(sampled.map(|(key, _)| xxh3_64(key)).take(8 * SAMPLED_WRITES));
            if left == 0 {
                break;
            }
        }
        hashes.sort_unstable();
        hashes.dedup();
        // The writes of an ordered table may all lie in slots that were not sampled.
        if hashes.is_empty() { writes } else { writes.min(hashes.len() * slots / sampled_slots) }
    }

    /// The number of writes, of which several may be to one key.
    pub fn len(&self) -> usize {
        self.sections.iter().map(|section| section.changes.writes).sum()
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.sections.iter().map(|section| section.changes.bytes()).sum()
    }

    /// Whether nothing changed.
    pub fn is_empty(&self) -> bool {
        self.sections.is_empty()
    }

    /// The wrapping sum of a hash of each key's last row, which is the same on every replica. It sorts
    /// nothing, and blocks.
    pub fn row_sum(&self, threads: usize) -> u64 {
        let sum_of = |section: &Section| match section.sorted.get() {
            None => sum_of_last(&section.changes),
            Some(sorted) => {
                let sums = sorted.pieces.iter().map(|piece| {
                    self.spill.note_reading(piece.len());
                    piece.read(sum_of_distinct)
                });
                sums.fold(0, u64::wrapping_add)
            }
        };
        let sum = AtomicU64::new(0);
        let Ok(()) = background::share(threads, &self.sections, |section| {
            sum.fetch_add(*section.row_sum.get_or_init(|| sum_of(section)), Relaxed);
            Ok::<(), Infallible>(())
        });
        sum.into_inner()
    }

    /// A hash of the sorted rows, which the parts of earlier releases have in place of that sum.
    pub(super) fn hash_of_rows(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for piece in self.tables().flat_map(|table| self.pieces_of(table)) {
            piece.read(|rows| hasher.update(rows));
        }
        hasher.digest()
    }

    /// Groups the sections into runs of one table, each with `least_bytes` of writes if there are so many.
    pub(super) fn runs(&self, least_bytes: u64) -> impl Iterator<Item = &[Section]> {
        self.by_table().flat_map(move |sections| {
            let bytes: u64 = sections.iter().map(|section| section.changes.bytes()).sum();
            sections.chunks(sections.len().div_ceil((bytes / least_bytes).max(1) as usize))
        })
    }

    /// Visits a section's sorted rows, some at a time and encoded. It keeps no sorted copy.
    pub(super) fn visit<E>(
        &self,
        section: &Section,
        sorter: &mut RangeSorter,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        match section.sorted.get() {
            None => sorter.sort(&section.slots, &section.changes, |_, rows, _| visit(rows)),
            Some(sorted) => sorted.pieces.iter().try_for_each(|piece| {
                self.spill.note_reading(piece.len());
                piece.read(&mut visit)
            }),
        }
    }

    fn by_table(&self) -> impl Iterator<Item = &[Section]> {
        self.sections.chunk_by(|left, right| left.table() == right.table())
    }

    fn sections_of(&self, table: TableId) -> &[Section] {
        self.by_table().find(|sections| sections[0].table() == table).unwrap_or_default()
    }

    fn pieces_of(&self, table: TableId) -> impl Iterator<Item = &Spillable> {
        let sections = self.sections_of(table).iter();
        sections.flat_map(|section| &section.sorted().pieces)
    }
}

impl Section {
    fn of_sorted(table: TableId, sorted: Sorted) -> Section {
        let (writes, blocks) = (sorted.rows, sorted.pieces.clone());
        let changes = TableChanges { writes, blocks, ..TableChanges::new(table) };
        Section { slots: 0..SLOTS, changes, sorted: sorted.into(), row_sum: OnceLock::new() }
    }

    pub fn table(&self) -> TableId {
        self.changes.table
    }

    fn sorted(&self) -> &Sorted {
        self.sorted.get_or_init(|| {
            let mut sorted = Sorted::default();
            let keep = |bucket: &mut Vec<u8>, rows: &[u8], count| {
                rows.clone_into(bucket);
                sorted.pieces.push(std::mem::take(bucket).into());
                sorted.rows += count;
                Ok::<(), Infallible>(())
            };
            let Ok(()) = RangeSorter::default().sort(&self.slots, &self.changes, keep);
            sorted
        })
    }
}
