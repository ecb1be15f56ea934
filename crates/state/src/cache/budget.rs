//! Shares the cache's memory among the tables. Nobody names a table: the smallest are served first.
//!
//! A small table answers the most lookups per byte. So each table in turn may take whatever is
//! left, except for a reserve that keeps some recent rows for each later one. A table
//! that is mostly asked for rows it lacks goes last, as its filter answers those.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Fewer lookups than this say nothing about a table.
const LEAST_LOOKUPS: u64 = 10_000;
/// Past this many, the older half is forgotten.
const MOST_LOOKUPS: u64 = 100_000;

/// How many of a table's recent lookups found a row, and how many did not.
#[derive(Default)]
pub(super) struct Lookups {
    present: AtomicU64,
    absent: AtomicU64,
}

impl Lookups {
    pub fn count(&self, present: u64, absent: u64) {
        self.present.fetch_add(present, Relaxed);
        self.absent.fetch_add(absent, Relaxed);
    }

    /// Judges the lookups so far, and ages them. One thread calls this at a time.
    pub fn are_mostly_absent(&self) -> bool {
        let (present, absent) = (self.present.load(Relaxed), self.absent.load(Relaxed));
        if present + absent > MOST_LOOKUPS {
            self.present.fetch_sub(present / 2, Relaxed);
            self.absent.fetch_sub(absent / 2, Relaxed);
        }
        absent >= LEAST_LOOKUPS && absent > 4 * present
    }
}

/// What a table would need in order to be whole, and what it has.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub whole_bytes: usize,
    pub used_bytes: usize,
    pub mostly_absent: bool,
}

impl Demand {
    /// Holding memory counts in a table's favour. Otherwise two tables of about one size, of which
    /// only one fits, would keep evicting each other.
    fn rank(self) -> (bool, usize) {
        (self.mostly_absent, self.whole_bytes - self.used_bytes.min(self.whole_bytes) / 2)
    }

    fn reserve_bytes(self, memory_bytes: usize) -> usize {
        self.whole_bytes.min(memory_bytes / 32)
    }
}

/// Each table's index and the bytes that it may take, in the order in which they are served.
pub(super) fn allowances(demands: &[Demand], memory_bytes: usize) -> Vec<(usize, usize)> {
    let mut order: Vec<usize> = (0..demands.len()).collect();
    order.sort_by_key(|&table| demands[table].rank());
    let mut left_bytes = memory_bytes;
    let allow = |(place, &table): (usize, &usize)| {
        let later = order[place + 1..].iter().map(|&other| demands[other]);
        let reserve_bytes: usize = later.map(|other| other.reserve_bytes(memory_bytes)).sum();
        let allowance_bytes = left_bytes - reserve_bytes.min(left_bytes / 2);
        left_bytes -= allowance_bytes.min(demands[table].whole_bytes);
        (table, allowance_bytes)
    };
    order.iter().enumerate().map(allow).collect()
}
