//! The digest that a batch's receipt holds.

use ledgerline_protocol::Digest;
use ledgerline_protocol::results::EventResult;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Takes a batch's outcomes, in their order.
///
/// Each is hashed with its position and added, so the digest does not depend on how the work was
/// divided. Older batches chain them.
pub(super) struct OutcomeDigest {
    values: u64,
    names: u64,
    sums: bool,
}

impl OutcomeDigest {
    /// Begins with the digest of the batch's writes. `sums` is as
    /// [`Batch::sums_outcomes`](ledgerline_protocol::batch::Batch::sums_outcomes).
    pub fn new(writes: u128, sums: bool) -> OutcomeDigest {
        OutcomeDigest { values: writes as u64, names: (writes >> 64) as u64, sums }
    }

    /// The outcome's `frame` includes what it has `emitted`.
    #[inline]
    pub fn add_event(&mut self, result: &EventResult, frame: &[u8], emitted: &[u8]) {
        let id = result.id.unwrap_or_default();
        if self.sums {
            let position = result.position as u64;
            self.values = self.values.wrapping_add(xxh3_64_with_seed(frame, position));
            self.names = self.names.wrapping_add(xxh3_64_with_seed(id, position));
            return;
        }
        self.values = xxh3_64_with_seed(result.members, self.values);
        self.names = xxh3_64_with_seed(id, self.names);
        if !emitted.is_empty() {
            self.values = xxh3_64_with_seed(emitted, self.values);
        }
    }

    /// The rows that a read shows are hashed by their writers' lanes too, but its reply does not wait
    /// for those receipts. A deferred read has no outcome.
    pub fn add_read(&mut self, outcome: &[u8], position: usize) {
        if !self.sums {
            self.values = xxh3_64_with_seed(outcome, self.values);
        } else if !outcome.is_empty() {
            self.values = self.values.wrapping_add(xxh3_64_with_seed(outcome, position as u64));
        }
    }

    pub fn finish(self) -> Digest {
        Digest { values: self.values, names: Some(self.names) }
    }
}
