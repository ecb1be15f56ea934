//! The keys that an event declares: distinct, and in an order that depends only on which they are.
//!
//! Plans refer to a key by its position, and replicas compare their payloads byte for byte. An
//! event is parsed and declared anew by every replica of its sequencer, and may name its keys in
//! another order each time, as it does from a `HashMap`. So each of them sorts the keys.

use std::ops::Range;

use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use crate::erased::{
    KEY_PREFIX_BYTES, TableId, TableSchema, capacity_bytes, prefetch_after, table_of, table_scope,
};
use crate::packed::PackedKeys;
use crate::stored::{PADDING_BYTES, Padded};
use crate::transaction::Use;
use crate::writes::Writes;
use crate::{Record, Rejection, Table, short, stored};

/// Up to this many keys are found by scanning, which beats a hash table.
const SCANNED_KEYS: usize = 16;
/// Likewise for the scopes among them.
const SCANNED_FOR_SCOPES: usize = 64;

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

/// Where a key's bytes are in its [`KeySet`].
#[derive(Clone, Copy)]
pub(crate) struct KeyPlace {
    start: u32,
    end: u32,
}

#[derive(Clone, Copy)]
struct Key {
    table: TableId,
    access: Access,
    /// It is known only of the keys of a packed event.
    is_scope: bool,
    place: KeyPlace,
}

/// Stored keys, end to end in one reusable buffer. In a frame it has those of all events, and most
/// methods see only the [selected](Self::select) ones.
#[derive(Default)]
pub(crate) struct KeySet {
    bytes: Vec<u8>,
    all: Vec<Key>,
    selected: Range<usize>,
    /// What was selected, and the lengths of `all` and `bytes`, before a key was first pushed after them.
    unextended: Option<(Range<usize>, usize, usize)>,
    /// Indexes into the selected keys. Empty until there are more than [`SCANNED_KEYS`].
    lookup: HashTable<usize>,
    sought: Vec<u8>,
}

impl KeySet {
    #[inline]
    pub fn clear(&mut self) {
        self.truncate((0, 0));
    }

    /// How many keys and bytes it has in all.
    pub fn extent(&self) -> (usize, usize) {
        (self.all.len(), self.bytes.len())
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + capacity_bytes(&self.all) + self.lookup.allocation_size()
    }

    /// Goes back to an earlier [extent](Self::extent), and selects nothing.
    #[inline]
    pub fn truncate(&mut self, (keys, bytes): (usize, usize)) {
        self.bytes.truncate(bytes);
        self.all.truncate(keys);
        self.select(0..0);
    }

    /// Adds the keys at the front of a packed event. Returns their places among all keys, and where
    /// they end in the event. `is_scope` is asked of every key.
    #[inline(always)]
    pub fn add_packed(
        &mut self,
        packed: &[u8],
        mut is_scope: impl FnMut(&[u8]) -> bool,
    ) -> (Range<usize>, usize) {
        let (first, mut keys) = (self.all.len(), PackedKeys(packed));
        let packed_end = u32::try_from(self.bytes.len() + packed.len());
        let packed_end = packed_end.expect("a frame holds under 4 GiB");
        while let Some((key, access)) = keys.next_with_access() {
            let end = packed_end.wrapping_sub(keys.0.len() as u32);
            let place = KeyPlace { start: end.wrapping_sub(key.len() as u32), end };
            self.all.push(Key { table: table_of(key), access, is_scope: is_scope(key), place });
        }
        let key_bytes = packed.len() - keys.0.len();
        self.bytes.extend_from_slice(&packed[..key_bytes]);
        short::append_array(&mut self.bytes, [0; PADDING_BYTES]);
        (first..self.all.len(), key_bytes)
    }

    /// Asks for the keys that come a little after this one among all, or after the last.
    #[inline(always)]
    pub fn prefetch_after(&self, place: usize) {
        let start = self.all.get(place).map_or(self.bytes.len(), |key| key.place.start as usize);
        prefetch_after(&self.all, place, 1);
        prefetch_after(&self.bytes, start, 2);
    }

    /// Turns to one event's keys.
    #[inline(always)]
    pub fn select(&mut self, keys: Range<usize>) {
        let was_indexed = self.selected.len() > SCANNED_KEYS;
        (self.selected, self.unextended) = (keys, None);
        if was_indexed || self.selected.len() > SCANNED_KEYS {
            self.index_anew();
        }
    }

    /// Removes the keys that have been pushed since it last [selected](Self::select) some.
    pub fn drop_unnamed(&mut self) {
        if let Some((named, keys, bytes)) = self.unextended.take() {
            self.truncate((keys, bytes));
            self.select(named);
        }
    }

    /// About what those take.
    pub fn unnamed_bytes(&self) -> usize {
        let added = |&(_, keys, bytes): &(_, usize, usize)| {
            (self.all.len() - keys) * size_of::<Key>() + self.bytes.len() - bytes
        };
        self.unextended.as_ref().map_or(0, added)
    }

