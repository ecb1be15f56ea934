//! Avro's binary encoding.

mod read;
mod write;

use serde::{Deserialize, Serialize};

use crate::Name;

/// An index into [`Schema::types`].
pub type TypeId = usize;

/// An Avro schema with its names resolved.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Every type in it.
    pub types: Vec<Type>,
    /// That of a whole record.
    pub root: TypeId,
}

/// One of Avro's types. A logical type that is not listed counts as the type that it annotates.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are those of Avro's specification")]
pub enum Type {
    Null,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    String,
    /// With their number, if that is fixed.
    Bytes(Option<usize>),
    /// In sixteen fixed bytes.
    Uuid,
    /// As the first rules compiled a decimal.
    DecimalOfAnyLength {
        places: u8,
        fixed_bytes: Option<usize>,
    },
    Timestamp(Unit),
    Enum(Vec<String>),
    Array(TypeId),
    Map(TypeId),
    Union(Vec<(TypeId, Branch)>),
    Record(Vec<Field>),
    Decimal {
        digits: u32,
        places: u32,
        fixed_bytes: Option<usize>,
    },
    /// A string that consumers parse as a UUID.
    UuidText,
}

/// How one of a union's types is told from the others.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Branch {
    /// By its value alone.
    Plain,
    /// As the first rules compiled one of several records: by its name, as a variant of an enum is.
    Variant(String),
    /// The union's only record, with its name.
    OnlyRecord(String),
    /// One of several, with its name and a [mark](ledgerline_api::erased::field_mark) for each field.
    Record(String, Vec<[u8; 4]>),
}

/// What a timestamp counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are those of Avro's specification")]
pub enum Unit {
    Millis,
    Micros,
    Nanos,
}

/// One of a record's fields.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    /// Its name.
    pub name: Name,
    /// Its type.
    pub kind: TypeId,
    /// The [tokens](crate::tokens_of_json) of what is written if a value lacks the field.
    pub default: Option<Vec<u8>>,
}
