//! Kafka's four codecs. This client reads all of them, and writes only LZ4, the cheapest.

use std::collections::VecDeque;
use std::io::{self, Cursor, Read, Write};

use bytes::{BufMut, Bytes, BytesMut};
use lz4_flex::frame::{BlockSize, FrameDecoder, FrameEncoder, FrameInfo};
use zstd::zstd_safe::{DCtx, ResetDirective};

use super::stream::Stream;

/// A batch that expands to more than this is read as a stream. No larger key or value is kept.
pub(super) const IN_MEMORY_BYTES: usize = 16 << 20;

/// Snappy's best is to copy 64 bytes with three, so a block that claims more is damaged.
const MOST_SNAPPY_EXPANSION: usize = 22;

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
    pub(super) buffer: Vec<u8>,
    /// Streams whose reader stopped early, oldest first. Without them, reading a batch in pieces
    /// would decompress it from its start for every piece.
    pub(super) unfinished: VecDeque<Stream>,
    zstd: Option<DCtx<'static>>,
}

impl Scratch {
    /// Gives `None` if the records are too large to hold at once.
    pub(super) fn decompress(&mut self, codec: i16, input: &[u8]) -> io::Result<Option<&[u8]>> {
        let out = &mut self.buffer;
        out.clear();
        out.shrink_to(IN_MEMORY_BYTES);
        let fits = match codec {
            1 => read_bounded(flate2::bufread::MultiGzDecoder::new(input), out)?,
            2 => decompress_snappy(input, out)?,
            3 => read_bounded(FrameDecoder::new(input), out)?,
            4 => {
                let context = self.zstd.get_or_insert_with(DCtx::create);
                let reset = context.reset(ResetDirective::SessionOnly);
                reset.map_err(|code| io::Error::other(zstd::zstd_safe::get_error_name(code)))?;
                read_bounded(zstd::stream::read::Decoder::with_context(input, context), out)?
            }
            _ => return Err(unknown_codec(codec)),
        };
        Ok(fits.then_some(out))
    }
}

/// A decoder that owns its input, and so can be put aside half-way.
pub(super) fn decoder(codec: i16, input: Bytes) -> io::Result<Box<dyn Read + Send>> {
    Ok(match codec {
        1 => Box::new(flate2::bufread::MultiGzDecoder::new(Cursor::new(input))),
        2 => {
            let blocks = snappy_blocks(&input).map(|block| Ok(input.slice_ref(block?)));
            let blocks = blocks.collect::<io::Result<_>>()?;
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
        let block = block?;
        if out.len() + snap::raw::decompress_len(block)? > IN_MEMORY_BYTES {
            return Ok(false);
        }
        append_snappy_block(block, out)?;
    }
    Ok(true)
}

/// librdkafka writes one raw block; Java writes a header and then blocks with their lengths.
fn snappy_blocks(input: &[u8]) -> impl Iterator<Item = io::Result<&[u8]>> {
    let framed = input.strip_prefix(XERIAL_MAGIC);
    let mut rest = framed.and_then(|framed| framed.get(8..)).unwrap_or_default();
    let framed_blocks = std::iter::from_fn(move || {
        let blocks = Some(std::mem::take(&mut rest)).filter(|blocks| !blocks.is_empty())?;
        let split = (blocks.split_first_chunk())
            .and_then(|(length, tail)| tail.split_at_checked(u32::from_be_bytes(*length) as usize));
        let Some((block, tail)) = split else {
            return Some(Err(io::ErrorKind::UnexpectedEof.into()));
        };
        rest = tail;
        Some(Ok(block))
    });
    framed.is_none().then_some(Ok(input)).into_iter().chain(framed_blocks)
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
