//! A record of the order log: one lane's share of one epoch.
//!
//! ```text
//! "LLB" version | ledger | digest of the rest | configuration lane epoch follows
//! leading_replica boundary time | sections
//! ```
//!
//! Each kind of input has one of the tagged `sections`.

mod run;
mod sections;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_api::erased::{CalendarTime, LedgerTime, Rules};
use ledgerline_release::rehearsal::Medium;
use ledgerline_release::{Format, Formats};
use xxhash_rust::xxh3::xxh3_64;

pub use self::run::{Run, Scratch};
pub use self::sections::Sections;
use crate::boundary::Boundary;
use crate::codec::{Malformed, Put, Reader};
use crate::posted::Pieces;
use crate::schemas::{LaneSchemas, Resolution};
use crate::topics::{GroupCall, Produced, TopicsSection};
use crate::{Epoch, LaneId, Partition, Proposal, Read};

const MAGIC: &[u8] = b"LLB";
/// That of [`Format::FIRST`]. Each later format has the next.
const VERSION: u8 = 9;
const OLDEST_VERSION: u8 = 2;
const LAST_VERSION_THAT_DIGESTS_REJECTIONS: u8 = 5;
const LAST_VERSION_OF_OLDER_RECORDS: u8 = 6;
const LAST_VERSION_OF_FIRST_RULES: u8 = 7;
const VERSION_OF_SECOND_RULES: u8 = 8;
const DIGEST_AT: usize = MAGIC.len() + 1 + 8;
const CONTENT_AT: usize = DIGEST_AT + 8;

/// A result's position is its lane times this, plus its place in the batch.
pub const POSITIONS_PER_LANE: usize = 1_000_000;

/// The most that one batch or one stall moves the time, so that neither an outage nor a clock that
/// leaps expires everything at once.
pub const LONGEST_STEP: Duration = Duration::from_secs(60);

/// What a batch says about itself.
#[derive(Clone, Copy, Default)]
pub struct Header {
    /// The ledger's format, as far as the replica that appended it knew. Replicas learn of a new one at
    /// different moments, so whatever they must do alike goes by this.
    pub format: Format,
    /// The configuration of the replica that appended it. It may be run in a later one.
    pub configuration: u32,
    /// The lane that it is for.
    pub lane: LaneId,
    /// The epoch that it is for.
    pub epoch: Epoch,
    /// The digest of the batch before it. Batches are hash-chained, so this pins that batch's whole
    /// content, and not only its position.
    pub follows: u64,
    /// The replica that appended it.
    pub leading_replica: u8,
    /// What ends with the epoch. Only lane 0 says so.
    pub boundary: Boundary,
    /// The lane's time, by which it forgets keys. Lane 0's is also the ledger's time in the epoch.
    pub time: LedgerTime,
}

impl Header {
    /// The time that counts for its batch, after a batch of the time `before`.
    pub fn time_after(&self, before: LedgerTime) -> LedgerTime {
        self.time.clamp(before, before.plus(LONGEST_STEP))
    }
}

/// A batch's events come first, run by run, and then its reads.
#[derive(Default)]
pub struct Batch {
    /// Its place in the lane, and who appended it.
    pub header: Header,
    /// Its checksum, which the next batch must name.
    pub digest: u64,
    /// The size of its record.
    pub bytes: usize,
    /// Whether its format names [this older rule](ledgerline_api::erased::Declaration::digests_rejections).
    pub digests_rejections: bool,
    /// Whether its format names the older rules for records, so that a replay publishes what the first
    /// run did. By those, an update may change no column, a schema leaves members out unnoticed, and
    /// every event travels decoded.
    pub has_older_records: bool,
    /// Whether its format names the receipt that sums its outcomes, and results that may be compact.
    /// An older batch's receipt chains the results' JSON.
    pub sums_outcomes: bool,
    /// The rules by which its format says that its events are read and run.
    pub rules: Rules,
    /// Its events, partition by partition.
    pub runs: Vec<Run>,
    /// The reads that it orders.
    pub reads: Vec<Read>,
    /// The requests about consumer groups that it orders.
    pub group_calls: Vec<GroupCall>,
    /// The operators' decisions that it records.
    pub proposals: Vec<Proposal>,
    /// Which requests its posted events belong to.
    pub posted: Pieces,
    /// What was produced to the ledger itself. The lane adds a run for each partition that takes any.
    pub topics: Option<TopicsSection>,
    /// The calendar time when it was cut. An epoch has the latest of its batches'.
    pub calendar: CalendarTime,
    /// The answers for those of its events' schema ids that its lane does not remember, sorted.
    pub schemas: Vec<(u32, Resolution)>,
    /// The schemas that its lane remembers before it. The lane fills them in.
    pub remembered_schemas: LaneSchemas,
}

impl Batch {
    /// Returns the record and its digest.
    pub fn encode(ledger: u64, header: Header, sections: Sections) -> (Bytes, u64) {
        let mut out = Vec::with_capacity(64 + sections.bytes());
        out.extend_from_slice(MAGIC);
        out.push(version_in(header.format));
        out.put_fixed(ledger);
        out.put_fixed(0);
        out.put_number(header.configuration.into());
        out.put_number(header.lane.0.into());
        out.put_number(header.epoch.0);
        out.put_fixed(header.follows);
        out.extend([header.leading_replica, header.boundary as u8]);
        out.put_number(header.time.0);
        sections.write(&mut out);
        let digest = xxh3_64(&out[CONTENT_AT..]);
        out[DIGEST_AT..CONTENT_AT].copy_from_slice(&digest.to_le_bytes());
        header.format.encode(Medium::Batch, &mut out[DIGEST_AT..CONTENT_AT]);
        (out.into(), digest)
    }

