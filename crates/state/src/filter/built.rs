//! A section of a large filter as it was in memory, so that a start adds only the log's later keys.
//! Adding a key takes 15 ns, and reading its bits back about 3.
//!
//! ```text
//! file = magic, the log's bytes u64, the log's digest u64, the filter's blocks, checksum u64
//! ```
//!
//! It is only a cache, and is never synced. It counts if its checksum holds, and the log goes on
//! from its [`Extent`].

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use ledgerline_support::disk::BackgroundFile;
use xxhash_rust::xxh3::Xxh3;

use super::bloom::Bloom;
use super::log::Extent;

const MAGIC: [u8; 8] = *b"LLBITS\x01\x00";
const HEADER_BYTES: usize = 24;

/// An open file, and what its header says.
pub(super) struct Built {
    file: File,
    /// It has every key of the log up to here.
    pub extent: Extent,
    pub bits: u64,
}

impl Built {
    pub fn open(path: &Path) -> io::Result<Built> {
        let (mut file, mut header) = (File::open(path)?, [[0; 8]; 3]);
        file.read_exact(header.as_flattened_mut())?;
        let [MAGIC, bytes, digest] = header else { return Err(io::ErrorKind::InvalidData.into()) };
        let extent =
            Extent { bytes: u64::from_le_bytes(bytes), digest: u64::from_le_bytes(digest) };
        let bits = file.metadata()?.len().saturating_sub(HEADER_BYTES as u64 + 8) * 8;
        Ok(Built { file, extent, bits })
    }

    pub fn read(mut self, section: usize) -> io::Result<Bloom> {
        let (mut hasher, mut checksum) = (Xxh3::with_seed(section as u64), [0; 8]);
        hasher.update(&header(self.extent));
        let bloom = Bloom::read(self.bits, |bytes| {
            self.file.read_exact(bytes).inspect(|()| hasher.update(bytes))
        })?;
        self.file.read_exact(&mut checksum)?;
        match hasher.digest() == u64::from_le_bytes(checksum) {
            true => Ok(bloom),
            false => Err(io::Error::other("it fails its checksum")),
        }
    }

    /// Keys may be added to `bloom` meanwhile.
    pub fn write(path: &Path, section: usize, extent: Extent, bloom: &Bloom) -> io::Result<()> {
        let (mut file, mut hasher) =
            (BackgroundFile::new(File::create(path)?), Xxh3::with_seed(section as u64));
        let mut put = |bytes: &[u8]| file.write_all(bytes).inspect(|()| hasher.update(bytes));
        put(&header(extent))
            .and_then(|()| bloom.write(put))
            .and_then(|()| file.write_all(&hasher.digest().to_le_bytes()))
            .and_then(|()| file.flush())
            .inspect_err(|_| _ = fs::remove_file(path))
    }
}

fn header(Extent { bytes, digest }: Extent) -> Vec<u8> {
    [MAGIC, bytes.to_le_bytes(), digest.to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::AtomicBool;

    use ledgerline_api::erased::TableId;

    use super::*;
    use crate::filter::{Filters, SavedFilter};

    fn key(number: u32) -> Vec<u8> {
        [&[0; 3][..], &number.to_le_bytes()].concat()
    }

    fn open(folder: &Path, saved: &[SavedFilter]) -> Filters {
        let filters = Filters::new(folder, 7, saved);
        filters.fit(1 << 30, 1);
        filters
    }

    fn add(filters: &Filters, numbers: Range<u32>) -> Vec<SavedFilter> {
        let mut adder = filters.adder(TableId(0));
        numbers.for_each(|number| adder.push(&key(number), true));
        adder.flush();
        filters.fit(1 << 30, 1);
        filters.save()
    }

    /// A folder whose sections have `first`, and whose log has `later` too.
    fn folder_with(first: Range<u32>, later: Range<u32>) -> (tempfile::TempDir, Vec<SavedFilter>) {
        let folder = tempfile::tempdir().unwrap();
        let filters = open(folder.path(), &[SavedFilter::of_empty_table()]);
        add(&filters, first);
        filters.keep_built(TableId(0), 0, &AtomicBool::new(false));
        let saved = add(&filters, later);
        (folder, saved)
    }

    #[track_caller]
    fn assert_holds(filters: &Filters, numbers: Range<u32>) {
        let is_ruled_out = |&number: &u32| filters.blooms.rule_out(&[&key(number)])[0];
        assert_eq!(numbers.filter(is_ruled_out).count(), 0);
        assert!((900_000..901_000).filter(is_ruled_out).count() > 990);
    }

    #[test]
    fn a_start_reads_only_the_keys_after_its_built_sections() {
        let (folder, saved) = folder_with(0..50_000, 50_000..52_000);
        let mut log = File::options().write(true).open(folder.path().join("0")).unwrap();
        log.write_all(&vec![0; 200_000]).unwrap();
        assert_holds(&open(folder.path(), &saved), 0..52_000);
    }

    #[test]
    fn a_damaged_short_or_foreign_section_is_built_again() {
        let (folder, saved) = folder_with(0..50_000, 50_000..52_000);
        let (other, _) = folder_with(100_000..150_000, 0..0);
        let (ahead, _) = folder_with(100_000..155_000, 0..0);
        let path = |name: &str| folder.path().join(name);
        fs::copy(other.path().join("0.0"), path("0.0")).unwrap();
        fs::copy(ahead.path().join("0.1"), path("0.1")).unwrap();
        let mut bytes = fs::read(path("0.2")).unwrap();
        bytes[100..2000].fill(0);
        fs::write(path("0.2"), &bytes).unwrap();
        let bytes = fs::read(path("0.3")).unwrap();
        fs::write(path("0.3"), &bytes[..bytes.len() - 64]).unwrap();
        fs::copy(path("0.5"), path("0.4")).unwrap();
        assert_holds(&open(folder.path(), &saved), 0..52_000);
    }
}
