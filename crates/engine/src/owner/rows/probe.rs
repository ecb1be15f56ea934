//! Hashing a key for a [resident table's slot](super::hashed_rows). Most keys fit into one word or two.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The first byte of a record whose row is outside its place.
pub(super) const OUTSIDE: u8 = u8::MAX;
/// A record's first word is compared at once.
pub(super) const WORD_BYTES: usize = size_of::<u64>();

/// A key, ready to be looked up.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    pub key: &'a [u8],
    /// The first word of its record, with zeros after the key.
    pub head: u64,
    pub hash: u64,
}

/// A seed for hashing keys. It differs from process to process, so that nobody can choose keys that
/// collide. It may decide where a row is in memory, and never a size or anything that is sent.
pub(crate) fn hash_seed() -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));
    *SEED
}

impl<'a> Probe<'a> {
    #[inline(always)]
    pub fn new(key: &'a [u8], seed: u64) -> Probe<'a> {
        let fold = |left: u64, right: u64| {
            let product = u128::from(left) * u128::from(right);
            product as u64 ^ (product >> 64) as u64
        };
        let head = first_word(key) << 8 | (key.len() + 1).min(OUTSIDE as usize - 1) as u64;
        let tail = key.last_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        let hash = match key.len() < 2 * WORD_BYTES {
            true => fold(fold(head ^ seed, 0x9e37_79b9_7f4a_7c15) ^ tail, 0xd6e8_feb8_6659_fd93),
            false => xxh3_64_with_seed(key, seed),
        };
        Probe { key, head, hash }
    }

    /// The first four bytes of its record, if that is outside.
    #[inline(always)]
    pub fn tag(&self) -> u32 {
        self.hash as u32 | u32::from(OUTSIDE)
    }
}

/// The first eight bytes, with zeros for those that are missing.
#[inline(always)]
fn first_word(bytes: &[u8]) -> u64 {
    if let Some(word) = bytes.first_chunk() {
        return u64::from_le_bytes(*word);
    }
    let length = bytes.len();
    if let (Some(low), Some(high)) = (bytes.first_chunk(), bytes.last_chunk()) {
        let [low, high] = [low, high].map(|half| u64::from(u32::from_le_bytes(*half)));
        return low | high << (8 * (length - 4));
    }
    let byte = |at: usize| u64::from(bytes[at]) << (8 * at);
    if length == 0 { 0 } else { byte(0) | byte(length / 2) | byte(length - 1) }
}
