//! Reads the records of a batch as Java's consumer does. No input makes it panic.
//!
//! Brokers check a batch less strictly than consumers do, so a log can hold one that no consumer
//! gets through. Such a batch has a *fault*: the records before it are read, and the rest are not.
//! Where the fault lies depends on the batch's bytes alone, and never on where a reading begins or
//! pauses. `tests/differential` holds all this against Java.
//!
//! Brokers also limit only a batch's compressed size, so a few kilobytes can hold gigabytes.
//! Batches are therefore decompressed as streams, and a reading can pause and go on later.

use std::collections::VecDeque;
use std::ops::ControlFlow::{self, Break, Continue};

use super::codecs::{Codec, Decoder};
use super::record::{self, IN_MEMORY_BYTES, INVALID, MISSING, Parsed};
use super::{Batch, Flaw, HEADER_BYTES, Record, legacy, varint};
use crate::{BatchError, Result};

/// How many half-read batches a [`Scratch`] keeps. Each holds a decoder's window.
const MOST_UNFINISHED: usize = 8;
/// A larger decoder is freed after every reading, so its batch is decompressed from the start for
/// each piece. Zstandard's levels up to 19 need less.
const MOST_KEPT_DECODER_BYTES: usize = 10 << 20;
const SURPLUS: Flaw = Flaw::Fault("it holds more than its header says");
pub(super) const OUTSIDE: Flaw = Flaw::Beyond("a record's offset lies beyond the batch's end");

/// Room to decompress batches in. Keep one and reuse it.
#[derive(Default)]
pub struct Scratch {
    decoder: Decoder,
    buffer: Vec<u8>,
    /// Readings that paused, oldest first. Without them, reading a batch in pieces would
    /// decompress it from its start for every piece.
    unfinished: VecDeque<Unfinished>,
    met_unusual: bool,
    /// Whether the last reading met a record with an odd number or a wrong offset delta.
    pub(super) met_unusual_record: bool,
    /// Whether it met compression that is framed as no stock producer does.
    pub(super) met_unusual_framing: bool,
}

struct Unfinished {
    batch: Vec<u8>,
    decoder: Decoder,
    cursor: Cursor,
}

/// How far a batch has been read.
#[derive(Clone, Copy)]
struct Cursor {
    remaining: i32,
    next_offset: i64,
    /// The size of the next record, if that has been read and the record has not.
    next_size_bytes: Option<usize>,
    is_unusual: bool,
    has_unusual_framing: bool,
}

/// How the reading of a batch ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// Every record was read.
    Complete,
    /// The visitor broke off, or the budget did not cover the next record.
    Paused,
    /// Java's consumer fails in this batch.
    Fault {
        /// None of the batch's offsets from this one on can be read.
        offset: i64,
        /// What is wrong.
        why: &'static str,
    },
}

impl Scratch {
    /// Moves the reading that paused last into a scratch of its own, for another thread.
    pub fn split_off(&mut self) -> Scratch {
        Scratch { unfinished: self.unfinished.pop_back().into_iter().collect(), ..Self::default() }
    }

    /// Takes over the readings that paused in `other`.
    pub fn merge(&mut self, other: Scratch) {
        other.unfinished.into_iter().for_each(|unfinished| self.put_aside(unfinished));
    }

    /// Whether any batch read so far had a fault, or was encoded as no stock producer would. Clients
    /// other than Java's may read such a batch differently.
    pub fn has_met_unusual(&self) -> bool {
        self.met_unusual
    }

    fn may_keep_decoder(&self) -> bool {
        self.decoder.memory_bytes() <= MOST_KEPT_DECODER_BYTES
    }

    fn put_aside(&mut self, unfinished: Unfinished) {
        self.unfinished.push_back(unfinished);
        if self.unfinished.len() > MOST_UNFINISHED {
            self.unfinished.pop_front();
        }
    }
}

