//! Input records on their way from a source partition into a batch.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use ledgerline_api::erased::{EventPayload, MAX_EVENT_BYTES};
use serde::{Deserialize, Serialize};

use crate::codec::{Malformed, Put, Reader, is_stored_key};
use crate::{Metadata, Partition, Trail, metadata};

/// A point between two records of a source partition.
///
/// A partition that loses its tail reuses offsets, but only under a higher leader epoch. So
/// positions compare by leader epoch first, and then never step back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Position {
    /// The leader epoch of the record before this point, or -1 if there is none.
    pub leader_epoch: i32,
    /// The offset of the record before this point, plus one.
    pub offset: i64,
    /// Batches of the log in which this point was reached. The newest may lie a little beyond it.
    /// They play no part in comparing positions.
    #[serde(default, skip_serializing_if = "Trail::is_unknown")]
    pub trail: Trail,
}

impl Position {
    /// Before the first record that a partition ever held.
    pub const START: Position = Position::new(-1, 0);

    /// A position with no trail.
    pub const fn new(leader_epoch: i32, offset: i64) -> Position {
        Position { leader_epoch, offset, trail: Trail::EMPTY }
    }
}

impl Ord for Position {
    #[inline]
    fn cmp(&self, other: &Position) -> Ordering {
        (self.leader_epoch, self.offset).cmp(&(other.leader_epoch, other.offset))
    }
}

impl PartialOrd for Position {
    #[inline]
    fn partial_cmp(&self, other: &Position) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Eq for Position {}

impl PartialEq for Position {
    #[inline]
    fn eq(&self, other: &Position) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Default for Position {
    fn default() -> Position {
        Position::START
    }
}

/// Every committed record of a partition between two positions; possibly none.
///
/// All of its records were written under `to.leader_epoch`.
#[derive(Clone, Debug)]
pub struct Chunk {
    /// The partition that it was read from.
    pub partition: Partition,
    /// Where the read began.
    pub from: Position,
    /// Where the next read begins.
    pub to: Position,
    /// How many records it has.
    pub count: usize,
    /// The records, as [`Record::read`] reads them.
    pub records: Bytes,
}

/// Collects a [`Chunk`], already in the form that the order log holds.
#[derive(Debug, Default)]
pub struct ChunkBuilder {
    count: usize,
    records: Vec<u8>,
}

const VALUE: u8 = 0;
const NULL: u8 = 1;
const OVERSIZED: u8 = 2;
const UNREADABLE: u8 = 3;
const FIRING: u8 = 4;
/// Added to any of those kinds, it says that [`Metadata`] comes before the value.
const HAS_METADATA: u8 = 0x80;

impl ChunkBuilder {
    /// A builder with room for about this many bytes of records.
    pub fn with_capacity(bytes: usize) -> ChunkBuilder {
        ChunkBuilder { count: 0, records: Vec::with_capacity(bytes) }
    }

    /// Adds a record that has only a value; offsets must rise. Of an oversized value only the length
    /// is kept.
    #[inline]
    pub fn push(&mut self, offset: i64, value: Option<&[u8]>) {
        self.push_record(offset, value.map_or(EventPayload::Null, EventPayload::Value), None);
    }

    /// Adds a record that cannot be decoded, so that it is rejected as malformed.
    pub fn push_unreadable(&mut self, offset: i64) {
        self.push_record(offset, EventPayload::Unreadable, None);
    }

    /// Like [`ChunkBuilder::push`], for any record.
    #[inline]
    pub fn push_record(
        &mut self,
        offset: i64,
        mut payload: EventPayload,
        metadata: Option<Metadata>,
    ) {
        if let EventPayload::Value(value) = payload
            && value.len() > MAX_EVENT_BYTES
        {
            payload = EventPayload::Oversized { bytes: value.len() as u64 };
        }
        let kind = match payload {
            EventPayload::Value(_) => VALUE,
            EventPayload::Null => NULL,
            EventPayload::Oversized { .. } => OVERSIZED,
            EventPayload::Unreadable => UNREADABLE,
            EventPayload::Firing(_) => FIRING,
        };
        self.count += 1;
        self.records.put_number(offset as u64);
        self.records.push(if metadata.is_some() { kind | HAS_METADATA } else { kind });
        if let Some(metadata) = metadata {
            metadata::write(metadata, &mut self.records);
        }
        match payload {
            EventPayload::Value(value) | EventPayload::Firing(value) => {
                self.records.put_bytes(value)
            }
            EventPayload::Oversized { bytes } => self.records.put_number(bytes),
            EventPayload::Null | EventPayload::Unreadable => {}
        }
    }

    /// The bytes collected so far.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    /// How many records were pushed, and their encoding.
    pub fn into_records(self) -> (usize, Bytes) {
        (self.count, self.records.into())
    }

    /// Finishes the chunk. `from` is where the reader's last chunk ended, or where it was told to
    /// follow from. `to` is past the last record, and may also be past aborted records and markers.
    pub fn finish(self, partition: Partition, from: Position, to: Position) -> Chunk {
        Chunk { partition, from, to, count: self.count, records: self.records.into() }
    }
}

impl Chunk {
    /// The two positions.
    pub fn span(&self) -> Range<Position> {
        self.from..self.to
    }

    /// Each record's offset and value.
    pub fn records(&self) -> impl Iterator<Item = (i64, EventPayload<'_>)> {
        self.whole_records().map(|record| (record.offset, record.payload))
    }

    /// The records, with their metadata.
    pub fn whole_records(&self) -> impl Iterator<Item = Record<'_>> {
        let mut reader = Reader(&self.records);
        (0..self.count)
            .map(move |_| Record::read(&mut reader).expect("a chunk holds what was pushed"))
    }

    /// The size of the records.
    pub fn bytes(&self) -> usize {
        self.records.len()
    }
}

/// One input record, as read back from a chunk or a batch.
pub struct Record<'a> {
    /// Its offset in its partition.
    pub offset: i64,
    /// Its value, or why that is absent.
    pub payload: EventPayload<'a>,
    /// Its time, key and headers. Batches before format 4 did not keep them.
    pub metadata: Metadata<'a>,
}

impl<'a> Record<'a> {
    /// Decodes one from the front of `reader`.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Record<'a>, Malformed> {
        let (offset, kind) = (reader.number()?, reader.byte()?);
        let metadata =
            if kind & HAS_METADATA == 0 { Metadata::default() } else { metadata::read(reader)? };
        let payload = match kind & !HAS_METADATA {
            VALUE => EventPayload::Value(reader.bytes()?),
            NULL => EventPayload::Null,
            FIRING => Some(EventPayload::Firing(reader.bytes()?))
                .filter(|it| it.firing().is_some_and(|firing| is_stored_key(firing.key)))
                .ok_or(Malformed("a timer's firing is damaged"))?,
            UNREADABLE => EventPayload::Unreadable,
            OVERSIZED => EventPayload::Oversized { bytes: reader.number()? },
            _ => return Err(Malformed("a record is of an unknown kind")),
        };
        Ok(Record { offset, payload, metadata })
    }
}
