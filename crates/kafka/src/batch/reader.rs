//! Reads record batches in place. No input, however malformed, makes it panic.
//!
//! A batch that cannot be read blocks its partition for good. So whatever oddity brokers are known
//! to accept is accepted here too, as long as the batch's checksum is right.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};

use super::compression::Decompressor;
use super::stream::{Sizes, Stream};
use super::{HEADER_BYTES, MAGIC, at, attribute, checksum, varint};
use crate::{Error, Result};

/// How many half-read batches a [`Scratch`] keeps. Each holds a decoder's window.
const MOST_UNFINISHED: usize = 8;
const MISMATCH: &str = "its records do not match its header";

/// Room to decompress batches in. Keep one and reuse it.
#[derive(Default)]
pub struct Scratch {
    buffer: Vec<u8>,
    decompressor: Decompressor,
    /// Streams whose reader stopped early, oldest first. Without them, reading a batch in pieces
    /// would decompress it from its start for every piece.
    unfinished: VecDeque<Stream>,
}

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

/// One batch. Its checksum is verified when it is [read](Self::read).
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

    /// The newest timestamp of its records, by which brokers judge its age; or -1.
    pub fn timestamp_ms(&self) -> i64 {
        i64::from_be_bytes(self.field(at::MAX_TIMESTAMP))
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

    /// Verifies the checksum, and visits the records from `from_offset` on until `visit` breaks.
    /// Their offsets rise, and may have gaps. Memory stays bounded however far the batch expands.
    #[inline]
    pub fn read(
        &self,
        scratch: &mut Scratch,
        from_offset: i64,
        mut visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        self.verify()?;
        let (count, body) = (self.i32(at::RECORD_COUNT), &self.bytes[HEADER_BYTES..]);
        let unfinished = (scratch.unfinished.iter())
            .position(|stream| stream.next_offset <= from_offset && stream.batch == self.bytes);
        let records = match self.codec() {
            _ if count == 0 => Some(&[][..]),
            0 => Some(body),
            _ if unfinished.is_some() => None,
            // After an error, a stream finds out whether any record is affected.
            codec => match scratch.decompressor.decompress(codec, body, &mut scratch.buffer) {
                Ok(true) => Some(&scratch.buffer[..]),
                Ok(false) | Err(_) => None,
            },
        };
        let Some(mut rest) = records else {
            let stream = unfinished.and_then(|index| scratch.unfinished.remove(index));
            return self.read_stream(stream, scratch, from_offset, &mut visit);
        };
        let mut next_offset = self.base_offset();
        for _ in 0..count {
            let body = varint::take_string(&mut rest).flatten();
            let record = body.and_then(|body| self.parse(body, &mut next_offset));
            let record = record.ok_or_else(|| self.damaged(MISMATCH))?;
            if record.offset >= from_offset && visit(record).is_break() {
                return Ok(Break(()));
            }
        }
        if rest.is_empty() { Ok(Continue(())) } else { Err(self.damaged(MISMATCH)) }
    }

    #[cold]
    fn read_stream(
        &self,
        unfinished: Option<Stream>,
        scratch: &mut Scratch,
        from_offset: i64,
        visit: &mut dyn FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let damaged = |error: std::io::Error| self.damaged(error);
        let count = self.i32(at::RECORD_COUNT);
        let begin = || Stream::new(self.bytes, self.codec(), count, self.base_offset());
        let mut stream = unfinished.map_or_else(begin, Ok).map_err(damaged)?;
        while stream.remaining > 0 {
            let Sizes { record_bytes, skipped_value_bytes } =
                stream.read_record(&mut scratch.buffer).map_err(damaged)?;
            let record = self.parse(&scratch.buffer, &mut stream.next_offset);
            let record = record.ok_or_else(|| self.damaged(MISMATCH))?;
            let record = Record { size_bytes: record_bytes, skipped_value_bytes, ..record };
            if record.offset >= from_offset && visit(record).is_break() {
                scratch.unfinished.extend((stream.remaining > 0).then_some(stream));
                if scratch.unfinished.len() > MOST_UNFINISHED {
                    scratch.unfinished.pop_front();
                }
                return Ok(Break(()));
            }
        }
        if stream.is_at_end() { Ok(Continue(())) } else { Err(self.damaged(MISMATCH)) }
    }

    #[inline]
    fn parse<'r>(&self, mut body: &'r [u8], next_offset: &mut i64) -> Option<Record<'r>> {
        let size_bytes = body.len() as u64;
        let _attributes = body.split_off_first()?;
        let _timestamp_delta = varint::take(&mut body)?;
        let offset_delta = varint::take(&mut body)?;
        // Brokers number records by counting them, and do not check those of an uncompressed batch.
        let offset = match self.has_gaps() {
            true => self.base_offset().checked_add(offset_delta)?,
            false => *next_offset,
        };
        if !(*next_offset..self.end_offset()).contains(&offset) {
            return None;
        }
        *next_offset = offset + 1;
        Some(Record {
            offset,
            leader_epoch: self.leader_epoch(),
            key: varint::take_string(&mut body)?,
            value: varint::take_string(&mut body)?,
            skipped_value_bytes: None,
            size_bytes,
            headers: body,
        })
    }

    /// Whether compaction has removed any of its records.
    #[inline]
    fn has_gaps(&self) -> bool {
        self.i32(at::RECORD_COUNT) - 1 != self.i32(at::LAST_OFFSET_DELTA)
    }

    pub(crate) fn verify(&self) -> Result<()> {
        let intact = checksum(self.bytes) == u32::from_be_bytes(self.field(at::CRC));
        if intact { Ok(()) } else { Err(self.damaged("its checksum is wrong")) }
    }

    #[cold]
    fn damaged(&self, why: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("cannot read the batch at offset {}: {why}", self.base_offset()))
    }

    fn codec(&self) -> i16 {
        self.attributes() & attribute::COMPRESSION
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

/// One record, borrowed from its batch.
///
/// In a compressed batch, a record of more than 16 MiB comes without its headers, and without a key
/// or a value that is itself so large.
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
    /// The size of its value, if that was left out.
    pub skipped_value_bytes: Option<u64>,
    /// The size of the whole record, decompressed.
    pub size_bytes: u64,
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