    /// Reads a record. One that this ledger did not write is `None`, the same on every replica.
    pub fn decode(ledger: u64, bytes: &Bytes) -> Result<Option<Batch>, Malformed> {
        Batch::decode_if(ledger, bytes, |digest, content| digest == xxh3_64(content))
    }

    /// Likewise for what [`Batch::encode`] has just returned, whose digest needs no check.
    pub fn decode_own(ledger: u64, bytes: &Bytes) -> Result<Option<Batch>, Malformed> {
        Batch::decode_if(ledger, bytes, |_, _| true)
    }

    fn decode_if(
        ledger: u64,
        bytes: &Bytes,
        is_intact: fn(u64, &[u8]) -> bool,
    ) -> Result<Option<Batch>, Malformed> {
        if bytes.len() < CONTENT_AT || !bytes.starts_with(MAGIC) {
            return Ok(None);
        }
        let reader = &mut Reader(&bytes[MAGIC.len()..]);
        let version = reader.byte()?;
        if reader.fixed()? != ledger {
            return Ok(None);
        }
        if version > version_in(Formats::own().newest) {
            return Err(Malformed(
                "it was written by another version of Ledgerline; a later release has used this \
                 ledger, so run that release or a newer one",
            ));
        }
        if version < OLDEST_VERSION {
            return Err(Malformed("it was written by another version of Ledgerline"));
        }
        let format = Format(Format::FIRST.0 + u32::from(version.saturating_sub(VERSION)));
        let stored_digest = bytes.slice_ref(reader.take(8)?);
        let digest = Reader(&format.decode(Medium::Batch, stored_digest, 0..8)).fixed()?;
        if !is_intact(digest, reader.0) {
            return Err(Malformed("its digest is wrong"));
        }
        let (configuration, lane, epoch) = (reader.number()?, reader.number()?, reader.number()?);
        let header = Header {
            format,
            configuration,
            lane: LaneId(lane),
            epoch: Epoch(epoch),
            follows: reader.fixed()?,
            leading_replica: reader.byte()?,
            boundary: Boundary::read(reader)?,
            time: LedgerTime(reader.number()?),
        };
        let mut batch = Batch { header, digest, bytes: bytes.len(), ..Batch::default() };
        batch.rules = match version {
            ..=LAST_VERSION_OF_FIRST_RULES => Rules::First,
            VERSION_OF_SECOND_RULES => Rules::Second,
            VERSION => Rules::Third,
            _ => Rules::Fourth,
        };
        batch.read_sections(version, reader, bytes)?;
        batch.digests_rejections = version <= LAST_VERSION_THAT_DIGESTS_REJECTIONS;
        batch.has_older_records = version <= LAST_VERSION_OF_OLDER_RECORDS;
        batch.sums_outcomes = version > VERSION_OF_SECOND_RULES;
        if !batch.pieces_match_runs() {
            return Err(Malformed("its posted events and their requests do not match"));
        }
        let produced: usize = batch.produced().iter().map(|it| it.stamp.count as usize).sum();
        if batch.events() + produced + batch.reads.len() > POSITIONS_PER_LANE {
            return Err(Malformed("it holds too many events"));
        }
        Ok(Some(batch))
    }

    /// Firings of several streams take turns, so a stream can have many runs for one piece.
    fn pieces_match_runs(&self) -> bool {
        let mut surplus = BTreeMap::<Partition, i64>::new();
        for run in self.runs.iter().filter(|run| run.partition.is_posted()) {
            *surplus.entry(run.partition).or_default() += i64::from(run.count);
        }
        for pieces in self.posted.pieces.chunk_by(|a, b| a.stream == b.stream) {
            let count: i64 = pieces.iter().map(|piece| i64::from(piece.count)).sum();
            let partition = Partition::posted(pieces[0].stream, self.header.lane);
            *surplus.entry(partition).or_default() -= count;
        }
        surplus.values().all(|&count| count == 0)
    }

    /// Whether it is next in this lane, after the batch of this epoch and digest. It is not if it was
    /// cut before the configuration that the lane was dealt its partitions in.
    pub fn follows(&self, (lane, dealt_in): (LaneId, u32), epoch: Epoch, digest: u64) -> bool {
        self.header.lane == lane
            && self.header.configuration
                >= dealt_in.saturating_sub(planted!("a-batch-outlives-its-deal").into())
            && self.header.epoch == epoch.next()
            && self.header.follows == digest
    }

    /// The producers' batches that it holds, whether or not they count.
    pub fn produced(&self) -> &[Produced] {
        self.topics.as_ref().map_or(&[], |section| &section.produced)
    }

    /// The size of its record, with its producers' batches decompressed.
    pub fn expanded_bytes(&self) -> usize {
        let growth =
            |copy: &Produced| (copy.expanded_bytes as usize).saturating_sub(copy.bytes.len());
        self.bytes + self.produced().iter().map(growth).sum::<usize>()
    }

    /// Whether it gets a receipt. That shows in its record alone, also if all its events are repeats.
    pub fn gets_receipt(&self) -> bool {
        self.events() + self.reads.len() + self.produced().len() > 0
    }

    /// The reads that run among its events: all but the scans that owners answer.
    pub fn transactional_reads(&self) -> impl Iterator<Item = &Read> {
        self.reads.iter().filter(|read| read.scan.is_none() || read.is_search)
    }

    /// About what declaring it adds to a job's buffers. An event takes something, however small its record is.
    pub fn declaring_bytes(&self) -> usize {
        self.expanded_bytes() + self.events() * 128
    }

    /// How many events it holds.
    pub fn events(&self) -> usize {
        self.runs.iter().map(|run| run.count as usize).sum()
    }
}

fn version_in(format: Format) -> u8 {
    VERSION + format.steps() as u8
}
