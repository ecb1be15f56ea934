//! One partition's producers: which of their batches count, and the offsets that those get.
//!
//! The table follows from the stamps in the order log, so all replicas hold the same one. It covers
//! one partition, so that dealing lanes anew moves it whole. Its rules are Kafka's, with two more:
//!
//! - A producer that the table does not know must begin at sequence 0. Kafka takes any, and then a
//!   first batch that was overtaken passes for a repeat, and is lost. A producer that may have been
//!   forgotten can resume anywhere, but only with a batch that is known to be its oldest.
//! - A batch that is early is a [gap](Verdict::Gap), and never out of order. On the latter a client
//!   begins a new epoch, in which it sends again what may have been taken.
//!
//! A lane reads batches before it knows at which of their epochs a checkpoint falls. So the table
//! keeps what each change replaced, until that epoch is [settled](Sequences::settle).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;

use super::producer::{LAST_SEQUENCE, ProducerId, Stamp, Verdict, distance};
use crate::Epoch;
use crate::codec::{Malformed, Put, Reader};

const VERSION: u8 = 1;
/// Idempotent clients have at most this many batches in flight.
const LEAST_REMEMBERED_BATCHES: usize = 5;

/// When a batch was ordered. Neither part ever goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its lane's time, which stands still while the ledger is down.
    pub time: LedgerTime,
}

/// How many producers a partition remembers, and for how long. All replicas must use the same.
#[derive(Clone, Copy, Debug)]
pub struct SequenceLimits {
    /// The most producers.
    pub producers: usize,
    /// A producer that has been idle this long is forgotten.
    pub idle: Duration,
    /// So is one that has been idle this long, if a new one needs its room. It must outlast any
    /// client's retries.
    pub idle_when_crowded: Duration,
}

impl Default for SequenceLimits {
    fn default() -> Self {
        SequenceLimits {
            producers: 16_384,
            idle: Duration::from_secs(24 * 60 * 60),
            idle_when_crowded: Duration::from_secs(15 * 60),
        }
    }
}

