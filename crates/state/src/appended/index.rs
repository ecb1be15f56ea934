//! The index of full row files, which RocksDB keeps and merges.
//!
//! RocksDB's cost is for each key. So a *bucket* has all the entries whose hashes begin alike, and a
//! row file adds about twenty to each, as one merge operand.
//!
//! ```text
//! key   = table u8, bits u8, the hash's first so many bits as a big-endian u32
//! value = group*
//! group = file number u32, count u8, entry*
//! entry = the hash's next 16 bits, the block's place u24
//! ```
//!
//! Other integers are little-endian. An entry is only a hint, which its block confirms. It may come twice,
//! or name a file or a part of one that does not count.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use ledgerline_api::erased::TableId;

use super::row_file::Place;
use super::run::Run;
use crate::error::Result;
use crate::files::Files;
use crate::tables::Tables;

const GROUP_HEADER_BYTES: usize = 5;
const ENTRY_BYTES: usize = 5;
/// With fewer, RocksDB's cost for each key shows. With more, a look-up reads more.
const LEAST_OPERAND_ENTRIES: usize = 8;
const MOST_BITS: u32 = 18;

/// For each table, the number of the first row file that a restart could still need.
pub(crate) struct Floors([AtomicU32; 256]);

impl Default for Floors {
    fn default() -> Floors {
        Floors(std::array::from_fn(|_| AtomicU32::new(0)))
    }
}

impl Floors {
    pub(super) fn get(&self, table: TableId) -> u32 {
        self.0[usize::from(table.0)].load(SeqCst)
    }

    pub(super) fn set(&self, table: TableId, number: u32) {
        self.0[usize::from(table.0)].store(number, SeqCst);
    }

    /// RocksDB's merge operator. It joins the values, and leaves out the files that are gone.
    pub fn merge<'a>(&self, key: &[u8], values: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let (floor, values) = (self.get(TableId(key[0])), Vec::from_iter(values));
        if floor == 0 {
            return values.concat();
        }
        let mut merged = Vec::with_capacity(values.iter().map(|value| value.len()).sum());
        let kept = values.into_iter().flat_map(groups_in).filter(|&(number, _)| number >= floor);
        kept.for_each(|(_, group)| merged.extend_from_slice(group));
        merged
    }
}

/// By how many bits to cut up the index of files with so many rows. Few values are possible, since a
/// look-up reads one bucket for each that is in use.
pub(super) fn bits_for(file_rows: usize) -> u32 {
    ((file_rows / LEAST_OPERAND_ENTRIES).ilog2() & !1).clamp(2, MOST_BITS)
}

pub(super) fn bucket_key(table: TableId, bits: u32, hash: u64) -> [u8; 6] {
    let [a, b, c, d] = ((hash >> (64 - bits)) as u32).to_be_bytes();
    [table.0, bits as u8, a, b, c, d]
}

fn tag_of(bits: u32, hash: u64) -> [u8; 2] {
    ((hash >> (48 - bits)) as u16).to_le_bytes()
}

/// Each group, with its file's number.
fn groups_in(mut value: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let &[a, b, c, d, count] = value.first_chunk()?;
        let group = value.split_off(..GROUP_HEADER_BYTES + usize::from(count) * ENTRY_BYTES);
        Some((u32::from_le_bytes([a, b, c, d]), group.expect("a bucket holds whole groups")))
    })
}

/// Adds the files and blocks that a bucket has for this hash.
pub(super) fn find(bucket: &[u8], bits: u32, hash: u64, blocks: &mut Vec<(u32, Place)>) {
    let tag = tag_of(bits, hash);
    for (number, group) in groups_in(bucket) {
        for &[low, high, a, b, c] in group[GROUP_HEADER_BYTES..].as_chunks().0 {
            if [low, high] == tag {
                blocks.push((number, Place::from_le_bytes([a, b, c, 0])));
            }
        }
    }
}

impl Tables {
    /// Gives RocksDB the index of one file, durably.
    pub(super) fn add_to_index(
        &self,
        (table, number): (TableId, u32),
        run: &Run,
        bits: u32,
    ) -> Result<()> {
        let (mut files, mut operand) = (Files::of_index(self), Vec::new());
        for bucket in run.buckets(bits).filter(|bucket| !bucket.is_empty()) {
            operand.clear();
            for group in bucket.chunks(u8::MAX.into()) {
                operand.extend_from_slice(&number.to_le_bytes());
                operand.push(group.len() as u8);
                for entry in group {
                    let ([low, high], [a, b, c, _]) =
                        (tag_of(bits, entry.0), entry.place().to_le_bytes());
                    operand.extend_from_slice(&[low, high, a, b, c]);
                }
            }
            files.merge(&bucket_key(table, bits, bucket[0].0), &operand)?;
        }
        files.finish()?;
        files.ingest()
    }

    /// Deletes a table's part of the index, and frees its disk.
    pub(super) fn clear_index(&self, table: TableId) -> Result<()> {
        let mut files = Files::of_index(self);
        files.delete_table(table)?;
        files.finish()?;
        files.ingest()?;
        self.database.compact_index(table);
        Ok(())
    }
}
