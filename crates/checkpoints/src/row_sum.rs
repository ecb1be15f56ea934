//! The *row sum* of a delta, which replicas compare: the wrapping sum of a hash of each key's last row.
//!
//! The replica that uploads takes it from the blocks of its finished files. The others take it from
//! their writes, and need not sort those. So equal sums show that the files hold what every replica does.

use ledgerline_protocol::TableChanges;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::row_file::take_row;

/// About so many writes are searched for repeats together, which stays within the processor's cache.
const BUCKET_WRITES: usize = 4096;

/// The sum of encoded rows, of which no two have the same key.
pub(super) fn sum_of_distinct(mut encoded: &[u8]) -> u64 {
    let mut sum = 0u64;
    while !encoded.is_empty() {
        sum = sum.wrapping_add(take_hashed(&mut encoded).1);
    }
    sum
}

/// The sum of the last row of each key.
pub(super) fn sum_of_last(changes: &TableChanges) -> u64 {
    // A hash of 128 bits stands for a key. Clients choose keys, but do not know the seed.
    let seed = rand::random();
    let count = changes.writes.div_ceil(BUCKET_WRITES).next_power_of_two();
    let usual_writes = changes.writes / count / 8 * 9;
    let mut buckets = Vec::from_iter((0..count).map(|_| Vec::with_capacity(usual_writes)));
    for block in &changes.blocks {
        block.read(|mut encoded| {
            while !encoded.is_empty() {
                let (key, hash) = take_hashed(&mut encoded);
                let key = xxh3_128_with_seed(key, seed);
                let key = [(key >> 64) as u64, key as u64];
                buckets[key[0] as usize & (count - 1)].push((key, hash));
            }
        });
    }
    let (mut sum, mut seen) = (0u64, Vec::new());
    for bucket in buckets {
        // A hash table of the writes that count, by their index and one.
        let mask = (4 * bucket.len()).next_power_of_two() - 1;
        seen.clear();
        seen.resize(mask + 1, 0u32);
        for (index, (key, hash)) in bucket.iter().enumerate().rev() {
            let mut place = key[1] as usize & mask;
            while seen[place] != 0 && bucket[seen[place] as usize - 1].0 != *key {
                place = (place + 1) & mask;
            }
            if seen[place] == 0 {
                seen[place] = index as u32 + 1;
                sum = sum.wrapping_add(*hash);
            }
        }
    }
    sum
}

/// Takes a row, and returns its key and a hash of all that is stored of it.
#[inline(always)]
fn take_hashed<'a>(encoded: &mut &'a [u8]) -> (&'a [u8], u64) {
    let before = *encoded;
    let (key, _) = take_row(encoded).expect("a buffer of rows is damaged");
    (key, xxh3_64(&before[..before.len() - encoded.len()]))
}
