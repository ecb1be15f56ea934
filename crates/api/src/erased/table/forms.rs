//! What a ledger records of how a table is stored, and what release 0.2.0 recorded of that.

use super::TableSchema;
use crate::Record;
use crate::columns::{Column, StoredForm};

pub(super) fn of<K: Record, R: Record>(columns: &[Column], key_columns: usize) -> Vec<StoredForm> {
    let (of_key, of_row) = columns.split_at(key_columns);
    [StoredForm::of_key::<K>(of_key), StoredForm::of_row::<R>(of_row)].concat()
}

impl TableSchema {
    /// The forms that release 0.2.0 hashed.
    pub(crate) fn partial_forms(&self) -> Vec<&StoredForm> {
        [&self.first_element_form].into_iter().chain(&self.stored_forms[1..]).collect()
    }

    /// What those leave out. It is empty for most tables.
    pub(crate) fn form_details(&self) -> Vec<u8> {
        let mut details = Vec::new();
        if self.had_partial_key_form() {
            crate::stored::append(&self.stored_forms[0], &mut details).expect("it is only names");
        }
        for (form, column) in self.stored_forms.iter().zip(&self.columns) {
            form.append_details(column, &mut details);
        }
        details
    }

    /// Whether release 0.2.0 recorded only the first element of its key, and so not the key's width.
    pub fn had_partial_key_form(&self) -> bool {
        self.first_element_form != self.stored_forms[0]
    }

    /// The table for a file that has only its first `count` columns. It gives the others their defaults.
    /// `None` unless they have some.
    pub fn with_first_columns(&self, count: usize) -> Option<TableSchema> {
        // A Rust row has at least one column.
        let of_row = count.checked_sub(self.key_column_count);
        let of_row = of_row.filter(|&of_row| of_row > 0 || self.is_dynamic())?;
        let columns = self.columns.get(..count).filter(|_| !self.typed.lacks_defaults(of_row))?;
        Some(TableSchema { columns: columns.into(), ..self.clone() })
    }

    /// Whether the domain of some column forbids NULL.
    pub fn refuses_nulls(&self) -> bool {
        !self.null_refusers.is_empty()
    }

    /// The table for an unedited export of `exporter`. As in PostgreSQL, a procedure can store a NULL that its
    /// domain forbids, and such an export must load. A domain that is new to a column still counts.
    pub fn for_export_of(&self, exporter: &TableSchema) -> TableSchema {
        TableSchema { unchecked_nulls: exporter.null_refusers.clone(), ..self.clone() }
    }
}
