//! Finds a generation's rows by their keys' hashes.
//!
//! It is far larger than the CPU's caches, so a lookup is mostly a wait for memory. Unlike a stock
//! hash table it can be asked to load a place without searching it, and many such loads overlap.

use super::prefetch::Loads;

/// Says where a row is in its generation. It never has all bits set.
pub(super) type RowId = u32;

/// It is split so that no one step of its growth is a noticeable pause.
const SECTIONS: usize = 64;
const LEAST_PLACES: usize = 8;

pub(super) struct Index {
    sections: Vec<Section>,
}

/// Open addressing with linear probing, at most two thirds full.
struct Section {
    places: Vec<Entry>,
    used: usize,
}

/// Carries enough of the hash for a section to grow without looking at any key.
#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    row: RowId,
}

const VACANT: Entry = Entry { hash: 0, row: RowId::MAX };

/// The next generation's index. Clearing so much memory at once would hold up an epoch.
#[derive(Default)]
pub(super) struct NextIndex {
    sections: Vec<Section>,
}

impl NextIndex {
    /// Makes one more section, if any is missing, for an index of about so many rows.
    pub fn prepare(&mut self, rows: usize) {
        if self.sections.len() < SECTIONS {
            // Sections that fill up evenly must not all grow at the same moment.
            let least_places = LEAST_PLACES + LEAST_PLACES * self.sections.len() / SECTIONS;
            self.sections.push(Section::with_places(least_places.max(2 * rows / SECTIONS)));
        }
    }

    /// Makes whatever is still missing, and begins anew.
    pub fn take(&mut self, rows: usize) -> Index {
        (self.sections.len()..SECTIONS).for_each(|_| self.prepare(rows));
        Index { sections: std::mem::take(&mut self.sections) }
    }
}

impl Index {
    /// Adds the places where a search for this hash starts.
    #[inline]
    pub fn aim(&self, hash: u64, loads: &mut Loads) {
        let section = &self.sections[section_of(hash)];
        let start = section.start(hash as u32);
        loads.add(&section.places, [start, start + 3]);
    }

    /// The first row whose key may have this hash, and that `is_wanted`. It is nearly always asked once
    /// at most.
    #[inline(always)]
    pub fn find(&self, hash: u64, mut is_wanted: impl FnMut(RowId) -> bool) -> Option<RowId> {
        let (section, hash) = (&self.sections[section_of(hash)], hash as u32);
        let mut place = section.start(hash);
        loop {
            let entry = section.places[place];
            if entry.row == VACANT.row {
                return None;
            }
            if entry.hash == hash && is_wanted(entry.row) {
                return Some(entry.row);
            }
            place = section.after(place);
        }
    }

    /// Makes the entry of a row name another.
    pub fn replace(&mut self, hash: u64, old: RowId, new: RowId) {
        let section = &mut self.sections[section_of(hash)];
        let mut place = section.start(hash as u32);
        while section.places[place].row != old {
            place = section.after(place);
        }
        section.places[place].row = new;
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, row: RowId) {
        assert_ne!(row, VACANT.row);
        let section = &mut self.sections[section_of(hash)];
        if 3 * (section.used + 1) > 2 * section.places.len() {
            section.grow();
        }
        section.insert(Entry { hash: hash as u32, row });
    }
}

#[inline]
fn section_of(hash: u64) -> usize {
    (hash >> 32) as usize % SECTIONS
}

impl Section {
    fn with_places(places: usize) -> Section {
        Section { places: vec![VACANT; places], used: 0 }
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
        while self.places[place].row != VACANT.row {
            place = self.after(place);
        }
        self.places[place] = entry;
        self.used += 1;
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Section::with_places(2 * self.places.len()));
        let entries = old.places.into_iter().filter(|entry| entry.row != VACANT.row);
        entries.for_each(|entry| self.insert(entry));
    }
}
