//! A Bloom filter that says "absent" in one cache line, and that is read while it is added to.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_engine::prefetch;

/// A key's block is asked for so many keys ahead.
const PREFETCHED_KEYS: usize = 32;
/// The size of what is kept of a key's hash.
pub(super) const FINGERPRINT_BYTES: usize = 5;
/// So many blocks go to a file, or come from one, at a time.
const COPIED_BLOCKS: usize = 4096;

/// A key sets one bit in each word of one block.
#[derive(Default)]
#[repr(align(64))]
struct Block([AtomicU64; 8]);

pub(super) struct Bloom {
    blocks: Box<[Block]>,
}

impl Bloom {
    pub fn with_bits(bits: u64) -> Bloom {
        let blocks = (bits as usize / (8 * size_of::<Block>())).max(1);
        Bloom { blocks: (0..blocks).map(|_| Block::default()).collect() }
    }

    pub fn bits(&self) -> u64 {
        8 * size_of_val(&*self.blocks) as u64
    }

    /// The filter of so many bits that [`Self::write`] gave out.
    pub fn read(bits: u64, mut fill: impl FnMut(&mut [u8]) -> io::Result<()>) -> io::Result<Bloom> {
        let (mut bloom, mut bytes) = (Bloom::with_bits(bits), Vec::new());
        for blocks in bloom.blocks.chunks_mut(COPIED_BLOCKS) {
            bytes.resize(blocks.len(), [[0; 8]; 8]);
            fill(bytes.as_flattened_mut().as_flattened_mut())?;
            for (block, words) in blocks.iter_mut().zip(&bytes) {
                *block = Block(words.map(|word| u64::from_le_bytes(word).into()));
            }
        }
        Ok(bloom)
    }

    /// Gives out its bits, a piece at a time.
    pub fn write(&self, mut put: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        self.blocks.chunks(COPIED_BLOCKS).try_for_each(|blocks| {
            let bytes = |block: &Block| block.0.each_ref().map(|it| it.load(Relaxed).to_le_bytes());
            put(Vec::from_iter(blocks.iter().map(bytes)).as_flattened().as_flattened())
        })
    }

    /// Only one thread may insert at a time.
    pub fn insert_all(&self, fingerprints: &[u64]) {
        self.insert_new(fingerprints, |_| {});
    }

    /// As [`Bloom::insert_all`], and gives `known` the index of each key that it may have held.
    pub fn insert_new(&self, fingerprints: &[u64], mut known: impl FnMut(usize)) {
        fingerprints.iter().take(PREFETCHED_KEYS).for_each(|&ahead| self.prefetch(ahead));
        for (index, &fingerprint) in fingerprints.iter().enumerate() {
            if let Some(&ahead) = fingerprints.get(index + PREFETCHED_KEYS) {
                self.prefetch(ahead);
            }
            let mut unset = 0;
            for (word, bits) in self.block(fingerprint).iter().zip(bits_of(fingerprint)) {
                let old = word.load(Relaxed);
                unset |= bits & !old;
                word.store(old | bits, Relaxed);
            }
            if unset == 0 {
                known(index);
            }
        }
    }

    #[inline]
    pub fn probe(&self, fingerprint: u64) -> Probe<'_> {
        Probe { block: self.block(fingerprint), fingerprint }
    }

    /// Begins to load a key's block.
    #[inline]
    fn prefetch(&self, fingerprint: u64) {
        prefetch(&self.blocks, self.index_of(fingerprint));
    }

    #[inline]
    fn block(&self, fingerprint: u64) -> &[AtomicU64; 8] {
        &self.blocks[self.index_of(fingerprint)].0
    }

    #[inline]
    fn index_of(&self, fingerprint: u64) -> usize {
        ((u128::from(fingerprint) * self.blocks.len() as u128) >> (8 * FINGERPRINT_BYTES)) as usize
    }
}

/// A key, and the block that has its bits.
pub(super) struct Probe<'a> {
    block: &'a [AtomicU64; 8],
    fingerprint: u64,
}

impl Probe<'_> {
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.block, 0);
    }

    #[inline]
    pub fn may_hold(&self) -> bool {
        let words = self.block.iter().zip(bits_of(self.fingerprint));
        words.fold(0, |unset, (word, bits)| unset | (bits & !word.load(Relaxed))) == 0
    }
}

/// The keys of one block share their fingerprints' top bits, so the others are spread out first.
#[inline]
fn bits_of(fingerprint: u64) -> [u64; 8] {
    let product = u128::from(fingerprint) * 0x9e37_79b9_7f4a_7c15;
    let mixed = (product >> 16) as u64 ^ product as u64;
    std::array::from_fn(|word| 1 << ((mixed >> (16 + 6 * word)) & 63))
}
