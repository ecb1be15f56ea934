//! Reads a batch that is too large to decompress at once, a record at a time.
//!
//! Brokers limit only a batch's compressed size, so a few kilobytes can hold gigabytes.

use std::io::{self, BufRead, BufReader, Read};

use bytes::{Bytes, BytesMut};

use super::compression::{IN_MEMORY_BYTES, decoder};
use super::{HEADER_BYTES, varint};

/// The most that a varint takes.
const VARINT_BYTES: usize = 10;

/// A batch, and how far it has been read.
pub(super) struct Stream {
    pub batch: Bytes,
    pub remaining: i32,
    pub next_offset: i64,
    input: BufReader<Box<dyn Read + Send>>,
}

/// The sizes of a record that [`Stream::read_record`] may have abridged.
pub(super) struct Sizes {
    pub record_bytes: u64,
    pub skipped_value_bytes: Option<u64>,
}

impl Stream {
    pub fn new(batch: &[u8], codec: i16, records: i32, base_offset: i64) -> io::Result<Stream> {
        let batch = Bytes::copy_from_slice(batch);
        let input =
            BufReader::with_capacity(64 << 10, decoder(codec, batch.slice(HEADER_BYTES..))?);
        Ok(Stream { batch, remaining: records, next_offset: base_offset, input })
    }

    /// Puts the next record's body into `out`. One that is too large loses its headers, and has a
    /// null in place of a key or value that is too large itself.
    pub fn read_record(&mut self, out: &mut Vec<u8>) -> io::Result<Sizes> {
        out.clear();
        self.remaining -= 1;
        let record_bytes =
            u64::try_from(read_varint(&mut self.input)?).map_err(io::Error::other)?;
        let mut body = self.input.by_ref().take(record_bytes);
        if record_bytes <= IN_MEMORY_BYTES as u64 {
            copy(&mut body, record_bytes, out)?;
            return Ok(Sizes { record_bytes, skipped_value_bytes: None });
        }
        let attribute_bytes = 1;
        copy(&mut body, attribute_bytes, out)?;
        for _timestamp_and_offset in 0..2 {
            put_varint(out, read_varint(&mut body)?);
        }
        let _skipped_key_bytes = copy_or_skip_string(&mut body, out)?;
        let skipped_value_bytes = copy_or_skip_string(&mut body, out)?;
        let header_bytes = body.limit();
        copy(&mut body, header_bytes, &mut io::sink())?;
        Ok(Sizes { record_bytes, skipped_value_bytes })
    }

    /// Bytes that the codec cannot read are no records. Brokers let them follow the last one.
    pub fn is_at_end(&mut self) -> bool {
        !self.input.fill_buf().is_ok_and(|rest| !rest.is_empty())
    }
}

/// Returns the string's size if it was skipped.
fn copy_or_skip_string(input: &mut impl Read, out: &mut Vec<u8>) -> io::Result<Option<u64>> {
    let length = read_varint(input)?;
    let bytes = length.max(0) as u64;
    if bytes > IN_MEMORY_BYTES as u64 {
        put_varint(out, -1);
        return copy(input, bytes, &mut io::sink()).map(|()| Some(bytes));
    }
    put_varint(out, length);
    copy(input, bytes, out).map(|()| None)
}

fn copy(input: &mut impl Read, bytes: u64, out: &mut impl io::Write) -> io::Result<()> {
    let is_whole = io::copy(&mut input.take(bytes), out)? == bytes;
    if is_whole { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

fn read_varint(input: &mut impl Read) -> io::Result<i64> {
    let mut bytes = [0; VARINT_BYTES];
    for byte in &mut bytes {
        input.read_exact(std::slice::from_mut(byte))?;
        if *byte < 0x80 {
            break;
        }
    }
    varint::take(&mut &bytes[..]).ok_or_else(|| io::Error::other("a number is too long"))
}

fn put_varint(out: &mut Vec<u8>, value: i64) {
    let mut bytes = BytesMut::new();
    varint::put(&mut bytes, value);
    out.extend_from_slice(&bytes);
}
