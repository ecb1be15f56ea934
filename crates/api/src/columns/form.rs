//! Learns how a column is stored, by watching what its `Deserialize` asks of a compact format.
//!
//! That can differ from what [`trace`](super::trace) sees. A `String`, an `Ipv4Addr` and an `IpAddr`
//! are all text in a file, but each has stored bytes of its own.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde::Serialize;
use serde::de::value::{MapDeserializer, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, SeqAccess,
    VariantAccess, Visitor,
};

use super::trace::reads_uuid;
use super::{Column, RowError};
use crate::panics;

/// A type that contains itself would go on asking for ever.
const MOST_STEPS: usize = 256;

/// One column's stored form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub(crate) struct StoredForm {
    /// What is read, in order. An enum has a list for each of its variants.
    steps: Vec<Vec<&'static str>>,
    /// Serde lists an enum's aliases among its variants, which hides the variants' positions.
    pub aliases: usize,
    /// Whether the type asks which kind of format it reads, and so may read files in another way.
    #[serde(skip)]
    pub is_twofold: bool,
    /// That of a list's item, or of each of a struct's fields. `steps` ends at the first one that refuses
    /// a made-up value.
    #[serde(skip)]
    parts: Vec<StoredForm>,
}

impl StoredForm {
    /// The forms of the columns of a key, or of an index's value. A single column is the whole key, even
    /// if that is read as a tuple, as an array or an IP address is.
    pub fn of_key<K: DeserializeOwned>(columns: &[Column]) -> Vec<StoredForm> {
        if let [_] = columns { vec![Self::at::<K>(&[])] } else { Self::of_row::<K>(columns) }
    }

    /// The forms of a row's columns.
    pub fn of_row<R: DeserializeOwned>(columns: &[Column]) -> Vec<StoredForm> {
        Self::within::<R>(&[], columns)
    }

    fn within<T: DeserializeOwned>(path: &[usize], columns: &[Column]) -> Vec<StoredForm> {
        let form = |(place, column): (usize, &Column)| {
            let path = [path, &[place]].concat();
            StoredForm {
                parts: Self::within::<T>(&path, column.kind.parts()),
                ..Self::at::<T>(&path)
            }
        };
        columns.iter().enumerate().map(form).collect()
    }

    /// Appends what its serialized form leaves out: the lengths of arrays, and the forms of its parts.
    pub fn append_details(&self, column: &Column, out: &mut Vec<u8>) {
        out.extend(column.length.into_iter().flat_map(|length| (length as u64).to_le_bytes()));
        for (form, part) in self.parts.iter().zip(column.kind.parts()) {
            crate::stored::append(form, out).expect("names and numbers can be serialized");
            form.append_details(part, out);
        }
    }

    /// The form of what lies at `path` in `T`, which has a position for each struct, tuple or list on the way.
    pub fn at<T: DeserializeOwned>(path: &[usize]) -> StoredForm {
        let run = |variant| {
            let mut run = Run { variant, ..Run::default() };
            let read = || drop(T::deserialize(Recorder { run: &mut run, path }));
            // A type may refuse the made-up values, but only once it has asked for them.
            let _ = panics::reporting(false, || panics::contain(read));
            run
        };
        let first = run(0);
        let is_twofold = first.is_twofold.get();
        let Some(names) = first.names else {
            return StoredForm {
                steps: vec![first.steps],
                aliases: 0,
                is_twofold,
                parts: Vec::new(),
            };
        };
        let mut variants = Vec::from_iter((0..names).map(run).take_while(|it| it.chosen.is_some()));
        // A `#[serde(other)]` variant answers to every later position too. Choices that are all
        // alike come from a hand-written `Deserialize`, and say nothing.
        if variants.iter().any(|run| run.chosen != first.chosen) {
            variants.dedup_by_key(|run| run.chosen);
        }
        let steps = Vec::from_iter(variants.into_iter().map(|run| run.steps));
        StoredForm { aliases: names - steps.len(), steps, is_twofold, parts: Vec::new() }
    }

    /// What is read, or of an enum, what its first variant reads.
    pub fn first_steps(&self) -> &[&'static str] {
        self.steps.first().map_or(&[], Vec::as_slice)
    }

    /// Whether this reads the bytes of `earlier` in the same way.
    pub fn follows(&self, earlier: &StoredForm) -> bool {
        self.steps.starts_with(&earlier.steps)
            && self.aliases == earlier.aliases
            && self.parts.iter().zip(&earlier.parts).all(|(part, old)| part.follows(old))
    }
}

#[derive(Default)]
struct Run {
    steps: Vec<&'static str>,
    /// Of the first enum: the position to try, how many names it has, and what it makes of that position.
    variant: usize,
    names: Option<usize>,
    chosen: Option<u64>,
    is_twofold: std::cell::Cell<bool>,
    /// Whether it only passes a column of a tuple, and so must give it a value that it accepts.
    is_skipped: bool,
}

