//! How an event names its keys.

use std::ops::Range;

use crate::erased::{Slots, TableSchema};
use crate::key_set::{Access, Field, KeySet};
use crate::{Event, Record, Rejection, Table};

/// Collects an event's keys. A key named twice is one row, with the rights of both mentions.
pub struct Keys<'a> {
    tables: &'a [TableSchema],
    slots: Slots,
    /// The addresses at which a key is noted as a [`Field`], and not encoded.
    fields: Range<usize>,
    declared: &'a mut KeySet,
    fault: Option<Rejection>,
}

impl<'a> Keys<'a> {
    /// Fills `declared` with the stored form of every key that an event names.
    pub(crate) fn encode(
        tables: &'a [TableSchema],
        slots: Slots,
        event: &impl Event,
        declared: &'a mut KeySet,
    ) -> Result<(), Rejection> {
        Self { tables, slots, fields: 0..0, declared, fault: None }.collect(event)
    }

    /// The same, but leaves the keys that are the event's own fields unencoded. A row that two of
    /// those name is then there twice.
    #[inline]
    pub(crate) fn note<E: Event>(
        tables: &'a [TableSchema],
        event: &E,
        declared: &'a mut KeySet,
    ) -> Result<(), Rejection> {
        let start = std::ptr::from_ref(event).addr();
        let fields = start..start + size_of::<E>();
        Self { tables, slots: Slots::Zero, fields, declared, fault: None }.collect(event)
    }

    #[inline]
    fn collect(mut self, event: &impl Event) -> Result<(), Rejection> {
        event.declare(&mut self);
        self.fault.map_or(Ok(()), Err)
    }

    /// The transaction may read this row. Events that only read a row don't wait for each other.
    #[inline]
    pub fn read<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: true, writes: false })
    }

    /// The transaction may put or delete this row, and read back only what it wrote.
    #[inline]
    pub fn write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: false, writes: true })
    }

    /// The transaction may read, put and delete this row.
    #[inline]
    pub fn read_write<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K) -> &mut Self {
        self.add(table, key, Access { reads: true, writes: true })
    }

    #[inline]
    fn add<K: Record, R: Record>(
        &mut self,
        table: Table<K, R>,
        key: &K,
        access: Access,
    ) -> &mut Self {
        let field = Field::of(table, key);
        if self.fields.contains(&field.address) && self.declared.takes_fields() {
            self.declared.add_field(field, access);
        } else {
            self.add_encoded(table, key, access);
        }
        self
    }

    fn add_encoded<K: Record, R: Record>(&mut self, table: Table<K, R>, key: &K, access: Access) {
        if self.fault.is_none() {
            let append =
                |bytes: &mut _| TableSchema::append_key(self.tables, table, key, self.slots, bytes);
            if let Err(fault) = self.declared.add_encoded(append, access) {
                self.fault = Some(fault);
            }
        }
    }
}
