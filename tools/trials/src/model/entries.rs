//! The `entries` table, which gains a row with nearly every event and so decides the model's size.
//!
//! [`Rows`] holds them, under a hash index of row numbers that takes 10 to 20 bytes of memory an
//! event. The index is cut into pieces, so that growing never needs a second copy of all of it.
//! An aged entry is computed when it is asked for, and gets a row only once it changes.

use hashbrown::HashTable;

use super::rows::Rows;
use super::{Entry, EventId};
use crate::load::{Accounts, AgedEntry};

const INDEX_PIECES: usize = 256;

#[derive(Clone, Copy)]
struct Slot {
    row: u32,
    /// Part of the id, so that the index can grow without reading the rows.
    tag: u32,
}

pub(super) struct Entries {
    index: Vec<HashTable<Slot>>,
    rows: Rows,
    /// What the aged entries follow from.
    pub aged: Option<Accounts>,
}

impl Default for Entries {
    fn default() -> Self {
        Entries { index: vec![HashTable::new(); INDEX_PIECES], rows: Rows::default(), aged: None }
    }
}

impl Entries {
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
        let row = u32::try_from(number).expect("the model takes up to 4 billion events");
        let (piece, tag) = piece_and_tag(&id);
        self.index[piece].insert_unique(hash(tag), Slot { row, tag }, |slot| hash(slot.tag));
        number
    }

    fn row_of(&self, id: &EventId) -> Option<usize> {
        let (piece, tag) = piece_and_tag(id);
        let is_it = |slot: &Slot| slot.tag == tag && self.rows.get(slot.row as usize).0 == *id;
        self.index[piece].find(hash(tag), is_it).map(|slot| slot.row as usize)
    }
}

fn piece_and_tag(id: &EventId) -> (usize, u32) {
    (id.0[0] as usize % INDEX_PIECES, id.0[1] as u32)
}

/// The table takes its bucket from the lowest bits of a hash, and a filter from the highest.
fn hash(tag: u32) -> u64 {
    (u64::from(tag) << 32) | u64::from(tag)
}
