//! One record of format 2, parsed as strictly as Java's consumer does, and no more strictly.
//!
//! ```text
//! size | attributes | timestamp delta | offset delta | key | value | header count | headers
//! ```

use super::codecs::Decoder;
use super::{Flaw, varint};

/// No larger key or value of a compressed batch is kept, and no larger record is held at once.
pub(super) const IN_MEMORY_BYTES: usize = 16 << 20;
pub(super) const INVALID: Flaw = Flaw::Fault("a record's fields do not add up to its size");
pub(super) const MISSING: Flaw = Flaw::Fault("it holds fewer records than its header says");

/// The most that a timestamp takes.
const TIMESTAMP_BYTES: usize = 10;
const PIECE_BYTES: usize = 64 << 10;

/// One record, borrowed from its batch.
///
/// In a compressed batch, a record of more than 16 MiB comes without its headers, and without a key
/// or a value that is itself so large.
#[derive(Debug, Clone, Copy, Default)]
pub struct Record<'a> {
    /// Its offset in the partition.
    pub offset: i64,
    /// The epoch of the leader that appended it, or -1.
    pub leader_epoch: i32,
    /// Its timestamp less its batch's [first](super::Batch::first_timestamp_ms). It is 0 in the
    /// formats 0 and 1.
    pub timestamp_delta_ms: i64,
    /// Its key, unless that is null.
    pub key: Option<&'a [u8]>,
    /// Its value, unless that is null.
    pub value: Option<&'a [u8]>,
    /// The size of its value, if that was left out.
    pub skipped_value_bytes: Option<u64>,
    /// The size of the whole record, decompressed.
    pub size_bytes: u64,
    /// Whether it was too large to hold, and so came without its headers.
    pub is_giant: bool,
    pub(super) headers: &'a [u8],
}

impl<'a> Record<'a> {
    /// Its headers as the record has them: a count, and each name and value. Empty if it has none.
    #[inline]
    pub fn raw_headers(&self) -> &'a [u8] {
        if self.headers == [0] { &[] } else { self.headers }
    }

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

/// A record whose `offset` is still only its delta, and whether its numbers were written unusually.
pub(super) type Parsed<'a> = (Record<'a>, bool);

/// Parses what follows a record's size.
#[inline(always)]
pub(super) fn parse(body: &[u8]) -> Result<Parsed<'_>, Flaw> {
    let mut fields = Fields { source: body, is_unusual: false };
    let (timestamp_delta_ms, offset) = fields.deltas()?;
    let (key, value, headers) = (fields.string()?, fields.string()?, fields.source);
    fields.skip_headers()?;
    let size_bytes = body.len() as u64;
    let record =
        Record { offset, timestamp_delta_ms, key, value, size_bytes, headers, ..Record::default() };
    Ok((record, fields.is_unusual))
}

/// Like [`parse`], for a record that is too large to hold. Its key and value are put into `kept`.
#[cold]
pub(super) fn parse_giant<'a>(
    (decoder, input): (&mut Decoder, &[u8]),
    size_bytes: usize,
    kept: &'a mut Vec<u8>,
) -> Result<Parsed<'a>, Flaw> {
    kept.clear();
    let source = Giant { decoder, input, piece: Vec::new(), at: 0, unread_bytes: size_bytes };
    let mut fields = Fields { source, is_unusual: false };
    let (timestamp_delta_ms, offset) = fields.deltas()?;
    let mut string = || {
        let Ok(length) = usize::try_from(fields.number()?) else { return Ok((None, None)) };
        if length > IN_MEMORY_BYTES {
            return fields.source.skip(length).map(|()| (None, Some(length as u64)));
        }
        fields.source.pass(length, |bytes| kept.extend_from_slice(bytes))?;
        Ok((Some(kept.len() - length..kept.len()), None))
    };
    let ((key, _), (value, skipped_value_bytes)) = (string()?, string()?);
    fields.skip_headers()?;
    let (key, value) = (key.map(|range| &kept[range]), value.map(|range| &kept[range]));
    let size_bytes = size_bytes as u64;
    let record = Record {
        offset,
        timestamp_delta_ms,
        key,
        value,
        skipped_value_bytes,
        size_bytes,
        is_giant: true,
        ..Record::default()
    };
    Ok((record, fields.is_unusual))
}

