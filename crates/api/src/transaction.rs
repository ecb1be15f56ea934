//! One event's view of the tables.
//!
//! The declared rows are already in memory, and writes are buffered until the event has its result.
//! So no method does I/O, and an abort has nothing to undo.

use std::fmt::Display;

use crate::erased::{CalendarTime, MAX_ROW_BYTES, TableSchema};
use crate::key_set::{Access, KeySet};
use crate::reach::Reach;
use crate::values::Place;
use crate::writes::Writes;
use crate::{Output, Record, Rejection, Table, columns, stored};

/// Reads and writes the rows that an event declared, by key or by scope. Reads see the transaction's own writes.
///
/// Touching an undeclared key, or writing too many bytes, dooms the transaction: it is rejected
/// for that reason and leaves nothing behind, whatever the application goes on to do or return.
pub struct Transaction<'a> {
    pub(crate) tables: &'a [TableSchema],
    pub(crate) declared: &'a mut KeySet,
    pub(crate) reach: Reach<'a>,
    pub(crate) writes: &'a mut Writes,
    /// It outlives the transaction, so that it survives a panic that it caused.
    pub(crate) fault: &'a mut Option<Rejection>,
    pub(crate) now: CalendarTime,
    pub(crate) is_scheduled: bool,
}

impl<'a> Transaction<'a> {
    /// A copy of the row, if there is one. Changing the copy changes nothing until it is put.
    #[inline]
    pub fn get<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> Option<R> {
        let (_, index) = self.find(table, key, Use::Read)?;
        let bytes = self.writes.values.with_trailer(self.writes.change(index).current())?;
        // A row is built field by field, and each move of it soon after stalls the processor. So it
        // passes through no helper on its way out, which is worth a tenth of an event's time.
        let mut unread = bytes;
        match R::deserialize(&mut unread) {
            Ok(row) if unread.is_used_up() => Some(row),
            _ => read_other_columns(self.tables, table, bytes.value(), self.fault),
        }
    }

    /// A copy of the row, or its type's default if there is none.
    pub fn get_or_default<K, R>(&mut self, table: Table<K, R>, key: &K) -> R
    where
        K: Record,
        R: Record + Default,
    {
        self.get(table, key).unwrap_or_default()
    }

