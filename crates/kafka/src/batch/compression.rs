//! Kafka's four codecs. This client reads all of them, and writes only LZ4, the cheapest.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Write};

use bytes::{BufMut, Bytes, BytesMut};
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{DCtx, ResetDirective};

/// A batch that expands to more than this is read as a stream. No larger key or value is kept.
pub(super) const IN_MEMORY_BYTES: usize = 16 << 20;

/// Snappy's best is to copy 64 bytes with three, so a block that claims more is damaged.
const MOST_SNAPPY_EXPANSION: usize = 22;

/// Java's snappy streams start with this, then two versions of four bytes each.
const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
const XERIAL_HEADER_BYTES: usize = 16;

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

/// Decompresses batches whole, and keeps what is costly to set up.
#[derive(Default)]
pub(super) struct Decompressor {
    zstd: Option<DCtx<'static>>,
}

impl Decompressor {
    /// Replaces `out` with the records. Returns false if they are too large to hold at once.
    pub fn decompress(&mut self, codec: i16, input: &[u8], out: &mut Vec<u8>) -> io::Result<bool> {
        out.clear();
        out.shrink_to(IN_MEMORY_BYTES);
        match codec {
            1 => read_bounded(flate2::bufread::MultiGzDecoder::new(input), out),
            2 => decompress_snappy(input, out),
            3 => read_bounded(FrameDecoder::new(input), out),
            4 => {
                let context = self.zstd.get_or_insert_with(DCtx::create);
                let reset = context.reset(ResetDirective::SessionOnly);
                reset.map_err(|code| io::Error::other(zstd::zstd_safe::get_error_name(code)))?;
                read_bounded(zstd::stream::read::Decoder::with_context(input, context), out)
            }
            _ => Err(unknown_codec(codec)),
        }
    }
}

/// A decoder that owns its input, and so can be put aside half-way.
pub(super) fn decoder(codec: i16, input: Bytes) -> io::Result<Box<dyn Read + Send>> {
    Ok(match codec {
        1 => Box::new(flate2::bufread::MultiGzDecoder::new(Cursor::new(input))),
        2 => {
            let blocks = snappy_blocks(&input).map(|block| input.slice_ref(block)).collect();
            Box::new(SnappyDecoder { blocks, current: Cursor::default() })
        }
        3 => Box::new(FrameDecoder::new(Cursor::new(input))),
        4 => Box::new(zstd::stream::read::Decoder::with_buffer(Cursor::new(input))?),
        _ => return Err(unknown_codec(codec)),
    })
}

fn unknown_codec(codec: i16) -> io::Error {
    io::Error::other(format!("unknown codec {codec}"))
}

fn read_bounded(decoder: impl Read, out: &mut Vec<u8>) -> io::Result<bool> {
    Ok(decoder.take(IN_MEMORY_BYTES as u64).read_to_end(out)? < IN_MEMORY_BYTES)
}

fn decompress_snappy(input: &[u8], out: &mut Vec<u8>) -> io::Result<bool> {
    for block in snappy_blocks(input) {
        if out.len() + snap::raw::decompress_len(block)? > IN_MEMORY_BYTES {
            return Ok(false);
        }
        append_snappy_block(block, out)?;
    }
    Ok(true)
}

/// librdkafka writes one raw block. Java writes a header and then blocks with their lengths, and
/// reads any number of such streams in a row. A last block that is not whole is left out.
fn snappy_blocks(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_framed = input.starts_with(XERIAL_MAGIC);
    let mut rest = if is_framed { input } else { &[] };
    let framed_blocks = std::iter::from_fn(move || {
        while rest.starts_with(XERIAL_MAGIC) {
            rest = rest.get(XERIAL_HEADER_BYTES..)?;
        }
        let length = u32::from_be_bytes(rest.split_off(..4)?.try_into().ok()?);
        rest.split_off(..length as usize)
    });
    (!is_framed).then_some(input).into_iter().chain(framed_blocks)
}

fn append_snappy_block(block: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
    let (start, size_bytes) = (out.len(), snap::raw::decompress_len(block)?);
    if size_bytes > block.len() * MOST_SNAPPY_EXPANSION {
        return Err(io::Error::other("a block claims a size that it cannot have"));
    }
    out.resize(start + size_bytes, 0);
    snap::raw::Decoder::new().decompress(block, &mut out[start..])?;
    Ok(())
}

struct SnappyDecoder {
    blocks: VecDeque<Bytes>,
    current: Cursor<Vec<u8>>,
}

impl Read for SnappyDecoder {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.current.position() == self.current.get_ref().len() as u64
            && let Some(block) = self.blocks.pop_front()
        {
            self.current.set_position(0);
            self.current.get_mut().clear();
            append_snappy_block(&block, self.current.get_mut())?;
        }
        self.current.read(out)
    }
}
