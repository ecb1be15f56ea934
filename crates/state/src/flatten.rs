//! Moving rows from a table's overlay into its plain rows.
//!
//! No row reads differently after any step of it. So it needs no [`Writer`](super::Writer), and may
//! end anywhere. The table's changes wait meanwhile, and its readers don't.

use std::ops::Range;

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::rows_in;
use ledgerline_support::background;
use parking_lot::Mutex;

use super::database::Family;
use super::error::{Result, StateStoreError};
use super::files::Files;
use super::tables::Tables;

impl Tables {
    /// Whether a table has an overlay that does more harm than good.
    pub fn should_flatten(&self, table: TableId) -> bool {
        let overlay = self.database.overlay(table);
        overlay.is_in_use() && (overlay.is_bloated() || self.cache.has_left(table))
    }

    /// Flattens a whole table, whose changes then go to its plain rows again. It gives up once
    /// `is_stopped`.
    pub fn flatten(
        &self,
        table: TableId,
        threads: usize,
        is_stopped: impl Fn() -> bool + Sync,
    ) -> Result<()> {
        let overlay = self.database.overlay(table);
        let alone = overlay.hold_alone();
        let staged = Mutex::new(Files::new(self, Family::Rows(table)));
        let slots: Vec<u16> = self.slots.clone().collect();
        background::share(threads, slots.chunks(slots.len().div_ceil(threads)), |slots| {
            let mut files = Files::new(self, Family::Rows(table));
            for &slot in slots {
                if is_stopped() {
                    return Err(StateStoreError::Superseded);
                }
                let rows = self.read_overlay(table, slot)?;
                rows_in(&rows).try_for_each(|(key, value)| files.push(key, value))?;
            }
            files.finish()?;
            staged.lock().append(files);
            Ok(())
        })?;
        staged.into_inner().ingest()?;
        self.clear_overlay(table, self.slots.clone())?;
        overlay.end_use();
        self.filters.set_stored(table, true);
        drop(alone);
        // An overlay that has any file is taken to be in use at the next start.
        self.database.compact_overlay(table);
        Ok(())
    }

    /// Flattens some slots. Until they next change, their plain rows may be written.
    pub fn flatten_slots(&self, table: TableId, slots: Range<u16>) -> Result<()> {
        let overlay = self.database.overlay(table);
        if !overlay.is_in_use() {
            return Ok(());
        }
        let (_alone, mut files) = (overlay.hold_alone(), Files::new(self, Family::Rows(table)));
        for slot in slots.clone() {
            let rows = self.read_overlay(table, slot)?;
            rows_in(&rows).try_for_each(|(key, value)| files.push(key, value))?;
        }
        files.finish()?;
        files.ingest()?;
        self.clear_overlay(table, slots)
    }
}
