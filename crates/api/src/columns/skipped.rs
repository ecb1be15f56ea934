//! Notices a field that `skip_serializing_if` leaves out, at any depth.
//!
//! A stored row has no names, so the fields after it would move up, and might even read back as
//! other values. For a type that skips nothing, the check compiles to nothing.

use serde::ser::{self, Serialize, Serializer};

use super::RowError;

type Checked<T = ()> = Result<T, RowError>;

/// Fails if a row leaves out a field.
#[inline]
pub(crate) fn check_fields(row: &impl Serialize) -> Checked {
    row.serialize(Check)
}

struct Check;

macro_rules! accept {
    ($ok:ty = $value:expr; $($method:ident($($type:ty),*))*) => {$(
        #[inline]
        fn $method(self, $(_: $type),*) -> Checked<$ok> {
            Ok($value)
        }
    )*};
}

macro_rules! look_inside {
    ($own:ty; $($method:ident($($type:ty),*))*) => {$(
        #[inline]
        fn $method<T: Serialize + ?Sized>(self: $own, $(_: $type,)* value: &T) -> Checked {
            value.serialize(Check)
        }
    )*};
}

impl Serializer for Check {
    type Ok = ();
    type Error = RowError;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeTupleStruct = Self;
    type SerializeTupleVariant = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeStructVariant = Self;

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn collect_str<T: ?Sized>(self, _: &T) -> Checked {
        Ok(())
    }

    accept! {
        () = ();
        serialize_i8(i8) serialize_i16(i16) serialize_i32(i32) serialize_i64(i64) serialize_i128(i128)
        serialize_u8(u8) serialize_u16(u16) serialize_u32(u32) serialize_u64(u64) serialize_u128(u128)
        serialize_bool(bool) serialize_f32(f32) serialize_f64(f64) serialize_char(char)
        serialize_str(&str) serialize_bytes(&[u8]) serialize_none() serialize_unit()
        serialize_unit_struct(&str) serialize_unit_variant(&str, u32, &str)
    }

    accept! {
        Check = Check;
        serialize_seq(Option<usize>) serialize_map(Option<usize>) serialize_tuple(usize)
        serialize_tuple_struct(&str, usize) serialize_tuple_variant(&str, u32, &str, usize)
        serialize_struct(&str, usize) serialize_struct_variant(&str, u32, &str, usize)
    }

    look_inside! {
        Self;
        serialize_some() serialize_newtype_struct(&str) serialize_newtype_variant(&str, u32, &str)
    }
}

macro_rules! check_parts {
    ($($trait:ident { $($methods:tt)* } $($skip:ident)?;)*) => {$(
        impl ser::$trait for Check {
            type Ok = ();
            type Error = RowError;

            look_inside!(&mut Self; $($methods)*);
            accept!(() = (); end());

            $(fn $skip(&mut self, name: &'static str) -> Checked {
                let problem = "a field can't be left out; remove skip_serializing_if".to_owned();
                Err(RowError { column: Some(name), problem })
            })?
        }
    )*};
}

check_parts! {
    SerializeSeq { serialize_element() };
    SerializeTuple { serialize_element() };
    SerializeTupleStruct { serialize_field() };
    SerializeTupleVariant { serialize_field() };
    SerializeMap { serialize_key() serialize_value() };
    SerializeStruct { serialize_field(&str) } skip_field;
    SerializeStructVariant { serialize_field(&str) } skip_field;
}