/// The bytes of one record.
trait Source {
    fn byte(&mut self) -> Result<u8, Flaw>;
    fn skip(&mut self, count: usize) -> Result<(), Flaw>;
    fn is_used_up(&self) -> bool;
}

struct Fields<S> {
    source: S,
    is_unusual: bool,
}

impl<S: Source> Fields<S> {
    #[inline]
    fn number(&mut self) -> Result<i32, Flaw> {
        let mut size_bytes = 0;
        let number = varint::read(|| {
            size_bytes += 1;
            self.source.byte()
        })?;
        // Other clients read all 35 bits of five bytes, and know no null but -1.
        self.is_unusual |= size_bytes == 5 || number < Some(-1);
        number.ok_or(INVALID)
    }

    /// Passes the attributes, and reads the deltas of the timestamp and the offset.
    #[inline]
    fn deltas(&mut self) -> Result<(i64, i64), Flaw> {
        self.source.byte()?;
        let mut zigzag = 0;
        for index in 0..TIMESTAMP_BYTES {
            let byte = self.source.byte()?;
            zigzag |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Ok(((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64), self.number()?.into()));
            }
        }
        Err(INVALID)
    }

    /// The headers must end exactly where the record does.
    #[inline]
    fn skip_headers(&mut self) -> Result<(), Flaw> {
        for _ in 0..u32::try_from(self.number()?).map_err(|_| INVALID)? {
            let name_bytes = usize::try_from(self.number()?).map_err(|_| INVALID)?;
            self.source.skip(name_bytes)?;
            let value_bytes = self.number()?.max(0);
            self.source.skip(value_bytes as usize)?;
        }
        if self.source.is_used_up() { Ok(()) } else { Err(INVALID) }
    }
}

impl<'a> Fields<&'a [u8]> {
    #[inline]
    fn string(&mut self) -> Result<Option<&'a [u8]>, Flaw> {
        let length = usize::try_from(self.number()?).ok();
        length.map(|length| self.source.split_off(..length).ok_or(INVALID)).transpose()
    }
}

impl Source for &[u8] {
    #[inline]
    fn byte(&mut self) -> Result<u8, Flaw> {
        self.split_off_first().copied().ok_or(INVALID)
    }

    #[inline]
    fn skip(&mut self, count: usize) -> Result<(), Flaw> {
        self.split_off(..count).map(drop).ok_or(INVALID)
    }

    #[inline]
    fn is_used_up(&self) -> bool {
        self.is_empty()
    }
}

/// A record that is decompressed a piece at a time.
struct Giant<'a> {
    decoder: &'a mut Decoder,
    input: &'a [u8],
    piece: Vec<u8>,
    at: usize,
    /// How much of the record follows `piece`.
    unread_bytes: usize,
}

impl Giant<'_> {
    fn pass(&mut self, mut count: usize, mut take: impl FnMut(&[u8])) -> Result<(), Flaw> {
        while count > 0 {
            if self.at == self.piece.len() {
                self.read_piece()?;
            }
            let passed = count.min(self.piece.len() - self.at);
            take(&self.piece[self.at..][..passed]);
            (self.at, count) = (self.at + passed, count - passed);
        }
        Ok(())
    }

    fn read_piece(&mut self) -> Result<(), Flaw> {
        // A small last piece would make the decoder read ahead, which Java's one large read does not.
        let size_bytes = match self.unread_bytes {
            0 => return Err(INVALID),
            rest if rest < 2 * PIECE_BYTES => rest,
            _ => PIECE_BYTES,
        };
        self.piece.resize(size_bytes, 0);
        (self.at, self.unread_bytes) = (0, self.unread_bytes - size_bytes);
        let is_whole = self.decoder.read_part(self.input, &mut self.piece, self.unread_bytes)?;
        is_whole.then_some(()).ok_or(MISSING)
    }
}

impl Source for Giant<'_> {
    fn byte(&mut self) -> Result<u8, Flaw> {
        let mut byte = 0;
        self.pass(1, |bytes| byte = bytes[0]).map(|()| byte)
    }

    fn skip(&mut self, count: usize) -> Result<(), Flaw> {
        self.pass(count, |_| {})
    }

    fn is_used_up(&self) -> bool {
        self.unread_bytes == 0 && self.at == self.piece.len()
    }
}
