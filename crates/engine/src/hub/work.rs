//! What the hub is given for an epoch: the lanes' transactions, and the ranges' cells.

use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::{prefetch_after, slot_of};
use ledgerline_protocol::codec::{Malformed, Reader};
use ledgerline_protocol::{LaneId, Spillable, range_of_slot};

use super::cells::{Cell, NO_SUCH_CELL};
use super::opened::Opened;
use crate::schemas::undeclared::ReceivedSchemas;

/// All transactions that the hub has been passed in an epoch, in their serial order. All lanes together can
/// pass far more than it has memory for, so the pieces stay spilled if they are.
#[derive(Default)]
pub(super) struct Work {
    pub pieces: Vec<(LaneId, Spillable)>,
    /// The number of each piece's first transaction.
    firsts: Vec<usize>,
    /// Where each transaction starts in its piece.
    starts: Vec<u32>,
    /// The lanes that have any, each with its own.
    pub lanes: Vec<(LaneId, Range<usize>)>,
    pub schemas: ReceivedSchemas,
}

impl Work {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    /// Finds the transactions in the lanes' pieces. It gives `each` of them, with the reader of its mentions
    /// and its piece.
    #[inline(always)]
    pub fn read(
        pieces: Vec<(LaneId, Spillable)>,
        mut each: impl FnMut(Opened, &mut Reader, &Spillable) -> Result<(), Malformed>,
    ) -> Result<Work, Malformed> {
        let mut work = Work::default();
        for (lane, piece) in &pieces {
            let first = work.len();
            work.firsts.push(first);
            piece.read(
                #[inline(always)]
                |bytes| {
                    let mut reader = Reader(bytes);
                    while !reader.is_empty() {
                        prefetch_after(reader.0, 0, 3);
                        work.starts.push((bytes.len() - reader.0.len()) as u32);
                        each(Opened::read(*lane, &mut reader)?, &mut reader, piece)?;
                    }
                    Ok(())
                },
            )?;
            let end = work.len();
            match work.lanes.last_mut().filter(|(last, _)| last == lane) {
                Some((_, own)) => own.end = end,
                None => work.lanes.extend((first < end).then_some((*lane, first..end))),
            }
        }
        Ok(Work { pieces, ..work })
    }

    /// A transaction's lane and piece, and where it lies there with its mentions.
    pub fn find(&self, transaction: usize) -> (LaneId, &Spillable, Range<usize>) {
        let index = self.firsts.partition_point(|&first| first <= transaction) - 1;
        let (lane, piece) = &self.pieces[index];
        let is_last = transaction + 1 == self.firsts.get(index + 1).copied().unwrap_or(self.len());
        let end = if is_last { piece.len() } else { self.starts[transaction + 1] as usize };
        (*lane, piece, self.starts[transaction] as usize..end)
    }

    /// It must be used at once, as [`Spillable::part`].
    pub fn open(&self, transaction: usize) -> Result<Opened<'_>, Malformed> {
        let (lane, piece, place) = self.find(transaction);
        Opened::read(lane, &mut Reader(piece.part(place)))
    }
}

/// Numbers the cells of all ranges in one run.
#[derive(Clone)]
pub(super) struct CellNumbers {
    /// Where each range's begin, and where the last one's end.
    starts: Vec<usize>,
}

impl CellNumbers {
    /// Each supply begins with its range's count of cells. An epoch has no more than it has `keys`.
    pub fn of(supplies: &[Bytes], keys: usize) -> Result<CellNumbers, Malformed> {
        let (mut starts, mut end) = (vec![0], 0);
        for supply in supplies {
            end += Reader(supply).number::<u32>()? as usize;
            starts.push(end);
        }
        (end <= keys).then_some(CellNumbers { starts }).ok_or(NO_SUCH_CELL)
    }

    pub fn len(&self) -> usize {
        self.starts[self.starts.len() - 1]
    }

    #[inline]
    pub fn of_range(&self, range: usize) -> Range<usize> {
        self.starts[range]..self.starts[range + 1]
    }

    #[inline]
    pub fn get(&self, range: usize, cell: Cell) -> Result<usize, Malformed> {
        let Range { start, end } = self.of_range(range);
        Some(start + cell as usize).filter(|&number| number < end).ok_or(NO_SUCH_CELL)
    }

    /// The number of a cell of this key's range.
    #[inline(always)]
    pub fn for_key(&self, key: &[u8], cell: Cell) -> Result<usize, Malformed> {
        self.get(range_of_slot(slot_of(key), self.starts.len() as u16 - 1).0.into(), cell)
    }
}
