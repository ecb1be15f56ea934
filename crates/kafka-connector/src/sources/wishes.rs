//! The replica's side of its source reader. No call blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_kafka::Consumer;
use ledgerline_protocol::{Decision, Partition, Position};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::holds::Holds;
use super::rhythm::Rhythm;

/// What the replica wants of its sources.
pub struct Wishes {
    pub(super) pending: Mutex<BTreeMap<Partition, Wish>>,
    pub(super) changed: Notify,
    rhythm: Mutex<Rhythm>,
    consumer: Consumer,
    holds: Arc<Holds>,
}

#[derive(Default)]
pub(super) struct Wish {
    pub from: Option<Position>,
    /// Whether a reader that is past `from` must go back.
    pub rewinds: bool,
    pub paused: bool,
}

impl Wishes {
    pub(super) fn new(consumer: Consumer, holds: Arc<Holds>) -> Wishes {
        let (pending, changed, rhythm) = Default::default();
        Wishes { pending, changed, rhythm, consumer, holds }
    }

    pub fn follow(&self, partition: Partition, from: Position) {
        self.wish_from(partition, from, false);
    }

    pub fn rewind(&self, partition: Partition, from: Position) {
        self.wish_from(partition, from, true);
    }

    fn wish_from(&self, partition: Partition, from: Position, rewinds: bool) {
        let mut pending = self.pending.lock();
        let wish = pending.entry(partition).or_default();
        *wish = Wish { from: Some(from), rewinds: rewinds || wish.rewinds, paused: false };
        self.changed.notify_one();
    }

    pub fn pause(&self, partition: Partition) {
        self.pending.lock().entry(partition).or_default().paused = true;
        self.changed.notify_one();
    }

    /// Takes note of a decision that is in the order log, if it is about a source.
    pub fn decide(&self, decision: &Decision) {
        self.holds.decide(decision);
    }

    /// The partitions that are held, or have lost records.
    pub fn alerts(&self) -> Vec<Alert> {
        self.holds.alerts()
    }

    /// The replica has just cut a batch.
    pub fn note_cut(&self) {
        let next = self.rhythm.lock().cut(Instant::now());
        next.into_iter().for_each(|times| self.consumer.want_between(times));
    }
}
