//! Kafka's four codecs. Ledgerline reads all of them, and writes only the cheapest.

use std::io::{self, Read, Write};

use bytes::{BufMut, BytesMut};
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{DCtx, ResetDirective};

/// The most that one batch may expand to. Brokers limit only the compressed size.
pub const MAX_DECOMPRESSED_BYTES: usize = 256 << 20;

/// A buffer that one unusual batch made larger than this is not kept.
const KEPT_BYTES: usize = 16 << 20;

/// Java's snappy streams start with this, then two versions of four bytes each.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";

/// How a [`BatchWriter`](crate::BatchWriter) compresses a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    /// Not at all.
    None = 0,
    /// With LZ4.
    Lz4 = 3,
}

pub fn compress_lz4(records: &[u8], out: &mut BytesMut) {
    let frame = FrameInfo::new().block_size(BlockSize::Max64KB);
    let mut encoder = FrameEncoder::with_frame_info(frame, out.writer());
    encoder.write_all(records).expect("writing to memory cannot fail");
    encoder.finish().expect("writing to memory cannot fail");
}

/// Room to decompress batches in. Keep one and reuse it.
#[derive(Default)]
pub struct Scratch {
    buffer: Vec<u8>,
    zstd: Option<DCtx<'static>>,
}

impl Scratch {
    pub(super) fn decompress(&mut self, codec: i16, input: &[u8]) -> io::Result<&[u8]> {
        let out = &mut self.buffer;
        out.clear();
        out.shrink_to(KEPT_BYTES);
        match codec {
            1 => read_bounded(flate2::bufread::MultiGzDecoder::new(input), out)?,
            2 => decompress_snappy(input, out)?,
            3 => read_bounded(FrameDecoder::new(input), out)?,
            4 => {
                let context = self.zstd.get_or_insert_with(DCtx::create);
                let reset = context.reset(ResetDirective::SessionOnly);
                reset.map_err(|code| io::Error::other(zstd::zstd_safe::get_error_name(code)))?;
                read_bounded(zstd::stream::read::Decoder::with_context(input, context), out)?;
            }
            _ => return Err(io::Error::other(format!("unknown codec {codec}"))),
        }
        Ok(out)
    }
}

fn read_bounded(decoder: impl Read, out: &mut Vec<u8>) -> io::Result<()> {
    decoder.take(MAX_DECOMPRESSED_BYTES as u64 + 1).read_to_end(out)?;
    check_size(out.len())
}

fn check_size(size_bytes: usize) -> io::Result<()> {
    if size_bytes > MAX_DECOMPRESSED_BYTES {
        let limit_mib = MAX_DECOMPRESSED_BYTES >> 20;
        return Err(io::Error::other(format!("it expands to more than {limit_mib} MiB")));
    }
    Ok(())
}

/// librdkafka writes one raw block; Java writes a header and then blocks with their lengths.
fn decompress_snappy(input: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
    let Some(framed) = input.strip_prefix(XERIAL_MAGIC) else {
        return append_snappy_block(input, out);
    };
    let cut_short = || io::Error::from(io::ErrorKind::UnexpectedEof);
    let mut blocks = framed.get(8..).ok_or_else(cut_short)?;
    while !blocks.is_empty() {
        let (length, rest) = blocks.split_first_chunk().ok_or_else(cut_short)?;
        let length = u32::from_be_bytes(*length) as usize;
        let (block, rest) = rest.split_at_checked(length).ok_or_else(cut_short)?;
        append_snappy_block(block, out)?;
        blocks = rest;
    }
    Ok(())
}

fn append_snappy_block(block: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
    let start = out.len();
    let end = start + snap::raw::decompress_len(block)?;
    check_size(end)?;
    out.resize(end, 0);
    snap::raw::Decoder::new().decompress(block, &mut out[start..])?;
    Ok(())
}