    /// The place of the first selected key among all keys.
    #[inline]
    pub fn first(&self) -> usize {
        self.selected.start
    }

    /// A key by its place among all keys.
    #[inline]
    pub fn among_all(&self, place: usize) -> KeyPlace {
        self.all[place].place
    }

    /// The table and place of each of all the keys, unless it is a scope.
    pub fn all_rows(&self) -> impl Iterator<Item = Option<(TableId, KeyPlace)>> {
        self.all.iter().map(|key| (!key.is_scope).then_some((key.table, key.place)))
    }

    #[inline]
    pub fn bytes_at(&self, place: KeyPlace) -> &[u8] {
        &self.bytes[place.start as usize..place.end as usize]
    }

    #[inline(always)]
    fn keys(&self) -> &[Key] {
        &self.all[self.selected.clone()]
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.selected.end.wrapping_sub(self.selected.start)
    }

    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], Access)> {
        self.keys().iter().map(|key| (key.stored(&self.bytes), key.access))
    }

    #[inline]
    pub fn lengths(&self) -> impl Iterator<Item = usize> {
        self.keys().iter().map(|key| key.place.end.wrapping_sub(key.place.start) as usize)
    }

    #[inline]
    pub fn place(&self, index: usize) -> KeyPlace {
        self.keys()[index].place
    }

    #[inline]
    pub fn stored(&self, index: usize) -> &[u8] {
        self.keys()[index].stored(&self.bytes)
    }

    #[inline]
    pub fn access(&self, index: usize) -> Access {
        self.keys()[index].access
    }

    #[inline]
    fn grant(&mut self, index: usize, access: Access) {
        let key = &mut self.all[self.selected.start + index];
        key.access = key.access.with(access);
    }

    /// The position of a table's first key.
    #[inline]
    pub fn first_of(&self, table: TableId) -> Option<usize> {
        self.keys().iter().position(|key| key.table == table)
    }

    /// The position of a key, which is told by its value alone.
    #[inline]
    pub fn find(&mut self, schema: &TableSchema, key: &impl Record) -> Option<usize> {
        if self.len() > SCANNED_KEYS || schema.is_ordered() {
            return self.look_up(schema, key);
        }
        Some(self.find_among_few(schema.id(), key)?.0)
    }

    /// The same with its rights, in an unordered table. It finds none if there are many keys.
    #[inline(always)]
    pub fn find_among_few(&self, table: TableId, key: &impl Record) -> Option<(usize, Access)> {
        let keys = Some(self.keys()).filter(|keys| keys.len() <= SCANNED_KEYS)?;
        let mut index = 0_usize;
        for known in keys {
            if known.table == table && stored::equals(key, known.padded(&self.bytes)) {
                return Some((index, known.access));
            }
            index = index.wrapping_add(1);
        }
        None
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

    /// The position of a key, given without its table and slot.
    #[inline]
    pub fn position_in(&self, table: TableId, own: &[u8]) -> Option<usize> {
        let keys = self.keys();
        let matches = |key: &Key| key.table == table && short::are_equal(key.own(&self.bytes), own);
        if keys.len() <= SCANNED_KEYS {
            return keys.iter().position(matches);
        }
        self.lookup.find(xxh3_64(own), |&index| matches(&keys[index])).copied()
    }

    /// Whether any of the keys is a scope in this table.
    #[inline]
    pub fn has_scope_in(&self, schema: &TableSchema) -> bool {
        self.keys().iter().any(|key| key.is_scope && key.table == schema.id())
    }

    /// The rights that the scopes give on a stored key or prefix.
    pub fn access_in_scopes(&self, schema: &TableSchema, key: &[u8]) -> Access {
        if self.len() > SCANNED_FOR_SCOPES {
            let of_table = self.position(&table_scope(schema.id()));
            let scopes = [of_table, schema.parent_of(key).and_then(|parent| self.position(parent))];
            return scopes
                .into_iter()
                .flatten()
                .fold(Access::NONE, |all, index| all.with(self.access(index)));
        }
        // No parent's bytes begin another's.
        let (mut all, own) = (Access::NONE, &key[KEY_PREFIX_BYTES..]);
        for scope in self.keys().iter().filter(|key| key.is_scope && key.table == schema.id()) {
            let parent = scope.own(&self.bytes);
            if own.get(..parent.len()).is_some_and(|front| short::are_equal(front, parent)) {
                all = all.with(scope.access);
            }
        }
        all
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
            self.grant(index, access);
            return index;
        }
        self.push_stored(key, access)
    }

    /// The same for one that is not here yet.
    pub fn push_stored(&mut self, key: &[u8], access: Access) -> usize {
        let copy = |bytes: &mut Vec<u8>| {
            short::append(bytes, key);
            Ok(())
        };
        self.push(table_of(key), access, copy).expect("copying does not fail");
        self.len() - 1
    }

    /// As [`add`](Self::add), for the usual kind of key. It says whether it could.
    #[inline(always)]
    pub fn add_plain<K: Record, R: Record>(
        &mut self,
        tables: &[TableSchema],
        (name_hash, key): (u64, &K),
        access: Access,
    ) -> bool {
        let schema = TableSchema::unordered::<K, R>(tables, name_hash);
        let Some(schema) = schema.filter(|schema| !schema.is_placed() && self.len() < SCANNED_KEYS)
        else {
            return false;
        };
        if let Some((index, _)) = self.find_among_few(schema.id(), key) {
            self.grant(index, access);
            return true;
        }
        let start = self.begin_key();
        let is_stored = schema.append_plain_key(key, &mut self.bytes);
        match is_stored {
            true => self.end_key(schema.id(), access, start),
            false => self.bytes.truncate(start),
        }
        is_stored
    }

    /// Takes in a key, or adds to its rights if it is here already.
    #[inline(never)]
    pub fn add<K: Record, R: Record>(
        &mut self,
        tables: &[TableSchema],
        (table, key): (Table<K, R>, &K),
        access: Access,
    ) -> Result<(), Rejection> {
        let schema = TableSchema::of(tables, table)?;
        if let Some(index) = self.find(schema, key) {
            self.grant(index, access);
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
        let start = self.begin_key();
        append(&mut self.bytes).inspect_err(|_| self.bytes.truncate(start))?;
        self.end_key(table, access, start);
        if self.len() > SCANNED_KEYS {
            self.index_new_keys();
        }
        Ok(())
    }

    /// Returns where the next key's bytes go.
    #[inline(always)]
    fn begin_key(&mut self) -> usize {
        if self.unextended.is_none() {
            self.begin_extending();
        }
        self.bytes.len()
    }

    #[inline(always)]
    fn end_key(&mut self, table: TableId, access: Access, start: usize) {
        let end = u32::try_from(self.bytes.len()).expect("a frame holds under 4 GiB");
        short::append_array(&mut self.bytes, [0; PADDING_BYTES]);
        self.all.push(Key {
            table,
            access,
            is_scope: false,
            place: KeyPlace { start: start as u32, end },
        });
        self.selected.end = self.all.len();
    }

    /// Makes the selected keys the last ones.
    #[inline]
    fn begin_extending(&mut self) {
        let (named, (keys, bytes)) = (self.selected.clone(), self.extent());
        if named.end != keys {
            self.all.extend_from_within(named.clone());
            self.selected = keys..self.all.len();
        }
        self.unextended = Some((named, keys, bytes));
    }

    /// The position of a stored key, if the event may use it so. One that only a scope allows is added.
    #[inline]
    pub fn admit(
        &mut self,
        schema: &TableSchema,
        key: &[u8],
        wanted: Use,
        writes: &Writes,
    ) -> Option<usize> {
        match self.position(key) {
            Some(index) if wanted.is_allowed_on(index, self, writes) => Some(index),
            known if wanted.is_allowed_by(self.access_in_scopes(schema, key)) => {
                Some(known.unwrap_or_else(|| self.push_stored(key, Access::NONE)))
            }
            _ => None,
        }
    }

    /// Gives the keys their positions.
    pub fn sort(&mut self) {
        let (keys, bytes) = (&mut self.all[self.selected.clone()], &self.bytes);
        let order =
            |a: &Key, b: &Key| a.table.cmp(&b.table).then_with(|| a.own(bytes).cmp(b.own(bytes)));
        if keys.len() > SCANNED_KEYS {
            keys.sort_unstable_by(order);
            return self.index_anew();
        }
        for sorted in 1..keys.len() {
            let (key, mut place) = (keys[sorted], sorted);
            while let Some(before) = place.checked_sub(1)
                && (keys[before].table > key.table
                    || keys[before].table == key.table && order(&keys[before], &key).is_gt())
            {
                keys[place] = keys[before];
                place = before;
            }
            keys[place] = key;
        }
    }

    #[inline(never)]
    fn index_anew(&mut self) {
        self.lookup.clear();
        if self.len() > SCANNED_KEYS {
            self.index_new_keys();
        }
    }

    fn index_new_keys(&mut self) {
        let keys = &self.all[self.selected.clone()];
        let hash = |index: &usize| xxh3_64(keys[*index].own(&self.bytes));
        for index in self.lookup.len()..keys.len() {
            self.lookup.insert_unique(hash(&index), index, hash);
        }
    }
}

impl Key {
    #[inline]
    fn stored<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.place.start as usize..self.place.end as usize]
    }

    /// The same as [`own`](Self::own), with the padding that follows each key.
    #[inline(always)]
    fn padded<'a>(&self, bytes: &'a [u8]) -> Padded<'a> {
        let KeyPlace { start, end } = self.place;
        Padded::of(&bytes[start as usize + KEY_PREFIX_BYTES..end as usize + PADDING_BYTES])
    }

    /// Its stored form without the table and slot.
    #[inline]
    fn own<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &self.stored(bytes)[KEY_PREFIX_BYTES..]
    }
}
