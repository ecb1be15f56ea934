//! The `entries` table, which gains a row with nearly every event and so decides the model's size.
//!
//! Rows are appended to pages that never move, under a hash index of row numbers: about 80 bytes an
//! event. The index is cut into pieces, so that growing never needs a second copy of all of it.

use hashbrown::HashTable;

use super::{Entry, EventId};

const INDEX_PIECES: usize = 256;
const PAGE_ROWS: usize = 1 << 16;

#[derive(Clone, Copy)]
struct Slot {
    row: u32,
    /// Part of the id, so that the index can grow without reading the rows.
    tag: u32,
}

#[derive(Clone)]
pub(super) struct Entries {
    index: Vec<HashTable<Slot>>,
    pages: Vec<Vec<(EventId, Entry)>>,
    count: usize,
}

impl Default for Entries {
    fn default() -> Self {
        Entries { index: vec![HashTable::new(); INDEX_PIECES], pages: Vec::new(), count: 0 }
    }
}

impl Entries {
    pub fn get(&self, id: &EventId) -> Option<&Entry> {
        self.row_of(id).map(|row| &self.row(row).1)
    }

    pub fn get_mut(&mut self, id: &EventId) -> Option<&mut Entry> {
        self.row_of(id).map(|row| &mut self.pages[row / PAGE_ROWS][row % PAGE_ROWS].1)
    }

    /// Adds a row, and returns false if the id already has one.
    pub fn add(&mut self, id: EventId, entry: Entry) -> bool {
        if self.row_of(&id).is_some() {
            return false;
        }
        if self.count.is_multiple_of(PAGE_ROWS) {
            self.pages.push(Vec::with_capacity(PAGE_ROWS));
        }
        self.pages[self.count / PAGE_ROWS].push((id, entry));
        let row = u32::try_from(self.count).expect("memory runs out before row numbers do");
        let (piece, tag) = piece_and_tag(&id);
        self.index[piece].insert_unique(hash(tag), Slot { row, tag }, |slot| hash(slot.tag));
        self.count += 1;
        true
    }

    pub fn ids(&self) -> impl Iterator<Item = &EventId> {
        self.pages.iter().flatten().map(|(id, _)| id)
    }

    fn row(&self, row: usize) -> &(EventId, Entry) {
        &self.pages[row / PAGE_ROWS][row % PAGE_ROWS]
    }

    fn row_of(&self, id: &EventId) -> Option<usize> {
        let (piece, tag) = piece_and_tag(id);
        let is_it = |slot: &Slot| slot.tag == tag && self.row(slot.row as usize).0 == *id;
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
