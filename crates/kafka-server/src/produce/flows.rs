//! What a connection remembers of its batches for each partition.
//!
//! It numbers those of a client that is not idempotent, so that the node's own resends neither
//! double nor reorder them. For an idempotent client it watches the gaps. A client that is refused
//! starts again from its oldest batch, so one that has all its answers and comes back with the
//! lowest refused sequence has nothing earlier to send. If it does that for long, the missing batch
//! will never come.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_kafka::Produced;
use ledgerline_protocol::topics::{PartitionId, ProducerId, Stamp, Verdict};

use crate::Broker;

/// A partition remembers the offsets of this many batches for a connection, if it must. One request
/// holds one batch for a partition at most.
const MOST_UNANSWERED_BATCHES: u8 = 64;
/// A gap is final once the same batch has met it this often, and for this long. A stall of the
/// ledger alone is not enough.
const GAP_PATIENCE: (u32, Duration) = (5, Duration::from_secs(30));

pub(crate) struct Flows {
    /// The producer that stands for the connection.
    own: ProducerId,
    partitions: BTreeMap<PartitionId, Flow>,
    /// How many of them have all the unanswered batches that they may.
    full: usize,
}

#[derive(Default)]
struct Flow {
    own_sequence: u32,
    /// It rises when a batch is put off, since that leaves a hole in the sequence.
    own_epoch: u16,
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
    pub fn new(broker: &Broker) -> Flows {
        let own = ProducerId::of_connection(broker.ledger.epoch(), broker.serial());
        Flows { own, partitions: BTreeMap::new(), full: 0 }
    }

    pub fn have_room(&self) -> bool {
        self.full == 0
    }

    pub(super) fn is_own(&self, stamp: &Stamp) -> bool {
        stamp.producer == self.own
    }

    /// Whether a batch that the connection has numbered was put off, or refused for following one
    /// that was. The client may then send it again, and the numbering begins anew.
    pub(super) fn is_put_off(
        &mut self,
        partition: PartitionId,
        stamp: &Stamp,
        verdict: Verdict,
    ) -> bool {
        let flow = self.partitions.get_mut(&partition).filter(|_| stamp.producer == self.own);
        let Some(flow) = flow else { return false };
        let can_rise = stamp.producer_epoch == flow.own_epoch && flow.own_epoch < i16::MAX as u16;
        if verdict == Verdict::PutOff && can_rise {
            (flow.own_epoch, flow.own_sequence) = (flow.own_epoch + 1, 0);
        }
        stamp.producer_epoch < flow.own_epoch
    }

    /// Stamps a batch that is about to be handed to the ledger.
    pub(super) fn stamp(&mut self, partition: PartitionId, batch: &Produced) -> Stamp {
        let flow = self.partitions.entry(partition).or_default();
        let mut stamp = Stamp {
            producer: self.own,
            producer_epoch: flow.own_epoch,
            sequence: flow.own_sequence,
            count: batch.count,
            unanswered: flow.unanswered,
            is_oldest: flow.unanswered == 0,
        };
        match batch.sequence {
            None => flow.own_sequence = stamp.next_sequence(),
            Some(sequence) => {
                stamp.producer = ProducerId::from_kafka(sequence.producer_id.cast_unsigned());
                stamp.producer_epoch = sequence.producer_epoch.cast_unsigned();
                stamp.sequence = sequence.base_sequence.cast_unsigned();
                stamp.is_oldest &= flow.gap.as_ref().is_some_and(|gap| gap.is_at(&stamp));
            }
        }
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
