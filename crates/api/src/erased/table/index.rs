//! An [index](crate::Index) as the engine sees it: an ordered table with an *entry* for each row.
//!
//! | an entry's | holds |
//! | --- | --- |
//! | `home` | The value, as its columns are stored. A *local* index, whose value begins with its table's parent, has only that parent here. |
//! | `value` | The rest of the value. |
//! | `order` | Nothing if the index is unique. Otherwise the columns that it is sorted by, and those of the row's key. |
//! | row | The row's stored key. |
//!
//! `home` is the entry's own parent, so whoever may write under a row's parent can declare all that a
//! local index will need. Ledgers store these bytes, so they must never change.

use std::any::TypeId;

use serde::{Deserialize, Serialize};

use super::TableSchema;
use super::order::{Coding, put_escaped, take_escaped};
use crate::columns::{self, Cell, Column, Fields, RowError, StoredForm};
use crate::erased::{KEY_PREFIX_BYTES, MAX_KEY_BYTES, TableId, table_scope};
use crate::rules::Rules;
use crate::{Index, Placement, Record, Rejection, Table, panics, stored};

/// An entry's `home`, `value` and `order`.
type EntryKey = (Vec<u8>, Vec<u8>, Vec<u8>);

#[derive(Serialize, Deserialize)]
struct Entry {
    key: Vec<u8>,
}

/// What makes a table an index of another.
#[derive(Clone)]
pub struct IndexSchema {
    pub(crate) definition: Definition,
    /// How many of the value's columns are in `home`.
    home_columns: usize,
    is_local: bool,
    /// The columns in `order`. A key column of a type that has no order is there as it is stored.
    order: Vec<(usize, Option<Coding>)>,
    /// The same as release 0.2.0 had it, which kept only the beginning of some arrays.
    partial_order: Vec<(usize, Option<Coding>)>,
    value_columns: Vec<Column>,
    value_type: TypeId,
    parse: ParseValue,
}

type ParseValue = fn(&[Column], &[String]) -> Result<Vec<u8>, RowError>;

/// All that an index's entries depend on. Columns go by their positions.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub(crate) struct Definition {
    table: TableId,
    columns: Vec<usize>,
    sorted_by: Vec<usize>,
    is_unique: bool,
}

impl IndexSchema {
    /// The table that it finds rows of.
    #[inline]
    pub fn table(&self) -> TableId {
        self.definition.table
    }

    /// Whether a value has at most one row.
    pub fn is_unique(&self) -> bool {
        self.definition.is_unique
    }

    /// The columns of its value.
    pub fn columns(&self) -> &[Column] {
        &self.value_columns
    }

    /// The stored key that an entry's row holds.
    pub fn key_in(entry: &[u8]) -> Option<&[u8]> {
        postcard::from_bytes(entry).ok().filter(|key: &&[u8]| key.len() >= KEY_PREFIX_BYTES)
    }

    /// The key that stands for the value of an entry or of a prefix: that of an entry with no `order`.
    pub(crate) fn key_of_value(entry: &[u8]) -> Vec<u8> {
        let mut order = &entry[KEY_PREFIX_BYTES..];
        let _home_and_value = [take_escaped(&mut order), take_escaped(&mut order)];
        let mut key = entry[..entry.len() - order.len()].to_vec();
        put_escaped(&[], &mut key);
        key
    }

    /// Appends the row of the entry for a stored key.
    pub fn append_entry(key: &[u8], out: &mut Vec<u8>) {
        stored::append(key, out).expect("bytes can be written to memory");
    }

