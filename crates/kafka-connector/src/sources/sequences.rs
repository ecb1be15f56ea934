//! Notices records that an idempotent producer has numbered, and that its partition lacks.
//!
//! That shows only some of Kafka's losses: a producer whose batch is refused after one usually
//! begins a new epoch at 0. It never holds a partition, as the producer may know of the loss.

use std::collections::HashMap;
use std::ops::Range;

use ledgerline_kafka::{Batch, Batches, Fetched};

/// With more producers than this in one partition, all are forgotten.
const MOST_PRODUCERS: usize = 4096;

/// Sequence numbers that are missing before the batch at `offset`.
pub struct Gap {
    pub producer_id: i64,
    pub numbers: Range<i32>,
    pub offset: i64,
}

/// What one unbroken stretch of a partition has shown of its producers.
#[derive(Default)]
pub struct Sequences {
    end: i64,
    leader_epoch: i32,
    /// Whether a producer that is not in `next` may have written before.
    lacks_some: bool,
    /// Each producer's epoch, and the number of its next record.
    next: HashMap<i64, (i16, i32)>,
}

impl Sequences {
    /// Returns the last gap among these batches, those of aborted transactions included.
    pub fn pass(&mut self, fetched: &Fetched) -> Option<Gap> {
        Batches::new(&fetched.bytes).flatten().filter_map(|batch| self.pass_batch(&batch)).last()
    }

    fn pass_batch(&mut self, batch: &Batch) -> Option<Gap> {
        let offset = batch.base_offset();
        if offset < self.end && batch.leader_epoch() <= self.leader_epoch {
            return None;
        }
        if offset != self.end || self.next.len() > MOST_PRODUCERS {
            self.next.clear();
            self.lacks_some = true;
        }
        (self.end, self.leader_epoch) = (batch.end_offset(), batch.leader_epoch());
        let (producer_id, epoch, first) =
            (batch.producer_id(), batch.producer_epoch(), batch.base_sequence());
        if producer_id < 0 || first < 0 {
            return None;
        }
        // Sequence numbers have 31 bits, and wrap.
        let next = first.wrapping_add((self.end - offset) as i32) & i32::MAX;
        let expected = match self.next.insert(producer_id, (epoch, next)) {
            Some((known, expected)) if known == epoch => expected,
            None if self.lacks_some => return None,
            _ => 0,
        };
        let is_ahead = first.wrapping_sub(expected) << 1 > 0;
        is_ahead.then_some(Gap { producer_id, numbers: expected..first, offset })
    }
}
