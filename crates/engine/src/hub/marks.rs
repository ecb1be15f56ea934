//! Marks: how the epochs of the window use each key of one range. They follow from the keys alone.
//!
//! A row goes to its transaction's lane if no transaction of this epoch or the window before it may
//! write it, or if only that transaction uses it and no earlier epoch of the window may write it.
//! Otherwise it is *shared*. Earlier readers never matter, as they have their copies.
//!
//! A scope is always shared. A row within one is *withheld* if the window may write it through that scope,
//! or if this epoch both has that scope and may write the row. The hub then asks for it in its turn.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use ledgerline_api::Application;
use ledgerline_api::erased::{TableId, slot_of, table_of};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::{Malformed, Reader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cells::{Cell, Row};
use super::facts::Facts;
use crate::Setup;
use crate::owner::rows::RowHandle;
use crate::transaction::Key;

/// A cell's number takes two more bits in a loan.
const MOST_KEY_BYTES: usize = 1 << 30;

pub(super) struct Marks {
    slots: Range<u16>,
    /// Clients choose keys; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    /// Each key's newest cell. Nothing is removed: an entry of an epoch that has left the window matches no
    /// key, and `older` is emptied once it has only such entries.
    newer: HashTable<Latest>,
    older: HashTable<Latest>,
    /// The last epoch with entries in `older`.
    older_until: Epoch,
    /// Consecutive ones, oldest first.
    epochs: VecDeque<Marked>,
    spare: Vec<Marked>,
    /// For each table, the last epoch that had a scope there, and the last that might write any of its rows.
    scoped_in: Vec<Epoch>,
    wholly_written_in: Vec<Epoch>,
    application: Arc<Application>,
}

#[derive(Clone, Copy)]
struct Latest {
    hash: u32,
    /// The lower half of its number.
    epoch: u32,
    cell: Cell,
}

/// One epoch's cells in one range.
#[derive(Default)]
pub(super) struct Marked {
    pub facts: Facts,
    /// All chunks' keys, end to end.
    pub keys: Vec<u8>,
    pub cells: Vec<Mark>,
    /// One for each cell.
    pub handles: Vec<RowHandle>,
    /// The cell of each use of a key, and where each chunk's uses end.
    pub uses: Vec<Cell>,
    pub chunk_ends: Vec<u32>,
    /// The rows that were read for the cells, and those that lanes have returned.
    pub rows: Vec<u8>,
    pub are_early_rows_stored: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    key_start: u32,
    key_bytes: u16,
    /// How many times the epoch uses the key, as far as this type can count.
    pub uses: u16,
    pub may_write: bool,
    pub state: State,
    /// The last earlier epoch of the window that may write the row, and its cell. It is 0 ago if there is none.
    pub written_epochs_ago: u8,
    pub written_cell: Cell,
    row_start: u32,
    row_end: u32,
    /// How many copies of any rows had been lent once its own last one was.
    pub copies_before: u32,
}

/// Where the newest value of a cell's row is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// In the store, and it is yet to be read.
    Unread,
    /// In the store, and in the epoch's `rows`.
    Read,
    /// Only in the epoch's `rows`, as a lane has changed it.
    Changed,
    /// The lane has passed it to the hub.
    Passed,
    /// With the earlier epoch that may write it.
    Inherited,
    /// Wherever it is, the hub must ask for it.
    Withheld,
    /// The key is a scope, and has no row.
    Scope,
}

impl Mark {
    /// Whether the transactions that use it run on the hub.
    #[inline]
    pub fn is_shared(&self) -> bool {
        let may_write = self.may_write && !planted!("a-row-with-one-writer-is-private");
        matches!(self.state, State::Inherited | State::Withheld | State::Scope)
            || may_write && self.uses > 1
    }

    #[inline]
    pub fn key<'a>(&self, keys: &'a [u8]) -> &'a [u8] {
        &keys[self.key_start as usize..][..usize::from(self.key_bytes)]
    }

    /// The row that was last [set](Self::set_row). No stored row is empty.
    #[inline]
    pub fn row<'a>(&self, rows: &'a [u8]) -> Row<'a> {
        Some(&rows[self.row_start as usize..self.row_end as usize]).filter(|row| !row.is_empty())
    }

    #[inline]
    pub fn set_row(&mut self, row: Row, state: State, rows: &mut Vec<u8>) {
        (self.row_start, self.state) = (rows.len() as u32, state);
        rows.extend_from_slice(row.unwrap_or_default());
        self.row_end = u32::try_from(rows.len()).expect("a range lends under 4 GiB in an epoch");
    }
}