    /// The key of the entry for a row of `table`, unless the index leaves that row out.
    fn entry_key(
        &self,
        table: &TableSchema,
        (key, row): (&[u8], &[u8]),
    ) -> Result<Option<EntryKey>, Rejection> {
        let misfit = || Rejection::encoding_failed(super::misfit("row", table).problem);
        let Definition { columns, sorted_by, .. } = &self.definition;
        let count = columns.iter().chain(sorted_by).max().map_or(0, |last| last + 1);
        let fields = table.typed.split(table, (key, row), count).ok_or_else(misfit)?;
        let (mut home, mut value) = (Vec::new(), Vec::new());
        for (place, &column) in columns.iter().enumerate() {
            let field = match (table.columns[column].nullable, fields.get(column)) {
                (true, [0]) => return Ok(None),
                (true, [_, field @ ..]) | (_, field) => field,
            };
            if place < self.home_columns { &mut home } else { &mut value }.extend(field);
        }
        let order = if self.is_unique() {
            Vec::new()
        } else {
            order_of(&self.order, &fields).ok_or_else(misfit)?
        };
        Ok(Some((home, value, order)))
    }

    /// Whether release 0.2.0 gave different rows one entry in it.
    pub fn had_partial_entries(&self) -> bool {
        !self.is_unique() && self.order != self.partial_order
    }

    /// Makes it keep the entries that release 0.2.0 did.
    pub(crate) fn keep_partial_entries(table: &mut TableSchema) {
        if let Some(index) = &mut table.index {
            index.order.clone_from(&index.partial_order);
        }
    }

    /// Orders the keys of rows that share a unique value, as they may until their transaction ends.
    pub(crate) fn rank(&self, table: &TableSchema, key: &[u8]) -> Option<Vec<u8>> {
        let order = if Rules::are_first() { &self.partial_order } else { &self.order };
        order_of(order, &table.typed.split(table, (key, &[]), 0).filter(|_| self.is_unique())?)
    }

    pub(crate) fn has_values<V: Record>(&self) -> bool {
        self.value_type == TypeId::of::<V>()
    }

    /// A row's value, as in `email "a@example.com"`.
    pub fn describe_value(&self, table: &TableSchema, (key, row): (&[u8], &[u8])) -> String {
        let mut parts = Vec::new();
        let describe = |column: usize, cell: Cell| {
            if self.definition.columns.contains(&column) {
                let json = serde_json::to_string(&cell).expect("a cell is plain data");
                parts.push(format!("{} {json:.200}", table.columns[column].name));
            }
        };
        _ = panics::contain(|| table.decode(key, row, describe));
        parts.join(" and ")
    }
}

impl TableSchema {
    pub(crate) fn of_index<K: Record, R: Record, V: Record>(
        id: TableId,
        index: Index<K, R, V>,
        tables: &[TableSchema],
    ) -> Result<TableSchema, String> {
        let table = TableSchema::of(tables, index.table)
            .map_err(|_| format!("no table {} is added before it", index.table.name))?;
        let (columns, sorted_by) =
            (table.positions(index.columns)?, table.positions(index.sorted_by)?);
        if index.is_unique && !sorted_by.is_empty() {
            return Err("a unique index has one row for each value; remove sorted_by".into());
        }
        let value_columns = table.check_value::<V>(index.columns, &columns)?;
        let definition =
            Definition { table: table.id, columns, sorted_by, is_unique: index.is_unique };
        let values = (value_columns, TypeId::of::<V>(), parse_value::<V> as ParseValue);
        table.with_entries((id, index.name), definition, values)
    }

