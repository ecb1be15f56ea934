//! Builds record batches.

use std::time::{SystemTime, UNIX_EPOCH};

use bytes::{BufMut, Bytes};

use super::compression::{Compression, compress_lz4};
use super::{HEADER_BYTES, MAGIC, at, checksum, varint};

/// Who wrote a batch, and its number among that producer's records in the partition.
/// A broker appends a batch only if it continues that producer's sequence.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProducerSequence {
    /// A broker gives it out.
    pub producer_id: i64,
    /// A higher epoch restarts the sequence at 0.
    pub producer_epoch: i16,
    /// The number of the batch's first record. It wraps from `i32::MAX` to 0.
    pub base_sequence: i32,
}

/// Collects records into one batch after another.
#[derive(Debug, Default)]
pub struct BatchWriter {
    /// Empty, or room for the header followed by the records.
    buffer: Vec<u8>,
    count: i32,
    clock_error_ms: i64,
}

impl BatchWriter {
    /// A writer with room for about this many bytes of records.
    pub fn with_capacity(bytes: usize) -> BatchWriter {
        BatchWriter { buffer: Vec::with_capacity(HEADER_BYTES + bytes), ..Self::default() }
    }

    /// Shifts the timestamps of later batches, as a producer with a wrong clock would.
    pub fn set_clock_error_ms(&mut self, error_ms: i64) {
        self.clock_error_ms = error_ms;
    }

    /// Adds a record.
    #[inline]
    pub fn push(&mut self, key: Option<&[u8]>, value: Option<&[u8]>, headers: &[(&str, &[u8])]) {
        self.push_any(
            key,
            value,
            headers.iter().map(|(name, value)| (name.as_bytes(), Some(*value))),
        );
    }

    /// Adds a record whose headers may have any names, and null values.
    #[inline]
    pub fn push_any<'a>(
        &mut self,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        headers: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> + Clone,
    ) {
        let header_count = headers.clone().count() as i64;
        let header_strings = || headers.clone().flat_map(|(name, value)| [Some(name), value]);
        let body_bytes = 2
            + varint::size(self.count.into())
            + varint::string_size(key)
            + varint::string_size(value)
            + varint::size(header_count)
            + header_strings().map(varint::string_size).sum::<usize>();

        let out = &mut self.buffer;
        if self.count == 0 {
            out.resize(HEADER_BYTES, 0);
        }
        varint::put(out, body_bytes as i64);
        // No attributes, and the batch's own timestamp.
        out.extend_from_slice(&[0, 0]);
        varint::put(out, self.count.into());
        varint::put_string(out, key);
        varint::put_string(out, value);
        varint::put(out, header_count);
        header_strings().for_each(|string| varint::put_string(out, string));
        self.count += 1;
    }

    /// How many records the batch has so far.
    pub fn count(&self) -> usize {
        self.count as usize
    }

    /// Whether the batch has no record yet.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The size of the batch so far, before compression.
    pub fn size_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the batch, stamped with the current time, and starts a new one.
    ///
    /// # Panics
    /// If the batch is empty, which brokers refuse.
    pub fn finish(
        &mut self,
        sequence: Option<ProducerSequence>,
        compression: Compression,
    ) -> Bytes {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        self.finish_at(now_ms as i64 + self.clock_error_ms, sequence, compression)
    }

    /// Like [`finish`](Self::finish) with a given timestamp, so that the bytes depend on no clock.
    pub fn finish_at(
        &mut self,
        timestamp_ms: i64,
        sequence: Option<ProducerSequence>,
        compression: Compression,
    ) -> Bytes {
        assert!(self.count > 0, "a batch needs a record");
        let mut batch = match compression {
            Compression::None => std::mem::take(&mut self.buffer),
            Compression::Lz4 => {
                let mut compressed = Vec::with_capacity(HEADER_BYTES + self.buffer.len() * 2 / 3);
                compressed.resize(HEADER_BYTES, 0);
                compress_lz4(&self.buffer[HEADER_BYTES..], &mut compressed);
                self.buffer.clear();
                compressed
            }
        };
        let count = std::mem::take(&mut self.count);
        write_header(&mut batch, count, sequence, compression, timestamp_ms);
        batch.into()
    }
}

fn write_header(
    batch: &mut [u8],
    count: i32,
    sequence: Option<ProducerSequence>,
    compression: Compression,
    timestamp_ms: i64,
) {
    let anonymous = ProducerSequence { producer_id: -1, producer_epoch: -1, base_sequence: -1 };
    let sequence = sequence.unwrap_or(anonymous);
    let length = i32::try_from(batch.len() - at::LEADER_EPOCH).expect("a batch is under 2 GiB");

    let mut header = &mut batch[at::LENGTH..HEADER_BYTES];
    header.put_i32(length);
    header.put_i32(-1); // The broker fills in its leader epoch.
    header.put_u8(MAGIC);
    header.put_u32(0); // The checksum covers what follows, so it is written last.
    header.put_i16(compression as i16);
    header.put_i32(count - 1);
    header.put_i64(timestamp_ms);
    header.put_i64(timestamp_ms);
    header.put_i64(sequence.producer_id);
    header.put_i16(sequence.producer_epoch);
    header.put_i32(sequence.base_sequence);
    header.put_i32(count);

    let crc = checksum(batch);
    batch[at::CRC..at::ATTRIBUTES].copy_from_slice(&crc.to_be_bytes());
}
