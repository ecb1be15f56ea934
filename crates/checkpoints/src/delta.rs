//! Sorting rows. Slots are hashes, so bucketing by table and slot leaves small, even buckets that
//! sort inside the processor's cache, by comparing integers.

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, SLOTS, TableId, slot_of, table_of};
use ledgerline_engine::Spill;
use ledgerline_support::Pace;
use xxhash_rust::xxh3::Xxh3;

use super::row_file::{Row, leading_bytes, put_row, rows_in, take_row};

const SPILLED_PIECE_BYTES: usize = 4 << 20;

/// The rows that one shard changed between two checkpoints, in key order.
pub struct Delta {
    /// Encoded rows by table, in consecutive pieces.
    tables: Vec<Vec<Bytes>>,
    rows: usize,
    digest: u64,
}

impl Delta {
    /// Copies and sorts `changes`, and keeps only the last of each key. Apart from that, the order
    /// that they come in has no effect.
    pub fn new<'a>(changes: impl IntoIterator<Item = Row<'a>>) -> Self {
        Self::paced(changes, &Pace::default())
    }

    pub(super) fn paced<'a>(changes: impl IntoIterator<Item = Row<'a>>, pace: &Pace) -> Self {
        let mut pacer = pace.pass(0.5);
        let mut tables: Vec<Vec<Vec<u8>>> = Vec::new();
        for (key, value) in changes {
            let table = usize::from(table_of(key).0);
            if table >= tables.len() {
                tables.resize_with(table + 1, || vec![Vec::new(); SLOTS.into()]);
            }
            put_row(&mut tables[table][usize::from(slot_of(key))], key, value);
            pacer.count(1);
        }
        let mut sorter = SlotSorter::default();
        let (mut hasher, mut rows) = (Xxh3::new(), 0);
        for bucket in tables.iter_mut().flatten().filter(|bucket| !bucket.is_empty()) {
            rows += sorter.sort_keeping_last(bucket);
            hasher.update(bucket);
            pacer.count(sorter.entries.len());
        }
        let pieces = |slots: Vec<Vec<u8>>| slots.into_iter().map(Bytes::from).collect();
        Self { tables: tables.into_iter().map(pieces).collect(), rows, digest: hasher.digest() }
    }

    /// The same for rows that are too large for memory. It sorts only references, and hands its
    /// copy to `spill` piece by piece.
    pub fn spilled<'a>(changes: impl IntoIterator<Item = Row<'a>>, spill: &Spill) -> Self {
        let mut rows: Vec<_> = changes.into_iter().collect();
        rows.reverse();
        rows.sort_by_key(|(key, _)| *key);
        rows.dedup_by_key(|(key, _)| *key);
        let (mut tables, mut hasher, mut piece) = (Vec::new(), Xxh3::new(), Vec::new());
        for (index, &(key, value)) in rows.iter().enumerate() {
            put_row(&mut piece, key, value);
            let table = table_of(key);
            let ends_table = rows.get(index + 1).is_none_or(|(next, _)| table_of(next) != table);
            if ends_table || piece.len() >= SPILLED_PIECE_BYTES {
                hasher.update(&piece);
                tables.resize_with(usize::from(table.0) + 1, Vec::new);
                tables[usize::from(table.0)].push(spill.keep(std::mem::take(&mut piece)));
            }
        }
        Self { tables, rows: rows.len(), digest: hasher.digest() }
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
        self.tables.get(usize::from(table.0)).into_iter().flatten().flat_map(|slot| rows_in(slot))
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

/// Reusable buffers for sorting the rows of one table and slot.
#[derive(Default)]
pub struct SlotSorter {
    entries: Vec<Entry>,
    sorted: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Entry {
    leading: u64,
    offset: usize,
    key_offset: u8,
    key_bytes: u16,
    bytes: u32,
}

impl Entry {
    #[inline]
    fn key<'a>(&self, rows: &'a [u8]) -> &'a [u8] {
        &rows[self.offset + usize::from(self.key_offset)..][..self.key_bytes.into()]
    }
}

impl SlotSorter {
    /// Sorts encoded rows in place. Returns a key that appears twice, if there is one.
    pub fn sort(&mut self, rows: &mut [u8]) -> Option<Vec<u8>> {
        let (_, repeated) = self.copy_sorted(rows);
        if repeated.is_none() {
            rows.copy_from_slice(&self.sorted);
        }
        repeated.map(|entry| entry.key(rows).to_vec())
    }

    /// Sorts encoded rows, keeps the last of each key, and returns how many that leaves.
    fn sort_keeping_last(&mut self, rows: &mut Vec<u8>) -> usize {
        let (count, _) = self.copy_sorted(rows);
        rows.clone_from(&self.sorted);
        count
    }

    /// Copies the last row of each key to `sorted`. Returns their number, and one that it left out.
    fn copy_sorted(&mut self, rows: &[u8]) -> (usize, Option<Entry>) {
        self.entries.clear();
        let (mut rest, mut offset) = (rows, 0);
        while let Some((key, value)) = take_row(&mut rest) {
            let bytes = rows.len() - rest.len() - offset;
            self.entries.push(Entry {
                leading: leading_bytes(&key[KEY_PREFIX_BYTES..]),
                offset,
                key_offset: (bytes - key.len() - value.map_or(0, <[u8]>::len)) as u8,
                key_bytes: key.len() as u16,
                bytes: bytes as u32,
            });
            offset += bytes;
        }
        self.entries.sort_unstable_by_key(|entry| entry.leading);
        self.sorted.clear();
        let (mut count, mut repeated) = (0, None);
        for tie in self.entries.chunk_by_mut(|left, right| left.leading == right.leading) {
            tie.sort_unstable_by_key(|entry| (entry.key(rows), entry.offset));
            for same in tie.chunk_by(|left, right| left.key(rows) == right.key(rows)) {
                let last = same[same.len() - 1];
                self.sorted.extend_from_slice(&rows[last.offset..][..last.bytes as usize]);
                repeated = repeated.or((same.len() > 1).then_some(last));
                count += 1;
            }
        }
        (count, repeated)
    }
}
