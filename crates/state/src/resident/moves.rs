//! Moving tables between RocksDB and memory, while fetches go on.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ledgerline_api::erased::{KEY_PREFIX_BYTES, TableId};
use ledgerline_engine::{SlotRows, most_resident_row_bytes};
use ledgerline_protocol::Epoch;
use ledgerline_support::background;

use super::{Lag, Status, Table};
use crate::error::{Result, StateStoreError};
use crate::files::Files;
use crate::packed::{Records, Size};
use crate::tables::Tables;

/// RocksDB counts overwritten rows too, which seldom makes a large table seem this much larger.
const MOST_OVERCOUNT: usize = 8;
/// So many slots tell how large a table is, unless placement has made them uneven.
const SAMPLED_SLOTS: usize = 64;
/// A table that leaves is written out, and freed, in pieces of about this size.
const PIECE_BYTES: usize = 32 << 20;
/// About what a thread takes while it writes one.
const THREAD_BYTES: usize = 128 << 20;

/// Why a table is not loaded.
enum Refusal {
    /// It would take about so many bytes.
    TooLarge(usize),
    Unfit,
    /// Something is more pressing. The next pass tries again.
    Interrupted,
    Failed(StateStoreError),
}

impl Tables {
    /// Writes out the tables that are leaving, and loads those that fit, the smallest first.
    pub fn move_tables(&self, is_stopped: &AtomicBool) {
        let warn = |error| tracing::warn!(%error, "a table stays where it is for now");
        for (id, table) in self.residents.all() {
            if table.is_stored() && table.is_held_whole() && self.is_only_filtered(id) {
                let mut status = table.status.lock();
                status.is_leaving |= !status.is_in_engine;
            }
            self.write_out(id, is_stopped).unwrap_or_else(warn);
            if !table.is_stored() && self.database.disk_bytes(id) > 0 {
                self.free_disk(id).unwrap_or_else(warn);
            }
        }
        let mut tables: Vec<_> = self.database.tables().filter(|&it| self.wants_in(it)).collect();
        tables.sort_by_cached_key(|&table| self.database.size(table).packed_bytes());
        for id in tables {
            let table = self.residents.of(id);
            match background::at_low_priority(|| self.load_slots(id, is_stopped)) {
                Ok(()) => {
                    self.residents.has_news.store(true, SeqCst);
                    continue;
                }
                Err(Refusal::Interrupted) => {}
                Err(Refusal::TooLarge(bytes)) => table.status.lock().needed_bytes = bytes,
                Err(Refusal::Unfit) => table.status.lock().rest(),
                Err(Refusal::Failed(error)) => warn(error),
            }
            let _alone = table.moving.write();
            if table.is_stored() && !table.status.lock().is_in_engine {
                table.clear(self.slots.clone());
            }
        }
        self.rebalance();
    }

    /// Deletes what RocksDB still has of a table that has left it.
    fn free_disk(&self, id: TableId) -> Result<()> {
        let table = self.residents.of(id);
        // Changes go on meanwhile. Only writing the table out must not.
        let unmoved = table.moving.read();
        if table.is_stored() || table.status.lock().is_leaving {
            return Ok(());
        }
        self.clear_stored(id)?;
        drop(unmoved);
        self.database.compact(id);
        Ok(())
    }

    fn wants_in(&self, id: TableId) -> bool {
        let table = self.residents.of(id);
        let Status { is_in_engine, is_leaving, rest_left, needed_bytes, .. } = *table.status.lock();
        let least_bytes = || self.database.size(id).packed_bytes() / MOST_OVERCOUNT;
        let must_wait = is_in_engine || is_leaving || table.is_held_whole() || rest_left > 0;
        // Only RocksDB drops expired rows, and is searched for timers.
        let is_unfit = self.expiry.goes_by_time(id)
            || table.is_mostly_appended_to()
            || self.appended.of(id).is_on()
            || self.is_only_filtered(id);
        !must_wait && !is_unfit && needed_bytes.max(least_bytes()) <= self.room_for(table)
    }

    /// What a table may take as it arrives. That leaves it room to grow.
    fn room_for(&self, table: &Table) -> usize {
        let others_bytes = self.residents.bytes().saturating_sub(table.bytes());
        (self.memory_for_rows() / 4 * 3).saturating_sub(others_bytes)
    }

    /// A thread that loads a slot holds it up to three times over, however small it was on disk.
    pub(super) fn loading_threads(&self, table: &Table) -> usize {
        self.cores.min(self.cache.memory_bytes() / (8 * table.most_slot_bytes)).max(1)
    }

