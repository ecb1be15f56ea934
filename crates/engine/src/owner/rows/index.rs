//! Finds a generation's cells by their keys' hashes.
//!
//! It is far larger than the CPU's caches, so a lookup is mostly a wait for memory. Unlike a stock
//! hash table it can be asked to load a place without searching it, and many such loads overlap.

/// A row's place in a generation. Cells are numbered in the order in which they were added.
pub(crate) type CellId = u32;

/// It is split so that no one step of its growth is a noticeable pause.
const SECTIONS: usize = 64;
const LEAST_PLACES: usize = 8;

pub(crate) struct Index {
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
    cell: CellId,
}

const VACANT: Entry = Entry { hash: 0, cell: CellId::MAX };

/// The next generation's index. Clearing so much memory at once would hold up an epoch.
#[derive(Default)]
pub(crate) struct NextIndex {
    sections: Vec<Section>,
}

impl NextIndex {
    /// Makes one more section, if any is missing, for an index of about so many cells.
    pub fn prepare(&mut self, cells: usize) {
        if self.sections.len() < SECTIONS {
            // Sections that fill up evenly must not all grow at the same moment.
            let least_places = LEAST_PLACES + LEAST_PLACES * self.sections.len() / SECTIONS;
            self.sections.push(Section::with_places(least_places.max(2 * cells / SECTIONS)));
        }
    }

    /// Makes whatever is still missing, and begins anew.
    pub fn take(&mut self, cells: usize) -> Index {
        (self.sections.len()..SECTIONS).for_each(|_| self.prepare(cells));
        Index { sections: std::mem::take(&mut self.sections) }
    }
}

impl Index {
    /// Loads the place where a search for this hash starts, and returns something from it.
    #[inline]
    pub fn touch(&self, hash: u64) -> u32 {
        let section = &self.sections[section_of(hash)];
        section.places[section.start(hash as u32)].cell
    }

    /// The cells whose keys may have this hash. Nearly always there is one at most.
    #[inline]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = CellId> {
        let (section, hash) = (&self.sections[section_of(hash)], hash as u32);
        let mut place = section.start(hash);
        std::iter::from_fn(move || {
            loop {
                let entry = section.places[place];
                if entry.cell == VACANT.cell {
                    return None;
                }
                place = section.after(place);
                if entry.hash == hash {
                    return Some(entry.cell);
                }
            }
        })
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, cell: CellId) {
        assert_ne!(cell, VACANT.cell);
        let section = &mut self.sections[section_of(hash)];
        if 3 * (section.used + 1) > 2 * section.places.len() {
            section.grow();
        }
        section.insert(Entry { hash: hash as u32, cell });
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
        while self.places[place].cell != VACANT.cell {
            place = self.after(place);
        }
        self.places[place] = entry;
        self.used += 1;
    }

    #[cold]
    fn grow(&mut self) {
        let old = std::mem::replace(self, Section::with_places(2 * self.places.len()));
        let entries = old.places.into_iter().filter(|entry| entry.cell != VACANT.cell);
        entries.for_each(|entry| self.insert(entry));
    }
}
