//! One event's view of the tables.
//!
//! The declared rows are already in memory, and writes are buffered until the event has its result.
//! So no method does I/O, and an abort has nothing to undo.

use std::fmt::Display;
use std::ops::Range;

use crate::erased::{
    CalendarTime, DecodedRows, Emits, MAX_ROW_BYTES, MAX_TRANSACTION_BYTES, Rows, TableSchema,
    Written,
};
use crate::key_set::{Access, KeySet};
use crate::scopes::Reach;
use crate::{Output, Record, Rejection, Table, columns, decoded};

/// What one transaction's decoded rows may take. Any further ones are encoded at once. No row that
/// fits is over [`MAX_ROW_BYTES`].
const DECODED_BYTES: usize = MAX_ROW_BYTES / 2;

/// Reads and writes the rows that an event declared, by key or by scope. Reads see the transaction's own writes.
///
/// Touching an undeclared key, or writing too many bytes, dooms the transaction: it is rejected
/// for that reason and leaves nothing behind, whatever the application goes on to do or return.
pub struct Transaction<'a> {
    pub(crate) tables: &'a [TableSchema],
    pub(crate) declared: &'a mut KeySet,
    row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    /// `None` if rows are to be encoded as they are put.
    decoded: Option<DecodedRows<'a>>,
    pub(crate) reach: Reach<'a>,
    pub(crate) writes: &'a mut Writes,
    pub(crate) fault: &'a mut Option<Rejection>,
    pub(crate) now: CalendarTime,
}

impl<'a> Transaction<'a> {
    /// `fault` outlives the transaction, so that it survives a panic that it caused.
    #[inline]
    pub(crate) fn new(
        tables: &'a [TableSchema],
        declared: &'a mut KeySet,
        (row, decoded, look_ups): Rows<'a>,
        writes: &'a mut Writes,
        fault: &'a mut Option<Rejection>,
    ) -> Self {
        writes.changes.resize(declared.len(), Change::Untouched);
        if decoded.is_some() && writes.decoded.is_empty() {
            writes.decoded = vec![0; DECODED_BYTES];
        }
        let reach = Reach::new(look_ups, declared.len());
        Self { tables, declared, row, decoded, reach, writes, fault, now: CalendarTime::UNKNOWN }
    }

    /// A copy of the row, if there is one. Changing the copy changes nothing until it is put.
    pub fn get<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> Option<R> {
        let (schema, index) = self.find(table, key, Use::Read)?;
        if let Some(row) = self.decoded_row(index) {
            if schema.has_types::<K, R>()
                && let Ok(row) = decoded::read(row)
            {
                return Some(row);
            }
            self.writes.encode(index);
        }
        let bytes = self.writes.current(index, || self.stored_row(index))?;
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
        let Some((schema, index)) = self.find(table, key, Use::Write) else { return };
        let stays_decoded = self.decoded.is_some() && schema.has_types::<K, R>();
        if stays_decoded && self.writes.put_decoded(index, row) {
            return;
        }
        if let Err(fault) = self.put_encoded((schema, index), table, row) {
            fault.note_in(self.fault);
        }
    }

