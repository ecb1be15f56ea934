//! The row file: rows in key order, in checksummed blocks that can be read one at a time.
//!
//! ```text
//! file   = block* entry* magic               one index entry per block
//! block  = row*, compressed if its stored length is less than its raw length
//! row    = varint(key length) varint(0 if deleted, else value length + 1) key value
//! entry  = first slot u16, last slot u16, stored length u32, raw length u32, checksum u64
//! magic  = "LLROWS" version u16
//! ```
//!
//! Integers are little-endian and checksums are XXH3. The index vouches for each block, and the
//! [`RowFile`] that refers to the file vouches for the index, so a damaged, truncated or swapped
//! file is always noticed.
//!
//! Blocks are compressed [by columns](super::columns).

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of};
use ledgerline_protocol::saved;
pub use ledgerline_protocol::saved::{Row, put_row, row_bytes, rows_in, take_lengths};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::columns::{Packer, Unpacker};
use super::row_sum::sum_of_distinct;

const MAGIC: &[u8; 8] = b"LLROWS\x03\x00";
/// Such a file differs only in that none of its blocks is a [grid](super::grid).
const EARLIER_MAGIC: &[u8; 8] = b"LLROWS\x02\x00";
const ENTRY_BYTES: usize = 20;
const BLOCK_BYTES: usize = 128 << 10;
/// A block ends with the row that fills it, and no row comes near this size.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// A file is uploaded in one request, so this bounds a writer's memory and a request's time.
const FILE_BYTES: usize = 16 << 20;
/// After a block compresses badly, this many blocks are stored uncompressed before the next
/// attempt.
const BLOCKS_BETWEEN_TRIES: u32 = 31;

/// Takes a row with a whole key off the front of `input`. `None` at its end, or if what is there is no such row.
#[inline(always)]
pub(crate) fn take_row<'a>(input: &mut &'a [u8]) -> Option<Row<'a>> {
    saved::take_row(input).filter(|(key, _)| key.len() >= KEY_PREFIX_BYTES)
}

/// The first eight bytes as a number: where two of these differ, they order as the bytes do.
#[inline]
pub(crate) fn leading_bytes(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(chunk) => u64::from_be_bytes(*chunk),
        None => bytes.iter().zip((0..8).rev()).map(|(&byte, at)| u64::from(byte) << (at * 8)).sum(),
    }
}

/// Where a row file is, and what it takes to check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RowFile {
    pub path: String,
    /// The slots from its first row's to its last row's.
    pub slots: Range<u16>,
    pub bytes: u64,
    pub blocks: u32,
    pub index_checksum: u64,
}

impl RowFile {
    /// Where the index and magic lie in the file.
    pub fn index_range(&self) -> Range<u64> {
        let index_bytes = u64::from(self.blocks) * ENTRY_BYTES as u64 + MAGIC.len() as u64;
        self.bytes.saturating_sub(index_bytes)..self.bytes
    }

    /// Decodes the bytes at [`Self::index_range`].
    pub fn decode_index(&self, index: &[u8]) -> Result<Vec<Block>, &'static str> {
        if xxh3_64(index) != self.index_checksum {
            return Err("its index fails its checksum");
        }
        let entries = index.strip_suffix(MAGIC).or(index.strip_suffix(EARLIER_MAGIC));
        let entries = entries.ok_or("it has an unknown format version")?;
        let mut offset = 0;
        let mut blocks = Vec::with_capacity(entries.len() / ENTRY_BYTES);
        for mut entry in entries.chunks_exact(ENTRY_BYTES) {
            let slots = entry.get_u16_le()..entry.get_u16_le().saturating_add(1);
            let (stored_bytes, raw_bytes) = (entry.get_u32_le(), entry.get_u32_le());
            if stored_bytes == 0 || stored_bytes > raw_bytes || raw_bytes as usize > MAX_BLOCK_BYTES
            {
                return Err("its index gives an impossible block length");
            }
            let range = offset..offset + u64::from(stored_bytes);
            offset = range.end;
            blocks.push(Block { slots, range, raw_bytes, checksum: entry.get_u64_le() });
        }
        if offset != self.index_range().start {
            return Err("its blocks do not add up to its length");
        }
        Ok(blocks)
    }
}

/// One entry of a file's index.
#[derive(Clone, Debug)]
pub(super) struct Block {
    pub slots: Range<u16>,
    pub range: Range<u64>,
    raw_bytes: u32,
    checksum: u64,
}

impl Block {
    /// Checks the block as stored.
    pub fn check(&self, stored: &[u8]) -> Result<(), &'static str> {
        if xxh3_64(stored) == self.checksum { Ok(()) } else { Err("a block fails its checksum") }
    }

    /// Checks the block as stored, and puts its encoded rows in `raw`.
    pub fn decode(
        &self,
        stored: &[u8],
        raw: &mut Vec<u8>,
        unpacker: &mut Unpacker,
    ) -> Result<(), &'static str> {
        self.check(stored)?;
        // Blocks differ a little in size, which must not double the buffer of each layer.
        raw.reserve_exact(
            (self.raw_bytes as usize).next_multiple_of(4096).saturating_sub(raw.len()),
        );
        raw.resize(self.raw_bytes as usize, 0);
        let is_whole = if stored.len() == raw.len() {
            raw.copy_from_slice(stored);
            true
        } else {
            unpacker.unpack(stored, raw).is_some()
        };
        if is_whole { Ok(()) } else { Err("a block cannot be decompressed") }
    }
}

/// Where a writer takes the [sum](super::row_sum) of its rows from.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Summing {
    #[default]
    Nowhere,
    /// The rows that it is given. That will do if no other replica checks them.
    GivenRows,
    /// Each finished block, which it decodes as a reader would.
    StoredBlocks,
}

