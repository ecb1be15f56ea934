//! A table without its types: its columns, and conversions between stored bytes and cells.
//!
//! Every conversion goes through the application's own key and row types, so what they refuse
//! never reaches storage.

mod defaults;
pub(super) mod dynamic;
mod export;
mod forms;
pub(super) mod index;
mod narrower;
mod order;
mod show;
mod upgrade;

use std::any::{Any, TypeId};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use self::index::IndexSchema;
use self::narrower::KnownTypes;
use self::order::KeyOrder;
use super::timers::TimerTable;
use super::{Generator, IdType, KEY_PREFIX_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES, TableId};
use crate::columns::{self, Cell, Column, Fields, Purpose, RowError, StoredForm};
use crate::{Placement, Record, Rejection, Table, panics, short, stored};

type Cells<'i, 'c> = &'i mut dyn Iterator<Item = Cell<'c>>;
type Visit<'v> = &'v mut dyn FnMut(Cell);

/// One of an application's tables.
#[derive(Clone)]
pub struct TableSchema {
    id: TableId,
    name: &'static str,
    name_hash: u64,
    /// That of its [`Table`].
    types: TypeId,
    key_type: TypeId,
    known_types: KnownTypes,
    columns: Vec<Column>,
    /// One for each column.
    pub(crate) stored_forms: Vec<StoredForm>,
    /// What release 0.2.0 took for its first column's form: of a key that is an array, only one element.
    first_element_form: StoredForm,
    key_column_count: usize,
    lifetime: Option<Duration>,
    /// Whether events read each key and row back before it is stored.
    pub(crate) reads_back: bool,
    pub(crate) order: Option<KeyOrder>,
    typed: Arc<dyn TypedTable>,
    /// Whether Ledgerline keeps it for itself, so that no handler may use it.
    pub(crate) is_system: bool,
    /// The columns whose domains forbid NULL, in themselves or in their elements.
    null_refusers: Vec<&'static str>,
    /// The columns in which a loaded NULL does not meet its domain.
    unchecked_nulls: Vec<&'static str>,
    /// That of its keys, if it holds the outcomes of ids.
    pub(crate) id_type: Option<IdType>,
    pub(crate) timers: Option<TimerTable>,
    pub(crate) generator: Option<Generator>,
    index: Option<IndexSchema>,
    /// Those that are kept of this table.
    pub(crate) indexes: Vec<TableId>,
    /// Whether it has a placement of its own, and its [sample keys](Self::sample_keys). A function
    /// can't be compared, and a row that a changed one looks for in another slot seems absent.
    pub(crate) placement: (bool, Vec<Option<Vec<u8>>>),
}

impl TableSchema {
    pub(crate) fn new<K: Record, R: Record>(
        id: TableId,
        table: Table<K, R>,
    ) -> Result<Self, String> {
        if table.lifetime.is_some_and(|lifetime| lifetime < Duration::from_millis(1)) {
            return Err("rows must live for at least a millisecond".into());
        }
        let columns = columns::trace::<K, R>(table.key_columns)?;
        let stored_forms = forms::of::<K, R>(&columns, table.key_columns.len());
        let (types, key_type) = (TypeId::of::<Table<K, R>>(), TypeId::of::<K>());
        let all_columns = (columns, stored_forms, table.key_columns.len());
        let mut schema = Self {
            name_hash: table.name_hash,
            first_element_form: StoredForm::at::<K>(&[0]),
            lifetime: table.lifetime,
            reads_back: table.reads_back,
            ..Self::plain(id, table.name, all_columns, (types, key_type), Arc::new(table))
        };
        if let Some(parent_columns) = table.parent_columns {
            if table.placement.is_some() {
                return Err("an ordered table is placed by its parent; remove placed_by".into());
            }
            schema.order_under(parent_columns)?;
        }
        schema.placement = (table.placement.is_some(), schema.sample_keys(&schema));
        if schema.placement.1 != schema.sample_keys(&schema) {
            return Err("its key's stored form and placement must depend on the key alone".into());
        }
        Ok(schema)
    }

