//! Learns a type's columns by watching what its `Deserialize` asks for.
//!
//! Each field gets a run of its own, which is abandoned as soon as the field has named its kind.
//! So no value is ever made up for a struct, and types that validate their input can be traced.

use std::any::type_name;

use serde::de::value::{MapDeserializer, StrDeserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, SeqAccess, Visitor,
};
use serde::forward_to_deserialize_any;

use super::sample::Sample;
use super::{Column, ColumnKind, RowError};
use crate::{Timestamp, Uuid, decimal};

const COLUMN_TYPES: &str = "a column is a bool, an integer, a string, an enum without data, a \
    Decimal, a Timestamp, a Uuid, bytes, or a Vec, struct, newtype or Option of these";
/// Lists and structs nest up to this deep. A type that contains itself would do so for ever.
const MOST_DEPTH: usize = 8;

/// The columns of a table, or what is wrong with its types.
pub(crate) fn trace<K: DeserializeOwned, R: DeserializeOwned>(
    key_names: &[&'static str],
) -> Result<Vec<Column>, String> {
    let mut columns = key_columns::<K>(key_names)?;
    for Column { name, kind, nullable, .. } in &columns {
        if *nullable || !kind.parts().is_empty() {
            return Err(format!("key column {name} can't be an Option, a list or a struct"));
        }
    }
    let Findings { shape: Shape::Struct(names @ [_, ..]), nullable: false, .. } =
        probe::<R>(&[], 0)
    else {
        return Err("a row must be a struct with named fields, none of them flattened".to_owned());
    };
    columns.extend(columns_of::<R>(names)?);
    Ok(columns)
}

fn key_columns<K: DeserializeOwned>(names: &[&'static str]) -> Result<Vec<Column>, String> {
    let Findings { shape, nullable, .. } = probe::<K>(&[], 0);
    let count = match shape {
        Shape::Struct(fields) if !nullable => Some(fields.len()),
        Shape::Tuple(length) if !nullable => Some(length),
        _ => None,
    };
    if let ([name], false) = (names, count == Some(1)) {
        let whole = column::<K>(&[], name).map_err(|problem| unsupported(name, &problem));
        if count.is_none() || whole.as_ref().is_ok_and(|it| it.kind == ColumnKind::Bytes) {
            return Ok(vec![whole?]);
        }
    }
    if names.is_empty() || count != Some(names.len()) {
        let (count, named) = (count.unwrap_or(1), names.len());
        return Err(format!("its key has {count} columns, but {named} are named"));
    }
    if let Shape::Struct(fields) = shape
        && fields.iter().zip(names).any(|(field, name)| field != name && fields.contains(name))
    {
        return Err(format!("name its key's columns in the order of its fields, {fields:?}"));
    }
    columns_of::<K>(names)
}

fn columns_of<T: DeserializeOwned>(names: &[&'static str]) -> Result<Vec<Column>, String> {
    let one = |(index, &name)| column::<T>(&[index], name).map_err(|it| unsupported(name, &it));
    names.iter().enumerate().map(one).collect()
}

fn unsupported(name: &str, problem: &str) -> String {
    format!("column {name} is unsupported: {problem}")
}

/// What lies at `path`, which has a position for each struct, tuple or list on the way.
fn column<T: DeserializeOwned>(path: &[usize], name: &'static str) -> Result<Column, String> {
    if path.len() > MOST_DEPTH + 1 {
        return Err(format!("lists and structs nest at most {MOST_DEPTH} deep"));
    }
    let Findings { shape, nullable, problem, bits, variants, .. } = probe::<T>(path, 0);
    problem.map_or(Ok(()), Err)?;
    let part = |index, name| column::<T>(&[path, &[index]].concat(), name);
    let is_dataless = |variant| matches!(probe::<T>(path, variant).shape, Shape::Single(_));
    // A column is `Copy`, so its parts are leaked. An application is built about once in a process.
    let kind = match shape {
        Shape::Single(kind) if (1..variants.len()).all(is_dataless) => kind,
        Shape::Struct(names @ [_, ..]) => {
            let field = |(at, &name)| part(at, name).map_err(|it| format!("in {name}, {it}"));
            let fields: Result<Vec<_>, _> = names.iter().enumerate().map(field).collect();
            ColumnKind::Struct(fields?.leak())
        }
        Shape::List | Shape::Tuple(1..) => {
            let item = part(0, "element")?;
            if let Shape::Tuple(length) = shape
                && (1..length).any(|index| part(index, item.name) != Ok(item))
            {
                return Err(format!("{COLUMN_TYPES}; make the tuple a struct"));
            }
            match item {
                Column { kind: ColumnKind::U64, bits: 8, nullable: false, .. } => ColumnKind::Bytes,
                _ => ColumnKind::List(Box::leak(item.into())),
            }
        }
        _ => return Err(COLUMN_TYPES.into()),
    };
    let length = if let Shape::Tuple(length) = shape { Some(length) } else { None };
    Ok(Column { name, kind, nullable, bits, variants, length })
}

/// Finds the shape of what lies at `path` in `T`.
fn probe<T: DeserializeOwned>(path: &[usize], variant: usize) -> Findings {
    let mut findings = Findings { variant, ..Findings::default() };
    // The run ends in an error by design, and what matters is in `findings`.
    let _ = T::deserialize(Probe { findings: &mut findings, path });
    findings
}

#[derive(Default)]
struct Findings {
    shape: Shape,
    nullable: bool,
    bits: u8,
    problem: Option<&'static str>,
    /// If the column is an enum: the one variant that this run tries, and all of them.
    variant: usize,
    variants: &'static [&'static str],
}

#[derive(Clone, Copy, Default)]
enum Shape {
    #[default]
    Unsupported,
    Single(ColumnKind),
    List,
    Tuple(usize),
    Struct(&'static [&'static str]),
}

struct Probe<'a> {
    findings: &'a mut Findings,
    /// What is left of the way.
    path: &'a [usize],
}

