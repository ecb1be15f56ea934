//! Reads a row's decoded form. Each value reaches its visitor by the method that postcard uses.

use postcard::{Error, Result};
use serde::de::value::U32Deserializer;
use serde::de::{DeserializeSeed, Deserializer, EnumAccess, SeqAccess, VariantAccess, Visitor};

use super::{BYTES, COUNT, FLAG, UNFIT, VARIANT, for_integers};

/// The bytes that are yet to be read.
pub(super) struct Reader<'de>(pub &'de [u8]);

impl<'de> Reader<'de> {
    #[inline(always)]
    pub fn value<const BYTES: usize>(&mut self, tag: u8) -> Result<[u8; BYTES]> {
        let tagged = self.0.split_first().filter(|(found, _)| **found == tag);
        let Some((value, rest)) = tagged.and_then(|(_, rest)| rest.split_first_chunk()) else {
            return self.refuse();
        };
        self.0 = rest;
        Ok(*value)
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Result<&'de [u8]> {
        let length = u16::from_le_bytes(self.value(BYTES)?);
        self.0.split_off(..usize::from(length)).map_or_else(|| self.refuse(), Ok)
    }

    #[inline(always)]
    pub fn position(&mut self) -> Result<u32> {
        self.value(VARIANT).map(u32::from_le_bytes)
    }

    #[inline(always)]
    pub fn count(&mut self) -> Result<usize> {
        Ok(u16::from_le_bytes(self.value(COUNT)?).into())
    }

    #[inline(always)]
    fn text(&mut self) -> Result<&'de str> {
        str::from_utf8(self.bytes()?).map_err(|_| Error::DeserializeBadUtf8)
    }

    /// Leaves a byte that can never be read, since the row's type may ignore the error.
    #[inline(always)]
    fn refuse<T>(&mut self) -> Result<T> {
        self.0 = &[UNFIT];
        Err(Error::WontImplement)
    }
}

macro_rules! read_integers {
    ($($type:ident $tag:literal $write:ident $read:ident $visit:ident)*) => {$(
        #[inline(always)]
        fn $read<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit($type::from_le_bytes(self.value($tag)?))
        }
    )*};
}

macro_rules! refuse {
    ($($method:ident($($type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $type,)* _: V) -> Result<V::Value> {
            self.refuse()
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    for_integers!(read_integers);

    refuse! {
        deserialize_any() deserialize_f32() deserialize_f64()
        deserialize_char() deserialize_unit() deserialize_unit_struct(&str)
        deserialize_map() deserialize_identifier() deserialize_ignored_any()
    }

    #[inline(always)]
    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bool(self.value(FLAG)? != [0])
    }

    #[inline(always)]
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_str(self.text()?)
    }

    #[inline(always)]
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_str(self.text()?)
    }

    #[inline(always)]
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_bytes(self.bytes()?)
    }

    #[inline(always)]
    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_bytes(self.bytes()?)
    }

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.value(FLAG)? == [0] { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    #[inline(always)]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline(always)]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let items = self.count()?;
        self.deserialize_tuple(items, visitor)
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Fields { reader: self, left })
    }

    #[inline(always)]
    fn deserialize_tuple_struct<V>(self, _: &str, fields: usize, visitor: V) -> Result<V::Value>
    where
        V: Visitor<'de>,
    {
        self.deserialize_tuple(fields, visitor)
    }

    #[inline(always)]
    fn deserialize_struct<V>(self, _: &str, fields: Names, visitor: V) -> Result<V::Value>
    where
        V: Visitor<'de>,
    {
        self.deserialize_tuple(fields.len(), visitor)
    }

    #[inline(always)]
    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: Names, visitor: V) -> Result<V::Value> {
        visitor.visit_enum(self)
    }
}

struct Fields<'a, 'de> {
    reader: &'a mut Reader<'de>,
    left: usize,
}

impl<'de> SeqAccess<'de> for Fields<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.reader).map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> EnumAccess<'de> for &mut Reader<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.position()?))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Reader<'de> {
    type Error = Error;

    #[inline(always)]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, _: S) -> Result<S::Value> {
        self.refuse()
    }

    refuse! { tuple_variant(usize) struct_variant(Names) }
}
