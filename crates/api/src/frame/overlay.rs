//! Finding a frame's rows by their keys, so that look-ups see what its events have written.
//!
//! Only tables in which some event has a scope are indexed, so a frame without any pays nothing.

use std::hash::{BuildHasher, Hasher};

use hashbrown::{DefaultHashBuilder, HashTable, hash_table};

use super::guard::RowsByKey;
use super::{Row, Slot, TableSet};
use crate::erased::stream::Work;
use crate::erased::{Span, TableSchema, table_of};
use crate::key_set::{KeyPlace, KeySet};
use crate::short;
use crate::values::Place;

#[derive(Clone, Copy)]
struct Entry {
    key: KeyPlace,
    slot: Slot,
    hash: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Changed {
    pub key: KeyPlace,
    pub slot: Slot,
}

#[derive(Default)]
pub(crate) struct Overlay {
    /// The tables in which some event has a scope.
    pub(super) tables: TableSet,
    /// Whether the keys that events name in those have been added.
    pub(super) is_built: bool,
    by_key: HashTable<Entry>,
    /// The rows of those tables that have changed, in the order of the events that first wrote them.
    pub(super) changed: Vec<Changed>,
    /// The first so many of those by parent, with its hash, and by rising key. They are sorted in only
    /// when an event scans, and only in the tables that have been `scanned`, so that appending does not pay for it.
    parents: HashTable<(u32, Vec<Changed>)>,
    sorted: usize,
    scanned: TableSet,
    hasher: DefaultHashBuilder,
}

/// How far an overlay had come.
pub(super) struct OverlayMark(usize);

/// Spreads a hash over the bits that a table uses.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Overlay {
    pub(super) fn clear(&mut self) {
        (self.tables, self.is_built, self.sorted) = (TableSet::default(), false, 0);
        self.scanned = TableSet::default();
        self.by_key.clear();
        self.changed.clear();
        self.parents.clear();
    }

    pub(super) fn memory_bytes(&self) -> usize {
        // Each list of siblings has room for four rows at least, and for twice its own at most.
        let siblings = (4 * self.parents.len() + 2 * self.sorted) * size_of::<Changed>();
        let tables = self.by_key.allocation_size() + self.parents.allocation_size();
        tables + siblings + super::capacity_bytes(&self.changed)
    }

    /// The slot of a key. If that is new, it gets the one that `slot` gives.
    #[inline]
    pub(super) fn slot_of(
        &mut self,
        keys: &KeySet,
        key: KeyPlace,
        slot: impl FnOnce() -> Slot,
    ) -> Slot {
        let bytes = keys.bytes_at(key);
        let hash = self.hash(bytes);
        let is_same =
            |entry: &Entry| entry.hash == hash && short::are_equal(keys.bytes_at(entry.key), bytes);
        let found = self.by_key.entry(widen(hash), is_same, |entry| widen(entry.hash));
        match found {
            hash_table::Entry::Occupied(known) => known.get().slot,
            hash_table::Entry::Vacant(place) => {
                // Reading the entry back would wait for memory that is seldom in the cache.
                let slot = slot();
                place.insert(Entry { key, slot, hash });
                slot
            }
        }
    }

    /// Sorts the last so many changed rows by key. An event's puts may come in another order on each replica.
    #[inline]
    pub(super) fn sort_last(&mut self, count: usize, keys: &KeySet) {
        let first = self.changed.len() - count;
        self.changed[first..].sort_unstable_by_key(|row| keys.bytes_at(row.key));
    }

    /// A key's row, if the frame has changed it.
    #[inline]
    pub(crate) fn get(&self, key: &[u8], keys: &KeySet, rows: &[Row]) -> Option<Place> {
        let hash = self.hash(key);
        let is_same =
            |entry: &Entry| entry.hash == hash && short::are_equal(keys.bytes_at(entry.key), key);
        let row = rows[self.by_key.find(widen(hash), is_same)?.slot.0 as usize];
        (row.is_changed && !planted!("a-look-up-misses-a-lent-row")).then_some(row.place)
    }