impl Marks {
    pub fn new(slots: Range<u16>, Setup { application, ledger, .. }: &Setup) -> Marks {
        Marks {
            slots,
            seed: *ledger,
            scoped_in: vec![Epoch(0); application.tables().len()],
            wholly_written_in: vec![Epoch(0); application.tables().len()],
            application: application.clone(),
            newer: HashTable::new(),
            older: HashTable::new(),
            older_until: Epoch(0),
            epochs: VecDeque::new(),
            spare: Vec::new(),
        }
    }

    /// Gives the next epoch's keys their cells. There is a piece for each chunk.
    pub fn mark(&mut self, facts: Facts, pieces: &[Bytes]) -> Result<(), Malformed> {
        if self.older_until <= facts.lent_after {
            self.older.clear();
            std::mem::swap(&mut self.older, &mut self.newer);
            self.older_until = facts.epoch.minus(1);
        }
        let mut marked = Marked { facts, ..self.spare.pop().unwrap_or_default() };
        pieces.iter().for_each(|piece| marked.keys.extend_from_slice(piece));
        if marked.keys.len() > MOST_KEY_BYTES {
            return Err(Malformed("an epoch has too many keys"));
        }
        let mut start = 0;
        for piece in pieces {
            self.mark_chunk(start..start + piece.len(), &mut marked)?;
            marked.chunk_ends.push(marked.uses.len() as u32);
            start += piece.len();
        }
        marked.handles.resize(marked.cells.len(), RowHandle::default());
        self.epochs.push_back(marked);
        let tables = (0..=u8::MAX).map(TableId).zip(&mut self.scoped_in);
        for ((table, scoped_in), written_in) in tables.zip(&mut self.wholly_written_in) {
            if facts.has_undeclared || facts.scoped.contains(table) {
                *scoped_in = facts.epoch;
            }
            if facts.has_undeclared || facts.wholly_written.contains(table) {
                *written_in = facts.epoch;
            }
        }
        if self.scoped_in.iter().any(|&epoch| epoch > facts.lent_after) {
            self.mark_scopes(&facts);
        }
        Ok(())
    }

    /// Finds the newest epoch's scopes, and withholds the rows that conflict with any of the window's.
    fn mark_scopes(&mut self, facts: &Facts) {
        let is_in_window = |epoch: Epoch| match planted!("a-scope-conflicts-only-in-its-epoch") {
            true => epoch == facts.epoch,
            false => epoch > facts.lent_after,
        };
        for cell in 0..self.of(facts.epoch).cells.len() {
            let Marked { keys, cells, .. } = self.of(facts.epoch);
            let (key, may_write) = (cells[cell].key(keys), cells[cell].may_write);
            let table = usize::from(table_of(key).0);
            if !self.scoped_in.get(table).copied().is_some_and(is_in_window) {
                continue;
            }
            let conflicts_with = |(ago, parent): (u32, Mark)| {
                let written_ago = ago + u32::from(parent.written_epochs_ago);
                parent.may_write
                    || ago == 0 && may_write && !planted!("a-look-up-runs-beside-a-private-writer")
                    || parent.written_epochs_ago > 0
                        && is_in_window(facts.epoch.minus(written_ago.into()))
            };
            let schema = &self.application.tables()[table];
            let state = if schema.is_scope(key) {
                State::Scope
            } else if is_in_window(self.wholly_written_in[table])
                || may_write && facts.wholly_scoped.contains(schema.id())
                || schema
                    .parent_of(key)
                    .and_then(|it| self.latest(it, facts))
                    .is_some_and(conflicts_with)
            {
                State::Withheld
            } else {
                continue;
            };
            self.of_mut(facts.epoch).cells[cell].state = state;
        }
    }

    /// A key's newest mark in the window of the newest epoch, and how many epochs ago that was made.
    fn latest(&self, key: &[u8], facts: &Facts) -> Option<(u32, Mark)> {
        let (hash, mut found) = (xxh3_64_with_seed(key, self.seed) as u32, None);
        let mut is_same = |latest: &Latest| {
            let ago = (facts.epoch.0 as u32).wrapping_sub(latest.epoch);
            if latest.hash == hash && facts.epoch.minus(ago.into()) > facts.lent_after {
                let Marked { keys, cells, .. } = self.of(facts.epoch.minus(ago.into()));
                found =
                    Some((ago, cells[latest.cell as usize])).filter(|(_, it)| it.key(keys) == key);
            }
            found.is_some()
        };
        self.newer
            .find(widen(hash), &mut is_same)
            .or_else(|| self.older.find(widen(hash), is_same));
        found
    }

