//! The keys that an event declares: distinct, in the order they were first named.
//!
//! A sequencer encodes every key, to find its owner. An executor gets the rows in that same order,
//! and only has to tell which of them a `get` or `put` means. A key that is one of the event's own
//! fields is told by where it is, so it is never encoded again. Any other is told by its bytes.

use std::any::TypeId;
use std::ops::Range;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::erased::{KEY_PREFIX_BYTES, MAX_KEYS};
use crate::{Record, Rejection, Table};

/// Up to this many keys are found by scanning, which beats hashing them.
const SCANNED_KEYS: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Access {
    pub reads: bool,
    pub writes: bool,
}

/// A table, and the place in memory of one of its keys.
///
/// Inside an event, which nothing moves or changes while it is declared and applied, one place and
/// type always hold one value. The address is only compared, and no result depends on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Field {
    pub address: usize,
    name_hash: u64,
    types: TypeId,
}

impl Field {
    #[inline]
    pub fn of<K: Record, R: Record>(table: Table<K, R>, key: &K) -> Field {
        let (address, types) = (std::ptr::from_ref(key).addr(), TypeId::of::<Table<K, R>>());
        Field { address, name_hash: table.name_hash, types }
    }
}

/// Stored keys, end to end in one reusable buffer.
#[derive(Default)]
pub(crate) struct KeySet {
    bytes: Vec<u8>,
    /// The range is empty for a field that has not been encoded.
    keys: Vec<(Range<usize>, Access)>,
    /// Indexes into `keys`. Empty until there are more than [`SCANNED_KEYS`].
    lookup: HashTable<usize>,
    /// Each with its index into `keys`.
    fields: Vec<(Field, usize)>,
}

impl KeySet {
    #[inline]
    pub fn clear(&mut self) {
        self.fields.clear();
        self.clear_but_fields();
    }

    /// Makes way for the same keys in their stored form.
    #[inline]
    pub fn clear_but_fields(&mut self) {
        self.bytes.clear();
        self.keys.clear();
        self.lookup.clear();
    }

    #[inline]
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

    /// Whether [`find`](Self::find) may miss a key, because it is here only as a field.
    pub fn lacks_bytes(&self) -> bool {
        self.fields
            .first()
            .is_some_and(|&(_, index)| self.keys.get(index).is_none_or(|key| key.0.is_empty()))
    }

    #[inline]
    pub fn takes_fields(&self) -> bool {
        self.keys.len() < SCANNED_KEYS
    }

    #[inline]
    pub fn add_field(&mut self, field: Field, access: Access) {
        self.fields.push((field, self.keys.len()));
        self.keys.push((0..0, access));
    }

    #[inline]
    pub fn find_field(&self, field: Field) -> Option<usize> {
        self.fields.iter().find(|(known, _)| *known == field).map(|&(_, index)| index)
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

    /// Takes in the stored key that `append` writes, unless it is here already.
    #[inline]
    pub fn add_encoded(
        &mut self,
        append: impl FnOnce(&mut Vec<u8>) -> Result<(), Rejection>,
        access: Access,
    ) -> Result<(), Rejection> {
        let start = self.bytes.len();
        append(&mut self.bytes)?;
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
