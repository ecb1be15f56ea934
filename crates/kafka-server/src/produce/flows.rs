//! What a connection remembers of its batches for each partition.
//!
//! It numbers those of a client that is not idempotent, so that the node's own resends neither
//! double nor reorder them. For an idempotent client it watches the gaps. A client that is refused
//! starts again from its oldest batch, so one that has all its answers and comes back with the
//! lowest refused sequence has nothing earlier to send. If it does that for long, the missing batch
//! will never come. A batch that differs from the one taken under its sequence number waits likewise:
//! the client gives it the next number once the earlier batch has had its answer.
//!
//! A client that is not idempotent has more batches under way when it hears that one was put off.
//! Those are refused until that one returns, which shows by its first record.
//!
//! A connection that ends with every batch taken leaves its numbering to a later one. So a partition
//! knows only as many such producers as were connected at once, however often clients reconnect.

use std::collections::BTreeMap;
use std::sync::Arc;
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

/// Clients retry within 1.2 s by default. One that has not after this long has given its batch up.
const RETRY_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Flows {
    pub(super) broker: Arc<Broker>,
    /// From its first batch that has no sequence.
    own: Option<Numbering>,
    is_own_broken: bool,
    has_given_sequence: bool,
    partitions: BTreeMap<PartitionId, Flow>,
    /// How many of them have all the unanswered batches that they may.
    full: usize,
}

/// A producer that stands for a connection, with its next sequence in each partition.
pub(crate) struct Numbering(ProducerId, BTreeMap<PartitionId, u32>);

#[derive(Default)]
struct Flow {
    /// The epoch of the connection's own numbering. It rises when a batch is put off, since that leaves a hole.
    own_epoch: u16,
    unanswered: u8,
    gap: Option<Gap>,
    put_off: Option<PutOff>,
}

/// A batch without a sequence that its client has been told to send again.
struct PutOff {
    /// A digest of its first record. The client may pack others behind that than before.
    first_record: u64,
    /// When the client last heard so. `None` while the next such answer is yet to be given.
    refused_at: Option<Duration>,
}

/// What a refused batch waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Wait {
    /// Another of its producer's batches, which that may have given up.
    ForItsProducer,
    /// Room or a schema.
    ForTheLedger,
}

/// The lowest batch that has been refused as early, since the last that was taken.
struct Gap {
    stamp: Stamp,
    since: Duration,
    refusals: u32,
    /// Whether the client has been told that it will never close.
    is_final: bool,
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
        Flows {
            broker,
            own: None,
            is_own_broken: false,
            has_given_sequence: false,
            partitions: BTreeMap::new(),
            full: 0,
        }
    }

    pub fn have_room(&self) -> bool {
        self.full == 0
    }

    pub fn has_own_numbering(&self) -> bool {
        self.own.is_some()
    }

    /// Whether the client has numbered a batch itself.
    pub fn has_given_sequence(&self) -> bool {
        self.has_given_sequence
    }

    pub(super) fn is_own(&self, stamp: &Stamp) -> bool {
        self.own.as_ref().is_some_and(|Numbering(own, _)| stamp.producer == *own)
    }

    /// Notes that a batch which the connection has numbered was not taken.
    pub(super) fn break_own(&mut self) {
        self.is_own_broken = true;
    }

    /// Whether a batch that the connection has numbered was put off, or refused for following one
    /// that was. The client may then send it again, and the numbering begins anew.
    pub(super) fn is_put_off(
        &mut self,
        partition: PartitionId,
        (stamp, first_record): (&Stamp, u64),
        verdict: Verdict,
        now: Duration,
    ) -> bool {
        let is_own = self.is_own(stamp);
        let flow = self.partitions.get_mut(&partition).filter(|_| is_own);
        let Some(flow) = flow else { return false };
        let can_rise = stamp.producer_epoch == flow.own_epoch && flow.own_epoch < i16::MAX as u16;
        if verdict == Verdict::PutOff && can_rise {
            (flow.own_epoch, self.is_own_broken) = (flow.own_epoch + 1, true);
            flow.put_off = Some(PutOff { first_record, refused_at: Some(now) });
            self.own.iter_mut().for_each(|Numbering(_, next)| _ = next.remove(&partition));
        }
        stamp.producer_epoch < flow.own_epoch
    }

    /// Whether a batch without a sequence must be refused, so that it overtakes no earlier one. If so,
    /// it counts as unanswered until it is [refused](Self::refused).
    ///
    /// The batch that was put off is refused too while the client has yet to hear of a later one, since
    /// a new batch could follow before that.
    pub(super) fn would_overtake(&mut self, partition: PartitionId, first_record: u64) -> bool {
        let Some(flow) = self.partitions.get_mut(&partition) else { return false };
        let Some(put_off) = &mut flow.put_off else { return false };
        let is_its_turn = if put_off.first_record == first_record {
            put_off.refused_at = None;
            flow.unanswered == 0
        } else {
            put_off.refused_at.is_some_and(|at| at + RETRY_PATIENCE <= self.broker.clock.now())
        };
        if is_its_turn {
            flow.put_off = None;
        } else {
            flow.unanswered += 1;
            self.full += usize::from(flow.unanswered == MOST_UNANSWERED_BATCHES);
        }
        !is_its_turn
    }

    /// Notes that a batch which [would overtake](Self::would_overtake) another has its answer.
    pub(super) fn refused(&mut self, partition: PartitionId, first_record: u64, now: Duration) {
        let put_off = self.count_answer(partition).put_off.as_mut();
        if let Some(put_off) = put_off.filter(|put_off| put_off.first_record == first_record) {
            put_off.refused_at = Some(now);
        }
    }

    fn count_answer(&mut self, partition: PartitionId) -> &mut Flow {
        let flow = self.partitions.get_mut(&partition).expect("the batch was counted");
        self.full -= usize::from(flow.unanswered == MOST_UNANSWERED_BATCHES);
        flow.unanswered -= 1;
        flow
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
            sample: None,
            checksum: batch.sequence.and(batch.checksum),
        };
        let stamp = match batch.sequence {
            None => {
                let new = || ProducerId::of_connection(broker.ledger.epoch(), broker.serial());
                let Numbering(own, sequences) = self.own.get_or_insert_with(|| {
                    let spare = broker.spare_numberings.lock().pop();
                    spare.unwrap_or_else(|| Numbering(new(), BTreeMap::new()))
                });
                let next = sequences.entry(partition).or_default();
                let stamp = stamp(*own, flow.own_epoch, *next);
                *next = stamp.next_sequence();
                stamp
            }
            Some(given) => {
                self.has_given_sequence = true;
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

    /// Notes that a batch has its answer. Returns whether it is blocked for good.
    pub(super) fn answered(
        &mut self,
        partition: PartitionId,
        stamp: &Stamp,
        wait: Option<Wait>,
        now: Duration,
    ) -> bool {
        let flow = self.count_answer(partition);
        match &mut flow.gap {
            _ if wait.is_none() => flow.gap = None,
            Some(gap) if gap.is_at(stamp) => {
                gap.refusals = gap.refusals.saturating_add(1);
                gap.is_final = wait == Some(Wait::ForItsProducer)
                    && gap.refusals >= GAP_PATIENCE.0
                    && now - gap.since >= GAP_PATIENCE.1;
                return gap.is_final;
            }
            Some(gap) if gap.is_of_same_run(stamp) && stamp.follows(gap.stamp.sequence) => {
                return gap.is_final;
            }
            _ => flow.gap = Some(Gap { stamp: *stamp, since: now, refusals: 1, is_final: false }),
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