    fn load_slots(&self, id: TableId, is_stopped: &AtomicBool) -> Result<(), Refusal> {
        let table = self.residents.of(id);
        let is_pressing = |(_, it): (_, &Table)| {
            let status = it.status.lock();
            status.is_leaving || status.lag != Lag::None
        };
        let room_bytes = self.room_for(table);
        // The cache gives way to what has been loaded so far.
        for slots in Vec::from_iter(self.slots.clone()).chunks(8 * SAMPLED_SLOTS) {
            let _unmoved = table.moving.read();
            let is_taken = table.status.lock().is_in_engine || self.appended.of(id).is_on();
            if is_taken || self.residents.all().any(is_pressing) {
                return Err(Refusal::Interrupted);
            }
            background::share(self.loading_threads(table), slots, |&slot| {
                // A change takes the slot after RocksDB, so the scan or the slot has it.
                table.edit(slot, |rows| {
                    if is_stopped.load(SeqCst) {
                        return Err(Refusal::Interrupted);
                    }
                    if rows.is_none() {
                        *rows = Some(self.scan_slot(id, slot)?);
                    }
                    Ok(())
                })?;
                let (bytes, held) = (table.bytes(), table.held.load(SeqCst));
                let likely_bytes = bytes * table.slots.len() / held.max(1);
                let is_hopeless = held >= SAMPLED_SLOTS && likely_bytes / 2 > room_bytes;
                if bytes > room_bytes || is_hopeless {
                    return Err(Refusal::TooLarge(likely_bytes));
                }
                Ok(())
            })?;
            self.rebalance();
        }
        let size_of = |rows: &SlotRows| Size::of_rows(rows.len(), rows.memory_bytes());
        let sizes = table.slots.iter().filter_map(|slot| slot.read().as_ref().map(size_of));
        let size = sizes.fold(Size::default(), Size::plus);
        let is_fit = size.record_bytes <= size.rows * most_resident_row_bytes(table.is_ordered) / 2;
        is_fit.then_some(()).ok_or(Refusal::Unfit)
    }

    fn scan_slot(&self, table: TableId, slot: u16) -> Result<SlotRows, Refusal> {
        let (mut cursor, mut records) =
            (self.database.scan(table, &(slot..slot + 1)), Records::default());
        let (mut size, resident) = (Size::default(), self.residents.of(table));
        while let Some((key, row)) = cursor.item() {
            records.push(&key[KEY_PREFIX_BYTES..], row);
            size = size.plus(Size::of_row(&key[KEY_PREFIX_BYTES..], row));
            if size.packed_bytes() > resident.most_slot_bytes / 2 {
                return Err(Refusal::Unfit);
            }
            cursor.next();
        }
        let failed = |error| Refusal::Failed(self.folder.tables_error("scan a table", error));
        cursor.status().map(|()| records.to_slot(slot, resident.is_ordered)).map_err(failed)
    }

    /// Makes RocksDB the home of a table, if that is leaving. Its changes wait meanwhile, and its
    /// readers don't. After an error, the next call goes on with the slots that are left.
    pub fn write_out(&self, id: TableId, is_stopped: &AtomicBool) -> Result<()> {
        let table = self.residents.of(id);
        if !table.status.lock().is_leaving {
            return Ok(());
        }
        let _alone = table.moving.write();
        if !table.status.lock().is_leaving {
            return Ok(());
        }
        if !table.is_stored() {
            if table.is_held_whole() {
                self.clear_stored(id)?;
            }
            let (slots, pieces) =
                (Vec::from_iter(self.slots.clone()), table.bytes() / PIECE_BYTES + 1);
            let threads = (self.cores / 2).min(self.cache.memory_bytes() / THREAD_BYTES);
            background::share(threads, slots.chunks(slots.len().div_ceil(pieces)), |slots| {
                if is_stopped.load(SeqCst) {
                    return Err(StateStoreError::Superseded);
                }
                self.write_slots(id, slots)
            })?;
            self.set_stored(id, true);
            self.remove_image(id);
            tracing::debug!(table = id.0, "a table that left memory is in RocksDB");
        }
        table.clear(self.slots.clone());
        table.status.lock().is_leaving = false;
        Ok(())
    }

    fn write_slots(&self, id: TableId, slots: &[u16]) -> Result<()> {
        let (table, mut files, mut key) = (self.residents.of(id), Files::new(self, id), Vec::new());
        for &slot in slots {
            let held = table.slots[usize::from(slot - table.first_slot)].read();
            let mut rows: Vec<_> = held.iter().flat_map(SlotRows::iter).collect();
            rows.sort_unstable_by_key(|&(key, _)| key);
            let loses_one = planted!("a-row-is-lost-as-its-table-is-written-out") && slot % 4 == 0;
            for (rest, row) in rows.into_iter().skip(loses_one.into()) {
                key.clear();
                key.push(id.0);
                key.extend_from_slice(&slot.to_be_bytes());
                key.extend_from_slice(rest);
                files.push(&key, Some(row))?;
            }
        }
        files.finish()?;
        files.ingest()?;
        slots.iter().for_each(|&slot| table.edit(slot, |rows| *rows = None));
        Ok(())
    }

    /// Says whether RocksDB has all of a table's rows. Before it has not, the label must say so.
    pub fn set_stored(&self, table: TableId, is_stored: bool) {
        self.residents.of(table).is_stored.store(is_stored, SeqCst);
        if !is_stored && !planted!("row-files-outlive-their-table") {
            self.appended.of(table).clear();
        }
        self.filters.set_stored(table, is_stored);
        self.cache.forget(table, self.slots.clone());
    }

    /// Drops the rows of a table that are in memory. If the label says that RocksDB `lacks` it, it
    /// must then be restored. No replica may run, and the table must not move or change.
    pub fn forget(&self, id: TableId, lacks: bool) {
        let table = self.residents.of(id);
        let mut status = table.status.lock();
        (status.is_leaving, status.ahead) = (false, Epoch(0));
        status.lag = if lacks { Lag::Missing } else { status.lag };
        drop(status);
        if lacks {
            self.set_stored(id, false);
        }
        table.clear(self.slots.clone());
    }
}
