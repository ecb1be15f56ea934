//! Sees a serde type as a flat list of columns, so that any table can be loaded, exported and shown.
//!
//! [`trace`] learns the columns from a type's `Deserialize`, [`read`] builds a value from cells,
//! and [`write`] takes one apart.

mod added;
mod form;
mod read;
mod trace;
mod write;

use std::fmt::{self, Display};

use serde::Serialize;
use serde_json::Value;

pub(crate) use self::added::{columns_after, lacks_defaults, read_first_columns, read_row};
pub(crate) use self::form::StoredForm;
pub(crate) use self::read::read;
pub(crate) use self::trace::trace;
pub(crate) use self::write::{Purpose, append_row, check_fields, write};

/// One column of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Column {
    /// Letters, digits, `_` and `-`.
    pub name: &'static str,
    /// What its cells hold.
    pub kind: ColumnKind,
    /// Whether a cell may be null. Never so in a key.
    pub nullable: bool,
    /// The width of an integer or a `char`.
    bits: u8,
    /// An enum's variants, which are stored by their positions.
    variants: &'static [&'static str],
}

impl Column {
    /// Whether this column reads what `earlier` stored as the same values.
    pub(crate) fn follows(&self, earlier: &Column) -> bool {
        Self { variants: earlier.variants, ..*self } == *earlier
            && self.variants.starts_with(earlier.variants)
            && self.variants.is_empty() == earlier.variants.is_empty()
    }

    /// The text of a made-up value. Numbers are of every magnitude, so some fit any type.
    pub(crate) fn sample(&self, random: u64) -> String {
        match (self.kind, self.variants) {
            (ColumnKind::Bool, _) => random.is_multiple_of(2).to_string(),
            (_, []) => (random >> (random % 64)).to_string(),
            (_, variants) => variants[random as usize % variants.len()].to_owned(),
        }
    }
}

/// What a column holds. The application's type may accept fewer values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum ColumnKind {
    /// `true` or `false`.
    Bool,
    /// A signed integer.
    I64,
    /// An unsigned integer.
    U64,
    /// Any Unicode text.
    Text,
}

/// One column's value in one row. It displays as an unquoted CSV field, and serializes as itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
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
}

impl<'a> Cell<'a> {
    pub(crate) fn from_json(json: &'a Value) -> Result<Self, RowError> {
        let cell = match json {
            Value::Null => Some(Self::Null),
            Value::Bool(value) => Some(Self::Bool(*value)),
            Value::String(text) => Some(Self::Text(text)),
            other => other.as_u64().map(Self::U64).or(other.as_i64().map(Self::I64)),
        };
        cell.ok_or_else(|| RowError::new("expected an integer, a string or a boolean"))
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
        }
    }
}

/// Cells or stored bytes don't fit their table. It displays as `column balance: ...`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowError {
    /// The column at fault, unless it is the row as a whole.
    pub column: Option<&'static str>,
    /// What is wrong.
    pub problem: String,
}

impl RowError {
    #[cold]
    pub(crate) fn new(problem: impl Display) -> Self {
        Self { column: None, problem: problem.to_string() }
    }

    pub(crate) fn in_column(self, column: &Column) -> Self {
        Self { column: Some(column.name), ..self }
    }
}

impl Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.column {
            Some(column) => write!(formatter, "column {column}: {}", self.problem),
            None => formatter.write_str(&self.problem),
        }
    }
}

impl std::error::Error for RowError {}

impl serde::de::Error for RowError {
    fn custom<T: Display>(problem: T) -> Self {
        Self::new(problem)
    }
}

impl serde::ser::Error for RowError {
    fn custom<T: Display>(problem: T) -> Self {
        Self::new(problem)
    }
}
