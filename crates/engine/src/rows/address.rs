//! How a loan names its rows at their owner.

use bytes::Bytes;
use ledgerline_api::erased::slot_of;

use super::index::CellId;
use crate::codec::{Malformed, Reader};

const NO_CELL: CellId = CellId::MAX;

/// A row's key, and its cell if one was reserved. A resident table's rows have none.
#[derive(Clone, Copy)]
pub(crate) struct Address<'a> {
    pub key: &'a [u8],
    pub cell: Option<CellId>,
}

/// The addresses of a list of keys, by their places in it.
#[derive(Default)]
pub(crate) struct Addresses {
    /// As byte strings.
    keys: Bytes,
    /// The keys after so many bytes have no place yet.
    placed_bytes: usize,
    places: Vec<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    start: u32,
    key_bytes: u16,
    /// As in the key. With it here, rows are dealt out to threads without reading their keys.
    slot: u16,
    cell: CellId,
}

impl Addresses {
    /// The keys get their places from [`Addresses::place_more`].
    pub fn new(keys: Bytes) -> Addresses {
        Addresses { keys, placed_bytes: 0, places: Vec::new() }
    }

    pub fn are_placed(&self) -> bool {
        self.placed_bytes == self.keys.len()
    }

    /// Gives up to `most` more keys their places, with the cells that `reserve` returns for them.
    pub fn place_more(
        &mut self,
        most: usize,
        reserve: impl FnOnce(&[&[u8]]) -> Vec<Option<CellId>>,
    ) -> Result<(), Malformed> {
        let (first, mut reader) = (self.places.len(), Reader(&self.keys[self.placed_bytes..]));
        let mut keys = Vec::with_capacity(most.min(reader.0.len() / 8));
        self.places.reserve(reader.0.len() / 8);
        while !reader.is_empty() && keys.len() < most {
            let key = reader.stored_key()?;
            let start = u32::try_from(self.keys.len() - reader.0.len() - key.len());
            let start = start.map_err(|_| Malformed("a loan has too many keys"))?;
            self.places.push(Place {
                start,
                key_bytes: key.len() as u16,
                slot: slot_of(key),
                cell: NO_CELL,
            });
            keys.push(key);
        }
        for (place, cell) in self.places[first..].iter_mut().zip(reserve(&keys)) {
            place.cell = cell.unwrap_or(NO_CELL);
        }
        self.placed_bytes = self.keys.len() - reader.0.len();
        Ok(())
    }

    /// The addresses at some places. `None` if there is no such place.
    pub fn select(&self, places: impl Iterator<Item = usize>) -> Option<Addresses> {
        let places = places.map(|place| self.places.get(place).copied()).collect::<Option<_>>()?;
        Some(Addresses { keys: self.keys.clone(), placed_bytes: self.keys.len(), places })
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn slot(&self, place: usize) -> u16 {
        self.places[place].slot
    }

    /// The places of the keys whose slots pass a test, in order. The test's outcome is too random to
    /// be predicted, so nothing branches on it.
    pub fn places_where(&self, test: impl Fn(u16) -> bool) -> Vec<u32> {
        let (mut places, mut count) = (vec![0; self.len() + 1], 0);
        for (number, place) in (0..).zip(&self.places) {
            places[count] = number;
            count += usize::from(test(place.slot));
        }
        places.truncate(count);
        places
    }

    #[inline]
    pub fn get(&self, place: usize) -> Address<'_> {
        let Place { start, key_bytes, cell, .. } = self.places[place];
        let key = &self.keys[start as usize..][..key_bytes.into()];
        Address { key, cell: (cell != NO_CELL).then_some(cell) }
    }
}
