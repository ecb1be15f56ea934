//! The finished files of an embedded order log, which can serve their producers' batches to topics.
//!
//! A checkpoint gives such a file a second name among its segments, and its blocks only say where in it
//! their batches lie. So a record reaches the disk once. Batches are matched by their content.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Each batch is read back by itself, which for a smaller one is too slow.
const LEAST_BATCH_BYTES: usize = 8 << 10;

/// Tells a batch from any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BatchKey {
    /// Its XXH3.
    pub checksum: u64,
    /// Its length.
    pub bytes: usize,
}

impl BatchKey {
    /// `None` if the batch is too small to be lent.
    pub fn of(batch: &[u8]) -> Option<BatchKey> {
        let key = || BatchKey { checksum: xxh3_64(batch), bytes: batch.len() };
        (batch.len() >= LEAST_BATCH_BYTES).then(key)
    }
}

/// A file that is never written again.
pub struct Lender {
    /// Where it is, until its log retires it.
    pub path: PathBuf,
    /// Its length.
    pub bytes: u64,
    /// The XXH3 of all of it.
    pub checksum: u64,
    /// Where each of its batches begins.
    pub positions: HashMap<BatchKey, u64>,
}

/// Those of one process. Its log adds and removes them.
#[derive(Default)]
pub struct Lenders(Mutex<Vec<Arc<Lender>>>);

impl Lenders {
    /// Adds one, unless it has nothing to lend.
    pub fn add(&self, lender: Lender) {
        self.0.lock().extend((!lender.positions.is_empty()).then(|| Arc::new(lender)));
    }

    /// Removes the one at this path, if there is one.
    pub fn remove(&self, path: &Path) {
        self.0.lock().retain(|lender| lender.path != path);
    }

    /// Removes them all, as their log has closed.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// All that there are now.
    pub fn all(&self) -> Vec<Arc<Lender>> {
        self.0.lock().clone()
    }
}
