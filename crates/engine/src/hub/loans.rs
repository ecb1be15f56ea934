//! The rows of one epoch's cells in one range: reading them, lending them, and storing what comes back.

use bytes::Bytes;
use ledgerline_protocol::codec::{Malformed, Reader};

use super::cells::{Cell, Lent, NO_SUCH_CELL};
use super::mail::Pieces;
use super::marks::{Mark, Marked, State};
use crate::owner::rows::{Cold, RangeRows};

/// Progress through some rows, of which only the first few fit into a payload.
#[derive(Default)]
pub(super) struct Reading {
    pub next: usize,
    pub spent_bytes: usize,
    /// Whether it waits for the state store.
    pub is_cold: bool,
}

impl Marked {
    /// Reads the rows that no earlier epoch has, while their copies fit into `most_bytes`. The rest are withheld.
    pub fn read(
        &mut self,
        store: &mut RangeRows,
        reading: &mut Reading,
        most_bytes: usize,
    ) -> Result<(), Cold> {
        let Marked { facts, keys, cells, handles, chunk_ends, rows, .. } = self;
        // The store looks ahead in the keys, while their marks change.
        let marks = std::cell::Cell::from_mut(&mut cells[reading.next..]).as_slice_of_cells();
        let is_unread = |mark: &std::cell::Cell<_>| Marked::is_unread(mark.get());
        let unread = marks.iter().zip(&mut handles[reading.next..]).filter(|it| is_unread(it.0));
        let unread = unread.map(|(mark, handle)| (mark.get().key(keys), handle));
        let mut to_fill = marks.iter().filter(|mark| is_unread(mark));
        let (room_bytes, mut is_full) =
            (most_bytes.saturating_sub(reading.spent_bytes).max(1), false);
        store
            .read((facts.epoch, facts.time), unread, room_bytes, |_, row| {
                let place = to_fill.next().expect("each row that is read has a cell");
                let mut mark = place.get();
                let copies =
                    if mark.may_write { 1 } else { chunk_ends.len().min(mark.uses.into()) };
                let bytes = copies * row.map_or(0, <[u8]>::len);
                is_full = reading.spent_bytes + bytes > most_bytes
                    && !planted!("the-hub-is-lent-every-row");
                if !is_full {
                    mark.set_row(row, State::Read, rows);
                    place.set(mark);
                    reading.spent_bytes += bytes;
                }
                !is_full
            })
            .inspect_err(|_| {
                reading.next += marks.iter().take_while(|mark| !is_unread(mark)).count();
            })?;
        if is_full {
            let unread = cells.iter_mut().filter(|mark| mark.state == State::Unread);
            unread.for_each(|mark| mark.state = State::Withheld);
        }
        Ok(())
    }

    #[inline]
    fn is_unread(mark: Mark) -> bool {
        mark.state == State::Unread
    }

    /// A piece for each chunk.
    pub fn write_loans(&mut self) -> Pieces {
        let mut out = Vec::with_capacity(self.rows.len() + 4 * self.uses.len());
        let (mut ends, mut first_use, mut copies) = (Vec::new(), 0, 0);
        for &end in &self.chunk_ends {
            let earlier_copies = copies;
            for &cell in &self.uses[first_use..end as usize] {
                let mark = &mut self.cells[cell as usize];
                let lent = match mark.may_write {
                    _ if mark.is_shared() => Lent::Shared(cell),
                    true => Lent::Own(cell, mark.row(&self.rows)),
                    false if mark.copies_before > earlier_copies => {
                        Lent::Again(mark.copies_before - earlier_copies - 1)
                    }
                    false => {
                        copies += 1;
                        mark.copies_before = copies;
                        Lent::Copy(cell, mark.row(&self.rows))
                    }
                };
                lent.write(&mut out);
            }
            first_use = end as usize;
            ends.push(out.len());
        }
        let (all, mut start) = (Bytes::from(out), 0);
        ends.into_iter().map(|end| all.slice(std::mem::replace(&mut start, end)..end)).collect()
    }

    /// Stores the rows that lanes have changed, unless it has before, and those that the hub returns by cell.
    pub fn store(&mut self, by_cell: &[u8], store: &mut RangeRows) -> Result<(), Malformed> {
        let Marked { facts, keys, cells, handles, rows, are_early_rows_stored, .. } = self;
        if !std::mem::replace(are_early_rows_stored, true) {
            let changed = cells.iter().zip(&*handles).filter(|it| it.0.state == State::Changed);
            let changed = changed.map(|(mark, &handle)| (mark.key(keys), handle, mark.row(rows)));
            store.write(facts.epoch, changed);
        }
        let (mut reader, mut outcome) = (Reader(by_cell), Ok(()));
        let mut next = || {
            let cell = reader.number::<Cell>()? as usize;
            let mark = cells.get(cell).ok_or(NO_SUCH_CELL)?;
            Ok(((mark.key(keys), handles[cell], reader.optional()?), reader.is_empty()))
        };
        let mut is_over = by_cell.is_empty();
        let returned = std::iter::from_fn(|| {
            let row;
            (row, is_over) = (!is_over).then(&mut next)?.map_err(|it| outcome = Err(it)).ok()?;
            Some(row)
        });
        store.write(facts.epoch, returned.fuse());
        outcome
    }
}
