//! The keys that an event declares: distinct, and in an order that depends only on which they are.
//!
//! Plans refer to a key by its position, and replicas compare their payloads byte for byte. An
//! event is parsed and declared anew by every sequencer and executor, and may name its keys in
//! another order each time, as it does from a `HashMap`. So each of them sorts the keys.

use std::ops::Range;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::erased::{KEY_PREFIX_BYTES, TableId, TableSchema};
use crate::{Record, Rejection, Table, stored};

/// Up to this many keys are found by scanning, which beats a hash table.
const SCANNED_KEYS: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Access {
    pub reads: bool,
    pub writes: bool,
}

struct Key {
    table: TableId,
    access: Access,
    place: Range<u32>,
}

/// Stored keys, end to end in one reusable buffer.
#[derive(Default)]
pub(crate) struct KeySet {
    bytes: Vec<u8>,
    keys: Vec<Key>,
    /// Indexes into `keys`. Empty until there are more than [`SCANNED_KEYS`].
    lookup: HashTable<usize>,
    sought: Vec<u8>,
}

impl KeySet {
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.keys.clear();
        self.lookup.clear();
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], Access)> {
        self.keys.iter().map(|key| (key.stored(&self.bytes), key.access))
    }

    #[inline]
    pub fn access(&self, index: usize) -> Access {
        self.keys[index].access
    }

    /// The position of a key, which is told by its value alone.
    #[inline]
    pub fn find(&mut self, table: TableId, key: &impl Record) -> Option<usize> {
        if self.keys.len() > SCANNED_KEYS {
            return self.look_up(table, key);
        }
        let matches = |it: &Key| it.table == table && stored::equals(key, it.own(&self.bytes));
        self.keys.iter().position(matches)
    }

    #[inline(never)]
    fn look_up(&mut self, table: TableId, key: &impl Record) -> Option<usize> {
        self.sought.clear();
        stored::append(key, &mut self.sought).ok()?;
        let matches = |&index: &usize| {
            self.keys[index].table == table && self.keys[index].own(&self.bytes) == self.sought
        };
        self.lookup.find(xxh3_64(&self.sought), matches).copied()
    }

    /// Takes in a key, or adds to its rights if it is here already.
    #[inline]
    pub fn add<K: Record, R: Record>(
        &mut self,
        tables: &[TableSchema],
        (table, key): (Table<K, R>, &K),
        access: Access,
    ) -> Result<(), Rejection> {
        let schema = TableSchema::of(tables, table)?;
        if let Some(index) = self.find(schema.id(), key) {
            let known = &mut self.keys[index].access;
            known.reads |= access.reads;
            known.writes |= access.writes;
            return Ok(());
        }
        // A key that could not be stored may have left a part of itself.
        let start = self.keys.last().map_or(0, |last| last.place.end);
        self.bytes.truncate(start as usize);
        schema.append_key::<K, R>(key, &mut self.bytes)?;
        self.keys.push(Key { table: schema.id(), access, place: start..self.bytes.len() as u32 });
        if self.keys.len() > SCANNED_KEYS {
            self.index_new_keys();
        }
        Ok(())
    }

    /// Gives the keys their positions.
    pub fn sort(&mut self) {
        let bytes = &self.bytes;
        self.keys.sort_unstable_by(|a, b| {
            a.table.cmp(&b.table).then_with(|| a.own(bytes).cmp(b.own(bytes)))
        });
        if self.keys.len() > SCANNED_KEYS {
            self.lookup.clear();
            self.index_new_keys();
        }
    }

    /// Appends the keys in the form in which they travel to an executor: their size in four bytes,
    /// and for each two bytes with its length and rights, and then its stored form.
    pub fn pack(&self, out: &mut Vec<u8>) {
        let bytes = self.iter().map(|(key, _)| 2 + key.len()).sum::<usize>() as u32;
        out.extend(bytes.to_le_bytes());
        for (key, Access { reads, writes }) in self.iter() {
            let head = (key.len() as u16) << 2 | u16::from(reads) << 1 | u16::from(writes);
            out.extend(head.to_le_bytes());
            out.extend_from_slice(key);
        }
    }

    /// Replaces the keys with packed ones, without their size.
    #[inline]
    pub fn unpack(&mut self, packed: &[u8]) -> Option<()> {
        self.clear();
        self.bytes.extend_from_slice(packed);
        let mut rest = packed;
        while let Some((head, after)) = rest.split_first_chunk() {
            let (head, start) = (u16::from_le_bytes(*head), (packed.len() - after.len()) as u32);
            let key;
            (key, rest) = after.split_at_checked(usize::from(head >> 2).max(KEY_PREFIX_BYTES))?;
            let access = Access { reads: head & 2 != 0, writes: head & 1 != 0 };
            self.keys.push(Key {
                table: TableId(key[0]),
                access,
                place: start..start + key.len() as u32,
            });
        }
        if self.keys.len() > SCANNED_KEYS {
            self.index_new_keys();
        }
        Some(())
    }

    fn index_new_keys(&mut self) {
        let hash = |index: &usize| xxh3_64(self.keys[*index].own(&self.bytes));
        for index in self.lookup.len()..self.keys.len() {
            self.lookup.insert_unique(hash(&index), index, hash);
        }
    }
}

impl Key {
    #[inline]
    fn stored<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.place.start as usize..self.place.end as usize]
    }

    /// Its stored form without the table and slot.
    #[inline]
    fn own<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &self.stored(bytes)[KEY_PREFIX_BYTES..]
    }
}
