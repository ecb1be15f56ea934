//! Moving tables between the state store and the replica, under load.
//!
//! A table *arrives* while no fetch is under way, and takes over the generations' writes.
//!
//! A table *leaves* with all its rows, so the state store never misses a write. The generations take
//! over its logged writes, and the epochs in flight fetch other rows as they read them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::PoisonError;

use ledgerline_api::erased::{SLOTS, TableId, slot_of};
use ledgerline_protocol::Epoch;

use super::{EvictedTable, Home, RangeRows, ResidentTable, Rows, SlotRows};
use crate::Output;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Moves {
    /// What each resident table may take.
    most_bytes: BTreeMap<TableId, usize>,
    /// Those that leave once all ranges are at home.
    leaving: BTreeSet<TableId>,
    pub is_offered: bool,
}

/// Copies of some slots of a resident table.
#[derive(Default)]
pub struct SlotCopies {
    /// There are none while a job works on the first.
    pub slots: Vec<SlotRows>,
    /// The last epoch whose writes they may hold.
    pub written: Epoch,
}

impl Moves {
    pub fn is_any_leaving(&self) -> bool {
        !self.leaving.is_empty()
    }

    /// Notes what each resident table takes in a range, and which are unfit.
    pub fn review(&mut self, rows: &mut RangeRows, resident_bytes: &mut Vec<usize>) {
        resident_bytes.clear();
        for &table in self.most_bytes.keys() {
            let resident = rows.residents[usize::from(table.0)].as_mut().expect("it is resident");
            resident_bytes.push(resident.bytes);
            self.leaving.extend(resident.is_unfit().then_some(table));
        }
    }
}

impl Rows {
    pub fn handle_offer(&mut self) {
        self.moves.is_offered = true;
    }

    /// Makes a table resident, unless it has no room for what the generations have written
    /// or the moment for that has passed.
    pub fn adopt(&mut self, resident: ResidentTable) -> Result<(), ResidentTable> {
        let table = resident.table;
        let slots: usize = self.homes.iter().map(|home| home.slots.len()).sum();
        assert_eq!(resident.slots.len(), slots, "a table comes with all its slots");
        if !self.are_all_home() || self.is_flushing || self.fetching.len() + self.scanning > 0 {
            self.moves.is_offered = true;
            return Err(resident);
        }
        let mut growth = vec![0; SLOTS.into()];
        for rows in self.homes.iter_mut().map(Home::rows) {
            // The state store also has the ordered tables of versions that have yet to begin.
            if resident.slots[0].is_ordered() != rows.generations.is_ordered(table) {
                return Err(resident);
            }
            for (key, row) in rows.generations.writes_to(|it| it == table) {
                growth[usize::from(slot_of(key))] += key.len() + row.map_or(0, <[u8]>::len);
            }
        }
        if growth.iter().sum::<usize>() > resident.spare_bytes
            || growth.iter().any(|&bytes| bytes > resident.most_slot_bytes)
        {
            return Err(resident);
        }
        let ResidentTable { slots, spare_bytes, most_slot_bytes, is_settled, .. } = resident;
        let mut slots = slots.into_iter();
        for home in &mut self.homes {
            let slots = slots.by_ref().take(home.slots.len()).collect();
            home.rows().adopt(ResidentTable {
                table,
                slots,
                spare_bytes,
                most_slot_bytes,
                is_settled,
            });
        }
        self.moves.most_bytes.insert(table, 0);
        (0..self.homes.len()).for_each(|index| self.measure(index));
        self.moves.most_bytes.insert(table, self.resident_bytes(table) + spare_bytes);
        Ok(())
    }

    /// What a table takes, if it is resident, and otherwise nothing.
    pub fn resident_bytes(&self, table: TableId) -> usize {
        let place = self.moves.most_bytes.keys().position(|&it| it == table);
        place.map_or(0, |place| self.homes.iter().map(|home| home.resident_bytes[place]).sum())
    }

    /// Copies the first few of these slots, until they take `enough_bytes`. `None` unless the table is
    /// resident.
    pub fn copy_slots(
        &self,
        table: TableId,
        slots: Range<u16>,
        enough_bytes: usize,
    ) -> Option<SlotCopies> {
        let home = self.homes.iter().find(|home| home.slots.contains(&slots.start))?;
        let Ok(rows) = home.rows.try_lock() else { return Some(SlotCopies::default()) };
        let (resident, mut bytes) = (rows.resident(table)?, 0);
        let slots = (slots.start..slots.end.min(home.slots.end)).map(|slot| resident.slot(slot));
        let has_room = |slot: &&SlotRows| {
            bytes += slot.memory_bytes();
            bytes - slot.memory_bytes() < enough_bytes
        };
        Some(SlotCopies {
            slots: slots.take_while(has_room).cloned().collect(),
            written: rows.written,
        })
    }

    /// Says by how much a table may grow. With `None` it must leave.
    pub fn handle_room(&mut self, table: TableId, spare: Option<usize>, context: &mut Context) {
        let bytes = self.resident_bytes(table);
        match (self.moves.most_bytes.get_mut(&table), spare) {
            (Some(most_bytes), Some(spare_bytes)) => *most_bytes = bytes + spare_bytes,
            (Some(_), None) => _ = self.moves.leaving.insert(table),
            (None, _) => {}
        }
        self.evict_unfit(&[], context);
    }

    /// Has the tables leave that are unfit, or may have no room for so many more bytes, which are given
    /// by table. Large rows could take a table far past its room at once, so it should leave before
    /// they come. It does at once if all ranges are at home.
    pub fn evict_unfit(&mut self, more_bytes: &[usize], context: &mut Context) {
        for (&table, &most_bytes) in &self.moves.most_bytes {
            let more_bytes = more_bytes.get(usize::from(table.0)).unwrap_or(&0);
            if self.resident_bytes(table) + more_bytes > most_bytes {
                self.moves.leaving.insert(table);
            }
        }
        while self.moves.is_any_leaving() && self.are_all_home() {
            let table = self.moves.leaving.pop_first().expect("one is leaving");
            self.evict(table, context);
        }
    }

    fn evict(&mut self, table: TableId, context: &mut Context) {
        self.moves.most_bytes.remove(&table);
        let ranges = self.homes.iter_mut().map(Home::rows);
        let pieces = ranges.map(|rows| (rows.evict(table), rows.written)).collect();
        context.output(Output::Evicted(joined(table, pieces)));
        (0..self.homes.len()).for_each(|index| self.measure(index));
    }

    /// The resident tables of a replica that has ended. This waits for any job that is working on a
    /// range, and what its jobs do afterwards is of no account.
    pub fn into_tables(self) -> Vec<EvictedTable> {
        let piece = |home: &Home, table| {
            let mut rows = home.rows.lock().unwrap_or_else(PoisonError::into_inner);
            (rows.take(table), rows.written)
        };
        let tables = self.moves.most_bytes.into_keys();
        tables
            .map(|table| joined(table, self.homes.iter().map(|home| piece(home, table)).collect()))
            .collect()
    }
}

/// Joins each range's slots of a table, which come with the last epoch that the range has written.
fn joined(table: TableId, pieces: Vec<(Vec<SlotRows>, Epoch)>) -> EvictedTable {
    let epoch = pieces.iter().map(|&(_, written)| written).max().unwrap_or_default();
    EvictedTable { table, slots: pieces.into_iter().flat_map(|(slots, _)| slots).collect(), epoch }
}
