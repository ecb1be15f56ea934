//! What a connection remembers of its batches for each partition.
//!
//! It numbers those of a client that is not idempotent, so that the node's own resends neither
//! double nor reorder them. For an idempotent client it watches the gaps. A client that is refused
//! starts again from its oldest batch, so one that has all its answers and comes back with the
//! lowest refused sequence has nothing earlier to send. If it does that for long, the missing batch
//! will never come.
//!
//! A connection that ends with every batch taken leaves its numbering to a later one. So a partition
//! knows only as many such producers as were connected at once, however often clients reconnect.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_kafka::Produced;
use ledgerline_protocol::topics::{PartitionId, ProducerId, Stamp};

use crate::Broker;

/// A partition remembers the offsets of this many batches for a connection, if it must. One request
/// holds one batch for a partition at most.
const MOST_UNANSWERED_BATCHES: u8 = 64;
/// A gap is final once the same batch has met it this often, and for this long. A stall of the
/// ledger alone is not enough.
const GAP_PATIENCE: (u32, Duration) = (5, Duration::from_secs(30));

pub(crate) struct Flows {
    broker: Arc<Broker>,
    /// From its first batch that has no sequence.
    own: Option<Numbering>,
    is_own_broken: bool,
    partitions: BTreeMap<PartitionId, Flow>,
    /// How many of them have all the unanswered batches that they may.
    full: usize,
}

/// A producer that stands for a connection, with its next sequence in each partition.
pub(crate) struct Numbering(ProducerId, BTreeMap<PartitionId, u32>);

#[derive(Default)]
struct Flow {
    unanswered: u8,
    gap: Option<Gap>,
}

/// The lowest batch that has been refused as early, since the last that was taken.
struct Gap {
    stamp: Stamp,
    since: Duration,
    refusals: u32,
}

impl Gap {
    fn is_of_same_run(&self, stamp: &Stamp) -> bool {
        (self.stamp.producer, self.stamp.producer_epoch) == (stamp.producer, stamp.producer_epoch)
    }

    fn is_at(&self, stamp: &Stamp) -> bool {
        self.is_of_same_run(stamp) && self.stamp.sequence == stamp.sequence
    }
}

impl Flows {
    pub fn new(broker: Arc<Broker>) -> Flows {
        Flows { broker, own: None, is_own_broken: false, partitions: BTreeMap::new(), full: 0 }
    }

    pub fn have_room(&self) -> bool {
        self.full == 0
    }

    pub(super) fn is_own(&self, stamp: &Stamp) -> bool {
        self.own.as_ref().is_some_and(|Numbering(own, _)| stamp.producer == *own)
    }

    /// Notes that a batch which the connection has numbered was not taken.
    pub(super) fn break_own(&mut self) {
        self.is_own_broken = true;
    }

    /// Stamps a batch that is about to be handed to the ledger.
    pub(super) fn stamp(&mut self, partition: PartitionId, batch: &Produced) -> Stamp {
        let (broker, flow) = (&self.broker, self.partitions.entry(partition).or_default());
        let (count, unanswered) = (batch.count, flow.unanswered);
        let stamp = |producer, producer_epoch, sequence| Stamp {
            producer,
            producer_epoch,
            sequence,
            count,
            unanswered,
            is_oldest: unanswered == 0,
        };
        let stamp = match batch.sequence {
            None => {
                let new = || ProducerId::of_connection(broker.ledger.epoch(), broker.serial());
                let Numbering(own, sequences) = self.own.get_or_insert_with(|| {
                    let spare = broker.spare_numberings.lock().pop();
                    spare.unwrap_or_else(|| Numbering(new(), BTreeMap::new()))
                });
                let next = sequences.entry(partition).or_default();
                let stamp = stamp(*own, 0, *next);
                *next = stamp.next_sequence();
                stamp
            }
            Some(given) => {
                let producer = ProducerId::from_kafka(given.producer_id.cast_unsigned());
                let epoch = given.producer_epoch.cast_unsigned();
                let mut stamp = stamp(producer, epoch, given.base_sequence.cast_unsigned());
                stamp.is_oldest &= flow.gap.as_ref().is_some_and(|gap| gap.is_at(&stamp));
                stamp
            }
        };
        flow.unanswered += 1;
        self.full += usize::from(flow.unanswered == MOST_UNANSWERED_BATCHES);
        stamp
    }

    /// Notes that a batch has its answer. Returns whether that is a gap which will never close.
    pub(super) fn answered(
        &mut self,
        partition: PartitionId,
        stamp: &Stamp,
        must_wait: bool,
        now: Duration,
    ) -> bool {
        let flow = self.partitions.get_mut(&partition).expect("the batch was stamped");
        self.full -= usize::from(flow.unanswered == MOST_UNANSWERED_BATCHES);
        flow.unanswered -= 1;
        match &mut flow.gap {
            _ if !must_wait => flow.gap = None,
            Some(gap) if gap.is_at(stamp) => {
                gap.refusals = gap.refusals.saturating_add(1);
                return gap.refusals >= GAP_PATIENCE.0 && now - gap.since >= GAP_PATIENCE.1;
            }
            Some(gap) if gap.is_of_same_run(stamp) && stamp.follows(gap.stamp.sequence) => {}
            _ => flow.gap = Some(Gap { stamp: *stamp, since: now, refusals: 1 }),
        }
        false
    }
}

impl Drop for Flows {
    fn drop(&mut self) {
        if !self.is_own_broken && self.partitions.values().all(|flow| flow.unanswered == 0) {
            self.broker.spare_numberings.lock().extend(self.own.take());
        }
    }
}
