//! Bytes that a node may have spilled to its disk.
//!
//! Spilled bytes are a mapped file, so every read of them may come from the disk again. They
//! therefore travel as a [`Spillable`], which lets nobody read them unchecked. The address tells
//! whether they are spilled. While nothing is, a check is one load.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes that may be spilled. Reading damaged ones stops the node, and panics. So they must not be
/// read from within the application, where a panic would reject an event.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spillable(Bytes);

impl Spillable {
    /// How many there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A part of them, which is no copy.
    pub fn slice(&self, range: Range<usize>) -> Spillable {
        Spillable(self.0.slice(range))
    }

    /// Checks them before `read` runs, and again before what it has made of them gets out.
    #[inline]
    pub fn read<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        let made = read(check(&self.0));
        check(&self.0);
        made
    }

    /// As [`read`](Self::read), for several at once.
    pub fn read_all<'a, T>(
        all: impl IntoIterator<Item = &'a Spillable>,
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let all = Vec::from_iter(all.into_iter().map(|it| check(&it.0)));
        let made = read(&all);
        all.into_iter().for_each(|bytes| _ = check(bytes));
        made
    }

    /// Checks them before the first of the items that are read from them, and after the last.
    pub fn items<'a, I>(&'a self, items: impl FnOnce(&'a [u8]) -> I) -> Checking<'a, I> {
        Checking { bytes: &self.0, items: items(check(&self.0)) }
    }

    /// Checks only a small part, which must be used at once.
    #[inline]
    pub fn part(&self, range: Range<usize>) -> &[u8] {
        check(&self.0[range])
    }

    /// Whether both are the very same bytes, and not just equal.
    pub fn is_same(&self, other: &Spillable) -> bool {
        std::ptr::eq(&self.0[..], &other.0[..])
    }

    /// Where a part of them begins.
    #[inline]
    pub fn start_of(&self, part: &[u8]) -> usize {
        part.as_ptr().addr() - self.0.as_ptr().addr()
    }

    /// A part of them that is sure to stay as it is: a checked copy if they are spilled.
    pub fn copy_of(&self, part: &[u8]) -> Bytes {
        Spillable(self.0.slice_ref(part)).into_memory()
    }

    /// Whether they are in a file, and so take no memory.
    pub fn is_spilled(&self) -> bool {
        FILE_COUNT.load(Ordering::Acquire) > 0 && find(&self.0).is_some()
    }

    /// For a reader that may keep them for long: a checked copy if they are spilled, and else themselves.
    pub fn into_memory(self) -> Bytes {
        if !self.is_spilled() {
            return self.0;
        }
        self.read(Bytes::copy_from_slice)
    }

    /// Checks them once, for work that no closure can span, such as that of several threads.
    pub fn open(&self) -> Opened {
        check(&self.0);
        Opened(self.0.clone())
    }

    /// While `decode` reads `message`, a `Spillable` that it finds is a slice of that, and no copy.
    pub(crate) fn slicing<T>(message: &Bytes, decode: impl FnOnce() -> T) -> T {
        MESSAGE.set(Some(message.clone()));
        let decoded = decode();
        MESSAGE.take();
        decoded
    }
}

// serde has no way to hand a field the buffer that it is read from.
thread_local!(static MESSAGE: RefCell<Option<Bytes>> = const { RefCell::new(None) });

impl<T: Into<Bytes>> From<T> for Spillable {
    fn from(bytes: T) -> Spillable {
        Spillable(bytes.into())
    }
}

impl Serialize for Spillable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.read(|bytes| serializer.serialize_bytes(bytes))
    }
}

impl<'a> Deserialize<'a> for Spillable {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Spillable, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let slice = MESSAGE.with_borrow(|message| Some(message.as_ref()?.slice_ref(bytes)));
        Ok(Spillable(slice.unwrap_or_else(|| Bytes::copy_from_slice(bytes))))
    }
}

/// What [`Spillable::open`] returns. Its holder [checks it again](Opened::check_again) when the
/// work is done.
#[derive(Clone)]
pub struct Opened(Bytes);

impl Opened {
    /// The part of it that `part` is.
    pub fn slice_ref(&self, part: &[u8]) -> Opened {
        Opened(self.0.slice_ref(part))
    }

    /// Returns only if it still reads as it was written.
    pub fn check_again(&self) {
        check(&self.0);
    }
}

impl Deref for Opened {
    type Target = Bytes;

    #[inline]
    fn deref(&self) -> &Bytes {
        &self.0
    }
}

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

/// A file's bytes, which a [`Spillable`] is checked against until this is dropped.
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
#[inline]
fn check(bytes: &[u8]) -> &[u8] {
    if FILE_COUNT.load(Ordering::Acquire) > 0 && !bytes.is_empty() {
        check_if_spilled(bytes);
    }
    bytes
}

/// What [`Spillable::items`] returns.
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
