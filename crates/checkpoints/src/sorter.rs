//! Sorting the encoded rows of one table and slot, mostly by comparing integers.

use ledgerline_api::erased::KEY_PREFIX_BYTES;

use super::row_file::{leading_bytes, take_row};

/// Keys up to this long are equal if their leading bytes and their lengths are.
const SHORT_KEY_BYTES: u16 = (KEY_PREFIX_BYTES + size_of::<u64>()) as u16;

/// Reusable buffers for sorting the rows of one table and slot.
#[derive(Default)]
pub struct SlotSorter {
    entries: Vec<Entry>,
    sorted: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Entry {
    leading: u64,
    offset: usize,
    key_offset: u8,
    key_bytes: u16,
    bytes: u32,
}

impl Entry {
    #[inline]
    fn key<'a>(&self, rows: &'a [u8]) -> &'a [u8] {
        &rows[self.offset + usize::from(self.key_offset)..][..self.key_bytes.into()]
    }
}

impl SlotSorter {
    /// Sorts encoded rows in place. Returns a key that appears twice, if there is one.
    pub fn sort(&mut self, rows: &mut [u8]) -> Option<Vec<u8>> {
        let (_, repeated) = self.copy_sorted(rows).expect("it is given only rows");
        if repeated.is_none() {
            rows.copy_from_slice(&self.sorted);
        }
        repeated.map(|entry| entry.key(rows).to_vec())
    }

    /// Sorts encoded rows, keeps the last of each key, and returns how many that leaves. `None` if
    /// there is anything but rows.
    pub fn sort_keeping_last(&mut self, rows: &mut Vec<u8>) -> Option<usize> {
        let (count, _) = self.copy_sorted(rows)?;
        rows.clone_from(&self.sorted);
        Some(count)
    }

    /// How many rows the last call was given.
    pub(super) fn rows_seen(&self) -> usize {
        self.entries.len()
    }

    /// Copies the last row of each key to `sorted`. Returns their number, and one that had repeats.
    fn copy_sorted(&mut self, rows: &[u8]) -> Option<(usize, Option<Entry>)> {
        self.entries.clear();
        let mut rest = rows;
        while !rest.is_empty() {
            let offset = rows.len() - rest.len();
            let (key, value) = take_row(&mut rest)?;
            let bytes = rows.len() - rest.len() - offset;
            self.entries.push(Entry {
                leading: leading_bytes(&key[KEY_PREFIX_BYTES..]),
                offset,
                key_offset: (bytes - key.len() - value.map_or(0, <[u8]>::len)) as u8,
                key_bytes: key.len().try_into().ok()?,
                bytes: bytes as u32,
            });
        }
        // Both sorts are stable, so each key's rows stay in their order.
        self.entries.sort_by_key(|entry| entry.leading);
        self.sorted.clear();
        self.sorted.reserve(rows.len());
        let (mut count, mut repeated) = (0, None);
        let mut keep_last = |same: &[Entry]| {
            let last = same[same.len() - 1];
            self.sorted.extend_from_slice(&rows[last.offset..][..last.bytes as usize]);
            repeated = repeated.or((same.len() > 1).then_some(last));
            count += 1;
        };
        for tie in self.entries.chunk_by_mut(|left, right| left.leading == right.leading) {
            let key_bytes = tie[0].key_bytes;
            let is_short = key_bytes <= SHORT_KEY_BYTES;
            if tie.len() == 1 || (is_short && tie.iter().all(|it| it.key_bytes == key_bytes)) {
                keep_last(tie);
            } else {
                tie.sort_by_key(|entry| entry.key(rows));
                tie.chunk_by(|left, right| left.key(rows) == right.key(rows))
                    .for_each(&mut keep_last);
            }
        }
        Some((count, repeated))
    }
}
