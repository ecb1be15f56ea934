//! The keys that an event declares: distinct, in the order they were first named.

use std::ops::Range;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::erased::{KEY_PREFIX_BYTES, MAX_KEYS, Slots, TableSchema};
use crate::short_key::ShortKey;
use crate::{Record, Rejection, Table};

/// Up to this many keys are found by scanning, which beats hashing them.
const SCANNED_KEYS: usize = 16;

/// Collects an event's keys. A key named twice is one row, with the rights of both mentions.
pub struct Keys<'a> {
    tables: &'a [TableSchema],
    slots: Slots,
    declared: &'a mut KeySet,
    fault: Option<Rejection>,
}

impl<'a> Keys<'a> {
    /// Fills `declared` with what `declare` names.
    pub(crate) fn collect(
        tables: &'a [TableSchema],
        slots: Slots,
        declared: &'a mut KeySet,
        declare: impl FnOnce(&mut Self),
    ) -> Result<(), Rejection> {
        let mut keys = Self { tables, slots, declared, fault: None };
        declare(&mut keys);
        keys.fault.map_or(Ok(()), Err)
    }

    /// The transaction may read this row. Events that only read a row don't wait for each other.
    pub fn read<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: true, writes: false })
    }

    /// The transaction may put or delete this row, and read back only what it wrote.
    pub fn write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: false, writes: true })
    }

    /// The transaction may read, put and delete this row.
    pub fn read_write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: true, writes: true })
    }

    #[inline]
    fn add<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        access: Access,
    ) -> &mut Self {
        if self.declared.takes_short && let Some(short) = ShortKey::of(table, key) {
            self.declared.adopt_short(short, access);
        } else if self.fault.is_none() {
            let start = self.declared.bytes.len();
            let added = TableSchema::append_key(
                self.tables,
                table,
                key,
                self.slots,
                &mut self.declared.bytes,
            )
            .and_then(|()| self.declared.adopt(start, access));
            if let Err(fault) = added {
                self.fault = Some(fault);
            }
        }
        self
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Access {
    pub reads: bool,
    pub writes: bool,
}

/// Stored keys, end to end in one reusable buffer.
#[derive(Default)]
pub(crate) struct KeySet {
    bytes: Vec<u8>,
    keys: Vec<(Range<usize>, Access)>,
    /// Indexes into `keys`. Empty until there are more than [`SCANNED_KEYS`].
    lookup: HashTable<usize>,
    pub takes_short: bool,
    shorts: Vec<(ShortKey, usize)>,
}

impl KeySet {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.keys.clear();
        self.lookup.clear();
        self.shorts.clear();
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], Access)> {
        self.keys.iter().map(|(range, access)| (&self.bytes[range.clone()], *access))
    }

    #[inline]
    pub fn access(&self, index: usize) -> Access {
        self.keys[index].1
    }

    #[inline]
    pub fn find(&self, key: &[u8]) -> Option<usize> {
        // Most keys differ in their prefix, which takes no call to compare.
        let prefix = key.first_chunk::<KEY_PREFIX_BYTES>();
        let matches = |index: &usize| {
            let candidate = &self.bytes[self.keys[*index].0.clone()];
            candidate.first_chunk() == prefix && candidate == key
        };
        if self.keys.len() <= SCANNED_KEYS {
            (0..self.keys.len()).find(matches)
        } else {
            self.lookup.find(xxh3_64(key), matches).copied()
        }
    }

    #[inline(always)]
    pub fn find_short(&self, key: &ShortKey) -> Option<usize> {
        self.shorts.iter().find(|(known, _)| known == key).map(|&(_, index)| index)
    }

    #[inline(always)]
    fn adopt_short(&mut self, key: ShortKey, access: Access) {
        if let Some(index) = self.find_short(&key) {
            let known = &mut self.keys[index].1;
            known.reads |= access.reads;
            known.writes |= access.writes;
        } else {
            self.shorts.push((key, self.keys.len()));
            self.keys.push((0..0, access));
        }
    }

    /// Takes in the key that was appended to `bytes` at `start`.
    #[inline]
    fn adopt(&mut self, start: usize, access: Access) -> Result<(), Rejection> {
        if let Some(index) = self.find(&self.bytes[start..]) {
            let known = &mut self.keys[index].1;
            known.reads |= access.reads;
            known.writes |= access.writes;
            self.bytes.truncate(start);
            return Ok(());
        }
        self.keys.push((start..self.bytes.len(), access));
        if self.keys.len() > SCANNED_KEYS { self.index_new_keys() } else { Ok(()) }
    }

    fn index_new_keys(&mut self) -> Result<(), Rejection> {
        if self.keys.len() > MAX_KEYS {
            let detail = format!("an event may declare at most {MAX_KEYS} keys");
            return Err(Rejection::new(Rejection::TOO_MANY_KEYS).with_detail(detail));
        }
        let hash = |index: &usize| xxh3_64(&self.bytes[self.keys[*index].0.clone()]);
        for index in self.lookup.len()..self.keys.len() {
            self.lookup.insert_unique(hash(&index), index, hash);
        }
        Ok(())
    }
}
