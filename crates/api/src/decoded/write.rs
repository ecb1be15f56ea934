//! Writes a row's decoded form, and adds up what its stored form will take.

use postcard::ser_flavors::Flavor;
use postcard::{Error, Result};
use serde::ser::{
    Impossible, Serialize, SerializeSeq, SerializeStruct, SerializeTuple, SerializeTupleStruct,
    Serializer,
};

use super::{BYTES, COUNT, FLAG, VARIANT, for_integers};

pub(super) struct Writer<Out> {
    pub out: Out,
    pub stored_bytes: usize,
    /// False after an error of this form's own, which the row's type may have ignored.
    pub is_whole: bool,
}

impl<Out: Flavor> Writer<Out> {
    #[inline(always)]
    pub fn new(out: Out) -> Self {
        Writer { out, stored_bytes: 0, is_whole: true }
    }

    #[inline(always)]
    fn value(&mut self, tag: u8, value: &[u8], stored_bytes: usize) -> Result<()> {
        self.stored_bytes = self.stored_bytes.wrapping_add(stored_bytes);
        let is_written = self.out.try_push(tag).is_ok() && self.out.try_extend(value).is_ok();
        if is_written { Ok(()) } else { self.refuse() }
    }

    #[inline(always)]
    fn refuse<T>(&mut self) -> Result<T> {
        self.is_whole = false;
        Err(Error::WontImplement)
    }
}

/// What postcard takes for a number: seven bits to a byte.
#[inline(always)]
fn varint_bytes(number: u128) -> usize {
    ((number | 1).ilog2() / 7 + 1) as usize
}

macro_rules! write_integers {
    ($($type:ident $tag:literal $write:ident $read:ident $visit:ident)*) => {$(
        #[inline(always)]
        fn $write(self, value: $type) -> Result<()> {
            let wide = value as i128;
            let stored_bytes = match ($type::BITS, $type::MIN) {
                (8, _) => 1,
                (_, 0) => varint_bytes(wide as u128),
                (128, _) => varint_bytes((wide << 1 ^ wide >> 127) as u128),
                _ => varint_bytes(((wide << 1 ^ wide >> 127) as u64).into()),
            };
            self.value($tag, &value.to_le_bytes(), stored_bytes)
        }
    )*};
}

macro_rules! refuse {
    ($($method:ident($($type:ty),*) -> $ok:ty;)*) => {$(
        fn $method(self, $(_: $type),*) -> Result<$ok> {
            self.refuse()
        }
    )*};
}

type Never = Impossible<(), Error>;

impl<Out: Flavor> Serializer for &mut Writer<Out> {
    type Ok = ();
    type Error = Error;
    type SerializeStruct = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeSeq = Self;
    type SerializeMap = Never;
    type SerializeTupleVariant = Never;
    type SerializeStructVariant = Never;

    #[inline(always)]
    fn is_human_readable(&self) -> bool {
        false
    }

    for_integers!(write_integers);

    refuse! {
        serialize_f32(f32) -> ();
        serialize_f64(f64) -> ();
        serialize_char(char) -> ();
        serialize_unit() -> ();
        serialize_unit_struct(&str) -> ();
        serialize_map(Option<usize>) -> Never;
        serialize_tuple_variant(&str, u32, &str, usize) -> Never;
        serialize_struct_variant(&str, u32, &str, usize) -> Never;
    }

    fn serialize_newtype_variant<T: ?Sized>(self, _: &str, _: u32, _: &str, _: &T) -> Result<()> {
        self.refuse()
    }

    #[inline(always)]
    fn serialize_bool(self, value: bool) -> Result<()> {
        self.value(FLAG, &[value.into()], 1)
    }

    #[inline(always)]
    fn serialize_str(self, text: &str) -> Result<()> {
        self.serialize_bytes(text.as_bytes())
    }

    #[inline(always)]
    fn serialize_bytes(self, bytes: &[u8]) -> Result<()> {
        let Ok(length) = u16::try_from(bytes.len()) else { return self.refuse() };
        self.value(BYTES, &length.to_le_bytes(), varint_bytes(length.into()) + bytes.len())?;
        self.out.try_extend(bytes).or_else(|_| self.refuse())
    }

    #[inline(always)]
    fn serialize_unit_variant(self, _: &str, position: u32, _: &str) -> Result<()> {
        self.value(VARIANT, &position.to_le_bytes(), varint_bytes(position.into()))
    }

    #[inline(always)]
    fn serialize_none(self) -> Result<()> {
        self.serialize_bool(false)
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<()> {
        self.serialize_bool(true)?;
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<()> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_seq(self, items: Option<usize>) -> Result<Self> {
        let Some(Ok(items)) = items.map(u16::try_from) else { return self.refuse() };
        self.value(COUNT, &items.to_le_bytes(), varint_bytes(items.into())).map(|()| self)
    }

    #[inline(always)]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline(always)]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Self> {
        Ok(self)
    }
}

macro_rules! write_fields {
    ($($trait:ident $method:ident($($name:ty)?);)*) => {$(
        impl<Out: Flavor> $trait for &mut Writer<Out> {
            type Ok = ();
            type Error = Error;

            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result<()> {
                value.serialize(&mut **self)
            }

            #[inline(always)]
            fn end(self) -> Result<()> {
                Ok(())
            }
        }
    )*};
}

write_fields! {
    SerializeStruct serialize_field(&'static str);
    SerializeSeq serialize_element();
    SerializeTuple serialize_element();
    SerializeTupleStruct serialize_field();
}
