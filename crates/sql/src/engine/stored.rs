//! Rows as the engine stores them: the key's columns, and then the others, each in the engine's own form.
//! A column that may be NULL begins with a flag. So does each element of an array, and each field.

use std::sync::Arc;

use ledgerline_api::erased::{
    self, ColumnKind, NO_COLUMNS, Padded, RowError, TableDefinition, TableId, append_stored,
};

use crate::code::Expr;
use crate::numeric::Numeric;
use crate::outcome::{Ran, Stop};
use crate::value::YEARS;
use crate::{Arena, Column, Kind, Row, TableSchema, Type, Value, run};

const UNREADABLE: Stop = Stop("encoding_failed");

pub(super) struct StoredTable {
    pub id: TableId,
    /// The columns in the engine's order, which begins with the key's.
    order: Vec<usize>,
    /// Those after the key.
    others: Vec<StoredColumn>,
}

/// What it takes to read or write a column, side by side.
struct StoredColumn {
    number: usize,
    form: Form,
    nullable: bool,
    ty: Type,
    /// What a row has there if it is older than the column.
    filler: Option<Vec<u8>>,
}

/// The commonest columns are `NOT NULL`, and of these types.
#[derive(Clone, Copy)]
enum Form {
    Int,
    Text,
    Other,
}

impl StoredColumn {
    fn new(number: usize, column: &Column, arena: &Arena) -> StoredColumn {
        let form = match column.ty.kind {
            Kind::Integer | Kind::Bigint if column.not_null => Form::Int,
            Kind::Text if column.not_null => Form::Text,
            _ => Form::Other,
        };
        let (ty, nullable) = (column.ty.clone(), !column.not_null);
        StoredColumn { number, form, nullable, ty, filler: filler(column, arena) }
    }
}

/// The stored form of a column's constant default, or else of NULL, if the column allows that.
pub(super) fn filler(column: &Column, arena: &Arena) -> Option<Vec<u8>> {
    let value = match &column.default {
        Some(default) if default.any(&|expr| matches!(expr, Expr::Now)) => return None,
        Some(default) => run::evaluate(default, &mut [], arena).ok()?,
        None => Value::Null,
    };
    let checks = column.ty.domain.as_ref().map_or(&[][..], |domain| &domain.checks);
    let is_allowed =
        !(value.is_null() && column.not_null) && run::check(checks, value, arena).is_ok();
    let mut stored = Vec::new();
    is_allowed.then(|| append_value(&value, (&column.ty, !column.not_null), &mut stored))?;
    Some(stored)
}

impl StoredTable {
    pub fn new(id: TableId, table: &TableSchema) -> StoredTable {
        let others = (0..table.row.fields.len()).filter(|column| !table.key.contains(column));
        let order = table.key.iter().copied().chain(others.clone()).collect();
        let arena = Arena::default();
        let others =
            others.map(|number| StoredColumn::new(number, &table.row.fields[number], &arena));
        StoredTable { id, order, others: others.collect() }
    }

    pub fn position_of(&self, column: usize) -> usize {
        self.order.iter().position(|&other| other == column).expect("every column has a place")
    }

    pub fn definition(&'static self, table: &'static TableSchema) -> TableDefinition {
        let columns = self.order.iter().map(|&column| &table.row.fields[column]);
        let refusers = table.row.fields.iter().filter(|column| refuses_null(&column.ty));
        TableDefinition {
            name: &table.row.name,
            columns: columns.map(|each| column(&each.name, &each.ty, !each.not_null)).collect(),
            key_columns: table.key.len(),
            parent_columns: table.parent_columns,
            fillers: self.others.iter().map(|column| column.filler.clone()).collect(),
            check: Arc::new(move |key, row, unchecked_nulls| {
                self.check_loaded(table, (key, row), unchecked_nulls)
            }),
            null_refusers: refusers.map(|column| &*column.name).collect(),
        }
    }

    /// Appends all but the key.
    #[inline(always)]
    pub fn append_row(&self, row: Row, out: &mut Vec<u8>) {
        if self.others.is_empty() {
            out.extend_from_slice(NO_COLUMNS);
        }
        for column in &self.others {
            match (column.form, &row[column.number]) {
                (Form::Int, Value::Int(value)) => append_stored(value, out),
                (Form::Text, Value::Text(text)) => append_stored(text, out),
                (_, value) => append_value(value, (&column.ty, column.nullable), out),
            }
        }
    }