struct Recorder<'a> {
    run: &'a mut Run,
    /// What is left of the way.
    path: &'a [usize],
}

impl<'a> Recorder<'a> {
    /// Notes a step, and returns the recorder for what lies within it.
    fn note(self, step: &'static str) -> Result<Recorder<'a>, RowError> {
        self.run.steps.push(step);
        if self.run.steps.len() > MOST_STEPS { stop() } else { Ok(self) }
    }
}

fn stop<T>() -> Result<T, RowError> {
    Err(RowError::new("the trace is over"))
}

macro_rules! record {
    ($($step:literal: $($method:ident)* => $visit:ident($($value:expr)?);)*) => {
        $(record!($step, $visit, ($($value)?), $($method)*);)*
    };
    ($step:literal, $visit:ident, $value:tt, $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
            self.note($step)?;
            visitor.$visit $value
        }
    )*};
}

impl<'de> Deserializer<'de> for Recorder<'_> {
    type Error = RowError;

    fn is_human_readable(&self) -> bool {
        self.run.is_twofold.set(true);
        false
    }

    // Ledgers keep a hash of these words, so they must never change.
    record! {
        "bool": deserialize_bool => visit_bool(true);
        "i8": deserialize_i8 => visit_i8(1);
        "i16": deserialize_i16 => visit_i16(1);
        "i32": deserialize_i32 => visit_i32(1);
        "i64": deserialize_i64 => visit_i64(1);
        "i128": deserialize_i128 => visit_i128(1);
        "u8": deserialize_u8 => visit_u8(1);
        "u16": deserialize_u16 => visit_u16(1);
        "u32": deserialize_u32 => visit_u32(1);
        "u64": deserialize_u64 => visit_u64(1);
        "u128": deserialize_u128 => visit_u128(1);
        "f32": deserialize_f32 => visit_f32(1.0);
        "f64": deserialize_f64 => visit_f64(1.0);
        "text": deserialize_char deserialize_str deserialize_string => visit_str("1");
        "bytes": deserialize_byte_buf => visit_bytes(b"1");
        "unit": deserialize_unit => visit_unit();
        "map": deserialize_map => visit_unit();
        "any": deserialize_any deserialize_identifier deserialize_ignored_any => visit_unit();
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        match self.run.is_skipped && reads_uuid::<V>() {
            true => visitor.visit_bytes(&[u8::MAX; 16]),
            false => self.deserialize_byte_buf(visitor),
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        visitor.visit_some(self.note("option")?)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, RowError> {
        self.note("list")?.deserialize_tuple(1, visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let (to_skip, to_record, path) = match self.path {
            [] => (0, length, self.path),
            [place, rest @ ..] => (*place, 1, rest),
        };
        visitor.visit_seq(Elements { run: self.run, to_skip, to_record, path })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let Some((&place, path)) = self.path.split_first() else {
            return self.deserialize_tuple(fields.len(), visitor);
        };
        let field = (place as u64, Recorder { path, ..self });
        visitor.visit_map(MapDeserializer::new(std::iter::once(field)))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        let is_first = self.run.names.is_none();
        self.run.names.get_or_insert(names.len());
        let position = if is_first { self.run.variant } else { 0 };
        let Some(name) = names.get(position) else { return stop() };
        let within = Recorder { path: &[], ..self.note("enum")?.note(name)? };
        visitor.visit_enum(Variant(within, position as u32))
    }
}

impl IntoDeserializer<'_, RowError> for Recorder<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Elements<'a> {
    run: &'a mut Run,
    to_skip: usize,
    to_record: usize,
    path: &'a [usize],
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = RowError;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, RowError> {
        let mut unseen = Run { is_skipped: true, ..Run::default() };
        let (run, left, path) = match (self.to_skip, self.to_record) {
            (0, 0) => return Ok(None),
            (0, _) => (&mut *self.run, &mut self.to_record, self.path),
            _ => (&mut unseen, &mut self.to_skip, &[][..]),
        };
        *left -= 1;
        seed.deserialize(Recorder { run, path }).map(Some)
    }
}

/// An enum's variant, by its position.
struct Variant<'a>(Recorder<'a>, u32);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = RowError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), RowError> {
        let variant = seed.deserialize(U32Deserializer::<RowError>::new(self.1))?;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        self.0.run.chosen.get_or_insert(hasher.hash_one(std::mem::discriminant(&variant)));
        Ok((variant, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = RowError;

    fn unit_variant(self) -> Result<(), RowError> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, RowError> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.0.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, RowError> {
        self.0.deserialize_tuple(fields.len(), visitor)
    }
}
