//! The decoded form of a row: its values as the processor holds them, each after a tag for its type.
//!
//! Writing and reading it compiles to little more than a copy, yet it goes through the row's own
//! `Serialize` and `Deserialize`, which see exactly the calls that the [stored](crate::stored) form
//! makes. So a row need not be `Clone` or `Send`, a skipped field still resets at each read, and a
//! row that reads back here is certain to encode later. A type that reads anything but what it
//! wrote, value for value, has no decoded form, and is encoded at once.

mod read;
mod write;

use postcard::ser_flavors::{Flavor, Slice};

use self::read::Reader;
use self::write::Writer;
use crate::stored::{Compare, append_number};
use crate::{Record, columns, panics};

/// Calls a macro with each type of integer, its tag, and serde's methods for it.
macro_rules! for_integers {
    ($macro:ident) => {
        $macro! {
            u8 1 serialize_u8 deserialize_u8 visit_u8
            u16 2 serialize_u16 deserialize_u16 visit_u16
            u32 3 serialize_u32 deserialize_u32 visit_u32
            u64 4 serialize_u64 deserialize_u64 visit_u64
            i8 5 serialize_i8 deserialize_i8 visit_i8
            i16 6 serialize_i16 deserialize_i16 visit_i16
            i32 7 serialize_i32 deserialize_i32 visit_i32
            i64 8 serialize_i64 deserialize_i64 visit_i64
            u128 9 serialize_u128 deserialize_u128 visit_u128
            i128 10 serialize_i128 deserialize_i128 visit_i128
        }
    };
}
use for_integers;

/// A byte that is a `bool`, or says whether an `Option` has a value.
const FLAG: u8 = 11;
/// An enum's variant, in four bytes.
const VARIANT: u8 = 12;
/// A length in two bytes, and then text or bytes.
const BYTES: u8 = 13;
/// How many items a list has, in two bytes.
const COUNT: u8 = 14;
/// Stands for a value that has no decoded form. Nothing reads it.
const UNFIT: u8 = 0;

/// The size of a row in its two forms.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    pub decoded_bytes: usize,
    pub stored_bytes: usize,
}

/// Writes a row at the start of `room`. `None` unless it fits and reads back as it is. Only the
/// stored form can then tell whether it may be put.
#[inline]
pub(crate) fn write<R: Record>(row: &R, room: &mut [u8]) -> Option<Size> {
    let write = || {
        columns::check_fields(row).ok()?;
        let mut writer = Writer::new(Slice::new(room));
        row.serialize(&mut writer).ok()?;
        let (stored_bytes, is_whole) = (writer.stored_bytes, writer.is_whole);
        let bytes = &*writer.out.finalize().ok()?;
        let (mut reader, mut again) = (Reader(bytes), Writer::new(Compare(bytes)));
        // The value is compared where it was built. Moving it would wait for its fields to be stored.
        let is_same = R::deserialize(&mut reader).as_ref().ok()?.serialize(&mut again).is_ok();
        (is_whole && is_same && again.is_whole && reader.0.is_empty() && again.out.0.is_empty())
            .then_some(Size { decoded_bytes: bytes.len(), stored_bytes })
    };
    // A type may panic at an error that only this form gives.
    panics::contain(write).ok()?
}

/// Reads what [`write`] made of an `R`.
#[inline(always)]
pub(crate) fn read<R: Record>(decoded: &[u8]) -> postcard::Result<R> {
    R::deserialize(&mut Reader(decoded))
}

/// Appends the stored form of what [`write`] made. This calls no code of the application.
pub(crate) fn encode(decoded: &[u8], out: &mut Vec<u8>) {
    let mut reader = Reader(decoded);
    while let Some(&tag) = reader.0.first() {
        macro_rules! encode_value {
            ($($type:ident $tag:literal $write:ident $read:ident $visit:ident)*) => {
                match tag {
                    $($tag => (reader.value($tag))
                        .and_then(|it| append_number(&$type::from_le_bytes(it), out)),)*
                    FLAG => reader.value(FLAG).map(|[flag]| out.push(flag)),
                    VARIANT => reader.position().and_then(|it| append_number(&it, out)),
                    COUNT => reader.count().and_then(|it| append_number(&it, out)),
                    _ => reader.bytes().and_then(|bytes| {
                        append_number(&bytes.len(), out).map(|()| out.extend_from_slice(bytes))
                    }),
                }
            };
        }
        for_integers!(encode_value).expect("it has been read back");
    }
}
