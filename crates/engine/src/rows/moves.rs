//! Moving tables between the state store and the replica, under load.
//!
//! A table *arrives* while no epoch has reserved rows, so the owner lets those in flight finish
//! first. That costs it one round of prefetching. It takes over the generations' writes.
//!
//! A table *leaves* at once, with all its rows, so the state store never misses a write. The
//! generations take over its logged writes, and the epochs in flight fetch other rows as they lend
//! them. No later epoch reserves before those are over.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_api::erased::{TableId, slot_of};

use super::packed::PackedRows;
use super::range::SlotRange;
use super::resident::Resident;
use super::{EvictedTable, MOST_RESIDENT_SLOT_BYTES, ResidentTable, Rows};
use crate::context::Context;
use crate::{Epoch, Output};

pub(super) struct Moves {
    slots: Range<u16>,
    /// What each resident table may take.
    most_bytes: BTreeMap<u8, usize>,
    /// By table: whether it is resident, or has left since the epochs in flight reserved.
    has_no_cells: [bool; 256],
    is_offered: bool,
    has_any_left: bool,
}

impl Moves {
    pub fn new(slots: Range<u16>) -> Moves {
        let (most_bytes, is_offered, has_any_left) = Default::default();
        Moves { slots, most_bytes, has_no_cells: [false; 256], is_offered, has_any_left }
    }

    #[inline]
    pub fn has_cells(&self, table: TableId) -> bool {
        !self.has_no_cells[usize::from(table.0)]
    }

    pub fn are_due(&self) -> bool {
        self.is_offered || self.has_any_left
    }

    /// No epoch has reserved rows.
    pub fn handle_idle(&mut self, context: &mut Context) {
        self.has_no_cells = std::array::from_fn(|it| self.most_bytes.contains_key(&(it as u8)));
        self.has_any_left = false;
        if std::mem::take(&mut self.is_offered) {
            context.output(Output::ReadyForTables);
        }
    }

    fn resident_tables(&self) -> Vec<TableId> {
        self.most_bytes.keys().copied().map(TableId).collect()
    }
}

impl Rows {
    pub fn handle_offer(&mut self) {
        self.moves.is_offered = true;
    }

    /// Makes a table resident, unless it has no room for what the generations have written.
    pub fn adopt(&mut self, resident: ResidentTable) -> Result<(), ResidentTable> {
        assert_eq!(
            resident.slots.len(),
            self.moves.slots.len(),
            "a table comes with all its slots"
        );
        let mut growth = vec![0; self.moves.slots.end.into()];
        for (key, row) in self.generations().flat_map(|it| it.writes_to(resident.table)) {
            growth[usize::from(slot_of(key))] += key.len() + row.map_or(0, <[u8]>::len);
        }
        if growth.iter().sum::<usize>() > resident.spare_bytes
            || growth.iter().any(|&bytes| bytes > MOST_RESIDENT_SLOT_BYTES)
        {
            return Err(resident);
        }
        let ResidentTable { table, slots, spare_bytes, is_settled } = resident;
        let Range { start: mut first_slot, end } = self.moves.slots;
        let (numbers, mut slots) =
            (&self.range_numbers[first_slot.into()..end.into()], slots.into_iter());
        let pieces = numbers.chunk_by(u8::eq).map(|range| {
            let slots = slots.by_ref().take(range.len()).collect();
            let piece = Resident::new(first_slot, slots, is_settled);
            first_slot += range.len() as u16;
            Some(piece)
        });
        let mut tasks: Vec<_> = self.ranges.iter_mut().zip(pieces).collect();
        self.threads.for_each(tasks.len(), &mut tasks, |(range, piece)| {
            range.adopt(table, piece.take().expect("a task runs once"));
        });
        self.moves.has_no_cells[usize::from(table.0)] = true;
        self.moves.most_bytes.insert(table.0, self.resident_bytes(table) + spare_bytes);
        Ok(())
    }

    /// What a table takes, if it is resident, and otherwise nothing.
    pub fn resident_bytes(&self, table: TableId) -> usize {
        self.ranges.iter().filter_map(|range| Some(range.resident(table)?.bytes)).sum()
    }

    /// One slot of a resident table, and the last epoch whose writes it may hold.
    pub fn resident_slot(&self, table: TableId, slot: u16) -> Option<(&PackedRows, Epoch)> {
        let range = &self.ranges[usize::from(self.range_numbers[usize::from(slot)])];
        Some((range.resident(table)?.slot(slot), self.written))
    }

    /// Says by how much a table may grow. With `None` it must leave.
    pub fn handle_room(&mut self, table: TableId, spare: Option<usize>, context: &mut Context) {
        let bytes = self.resident_bytes(table);
        match (self.moves.most_bytes.get_mut(&table.0), spare) {
            (Some(most_bytes), Some(spare_bytes)) => *most_bytes = bytes + spare_bytes,
            (Some(_), None) => self.evict(table, context),
            (None, _) => {}
        }
    }

    /// Evicts the tables that are unfit, or may have no room for so many more bytes.
    pub(super) fn evict_unfit(&mut self, more_bytes: &[usize; 256], context: &mut Context) {
        for table in self.moves.resident_tables() {
            let bytes = self.resident_bytes(table) + more_bytes[usize::from(table.0)];
            let mut pieces = self.ranges.iter_mut().filter_map(|range| range.resident_mut(table));
            if bytes > self.moves.most_bytes[&table.0] || pieces.any(Resident::is_unfit) {
                self.evict(table, context);
            }
        }
    }

    fn evict(&mut self, table: TableId, context: &mut Context) {
        let index = |range: &mut SlotRange| range.generations.index_logged_writes(table);
        self.threads.for_each(self.ranges.len(), &mut self.ranges, index);
        self.moves.has_any_left = true;
        context.output(Output::Evicted(self.take(table)));
    }

    fn take(&mut self, table: TableId) -> EvictedTable {
        self.moves.most_bytes.remove(&table.0);
        let slots = self.ranges.iter_mut().flat_map(|range| range.take(table).slots).collect();
        EvictedTable { table, slots, epoch: self.written }
    }

    /// The resident tables of a replica that has ended.
    pub fn into_tables(mut self) -> Vec<EvictedTable> {
        self.moves.resident_tables().into_iter().map(|table| self.take(table)).collect()
    }
}
