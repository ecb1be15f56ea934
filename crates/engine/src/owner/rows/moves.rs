//! Moving tables between the state store and the replica, under load.
//!
//! A table *arrives* while no epoch has reserved rows, so the owner lets those in flight finish
//! first. That costs it one round of prefetching. It takes over the generations' writes.
//!
//! A table *leaves* at once, with all its rows, so the state store never misses a write. The
//! generations take over its logged writes, and the epochs in flight fetch other rows as they lend
//! them. No later epoch reserves before those are over.

use std::collections::BTreeMap;

use ledgerline_api::erased::{SLOTS, TableId, slot_of};
use ledgerline_protocol::{Epoch, RangeId};

use super::packed::PackedRows;
use super::range::SlotRange;
use super::resident::Resident;
use super::{EvictedTable, MOST_RESIDENT_SLOT_BYTES, ResidentTable, Rows};
use crate::Output;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Moves {
    /// What each resident table may take.
    most_bytes: BTreeMap<u8, usize>,
    is_offered: bool,
    has_any_left: bool,
}

impl Moves {
    pub fn are_due(&self) -> bool {
        self.is_offered || self.has_any_left
    }

    fn resident_tables(&self) -> Vec<TableId> {
        self.most_bytes.keys().copied().map(TableId).collect()
    }
}

impl Rows {
    pub fn handle_offer(&mut self) {
        self.moves.is_offered = true;
    }

    /// No epoch has reserved rows.
    pub(super) fn handle_idle(&mut self, context: &mut Context) {
        self.ranges.iter_mut().for_each(SlotRange::handle_idle);
        self.moves.has_any_left = false;
        if std::mem::take(&mut self.moves.is_offered) {
            context.output(Output::ReadyForTables);
        }
    }

    /// Makes a table resident, unless it is ordered, or has no room for what the generations have written.
    pub fn adopt(&mut self, resident: ResidentTable) -> Result<(), ResidentTable> {
        let slots: usize = self.ranges.iter().map(|range| range.slots.len()).sum();
        assert_eq!(resident.slots.len(), slots, "a table comes with all its slots");
        let mut growth = vec![0; SLOTS.into()];
        for (key, row) in self.generations().flat_map(|it| it.writes_to(resident.table)) {
            growth[usize::from(slot_of(key))] += key.len() + row.map_or(0, <[u8]>::len);
        }
        if growth.iter().sum::<usize>() > resident.spare_bytes
            || self.ranges[0].generations.is_ordered(resident.table)
            || growth.iter().any(|&bytes| bytes > MOST_RESIDENT_SLOT_BYTES)
        {
            return Err(resident);
        }
        let ResidentTable { table, slots, spare_bytes, is_settled } = resident;
        let mut slots = slots.into_iter();
        let piece = |range: &SlotRange| {
            let slots = slots.by_ref().take(range.slots.len()).collect();
            Resident::new(range.slots.start, slots, is_settled)
        };
        let pieces: Vec<_> = self.ranges.iter().map(piece).collect();
        let pieces = (self.first_range.0..).map(RangeId).zip(pieces);
        self.in_each_range(pieces, usize::MAX, |_, range, piece| {
            piece.into_iter().for_each(|piece| range.adopt(table, piece));
        });
        self.moves.most_bytes.insert(table.0, self.resident_bytes(table) + spare_bytes);
        Ok(())
    }

    /// What a table takes, if it is resident, and otherwise nothing.
    pub fn resident_bytes(&self, table: TableId) -> usize {
        self.ranges.iter().filter_map(|range| Some(range.resident(table)?.bytes)).sum()
    }

    /// One slot of a resident table, and the last epoch whose writes it may hold.
    pub fn resident_slot(&self, table: TableId, slot: u16) -> Option<(&PackedRows, Epoch)> {
        let range = self.ranges.iter().find(|range| range.slots.contains(&slot))?;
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
        let first = usize::from(planted!("a-row-is-lost-in-a-move"));
        self.threads.for_each(self.ranges.len(), &mut self.ranges[first..], index);
        self.moves.has_any_left = true;
        if planted!("an-epoch-reserves-beside-a-table-that-left") {
            self.moves.has_any_left = false;
            self.ranges.iter_mut().for_each(SlotRange::handle_idle);
        }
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
