//! The format of a segment: blocks and indexes, one after another. Each is read alone, by a link
//! that holds its checksum. Each also has its own length, so that a segment can be read without links.
//!
//! ```text
//! piece = "LLT" 1 | height | length | Zstandard(block or index)
//!       | "LLT" 2 | height | length | block
//! block = topic index | first offset | (count epoch history timestamp (bytes | loan))*
//! loan  = 0 | position | length | checksum
//! index = link*
//! ```
//!
//! The second form is for records that are compressed or compact already. Only a block whose link names a
//! lender has loans.

use bytes::Bytes;
use ledgerline_protocol::codec::{Malformed, Put, Reader};
use ledgerline_protocol::topics::{PartitionId, TopicBatch};
use ledgerline_protocol::{Epoch, Spillable};
use ledgerline_support::lenders::BatchKey;
use ledgerline_support::packing::Probe;
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::{Link, offset};
use super::loans::{Loan, Loans};
use crate::objects::is_number;
use crate::results::compressor;

pub(super) const VERSION: u8 = 1;
const UNCOMPRESSED_VERSION: u8 = 2;
/// A length that takes five bytes, so that it can be filled in after its block.
const LENGTH_BYTES: usize = 5;
const HEAD_BYTES: usize = MAGIC.len() + 2 + LENGTH_BYTES;
const MAGIC: &[u8] = b"LLT";
/// What a stock consumer fetches of a partition at once.
const BLOCK_BYTES: usize = 1 << 20;
const SEGMENT_BYTES: usize = 16 << 20;
/// A segment cannot hold its own digest, so links within it have this one.
const THIS_SEGMENT: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SegmentName {
    /// The checkpoint that saved it.
    pub epoch: Epoch,
    /// That checkpoint's calendar time.
    pub time_ms: u64,
    pub digest: u64,
}

impl SegmentName {
    pub fn path(&self, folder: &str) -> String {
        format!("{folder}/{:020}-{:020}-{:016x}.segment", self.epoch.0, self.time_ms, self.digest)
    }

    pub fn parse(path: &str, folder: &str) -> Option<SegmentName> {
        let stem = path.strip_prefix(folder)?.strip_prefix('/')?.strip_suffix(".segment")?;
        let mut parts = stem.splitn(3, '-');
        let mut next = |digits, radix| {
            u64::from_str_radix(parts.next().filter(|it| is_number(it, digits, radix))?, radix).ok()
        };
        let (epoch, time_ms) = (Epoch(next(20, 10)?), next(20, 10)?);
        Some(SegmentName { epoch, time_ms, digest: next(16, 16)? })
    }

    /// Becomes `name`, if it stands for the segment that it is in.
    pub fn complete(&mut self, name: SegmentName) {
        if self.digest == THIS_SEGMENT {
            *self = name;
        }
    }
}

/// Cuts batches into blocks, whose offsets have no gap, and which borrow from one lender at most.
pub(super) fn blocks<'a>(
    partition: PartitionId,
    batches: &'a [TopicBatch],
    loans: &'a Loans,
) -> impl Iterator<Item = &'a [TopicBatch]> {
    let lender_of = move |batch: &TopicBatch| Some(loans.get(&(partition, batch.first))?.lender);
    let (mut bytes, mut lender) = (0, None);
    batches.chunk_by(move |last, next| {
        (bytes, lender) = (bytes + last.bytes.len(), lender.or(lender_of(last)));
        let fits = bytes + next.bytes.len() <= BLOCK_BYTES
            && last.end() == next.first
            && lender.zip(lender_of(next)).is_none_or(|(own, other)| own == other);
        if !fits {
            (bytes, lender) = (0, None);
        }
        fits
    })
}

