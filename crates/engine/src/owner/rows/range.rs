//! The rows of one range of a shard's slots. One job at a time has them, and they do no I/O.
//!
//! This is where a row is looked for in its table's home. Keys are whole stored keys of this range, of
//! any tables, and may repeat. Rows are in their stored form, which ends in any deadline.

use std::ops::Range;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_api::erased::{KEY_PREFIX_BYTES, LedgerTime, TableId, table_of};
use ledgerline_protocol::saved::{SavedChanges, put_row};
use ledgerline_protocol::{Epoch, RangeId};

use super::cold::ColdRows;
use super::generation::Generation;
use super::generations::Generations;
use super::handle::{RowHandle, Seen};
use super::prefetch::{BURST_KEYS, Loads};
use super::probe::{Probe, hash_seed};
use super::resident::{Resident, ResidentTable};
use crate::{Fetch, Fetched, Setup, SlotRows};

/// How far a read looks ahead for further cold rows, once it has met one.
const KEYS_PER_DEMAND: usize = 1024;

/// The rows of some slots.
// Threads change neighbouring ranges at once, so no two may share a cache line.
#[repr(align(128))]
pub struct RangeRows {
    pub(super) id: RangeId,
    pub(super) slots: Range<u16>,
    /// For every possible table. Every range of a replica has the same tables resident.
    pub(super) residents: Box<[Option<Box<Resident>>; 256]>,
    pub(super) generations: Generations,
    pub(super) cold: ColdRows,
    pub(super) application: Arc<Application>,
    /// For every possible table.
    expires: [bool; 256],
    has_timers: [bool; 256],
    seed: u64,
    /// The last epoch that has written any row.
    pub(super) written: Epoch,
    /// Writes to tables of timers that the replica has yet to hear of, as saved rows.
    pub(super) timer_writes: Vec<(Epoch, Vec<u8>)>,
}

/// A [read](RangeRows::read) has met a row that only the state store knows.
#[derive(Clone, Copy, Debug)]
pub struct Cold {
    /// How many rows came before it.
    pub read: usize,
}

impl RangeRows {
    /// One of so many ranges, which share the memory.
    pub fn new(setup: &Setup, id: RangeId, slots: Range<u16>, ranges: usize) -> RangeRows {
        let application = setup.application.clone();
        let (mut expires, mut has_timers) = ([false; 256], [false; 256]);
        for (expires, table) in expires.iter_mut().zip(application.tables()) {
            *expires = table.lifetime().is_some();
        }
        application.timer_tables().for_each(|table| has_timers[usize::from(table.0)] = true);
        RangeRows {
            id,
            slots,
            residents: Box::new(std::array::from_fn(|_| None)),
            generations: Generations::new(setup, ranges),
            cold: ColdRows::new(id, setup),
            application,
            expires,
            has_timers,
            seed: hash_seed(),
            written: Epoch(0),
            timer_writes: Vec::new(),
        }
    }

    /// Its slots.
    pub fn slots(&self) -> &Range<u16> {
        &self.slots
    }

    #[inline(always)]
    pub(super) fn resident(&self, table: TableId) -> Option<&Resident> {
        self.residents[usize::from(table.0)].as_deref()
    }

    /// Whether all of a table's rows are here, so that none need be [found](Self::find).
    #[inline(always)]
    pub fn is_resident(&self, table: TableId) -> bool {
        self.resident(table).is_some()
    }

