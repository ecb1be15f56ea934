//! Writing the usual output: nothing, or a struct whose fields have ordinary names.
//!
//! Those names are constants, so what would be searching and escaping them compiles to a copy.

use std::fmt;
use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::ser::{Impossible, Serialize, SerializeStruct, Serializer};
use serde_json::ser::Formatter;

use super::RESERVED_WITH_REPEATS;
use crate::short;

/// Writes an applied event's frame into an empty buffer, and says whether it could.
#[inline(always)]
pub(super) fn write(output: &impl Serialize, frame: &mut Vec<u8>) -> bool {
    // A type may panic at an error that only this serializer gives.
    let write = || output.serialize(Members(frame)).is_ok();
    let is_written = catch_unwind(AssertUnwindSafe(write)).unwrap_or(false);
    // The flags take the place of the first comma.
    match frame.first_mut() {
        Some(flags) => *flags = 0,
        None => frame.push(0),
    }
    is_written
}

/// Writes each member after a comma.
struct Members<'a>(&'a mut Vec<u8>);

/// The fields of a struct so far, and whether all of them could be written.
struct Fields<'a>(&'a mut Vec<u8>, bool);

macro_rules! refuse {
    ($($method:ident$(<$value:ident>)?($($type:ty),*) -> $ok:ty;)*) => {$(
        fn $method$(<$value: ?Sized>)?(self, $(_: $type),*) -> Result<$ok, fmt::Error> {
            Err(fmt::Error)
        }
    )*};
}

type Never = Impossible<(), fmt::Error>;

impl<'a> Serializer for Members<'a> {
    type Ok = ();
    type Error = fmt::Error;
    type SerializeStruct = Fields<'a>;
    type SerializeSeq = Never;
    type SerializeTuple = Never;
    type SerializeTupleStruct = Never;
    type SerializeTupleVariant = Never;
    type SerializeMap = Never;
    type SerializeStructVariant = Never;

    #[inline(always)]
    fn serialize_unit(self) -> fmt::Result {
        Ok(())
    }

    #[inline(always)]
    fn serialize_struct(self, name: &'static str, _: usize) -> Result<Fields<'a>, fmt::Error> {
        // So `serde_json` marks its raw values.
        if name.starts_with('$') { Err(fmt::Error) } else { Ok(Fields(self.0, true)) }
    }

    refuse! {
        serialize_i8(i8) -> (); serialize_i16(i16) -> (); serialize_i32(i32) -> ();
        serialize_i64(i64) -> (); serialize_u8(u8) -> (); serialize_u16(u16) -> ();
        serialize_u32(u32) -> (); serialize_u64(u64) -> (); serialize_f32(f32) -> ();
        serialize_f64(f64) -> (); serialize_bool(bool) -> (); serialize_char(char) -> ();
        serialize_str(&str) -> (); serialize_bytes(&[u8]) -> (); serialize_none() -> ();
        serialize_some<T>(&T) -> (); serialize_unit_struct(&str) -> ();
        serialize_unit_variant(&str, u32, &str) -> (); serialize_newtype_struct<T>(&str, &T) -> ();
        serialize_newtype_variant<T>(&str, u32, &str, &T) -> ();
        serialize_seq(Option<usize>) -> Never; serialize_map(Option<usize>) -> Never;
        serialize_tuple(usize) -> Never; serialize_tuple_struct(&str, usize) -> Never;
        serialize_tuple_variant(&str, u32, &str, usize) -> Never;
        serialize_struct_variant(&str, u32, &str, usize) -> Never;
    }

    fn collect_str<T: ?Sized>(self, _: &T) -> fmt::Result {
        Err(fmt::Error)
    }
}

impl SerializeStruct for Fields<'_> {
    type Ok = ();
    type Error = fmt::Error;

    /// It never fails, so that a type's own code meets no error that `serde_json` would not give it.
    #[inline(always)]
    fn serialize_field<T: Serialize + ?Sized>(
        &mut self,
        name: &'static str,
        value: &T,
    ) -> fmt::Result {
        let mut is_ordinary = true;
        for byte in name.bytes() {
            is_ordinary &= byte >= b' ' && byte != b'"' && byte != b'\\';
        }
        for reserved in RESERVED_WITH_REPEATS {
            is_ordinary &= !short::are_equal(reserved, name.as_bytes());
        }
        short::append_array(self.0, *b",\"");
        short::append(self.0, name.as_bytes());
        short::append_array(self.0, *b"\":");
        let mut json = serde_json::Serializer::with_formatter(Pieces(self.0), OnOneLine);
        self.1 = self.1 && is_ordinary && value.serialize(&mut json).is_ok();
        Ok(())
    }

    #[inline(always)]
    fn end(self) -> fmt::Result {
        self.1.then_some(()).ok_or(fmt::Error)
    }
}

/// Appends pieces of JSON, which are mostly short.
struct Pieces<'a>(&'a mut Vec<u8>);

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        short::append(self.0, bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes compact JSON. A raw value is written without the line breaks that it may have.
struct OnOneLine;

impl Formatter for OnOneLine {
    fn write_raw_fragment<W: Write + ?Sized>(&mut self, out: &mut W, json: &str) -> io::Result<()> {
        out.write_all(json.replace(['\n', '\r'], " ").as_bytes())
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;
    use serde_json::value::RawValue;

    use super::super::{RESERVED_NAMES, write_any_output, write_applied};

    fn check(output: impl Serialize, is_usual: bool) {
        let (mut found, mut expected) = (Vec::new(), Vec::new());
        assert_eq!(super::write(&output, &mut found), is_usual);
        let written = write_applied(&output, RESERVED_NAMES, &mut found);
        assert_eq!(written, write_any_output(&output, RESERVED_NAMES, &mut expected));
        assert_eq!(found.escape_ascii().to_string(), expected.escape_ascii().to_string());
    }

    #[test]
    fn an_output_comes_to_the_same_bytes_either_way() {
        macro_rules! output {
            ($($name:literal $field:ident: $type:ty = $value:expr),*) => {{
                #[derive(Serialize)]
                struct Output { $(#[serde(rename = $name)] $field: $type),* }
                Output { $($field: $value),* }
            }};
        }
        let raw = || RawValue::from_string("{\"id\":\r\n1}".into()).unwrap();
        check((), true);
        check(output!(), true);
        check(
            output!("é" a: &'static str = "id\n\"", "b" b: Option<[i8; 2]> = Some([-1, 2])),
            true,
        );
        check(output!("raw" raw: Box<RawValue> = raw()), true);
        check(output!("long" long: String = "x".repeat(super::super::MAX_RESULT_BYTES)), true);
        check(output!("a" a: u8 = 1, "id" id: u8 = 2), false);
        check(output!("repeat" repeat: u8 = 2), false);
        check(output!("a\"b" a: u8 = 1), false);
        check(output!("map" map: std::collections::BTreeMap<(), u8> = [((), 1)].into()), false);
        check(raw(), false);
        check(7, false);
    }
}
