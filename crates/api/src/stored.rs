//! The stored form of keys and rows: postcard, written into buffers that the caller reuses.

use postcard::ser_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::Record;
use crate::erased::MAX_KEY_BYTES;

/// Appends the stored form of `value`. After an error, `out` may hold a part of it.
#[inline]
pub(crate) fn append(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) -> postcard::Result<()> {
    postcard::serialize_with_flavor(value, Append(out))
}

/// Whether `bytes` is the stored form of `value`. Comparing as it goes is much quicker than
/// writing the value out first.
#[inline]
pub(crate) fn equals(value: &impl Serialize, bytes: &[u8]) -> bool {
    postcard::serialize_with_flavor(value, Compare(bytes)) == Ok(true)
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
#[inline]
pub(crate) fn check_readable<T: Record>(bytes: &[u8]) -> Result<(), &'static str> {
    // The value is compared where it was built. Moving it would wait for its fields to be stored.
    let mut reader = postcard::Deserializer::from_bytes(bytes);
    let is_same = T::deserialize(&mut reader).as_ref().is_ok_and(|value| equals(value, bytes));
    (is_same && reader.finalize() == Ok(&[])).then_some(()).ok_or(
        "its Deserialize refuses or changes what its Serialize writes. Look for a value that \
         fails its type's validation, a skipped variant, or a serde attribute for one direction",
    )
}

/// Hashes the stored form of a key.
pub(crate) fn hash(key: &(impl Serialize + ?Sized)) -> Option<u64> {
    postcard::to_slice(key, &mut [0; MAX_KEY_BYTES]).ok().map(|bytes| xxh3_64(bytes))
}

/// The bytes that are still expected.
pub(crate) struct Compare<'a>(pub &'a [u8]);

impl Flavor for Compare<'_> {
    type Output = bool;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::SerializeBufferFull)?;
        Ok(())
    }

    #[inline]
    fn finalize(self) -> postcard::Result<bool> {
        Ok(self.0.is_empty())
    }
}

struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
