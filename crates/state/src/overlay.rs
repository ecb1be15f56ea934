//! Storing a table's changes slot by slot, instead of row by row.
//!
//! RocksDB spends about a microsecond on each key that it takes in and compacts. So a table whose
//! rows are seldom looked up there gets an *overlay*: a second column family whose keys are slots.
//! A checkpoint's changes to one slot are one merge operand, and RocksDB merges the operands as it
//! compacts or reads them. Two kinds of table have one:
//!
//! - A resident table, which keeps all its changes there.
//! - A table that is mostly inserted into, which is *batched*. Each checkpoint flattens a sixteenth
//!   of its slots, so its plain rows get a sixteenth as many sorted runs, and far less compaction.
//!
//! A row in the overlay, or a deletion there, hides the plain row of the same key. So once a table
//! has an overlay, its changes go there. Finding a row there means reading a whole slot, and a table
//! for which that would happen often is [flattened](super::flatten).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16};

use ledgerline_api::erased::{SLOTS, TableId, slot_of};
use ledgerline_checkpoints::{Row, SlotSorter, rows_in};
use ledgerline_engine::MOST_RESIDENT_SLOT_BYTES;
use ledgerline_engine::packed::key_hash;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use rocksdb::{MergeOperands, Options};

use super::database::Family;
use super::error::Result;
use super::files::Files;
use super::overlay_keys::OverlayKeys;
use super::tables::Tables;

/// A slot of this size is flattened, since RocksDB holds a whole value in memory.
pub(super) const MOST_SLOT_BYTES: usize = 2 * MOST_RESIDENT_SLOT_BYTES;
/// An overlay keeps its deletions. A slot may be mostly deletions while it has no more than these.
const TOLERATED_DELETIONS: usize = 1000;
/// Each slot of a batched table is flattened once in this many checkpoints.
const BATCHED_CHECKPOINTS: u16 = 16;
/// Batching pays only if a checkpoint has this many rows for a slot, and they are no larger than this.
const LEAST_BATCHED_ROWS_PER_SLOT: usize = 16;
const MOST_BATCHED_ROW_BYTES: usize = 256;
/// Finding a row in an overlay costs about as much as batching this many rows saves.
const BATCHED_ROWS_PER_FOUND: usize = 200;

/// How large a change of one table is.
#[derive(Default)]
pub(super) struct Extent {
    pub rows: usize,
    pub bytes: usize,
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
            extent.bytes += bytes;
        });
        extent
    }
}

/// What is known about one table's overlay.
pub(super) struct Overlay {
    /// It is set before anything goes into the overlay, and cleared once the plain rows have it all.
    is_in_use: AtomicBool,
    /// Whether a merge has come across a slot that is too large, or mostly deletions.
    is_bloated: Arc<AtomicBool>,
    /// Changes share it, and flattening takes it alone.
    changing: RwLock<()>,
    is_batched: AtomicBool,
    /// Counts the checkpoints of a batched table, which says whose turn it is to be flattened.
    turn: AtomicU16,
    /// By slot.
    keys: Box<[OverlayKeys]>,
}

impl Overlay {
    pub fn new() -> Overlay {
        let (is_in_use, is_bloated, changing, is_batched) = Default::default();
        // With a fixed first turn, a node that restarts often would never flatten the last slots.
        let turn = AtomicU16::new(rand::random());
        let keys = (0..SLOTS).map(|_| OverlayKeys::default()).collect();
        Overlay { is_in_use, is_bloated, changing, is_batched, turn, keys }
    }

    pub fn keys(&self, slot: u16) -> &OverlayKeys {
        &self.keys[usize::from(slot)]
    }

    pub fn is_batched(&self) -> bool {
        self.is_batched.load(Relaxed)
    }

    /// Which of a batched table's `slots` to flatten after this checkpoint.
    pub fn take_turn(&self, slots: &Range<u16>) -> Range<u16> {
        let turn = usize::from(self.turn.fetch_add(1, Relaxed) % BATCHED_CHECKPOINTS);
        let edge =
            |turn| slots.start + (turn * slots.len() / usize::from(BATCHED_CHECKPOINTS)) as u16;
        edge(turn)..edge(turn + 1)
    }

    /// Notes rows, given in key order, that the overlay has just taken in.
    pub fn note<'a>(&self, rows: impl Iterator<Item = Row<'a>>, slots: Range<u16>) {
        if !self.is_batched() {
            return slots.for_each(|slot| self.keys(slot).forget());
        }
        let (mut rows, mut hashes) = (rows.peekable(), Vec::new());
        while let Some((key, _)) = rows.next() {
            hashes.push(key_hash(key));
            if rows.peek().is_none_or(|(next, _)| slot_of(next) != slot_of(key)) {
                self.keys(slot_of(key)).add(&hashes);
                hashes.clear();
            }
        }
    }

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
    /// Decides whether to batch a table, given its next change and how many rows RocksDB has found
    /// for it since the last.
    pub fn weigh_batching(&self, table: TableId, change: &Extent, found_rows: usize) {
        // Expired rows are dropped only from the plain ones.
        let may_be_batched = self.cache.is_mostly_absent(table) && !self.expiry.applies_to(table);
        let would_gain = change.rows >= change.slots.len().max(1) * LEAST_BATCHED_ROWS_PER_SLOT
            && change.rows >= found_rows * BATCHED_ROWS_PER_FOUND
            && change.bytes <= change.rows * MOST_BATCHED_ROW_BYTES
            && change.largest_slot_bytes <= MOST_SLOT_BYTES / usize::from(BATCHED_CHECKPOINTS);
        self.database.overlay(table).is_batched.store(may_be_batched && would_gain, Relaxed);
    }

    /// Where a table's changes must go, for as long as its overlay is held.
    pub fn family_for_changes(&self, table: TableId) -> Family {
        let overlay = self.database.overlay(table);
        if self.cache.is_resident(table) || overlay.is_batched() {
            overlay.begin_use();
        }
        if overlay.is_in_use() { Family::Overlay(table) } else { Family::Rows(table) }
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
        slots.clone().try_for_each(|slot| files.clear_slot(slot))?;
        files.finish()?;
        files.ingest()?;
        slots.for_each(|slot| self.database.overlay(table).keys(slot).clear());
        Ok(())
    }
}
