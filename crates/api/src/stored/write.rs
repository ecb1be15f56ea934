//! Writing the stored form, to a buffer or against bytes that it should equal.

use std::fmt::{self, Display, Write};

use postcard::Error;
use serde::ser::{self, Serialize, Serializer};

use super::Padded;
use crate::short;

/// Where the bytes go. It takes each piece whole or not at all.
pub(crate) trait Sink {
    type Error: ser::Error;

    /// If not, only the value's shape is visited, and the code for its bytes compiles to nothing.
    const WANTS_BYTES: bool = true;

    fn error(error: Error) -> Self::Error;

    /// Hears of a field that `skip_serializing_if` leaves out.
    #[inline(always)]
    fn skip(_field: &'static str) -> Result<(), Self::Error> {
        Ok(())
    }

    fn put(&mut self, bytes: &[u8]) -> Result<(), Self::Error>;

    /// Takes the lowest so many bytes of a word, from one to four. Its other bytes are zero.
    fn put_word(&mut self, word: u32, bytes: usize) -> Result<(), Self::Error>;
}

impl Sink for Vec<u8> {
    type Error = Error;

    fn error(error: Error) -> Error {
        error
    }

    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) -> Result<(), Error> {
        short::append(self, bytes);
        Ok(())
    }

    #[inline(always)]
    fn put_word(&mut self, word: u32, bytes: usize) -> Result<(), Error> {
        short::append_first(self, word.to_le_bytes(), bytes);
        Ok(())
    }
}

/// The bytes that are still expected.
impl Sink for Padded<'_> {
    type Error = Error;

    fn error(error: Error) -> Error {
        error
    }

    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) -> Result<(), Error> {
        match self.split(bytes.len()) {
            Some((front, rest)) if short::are_equal(front, bytes) => *self = rest,
            _ => return Err(Error::SerializeBufferFull),
        }
        Ok(())
    }

    #[inline(always)]
    fn put_word(&mut self, word: u32, bytes: usize) -> Result<(), Error> {
        let is_same =
            (self.word() ^ word).wrapping_shl((bytes as u32).wrapping_mul(8).wrapping_neg()) == 0;
        (_, *self) = self.split(bytes).filter(|_| is_same).ok_or(Error::SerializeBufferFull)?;
        Ok(())
    }
}

pub(crate) struct Writer<'a, S>(pub &'a mut S);

impl<S: Sink> Writer<'_, S> {
    /// Seven bits to a byte. Lengths vary, so a loop would be mispredicted.
    #[inline(always)]
    fn number(&mut self, number: u128) -> Result<(), S::Error> {
        if S::WANTS_BYTES && number >= 1 << 28 {
            return self.large_number(number);
        }
        self.small_number(number as u32)
    }

    /// One of at most 28 bits.
    #[inline(always)]
    fn small_number(&mut self, number: u32) -> Result<(), S::Error> {
        // It divides by seven.
        let continued = (number | 1).ilog2().wrapping_mul(37) >> 8;
        let marks = 0x0080_8080_u32.wrapping_shr(24_u32.wrapping_sub(continued.wrapping_mul(8)));
        self.0.put_word(spread(number) | marks, continued.wrapping_add(1) as usize)
    }

    #[inline(never)]
    fn large_number(&mut self, mut number: u128) -> Result<(), S::Error> {
        while number >= 1 << 28 {
            self.0.put_word(spread(number as u32 & 0x0fff_ffff) | 0x8080_8080, 4)?;
            number >>= 28;
        }
        self.small_number(number as u32)
    }

    /// A length or a variant, which nearly always takes one byte.
    #[inline(always)]
    fn count(&mut self, count: usize) -> Result<(), S::Error> {
        if count < 0x80 || !S::WANTS_BYTES {
            self.0.put(&[count as u8])
        } else {
            self.large_number(count as u128)
        }
    }

    #[inline(always)]
    fn begin(mut self, count: usize) -> Result<Self, S::Error> {
        self.count(count).map(|()| self)
    }
}

#[inline(always)]
fn known_length<S: Sink>(items: Option<usize>) -> Result<usize, S::Error> {
    items
        .or((!S::WANTS_BYTES).then_some(0))
        .ok_or_else(|| S::error(Error::SerializeSeqLengthUnknown))
}

/// Gives each seven of 28 bits a byte.
#[inline(always)]
fn spread(number: u32) -> u32 {
    let halves = number.wrapping_add((number & 0x0fff_c000).wrapping_mul(3));
    halves.wrapping_add(halves & 0x3f80_3f80)
}

macro_rules! write_numbers {
    ($($unsigned:ident $write_unsigned:ident $signed:ident $write_signed:ident)*) => {$(
        #[inline(always)]
        fn $write_unsigned(mut self, value: $unsigned) -> Result<(), S::Error> {
            self.number(value.into())
        }

        #[inline(always)]
        fn $write_signed(self, value: $signed) -> Result<(), S::Error> {
            self.$write_unsigned((value << 1 ^ value >> ($signed::BITS - 1)).cast_unsigned())
        }
    )*};
}

