//! A row on its way from one [track](crate::executor::tracks) to others.
//!
//! A small row travels in one cache line, and by plain stores, for which its giver need not wait.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

const WORDS: usize = 4;
const GIVEN: u64 = 1;
const CHANGED: u64 = 2;
const PRESENT: u64 = 4;
const LENGTH_SHIFT: u32 = 8;

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct HandOver {
    /// The flags and the row's length. It is stored last.
    head: AtomicU64,
    small: [AtomicU64; WORDS],
    large: OnceLock<Box<[u8]>>,
}

impl HandOver {
    /// Gives a row's value, once, and says whether any transaction has changed it. Returns how many
    /// bytes it had to allocate.
    #[inline]
    pub fn give(&self, value: Option<&[u8]>, is_changed: bool) -> usize {
        let (bytes, mut words) = (value.unwrap_or_default(), [[0; 8]; WORDS]);
        match words.as_flattened_mut().get_mut(..bytes.len()) {
            Some(room) => room.copy_from_slice(bytes),
            None => _ = self.large.set(bytes.into()),
        }
        for (place, word) in self.small.iter().zip(words) {
            place.store(u64::from_ne_bytes(word), Relaxed);
        }
        let flags = GIVEN + CHANGED * u64::from(is_changed) + PRESENT * u64::from(value.is_some());
        self.head.store((bytes.len() as u64) << LENGTH_SHIFT | flags, Release);
        if bytes.len() > size_of_val(&words) { bytes.len() } else { 0 }
    }

    #[inline]
    pub fn is_given(&self) -> bool {
        self.head.load(Acquire) & GIVEN != 0
    }

    /// Shows what has been given.
    #[inline]
    pub fn take<T>(&self, look: impl FnOnce(Option<&[u8]>, bool) -> T) -> T {
        let head = self.head.load(Acquire);
        let words = self.small.each_ref().map(|word| word.load(Relaxed).to_ne_bytes());
        let small = words.as_flattened().get(..(head >> LENGTH_SHIFT) as usize);
        let bytes = small.unwrap_or_else(|| self.large.get().expect("it was given"));
        let is_changed = head & CHANGED != 0 && !planted!("a-hand-over-forgets-the-change");
        look((head & PRESENT != 0).then_some(bytes), is_changed)
    }
}
