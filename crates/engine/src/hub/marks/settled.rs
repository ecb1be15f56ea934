//! What later epochs need of an earlier one's marks, and keeping those within a range's memory.
//!
//! They need only the keys that it may write, and where each one's row has got to. A settled epoch's marks stay as
//! they are while there is room. Otherwise they are reduced to that *residue*, which may be spilled.

use ledgerline_api::erased::{TableSet, capacity_bytes};
use ledgerline_protocol::Epoch;

use super::{Marked, Marks, State};
use crate::Spill;
use crate::hub::by_cell::ByCellWriter;
use crate::hub::cells::{Cell, Source};

/// The memory of a forgotten epoch is kept if its keys and rows took no more than this each, for so many epochs.
const USUAL_CELL_BYTES: usize = 128;
const MOST_SPARES: usize = 2;

/// A cell's residue begins with one of these. Its key's length in two bytes, its key and any row follow.
const AT_HUB: u8 = 0;
const WITHHELD: u8 = 1;
const HERE: u8 = 2;

impl Marks {
    /// Forgets the epochs up to this one.
    pub fn forget(&mut self, last: Epoch, most_spare_bytes: usize) {
        while let Some(marked) = self.epochs.pop_front_if(|marked| marked.facts.epoch <= last) {
            self.recycle(marked, most_spare_bytes);
        }
    }

    /// Reduces the epochs that have newly settled, as far as the window has no room for them.
    pub fn make_room(&mut self, settled: Epoch, most_spare_bytes: usize, spill: &Spill) {
        if std::mem::replace(&mut self.reviewed, settled) == settled {
            return;
        }
        let (mut whole_bytes, mut reduced_bytes) = (0, 0);
        for index in 0..self.epochs.partition_point(|marked| marked.facts.epoch <= settled) {
            let marked = &mut self.epochs[index];
            if marked.residue.is_none() && whole_bytes + marked.memory_bytes() > self.room_bytes / 2
            {
                let reduced = marked.reduced(self.room_bytes.saturating_sub(reduced_bytes), spill);
                let whole = std::mem::replace(marked, reduced);
                self.recycle(whole, most_spare_bytes);
            }
            let marked = &self.epochs[index];
            *if marked.residue.is_some() { &mut reduced_bytes } else { &mut whole_bytes } +=
                marked.memory_bytes();
        }
    }

    /// The memory of an ordinary epoch is used again.
    fn recycle(&mut self, mut marked: Marked, most_spare_bytes: usize) {
        let most_bytes = most_spare_bytes.max(USUAL_CELL_BYTES * marked.cells.len());
        if marked.residue.is_some()
            || marked.keys.capacity() + marked.rows.capacity() > most_bytes
            || marked.memory_bytes() > self.room_bytes / 2 / MOST_SPARES
            || self.spare.len() >= MOST_SPARES
        {
            return;
        }
        marked.keys.clear();
        marked.cells.clear();
        marked.handles.clear();
        marked.uses.clear();
        marked.chunk_ends.clear();
        marked.rows.clear();
        marked.written_hashes.clear();
        marked.written_cells.clear();
        marked.scopes.clear();
        marked.appended.clear();
        marked.written_tables = TableSet::default();
        marked.are_early_rows_stored = false;
        self.spare.push(marked);
    }
}

impl Marked {
    /// The key of a cell that it may write. It must be used at once.
    #[inline(always)]
    pub fn written_key(&self, cell: Cell) -> &[u8] {
        match &self.residue {
            None => self.cells[cell as usize].key(&self.keys),
            Some(residue) => split(residue.get(cell as usize)).1,
        }
    }

    /// The keys of the scopes that it may write in.
    pub fn written_scopes(&self) -> impl Iterator<Item = &[u8]> {
        self.written_scope_cells().map(|cell| self.written_key(cell))
    }

    fn written_scope_cells(&self) -> impl Iterator<Item = Cell> {
        let may_write =
            |&cell: &Cell| self.residue.is_some() || self.cells[cell as usize].may_write;
        self.scopes.iter().copied().filter(may_write)
    }

    /// Where the hub finds the row of a cell that it may write, so many epochs later.
    #[inline(always)]
    pub fn source_of(&self, cell: Cell, epochs_ago: u8) -> Source<'_> {
        let (place, row) = match &self.residue {
            None => self.whereabouts(cell),
            Some(residue) => {
                let (place, _, row) = split(residue.get(cell as usize));
                (place, row)
            }
        };
        match place {
            AT_HUB => Source::Kept { epochs_ago, cell },
            WITHHELD => Source::Withheld,
            _ => Source::Here(Some(row).filter(|row| !row.is_empty())),
        }
    }

    #[inline(always)]
    fn whereabouts(&self, cell: Cell) -> (u8, &[u8]) {
        let writer = &self.cells[cell as usize];
        let is_passed =
            writer.state == State::Passed && !planted!("a-passed-row-is-supplied-as-it-was-lent");
        match writer.is_shared() || is_passed {
            true => (AT_HUB, &[]),
            false if self.is_large => (WITHHELD, &[]),
            false => (HERE, writer.row(&self.rows).unwrap_or_default()),
        }
    }

    fn memory_bytes(&self) -> usize {
        let numbers = [&self.uses, &self.chunk_ends, &self.appended, &self.shared, &self.scopes];
        let numbers = numbers.into_iter().chain([&self.written_hashes, &self.written_cells]);
        let cells = capacity_bytes(&self.cells) + capacity_bytes(&self.handles);
        let residue = self.residue.as_ref().map_or(0, |residue| residue.memory_bytes);
        let bytes = self.keys.capacity() + self.rows.capacity();
        numbers.map(capacity_bytes).sum::<usize>() + cells + residue + bytes
    }

    /// The same settled epoch with only its residue, which is spilled if it is over `room_bytes`.
    fn reduced(&self, room_bytes: usize, spill: &Spill) -> Marked {
        let mut residue = ByCellWriter::new(self.cells.len(), room_bytes, spill);
        for (cell, mark) in (0..).zip(&self.cells) {
            residue.push(|out| {
                if mark.may_write {
                    let (place, row) = self.whereabouts(cell);
                    out.push(place);
                    out.extend(mark.key_bytes.to_le_bytes());
                    out.extend_from_slice(mark.key(&self.keys));
                    out.extend_from_slice(row);
                }
            });
        }
        Marked {
            facts: self.facts,
            written_hashes: self.written_hashes.clone(),
            written_cells: self.written_cells.clone(),
            scopes: self.written_scope_cells().collect(),
            residue: Some(residue.finish()),
            ..Marked::default()
        }
    }
}

/// The place, key and row in a cell's residue.
fn split(residue: &[u8]) -> (u8, &[u8], &[u8]) {
    let (&[place, low, high], rest) = residue.split_first_chunk().expect("the cell may be written");
    let (key, row) = rest.split_at(u16::from_le_bytes([low, high]).into());
    (place, key, row)
}
