//! Finding a frame's rows by their keys, so that look-ups see what its events have written.
//!
//! Only tables in which some event has a scope are indexed, so a frame without any pays nothing.

use std::hash::{BuildHasher, Hasher};

use hashbrown::{DefaultHashBuilder, HashTable};

use super::guard::RowsByKey;
use super::{Row, Slot, TableSet};
use crate::erased::stream::Work;
use crate::erased::{Span, TableSchema, table_of};
use crate::key_set::{KeyPlace, KeySet};
use crate::short;
use crate::values::Place;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub key: KeyPlace,
    pub slot: Slot,
    hash: u32,
}

#[derive(Default)]
pub(crate) struct Overlay {
    /// The tables in which some event has a scope.
    pub(super) tables: TableSet,
    /// Whether the keys that events name in those have been added.
    pub(super) is_built: bool,
    by_key: HashTable<Entry>,
    /// The rows of those tables that have changed, in the order of their first writes.
    pub(super) changed: Vec<Entry>,
    /// The first so many of those by parent, with its hash, and by rising key. They are sorted in only
    /// when an event scans, so that appending does not pay for it.
    parents: HashTable<(u32, Vec<Entry>)>,
    sorted: usize,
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
        self.by_key.clear();
        self.changed.clear();
        self.parents.clear();
    }

    /// The entry of a key. If it is new, it gets the slot that `slot` gives.
    #[inline]
    pub(super) fn entry(
        &mut self,
        keys: &KeySet,
        key: KeyPlace,
        slot: impl FnOnce() -> Slot,
    ) -> Entry {
        let bytes = keys.bytes_at(key);
        let hash = self.hash(bytes);
        let is_same =
            |entry: &Entry| entry.hash == hash && short::are_equal(keys.bytes_at(entry.key), bytes);
        let found = self.by_key.entry(widen(hash), is_same, |entry| widen(entry.hash));
        *found.or_insert_with(|| Entry { key, slot: slot(), hash }).get()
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
        while let Some(&entry) = self.changed.get(self.sorted)
            && !(planted!("a-scan-misses-the-last-insert") && self.sorted + 1 == self.changed.len())
        {
            self.sorted += 1;
            if let Some(siblings) = self.siblings(keys.bytes_at(entry.key), (tables, keys), true) {
                siblings.insert(rank(siblings, keys.bytes_at(entry.key), keys), entry);
            }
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

    /// The sorted rows under a key's parent. If there are none and it `adds`, the caller must add one.
    fn siblings(
        &mut self,
        key: &[u8],
        (tables, keys): (&[TableSchema], &KeySet),
        adds: bool,
    ) -> Option<&mut Vec<Entry>> {
        let parent = tables[usize::from(table_of(key).0)].parent_of(key)?;
        let hash = self.hash(parent);
        let is_same = |(own, rows): &(u32, Vec<Entry>)| {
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
        for Entry { key, slot, .. } in &self.changed {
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
                && let Some(siblings) = self.siblings(key, (tables, keys), false)
            {
                siblings.remove(rank(siblings, key, keys));
            }
            let own = self.by_key.find_entry(widen(entry.hash), |other| other.slot == entry.slot);
            if let Some(own) = own.ok().filter(|_| entry.slot.0 as usize >= slots) {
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
fn rank(rows: &[Entry], key: &[u8], keys: &KeySet) -> usize {
    rows.partition_point(|row| keys.bytes_at(row.key) < key)
}
