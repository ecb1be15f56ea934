//! The rows of one range of a shard's slots. One thread at a time changes them.
//!
//! This is where a row is looked for in its table's [`Home`].

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_api::Application;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, TableId, TableSchema, table_of};
use ledgerline_protocol::codec::{Malformed, Reader};

use super::address::{Address, Addresses};
use super::generations::Generations;
use super::packed::{Aim, PackedRows, WARMED_TOGETHER, key_hash};
use super::resident::Resident;
use crate::Setup;

const MOST_KEPT_ROW_BYTES: usize = 128;

/// Where a table's rows are. Every range of a replica agrees on it.
enum Home {
    /// In the state store, under the generations.
    Stored,
    /// All here. The generations have only a log of its writes.
    Resident(Resident),
    /// In the state store, but the epochs in flight have reserved no cells for it.
    JustStored,
}

/// Rows that have come back, each with its place among its loan's addresses.
pub(super) type Returned<'a> = Vec<(usize, Option<&'a [u8]>)>;

/// Threads change neighbouring ranges at once, so no two may share a cache line.
#[repr(align(128))]
pub(crate) struct SlotRange {
    pub(super) slots: Range<u16>,
    /// For every possible table.
    homes: Box<[Home; 256]>,
    pub(super) generations: Generations,
    application: Arc<Application>,
    /// The same, if any of its tables expires.
    expiring: Option<Arc<Application>>,
}

impl SlotRange {
    /// One of so many ranges, which share the memory.
    pub fn new(
        setup @ Setup { application, .. }: &Setup,
        slots: Range<u16>,
        ranges: usize,
    ) -> SlotRange {
        SlotRange {
            slots,
            homes: Box::new(std::array::from_fn(|_| Home::Stored)),
            generations: Generations::new(setup, ranges),
            application: application.clone(),
            expiring: application.expiring_tables().next().map(|_| application.clone()),
        }
    }

    /// Reads keys, which must be this range's. Their cells are looked up whenever they are used.
    pub fn addresses(&self, keys: Bytes) -> Result<Addresses, Malformed> {
        Addresses::read(keys, &self.slots)
    }

    /// The same for rows that come back without having been lent.
    pub fn unlent(&self, keys: Bytes) -> Result<Addresses, Malformed> {
        let mut addresses = self.addresses(keys)?;
        addresses.are_unlent = true;
        Ok(addresses)
    }

    /// Finds or makes each key's cell, which is good for this epoch, unless its table is resident.
    /// A scope gets none, and is lent as an absent row.
    /// Also returns the places of the rows that must be [fetched](super::Rows::prefetch).
    pub fn reserve(
        &mut self,
        keys: Bytes,
        is_late: bool,
    ) -> Result<(Addresses, Vec<usize>), Malformed> {
        let mut addresses = self.addresses(keys)?;
        let has_cell = |key| {
            matches!(self.homes[usize::from(table_of(key).0)], Home::Stored)
                && !self.application.is_scope(key)
        };
        let stored = addresses.iter().map(|address| address.key).enumerate();
        let (places, keys): (Vec<_>, Vec<_>) = stored.filter(|&(_, key)| has_cell(key)).unzip();
        let mut unfilled = Vec::new();
        for (place, reserved) in places.into_iter().zip(self.generations.reserve(&keys, is_late)) {
            addresses.set_cell(place, reserved.cell);
            unfilled.extend(reserved.is_unfilled.then_some(place));
        }
        Ok((addresses, unfilled))
    }

    #[inline]
    pub(super) fn resident(&self, table: TableId) -> Option<&Resident> {
        match &self.homes[usize::from(table.0)] {
            Home::Resident(resident) => Some(resident),
            _ => None,
        }
    }

    pub(super) fn resident_mut(&mut self, table: TableId) -> Option<&mut Resident> {
        match &mut self.homes[usize::from(table.0)] {
            Home::Resident(resident) => Some(resident),
            _ => None,
        }
    }

    /// Replaces `lookups` with those of the resident rows at some places, which begin to be loaded.
    #[inline(always)]
    fn aim<'a>(
        &'a self,
        addresses: &Addresses,
        places: impl Iterator<Item = usize>,
        lookups: &mut Vec<(&'a PackedRows, Aim)>,
    ) {
        lookups.clear();
        for place in places {
            if let Some(lookup) = self.locate(addresses.get(place)) {
                lookup.0.prefetch_head();
                lookups.push(lookup);
            }
        }
        PackedRows::aim(lookups);
    }

    /// Where a row is, if it is read and written in place.
    #[inline(always)]
    fn locate(&self, Address { key, hash, .. }: Address) -> Option<(&PackedRows, Aim)> {
        Some((self.resident(table_of(key))?.slot_of(key), Aim::at(hash)))
    }

    /// Whether only the state store knows a row.
    pub fn is_cold(&self, address: Address) -> bool {
        self.locate(address).is_none() && self.get_unless_resident(address).is_none()
    }

    #[inline]
    fn get_unless_resident(&self, address: Address) -> Option<Option<&[u8]>> {
        let is_scope = address.cell.is_none() && self.application.is_scope(address.key);
        if is_scope { Some(None) } else { self.generations.get(address) }
    }

