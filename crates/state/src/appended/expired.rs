//! Row files whose rows have all expired. The oldest is dropped unread, if RocksDB has no rows under it.
//!
//! Otherwise it may hide one that lives longer, from a version of the application with a longer lifetime.
//! It is then folded.

use ledgerline_api::erased::{LedgerTime, TableId};

use crate::error::Result;
use crate::tables::Tables;

/// A file's deadlines may lie apart by one part in so many of the time until the last.
const LIFETIME_PARTS: u64 = 4;
/// RocksDB's rows are compacted at once only up to this size. Folds bring more of them to that by
/// its own compactions.
const MOST_PURGED_BYTES: u64 = 64 << 20;

/// The earliest and the latest of some deadlines.
type Deadlines = Option<[LedgerTime; 2]>;

#[inline]
pub(super) fn span(some: Deadlines, others: Deadlines) -> Deadlines {
    let both = some.zip(others).map(|([a, b], [c, d])| [a.min(c), b.max(d)]);
    both.or(some).or(others)
}

impl Tables {
    /// Whether a file's first rows would stay for too long after their time, if it took any more.
    pub(super) fn spans_long(&self, deadlines: Deadlines) -> bool {
        deadlines.is_some_and(|[first, last]| {
            last.0 - first.0 > last.0.saturating_sub(self.expiry.time().0) / LIFETIME_PARTS
        })
    }

    /// Gets rid of the oldest file or a piece of it, if all its rows have expired, and says whether it did.
    pub(super) fn drop_expired(&self, table: TableId) -> Result<bool> {
        let pile = self.appended.of(table);
        let has_expired = |state: &super::State| {
            let is_past = |[_, last]: [LedgerTime; 2]| last <= self.expiry.time();
            state.parts.first().is_some_and(|oldest| oldest.saved.deadlines.is_none_or(is_past))
        };
        let state = pile.state();
        if !self.expiry.applies_to(table) || !has_expired(&state) {
            return Ok(false);
        }
        let is_bare = || self.database.disk_bytes(table) == 0;
        // What RocksDB has from before the first file has most likely expired too.
        if (1..MOST_PURGED_BYTES).contains(&self.database.disk_bytes(table))
            && pile.folding.lock().next_purge <= state.parts[0].saved.number
        {
            pile.folding.lock().next_purge = state.next_number;
            self.database.compact(table);
        }
        let folding = pile.folding.lock();
        if folding.replacements > 0
            || !(is_bare() || planted!("an-expired-row-uncovers-an-older-one"))
        {
            drop(folding);
            return self.fold_some(table);
        }
        let _unwritten = pile.writing.lock();
        tracing::debug!(table = table.0, "dropping an expired row file");
        Ok(pile.edit(|state| has_expired(state).then(|| state.parts.remove(0))).is_some())
    }
}
