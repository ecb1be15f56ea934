//! Keeping a node within its memory, whatever takes it.
//!
//! Every queue and buffer has a [share](ledgerline_config::Budget), but no sum of them foresees
//! what the allocator wastes. So the process's own size is measured, and the one thing that can be
//! dropped at any moment, the state store's cache, gives way by as much as is needed. It grows back
//! slowly. If the bound is near, the engine, which causes nearly all growth, waits while the cache
//! shrinks.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

use crate::state_stores::StateStores;

/// The cache always keeps 1/N of the node's memory, because the node makes almost no progress
/// without one.
const LEAST_CACHE_PARTS: u64 = 16;
/// While rows are large, the cache leaves this much of its share free, because they can fill memory
/// between two reports.
const LARGE_ROWS_BYTES: u64 = 384 << 20;
/// The cache grows back by 1/N of the node's memory at each report.
const GROWTH_PARTS: u64 = 4096;
/// The cache shrinks by at least 1/N of the node's memory, so that it need not shrink again at
/// once.
const LEAST_SHRINKING_PARTS: u64 = 64;
/// About what a busy node can take between two reports, and while its cache shrinks.
const HEADROOM_BYTES: u64 = 384 << 20;

/// Where a process that is nothing but a node reports its size.
#[derive(Clone)]
pub struct MemoryGauge {
    bound_bytes: u64,
    state_stores: Arc<OnceLock<Weak<StateStores>>>,
    /// Held while the engine is to wait.
    brake: Arc<Mutex<()>>,
    /// Whether large rows were seen since the last report.
    has_large_rows: Arc<AtomicBool>,
    /// Whether the process was near its bound at the last report.
    is_full: Arc<AtomicBool>,
}

impl MemoryGauge {
    pub(crate) fn new(bound_bytes: u64) -> MemoryGauge {
        let (state_stores, brake, has_large_rows, is_full) = Default::default();
        MemoryGauge { bound_bytes, state_stores, brake, has_large_rows, is_full }
    }

    pub(crate) fn govern(&self, state_stores: &Arc<StateStores>) {
        self.state_stores.get_or_init(|| Arc::downgrade(state_stores));
    }

    /// Large rows are being fetched or spilled. They could fill the whole cache between two reports.
    pub(crate) fn note_large_rows(&self) {
        self.has_large_rows.store(true, Relaxed);
    }

    /// Shrinks the resident tables and the caches to this size, from which they grow back with later
    /// reports. This blocks.
    pub fn limit_caches(&self, most_bytes: u64) {
        self.state_stores.get().and_then(Weak::upgrade).inspect(|it| it.limit_caches(most_bytes));
    }

    /// Blocks while room is being made, if it is urgent.
    pub(crate) fn wait_for_room(&self) {
        drop(self.brake.lock());
    }

    /// Whether the process is near its bound, even after the allocator has given back what it can.
    pub(crate) fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Above this size, the allocator should give back what it can.
    pub fn high_bytes(&self) -> u64 {
        self.bound_bytes - HEADROOM_BYTES.clamp(self.bound_bytes / 8, self.bound_bytes / 4)
    }

    /// Takes the process's size, ten times a second and whenever it has grown too far. If that is [high](Self::high_bytes), this
    /// blocks while it makes room: first by `give_back`, which is to have the allocator return its
    /// free memory and to measure again, and then in the cache.
    pub fn report(&self, resident_bytes: u64, mut give_back: impl FnMut() -> u64) {
        let (high_bytes, state_stores) =
            (self.high_bytes(), self.state_stores.get().and_then(Weak::upgrade));
        if self.has_large_rows.swap(false, Relaxed) {
            let most_bytes = (self.bound_bytes / 2).saturating_sub(LARGE_ROWS_BYTES);
            self.limit_caches(most_bytes.max(self.bound_bytes / LEAST_CACHE_PARTS));
        }
        if resident_bytes <= high_bytes {
            self.is_full.store(false, Relaxed);
            return state_stores.map_or((), |it| it.grow_caches(self.bound_bytes / GROWTH_PARTS));
        }
        let excess_bytes = give_back().saturating_sub(high_bytes);
        self.is_full.store(excess_bytes > (self.bound_bytes - high_bytes) / 4, Relaxed);
        let Some(state_stores) = state_stores.filter(|_| excess_bytes > 0) else { return };
        // A single live byte keeps a whole huge page resident. If the system refuses this, the
        // cache shrinks further instead.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        let is_urgent = excess_bytes > (self.bound_bytes - high_bytes) / 8;
        let _brake = is_urgent.then(|| self.brake.lock());
        let by_bytes = excess_bytes.max(self.bound_bytes / LEAST_SHRINKING_PARTS);
        if state_stores.shrink_caches(by_bytes, self.bound_bytes / LEAST_CACHE_PARTS) {
            give_back();
        }
    }
}
