//! A response's bytes, guarded against counts that it cannot hold.
//!
//! The protocol library reserves memory for an array before it reads a single item, so one bad
//! count would abort the process. Counts and lengths are varints, and those are the only values of
//! several bytes that it reads one byte at a time, which is how they are recognised here.

use std::ops::Range;

use bytes::{Buf, Bytes, TryGetError};
use kafka_protocol::protocol::buf::ByteBuf;

/// Tags are varints too. They may exceed what is left, and are never larger than this.
const ALWAYS_ALLOWED: u64 = 1 << 16;

pub struct Guarded {
    bytes: Bytes,
    /// The varint being read, and how many of its bits are known.
    varint: (u64, u32),
}

impl Guarded {
    pub fn new(bytes: Bytes) -> Guarded {
        Guarded { bytes, varint: (0, 0) }
    }
}

impl Buf for Guarded {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }

    fn try_get_u8(&mut self) -> Result<u8, TryGetError> {
        let (byte, (low, bits)) = (self.bytes.try_get_u8()?, self.varint);
        let (number, available) = (low | u64::from(byte & 0x7f) << bits, self.remaining());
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
}
