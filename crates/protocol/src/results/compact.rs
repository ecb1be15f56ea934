//! Consecutive results of one epoch, without what they repeat. Tallyway's take 24 bytes each, and
//! 176 once they are rendered.
//!
//! ```text
//! piece  = MARK version 0 | shape | u64 their most rendered bytes | epoch | first position | result*
//! result = flags | offset? | id? | members | the event's record?
//! text   = how many bytes it shares with the start of the one before | the rest
//! ```
//!
//! The members are a text, and so is an id that is no UUID. They are the application's own JSON, so
//! no later version of it changes what is rendered.

use ledgerline_api::erased::EventPayload;

use super::{EventResult, uuid};
use crate::Epoch;
use crate::codec::{Malformed, Put, Reader};
use crate::source::Record;

/// With the next two bytes, it is the long form of a record that is only ever written in the short.
const MARK: &[u8] = &[0, 0, 0, 2];
const VERSION: u8 = 1;
const SIZE_AT: usize = MARK.len() + 3;
/// More than a rendered result takes beside its id and its members, and a record beside its event.
const OVERHEAD_BYTES: usize = 88;

mod shape {
    pub const HAS_OFFSETS: u8 = 1;
    pub const IS_TOPIC: u8 = 2;
}

mod flag {
    pub const HAS_UUID: u8 = 1;
    pub const HAS_TEXT_ID: u8 = 2;
    /// Without it, an offset is one more than the last.
    pub const HAS_OFFSET: u8 = 4;
    pub const HAS_EVENT: u8 = 8;
}

/// Makes one piece of compact results after another.
#[derive(Default)]
pub struct CompactWriter {
    piece: Vec<u8>,
    rendered_bytes: usize,
    next_offset: Option<i64>,
    last_id: Vec<u8>,
    last_members: Vec<u8>,
    is_topic: bool,
}

impl CompactWriter {
    /// Only the results of a topic have keys.
    pub fn new(is_topic: bool) -> CompactWriter {
        CompactWriter { is_topic, ..CompactWriter::default() }
    }

    /// Adds the result at the next position. A posted event of a topic comes with its record, and
    /// the bytes that this was read from.
    #[inline]
    pub fn push(&mut self, result: &EventResult, event: Option<(&Record, &[u8])>) {
        if self.piece.is_empty() {
            self.begin(result);
        }
        let out = &mut self.piece;
        let uuid = result.id.and_then(uuid::pack);
        let text_id = result.id.filter(|_| uuid.is_none());
        let offset = result.offset.filter(|_| result.offset != self.next_offset);
        let flag_if = |holds: bool, flag: u8| if holds { flag } else { 0 };
        out.push(
            flag_if(uuid.is_some(), flag::HAS_UUID)
                | flag_if(text_id.is_some(), flag::HAS_TEXT_ID)
                | flag_if(offset.is_some(), flag::HAS_OFFSET)
                | flag_if(event.is_some(), flag::HAS_EVENT),
        );
        if let Some(offset) = offset {
            out.put_number(offset.cast_unsigned());
        }
        if let Some(uuid) = &uuid {
            out.extend_from_slice(uuid);
            self.rendered_bytes += uuid::TEXT_BYTES;
        }
        if let Some(id) = text_id {
            put_text(out, &mut self.last_id, id);
            self.rendered_bytes += most_escaped_bytes(id);
        }
        put_text(out, &mut self.last_members, result.members);
        if let Some((event, stored)) = event {
            out.extend_from_slice(stored);
            self.rendered_bytes +=
                OVERHEAD_BYTES + most_escaped_bytes(event.payload.value().unwrap_or(stored));
        }
        self.next_offset = result.offset.map(|offset| offset.wrapping_add(1));
        let id_bytes = result.id.map_or(0, <[u8]>::len);
        self.rendered_bytes += OVERHEAD_BYTES + id_bytes + result.members.len();
    }

    fn begin(&mut self, first: &EventResult) {
        let has_offsets = if first.offset.is_some() { shape::HAS_OFFSETS } else { 0 };
        let is_topic = if self.is_topic { shape::IS_TOPIC } else { 0 };
        self.piece.extend_from_slice(MARK);
        self.piece.extend([VERSION, 0, has_offsets | is_topic]);
        self.piece.put_fixed(0);
        self.piece.put_number(first.epoch.0);
        self.piece.put_count(first.position);
    }

    /// The most that the piece so far takes once it is rendered.
    pub fn rendered_bytes(&self) -> usize {
        self.rendered_bytes
    }

