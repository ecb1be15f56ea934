//! Sees a serde type as a list of columns, so that any table can be loaded, exported and shown.
//!
//! [`trace`] learns the columns from a type's `Deserialize`, [`read`] builds a value from cells,
//! and [`write`] takes one apart.

/// Implements methods of a `Serializer` as errors.
macro_rules! refuse {
    ($($method:ident($($type:ty),*) -> $ok:ty;)*) => {$(
        fn $method(self, $(_: $type),*) -> Result<$ok, RowError> {
            Err(mismatch())
        }
    )*};
}

mod added;
mod cell;
mod composite;
pub(crate) mod convert;
mod form;
mod read;
mod sample;
mod skipped;
mod trace;
mod write;

use std::fmt::{self, Display};

use serde::{Serialize, Serializer};

pub(crate) use self::added::{Fields, columns_after, lacks_defaults, read_first_columns, read_row};
pub use self::cell::{Cell, OwnedCell};
pub(crate) use self::form::StoredForm;
pub(crate) use self::read::read;
pub(crate) use self::skipped::check_fields;
pub(crate) use self::trace::trace;
pub(crate) use self::write::{Purpose, append_row, write};
use crate::Timestamp;

/// One column of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Column {
    /// Letters, digits, `_` and `-`.
    pub name: &'static str,
    /// What its cells hold.
    #[serde(serialize_with = "fingerprint_kind")]
    pub kind: ColumnKind,
    /// Whether a cell may be null. Never so in a key.
    pub nullable: bool,
    /// The width of an integer or a `char`.
    bits: u8,
    /// An enum's variants, which are stored by their positions.
    variants: &'static [&'static str],
    /// That of an array. It is hashed among the [stored forms](crate::Application::stored_forms).
    #[serde(skip)]
    pub(crate) length: Option<usize>,
}

impl Column {
    /// One of a [`TableDefinition`](crate::erased::TableDefinition).
    pub fn new(name: &'static str, kind: ColumnKind, nullable: bool) -> Column {
        let bits = if kind == ColumnKind::I64 { 64 } else { 0 };
        Column { name, kind, nullable, bits, variants: &[], length: None }
    }

    /// Whether this column reads what `earlier` stored as the same values.
    pub(crate) fn follows(&self, earlier: &Column) -> bool {
        let (parts, old_parts) = (self.kind.parts(), earlier.kind.parts());
        let has_its_kind = match (self.kind, earlier.kind) {
            (ColumnKind::List(_), ColumnKind::List(_))
            | (ColumnKind::Struct(_), ColumnKind::Struct(_)) => parts.len() == old_parts.len(),
            (kind, old_kind) => kind == old_kind,
        };
        has_its_kind
            && parts.iter().zip(old_parts).all(|(part, old)| part.follows(old))
            && Self { kind: earlier.kind, variants: earlier.variants, ..*self } == *earlier
            && self.variants.starts_with(earlier.variants)
            && self.variants.is_empty() == earlier.variants.is_empty()
    }

    /// Whether it holds integers, all of which fit a signed 64-bit one.
    pub fn fits_i64(&self) -> bool {
        self.kind == ColumnKind::I64 || self.kind == ColumnKind::U64 && self.bits < 64
    }

    /// Whether a cell is of its kind.
    #[inline]
    pub(crate) fn holds(&self, cell: Cell) -> bool {
        match (self.kind, cell) {
            (_, Cell::Null) => self.nullable,
            (ColumnKind::Decimal(own), Cell::Decimal(_, places)) => own == places,
            (ColumnKind::Bool, Cell::Bool(_))
            | (ColumnKind::I64, Cell::I64(_))
            | (ColumnKind::U64, Cell::U64(_))
            | (ColumnKind::Text, Cell::Text(_))
            | (ColumnKind::I128, Cell::I128(_))
            | (ColumnKind::U128, Cell::U128(_))
            | (ColumnKind::Timestamp, Cell::Timestamp(_))
            | (ColumnKind::Uuid, Cell::Uuid(_))
            | (ColumnKind::Bytes, Cell::Bytes(_))
            | (ColumnKind::List(_), Cell::List(_))
            | (ColumnKind::Struct(_), Cell::Struct(_)) => true,
            _ => false,
        }
    }

    /// The position of a variant of an enum that has no aliases.
    pub(crate) fn position_of(&self, variant: &str) -> Option<usize> {
        self.variants.iter().position(|&it| it == variant)
    }

    /// The text of a made-up value. Numbers are of every magnitude, so some fit any type.
    pub(crate) fn sample(&self, random: u64) -> String {
        match (self.kind, self.variants) {
            (ColumnKind::Bool, _) => random.is_multiple_of(2).to_string(),
            (ColumnKind::Timestamp, _) => {
                Timestamp::from_unix_micros((random >> (random % 64)).cast_signed()).to_string()
            }
            (_, []) => (random >> (random % 64)).to_string(),
            (_, variants) => variants[random as usize % variants.len()].to_owned(),
        }
    }
}

/// Ledgers whose UUIDs were text in files store them alike, and so must keep their fingerprints.
fn fingerprint_kind<S: Serializer>(kind: &ColumnKind, serializer: S) -> Result<S::Ok, S::Error> {
    if *kind == ColumnKind::Uuid { &ColumnKind::Text } else { kind }.serialize(serializer)
}

/// What a column holds. The application's type may accept fewer values.
// Fingerprints hash a kind by its position, so new ones go at the end.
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
    /// A signed integer of 128 bits.
    I128,
    /// An unsigned integer of 128 bits.
    U128,
    /// A [`Decimal`](crate::Decimal) with so many places.
    Decimal(u8),
    /// A [`Timestamp`].
    Timestamp,
    /// A [`Uuid`](crate::Uuid).
    Uuid,
    /// Any bytes.
    Bytes,
    /// Any number of such items.
    List(&'static Column),
    /// These fields.
    Struct(&'static [Column]),
}

impl ColumnKind {
    /// A list's item, or a struct's fields.
    pub fn parts(self) -> &'static [Column] {
        match self {
            Self::List(item) => std::slice::from_ref(item),
            Self::Struct(fields) => fields,
            _ => &[],
        }
    }

    /// Whether its cells are put together in an [`OwnedCell`].
    #[inline]
    fn is_composite(self) -> bool {
        matches!(self, Self::Bytes | Self::List(_) | Self::Struct(_))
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
