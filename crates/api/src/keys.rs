//! How an event names its keys.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::erased::{MAX_KEYS, Serial, TableSchema};
use crate::key_set::{Access, KeySet};
use crate::{Record, Rejection, Table, panics};

/// Collects an event's keys, in any order. A key named twice is one row, with the rights of both
/// mentions.
pub struct Keys<'a> {
    tables: &'a [TableSchema],
    declared: &'a mut KeySet,
    fault: Option<Rejection>,
    pub(crate) serial: Serial,
    /// The hashed names of the indexes about which the event has made a promise.
    pub(crate) confined: Vec<u64>,
}

impl<'a> Keys<'a> {
    /// Adds to `declared` the keys that an event names. Neither they nor a rejection depend
    /// on the order in which it names them.
    #[inline]
    pub(crate) fn collect(
        (tables, has_indexes): (&'a [TableSchema], bool),
        (declare, serial): (impl FnOnce(&mut Keys), Serial),
        declared: &'a mut KeySet,
    ) -> Result<(), Rejection> {
        let mut keys = Self { tables, declared, fault: None, serial, confined: Vec::new() };
        // Which of several panics comes first may depend on the order, so none is quoted.
        panics::contain(|| declare(&mut keys)).map_err(|it| it.with_detail(panics::UNQUOTED))?;
        if has_indexes {
            keys.add_index_scopes();
        }
        if keys.declared.len() > MAX_KEYS {
            let detail = format!("an event may declare at most {MAX_KEYS} keys");
            return Err(Rejection::new(Rejection::TOO_MANY_KEYS).with_detail(detail));
        }
        keys.declared.sort();
        keys.fault.map_or(Ok(()), Err)
    }

    /// The transaction may read this row. Events that only read a row don't wait for each other.
    #[inline]
    pub fn read<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access::READ)
    }

    /// The transaction may put or delete this row, and read back only what it wrote.
    #[inline]
    pub fn write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access::WRITE)
    }

    /// The transaction may read, put and delete this row.
    #[inline]
    pub fn read_write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access::BOTH)
    }

    #[inline]
    fn add<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        access: Access,
    ) -> &mut Self {
        let (tables, named) = (self.tables, (table.name_hash, key));
        // Whatever fails here fails again below, where it becomes a fault.
        let add = || self.declared.add_plain::<K, R>(tables, named, access);
        if catch_unwind(AssertUnwindSafe(add)).unwrap_or(false) {
            return self;
        }
        self.attempt(|tables, declared| declared.add(tables, (table, key), access))
    }

    /// Lets `add` declare a key, unless there are too many already, and notes its fault.
    #[inline(never)]
    pub(crate) fn attempt(
        &mut self,
        add: impl FnOnce(&[TableSchema], &mut KeySet) -> Result<(), Rejection>,
    ) -> &mut Self {
        if self.declared.len() <= MAX_KEYS {
            let add = || add(self.tables, self.declared);
            if let Err(fault) = panics::contain(add).flatten() {
                fault.note_in(&mut self.fault);
            }
        }
        self
    }
}

/// Collects an event's keys in their stored form, for a language other than Rust.
pub struct StoredKeys<'k, 'a>(pub &'k mut Keys<'a>);

impl StoredKeys<'_, '_> {
    /// Declares a stored key, with its table and slot, or a scope.
    #[inline]
    pub fn add(&mut self, key: &[u8], reads: bool, writes: bool) {
        if self.0.declared.len() <= MAX_KEYS {
            self.0.declared.add_stored(key, Access { reads, writes });
        }
    }

    /// Promises that the event changes no entries of an index but those that it declares itself.
    pub fn confine(&mut self, index: &TableSchema) {
        self.0.confined.push(index.name_hash());
    }

    /// Rejects the event.
    pub fn fail(&mut self, fault: Rejection) {
        fault.note_in(&mut self.0.fault);
    }
}