    /// An index of the columns at these positions, in a table that is defined by its columns.
    pub(crate) fn index_of_columns(
        &self,
        entries: (TableId, &'static str),
        columns: Vec<usize>,
        is_unique: bool,
    ) -> Result<TableSchema, String> {
        let without_null =
            |&at: &usize| Column::new(self.columns[at].name, self.columns[at].kind, false);
        let value_columns = columns.iter().map(without_null).collect();
        let parse: ParseValue = |columns, texts| {
            let (mut cells, mut value) = (texts.iter().map(|text| Cell::Text(text)), Vec::new());
            super::dynamic::append_cells(columns, &mut cells, &mut value).map(|()| value)
        };
        let definition = Definition { table: self.id, columns, sorted_by: Vec::new(), is_unique };
        self.with_entries(entries, definition, (value_columns, self.types, parse))
    }

    /// The table that holds the entries of one of its indexes.
    fn with_entries(
        &self,
        (id, name): (TableId, &'static str),
        definition: Definition,
        (value_columns, value_type, parse): (Vec<Column>, TypeId, ParseValue),
    ) -> Result<TableSchema, String> {
        let (table, Definition { columns, sorted_by, .. }) = (self, &definition);
        let coding = |&at: &usize| (at, Coding::of(&table.columns[at], &table.stored_forms[at]));
        let mut order = Vec::from_iter(sorted_by.iter().map(coding));
        if let Some(&(column, _)) = order.iter().find(|(_, coding)| coding.is_none()) {
            return Err(format!(
                "column {} has no order; sort by a type that an ordered table's key may have",
                table.columns[column].name
            ));
        }
        let rest = (0..table.key_column_count).filter(|it| !columns.contains(it));
        order.extend(rest.map(|it| coding(&it)));
        let partial = |&(column, coding): &(usize, _)| match coding {
            Some(Coding::Array(_)) => {
                (column, Some(Coding::Array(table.partial_forms()[column].first_steps().len())))
            }
            _ => (column, coding),
        };
        let partial_order = order.iter().map(partial).collect();
        let begins_with = |&count: &usize| columns.iter().copied().take(count).eq(0..count);
        let parent_columns = table.parent_columns().filter(begins_with);
        let mut entries =
            Table::<EntryKey, Entry>::new(name, &["home", "value", "order"]).ordered_under(1);
        entries.lifetime = table.lifetime;
        let mut schema = TableSchema::new(id, entries)?;
        schema.is_system = true;
        schema.index = Some(IndexSchema {
            home_columns: parent_columns.unwrap_or(columns.len()),
            is_local: parent_columns.is_some(),
            definition,
            order,
            partial_order,
            value_columns,
            value_type,
            parse,
        });
        Ok(schema)
    }

    fn positions(&self, names: &[&str]) -> Result<Vec<usize>, String> {
        let position = |(place, name): (usize, &&str)| match names[..place].contains(name) {
            true => Err(format!("column {name} is named twice")),
            false => (self.columns.iter().position(|column| column.name == *name))
                .ok_or_else(|| format!("table {} has no column {name}", self.name)),
        };
        names.iter().enumerate().map(position).collect()
    }

    /// The columns of `V`, if it is stored as the columns at these positions are.
    fn check_value<V: Record>(
        &self,
        names: &[&'static str],
        positions: &[usize],
    ) -> Result<Vec<Column>, String> {
        let misfit = format!(
            "its value's type must be that of its column, or a tuple of those of {names:?}, without \
             any Option. A list or a struct can't be indexed"
        );
        let mut traced = columns::trace::<V, Entry>(names).map_err(|_| misfit.clone())?;
        traced.truncate(names.len());
        let forms = StoredForm::of_key::<V>(&traced);
        let fits = |(place, &position): (usize, &usize)| {
            let (mut own, steps) =
                (self.columns[position], self.stored_forms[position].first_steps());
            own.nullable = false;
            let steps = steps.strip_prefix(&["option"]).unwrap_or(steps);
            own.follows(&traced[place]) && steps == forms[place].first_steps()
        };
        if positions.iter().enumerate().all(fits) { Ok(traced) } else { Err(misfit) }
    }

    /// Whether it is an index in which different values share a `home`.
    pub(crate) fn has_values_within_homes(&self) -> bool {
        self.index().is_some_and(|index| index.home_columns < index.value_columns.len())
    }

    /// What it is an index of, if it is one.
    #[inline]
    pub fn index(&self) -> Option<&IndexSchema> {
        self.index.as_ref()
    }

    /// Of an index: the stored key of the entry for a row of `table`, unless it leaves that row out.
    pub fn entry_for(
        &self,
        table: &TableSchema,
        row: (&[u8], &[u8]),
    ) -> Result<Option<Vec<u8>>, RowError> {
        let entry = panics::contain(|| self.entry(table, row)).flatten();
        entry.map_err(|fault| RowError::new(fault.detail.unwrap_or_default()))
    }

    pub(crate) fn entry(
        &self,
        table: &TableSchema,
        row: (&[u8], &[u8]),
    ) -> Result<Option<Vec<u8>>, Rejection> {
        let index = self.index.as_ref().expect("only an index has entries");
        let Some(parts) = index.entry_key(table, row)? else { return Ok(None) };
        let key = self.entries_under(&[&parts.0, &parts.1, &parts.2]);
        if key.len() > MAX_KEY_BYTES {
            let what = format!("an entry of {}", self.name);
            return Err(Rejection::too_large(&what, key.len() as u64, MAX_KEY_BYTES));
        }
        Ok(Some(key))
    }

    /// The stored form of the first columns of an entry's key.
    fn entries_under(&self, columns: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(64);
        key.push(self.id.0);
        key.extend(Placement::of(columns[0]).slot.to_be_bytes());
        columns.iter().for_each(|column| put_escaped(column, &mut key));
        key
    }

    /// Of a local index: the scope of the entries for the rows under the parent of a key of `table`.
    pub(crate) fn scope_of_local_entries(
        &self,
        table: &TableSchema,
        key: &[u8],
    ) -> Option<Vec<u8>> {
        let order = table.order.as_ref().filter(|_| self.index().is_some_and(|it| it.is_local))?;
        let home = order.compact_parent(&key[KEY_PREFIX_BYTES..])?;
        Some(self.entries_under(&[&home])).filter(|scope| scope.len() <= MAX_KEY_BYTES)
    }

    /// The narrowest scope in `table` that has all the rows of the entries under a prefix.
    pub(crate) fn scope_of_rows(&self, table: &TableSchema, prefix: &[u8]) -> Vec<u8> {
        let parent = || {
            let order =
                table.order.as_ref().filter(|_| self.index().is_some_and(|it| it.is_local))?;
            let mut scope = vec![table.id.0, 0, 0];
            scope.extend(take_escaped(&mut &prefix[KEY_PREFIX_BYTES..])?);
            let slot = order.recode(&mut scope, KEY_PREFIX_BYTES)?.slot;
            scope[1..KEY_PREFIX_BYTES].copy_from_slice(&slot.to_be_bytes());
            Some(scope).filter(|scope| scope.len() <= MAX_KEY_BYTES)
        };
        parent().unwrap_or_else(|| table_scope(table.id).into())
    }

    /// Of an index: the bytes with which the entries of one value begin, given the text of its columns.
    pub fn prefix_of_value(
        &self,
        table: &TableSchema,
        texts: &[String],
    ) -> Result<Vec<u8>, RowError> {
        let index = self.index.as_ref().expect("only an index has values");
        if texts.len() != index.value_columns.len() {
            let names = Vec::from_iter(index.value_columns.iter().map(|column| column.name));
            return Err(RowError::new(format!("expected {}", names.join(","))));
        }
        let whole = panics::contain(|| (index.parse)(&index.value_columns, texts))
            .map_err(|_| RowError::new("the application panicked on this value"))??;
        self.prefix_of_stored(table, whole)
            .ok_or_else(|| RowError::new("it is longer than any value"))
    }

    /// Likewise for a value's stored form, unless that is too long for an entry.
    pub fn prefix_of_stored(&self, table: &TableSchema, value: Vec<u8>) -> Option<Vec<u8>> {
        let order = table.order.as_ref().filter(|_| self.index().is_some_and(|it| it.is_local));
        let home_bytes = order.map_or(Some(value.len()), |it| it.compact_parent_bytes(&value))?;
        let (home, rest) = value.split_at(home_bytes);
        Some(self.entries_under(&[home, rest])).filter(|prefix| prefix.len() <= MAX_KEY_BYTES)
    }
}

fn order_of(columns: &[(usize, Option<Coding>)], fields: &Fields) -> Option<Vec<u8>> {
    let mut order = Vec::new();
    for &(column, coding) in columns {
        let field = fields.get(column);
        coding.unwrap_or(Coding::Array(field.len())).to_sorting(field, &mut order)?;
    }
    Some(order)
}

fn parse_value<V: Record>(columns: &[Column], texts: &[String]) -> Result<Vec<u8>, RowError> {
    let value: V = columns::read(columns, &mut texts.iter().map(|text| Cell::Text(text)))?;
    postcard::to_stdvec(&value).map_err(RowError::new)
}
