//! Storing a resident table's changes slot by slot, instead of row by row.
//!
//! RocksDB spends about a microsecond on each key that it takes in and compacts, and nobody looks up
//! a resident table's rows there. So such a table gets an *overlay*: a second column family whose
//! keys are slots. A checkpoint's changes to one slot are one merge operand, and RocksDB merges the
//! operands as it compacts or reads them.
//!
//! A row in the overlay, or a deletion there, hides the plain row of the same key. So once a table
//! has an overlay, all its changes go there. A lookup must then read a whole slot, which is too slow
//! for a table that has left memory. That table is [flattened](Tables::flatten).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{SlotSorter, rows_in};
use ledgerline_engine::MOST_RESIDENT_SLOT_BYTES;
use ledgerline_support::background;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rocksdb::{MergeOperands, Options};

use super::database::Family;
use super::error::{Result, StateStoreError};
use super::files::Files;
use super::tables::Tables;

/// A slot of this size is flattened, since RocksDB holds a whole value in memory.
const MOST_SLOT_BYTES: usize = 2 * MOST_RESIDENT_SLOT_BYTES;
/// An overlay keeps its deletions. A slot may be mostly deletions while it has no more than these.
const TOLERATED_DELETIONS: usize = 1000;

/// What is known about one table's overlay.
#[derive(Default)]
pub(super) struct Overlay {
    /// It is set before anything goes into the overlay, and cleared once the plain rows have it all.
    is_in_use: AtomicBool,
    /// Whether a merge has come across a slot that is too large, or mostly deletions.
    is_bloated: Arc<AtomicBool>,
    /// Changes share it, and flattening takes it alone.
    changing: RwLock<()>,
}

impl Overlay {
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(SeqCst)
    }

    pub fn begin_use(&self) {
        self.is_in_use.store(true, SeqCst);
    }

    /// Keeps the overlay from being flattened.
    pub fn hold(&self) -> RwLockReadGuard<'_, ()> {
        self.changing.read()
    }

    /// Has RocksDB merge this overlay's operands.
    pub fn add_merge_operator(&self, options: &mut Options) {
        let is_bloated = self.is_bloated.clone();
        let merge = move |_slot: &[u8], oldest: Option<&[u8]>, operands: &MergeOperands| {
            let mut rows = oldest.into_iter().chain(operands).collect::<Vec<_>>().concat();
            let count = SlotSorter::default().sort_keeping_last(&mut rows)?;
            let deletions = rows_in(&rows).filter(|(_, value)| value.is_none()).count();
            if rows.len() > MOST_SLOT_BYTES || deletions > TOLERATED_DELETIONS.max(count / 2) {
                is_bloated.store(true, Relaxed);
            }
            Some(rows)
        };
        options.set_merge_operator_associative("overlay", merge);
    }
}

impl Tables {
    /// A slot's overlay, as encoded rows in key order. It must be read before the plain rows, which
    /// flattening changes first.
    pub fn read_overlay(&self, table: TableId, slot: u16) -> Result<Vec<u8>> {
        if !self.database.overlay(table).is_in_use() {
            return Ok(Vec::new());
        }
        let rows = self.database.get_overlay(table, slot);
        Ok(rows.map_err(|it| self.folder.tables_error("read a slot", it))?.unwrap_or_default())
    }

    /// Empties the overlay of some slots, whose plain rows must be at least as new.
    pub fn clear_overlay(&self, table: TableId, slots: Range<u16>) -> Result<()> {
        let mut files = Files::new(self, Family::Overlay(table));
        slots.into_iter().try_for_each(|slot| files.clear_slot(slot))?;
        files.finish()?;
        files.ingest()
    }

    /// Whether a table has an overlay that does more harm than good.
    pub fn should_flatten(&self, table: TableId) -> bool {
        let overlay = self.database.overlay(table);
        overlay.is_in_use() && (overlay.is_bloated.load(Relaxed) || self.cache.has_left(table))
    }

    /// Moves a table's overlay into its plain rows. Its changes wait meanwhile, and its readers don't.
    ///
    /// No row reads differently after any step. So this needs no [`Writer`](super::Writer), and may
    /// end anywhere, as it does once `is_stopped`.
    pub fn flatten(
        &self,
        table: TableId,
        threads: usize,
        is_stopped: impl Fn() -> bool + Sync,
    ) -> Result<()> {
        let overlay = self.database.overlay(table);
        let alone = overlay.changing.write();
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
        overlay.is_in_use.store(false, SeqCst);
        overlay.is_bloated.store(false, Relaxed);
        drop(alone);
        // An overlay that has any file is taken to be in use at the next start.
        self.database.compact_overlay(table);
        Ok(())
    }
}
