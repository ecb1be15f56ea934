//! Declaring the scopes of an index's entries.
//!
//! Which entries an event changes is known only once it has run. So whoever may write a row may by
//! default write any entry of its table's indexes, or of a local index, any under that row's parent.
//! And whoever may read a scope may use each index that finds only rows of it.
//!
//! A local index's scope holds many values. So each that an event promises to keep to also gets a key.

use std::borrow::Borrow;

use super::Index;
use crate::erased::{IndexSchema, table_of, table_scope};
use crate::key_set::Access;
use crate::rules::Rules;
use crate::{Keys, Record};

impl Keys<'_> {
    /// The transaction may find the rows that have this value, and read them.
    pub fn read_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
    ) -> &mut Self {
        self.add_value((index, value), Access::READ, Access::READ)
    }

    /// As [`read_by`](Self::read_by), and it may also put and delete those rows.
    pub fn read_write_by<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        value: &V,
    ) -> &mut Self {
        self.add_value((index, value), Access::READ, Access::BOTH)
    }

    /// Promises that the transaction gives no row another value of this index, and adds or removes no
    /// row that has one. Unless an index is local, events that write its table and promise nothing
    /// share one thread. A broken promise rejects the event.
    pub fn leaves<K: Record, R: Record, V: Record>(&mut self, index: Index<K, R, V>) -> &mut Self {
        self.confined.push(index.name_hash);
        self.attempt(|tables, _| index.schemas(tables).map(drop))
    }

    /// As [`leaves`](Self::leaves), except that rows may gain and lose these values.
    pub fn changes_only<K: Record, R: Record, V: Record>(
        &mut self,
        index: Index<K, R, V>,
        values: impl IntoIterator<Item = impl Borrow<V>>,
    ) -> &mut Self {
        for value in values {
            self.add_value((index, value.borrow()), Access::WRITE, Access::NONE);
        }
        self.leaves(index)
    }

    fn add_value<K: Record, R: Record, V: Record>(
        &mut self,
        (index, value): (Index<K, R, V>, &V),
        to_entries: Access,
        to_rows: Access,
    ) -> &mut Self {
        self.attempt(|tables, declared| {
            let (entries, table) = index.schemas(tables)?;
            // No row has a value that is too long for an entry.
            let Some(prefix) = index.prefix_of((entries, table), value)? else { return Ok(()) };
            declared.add_stored(entries.parent_of(&prefix).expect("it has a home"), to_entries);
            if to_entries.writes && entries.has_values_within_homes() && !Rules::are_first() {
                declared.add_stored(&IndexSchema::key_of_value(&prefix), Access::WRITE);
            }
            if to_rows != Access::NONE {
                declared.add_stored(&entries.scope_of_rows(table, &prefix), to_rows);
            }
            Ok(())
        })
    }

    /// Adds the scopes of the entries that go with the declared rows.
    #[inline(never)]
    pub(crate) fn add_index_scopes(&mut self) {
        let confined = std::mem::take(&mut self.confined);
        self.attempt(|tables, declared| {
            for place in 0..declared.len() {
                let table = &tables[usize::from(table_of(declared.stored(place)).0)];
                for entries in table.indexes.iter().map(|id| &tables[usize::from(id.0)]) {
                    let (key, mut access) = (declared.stored(place), declared.access(place));
                    access.writes &= !confined.contains(&entries.name_hash());
                    access.reads &= table.is_scope(key);
                    let home = (access != Access::NONE)
                        .then(|| entries.scope_of_local_entries(table, key));
                    let scope = home.flatten().unwrap_or_else(|| {
                        access.reads &= key == table_scope(table.id());
                        table_scope(entries.id()).into()
                    });
                    // Such a write may look up its old row or its new entry, and readers are scouted.
                    let is_unique = entries.index().is_some_and(|it| it.is_unique());
                    access.reads |= access.writes && (is_unique || table.is_scope(key));
                    if access != Access::NONE {
                        declared.add_stored(&scope, access);
                    }
                }
            }
            Ok(())
        });
    }
}
