//! Reading the stored form. Each value reaches its visitor by the method that postcard uses.

use postcard::{Error, Result};
use serde::de::value::U32Deserializer;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use super::Padded;
use crate::short;

impl<'de> Padded<'de> {
    #[inline(always)]
    fn take(&mut self, bytes: usize) -> Result<&'de [u8]> {
        let front;
        (front, *self) = self.split(bytes).ok_or(Error::DeserializeUnexpectedEnd)?;
        Ok(front)
    }

    #[inline(always)]
    fn byte(&mut self) -> Result<u8> {
        Ok(self.take(1)?[0])
    }

    /// Seven bits to a byte. Lengths vary, so a loop would be mispredicted.
    #[inline(always)]
    fn number<T: TryFrom<u64> + DeserializeOwned>(&mut self) -> Result<T> {
        let (number, bytes) = gather(self.word());
        let most_bytes = const { (8 * size_of::<T>()).div_ceil(7) }.min(4);
        match (self.split(bytes).filter(|_| bytes <= most_bytes), T::try_from(number.into())) {
            (Some((_, rest)), Ok(number)) => {
                *self = rest;
                Ok(number)
            }
            _ => self.large_number(),
        }
    }

    #[inline(never)]
    fn large_number<T: TryFrom<u64> + DeserializeOwned>(&mut self) -> Result<T> {
        if let ((low, 5), Some((_, later))) = (gather(self.word()), self.split(4))
            && let (high, bytes @ ..=4) = gather(later.word())
            && let Some((_, rest)) = later.split(bytes).filter(|_| size_of::<T>() >= 8)
            && let Ok(number) = T::try_from(u64::from(high) << 28 | u64::from(low))
        {
            *self = rest;
            return Ok(number);
        }
        self.by_postcard()
    }

    /// A length or a variant, which nearly always takes one byte.
    #[inline(always)]
    fn count<T: From<u8> + DeserializeOwned>(&mut self) -> Result<T> {
        match self.split(1) {
            Some((&[count @ ..0x80], rest)) => {
                *self = rest;
                Ok(count.into())
            }
            _ => self.by_postcard(),
        }
    }

    #[inline(always)]
    fn bytes(&mut self) -> Result<&'de [u8]> {
        let bytes = self.count()?;
        self.take(bytes)
    }

    #[inline(always)]
    fn text(&mut self) -> Result<&'de str> {
        short::text(self.bytes()?).ok_or(Error::DeserializeBadUtf8)
    }

    #[inline(always)]
    fn by_postcard<T: DeserializeOwned>(&mut self) -> Result<T> {
        // It goes by value, so that the caller can keep it in registers.
        #[cold]
        fn read<T: DeserializeOwned>(bytes: &[u8]) -> (Result<T>, usize) {
            let mut reader = postcard::Deserializer::from_bytes(bytes);
            let value = T::deserialize(&mut reader);
            (value, bytes.len() - reader.finalize().map_or(0, <[u8]>::len))
        }
        let (value, bytes) = read(self.value());
        self.take(bytes)?;
        value
    }
}

/// The first 28 bits of the number with which a word begins, and its length, which is 5 if it goes on.
#[inline(always)]
fn gather(word: u32) -> (u32, usize) {
    let ends = !word & 0x8080_8080;
    let bytes = word & (ends ^ ends.wrapping_sub(1)) & 0x7f7f_7f7f;
    let halves = bytes.wrapping_sub(bytes >> 1 & 0x3f80_3f80);
    (halves & 0x3fff | halves >> 16 << 14, (ends.trailing_zeros() / 8).wrapping_add(1) as usize)
}

macro_rules! read_numbers {
    ($($unsigned:ident $read_unsigned:ident $visit_unsigned:ident, $read_signed:ident $visit_signed:ident;)*) => {$(
        #[inline(always)]
        fn $read_unsigned<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit_unsigned(self.number()?)
        }

        #[inline(always)]
        fn $read_signed<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            let bits: $unsigned = self.number()?;
            visitor.$visit_signed((bits >> 1 ^ (bits & 1).wrapping_neg()).cast_signed())
        }
    )*};
}

