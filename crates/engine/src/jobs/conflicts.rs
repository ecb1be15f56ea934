//! Finding an epoch's groups, and packing them onto executors.

use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use ledgerline_api::erased::LedgerTime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Epoch;
use crate::boundary::Boundary;
use crate::codec::{Malformed, Reader};
use crate::transaction::Key;

/// A sample has one transaction in so many at most, so many of them, and so many keys of each.
const SAMPLE_ONE_IN: usize = 32;
const SAMPLED_TRANSACTIONS: usize = 16;
const SAMPLED_KEYS: usize = 16;

/// Which transaction declares which row. Both are numbered in order of appearance.
#[derive(Default)]
pub(super) struct Conflicts<'a> {
    pub boundary: Boundary,
    pub time: LedgerTime,
    /// Whether some lane had no room for all of its keys.
    pub is_incomplete: bool,
    pub rows: Vec<Row<'a>>,
    /// The transactions of each lane.
    pub lanes: Vec<Range<usize>>,
    /// Every declared key, as its row's number and whether it is written.
    declared: Vec<(u32, bool)>,
    /// Where in `declared` each transaction's keys start, and where the last one's end.
    starts: Vec<u32>,
}

pub(super) struct Row<'a> {
    pub key: &'a [u8],
    /// Whether any transaction declares that it writes it.
    pub written: bool,
    first_user: u32,
}

/// Where each transaction runs.
pub(super) struct Packing {
    pub executors: usize,
    pub executor_of: Vec<u16>,
    pub largest_group: u32,
}

impl<'a> Conflicts<'a> {
    /// Reads each lane's declaration: a boundary, a time, whether keys are left out, and the keys.
    pub fn read(declarations: &'a [Bytes], seed: u64) -> Result<Conflicts<'a>, Malformed> {
        let expected_keys = declarations.iter().map(Bytes::len).sum::<usize>() / 12;
        let mut this = Conflicts {
            rows: Vec::with_capacity(expected_keys),
            declared: Vec::with_capacity(expected_keys),
            starts: vec![0],
            ..Conflicts::default()
        };
        let mut index = HashTable::with_capacity(expected_keys);
        for declaration in declarations {
            let mut reader = Reader(declaration);
            this.boundary = this.boundary.max(Boundary::read(&mut reader)?);
            this.time = this.time.max(LedgerTime(reader.number()?));
            this.is_incomplete |= reader.flag()?;
            let first = this.transactions();
            while !reader.is_empty() {
                for _ in 0..reader.count()? {
                    this.declare(Key::read(&mut reader)?, &mut index, seed);
                }
                this.starts.push(this.declared.len() as u32);
            }
            this.lanes.push(first..this.transactions());
        }
        Ok(this)
    }

    #[inline]
    fn declare(&mut self, key: Key<'a>, index: &mut HashTable<u32>, seed: u64) {
        let first_user = self.transactions() as u32;
        let rows = &mut self.rows;
        let hash = |bytes| xxh3_64_with_seed(bytes, seed);
        let entry = index.entry(
            hash(key.bytes),
            |&row| rows[row as usize].key == key.bytes,
            |&row| hash(rows[row as usize].key),
        );
        let row = *entry.or_insert(rows.len() as u32).get();
        match rows.get_mut(row as usize) {
            Some(known) => known.written |= key.writes,
            None => rows.push(Row { key: key.bytes, written: key.writes, first_user }),
        }
        self.declared.push((row, key.writes));
    }

    pub fn transactions(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn keys_of(&self, transaction: usize) -> &[(u32, bool)] {
        &self.declared[self.starts[transaction] as usize..self.starts[transaction + 1] as usize]
    }

    /// The written keys of a few evenly spaced transactions, from which a shell finds hot keys.
    pub fn sample(&self, epoch: Epoch) -> Vec<Vec<Vec<u8>>> {
        let step = self.transactions().div_ceil(SAMPLED_TRANSACTIONS).max(SAMPLE_ONE_IN);
        let first = xxh3_64_with_seed(&[], epoch.0) as usize % step;
        let written_keys = |transaction| {
            let written = self.keys_of(transaction).iter().filter(|(_, writes)| *writes);
            written.take(SAMPLED_KEYS).map(|&(row, _)| self.rows[row as usize].key.into()).collect()
        };
        (first..self.transactions()).step_by(step).map(written_keys).collect()
    }

    /// Each transaction's group, named by the group's first transaction.
    fn groups(&self) -> Vec<u32> {
        // A union-find forest in which a parent always comes before its child.
        let mut parent: Vec<u32> = (0..self.transactions() as u32).collect();
        for transaction in 0..self.transactions() {
            for &(row, _) in self.keys_of(transaction) {
                let Row { written, first_user, .. } = self.rows[row as usize];
                if written && first_user as usize != transaction {
                    let ours = root(&mut parent, transaction as u32);
                    let theirs = root(&mut parent, first_user);
                    parent[ours.max(theirs) as usize] = ours.min(theirs);
                }
            }
        }
        for transaction in 0..parent.len() {
            parent[transaction] = parent[parent[transaction] as usize];
        }
        parent
    }

    /// Spreads whole groups evenly over as many executors as can be kept busy.
    pub fn pack(&self, shards: usize, transactions_per_executor: usize) -> Packing {
        let groups = self.groups();
        let mut sizes = vec![0usize; groups.len()];
        groups.iter().for_each(|&group| sizes[group as usize] += 1);
        let largest = sizes.iter().copied().max().unwrap_or(0);
        // The epoch lasts as long as its largest group, so smaller shares only add messages.
        let share = largest.max(transactions_per_executor).max(1);
        let executors = groups.len().div_ceil(share).clamp(1, shards);
        let even_share = groups.len().div_ceil(executors);

        let (mut large, small): (Vec<_>, Vec<_>) = (0..groups.len())
            .filter(|&group| sizes[group] > 0)
            .partition(|&group| sizes[group] > even_share / 16);
        large.sort_by_key(|&group| std::cmp::Reverse(sizes[group]));
        let mut loads = vec![0; executors];
        let mut executor_of_group = vec![0u16; groups.len()];
        for group in large {
            let idlest = (0..executors).min_by_key(|&executor| loads[executor]).unwrap_or(0);
            executor_of_group[group] = idlest as u16;
            loads[idlest] += sizes[group];
        }
        // Filling one executor after another keeps most of a lane together.
        let mut filling = 0;
        for group in small {
            while loads[filling] >= even_share && filling + 1 < executors {
                filling += 1;
            }
            executor_of_group[group] = filling as u16;
            loads[filling] += sizes[group];
        }
        let executor_of = groups.iter().map(|&group| executor_of_group[group as usize]).collect();
        Packing { executors, executor_of, largest_group: largest as u32 }
    }
}

#[inline]
fn root(parent: &mut [u32], mut node: u32) -> u32 {
    while parent[node as usize] != node {
        parent[node as usize] = parent[parent[node as usize] as usize];
        node = parent[node as usize];
    }
    node
}