/// The table of one partition.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sequences {
    next_offset: u64,
    /// No producer that was born after this has been forgotten.
    forgotten_through: Option<Epoch>,
    producers: BTreeMap<ProducerId, Producer>,
    by_last_use: BTreeSet<(LedgerTime, ProducerId)>,
    /// Oldest first.
    unsettled: VecDeque<Replaced>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Producer {
    epoch: u16,
    last_used: Moment,
    /// How many records in a row it has had taken, up to `u32::MAX`.
    taken: u32,
    /// Oldest first, and never empty.
    batches: VecDeque<Remembered>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Remembered {
    sequence: u32,
    count: u32,
    offset: u64,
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

    /// How many producers it remembers.
    pub fn producers(&self) -> usize {
        self.producers.len()
    }

    /// Judges the next batch of the order log, and numbers its records if they count.
    pub fn admit(&mut self, stamp: &Stamp, now: Moment, limits: &SequenceLimits) -> Verdict {
        self.expire(now, limits);
        let verdict = match self.producers.get(&stamp.producer).map(|it| it.judge(stamp)) {
            Some(refusal) => refusal.unwrap_or(Verdict::Taken(self.next_offset)),
            None if !self.may_begin(stamp) => Verdict::Gap,
            None if !self.make_room(now, limits) => Verdict::Crowded,
            None => Verdict::Taken(self.next_offset),
        };
        let known = self.producers.get(&stamp.producer);
        if let Verdict::Taken(offset) = verdict {
            let same_epoch = known.filter(|it| it.epoch == stamp.producer_epoch);
            let (taken, mut batches) =
                same_epoch.map(|it| (it.taken, it.batches.clone())).unwrap_or_default();
            let earlier = usize::from(stamp.unanswered).max(LEAST_REMEMBERED_BATCHES - 1);
            batches.drain(..batches.len().saturating_sub(earlier));
            batches.push_back(Remembered { sequence: stamp.sequence, count: stamp.count, offset });
            let (epoch, taken) = (stamp.producer_epoch, taken.saturating_add(stamp.count));
            let producer = Producer { epoch, last_used: now, taken, batches };
            self.change(now.epoch, stamp.producer, Some(producer));
            self.next_offset += u64::from(stamp.count);
        } else if let Some(producer) = known {
            // A producer that still retries is not idle.
            let producer = Producer { last_used: now, ..producer.clone() };
            self.change(now.epoch, stamp.producer, Some(producer));
        }
        verdict
    }

    /// The verdict on a batch, if that is already taken. It changes nothing.
    pub fn repeat_of(&self, stamp: &Stamp) -> Option<Verdict> {
        let verdict = self.producers.get(&stamp.producer)?.judge(stamp);
        verdict.filter(|verdict| matches!(verdict, Verdict::Repeat(_)))
    }

    /// Forgets the producers that have long been idle. [`Sequences::admit`] does so too.
    pub fn expire(&mut self, now: Moment, limits: &SequenceLimits) {
        while self.forget_one(now, limits.idle) {}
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
            table.replace(change.id, change.producer);
            table.next_offset = change.next_offset;
            table.forgotten_through = change.forgotten_through;
        }
        table
    }

    fn may_begin(&self, stamp: &Stamp) -> bool {
        let may_be_forgotten = Some(stamp.producer.birth) <= self.forgotten_through;
        stamp.sequence == 0 || (may_be_forgotten && stamp.is_oldest)
    }

    fn make_room(&mut self, now: Moment, limits: &SequenceLimits) -> bool {
        while self.producers.len() >= limits.producers {
            if !self.forget_one(now, limits.idle_when_crowded) {
                return false;
            }
        }
        true
    }

    fn forget_one(&mut self, now: Moment, idle: Duration) -> bool {
        let idlest = self.by_last_use.first().filter(|(used, _)| used.plus(idle) <= now.time);
        let Some(&(_, id)) = idlest else { return false };
        // An id that a client made up can claim any birth, and must not age the honest ones.
        let birth = id.birth.min(self.producers[&id].last_used.epoch);
        self.change(now.epoch, id, None);
        self.forgotten_through = self.forgotten_through.max(Some(birth));
        true
    }

    fn change(&mut self, at: Epoch, id: ProducerId, producer: Option<Producer>) {
        let Sequences { next_offset, forgotten_through, .. } = *self;
        let producer = self.replace(id, producer);
        self.unsettled.push_back(Replaced { at, id, producer, next_offset, forgotten_through });
    }

    fn replace(&mut self, id: ProducerId, producer: Option<Producer>) -> Option<Producer> {
        let used = producer.as_ref().map(|it| (it.last_used.time, id));
        let old = match producer {
            Some(producer) => self.producers.insert(id, producer),
            None => self.producers.remove(&id),
        };
        old.iter().for_each(|old| _ = self.by_last_use.remove(&(old.last_used.time, id)));
        self.by_last_use.extend(used);
        old
    }

    /// Appends what [`Sequences::read`] reads. The caller adds a checksum.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.push(VERSION);
        out.put_number(self.next_offset);
        out.put_number(self.forgotten_through.map_or(0, |epoch| epoch.0 + 1));
        out.put_count(self.producers.len());
        for (id, producer) in &self.producers {
            id.encode(out);
            out.put_number(producer.epoch.into());
            out.put_number(producer.last_used.epoch.0);
            out.put_number(producer.last_used.time.0);
            out.put_number(producer.taken.into());
            out.put_count(producer.batches.len());
            for batch in &producer.batches {
                out.put_number(batch.sequence.into());
                out.put_number(batch.count.into());
                out.put_number(batch.offset);
            }
        }
    }

    /// Decodes one from the front of `reader`. All its epochs are settled.
    pub fn read(reader: &mut Reader) -> Result<Sequences, Malformed> {
        if reader.byte()? != VERSION {
            return Err(Malformed("its producers are in a format that this binary does not read"));
        }
        let mut table = Sequences {
            next_offset: reader.number::<i64>()?.cast_unsigned(),
            forgotten_through: reader.number::<u64>()?.checked_sub(1).map(Epoch),
            ..Sequences::default()
        };
        for _ in 0..reader.count()? {
            let (id, producer) = (ProducerId::read(reader)?, Producer::read(reader)?);
            if producer.batches.is_empty() || table.replace(id, Some(producer)).is_some() {
                return Err(Malformed("a producer has no batch, or is listed twice"));
            }
        }
        Ok(table)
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
        let last = self.batches.back().expect("a producer has a batch");
        let next = last.sequence.wrapping_add(last.count) & LAST_SEQUENCE;
        let is_it = |it: &&Remembered| (it.sequence, it.count) == (stamp.sequence, stamp.count);
        if stamp.sequence == next {
            None
        } else if let Some(batch) = self.batches.iter().rfind(is_it) {
            Some(Verdict::Repeat(Some(batch.offset)))
        } else if stamp.follows(next) {
            Some(Verdict::Gap)
        } else if (stamp.count..=self.taken).contains(&distance(stamp.sequence, next)) {
            Some(Verdict::Repeat(None))
        } else {
            Some(Verdict::OutOfOrder)
        }
    }

    fn read(reader: &mut Reader) -> Result<Producer, Malformed> {
        let batch = |reader: &mut Reader| {
            let (sequence, count) = (reader.number()?, reader.number()?);
            Ok(Remembered { sequence, count, offset: reader.number::<i64>()?.cast_unsigned() })
        };
        Ok(Producer {
            epoch: reader.number()?,
            last_used: Moment {
                epoch: Epoch(reader.number::<i64>()?.cast_unsigned()),
                time: LedgerTime(reader.number()?),
            },
            taken: reader.number()?,
            batches: reader.list(batch)?.into(),
        })
    }
}
