//! The stored form of keys and rows, which is postcard's.
//!
//! An event reads, writes and compares about twenty such values, so those three have code of their own
//! here. It takes a number a word at a time, and is inlined into the application's types. It makes the
//! same calls to them as postcard does, and leaves whatever is unusual to postcard.

mod read;
#[cfg(test)]
mod tests;
mod write;

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use self::write::Writer;
use crate::Record;
use crate::erased::MAX_KEY_BYTES;

/// So many bytes follow a [`Padded`] value.
pub(crate) const PADDING_BYTES: usize = size_of::<u64>();

/// A stored value and then [`PADDING_BYTES`] of any bytes, on which nothing depends. Reading or comparing
/// takes bytes off its front.
#[derive(Clone, Copy)]
pub(crate) struct Padded<'a>(pub &'a [u8]);

impl<'a> Padded<'a> {
    #[inline(always)]
    pub fn is_used_up(&self) -> bool {
        self.0.len() == PADDING_BYTES
    }

    #[inline(always)]
    pub fn value(self) -> &'a [u8] {
        &self.0[..self.0.len() - PADDING_BYTES]
    }

    /// The next eight bytes, of which some may be padding.
    #[inline(always)]
    fn word(&self) -> u64 {
        self.0.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
    }

    /// The next so many bytes of the value, and the rest.
    #[inline(always)]
    fn split(self, bytes: usize) -> Option<(&'a [u8], Padded<'a>)> {
        let (front, rest) = self.0.split_at_checked(bytes)?;
        (rest.len() >= PADDING_BYTES).then_some((front, Padded(rest)))
    }
}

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
    out.extend_from_slice(&[0; PADDING_BYTES]);
    let checked = check_readable::<T>(Padded(&out[start..]));
    out.truncate(end);
    checked
}

/// Hashes the stored form of a key.
pub(crate) fn hash(key: &(impl Serialize + ?Sized)) -> Option<u64> {
    postcard::to_slice(key, &mut [0; MAX_KEY_BYTES]).ok().map(|bytes| xxh3_64(bytes))
}
