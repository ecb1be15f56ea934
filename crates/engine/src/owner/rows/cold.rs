//! A range's dealings with the state store: sending for *cold* rows, and taking the answers in.
//!
//! An answer counts only for a key that no generation knows by then, since any write to it is newer. If
//! a generation with such a write may have been dropped meanwhile, the whole answer is stale. The rows
//! are then cold again, and the read that needs them sends for them.
//!
//! An epoch prefetches only so many bytes. A read *demands* what was left over. A large row that comes
//! that way only *passes*: it is kept until it has been read, and is fetched again for each reader.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_api::erased::{slot_of, table_of};
use ledgerline_protocol::codec::Reader;
use ledgerline_protocol::{Epoch, RangeId};

use super::fetch::{Fetch, Fetched, Purpose};
use super::generations::{Era, Generations};
use super::prefetch::{BURST_KEYS, Loads};
use crate::Setup;

/// Fetches are split so that several threads can share an epoch's cold reads.
const KEYS_PER_FETCH: usize = 256;
/// A demanded row is kept if it takes little more than its cell does.
const MOST_KEPT_ROW_BYTES: usize = 128;

pub(super) struct ColdRows {
    range: RangeId,
    /// What one demand may bring.
    slice_bytes: usize,
    /// What the replica has yet to send.
    pub fetches: Vec<Fetch>,
    /// What the range has yet to take in.
    pub answers: Vec<Fetched>,
    passing: BTreeMap<Box<[u8]>, Passing>,
    has_passed: bool,
}

struct Passing {
    row: Box<[u8]>,
    epoch: Epoch,
    is_read: bool,
}

impl ColdRows {
    pub fn new(range: RangeId, setup: &Setup) -> ColdRows {
        ColdRows {
            range,
            slice_bytes: setup.layout.limits.slice_bytes,
            fetches: Vec::new(),
            answers: Vec::new(),
            passing: BTreeMap::new(),
            has_passed: false,
        }
    }

    /// Sends for distinct keys' rows, up to `row_bytes` a row on average.
    pub fn prefetch(&mut self, mut keys: Vec<&[u8]>, (epoch, era): (Epoch, Era), row_bytes: usize) {
        // The state store finds very many rows several times faster in the order of their keys.
        if keys.len() > 16 * KEYS_PER_FETCH {
            keys.sort_unstable_by_key(|key| (table_of(key), slot_of(key)));
        }
        let purpose = Purpose::Rows { range: self.range, era, is_demand: false };
        for key in keys {
            let has_room = |last: &Fetch| {
                (last.epoch, last.purpose) == (epoch, purpose) && last.count < KEYS_PER_FETCH
            };
            if !self.fetches.last().is_some_and(has_room) {
                self.fetches.push(Fetch { epoch, purpose, ..Fetch::default() });
            }
            let fetch = self.fetches.last_mut().expect("there is one now");
            fetch.push(key);
            fetch.most_bytes = fetch.most_bytes.saturating_add(row_bytes);
        }
    }

    /// Sends for the first key's row, and for as many of the others' as have room.
    pub fn demand<'k>(
        &mut self,
        keys: impl Iterator<Item = &'k [u8]>,
        (epoch, era): (Epoch, Era),
        most_bytes: usize,
    ) {
        let purpose = Purpose::Rows { range: self.range, era, is_demand: true };
        let most_bytes = most_bytes.min(self.slice_bytes);
        let mut fetch = Fetch { epoch, purpose, most_bytes, ..Fetch::default() };
        let mut seen = BTreeSet::new();
        for key in keys.filter(|&key| !self.passing.contains_key(key) && seen.insert(key)) {
            fetch.push(key);
        }
        self.fetches.push(fetch);
    }

    #[inline]
    pub fn take_answers(&mut self, generations: &mut Generations) {
        if !self.answers.is_empty() {
            std::mem::take(&mut self.answers).iter().for_each(|it| self.fill(it, generations));
        }
    }

    fn fill(&mut self, fetched: &Fetched, generations: &mut Generations) {
        let Purpose::Rows { era, is_demand, .. } = fetched.purpose else {
            unreachable!("a page does not go to a range")
        };
        if !generations.can_trust(era) {
            return;
        }
        let mut keys = Reader(&fetched.keys);
        let keys = std::iter::from_fn(|| keys.bytes().ok());
        let left_over = std::iter::repeat(None);
        let left_over =
            left_over.take_while(|_| planted!("a-row-left-in-the-state-store-is-absent"));
        let rows = keys.zip(fetched.rows().chain(left_over));
        let rows = Vec::from_iter(rows.map(|(key, row)| (generations.hash(key), key, row)));
        let mut loads = Loads::new();
        for burst in rows.chunks(BURST_KEYS) {
            generations.open.prefetch(&Vec::from_iter(burst.iter().map(|it| it.0)), &mut loads);
            for &(hash, key, row) in burst {
                let is_known = generations.in_memory(hash, key).is_some();
                match row {
                    _ if is_known && !planted!("a-prefetch-overwrites-an-append") => {}
                    Some(row) if is_demand && row.len() > MOST_KEPT_ROW_BYTES => {
                        let passing =
                            Passing { row: row.into(), epoch: fetched.epoch, is_read: false };
                        self.passing.insert(key.into(), passing);
                    }
                    _ => {
                        let cell = generations.open.cell_for(hash, key);
                        generations.open.fill(cell, row);
                    }
                }
            }
        }
    }

    /// The row of a key that no generation knows, if that has been demanded.
    #[cold]
    pub fn take_passing(&mut self, key: &[u8]) -> Option<&[u8]> {
        let passing = self.passing.get_mut(key)?;
        (passing.is_read, self.has_passed) = (true, true);
        Some(&passing.row)
    }

    #[inline]
    pub fn end_read(&mut self) {
        if std::mem::take(&mut self.has_passed) {
            self.passing.retain(|_, passing| !passing.is_read);
        }
    }

    /// Drops the rows that this epoch or an earlier one has demanded, and not read.
    #[inline]
    pub fn forget_passing(&mut self, epoch: Epoch) {
        if !self.passing.is_empty() {
            self.passing.retain(|_, passing| passing.epoch > epoch);
        }
    }
}
