//! A table's saved filter: the fingerprint of every key that was written, in a file that only grows.
//!
//! A filter of any size can be built from it, and a checkpoint adds only five bytes for each row.
//!
//! ```text
//! file   = block*
//! block  = section u8, count u16, checksum of the fingerprints u64, fingerprint*
//! ```
//!
//! Integers are little-endian and checksums are XXH3. The state store's label has the file's
//! [`Extent`], whose digest covers every header in turn. So a file counts only with its own label.
//! What follows may be lost, as a restore writes the rows after the label's checkpoint again.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use ledgerline_support::disk::BackgroundFile;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::SECTIONS;
use super::bloom::{Bloom, FINGERPRINT_BYTES};
use super::built::Built;

const HEADER_BYTES: usize = 11;

/// How much of the file counts, and what is in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub bytes: u64,
    pub(super) digest: u64,
}

impl Extent {
    fn pass(&mut self, header: &[u8], count: usize) {
        self.bytes += (HEADER_BYTES + count * FINGERPRINT_BYTES) as u64;
        self.digest = xxh3_64_with_seed(header, self.digest);
    }
}

pub(super) struct Log {
    path: PathBuf,
    pub extent: Extent,
    /// It is open only while it has writes that are not synced.
    unsynced: Option<BackgroundFile>,
}

impl Log {
    pub fn new(path: PathBuf, extent: Option<Extent>) -> Log {
        let mut log = Log { path, extent: extent.unwrap_or_default(), unsynced: None };
        let _end = extent.map(|_| log.take_in_tail());
        log
    }

    /// Keeps the intact blocks that follow the extent, as their rows may be in RocksDB.
    fn take_in_tail(&mut self) -> io::Result<()> {
        let mut file = self.open()?;
        file.seek_relative(self.extent.bytes as i64)?;
        // The next label will vouch for them.
        file.get_ref().sync_data()?;
        let mut extent = self.extent;
        loop {
            read_block(&mut file, &mut extent, |_| true)?;
            self.extent = extent;
        }
    }

    fn open(&self) -> io::Result<BufReader<File>> {
        Ok(BufReader::with_capacity(1024, File::open(&self.path)?))
    }

    pub fn clear(&mut self) {
        (self.extent, self.unsynced) = Default::default();
        // What stays is cut off by the next write.
        let _ = std::fs::remove_file(&self.path);
        (0..SECTIONS).for_each(|section| _ = std::fs::remove_file(self.built_path(section)));
    }

    /// Where a section is kept as it was [built](super::built).
    pub fn built_path(&self, section: usize) -> PathBuf {
        self.path.with_extension(section.to_string())
    }

    /// A section as it was kept, with the keys since then, if it is intact and its size `fits`.
    pub fn resume(&self, section: usize, fits: impl Fn(u64) -> bool) -> Option<Bloom> {
        let path = self.built_path(section);
        let built = Built::open(&path).ok().filter(|built| fits(built.bits));
        let resumed = built.and_then(|built| {
            let (from, bloom) = (built.extent, built.read(section).ok()?);
            self.read(section, from, |later| bloom.insert_all(later)).ok().map(|()| bloom)
        });
        if resumed.is_none() {
            let _ = std::fs::remove_file(path);
        }
        resumed
    }

    /// Adds fingerprints by section, fewer than 65,536 in each. After an error it must be cleared.
    pub fn append(&mut self, sections: &[Vec<u64>]) -> io::Result<()> {
        let (offset, mut blocks) = (self.extent.bytes, Vec::new());
        let file = match &mut self.unsynced {
            Some(file) => file,
            closed => {
                let file = File::options().append(true).create(true).open(&self.path)?;
                file.set_len(offset)?;
                closed.insert(BackgroundFile::new(file))
            }
        };
        for (section, fingerprints) in (0u8..).zip(sections).filter(|it| !it.1.is_empty()) {
            let count = u16::try_from(fingerprints.len()).expect("a block is small");
            let mut body = Vec::with_capacity(fingerprints.len() * FINGERPRINT_BYTES);
            for fingerprint in fingerprints {
                body.extend_from_slice(&fingerprint.to_le_bytes()[..FINGERPRINT_BYTES]);
            }
            let header = [&[section][..], &count.to_le_bytes(), &xxh3_64(&body).to_le_bytes()];
            let header = header.concat();
            self.extent.pass(&header, fingerprints.len());
            blocks.extend_from_slice(&header);
            blocks.extend_from_slice(&body);
        }
        file.write_all(&blocks)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.unsynced.take().map_or(Ok(()), |mut file| file.sync())
    }

    /// Gives `each` the fingerprints of one section that follow `seen`. They count only if this
    /// then succeeds.
    pub fn read(
        &self,
        section: usize,
        mut seen: Extent,
        mut each: impl FnMut(&[u64]),
    ) -> io::Result<()> {
        if self.extent == seen {
            return Ok(());
        }
        let mut file = self.open()?;
        file.seek(SeekFrom::Start(seen.bytes))?;
        while seen.bytes < self.extent.bytes {
            each(&read_block(&mut file, &mut seen, |of| usize::from(of) == section)?);
        }
        match seen == self.extent {
            true => Ok(()),
            false => Err(io::Error::other("it is not the one that the label names")),
        }
    }
}

/// Passes the next block, and returns its fingerprints if its section is wanted.
fn read_block(
    file: &mut BufReader<File>,
    seen: &mut Extent,
    is_wanted: impl Fn(u8) -> bool,
) -> io::Result<Vec<u64>> {
    let mut header = [0; HEADER_BYTES];
    file.read_exact(&mut header)?;
    let [section, low, high, checksum @ ..] = header;
    let count = usize::from(u16::from_le_bytes([low, high]));
    seen.pass(&header, count);
    if !is_wanted(section) {
        return file.seek_relative((count * FINGERPRINT_BYTES) as i64).map(|()| Vec::new());
    }
    let mut body = vec![0; count * FINGERPRINT_BYTES];
    file.read_exact(&mut body)?;
    if xxh3_64(&body) != u64::from_le_bytes(checksum) {
        return Err(io::Error::other("a block fails its checksum"));
    }
    let widen = |&[a, b, c, d, e]: &[u8; 5]| u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]);
    Ok(body.as_chunks().0.iter().map(widen).collect())
}
