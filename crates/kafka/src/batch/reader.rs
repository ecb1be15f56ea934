//! Reads record batches in place. No input, however malformed, makes it panic.

use super::{HEADER_BYTES, MAGIC, Scratch, at, attribute, checksum, varint};
use crate::{Error, Result};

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
}

impl<'a> Iterator for Batches<'a> {
    type Item = Result<Batch<'a>>;

    fn next(&mut self) -> Option<Self::Item> {
        let length = u32::from_be_bytes(*self.rest.get(at::LENGTH..)?.first_chunk()?);
        let batch = Batch::new(self.rest.split_off(..at::LEADER_EPOCH + length as usize)?);
        if batch.is_err() {
            self.rest = &[];
        }
        Some(batch)
    }
}

/// One batch. Its checksum is verified when its [records](Self::records) are read.
#[derive(Debug, Clone, Copy)]
pub struct Batch<'a> {
    bytes: &'a [u8],
}

impl<'a> Batch<'a> {
    fn new(bytes: &'a [u8]) -> Result<Self> {
        if bytes.len() < HEADER_BYTES || bytes[at::MAGIC] != MAGIC {
            return Err(Error::invalid("a batch is damaged, or in a format older than Kafka 0.11"));
        }
        let batch = Self { bytes };
        // The last offset delta of a batch that compaction emptied may be -1.
        let valid = (0..1 << 62).contains(&batch.base_offset())
            && batch.i32(at::LAST_OFFSET_DELTA) >= -1
            && batch.i32(at::RECORD_COUNT) >= 0;
        if valid { Ok(batch) } else { Err(batch.damaged("its header is out of range")) }
    }

    /// The offset that the batch's first record was given.
    pub fn base_offset(&self) -> i64 {
        i64::from_be_bytes(self.field(at::BASE_OFFSET))
    }

    /// The offset after the batch, even if compaction has removed its last records.
    pub fn end_offset(&self) -> i64 {
        self.base_offset() + i64::from(self.i32(at::LAST_OFFSET_DELTA)) + 1
    }

    /// The epoch of the leader that appended the batch.
    pub fn leader_epoch(&self) -> i32 {
        self.i32(at::LEADER_EPOCH)
    }

    /// The producer's id, or -1.
    pub fn producer_id(&self) -> i64 {
        i64::from_be_bytes(self.field(at::PRODUCER_ID))
    }

    /// The producer's number for the first record, or -1.
    pub fn base_sequence(&self) -> i32 {
        self.i32(at::BASE_SEQUENCE)
    }

    /// Whether the batch is part of a transaction.
    pub fn is_transactional(&self) -> bool {
        self.attributes() & attribute::TRANSACTIONAL != 0
    }

    /// Whether the batch holds a broker's marker, such as a transaction's end, and no data.
    pub fn is_control(&self) -> bool {
        self.attributes() & attribute::CONTROL != 0
    }

    /// Verifies the checksum, and decompresses into `scratch` if the batch is compressed.
    pub fn records<'s>(&self, scratch: &'s mut Scratch) -> Result<Records<'s>>
    where
        'a: 's,
    {
        self.verify()?;
        let remaining = self.i32(at::RECORD_COUNT);
        let body = &self.bytes[HEADER_BYTES..];
        let rest = match self.attributes() & attribute::COMPRESSION {
            _ if remaining == 0 => &[],
            0 => body,
            codec => scratch.decompress(codec, body).map_err(|error| self.damaged(error))?,
        };
        Ok(Records { batch: *self, rest, remaining, next_offset: self.base_offset() })
    }

    pub(crate) fn verify(&self) -> Result<()> {
        let intact = checksum(self.bytes) == u32::from_be_bytes(self.field(at::CRC));
        if intact { Ok(()) } else { Err(self.damaged("its checksum is wrong")) }
    }

    #[cold]
    fn damaged(&self, why: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("cannot read the batch at offset {}: {why}", self.base_offset()))
    }

    fn attributes(&self) -> i16 {
        i16::from_be_bytes(self.field(at::ATTRIBUTES))
    }

    fn i32(&self, start: usize) -> i32 {
        i32::from_be_bytes(self.field(start))
    }

    #[inline]
    fn field<const N: usize>(&self, start: usize) -> [u8; N] {
        *self.bytes[start..].first_chunk().expect("the header is whole")
    }
}

/// The records of one batch. Their offsets rise, and may have gaps.
#[derive(Debug)]
pub struct Records<'a> {
    batch: Batch<'a>,
    rest: &'a [u8],
    remaining: i32,
    next_offset: i64,
}

impl<'a> Records<'a> {
    #[inline]
    fn take(&mut self) -> Option<Record<'a>> {
        let mut body = varint::take_string(&mut self.rest)??;
        let _attributes = body.split_off_first()?;
        let _timestamp_delta = varint::take(&mut body)?;
        let offset = self.batch.base_offset().checked_add(varint::take(&mut body)?)?;
        if !(self.next_offset..self.batch.end_offset()).contains(&offset) {
            return None;
        }
        self.next_offset = offset + 1;
        let key = varint::take_string(&mut body)?;
        let value = varint::take_string(&mut body)?;
        Some(Record { offset, leader_epoch: self.batch.leader_epoch(), key, value, headers: body })
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = Result<Record<'a>>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.remaining == 0 && self.rest.is_empty() {
            return None;
        }
        if self.remaining > 0
            && let Some(record) = self.take()
        {
            self.remaining -= 1;
            return Some(Ok(record));
        }
        (self.remaining, self.rest) = (0, &[]);
        Some(Err(self.batch.damaged("its records do not match its header")))
    }
}

/// One record, borrowed from its batch.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// Its offset in the partition.
    pub offset: i64,
    /// The epoch of the leader that appended it.
    pub leader_epoch: i32,
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    headers: &'a [u8],
}

impl<'a> Record<'a> {
    /// The value of the first header with this name.
    #[inline]
    pub fn header(&self, name: &str) -> Option<&'a [u8]> {
        let mut rest = self.headers;
        for _ in 0..varint::take(&mut rest)? {
            let found = varint::take_string(&mut rest)?? == name.as_bytes();
            let value = varint::take_string(&mut rest)?;
            if found {
                return value;
            }
        }
        None
    }
}
