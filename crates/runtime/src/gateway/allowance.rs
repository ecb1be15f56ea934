//! The bound on the memory of answers, whose size nobody knows when a request is let in.
//!
//! Admission reserves a typical size. What an answer takes beyond that comes out of a pool of its
//! own, so that large answers never cost an ordinary request its results.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What one answer may take. It holds its share of the pool until it is dropped.
pub struct Allowance {
    typical_bytes: usize,
    most_extra_bytes: usize,
    extra: Mutex<OwnedSemaphorePermit>,
}

impl Allowance {
    /// An answer may take `typical_bytes`, and draws on `pool` for any more.
    pub fn new(typical_bytes: usize, pool: &Arc<Semaphore>) -> Arc<Allowance> {
        Allowance::capped(typical_bytes, pool, usize::MAX)
    }

    /// The same, but it draws at most `most_extra_bytes`, however much the pool has.
    pub fn capped(
        typical_bytes: usize,
        pool: &Arc<Semaphore>,
        most_extra_bytes: usize,
    ) -> Arc<Allowance> {
        let nothing = pool.clone().try_acquire_many_owned(0).expect("the pool is never closed");
        Arc::new(Allowance { typical_bytes, most_extra_bytes, extra: Mutex::new(nothing) })
    }

    /// Makes room for an answer of this size in all, if there is any.
    #[inline]
    pub fn covers(&self, bytes: usize) -> bool {
        bytes <= self.typical_bytes || self.grow_to(bytes - self.typical_bytes, 0)
    }

    /// The same, but it never takes the last `left_bytes` of the pool. All who must leave those
    /// share that lock, so that no two of them count on the same free bytes.
    #[inline]
    pub fn covers_leaving(&self, bytes: usize, left_bytes: &Mutex<usize>) -> bool {
        if bytes <= self.typical_bytes {
            return true;
        }
        let left_bytes = left_bytes.lock();
        self.grow_to(bytes - self.typical_bytes, *left_bytes)
    }

    fn grow_to(&self, extra_bytes: usize, left_bytes: usize) -> bool {
        if extra_bytes > self.most_extra_bytes {
            return false;
        }
        let mut extra = self.extra.lock();
        let missing = extra_bytes.saturating_sub(extra.num_permits());
        // Taking them first and giving them back would turn away whoever asks in between.
        if missing > extra.semaphore().available_permits().saturating_sub(left_bytes) {
            return false;
        }
        let missing = u32::try_from(missing).unwrap_or(u32::MAX);
        let more = extra.semaphore().clone().try_acquire_many_owned(missing);
        more.map(|more| extra.merge(more)).is_ok()
    }
}
