//! The `entries` table, which gains a row with nearly every event and so decides the model's size.
//!
//! [`Rows`] holds them, under a hash index of row numbers that takes 11 to 21 bytes of memory an
//! event.
//! An aged entry is computed when it is asked for, and gets a row only once it changes.

use std::num::NonZeroU32;

use rayon::prelude::*;

use super::cells::{Cells, Hashed, PIECES, PIECES_A_TASK};
use super::rows::Rows;
use super::{Entry, EventId};
use crate::load::{Accounts, AgedEntry};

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

impl Hashed for u32 {
    fn hash(&self) -> u64 {
        hash(*self)
    }
}

/// A piece of the index. As with [accounts](super::by_id), the serial run works on small tables, and
/// all cores deal with the large one.
#[derive(Clone, Default)]
struct Piece {
    /// It changes only in a gathering.
    older: Cells<Slot>,
    /// The slots since the last gathering.
    newer: Cells<Slot>,
    /// Some tags that no older slot has.
    unused: Cells<u32>,
    /// The tags to look for in the next gathering.
    wanted: Vec<u32>,
}

impl Piece {
    fn gather(&mut self) {
        let Piece { older, newer, unused, wanted } = self;
        older.add_all(&std::mem::replace(newer, Cells::with_room(wanted.len())));
        *unused = Cells::with_room(wanted.len());
        wanted.iter().for_each(|&tag| older.warm(hash(tag)));
        for tag in wanted.drain(..) {
            let is_used = older.find(hash(tag), |slot| slot.tag == tag).is_some();
            if !is_used && unused.find(hash(tag), |other| *other == tag).is_none() {
                unused.add(tag);
            }
        }
    }

    /// The slot with this tag that `is_it` accepts.
    #[inline]
    fn find(&self, tag: u32, is_it: impl Fn(&Slot) -> bool) -> Option<&Slot> {
        let is_it = |slot: &Slot| slot.tag == tag && is_it(slot);
        self.newer.find(hash(tag), is_it).or_else(|| {
            let is_unused = self.unused.find(hash(tag), |other| *other == tag).is_some();
            if is_unused { None } else { self.older.find(hash(tag), is_it) }
        })
    }
}

pub(super) struct Entries {
    index: Vec<Piece>,
    rows: Rows,
    /// What the aged entries follow from.
    pub aged: Option<Accounts>,
}

impl Default for Entries {
    fn default() -> Self {
        Entries { index: vec![Piece::default(); PIECES], rows: Rows::default(), aged: None }
    }
}

impl Entries {
    /// Names an id that is likely to be new, for the next [`gather`](Self::gather).
    #[inline]
    pub fn want(&mut self, id: &EventId) {
        let (piece, tag) = piece_and_tag(id);
        self.index[piece].wanted.push(tag);
    }

    /// Files the newest entries in the large index, and looks for the wanted ids, on all cores.
    pub fn gather(&mut self) {
        self.index.par_iter_mut().with_min_len(PIECES_A_TASK).for_each(Piece::gather);
    }

    /// As [`Cells::warm`], for an id that was wanted.
    #[inline]
    pub fn warm_gathered(&self, id: &EventId) {
        let (piece, tag) = piece_and_tag(id);
        self.index[piece].newer.warm(hash(tag));
        self.index[piece].unused.warm(hash(tag));
    }

    /// As [`Cells::warm`], for an older entry.
    #[inline]
    pub fn warm_index(&self, id: &EventId) {
        let (piece, tag) = piece_and_tag(id);
        self.index[piece].older.warm(hash(tag));
    }

    /// Asks for the row that this id is likely to have. Its index should be warm.
    #[inline]
    pub fn warm_row(&self, id: &EventId) {
        let (piece, tag) = piece_and_tag(id);
        if let Some(slot) = self.index[piece].find(tag, |_| true) {
            self.rows.warm(slot.row());
        }
    }

    #[inline]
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
        self.index[piece].newer.add(Slot { row, tag });
        number
    }

    fn row_of(&self, id: &EventId) -> Option<usize> {
        let (piece, tag) = piece_and_tag(id);
        let is_it = |slot: &Slot| self.rows.get(slot.row()).0 == *id;
        self.index[piece].find(tag, is_it).map(Slot::row)
    }
}

fn piece_and_tag(id: &EventId) -> (usize, u32) {
    (id.0[0] as usize % PIECES, id.0[1] as u32)
}

/// An aged entry's tag is its number, so it is mixed.
fn hash(tag: u32) -> u64 {
    u64::from(tag).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

#[test]
fn an_id_is_new_only_once_whatever_is_gathered() {
    // Many of these ids share a piece and a tag.
    let id = |number: u64| EventId([number % 1_000, number / 1_000 % 3]);
    let (kind, mut entries) = (crate::Stream::Payments, Entries::default());
    let entry = |payer| Entry {
        kind,
        rejected: None,
        payer,
        payee: 0,
        amount: 0,
        credited: 0,
        refunded: 0,
    };
    for number in 0..6_000 {
        if number % 70 == 0 {
            (number..number + 100).filter(|it| it % 5 > 0).for_each(|it| entries.want(&id(it)));
            entries.gather();
        }
        assert_eq!(entries.add(id(number), entry(number)), number < 3_000);
        assert!(!entries.add(id(number), entry(0)));
        assert_eq!(entries.get(&id(number / 2)), Some(entry(number / 2)));
    }
}