/// Writes methods that are one expression.
macro_rules! methods {
    ($($name:ident$(<$value:ident>)?($own:ident $(, $argument:tt: $type:ty)*) -> $ok:ty = $body:expr;)*) => {$(
        #[inline(always)]
        fn $name$(<$value: Serialize + ?Sized>)?($own $(, $argument: $type)*) -> Result<$ok, S::Error> {
            $body
        }
    )*};
}

impl<S: Sink> Serializer for Writer<'_, S> {
    type Ok = ();
    type Error = S::Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    write_numbers! {
        u16 serialize_u16 i16 serialize_i16
        u32 serialize_u32 i32 serialize_i32
        u64 serialize_u64 i64 serialize_i64
        u128 serialize_u128 i128 serialize_i128
    }

    methods! {
        serialize_u8(self, value: u8) -> () = self.0.put(&[value]);
        serialize_i8(self, value: i8) -> () = self.0.put(&value.to_le_bytes());
        serialize_bool(self, value: bool) -> () = self.0.put(&[value.into()]);
        serialize_f32(self, value: f32) -> () = self.0.put(&value.to_le_bytes());
        serialize_f64(self, value: f64) -> () = self.0.put(&value.to_le_bytes());
        serialize_char(self, value: char) -> () = self.serialize_str(value.encode_utf8(&mut [0; 4]));
        serialize_str(self, text: &str) -> () = self.serialize_bytes(text.as_bytes());
        serialize_bytes(self, bytes: &[u8]) -> () = self.begin(bytes.len())?.0.put(bytes);
        serialize_none(self) -> () = self.0.put(&[0]);
        serialize_some<T>(self, value: &T) -> () = value.serialize(self.begin(1)?);
        serialize_unit(self) -> () = Ok(());
        serialize_unit_struct(self, _: &str) -> () = Ok(());
        serialize_unit_variant(self, _: &str, variant: u32, _: &str) -> () =
            self.begin(variant as usize).map(drop);
        serialize_newtype_struct<T>(self, _: &str, value: &T) -> () = value.serialize(self);
        serialize_newtype_variant<T>(self, _: &str, variant: u32, _: &str, value: &T) -> () =
            value.serialize(self.begin(variant as usize)?);
        serialize_seq(self, items: Option<usize>) -> Self =
            self.begin(known_length::<S>(items)?);
        serialize_map(self, entries: Option<usize>) -> Self = self.serialize_seq(entries);
        serialize_tuple(self, _: usize) -> Self = Ok(self);
        serialize_tuple_struct(self, _: &str, _: usize) -> Self = Ok(self);
        serialize_struct(self, _: &str, _: usize) -> Self = Ok(self);
        serialize_tuple_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Self =
            self.begin(variant as usize);
        serialize_struct_variant(self, _: &str, variant: u32, _: &str, _: usize) -> Self =
            self.begin(variant as usize);
    }

    fn collect_str<T: Display + ?Sized>(self, value: &T) -> Result<(), S::Error> {
        if !S::WANTS_BYTES {
            return Ok(());
        }
        let mut bytes = 0;
        let counted = write!(Pieces(|piece: &str| (bytes += piece.len(), true).1), "{value}");
        let Writer(sink) =
            self.begin(counted.map(|()| bytes).map_err(|_| S::error(Error::CollectStrError))?)?;
        write!(Pieces(|piece: &str| sink.put(piece.as_bytes()).is_ok()), "{value}")
            .map_err(|_| S::error(Error::CollectStrError))
    }
}

/// Is given formatted text piece by piece, and says whether it has taken each.
struct Pieces<F>(F);

impl<F: FnMut(&str) -> bool> Write for Pieces<F> {
    fn write_str(&mut self, piece: &str) -> fmt::Result {
        self.0(piece).then_some(()).ok_or(fmt::Error)
    }
}

macro_rules! write_parts {
    ($($trait:ident $($method:ident($($name:ty)?))* $(, $skip:ident)?;)*) => {$(
        impl<S: Sink> ser::$trait for Writer<'_, S> {
            type Ok = ();
            type Error = S::Error;

            $(
                #[inline(always)]
                fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<(), S::Error> {
                    value.serialize(Writer(&mut *self.0))
                }
            )*

            $(
                #[inline(always)]
                fn $skip(&mut self, field: &'static str) -> Result<(), S::Error> {
                    S::skip(field)
                }
            )?

            #[inline(always)]
            fn end(self) -> Result<(), S::Error> {
                Ok(())
            }
        }
    )*};
}

write_parts! {
    SerializeSeq serialize_element();
    SerializeTuple serialize_element();
    SerializeTupleStruct serialize_field();
    SerializeTupleVariant serialize_field();
    SerializeMap serialize_key() serialize_value();
    SerializeStruct serialize_field(&'static str), skip_field;
    SerializeStructVariant serialize_field(&'static str), skip_field;
}
