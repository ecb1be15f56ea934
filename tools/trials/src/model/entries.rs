//! The `entries` table, which gains a row with nearly every event and so decides the model's size.
//!
//! [`Rows`] holds them, under a hash index of row numbers that takes 11 to 21 bytes of memory an
//! event. The index is cut into pieces, so that growing never needs a second copy of all of it.
//! An aged entry is computed when it is asked for, and gets a row only once it changes.

use std::num::NonZeroU32;

use super::cells::{Cells, Hashed};
use super::rows::Rows;
use super::{Entry, EventId};
use crate::load::{Accounts, AgedEntry};

const INDEX_PIECES: usize = 256;

#[derive(Clone, Copy)]
struct Slot {
    /// One more than its number.
    row: NonZeroU32,
    /// Part of the id, so that the index can grow without reading the rows.
    tag: u32,
}

impl Slot {
    fn row(&self) -> usize {
        self.row.get() as usize - 1
    }
}

impl Hashed for Slot {
    fn hash(&self) -> u64 {
        hash(self.tag)
    }
}

pub(super) struct Entries {
    index: Vec<Cells<Slot>>,
    rows: Rows,
    /// What the aged entries follow from.
    pub aged: Option<Accounts>,
}

impl Default for Entries {
    fn default() -> Self {
        Entries { index: vec![Cells::default(); INDEX_PIECES], rows: Rows::default(), aged: None }
    }
}

impl Entries {
    /// As [`Cells::touch`].
    #[inline]
    pub fn touch(&self, id: &EventId) -> bool {
        let (piece, tag) = piece_and_tag(id);
        self.index[piece].touch(hash(tag))
    }

    pub fn get(&self, id: &EventId) -> Option<Entry> {
        self.row_of(id).map(|row| self.rows.get(row).1).or_else(|| self.aged_entry(id))
    }

    /// Changes a row, and returns `None` if the id has none.
    pub fn update(&mut self, id: &EventId, change: impl FnOnce(&mut Entry)) -> Option<()> {
        let row = self.row_of(id).or_else(|| Some(self.append(*id, self.aged_entry(id)?)))?;
        let (_, mut entry) = self.rows.get(row);
        change(&mut entry);
        self.rows.set(row, (*id, entry));
        Some(())
    }

    /// Adds a row, and returns false if the id already has one.
    pub fn add(&mut self, id: EventId, entry: Entry) -> bool {
        let is_new = self.get(&id).is_none();
        if is_new {
            self.append(id, entry);
        }
        is_new
    }

    pub fn ids(&self) -> impl Iterator<Item = EventId> {
        let held = self.rows.iter().map(|(id, _)| id);
        let aged = (0..self.aged.map_or(0, Accounts::aged_entries)).map(EventId::aged);
        held.filter(|id| self.aged_entry(id).is_none()).chain(aged)
    }

    fn aged_entry(&self, id: &EventId) -> Option<Entry> {
        let accounts = self.aged?;
        let number = id.aged_number().filter(|&number| number < accounts.aged_entries())?;
        let AgedEntry { kind, payer, payee, amount } = accounts.aged_entry(number);
        let amount = amount as i64;
        Some(Entry { kind, rejected: None, payer, payee, amount, credited: amount, refunded: 0 })
    }

    fn append(&mut self, id: EventId, entry: Entry) -> usize {
        let number = self.rows.push((id, entry));
        let row = u32::try_from(number + 1).ok().and_then(NonZeroU32::new);
        let row = row.expect("the model takes up to 4 billion events");
        let (piece, tag) = piece_and_tag(&id);
        self.index[piece].add(Slot { row, tag });
        number
    }

    fn row_of(&self, id: &EventId) -> Option<usize> {
        let (piece, tag) = piece_and_tag(id);
        let is_it = |slot: &Slot| slot.tag == tag && self.rows.get(slot.row()).0 == *id;
        self.index[piece].find(hash(tag), is_it).map(Slot::row)
    }
}

fn piece_and_tag(id: &EventId) -> (usize, u32) {
    (id.0[0] as usize % INDEX_PIECES, id.0[1] as u32)
}

/// An aged entry's tag is its number, so it is mixed.
fn hash(tag: u32) -> u64 {
    u64::from(tag).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}