    /// A table with no options, given its columns, their forms, and how many are in its key.
    fn plain(
        id: TableId,
        name: &'static str,
        (columns, stored_forms, key_column_count): (Vec<Column>, Vec<StoredForm>, usize),
        (types, key_type): (TypeId, TypeId),
        typed: Arc<dyn TypedTable>,
    ) -> Self {
        Self {
            id,
            name,
            name_hash: xxh3_64(name.as_bytes()),
            types,
            key_type,
            known_types: KnownTypes::default(),
            columns,
            first_element_form: stored_forms.first().cloned().unwrap_or_default(),
            stored_forms,
            key_column_count,
            lifetime: None,
            reads_back: false,
            order: None,
            typed,
            is_system: false,
            null_refusers: Vec::new(),
            unchecked_nulls: Vec::new(),
            id_type: None,
            timers: None,
            generator: None,
            index: None,
            indexes: Vec::new(),
            placement: Default::default(),
        }
    }

    fn order_under(&mut self, parent_columns: usize) -> Result<(), String> {
        self.order = Some(KeyOrder::new(parent_columns, self.key_columns(), &self.stored_forms)?);
        Ok(())
    }

    /// How this table stores and places some keys that are made up for the columns of `other`.
    fn sample_keys(&self, other: &TableSchema) -> Vec<Option<Vec<u8>>> {
        let key = |seed: u8| {
            let columns = other.key_columns().iter().zip(0u8..);
            let cells = columns.map(|(column, index)| column.sample(xxh3_64(&[seed, index])));
            let text = Vec::from_iter(cells).join(",");
            panics::reporting(false, || self.key_from_text(&text)).ok()
        };
        (0..=u8::MAX).map(key).collect()
    }

    /// The first byte of this table's stored keys.
    #[inline]
    pub fn id(&self) -> TableId {
        self.id
    }