    fn mark_chunk(&mut self, piece: Range<usize>, marked: &mut Marked) -> Result<(), Malformed> {
        let Marked { facts, keys, cells, uses, .. } = marked;
        let epoch = facts.epoch.0 as u32;
        let reach = (facts.epoch.0 - facts.lent_after.0) as u32;
        let reach = reach - u32::from(planted!("a-mark-leaves-an-epoch-early") && reach > 1);
        let mut reader = Reader(&keys[piece.clone()]);
        while !reader.is_empty() {
            let Key { bytes: key, writes } = Key::read(&mut reader)?;
            if !self.slots.contains(&slot_of(key)) {
                return Err(Malformed("a key has come to another range"));
            }
            let hash = xxh3_64_with_seed(key, self.seed) as u32;
            // Returns how many epochs ago an entry was made, and its mark, if it is this key's.
            let look = |latest: &Latest| {
                let ago = epoch.wrapping_sub(latest.epoch);
                if latest.hash != hash || ago >= reach {
                    return None;
                }
                let earlier = self.epochs.get(self.epochs.len() - ago as usize);
                let (cells, keys) = earlier.map_or((&*cells, &*keys), |it| (&it.cells, &it.keys));
                let mark = &cells[latest.cell as usize];
                (mark.key(keys) == key).then_some((ago, latest.cell, *mark))
            };
            let mut found = None;
            let mut is_same = |latest: &Latest| {
                found = look(latest);
                found.is_some()
            };
            let own = Latest { hash, epoch, cell: cells.len() as Cell };
            match self.newer.entry(widen(hash), &mut is_same, |latest| widen(latest.hash)) {
                Entry::Occupied(entry) if entry.get().epoch == epoch => {
                    let cell = entry.get().cell;
                    let mark = &mut cells[cell as usize];
                    mark.uses = mark.uses.saturating_add(1);
                    mark.may_write |= writes;
                    uses.push(cell);
                    continue;
                }
                Entry::Occupied(mut entry) => *entry.get_mut() = own,
                Entry::Vacant(entry) => {
                    entry.insert(own);
                    self.older.find(widen(hash), is_same);
                }
            }
            let writer = found.and_then(|(ago, cell, mark)| match mark.written_epochs_ago {
                _ if mark.may_write => Some((ago, cell)),
                0 => None,
                _ if planted!("a-reader-hides-an-earlier-writer") => None,
                before => Some((ago + u32::from(before), mark.written_cell)),
            });
            let (ago, written_cell) = writer.filter(|&(ago, _)| ago < reach).unwrap_or_default();
            uses.push(own.cell);
            cells.push(Mark {
                key_start: (piece.end - reader.0.len() - key.len()) as u32,
                key_bytes: key.len() as u16,
                uses: 1,
                may_write: writes,
                state: if ago == 0 { State::Unread } else { State::Inherited },
                written_epochs_ago: ago as u8,
                written_cell,
                row_start: 0,
                row_end: 0,
                copies_before: 0,
            });
        }
        Ok(())
    }

    /// An epoch that has been marked, and not forgotten.
    #[inline]
    pub fn of(&self, epoch: Epoch) -> &Marked {
        &self.epochs[(epoch.0 - self.epochs[0].facts.epoch.0) as usize]
    }

    pub fn of_mut(&mut self, epoch: Epoch) -> &mut Marked {
        let index = (epoch.0 - self.epochs[0].facts.epoch.0) as usize;
        &mut self.epochs[index]
    }

    /// Forgets the epochs up to this one. The memory of an ordinary one is used again.
    pub fn forget(&mut self, last: Epoch, most_spare_bytes: usize) {
        while let Some(mut marked) = self.epochs.pop_front_if(|it| it.facts.epoch <= last) {
            if marked.keys.capacity() + marked.rows.capacity() > most_spare_bytes {
                continue;
            }
            marked.keys.clear();
            marked.cells.clear();
            marked.handles.clear();
            marked.uses.clear();
            marked.chunk_ends.clear();
            marked.rows.clear();
            marked.are_early_rows_stored = false;
            self.spare.push(marked);
        }
    }
}

/// Spreads a hash over the bits that a table uses.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
