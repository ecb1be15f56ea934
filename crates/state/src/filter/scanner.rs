//! Rebuilding a table's saved filter from its rows, while checkpoints go on.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use ledgerline_api::erased::TableId;
use ledgerline_support::background;

use super::SECTIONS;
use crate::error::{Result, StateStoreError};
use crate::tables::Tables;

/// So much of a log takes a start about 0.4 s of CPU. Each two cores get that, up to one core for each section.
const QUICK_LOG_BYTES: u64 = 64 << 20;

impl Tables {
    /// Scans each table whose saved filter is of no use, or is mostly of keys that are gone, and
    /// keeps large filters ready for the next start.
    pub fn renew_filters(&self, is_stopped: &AtomicBool) {
        for table in self.database.tables() {
            if self.filters.begin_scan(table, self.size(table).rows as u64) {
                let outcome = background::at_low_priority(|| scan(self, table, is_stopped));
                self.filters.end_scan(table, outcome.is_ok());
                match outcome {
                    Ok(()) => self.fit_filters(),
                    Err(StateStoreError::Superseded) => {}
                    Err(error) => tracing::warn!(%error, "a filter waits for the next checkpoint"),
                }
            }
            let quick_bytes = QUICK_LOG_BYTES * self.cores.min(SECTIONS).div_ceil(2) as u64;
            self.filters.keep_built(table, quick_bytes, is_stopped);
        }
    }
}

/// Events run meanwhile, and keep half of the cores.
fn scan(tables: &Tables, table: TableId, is_stopped: &AtomicBool) -> Result<()> {
    tracing::debug!(table = table.0, "scanning a table for its filter");
    if !planted!("a-rebuilt-filter-lacks-appended-rows") {
        tables.filter_appended(table, is_stopped)?;
    }
    let slots: Vec<u16> = tables.slots.clone().collect();
    let threads = tables.cores.div_ceil(2);
    background::share(threads, slots.chunks(slots.len().div_ceil(threads)), |slots| {
        let mut adder = tables.filters.adder(table);
        let mut cursor = tables.database.scan(table, &(slots[0]..slots[slots.len() - 1] + 1));
        let mut rows = 0u64;
        while let Some((key, row)) = cursor.item() {
            if !tables.expiry.may_drop(table, row) {
                adder.push(key, true);
            }
            if rows.is_multiple_of(4096)
                && (is_stopped.load(SeqCst) || !tables.filters.is_scanning(table))
            {
                return Err(StateStoreError::Superseded);
            }
            rows += 1;
            cursor.next();
        }
        adder.flush();
        cursor.status().map_err(|error| tables.folder.tables_error("scan a table", error))
    })
}