    /// The table's name.
    pub fn name(&self) -> &'static str {
        self.name
    }

    pub(crate) fn name_hash(&self) -> u64 {
        self.name_hash
    }

    /// All columns, those of the key first.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// The columns of the key.
    pub fn key_columns(&self) -> &[Column] {
        &self.columns[..self.key_column_count]
    }

    /// How long a row lives after it is written, if the table expires.
    #[inline]
    pub fn lifetime(&self) -> Option<Duration> {
        self.lifetime
    }

    /// What makes this table's starting rows from a recipe, if anything does.
    pub fn generator(&self) -> Option<Generator> {
        self.generator
    }

    /// Whether the application places its rows, by [`Table::placed_by`].
    #[inline]
    pub fn is_placed(&self) -> bool {
        self.placement.0
    }

    /// Whether this build would put a stored key into another slot.
    pub fn moves(&self, key: &[u8]) -> bool {
        self.moved(key).is_some()
    }

    /// A stored key as this build places it, if that is elsewhere. A key that does not read back as
    /// it was written proves nothing.
    pub fn moved(&self, key: &[u8]) -> Option<Vec<u8>> {
        let again = panics::contain(|| self.typed.store_again(self, key)).ok().flatten();
        again.filter(|it| it != key && it[KEY_PREFIX_BYTES..] == key[KEY_PREFIX_BYTES..])
    }

    /// Replaces `key` and `row` with the stored form of `cells`, one for each column.
    /// A [`Cell::Text`] is parsed if its column holds anything else.
    pub fn encode<'c>(
        &self,
        cells: impl IntoIterator<Item = Cell<'c>>,
        key: &mut Vec<u8>,
        row: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let mut cells = cells.into_iter();
        self.typed.encode_key(self, &mut cells, key)?;
        self.typed.encode_row(self, &mut cells, row)?;
        if row.len() > MAX_ROW_BYTES {
            let short = self.shortened(key, row).ok_or_else(|| too_large(row))?;
            row.truncate(short.len());
        }
        self.typed.check(self, key, row)?;
        expect_end(cells, &self.columns)
    }

    /// Like [`encode`](Self::encode), for the fields of a CSV line.
    /// An empty field of a nullable column is null.
    pub fn encode_text<'c>(
        &self,
        fields: impl IntoIterator<Item = &'c str>,
        key: &mut Vec<u8>,
        row: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let nullable = |index: usize| self.columns.get(index).is_some_and(|column| column.nullable);
        let cells = fields.into_iter().enumerate().map(|(index, field)| match field {
            "" if nullable(index) => Cell::Null,
            text => Cell::Text(text),
        });
        self.encode(cells, key, row)
    }

    /// Calls `visit` with each column's index and cell, in order. A cell is of its column's kind,
    /// or null.
    pub fn decode(
        &self,
        key: &[u8],
        row: &[u8],
        mut visit: impl FnMut(usize, Cell),
    ) -> Result<(), RowError> {
        let mut index = 0;
        let mut visit = |cell: Cell| {
            visit(index, cell);
            index += 1;
        };
        self.typed.decode_key(self, key, &mut visit)?;
        self.typed.decode_row(self, row, &mut visit)
    }

    /// The stored key for text from a URL. The columns of a composite key are separated by commas,
    /// of which only the last column may hold more.
    pub fn key_from_text(&self, text: &str) -> Result<Vec<u8>, RowError> {
        self.key_from_cells(text.splitn(self.key_column_count, ',').map(Cell::Text))
    }

    /// The text that [`key_from_text`](Self::key_from_text) turns into this stored key.
    pub fn key_to_text(&self, key: &[u8]) -> Result<String, RowError> {
        Ok(self.key_to_texts(key)?.join(","))
    }

    /// Each of a stored key's columns, as text.
    pub fn key_to_texts(&self, key: &[u8]) -> Result<Vec<String>, RowError> {
        let mut cells = Vec::new();
        self.typed.decode_key(self, key, &mut |cell| cells.push(cell.to_string()))?;
        Ok(cells)
    }

    /// The stored key for a JSON scalar, an array of the key's columns, or an object naming them.
    pub fn key_from_json(&self, json: &Value) -> Result<Vec<u8>, RowError> {
        let values: Vec<&Value> = match json {
            Value::Array(values) => values.iter().collect(),
            Value::Object(_) => {
                self.key_columns().iter().map(|column| &json[column.name]).collect()
            }
            scalar => vec![scalar],
        };
        if let (Some(id_type), [Value::String(id)]) = (self.id_type, &values[..]) {
            let id = id_type.spellings(id).swap_remove(0).into();
            return self.key_from_cells([Cell::from_json(&id)?].into_iter());
        }
        let cells: Result<Vec<Cell>, RowError> = values.into_iter().map(Cell::from_json).collect();
        self.key_from_cells(cells?.into_iter())
    }

    /// Appends a JSON object with a member for each column.
    pub fn row_to_json(&self, key: &[u8], row: &[u8], json: &mut Vec<u8>) -> Result<(), RowError> {
        self.decode(key, row, |index, cell| {
            // Column names were checked to need no escaping.
            json.extend_from_slice(if index == 0 { b"{\"" } else { b",\"" });
            json.extend_from_slice(self.columns[index].name.as_bytes());
            json.extend_from_slice(b"\":");
            serde_json::to_writer(&mut *json, &cell).expect("a cell can be written to memory");
        })?;
        json.push(b'}');
        Ok(())
    }

    fn key_from_cells<'c>(
        &self,
        mut cells: impl Iterator<Item = Cell<'c>>,
    ) -> Result<Vec<u8>, RowError> {
        let mut key = Vec::new();
        panics::contain(|| self.typed.encode_key(self, &mut cells, &mut key))
            .map_err(|_| RowError::new("the application panicked on this key"))??;
        expect_end(cells, self.key_columns())?;
        Ok(key)
    }

    pub(crate) fn read_key<K: Record>(&self, key: &[u8]) -> Result<K, RowError> {
        let key = match key {
            [table, _, _, key @ ..] if *table == self.id.0 => match &self.order {
                Some(order) => order.compact(key).and_then(|key| stored::read(&key)),
                None => stored::read(key),
            },
            _ => None,
        };
        key.ok_or_else(|| misfit("key", self))
    }

    pub(crate) fn row_columns(&self) -> &[Column] {
        &self.columns[self.key_column_count..]
    }

    /// The application's table with this name, if these types have its key and its first columns.
    #[inline]
    pub(crate) fn of<K: Record, R: Record>(
        tables: &[TableSchema],
        table: Table<K, R>,
    ) -> Result<&TableSchema, Rejection> {
        let named = tables.iter().find(|schema| schema.name_hash == table.name_hash);
        let typed =
            named.filter(|it| it.has_types::<K, R>() || it.columns_known_to::<K, R>().is_some());
        typed.ok_or_else(|| unregistered(table.name))
    }

    /// The same if it was registered with these very types, and is not ordered.
    #[inline(always)]
    pub(crate) fn unordered<K: Record, R: Record>(
        tables: &[TableSchema],
        name_hash: u64,
    ) -> Option<&TableSchema> {
        let named = tables.iter().find(|schema| schema.name_hash == name_hash)?;
        (named.has_types::<K, R>() && !named.is_ordered()).then_some(named)
    }

    /// Whether it was registered with these very types.
    #[inline(always)]
    pub(crate) fn has_types<K: Record, R: Record>(&self) -> bool {
        self.types == TypeId::of::<Table<K, R>>()
    }

    /// As [`append_key`](Self::append_key), for an [unordered](Self::unordered) table that places its
    /// rows by their keys. It says whether it could. If not, `out` may hold a part of the key.
    #[inline(always)]
    pub(crate) fn append_plain_key<K: Record>(&self, key: &K, out: &mut Vec<u8>) -> bool {
        let start = out.len();
        short::append_array(out, [self.id.0, 0, 0]);
        let own = out.len();
        if stored::append(key, out).is_err()
            || out.len().wrapping_sub(start) > MAX_KEY_BYTES
            || self.reads_back && stored::check_appended::<K>(out, own).is_err()
        {
            return false;
        }
        let Some((prefix, own)) = out[start..].split_first_chunk_mut::<KEY_PREFIX_BYTES>() else {
            return false;
        };
        prefix[1..].copy_from_slice(&Placement::of_stored(own).slot.to_be_bytes());
        true
    }

    /// Appends the stored form of a key. The registered table places it, so that no look-alike
    /// can put a row in the wrong slot.
    #[inline]
    pub(crate) fn append_key<K: Record, R: Record>(
        &self,
        key: &K,
        out: &mut Vec<u8>,
    ) -> Result<(), Rejection> {
        let (start, name) = (out.len(), self.name);
        short::append_array(out, [self.id.0, 0, 0]);
        let unstorable = |error: &dyn Display| {
            Rejection::encoding_failed(format!("a key of {name} can't be stored: {error}"))
        };
        stored::append(key, out).map_err(|error| unstorable(&error))?;
        let readable = match self.reads_back || !self.has_types::<K, R>() {
            true => stored::check_appended::<K>(out, start + KEY_PREFIX_BYTES),
            false => Ok(()),
        };
        let of_parent = match &self.order {
            Some(order) if readable.is_ok() => {
                let placement = order.recode(out, start + KEY_PREFIX_BYTES);
                Some(placement.ok_or_else(|| unstorable(&"its form depends on its value"))?)
            }
            _ => None,
        };
        let stored = &mut out[start..];
        if stored.len() > MAX_KEY_BYTES {
            let what = format!("a key of {name}");
            return Err(Rejection::too_large(&what, stored.len() as u64, MAX_KEY_BYTES));
        }
        readable.map_err(|it| unstorable(&it))?;
        let typed: &dyn Any = &*self.typed;
        let Some(table) = typed.downcast_ref::<Table<K, R>>() else {
            let placed = self.typed.store_again(self, stored);
            let placed = placed.filter(|it| it[KEY_PREFIX_BYTES..] == stored[KEY_PREFIX_BYTES..]);
            stored.copy_from_slice(
                &placed.ok_or_else(|| unstorable(&"the table's type refuses it"))?,
            );
            return Ok(());
        };
        let placement = match table.placement {
            Some(place) => place(key),
            None => of_parent.unwrap_or_else(|| Placement::of_stored(&stored[KEY_PREFIX_BYTES..])),
        };
        stored[1..KEY_PREFIX_BYTES].copy_from_slice(&placement.slot.to_be_bytes());
        Ok(())
    }
}

