//! One event's view of the tables.
//!
//! The declared rows are already in memory, and writes are buffered until the event has its result.
//! So no method does I/O, and an abort has nothing to undo.

use std::ops::Range;

use crate::erased::{MAX_ROW_BYTES, Slots, TableSchema};
use crate::keys::KeySet;
use crate::{Credited, Record, Rejection, Table, stored};

/// Reads and writes the rows that an event declared. Reads see the transaction's own writes.
///
/// Touching an undeclared key, or writing an oversized row, dooms the transaction: it is rejected
/// for that reason and leaves nothing behind, whatever the application goes on to do or return.
pub struct Transaction<'a> {
    tables: &'a [TableSchema],
    declared: &'a KeySet,
    row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
    writes: &'a mut Writes,
    fault: &'a mut Option<Rejection>,
}

impl<'a> Transaction<'a> {
    /// `fault` outlives the transaction, so that it survives a panic that it caused.
    pub(crate) fn new(
        tables: &'a [TableSchema],
        declared: &'a KeySet,
        row: &'a dyn Fn(usize) -> Option<&'a [u8]>,
        writes: &'a mut Writes,
        fault: &'a mut Option<Rejection>,
    ) -> Self {
        writes.changes.resize(declared.len(), Change::Untouched);
        Self { tables, declared, row, writes, fault }
    }

    /// A copy of the row, if there is one. Changing the copy changes nothing until it is put.
    pub fn get<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> Option<R> {
        self.try_get(table, key).unwrap_or_else(|fault| {
            self.doom(fault);
            None
        })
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
            self.doom(fault);
        }
    }

    /// Removes the row, if there is one.
    pub fn delete<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) {
        match self.find_writable(table, key) {
            Ok(index) => self.writes.changes[index] = Change::Deleted,
            Err(fault) => self.doom(fault),
        }
    }

    /// What a crediting event may know of the row, if there is one.
    pub fn terms<K: Record, R: Credited>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Option<R::Terms> {
        let row =
            self.find_creditable(table, key).and_then(|index| self.current::<R>(index, table.name));
        row.map_err(|fault| self.doom(fault)).ok()?.map(|row| row.terms())
    }

    /// Adds to the row's amount, if there is a row. The credit may be negative.
    pub fn credit<K: Record, R: Credited>(&mut self, table: Table<K, R>, key: &K, amount: i64) {
        if let Err(fault) = self.try_credit(table, key, amount) {
            self.doom(fault);
        }
    }

    #[cold]
    fn doom(&mut self, fault: Rejection) {
        self.fault.get_or_insert(fault);
    }

    #[inline]
    fn try_get<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Result<Option<R>, Rejection> {
        let index = self.find(table, key)?.ok_or_else(|| undeclared("read", table.name, key))?;
        let access = self.declared.access(index);
        let is_visible = match self.writes.changes[index] {
            Change::Untouched => access.reads,
            _ => access.reads || access.writes,
        };
        if !is_visible {
            return Err(undeclared("read", table.name, key));
        }
        self.current(index, table.name)
    }

    #[inline]
    fn current<R: Record>(&self, index: usize, table: &str) -> Result<Option<R>, Rejection> {
        let bytes = match &self.writes.changes[index] {
            Change::Put(range) | Change::Credited(range, _) => {
                Some(&self.writes.bytes[range.clone()])
            }
            Change::Deleted => None,
            Change::Untouched => (self.row)(index),
        };
        bytes
            .map(|bytes| crate::columns::read_row(bytes).ok_or_else(|| unreadable(table)))
            .transpose()
    }

    #[inline]
    fn try_credit<K: Record, R: Credited>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        amount: i64,
    ) -> Result<(), Rejection> {
        let index = self.find_creditable(table, key)?;
        let Some(mut row) = self.current::<R>(index, table.name)? else { return Ok(()) };
        *row.amount() = row.amount().wrapping_add(amount);
        let start = self.writes.bytes.len();
        stored::append(&row, &mut self.writes.bytes).map_err(|_| unreadable(table.name))?;
        let range = start..self.writes.bytes.len();
        let change = &mut self.writes.changes[index];
        *change = match *change {
            Change::Untouched => Change::Credited(range, amount),
            Change::Credited(_, earlier) => Change::Credited(range, earlier.wrapping_add(amount)),
            _ => Change::Put(range),
        };
        Ok(())
    }

    #[inline]
    fn find_creditable<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
    ) -> Result<usize, Rejection> {
        let found = self.find(table, key)?;
        let takes_credits =
            self.tables[usize::from(self.writes.sought_key[0])].add_credit.is_some();
        found
            .filter(|&index| takes_credits && self.declared.access(index).credits)
            .ok_or_else(|| undeclared("credit", table.name, key))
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
        crate::columns::check_complete(row).map_err(|error| {
            Rejection::encoding_failed(format!("a row of {name} can't be stored: {error}"))
        })?;
        stored::append(row, &mut self.writes.bytes).map_err(|error| {
            Rejection::encoding_failed(format!("a row of {name} can't be stored: {error}"))
        })?;
        let range = start..self.writes.bytes.len();
        if range.len() > MAX_ROW_BYTES {
            self.writes.bytes.truncate(start);
            let what = format!("a row of {name}");
            return Err(Rejection::too_large(&what, range.len() as u64, MAX_ROW_BYTES));
        }
        self.writes.changes[index] = Change::Put(range);
        Ok(())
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
        self.writes.sought_key.clear();
        TableSchema::append_key(self.tables, table, key, Slots::Zero, &mut self.writes.sought_key)?;
        Ok(self.declared.find(&self.writes.sought_key))
    }
}

#[cold]
fn unreadable(table: &str) -> Rejection {
    Rejection::encoding_failed(format!("a stored row of {table} does not fit the row's type"))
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
    sought_key: Vec<u8>,
}

#[derive(Clone)]
enum Change {
    Untouched,
    Deleted,
    Put(Range<usize>),
    /// The new row, and what was added to make it.
    Credited(Range<usize>, i64),
}

impl Writes {
    pub fn clear(&mut self) {
        self.changes.clear();
        self.bytes.clear();
    }

    #[inline]
    pub fn credit(&self, index: usize) -> Option<i64> {
        match self.changes[index] {
            Change::Credited(_, amount) => Some(amount),
            _ => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&[u8]>)> {
        self.changes.iter().enumerate().filter_map(|(index, change)| match change {
            Change::Untouched => None,
            Change::Deleted => Some((index, None)),
            Change::Put(range) | Change::Credited(range, _) => {
                Some((index, Some(&self.bytes[range.clone()])))
            }
        })
    }
}
