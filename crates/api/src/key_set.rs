//! The keys that an event declares: distinct, and in an order that depends only on which they are.
//!
//! Plans refer to a key by its position, and replicas compare their payloads byte for byte. An
//! event is parsed and declared anew by every replica of its sequencer, and may name its keys in
//! another order each time, as it does from a `HashMap`. So each of them sorts the keys.

use std::ops::Range;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::erased::likeness::Likeness;
use crate::erased::timers::Trigger;
use crate::erased::{KEY_PREFIX_BYTES, Metadata, TableId, TableSchema, table_of, table_scope};
use crate::rules::Rules;
use crate::{Record, Rejection, Table, stored};

/// Up to this many keys are found by scanning, which beats a hash table.
const SCANNED_KEYS: usize = 16;
/// In place of a packed key's length, this says that the length follows in two bytes.
const LONG_KEY: u8 = 63;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Access {
    pub reads: bool,
    pub writes: bool,
}

impl Access {
    pub const NONE: Access = Access { reads: false, writes: false };
    pub const READ: Access = Access { reads: true, writes: false };
    pub const WRITE: Access = Access { reads: false, writes: true };
    pub const BOTH: Access = Access { reads: true, writes: true };

    fn with(self, other: Access) -> Access {
        Access { reads: self.reads | other.reads, writes: self.writes | other.writes }
    }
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
    /// That of the event that was unpacked last, if a timer has fired it.
    pub trigger: Option<Trigger>,
    /// Those of the event that was unpacked last.
    pub rules: Rules,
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
    pub fn stored(&self, index: usize) -> &[u8] {
        self.keys[index].stored(&self.bytes)
    }

    #[inline]
    pub fn access(&self, index: usize) -> Access {
        self.keys[index].access
    }

    /// The position of a table's first key.
    #[inline]
    pub fn first_of(&self, table: TableId) -> Option<usize> {
        self.keys.iter().position(|key| key.table == table)
    }

    /// The position of a key, which is told by its value alone.
    #[inline]
    pub fn find(&mut self, schema: &TableSchema, key: &impl Record) -> Option<usize> {
        if self.keys.len() > SCANNED_KEYS || schema.is_ordered() {
            return self.look_up(schema, key);
        }
        let table = schema.id();
        let matches = |it: &Key| it.table == table && stored::equals(key, it.own(&self.bytes));
        self.keys.iter().position(matches)
    }

    #[inline(never)]
    fn look_up(&mut self, schema: &TableSchema, key: &impl Record) -> Option<usize> {
        self.sought.clear();
        stored::append(key, &mut self.sought).ok()?;
        if let Some(order) = &schema.order {
            order.recode(&mut self.sought, 0)?;
        }
        self.position_in(schema.id(), &self.sought)
    }

    /// The position of a stored key.
    pub fn position(&self, key: &[u8]) -> Option<usize> {
        self.position_in(table_of(key), &key[KEY_PREFIX_BYTES..])
    }

    fn position_in(&self, table: TableId, own: &[u8]) -> Option<usize> {
        let matches = |&index: &usize| {
            self.keys[index].table == table && self.keys[index].own(&self.bytes) == own
        };
        if self.keys.len() <= SCANNED_KEYS {
            return (0..self.keys.len()).find(matches);
        }
        self.lookup.find(xxh3_64(own), matches).copied()
    }

    /// Whether any of the keys is a scope in this table.
    pub fn has_scope_in(&self, schema: &TableSchema) -> bool {
        let mut in_table = self.keys.iter().filter(|key| key.table == schema.id());
        in_table.any(|key| schema.is_scope(key.stored(&self.bytes)))
    }

    /// The rights that the scopes give on a stored key or prefix.
    pub fn access_in_scopes(&self, schema: &TableSchema, key: &[u8]) -> Access {
        let of_table = self.position(&table_scope(schema.id()));
        let scopes = [of_table, schema.parent_of(key).and_then(|parent| self.position(parent))];
        scopes.into_iter().flatten().fold(Access::NONE, |all, index| all.with(self.access(index)))
    }

