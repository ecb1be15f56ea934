//! Decompresses Kafka's four codecs, failing exactly where Java's consumer fails.
//!
//! Libraries decode the blocks. The framing around the blocks is read here, because Java is laxer
//! about it than the libraries in some places and stricter in others. Java also decompresses a
//! buffer ahead, and loses all of that buffer to a fault, so the sizes of its reads matter too.
//!
//! A [`Decoder`] does not borrow its input, so that it can be put aside in the middle of a batch.

mod gzip;
mod lz4;
mod snappy;
mod zstd;
mod zstd_leniency;

use super::Flaw;

/// How the records of a batch are compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Codec {
    #[default]
    Gzip,
    Snappy,
    Lz4,
    /// Message format 0 computed the checksum of an LZ4 frame's header wrongly, so it is ignored.
    Lz4OfFormat0,
    Zstd,
}

const TRUNCATED: Flaw = Flaw::Fault("its compressed data ends too early");
const GARBLED: Flaw = Flaw::Fault("its compressed data is invalid");

/// The compressed bytes, and how far they have been consumed.
struct Input<'a> {
    bytes: &'a [u8],
    progress: &'a mut Progress,
}

#[derive(Default)]
struct Progress {
    at: usize,
    is_unusual: bool,
}

impl<'a> Input<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.bytes[self.progress.at..]
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8], Flaw> {
        let taken = self.rest().get(..count).ok_or(TRUNCATED)?;
        self.progress.at += count;
        Ok(taken)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Flaw> {
        Ok(*self.take(N)?.first_chunk().expect("so many bytes were taken"))
    }
}

/// Decompressed bytes, of which those from `start` to `end` are still unread. It never shrinks, so
/// that it is zeroed only once.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Buffer {
    fn is_empty(&self) -> bool {
        self.start == self.end
    }

    /// Empties it, and returns room for `size_bytes`.
    fn room(&mut self, size_bytes: usize) -> &mut [u8] {
        (self.start, self.end) = (0, 0);
        if self.bytes.len() < size_bytes {
            self.bytes = vec![0; size_bytes];
        }
        &mut self.bytes[..size_bytes]
    }

    fn read(&mut self, out: &mut [u8]) -> usize {
        let count = out.len().min(self.end - self.start);
        out[..count].copy_from_slice(&self.bytes[self.start..][..count]);
        self.start += count;
        count
    }
}

/// Decompresses one batch after another, and keeps what is costly to set up.
#[derive(Default)]
pub(super) struct Decoder {
    codecs: Codecs,
    ahead: Buffer,
}

#[derive(Default)]
struct Codecs {
    chosen: Codec,
    progress: Progress,
    gzip: Option<gzip::Gzip>,
    snappy: snappy::Snappy,
    lz4: lz4::Lz4,
    zstd: Option<zstd::Zstd>,
}

impl Codecs {
    /// Returns how much was read, which may be nothing, or `None` at the end.
    fn read(&mut self, bytes: &[u8], out: &mut [u8]) -> Result<Option<usize>, Flaw> {
        let input = &mut Input { bytes, progress: &mut self.progress };
        match self.chosen {
            Codec::Gzip => self.gzip.get_or_insert_default().read(input, out),
            Codec::Snappy => self.snappy.read(input, out),
            Codec::Lz4 | Codec::Lz4OfFormat0 => self.lz4.read(input, out),
            Codec::Zstd => self.zstd.get_or_insert_default().read(input, out),
        }
    }

    fn read_ahead_bytes(&self) -> usize {
        if matches!(self.chosen, Codec::Gzip | Codec::Zstd) { 16 << 10 } else { 2 << 10 }
    }
}

impl Decoder {
    /// The memory of the window and the block whose sizes a batch can choose.
    pub fn memory_bytes(&self) -> usize {
        let window_bytes = self.codecs.zstd.as_ref().map_or(0, zstd::Zstd::memory_bytes);
        window_bytes + self.codecs.snappy.block.bytes.len()
    }

    /// Begins a batch. Every call until the next `begin` must be given the same `bytes`.
    pub fn begin(&mut self, codec: Codec, bytes: &[u8]) -> Result<(), Flaw> {
        self.ahead.room(0);
        let codecs = &mut self.codecs;
        (codecs.chosen, codecs.progress) = (codec, Progress::default());
        let input = &mut Input { bytes, progress: &mut codecs.progress };
        match codec {
            Codec::Gzip => codecs.gzip.get_or_insert_default().begin(input),
            Codec::Snappy => codecs.snappy.begin(input),
            Codec::Lz4 | Codec::Lz4OfFormat0 => codecs.lz4.begin(input, codec == Codec::Lz4),
            Codec::Zstd => codecs.zstd.get_or_insert_default().begin(),
        }
    }

    /// Whether the batch, once it has been read to its end, was framed as no stock producer does.
    pub fn was_unusual(&self, bytes: &[u8]) -> bool {
        self.codecs.progress.is_unusual || self.codecs.progress.at != bytes.len()
    }

    /// The next byte, or `None` at the end. An empty block looks like the end too.
    #[inline]
    pub fn byte(&mut self, bytes: &[u8]) -> Result<Option<u8>, Flaw> {
        if self.ahead.is_empty() {
            self.read_ahead(bytes)?;
        }
        Ok(self.take(1).map(|byte| byte[0]))
    }

    /// The next `count` bytes, if they are decompressed already.
    #[inline]
    pub fn take(&mut self, count: usize) -> Option<&[u8]> {
        let taken = self.ahead.bytes[self.ahead.start..self.ahead.end].get(..count)?;
        self.ahead.start += count;
        Some(taken)
    }

    /// Fills `out`. Returns false if the data ends first.
    pub fn read_all(&mut self, bytes: &[u8], out: &mut [u8]) -> Result<bool, Flaw> {
        self.read_part(bytes, out, 0)
    }

    /// Like `read_all`, where Java would read the next `more_bytes` in the same call.
    pub fn read_part(
        &mut self,
        bytes: &[u8],
        mut out: &mut [u8],
        more_bytes: usize,
    ) -> Result<bool, Flaw> {
        while !out.is_empty() {
            let count = if !self.ahead.is_empty() {
                Some(self.ahead.read(out))
            } else if out.len() + more_bytes >= self.codecs.read_ahead_bytes() {
                self.codecs.read(bytes, out)?
            } else {
                self.read_ahead(bytes)?;
                Some(self.ahead.read(out)).filter(|count| *count > 0)
            };
            let Some(count) = count else { return Ok(false) };
            out = &mut out[count..];
        }
        Ok(true)
    }

    fn read_ahead(&mut self, bytes: &[u8]) -> Result<(), Flaw> {
        let room = self.ahead.room(self.codecs.read_ahead_bytes());
        self.ahead.end = self.codecs.read(bytes, room)?.unwrap_or(0);
        Ok(())
    }
}
