//! A resident table's *image*: a flat copy of its slots on this node's disk, which a restart loads
//! far faster than the checkpoint store's layers. It is only a cache.
//!
//! ```text
//! block ...   some slots, each as four bytes of length and its records; under LZ4 if that pays
//! index       JSON: whose rows these are, from when, and each block's place and checksum
//! end         the index's length and checksum, eight bytes each
//! ```
//!
//! The slots are copied from the engine one after the other, while it runs. So a row may be as of
//! any epoch between two checkpoints, and the changes since the first of them make the table exact.
//! The index is written once the second is stored, and names it, so that an image of an abandoned
//! history is refused.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_api::erased::TableId;
use ledgerline_checkpoints::{Lineage, Stamp};
use ledgerline_engine::SlotRows;
use ledgerline_protocol::Epoch;
use ledgerline_support::background;
use ledgerline_support::disk::BackgroundFile;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::most;
use crate::StateStore;
use crate::files::staging_path;
use crate::folder::Owner;
use crate::packed::Records;
use crate::tables::Tables;

/// A small table that changes all the time is not worth an image at every checkpoint.
const LEAST_CHECKPOINTS: u32 = 4;
/// A table of so many rows waits for more changes than it has rows, if a restart has the cores for them.
const LARGE_TABLE_ROWS: usize = 1 << 20;
/// That is as many as each core applies in about half a second, and at most so many for each row.
const CHANGES_PER_CORE: usize = 4 << 20;
const MOST_CHANGES_PER_ROW: usize = 4;
/// A checkpoint remembers twice as many of its ancestors.
const MOST_CHECKPOINTS: u32 = 1024;
/// Rows of numbers hardly shrink. While they don't, only one block in so many tries.
const BLOCKS_PER_TRIAL: usize = 32;
const END_BYTES: u64 = 16;

#[derive(Serialize, Deserialize)]
struct Index {
    owner: Owner,
    table: u8,
    /// Every row is at least as new as this checkpoint.
    from: Epoch,
    /// No row is newer than this one.
    newest: Stamp,
    /// What the rows take in memory.
    bytes: usize,
    blocks: Vec<Block>,
}

#[derive(Serialize, Deserialize)]
struct Block {
    slots: Range<u16>,
    place: Range<u64>,
    checksum: u64,
    #[serde(default)]
    is_plain: bool,
}

/// An image that is being written. Until it is finished, the one before it counts.
pub struct Image<'a> {
    tables: &'a Tables,
    path: PathBuf,
    file: BackgroundFile,
    index: Index,
    rows: usize,
    /// How many changes the table had been given when this began.
    changed_rows: usize,
}

/// How many rows may change before a table needs a new image. Writing one costs as much as saving them.
fn most_changes(rows: usize, cores: usize) -> usize {
    match rows < LARGE_TABLE_ROWS {
        true => rows,
        false => (cores * CHANGES_PER_CORE).clamp(rows, rows * MOST_CHANGES_PER_ROW),
    }
}

impl StateStore {
    /// A resident table that has no image, or whose changes since its image would slow a restart.
    /// It is the one whose last try is longest ago, so neither a busy nor a failing table starves others.
    pub fn table_due_for_image(&self) -> Option<TableId> {
        let tables =
            self.tables.residents.all().map(|(id, table)| (id, table, *table.status.lock()));
        let mut due = tables.filter(|(_, table, status)| {
            let most_changes = most_changes(status.rows, self.tables.cores);
            let is_outdated = status.checkpoints >= MOST_CHECKPOINTS
                || (status.checkpoints >= LEAST_CHECKPOINTS && status.changed_rows > most_changes);
            status.is_in_engine && !table.is_stored() && (status.image_bytes == 0 || is_outdated)
        });
        let first = match planted!("the-first-table-takes-every-image") {
            true => due.next(),
            false => due.min_by_key(|(.., status)| (status.image_turn, status.image_bytes > 0)),
        };
        first.map(|(id, ..)| id)
    }

    /// Begins an image of rows that are at least as new as the checkpoint `from`.
    pub fn begin_image(&self, table: TableId, from: Epoch) -> io::Result<Image<'_>> {
        let (tables, path) = (&*self.tables, staging_path(&self.tables.folder));
        let (owner, newest) = (tables.folder.owner.clone(), Stamp::UNCONFIRMED);
        let index = Index { owner, table: table.0, from, newest, bytes: 0, blocks: Vec::new() };
        let changed_rows = {
            let mut status = tables.residents.of(table).status.lock();
            status.image_turn = tables.residents.images_begun.fetch_add(1, Relaxed) + 1;
            status.changed_rows
        };
        Ok(Image {
            tables,
            file: BackgroundFile::new(File::create(&path)?),
            path,
            index,
            rows: 0,
            changed_rows,
        })
    }
}