    /// Lends `work` an empty buffer for one key.
    #[inline]
    pub fn with_scratch<T>(&mut self, work: impl FnOnce(&mut Self, &mut Vec<u8>) -> T) -> T {
        let mut scratch = std::mem::take(&mut self.sought);
        scratch.clear();
        let done = work(self, &mut scratch);
        self.sought = scratch;
        done
    }

    /// As [`add`](Self::add), for a stored key or a scope. Returns its position.
    pub fn add_stored(&mut self, key: &[u8], access: Access) -> usize {
        if let Some(index) = self.position(key) {
            self.keys[index].access = self.access(index).with(access);
            return index;
        }
        self.push_stored(key, access)
    }

    /// The same for one that is not here yet.
    pub fn push_stored(&mut self, key: &[u8], access: Access) -> usize {
        let copy = |bytes: &mut Vec<u8>| {
            bytes.extend_from_slice(key);
            Ok(())
        };
        self.push(table_of(key), access, copy).expect("copying does not fail");
        self.keys.len() - 1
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
        if let Some(index) = self.find(schema, key) {
            self.keys[index].access = self.access(index).with(access);
            return Ok(());
        }
        self.push(schema.id(), access, |bytes| schema.append_key::<K, R>(key, bytes))
    }

    /// Takes in a new key, whose stored form `append` writes.
    #[inline]
    pub fn push(
        &mut self,
        table: TableId,
        access: Access,
        append: impl FnOnce(&mut Vec<u8>) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        // A key that could not be stored may have left a part of itself.
        let start = self.keys.last().map_or(0, |last| last.place.end);
        self.bytes.truncate(start as usize);
        append(&mut self.bytes)?;
        self.keys.push(Key { table, access, place: start..self.bytes.len() as u32 });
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

    /// Appends the keys as [`PackedKeys`] reads them.
    /// An event may take along the timer that has fired it, and some of its record's metadata.
    pub fn pack(
        &self,
        trigger: Option<Trigger>,
        metadata: Option<Metadata>,
        rules: Rules,
        out: &mut Vec<u8>,
    ) {
        for (key, Access { reads, writes }) in self.iter() {
            let head = u8::from(reads) << 1 | u8::from(writes);
            match u8::try_from(key.len()).ok().filter(|&bytes| bytes < LONG_KEY) {
                Some(bytes) => out.push(bytes << 2 | head),
                None => {
                    out.push(LONG_KEY << 2 | head);
                    out.extend((key.len() as u16).to_le_bytes());
                }
            }
            out.extend_from_slice(key);
        }
        trigger.into_iter().for_each(|trigger| trigger.write(out));
        let flag = match rules {
            Rules::First => 0,
            Rules::Second => OF_SECOND_RULES,
            Rules::Third => OF_THIRD_RULES,
        };
        let Some(metadata) = metadata else { return out.push(END | flag) };
        out.push(END_WITH_METADATA | flag);
        metadata.pack(out);
    }

    /// Replaces the keys with those at the front of a packed event, and returns the rest of it.
    #[inline]
    pub fn unpack<'a>(&mut self, packed: &'a [u8]) -> Option<(Metadata<'a>, &'a [u8])> {
        self.clear();
        let mut keys = PackedKeys(packed);
        while let Some((key, access)) = keys.next_with_access() {
            let end = (packed.len() - keys.0.len()) as u32;
            self.keys.push(Key {
                table: TableId(key[0]),
                access,
                place: end - key.len() as u32..end,
            });
        }
        self.bytes.extend_from_slice(&packed[..packed.len() - keys.0.len()]);
        if self.keys.len() > SCANNED_KEYS {
            self.index_new_keys();
        }
        self.trigger = keys.take_trigger();
        self.rules = keys.rules();
        keys.into_rest().filter(|_| self.trigger.is_none_or(|it| it.index < self.keys.len()))
    }

