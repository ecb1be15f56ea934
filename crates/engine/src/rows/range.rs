//! The rows of one range of a shard's slots. One thread at a time changes them.
//!
//! This is where a row is looked for in its table's [`Home`].

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId, TableSchema, table_of};

use super::address::Address;
use super::generations::Generations;
use super::packed::{Aim, PackedRows, WARMED_TOGETHER};
use super::resident::Resident;
use crate::Setup;

/// Where a table's rows are. Every range of a replica agrees on it.
pub(super) enum Home {
    /// In the state store, under the generations.
    Stored,
    /// All here. The generations have only a log of its writes.
    Resident(Resident),
}

/// Threads change neighbouring ranges at once, so no two may share a cache line.
#[repr(align(128))]
pub(super) struct SlotRange {
    /// For every possible table.
    homes: Box<[Home; 256]>,
    pub generations: Generations,
    /// The application, if any of its tables expires.
    expiring: Option<Arc<Application>>,
}

impl SlotRange {
    /// One of so many ranges, which share the memory.
    pub fn new(setup @ Setup { application, .. }: &Setup, ranges: usize) -> SlotRange {
        SlotRange {
            homes: Box::new(std::array::from_fn(|_| Home::Stored)),
            generations: Generations::new(setup, ranges),
            expiring: application.expiring_tables().next().map(|_| application.clone()),
        }
    }

    #[inline]
    pub fn resident(&self, table: TableId) -> Option<&Resident> {
        match &self.homes[usize::from(table.0)] {
            Home::Resident(resident) => Some(resident),
            Home::Stored => None,
        }
    }

    /// Where a row is, if it is read and written in place.
    #[inline]
    pub fn locate(&self, Address { key, cell }: Address) -> Option<(&PackedRows, Aim)> {
        let table = self.resident(table_of(key)).filter(|table| cell.is_none() && !table.is_stale);
        Some(table?.locate(key))
    }

    /// A row as it is stored, or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, address @ Address { key, cell }: Address) -> Option<Option<&[u8]>> {
        match self.resident(table_of(key)).filter(|_| cell.is_none()) {
            Some(table) if !table.is_stale => Some(table.get(key)),
            table => self.generations.get(address).or_else(|| Some(table?.get(key))),
        }
    }

    /// Writes rows that have come back, in order.
    pub fn set_all(&mut self, rows: &[(Address, Option<&[u8]>)], now: LedgerTime) {
        let (expiring, mut stamped) = (self.expiring.clone(), Vec::new());
        for rows in rows.chunks(WARMED_TOGETHER) {
            for (&(address, mut row), aim) in rows.iter().zip(self.aim_at(rows)) {
                let table = expiring.as_ref().and_then(|it| schema_of(it, address.key));
                if let Some((table, live)) = table.zip(row) {
                    live.clone_into(&mut stamped);
                    table.add_deadline(&mut stamped, now);
                    row = Some(&stamped);
                }
                if !aim.is_some_and(|aim| self.set_in_place(aim, address.key, row)) {
                    self.generations.set(address, row);
                }
            }
        }
    }

    /// An aim for each of a few rows that is written in place.
    #[inline]
    fn aim_at(&self, rows: &[(Address, Option<&[u8]>)]) -> [Option<Aim>; WARMED_TOGETHER] {
        let (mut aims, mut lookups) = ([None; WARMED_TOGETHER], Vec::with_capacity(rows.len()));
        for (&(address, _), aim) in rows.iter().zip(&mut aims) {
            *aim = self.locate(address).inspect(|&lookup| lookups.push(lookup)).map(|it| it.1);
        }
        PackedRows::aim(&mut lookups);
        aims.iter_mut().flatten().zip(lookups).for_each(|(aim, (_, taken))| *aim = taken);
        aims
    }

    /// Writes a resident table's row, and says whether it could. Neither the table nor the log can
    /// spill to disk, so an oversized epoch soon goes on in a generation, which can.
    #[inline]
    fn set_in_place(&mut self, aim: Aim, key: &[u8], row: Option<&[u8]>) -> bool {
        let Home::Resident(table @ Resident { is_stale: false, .. }) =
            &mut self.homes[usize::from(table_of(key).0)]
        else {
            return false;
        };
        let most_bytes = self.generations.overflow.after_bytes as usize;
        let rows = self.generations.lending_mut();
        if rows.log.bytes <= most_bytes && table.set(aim, key, row, most_bytes / 8) {
            rows.log.push(key, row);
            return true;
        }
        table.is_stale = true;
        self.generations.index_logged_writes(table_of(key));
        false
    }

    /// Makes a table resident. Its rows catch up with the generations first.
    pub fn adopt(&mut self, table: TableId, mut resident: Resident) {
        let set = |(key, row)| resident.set(resident.locate(key).1, key, row, 0);
        resident.is_stale = !self.generations.known_rows(table).all(set);
        if !resident.is_stale {
            self.generations.lending_mut().log_writes(|key| table_of(key) == table);
        }
        assert!(self.resident(table).is_none(), "it was resident already");
        self.homes[usize::from(table.0)] = Home::Resident(resident);
    }

    /// Ends a table's residence, and leaves the generations with all that the state store lacks.
    pub fn evict(&mut self, table: TableId) -> Resident {
        let resident = self.take(table);
        if !resident.is_stale {
            self.generations.index_logged_writes(table);
        }
        resident
    }

    /// Ends a table's residence, in a replica that will read it no more.
    pub fn take(&mut self, table: TableId) -> Resident {
        match std::mem::replace(&mut self.homes[usize::from(table.0)], Home::Stored) {
            Home::Resident(resident) => resident,
            Home::Stored => panic!("the table is not resident"),
        }
    }
}

#[inline]
pub(super) fn schema_of<'a>(application: &'a Application, key: &[u8]) -> Option<&'a TableSchema> {
    application.tables().get(usize::from(table_of(key).0))
}