    /// Gives `each` the rows from a place on, as they are stored, until it returns false. Returns the
    /// place where it did, if any. A row that is [cold](SlotRange::is_cold) comes as `None`.
    #[inline]
    pub fn get_each<'a>(
        &'a self,
        addresses: &Addresses,
        from: usize,
        mut each: impl FnMut(usize, Option<Option<&'a [u8]>>) -> bool,
    ) -> Option<usize> {
        let mut lookups = Vec::with_capacity(WARMED_TOGETHER);
        for first in (from..addresses.len()).step_by(WARMED_TOGETHER) {
            let places = first..addresses.len().min(first + WARMED_TOGETHER);
            self.aim(addresses, places.clone(), &mut lookups);
            let mut lookups = lookups.iter().copied();
            for place in places {
                let address @ Address { key, .. } = addresses.get(place);
                let row = match self.resident(table_of(key)).and_then(|_| lookups.next()) {
                    Some((slot, aim)) => Some(slot.get_aimed(aim, &key[KEY_PREFIX_BYTES..])),
                    None => self.get_unless_resident(address),
                };
                if !each(place, row) {
                    return Some(place);
                }
            }
        }
        None
    }

    /// A stored row without its deadline, unless that has passed.
    #[inline]
    pub fn live<'a>(&self, key: &[u8], stored: &'a [u8], now: LedgerTime) -> Option<&'a [u8]> {
        let Some(application) = &self.expiring else { return Some(stored) };
        schema_of(application, key)?.live_row(stored, now)
    }

    /// Gives a cell the row that was demanded for it, if that takes little more than the cell does.
    pub fn keep_if_small(&mut self, address: Address, row: Option<&[u8]>) {
        if row.is_none_or(|row| row.len() <= MOST_KEPT_ROW_BYTES) {
            self.generations.keep(address, row);
        }
    }

    /// Writes rows that have come back.
    pub(super) fn set_all(&mut self, addresses: &Addresses, rows: &Returned, now: LedgerTime) {
        let (mut stamped, mut aims) = (Vec::new(), Vec::with_capacity(WARMED_TOGETHER));
        for rows in rows.chunks(WARMED_TOGETHER) {
            let mut lookups = Vec::with_capacity(rows.len());
            self.aim(addresses, rows.iter().map(|&(place, _)| place), &mut lookups);
            let all = rows.iter().map(|&(place, _)| addresses.get(place));
            let is_new =
                |it: &Address| it.cell.is_none() && self.resident(table_of(it.key)).is_none();
            if addresses.are_unlent {
                self.generations.warm(all.filter(is_new).map(|address| address.key));
            }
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
                    Home::Stored | Home::JustStored => self.generations.set(address, row),
                    Home::Resident(table) => {
                        table.set(aims.pop().expect("each has been located"), key, row);
                        if row.is_some() || !planted!("a-delete-in-place-is-not-logged") {
                            self.generations.lending_mut().log.push(key, row);
                        }
                    }
                }
            }
        }
    }

    /// Makes a table resident. Its rows catch up with the generations first.
    pub(super) fn adopt(&mut self, table: TableId, mut resident: Resident) {
        assert!(self.resident(table).is_none(), "it was resident already");
        for (key, row) in self.generations.writes_to(table) {
            resident.set(Aim::at(key_hash(&key[KEY_PREFIX_BYTES..])), key, row);
        }
        if !planted!("an-earlier-write-outlasts-the-log") {
            self.generations.lending_mut().log_writes(|key| table_of(key) == table);
        }
        self.homes[usize::from(table.0)] = Home::Resident(resident);
    }

    /// Ends a table's residence.
    pub(super) fn take(&mut self, table: TableId) -> Resident {
        match std::mem::replace(&mut self.homes[usize::from(table.0)], Home::JustStored) {
            Home::Resident(resident) => resident,
            _ => panic!("the table is not resident"),
        }
    }

    /// No epoch has reserved rows.
    pub(super) fn handle_idle(&mut self) {
        let just_stored = self.homes.iter_mut().filter(|home| matches!(home, Home::JustStored));
        just_stored.for_each(|home| *home = Home::Stored);
    }
}

/// Reads a return's rows: for each, how many of its loan's addresses to skip, and then the row.
pub(super) fn read_returned<'a>(
    addresses: &Addresses,
    body: &'a [u8],
) -> Result<Returned<'a>, Malformed> {
    let (mut rows, mut reader, mut next) =
        (Vec::with_capacity(addresses.len()), Reader(body), 0usize);
    while !reader.is_empty() {
        let place = next.saturating_add(reader.number()?);
        if place >= addresses.len() {
            return Err(Malformed("a row was returned that was not lent"));
        }
        rows.push((place, reader.optional()?));
        next = place + 1;
    }
    Ok(rows)
}

#[inline]
fn schema_of<'a>(application: &'a Application, key: &[u8]) -> Option<&'a TableSchema> {
    application.tables().get(usize::from(table_of(key).0))
}
