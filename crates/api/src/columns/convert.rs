//! Turning a cell from a file or a request into one of its column's kind. No value changes by it.
//!
//! A cell that has no such conversion passes as it is, for the application's type to refuse.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde_json::value::RawValue;

use super::{Cell, ColumnKind, OwnedCell, RowError};
use crate::{ParseDecimalError, ParseTimestampError, Timestamp, Uuid, decimal};

/// Converts a cell for a kind that is not [composite](ColumnKind::is_composite).
#[inline]
pub(crate) fn scalar(kind: ColumnKind, cell: Cell) -> Result<Cell, RowError> {
    let converted = match (kind, cell) {
        (ColumnKind::Text, _) => Some(cell),
        (_, Cell::Text(text)) => parse(kind, text),
        (ColumnKind::Decimal(places), _) => rescale(cell, places),
        (ColumnKind::Uuid, Cell::Bytes(bytes)) => Uuid::from_slice(bytes).ok().map(Cell::Uuid),
        _ => Some(cell),
    };
    converted.ok_or_else(|| misfit(kind, cell))
}

/// Converts a cell for any kind.
pub(crate) fn any(kind: ColumnKind, cell: Cell) -> Result<OwnedCell, RowError> {
    match (kind, cell) {
        (ColumnKind::Bytes, Cell::Text(text)) => {
            parse_bytes(text).map(OwnedCell::Bytes).ok_or_else(|| misfit(kind, cell))
        }
        (ColumnKind::List(_) | ColumnKind::Struct(_), Cell::Text(json)) => parse_json(kind, json),
        (ColumnKind::List(item), Cell::List(items)) => {
            let items = items.iter().map(|it| any(item.kind, it.cell()));
            items.collect::<Result<_, _>>().map(OwnedCell::List)
        }
        (ColumnKind::Struct(_), Cell::Struct(members)) => {
            fields(kind, members.iter().map(|(name, it)| (name, it.cell())), any)
        }
        _ => scalar(kind, cell).map(Into::into),
    }
}

fn parse(kind: ColumnKind, text: &str) -> Option<Cell<'_>> {
    match kind {
        ColumnKind::Bool => text.parse().ok().map(Cell::Bool),
        ColumnKind::I64 => text.parse().ok().map(Cell::I64),
        ColumnKind::U64 => text.parse().ok().map(Cell::U64),
        ColumnKind::I128 => text.parse().ok().map(Cell::I128),
        ColumnKind::U128 => text.parse().ok().map(Cell::U128),
        ColumnKind::Uuid => text.parse().ok().map(Cell::Uuid),
        ColumnKind::Decimal(places) => Some(Cell::Decimal(decimal::parse(text, places)?, places)),
        ColumnKind::Timestamp => {
            let (time, is_exact) = Timestamp::parse(text)?;
            is_exact.then_some(Cell::Timestamp(time))
        }
        _ => Some(Cell::Text(text)),
    }
}

fn rescale(cell: Cell, places: u8) -> Option<Cell> {
    let (units, from) = match cell {
        Cell::I64(whole) => (whole.into(), 0),
        Cell::U64(whole) => (whole.into(), 0),
        Cell::Decimal(units, from) => (units, from),
        _ => return Some(cell),
    };
    Some(Cell::Decimal(decimal::rescale(units, from.into(), places)?, places))
}

/// Reads `\x` and hexadecimal digits, or else base64, which has no backslash.
fn parse_bytes(text: &str) -> Option<Vec<u8>> {
    let Some(digits) = text.strip_prefix(r"\x") else { return STANDARD.decode(text).ok() };
    let (pairs, []) = digits.as_bytes().as_chunks() else { return None };
    let digit = |digit: u8| char::from(digit).to_digit(16);
    pairs.iter().map(|&[high, low]| Some((digit(high)? << 4 | digit(low)?) as u8)).collect()
}

/// Numbers are taken from the text itself, so none is rounded on its way.
fn parse_json(kind: ColumnKind, json: &str) -> Result<OwnedCell, RowError> {
    let refuse = |_| misfit(kind, Cell::Text(json));
    match kind {
        _ if json == "null" => Ok(Cell::Null.into()),
        ColumnKind::List(item) => {
            let items: Vec<&RawValue> = serde_json::from_str(json).map_err(refuse)?;
            let items = items.into_iter().map(|it| parse_json(item.kind, it.get()));
            items.collect::<Result<_, _>>().map(OwnedCell::List)
        }
        ColumnKind::Struct(_) => {
            let members: BTreeMap<String, &RawValue> =
                serde_json::from_str(json).map_err(refuse)?;
            fields(kind, members.iter().map(|(name, it)| (name, it.get())), parse_json)
        }
        _ if json.starts_with('"') || matches!(kind, ColumnKind::Text | ColumnKind::Bytes) => {
            any(kind, Cell::Text(&serde_json::from_str::<String>(json).map_err(refuse)?))
        }
        _ => any(kind, Cell::Text(json)),
    }
}

/// Converts a struct's members. The application's type decides which may be missing.
fn fields<T>(
    kind: ColumnKind,
    members: impl Iterator<Item = (impl AsRef<str>, T)>,
    convert: impl Fn(ColumnKind, T) -> Result<OwnedCell, RowError>,
) -> Result<OwnedCell, RowError> {
    let members = members.map(|(name, value)| {
        let name = name.as_ref();
        let field = kind.parts().iter().find(|field| field.name == name);
        let field = field.ok_or_else(|| RowError::new(format!("it has no field `{name:.80}`")))?;
        let value = convert(field.kind, value);
        Ok((field.name, value.map_err(|it| RowError::new(format!("in `{name}`, {it}")))?))
    });
    members.collect::<Result<_, _>>().map(OwnedCell::Struct)
}

#[cold]
pub(crate) fn misfit(kind: ColumnKind, cell: Cell) -> RowError {
    let found = format!("found \"{cell:.80}\"");
    let expected = match kind {
        ColumnKind::Bool => "true or false",
        ColumnKind::I64 => "an integer that fits in 64 bits",
        ColumnKind::U64 => "an integer from 0 that fits in 64 bits",
        ColumnKind::Text => "text",
        ColumnKind::I128 => "an integer that fits in 128 bits",
        ColumnKind::U128 => "an integer from 0 that fits in 128 bits",
        ColumnKind::Uuid => "a UUID",
        ColumnKind::Bytes => r"bytes, as `\x` and hexadecimal digits, or in JSON as base64",
        ColumnKind::List(_) => "a JSON array, as SQL's to_json or Python's json.dumps writes it",
        ColumnKind::Struct(_) => "a JSON object, as SQL's to_json or Python's json.dumps writes it",
        ColumnKind::Decimal(places) => {
            return RowError::new(format!("{}, {found}", ParseDecimalError(places)));
        }
        ColumnKind::Timestamp => {
            return RowError::new(format!("{ParseTimestampError}, in whole microseconds, {found}"));
        }
    };
    RowError::new(format!("expected {expected}, {found}"))
}