impl Image<'_> {
    /// The slots that it has yet to get.
    pub fn slots_left(&self) -> Range<u16> {
        let slots = &self.tables.slots;
        self.index.blocks.last().map_or(slots.start, |block| block.slots.end)..slots.end
    }

    /// Adds the next few slots.
    pub fn push(&mut self, slots: &[SlotRows]) -> io::Result<()> {
        let mut records = Records::default();
        for slot in slots {
            let start = records.0.len();
            records.0.extend_from_slice(&[0; 4]);
            slot.iter().for_each(|(key, row)| records.push(key, row));
            let length = (records.0.len() - start - 4) as u32;
            records.0[start..start + 4].copy_from_slice(&length.to_le_bytes());
            self.rows += slot.len();
            self.index.bytes += slot.memory_bytes();
        }
        let blocks = &self.index.blocks;
        let tries = blocks.len().is_multiple_of(BLOCKS_PER_TRIAL)
            || blocks.last().is_some_and(|last| !last.is_plain);
        let compressed = tries.then(|| lz4_flex::block::compress_prepend_size(&records.0));
        let compressed = compressed.filter(|bytes| bytes.len() < records.0.len() / 3 * 2);
        let is_plain = compressed.is_none();
        let bytes = compressed.unwrap_or(records.0);
        let (first, start) = (self.slots_left().start, self.bytes());
        self.file.write_all(&bytes)?;
        let (slots, place) = (first..first + slots.len() as u16, start..start + bytes.len() as u64);
        self.index.blocks.push(Block { slots, place, checksum: xxh3_64(&bytes), is_plain });
        Ok(())
    }

    /// What it takes on the disk so far.
    pub fn bytes(&self) -> u64 {
        self.index.blocks.last().map_or(0, |block| block.place.end)
    }

    /// Makes it the table's image. Its rows' replica must have stored a checkpoint that none of
    /// them is newer than, and `newest` must name that or a later one.
    pub fn finish(mut self, newest: Stamp) -> io::Result<()> {
        assert!(self.slots_left().is_empty());
        self.index.newest = newest;
        let (json, table) = (serde_json::to_vec(&self.index)?, TableId(self.index.table));
        let image_bytes = self.bytes() + json.len() as u64 + END_BYTES;
        let end = [json.len() as u64, xxh3_64(&json)].map(u64::to_le_bytes).concat();
        self.file.write_all(&[json, end].concat())?;
        self.file.sync()?;
        fs::rename(&self.path, self.tables.folder.image(table))?;
        tracing::debug!(table = table.0, rows = self.rows, bytes = self.bytes(), "wrote an image");
        let mut status = self.tables.residents.of(table).status.lock();
        status.changed_rows = status.changed_rows.saturating_sub(self.changed_rows);
        (status.image_bytes, status.rows, status.checkpoints) = (image_bytes, self.rows, 0);
        Ok(())
    }
}

impl Drop for Image<'_> {
    fn drop(&mut self) {
        // One that was finished is gone already, and the next start removes any that stays.
        let _ = fs::remove_file(&self.path);
    }
}

impl Tables {
    /// Fills a table's empty slots from its image, if that is whole, fits, and is of an ancestor of
    /// the checkpoint with this lineage. Returns the checkpoint whose later changes it then needs.
    pub fn load_image(&self, table: TableId, lineage: &Lineage) -> Option<Epoch> {
        let loaded = self.read_image(table, lineage).inspect_err(|error| {
            let image = self.folder.image(table);
            tracing::info!(
                "restoring a table from the checkpoint store, and not from its image {}: {error}",
                image.display()
            );
            self.residents.of(table).clear(self.slots.clone());
            self.remove_image(table);
        });
        loaded.ok()
    }

    fn read_image(&self, id: TableId, lineage: &Lineage) -> io::Result<Epoch> {
        let check =
            |holds: bool, problem| holds.then_some(()).ok_or_else(|| io::Error::other(problem));
        let (file, table) = (File::open(self.folder.image(id))?, self.residents.of(id));
        let read = |place: Range<u64>| {
            let mut bytes = vec![0; (place.end - place.start) as usize];
            file.read_exact_at(&mut bytes, place.start).map(|()| bytes)
        };
        let image_bytes = file.metadata()?.len();
        let index_end = image_bytes.saturating_sub(END_BYTES);
        let end = read(index_end..index_end + END_BYTES)?;
        let [length, checksum] = [0, 1].map(|at| u64::from_le_bytes(end.as_chunks().0[at]));
        check(length <= index_end.min(16 << 20), "it is cut short")?;
        let json = read(index_end - length..index_end)?;
        check(xxh3_64(&json) == checksum, "its index fails its checksum")?;
        let index: Index = serde_json::from_slice(&json)?;
        check(index.owner == self.folder.owner && index.table == id.0, "it is another table's")?;
        let is_current = lineage.includes(index.newest) || planted!("an-abandoned-image-is-loaded");
        check(is_current, "it is too old, or of an abandoned history")?;
        if self.residents.bytes() + index.bytes > most(self.memory_for_rows()) {
            table.status.lock().is_leaving = true;
            check(false, "the table no longer fits in memory")?;
        }
        background::share(
            self.loading_threads(table).min(index.blocks.len()),
            &index.blocks,
            |block| {
                let bytes = read(block.place.clone())?;
                check(xxh3_64(&bytes) == block.checksum, "a block fails its checksum")?;
                let bytes = match block.is_plain {
                    true => bytes,
                    false => lz4_flex::block::decompress_size_prepended(&bytes)
                        .map_err(io::Error::other)?,
                };
                let mut rest = &bytes[..];
                for slot in block.slots.clone() {
                    let (length, after) =
                        rest.split_first_chunk().expect("a block holds its slots");
                    let (records, after) = after.split_at(u32::from_le_bytes(*length) as usize);
                    let rows = Records(records.into()).to_slot(slot, table.is_ordered);
                    table.edit(slot, |held| *held = Some(rows));
                    rest = after;
                }
                io::Result::Ok(())
            },
        )?;
        tracing::debug!(table = id.0, from = %index.from, image_bytes, "loaded an image");
        table.status.lock().image_bytes = image_bytes;
        Ok(if planted!("an-image-is-stale") { index.newest.0 } else { index.from })
    }

    pub(super) fn remove_image(&self, table: TableId) {
        // One that stays is as good as before, and is replaced by the next.
        let _ = fs::remove_file(self.folder.image(table));
        self.residents.of(table).status.lock().image_bytes = 0;
    }
}
