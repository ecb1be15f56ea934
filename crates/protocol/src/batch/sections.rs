//! A batch's sections: one for each kind of input that it holds.
//!
//! ```text
//! tag | u32 length | content
//! ```
//!
//! Tags rise, and a section with nothing in it is left out. A new kind of input gets a new tag, and
//! no new version of the batch. A reader refuses a tag that it does not know, since replicas that
//! passed over one would compute other tables than those that ran it.

use bytes::Bytes;
use ledgerline_api::erased::CalendarTime;

use super::{Batch, Run};
use crate::codec::{Malformed, Put, Reader};
use crate::posted::{Piece, Pieces};
use crate::schemas::{Resolution, read_resolution, write_resolution};
use crate::topics::{GroupCall, Produced, TopicsSection};
use crate::{Chunk, Position, Proposal, Read, Scan, Trail};

mod tag {
    pub const RUNS: u8 = 1;
    pub const READS: u8 = 2;
    pub const PROPOSALS: u8 = 3;
    pub const POSTED: u8 = 4;
    pub const TOPICS: u8 = 5;
    /// The scans of some of the reads, each after its read's index.
    pub const SCANS: u8 = 8;
    /// Likewise those of the reads that are searches.
    pub const SEARCHES: u8 = 9;
    pub const GROUP_CALLS: u8 = 12;
    pub const CALENDAR: u8 = 20;
    pub const SCHEMAS: u8 = 24;
}

/// Earlier versions have the first three sections, and perhaps the fourth, without tags or lengths.
const FIRST_TAGGED_VERSION: u8 = 4;
const FIRST_VERSION_WITH_TRAILS: u8 = 3;

/// What goes into a batch.
#[derive(Clone, Copy, Default)]
pub struct Sections<'a> {
    /// Its events. Each run is some consecutive chunks of one partition.
    pub runs: &'a [Vec<Chunk>],
    /// The reads that it orders.
    pub reads: &'a [Read],
    /// The requests about consumer groups that it orders.
    pub group_calls: &'a [GroupCall],
    /// The operators' decisions that it records.
    pub proposals: &'a [Proposal],
    /// Which requests its posted events belong to.
    pub posted: Option<&'a Pieces>,
    /// What was produced to the ledger itself, if it serves topics.
    pub topics: Option<&'a TopicsSection>,
    /// The calendar time.
    pub calendar: CalendarTime,
    /// The schema registry's answers, sorted by id.
    pub schemas: &'a [(u32, Resolution)],
}

impl Sections<'_> {
    /// About how long they are.
    pub(super) fn bytes(&self) -> usize {
        let record_bytes: usize = self.runs.iter().flatten().map(Chunk::bytes).sum();
        let pieces = self.posted.map_or(0, |it| it.pieces.len());
        let produced = self.topics.iter().flat_map(|it| &it.produced).map(Produced::sent_bytes);
        record_bytes + produced.sum::<usize>() + 32 + 56 * self.runs.len() + Piece::BYTES * pieces
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        put_list(out, tag::RUNS, self.runs, |out, chunks| write_run(out, chunks));
        put_list(out, tag::READS, self.reads, |out, read| read.write(out));
        put_list(out, tag::PROPOSALS, self.proposals, |out, proposal| proposal.write(out));
        if let Some(posted) = self.posted.filter(|it| !it.is_empty()) {
            put_section(out, tag::POSTED, |out| posted.write(out));
        }
        if let Some(topics) = self.topics {
            put_section(out, tag::TOPICS, |out| topics.write(out));
        }
        for (tag, is_search) in [(tag::SCANS, false), (tag::SEARCHES, true)] {
            let scans = self.reads.iter().enumerate().filter(|(_, it)| it.is_search == is_search);
            let scans = Vec::from_iter(scans.filter_map(|(at, it)| Some((at, it.scan.as_ref()?))));
            put_list(out, tag, &scans, |out, (index, scan)| {
                out.put_count(*index);
                scan.write(out);
            });
        }
        put_list(out, tag::GROUP_CALLS, self.group_calls, |out, call| call.write(out));
        if !self.calendar.is_unknown() {
            put_section(out, tag::CALENDAR, |out| out.put_number(self.calendar.0));
        }
        put_list(out, tag::SCHEMAS, self.schemas, write_resolution);
    }
}

impl Batch {
    /// Those of its reads that are scans, which their owners answer.
    pub fn scans(&self) -> impl Iterator<Item = (crate::Ticket, &Scan)> {
        let reads = self.reads.iter().filter(|read| !read.is_search);
        reads.filter_map(|read| Some((read.ticket, read.scan.as_deref()?)))
    }

