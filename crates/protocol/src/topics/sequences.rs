//! One partition's producers: which of their batches count, and the offsets that those get.
//!
//! The table follows from the stamps in the order log, so all replicas hold the same one. It covers
//! one partition, so that dealing lanes anew moves it whole. Its rules are Kafka's, with four more:
//!
//! - A producer that the table does not know must begin at sequence 0. Kafka takes any, and then a
//!   first batch that was overtaken passes for a repeat, and is lost. A producer that may have been
//!   forgotten can resume anywhere, but only with a batch that is known to be its oldest.
//! - A batch that is early is a [gap](Verdict::Gap), and never out of order. On the latter a client
//!   begins a new epoch, in which it sends again what may have been taken.
//! - A batch is a repeat only if it has the checksum of the one that was taken. Any other under a taken
//!   sequence number [overlaps](Verdict::Overlaps), and its gateway compares the records.
//! - A client that begins a new epoch anyway packs its unanswered records anew, from some record of a
//!   remembered batch on. So if the epoch's first batch holds a repeat, it holds a sampled record of such
//!   a batch, and is [refused](Verdict::Renumbered).
//!
//! A lane reads batches before it knows at which of their epochs a checkpoint falls. So the table
//! keeps what each change replaced, until that epoch is [settled](Sequences::settle).

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;

use super::Sample;
use super::pages::{Pages, Producer, Remembered};
use super::producer::{LAST_SEQUENCE, Moment, ProducerId, Stamp, Verdict, distance};
use crate::Epoch;
use crate::codec::{Malformed, Put, Reader};

const VERSION: u8 = 1;
/// Idempotent clients have at most this many batches in flight.
const LEAST_REMEMBERED_BATCHES: usize = 5;

/// How much memory a lane's tables have left. Nodes differ in their memory, so the replica that cuts a
/// batch logs its own answer, and all replicas go by that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProducerRoom {
    /// Every new producer gets in.
    Ample,
    /// Idle producers are forgotten early, and new ones wait at a crowded partition.
    Short,
    /// Likewise, but new ones wait at every partition.
    Full,
}

impl ProducerRoom {
    /// The room of tables that take `used_bytes`, and may take `most_bytes`.
    pub fn of(used_bytes: usize, most_bytes: usize) -> ProducerRoom {
        if used_bytes >= most_bytes {
            ProducerRoom::Full
        } else if used_bytes >= most_bytes / 4 {
            ProducerRoom::Short
        } else {
            ProducerRoom::Ample
        }
    }

    /// What it means for each table.
    pub fn limits(self) -> SequenceLimits {
        let usual = SequenceLimits { forgotten_at_once: 64, ..SequenceLimits::default() };
        let short = SequenceLimits { idle: usual.idle_when_crowded, ..usual };
        match self {
            ProducerRoom::Ample => SequenceLimits { most_producers: usize::MAX, ..usual },
            ProducerRoom::Short => short,
            ProducerRoom::Full => SequenceLimits { most_producers: 0, ..short },
        }
    }
}

/// How many producers a partition remembers, and for how long. All replicas must use the same.
#[derive(Clone, Copy, Debug)]
pub struct SequenceLimits {
    /// With this many producers, it is crowded.
    pub producers: usize,
    /// With this many, it takes no new one.
    pub most_producers: usize,
    /// A producer that has been idle this long is forgotten.
    pub idle: Duration,
    /// So is one that has been idle this long, if a new one needs its room. It must outlast any
    /// client's retries.
    pub idle_when_crowded: Duration,
    /// The most that one batch makes it forget. Each takes more memory until its epoch is settled.
    pub forgotten_at_once: usize,
}

/// Those of a batch that names no [`ProducerRoom`].
impl Default for SequenceLimits {
    fn default() -> Self {
        SequenceLimits {
            producers: 16_384,
            most_producers: 16_384,
            idle: Duration::from_secs(24 * 60 * 60),
            idle_when_crowded: Duration::from_secs(15 * 60),
            forgotten_at_once: usize::MAX,
        }
    }
}

/// The table of one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sequences {
    next_offset: u64,
    /// No producer that was born after this has been forgotten.
    forgotten_through: Option<Epoch>,
    producers: Pages,
    /// Oldest first.
    unsettled: VecDeque<Replaced>,
}

/// The table's parts as they were before one change.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Replaced {
    at: Epoch,
    id: ProducerId,
    producer: Option<Producer>,
    next_offset: u64,
    forgotten_through: Option<Epoch>,
}