    /// Sends for the rows that only the state store knows, up to `row_bytes` a row on average. An
    /// epoch may do this at any time before it reads, and need not at all.
    pub fn find<'k>(
        &mut self,
        epoch: Epoch,
        keys: impl Iterator<Item = (&'k [u8], &'k mut RowHandle)>,
        row_bytes: usize,
    ) {
        self.cold.take_answers(&mut self.generations);
        let mut stored = Vec::with_capacity(keys.size_hint().1.unwrap_or(0));
        stored.extend(keys.filter(|(key, _)| self.is_stored_row(key)));
        self.generations.resolve(&mut stored);
        let mut unfilled = Vec::new();
        for (key, handle) in stored {
            if let Some((Seen::InCell(cell), _)) = self.generations.seen(*handle)
                && self.generations.open.send_for(cell, epoch)
            {
                unfilled.push(key);
            }
        }
        self.cold.prefetch(unfilled, (epoch, self.generations.era()), row_bytes);
    }

    /// Whether the key is neither in a resident table nor a scope.
    #[inline(always)]
    fn is_stored_row(&self, key: &[u8]) -> bool {
        let table = table_of(key);
        let may_be_scope = key.len() == KEY_PREFIX_BYTES || self.generations.is_ordered(table);
        self.resident(table).is_none() && !(may_be_scope && self.application.is_scope(key))
    }

    /// Gives `each` the keys' indexes and their rows as they are now, until it returns false. A row
    /// that has expired by `now` is absent, and so is a scope's.
    ///
    /// At a cold row it stops, and sends for that and some later ones, up to about `most_bytes`. With
    /// no bytes it sends for none.
    #[inline]
    pub fn read<'k>(
        &mut self,
        (epoch, now): (Epoch, LedgerTime),
        mut keys: impl Iterator<Item = (&'k [u8], &'k mut RowHandle)>,
        most_bytes: usize,
        mut each: impl FnMut(usize, Option<&[u8]>) -> bool,
    ) -> Result<(), Cold> {
        self.cold.take_answers(&mut self.generations);
        let (mut burst, mut index) = (Vec::with_capacity(BURST_KEYS), 0);
        let mut loads = Loads::new();
        let cold = 'bursts: loop {
            burst.clear();
            let mut has_unresolved = false;
            for (key, handle) in keys.by_ref().take(BURST_KEYS) {
                let probe = self.probe(key);
                has_unresolved |= probe.is_none() && self.generations.seen(*handle).is_none();
                burst.push((key, handle, probe));
            }
            let keys = burst.iter().map(|(key, handle, probe)| (*key, **handle, probe));
            self.load(keys, false, &mut loads);
            if has_unresolved {
                self.resolve(burst.iter_mut().map(|(key, handle, _)| (*key, &mut **handle)));
            }
            for (place, (key, handle, probe)) in burst.iter_mut().enumerate() {
                let table = table_of(key);
                let row = match self.resident(table).zip(probe.as_ref()) {
                    Some((resident, probe)) => resident.get(key, probe, handle),
                    None => match self.generations.get(key, **handle) {
                        Ok(row) => row,
                        Err(_) => match self.cold.take_passing(key) {
                            Some(row) => Some(row),
                            None => break 'bursts Some(place),
                        },
                    },
                };
                let expires = self.expires[usize::from(table.0)];
                if !each(index, row.filter(|row| !(expires && now.has_expired(row)))) {
                    break 'bursts None;
                }
                index += 1;
            }
            if burst.len() < BURST_KEYS {
                break None;
            }
        };
        if let Some(place) = cold.filter(|_| most_bytes > 0) {
            let ahead = burst.drain(place..).map(|(key, handle, _)| (key, handle)).chain(keys);
            self.demand(epoch, ahead.take(KEYS_PER_DEMAND).collect(), most_bytes);
        }
        self.cold.end_read();
        cold.map_or(Ok(()), |_| Err(Cold { read: index }))
    }

    /// A key's probe, if its table is resident.
    #[inline(always)]
    fn probe<'k>(&self, key: &'k [u8]) -> Option<Probe<'k>> {
        self.resident(table_of(key))?.prefetch_slot(key);
        Some(Probe::new(&key[KEY_PREFIX_BYTES..], self.seed))
    }

    /// Begins to load what reading or writing a burst's rows will need.
    #[inline(always)]
    fn load<'a>(
        &self,
        keys: impl Iterator<Item = (&'a [u8], RowHandle, &'a Option<Probe<'a>>)> + Clone,
        is_for_write: bool,
        loads: &mut Loads,
    ) {
        let mut has_rows_outside = false;
        for (key, handle, probe) in keys.clone() {
            match self.resident(table_of(key)).zip(probe.as_ref()) {
                Some((resident, probe)) => {
                    has_rows_outside |= resident.aim(key, probe, handle, loads)
                }
                None => self.generations.aim(key, handle, is_for_write, loads),
            }
        }
        loads.start();
        if has_rows_outside {
            for (key, handle, probe) in keys {
                if let Some((resident, probe)) = self.resident(table_of(key)).zip(probe.as_ref()) {
                    resident.aim_outside(key, probe, handle, loads);
                }
            }
            loads.start();
        }
    }

    /// Makes the handles valid that are not of resident tables.
    fn resolve<'k>(&mut self, keys: impl Iterator<Item = (&'k [u8], &'k mut RowHandle)>) {
        let mut unresolved = Vec::new();
        for (key, handle) in keys {
            if self.resident(table_of(key)).is_some() || self.generations.seen(*handle).is_some() {
                continue;
            }
            match self.is_stored_row(key) {
                true => unresolved.push((key, handle)),
                false => *handle = RowHandle::of_stored(Seen::Absent, self.generations.era()),
            }
        }
        self.generations.resolve(&mut unresolved);
    }

    #[cold]
    fn demand(&mut self, epoch: Epoch, mut keys: Vec<(&[u8], &mut RowHandle)>, most_bytes: usize) {
        self.resolve(keys.iter_mut().map(|(key, handle)| (*key, &mut **handle)));
        let stored =
            keys.iter().filter(|(key, _)| self.residents[usize::from(table_of(key).0)].is_none());
        let cold = stored.filter(|(key, handle)| self.generations.get(key, **handle).is_err());
        self.cold.demand(cold.map(|(key, _)| *key), (epoch, self.generations.era()), most_bytes);
    }

    /// One row, or its absence. `None` if it is cold, and must be [read](RangeRows::read).
    pub fn get(&self, key: &[u8], now: LedgerTime) -> Option<Option<&[u8]>> {
        let row = match self.resident(table_of(key)) {
            Some(resident) => {
                let probe = Probe::new(&key[KEY_PREFIX_BYTES..], self.seed);
                resident.get(key, &probe, &mut RowHandle::default())
            }
            None => self.generations.look_up(key)?,
        };
        let expires = self.expires[usize::from(table_of(key).0)];
        Some(row.filter(|row| !(expires && now.has_expired(row))))
    }

    /// Stores rows, or deletes them. They need not have been found or read.
    #[inline]
    pub fn write<'k>(
        &mut self,
        epoch: Epoch,
        mut rows: impl Iterator<Item = (&'k [u8], RowHandle, Option<&'k [u8]>)>,
    ) {
        self.cold.take_answers(&mut self.generations);
        self.cold.forget_passing(epoch);
        let (mut burst, mut timer_writes) = (Vec::with_capacity(BURST_KEYS), Vec::new());
        let (mut loads, mut has_begun) = (Loads::new(), false);
        loop {
            for (key, handle, row) in rows.by_ref().take(BURST_KEYS) {
                burst.push((key, handle, row, self.probe(key)));
            }
            if burst.is_empty() {
                break;
            }
            if !std::mem::replace(&mut has_begun, true) {
                self.generations.begin_writes();
                self.written = self.written.max(epoch);
            }
            let keys = burst.iter().map(|(key, handle, _, probe)| (*key, *handle, probe));
            self.load(keys, true, &mut loads);
            // This needs nothing that is on its way from memory, so it comes first.
            for &(key, _, row, probe) in &burst {
                if probe.is_some()
                    && (row.is_some() || !planted!("a-delete-in-place-is-not-logged"))
                {
                    self.generations.open.log_resident_write((key, row));
                }
            }
            for (key, handle, row, probe) in &burst {
                let table = usize::from(table_of(key).0);
                match self.residents[table].as_deref_mut().zip(probe.as_ref()) {
                    Some((resident, probe)) => resident.set((key, *row), probe, *handle),
                    None => self.generations.set((key, *row), *handle),
                }
                if self.has_timers[table] {
                    put_row(&mut timer_writes, key, *row);
                }
            }
            burst.clear();
        }
        self.timer_writes.extend((!timer_writes.is_empty()).then_some((epoch, timer_writes)));
    }

    /// A checkpoint's epoch has made its last write, and no later epoch has made any.
    pub fn save(&mut self, checkpoint: Epoch) {
        self.cold.take_answers(&mut self.generations);
        self.generations.freeze(checkpoint);
    }

    /// Drops the generations that the state store has taken in.
    pub fn forget_stored(&mut self, stored: Epoch) {
        if self.generations.forget_stored(stored) {
            self.cold.forget_passing(Epoch(u64::MAX));
        }
    }

    /// Gives up the open generation, which must be the only one.
    pub(super) fn flush(&mut self) -> Arc<Generation> {
        self.cold.forget_passing(Epoch(u64::MAX));
        self.generations.flush()
    }

    /// Makes a table resident. It has this range's slots, which catch up with the generations first.
    pub fn adopt(&mut self, table: ResidentTable) {
        let is_ordered = self.generations.is_ordered(table.table);
        assert!(table.slots.iter().all(|slot| slot.is_ordered() == is_ordered));
        let (table, mut resident) = (table.table, Resident::new(self.slots.start, table));
        assert!(self.resident(table).is_none(), "it was resident already");
        self.cold.take_answers(&mut self.generations);
        self.cold.forget_passing(Epoch(u64::MAX));
        let missed = match planted!("a-resident-table-misses-the-generations") {
            true => self.generations.frozen.len(),
            false => 0,
        };
        let generations = self.generations.all().skip(missed);
        for (key, row) in generations.flat_map(|rows| rows.changes(|it| it == table)) {
            let probe = Probe::new(&key[KEY_PREFIX_BYTES..], self.seed);
            resident.set((key, row), &probe, RowHandle::default());
        }
        if !planted!("an-earlier-write-outlasts-the-log") {
            self.generations.open.log_writes(table);
        }
        self.residents[usize::from(table.0)] = Some(resident.into());
    }

    /// What it has sent for since the last call.
    pub fn take_fetches(&mut self) -> Vec<Fetch> {
        std::mem::take(&mut self.cold.fetches)
    }

    /// Takes the answer to one of its fetches of rows.
    pub fn fill(&mut self, fetched: Fetched) {
        self.cold.answers.push(fetched);
    }

    /// What it wrote up to a checkpoint, from the one before, unless that is stored.
    pub fn saved(&self, checkpoint: Epoch) -> Option<SavedChanges> {
        let (_, rows) = self.generations.frozen.iter().find(|(epoch, _)| *epoch == checkpoint)?;
        Some(SavedChanges { slots: self.slots.clone(), tables: rows.saved() })
    }

    /// Ends a table's residence, and returns its slots. The generations take over its logged writes.
    pub fn evict(&mut self, table: TableId) -> Vec<SlotRows> {
        if self.id.0 > 0 || !planted!("a-row-is-lost-in-a-move") {
            self.generations.index_logged_writes(table);
        }
        self.take(table)
    }

    /// The same for a range that is of no further use.
    pub(super) fn take(&mut self, table: TableId) -> Vec<SlotRows> {
        self.residents[usize::from(table.0)].take().expect("the table is resident").slots
    }
}