    /// Reads all that is left of `record`.
    pub(super) fn read_sections(
        &mut self,
        version: u8,
        reader: &mut Reader,
        record: &Bytes,
    ) -> Result<(), Malformed> {
        let mut last = 0;
        while !reader.is_empty() {
            if version < FIRST_TAGGED_VERSION {
                last += 1;
                self.read_section((version, last), reader, record)?;
                continue;
            }
            let tag = reader.byte()?;
            if tag <= std::mem::replace(&mut last, tag) {
                return Err(Malformed("its sections are out of order"));
            }
            let length = reader.fixed_narrow()?;
            let mut content = Reader(reader.take(length as usize)?);
            self.read_section((version, tag), &mut content, record)?;
            if !content.is_empty() {
                return Err(Malformed("bytes follow the end of one of its sections"));
            }
        }
        Ok(())
    }

    fn read_section(
        &mut self,
        (version, tag): (u8, u8),
        reader: &mut Reader,
        record: &Bytes,
    ) -> Result<(), Malformed> {
        match tag {
            tag::RUNS => self.runs = reader.list(|reader| read_run(version, reader, record))?,
            tag::READS => self.reads = reader.list(Read::decode)?,
            tag::GROUP_CALLS => self.group_calls = reader.list(GroupCall::read)?,
            tag::PROPOSALS => self.proposals = reader.list(Proposal::read)?,
            tag::POSTED => self.posted = Pieces::read(reader)?,
            tag::TOPICS => self.topics = Some(TopicsSection::read(reader, record)?),
            tag::SCANS | tag::SEARCHES => {
                for _ in 0..reader.count()? {
                    let read = self.reads.get_mut(reader.number::<usize>()?);
                    let read = read.ok_or(Malformed("a scan belongs to no read"))?;
                    read.scan = Some(Scan::read(reader)?.into());
                    read.is_search = tag == tag::SEARCHES;
                }
            }
            tag::SCHEMAS => self.schemas = reader.list(read_resolution)?,
            tag::CALENDAR => self.calendar = CalendarTime(reader.number()?),
            _ => return Err(Malformed("it has a section that only a later Ledgerline can run")),
        }
        Ok(())
    }
}

fn put_section(out: &mut Vec<u8>, tag: u8, put: impl FnOnce(&mut Vec<u8>)) {
    out.extend([tag, 0, 0, 0, 0]);
    let start = out.len();
    put(out);
    let length = u32::try_from(out.len() - start).expect("a batch is under 4 GiB");
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

fn put_list<T>(out: &mut Vec<u8>, tag: u8, items: &[T], put: impl FnMut(&mut Vec<u8>, &T)) {
    if !items.is_empty() {
        put_section(out, tag, |out| out.put_list(items, put));
    }
}

fn write_run(out: &mut Vec<u8>, chunks: &[Chunk]) {
    let last = chunks.last().expect("a run has a chunk");
    out.put_partition(last.partition);
    out.put_number(last.to.leader_epoch.cast_unsigned().into());
    out.put_number(last.to.offset.cast_unsigned());
    let landmarks = last.to.trail.since(&chunks[0].from.trail);
    out.put_list(landmarks, |out, &(leader_epoch, offset, checksum)| {
        out.put_number(leader_epoch.cast_unsigned().into());
        out.put_number(offset.cast_unsigned());
        out.put_number(checksum.into());
    });
    out.put_count(chunks.iter().map(|chunk| chunk.count).sum());
    out.put_count(chunks.iter().map(Chunk::bytes).sum());
    chunks.iter().for_each(|chunk| out.extend_from_slice(&chunk.records));
}

fn read_run(version: u8, reader: &mut Reader, record: &Bytes) -> Result<Run, Malformed> {
    let partition = reader.partition()?;
    let leader_epoch = reader.number::<u32>()?.cast_signed();
    let mut to = Position::new(leader_epoch, reader.number()?);
    if version >= FIRST_VERSION_WITH_TRAILS {
        to.trail = Trail::from_iter(reader.list(|reader| {
            Ok((reader.number::<u32>()?.cast_signed(), reader.number()?, reader.number()?))
        })?);
    }
    let count = reader.number()?;
    Ok(Run {
        partition,
        to,
        count,
        records: record.slice_ref(reader.bytes()?),
        produced: Vec::new(),
    })
}
