//! How a loan names its rows at their owner.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, slot_of, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};

use super::index::CellId;
use super::packed::key_hash;

const NO_CELL: CellId = CellId::MAX;

/// A row's key, and its cell if that is known. A resident table's rows have none.
#[derive(Clone, Copy)]
pub(crate) struct Address<'a> {
    pub key: &'a [u8],
    /// Its [`key_hash`].
    pub hash: u64,
    pub cell: Option<CellId>,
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
    /// Whether they were written in scopes, so that nothing has looked for their cells yet.
    pub(super) are_unlent: bool,
}

#[derive(Clone, Copy)]
struct KeySpan {
    hash: u64,
    start: u32,
    end: u32,
    cell: CellId,
}

impl Addresses {
    /// Reads keys, which must all be in these slots. None has a cell yet.
    pub(super) fn read(keys: Bytes, slots: &Range<u16>) -> Result<Addresses, Malformed> {
        let (mut reader, mut places) = (Reader(&keys), Vec::with_capacity(keys.len() / 8));
        while !reader.is_empty() {
            let key = reader.stored_key()?;
            let end = u32::try_from(keys.len() - reader.0.len()).ok();
            let end = end.filter(|_| slots.contains(&slot_of(key)));
            let end = end.ok_or(Malformed("a loan has too many keys, or another range's"))?;
            let (hash, start) = (key_hash(&key[KEY_PREFIX_BYTES..]), end - key.len() as u32);
            places.push(KeySpan { hash, start, end, cell: NO_CELL });
        }
        Ok(Addresses { keys, places, are_unlent: false })
    }

    #[inline]
    pub(super) fn set_cell(&mut self, place: usize, cell: CellId) {
        self.places[place].cell = cell;
    }

    #[inline]
    pub fn keys(&self) -> Bytes {
        self.keys.clone()
    }

    pub fn forget_cells(&mut self) {
        self.places.iter_mut().for_each(|place| place.cell = NO_CELL);
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn get(&self, place: usize) -> Address<'_> {
        let KeySpan { hash, start, end, cell } = self.places[place];
        let key = &self.keys[start as usize..end as usize];
        Address { key, hash, cell: (cell != NO_CELL).then_some(cell) }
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
