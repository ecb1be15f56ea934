//! Counts the records of other writers in a results partition, going back from its end.
//!
//! A stranger's records shift the offsets after them, but not the sequences. So each of the
//! ledger's own batches tells how many lie before it, and the walk ends at the first that has no
//! more before it than the configuration knows of. Usually that is the last batch of all.

use ledgerline_engine::publisher::sequence_of;
use ledgerline_kafka::Batch;

pub struct Census {
    producer_id: i64,
    known: u64,
    /// The records from this offset on have been seen.
    pub reached: u64,
    seen: u64,
    /// The total according to the ledger's newest batch.
    claimed: Option<u64>,
}

impl Census {
    pub fn new(producer_id: i64, known: u64, end: u64) -> Census {
        Census { producer_id, known, reached: end, seen: 0, claimed: None }
    }

    /// Takes the batch before [`Census::reached`]. Returns the total once that is certain.
    pub fn take(&mut self, batch: &Batch<'_>) -> Option<u64> {
        let offset = batch.base_offset() as u64;
        let records = std::mem::replace(&mut self.reached, offset).saturating_sub(offset);
        if batch.producer_id() != self.producer_id {
            self.seen += records;
        } else {
            let before = sequence_of(offset).wrapping_sub(batch.base_sequence()) & i32::MAX;
            let total = before as u64 + self.seen;
            self.claimed.get_or_insert(total);
            if before as u64 <= self.known {
                return Some(total);
            }
        }
        (offset == 0).then_some(self.seen)
    }

    /// Whether strangers account for all of the shift. If not, a result is repeated or missing.
    pub fn explains(&self, total: u64) -> bool {
        self.claimed.is_none_or(|claimed| claimed == total)
    }
}
