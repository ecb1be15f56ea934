//! Tells the ledger's batches from those of other writers.
//!
//! The first record of each batch has a header, its *signature*: `FIRST,COUNT,CHECK`. The numbers say
//! which results the batch holds, for the nodes and for consumers alike. The check depends on the
//! ledger's id and the batch's place in the producer's sequence, so a copy fits nowhere else.
//! It is no signature: only an ACL keeps out a writer who sets out to deceive.

use std::ops::ControlFlow;

use ledgerline_kafka::{Batch, Batches, Scratch};
use ledgerline_protocol::{LaneId, LogPosition, Partition};
use ledgerline_publisher::{Author, Sequence, Stored, TopicOffset};
use ledgerline_support::PUBLISHER_HEADERS;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The name of the header.
pub const SIGNATURE_HEADER: &str = PUBLISHER_HEADERS[0];
/// The header beside it, `LANE,TIMELINE,LEADER,OFFSET,CHECK`: how far the publisher had read the lane.
pub const POSITION_HEADER: &str = PUBLISHER_HEADERS[1];
/// The epoch that a result ran in, in decimal. It holds for the rest of its batch, up to the next such
/// header, so most results pay nothing for it.
pub const EPOCH_HEADER: &str = PUBLISHER_HEADERS[2];

/// Under whose name a ledger publishes.
#[derive(Clone, Copy)]
pub struct Signer {
    pub ledger: u64,
    pub producer_id: i64,
}

impl Signer {
    /// The header's value for `count` results from number `first` on.
    pub fn sign(&self, partition: Partition, sequence: Sequence, first: u64, count: u64) -> String {
        let (stream, index) = (partition.stream.0, partition.code());
        let Sequence { epoch, number } = sequence;
        let facts = [stream.into(), index.into(), epoch as u64, number as u64, first, count];
        let check = xxh3_64_with_seed(facts.map(u64::to_le_bytes).as_flattened(), self.ledger);
        format!("{first},{count},{check:016x}")
    }

    /// The value of [`POSITION_HEADER`].
    pub fn position(&self, LogPosition { lane, timeline, leader, offset }: LogPosition) -> String {
        let facts = [lane.0.into(), timeline, leader, offset as u64];
        let check = xxh3_64_with_seed(facts.map(u64::to_le_bytes).as_flattened(), self.ledger);
        format!("{lane},{timeline:x},{leader:x},{offset},{check:016x}")
    }

    /// Reads such a value, unless another ledger wrote it.
    pub fn position_in(&self, header: &[u8]) -> Option<LogPosition> {
        let mut fields = str::from_utf8(header).ok()?.split(',');
        let lane = LaneId(fields.next()?.parse().ok()?);
        let timeline = u64::from_str_radix(fields.next()?, 16).ok()?;
        let leader = u64::from_str_radix(fields.next()?, 16).ok()?;
        let position = LogPosition { lane, timeline, leader, offset: fields.next()?.parse().ok()? };
        (self.position(position).as_bytes() == header).then_some(position)
    }

    /// Sorts out the batches that a fetch at `from` brought. Those of other producers are never
    /// decoded, so nothing in them can get in the way.
    pub fn sort(
        &self,
        partition: Partition,
        bytes: &[u8],
        from: TopicOffset,
        end: u64,
    ) -> Vec<Stored> {
        let (mut stored, mut scratch, mut offset) = (Vec::new(), Scratch::default(), from.offset);
        for batch in Batches::new(bytes) {
            let Some(batch) = batch.as_ref().ok().filter(|batch| batch.verify().is_ok()) else {
                // A damaged batch's length may be wrong too. Stop here, and fetch the rest again
                // from the offset at which it claims to end.
                let claimed = batch.map_or(0, |batch| batch.end_offset() as u64);
                stored.extend(damaged(offset, claimed, end));
                break;
            };
            let offsets = batch.first_offset().map_or(offset, |first| first as u64)
                ..batch.end_offset() as u64;
            let author = self.author(partition, batch, &mut scratch);
            let leader_epoch = Some(batch.leader_epoch()).filter(|epoch| *epoch >= 0);
            offset = offsets.end;
            stored.push(Stored { offsets, leader_epoch, author });
        }
        stored
    }

    /// How many results a partition has had by the end of this batch, if it bears the ledger's signature.
    pub fn count_after(&self, partition: Partition, batch: &Batch) -> Option<u64> {
        let Author::Ledger { first, .. } = self.author(partition, batch, &mut Scratch::default())
        else {
            return None;
        };
        Some(first? + (batch.end_offset() - batch.base_offset()) as u64)
    }

    fn author(&self, partition: Partition, batch: &Batch, scratch: &mut Scratch) -> Author {
        if batch.producer_id() != self.producer_id {
            return Author::Foreign;
        }
        let sequence = Sequence { epoch: batch.producer_epoch(), number: batch.base_sequence() };
        let count = (batch.end_offset() - batch.base_offset()) as u64;
        let is_signed = |signature: &[u8]| {
            let first = str::from_utf8(signature).ok()?.split(',').next()?.parse().ok()?;
            (self.sign(partition, sequence, first, count).as_bytes() == signature).then_some(first)
        };
        let mut first = None;
        // An intact batch that cannot be decoded is not the ledger's.
        let _ = batch.read(scratch, 0, |record| {
            first = record.header(SIGNATURE_HEADER).and_then(is_signed);
            ControlFlow::Break(())
        });
        Author::Ledger { sequence, first }
    }
}

/// What cannot be read at `offset`, in a partition that ends at `end`.
pub fn damaged(offset: u64, claimed_end: u64, end: u64) -> Option<Stored> {
    let offsets = offset..claimed_end.max(offset + 1).min(end);
    (offset < end).then_some(Stored { offsets, leader_epoch: None, author: Author::Unknown })
}
