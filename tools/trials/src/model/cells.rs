//! Hash tables whose look-ups can be begun early. A row lies in the first vacant cell from the one
//! that its hash names, so one touch of memory brings it into the CPU's cache. The model's speed is
//! that of those touches, and the usual tables need two, of which the second waits for the first.

use crate::prefetch::prefetch;

const LEAST_BITS: u32 = 4;
/// A large table is cut into pieces, which grow by themselves and which threads can share out.
pub(super) const PIECES: usize = 256;
/// A thread takes at least so many pieces at a time.
pub(super) const PIECES_A_TASK: usize = 8;

/// Something that is kept in [`Cells`].
pub(super) trait Hashed: Copy {
    /// Only its highest bits count.
    fn hash(&self) -> u64;
}

#[derive(Clone)]
pub(super) struct Cells<T> {
    /// Two to the power of `bits`, of which a quarter or more are vacant.
    cells: Vec<Option<T>>,
    bits: u32,
    count: usize,
}

impl<T: Hashed> Default for Cells<T> {
    fn default() -> Self {
        Cells::with_room(0)
    }
}

impl<T: Hashed> Cells<T> {
    /// So many can be added before half of the cells are taken.
    pub fn with_room(count: usize) -> Self {
        let bits = (2 * count).next_power_of_two().ilog2().max(LEAST_BITS);
        Cells { cells: vec![None; 1 << bits], bits, count: 0 }
    }

    /// Asks for the cell at which a search for this hash begins, and for the next one.
    #[inline]
    pub fn warm(&self, hash: u64) {
        prefetch(&self.cells[self.home_of(hash)], 2);
    }

    #[inline]
    pub fn find(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<&T> {
        self.cells[self.place_of(hash, is_it)].as_ref()
    }

    #[inline]
    pub fn find_mut(&mut self, hash: u64, is_it: impl Fn(&T) -> bool) -> Option<&mut T> {
        let place = self.place_of(hash, is_it);
        self.cells[place].as_mut()
    }

    /// Adds one that is not there yet.
    #[inline]
    pub fn add(&mut self, new: T) {
        self.count_in(1);
        self.put(new);
    }

    /// Adds all of another table's, of which none is there yet.
    pub fn add_all(&mut self, others: &Cells<T>) {
        // They come in the order of their hashes, and would pile up in a table that has yet to grow.
        self.count_in(others.count);
        others.iter().for_each(|new| self.warm(new.hash()));
        others.iter().for_each(|&new| self.put(new));
    }

    #[inline]
    fn count_in(&mut self, more: usize) {
        self.count += more;
        while self.count > self.cells.len() / 4 * 3 {
            self.grow();
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.cells.iter().flatten()
    }

    #[cold]
    fn grow(&mut self) {
        self.bits += 1;
        let old = std::mem::replace(&mut self.cells, vec![None; 1 << self.bits]);
        old.into_iter().flatten().for_each(|kept| self.put(kept));
    }

    #[inline]
    fn put(&mut self, new: T) {
        let place = self.place_of(new.hash(), |_| false);
        self.cells[place] = Some(new);
    }

    #[inline]
    fn home_of(&self, hash: u64) -> usize {
        (hash >> (u64::BITS - self.bits)) as usize
    }

    /// The cell that has it, or else the vacant one that would.
    #[inline]
    fn place_of(&self, hash: u64, is_it: impl Fn(&T) -> bool) -> usize {
        let mut place = self.home_of(hash);
        while self.cells[place].as_ref().is_some_and(|other| !is_it(other)) {
            place = (place + 1) & (self.cells.len() - 1);
        }
        place
    }
}