    /// Inserts or replaces the row.
    #[inline]
    pub fn put<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K, row: &R) {
        let Some((schema, index)) = self.find(table, key, Use::Write) else { return };
        if let Err(error) = columns::check_fields(row) {
            return self.refuse_row(table.name, &error);
        }
        let (place, appended) = self.writes.values.add_by(|out| stored::append(row, out));
        if let Err(error) = appended {
            self.writes.values.take_back(place);
            return self.refuse_row(table.name, &error);
        }
        if schema.reads_back
            && let Err(error) = self.writes.values.check_readable::<R>(place)
        {
            self.writes.values.take_back(place);
            return self.refuse_row(table.name, &error);
        }
        let bytes = place.bytes();
        if schema.has_types::<K, R>() && bytes <= MAX_ROW_BYTES && self.writes.has_room(bytes) {
            self.writes.set(index, place);
        } else {
            self.put_unusual::<K, R>(schema, index, place);
        }
    }

    /// Removes the row, if there is one.
    pub fn delete<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) {
        if let Some((_, index)) = self.find(table, key, Use::Write) {
            self.writes.delete(index);
        }
    }

    /// Publishes a record if the transaction's writes take effect, and then exactly once. Records
    /// with the same key keep the order of their transactions.
    pub fn emit<V>(&mut self, output: Output<V>, key: impl Display, value: &V) {
        self.emit_with_headers(output, key, value, &[]);
    }

    /// As [`emit`](Self::emit), with each header's name and value.
    pub fn emit_with_headers<V>(
        &mut self,
        output: Output<V>,
        key: impl Display,
        value: &V,
        headers: &[(&str, &[u8])],
    ) {
        if let Err(fault) = self.writes.emits.push(output, (key, value), headers) {
            fault.note_in(self.fault);
        }
    }

    #[cold]
    fn refuse_row(&mut self, table: &str, error: &dyn Display) {
        let detail = format!("a row of {table} can't be stored: {error}");
        Rejection::encoding_failed(detail).note_in(self.fault);
    }

    /// Puts the value that was added last, which is too large or of an older type of row.
    #[inline(never)]
    fn put_unusual<K: Record, R: Record>(
        &mut self,
        schema: &TableSchema,
        index: usize,
        place: Place,
    ) {
        let place = match schema.has_types::<K, R>() {
            true => Ok(place),
            false => self.widen(
                schema,
                schema.columns_known_to::<K, R>().unwrap_or_default(),
                index,
                place,
            ),
        };
        let put = place.and_then(|place| self.put_within_limits(index, schema.name(), place));
        put.unwrap_or_else(|fault| fault.note_in(self.fault));
    }

    /// Puts the value that was added last, or else removes it.
    pub(crate) fn put_within_limits(
        &mut self,
        index: usize,
        table: &str,
        place: Place,
    ) -> Result<(), Rejection> {
        let checked = match place.bytes() {
            bytes @ ..=MAX_ROW_BYTES => self.writes.check_room(bytes),
            bytes => {
                Err(Rejection::too_large(&format!("a row of {table}"), bytes as u64, MAX_ROW_BYTES))
            }
        };
        match checked {
            Ok(()) => self.writes.set(index, place),
            Err(_) => self.writes.values.take_back(place),
        }
        checked
    }

    /// Replaces the value that was added last, which has only `count` columns, with one that keeps the
    /// other columns of the current row.
    fn widen(
        &mut self,
        schema: &TableSchema,
        count: usize,
        index: usize,
        place: Place,
    ) -> Result<Place, Rejection> {
        let first = self.writes.values.get(place).unwrap_or_default().to_vec();
        self.writes.values.take_back(place);
        if !self.writes.has_changed(index) {
            self.look_up(index);
        }
        let current = self.writes.current(index);
        let current = current.filter(|_| !planted!("an-old-handler-resets-a-column"));
        let whole = schema.widen((&first, count), current).ok_or_else(|| {
            let name = schema.name();
            Rejection::encoding_failed(format!(
                "a row of {name} can't be stored: the table's own type refuses it, or has no \
                 default for a column that it lacks"
            ))
        })?;
        Ok(self.writes.values.add(Some(&whole)))
    }

    /// A key's table and its position, or else notes a fault. A transaction may also read back what
    /// it has written.
    #[inline(always)]
    fn find<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        wanted: Use,
    ) -> Option<(&'a TableSchema, usize)> {
        if let Some(schema) = TableSchema::unordered::<K, R>(self.tables, table.name_hash)
            && let Some((index, access)) = self.declared.find_among_few(schema.id(), key)
            && wanted.is_allowed_by(access)
        {
            return Some((schema, index));
        }
        self.find_any(table, key, wanted)
    }

    #[inline(never)]
    fn find_any<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        wanted: Use,
    ) -> Option<(&'a TableSchema, usize)> {
        let schema =
            TableSchema::of(self.tables, table).map_err(|it| it.note_in(self.fault)).ok()?;
        // The key of an ordered table is encoded to be found, which need not be done twice.
        if !(schema.is_ordered() && self.declared.has_scope_in(schema)) {
            if let Some(index) = self.declared.find(schema, key)
                && wanted.is_allowed_on(index, self.declared, self.writes)
            {
                return Some((schema, index));
            }
            if !self.declared.has_scope_in(schema) {
                undeclared(wanted, table.name, key).note_in(self.fault);
                return None;
            }
        }
        Some((schema, self.find_in_scopes::<K, R>(schema, key, wanted)?))
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Use {
    Read,
    Write,
}

impl Use {
    #[inline(always)]
    pub fn is_allowed_by(self, access: Access) -> bool {
        match self {
            Use::Read => access.reads,
            Use::Write => access.writes,
        }
    }

    /// Whether one of a transaction's keys allows it by itself.
    #[inline(always)]
    pub fn is_allowed_on(self, index: usize, keys: &KeySet, writes: &Writes) -> bool {
        self.is_allowed_by(keys.access(index))
            || matches!(self, Use::Read) && writes.has_changed(index)
    }
}

/// Reads a row with fewer or more columns than `R` has, or else notes a fault.
#[inline(never)]
pub(crate) fn read_other_columns<K: Record, R: Record>(
    tables: &[TableSchema],
    table: Table<K, R>,
    bytes: &[u8],
    fault: &mut Option<Rejection>,
) -> Option<R> {
    let row = TableSchema::of(tables, table).ok()?.read_as::<K, R>(bytes);
    if row.is_none() {
        let detail = format!("a stored row of {} does not fit the row's type", table.name);
        Rejection::encoding_failed(detail).note_in(fault);
    }
    row
}

#[cold]
pub(crate) fn undeclared(wanted: Use, table: &str, key: &impl Record) -> Rejection {
    let verb = if matches!(wanted, Use::Read) { "read" } else { "write" };
    let key = serde_json::to_string(key).unwrap_or_default();
    Rejection::new(Rejection::UNDECLARED_ACCESS)
        .with_detail(format!("the event did not declare that it would {verb} key {key} of {table}"))
}
