//! The writes to resident tables between two checkpoints, in the order in which they were made.

use crate::codec::{Put, Reader};

const FIRST_BLOCK_BYTES: usize = 4 << 10;
const LARGEST_BLOCK_BYTES: usize = 1 << 20;
/// The most that the lengths of a key and a row take.
const LENGTHS_BYTES: usize = 8;

/// It grows by blocks, so nothing is ever copied.
#[derive(Default)]
pub(crate) struct WriteLog {
    blocks: Vec<Vec<u8>>,
    pub writes: usize,
    pub bytes: usize,
}

impl WriteLog {
    #[inline]
    pub fn push(&mut self, key: &[u8], row: Option<&[u8]>) {
        let most_bytes = key.len() + row.map_or(0, <[u8]>::len) + LENGTHS_BYTES;
        if self.blocks.last().is_none_or(|block| block.capacity() - block.len() < most_bytes) {
            let block_bytes = self.bytes.clamp(FIRST_BLOCK_BYTES, LARGEST_BLOCK_BYTES);
            self.blocks.push(Vec::with_capacity(block_bytes.max(most_bytes)));
        }
        let block = self.blocks.last_mut().expect("one has just been added");
        let before = block.len();
        block.put_bytes(key);
        block.put_optional(row);
        self.bytes += block.len() - before;
        self.writes += 1;
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> + Clone {
        self.blocks.iter().flat_map(|block| {
            let mut reader = Reader(block);
            std::iter::from_fn(move || reader.bytes().ok().zip(reader.optional().ok()))
        })
    }
}
