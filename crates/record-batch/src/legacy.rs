//! Messages of the formats 0 and 1, which were current until Kafka 0.11. Brokers before 4.0 can
//! still write them, and any broker serves those that its log holds.
//!
//! ```text
//! offset | size | checksum | format | attributes | timestamp (format 1 only) | key | value
//! ```
//!
//! A compressed message wraps others in its value, and has the offset of the last of them. Java
//! unpacks it whole before it hands out any, so a fault in the compression costs all of them.

use std::ops::ControlFlow::{self, Break, Continue};

use super::codecs::{Codec, Decoder};
use super::reader::OUTSIDE;
use super::{Batch, Flaw, Record, at, attribute};

pub(super) const LEAST_BYTES: usize = 26;
const CHECKSUM_AT: usize = at::LEADER_EPOCH;
const ATTRIBUTES_AT: usize = at::MAGIC + 1;
const TIMESTAMP_AT: usize = ATTRIBUTES_AT + 1;
/// The offsets of format 1 count back from the last message, so a wrapper is held whole.
const MOST_UNPACKED_BYTES: usize = 64 << 20;
const INVALID: Flaw = Flaw::Fault("a message is invalid");

pub(super) fn is_intact(message: &[u8]) -> bool {
    let stored = &message[CHECKSUM_AT..at::MAGIC];
    crc_fast::crc32_iso_hdlc(&message[at::MAGIC..]).to_be_bytes() == stored
}

pub(super) fn codec_number(message: &[u8]) -> i16 {
    i16::from(message[ATTRIBUTES_AT]) & attribute::COMPRESSION
}

pub(super) fn timestamp(message: &[u8]) -> Option<[u8; 8]> {
    message[TIMESTAMP_AT..].first_chunk().copied().filter(|_| message[at::MAGIC] != 0)
}

/// Visits the message, or those that it wraps, and moves `next_offset` past each.
#[cold]
pub(super) fn read(
    batch: &Batch<'_>,
    decoder: Option<(Codec, &mut Decoder)>,
    next_offset: &mut i64,
    budget_bytes: &mut u64,
    mut visit: impl FnMut(Record<'_>) -> ControlFlow<()>,
) -> Result<ControlFlow<()>, Flaw> {
    let outer = parse(batch.bytes).ok_or(INVALID)?;
    let Some((codec, decoder)) = decoder else { return Ok(visit(outer)) };
    let is_format_0 = batch.bytes[at::MAGIC] == 0;
    let codec = match codec {
        Codec::Zstd => return Err(Flaw::Fault("its format does not allow Zstandard")),
        Codec::Lz4 if is_format_0 => Codec::Lz4OfFormat0,
        codec => codec,
    };
    let input = outer.value.ok_or(INVALID)?;
    decoder.begin(codec, input)?;
    let Some(unpacked) = unpack(decoder, input, budget_bytes)? else { return Ok(Break(())) };
    let last_offset = offset_of(messages(&unpacked).last().ok_or(INVALID)?);
    let base_offset = match outer.offset {
        _ if is_format_0 => 0,
        0 => 0,
        offset if offset < last_offset => return Err(INVALID),
        offset => offset.wrapping_sub(last_offset),
    };
    for message in messages(&unpacked) {
        let offset = base_offset.wrapping_add(offset_of(message));
        if codec_number(message) != 0 {
            return Err(INVALID);
        } else if offset < *next_offset {
            continue;
        }
        let record = parse(message).filter(|_| is_intact(message)).ok_or(INVALID)?;
        if offset > outer.offset {
            return Err(OUTSIDE);
        }
        *next_offset = offset + 1;
        if visit(Record { offset, ..record }).is_break() {
            return Ok(Break(()));
        }
    }
    Ok(Continue(()))
}

/// Returns the whole messages, or `None` if the budget does not cover them.
fn unpack(
    decoder: &mut Decoder,
    input: &[u8],
    budget_bytes: &mut u64,
) -> Result<Option<Vec<u8>>, Flaw> {
    let (mut unpacked, mut start) = (Vec::new(), [0; CHECKSUM_AT]);
    while decoder.read_all(input, &mut start)? {
        let size_bytes = size_of(&start).filter(|size| *size >= LEAST_BYTES).ok_or(INVALID)?;
        let Some(left_bytes) = budget_bytes.checked_sub(size_bytes as u64) else { return Ok(None) };
        *budget_bytes = left_bytes;
        let whole_bytes = unpacked.len();
        unpacked.extend(start);
        // It grows as the bytes come, so that a size that is only claimed costs nothing.
        while let missing_bytes @ 1.. = whole_bytes + size_bytes - unpacked.len() {
            let at = unpacked.len();
            if at > MOST_UNPACKED_BYTES {
                return Err(Flaw::Beyond("it is in an old format, and expands beyond 64 MiB"));
            }
            unpacked.resize(at + missing_bytes.min(1 << 20), 0);
            if !decoder.read_all(input, &mut unpacked[at..])? {
                unpacked.truncate(whole_bytes);
                return Ok(Some(unpacked));
            }
        }
    }
    Ok(Some(unpacked))
}

fn messages(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || rest.split_off(..size_of(rest)?))
}

fn size_of(message: &[u8]) -> Option<usize> {
    let length = i32::from_be_bytes(*message.get(at::LENGTH..)?.first_chunk()?);
    Some(CHECKSUM_AT + usize::try_from(length).ok()?)
}

fn offset_of(message: &[u8]) -> i64 {
    i64::from_be_bytes(*message.first_chunk().expect("a message has a header"))
}

/// Like Java, it ignores whatever follows the value.
fn parse(message: &[u8]) -> Option<Record<'_>> {
    let timestamp_bytes = if message[at::MAGIC] == 0 { 0 } else { 8 };
    let mut rest = message.get(TIMESTAMP_AT + timestamp_bytes..)?;
    let mut string = || match i32::from_be_bytes(*rest.split_off(..4)?.first_chunk()?) {
        ..0 => Some(None),
        length => rest.split_off(..length as usize).map(Some),
    };
    let (key, value, offset) = (string()?, string()?, offset_of(message));
    let size_bytes = message.len() as u64;
    Some(Record { offset, leader_epoch: -1, key, value, size_bytes, ..Record::default() })
}
