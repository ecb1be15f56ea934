//! Finds a generation's cells by their keys' hashes.
//!
//! It is far larger than the CPU's caches, so a lookup is mostly a wait for memory. Unlike a stock
//! hash table it can be asked to load a place without searching it, and many such loads overlap.

use crate::generation::CellId;

/// It is split so that no one step of its growth is a noticeable pause.
const PARTS: usize = 64;
const LEAST_PLACES: usize = 8;

pub(crate) struct Index {
    parts: Vec<Part>,
}

/// Open addressing with linear probing, at most two thirds full.
struct Part {
    places: Vec<Entry>,
    used: usize,
}

/// Carries enough of the hash for a part to grow without looking at any key.
#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    cell: CellId,
}

const VACANT: Entry = Entry { hash: 0, cell: CellId::MAX };

impl Index {
    pub fn with_room_for(cells: usize) -> Index {
        let part = |_| Part::with_places(LEAST_PLACES.max(2 * cells / PARTS));
        Index { parts: (0..PARTS).map(part).collect() }
    }

    /// Loads the place where a search for this hash starts, and returns something from it.
    #[inline]
    pub fn touch(&self, hash: u64) -> u32 {
        let part = &self.parts[part_of(hash)];
        part.places[part.start(hash as u32)].cell
    }

    /// The cells whose keys may have this hash. Nearly always there is one at most.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = CellId> {
        let (part, hash) = (&self.parts[part_of(hash)], hash as u32);
        let mut place = part.start(hash);
        std::iter::from_fn(move || {
            loop {
                let entry = part.places[place];
                if entry.cell == VACANT.cell {
                    return None;
                }
                place = part.after(place);
                if entry.hash == hash {
                    return Some(entry.cell);
                }
            }
        })
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, cell: CellId) {
        assert_ne!(cell, VACANT.cell);
        let part = &mut self.parts[part_of(hash)];
        if 3 * (part.used + 1) > 2 * part.places.len() {
            part.grow();
        }
        part.insert(Entry { hash: hash as u32, cell });
    }
}

#[inline]
fn part_of(hash: u64) -> usize {
    (hash >> 32) as usize % PARTS
}

impl Part {
    fn with_places(places: usize) -> Part {
        Part { places: vec![VACANT; places], used: 0 }
    }

    /// Places rise with hashes, so growing reads and writes memory in order.
    #[inline]
    fn start(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.places.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        if place + 1 == self.places.len() { 0 } else { place + 1 }
    }

    #[inline]
    fn insert(&mut self, entry: Entry) {
        let mut place = self.start(entry.hash);
        while self.places[place].cell != VACANT.cell {
            place = self.after(place);
        }
        self.places[place] = entry;
        self.used += 1;
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Part::with_places(2 * self.places.len()));
        old.places
            .into_iter()
            .filter(|entry| entry.cell != VACANT.cell)
            .for_each(|e| self.insert(e));
    }
}
