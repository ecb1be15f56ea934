//! A sorted map on disk that nothing needs after its process: RocksDB without a log or an fsync.

use std::io;
use std::path::{Path, PathBuf};

use ledgerline_engine::SortedStore;
use rocksdb::{Cache, DB, WriteOptions};

use crate::database::file_options;

const MOST_OPEN_FILES: i32 = 256;

/// It makes its folder at the first write, and deletes it when it is dropped.
pub struct ScratchStore {
    folder: PathBuf,
    memory_bytes: usize,
    database: Option<DB>,
    unlogged: WriteOptions,
}

impl ScratchStore {
    /// An empty one under `parent`, where it deletes what earlier ones have left. This blocks.
    pub fn new(parent: &Path, memory_bytes: usize) -> ScratchStore {
        // The last one may still be closing, so each has a name of its own.
        _ = std::fs::remove_dir_all(parent);
        let folder = parent.join(format!("{:016x}", rand::random::<u64>()));
        let mut unlogged = WriteOptions::default();
        unlogged.disable_wal(true);
        ScratchStore { folder, memory_bytes, database: None, unlogged }
    }

    fn open(&self) -> io::Result<DB> {
        std::fs::create_dir_all(&self.folder)?;
        let mut options = file_options(&Cache::new_lru_cache(self.memory_bytes / 2));
        options.create_if_missing(true);
        // One buffer fills while another is written out.
        options.set_write_buffer_size((self.memory_bytes / 4).min(64 << 20));
        options.set_max_open_files(MOST_OPEN_FILES);
        // Compaction has a low priority in this process, and epochs wait for these writes.
        options.set_level_zero_slowdown_writes_trigger(MOST_OPEN_FILES / 2);
        options.set_level_zero_stop_writes_trigger(MOST_OPEN_FILES);
        options.set_bytes_per_sync(1 << 20);
        let options = options.get_options_from_string("avoid_flush_during_shutdown=true");
        options.and_then(|options| DB::open(&options, &self.folder)).map_err(io::Error::other)
    }
}

impl SortedStore for ScratchStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.database.as_ref().map_or(Ok(None), |it| it.get(key)).map_err(io::Error::other)
    }

    fn first_from(&self, key: &[u8]) -> io::Result<Option<[Vec<u8>; 2]>> {
        let Some(mut cursor) = self.database.as_ref().map(DB::raw_iterator) else {
            return Ok(None);
        };
        cursor.seek(key);
        cursor.status().map_err(io::Error::other)?;
        Ok(cursor.item().map(|(key, value)| [key.into(), value.into()]))
    }

    fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        let database = match &self.database {
            Some(database) => database,
            None => self.database.insert(self.open()?),
        };
        match value {
            Some(value) => database.put_opt(key, value, &self.unlogged),
            None => database.delete_opt(key, &self.unlogged),
        }
        .map_err(io::Error::other)
    }
}

impl Drop for ScratchStore {
    fn drop(&mut self) {
        if self.database.take().is_some() {
            _ = std::fs::remove_dir_all(&self.folder);
        }
    }
}