    /// The rows of a span that the frame has changed, in its order, until it has enough that are present.
    pub(crate) fn scan<'k>(
        &mut self,
        span: &Span,
        (tables, keys): (&[TableSchema], &'k KeySet),
        rows: &[Row],
    ) -> Vec<(&'k [u8], Place)> {
        let table = table_of(&span.start);
        if !self.scanned.contains(table) {
            self.scanned.insert(table);
            let only = TableSet::from_iter([table]);
            (0..self.sorted).for_each(|index| self.sort_in(index, only, (tables, keys)));
        }
        while self.sorted + usize::from(planted!("a-scan-misses-the-last-insert"))
            < self.changed.len()
        {
            self.sort_in(self.sorted, self.scanned, (tables, keys));
            self.sorted += 1;
        }
        let Some(all) = self.siblings(&span.start, (tables, keys), false) else {
            return Vec::new();
        };
        let mut within = all[rank(all, &span.start, keys)..rank(all, &span.end, keys)].iter();
        let (mut found, mut present) = (Vec::new(), 0);
        while present < span.most_rows
            && let Some(entry) = if span.is_descending { within.next_back() } else { within.next() }
        {
            let place = rows[entry.slot.0 as usize].place;
            present += usize::from(place != Place::ABSENT);
            found.push((keys.bytes_at(entry.key), place));
        }
        found
    }

    /// Puts one of the changed rows among its siblings, if it is in one of the `wanted` tables.
    #[inline]
    fn sort_in(
        &mut self,
        index: usize,
        wanted: TableSet,
        (tables, keys): (&[TableSchema], &KeySet),
    ) {
        let row = self.changed[index];
        let key = keys.bytes_at(row.key);
        if wanted.contains(table_of(key))
            && let Some(siblings) = self.siblings(key, (tables, keys), true)
        {
            match siblings.last().is_none_or(|last| keys.bytes_at(last.key) < key) {
                true => siblings.push(row),
                false => siblings.insert(rank(siblings, key, keys), row),
            }
        }
    }

    /// The sorted rows under a key's parent. If there are none and it `adds`, the caller must add one.
    fn siblings(
        &mut self,
        key: &[u8],
        (tables, keys): (&[TableSchema], &KeySet),
        adds: bool,
    ) -> Option<&mut Vec<Changed>> {
        let parent = tables[usize::from(table_of(key).0)].parent_of(key)?;
        let hash = self.hash(parent);
        let is_same = |(own, rows): &(u32, Vec<Changed>)| {
            *own == hash
                && rows.first().is_some_and(|row| keys.bytes_at(row.key).starts_with(parent))
        };
        let (_, rows) = match adds {
            true => {
                let found = self.parents.entry(widen(hash), is_same, |(hash, _)| widen(*hash));
                found.or_insert((hash, Vec::new())).into_mut()
            }
            false => self.parents.find_mut(widen(hash), is_same)?,
        };
        Some(rows)
    }

    #[cold]
    pub(super) fn add_changes(
        &self,
        Work { keys, writes, .. }: &Work,
        rows: &[Row],
        all: &mut RowsByKey,
    ) {
        for Changed { key, slot } in &self.changed {
            match writes.values.get(rows[slot.0 as usize].place) {
                Some(row) => all.insert(keys.bytes_at(*key).to_vec(), row.to_vec()),
                None => all.remove(keys.bytes_at(*key)),
            };
        }
    }

    pub(super) fn mark(&self) -> OverlayMark {
        OverlayMark(self.changed.len())
    }

    /// Forgets the rows that were first changed after a mark, and the slots beyond so many.
    pub(super) fn roll_back(
        &mut self,
        OverlayMark(changed): OverlayMark,
        (tables, keys): (&[TableSchema], &KeySet),
        slots: usize,
    ) {
        while self.changed.len() > changed {
            let entry = self.changed.pop().expect("it is not empty");
            let key = keys.bytes_at(entry.key);
            if self.changed.len() < self.sorted
                && self.scanned.contains(table_of(key))
                && let Some(siblings) = self.siblings(key, (tables, keys), false)
            {
                siblings.remove(rank(siblings, key, keys));
            }
            if entry.slot.0 as usize >= slots
                && let Ok(own) =
                    self.by_key.find_entry(widen(self.hash(key)), |other| other.slot == entry.slot)
            {
                own.remove();
            }
        }
        self.sorted = self.sorted.min(changed);
        self.parents.retain(|(_, rows)| !rows.is_empty());
    }

    #[inline]
    fn hash(&self, key: &[u8]) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        hasher.finish() as u32
    }
}

/// How many of some sorted rows have lower keys.
fn rank(rows: &[Changed], key: &[u8], keys: &KeySet) -> usize {
    rows.partition_point(|row| keys.bytes_at(row.key) < key)
}
