//! A message's bytes, guarded against counts that it cannot hold.
//!
//! The protocol library reserves memory for an array before it reads a single item, so one bad
//! count would abort the process. Counts and lengths are varints, and those are the only values of
//! several bytes that it reads one byte at a time, which is how they are recognised here.
//!
//! An item of two bytes can also take a hundred once decoded. So a server limits a request's
//! fields. The library checks each count against `remaining`, which never exceeds the fields left.

use std::ops::Range;

use bytes::{Buf, Bytes, TryGetError};
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

/// Tags are varints too. They may exceed what is left, and are never larger than this.
const ALWAYS_ALLOWED: u64 = 1 << 16;

/// What to decode an untrusted message from.
pub struct Guarded {
    bytes: Bytes,
    fields_left: usize,
    /// The varint being read, and how many of its bits are known.
    varint: (u64, u32),
}

impl Guarded {
    /// Allows as many fields as the bytes can hold.
    pub fn new(bytes: Bytes) -> Guarded {
        Guarded::with_most_fields(bytes, usize::MAX)
    }

    /// Fails the decoding after about so many numbers, or at an array that claims more items.
    pub fn with_most_fields(bytes: Bytes, fields_left: usize) -> Guarded {
        Guarded { bytes, fields_left, varint: (0, 0) }
    }
}

impl Buf for Guarded {
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.fields_left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.fields_left = self.fields_left.saturating_sub(1);
        self.bytes.advance(count);
    }

    fn try_get_u8(&mut self) -> Result<u8, TryGetError> {
        let byte = *self.chunk().first().ok_or(TryGetError { requested: 1, available: 0 })?;
        self.advance(1);
        let (low, bits) = self.varint;
        let (number, available) = (low | u64::from(byte & 0x7f) << bits, self.bytes.len());
        if bits > u32::BITS || number > ALWAYS_ALLOWED + available as u64 {
            return Err(TryGetError { requested: number as usize, available });
        }
        self.varint = if byte < 0x80 { (0, 0) } else { (number, bits + 7) };
        Ok(byte)
    }
}

impl ByteBuf for Guarded {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.bytes.split_to(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        self.bytes.try_get_bytes(size)
    }
}
