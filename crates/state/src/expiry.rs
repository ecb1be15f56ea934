//! Dropping expired rows, from RocksDB as it compacts and from the cache by sweeps.
//!
//! The engine decides by itself which rows have expired, so it cannot tell whether they are gone.
//! Here they count as expired only by the time of a complete checkpoint, which no replay goes behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId};
use parking_lot::Mutex;

/// Clones share the time.
#[derive(Clone)]
pub(super) struct Expiry(Arc<Shared>);

struct Shared {
    time: AtomicU64,
    /// By table.
    lifetimes: Vec<Option<Duration>>,
    /// By table, since when its cache has taken in rows without dropping any.
    swept: Mutex<Vec<Option<LedgerTime>>>,
}

impl Expiry {
    pub fn new(application: &Application) -> Expiry {
        let lifetimes: Vec<_> = application.tables().iter().map(|table| table.lifetime()).collect();
        let swept = Mutex::new(vec![None; lifetimes.len()]);
        Expiry(Arc::new(Shared { time: AtomicU64::new(0), lifetimes, swept }))
    }

    pub fn set_time(&self, time: LedgerTime) {
        self.0.time.store(time.0, Relaxed);
        for swept in self.0.swept.lock().iter_mut() {
            *swept = Some(swept.map_or(time, |swept| swept.min(time)));
        }
    }

    pub fn applies_to(&self, table: TableId) -> bool {
        self.0.lifetimes[usize::from(table.0)].is_some()
    }

    #[inline]
    pub fn may_drop(&self, table: TableId, stored: &[u8]) -> bool {
        self.applies_to(table) && self.time().has_expired(stored)
    }

    /// Whether to rebuild a table's cache now. Once in a lifetime keeps it within twice the live
    /// rows, and reads about as many rows as were written.
    pub fn begins_sweep(&self, table: TableId) -> bool {
        let (index, time) = (usize::from(table.0), self.time());
        let swept = &mut self.0.swept.lock()[index];
        let due = swept.zip(self.0.lifetimes[index]).map(|(swept, lifetime)| swept.plus(lifetime));
        let is_due = due.is_some_and(|due| due <= time);
        if is_due {
            *swept = Some(time);
        }
        is_due
    }

    fn time(&self) -> LedgerTime {
        LedgerTime(self.0.time.load(Relaxed))
    }
}
