//! Shares the cache's memory among the tables. Nobody names a table: the smallest are served first.
//!
//! A small table answers the most lookups per byte. So each table, from the smallest up, may take
//! whatever is left, except for a reserve that keeps a filter and some recent rows for each larger one.

use super::filter::Filter;

/// What a table would need in order to be whole.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub rows: usize,
    pub whole_bytes: usize,
}

impl Demand {
    fn reserve_bytes(self, memory_bytes: usize) -> usize {
        let filter_bytes = Filter::bytes_for(self.rows, memory_bytes).unwrap_or(0);
        self.whole_bytes.min(filter_bytes + filter_bytes / 3 + memory_bytes / 32)
    }
}

/// Each table's index and the bytes that it may take, smallest table first.
pub(super) fn allowances(demands: &[Demand], memory_bytes: usize) -> Vec<(usize, usize)> {
    let mut order: Vec<usize> = (0..demands.len()).collect();
    order.sort_by_key(|&table| demands[table].whole_bytes);
    let mut left_bytes = memory_bytes;
    let allow = |(rank, &table): (usize, &usize)| {
        let larger = order[rank + 1..].iter().map(|&other| demands[other]);
        let reserve_bytes: usize = larger.map(|other| other.reserve_bytes(memory_bytes)).sum();
        let allowance_bytes = left_bytes - reserve_bytes.min(left_bytes / 2);
        left_bytes -= allowance_bytes.min(demands[table].whole_bytes);
        (table, allowance_bytes)
    };
    order.iter().enumerate().map(allow).collect()
}
