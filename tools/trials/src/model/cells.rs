//! Hash tables whose look-ups can be begun early. A row lies in the first vacant cell from the one
//! that its hash names, so one touch of memory brings it into the CPU's cache. The model's speed is
//! that of those touches, and the usual tables need two, of which the second waits for the first.

const LEAST_BITS: u32 = 4;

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
        Cells { cells: vec![None; 1 << LEAST_BITS], bits: LEAST_BITS, count: 0 }
    }
}

impl<T: Hashed> Cells<T> {
    /// Reads the cell at which a search for this hash begins. What it returns means nothing.
    #[inline]
    pub fn touch(&self, hash: u64) -> bool {
        self.cells[self.home_of(hash)].is_some()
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
        self.count += 1;
        if self.count > self.cells.len() / 4 * 3 {
            self.grow();
        }
        self.put(new);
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

impl<Row: Copy> Hashed for (u64, Row) {
    #[inline]
    fn hash(&self) -> u64 {
        hash_of(self.0)
    }
}

#[inline]
fn hash_of(id: u64) -> u64 {
    (id ^ id >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

/// Rows by their accounts' ids.
pub(super) struct ById<Row>(Cells<(u64, Row)>);

impl<Row: Copy> Default for ById<Row> {
    fn default() -> Self {
        ById(Cells::default())
    }
}

impl<Row: Copy> ById<Row> {
    /// As [`Cells::touch`].
    #[inline]
    pub fn touch(&self, id: u64) -> bool {
        self.0.touch(hash_of(id))
    }

    #[inline]
    pub fn get(&self, id: u64) -> Option<Row> {
        self.0.find(hash_of(id), |(other, _)| *other == id).map(|(_, row)| *row)
    }

    #[inline]
    pub fn get_mut(&mut self, id: u64) -> Option<&mut Row> {
        self.0.find_mut(hash_of(id), |(other, _)| *other == id).map(|(_, row)| row)
    }

    /// Adds a row, and returns false if the id already has one.
    pub fn add(&mut self, id: u64, row: Row) -> bool {
        let is_new = self.get(id).is_none();
        if is_new {
            self.0.add((id, row));
        }
        is_new
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|(id, _)| *id)
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.0.iter().map(|(_, row)| row)
    }
}

#[test]
fn a_table_holds_each_row_once_however_it_grows() {
    let (mut table, ids) = (ById::default(), (0..10_000).map(|number| number * number));
    assert!(ids.clone().all(|id| table.add(id, id + 1)) && !table.add(49, 0));
    assert!(ids.clone().all(|id| table.get(id) == Some(id + 1)) && table.get(2).is_none());
    assert_eq!(table.ids().sum::<u64>(), ids.sum::<u64>());
}
