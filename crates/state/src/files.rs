//! Staging rows as sorted files, and handing those to RocksDB.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_api::erased::TableId;

use super::database::{FILE_BYTES, Family};
use super::error::{Result, StateStoreError};
use super::filter::Adder;
use super::folder::Folder;
use super::sorted_file::SortedFile;
use super::tables::Tables;

const SMALL_FILE_BYTES: u64 = FILE_BYTES / 8;

/// A name that no file has had. An ingested file may keep its old name too, and must not be rewritten.
pub(super) fn staging_path(folder: &Folder) -> PathBuf {
    static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
    folder.staging().join(format!("{}.sst", NEXT_NUMBER.fetch_add(1, Relaxed)))
}

/// Sorted files in the staging folder, which are deleted with this.
pub(super) struct Files<'a> {
    tables: &'a Tables,
    family: Family,
    adder: Option<Adder<'a>>,
    paths: Vec<PathBuf>,
    /// Writes to the last of the paths.
    open: Option<SortedFile<'a>>,
}

impl Tables {
    /// Deletes all of a table's rows from RocksDB, which the label must say lacks it. Nearly all go
    /// with their files, at once. The rest keep their disk until a compaction.
    pub fn clear_stored(&self, table: TableId) -> Result<()> {
        if planted!("a-table-is-written-over-its-old-rows") && self.database.files(table) > 0 {
            return Ok(());
        }
        self.database.delete_files(table).map_err(|error| self.folder.ingestion_error(error))?;
        if self.database.disk_bytes(table) > 0 {
            let mut files = Files::new(self, table);
            files.delete_table(table)?;
            files.finish()?;
            files.ingest()?;
        }
        Ok(())
    }
}

impl<'a> Files<'a> {
    pub fn new(tables: &'a Tables, table: TableId) -> Files<'a> {
        Files::of(tables, Family::Rows(table), Some(tables.filters.adder(table)))
    }

    /// For rows whose keys the filter has already.
    pub fn of_filtered_rows(tables: &'a Tables, table: TableId) -> Files<'a> {
        Files::of(tables, Family::Rows(table), None)
    }

    pub fn of_index(tables: &'a Tables) -> Files<'a> {
        Files::of(tables, Family::Index, None)
    }

    fn of(tables: &'a Tables, family: Family, adder: Option<Adder<'a>>) -> Files<'a> {
        Files { tables, family, adder, paths: Vec::new(), open: None }
    }

    /// Adds the next operand in key order.
    pub fn merge(&mut self, key: &[u8], operand: &[u8]) -> Result<()> {
        self.write(|file| file.merge(key, operand))
    }

    /// Deletes every key of a table.
    pub fn delete_table(&mut self, table: TableId) -> Result<()> {
        self.write(|file| file.delete_range([&[table.0], &[table.0, u8::MAX]]))
    }

    /// Adds the next row in key order. `None` deletes it.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.adder.iter_mut().for_each(|adder| adder.push(key, value.is_some()));
        self.write(|file| file.push(key, value))
    }

    /// Ends a small file with the deletion of a key that lies beyond every row's.
    ///
    /// RocksDB puts a file that overlaps no other into the last sorted run, where nothing ever merges it. Rising
    /// keys, or a few scattered ones, would so add a file with each checkpoint. This way each begins a run.
    pub fn overlap_if_small(&mut self, table: TableId) -> Result<()> {
        let is_small = self.open.as_ref().is_some_and(|file| file.row_bytes() < SMALL_FILE_BYTES);
        match is_small && self.paths.len() == 1 && !planted!("small-files-never-overlap") {
            true => self.write(|file| file.push(&[table.0, u8::MAX - 1], None)),
            false => Ok(()),
        }
    }

    /// The size of the files that are finished, and not yet ingested.
    pub fn disk_bytes(&self) -> u64 {
        self.paths.iter().flat_map(fs::metadata).map(|file| file.len()).sum()
    }

    /// Ends and syncs the last file.
    pub fn finish(&mut self) -> Result<()> {
        self.adder.iter_mut().for_each(Adder::flush);
        self.end_file()
    }

    pub fn ingest(&self) -> Result<()> {
        if self.paths.is_empty() {
            return Ok(());
        }
        let ingested = self.tables.database.ingest(self.family, &self.paths);
        ingested.map_err(|error| self.tables.folder.ingestion_error(error))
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