impl Sequences {
    /// The table of a partition whose first `next_offset` records, up to `epoch`, came through an
    /// outside Kafka. That Kafka's producers count as forgotten, so they can resume here.
    pub fn inherited(next_offset: u64, epoch: Epoch) -> Sequences {
        Sequences { next_offset, forgotten_through: Some(epoch), ..Sequences::default() }
    }

    /// The offset that the next record gets.
    pub fn next_offset(&self) -> u64 {
        self.next_offset
    }

    /// Has the next record get `offset`, if that is further on. `producer` is about to be judged.
    pub fn leap_to(&mut self, offset: u64, producer: ProducerId, at: Epoch) {
        if offset > self.next_offset {
            self.change(at, producer, self.producers.get(producer));
            self.next_offset = offset;
        }
    }

    /// How many producers it remembers.
    pub fn producers(&self) -> usize {
        self.producers.count()
    }

    /// About what those take.
    pub fn memory_bytes(&self) -> usize {
        self.producers.memory_bytes()
    }

    /// When it last had a batch that its client had not numbered, if it remembers one.
    pub fn last_unsequenced(&self) -> Option<LedgerTime> {
        self.producers.last_uses().filter(|(_, id)| id.is_connection()).map(|(time, _)| time).max()
    }

    /// Judges the next batch of the order log, and numbers its records if they count.
    pub fn admit_batch(
        &mut self,
        (stamp, batch): (&Stamp, &[u8]),
        now: Moment,
        limits: &SequenceLimits,
    ) -> Verdict {
        match self.is_renumbered(stamp, batch) {
            true => Verdict::Renumbered,
            false => self.admit(stamp, now, limits),
        }
    }

    /// The same, by its stamp alone.
    pub fn admit(&mut self, stamp: &Stamp, now: Moment, limits: &SequenceLimits) -> Verdict {
        self.expire(now, limits);
        let known = self.producers.get(stamp.producer);
        let verdict = match known.as_ref().map(|producer| producer.judge(stamp)) {
            Some(refusal) => refusal.unwrap_or(Verdict::Taken(self.next_offset)),
            None if !self.may_begin(stamp) => Verdict::Gap,
            None if !self.make_room(now, limits) => Verdict::Crowded,
            None => Verdict::Taken(self.next_offset),
        };
        if let Verdict::Taken(offset) = verdict {
            let Stamp { producer_epoch: epoch, sequence, count, sample, checksum, .. } = *stamp;
            let same_epoch = known.filter(|producer| producer.epoch == epoch);
            let (taken, mut batches) =
                same_epoch.map(|producer| (producer.taken, producer.batches)).unwrap_or_default();
            let earlier = usize::from(stamp.unanswered).max(LEAST_REMEMBERED_BATCHES - 1);
            batches.drain(..batches.len().saturating_sub(earlier));
            let checksum = checksum.and_then(NonZeroU32::new);
            batches.push(Remembered { sequence, count, offset, sample, checksum });
            let taken = taken.saturating_add(count);
            let producer = Producer { epoch, last_used: now, taken, batches };
            self.change(now.epoch, stamp.producer, Some(producer));
            self.next_offset += u64::from(count);
        } else if let Some(producer) = known {
            // A producer that still retries is not idle.
            self.change(now.epoch, stamp.producer, Some(Producer { last_used: now, ..producer }));
        }
        verdict
    }

    /// The verdict on a batch, if its sequence is already taken. It changes nothing.
    pub fn repeat_of(&self, stamp: &Stamp) -> Option<Verdict> {
        let verdict = self.producers.get(stamp.producer)?.judge(stamp);
        verdict.filter(|verdict| matches!(verdict, Verdict::Repeat(_) | Verdict::Overlaps(_)))
    }

    /// Forgets the producers that have long been idle. [`Sequences::admit`] does so too.
    pub fn expire(&mut self, now: Moment, limits: &SequenceLimits) {
        for _ in 0..limits.forgotten_at_once {
            if !self.forget_one(now, limits.idle) {
                break;
            }
        }
    }

    /// Notes that nobody will ask for the table as of any epoch before this one.
    pub fn settle(&mut self, epoch: Epoch) {
        self.unsettled.drain(..self.unsettled.partition_point(|change| change.at <= epoch));
    }

    /// The table as it was at the end of `epoch`, which is no earlier than the last settled one.
    pub fn as_of(&self, epoch: Epoch) -> Sequences {
        let mut table = self.clone();
        let changes = std::mem::take(&mut table.unsettled);
        for change in changes.into_iter().rev().take_while(|change| change.at > epoch) {
            table.producers.set(change.id, change.producer.as_ref());
            table.next_offset = change.next_offset;
            table.forgotten_through = change.forgotten_through;
        }
        table
    }

