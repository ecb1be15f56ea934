//! Sorting a chunk's keys by their ranges, and within those by their tables.
//!
//! A table's keys and rows have about one size, and one home. So every later pass over a range's keys takes the
//! same branches many times in a row.

use bytes::Bytes;
use ledgerline_api::erased::{TableId, copy_short, slot_of, table_of};
use ledgerline_protocol::range_of_slot;

use super::mail::{Pieces, cut_at};

/// Tables whose ids differ by a multiple of this lie mixed, so that a small chunk has few bins to go through.
const BINS_PER_RANGE: usize = 8;
/// A shorter key's head takes one byte. That of any other takes two, or three from [`LONGER_KEY_BYTES`] on.
const LONG_KEY_BYTES: usize = 1 << 6;
const LONGER_KEY_BYTES: usize = 1 << 13;

/// One use of a key by one of a chunk's transactions.
#[derive(Clone, Copy)]
pub(super) struct Use {
    /// Its place among the sorted keys of all ranges, and so among the mentions of their loans.
    pub place: u32,
    pub range: u16,
    pub table: TableId,
}

/// A chunk's keys, as they are declared.
pub(super) struct UnsortedKeys {
    keys: Vec<Unsorted>,
    /// For each range and table, how many keys there are, and their size with their heads.
    bins: Vec<(u32, usize)>,
    ranges: u16,
}

struct Unsorted {
    start: usize,
    bytes: u16,
    bin: u16,
    writes: bool,
}

#[derive(Default)]
pub(super) struct SortedKeys {
    /// In the order in which they were declared.
    pub uses: Vec<Use>,
    /// For each range, its [`Key`](crate::transaction::Key)s, and how many those are.
    pub pieces: Pieces,
    pub counts: Vec<u32>,
}

#[inline(always)]
fn head_bytes(key_bytes: usize) -> usize {
    1 + usize::from(key_bytes >= LONG_KEY_BYTES) + usize::from(key_bytes >= LONGER_KEY_BYTES)
}

impl UnsortedKeys {
    pub fn new(ranges: u16, expected: usize) -> UnsortedKeys {
        let bins = vec![(0, 0); usize::from(ranges) * BINS_PER_RANGE];
        UnsortedKeys { keys: Vec::with_capacity(expected), bins, ranges }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    /// Adds a stored key, which begins at `start` in the chunk's transactions.
    #[inline(always)]
    pub fn add(&mut self, key: &[u8], start: usize, writes: bool) {
        let range = usize::from(range_of_slot(slot_of(key), self.ranges).0);
        let bin = range * BINS_PER_RANGE + usize::from(table_of(key).0) % BINS_PER_RANGE;
        let (count, bytes) = &mut self.bins[bin];
        (*count, *bytes) = (*count + 1, *bytes + head_bytes(key.len()) + key.len());
        self.keys.push(Unsorted { start, bytes: key.len() as u16, bin: bin as u16, writes });
    }

    pub fn sort(self, transactions: &[u8]) -> SortedKeys {
        let UnsortedKeys { keys, mut bins, .. } = self;
        let (mut counts, mut ends, mut next) = (Vec::new(), Vec::new(), (0, 0));
        for of_range in bins.chunks_mut(BINS_PER_RANGE) {
            let first = next.0;
            for bin in of_range {
                (*bin, next) = (next, (next.0 + bin.0, next.1 + bin.1));
            }
            counts.push(next.0 - first);
            ends.push(next.1);
        }
        let mut out = vec![0; next.1];
        let uses = Vec::from_iter(keys.iter().map(|unsorted| {
            let key = &transactions[unsorted.start..][..unsorted.bytes.into()];
            let (place, start) = &mut bins[usize::from(unsorted.bin)];
            let mut head = key.len() << 1 | usize::from(unsorted.writes);
            while head >= 0x80 {
                (out[*start], head, *start) = (head as u8 | 0x80, head >> 7, *start + 1);
            }
            let (last, room) = out[*start..].split_first_mut().expect("its head was counted");
            *last = head as u8;
            copy_short(&mut room[..key.len()], key);
            (*place, *start) = (*place + 1, *start + 1 + key.len());
            let range = unsorted.bin / BINS_PER_RANGE as u16;
            Use { place: *place - 1, range, table: table_of(key) }
        }));
        SortedKeys { uses, pieces: cut_at(Bytes::from(out), ends), counts }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::codec::Reader;

    use super::*;
    use crate::transaction::Key;

    #[test]
    fn a_key_of_any_length_is_read_back_from_its_place() {
        let lengths = [3, 11, 20, 63, 64, 65, 1024, 8191, 8192, 32_767];
        let keys = Vec::from_iter(lengths.into_iter().zip(0_u8..).map(|(bytes, number)| {
            let mut key = vec![number; bytes];
            key[..3].copy_from_slice(&[9 - number, number % 2 * 15, 0]);
            key
        }));
        let (mut unsorted, mut start) = (UnsortedKeys::new(2, 0), 0);
        for key in &keys {
            unsorted.add(key, start, key.len() % 2 == 0);
            start += key.len();
        }
        let (sorted, mut read) = (unsorted.sort(&keys.concat()), Vec::new());
        for ((piece, &count), range) in sorted.pieces.iter().zip(&sorted.counts).zip(0..) {
            let mut reader = Reader(piece);
            read.extend((0..count).map(|_| (range, Key::read(&mut reader).unwrap())));
            assert!(reader.is_empty());
        }
        for (key, used) in keys.iter().zip(sorted.uses) {
            let (range, Key { bytes, writes }) = read[used.place as usize];
            assert_eq!((range, bytes, writes), (used.range, &key[..], key.len() % 2 == 0));
        }
    }
}
