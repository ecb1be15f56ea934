//! The `entries` table, which gains a row with nearly every event and so decides the model's size.
//!
//! Rows lie densely in vectors, under hash tables of 4-byte indexes: about 75 bytes an event. The
//! table is cut into many pieces, so that growing never needs a second copy of all of it.

use hashbrown::HashTable;

use super::{Entry, EventId};

const PIECES: usize = 1024;

#[derive(Clone, Default)]
struct Piece {
    index: HashTable<u32>,
    rows: Vec<(EventId, Entry)>,
}

#[derive(Clone)]
pub(super) struct Entries(Vec<Piece>);

impl Default for Entries {
    fn default() -> Self {
        Entries(vec![Piece::default(); PIECES])
    }
}

impl Entries {
    pub fn get(&self, id: &EventId) -> Option<&Entry> {
        let (piece, row) = self.locate(id)?;
        Some(&self.0[piece].rows[row].1)
    }

    pub fn get_mut(&mut self, id: &EventId) -> Option<&mut Entry> {
        let (piece, row) = self.locate(id)?;
        Some(&mut self.0[piece].rows[row].1)
    }

    /// Adds a row, and returns false if the id already has one.
    pub fn add(&mut self, id: EventId, entry: Entry) -> bool {
        if self.locate(&id).is_some() {
            return false;
        }
        let Piece { index, rows } = &mut self.0[piece_of(&id)];
        rows.push((id, entry));
        index.insert_unique(hash(&id), rows.len() as u32 - 1, |&row| hash(&rows[row as usize].0));
        true
    }

    pub fn ids(&self) -> impl Iterator<Item = &EventId> {
        self.0.iter().flat_map(|piece| &piece.rows).map(|(id, _)| id)
    }

    fn locate(&self, id: &EventId) -> Option<(usize, usize)> {
        let Piece { index, rows } = &self.0[piece_of(id)];
        let row = index.find(hash(id), |&row| rows[row as usize].0 == *id)?;
        Some((piece_of(id), *row as usize))
    }
}

fn piece_of(id: &EventId) -> usize {
    id.0[0] as usize % PIECES
}

fn hash(id: &EventId) -> u64 {
    id.0[1]
}