#[cold]
fn unregistered(name: &str) -> Rejection {
    Rejection::new(Rejection::UNDECLARED_ACCESS)
        .with_detail(format!("the application has no table {name} with this key and row type"))
}

#[cold]
fn misfit(what: &str, schema: &TableSchema) -> RowError {
    RowError::new(format!("a stored {what} does not fit table {}", schema.name))
}

fn too_large(row: &[u8]) -> RowError {
    RowError::new(format!("the row has {} bytes, and the limit is {MAX_ROW_BYTES}", row.len()))
}

fn expect_end(mut cells: impl Iterator, columns: &[Column]) -> Result<(), RowError> {
    match cells.next() {
        None => Ok(()),
        Some(_) => Err(RowError::new(format!("expected only {} values", columns.len()))),
    }
}

/// Hides a table's key and row types.
trait TypedTable: Any + Send + Sync {
    fn encode_key(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError>;
    fn encode_row(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError>;
    /// Refuses a key and a row that have been encoded, for what neither shows alone.
    fn check(&self, _: &TableSchema, _key: &[u8], _row: &[u8]) -> Result<(), RowError> {
        Ok(())
    }
    fn decode_key(&self, schema: &TableSchema, key: &[u8], visit: Visit) -> Result<(), RowError>;
    fn decode_row(&self, schema: &TableSchema, row: &[u8], visit: Visit) -> Result<(), RowError>;
    fn export(
        &self,
        schema: &TableSchema,
        key: &[u8],
        row: &[u8],
        visit: Visit,
    ) -> Result<(), RowError>;
    fn lacks_defaults(&self, stored_fields: usize) -> bool;
    /// The stored form of each column of the key, and of at least the first `count` columns.
    fn split(&self, schema: &TableSchema, row: (&[u8], &[u8]), count: usize) -> Option<Fields>;
    fn store_again(&self, schema: &TableSchema, key: &[u8]) -> Option<Vec<u8>>;
    fn widen(&self, first: (&[u8], usize), current: Option<&[u8]>) -> Option<Vec<u8>>;
}

impl<K: Record, R: Record> TypedTable for Table<K, R> {
    fn encode_key(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let key: K = columns::read(schema.key_columns(), cells)?;
        out.clear();
        schema
            .append_key::<K, R>(&key, out)
            .map_err(|rejection| RowError::new(rejection.detail.unwrap_or_default()))
    }

    fn encode_row(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let row: R = columns::read(schema.row_columns(), cells)?;
        out.clear();
        columns::append_row(&row, out)
    }

    fn decode_key(&self, schema: &TableSchema, key: &[u8], visit: Visit) -> Result<(), RowError> {
        let key: K = schema.read_key(key)?;
        columns::write(&key, (schema.key_columns(), Purpose::Display), visit).map(drop)
    }

    fn decode_row(&self, schema: &TableSchema, row: &[u8], visit: Visit) -> Result<(), RowError> {
        let row: R = columns::read_row(row).ok_or_else(|| misfit("row", schema))?;
        columns::write(&row, (schema.row_columns(), Purpose::Display), visit).map(drop)
    }

    fn export(
        &self,
        schema: &TableSchema,
        key: &[u8],
        row: &[u8],
        visit: Visit,
    ) -> Result<(), RowError> {
        let row: R = columns::read_row(row).ok_or_else(|| misfit("row", schema))?;
        let (of_key, of_row) = schema.stored_forms.split_at(schema.key_column_count);
        export::write(&schema.read_key::<K>(key)?, (schema.key_columns(), of_key), visit)?;
        export::write(&row, (schema.row_columns(), of_row), visit)
    }

    fn store_again(&self, schema: &TableSchema, key: &[u8]) -> Option<Vec<u8>> {
        let (key, mut out) = (schema.read_key::<K>(key).ok()?, Vec::new());
        schema.append_key::<K, R>(&key, &mut out).ok().map(|()| out)
    }

    fn widen(&self, first: (&[u8], usize), current: Option<&[u8]>) -> Option<Vec<u8>> {
        narrower::widen::<R>(first, current)
    }

    fn lacks_defaults(&self, stored_fields: usize) -> bool {
        columns::lacks_defaults::<R>(stored_fields)
    }

    fn split(
        &self,
        schema: &TableSchema,
        (key, row): (&[u8], &[u8]),
        count: usize,
    ) -> Option<Fields> {
        let (mut fields, key) = (Fields::default(), key.get(KEY_PREFIX_BYTES..)?);
        match &schema.order {
            Some(order) => fields.add_key::<K>(&order.compact(key)?, schema.key_column_count)?,
            None => fields.add_key::<K>(key, schema.key_column_count)?,
        }
        fields.add_row::<R>(row, count.saturating_sub(schema.key_column_count))?;
        Some(fields)
    }
}
