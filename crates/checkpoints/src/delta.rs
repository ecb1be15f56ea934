//! Sorting rows. Slots are hashes, so bucketing by table and slot leaves small, even buckets that
//! sort inside the processor's cache, by comparing integers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::convert::Infallible;
use std::iter::from_fn;

use bytes::Bytes;
use ledgerline_api::erased::{SLOTS, TableId, slot_of, table_of};
use ledgerline_engine::{Changes, Spill};
use ledgerline_protocol::Spillable;
use ledgerline_support::background;
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use super::SlotSorter;
use super::row_file::{Row, put_row, row_bytes, rows_in};

const SPILLED_PIECE_BYTES: usize = 4 << 20;
/// About the memory that sorting rows takes, if they are too large to sort all at once.
const RUN_BYTES: usize = 24 << 20;

/// The rows that one shard changed between two checkpoints, in key order.
pub struct Delta {
    /// Encoded rows by table, in consecutive pieces.
    tables: Vec<Vec<Spillable>>,
    rows: usize,
    digest: u64,
    /// Where the pieces are, if they were too large for memory.
    spill: Spill,
}

impl Delta {
    /// Copies and sorts `changes`, and keeps only the last of each key. Apart from that, the order
    /// that they come in has no effect.
    pub fn new<'a>(changes: impl IntoIterator<Item = Row<'a>>) -> Self {
        let changes = Vec::from_iter(changes);
        Self::of_ranges([changes.iter().copied()], 1)
    }

    /// The same for changes that come in separate ranges of slots, which some threads share.
    pub fn of_ranges<'a, R: Iterator<Item = Row<'a>> + Clone + Send>(
        ranges: impl IntoIterator<Item = R, IntoIter: Send>,
        threads: usize,
    ) -> Self {
        let all = Mutex::new((Vec::<Spillable>::new(), 0));
        let Ok(()) = background::share(threads, ranges, |changes| {
            let (buckets, count) = sort(changes);
            let (all, rows) = &mut *all.lock();
            all.resize(all.len().max(buckets.len()), Spillable::default());
            for (place, bucket) in all.iter_mut().zip(buckets).filter(|it| !it.1.is_empty()) {
                assert!(place.is_empty(), "a slot is in one range");
                *place = bucket.into();
            }
            *rows += count;
            Ok::<(), Infallible>(())
        });
        let ((buckets, rows), mut hasher) = (all.into_inner(), Xxh3::new());
        buckets.iter().for_each(|bucket| bucket.read(|rows| hasher.update(rows)));
        let tables = buckets.chunks(SLOTS.into()).map(Vec::from).collect();
        Self { tables, rows, digest: hasher.digest(), spill: Spill::default() }
    }

    /// Sorts what a replica has written, on some threads if it fits in memory.
    pub fn of(changes: &Changes, threads: usize) -> Self {
        match changes.have_spilled() {
            false => Self::of_ranges(changes.by_range(), threads),
            true => {
                let delta = Self::spilled(changes.iter(), &changes.spill);
                changes.check();
                delta
            }
        }
    }

    /// As [`Delta::new`], for rows that are too large for memory. It sorts them run by run.
    pub fn spilled<'a>(changes: impl IntoIterator<Item = Row<'a>>, spill: &Spill) -> Self {
        let (mut changes, mut runs) = (changes.into_iter().peekable(), Vec::new());
        while changes.peek().is_some() {
            let mut bytes = 0;
            let mut fits = |&(key, value): &Row| {
                let fits = bytes < RUN_BYTES;
                bytes += row_bytes(key, value) + size_of::<Row>();
                fits
            };
            runs.push(Self::merged([&Self::new(from_fn(|| changes.next_if(&mut fits)))], spill));
        }
        Self::merged(&runs, spill)
    }

    /// Merges deltas, of which later ones win, and hands the result to `spill` piece by piece.
    pub fn merged<'a>(deltas: impl IntoIterator<Item = &'a Delta>, spill: &Spill) -> Self {
        let mut runs: Vec<_> = deltas.into_iter().map(Delta::rows).collect();
        let count = runs.len();
        let mut head_of = |run: usize| runs[run].next().map(|(key, row)| (Reverse(key), run, row));
        let mut heads: BinaryHeap<_> = (0..count).filter_map(&mut head_of).collect();
        let (mut tables, mut hasher, mut piece) = (Vec::new(), Xxh3::new(), Vec::new());
        let mut rows = 0;
        while let Some(&(Reverse(key), _, value)) = heads.peek() {
            put_row(&mut piece, key, value);
            rows += 1;
            while let Some(mut head) = heads.peek_mut().filter(|head| head.0.0 == key) {
                match head_of(head.1) {
                    Some(next) => *head = next,
                    None => _ = PeekMut::pop(head),
                }
            }
            let table = table_of(key);
            let ends_table = heads.peek().is_none_or(|next| table_of(next.0.0) != table);
            if ends_table || piece.len() >= SPILLED_PIECE_BYTES {
                hasher.update(&piece);
                tables.resize_with(usize::from(table.0) + 1, Vec::new);
                tables[usize::from(table.0)].push(spill.keep(Bytes::copy_from_slice(&piece)));
                piece.clear();
            }
        }
        Self { tables, rows, digest: hasher.digest(), spill: spill.clone() }
    }

    /// Every row, in key order.
    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.tables().flat_map(|table| self.rows_of(table))
    }

    /// The tables that have changed rows, in order.
    pub fn tables(&self) -> impl Iterator<Item = TableId> + '_ {
        let numbered = (0..=u8::MAX).map(TableId).zip(&self.tables);
        numbered.filter(|(_, slots)| slots.iter().any(|rows| !rows.is_empty())).map(|(id, _)| id)
    }

    /// One table's rows, in key order.
    pub fn rows_of(&self, table: TableId) -> impl Iterator<Item = Row<'_>> {
        self.rows_in(self.tables.get(usize::from(table.0)).map_or(&[], Vec::as_slice))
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
    ) -> impl Iterator<Item = &[Spillable]> {
        let pieces = self.tables.get(usize::from(table.0)).map_or(&[][..], Vec::as_slice);
        let bytes: usize = pieces.iter().map(Spillable::len).sum();
        let shares = (bytes / least_bytes).min(most).max(1);
        pieces.chunks(pieces.len().div_ceil(shares).max(1))
    }

    /// The number of rows.
    pub fn len(&self) -> usize {
        self.rows
    }

    /// About the size of the rows.
    pub fn bytes(&self) -> u64 {
        self.tables.iter().flatten().map(|slot| slot.len() as u64).sum()
    }

    /// Whether nothing changed.
    pub fn is_empty(&self) -> bool {
        self.rows == 0
    }

    /// A hash of the rows, the same on every replica however the files are cut or compressed.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}

/// Returns the sorted rows of each table and slot, and their number. It makes three passes.
fn sort<'a>(changes: impl Iterator<Item = Row<'a>> + Clone) -> (Vec<Vec<u8>>, usize) {
    let bucket_of =
        |key: &[u8]| usize::from(table_of(key).0) * usize::from(SLOTS) + usize::from(slot_of(key));
    // Growing the buckets would cost as much as sorting them.
    let mut sizes: Vec<usize> = Vec::new();
    changes.clone().for_each(|(key, value)| {
        let bucket = bucket_of(key);
        if bucket >= sizes.len() {
            sizes.resize((bucket + 1).next_multiple_of(SLOTS.into()), 0);
        }
        sizes[bucket] += row_bytes(key, value);
    });
    let mut buckets: Vec<Vec<u8>> = sizes.into_iter().map(Vec::with_capacity).collect();
    changes.for_each(|(key, value)| put_row(&mut buckets[bucket_of(key)], key, value));
    let (mut sorter, mut rows) = (SlotSorter::default(), 0);
    for bucket in buckets.iter_mut().filter(|bucket| !bucket.is_empty()) {
        rows += sorter.sort_keeping_last(bucket).expect("the bucket holds only rows");
    }
    (buckets, rows)
}
