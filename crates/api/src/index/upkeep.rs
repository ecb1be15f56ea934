//! Keeping indexes, and finding rows by them, inside a transaction.
//!
//! Entries are written once the event has ended, from each changed row as it was and as it is. So two
//! rows may swap their unique values. Until then a look-up lays the same moves over the stored entries.

use super::Index;
use crate::erased::{IndexSchema, MAX_SCANNED_ROWS, Span, TableSchema, end_of, table_of};
use crate::key_set::Access;
use crate::{Record, Rejection, Transaction};

/// What a write does to its row's entry in one index.
struct Move<'a> {
    entries: &'a TableSchema,
    /// The row's place among the transaction's keys.
    place: usize,
    /// The entry's stored key, before and after.
    old: Option<Vec<u8>>,
    new: Option<Vec<u8>>,
}

impl<'a> Transaction<'a> {
    /// The key and a copy of the row that has this value, or of the first such row. The event must
    /// have declared the value with [`read_by`](crate::Keys::read_by). It is up to two look-ups.
    pub fn get_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
    ) -> Option<(K, R)> {
        self.first_by(index, value, 1).pop()
    }

    /// As [`get_by`](Self::get_by), for the first `count` rows in the index's
    /// [order](Index::sorted_by), or all if there are fewer. `count` is at most 1,000.
    pub fn first_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
        count: usize,
    ) -> Vec<(K, R)> {
        self.rows_by((index, value), (false, count))
    }

    /// As [`first_by`](Self::first_by), from the other end and in the opposite order.
    pub fn last_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
        count: usize,
    ) -> Vec<(K, R)> {
        self.rows_by((index, value), (true, count))
    }

    /// As [`first_by`](Self::first_by), but it reads only the keys, in one look-up.
    pub fn keys_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
        count: usize,
    ) -> Vec<K> {
        let keys = self.search((index, value), (false, count));
        keys.map_err(|fault| fault.note_in(self.fault)).unwrap_or_default()
    }

    fn rows_by<K: Record, R: Record, V: Record>(
        &mut self,
        (index, value): (Index<K, R, V>, &V),
        order: (bool, usize),
    ) -> Vec<(K, R)> {
        let keys = self.search((index, value), order).map_err(|fault| fault.note_in(self.fault));
        let keys = keys.unwrap_or_default();
        let rows = self.get_many(index.table, &keys);
        keys.into_iter().zip(rows).filter_map(|(key, row)| Some((key, row?))).collect()
    }

    fn search<K: Record, R: Record, V: Record>(
        &mut self,
        (index, value): (Index<K, R, V>, &V),
        (is_descending, count): (bool, usize),
    ) -> Result<Vec<K>, Rejection> {
        let (name, (entries, table)) = (index.name, index.schemas(self.tables)?);
        if count > MAX_SCANNED_ROWS {
            return Err(Rejection::new(Rejection::TOO_LARGE).with_detail(format!(
                "a look-up by {name} asks for {count} rows, and the limit is {MAX_SCANNED_ROWS}"
            )));
        }
        let Some(prefix) = index.prefix_of((entries, table), value)?.filter(|_| count > 0) else {
            return Ok(Vec::new());
        };
        if !self.declared.access_in_scopes(entries, &prefix).reads {
            let value = serde_json::to_string(value).unwrap_or_default();
            return Err(Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(format!(
                "the event did not declare that it would read by {value} of {name}"
            )));
        }
        let keys = self.search_stored((entries, table), &prefix, (is_descending, count));
        let keys = keys.iter().map(|key| table.read_key(key)).collect::<Result<_, _>>();
        keys.map_err(|error| Rejection::encoding_failed(error.to_string()))
    }

    /// The stored keys of the first rows whose entries have this prefix. It is one look-up.
    pub(crate) fn search_stored(
        &mut self,
        (entries, table): (&TableSchema, &TableSchema),
        prefix: &[u8],
        (is_descending, count): (bool, usize),
    ) -> Vec<Vec<u8>> {
        let mut moves = self.moves(|it| it.id() == entries.id());
        moves.retain(|it| it.old != it.new && !planted!("a-look-up-misses-its-own-entry"));
        let has_value = |entry: &&Vec<u8>| entry.starts_with(prefix);
        let gone = Vec::from_iter(moves.iter().filter_map(|it| it.old.as_ref()).filter(has_value));
        let (start, end, most_rows) = (prefix.to_vec(), end_of(prefix), count + gone.len());
        // Each entry's key, and that of its row.
        let mut found = Vec::new();
        self.scan_stored(&Span { start, end, is_descending, most_rows }, |entry, row| {
            let key = IndexSchema::key_in(row).unwrap_or_default();
            found.extend(
                (!gone.iter().any(|it| *it == entry)).then(|| (entry.to_vec(), key.to_vec())),
            );
        });
        for Move { place, new, .. } in &moves {
            let key = self.declared.stored(*place);
            found.extend(new.as_ref().filter(has_value).map(|entry| (entry.clone(), key.to_vec())));
        }
        let rank = |key: &[u8]| entries.index()?.rank(table, key);
        found.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| rank(&a.1).cmp(&rank(&b.1))));
        if is_descending {
            found.reverse();
        }
        found.into_iter().take(count).map(|(_, key)| key).collect()
    }

    /// The moves of the rows that have been written, in some indexes. They are in the order of those
    /// rows' keys, since a result must not depend on the order of the writes.
    fn moves(&mut self, is_wanted: impl Fn(&TableSchema) -> bool) -> Vec<Move<'a>> {
        let (tables, mut moves, mut looked_up) = (self.tables, Vec::new(), 0);
        for place in 0..self.declared.len() {
            let table = &tables[usize::from(table_of(self.declared.stored(place)).0)];
            let indexes = table.indexes.iter().map(|id| &tables[usize::from(id.0)]);
            let mut indexes = indexes.filter(|it| is_wanted(it)).peekable();
            if indexes.peek().is_none() || !self.writes.has_changed(place) {
                continue;
            }
            if place >= self.writes.named() {
                looked_up += self.look_up(place);
                self.reach.check_looked_up(looked_up, self.fault);
            }
            let (before, after) = (self.writes.before(place), self.writes.current(place));
            let key = self.declared.stored(place);
            for entries in indexes {
                let [old, new] = [before, after].map(|row| {
                    entries.entry(table, (key, row?)).map_err(|it| it.note_in(self.fault)).ok()?
                });
                moves.push(Move { entries, place, old, new });
            }
        }
        moves.sort_by_key(|it| self.declared.stored(it.place));
        moves
    }

    /// Writes the entries for what the event has written, or else notes a fault.
    #[inline(never)]
    pub(crate) fn keep_indexes(&mut self) {
        // What it wrote after a refused step could break an index, and that would hide the cause.
        if self.fault.is_some() {
            return;
        }
        let mut moves = self.moves(|_| true);
        // Putting a row renews it, and its entry must live as long.
        let renews =
            |it: &Move| it.entries.lifetime().is_some() && !planted!("an-entry-expires-early");
        moves.retain(|it| it.old != it.new || renews(it));
        self.check_promised_values(&moves);
        for Move { entries, old, new, .. } in &moves {
            let is_kept = old == new || new.is_some() && planted!("an-old-entry-stays");
            if let Some(at) =
                old.as_ref().filter(|_| !is_kept).and_then(|it| self.entry_at(entries, it))
            {
                self.writes.delete(at);
            }
        }
        for moved @ Move { entries, place, old, new } in &moves {
            let Some(at) = new.as_ref().and_then(|it| self.entry_at(entries, it)) else { continue };
            if old != new && entries.index().is_some_and(IndexSchema::is_unique) {
                self.check_free(at, moved).unwrap_or_else(|fault| fault.note_in(self.fault));
            }
            let key = self.declared.stored(*place);
            self.writes.put(at, |row| IndexSchema::append_entry(key, row));
        }
        self.writes.check_room(0).unwrap_or_else(|fault| fault.note_in(self.fault));
    }

    /// Notes a fault if the event has named some values of a local index, and changes another.
    fn check_promised_values(&mut self, moves: &[Move]) {
        let named = self.writes.named();
        for entries in self.tables.iter().filter(|table| table.has_values_within_homes()) {
            let mut keys = self.declared.iter().take(named).map(|(key, _)| key);
            if !keys.any(|key| table_of(key) == entries.id() && !entries.is_scope(key)) {
                continue;
            }
            let is_promised = |entry: &Vec<u8>| {
                let place = self.declared.position(&IndexSchema::key_of_value(entry));
                place.is_some_and(|place| place < named)
            };
            let own = moves.iter().filter(|moved| moved.entries.id() == entries.id());
            if !own.flat_map(|moved| moved.old.iter().chain(&moved.new)).all(is_promised) {
                broken_promise(entries).note_in(self.fault);
            }
        }
    }

    /// The place of an entry that the event may write, or else notes a fault.
    fn entry_at(&mut self, entries: &TableSchema, entry: &[u8]) -> Option<usize> {
        if !self.declared.access_in_scopes(entries, entry).writes {
            broken_promise(entries).note_in(self.fault);
            return None;
        }
        let place = self.declared.add_stored(entry, Access::NONE);
        self.take_in_new_keys();
        Some(place)
    }

    /// Fails if another row has the unique entry at this place.
    fn check_free(
        &mut self,
        at: usize,
        Move { entries, place, .. }: &Move,
    ) -> Result<(), Rejection> {
        if !self.writes.has_changed(at) {
            self.look_up(at);
        }
        let holder = self.writes.current(at).and_then(IndexSchema::key_in);
        let Some(holder) = holder.filter(|_| !planted!("a-unique-value-is-taken-over")) else {
            return Ok(());
        };
        let (index, key) = (entries.index().expect("it is an index"), self.declared.stored(*place));
        let table = &self.tables[usize::from(index.table().0)];
        let row = self.writes.current(*place).unwrap_or_default();
        let [holder, own] = [holder, key].map(|it| table.key_to_text(it).unwrap_or_default());
        Err(Rejection::new(Rejection::NOT_UNIQUE).with_detail(format!(
            "index {} is unique, and the rows `{holder:.200}` and `{own:.200}` of {} would both have {}",
            entries.name(),
            table.name(),
            index.describe_value(table, (key, row)),
        )))
    }
}

#[cold]
fn broken_promise(entries: &TableSchema) -> Rejection {
    let verb = if entries.lifetime().is_some() { "change or renew" } else { "change" };
    let detail =
        format!("the event promised that it would not {verb} this value of {}", entries.name());
    Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(detail)
}
