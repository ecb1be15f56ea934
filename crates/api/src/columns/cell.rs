//! One column's value in one row, and its forms as text and as JSON.

use std::fmt::{self, Display};

use base64::display::Base64Display;
use base64::engine::general_purpose::STANDARD;
use serde::{Serialize, Serializer};
use serde_json::Value;

use super::RowError;
use crate::rules::Rules;
use crate::{Timestamp, Uuid, decimal};

/// One column's value in one row. It displays as an unquoted CSV field, and serializes as the
/// HTTP API shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cell<'a> {
    /// No value.
    Null,
    /// `true` or `false`.
    Bool(bool),
    /// A signed integer.
    I64(i64),
    /// An unsigned integer.
    U64(u64),
    /// Text.
    Text(&'a str),
    /// A wide signed integer.
    I128(i128),
    /// A wide unsigned integer.
    U128(u128),
    /// A decimal's units, and its places.
    Decimal(i128, u8),
    /// A moment in UTC.
    Timestamp(Timestamp),
    /// A UUID.
    Uuid(Uuid),
    /// Any bytes.
    Bytes(&'a [u8]),
    /// A list's items.
    List(&'a [OwnedCell]),
    /// A struct's fields, each with its name.
    Struct(&'a [(&'static str, OwnedCell)]),
}

/// A [`Cell`] that borrows nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwnedCell {
    /// One of a fixed size.
    Plain(Cell<'static>),
    /// Text.
    Text(String),
    /// Any bytes.
    Bytes(Vec<u8>),
    /// A list's items.
    List(Vec<OwnedCell>),
    /// A struct's fields, each with its name.
    Struct(Vec<(&'static str, OwnedCell)>),
}

impl<'a> Cell<'a> {
    /// A float as a decimal with so many places, unless it has more or may have been rounded.
    pub fn decimal_of_float(value: f64, places: u8) -> Option<Self> {
        decimal::of_float(value, places, Rules::Second).map(|units| Self::Decimal(units, places))
    }

    pub(crate) fn from_json(json: &'a Value) -> Result<Self, RowError> {
        let cell = match json {
            Value::Null => Some(Self::Null),
            Value::Bool(value) => Some(Self::Bool(*value)),
            Value::String(text) => Some(Self::Text(text)),
            other => other.as_u64().map(Self::U64).or(other.as_i64().map(Self::I64)),
        };
        cell.ok_or_else(|| {
            RowError::new(match json {
                Value::Number(_) => "expected an integer of up to 64 bits, or else a string",
                _ => "expected an integer, a string or a boolean",
            })
        })
    }
}

impl OwnedCell {
    /// Borrows it.
    pub fn cell(&self) -> Cell<'_> {
        match self {
            Self::Plain(cell) => *cell,
            Self::Text(text) => Cell::Text(text),
            Self::Bytes(bytes) => Cell::Bytes(bytes),
            Self::List(items) => Cell::List(items),
            Self::Struct(fields) => Cell::Struct(fields),
        }
    }
}

impl From<Cell<'_>> for OwnedCell {
    fn from(cell: Cell) -> OwnedCell {
        match cell {
            Cell::Null => Self::Plain(Cell::Null),
            Cell::Bool(value) => Self::Plain(Cell::Bool(value)),
            Cell::I64(value) => Self::Plain(Cell::I64(value)),
            Cell::U64(value) => Self::Plain(Cell::U64(value)),
            Cell::I128(value) => Self::Plain(Cell::I128(value)),
            Cell::U128(value) => Self::Plain(Cell::U128(value)),
            Cell::Decimal(units, places) => Self::Plain(Cell::Decimal(units, places)),
            Cell::Timestamp(time) => Self::Plain(Cell::Timestamp(time)),
            Cell::Uuid(uuid) => Self::Plain(Cell::Uuid(uuid)),
            Cell::Text(text) => Self::Text(text.into()),
            Cell::Bytes(bytes) => Self::Bytes(bytes.into()),
            Cell::List(items) => Self::List(items.into()),
            Cell::Struct(fields) => Self::Struct(fields.into()),
        }
    }
}

impl Display for Cell<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Null => Ok(()),
            Self::Bool(value) => value.fmt(formatter),
            Self::I64(value) => value.fmt(formatter),
            Self::U64(value) => value.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
            Self::I128(value) => value.fmt(formatter),
            Self::U128(value) => value.fmt(formatter),
            Self::Decimal(units, places) => decimal::format(*units, *places, formatter),
            Self::Timestamp(time) => time.fmt(formatter),
            Self::Uuid(uuid) => uuid.fmt(formatter),
            Self::Bytes(bytes) => {
                formatter.write_str(r"\x")?;
                bytes.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
            }
            Self::List(_) | Self::Struct(_) => {
                serde_json::to_string(self).map_err(|_| fmt::Error)?.fmt(formatter)
            }
        }
    }
}

impl Serialize for Cell<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Null => serializer.serialize_unit(),
            Self::Bool(value) => serializer.serialize_bool(value),
            Self::I64(value) => serializer.serialize_i64(value),
            Self::U64(value) => serializer.serialize_u64(value),
            Self::Text(text) => serializer.serialize_str(text),
            Self::I128(value) => serializer.serialize_i128(value),
            Self::U128(value) => serializer.serialize_u128(value),
            Self::Decimal(..) | Self::Timestamp(_) | Self::Uuid(_) => serializer.collect_str(self),
            Self::Bytes(bytes) => serializer.collect_str(&Base64Display::new(bytes, &STANDARD)),
            Self::List(items) => serializer.collect_seq(items.iter().map(OwnedCell::cell)),
            Self::Struct(fields) => {
                serializer.collect_map(fields.iter().map(|(name, value)| (name, value.cell())))
            }
        }
    }
}
