//! Finding a slice's rows by their keys. Without scopes, it knows them only by their numbers.

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Setup;
use crate::executor::worked::Worked;

/// The key of each of a slice's rows. A scope is lent as a row too, and has an empty one.
pub(super) struct RowKeys {
    bytes: Vec<u8>,
    /// Where each key starts, and where the last one ends.
    starts: Vec<u32>,
    /// The rows that any scope could reach, each with its key's hash.
    index: HashTable<(u32, u32)>,
    seed: u64,
}

/// Spreads a hash over the bits that a table uses.
#[inline]
pub(super) fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl RowKeys {
    /// Has room for about so many rows.
    pub fn new(setup: &Setup, rows: usize) -> RowKeys {
        let mut starts = Vec::with_capacity(rows + 1);
        starts.push(0);
        let (bytes, index) = (Vec::with_capacity(8 * rows), HashTable::with_capacity(rows));
        RowKeys { bytes, starts, index, seed: setup.ledger }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn get(&self, number: usize) -> &[u8] {
        &self.bytes[self.starts[number] as usize..self.starts[number + 1] as usize]
    }

    #[inline]
    pub fn hash(&self, key: &[u8]) -> u32 {
        xxh3_64_with_seed(key, self.seed) as u32
    }

    /// Gives the next row its key.
    #[inline]
    pub fn push(&mut self, key: &[u8]) {
        self.bytes.extend_from_slice(key);
        self.starts.push(u32::try_from(self.bytes.len()).expect("a slice's keys are under 4 GiB"));
    }

    /// Lets the rows of these tables be found.
    pub fn index_tables(&mut self, tables: &[bool; 256]) {
        for number in usize::from(planted!("a-look-up-misses-a-lent-row"))..self.len() {
            if let key @ &[table, ..] = self.get(number)
                && tables[usize::from(table)]
            {
                self.insert(number, self.hash(key));
            }
        }
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        self.find_hashed(key, self.hash(key))
    }

    /// The number of a key's row. A new one is not known yet, as if it had been withheld.
    #[inline]
    pub fn find_or_add(&mut self, key: &[u8], rows: &mut Worked) -> usize {
        let hash = self.hash(key);
        self.find_hashed(key, hash).unwrap_or_else(|| {
            self.insert(self.len(), hash);
            self.push(key);
            rows.add_unknown()
        })
    }

    #[inline]
    fn find_hashed(&self, key: &[u8], hash: u32) -> Option<usize> {
        let is_same = |it: &(u32, u32)| it.1 == hash && self.get(it.0 as usize) == key;
        Some(self.index.find(widen(hash), is_same)?.0 as usize)
    }

    #[inline]
    fn insert(&mut self, number: usize, hash: u32) {
        self.index.insert_unique(widen(hash), (number as u32, hash), |it| widen(it.1));
    }
}
