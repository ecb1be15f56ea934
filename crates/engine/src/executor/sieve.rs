//! A set of keys' hashes that is small enough for the CPU's cache, and errs only by holding too much.

use crate::owner::address::Addresses;

/// With two bits set for each, about one hash in a hundred passes for another.
const HASHES_PER_WORD: usize = 3;

pub(super) struct Sieve(Vec<u64>);

impl Sieve {
    pub fn new(hashes: usize) -> Sieve {
        Sieve(vec![0; hashes / HASHES_PER_WORD + 1])
    }

    #[inline]
    pub fn add(&mut self, hash: u64) {
        let (word, bits) = self.bits_of(hash);
        self.0[word] |= bits;
    }

    /// The places of those addresses that it may hold.
    pub fn places_in(&self, addresses: &Addresses) -> Vec<u32> {
        // The CPU cannot predict which pass, so this does not branch on it.
        let (mut places, mut count) = (vec![0; addresses.len()], 0);
        for (place, hash) in (0..).zip(addresses.hashes()) {
            let (word, bits) = self.bits_of(hash);
            places[count] = place;
            count += usize::from(self.0[word] & bits == bits);
        }
        places.truncate(count);
        places
    }

    #[inline]
    fn bits_of(&self, hash: u64) -> (usize, u64) {
        let word = (hash >> 32).wrapping_mul(self.0.len() as u64) >> 32;
        (word as usize, 1 << (hash % 64) | 1 << (hash / 64 % 64))
    }
}
