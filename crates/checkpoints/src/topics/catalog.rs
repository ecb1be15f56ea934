//! Where one partition's batches lie: the roots of a few trees, each smaller than the one before.

use std::ops::Range;

use ledgerline_protocol::Epoch;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::topics::{PartitionId, TopicBatch, may_follow};

use super::segment::{SegmentName, SegmentWriter, VERSION};

/// How many links an index holds.
const FAN_OUT: usize = 16;
/// Added to a stored link's height, it says that a lender ends the link.
const HAS_LENDER: u8 = 0x80;

/// The way to a block, or to an index of links one lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Link {
    /// 0 for a block.
    pub height: u8,
    pub first: u64,
    pub end: u64,
    pub newest_timestamp_ms: i64,
    /// An index lies in the segment of its newest block. So deleting the oldest segments never
    /// takes away an index that is still needed.
    pub segment: SegmentName,
    pub position: u64,
    pub stored_bytes: u64,
    /// With those that a block borrows.
    pub raw_bytes: u64,
    pub checksum: u64,
    /// The digest of the segment from which a block borrows batches, if it does.
    pub lender: Option<u64>,
}

impl Link {
    /// That segment, which the block's own checkpoint has saved.
    pub fn lender(&self) -> Option<SegmentName> {
        self.lender.map(|digest| SegmentName { digest, ..self.segment })
    }

    pub fn range(&self) -> Range<u64> {
        self.position..self.position + self.stored_bytes
    }

    /// How many blocks it leads to.
    pub fn blocks(&self) -> f64 {
        (FAN_OUT as f64).powi(self.height.into())
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.height | self.lender.map_or(0, |_| HAS_LENDER));
        out.put_number(self.first);
        out.put_number(self.end - self.first);
        out.put_fixed(self.newest_timestamp_ms.cast_unsigned());
        out.put_number(self.segment.epoch.0);
        out.put_number(self.segment.time_ms);
        out.put_fixed(self.segment.digest);
        out.put_number(self.position);
        out.put_number(self.stored_bytes);
        out.put_number(self.raw_bytes);
        out.put_fixed(self.checksum);
        self.lender.inspect(|&digest| out.put_fixed(digest));
    }

    /// Reads a list of links that follow one another.
    pub fn read_all(reader: &mut Reader) -> Result<Vec<Link>, Malformed> {
        let links = reader.list(|reader| {
            let (height, first) = (reader.byte()?, offset(reader)?);
            Ok(Link {
                height: height & !HAS_LENDER,
                first,
                end: first + offset(reader)?,
                newest_timestamp_ms: reader.fixed()?.cast_signed(),
                segment: SegmentName {
                    epoch: Epoch(reader.number()?),
                    time_ms: reader.number()?,
                    digest: reader.fixed()?,
                },
                position: reader.number::<u32>()?.into(),
                stored_bytes: reader.number::<u32>()?.into(),
                raw_bytes: reader.number::<u32>()?.into(),
                checksum: reader.fixed()?,
                lender: (height & HAS_LENDER != 0).then(|| reader.fixed()).transpose()?,
            })
        })?;
        let are_joined = links.windows(2).all(|pair| may_follow(pair[0].end, pair[1].first));
        let is_valid = are_joined && links.iter().all(|link| link.first < link.end);
        is_valid.then_some(links).ok_or(Malformed("its links leave a gap"))
    }
}

pub(super) fn offset(reader: &mut Reader) -> Result<u64, Malformed> {
    reader.number::<i64>().map(i64::cast_unsigned)
}

/// What a shelf holds of one partition. It grows by fifteen links at most each time that the
/// partition's blocks grow sixteenfold.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Catalog {
    partition: PartitionId,
    /// The oldest offset that is kept. The first link may begin before it, or after a leap.
    start: u64,
    links: Vec<Link>,
}

impl Catalog {
    /// A partition with no records, whose first will have the offset `start`.
    pub fn new(partition: PartitionId, start: u64) -> Catalog {
        Catalog { partition, start, links: Vec::new() }
    }

    /// The partition.
    pub fn partition(&self) -> PartitionId {
        self.partition
    }

    /// The offsets that it holds.
    pub fn offsets(&self) -> Range<u64> {
        self.start..self.links.last().map_or(self.start, |link| link.end)
    }

    /// Appends what [`Catalog::read`] reads. The caller adds a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        out.put_number(self.partition.topic.into());
        out.put_number(self.partition.index.into());
        out.put_number(self.start);
        out.put_list(&self.links, |out, link| link.encode(out));
    }

    /// Decodes one from the front of `reader`.
    pub fn read(reader: &mut Reader) -> Result<Catalog, Malformed> {
        if reader.byte()? != VERSION {
            return Err(Malformed("its catalog is in a format that this binary does not read"));
        }
        let partition = PartitionId { topic: reader.number()?, index: reader.number()? };
        let (start, links) = (offset(reader)?, Link::read_all(reader)?);
        if links.first().is_some_and(|link| {
            start >= link.end || start < link.first && !may_follow(start, link.first)
        }) {
            return Err(Malformed("its catalog starts outside its first link"));
        }
        Ok(Catalog { partition, start, links })
    }

    /// About how many blocks it has.
    pub(super) fn blocks(&self) -> f64 {
        self.links.iter().map(Link::blocks).sum()
    }

    pub(super) fn newest_first(&self) -> Vec<Link> {
        self.links.iter().rev().copied().collect()
    }

    /// This catalog without the offsets before `start`, at which a block begins or ends.
    pub fn starting_at(&self, start: u64) -> Catalog {
        let links = self.links.iter().filter(|link| link.end > start).copied().collect();
        Catalog { start, links, ..*self }
    }

    /// Writes a block, and the indexes that it fills.
    pub(super) fn add(&mut self, block: &[TopicBatch], writer: &mut SegmentWriter) {
        assert!(
            may_follow(self.offsets().end, block[0].first)
                && block.iter().all(|batch| batch.count > 0),
            "batches continue their catalog"
        );
        self.links.push(writer.write_block(self.partition, block));
        while let Some(last) = self.links.last_chunk::<FAN_OUT>()
            && last.iter().all(|link| link.height == last[0].height)
        {
            let index = writer.write_index(last);
            self.links.truncate(self.links.len() - FAN_OUT);
            self.links.push(index);
        }
    }

    /// Completes the links into the segment that has just been finished.
    pub(super) fn name_newest_segment(&mut self, name: SegmentName) {
        self.links.iter_mut().for_each(|link| link.segment.complete(name));
    }
}
