//! Learns a type's columns by watching what its `Deserialize` asks for.
//!
//! Each field gets a run of its own, which is abandoned as soon as the field has named its kind.
//! So no value is ever made up for a struct, and types that validate their input can be traced.

use serde::de::value::{MapDeserializer, StrDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, SeqAccess, Visitor,
};
use serde::forward_to_deserialize_any;

use super::read::CellReader;
use super::{Cell, Column, ColumnKind, RowError};

const COLUMN_TYPES: &str = "a column is a bool, an integer of up to 64 bits, a string, an enum \
                            without data, a newtype of one of these, or an Option of one";

/// The columns of a table, or what is wrong with its types.
pub(crate) fn trace<K: DeserializeOwned, R: DeserializeOwned>(
    key_names: &[&'static str],
) -> Result<Vec<Column>, String> {
    let key_shape = probe::<K>(None, 0).shape;
    let key_column_count = match key_shape {
        Shape::Struct(fields) => fields.len(),
        Shape::Tuple(length) => length,
        Shape::Single => 1,
    };
    if key_names.is_empty() || key_names.len() != key_column_count {
        let named = key_names.len();
        return Err(format!("its key has {key_column_count} columns, but {named} are named"));
    }
    if let Shape::Struct(fields) = key_shape
        && fields.iter().zip(key_names).any(|(field, name)| field != name && fields.contains(name))
    {
        return Err(format!("name its key's columns in the order of its fields, {fields:?}"));
    }
    let Shape::Struct(row_names @ [_, ..]) = probe::<R>(None, 0).shape else {
        return Err("a row must be a struct with named fields, none of them flattened".to_owned());
    };
    let key = key_names.iter().enumerate().map(|(index, name)| match column::<K>(index, name)? {
        Column { nullable: true, .. } => Err(format!("key column {name} can't be an Option")),
        column => Ok(column),
    });
    key.chain(row_names.iter().enumerate().map(|(index, name)| column::<R>(index, name))).collect()
}

fn column<T: DeserializeOwned>(index: usize, name: &'static str) -> Result<Column, String> {
    let Findings { kind, nullable, problem, bits, variants, .. } = probe::<T>(Some(index), 0);
    let dataless =
        (1..variants.len()).all(|variant| probe::<T>(Some(index), variant).kind.is_some());
    match (kind, problem) {
        (Some(kind), None) if dataless => Ok(Column { name, kind, nullable, bits, variants }),
        _ => Err(format!("column {name} is unsupported: {}", problem.unwrap_or(COLUMN_TYPES))),
    }
}

/// Finds the shape of `T` and, if asked, the kind of one of its columns.
fn probe<T: DeserializeOwned>(column: Option<usize>, variant: usize) -> Findings {
    let mut findings = Findings { variant, ..Findings::default() };
    // The run ends in an error by design, and what matters is in `findings`.
    let _ = T::deserialize(Probe { findings: &mut findings, column, nested: false });
    findings
}

#[derive(Default)]
struct Findings {
    shape: Shape,
    kind: Option<ColumnKind>,
    nullable: bool,
    bits: u8,
    problem: Option<&'static str>,
    /// If the column is an enum: the one variant that this run tries, and all of them.
    variant: usize,
    variants: &'static [&'static str],
}

#[derive(Default)]
enum Shape {
    #[default]
    Single,
    Tuple(usize),
    Struct(&'static [&'static str]),
}

struct Probe<'a> {
    findings: &'a mut Findings,
    column: Option<usize>,
    /// Inside a column, where structs and tuples are not allowed.
    nested: bool,
}

fn stop<T>() -> Result<T, RowError> {
    Err(RowError::new("the trace is over"))
}

macro_rules! report_kind {
    ($($kind:ident: $($method:ident($bits:literal))*;)*) => {$($(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, RowError> {
            self.findings.kind = Some(ColumnKind::$kind);
            self.findings.bits = $bits;
            stop()
        }
    )*)*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = RowError;

    report_kind! {
        Bool: deserialize_bool(0);
        I64: deserialize_i8(8) deserialize_i16(16) deserialize_i32(32) deserialize_i64(64);
        U64: deserialize_u8(8) deserialize_u16(16) deserialize_u32(32) deserialize_u64(64);
        Text: deserialize_char(32) deserialize_str(0) deserialize_string(0);
    }

    forward_to_deserialize_any! {
        i128 u128 f32 f64 bytes byte_buf unit unit_struct seq map identifier
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, RowError> {
        stop()
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, RowError> {
        // Serde lists aliases among the fields, so there are more names than fields.
        self.findings.problem = Some("no field of its struct may have an alias");
        stop()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        if std::mem::replace(&mut self.findings.nullable, true) {
            return stop();
        }
        visitor.visit_some(Probe { nested: true, ..self })
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.findings.kind = Some(ColumnKind::Text);
        let Some(variant) = variants.get(self.findings.variant) else { return stop() };
        self.findings.variants = variants;
        // A bare name is accepted only by a variant without data.
        if visitor.visit_enum(StrDeserializer::<RowError>::new(variant)).is_err() {
            self.findings.kind = None;
        }
        stop()
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        if self.nested {
            return stop();
        }
        self.findings.shape = Shape::Struct(fields);
        let Some(index) = self.column else { return stop() };
        let field = (index as u64, Probe { nested: true, ..self });
        visitor.visit_map(MapDeserializer::new(std::iter::once(field)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        if self.nested {
            return stop();
        }
        self.findings.shape = Shape::Tuple(length);
        let Some(index) = self.column else { return stop() };
        visitor.visit_seq(Elements { findings: self.findings, to_skip: index })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.deserialize_tuple(length, visitor)
    }
}

impl IntoDeserializer<'_, RowError> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

/// A tuple's elements can't be skipped, so those before the traced one get sample values.
struct Elements<'a> {
    findings: &'a mut Findings,
    to_skip: usize,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = RowError;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, RowError> {
        if self.to_skip == 0 {
            return seed
                .deserialize(Probe { findings: self.findings, column: None, nested: true })
                .map(Some);
        }
        self.to_skip -= 1;
        seed.deserialize(Sample).map(Some).inspect_err(|_| {
            self.findings.problem = Some(
                "it follows a column that validates its value; make the key a struct with named fields",
            );
        })
    }
}

/// Answers any column's type with a value that it is likely to accept.
pub(super) struct Sample;

impl<'de> Deserializer<'de> for Sample {
    type Error = RowError;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        visitor.visit_u64(1)
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        visitor.visit_bool(true)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        visitor.visit_none()
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        visitor.visit_str("1")
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        self.deserialize_str(visitor)
    }

    fn deserialize_char<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        self.deserialize_str(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let first = variants.first().map_or(Cell::Null, |variant| Cell::Text(variant));
        CellReader(first).deserialize_enum(name, variants, visitor)
    }

    forward_to_deserialize_any! {
        i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 bytes byte_buf unit unit_struct seq tuple
        tuple_struct map struct identifier ignored_any
    }
}
