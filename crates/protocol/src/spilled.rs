//! Checking bytes that a node may have spilled to its disk.
//!
//! Spilled bytes are a mapped file. They look like any others, and are sliced and passed on as
//! such, but every read of them may come from the disk again. So whoever reads bytes that may be
//! spilled calls [`check`], and a reader that takes long calls it again before it lets out what it
//! has made of them. The address tells whether they are spilled. While nothing is, a check is one load.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;

/// A file that is mapped into memory, with the checksums of what was written to it.
pub trait SpillFile: Send + Sync {
    /// Its content.
    fn bytes(&self) -> &[u8];

    /// Returns only if this range reads as it was written. Otherwise it stops the node, and panics.
    fn check(&self, range: Range<usize>);
}

/// By their first addresses.
static FILES: RwLock<BTreeMap<usize, Arc<dyn SpillFile>>> = RwLock::new(BTreeMap::new());
static FILE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A file's bytes, which [`check`] knows of until this is dropped.
pub struct Spilled(Arc<dyn SpillFile>);

impl Spilled {
    /// `file` must not be empty.
    pub fn new(file: Arc<dyn SpillFile>) -> Spilled {
        let mut files = FILES.write().unwrap_or_else(PoisonError::into_inner);
        files.insert(file.bytes().as_ptr().addr(), file.clone());
        FILE_COUNT.store(files.len(), Ordering::Release);
        Spilled(file)
    }
}

impl AsRef<[u8]> for Spilled {
    fn as_ref(&self) -> &[u8] {
        self.0.bytes()
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let mut files = FILES.write().unwrap_or_else(PoisonError::into_inner);
        files.remove(&self.0.bytes().as_ptr().addr());
        FILE_COUNT.store(files.len(), Ordering::Release);
    }
}

/// Returns `bytes`, unless they are spilled and damaged. Then it stops the node, and panics.
///
/// It must not be called from within the application, where a panic would reject an event.
#[inline]
pub fn check(bytes: &[u8]) -> &[u8] {
    if FILE_COUNT.load(Ordering::Acquire) > 0 && !bytes.is_empty() {
        check_if_spilled(bytes);
    }
    bytes
}

/// The same bytes, for a reader that will not check them: a checked copy, if they are spilled.
pub fn in_memory(bytes: Bytes) -> Bytes {
    if FILE_COUNT.load(Ordering::Acquire) == 0 || find(&bytes).is_none() {
        return bytes;
    }
    let copy = Bytes::copy_from_slice(&bytes);
    check(&bytes);
    copy
}

/// Checks `bytes` before the first of the `items` that are read from them, and after the last.
pub fn checking<I>(bytes: &[u8], items: I) -> Checking<'_, I> {
    Checking { bytes: check(bytes), items }
}

/// What [`checking`] returns.
#[derive(Clone)]
pub struct Checking<'a, I> {
    bytes: &'a [u8],
    items: I,
}

impl<I: Iterator> Iterator for Checking<'_, I> {
    type Item = I::Item;

    #[inline]
    fn next(&mut self) -> Option<I::Item> {
        let item = self.items.next();
        if item.is_none() {
            check(std::mem::take(&mut self.bytes));
        }
        item
    }
}

#[cold]
fn check_if_spilled(bytes: &[u8]) {
    if let Some((start, file)) = find(bytes) {
        file.check(start..start + bytes.len());
    }
}

/// Where in which file `bytes` begin.
fn find(bytes: &[u8]) -> Option<(usize, Arc<dyn SpillFile>)> {
    let address = bytes.as_ptr().addr();
    let files = FILES.read().unwrap_or_else(PoisonError::into_inner);
    let (first, file) = files.range(..=address).next_back()?;
    (address - first < file.bytes().len()).then(|| (address - first, file.clone()))
}
