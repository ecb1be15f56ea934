//! Whether a later version's table reads what an earlier one has stored.

use super::TableSchema;
use crate::columns::Cell;
use crate::panics;

impl TableSchema {
    /// Checks that this table can read whatever `earlier` stored, as far as their types show.
    pub(crate) fn check_follows(&self, earlier: &TableSchema) -> Result<(), String> {
        let (name, kept) = (self.name, earlier.row_columns());
        if self.index.as_ref().map(|it| &it.definition)
            != earlier.index.as_ref().map(|it| &it.definition)
        {
            return Err(format!(
                "index {name} must keep its table, its columns, its order and whether it is unique; \
                 add a new index"
            ));
        }
        if self.key_column_count != earlier.key_column_count {
            return Err(format!("table {name} must keep the columns of its key"));
        }
        for (index, (column, form)) in earlier.columns.iter().zip(&earlier.stored_forms).enumerate()
        {
            if !self.columns.get(index).is_some_and(|it| it.follows(column)) {
                return Err(format!(
                    "column {} of table {name} must keep its place and its type; add columns \
                     only at the end, and likewise an enum's variants",
                    column.name
                ));
            }
            if !self.stored_forms[index].follows(form) {
                return Err(format!(
                    "column {} of table {name} must keep the form in which it is stored, so it \
                     can't change its type, and an enum can't gain or lose an alias; add a new column",
                    column.name
                ));
            }
        }
        if self.order != earlier.order {
            return Err(format!(
                "table {name} can't gain, lose or change an order; add a new table"
            ));
        }
        let (was_placed, old_keys) = &earlier.placement;
        let mut keys = old_keys.iter().zip(self.sample_keys(earlier));
        if self.placement.0 != *was_placed || keys.any(|(old, new)| old.is_some() && *old != new) {
            return Err(format!(
                "table {name} must keep its placement and the stored form of its keys, or its \
                 rows could not be found; add a new table"
            ));
        }
        if self.lifetime.is_some() != earlier.lifetime.is_some() {
            return Err(format!("table {name} can't begin or cease to expire; add a new table"));
        }
        if self.typed.lacks_defaults(kept.len()) {
            return Err(format!("each column added to table {name} needs #[serde(default)]"));
        }
        Ok(())
    }

    /// Whether both have the very same key and row types, and so read every row alike.
    pub fn has_types_of(&self, other: &TableSchema) -> bool {
        self.types == other.types
    }

    /// Checks that this table reads a stored row as the values that `earlier` reads. A row that
    /// `earlier` cannot read proves nothing.
    pub fn check_reads_as(
        &self,
        earlier: &TableSchema,
        key: &[u8],
        row: &[u8],
    ) -> Result<(), String> {
        let Some(old) = earlier.values(key, row) else { return Ok(()) };
        let problem = match self.values(key, row) {
            Some(new) if new.starts_with(&old) => return Ok(()),
            Some(new) => format!("becomes {}", new.join(",")),
            None => "cannot be read. Each column must accept the values that it has held, and an \
                     added one needs #[serde(default)]"
                .into(),
        };
        Err(format!("the row {:.200} of table {} {problem:.200}", old.join(","), self.name))
    }

    /// Each column's value as JSON.
    fn values(&self, key: &[u8], row: &[u8]) -> Option<Vec<String>> {
        let mut values = Vec::new();
        let json = |cell: Cell| serde_json::to_string(&cell).expect("a cell is plain data");
        let decode = || self.decode(key, row, |_, cell| values.push(json(cell)));
        panics::contain(decode).ok()?.ok()?;
        Some(values)
    }
}
