//! Handing tables to the engine, which changes them in place, and taking them back.
//!
//! Only the engine's thread may hand over and take back, so that neither can race with a checkpoint
//! that the table has yet to see.

use ledgerline_api::erased::TableId;
use ledgerline_engine::{Epoch, EvictedTable, ResidentTable};

use super::StateStore;
use super::tables::Tables;

impl StateStore {
    /// Gives away the tables that should be resident and are not. It is meant to be called when a
    /// replica starts, and whenever that has heard of a stored checkpoint.
    pub fn hand_over_tables(&self) -> Vec<ResidentTable> {
        let Tables { cache, database, expiry, .. } = &*self.tables;
        // Expired rows are swept out only of tables that are here.
        let mut tables: Vec<_> = database.tables().filter(|&it| !expiry.applies_to(it)).collect();
        tables.sort_by_key(|&table| cache.used_bytes(table));
        let note = |it: &ResidentTable| {
            tracing::debug!(
                table = self.names[usize::from(it.table.0)],
                "a table becomes resident"
            );
        };
        tables.into_iter().filter_map(|table| cache.hand_over(table)).inspect(note).collect()
    }

    /// The resident tables whose memory has come to be needed since the last call.
    pub fn recalled_tables(&self) -> Vec<TableId> {
        self.tables.cache.take_recalls()
    }

    /// Takes a table back from a replica that runs on.
    pub fn take_back(&self, table: EvictedTable) {
        let (name, has_rows) = (&self.names[usize::from(table.table.0)], table.slots.is_some());
        tracing::debug!(table = name, has_rows, "a resident table was evicted");
        self.take_back_table(table, false);
    }

    /// Takes back the tables of a replica that has ended. [`StateStore::forget_rows_after`] must
    /// follow before another starts.
    pub fn take_back_all(&self, tables: Vec<EvictedTable>) {
        tables.into_iter().for_each(|table| self.take_back_table(table, true));
    }

    fn take_back_table(&self, EvictedTable { table, slots, epoch }: EvictedTable, has_ended: bool) {
        let ahead = &mut self.cached_ahead.lock()[usize::from(table.0)];
        *ahead = epoch.max(*ahead);
        self.tables.cache.take_back(table, slots, has_ended);
        self.warmer.wake();
    }

    /// Empties the cache of each table that came back with rows from after `checkpoint`. Rows from
    /// before it can stay, since restoring it sets each of them again. So a replica that has fallen
    /// behind, or has finished its configuration, hands its tables on to the next.
    pub fn forget_rows_after(&self, checkpoint: Epoch) {
        let Tables { cache, database, slots, .. } = &*self.tables;
        for (table, ahead) in database.tables().zip(self.cached_ahead.lock().iter_mut()) {
            if *ahead > checkpoint {
                tracing::debug!(%checkpoint, "forgetting cached rows from after a checkpoint");
                cache.forget(table, slots.clone());
                *ahead = Epoch(0);
            }
        }
    }

    /// Loads every table again that came back with rows from a replica. That is for when those may
    /// have run an epoch differently than the restored checkpoint did.
    pub fn reload_returned_tables(&self) {
        self.forget_rows_after(Epoch(0));
        self.warmer.wake();
    }
}
