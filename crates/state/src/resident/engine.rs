//! Handing tables to the engine and taking them back. Only the engine's thread does either.

use std::sync::atomic::Ordering::SeqCst;

use ledgerline_api::erased::TableId;
use ledgerline_engine::{EvictedTable, Input, ResidentTable, SlotRows};
use ledgerline_protocol::Epoch;

use super::{Table, most};
use crate::StateStore;

/// Until the next checkpoint a table may grow by a third, or by this much, if the memory is free.
const LEAST_SPARE_BYTES: usize = 64 << 20;

impl StateStore {
    /// Whether [`StateStore::review_tables`] should not wait for the next stored checkpoint.
    pub fn has_news_of_tables(&self) -> bool {
        self.tables.residents.has_news.load(SeqCst)
    }

    /// Returns what to tell a replica of its tables, when it starts and after each stored checkpoint.
    /// It has stored the checkpoint `stored`, and its resident tables take `bytes_of`.
    pub fn review_tables(&self, stored: Epoch, bytes_of: impl Fn(TableId) -> usize) -> Vec<Input> {
        let (residents, mut inputs) = (&self.tables.residents, Vec::new());
        for (id, table) in residents.all() {
            let mut status = table.status.lock();
            if status.ahead <= stored {
                status.ahead = Epoch(0);
            }
            if status.is_in_engine {
                table.bytes.store(bytes_of(id), SeqCst);
            }
        }
        let recalled = residents.shed(self.tables.memory_for_rows());
        residents.has_news.store(false, SeqCst);
        for (id, table) in residents.all().filter(|(_, it)| it.status.lock().is_in_engine) {
            let spare_bytes = self.spare_bytes(table, &recalled);
            table.status.lock().spare_bytes = spare_bytes;
            inputs.push(Input::Room(id, (!recalled.contains(&id)).then_some(spare_bytes)));
        }
        let has_offer = residents.all().any(|(_, table)| table.is_on_offer());
        inputs.extend(has_offer.then_some(Input::TablesOffered));
        inputs
    }

    /// The tables that stay share what they leave, and some of the cache's memory, so that a table
    /// near the limit does not leave for one large epoch.
    fn spare_bytes(&self, table: &Table, recalled: &[TableId]) -> usize {
        let stays = |(id, it): &(TableId, &Table)| {
            it.is_whole() && !it.status.lock().is_leaving && !recalled.contains(id)
        };
        let staying = self.tables.residents.all().filter(stays).map(|(_, it)| it.bytes());
        let (staying, memory_bytes) = (Vec::from_iter(staying), self.tables.memory_for_rows());
        let free_bytes =
            most(memory_bytes).saturating_sub(staying.iter().sum()) + memory_bytes / 16;
        (free_bytes / staying.len().max(1)).min(LEAST_SPARE_BYTES.max(table.bytes() / 3))
    }

    /// Offers `adopt` each table whose slots are all here. It returns those that it does not want.
    /// A table that is being changed waits for the next offer.
    pub fn hand_over_tables(
        &self,
        mut adopt: impl FnMut(ResidentTable) -> Result<(), ResidentTable>,
    ) {
        for (id, table) in self.tables.residents.all() {
            let Some(_alone) = table.moving.try_write().filter(|_| table.is_on_offer()) else {
                continue;
            };
            let (bytes, spare_bytes) = (table.bytes(), self.spare_bytes(table, &[]));
            let take = |slot| table.edit(slot, Option::take);
            let slots: Vec<_> = self.slots().filter_map(take).collect();
            table.bytes.store(bytes, SeqCst);
            let (rows, is_settled) = (slots.iter().map(SlotRows::len).sum(), !table.is_stored());
            let most_slot_bytes = table.most_slot_bytes;
            let offer =
                ResidentTable { table: id, slots, spare_bytes, most_slot_bytes, is_settled };
            if let Err(refused) = adopt(offer) {
                table.put_back(refused.slots);
                continue;
            }
            tracing::debug!(table = self.name_of(id), bytes, "a table becomes resident");
            let mut status = table.status.lock();
            (status.is_in_engine, status.is_leaving) = (true, false);
            (status.spare_bytes, status.rows) = (spare_bytes, rows);
            if !is_settled {
                (status.changed_rows, status.checkpoints) = (0, 0);
            }
        }
    }

    /// Takes a table back from a replica that runs on, and has it written out.
    pub fn take_back(&self, table: EvictedTable) {
        tracing::debug!(table = self.name_of(table.table), "a resident table was evicted");
        self.tables.residents.of(table.table).take_back(table, true);
        self.mover.wake();
    }

    /// Takes back the tables of a replica that has ended.
    /// [`Writer::forget_rows_after`](crate::Writer::forget_rows_after) must follow before another starts.
    pub fn take_back_all(&self, tables: Vec<EvictedTable>) {
        tables.into_iter().for_each(|it| self.tables.residents.of(it.table).take_back(it, false));
    }
}

impl Table {
    fn is_on_offer(&self) -> bool {
        self.is_held_whole() && !self.status.lock().is_leaving
    }

    fn put_back(&self, slots: Vec<SlotRows>) {
        self.bytes.store(0, SeqCst);
        (self.first_slot..)
            .zip(slots)
            .for_each(|(slot, rows)| self.edit(slot, |it| *it = Some(rows)));
    }

    fn take_back(&self, EvictedTable { slots, epoch, .. }: EvictedTable, is_leaving: bool) {
        self.put_back(slots);
        let mut status = self.status.lock();
        (status.is_in_engine, status.is_leaving, status.spare_bytes) = (false, is_leaving, 0);
        status.ahead = status.ahead.max(epoch);
        if is_leaving {
            status.rest();
        }
    }
}
