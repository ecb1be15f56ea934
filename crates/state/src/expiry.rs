//! Dropping expired rows as RocksDB compacts, or with their row file. In the cache they age like any others.
//!
//! The engine decides by itself which rows have expired, so it cannot tell whether they are gone.
//! Here they count as expired only by the time of a complete checkpoint, which no replay goes behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use ledgerline_api::Application;
use ledgerline_api::erased::{LedgerTime, TableId};

/// Clones share the time.
#[derive(Clone)]
pub(super) struct Expiry(Arc<Shared>);

struct Shared {
    time: AtomicU64,
    /// By table.
    applies: Vec<bool>,
    timer_tables: Vec<TableId>,
}

impl Expiry {
    pub fn new(application: &Application) -> Expiry {
        let applies = application.tables().iter().map(|it| it.lifetime().is_some()).collect();
        let timer_tables = application.timer_tables().collect();
        Expiry(Arc::new(Shared { time: AtomicU64::new(0), applies, timer_tables }))
    }

    pub fn set_time(&self, time: LedgerTime) {
        self.0.time.store(time.0, Relaxed);
    }

    pub fn applies_to(&self, table: TableId) -> bool {
        self.0.applies[usize::from(table.0)]
    }

    /// Whether a table's rows go when their time comes, as they expire or are timers.
    pub fn goes_by_time(&self, table: TableId) -> bool {
        self.applies_to(table) || self.holds_timers(table)
    }

    pub fn holds_timers(&self, table: TableId) -> bool {
        self.0.timer_tables.contains(&table)
    }

    #[inline]
    pub fn may_drop(&self, table: TableId, stored: &[u8]) -> bool {
        self.applies_to(table) && self.time().has_expired(stored)
    }

    pub fn time(&self) -> LedgerTime {
        LedgerTime(self.0.time.load(Relaxed))
    }
}