/// Writes methods that are one expression, and take a visitor last.
macro_rules! methods {
    ($($name:ident($own:ident $(, $argument:tt: $type:ty)*; $visitor:tt) = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name<V: Visitor<'de>>($own $(, $argument: $type)*, $visitor: V) -> Result<V::Value> {
            $body
        }
    )*};
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for &mut Padded<'de> {
    type Error = Error;

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    read_numbers! {
        u16 deserialize_u16 visit_u16, deserialize_i16 visit_i16;
        u32 deserialize_u32 visit_u32, deserialize_i32 visit_i32;
        u64 deserialize_u64 visit_u64, deserialize_i64 visit_i64;
        u128 deserialize_u128 visit_u128, deserialize_i128 visit_i128;
    }

    methods! {
        deserialize_any(self; _) = Err(Error::WontImplement);
        deserialize_identifier(self; _) = Err(Error::WontImplement);
        deserialize_ignored_any(self; _) = Err(Error::WontImplement);
        deserialize_u8(self; visitor) = visitor.visit_u8(self.byte()?);
        deserialize_i8(self; visitor) = visitor.visit_i8(self.byte()?.cast_signed());
        deserialize_bool(self; visitor) = match self.byte()? {
            flag @ (0 | 1) => visitor.visit_bool(flag == 1),
            _ => Err(Error::DeserializeBadBool),
        };
        deserialize_f32(self; visitor) = visitor.visit_f32(self.by_postcard()?);
        deserialize_f64(self; visitor) = visitor.visit_f64(self.by_postcard()?);
        deserialize_char(self; visitor) = visitor.visit_char(self.by_postcard()?);
        deserialize_str(self; visitor) = visitor.visit_borrowed_str(self.text()?);
        deserialize_string(self; visitor) = visitor.visit_str(self.text()?);
        deserialize_bytes(self; visitor) = visitor.visit_borrowed_bytes(self.bytes()?);
        deserialize_byte_buf(self; visitor) = visitor.visit_bytes(self.bytes()?);
        deserialize_option(self; visitor) = match self.byte()? {
            0 => visitor.visit_none(),
            1 => visitor.visit_some(self),
            _ => Err(Error::DeserializeBadOption),
        };
        deserialize_unit(self; visitor) = visitor.visit_unit();
        deserialize_unit_struct(self, _: &str; visitor) = visitor.visit_unit();
        deserialize_newtype_struct(self, _: &str; visitor) = visitor.visit_newtype_struct(self);
        deserialize_seq(self; visitor) = visitor.visit_seq(Parts { left: self.count()?, unread: self });
        deserialize_map(self; visitor) = visitor.visit_map(Parts { left: self.count()?, unread: self });
        deserialize_tuple(self, left: usize; visitor) = visitor.visit_seq(Parts { left, unread: self });
        deserialize_tuple_struct(self, _: &str, fields: usize; visitor) =
            self.deserialize_tuple(fields, visitor);
        deserialize_struct(self, _: &str, fields: Names; visitor) =
            self.deserialize_tuple(fields.len(), visitor);
        deserialize_enum(self, _: &str, _: Names; visitor) = visitor.visit_enum(self);
    }
}

struct Parts<'a, 'de> {
    left: usize,
    unread: &'a mut Padded<'de>,
}

impl<'de> SeqAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.unread).map(Some)
    }

    #[inline(always)]
    fn next_element<T: serde::Deserialize<'de>>(&mut self) -> Result<Option<T>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        T::deserialize(&mut *self.unread).map(Some)
    }

    #[inline(always)]
    fn size_hint(&self) -> Option<usize> {
        (self.left <= self.unread.value().len()).then_some(self.left)
    }
}

impl<'de> MapAccess<'de> for Parts<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.unread)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> EnumAccess<'de> for &mut Padded<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.count()?))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Padded<'de> {
    type Error = Error;

    #[inline(always)]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    methods! {
        tuple_variant(self, fields: usize; visitor) = self.deserialize_tuple(fields, visitor);
        struct_variant(self, fields: Names; visitor) = self.deserialize_tuple(fields.len(), visitor);
    }
}
