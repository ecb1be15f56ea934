//! A table that is defined by a list of columns, and not by Rust types.
//!
//! It is stored as a struct with those columns would be. A row ends early if it is older than a column.

use std::any::TypeId;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Cells, TableSchema, TypedTable, Visit, misfit};
use crate::columns::{Cell, Column, ColumnKind, Fields, OwnedCell, RowError, StoredForm, convert};
use crate::erased::{KEY_PREFIX_BYTES, MAX_KEY_BYTES, TableId};
use crate::{Decimal, Placement, Timestamp, Uuid, stored};

/// The row of a table that has only its key, because a stored row is never empty. No column is stored so,
/// and so the table can gain columns.
pub const NO_COLUMNS: &[u8] = &[0x80];

/// Says what is wrong with a row from a file, given the compact forms of its key and of the rest, and the
/// columns in which NULL passes any domain.
pub type RowCheck = Arc<dyn Fn(&[u8], &[u8], &[&str]) -> Result<(), RowError> + Send + Sync>;

/// A table of a language other than Rust.
pub struct TableDefinition {
    /// Its name.
    pub name: &'static str,
    /// Those of the key come first. They hold no unsigned integers, wide integers or bytes.
    pub columns: Vec<Column>,
    /// How many are in the key.
    pub key_columns: usize,
    /// If it is ordered, how many of those are the parent.
    pub parent_columns: Option<usize>,
    /// For each column after the key, the stored form of what a row has there if it is older than the column.
    pub fillers: Vec<Option<Vec<u8>>>,
    /// The constraints that its columns' kinds do not express.
    pub check: RowCheck,
    /// The columns whose domains forbid NULL, in themselves or in their elements.
    pub null_refusers: Vec<&'static str>,
}

struct Dynamic {
    check: RowCheck,
    /// Those of the columns after the key.
    fillers: Vec<Option<Vec<u8>>>,
}

/// Appends the stored form of one value of a column.
#[inline(always)]
pub fn append_stored(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) {
    stored::append(value, out).expect("a plain value can be written to memory");
}

/// Reads such a value from the front of `bytes`.
#[inline(always)]
fn take_stored<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

impl TableSchema {
    pub(crate) fn of_definition(id: TableId, table: TableDefinition) -> Result<Self, String> {
        let TableDefinition { name, columns, key_columns, parent_columns, fillers, check, .. } =
            table;
        let stored_forms = Vec::from_iter(columns.iter().map(form_of));
        let typed = Arc::new(Dynamic { check, fillers });
        let types = (TypeId::of::<Dynamic>(), TypeId::of::<Dynamic>());
        let mut schema = Self::plain(id, name, (columns, stored_forms, key_columns), types, typed);
        schema.null_refusers = table.null_refusers;
        parent_columns.map(|count| schema.order_under(count)).transpose()?;
        Ok(schema)
    }

    /// Whether it is defined by its columns.
    pub(super) fn is_dynamic(&self) -> bool {
        self.types == TypeId::of::<Dynamic>()
    }

    /// Replaces `out` with the stored key whose columns `append` writes in their compact form. In an
    /// ordered table, those may be only the first ones, with the parent. `None` if it is too long.
    #[inline]
    pub fn store_key(&self, out: &mut Vec<u8>, append: impl FnOnce(&mut Vec<u8>)) -> Option<()> {
        out.clear();
        out.extend_from_slice(&[self.id.0, 0, 0]);
        append(out);
        let placement = match &self.order {
            Some(order) => order.recode(out, KEY_PREFIX_BYTES)?,
            None => Placement::of_stored(&out[KEY_PREFIX_BYTES..]),
        };
        out[1..KEY_PREFIX_BYTES].copy_from_slice(&placement.slot.to_be_bytes());
        (out.len() <= MAX_KEY_BYTES).then_some(())
    }

    /// The compact form of a stored key's columns.
    pub fn compact_key(&self, key: &[u8]) -> Option<Vec<u8>> {
        let own = key.get(KEY_PREFIX_BYTES..).filter(|_| key[0] == self.id.0)?;
        self.order.as_ref().map_or_else(|| Some(own.to_vec()), |order| order.compact(own))
    }
}

