//! One partition, with Kafka's leader epochs and its check of an idempotent producer.
//!
//! A broker appends a batch that continues the producer's sequence, acknowledges a repeat of one of
//! the last five batches, and refuses any other. One that forgot the producer takes anything.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use ledgerline_kafka::{Batches, ErrorCode, ProducerSequence};
use ledgerline_publisher::TopicOffset;

const REMEMBERED_BATCHES: usize = 5;
/// Where a batch has the two fields that its broker fills in, which its checksum leaves out.
const BASE_OFFSET: Range<usize> = 0..8;
const LEADER_EPOCH: Range<usize> = 12..16;

#[derive(Default)]
pub struct Log {
    pub leader: usize,
    pub epoch: i32,
    /// Deleted ones stay, and count.
    pub batches: Vec<Entry>,
    pub start: i64,
    /// How many batches are under the high watermark.
    pub committed: usize,
    /// Whether anything has happened that can make the count of results unprovable.
    pub may_be_held: bool,
    /// The offsets below this have been used, though they may have been lost since.
    pub highest_offset: i64,
    /// Each leader epoch after the first, and the offset at which it began.
    later_epochs: Vec<(i32, i64)>,
    /// The leader knows nothing of producers from before this batch.
    remembers_from: usize,
}

#[derive(Clone)]
pub struct Entry {
    pub bytes: Bytes,
    pub offsets: Range<i64>,
    pub time_ms: i64,
    producer: ProducerSequence,
    /// How many of the ledger's results the log holds up to this batch's end.
    results: u64,
    /// The history's ids of a source's records.
    pub events: Range<usize>,
}

/// What a batch holds.
pub enum Holds {
    Events(Range<usize>),
    Results,
    Noise,
}

fn header_of(bytes: &[u8]) -> (ProducerSequence, i64) {
    let batch = Batches::new(bytes).next().and_then(Result::ok).expect("a batch is whole");
    let (producer_id, producer_epoch) = (batch.producer_id(), batch.producer_epoch());
    let producer =
        ProducerSequence { producer_id, producer_epoch, base_sequence: batch.base_sequence() };
    (producer, batch.end_offset() - batch.base_offset())
}

impl Log {
    pub fn led_by(leader: usize) -> Log {
        Log { leader, ..Log::default() }
    }

    fn offset_after(&self, batches: usize) -> i64 {
        self.batches[..batches].last().map_or(0, |last| last.offsets.end)
    }

    pub fn results_in(&self, batches: usize) -> u64 {
        self.batches[..batches].last().map_or(0, |last| last.results)
    }

    pub fn batches_before(&self, offset: i64) -> usize {
        self.batches.partition_point(|batch| batch.offsets.end <= offset)
    }

    pub fn end(&self) -> i64 {
        self.offset_after(self.batches.len())
    }

    pub fn high_watermark(&self) -> i64 {
        self.offset_after(self.committed)
    }

    /// The newest epoch up to this one that the log has, and the offset at which that ends.
    pub fn end_of_epoch(&self, epoch: i32) -> Option<(i32, i64)> {
        let (up_to, later) =
            self.later_epochs.split_at(self.later_epochs.partition_point(|it| it.0 <= epoch));
        let end = later.first().map_or(self.end(), |(_, start)| *start);
        (epoch <= self.epoch).then(|| (up_to.last().map_or(0, |it| it.0), end))
    }

    /// Where the log parts from that of a reader at this offset and epoch, if it does.
    pub fn divergence(&self, offset: i64, epoch: i32) -> Option<(i32, i64)> {
        self.end_of_epoch(epoch)
            .filter(|&(known, end)| epoch >= 0 && (known < epoch || end < offset))
    }

    /// How many results lie before a place, unless the log has lost that place.
    pub fn results_before(&self, TopicOffset { offset, leader_epoch }: TopicOffset) -> Option<u64> {
        let offset = offset as i64;
        let holds =
            offset <= self.end() && self.divergence(offset, leader_epoch.unwrap_or(-1)).is_none();
        holds.then(|| self.results_in(self.batches_before(offset)))
    }

    /// A new leader takes over, with only so many batches, and returns the others.
    pub fn elect(&mut self, leader: usize, kept: usize) -> Vec<Entry> {
        let lost = self.batches.split_off(kept.max(self.batches_before(self.start)));
        (self.leader, self.epoch, self.committed) = (leader, self.epoch + 1, self.batches.len());
        self.remembers_from = self.remembers_from.min(self.committed);
        let end = self.end();
        self.later_epochs.retain(|(_, start)| *start < end);
        self.later_epochs.push((self.epoch, end));
        lost
    }

    pub fn forget_producers(&mut self) {
        self.remembers_from = self.batches.len();
    }

    /// A producer's batches that the leader remembers, newest first.
    fn remembered(&self, producer_id: i64) -> impl Iterator<Item = &Entry> {
        let known = self.batches[self.remembers_from..].iter().rev();
        known.filter(move |batch| batch.producer.producer_id == producer_id)
    }

    pub fn next_sequence(&self, producer_id: i64) -> Option<ProducerSequence> {
        let Entry { producer, offsets, .. } = self.remembered(producer_id).next()?;
        let base_sequence = producer.base_sequence + (offsets.end - offsets.start) as i32;
        Some(ProducerSequence { base_sequence, ..*producer })
    }

    /// Whether the leader would append a batch, or else the earlier one that it takes it for.
    pub fn admit(&self, bytes: &[u8]) -> Result<Option<Entry>, ErrorCode> {
        let (sent, records) = header_of(bytes);
        let Some(next) = self.next_sequence(sent.producer_id) else { return Ok(None) };
        let mut recent = self.remembered(sent.producer_id).take(REMEMBERED_BATCHES);
        match recent.find(|it| it.producer == sent && it.offsets.end - it.offsets.start == records)
        {
            _ if sent.producer_epoch < next.producer_epoch => Err(ErrorCode::InvalidProducerEpoch),
            Some(earlier) => Ok(Some(earlier.clone())),
            None if sent == next => Ok(None),
            None if sent.producer_epoch > next.producer_epoch && sent.base_sequence == 0 => {
                Ok(None)
            }
            None => Err(ErrorCode::OutOfOrderSequenceNumber),
        }
    }

    pub fn append(&mut self, bytes: &[u8], holds: Holds) -> Entry {
        let ((producer, records), first, mut bytes) =
            (header_of(bytes), self.end(), bytes.to_vec());
        bytes[BASE_OFFSET].copy_from_slice(&first.to_be_bytes());
        bytes[LEADER_EPOCH].copy_from_slice(&self.epoch.to_be_bytes());
        let own = if matches!(holds, Holds::Results) { records as u64 } else { 0 };
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let entry = Entry {
            bytes: bytes.into(),
            offsets: first..first + records,
            time_ms: now.as_millis() as i64,
            producer,
            results: self.results_in(self.batches.len()) + own,
            events: if let Holds::Events(events) = holds { events } else { 0..0 },
        };
        self.highest_offset = self.highest_offset.max(entry.offsets.end);
        self.batches.push_mut(entry).clone()
    }

    pub fn commit(&mut self, offset: i64) {
        self.committed = self.committed.max(self.batches_before(offset));
    }
}
