//! The rows of one range of a shard's slots. One thread at a time changes them.
//!
//! This is where a row is looked for in its table's [`Home`].

use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, TableId, TableSchema, table_of};

use super::address::{Address, Addresses};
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

    pub fn resident_mut(&mut self, table: TableId) -> Option<&mut Resident> {
        match &mut self.homes[usize::from(table.0)] {
            Home::Resident(resident) => Some(resident),
            Home::Stored => None,
        }
    }

    /// Where a row is, if it is read and written in place.
    #[inline]
    pub fn locate(&self, key: &[u8]) -> Option<(&PackedRows, Aim)> {
        Some(self.resident(table_of(key))?.locate(key))
    }

    /// A row as it is stored, or its absence. `None` if only the state store knows.
    #[inline]
    pub fn get(&self, address: Address) -> Option<Option<&[u8]>> {
        match self.locate(address.key) {
            Some((slot, aim)) => Some(slot.get(aim.hash, &address.key[KEY_PREFIX_BYTES..], false)),
            None => self.generations.get(address),
        }
    }

    /// Writes rows that have come back, each given with its place among `addresses`.
    pub fn set_all(
        &mut self,
        addresses: &Addresses,
        rows: &[(usize, Option<&[u8]>)],
        now: LedgerTime,
    ) {
        let (mut stamped, mut aims) = (Vec::new(), Vec::with_capacity(WARMED_TOGETHER));
        for rows in rows.chunks(WARMED_TOGETHER) {
            let mut lookups = Vec::with_capacity(rows.len());
            lookups.extend(
                rows.iter().filter_map(|&(place, _)| self.locate(addresses.get(place).key)),
            );
            PackedRows::aim(&mut lookups);
            aims.extend(lookups.into_iter().rev().map(|(_, aim)| aim));
            for &(place, mut row) in rows {
                let address @ Address { key, .. } = addresses.get(place);
                let table = self.expiring.as_ref().and_then(|it| schema_of(it, key));
                if let Some((table, live)) = table.zip(row) {
                    live.clone_into(&mut stamped);
                    table.add_deadline(&mut stamped, now);
                    row = Some(&stamped);
                }
                match &mut self.homes[usize::from(table_of(key).0)] {
                    Home::Stored => self.generations.set(address, row),
                    Home::Resident(table) => {
                        table.set(aims.pop().expect("each has been located"), key, row);
                        self.generations.lending_mut().log.push(key, row);
                    }
                }
            }
        }
    }

    /// Makes a table resident. Its rows catch up with the generations first.
    pub fn adopt(&mut self, table: TableId, mut resident: Resident) {
        assert!(self.resident(table).is_none(), "it was resident already");
        for (key, row) in self.generations.writes_to(table) {
            resident.set(resident.locate(key).1, key, row);
        }
        self.generations.lending_mut().log_writes(|key| table_of(key) == table);
        self.homes[usize::from(table.0)] = Home::Resident(resident);
    }

    /// Ends a table's residence.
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
