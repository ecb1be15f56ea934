//! Finds a transaction whose marker is missing from its source, whatever Kafka the brokers ran.
//!
//! A coordinator ends a producer's transaction before it lets that producer write under a later
//! epoch. So two epochs with no marker between them prove that one was skipped, and that the next
//! marker decides for both. With transactions v2, every transaction has an epoch of its own.
//!
//! The proof lies after the records that it condemns, so a reader looks ahead to their marker.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use ledgerline_kafka::{
    self as kafka, Batches, FetchLimits, FetchOutcome, FetchPartition, Fetched, TopicId,
    TopicPartition,
};

use super::Landmarks;

const LIMITS: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1 << 20, total_bytes: 1 << 20 };

/// What a look ahead has found. It stands for as long as the log keeps its tail.
#[derive(Clone, Copy, Default)]
pub struct Marked {
    /// No transaction that begins before this offset is known to lack its marker.
    pub before: i64,
    /// Whether the one that begins there lacks it.
    pub is_missing: bool,
}

/// Follows the transactions of one partition from some offset on.
pub struct Scan {
    next_offset: i64,
    /// By producer, the epoch and the first offset of each transaction that has no marker yet.
    open: BTreeMap<i64, (i16, i64)>,
    /// Where the first transaction begins whose marker is missing.
    missing: Option<i64>,
}

impl Scan {
    /// Goes through what was fetched, from `offset` on.
    pub fn of(fetched: &Fetched, offset: i64) -> Scan {
        let mut scan = Scan { next_offset: offset, open: BTreeMap::new(), missing: None };
        let _ = scan.read(&fetched.bytes, false);
        scan
    }

    /// The verdict, once it covers every batch before `end`.
    pub fn marked(&self, end: i64) -> Option<Marked> {
        let open = self.open.values().map(|&(_, first)| first).min().unwrap_or(self.next_offset);
        match self.missing {
            Some(before) if before <= open => Some(Marked { before, is_missing: true }),
            _ => Some(Marked { before: open, is_missing: false }).filter(|_| open >= end),
        }
    }

    /// Reads on until there is a verdict on what was fetched. A marker may lie beyond another
    /// producer's open transaction. `None` says to try again.
    pub async fn finish(
        mut self,
        landmarks: &Landmarks,
        (name, topic_id): (&TopicPartition, TopicId),
        fetched: &Fetched,
    ) -> Option<Marked> {
        loop {
            if let Some(marked) = self.marked(fetched.next.offset) {
                return Some(marked);
            }
            let (partition, from) = (name.clone(), kafka::Position::at(self.next_offset));
            let asked = [FetchPartition { partition, topic_id, current_leader_epoch: -1, from }];
            let leader = landmarks.leader_of(name).await.ok()?;
            let outcome = leader.fetch_uncommitted(&asked, LIMITS).await;
            let flow = match outcome.and_then(|mut outcomes| outcomes.swap_remove(0)) {
                Ok(FetchOutcome::Records(bytes)) if !bytes.is_empty() => self.read(&bytes, true),
                // A new leader's high watermark may be behind for a moment.
                Ok(_) if from.offset < fetched.high_watermark => return None,
                Err(error) if error.is_retriable() && !error.is_too_large() => return None,
                _ => Break(()),
            };
            // What cannot be read proves nothing, and the reader meets it by itself.
            if flow.is_break() {
                self.open.clear();
                self.next_offset = self.next_offset.max(fetched.next.offset);
            }
        }
    }

    /// Breaks if it gets no further.
    fn read(&mut self, bytes: &[u8], verifies: bool) -> ControlFlow<()> {
        let start = self.next_offset;
        for batch in Batches::new(bytes) {
            let Some(batch) = batch.ok().filter(|it| !verifies || it.verify().is_ok()) else {
                break;
            };
            if batch.end_offset() <= self.next_offset {
                continue;
            }
            // A gap may have had the markers.
            if batch.first_offset().is_some_and(|first| first > self.next_offset) {
                self.open.clear();
            }
            self.next_offset = batch.end_offset();
            if batch.is_control() {
                self.open.remove(&batch.producer_id());
            } else if batch.is_transactional() {
                let begun = (batch.producer_epoch(), batch.base_offset());
                let (epoch, first) = *self.open.entry(batch.producer_id()).or_insert(begun);
                if epoch < batch.producer_epoch() {
                    self.missing = Some(self.missing.map_or(first, |known| known.min(first)));
                }
            }
        }
        if self.next_offset > start { Continue(()) } else { Break(()) }
    }
}
