//! Finds the batches in fetched bytes, and reads their headers. No input makes it panic.

use super::{HEADER_BYTES, MAGIC, at, attribute, checksum, legacy};
use crate::{BatchError, Result};

/// The whole batches in some fetched bytes. Brokers cut a response at a byte limit, so a partial
/// batch at the end is normal, and is left out.
#[derive(Debug, Clone)]
pub struct Batches<'a> {
    rest: &'a [u8],
}

impl<'a> Batches<'a> {
    /// Reads batches from the start of `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    /// The size of what has not been read.
    pub fn rest_bytes(&self) -> usize {
        self.rest.len()
    }
}

impl<'a> Iterator for Batches<'a> {
    type Item = Result<Batch<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        let length = u32::from_be_bytes(*self.rest.get(at::LENGTH..)?.first_chunk()?);
        Some(Batch::new(self.rest.split_off(..at::LEADER_EPOCH + length as usize)?))
    }
}

/// One batch, or one message of the formats 0 and 1. Its checksum is verified when it is
/// [read](Self::read).
#[derive(Debug, Clone, Copy)]
pub struct Batch<'a> {
    pub(super) bytes: &'a [u8],
}

impl<'a> Batch<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self> {
        let batch = Self { bytes };
        let least_bytes = match bytes.get(at::MAGIC) {
            None | Some(0 | 1) => legacy::LEAST_BYTES,
            Some(&MAGIC) => HEADER_BYTES,
            Some(magic) => return Err(batch.unsupported(format!("its format {magic} is unknown"))),
        };
        // The last offset delta of a batch that compaction emptied may be -1.
        let is_valid = bytes.len() >= least_bytes
            && (0..1 << 62).contains(&batch.base_offset())
            && batch.last_offset_delta() >= -1;
        if is_valid { Ok(batch) } else { Err(batch.damaged("its header is out of range")) }
    }

    /// The offset that the batch's first record was given. A compressed message of the formats 0
    /// and 1 tells only that of its last record, which is returned in its place.
    pub fn base_offset(&self) -> i64 {
        i64::from_be_bytes(self.field(at::BASE_OFFSET))
    }

    /// The [`base_offset`](Self::base_offset), if it really is the first offset.
    pub fn first_offset(&self) -> Option<i64> {
        (!self.is_legacy() || self.codec_number() == 0).then(|| self.base_offset())
    }

    /// The offset after the batch, even if compaction has removed its last records.
    pub fn end_offset(&self) -> i64 {
        self.base_offset() + i64::from(self.last_offset_delta()) + 1
    }

    /// Whether compaction may have removed some of its records.
    pub fn may_have_gaps(&self) -> bool {
        self.first_offset().is_none() || self.record_count() - 1 != self.last_offset_delta()
    }

    /// Whether compaction may have changed its bytes.
    pub fn may_be_rewritten(&self) -> bool {
        self.may_have_gaps() || self.attributes() & attribute::DELETE_HORIZON != 0
    }

    /// The checksum that a batch of format 2 carries.
    pub fn checksum(&self) -> Option<u32> {
        self.modern(at::CRC).map(u32::from_be_bytes)
    }

    /// The epoch of the leader that appended the batch, or -1.
    pub fn leader_epoch(&self) -> i32 {
        self.modern(at::LEADER_EPOCH).map_or(-1, i32::from_be_bytes)
    }

    /// The newest timestamp of its records, by which brokers judge its age; or -1.
    pub fn timestamp_ms(&self) -> i64 {
        let field = self.modern(at::MAX_TIMESTAMP).or_else(|| legacy::timestamp(self.bytes));
        field.map_or(-1, i64::from_be_bytes)
    }

    /// The timestamp that a consumer sees on one of its records, if there is one.
    #[inline]
    pub fn time_of(&self, record: &super::Record) -> Option<u64> {
        let time_ms = match self.attributes() & attribute::LOG_APPEND_TIME {
            0 => self.first_timestamp_ms().saturating_add(record.timestamp_delta_ms),
            _ => self.timestamp_ms(),
        };
        time_ms.try_into().ok()
    }

    /// The timestamp that the producer gave its first record, or -1.
    pub fn first_timestamp_ms(&self) -> i64 {
        self.modern(at::BASE_TIMESTAMP).map_or_else(|| self.timestamp_ms(), i64::from_be_bytes)
    }

    /// The producer's id, or -1.
    pub fn producer_id(&self) -> i64 {
        self.modern(at::PRODUCER_ID).map_or(-1, i64::from_be_bytes)
    }

    /// The producer's epoch, or -1.
    pub fn producer_epoch(&self) -> i16 {
        self.modern(at::PRODUCER_EPOCH).map_or(-1, i16::from_be_bytes)
    }

    /// The producer's number for the first record, or -1.
    pub fn base_sequence(&self) -> i32 {
        self.modern(at::BASE_SEQUENCE).map_or(-1, i32::from_be_bytes)
    }

    /// Whether the batch is part of a transaction.
    pub fn is_transactional(&self) -> bool {
        self.attributes() & attribute::TRANSACTIONAL != 0
    }

    /// Whether the batch holds a broker's marker, such as a transaction's end, and no data.
    pub fn is_control(&self) -> bool {
        self.attributes() & attribute::CONTROL != 0
    }

    /// Checks the checksum, which covers neither the base offset nor the length, the leader epoch or the format.
    pub fn verify(&self) -> Result<()> {
        let is_intact = match self.checksum() {
            Some(stored) => checksum(self.bytes) == stored,
            None => legacy::is_intact(self.bytes),
        };
        if is_intact { Ok(()) } else { Err(self.damaged("its checksum is wrong")) }
    }

    /// The error which says that it is damaged, and why.
    #[cold]
    pub fn damaged(&self, why: &str) -> BatchError {
        BatchError::Damaged(self.describe(why))
    }

    #[cold]
    pub(super) fn unsupported(&self, why: impl std::fmt::Display) -> BatchError {
        BatchError::Unsupported(self.describe(why))
    }

    pub(super) fn describe(&self, why: impl std::fmt::Display) -> String {
        format!("cannot read the batch at offset {}: {why}", self.base_offset())
    }

    pub(super) fn is_legacy(&self) -> bool {
        self.bytes[at::MAGIC] != MAGIC
    }

    pub(super) fn codec_number(&self) -> i16 {
        match self.is_legacy() {
            true => legacy::codec_number(self.bytes),
            false => self.attributes() & attribute::COMPRESSION,
        }
    }

    /// How many records its header claims.
    #[inline]
    pub fn record_count(&self) -> i32 {
        self.modern(at::RECORD_COUNT).map_or(1, i32::from_be_bytes)
    }

    pub(super) fn last_offset_delta(&self) -> i32 {
        self.modern(at::LAST_OFFSET_DELTA).map_or(0, i32::from_be_bytes)
    }

    pub(super) fn attributes(&self) -> i16 {
        self.modern(at::ATTRIBUTES).map_or(0, i16::from_be_bytes)
    }

    /// A field that only format 2 has.
    #[inline]
    fn modern<const N: usize>(&self, start: usize) -> Option<[u8; N]> {
        (!self.is_legacy()).then(|| self.field(start))
    }

    #[inline]
    fn field<const N: usize>(&self, start: usize) -> [u8; N] {
        *self.bytes[start..].first_chunk().expect("the header is whole")
    }
}
