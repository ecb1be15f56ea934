//! A key of up to 24 stored bytes, held as a number.
//!
//! An executor never stores an event's keys. It only has to tell which declared key a `get` or `put`
//! names. A short key is made in registers and compared as a few words, with no buffer, no hash
//! and no look-up of its table.

use std::any::TypeId;

use postcard::ser_flavors::Flavor;

use crate::{Record, Table};

const MOST_BYTES: usize = 24;

/// Two are equal exactly if they name one row through the same table definition.
#[derive(Clone, Copy)]
pub(crate) struct ShortKey {
    digits: Digits,
    name_hash: u64,
    types: TypeId,
}

/// The stored bytes as the digits of a number in base 256, with the lowest word first.
#[derive(Clone, Copy, Default)]
struct Digits {
    words: [u64; MOST_BYTES / 8],
    count: usize,
}

impl ShortKey {
    /// `None` if the key is longer, or cannot be stored.
    #[inline(always)]
    pub fn of<K: Record, R: Record>(table: Table<K, R>, key: &K) -> Option<ShortKey> {
        let digits = postcard::serialize_with_flavor(key, Digits::default()).ok()?;
        let types = TypeId::of::<Table<K, R>>();
        (digits.count <= MOST_BYTES).then_some(ShortKey { digits, name_hash: table.name_hash, types })
    }
}

impl PartialEq for ShortKey {
    #[inline(always)]
    fn eq(&self, other: &ShortKey) -> bool {
        let ([a, b, c], [x, y, z]) = (self.digits.words, other.digits.words);
        (a ^ x) | (self.name_hash ^ other.name_hash) == 0
            && (b ^ y) | (c ^ z) == 0
            && self.digits.count == other.digits.count
            && self.types == other.types
    }
}

impl Flavor for Digits {
    type Output = Digits;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        let [low, middle, high] = self.words;
        self.words = [low << 8 | u64::from(byte), middle << 8 | low >> 56, high << 8 | middle >> 56];
        self.count += 1;
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() > MOST_BYTES {
            return Err(postcard::Error::SerializeBufferFull);
        }
        let (words, rest) = bytes.as_chunks::<8>();
        for word in words {
            self.words = [u64::from_be_bytes(*word), self.words[0], self.words[1]];
            self.count += 8;
        }
        rest.iter().try_for_each(|&byte| self.try_push(byte))
    }

    #[inline(always)]
    fn finalize(self) -> postcard::Result<Digits> {
        Ok(self)
    }
}
