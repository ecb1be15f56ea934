//! Sorting rows by key, mostly by comparing integers.

use std::ops::Range;

use ledgerline_api::erased::KEY_PREFIX_BYTES;

use super::row_file::{leading_bytes, rows_in, take_row};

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

    /// Sorts encoded rows, keeps the last of each key, and returns how many that leaves. `None` if
    /// there is anything but rows.
    pub fn sort_keeping_last(&mut self, rows: &mut Vec<u8>) -> Option<usize> {
        let count = self.copy_sorted(rows)?;
        rows.clone_from(&self.sorted);
        Some(count)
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
