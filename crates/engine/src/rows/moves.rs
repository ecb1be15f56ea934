//! Moving tables between the state store and the replica, under load.
//!
//! A table moves only while no epoch has reserved rows, so the owner lets those in flight finish
//! first. That costs it one round of prefetching. A table that arrives takes over what the
//! generations know of it, and one that leaves gives them what it has written.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_api::erased::TableId;

use super::Rows;
use super::range::SlotRange;
use super::resident::Resident;
use crate::context::Context;
use crate::{Epoch, EvictedTable, Output, ResidentTable};

pub(super) struct Moves {
    slots: Range<u16>,
    /// By table. It is the same in every range of slots.
    is_resident: [bool; 256],
    arriving: Vec<ResidentTable>,
    leaving: BTreeSet<u8>,
    /// The checkpoint in the state store.
    pub stored: Epoch,
}

impl Moves {
    pub fn new(slots: Range<u16>) -> Moves {
        let (arriving, leaving, stored) = Default::default();
        Moves { slots, is_resident: [false; 256], arriving, leaving, stored }
    }

    #[inline]
    pub fn is_resident(&self, table: TableId) -> bool {
        self.is_resident[usize::from(table.0)]
    }

    fn resident_tables(&self) -> Vec<TableId> {
        (0..=u8::MAX).map(TableId).filter(|&table| self.is_resident(table)).collect()
    }
}

impl Rows {
    pub fn expect_resident(&mut self, table: ResidentTable) {
        assert_eq!(table.slots.len(), self.moves.slots.len(), "a table comes with all its slots");
        self.moves.arriving.push(table);
    }

    pub fn evict(&mut self, table: TableId) {
        let is_arriving = self.moves.arriving.iter().any(|it| it.table == table);
        if is_arriving || self.moves.is_resident(table) {
            self.moves.leaving.insert(table.0);
        }
    }

    pub(super) fn judge_resident_tables(&mut self) {
        for table in self.moves.resident_tables() {
            let mut ranges = self.ranges.iter().filter_map(|range| range.resident(table));
            if ranges.any(Resident::should_leave) {
                self.moves.leaving.insert(table.0);
            }
        }
    }

    pub(super) fn has_tables_to_move(&self) -> bool {
        !self.moves.arriving.is_empty() || !self.moves.leaving.is_empty()
    }

    pub(super) fn move_tables(&mut self, context: &mut Context) {
        for table in std::mem::take(&mut self.moves.arriving) {
            self.adopt(table);
        }
        self.judge_resident_tables();
        for table in std::mem::take(&mut self.moves.leaving).into_iter().map(TableId) {
            let mut tasks: Vec<_> = self.ranges.iter_mut().map(|range| (range, None)).collect();
            self.threads.for_each(tasks.len(), &mut tasks, |(range, evicted)| {
                *evicted = Some(range.evict(table));
            });
            let pieces = tasks.into_iter().filter_map(|(_, evicted)| evicted).collect();
            self.moves.is_resident[usize::from(table.0)] = false;
            context.output(Output::Evicted(join(table, pieces, self.written)));
        }
        self.forget_stored(self.moves.stored);
    }

    fn adopt(&mut self, ResidentTable { table, slots, spare_bytes }: ResidentTable) {
        let numbers =
            &self.range_numbers[self.moves.slots.start.into()..self.moves.slots.end.into()];
        let spare_bytes = spare_bytes / self.ranges.len();
        let (mut first_slot, mut slots) = (self.moves.slots.start, slots.into_iter());
        let pieces = numbers.chunk_by(u8::eq).map(|range| {
            let slots = slots.by_ref().take(range.len()).collect();
            let piece = Resident::new(first_slot, slots, spare_bytes);
            first_slot += range.len() as u16;
            Some(piece)
        });
        let mut tasks: Vec<_> = self.ranges.iter_mut().zip(pieces).collect();
        self.threads.for_each(tasks.len(), &mut tasks, |(range, piece)| {
            range.adopt(table, piece.take().expect("a task runs once"));
        });
        self.moves.is_resident[usize::from(table.0)] = true;
    }

    /// The resident tables of a replica that has ended.
    pub fn into_tables(mut self) -> Vec<EvictedTable> {
        let take = |table| {
            let pieces = self.ranges.iter_mut().map(|range: &mut SlotRange| range.take(table));
            join(table, pieces.collect(), self.written)
        };
        let resident = self.moves.resident_tables().into_iter().map(take);
        // These have missed any checkpoint that was stored while they waited.
        let lost =
            |it: &ResidentTable| EvictedTable { table: it.table, slots: None, epoch: Epoch(0) };
        resident.chain(self.moves.arriving.iter().map(lost)).collect()
    }
}

fn join(table: TableId, pieces: Vec<Resident>, epoch: Epoch) -> EvictedTable {
    let is_current = pieces.iter().all(|piece| !piece.is_stale);
    let slots = is_current.then(|| pieces.into_iter().flat_map(Resident::into_slots).collect());
    EvictedTable { table, slots, epoch }
}