    fn is_renumbered(&self, stamp: &Stamp, batch: &[u8]) -> bool {
        let known = (stamp.sequence == 0).then(|| self.producers.get(stamp.producer)).flatten();
        let earlier = known.filter(|producer| producer.epoch < stamp.producer_epoch);
        let batches = earlier.into_iter().flat_map(|producer| producer.batches);
        let samples = Vec::from_iter(batches.filter_map(|batch| batch.sample));
        !samples.is_empty() && Sample::is_any_in(&samples, batch)
    }

    fn may_begin(&self, stamp: &Stamp) -> bool {
        let may_be_forgotten = Some(stamp.producer.birth) <= self.forgotten_through;
        stamp.sequence == 0 || (may_be_forgotten && stamp.is_oldest)
    }

    fn make_room(&mut self, now: Moment, limits: &SequenceLimits) -> bool {
        for _ in 0..limits.forgotten_at_once {
            if self.producers() < limits.producers
                || !self.forget_one(now, limits.idle_when_crowded)
            {
                break;
            }
        }
        self.producers() < limits.most_producers
    }

    fn forget_one(&mut self, now: Moment, idle: Duration) -> bool {
        let idlest = self.producers.idlest().filter(|(used, _)| used.plus(idle) <= now.time);
        let Some((_, id)) = idlest else { return false };
        let last_used = self.producers.get(id).expect("the idlest producer is known").last_used;
        // An id that a client made up can claim any birth, and must not age the honest ones.
        let birth = id.birth.min(last_used.epoch);
        self.change(now.epoch, id, None);
        self.forgotten_through = self.forgotten_through.max(Some(birth));
        true
    }

    fn change(&mut self, at: Epoch, id: ProducerId, producer: Option<Producer>) {
        let Sequences { next_offset, forgotten_through, .. } = *self;
        let before = self.producers.get(id);
        self.producers.set(id, producer.as_ref());
        self.unsettled.push_back(Replaced {
            at,
            id,
            producer: before,
            next_offset,
            forgotten_through,
        });
    }

    /// Appends what [`Sequences::read`] reads. The caller adds a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        out.put_number(self.next_offset);
        out.put_number(self.forgotten_through.map_or(0, |epoch| epoch.0 + 1));
        self.producers.encode(out);
    }

    /// Decodes one from the front of `reader`. All its epochs are settled.
    pub fn read(reader: &mut Reader) -> Result<Sequences, Malformed> {
        if reader.byte()? != VERSION {
            return Err(Malformed("its producers are in a format that this binary does not read"));
        }
        Ok(Sequences {
            next_offset: reader.number::<i64>()?.cast_unsigned(),
            forgotten_through: reader.number::<u64>()?.checked_sub(1).map(Epoch),
            producers: Pages::read(reader)?,
            unsettled: VecDeque::new(),
        })
    }
}

impl Producer {
    /// `None` if the batch is the next one.
    fn judge(&self, stamp: &Stamp) -> Option<Verdict> {
        if stamp.producer_epoch < self.epoch {
            return Some(Verdict::Fenced);
        } else if stamp.producer_epoch > self.epoch {
            return (stamp.sequence != 0).then_some(Verdict::Gap);
        }
        let last = self.batches.last().expect("a producer has a batch");
        let next = last.sequence.wrapping_add(last.count) & LAST_SEQUENCE;
        let is_same = |batch: &&Remembered| {
            let has_same_bytes = stamp.checksum.is_none()
                || stamp.checksum == batch.checksum.map(NonZeroU32::get)
                || planted!("a-repeat-is-known-by-its-sequence");
            (batch.sequence, batch.count) == (stamp.sequence, stamp.count) && has_same_bytes
        };
        if stamp.sequence == next {
            None
        } else if let Some(batch) = self.batches.iter().rfind(is_same) {
            Some(Verdict::Repeat(batch.offset))
        } else if stamp.follows(next) {
            Some(Verdict::Gap)
        } else {
            let later = distance(stamp.sequence, next).saturating_sub(stamp.count);
            Some(Verdict::Overlaps(self.end_without(later.into())))
        }
    }

    /// An offset before which all its records lie, but for so many of its newest.
    fn end_without(&self, mut newest: u64) -> u64 {
        for batch in self.batches.iter().rev() {
            match newest.checked_sub(batch.count.into()) {
                Some(rest) => newest = rest,
                None => return batch.offset + u64::from(batch.count) - newest,
            }
        }
        self.batches[0].offset.saturating_sub(newest)
    }
}