/// Encodes one table's rows, given in key order, as a series of files.
#[derive(Default)]
pub(super) struct RowFileWriter {
    file: Vec<u8>,
    index: Vec<u8>,
    file_first_slot: u16,
    block: Vec<u8>,
    block_first_slot: u16,
    last_slot: u16,
    packer: Packer,
    blocks_until_try: u32,
    pub summing: Summing,
    pub row_sum: u64,
    unpacker: Unpacker,
}

impl RowFileWriter {
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.last_slot = slot_of(key);
        if self.block.is_empty() {
            self.block_first_slot = self.last_slot;
        }
        put_row(&mut self.block, key, value);
        if self.block.len() >= BLOCK_BYTES {
            self.end_block();
        }
    }

    /// Takes rows off the front of `encoded`, up to the end of a block. That copies them all at once.
    pub fn push_some(&mut self, encoded: &mut &[u8]) {
        let (all, room_bytes) = (*encoded, BLOCK_BYTES - self.block.len());
        let (mut rest, mut starts_block) = (all, self.block.is_empty());
        while !rest.is_empty() && all.len() - rest.len() < room_bytes {
            self.last_slot = slot_of(take_row(&mut rest).expect("it is given only rows").0);
            if std::mem::take(&mut starts_block) {
                self.block_first_slot = self.last_slot;
            }
        }
        self.block.extend_from_slice(&all[..all.len() - rest.len()]);
        *encoded = rest;
        if self.block.len() >= BLOCK_BYTES {
            self.end_block();
        }
    }

    /// Gets ready for another table, whose files then do not depend on this one.
    pub fn end_table(&mut self) {
        self.blocks_until_try = 0;
    }

    /// Whether it is time to [`Self::take_file`].
    #[inline]
    pub fn is_full(&self) -> bool {
        self.file.len() >= FILE_BYTES
    }

    /// Ends the file, if it has any rows. `name` makes its path from its checksum.
    pub fn take_file(&mut self, name: impl FnOnce(u64) -> String) -> Option<(RowFile, Bytes)> {
        if !self.block.is_empty() {
            self.end_block();
        }
        if self.file.is_empty() {
            return None;
        }
        let blocks = (self.index.len() / ENTRY_BYTES) as u32;
        self.index.extend_from_slice(MAGIC);
        let index_checksum = xxh3_64(&self.index);
        self.file.append(&mut self.index);
        let file = RowFile {
            path: name(index_checksum),
            slots: self.file_first_slot..self.last_slot + 1,
            bytes: self.file.len() as u64,
            blocks,
            index_checksum,
        };
        Some((file, std::mem::take(&mut self.file).into()))
    }

    fn end_block(&mut self) {
        assert!(self.block.len() <= MAX_BLOCK_BYTES, "a row is over the size limits");
        if self.file.is_empty() {
            self.file_first_slot = self.block_first_slot;
        }
        // A large file gets all its room at once, as the allocator would keep each smaller buffer.
        if self.file.len() > MAX_BLOCK_BYTES {
            self.file.reserve_exact((FILE_BYTES + MAX_BLOCK_BYTES).saturating_sub(self.file.len()));
        }
        let start = self.file.len();
        if !self.compress() {
            self.file.truncate(start);
            self.file.extend_from_slice(&self.block);
        }
        self.index_block(start);
    }

    /// Ends the block that the file has from `start` on.
    fn index_block(&mut self, start: usize) {
        let checksum = xxh3_64(&self.file[start..]);
        self.index.put_u16_le(self.block_first_slot);
        self.index.put_u16_le(self.last_slot);
        self.index.put_u32_le((self.file.len() - start) as u32);
        self.index.put_u32_le(self.block.len() as u32);
        self.index.put_u64_le(checksum);
        if self.summing == Summing::StoredBlocks {
            let (slots, raw_bytes) =
                (self.block_first_slot..self.last_slot + 1, self.block.len() as u32);
            let block =
                Block { slots, range: start as u64..self.file.len() as u64, raw_bytes, checksum };
            let decoded = block.decode(&self.file[start..], &mut self.block, &mut self.unpacker);
            decoded.expect(
                "a block reads back as it was written, unless this machine's memory is faulty",
            );
        }
        if self.summing != Summing::Nowhere {
            self.row_sum = self.row_sum.wrapping_add(sum_of_distinct(&self.block));
        }
        self.block.clear();
    }

    /// Appends the block to the file, compressed. It returns false unless that saves an eighth.
    fn compress(&mut self) -> bool {
        if self.blocks_until_try > 0 {
            self.blocks_until_try -= 1;
            return false;
        }
        let start = self.file.len();
        self.packer.pack(&self.block, &mut self.file);
        let is_worth_it = (self.file.len() - start) * 8 <= self.block.len() * 7;
        if !is_worth_it {
            self.blocks_until_try = BLOCKS_BETWEEN_TRIES;
        }
        is_worth_it
    }
}

#[test]
fn a_bit_that_flips_while_a_block_is_compressed_changes_the_sum() {
    let sum_with_flip = |flip: u8| {
        let mut writer = RowFileWriter { summing: Summing::StoredBlocks, ..Default::default() };
        (0..=255).for_each(|byte| writer.push(&[0, 0, 9, byte], Some(b"a balance")));
        let given = sum_of_distinct(&writer.block);
        assert!(writer.compress());
        *writer.file.last_mut().unwrap() ^= flip;
        writer.index_block(0);
        (given, writer.row_sum)
    };
    let ((given, intact), (_, flipped)) = (sum_with_flip(0), sum_with_flip(4));
    assert_eq!(intact, given);
    assert_ne!(flipped, given);
}
