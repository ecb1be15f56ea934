//! An event's arguments on their way from its sequencer to its executor. Each value is a tag and then its
//! stored form, so that the executor need not parse JSON or check domains again.

use ledgerline_api::erased::{Padded, append_stored};
use smallvec::SmallVec;

use crate::{Arena, Column, Kind, Row, Type, Value, run};

const NULL: u8 = 0;
const BOOL: u8 = 1;
const INT: u8 = 2;
const NUMERIC: u8 = 3;
const LONG_NUMERIC: u8 = 4;
const TEXT: u8 = 5;
const UUID: u8 = 6;
const TIME: u8 = 7;
const ROW: u8 = 8;
const ARRAY: u8 = 9;

#[inline]
pub(super) fn pack(values: &[Value], out: &mut Vec<u8>) {
    append_stored(&values.len(), out);
    for value in values {
        match value {
            Value::Int(value) => append_stored(&(INT, value), out),
            Value::Text(text) => append_stored(&(TEXT, text), out),
            Value::Null | Value::Unknown => out.push(NULL),
            _ => pack_rarer(value, out),
        }
    }
}

#[inline(never)]
fn pack_rarer(value: &Value, out: &mut Vec<u8>) {
    match value {
        Value::Bool(value) => append_stored(&(BOOL, value), out),
        Value::Numeric(units, scale) => {
            append_stored(&(NUMERIC, i128::from_le_bytes(*units), scale), out);
        }
        Value::LongNumeric(units, scale) => append_stored(&(LONG_NUMERIC, units, scale), out),
        Value::Uuid(uuid) => append_stored(&(UUID, uuid), out),
        Value::Time(time) => append_stored(&(TIME, time), out),
        Value::Row(items) | Value::Array(items) => {
            out.push(if matches!(value, Value::Row(_)) { ROW } else { ARRAY });
            pack(items, out);
        }
        _ => unreachable!("the commoner values are packed first"),
    }
}

pub(super) fn unpack<'a>(bytes: &mut Padded<'a>, arena: &'a Arena) -> Option<Row<'a>> {
    let count = bytes.read().filter(|&count| count <= bytes.value().len())?;
    let values = arena.nulls(count).ok()?;
    for value in values.iter_mut() {
        *value = match bytes.read()? {
            NULL => continue,
            INT => Value::Int(bytes.read()?),
            TEXT => Value::Text(bytes.read()?),
            BOOL => Value::Bool(bytes.read()?),
            NUMERIC => Value::Numeric(bytes.read::<i128>()?.to_le_bytes(), bytes.read()?),
            LONG_NUMERIC => Value::LongNumeric(bytes.read()?, bytes.read()?),
            UUID => Value::Uuid(bytes.read()?),
            TIME => Value::Time(bytes.read()?),
            ROW => Value::Row(unpack(bytes, arena)?),
            ARRAY => Value::Array(unpack(bytes, arena)?),
            _ => return None,
        };
    }
    Some(values)
}

/// Appends bytes that two events share only if their arguments are equal in value, as `1.0` and `1.00` are.
/// A retry may meet another version, so they depend on no parameter's place or type, and leave out an
/// argument that is its default. The rows that remember ids hash these, so they never change.
pub(super) fn pack_by_value(fields: &[Column], values: Row, arena: &Arena, out: &mut Vec<u8>) {
    let mut named = SmallVec::<[_; 16]>::from_iter(fields.iter().zip(values));
    named.sort_unstable_by_key(|(field, _)| &field.name);
    for (field, value) in named {
        let start = out.len();
        append_stored(&(TEXT, &field.name), out);
        let value_start = out.len();
        append_by_value(value, &field.ty, arena, out);
        let end = out.len();
        let default = field.default.as_ref().map(|default| run::evaluate(default, &mut [], arena));
        append_by_value(
            &default.and_then(Result::ok).unwrap_or(Value::Null),
            &field.ty,
            arena,
            out,
        );
        out.truncate(if out[value_start..end] == out[end..] { start } else { end });
    }
    out.push(NULL);
}

fn append_by_value(value: &Value, ty: &Type, arena: &Arena, out: &mut Vec<u8>) {
    match (value, &ty.kind) {
        (Value::Null, _) => out.push(NULL),
        (Value::Row(values), Kind::Row(composite)) => {
            out.push(ROW);
            pack_by_value(&composite.fields, values, arena, out);
        }
        (Value::Array(elements), Kind::Array(element)) => {
            append_stored(&(ARRAY, elements.len()), out);
            elements.iter().for_each(|value| append_by_value(value, element, arena, out));
        }
        (Value::Text(text), _) => append_stored(&(TEXT, text), out),
        (Value::Int(value), _) => append_stored(&(TEXT, itoa::Buffer::new().format(*value)), out),
        (Value::Numeric(_, 1..) | Value::LongNumeric(_, 1..), _) => {
            let text = value.to_string();
            append_stored(&(TEXT, text.trim_end_matches('0').trim_end_matches('.')), out);
        }
        _ => append_stored(&(TEXT, value.to_string()), out),
    }
}
