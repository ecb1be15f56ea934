//! Staging rows as sorted files, and handing those to RocksDB.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::slot_of;
use ledgerline_checkpoints::put_row;

use super::database::{FILE_BYTES, Family, slot_key};
use super::error::{Result, StateStoreError};
use super::filter::Adder;
use super::folder::Folder;
use super::sorted_file::SortedFile;
use super::tables::Tables;

/// A name that no file has had. An ingested file may keep its old name too, and must not be rewritten.
pub(super) fn staging_path(folder: &Folder) -> PathBuf {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
    folder.staging().join(format!("{}.sst", NEXT_NUMBER.fetch_add(1, Relaxed)))
}

/// Sorted files in the staging folder, which are deleted with this.
pub(super) struct Files<'a> {
    tables: &'a Tables,
    family: Family,
    /// For plain rows.
    adder: Option<Adder<'a>>,
    paths: Vec<PathBuf>,
    /// Writes to the last of the paths.
    open: Option<SortedFile<'a>>,
    /// For an overlay: the last row's slot, and that slot's rows so far.
    slot: u16,
    slot_rows: Vec<u8>,
}

impl<'a> Files<'a> {
    pub fn new(tables: &'a Tables, family: Family) -> Files<'a> {
        let adder =
            if let Family::Rows(table) = family { Some(tables.filters.adder(table)) } else { None };
        Files {
            tables,
            family,
            adder,
            paths: Vec::new(),
            open: None,
            slot: 0,
            slot_rows: Vec::new(),
        }
    }

    /// Adds the next row in key order. `None` deletes it.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        if let Some(adder) = &mut self.adder {
            adder.push(key, value.is_some());
            return self.write(|file| file.push(key, value));
        }
        if slot_of(key) != self.slot {
            self.end_slot()?;
            self.slot = slot_of(key);
        }
        put_row(&mut self.slot_rows, key, value);
        Ok(())
    }

    /// Empties the next slot of an overlay.
    pub fn clear_slot(&mut self, slot: u16) -> Result<()> {
        self.write(|file| file.push(&slot_key(slot), None))
    }

    /// Ends and syncs the last file.
    pub fn finish(&mut self) -> Result<()> {
        self.adder.iter_mut().for_each(Adder::flush);
        self.end_slot()?;
        self.end_file()
    }

    /// Takes over finished files that overlap none of these.
    pub fn append(&mut self, mut other: Files) {
        self.paths.append(&mut other.paths);
    }

    pub fn ingest(&self) -> Result<()> {
        if self.paths.is_empty() {
            return Ok(());
        }
        let ingested = self.tables.database.ingest(self.family, &self.paths);
        ingested.map_err(|error| self.tables.folder.ingestion_error(error))
    }

    fn end_slot(&mut self) -> Result<()> {
        let (key, mut rows) = (slot_key(self.slot), std::mem::take(&mut self.slot_rows));
        if !rows.is_empty() {
            self.write(|file| file.merge(&key, &rows))?;
        }
        rows.clear();
        self.slot_rows = rows;
        Ok(())
    }

    #[inline]
    fn write(&mut self, write: impl FnOnce(&mut SortedFile) -> io::Result<()>) -> Result<()> {
        let file = match &mut self.open {
            Some(file) if file.row_bytes() < FILE_BYTES => file,
            _ => self.begin_file()?,
        };
        write(file).map_err(|error| self.failed(error))
    }

    #[cold]
    fn begin_file(&mut self) -> Result<&mut SortedFile<'a>> {
        self.end_file()?;
        let path = staging_path(&self.tables.folder);
        self.paths.push(path.clone());
        let file = SortedFile::create(&path, self.tables.database.file_options(self.family));
        let file = file.map_err(|error| self.failed(error))?;
        Ok(self.open.insert(file))
    }

    fn end_file(&mut self) -> Result<()> {
        self.open.take().map_or(Ok(()), SortedFile::finish).map_err(|error| self.failed(error))
    }

    fn failed(&self, reason: io::Error) -> StateStoreError {
        self.tables.folder.disk_error("stage a checkpoint", reason)
    }
}

impl Drop for Files<'_> {
    fn drop(&mut self) {
        for path in &self.paths {
            // Those that were ingested are gone already, and the next start removes any that stay.
            let _ = fs::remove_file(path);
        }
    }
}
