//! Writing one sorted file for RocksDB, steadily, and so that it stays in the page cache.
//!
//! RocksDB's own writer drops a file from the page cache, and its Rust interface can't turn that
//! off. Lookups would then wait for the disk, and reading the file back holds up everybody's fsyncs.
//! So RocksDB writes to a file in memory, and each piece is moved on from there as it appears.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use ledgerline_support::disk::BackgroundFile;
use rocksdb::{Options, SstFileWriter};

/// RocksDB writes a MiB at a time. Looking after this much of rows moves each piece by itself.
const RELAY_ROW_BYTES: u64 = 512 << 10;

pub(super) struct SortedFile<'a> {
    writer: SstFileWriter<'a>,
    /// `None` where the system has no files in memory. RocksDB then writes to the disk itself.
    relay: Option<Relay>,
    /// The size of the keys and values so far.
    row_bytes: u64,
    relayed_row_bytes: u64,
}

struct Relay {
    memory: File,
    disk: BackgroundFile,
    moved_bytes: u64,
    piece: Vec<u8>,
}

impl<'a> SortedFile<'a> {
    pub fn create(path: &Path, options: &'a Options) -> io::Result<SortedFile<'a>> {
        let (relay, written_path) = match system::file_in_memory() {
            Some((memory, name)) => {
                let disk = BackgroundFile::new(File::create(path)?);
                (Some(Relay { memory, disk, moved_bytes: 0, piece: Vec::new() }), name)
            }
            None => (None, PathBuf::from(path)),
        };
        let writer = SstFileWriter::create(options);
        writer.open(written_path).map_err(io::Error::other)?;
        Ok(SortedFile { writer, relay, row_bytes: 0, relayed_row_bytes: 0 })
    }

    pub fn row_bytes(&self) -> u64 {
        self.row_bytes
    }

    /// Adds the next row in key order. `None` deletes it.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        match value {
            Some(value) => self.writer.put(key, value),
            None => self.writer.delete(key),
        }
        .map_err(io::Error::other)?;
        self.count(key.len() + value.map_or(0, <[u8]>::len))
    }

    /// Adds the next operand in key order.
    pub fn merge(&mut self, key: &[u8], operand: &[u8]) -> io::Result<()> {
        self.writer.merge(key, operand).map_err(io::Error::other)?;
        self.count(key.len() + operand.len())
    }

    /// Deletes every row from the first key up to the second.
    pub fn delete_range(&mut self, [start, end]: [&[u8]; 2]) -> io::Result<()> {
        self.writer.delete_range(start, end).map_err(io::Error::other)
    }

    #[inline]
    fn count(&mut self, bytes: usize) -> io::Result<()> {
        self.row_bytes += bytes as u64;
        if self.row_bytes - self.relayed_row_bytes < RELAY_ROW_BYTES {
            return Ok(());
        }
        self.relayed_row_bytes = self.row_bytes;
        self.relay.as_mut().map_or(Ok(()), Relay::move_on)
    }

    /// Ends the file, and syncs it.
    pub fn finish(mut self) -> io::Result<()> {
        self.writer.finish().map_err(io::Error::other)?;
        let Some(relay) = &mut self.relay else { return Ok(()) };
        relay.move_on()?;
        relay.disk.sync()
    }
}

impl Relay {
    /// RocksDB only appends, so what it has written is final.
    fn move_on(&mut self) -> io::Result<()> {
        self.piece.clear();
        self.moved_bytes += self.memory.read_to_end(&mut self.piece)? as u64;
        self.disk.write_all(&self.piece)?;
        system::free(&self.memory, self.moved_bytes);
        Ok(())
    }
}

/// Only memory and speed depend on these calls, so their errors are passed over.
#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::os::fd::AsRawFd;
    use std::path::PathBuf;

    use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};

    /// An empty file, and a path that opens it.
    pub fn file_in_memory() -> Option<(File, PathBuf)> {
        let file = File::from(memfd_create("sorted-file", MemfdFlags::CLOEXEC).ok()?);
        let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        path.exists().then_some((file, path))
    }

    /// Frees the memory of the file's first bytes.
    pub fn free(file: &File, bytes: u64) {
        let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, bytes);
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;
    use std::path::PathBuf;

    pub fn file_in_memory() -> Option<(File, PathBuf)> {
        None
    }

    pub fn free(_: &File, _: u64) {}
}
