//! Telling a new request from a forgotten one that had the same `Idempotency-Time`.
//!
//! A clock that is ahead lets in times that really come later, when their keys have been forgotten.
//! A lane cannot know which times those are, but they are its latest. So it keeps a small *trace* of
//! each of the requests with the latest times. A request that has none has never been ordered.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::RequestKey;
use super::times::Times;

/// How many traces a ledger keeps for each slot of keys.
pub(crate) const TRACES_PER_SLOT: usize = 4;
/// A trace has this many bits of the key, below the time. A false match only refuses a request.
const KEY_BITS: u32 = 20;
/// In the year 2527. Later times share its traces.
const LATEST_MS: u64 = u64::MAX >> KEY_BITS;

/// Every request that the lane has ordered with a time has a trace, or has its time in `untraced`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Traces {
    /// Sorted. Shared, as a lane's state is copied for each batch.
    latest: Arc<Vec<u64>>,
    untraced: Times,
}

impl Traces {
    /// No traces, after requests with these times.
    pub fn after(untraced: Times) -> Traces {
        Traces { latest: Arc::default(), untraced }
    }

    /// Whether no request with this key and time has been ordered.
    pub fn rule_out(&self, key: RequestKey, time_ms: u64) -> bool {
        !self.untraced.contains(time_ms) && self.latest.binary_search(&trace(key, time_ms)).is_err()
    }

    pub fn add(&mut self, key: RequestKey, time_ms: u64, most: usize) {
        let trace = trace(key, time_ms);
        let Err(index) = self.latest.binary_search(&trace) else { return };
        Arc::make_mut(&mut self.latest).insert(index, trace);
        self.keep_about(most);
    }

    /// Drops the earliest, but only several at a time.
    pub fn keep_about(&mut self, most: usize) {
        if self.latest.len() > most + most / 16 {
            let latest = Arc::make_mut(&mut self.latest);
            let dropped = latest.drain(..latest.len() - most).next_back();
            let last_ms = dropped.map(|it| it >> KEY_BITS).filter(|&it| it < LATEST_MS);
            self.untraced.add_spans(&[(0, last_ms.unwrap_or(u64::MAX))]);
        }
    }

    pub fn add_all(&mut self, others: &Traces) {
        self.untraced.add_all(&others.untraced);
        let latest = Arc::make_mut(&mut self.latest);
        latest.extend(&*others.latest);
        latest.sort_unstable();
        latest.dedup();
    }
}

/// A seal's entry differs from its request's key in these bits too.
fn trace(key: RequestKey, time_ms: u64) -> u64 {
    (time_ms.min(LATEST_MS) << KEY_BITS) | (key.0[1] % (1 << KEY_BITS))
}
