//! The writes to resident tables between two checkpoints, in the order in which they were made.

use ledgerline_protocol::Spillable;
use ledgerline_protocol::codec::{Put, Reader};

use super::generation::Overflow;

const FIRST_BLOCK_BYTES: usize = 4 << 10;
const LARGEST_BLOCK_BYTES: usize = 1 << 20;
/// The most that the lengths of a key and a row take.
const LENGTHS_BYTES: usize = 8;

/// It grows by blocks, so nothing is ever copied.
#[derive(Default)]
pub(super) struct WriteLog {
    pub full: Vec<Spillable>,
    block: Vec<u8>,
    overflow: Overflow,
    pub writes: usize,
    pub bytes: usize,
}

impl WriteLog {
    pub fn new(overflow: Overflow) -> WriteLog {
        WriteLog { overflow, ..WriteLog::default() }
    }

    /// Whether it has outgrown its share of the memory.
    pub fn has_spilled(&self) -> bool {
        self.bytes as u64 > self.overflow.after_bytes
    }

    pub fn memory_bytes(&self) -> u64 {
        self.overflow.after_bytes.min(self.bytes as u64)
    }

    #[cold]
    fn add_block(&mut self, least_bytes: usize) {
        let bytes = self.bytes.clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES).max(least_bytes);
        let full = std::mem::replace(&mut self.block, Vec::with_capacity(bytes));
        self.full.push(if self.has_spilled() {
            self.overflow.spill.keep(full)
        } else {
            full.into()
        });
    }

    #[inline]
    pub fn push(&mut self, key: &[u8], row: Option<&[u8]>) {
        let most_bytes = key.len() + row.map_or(0, <[u8]>::len) + LENGTHS_BYTES;
        if self.block.capacity() - self.block.len() < most_bytes {
            self.add_block(most_bytes);
        }
        let block = &mut self.block;
        let before = block.len();
        block.put_bytes(key);
        block.put_optional(row);
        self.bytes += block.len() - before;
        self.writes += 1;
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        let full = self.full.iter().flat_map(|block| block.items(writes_in));
        full.chain(writes_in(&self.block))
    }
}

fn writes_in(block: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
    let mut reader = Reader(block);
    std::iter::from_fn(move || reader.bytes().ok().zip(reader.optional().ok()))
}
