//! Keys that an event does not name: declaring their [scope](crate::erased::table_scope), and using them.
//!
//! Such a key joins the transaction's keys when it is first used, after the declared ones. From then
//! on it is read and written as they are.

use std::borrow::Borrow;
use std::ops::Bound;

use crate::erased::{MAX_KEYS, MAX_SCANNED_ROWS, Span, TableSchema, end_of, table_scope};
use crate::key_set::Access;
use crate::reach::end_with;
use crate::transaction::{Use, read_other_columns, undeclared};
use crate::{KeyRange, Keys, Prefix, Record, Rejection, Table, Transaction, stored};

impl Keys<'_> {
    /// The transaction may get and scan the rows under a parent of an
    /// [ordered](Table::ordered_under) table. No row comes or goes there meanwhile.
    pub fn read_under<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        parent: &impl Prefix<K>,
    ) -> &mut Self {
        self.add_parent(table, parent, Access::READ)
    }

    /// The transaction may put and delete rows under that parent, with keys that it computes.
    pub fn write_under<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        parent: &impl Prefix<K>,
    ) -> &mut Self {
        self.add_parent(table, parent, Access::WRITE)
    }

    /// Both [`read_under`](Self::read_under) and [`write_under`](Self::write_under).
    pub fn read_write_under<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        parent: &impl Prefix<K>,
    ) -> &mut Self {
        self.add_parent(table, parent, Access::BOTH)
    }

    /// The transaction may get any row of a table, such as one whose key it finds in another row.
    ///
    /// It runs on one thread with every event of its epoch that writes the table.
    pub fn read_any<K: Record, R: Record>(&mut self, table: Table<K, R>) -> &mut Self {
        self.add_table(table, Access::READ)
    }

    /// The transaction may put and delete any row of a table.
    ///
    /// It runs on one thread with every event of its epoch that uses the table.
    pub fn write_any<K: Record, R: Record>(&mut self, table: Table<K, R>) -> &mut Self {
        self.add_table(table, Access::WRITE)
    }

    /// Both [`read_any`](Self::read_any) and [`write_any`](Self::write_any).
    pub fn read_write_any<K: Record, R: Record>(&mut self, table: Table<K, R>) -> &mut Self {
        self.add_table(table, Access::BOTH)
    }

    fn add_parent<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        parent: &impl Prefix<K>,
        access: Access,
    ) -> &mut Self {
        self.attempt(|tables, declared| {
            let schema = TableSchema::of(tables, table)?;
            declared.with_scratch(|declared, key| {
                schema.append_prefix(parent, key)?;
                if !schema.is_scope(key) {
                    return Err(schema.needs_parent("declares"));
                }
                declared.add_stored(key, access);
                Ok(())
            })
        })
    }

    fn add_table<K: Record, R: Record>(&mut self, table: Table<K, R>, access: Access) -> &mut Self {
        self.attempt(|tables, declared| {
            declared.add_stored(&table_scope(TableSchema::of(tables, table)?.id()), access);
            Ok(())
        })
    }
}

