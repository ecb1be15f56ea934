//! Values of any serde type, which between them have every variant of every enum in it.
//!
//! They are made from the type alone, so a new field or variant cannot be left out of the pins.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// Each value takes the next variant of every enum that it meets. This many reach the deepest.
const ROUNDS: usize = 20_000;
/// Every string. It is the smallest compiled schema too, as types that hold one refuse other text.
const TEXT: &str = "AgA=";

/// An enum's name and its variants' names. Two enums may share the first.
type Enum = (&'static str, &'static [&'static str]);

/// Panics if some variant is never made, as when the type refuses what it is given.
pub fn specimens<T: DeserializeOwned>() -> Vec<T> {
    let (mut maker, mut made, mut specimens) = (Maker::default(), BTreeSet::new(), Vec::new());
    let name_of_type = std::any::type_name::<T>();
    let mut refusal = String::new();
    for round in 0..ROUNDS {
        (maker.number, maker.chosen) = (0, Vec::new());
        // Some types demand that numbers in them match.
        maker.step = u8::from(round < ROUNDS / 2);
        let outcome = T::deserialize(&mut maker).map_err(|error| refusal = error.to_string());
        let Ok(value) = outcome else { continue };
        let known = made.len();
        made.extend(maker.chosen.drain(..));
        if made.len() > known || specimens.is_empty() {
            specimens.push(value);
        }
    }
    for &kind @ (name, variants) in maker.visits.keys() {
        for (index, variant) in variants.iter().enumerate() {
            assert!(
                made.contains(&(kind, index)),
                "{name_of_type} takes no {name}::{variant}: {refusal}"
            );
        }
    }
    assert!(!specimens.is_empty(), "no {name_of_type} could be made: {refusal}");
    specimens
}

#[derive(Default)]
struct Maker {
    /// The last number in the value under way. Numbers differ, so that fields cannot swap unnoticed.
    number: u8,
    step: u8,
    visits: BTreeMap<Enum, usize>,
    chosen: Vec<(Enum, usize)>,
}

impl Maker {
    fn next(&mut self) -> u8 {
        self.number = self.number % 100 + self.step;
        self.number
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $plus:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(($plus + i64::from(self.next())) as _)
        }
    )*};
}

macro_rules! constants {
    ($($method:ident $visit:ident ($($value:expr)?);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Maker {
    type Error = Error;

    // Each width has values that a narrower one lacks, so that a change of width shows.
    numbers! {
        deserialize_u8 visit_u8 128; deserialize_u16 visit_u16 1_000; deserialize_u32 visit_u32 100_000;
        deserialize_u64 visit_u64 10_000_000_000; deserialize_u128 visit_u128 20_000_000_000;
        deserialize_i8 visit_i8 0; deserialize_i16 visit_i16 1_000; deserialize_i32 visit_i32 100_000;
        deserialize_i64 visit_i64 10_000_000_000; deserialize_i128 visit_i128 20_000_000_000;
        deserialize_f32 visit_f32 0; deserialize_f64 visit_f64 0;
    }

    constants! {
        deserialize_bool visit_bool(true); deserialize_char visit_char('c'); deserialize_unit visit_unit();
        deserialize_str visit_borrowed_str(TEXT); deserialize_string visit_borrowed_str(TEXT);
        deserialize_bytes visit_borrowed_bytes(b"bytes"); deserialize_byte_buf visit_borrowed_bytes(b"bytes");
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("the type does not say what it expects"))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items { maker: self, left: 1 })
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items { maker: self, left: length })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let visits = self.visits.entry((name, variants)).or_default();
        self.chosen.push(((name, variants), *visits % variants.len()));
        *visits += 1;
        visitor.visit_enum(self)
    }
}

impl<'de> EnumAccess<'de> for &mut Maker {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let (_, index) = *self.chosen.last().expect("a variant was just chosen");
        Ok((seed.deserialize(U32Deserializer::new(index as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Maker {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

struct Items<'a> {
    maker: &'a mut Maker,
    left: usize,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.maker).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.maker)
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    enum Outer {
        Plain,
        Nested { first: u16, inner: Vec<Option<Result<u16, String>>> },
    }

    #[test]
    fn every_variant_of_every_nested_enum_is_made() {
        let nested = |inner| Outer::Nested { first: 1_001, inner: vec![Some(inner)] };
        assert_eq!(
            specimens::<Outer>(),
            [Outer::Plain, nested(Ok(1_002)), nested(Err(TEXT.into()))]
        );
    }
}
