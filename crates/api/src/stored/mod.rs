//! The stored form of keys and rows, which is postcard's.
//!
//! An event reads, writes and compares about twenty such values, so those three have code of their own
//! here. It takes a number a word at a time, and is inlined into the application's types. It makes the
//! same calls to them as postcard does, and leaves whatever is unusual to postcard.

mod padded;
mod read;
#[cfg(test)]
mod tests;
mod write;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

pub use self::padded::{PADDING_BYTES, Padded};
pub(crate) use self::write::{Sink, Writer};
use crate::erased::MAX_KEY_BYTES;
use crate::{Record, short};

/// Appends the stored form of `value`. After an error, `out` may hold a part of it.
#[inline(always)]
pub(crate) fn append(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) -> postcard::Result<()> {
    value.serialize(Writer(out))
}

/// Whether these are the bytes of `value`. Comparing as it goes is much quicker than writing it out first.
#[inline(always)]
pub(crate) fn equals(value: &impl Serialize, mut bytes: Padded) -> bool {
    value.serialize(Writer(&mut bytes)).is_ok() && bytes.is_used_up()
}

/// Reads a value that takes up all of `bytes`.
#[inline]
pub(crate) fn read<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Some(value),
        _ => None,
    }
}

/// Checks that `bytes`, the stored form of a `T`, can be read as the same value. Serde lets a
/// type write one thing and read another, and the stored form has no names that would show it.
#[inline(always)]
pub(crate) fn check_readable<T: Record>(bytes: Padded) -> Result<(), &'static str> {
    // The value is compared where it was built. Moving it would wait for its fields to be stored.
    let mut unread = bytes;
    let is_same = T::deserialize(&mut unread).as_ref().is_ok_and(|value| equals(value, bytes));
    (is_same && unread.is_used_up()).then_some(()).ok_or(
        "its Deserialize refuses or changes what its Serialize writes. Look for a value that \
         fails its type's validation, a skipped variant, or a serde attribute for one direction",
    )
}

/// The same for the bytes that `out` has from `start` on.
#[inline(always)]
pub(crate) fn check_appended<T: Record>(
    out: &mut Vec<u8>,
    start: usize,
) -> Result<(), &'static str> {
    let end = out.len();
    short::append_array(out, [0; PADDING_BYTES]);
    let checked = check_readable::<T>(Padded::of(&out[start..]));
    out.truncate(end);
    checked
}

/// Hashes the stored form of a key.
pub(crate) fn hash(key: &(impl Serialize + ?Sized)) -> Option<u64> {
    postcard::to_slice(key, &mut [0; MAX_KEY_BYTES]).ok().map(|bytes| xxh3_64(bytes))
}