impl Batch<'_> {
    /// Verifies the checksum, and visits the records from `from_offset` on until `visit` breaks.
    /// Their offsets rise, and may have gaps. A fault is an error.
    #[inline]
    pub fn read(
        &self,
        scratch: &mut Scratch,
        from_offset: i64,
        visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        match self.read_within(scratch, from_offset, &mut { u64::MAX }, visit)? {
            Ending::Complete => Ok(Continue(())),
            Ending::Paused => Ok(Break(())),
            Ending::Fault { why, .. } => Err(BatchError::Invalid(self.describe(why))),
        }
    }

    /// Like [`read`](Self::read), but it says where a fault lies, and decompresses no more than
    /// `budget_bytes`, which it counts down. Memory stays bounded however far the batch expands.
    #[inline]
    pub fn read_within(
        &self,
        scratch: &mut Scratch,
        from_offset: i64,
        budget_bytes: &mut u64,
        mut visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<Ending> {
        self.verify()?;
        let codec = self.codec()?;
        let mut cursor = Cursor {
            remaining: self.record_count(),
            next_offset: self.first_offset().unwrap_or(0),
            next_size_bytes: None,
            is_unusual: false,
            has_unusual_framing: false,
        };
        let visit = |record: Record<'_>| match record.offset >= from_offset {
            true => visit(record),
            false => Continue(()),
        };
        let flow = match codec {
            _ if self.is_legacy() => {
                let decoder = codec.map(|codec| (codec, &mut scratch.decoder));
                legacy::read(self, decoder, &mut cursor.next_offset, budget_bytes, visit)
            }
            _ if cursor.remaining < 0 => Err(Flaw::Fault("its count of records is negative")),
            None => self.read_plain(&mut cursor, visit),
            Some(codec) => self.resume(codec, scratch, from_offset, &mut cursor).and_then(|()| {
                let flow = self.read_compressed(scratch, &mut cursor, budget_bytes, visit)?;
                if flow.is_break() && cursor.remaining > 0 && scratch.may_keep_decoder() {
                    let decoder = std::mem::take(&mut scratch.decoder);
                    scratch.put_aside(Unfinished { batch: self.bytes.to_vec(), decoder, cursor });
                }
                Ok(flow)
            }),
        };
        if !scratch.may_keep_decoder() {
            scratch.decoder = Decoder::default();
        }
        scratch.met_unusual |= cursor.is_unusual || cursor.has_unusual_framing || flow.is_err();
        scratch.met_unusual_record = cursor.is_unusual;
        scratch.met_unusual_framing = cursor.has_unusual_framing;
        match flow {
            Ok(Continue(())) => Ok(Ending::Complete),
            Ok(Break(())) => Ok(Ending::Paused),
            Err(Flaw::Fault(why)) => Ok(Ending::Fault { offset: cursor.next_offset, why }),
            Err(Flaw::Beyond(why)) => Err(self.unsupported(why)),
        }
    }

    pub(super) fn codec(&self) -> Result<Option<Codec>> {
        Ok(Some(match self.codec_number() {
            0 => return Ok(None),
            1 => Codec::Gzip,
            2 => Codec::Snappy,
            3 => Codec::Lz4,
            4 => Codec::Zstd,
            unknown => return Err(self.unsupported(format!("its codec {unknown} is unknown"))),
        }))
    }

    #[inline]
    fn read_plain(
        &self,
        cursor: &mut Cursor,
        mut visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Flaw> {
        let mut rest = &self.bytes[HEADER_BYTES..];
        while cursor.remaining > 0 {
            cursor.is_unusual |= rest.iter().take(4).all(|byte| *byte >= 0x80);
            let body = varint::take_string(&mut rest).flatten().ok_or(MISSING)?;
            let parsed = record::parse(body)?;
            if cursor.remaining == 1 && !rest.is_empty() {
                return Err(SURPLUS);
            }
            if self.number(parsed, cursor)?.is_some_and(|record| visit(record).is_break()) {
                return Ok(Break(()));
            }
        }
        Ok(Continue(()))
    }

    /// Readies the scratch's decoder, where an earlier reading paused if that helps.
    fn resume(
        &self,
        codec: Codec,
        scratch: &mut Scratch,
        from_offset: i64,
        cursor: &mut Cursor,
    ) -> Result<(), Flaw> {
        let found = (scratch.unfinished.iter())
            .position(|it| it.cursor.next_offset <= from_offset && it.batch == self.bytes);
        let Some(unfinished) = found.and_then(|index| scratch.unfinished.remove(index)) else {
            return scratch.decoder.begin(codec, &self.bytes[HEADER_BYTES..]);
        };
        (scratch.decoder, *cursor) = (unfinished.decoder, unfinished.cursor);
        Ok(())
    }

    #[inline]
    fn read_compressed(
        &self,
        Scratch { decoder, buffer, .. }: &mut Scratch,
        cursor: &mut Cursor,
        budget_bytes: &mut u64,
        mut visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Flaw> {
        let input = &self.bytes[HEADER_BYTES..];
        while cursor.remaining > 0 {
            let size_bytes = match cursor.next_size_bytes.take() {
                Some(size_bytes) => size_bytes,
                None => read_size(decoder, input, cursor)?,
            };
            let Some(left_bytes) = budget_bytes.checked_sub(size_bytes as u64) else {
                cursor.next_size_bytes = Some(size_bytes);
                return Ok(Break(()));
            };
            *budget_bytes = left_bytes;
            // Java hands out the last record only once it has seen that nothing follows it.
            let is_last = cursor.remaining == 1;
            let parsed = if !is_last && let Some(body) = decoder.take(size_bytes) {
                record::parse(body)?
            } else {
                let parsed = read_record(decoder, input, size_bytes, buffer)?;
                if is_last && decoder.byte(input)?.is_some() {
                    return Err(SURPLUS);
                }
                cursor.has_unusual_framing |= is_last && decoder.was_unusual(input);
                parsed
            };
            if self.number(parsed, cursor)?.is_some_and(|record| visit(record).is_break()) {
                return Ok(Break(()));
            }
        }
        Ok(Continue(()))
    }

    /// Gives a record its offset.
    ///
    /// A broker numbers records by counting them, tells the producer those numbers, and does not
    /// check the deltas of an uncompressed batch. Java's consumer trusts the deltas, and with wrong
    /// ones drops records, even of later batches, depending on where its fetches end. So deltas
    /// count only where compaction has left gaps. There, like Java, we drop a record that goes back.
    #[inline(always)]
    fn number<'r>(
        &self,
        (record, is_unusual): Parsed<'r>,
        cursor: &mut Cursor,
    ) -> Result<Option<Record<'r>>, Flaw> {
        let claimed = self.base_offset() + record.offset;
        let has_gaps = self.record_count() - 1 != self.last_offset_delta();
        let offset = if has_gaps { claimed } else { cursor.next_offset };
        cursor.is_unusual |= is_unusual || claimed != cursor.next_offset;
        cursor.remaining -= 1;
        if offset < cursor.next_offset {
            return Ok(None);
        } else if offset >= self.end_offset() {
            return Err(OUTSIDE);
        }
        cursor.next_offset = offset + 1;
        Ok(Some(Record { offset, leader_epoch: self.leader_epoch(), ..record }))
    }
}

#[inline(always)]
fn read_size(decoder: &mut Decoder, input: &[u8], cursor: &mut Cursor) -> Result<usize, Flaw> {
    let mut count = 0;
    let size = varint::read(|| {
        count += 1;
        // Java takes the end of the data for a byte with all bits set.
        Ok(decoder.byte(input)?.unwrap_or(0xff))
    })?;
    cursor.is_unusual |= count == 5;
    usize::try_from(size.ok_or(MISSING)?).map_err(|_| INVALID)
}

fn read_record<'b>(
    decoder: &mut Decoder,
    input: &[u8],
    size_bytes: usize,
    buffer: &'b mut Vec<u8>,
) -> Result<Parsed<'b>, Flaw> {
    if size_bytes > IN_MEMORY_BYTES {
        return record::parse_giant((decoder, input), size_bytes, buffer);
    }
    buffer.resize(size_bytes, 0);
    if decoder.read_all(input, buffer)? { record::parse(buffer) } else { Err(MISSING) }
}
