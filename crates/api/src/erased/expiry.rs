//! Expiry: the ledger's own time, and the deadline that ends each stored row of an expiring table.
//!
//! A row holds its deadline, not the time of its write. So whether it has expired depends on no
//! version of the application, and a row that some state store has dropped can never come back to
//! life.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::TableSchema;

const DEADLINE_BYTES: usize = size_of::<u64>();

/// How long a ledger has run, in milliseconds, as its order log says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LedgerTime(pub u64);

impl LedgerTime {
    /// When a ledger is created, and its starting rows count as written.
    pub const START: LedgerTime = LedgerTime(0);

    /// The time that much later, in whole milliseconds.
    #[must_use]
    pub fn plus(self, span: Duration) -> LedgerTime {
        LedgerTime(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Whether a stored row of an expiring table has expired by this time.
    #[inline]
    pub fn has_expired(self, stored: &[u8]) -> bool {
        LedgerTime::deadline_of(stored).is_none_or(|deadline| deadline <= self)
    }

    /// The deadline with which such a row ends.
    #[inline]
    pub fn deadline_of(stored: &[u8]) -> Option<LedgerTime> {
        stored.last_chunk().map(|&deadline| LedgerTime(u64::from_le_bytes(deadline)))
    }
}

/// For a table that does not expire, a row and its stored form are the same.
impl TableSchema {
    /// Turns a row that is written at this time into its stored form.
    #[inline]
    pub fn add_deadline(&self, row: &mut Vec<u8>, written: LedgerTime) {
        if let Some(lifetime) = self.lifetime() {
            row.extend_from_slice(&written.plus(lifetime).0.to_le_bytes());
        }
    }

    /// The row in a stored form, unless it has expired by `now`.
    #[inline]
    pub fn live_row<'a>(&self, stored: &'a [u8], now: LedgerTime) -> Option<&'a [u8]> {
        match self.lifetime() {
            None => Some(stored),
            Some(_) if now.has_expired(stored) => None,
            Some(_) => Some(&stored[..stored.len() - DEADLINE_BYTES]),
        }
    }
}
