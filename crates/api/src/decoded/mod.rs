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
use crate::stored::Compare;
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
    // No value grows by more than an eighth, and a varint may be followed by a word of scratch.
    let start = out.len();
    out.resize(start + decoded.len() + decoded.len() / 8 + 16, 0);
    let (mut reader, mut room) = (Reader(decoded), Room(&mut out[start..], 0));
    while let Some(&tag) = reader.0.first() {
        macro_rules! encode_value {
            ($($type:ident $tag:literal $write:ident $read:ident $visit:ident)*) => {
                match tag {
                    $($tag => reader.value($tag).map(|bytes| {
                        let wide = $type::from_le_bytes(bytes) as i128;
                        match ($type::BITS, $type::MIN) {
                            (8, _) => room.put(&bytes),
                            (_, 0) => room.put_varint(wide as u128),
                            (128, _) => room.put_varint((wide << 1 ^ wide >> 127) as u128),
                            _ => room.put_varint(((wide << 1 ^ wide >> 127) as u64).into()),
                        }
                    }),)*
                    FLAG => reader.value(FLAG).map(|flag: [u8; 1]| room.put(&flag)),
                    VARIANT => reader.position().map(|it| room.put_varint(it.into())),
                    COUNT => reader.count().map(|it| room.put_varint(it as u128)),
                    _ => reader.bytes().map(|bytes| {
                        room.put_varint(bytes.len() as u128);
                        room.put(bytes);
                    }),
                }
            };
        }
        for_integers!(encode_value).expect("it has been read back");
    }
    let end = start + room.1;
    out.truncate(end);
}

/// Bytes to write a row to, and how many it has taken.
struct Room<'a>(&'a mut [u8], usize);

impl Room<'_> {
    #[inline(always)]
    fn put(&mut self, bytes: &[u8]) {
        self.0[self.1..][..bytes.len()].copy_from_slice(bytes);
        self.1 += bytes.len();
    }

    /// Seven bits to a byte, as postcard has them. Lengths vary, so a loop would be mispredicted.
    #[inline(always)]
    fn put_varint(&mut self, mut number: u128) {
        while number >= 1 << 56 {
            self.put(&[number as u8 | 0x80]);
            number >>= 7;
        }
        let mut word = number as u64;
        let continued = (word | 1).ilog2() / 7;
        word = word & 0x0fff_ffff | (word & 0x00ff_ffff_f000_0000) << 4;
        word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
        word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
        word |= 0x8080_8080_8080_8080 & !(u64::MAX << (8 * continued));
        self.0[self.1..][..8].copy_from_slice(&word.to_le_bytes());
        self.1 += continued as usize + 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_of_every_width_are_encoded_as_postcard_does() {
        macro_rules! check {
            ($($type:ident $tag:literal $write:ident $read:ident $visit:ident)*) => {$(
                for power in (0..$type::BITS).map(|bit| $type::from(true) << bit) {
                    for value in [power, power.wrapping_sub(1), !power, power.wrapping_neg()] {
                        let (row, mut room, mut stored) = (vec![value; 50], [0; 1024], vec![7]);
                        let size = write(&row, &mut room).unwrap();
                        encode(&room[..size.decoded_bytes], &mut stored);
                        assert_eq!(&stored[1..], postcard::to_slice(&row, &mut room).unwrap());
                    }
                }
            )*};
        }
        for_integers!(check);
    }
}