/// Only a key's columns need theirs, to be ordered.
fn form_of(column: &Column) -> StoredForm {
    match column.kind {
        ColumnKind::Bool => StoredForm::at::<bool>(&[]),
        ColumnKind::I64 => StoredForm::at::<i64>(&[]),
        ColumnKind::Text => StoredForm::at::<String>(&[]),
        ColumnKind::Decimal(_) => StoredForm::at::<Decimal<0>>(&[]),
        ColumnKind::Timestamp => StoredForm::at::<Timestamp>(&[]),
        ColumnKind::Uuid => StoredForm::at::<Uuid>(&[]),
        _ => StoredForm::default(),
    }
}

/// Converts a cell for each column, and appends it.
pub(super) fn append_cells(
    columns: &[Column],
    cells: Cells,
    out: &mut Vec<u8>,
) -> Result<(), RowError> {
    columns.iter().try_for_each(|column| {
        let cell = cells.next().ok_or_else(|| RowError::new("the value is missing"));
        let appended = cell.and_then(|cell| match (cell, column.kind.parts()) {
            (Cell::Null, _) => append_cell(column, cell, out),
            (_, []) => append_cell(column, convert::scalar(column.kind, cell)?, out),
            _ => append_cell(column, convert::any(column.kind, cell)?.cell(), out),
        });
        appended.map_err(|error| error.in_column(column))
    })
}

fn append_cell(column: &Column, cell: Cell, out: &mut Vec<u8>) -> Result<(), RowError> {
    let refusal = || convert::misfit(column.kind, cell);
    out.extend(column.nullable.then_some(u8::from(cell != Cell::Null)));
    match (column.kind, cell) {
        (_, Cell::Null) if column.nullable => {}
        (_, Cell::Null) => return Err(RowError::new("it cannot be null")),
        (ColumnKind::Bool, Cell::Bool(value)) => append_stored(&value, out),
        (ColumnKind::I64, Cell::I64(value)) => append_stored(&value, out),
        (ColumnKind::I64, Cell::U64(value)) => {
            append_stored(&i64::try_from(value).map_err(|_| refusal())?, out);
        }
        (ColumnKind::Text, Cell::Text(text)) => append_stored(text, out),
        (ColumnKind::Decimal(_), Cell::Decimal(units, _)) => append_stored(&units, out),
        (ColumnKind::Timestamp, Cell::Timestamp(time)) => append_stored(&time, out),
        (ColumnKind::Uuid, Cell::Uuid(uuid)) => append_stored(&uuid, out),
        (ColumnKind::List(item), Cell::List(items)) => {
            append_stored(&items.len(), out);
            items.iter().try_for_each(|each| append_cell(item, each.cell(), out))?;
        }
        (ColumnKind::Struct(fields), Cell::Struct(members)) => {
            for field in fields {
                let member = members.iter().find(|(name, _)| *name == field.name);
                append_cell(field, member.map_or(Cell::Null, |(_, value)| value.cell()), out)?;
            }
        }
        _ => return Err(refusal()),
    }
    Ok(())
}

/// Gives `visit` the cell at the front of `bytes`.
fn take_cell(column: &Column, bytes: &mut &[u8], visit: Visit) -> Option<()> {
    let owned = |part, bytes: &mut &[u8]| {
        let mut owned = None;
        take_cell(part, bytes, &mut |cell| owned = Some(OwnedCell::from(cell))).and(owned)
    };
    match column.kind {
        _ if column.nullable && !take_stored::<bool>(bytes)? => visit(Cell::Null),
        ColumnKind::Bool => visit(Cell::Bool(take_stored(bytes)?)),
        ColumnKind::I64 => visit(Cell::I64(take_stored(bytes)?)),
        ColumnKind::Text => visit(Cell::Text(take_stored(bytes)?)),
        ColumnKind::Decimal(places) => visit(Cell::Decimal(take_stored(bytes)?, places)),
        ColumnKind::Timestamp => visit(Cell::Timestamp(take_stored(bytes)?)),
        ColumnKind::Uuid => visit(Cell::Uuid(take_stored(bytes)?)),
        ColumnKind::List(item) => {
            let items = (0..take_stored::<usize>(bytes)?).map(|_| owned(item, bytes));
            visit(Cell::List(&items.collect::<Option<Vec<_>>>()?));
        }
        ColumnKind::Struct(fields) => {
            let members = fields.iter().map(|field| Some((field.name, owned(field, bytes)?)));
            visit(Cell::Struct(&members.collect::<Option<Vec<_>>>()?));
        }
        ColumnKind::U64 | ColumnKind::I128 | ColumnKind::U128 | ColumnKind::Bytes => return None,
    }
    Some(())
}

