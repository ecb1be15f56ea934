//! Storing a resident table's changes slot by slot, instead of row by row.
//!
//! RocksDB spends about a microsecond on each key that it takes in and compacts, and nobody looks up
//! a resident table's rows there. So such a table gets an *overlay*: a second column family whose
//! keys are slots. A checkpoint's changes to one slot are one merge operand, and RocksDB merges the
//! operands as it compacts or reads them.
//!
//! A row in the overlay, or a deletion there, hides the plain row of the same key. So once a table
//! has an overlay, all its changes go there. A lookup must then read a whole slot, which is too slow
//! for a table that has left memory. That table is [flattened](super::flatten).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use ledgerline_api::erased::{TableId, slot_of, table_of};
use ledgerline_checkpoints::{Row, SlotSorter, rows_in};
use ledgerline_engine::{Fetch, MOST_RESIDENT_SLOT_BYTES};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use rocksdb::{MergeOperands, Options};

use super::database::Family;
use super::error::Result;
use super::files::Files;
use super::tables::Tables;

/// A slot of this size is flattened, since RocksDB holds a whole value in memory.
const MOST_SLOT_BYTES: usize = 2 * MOST_RESIDENT_SLOT_BYTES;
/// A larger change of one slot goes to the plain rows. RocksDB holds all of a slot's operands in
/// memory to merge them, and there can be some dozens.
pub(super) const MOST_OPERAND_BYTES: usize = 1 << 20;
/// Sorting takes several times the rows' size, so a merge drops overwritten rows at this size.
const LEAST_FOLDED_BYTES: usize = 2 << 20;
/// An overlay keeps its deletions. A slot may be mostly deletions while it has no more than these.
const TOLERATED_DELETIONS: usize = 1000;
/// Reading the overlays of so many keys' slots can take a quarter of a second.
const MANY_KEYS: usize = 256;

/// How large a change of one table is.
#[derive(Default)]
pub(super) struct Extent {
    pub rows: usize,
    /// From its first row's slot to its last row's.
    pub slots: Range<u16>,
    pub largest_slot_bytes: usize,
}

impl Extent {
    pub fn of<'a>(rows: impl Iterator<Item = Row<'a>>) -> Extent {
        let (mut extent, mut slot_bytes) = (Extent::default(), 0);
        rows.for_each(|(key, value)| {
            let (slot, bytes) = (slot_of(key), key.len() + value.map_or(0, <[u8]>::len));
            slot_bytes = if slot + 1 == extent.slots.end { slot_bytes + bytes } else { bytes };
            extent.slots = if extent.rows == 0 { slot } else { extent.slots.start }..slot + 1;
            extent.largest_slot_bytes = extent.largest_slot_bytes.max(slot_bytes);
            extent.rows += 1;
        });
        extent
    }
}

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

    pub fn end_use(&self) {
        self.is_in_use.store(false, SeqCst);
        self.is_bloated.store(false, Relaxed);
    }

    pub fn is_bloated(&self) -> bool {
        self.is_bloated.load(Relaxed)
    }

    /// Keeps the table from changing.
    pub fn hold_alone(&self) -> RwLockWriteGuard<'_, ()> {
        self.changing.write()
    }

    /// Keeps the overlay from being flattened.
    pub fn hold(&self) -> RwLockReadGuard<'_, ()> {
        self.changing.read()
    }

    /// Has RocksDB merge this overlay's operands.
    pub fn add_merge_operator(&self, options: &mut Options) {
        let is_bloated = self.is_bloated.clone();
        let merge = move |_slot: &[u8], oldest: Option<&[u8]>, operands: &MergeOperands| {
            let (mut sorter, mut rows, mut folded_bytes) = (SlotSorter::default(), Vec::new(), 0);
            for operand in oldest.into_iter().chain(operands) {
                if rows.len() > LEAST_FOLDED_BYTES.max(2 * folded_bytes) {
                    sorter.sort_keeping_last(&mut rows)?;
                    folded_bytes = rows.len();
                }
                rows.extend_from_slice(operand);
            }
            let count = sorter.sort_keeping_last(&mut rows)?;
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
    /// Whether many of a fetch's keys are of tables that have an overlay and are not in memory.
    pub fn would_read_much_overlay(&self, fetch: &Fetch) -> bool {
        let is_cold = |table: TableId| {
            self.database.overlay(table).is_in_use() && !self.cache.is_whole(table)
        };
        self.database.tables().any(is_cold)
            && fetch.keys().filter(|key| is_cold(table_of(key))).count() >= MANY_KEYS
    }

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
}
