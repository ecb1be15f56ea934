//! Decides whether a batch is a retry, if its sequence numbers are taken and its checksum proves nothing.
//!
//! Some clients stamp, compress or split their records anew for a retry, and some give a taken sequence
//! number to other records. Only the partition's stored records tell these apart. Timestamps are not
//! compared, as KafkaJS gives each attempt its own.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::ControlFlow::Continue;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_kafka::{Batch, Batches};
use ledgerline_protocol::topics::{PartitionId, TopicBatch};

use super::SCRATCH;
use crate::Broker;

const READ_BYTES: usize = 1 << 20;
/// What one read may hold: a block, and one batch beyond `READ_BYTES`.
const READ_ROOM_BYTES: usize = 4 << 20;

/// How a batch relates to the records that were taken under its sequence numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Overlap {
    /// It repeats the records from this offset on.
    Same(u64),
    /// It repeats records that have others between them.
    Scattered,
    /// Some record differs.
    Different,
    /// No record is known to differ, but some are new, deleted or out of reach.
    Unproven,
    /// This node does not hold the partition.
    Elsewhere,
}

/// Compares a checked batch with the partition's records before the offset `before`, newest first. Its
/// request's timeout bounds the search.
pub(super) async fn compare(
    broker: &Broker,
    partition: PartitionId,
    sent: &Bytes,
    before: u64,
) -> Overlap {
    let start = loop {
        match broker.ledger.extent(partition) {
            None => return Overlap::Elsewhere,
            Some(extent) if extent.end >= before => break extent.start,
            Some(extent) => broker.ledger.grown(vec![(partition, extent.end)]).await,
        }
    };
    let Some(sent) = batch_in(sent) else { return Overlap::Unproven };
    let count = sent.record_count() as usize;
    let _room = broker.memory.old.take(READ_ROOM_BYTES + count * size_of::<Pair>()).await;
    let mut comparison = Comparison::of(sent);
    let mut end = before;
    let mut span = count as u64;
    while end > start && !comparison.has_first_record() {
        let from = end.saturating_sub(span).max(start);
        let Some(reached) = comparison.search(broker, partition, from..end).await else { break };
        end = reached;
        span = span.saturating_mul(2);
    }
    comparison.overlap()
}

struct Comparison<'a> {
    sent: Batch<'a>,
    /// One for each of its records.
    pairs: Vec<Pair>,
}

struct Pair {
    sent_digest: u64,
    /// The offset and digest of the newest stored record with its sequence number.
    stored: Option<(u64, u64)>,
}

impl<'a> Comparison<'a> {
    fn of(sent: Batch<'a>) -> Comparison<'a> {
        let mut pairs = Vec::with_capacity(sent.record_count() as usize);
        digests(&sent, |sent_digest| pairs.push(Pair { sent_digest, stored: None }));
        Comparison { sent, pairs }
    }

    fn has_first_record(&self) -> bool {
        self.pairs.first().is_none_or(|pair| pair.stored.is_some())
    }

    /// Takes in the batches with these offsets, and returns where they begin. `None` if a read fails.
    async fn search(
        &mut self,
        broker: &Broker,
        partition: PartitionId,
        offsets: Range<u64>,
    ) -> Option<u64> {
        let mut reached = offsets.start;
        let mut next = offsets.start;
        while next < offsets.end {
            let batches = broker.ledger.read(partition, next, READ_BYTES).await.ok()?;
            reached = reached.min(batches.first()?.first);
            next = batches.last()?.end();
            for stored in batches.iter().take_while(|stored| stored.first < offsets.end) {
                self.take_in(stored);
            }
        }
        Some(reached)
    }

    fn take_in(&mut self, stored: &TopicBatch) {
        let sender = |batch: &Batch| (batch.producer_id(), batch.producer_epoch());
        let batch = batch_in(&stored.bytes).filter(|batch| sender(batch) == sender(&self.sent));
        let Some(batch) = batch else { return };
        // Sequence numbers wrap at 2^31.
        let shift = batch.base_sequence().wrapping_sub(self.sent.base_sequence());
        let place_of = |index: u32| (shift.wrapping_add_unsigned(index) & i32::MAX) as usize;
        if (0..stored.count).all(|index| place_of(index) >= self.pairs.len()) {
            return;
        }
        let mut index = 0;
        digests(&batch, |digest| {
            if let Some(pair) = self.pairs.get_mut(place_of(index)) {
                pair.stored = pair.stored.max(Some((stored.first + u64::from(index), digest)));
            }
            index += 1;
        });
    }

    fn overlap(&self) -> Overlap {
        let differs = |pair: &Pair| pair.stored.is_some_and(|(_, kept)| kept != pair.sent_digest);
        if self.pairs.iter().any(differs) {
            return Overlap::Different;
        }
        let offsets = self.pairs.iter().map(|pair| pair.stored.map(|(offset, _)| offset));
        match offsets.collect::<Option<Vec<u64>>>().as_deref() {
            None | Some([]) => Overlap::Unproven,
            Some(all) if all.is_sorted_by(|one, next| one + 1 == *next) => Overlap::Same(all[0]),
            Some(_) => Overlap::Scattered,
        }
    }
}

fn batch_in(bytes: &[u8]) -> Option<Batch<'_>> {
    Batches::new(bytes).next()?.ok()
}

/// Hashes each record's key, value and headers. Records that cannot be read are left out, and so prove
/// nothing.
fn digests(batch: &Batch, mut take: impl FnMut(u64)) {
    SCRATCH.with_borrow_mut(|scratch| {
        _ = batch.read(scratch, i64::MIN, |record| {
            let mut hasher = DefaultHasher::new();
            (record.key, record.value, record.raw_headers()).hash(&mut hasher);
            take(hasher.finish());
            Continue(())
        });
    });
}
