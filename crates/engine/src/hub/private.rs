//! Running a chunk in its lane, once it has its loans.
//!
//! A transaction that has been lent all its rows is *private*: it commutes with every other in the window,
//! so it runs here and now. The others are passed to the hub, with the rows that they have been lent.

use bytes::Bytes;
use ledgerline_api::erased::Slot;
use ledgerline_protocol::LaneId;
use ledgerline_protocol::codec::{Malformed, Reader};

use super::cells::{Cell, Lent, Mention, NO_SUCH_CELL, Row};
use super::chunk::Chunk;
use super::facts::Facts;
use super::mail::Pieces;
use super::opened::Opened;
use super::runner::{Outcomes, Runner, SpareFrames};
use crate::Setup;
use crate::guard::{Guard, Unfinished};

/// About what a mention of a cell takes, with its row.
const USUAL_MENTION_BYTES: usize = 16;

/// What came of a chunk.
pub(crate) struct Ran {
    /// Of the transactions that it ran itself.
    pub(super) outcomes: Outcomes,
    /// For each transaction, 0 if it is one of those, and 1 if it is passed to the hub.
    pub(super) runner_of: Vec<u16>,
    /// Each passed transaction, and then a [`Mention`] for each of its keys.
    pub(super) work: Bytes,
    /// For each range, a `Mention` of each row that the chunk has changed or passed on.
    pub(super) early: Pieces,
}

/// A chunk's transactions, parted into the private ones and the others.
struct Sorting<'a> {
    /// For each range.
    lenders: Vec<Lender<'a>>,
    runner_of: Vec<u16>,
    work: Vec<u8>,
    /// The rows that private transactions may write.
    own: Vec<(u16, Cell, Slot)>,
}

struct Lender<'a> {
    loan: Reader<'a>,
    copies: Vec<Copied<'a>>,
    early: Vec<u8>,
}

/// A row that nobody may write.
struct Copied<'a> {
    cell: Cell,
    row: Row<'a>,
    slot: Option<Slot>,
    is_at_hub: bool,
}

/// Runs the private transactions until they have produced `room_bytes`. It passes any later ones to the hub
/// too, which is always right. `loans` has a piece for each range.
pub(super) fn run(
    (setup, spares, guard): (&Setup, &SpareFrames, &dyn Guard),
    (facts, lane, room_bytes): (Facts, LaneId, usize),
    chunk: &Chunk,
    loans: &[Bytes],
) -> Result<Ran, Unfinished> {
    let mut runner = Runner::new(setup, facts, spares);
    let mut sorting = sort(setup, (lane, chunk, loans), usize::MAX, &mut runner)?;
    runner.run((runner.len(), room_bytes), None, setup, guard)?;
    if runner.ran() < runner.len() {
        // The transactions that have run get the same slots again.
        sorting = sort(
            setup,
            (lane, chunk, loans),
            runner.ran(),
            &mut Runner::new(setup, facts, spares),
        )?;
    }
    let (Sorting { mut lenders, runner_of, work, own }, frame) = (sorting, runner.frame());
    for (range, cell, slot) in own.into_iter().filter(|&(.., slot)| frame.is_changed(slot)) {
        Mention { cell, row: Some(frame.row(slot)) }.write(&mut lenders[usize::from(range)].early);
    }
    let early = lenders.into_iter().map(|lender| lender.early.into()).collect();
    Ok(Ran { outcomes: runner.outcomes(setup), runner_of, work: work.into(), early })
}

/// Adds up to `most` private transactions to the runner, and passes on all others.
fn sort<'a>(
    setup: &Setup,
    (lane, chunk, loans): (LaneId, &Chunk, &'a [Bytes]),
    mut most: usize,
    runner: &mut Runner,
) -> Result<Sorting<'a>, Malformed> {
    let lender = |loan: &'a Bytes| {
        let early = Vec::with_capacity(loan.len() * 2);
        Lender { loan: Reader(loan), copies: Vec::new(), early }
    };
    let mut sorting = Sorting {
        lenders: loans.iter().map(lender).collect(),
        runner_of: Vec::with_capacity(chunk.ends.len()),
        work: Vec::with_capacity(
            (chunk.transactions.len() + USUAL_MENTION_BYTES * chunk.uses.len()) * 3 / 4,
        ),
        own: Vec::with_capacity(chunk.uses.len()),
    };
    let (mut start, mut lent, mut slots) = ((0, 0), Vec::new(), Vec::new());
    for &end in &chunk.ends {
        let (transaction, uses) =
            (&chunk.transactions[start.0..end.0], &chunk.uses[start.1..end.1]);
        start = end;
        lent.clear();
        let mut is_private = most > 0;
        for &(range, _) in uses {
            let next = sorting.lenders[usize::from(range)].next()?;
            is_private &= !matches!(next, Lent::Shared(_));
            lent.push(next);
        }
        let opened =
            is_private.then(|| Opened::read(lane, &mut Reader(transaction))).transpose()?;
        let Some(opened) = opened.filter(|it| !matches!(it, Opened::Undeclared(..))) else {
            sorting.runner_of.push(1);
            sorting.work.extend_from_slice(transaction);
            for (&(range, _), &lent) in uses.iter().zip(&lent) {
                sorting.lenders[usize::from(range)].pass(lent).write(&mut sorting.work);
            }
            continue;
        };
        slots.clear();
        for (&(range, table), &lent) in uses.iter().zip(&lent) {
            slots.push(match lent {
                Lent::Own(cell, row) => {
                    let slot = runner.add_row(table, row);
                    sorting.own.push((range, cell, slot));
                    slot
                }
                Lent::Again(place) => {
                    let copy = &mut sorting.lenders[usize::from(range)].copies[place as usize];
                    *copy.slot.get_or_insert_with(|| runner.add_row(table, copy.row))
                }
                Lent::Shared(_) | Lent::Copy(..) => {
                    unreachable!("it is private, and its copies are noted")
                }
            });
        }
        runner.add(opened, &slots, setup)?;
        sorting.runner_of.push(0);
        most -= 1;
    }
    Ok(sorting)
}

impl<'a> Lender<'a> {
    /// What the next use of a key gets. Any copy is noted, and comes as [`Lent::Again`].
    #[inline(always)]
    fn next(&mut self) -> Result<Lent<'a>, Malformed> {
        match Lent::read(&mut self.loan)? {
            Lent::Copy(cell, row) => {
                self.copies.push(Copied { cell, row, slot: None, is_at_hub: false });
                Ok(Lent::Again(self.copies.len() as u32 - 1))
            }
            Lent::Again(place) if place as usize >= self.copies.len() => Err(NO_SUCH_CELL),
            lent => Ok(lent),
        }
    }

    /// What the hub is told of a row whose transaction it gets.
    #[inline(always)]
    fn pass(&mut self, lent: Lent<'a>) -> Mention<'a> {
        match lent {
            Lent::Shared(cell) => Mention { cell, row: None },
            Lent::Own(cell, row) => {
                Mention { cell, row: None }.write(&mut self.early);
                Mention { cell, row: Some(row) }
            }
            Lent::Again(place) => {
                let Copied { cell, row, is_at_hub, .. } = &mut self.copies[place as usize];
                Mention { cell: *cell, row: (!std::mem::replace(is_at_hub, true)).then_some(*row) }
            }
            Lent::Copy(..) => unreachable!("its copies are noted"),
        }
    }
}
