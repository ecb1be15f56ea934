//! A Bloom filter over all the keys of one slot, which says "absent" in one cache line.
//!
//! RocksDB has a filter in every file, but asks one per sorted run. This one spans them all.

/// A new filter has room for its slot to double.
const NEW_BITS_PER_ROW: usize = 20;
/// Past this, more than one absent key in a hundred gets through.
const FULL_BITS_PER_ROW: usize = 10;
/// Past this, so many get through that the memory is better spent on rows.
pub(super) const LEAST_BITS_PER_ROW: usize = 6;

/// A key sets one bit in each word of one block.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Block([u32; 8]);

pub(super) struct Filter {
    blocks: Box<[Block]>,
}

impl Filter {
    /// The size of a new filter for `rows`, if a useful one fits in `most_bytes`.
    pub fn bytes_for(rows: usize, most_bytes: usize) -> Option<usize> {
        let blocks_at = |bits: usize| (rows * bits / 8).div_ceil(size_of::<Block>()).max(1);
        let blocks = blocks_at(NEW_BITS_PER_ROW).min(most_bytes / size_of::<Block>());
        (blocks >= blocks_at(LEAST_BITS_PER_ROW)).then_some(blocks * size_of::<Block>())
    }

    /// `bytes` comes from [`Filter::bytes_for`].
    pub fn new(bytes: usize, hashes: impl Iterator<Item = u64>) -> Filter {
        let blocks = vec![Block::default(); bytes / size_of::<Block>()].into();
        let mut filter = Filter { blocks };
        hashes.for_each(|hash| filter.insert(hash));
        filter
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.blocks)
    }

    pub fn is_full_with(&self, rows: usize) -> bool {
        rows * FULL_BITS_PER_ROW > self.memory_bytes() * 8
    }

    pub fn insert(&mut self, hash: u64) {
        let block = &mut self.blocks[self.block_of(hash)];
        block.0.iter_mut().zip(bits_of(hash)).for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    pub fn may_hold(&self, hash: u64) -> bool {
        let block = &self.blocks[self.block_of(hash)];
        block.0.iter().zip(bits_of(hash)).fold(0, |unset, (word, bit)| unset | (bit & !word)) == 0
    }

    /// Loads the block for `hash`, so that it is in the CPU's cache later.
    #[inline]
    pub fn touch(&self, hash: u64) -> u32 {
        self.blocks[self.block_of(hash)].0[0]
    }

    #[inline]
    fn block_of(&self, hash: u64) -> usize {
        (((hash >> 40) * self.blocks.len() as u64) >> 24) as usize
    }
}

/// The hash's top 24 bits pick the block, and each five of the other 40 pick a bit.
#[inline]
fn bits_of(hash: u64) -> [u32; 8] {
    std::array::from_fn(|word| 1 << ((hash >> (5 * word)) & 31))
}
