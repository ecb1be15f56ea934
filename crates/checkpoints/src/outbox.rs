//! Files that wait on a node's disk while the checkpoint store is down. This process reads them as
//! if they were in the store.
//!
//! A restarted node computes them again, so they share a file without a name, which is never synced.
//! Their places and checksums stay in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::objects::Objects;
use super::results::ResultsSegment;
use super::uploads::Uploads;
use super::{CheckpointStoreError, Result};

/// A tenth of the disk, up to this much, is left to the tables and to the epochs under way.
const MOST_RESERVED_BYTES: u64 = 4 << 30;

/// The parcels that have not been dropped.
#[derive(Clone, Default)]
pub(super) struct Outbox(Arc<Mutex<Vec<Weak<Parcel>>>>);

/// One part's files.
pub(super) struct Parcel {
    dir: PathBuf,
    file: File,
    places: Mutex<BTreeMap<String, Place>>,
    /// Set once all files are there.
    pub results: OnceLock<Vec<ResultsSegment>>,
}

#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    bytes: usize,
    checksum: u64,
    is_uploaded: bool,
}

impl Outbox {
    /// An empty parcel in `dir`, unless that disk is nearly full. This blocks.
    pub fn new_parcel(&self, dir: &Path) -> Result<Arc<Parcel>> {
        let open = || {
            std::fs::create_dir_all(dir)?;
            let disk = rustix::fs::statvfs(dir)?;
            let reserved_bytes = MOST_RESERVED_BYTES.min(disk.f_blocks * disk.f_frsize / 10);
            if disk.f_bavail * disk.f_frsize < reserved_bytes {
                return Err(io::Error::other("that disk is nearly full"));
            }
            tempfile::tempfile_in(dir)
        };
        let file = open().map_err(|error| cannot_write(dir, &error))?;
        let (places, results) = Default::default();
        let parcel = Arc::new(Parcel { dir: dir.into(), file, places, results });
        let parcels = &mut *self.0.lock();
        parcels.retain(|parcel| parcel.strong_count() > 0);
        parcels.push(Arc::downgrade(&parcel));
        Ok(parcel)
    }

    pub fn parcels(&self) -> Vec<Arc<Parcel>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn holding(&self, path: &str) -> Option<Arc<Parcel>> {
        self.parcels().into_iter().rfind(|parcel| parcel.places.lock().contains_key(path))
    }
}

/// All of these block.
impl Parcel {
    pub fn add(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let checksum = xxh3_64(bytes);
        let offset = {
            let places = &mut *self.places.lock();
            let offset = places.values().map(|it| it.offset + it.bytes as u64).max().unwrap_or(0);
            places.insert(
                path.into(),
                Place { offset, bytes: bytes.len(), checksum, is_uploaded: false },
            );
            offset
        };
        self.file.write_all_at(bytes, offset).map_err(|error| cannot_write(&self.dir, &error))
    }

    /// Sends the files whose paths begin with `prefix` to the store, unless it has done so before.
    pub fn upload(&self, objects: &Objects, prefix: &str) -> Result<()> {
        let mut due = self.places.lock().clone();
        due.retain(|path, place| path.starts_with(prefix) && !place.is_uploaded);
        let mut uploads = Uploads::new(objects);
        due.keys().try_for_each(|path| uploads.send(path.clone(), self.read(path)?))?;
        uploads.finish()?;
        self.places
            .lock()
            .iter_mut()
            .for_each(|(path, it)| it.is_uploaded |= due.contains_key(path));
        Ok(())
    }

    /// Some of a file that it holds. Whoever reads ranges has checksums for them.
    pub fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes> {
        let offset = self.places.lock()[path].offset + range.start;
        let mut content = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut content, offset).map(|()| content.into())
    }

    /// A file that it holds.
    pub fn read(&self, path: &str) -> Result<Bytes> {
        let Place { offset, bytes, checksum, .. } = self.places.lock()[path];
        let mut content = vec![0; bytes];
        if self.file.read_exact_at(&mut content, offset).is_err() || xxh3_64(&content) != checksum {
            return Err(CheckpointStoreError::Refused(format!(
                "a checkpoint that waited in {} is damaged. Check that disk, then restart this \
                 node, which will compute it again",
                self.dir.display()
            )));
        }
        Ok(content.into())
    }
}

fn cannot_write(dir: &Path, error: &io::Error) -> CheckpointStoreError {
    CheckpointStoreError::Refused(format!(
        "cannot keep a checkpoint in {}: {error}. Events wait once the memory is full; bring the \
         checkpoint store back, or make room on that disk",
        dir.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_read_until_its_parcel_is_dropped_and_never_when_damaged() {
        let (outbox, dir) = (Outbox::default(), tempfile::tempdir().unwrap());
        let parcel = outbox.new_parcel(dir.path()).unwrap();
        parcel.add("first", b"one").and_then(|()| parcel.add("second", b"two")).unwrap();
        assert_eq!(outbox.holding("second").unwrap().read("second").unwrap(), "two");

        parcel.file.write_all_at(b"x", 4).unwrap();
        assert_eq!(parcel.read("first").unwrap(), "one");
        assert!(parcel.read("second").unwrap_err().to_string().contains("is damaged"));
        drop(parcel);
        assert!(outbox.holding("first").is_none());
    }
}
