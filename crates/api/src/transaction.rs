//! One event's view of the tables.
//!
//! The declared rows are already in memory, and writes are buffered until the event has its result.
//! So no method does I/O, and an abort has nothing to undo.

use std::ops::Range;

use crate::erased::{MAX_ROW_BYTES, MAX_TRANSACTION_BYTES, TableSchema};
use crate::key_set::KeySet;
use crate::{Record, Rejection, Table, columns};

/// Reads and writes the rows that an event declared. Reads see the transaction's own writes.
///
/// Touching an undeclared key, or writing too many bytes, dooms the transaction: it is rejected
/// for that reason and leaves nothing behind, whatever the application goes on to do or return.
pub struct Transaction<'a> {
    tables: &'a [TableSchema],
    declared: &'a mut KeySet,
    row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    writes: &'a mut Writes,
    fault: &'a mut Option<Rejection>,
}

impl<'a> Transaction<'a> {
    /// `fault` outlives the transaction, so that it survives a panic that it caused.
    #[inline]
    pub(crate) fn new(
        tables: &'a [TableSchema],
        declared: &'a mut KeySet,
        row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
        writes: &'a mut Writes,
        fault: &'a mut Option<Rejection>,
    ) -> Self {
        writes.changes.resize(declared.len(), Change::Untouched);
        Self { tables, declared, row, writes, fault }
    }

    /// A copy of the row, if there is one. Changing the copy changes nothing until it is put.
    pub fn get<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> Option<R> {
        let index = self.find_readable(table, key).map_err(|it| it.note_in(self.fault)).ok()?;
        let bytes = self.writes.current(index, self.row)?;
        // A row is built field by field, and each move of it soon after stalls the processor. So it
        // passes through no helper on its way out, which is worth a tenth of an event's time.
        let mut reader = postcard::Deserializer::from_bytes(bytes);
        match R::deserialize(&mut reader) {
            Ok(row) if reader.finalize() == Ok(&[]) => Some(row),
            _ => read_other_columns(self.tables, table, bytes, self.fault),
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
    pub fn put<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K, row: &R) {
        if let Err(fault) = self.try_put(table, key, row) {
            fault.note_in(self.fault);
        }
    }

    /// Removes the row, if there is one.
    pub fn delete<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) {
        match self.find_writable(table, key) {
            Ok(index) => self.writes.changes[index] = Change::Deleted,
            Err(fault) => fault.note_in(self.fault),
        }
    }

    #[inline]
    fn try_put<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        row: &R,
    ) -> Result<(), Rejection> {
        let index = self.find_writable(table, key)?;
        let start = self.writes.bytes.len();
        let name = table.name;
        columns::append_row(row, &mut self.writes.bytes).map_err(|error| {
            self.writes.bytes.truncate(start);
            Rejection::encoding_failed(format!("a row of {name} can't be stored: {error}"))
        })?;
        let schema = TableSchema::of(self.tables, table)?;
        if !schema.has_types::<K, R>() {
            self.widen(
                schema,
                schema.columns_known_to::<K, R>().unwrap_or_default(),
                index,
                start,
            )?;
        }
        let range = start..self.writes.bytes.len();
        if range.len() > MAX_ROW_BYTES {
            self.writes.bytes.truncate(start);
            let what = format!("a row of {name}");
            return Err(Rejection::too_large(&what, range.len() as u64, MAX_ROW_BYTES));
        }
        if range.end > MAX_TRANSACTION_BYTES {
            self.writes.bytes.truncate(start);
            // How much it has put so far depends on the order of its puts.
            let detail =
                format!("all that the event has put is over {MAX_TRANSACTION_BYTES} bytes");
            return Err(Rejection::new(Rejection::TOO_LARGE).with_detail(detail));
        }
        self.writes.changes[index] = Change::Put(range);
        Ok(())
    }

    /// Completes the row that has just been written at `start` with only `count` columns.
    #[inline(never)]
    fn widen(
        &mut self,
        schema: &TableSchema,
        count: usize,
        index: usize,
        start: usize,
    ) -> Result<(), Rejection> {
        let current = self.writes.current(index, self.row);
        let current = current.filter(|_| !planted!("an-old-handler-resets-a-column"));
        let whole = schema.widen((&self.writes.bytes[start..], count), current);
        self.writes.bytes.truncate(start);
        self.writes.bytes.extend(whole.ok_or_else(|| {
            let name = schema.name();
            Rejection::encoding_failed(format!(
                "a row of {name} can't be stored: the table's own type refuses it, or has no \
                 default for a column that it lacks"
            ))
        })?);
        Ok(())
    }

    /// A transaction may also read back what it has written.
    #[inline]
    fn find_readable<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Result<usize, Rejection> {
        let index = self.find(table, key)?;
        let is_written = |index: usize| !matches!(self.writes.changes[index], Change::Untouched);
        index
            .filter(|&index| self.declared.access(index).reads || is_written(index))
            .ok_or_else(|| undeclared("read", table.name, key))
    }

    #[inline]
    fn find_writable<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Result<usize, Rejection> {
        self.find(table, key)?
            .filter(|&index| self.declared.access(index).writes)
            .ok_or_else(|| undeclared("write", table.name, key))
    }

    #[inline]
    fn find<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Result<Option<usize>, Rejection> {
        Ok(self.declared.find(TableSchema::of(self.tables, table)?, key))
    }
}

/// Reads a row with fewer or more columns than `R` has, or else notes a fault.
#[inline(never)]
fn read_other_columns<K: Record, R: Record>(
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
fn undeclared(verb: &str, table: &str, key: &impl Record) -> Rejection {
    let key = serde_json::to_string(key).unwrap_or_default();
    Rejection::new(Rejection::UNDECLARED_ACCESS)
        .with_detail(format!("the event did not declare that it would {verb} key {key} of {table}"))
}

/// A transaction's buffered writes, by declared key.
#[derive(Default)]
pub(crate) struct Writes {
    changes: Vec<Change>,
    bytes: Vec<u8>,
}

#[derive(Clone)]
enum Change {
    Untouched,
    Deleted,
    Put(Range<usize>),
}

impl Writes {
    #[inline]
    pub fn clear(&mut self) {
        self.changes.clear();
        self.bytes.clear();
    }

    /// A declared key's row as the transaction sees it, given the rows that it began with.
    #[inline]
    fn current<'a, 'r: 'a>(
        &'a self,
        index: usize,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
    ) -> Option<&'a [u8]> {
        match &self.changes[index] {
            Change::Put(range) => Some(&self.bytes[range.clone()]),
            Change::Deleted => None,
            Change::Untouched => row(index),
        }
    }

    /// Puts the row that `append` writes, outside a transaction, for one of so many declared keys.
    #[inline]
    pub fn put(&mut self, (index, keys): (usize, usize), append: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        append(&mut self.bytes);
        self.changes.resize(keys, Change::Untouched);
        self.changes[index] = Change::Put(start..self.bytes.len());
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.changes.iter().enumerate().filter_map(|(index, change)| match change {
            Change::Untouched => None,
            Change::Deleted => Some((index, None)),
            Change::Put(range) => Some((index, Some(&self.bytes[range.clone()]))),
        })
    }
}