    /// Removes the row, if there is one.
    pub fn delete<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) {
        if let Some((_, index)) = self.find(table, key, Use::Write) {
            self.writes.changes[index] = Change::Deleted;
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

    /// The row that one of its keys had before the transaction.
    #[inline]
    pub(crate) fn stored_row(&self, index: usize) -> Option<&'a [u8]> {
        match index < self.reach.declared {
            true => (self.row)(index),
            false => self.reach.get(self.declared.stored(index)),
        }
    }

    /// A declared key's row as the transaction sees it, if that is decoded.
    #[inline]
    fn decoded_row(&self, index: usize) -> Option<&[u8]> {
        match &self.writes.changes[index] {
            Change::Untouched => match self.decoded?.get(index)? {
                Written::Decoded(row) => Some(row),
                Written::Absent | Written::Stored(_) => None,
            },
            Change::Decoded { place, .. } => {
                Some(&self.writes.decoded[place.start as usize..place.end as usize])
            }
            Change::Deleted | Change::Put(_) => None,
        }
    }

    #[inline(never)]
    fn put_encoded<K: Record, R: Record>(
        &mut self,
        (schema, index): (&TableSchema, usize),
        table: Table<K, R>,
        row: &R,
    ) -> Result<(), Rejection> {
        // An older type of row keeps the other columns of the current one.
        self.writes.encode(index);
        let start = self.writes.bytes.len();
        let name = table.name;
        columns::append_row(row, &mut self.writes.bytes).map_err(|error| {
            self.writes.bytes.truncate(start);
            Rejection::encoding_failed(format!("a row of {name} can't be stored: {error}"))
        })?;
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
        if self.writes.stored_bytes() > MAX_TRANSACTION_BYTES {
            self.writes.bytes.truncate(start);
            return Err(puts_too_much());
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
        let current = self.writes.current(index, || self.stored_row(index));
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

    /// A key's table and its position, or else notes a fault. A transaction may also read back what
    /// it has written.
    #[inline(always)]
    fn find<K: Record, R: Record>(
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
fn puts_too_much() -> Rejection {
    // How much it has put so far depends on the order of its puts.
    let detail = format!("all that the event has put is over {MAX_TRANSACTION_BYTES} bytes");
    Rejection::new(Rejection::TOO_LARGE).with_detail(detail)
}

#[cold]
pub(crate) fn undeclared(wanted: Use, table: &str, key: &impl Record) -> Rejection {
    let verb = if matches!(wanted, Use::Read) { "read" } else { "write" };
    let key = serde_json::to_string(key).unwrap_or_default();
    Rejection::new(Rejection::UNDECLARED_ACCESS)
        .with_detail(format!("the event did not declare that it would {verb} key {key} of {table}"))
}

/// A transaction's buffered writes, by declared key.
#[derive(Default)]
pub(crate) struct Writes {
    pub changes: Vec<Change>,
    pub bytes: Vec<u8>,
    /// Room for decoded rows, and how much of it they take.
    pub decoded: Vec<u8>,
    pub decoded_bytes: usize,
    /// What they would add to `bytes`.
    unencoded_bytes: usize,
    pub emits: Emits,
}

#[derive(Clone)]
pub(crate) enum Change {
    Untouched,
    Deleted,
    Put(Range<usize>),
    Decoded { place: Range<u32>, stored_bytes: u32 },
}

impl Writes {
    #[inline]
    pub fn clear(&mut self) {
        self.changes.clear();
        self.bytes.clear();
        self.emits.clear();
        (self.decoded_bytes, self.unencoded_bytes) = (0, 0);
    }

    /// The size of the stored form of all that was put, with what was replaced since.
    #[inline]
    pub fn stored_bytes(&self) -> usize {
        self.bytes.len() + self.unencoded_bytes
    }

    /// Puts a row without encoding it, and says whether it could. It can't if encoding might fail.
    #[inline]
    fn put_decoded(&mut self, index: usize, row: &impl Record) -> bool {
        let start = self.decoded_bytes;
        let Some(size) = decoded::write(row, &mut self.decoded[start..]) else { return false };
        if self.stored_bytes() + size.stored_bytes > MAX_TRANSACTION_BYTES {
            return false;
        }
        self.decoded_bytes += size.decoded_bytes;
        self.unencoded_bytes += size.stored_bytes;
        let place = start as u32..self.decoded_bytes as u32;
        self.changes[index] = Change::Decoded { place, stored_bytes: size.stored_bytes as u32 };
        true
    }

    /// Gives a declared key's row its stored form, if it was put decoded.
    pub fn encode(&mut self, index: usize) {
        let Change::Decoded { place, stored_bytes } = self.changes[index].clone() else { return };
        let start = self.bytes.len();
        decoded::encode(&self.decoded[place.start as usize..place.end as usize], &mut self.bytes);
        self.unencoded_bytes -= stored_bytes as usize;
        self.changes[index] = Change::Put(start..self.bytes.len());
    }

    /// A key's row as the transaction sees it, given the row that it began with.
    #[inline]
    pub fn current<'a, 'r: 'a>(
        &'a self,
        index: usize,
        before: impl FnOnce() -> Option<&'r [u8]>,
    ) -> Option<&'a [u8]> {
        match &self.changes[index] {
            Change::Put(range) => Some(&self.bytes[range.clone()]),
            Change::Deleted => None,
            Change::Untouched => before(),
            Change::Decoded { .. } => unreachable!("it has been encoded"),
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

    /// Likewise deletes a row.
    pub fn delete(&mut self, (index, keys): (usize, usize)) {
        self.changes.resize(keys, Change::Untouched);
        self.changes[index] = Change::Deleted;
    }

    pub fn has_changed(&self, index: usize) -> bool {
        !matches!(self.changes.get(index), None | Some(Change::Untouched))
    }

    /// Fails if so many more bytes would be over the limit on all that an event puts.
    pub fn check_room(&self, bytes: usize) -> Result<(), Rejection> {
        (self.stored_bytes() + bytes <= MAX_TRANSACTION_BYTES)
            .then_some(())
            .ok_or_else(puts_too_much)
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.changes.iter().enumerate().filter_map(|(index, change)| match change {
            Change::Untouched => None,
            Change::Decoded { .. } => unreachable!("it has been encoded"),
            Change::Deleted => Some((index, None)),
            Change::Put(range) => Some((index, Some(&self.bytes[range.clone()]))),
        })
    }
}