    /// The row with this key and these other columns.
    #[inline(always)]
    pub fn read_row<'a>(
        &self,
        (key, others): (&[Value<'a>], &[u8]),
        arena: &'a Arena,
    ) -> Ran<'static, Row<'a>> {
        // Text borrows from these bytes, and the engine's may move when the event writes.
        let mut bytes = arena.padded(if others == NO_COLUMNS { &[] } else { others });
        let row = arena.nulls(self.order.len())?;
        for (&column, value) in self.order.iter().zip(key) {
            row[column] = *value;
        }
        for column in &self.others {
            if bytes.is_used_up() {
                std::hint::cold_path();
                bytes = arena.padded(column.filler.as_ref().ok_or(UNREADABLE)?);
            }
            let value = &mut row[column.number];
            match column.form {
                Form::Int => *value = Value::Int(bytes.read().ok_or(UNREADABLE)?),
                Form::Text => *value = Value::Text(bytes.read().ok_or(UNREADABLE)?),
                Form::Other => take_value(value, (&column.ty, column.nullable), &mut bytes, arena)?,
            }
        }
        Ok(row)
    }

    /// A row from a file must be one that an `INSERT` could have made.
    fn check_loaded(
        &self,
        table: &'static TableSchema,
        (key, others): (&[u8], &[u8]),
        unchecked_nulls: &[&str],
    ) -> Result<(), RowError> {
        let arena = Arena::default();
        let broken =
            |column, stop: Stop| RowError { column, problem: format!("it breaks {}", stop.0) };
        let row = read_key(table, key, &arena).and_then(|key| self.read_row((key, others), &arena));
        let row = row.map_err(|stop| broken(None, stop))?;
        for (value, field) in row.iter().zip(&table.row.fields) {
            let checks_null = !unchecked_nulls.contains(&&*field.name);
            check_value(*value, (&field.ty, checks_null), &arena)
                .map_err(|stop| broken(Some(&field.name), stop))?;
        }
        run::check(&table.checks, Value::Row(row), &arena).map_err(|stop| broken(None, stop))
    }
}

fn column(name: &'static str, ty: &'static Type, nullable: bool) -> erased::Column {
    let kind = match &ty.kind {
        Kind::Boolean => ColumnKind::Bool,
        Kind::Integer | Kind::Bigint => ColumnKind::I64,
        Kind::Numeric(Some((_, scale))) => ColumnKind::Decimal(*scale),
        Kind::Text => ColumnKind::Text,
        Kind::Uuid => ColumnKind::Uuid,
        Kind::Time => ColumnKind::Timestamp,
        Kind::Array(element) => {
            ColumnKind::List(Box::leak(column("element", element, true).into()))
        }
        Kind::Row(composite) => {
            let fields = composite.fields.iter().map(|field| column(&field.name, &field.ty, true));
            ColumnKind::Struct(Vec::from_iter(fields).leak())
        }
        Kind::Numeric(None) | Kind::Literal => unreachable!("no column has the type {ty}"),
    };
    erased::Column::new(name, kind, nullable)
}

fn refuses_null(ty: &Type) -> bool {
    let ty = if let Kind::Array(element) = &ty.kind { element } else { ty };
    check_value(Value::Null, (ty, true), &Arena::default()).is_err()
}

fn check_value<'a>(
    value: Value<'a>,
    (ty, checks_null): (&'a Type, bool),
    arena: &'a Arena,
) -> Ran<'a, ()> {
    match (value, &ty.kind) {
        (Value::Null, _) if !checks_null => return Ok(()),
        (Value::Int(value), Kind::Integer) if i32::try_from(value).is_err() => {
            return Err(Stop("the range of integer"));
        }
        (Value::Numeric(..), &Kind::Numeric(Some((precision, scale))))
            if Numeric::of(&value)
                .is_none_or(|number| number.fitted(precision, scale).is_err()) =>
        {
            return Err(Stop("its precision"));
        }
        (Value::Text(text), _) if text.contains('\0') => return Err(Stop("the ban on U+0000")),
        (Value::Time(time), _) if !YEARS.contains(&time) => {
            return Err(Stop("the range of years, 1 to 9999"));
        }
        (Value::Array(elements), Kind::Array(element)) => {
            elements
                .iter()
                .try_for_each(|value| check_value(*value, (element, checks_null), arena))?;
        }
        (Value::Row(values), Kind::Row(composite)) => {
            // As in PostgreSQL, a field that was never assigned is NULL, and may be stored, whatever its domain.
            let mut fields = values.iter().zip(&composite.fields);
            fields.try_for_each(|(value, field)| check_value(*value, (&field.ty, false), arena))?;
        }
        _ => {}
    }
    ty.domain.as_ref().map_or(Ok(()), |domain| run::check(&domain.checks, value, arena))
}

