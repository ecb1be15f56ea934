//! The rows of one epoch's cells in one range: reading them, lending them, and storing what comes back.

use std::hint::select_unpredictable;

use ledgerline_api::erased::{Front, prefetch_after, prefetch_all, slot_of};
use ledgerline_protocol::Spillable;
use ledgerline_protocol::codec::{Malformed, Reader, is_stored_key};

use super::cells::{Cell, Kind, Mention, NO_SUCH_CELL, Row};
use super::mail::{Pieces, cut_at};
use super::marks::{Mark, Marked, State};
use crate::owner::rows::{Cold, RangeRows, RowHandle};

/// A read that has waited for a cold row goes through no more cells than this before it goes on.
const CELLS_PER_READ: usize = 16_384;
/// A short row is copied with the bytes after it, which need room too.
const LINE_BYTES: usize = 64;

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
        let (Reading { next, spent_bytes, .. }, mut is_full) = (reading, false);
        while *next < cells.len() && !is_full {
            let some = *next..cells.len().min(*next + CELLS_PER_READ);
            let unread = cells_that(&cells[some.clone()], |mark| mark.state == State::Unread);
            // The store looks ahead in the keys, while their marks change.
            let marks = std::cell::Cell::from_mut(&mut cells[some.clone()]).as_slice_of_cells();
            let to_read = handles_of(&unread, &mut handles[some.clone()]);
            let to_read = to_read.map(|(cell, handle)| (marks[cell].get().key(keys), handle));
            let room_bytes = most_bytes.saturating_sub(*spent_bytes).max(1);
            let read = store.read(
                (facts.epoch, facts.time),
                to_read,
                room_bytes,
                #[inline(always)]
                |index, row| {
                    let place = &marks[unread[index] as usize];
                    let mut mark = place.get();
                    let copies =
                        if mark.may_write { 1 } else { chunk_ends.len().min(mark.uses.into()) };
                    let bytes = copies * row.map_or(0, <[u8]>::len);
                    is_full =
                        *spent_bytes + bytes > most_bytes && !planted!("the-hub-is-lent-every-row");
                    if !is_full {
                        mark.set_row(row, State::Read, rows);
                        place.set(mark);
                        *spent_bytes += bytes;
                    }
                    !is_full
                },
            );
            read.inspect_err(|cold| *next += unread[cold.read] as usize)?;
            *next = some.end;
        }
        if is_full {
            let unread = cells.iter_mut().filter(|mark| mark.state == State::Unread);
            unread.for_each(|mark| mark.state = State::Withheld);
        }
        Ok(())
    }

    /// Has the store send for the rows that it lacks in memory, up to `most_bytes`.
    pub fn find(&mut self, store: &mut RangeRows, most_bytes: usize) {
        let Marked { facts, keys, cells, handles, .. } = self;
        let is_wanted =
            |mark: &Mark| (mark.state == State::Unread) & !store.is_resident(mark.table);
        let wanted = cells_that(cells, is_wanted);
        let wanted = handles_of(&wanted, handles).map(|(cell, it)| (cells[cell].key(keys), it));
        store.find(facts.epoch, wanted, most_bytes / cells.len().max(1));
    }

    /// A piece for each chunk.
    pub fn write_loans(&mut self) -> Pieces {
        let Marked { cells, uses, chunk_ends, rows, shared, .. } = self;
        let mut out = Vec::with_capacity(rows.len() + 4 * uses.len() + LINE_BYTES);
        let (mut ends, mut first_use, mut copies) = (Vec::new(), 0, 0);
        for &end in &*chunk_ends {
            let earlier_copies = copies;
            for &cell in &uses[first_use..end as usize] {
                let mark = &mut cells[cell as usize];
                let (is_shared, row) = (mark.is_shared(), mark.front(rows));
                let mention = if is_shared | mark.may_write {
                    let kind = select_unpredictable(is_shared, Kind::AtHub, Kind::Own);
                    Mention { kind, cell, row: row.only_if(!is_shared) }
                } else if mark.copies_before > earlier_copies {
                    Mention::bare(Kind::Again, mark.copies_before - earlier_copies - 1)
                } else {
                    copies += 1;
                    mark.copies_before = copies;
                    Mention { kind: Kind::Copy, cell, row }
                };
                prefetch_after(&out, out.len(), 1);
                mention.write(&mut out);
            }
            first_use = end as usize;
            ends.push(out.len());
        }
        *shared = cells_that(cells, Mark::is_shared);
        cut_at(out.into(), ends)
    }

    /// Notes which rows the lanes have changed, and which they have passed to the hub.
    pub fn take_early(&mut self, pieces: &[Spillable]) -> Result<(), Malformed> {
        let Marked { cells, rows, appended, .. } = self;
        prefetch_all(cells);
        for piece in pieces {
            piece.read(|piece| rows.extend_from_slice(piece));
            let end = u32::try_from(rows.len()).expect("a range lends under 4 GiB in an epoch");
            let mut reader = Reader(&rows[rows.len() - piece.len()..]);
            while !reader.is_empty() {
                let start = end - reader.0.len() as u32;
                let Mention { kind, cell, row } = Mention::read(&mut reader)?;
                if kind == Kind::Copy {
                    Mention::read(&mut reader)?;
                    appended.push(start);
                    continue;
                }
                let mark = cells.get_mut(cell as usize).filter(|it| it.state == State::Read);
                let row_end = end - reader.0.len() as u32;
                let changed = (kind == Kind::Own, row_end - row.len() as u32..row_end);
                mark.ok_or(NO_SUCH_CELL)?.note_return(changed);
            }
        }
        Ok(())
    }

    /// The same for returns that are too large to keep. They stay where they are, which may be on disk, and
    /// are cut into parts of about `part_bytes`.
    #[cold]
    pub fn take_large_early(
        &mut self,
        pieces: &[Spillable],
        part_bytes: usize,
    ) -> Result<(), Malformed> {
        self.are_early_rows_stored = true;
        pieces.iter().try_for_each(|piece| {
            piece.read(|bytes| {
                let (mut reader, mut start) = (Reader(bytes), 0);
                while !reader.is_empty() {
                    let Mention { kind, cell, .. } = Mention::read(&mut reader)?;
                    if kind == Kind::Copy {
                        Mention::read(&mut reader)?;
                    } else {
                        let mark = self
                            .cells
                            .get_mut(cell as usize)
                            .filter(|mark| mark.state == State::Read);
                        mark.ok_or(NO_SUCH_CELL)?.note_return((kind == Kind::Own, 0..0));
                    }
                    let end = bytes.len() - reader.0.len();
                    if end - start >= part_bytes || reader.is_empty() {
                        self.unstored.push_back(piece.slice(start..end));
                        start = end;
                    }
                }
                Ok(())
            })
        })
    }

    /// Stores the next of those parts, until they have `most_bytes`.
    pub fn store_large_early(
        &mut self,
        store: &mut RangeRows,
        most_bytes: usize,
    ) -> Result<(), Malformed> {
        let Marked { facts, keys, cells, handles, unstored, .. } = self;
        let mut stored_bytes = 0;
        while let Some(part) = unstored.pop_front_if(|_| stored_bytes <= most_bytes) {
            stored_bytes += part.len();
            part.read(|bytes| {
                let (mut reader, mut rows) = (Reader(bytes), Vec::new());
                while !reader.is_empty() {
                    let Mention { kind, cell, row } = Mention::read(&mut reader)?;
                    let cell = cell as usize;
                    match kind {
                        Kind::Own => rows.push((cells[cell].key(keys), handles[cell], row.row())),
                        Kind::Copy => rows.push(appended_row(row, &mut reader, store)?),
                        Kind::AtHub | Kind::Again => {}
                    }
                }
                store.write(facts.epoch, rows.into_iter());
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Stores the rows that lanes have changed, unless it has before, and those that the hub returns by cell.
    pub fn store(&mut self, by_cell: &[u8], store: &mut RangeRows) -> Result<(), Malformed> {
        let Marked { facts, keys, cells, handles, rows, appended, are_early_rows_stored, .. } =
            self;
        if !std::mem::replace(are_early_rows_stored, true) {
            prefetch_all(cells);
            prefetch_all(handles);
            prefetch_all(keys);
            prefetch_all(rows);
            let changed = cells_that(cells, |mark| mark.state == State::Changed);
            let changed = changed.iter().map(|&cell| {
                let mark = &cells[cell as usize];
                (mark.key(keys), handles[cell as usize], mark.row(rows))
            });
            store.write(facts.epoch, changed);
            let mut by_key = Vec::with_capacity(appended.len());
            for &start in &*appended {
                let mut reader = Reader(&rows[start as usize..]);
                by_key.push(appended_row(Mention::read(&mut reader)?.row, &mut reader, store)?);
            }
            store.write(facts.epoch, by_key.into_iter());
        }
        prefetch_all(by_cell);
        let (mut reader, mut outcome) = (Reader(by_cell), Ok(()));
        let returned = std::iter::from_fn(
            #[inline(always)]
            || {
                let mention = (!reader.is_empty()).then(|| Mention::read(&mut reader))?;
                let row = mention.and_then(|Mention { cell, row, .. }| {
                    let mark = cells.get(cell as usize).ok_or(NO_SUCH_CELL)?;
                    Ok((mark.key(keys), handles[cell as usize], row.row()))
                });
                row.map_err(|error| outcome = Err(error)).ok()
            },
        );
        store.write(facts.epoch, returned.fuse());
        outcome
    }
}

/// A write in a private scope. The reader is at its row.
#[inline(always)]
fn appended_row<'a>(
    key: Front<'a>,
    reader: &mut Reader<'a>,
    store: &RangeRows,
) -> Result<(&'a [u8], RowHandle, Row<'a>), Malformed> {
    let key = key.row().filter(|key| is_stored_key(key) && store.slots().contains(&slot_of(key)));
    let key = key.ok_or(Malformed("a key has come to another range"))?;
    Ok((key, RowHandle::default(), Mention::read(reader)?.row.row()))
}

/// Picks cells with no branch, as their marks come in no order that a processor could learn.
#[inline(always)]
fn cells_that(marks: &[Mark], is_wanted: impl Fn(&Mark) -> bool) -> Vec<Cell> {
    let (mut cells, mut count) = (vec![0; marks.len()], 0_usize);
    for (cell, mark) in marks.iter().enumerate() {
        cells[count] = cell as Cell;
        count = count.wrapping_add(is_wanted(mark).into());
    }
    cells.truncate(count);
    cells
}

/// Some rising cells, each with its handle.
#[inline(always)]
fn handles_of<'a>(
    cells: &'a [Cell],
    handles: &'a mut [RowHandle],
) -> impl Iterator<Item = (usize, &'a mut RowHandle)> {
    let (mut handles, mut next) = (handles.iter_mut(), 0);
    cells.iter().map(move |&cell| {
        let skipped = cell as usize - std::mem::replace(&mut next, cell as usize + 1);
        (cell as usize, handles.nth(skipped).expect("each cell has a handle"))
    })
}
