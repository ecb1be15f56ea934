//! How a loan names its rows at their owner.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::owner::rows::hash_seed;

/// A row's key.
#[derive(Clone, Copy)]
pub(crate) struct Address<'a> {
    pub key: &'a [u8],
    /// It leaves out the table and the slot.
    pub hash: u64,
}

impl Address<'_> {
    /// A hash that also tells tables apart.
    #[inline]
    pub fn table_hash(self) -> u64 {
        self.hash.rotate_left(table_of(self.key).0.into())
    }
}

/// The addresses of a list of keys, by their places in it.
#[derive(Clone, Default)]
pub(crate) struct Addresses {
    /// As byte strings.
    keys: Bytes,
    places: Vec<KeySpan>,
}

#[derive(Clone, Copy)]
struct KeySpan {
    hash: u64,
    start: u32,
    end: u32,
}

impl Addresses {
    /// Reads keys, which must all be in these slots.
    pub fn read(keys: Bytes, slots: &Range<u16>) -> Result<Addresses, Malformed> {
        let (mut reader, mut places) = (Reader(&keys), Vec::with_capacity(keys.len() / 8));
        let seed = hash_seed();
        while !reader.is_empty() {
            let key = reader.stored_key()?;
            let end = u32::try_from(keys.len() - reader.0.len()).ok();
            let end = end.filter(|_| slots.contains(&slot_of(key)));
            let end = end.ok_or(Malformed("a loan has too many keys, or another range's"))?;
            let hash = xxh3_64_with_seed(&key[KEY_PREFIX_BYTES..], seed);
            places.push(KeySpan { hash, start: end - key.len() as u32, end });
        }
        Ok(Addresses { keys, places })
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn get(&self, place: usize) -> Address<'_> {
        let KeySpan { hash, start, end } = self.places[place];
        let key = &self.keys[start as usize..end as usize];
        Address { key, hash }
    }

    #[inline]
    pub fn hashes(&self) -> impl Iterator<Item = u64> {
        self.places.iter().map(|span| span.hash)
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Address<'_>> {
        (0..self.len()).map(|place| self.get(place))
    }
}