impl Transaction<'_> {
    /// Copies of several rows, in the order of their keys. However many of those the event has not
    /// named, they count as one look-up.
    pub fn get_many<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        keys: impl IntoIterator<Item = impl Borrow<K>>,
    ) -> Vec<Option<R>> {
        let (before, mut after) = (self.reach.look_ups, self.reach.look_ups);
        let rows = Vec::from_iter(keys.into_iter().map(|key| {
            let row = self.get(table, key.borrow());
            after = after.max(std::mem::replace(&mut self.reach.look_ups, before));
            row
        }));
        self.reach.look_ups = after;
        rows
    }

    /// The `count` rows with the lowest keys of a range, by rising key, or all if it has fewer.
    /// `count` is at most 1,000. The event must have declared the range's parent, or its table.
    pub fn first<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        range: impl KeyRange<K>,
        count: usize,
    ) -> Vec<(K, R)> {
        self.scan(table, range, (false, count))
    }

    /// As [`first`](Self::first), for the highest keys, and by falling key.
    pub fn last<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        range: impl KeyRange<K>,
        count: usize,
    ) -> Vec<(K, R)> {
        self.scan(table, range, (true, count))
    }

    fn scan<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        range: impl KeyRange<K>,
        order: (bool, usize),
    ) -> Vec<(K, R)> {
        let (tables, mut rows, mut fault) = (self.tables, Vec::new(), None);
        let scanned = TableSchema::of(tables, table).and_then(|schema| {
            let Some(span) = self.span(schema, range, order)? else { return Ok(()) };
            self.scan_stored(&span, |key, row| {
                let key = schema.read_key(key).map_err(|error| {
                    Rejection::encoding_failed(error.to_string()).note_in(&mut fault);
                });
                let row = stored::read(row)
                    .or_else(|| read_other_columns(tables, table, row, &mut fault));
                rows.extend(key.ok().zip(row));
            });
            Ok(())
        });
        fault.or(scanned.err()).into_iter().for_each(|fault| fault.note_in(self.fault));
        rows
    }

    /// A range as stored keys, if the event may read it. `None` if it is empty.
    fn span<K>(
        &self,
        schema: &TableSchema,
        range: impl KeyRange<K>,
        (is_descending, most_rows): (bool, usize),
    ) -> Result<Option<Span>, Rejection> {
        let (name, (lower, upper)) = (schema.name(), range.ends());
        if most_rows > MAX_SCANNED_ROWS {
            return Err(Rejection::new(Rejection::TOO_LARGE).with_detail(format!(
                "a scan of {name} asks for {most_rows} rows, and the limit is {MAX_SCANNED_ROWS}"
            )));
        }
        let (mut low, mut high, mut named) = (Vec::new(), Vec::new(), None);
        for (end, bytes) in [(upper, &mut high), (lower, &mut low)] {
            if let Bound::Included(prefix) | Bound::Excluded(prefix) = end {
                schema.append_prefix(*named.insert(prefix), bytes)?;
            }
        }
        let parent = match [&low, &high].map(|end| schema.parent_of(end)) {
            [Some(one), Some(other)] if one == other => one,
            [Some(parent), None] | [None, Some(parent)] => parent,
            _ => return Err(schema.needs_parent("scans")),
        };
        if !self.declared.access_in_scopes(schema, parent).reads {
            let named = serde_json::to_string(&named).unwrap_or_default();
            return Err(Rejection::new(Rejection::UNDECLARED_ACCESS).with_detail(format!(
                "the event did not declare that it would read under {named} of {name}"
            )));
        }
        let start = match lower {
            Bound::Included(_) => low.clone(),
            Bound::Excluded(_) => end_of(&low),
            Bound::Unbounded => parent.to_vec(),
        };
        let end = match upper {
            Bound::Included(_) => end_of(&high),
            Bound::Excluded(_) => high.clone(),
            Bound::Unbounded => end_of(parent),
        };
        Ok((start < end && most_rows > 0).then_some(Span { start, end, is_descending, most_rows }))
    }

    /// Gives `each` a span's keys and rows, with the transaction's own writes. It is one look-up.
    pub(crate) fn scan_stored(&mut self, span: &Span, mut each: impl FnMut(&[u8], &[u8])) {
        let is_own = |&index: &usize| {
            self.writes.has_changed(index) && span.contains(self.declared.stored(index))
        };
        let own = Vec::from_iter((0..self.declared.len()).filter(is_own));
        let deletes = own.iter().filter(|&&index| self.writes.current(index).is_none());
        let deletes = deletes.count() * usize::from(!planted!("own-deletes-shorten-a-scan"));
        let wider = Span { most_rows: span.most_rows + deletes, ..span.clone() };
        let mut rows =
            self.reach.rows.scan(&wider, (self.tables, self.declared), &self.writes.values);
        let bytes = rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        self.reach.count_look_up(bytes, self.fault);
        if !own.is_empty() {
            let is_written =
                |key| self.declared.position(key).map(|it| self.writes.has_changed(it));
            rows.retain(|(key, _)| is_written(key) != Some(true));
            let put = |&it: &_| Some((self.declared.stored(it), self.writes.current(it)?));
            rows.extend(own.iter().filter_map(put));
            rows.sort_by(|a, b| if span.is_descending { b.0.cmp(a.0) } else { a.0.cmp(b.0) });
        }
        rows.into_iter().take(span.most_rows).for_each(|(key, row)| each(key, row));
    }

    /// The position of a key in a table where the event has a scope, or else notes a fault.
    #[inline(never)]
    pub(crate) fn find_in_scopes<K: Record, R: Record>(
        &mut self,
        schema: &TableSchema,
        key: &K,
        wanted: Use,
    ) -> Option<usize> {
        let found = self.declared.with_scratch(|declared, stored| {
            schema.append_key::<K, R>(key, stored)?;
            let admitted = declared.admit(schema, stored, wanted, self.writes);
            admitted.ok_or_else(|| undeclared(wanted, schema.name(), key))
        });
        let index = found.map_err(|fault| fault.note_in(self.fault)).ok()?;
        self.take_in(index, wanted);
        Some(index)
    }

    /// Makes a key ready that has just been [admitted](crate::key_set::KeySet::admit).
    #[inline]
    pub(crate) fn take_in(&mut self, index: usize, wanted: Use) {
        if index < self.writes.named() {
            return;
        }
        self.take_in_new_keys();
        if matches!(wanted, Use::Read) && !self.writes.has_changed(index) {
            let bytes = self.look_up(index);
            self.reach.count_look_up(bytes, self.fault);
        }
    }

    /// Makes sure that the row which a key had before the transaction is at hand, and returns its size.
    pub(crate) fn look_up(&mut self, index: usize) -> usize {
        self.reach.rows.load(index, self.declared, self.writes);
        self.writes.change(index).before.bytes()
    }

    /// Makes room for the writes to keys that have been added.
    #[inline]
    pub(crate) fn take_in_new_keys(&mut self) {
        self.writes.extend_to(self.declared.len());
        if self.declared.len() > MAX_KEYS {
            let detail = format!("an event may declare and use at most {MAX_KEYS} keys");
            end_with(Rejection::new(Rejection::TOO_MANY_KEYS).with_detail(detail), self.fault);
        }
    }
}