    /// The piece, which must have a result. It takes no more memory than its length.
    pub fn finish(&mut self) -> Vec<u8> {
        let size = std::mem::take(&mut self.rendered_bytes) as u64;
        self.piece[SIZE_AT..SIZE_AT + 8].copy_from_slice(&size.to_le_bytes());
        let piece = self.piece.clone();
        for buffer in [&mut self.piece, &mut self.last_id, &mut self.last_members] {
            buffer.clear();
        }
        self.next_offset = None;
        piece
    }
}

/// No less than a text takes in JSON, with its copy in Base64 if it is not UTF-8.
#[inline]
fn most_escaped_bytes(text: &[u8]) -> usize {
    let is_printable = text.iter().fold(true, |all, byte| all & (0x20..0x80).contains(byte));
    text.len() * if is_printable { 2 } else { 8 }
}

#[inline(always)]
fn put_text(out: &mut Vec<u8>, last: &mut Vec<u8>, text: &[u8]) {
    let shared = shared_bytes(last, text);
    out.put_count(shared);
    out.put_bytes(&text[shared..]);
    last.clear();
    last.extend_from_slice(text);
}

#[inline(always)]
fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let mut shared = 0;
    for (&one, &other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        let difference = u64::from_le_bytes(one) ^ u64::from_le_bytes(other);
        if difference != 0 {
            return shared + difference.trailing_zeros() as usize / 8;
        }
        shared += 8;
    }
    shared + one[shared..].iter().zip(&other[shared..]).take_while(|(a, b)| a == b).count()
}

#[inline(always)]
fn read_text<'a>(reader: &mut Reader, last: &'a mut Vec<u8>) -> Result<&'a [u8], Malformed> {
    let shared = reader.number()?;
    if shared > last.len() {
        return Err(Malformed("a result repeats more than the one before it has"));
    }
    last.truncate(shared);
    last.extend_from_slice(reader.bytes()?);
    Ok(last)
}

/// A piece that a [`CompactWriter`] has made.
pub(super) struct Compact<'a> {
    pub rendered_bytes: usize,
    pub is_topic: bool,
    has_offsets: bool,
    epoch: Epoch,
    first_position: usize,
    results: Reader<'a>,
}

impl<'a> Compact<'a> {
    /// The most that a piece's head takes.
    pub const MOST_HEAD_BYTES: usize = SIZE_AT + 8 + 2 * 10;

    /// `None` if the records are rendered already.
    pub fn of(records: &'a [u8]) -> Result<Option<Compact<'a>>, Malformed> {
        let Some(&[version, 0, shape, ref rest @ ..]) = records.strip_prefix(MARK) else {
            return Ok(None);
        };
        if version != VERSION {
            return Err(Malformed("its results are in a format that this binary does not read"));
        }
        let mut reader = Reader(rest);
        Ok(Some(Compact {
            is_topic: shape & shape::IS_TOPIC != 0,
            has_offsets: shape & shape::HAS_OFFSETS != 0,
            // It sizes buffers, so a forged one must not be believed.
            rendered_bytes: reader.fixed()?.min(1 << 28) as usize,
            epoch: Epoch(reader.number()?),
            first_position: reader.number()?,
            results: reader,
        }))
    }

    /// Visits each result, with its event if that is stored.
    #[inline]
    pub fn read(
        mut self,
        mut visit: impl FnMut(&EventResult, Option<EventPayload>),
    ) -> Result<(), Malformed> {
        let (mut last_id, mut last_members) = (Vec::new(), Vec::new());
        let (reader, mut position, mut offset) = (&mut self.results, self.first_position, 0);
        while let Ok(flags) = reader.byte() {
            if flags & flag::HAS_OFFSET != 0 {
                offset = reader.number::<u64>()?.cast_signed();
            }
            let spelled;
            let id = if flags & flag::HAS_UUID != 0 {
                spelled = uuid::spell(reader.take(16)?.try_into().expect("so many were taken"));
                Some(&spelled[..])
            } else if flags & flag::HAS_TEXT_ID != 0 {
                Some(read_text(reader, &mut last_id)?)
            } else {
                None
            };
            let members = read_text(reader, &mut last_members)?;
            let event = (flags & flag::HAS_EVENT != 0).then(|| Record::read(reader)).transpose()?;
            let own_offset = self.has_offsets.then_some(offset);
            let result =
                EventResult { offset: own_offset, epoch: self.epoch, position, id, members };
            visit(&result, event.map(|event| event.payload));
            (position, offset) = (position.wrapping_add(1), offset.wrapping_add(1));
        }
        Ok(())
    }
}