    fn index_new_keys(&mut self) {
        let hash = |index: &usize| xxh3_64(self.keys[*index].own(&self.bytes));
        for index in self.lookup.len()..self.keys.len() {
            self.lookup.insert_unique(hash(&index), index, hash);
        }
    }
}

/// Either byte would stand for a key of length 0.
const END: u8 = 0;
const END_WITH_METADATA: u8 = 1;
/// Flags in either. They would then stand for a key of length 1 or 2, which is too short as well.
const OF_SECOND_RULES: u8 = 4;
const OF_THIRD_RULES: u8 = 8;
const RULES_MASK: u8 = OF_SECOND_RULES | OF_THIRD_RULES;

/// The stored keys with which a [packed](crate::erased::Declaration::packed) event begins, each with
/// whether it may be written. A byte with its length and rights precedes each.
pub struct PackedKeys<'a>(pub &'a [u8]);

impl<'a> PackedKeys<'a> {
    /// Passes over the keys that are left, and returns what the event's codec packed.
    #[inline]
    pub fn into_event(self) -> Option<&'a [u8]> {
        Some(self.into_rest()?.1)
    }

    /// Passes over the keys that are left, and returns the rules that the event was declared by.
    #[inline]
    pub fn rules(&mut self) -> Rules {
        self.take_likeness();
        match self.0.first().map(|end| end & RULES_MASK) {
            Some(0) => Rules::First,
            Some(OF_SECOND_RULES) => Rules::Second,
            _ => Rules::Third,
        }
    }

    /// The keys, each with whether it may be read.
    #[inline]
    pub fn with_reads(mut self) -> impl Iterator<Item = (&'a [u8], bool)> {
        std::iter::from_fn(move || self.next_with_access().map(|(key, it)| (key, it.reads)))
    }

    /// If a timer has fired the event, that timer's place among all of its keys.
    pub fn into_timer(mut self) -> Option<usize> {
        Some(self.take_trigger()?.index)
    }

    #[inline]
    fn take_trigger(&mut self) -> Option<Trigger> {
        while self.next_with_access().is_some() {}
        let trigger;
        (trigger, self.0) = Trigger::read(self.0)?;
        Some(trigger)
    }

    /// Passes over the keys that are left and the trigger, and takes the likeness that may follow.
    #[inline]
    pub(crate) fn take_likeness(&mut self) -> Option<Likeness<'a>> {
        self.take_trigger();
        let likeness;
        (likeness, self.0) = Likeness::read(self.0)?;
        Some(likeness)
    }

    #[inline]
    fn into_rest(mut self) -> Option<(Metadata<'a>, &'a [u8])> {
        self.take_likeness();
        let (end, rest) = self.0.split_first()?;
        match end & !RULES_MASK {
            END => Some((Metadata::NONE, rest)),
            END_WITH_METADATA => Metadata::unpack(rest),
            _ => None,
        }
    }

    #[inline]
    fn next_with_access(&mut self) -> Option<(&'a [u8], Access)> {
        let (head, bytes, rest) = match *self.0 {
            [head, low, high, ref rest @ ..] if head >> 2 == LONG_KEY => {
                (head, u16::from_le_bytes([low, high]), rest)
            }
            [head, ref rest @ ..] => (head, (head >> 2).into(), rest),
            [] => return None,
        };
        let key;
        (key, self.0) =
            rest.split_at_checked(bytes.into()).filter(|it| it.0.len() >= KEY_PREFIX_BYTES)?;
        Some((key, Access { reads: head & 2 != 0, writes: head & 1 != 0 }))
    }
}

impl<'a> Iterator for PackedKeys<'a> {
    type Item = (&'a [u8], bool);

    fn next(&mut self) -> Option<Self::Item> {
        self.next_with_access().map(|(key, access)| (key, access.writes))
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
