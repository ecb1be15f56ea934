//! Sorting rows by key, mostly by comparing integers.

use std::ops::Range;

use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of};
use ledgerline_protocol::TableChanges;

use super::row_file::{leading_bytes, rows_in, take_row};

/// A bucket grows by at least a few rows at a time.
const LEAST_GROWTH_BYTES: usize = 256;

/// Puts some rows in the order of their keys, and leaves out all but the last row of each key.
///
/// `order` comes with a number for each row, such that a smaller number means a smaller key. It
/// ends with the indexes of the rows. Keys are compared only where the numbers' top bits are equal.
pub(super) fn order_keeping_last<'a>(order: &mut Vec<u64>, key_of: impl Fn(u64) -> &'a [u8]) {
    let index_mask = (order.len() as u64).next_power_of_two() - 1;
    order.iter_mut().zip(0..).for_each(|(number, index)| *number = *number & !index_mask | index);
    order.sort_unstable();
    let key = |number: &u64| key_of(number & index_mask);
    let (mut kept, mut start) = (0, 0);
    while let Some(&first) = order.get(start) {
        let ties = order[start + 1..].iter().take_while(|&it| it ^ first <= index_mask).count();
        let last = start + ties;
        // Nearly all ties are rows of one key.
        if order[start + 1..=last].iter().any(|other| !is_same(key(other), key(&first))) {
            // This sort is stable, so each key's rows stay in their order.
            order[start..=last].sort_by_key(key);
            for at in start..last {
                if key(&order[at]) != key(&order[at + 1]) {
                    order[kept] = order[at] & index_mask;
                    kept += 1;
                }
            }
        }
        let newest = if planted!("an-older-row-wins-a-sort") { start.max(kept) } else { last };
        order[kept] = order[newest] & index_mask;
        (kept, start) = (kept + 1, last + 1);
    }
    order.truncate(kept);
}

/// Most keys are short, and comparing them here is quicker than calling the C library.
#[inline]
fn is_same(left: &[u8], right: &[u8]) -> bool {
    let ends = |key: &[u8]| Some((key.len(), *key.first_chunk::<8>()?, *key.last_chunk::<8>()?));
    if (8..=16).contains(&left.len()) { ends(left) == ends(right) } else { left == right }
}

/// Reusable buffers for sorting the encoded rows of one table and slot.
#[derive(Default)]
pub struct SlotSorter {
    /// Where each row lies, and where its key does.
    places: Vec<[Range<usize>; 2]>,
    order: Vec<u64>,
    sorted: Vec<u8>,
}

impl SlotSorter {
    /// Sorts encoded rows in place. Returns a key that appears twice, if there is one.
    pub fn sort(&mut self, rows: &mut [u8]) -> Option<Vec<u8>> {
        if self.copy_sorted(rows).expect("it is given only rows") == self.places.len() {
            rows.copy_from_slice(&self.sorted);
            return None;
        }
        let mut keys: Vec<_> = rows_in(rows).map(|(key, _)| key).collect();
        keys.sort_unstable();
        keys.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0].to_vec())
    }

    /// Copies the last row of each key to `sorted`, and returns their number.
    fn copy_sorted(&mut self, rows: &[u8]) -> Option<usize> {
        let SlotSorter { places, order, sorted } = self;
        places.clear();
        order.clear();
        let mut rest = rows;
        while !rest.is_empty() {
            let start = rows.len() - rest.len();
            let (key, value) = take_row(&mut rest)?;
            let end = rows.len() - rest.len();
            let key_end = end - value.map_or(0, <[u8]>::len);
            places.push([start..end, key_end - key.len()..key_end]);
            order.push(leading_bytes(&key[KEY_PREFIX_BYTES..]));
        }
        order_keeping_last(order, |index| &rows[places[index as usize][1].clone()]);
        sorted.clear();
        sorted.reserve(rows.len());
        for &index in &*order {
            sorted.extend_from_slice(&rows[places[index as usize][0].clone()]);
        }
        Some(order.len())
    }
}

/// Reusable buffers for sorting one table's writes in a range of slots. Slots are hashes, so bucketing
/// by slot leaves small, even buckets that sort inside the processor's cache.
#[derive(Default)]
pub(super) struct RangeSorter {
    buckets: Vec<Vec<u8>>,
    slot_sorter: SlotSorter,
}

impl RangeSorter {
    /// Calls `visit` for each slot that has writes, in order. It gets the slot's bucket, which it may
    /// take, the last row of each key in key order, and their number.
    pub fn sort<E>(
        &mut self,
        slots: &Range<u16>,
        changes: &TableChanges,
        mut visit: impl FnMut(&mut Vec<u8>, &[u8], usize) -> Result<(), E>,
    ) -> Result<(), E> {
        let RangeSorter { buckets, slot_sorter } = self;
        // Growing the buckets would cost as much as sorting them.
        let usual_bytes = changes.bytes() as usize / slots.len() / 8 * 9;
        buckets.resize_with(slots.len(), Vec::new);
        for bucket in buckets.iter_mut() {
            bucket.clear();
            // Another table may have had one huge slot.
            if bucket.capacity() > 4 * usual_bytes.max(LEAST_GROWTH_BYTES) {
                *bucket = Vec::new();
            }
        }
        for block in &changes.blocks {
            block.read(|mut rest| {
                while !rest.is_empty() {
                    let before = rest;
                    let (key, _) = take_row(&mut rest).expect("a block holds only rows");
                    let row = &before[..before.len() - rest.len()];
                    let bucket = &mut buckets[usize::from(slot_of(key) - slots.start)];
                    if bucket.capacity() - bucket.len() < row.len() {
                        let bytes = usual_bytes.saturating_sub(bucket.len()).max(bucket.len() / 2);
                        bucket.reserve_exact(bytes.max(row.len()).max(LEAST_GROWTH_BYTES));
                    }
                    bucket.extend_from_slice(row);
                }
            });
        }
        for bucket in buckets.iter_mut().filter(|bucket| !bucket.is_empty()) {
            let count = slot_sorter.copy_sorted(bucket).expect("the bucket holds only rows");
            visit(bucket, &slot_sorter.sorted, count)?;
        }
        Ok(())
    }
}