impl<'a> Probe<'a> {
    /// The position to go on to and its probe, unless the way ends at this shape.
    fn enter(self, shape: Shape) -> Result<(usize, Probe<'a>), RowError> {
        let Some((&index, path)) = self.path.split_first() else { return self.report(shape) };
        Ok((index, Probe { path, ..self }))
    }

    fn report<T>(self, shape: Shape) -> Result<T, RowError> {
        self.findings.shape = shape;
        stop()
    }
}

/// A UUID asks for text or bytes as any other type may, and only its visitor tells it apart.
pub(super) fn reads_uuid<'de, V: Visitor<'de>>() -> bool {
    type_name::<V::Value>() == type_name::<Uuid>()
}

fn stop<T>() -> Result<T, RowError> {
    Err(RowError::new("the trace is over"))
}

macro_rules! report_kind {
    ($($kind:ident: $($method:ident($bits:literal))*;)*) => {$($(
        fn $method<V: Visitor<'de>>(self, _: V) -> Result<V::Value, RowError> {
            self.findings.bits = $bits;
            self.report(Shape::Single(ColumnKind::$kind))
        }
    )*)*};
}

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = RowError;

    report_kind! {
        Bool: deserialize_bool(0);
        I64: deserialize_i8(8) deserialize_i16(16) deserialize_i32(32) deserialize_i64(64);
        U64: deserialize_u8(8) deserialize_u16(16) deserialize_u32(32) deserialize_u64(64);
        I128: deserialize_i128(128);
        U128: deserialize_u128(128);
        Text: deserialize_char(32) deserialize_string(0);
        Bytes: deserialize_bytes(0) deserialize_byte_buf(0);
    }

    forward_to_deserialize_any! {
        f32 f64 unit unit_struct map identifier
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        // An application's own visitor may spell its UUIDs in another way.
        let is_uuid =
            reads_uuid::<V>() && visitor.visit_str::<RowError>(&Uuid::max().to_string()).is_ok();
        self.report(Shape::Single(if is_uuid { ColumnKind::Uuid } else { ColumnKind::Text }))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        let (to_skip, probe) = self.enter(Shape::List)?;
        visitor.visit_seq(Elements { probe, to_skip })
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
        if self.path.is_empty() && std::mem::replace(&mut self.findings.nullable, true) {
            return stop();
        }
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        match decimal::places_named(name) {
            Some(places) => self.report(Shape::Single(ColumnKind::Decimal(places))),
            None if name == Timestamp::NAME => self.report(Shape::Single(ColumnKind::Timestamp)),
            None => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.findings.shape = Shape::Single(ColumnKind::Text);
        let Some(variant) = variants.get(self.findings.variant) else { return stop() };
        self.findings.variants = variants;
        // A bare name is accepted only by a variant without data.
        if visitor.visit_enum(StrDeserializer::<RowError>::new(variant)).is_err() {
            self.findings.shape = Shape::Unsupported;
        }
        stop()
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let (index, probe) = self.enter(Shape::Struct(fields))?;
        visitor.visit_map(MapDeserializer::new(std::iter::once((index as u64, probe))))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let (to_skip, probe) = self.enter(Shape::Tuple(length))?;
        visitor.visit_seq(Elements { probe, to_skip })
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
    probe: Probe<'a>,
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
                .deserialize(Probe { findings: self.probe.findings, path: self.probe.path })
                .map(Some);
        }
        self.to_skip -= 1;
        seed.deserialize(Sample).map(Some).inspect_err(|_| {
            self.probe.findings.problem = Some(
                "it follows a column that validates its value; make the key a struct with named fields",
            );
        })
    }
}