/// Gives `visit` the cell of each column, and `whole` its stored form. Those beyond the end get their fillers.
fn take_cells<'b>(
    (columns, fillers): (&[Column], &'b [Option<Vec<u8>>]),
    mut bytes: &'b [u8],
    visit: Visit,
    mut whole: impl FnMut(&[u8]),
) -> Option<()> {
    for (position, column) in columns.iter().enumerate() {
        if bytes.is_empty() {
            bytes = fillers.get(position)?.as_ref()?;
        }
        let start = bytes;
        take_cell(column, &mut bytes, visit)?;
        whole(&start[..start.len() - bytes.len()]);
    }
    bytes.is_empty().then_some(())
}

fn stored_columns(row: &[u8]) -> &[u8] {
    if row == NO_COLUMNS { &[] } else { row }
}

impl TypedTable for Dynamic {
    fn encode_key(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        let mut appended = Ok(());
        let stored =
            schema.store_key(out, |out| appended = append_cells(schema.key_columns(), cells, out));
        appended?;
        stored.ok_or_else(|| RowError::new(format!("the key has over {MAX_KEY_BYTES} bytes")))
    }

    fn encode_row(
        &self,
        schema: &TableSchema,
        cells: Cells,
        out: &mut Vec<u8>,
    ) -> Result<(), RowError> {
        out.clear();
        append_cells(schema.row_columns(), cells, out)?;
        if out.is_empty() {
            out.extend_from_slice(NO_COLUMNS);
        }
        Ok(())
    }

    fn check(&self, schema: &TableSchema, key: &[u8], row: &[u8]) -> Result<(), RowError> {
        let key = schema.compact_key(key).ok_or_else(|| misfit("key", schema))?;
        (self.check)(&key, row, &schema.unchecked_nulls)
    }

    fn decode_key(&self, schema: &TableSchema, key: &[u8], visit: Visit) -> Result<(), RowError> {
        let taken = schema
            .compact_key(key)
            .and_then(|key| take_cells((schema.key_columns(), &[]), &key, visit, |_| {}));
        taken.ok_or_else(|| misfit("key", schema))
    }

    fn decode_row(&self, schema: &TableSchema, row: &[u8], visit: Visit) -> Result<(), RowError> {
        take_cells((schema.row_columns(), &self.fillers), stored_columns(row), visit, |_| {})
            .ok_or_else(|| misfit("row", schema))
    }

    fn export(
        &self,
        schema: &TableSchema,
        key: &[u8],
        row: &[u8],
        visit: Visit,
    ) -> Result<(), RowError> {
        self.decode_key(schema, key, visit)?;
        self.decode_row(schema, row, visit)
    }

    fn lacks_defaults(&self, stored_fields: usize) -> bool {
        self.fillers.iter().skip(stored_fields).any(Option::is_none)
    }

    fn split(
        &self,
        schema: &TableSchema,
        (key, row): (&[u8], &[u8]),
        count: usize,
    ) -> Option<Fields> {
        let (mut fields, key) = (Fields::default(), schema.compact_key(key)?);
        take_cells((schema.key_columns(), &[]), &key, &mut |_| {}, |field| fields.push(field))?;
        if count > schema.key_column_count {
            let columns = (schema.row_columns(), &self.fillers[..]);
            take_cells(columns, stored_columns(row), &mut |_| {}, |field| fields.push(field))?;
        }
        Some(fields)
    }

    fn store_again(&self, schema: &TableSchema, key: &[u8]) -> Option<Vec<u8>> {
        let (compact, mut out) = (schema.compact_key(key)?, Vec::new());
        schema.store_key(&mut out, |out| out.extend(compact)).map(|()| out)
    }

    fn widen(&self, _: (&[u8], usize), _: Option<&[u8]>) -> Option<Vec<u8>> {
        None
    }
}