/// Appends the columns of a key or of an index's value, or the first of them. None is NULL.
#[inline]
pub(super) fn append_key(key: &[Value], out: &mut Vec<u8>) {
    key.iter().for_each(|value| append_scalar(value, out));
}

/// Reads what [`append_key`] has written of a whole key.
pub(super) fn read_key<'a>(
    table: &TableSchema,
    key: &[u8],
    arena: &'a Arena,
) -> Ran<'static, Row<'a>> {
    let values = arena.nulls(table.key.len())?;
    let mut bytes = arena.padded(key);
    for (value, &column) in values.iter_mut().zip(&table.key) {
        take_value(value, (&table.row.fields[column].ty, false), &mut bytes, arena)?;
    }
    Ok(values)
}

#[inline(always)]
fn append_scalar(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Int(value) | Value::Time(value) => append_stored(value, out),
        Value::Text(text) => append_stored(text, out),
        Value::Bool(value) => append_stored(value, out),
        Value::Numeric(units, _) => append_stored(&i128::from_le_bytes(*units), out),
        Value::Uuid(uuid) => append_stored(uuid, out),
        _ => unreachable!("{value:?} is not stored"),
    }
}

#[inline(never)]
fn append_value(value: &Value, (ty, nullable): (&Type, bool), out: &mut Vec<u8>) {
    if nullable {
        out.push(u8::from(!value.is_null()));
    }
    match (value, &ty.kind) {
        (Value::Int(_), Kind::Integer | Kind::Bigint) | (Value::Text(_), Kind::Text) => {
            append_scalar(value, out);
        }
        (Value::Null, _) if nullable => {}
        _ => append_rarer(value, ty, out),
    }
}

#[inline(never)]
fn append_rarer(value: &Value, ty: &Type, out: &mut Vec<u8>) {
    match (value, &ty.kind) {
        (Value::Array(elements), Kind::Array(element)) => {
            append_stored(&elements.len(), out);
            elements.iter().for_each(|value| append_value(value, (element, true), out));
        }
        (Value::Row(values), Kind::Row(composite)) => {
            for (value, field) in values.iter().zip(&composite.fields) {
                append_value(value, (&field.ty, true), out);
            }
        }
        (Value::Numeric(_, scale), Kind::Numeric(Some((_, own)))) if *scale == u16::from(*own) => {
            append_scalar(value, out);
        }
        (Value::Bool(_), Kind::Boolean)
        | (Value::Uuid(_), Kind::Uuid)
        | (Value::Time(_), Kind::Time) => {
            append_scalar(value, out);
        }
        _ => unreachable!("the compiler has converted {value:?} to {ty}"),
    }
}

/// Leaves `value` as it is if the stored one is NULL.
#[inline(never)]
fn take_value<'a>(
    value: &mut Value<'a>,
    (ty, nullable): (&Type, bool),
    bytes: &mut Padded<'a>,
    arena: &'a Arena,
) -> Ran<'static, ()> {
    if nullable && !bytes.read::<bool>().ok_or(UNREADABLE)? {
        return Ok(());
    }
    *value = match &ty.kind {
        Kind::Integer | Kind::Bigint => Value::Int(bytes.read().ok_or(UNREADABLE)?),
        Kind::Text => Value::Text(bytes.read().ok_or(UNREADABLE)?),
        _ => take_rarer(ty, bytes, arena)?,
    };
    Ok(())
}

#[inline(never)]
fn take_rarer<'a>(ty: &Type, bytes: &mut Padded<'a>, arena: &'a Arena) -> Ran<'static, Value<'a>> {
    let value = match &ty.kind {
        Kind::Boolean => bytes.read().map(Value::Bool),
        Kind::Uuid => bytes.read().map(Value::Uuid),
        Kind::Time => bytes.read().map(Value::Time),
        &Kind::Numeric(Some((_, scale))) => {
            bytes.read().map(|units: i128| Value::Numeric(units.to_le_bytes(), scale.into()))
        }
        Kind::Array(element) => {
            let count = bytes.read().filter(|&count| count <= bytes.value().len());
            let elements = arena.nulls(count.ok_or(UNREADABLE)?)?;
            for value in elements.iter_mut() {
                take_value(value, (element, true), bytes, arena)?;
            }
            Some(Value::Array(elements))
        }
        Kind::Row(composite) => {
            let values = arena.nulls(composite.fields.len())?;
            for (value, field) in values.iter_mut().zip(&composite.fields) {
                take_value(value, (&field.ty, true), bytes, arena)?;
            }
            Some(Value::Row(values))
        }
        _ => None,
    };
    value.ok_or(UNREADABLE)
}
