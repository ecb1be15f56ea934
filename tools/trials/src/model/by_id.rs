//! Rows by their accounts' ids.
//!
//! One thread can fetch only a few million scattered rows a second. So all cores *gather* the rows of
//! the next events into small tables, on which the serial run then works. A gathered row stands for
//! the original until it is put back. What was gathered changes the speed, and never an answer.

use parking_lot::Mutex;
use rayon::prelude::*;

use super::cells::{Cells, Hashed, PIECES, PIECES_A_TASK};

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

/// It comes from other bits than those that name the cell.
#[inline]
fn piece_of(id: u64) -> usize {
    (hash_of(id) >> 24) as usize % PIECES
}

impl<Row: Copy> Cells<(u64, Row)> {
    #[inline]
    fn row(&self, id: u64) -> Option<&Row> {
        self.find(hash_of(id), |(other, _)| *other == id).map(|(_, row)| row)
    }

    #[inline]
    fn row_mut(&mut self, id: u64) -> Option<&mut Row> {
        self.find_mut(hash_of(id), |(other, _)| *other == id).map(|(_, row)| row)
    }
}

#[derive(Clone)]
struct Piece<Row> {
    all: Cells<(u64, Row)>,
    gathered: Cells<(u64, Row)>,
    /// The ids to gather next.
    wanted: Vec<u64>,
}

impl<Row: Copy> Piece<Row> {
    fn gather(&mut self) {
        let Piece { all, gathered, wanted } = self;
        let earlier = std::mem::replace(gathered, Cells::with_room(wanted.len()));
        earlier.iter().for_each(|row| all.warm(row.hash()));
        for &(id, row) in earlier.iter() {
            *all.row_mut(id).expect("a gathered row has an original") = row;
        }
        wanted.iter().for_each(|&id| all.warm(hash_of(id)));
        for id in wanted.drain(..) {
            if let (None, Some(&row)) = (gathered.row(id), all.row(id)) {
                gathered.add((id, row));
            }
        }
    }
}

pub(super) struct ById<Row>(Vec<Piece<Row>>);

impl<Row: Copy> Default for ById<Row> {
    fn default() -> Self {
        let (all, gathered, wanted) = Default::default();
        ById(vec![Piece { all, gathered, wanted }; PIECES])
    }
}

impl<Row: Copy + Send> ById<Row> {
    #[inline]
    pub fn get(&self, id: u64) -> Option<Row> {
        let Piece { all, gathered, .. } = &self.0[piece_of(id)];
        gathered.row(id).or_else(|| all.row(id)).copied()
    }

    #[inline]
    pub fn get_mut(&mut self, id: u64) -> Option<&mut Row> {
        let Piece { all, gathered, .. } = &mut self.0[piece_of(id)];
        gathered.row_mut(id).or_else(|| all.row_mut(id))
    }

    /// Names a row for the next [`gather`](Self::gather).
    #[inline]
    pub fn want(&mut self, id: u64) {
        self.0[piece_of(id)].wanted.push(id);
    }

    /// Puts the gathered rows back, and gathers the wanted ones, on all cores.
    pub fn gather(&mut self) {
        self.0.par_iter_mut().with_min_len(PIECES_A_TASK).for_each(Piece::gather);
    }

    /// As [`Cells::warm`], for a row that has been gathered.
    #[inline]
    pub fn warm_gathered(&self, id: u64) {
        self.0[piece_of(id)].gathered.warm(hash_of(id));
    }

    /// As [`Cells::warm`], for a row that has not.
    #[inline]
    pub fn warm(&self, id: u64) {
        self.0[piece_of(id)].all.warm(hash_of(id));
    }

    /// Returns a function with which many threads at once add blocks of rows, each with its line.
    /// It stops at an id that already has a row, and returns its place in the block.
    pub fn filler(&mut self) -> impl Fn(&[(&str, u64, Row)]) -> Option<usize> + Sync {
        let pieces = Vec::from_iter(self.0.iter_mut().map(|piece| Mutex::new(&mut piece.all)));
        move |block| {
            // Each block has its own order of pieces, so that threads do not queue behind each other.
            let shuffle = piece_of(block.first()?.1);
            let mut turns = vec![Vec::new(); PIECES];
            for (place, (_, id, _)) in block.iter().enumerate() {
                turns[piece_of(*id) ^ shuffle].push(place);
            }
            for (turn, places) in turns.into_iter().enumerate() {
                let mut cells = pieces[turn ^ shuffle].lock();
                places.iter().for_each(|&place| cells.warm(hash_of(block[place].1)));
                for place in places {
                    let (_, id, row) = block[place];
                    if cells.row(id).is_some() {
                        return Some(place);
                    }
                    cells.add((id, row));
                }
            }
            None
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|piece| piece.all.iter()).map(|(id, _)| *id)
    }

    /// The rows, for many threads.
    pub fn rows(&self) -> impl ParallelIterator<Item = &Row>
    where
        Row: Sync,
    {
        self.0.par_iter().flat_map_iter(|Piece { all, gathered, .. }| {
            all.iter().map(|(id, row)| gathered.row(*id).unwrap_or(row))
        })
    }
}

#[test]
fn a_table_holds_each_row_once_however_it_grows_and_whatever_is_gathered() {
    let (mut table, ids) = (ById::default(), (0..10_000).map(|number| number * number));
    let (rows, add) = (Vec::from_iter(ids.clone().map(|id| ("", id, id + 1))), table.filler());
    assert!(rows.par_chunks(100).all(|block| add(block).is_none()));
    assert_eq!(add(&[("", 49, 0)]), Some(0));
    drop(add);
    for round in 1..6 {
        assert!(ids.clone().all(|id| table.get(id) == Some(id + round)) && table.get(2).is_none());
        assert_eq!(table.ids().sum::<u64>(), ids.clone().sum::<u64>());
        assert_eq!(table.rows().sum::<u64>(), ids.clone().map(|id| id + round).sum::<u64>());
        ids.clone().step_by(round as usize).chain([2, 49, 49]).for_each(|id| table.want(id));
        table.gather();
        ids.clone().for_each(|id| *table.get_mut(id).unwrap() += 1);
    }
}
