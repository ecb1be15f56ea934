//! A note of how far the order log was synced, in a file beside its folder.
//!
//! A log that has lost its end looks like one that was never longer, so it cannot tell that itself.
//! The note is written after each sync and before any result, so it never claims too much. It is
//! synced only when the log closes; a power cut may leave an older one, or none.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ledgerline_security::resources::read_unless_lost;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) struct SyncedEnd {
    path: PathBuf,
    ledger: u64,
    file: Option<File>,
    is_failing: bool,
}

/// Where the note of the log in `folder` is.
pub(super) fn path(folder: &Path) -> PathBuf {
    folder.with_extension("end")
}

impl SyncedEnd {
    pub fn new(folder: &Path, ledger: u64) -> SyncedEnd {
        SyncedEnd { path: path(folder), ledger, file: None, is_failing: false }
    }

    /// The log must reach this offset. It is 0 if the note is missing, damaged or another ledger's.
    pub fn read(&self) -> io::Result<u64> {
        let bytes = read_unless_lost(&self.path)?;
        let offset = bytes.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
        Ok(if bytes.starts_with(&self.encode(offset)) { offset } else { 0 })
    }

    /// The log is durable without the note, so failing to write it holds nothing back.
    pub fn write(&mut self, offset: u64) {
        let written = self.try_write(offset);
        if let (false, Err(error)) =
            (std::mem::replace(&mut self.is_failing, written.is_err()), written)
        {
            tracing::warn!("cannot note the order log's end in {}: {error}", self.path.display());
        }
    }

    fn try_write(&mut self, offset: u64) -> io::Result<()> {
        let open = || File::options().write(true).create(true).truncate(false).open(&self.path);
        let file = self.file.take().map_or_else(open, Ok)?;
        file.write_all_at(&self.encode(offset), 0)?;
        self.file = Some(file);
        Ok(())
    }

    fn encode(&self, offset: u64) -> Vec<u8> {
        let offset = offset.to_le_bytes();
        [offset, xxh3_64_with_seed(&offset, self.ledger).to_le_bytes()].concat()
    }
}

impl Drop for SyncedEnd {
    fn drop(&mut self) {
        let _ = self.file.as_ref().map(File::sync_all);
    }
}