/// Makes one checkpoint's segments, one after another.
pub(super) struct SegmentWriter<'a> {
    loans: &'a Loans,
    name: SegmentName,
    segment: Vec<u8>,
    /// Its pieces that are indexes, each after its length.
    indexes: Vec<u8>,
    compressor: zstd::bulk::Compressor<'static>,
    probe: Probe,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(epoch: Epoch, time_ms: u64, loans: &'a Loans) -> SegmentWriter<'a> {
        SegmentWriter {
            loans,
            name: SegmentName { epoch, time_ms, digest: THIS_SEGMENT },
            segment: Vec::new(),
            indexes: Vec::new(),
            probe: Probe::default(),
            compressor: compressor().expect("the compressor's parameters are valid"),
        }
    }

    pub fn write_block(&mut self, partition: PartitionId, batches: &[TopicBatch]) -> Link {
        // Growing step by step would copy a large segment several times.
        if self.segment.len() > BLOCK_BYTES / 2 {
            self.segment
                .reserve((SEGMENT_BYTES + 2 * BLOCK_BYTES).saturating_sub(self.segment.len()));
        }
        let spans = batches.iter().map(|it| (it.first, it.end(), it.newest_timestamp_ms));
        let (loans, mut lender, mut lent_bytes) = (self.loans, None, 0);
        let link = self.write_piece(0, spans, |out| {
            out.put_number(partition.topic.into());
            out.put_number(partition.index.into());
            out.put_number(batches[0].first);
            out.put_list(batches, |out, batch| {
                out.put_number(batch.count.into());
                out.put_number(batch.epoch.0);
                out.put_number(batch.history.into());
                out.put_fixed(batch.newest_timestamp_ms.cast_unsigned());
                let Some(loan) = loans.get(&(partition, batch.first)) else {
                    // Large results may lie in a spill file, which is checked as it is read.
                    return Spillable::from(batch.bytes.clone()).read(|bytes| out.put_bytes(bytes));
                };
                out.put_bytes(&[]);
                out.put_number(loan.position);
                out.put_count(loan.key.bytes);
                out.put_fixed(loan.key.checksum);
                (lender, lent_bytes) = (Some(loan.lender), lent_bytes + loan.key.bytes as u64);
            });
        });
        Link { lender, raw_bytes: link.raw_bytes + lent_bytes, ..link }
    }

    pub fn write_index(&mut self, links: &[Link]) -> Link {
        let spans = links.iter().map(|it| (it.first, it.end, it.newest_timestamp_ms));
        let write = |out: &mut Vec<u8>| out.put_list(links, |out, link| link.encode(out));
        let index = self.write_piece(links[0].height + 1, spans, write);
        self.indexes.put_bytes(&self.segment[index.position as usize..]);
        index
    }

    fn write_piece(
        &mut self,
        height: u8,
        spans: impl Iterator<Item = (u64, u64, i64)>,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Link {
        let whole = spans.reduce(|(first, _, newest), (_, end, it)| (first, end, it.max(newest)));
        let (first, end, newest_timestamp_ms) = whole.expect("a piece is not empty");
        let position = self.segment.len();
        self.segment.extend([MAGIC, &[UNCOMPRESSED_VERSION, height], &[0; LENGTH_BYTES]].concat());
        write(&mut self.segment);
        let (head, raw) = self.segment[position..].split_at_mut(HEAD_BYTES);
        let raw_bytes = raw.len() as u64;
        if self.probe.finds_repeats(raw) {
            let compressed = self.compressor.compress(raw).expect("any bytes compress");
            head[MAGIC.len()] = VERSION;
            self.segment.truncate(position + HEAD_BYTES - LENGTH_BYTES);
            self.segment.put_bytes(&compressed);
        } else {
            for (place, byte) in head[HEAD_BYTES - LENGTH_BYTES..].iter_mut().enumerate() {
                let continues = u8::from(place + 1 < LENGTH_BYTES) << 7;
                *byte = (raw_bytes >> (7 * place)) as u8 & 0x7f | continues;
            }
        }
        let stored = &self.segment[position..];
        Link {
            height,
            first,
            end,
            newest_timestamp_ms,
            segment: self.name,
            position: position as u64,
            stored_bytes: stored.len() as u64,
            raw_bytes,
            checksum: xxh3_64(stored),
            lender: None,
        }
    }

    pub fn is_full(&self) -> bool {
        self.segment.len() >= SEGMENT_BYTES
    }

    /// A copy of the indexes that were written since the last call, if there are any.
    pub fn take_indexes(&mut self) -> Option<Bytes> {
        (!self.indexes.is_empty()).then(|| std::mem::take(&mut self.indexes).into())
    }

    /// The segment so far, unless it is empty. The next piece begins another.
    pub fn finish(&mut self) -> Option<(SegmentName, Bytes)> {
        let bytes = Bytes::from(std::mem::take(&mut self.segment));
        let digest = xxh3_64(&bytes).max(THIS_SEGMENT + 1);
        (!bytes.is_empty()).then_some((SegmentName { digest, ..self.name }, bytes))
    }
}

/// A batch as its block has it. If that is a loan, it has no bytes yet.
pub(super) type Stored = (TopicBatch, Option<Loan>);

pub(super) fn read_block(
    partition: PartitionId,
    link: &Link,
    stored: &[u8],
) -> Result<Vec<Stored>, String> {
    let raw = Bytes::from(unpack(link, stored)?);
    let read = |reader: &mut Reader| {
        let found = PartitionId { topic: reader.number()?, index: reader.number()? };
        let first = offset(reader)?;
        let mut end = first;
        let batches = reader.list(|reader| {
            let batch = TopicBatch {
                first: end,
                count: reader.number()?,
                epoch: Epoch(reader.number()?),
                history: reader.number()?,
                newest_timestamp_ms: reader.fixed()?.cast_signed(),
                bytes: raw.slice_ref(reader.bytes()?),
            };
            end = batch.end();
            let Some(lender) = link.lender.filter(|_| batch.bytes.is_empty()) else {
                return Ok((batch, None));
            };
            let (position, bytes) =
                (reader.number::<u32>()?.into(), reader.number::<u32>()? as usize);
            let key = BatchKey { bytes, checksum: reader.fixed()? };
            Ok((batch, Some(Loan { lender, position, key })))
        })?;
        let is_meant = (found, first, end) == (partition, link.first, link.end);
        is_meant.then_some(batches).ok_or(Malformed("a block holds other records than its link"))
    };
    read(&mut Reader(&raw)).map_err(|error| error.to_string())
}

pub(super) fn read_index(link: &Link, stored: &[u8]) -> Result<Vec<Link>, String> {
    let raw = unpack(link, stored)?;
    let mut links = Link::read_all(&mut Reader(&raw)).map_err(|error| error.to_string())?;
    links.iter_mut().for_each(|it| it.segment.complete(link.segment));
    let span = links.first().zip(links.last()).map(|(first, last)| (first.first, last.end));
    if span != Some((link.first, link.end)) || links.iter().any(|it| it.height >= link.height) {
        return Err("an index holds other records than its link".into());
    }
    Ok(links)
}

/// That [copy](SegmentWriter::take_indexes) for a finished segment. `None` if it is garbled.
pub(super) fn copy_indexes(mut segment: &[u8]) -> Option<Bytes> {
    let mut copy = Vec::new();
    while !segment.is_empty() {
        let ([_version, height], rest) = segment.strip_prefix(MAGIC)?.split_first_chunk()?;
        let mut rest = Reader(rest);
        rest.bytes().ok()?;
        if *height > 0 {
            copy.put_bytes(&segment[..segment.len() - rest.0.len()]);
        }
        segment = rest.0;
    }
    Some(copy.into())
}

/// Finds an index in the [copy](SegmentWriter::take_indexes) of its segment's indexes.
pub(super) fn find_index(link: &Link, copy: &[u8]) -> Option<Vec<Link>> {
    let mut reader = Reader(copy);
    std::iter::from_fn(|| reader.bytes().ok()).find_map(|stored| read_index(link, stored).ok())
}

fn unpack(link: &Link, stored: &[u8]) -> Result<Vec<u8>, String> {
    if xxh3_64(stored) != link.checksum {
        return Err("a piece of it fails its checksum".into());
    }
    let head = stored.strip_prefix(MAGIC).and_then(|rest| rest.split_first_chunk());
    let Some((&[version @ (VERSION | UNCOMPRESSED_VERSION), _], rest)) =
        head.filter(|([_, height], _)| *height == link.height)
    else {
        return Err("a piece of it is in a format that this binary does not read".into());
    };
    let content = Reader(rest).bytes().map_err(|error| error.to_string())?;
    if version == UNCOMPRESSED_VERSION {
        return Ok(content.to_vec());
    }
    zstd::bulk::decompress(content, link.raw_bytes as usize).map_err(|error| error.to_string())
}
