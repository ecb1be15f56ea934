//! Batches that brokers accept, and that no stock producer writes.
//!
//! Each is built with its verdict known, so a trial need not ask any decoder what it holds.

use std::io::Write;

use bytes::Bytes;
use ledgerline_kafka::{BatchWriter, Compression};
use lz4_flex::frame::FrameEncoder;

const HEADER_BYTES: usize = 61;
const LENGTH_AT: usize = 8;
const CHECKSUM_AT: usize = 17;
const ATTRIBUTES_AT: usize = 21;

/// What is odd about a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Oddity {
    /// Each key's length has bits that Java drops, and that other clients take for gigabytes.
    SpareBits,
    /// Every record claims the batch's first offset.
    EqualOffsets,
    /// Other bytes follow the compressed records.
    TrailingBytes,
    /// The record in the middle claims a wrong size, so no consumer reads it or those after it.
    Fault,
}

impl Oddity {
    /// Every oddity.
    pub const ALL: [Oddity; 4] =
        [Oddity::SpareBits, Oddity::EqualOffsets, Oddity::TrailingBytes, Oddity::Fault];

    /// How many of a batch's records must run. The others must be rejected as `malformed`.
    pub fn readable(self, count: usize) -> usize {
        if self == Oddity::Fault { count / 2 } else { count }
    }

    /// A batch of these values, of which there is at least one.
    pub fn batch(self, values: &[impl AsRef<[u8]>]) -> Bytes {
        let mut records = Vec::new();
        for (index, value) in values.iter().map(AsRef::as_ref).enumerate() {
            let delta = if self == Oddity::EqualOffsets { 0 } else { index };
            let key: &[u8] = if self == Oddity::SpareBits { b"\x80\x80\x80\x80\x10" } else { &[1] };
            let body = [&[0, 0], &*varint(delta), key, &varint(value.len()), value, &[0]].concat();
            let error = usize::from(index == self.readable(values.len()));
            records.extend([varint(body.len() - error), body].concat());
        }
        let (compression, body) = match self {
            Oddity::SpareBits | Oddity::EqualOffsets => (Compression::None, records),
            Oddity::TrailingBytes => (Compression::Lz4, [&*lz4(&records), b"odd"].concat()),
            Oddity::Fault => (Compression::Lz4, lz4(&records)),
        };
        let mut writer = BatchWriter::default();
        values.iter().for_each(|_| writer.push(None, None, &[]));
        let mut batch = [&writer.finish(None, compression)[..HEADER_BYTES], &body].concat();
        let length = (batch.len() - LENGTH_AT - 4) as u32;
        batch[LENGTH_AT..][..4].copy_from_slice(&length.to_be_bytes());
        let checksum = crc_fast::crc32_iscsi(&batch[ATTRIBUTES_AT..]);
        batch[CHECKSUM_AT..ATTRIBUTES_AT].copy_from_slice(&checksum.to_be_bytes());
        batch.into()
    }
}

fn varint(number: usize) -> Vec<u8> {
    let (mut rest, mut bytes) = (number << 1, Vec::new());
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
    bytes
}

fn lz4(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = FrameEncoder::new(Vec::new());
    encoder.write_all(bytes).expect("writing to memory cannot fail");
    encoder.finish().expect("writing to memory cannot fail")
}
