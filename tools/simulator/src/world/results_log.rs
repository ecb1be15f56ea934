//! One results partition, with Kafka's check of an idempotent producer as it was found in trials.
//!
//! A broker appends a batch that continues the producer's sequence, acknowledges a repeat of one of
//! the last five batches, and refuses any other. One that forgot the producer takes anything.

use std::ops::Range;
use std::time::Duration;

use ledgerline_publisher::{
    Author, Broker, End, Found, Leader, Look, Sequence, Stored, TopicOffset,
};

use super::{FLUSH_TIME, PRODUCER_EXPIRY};
use crate::dice::Dice;

const REMEMBERED_BATCHES: usize = 5;

/// The ledger's batches are compared with the history as they come, so only places are stored.
pub struct Log {
    pub leader: Leader,
    /// Deleted ones stay, and count.
    batches: Vec<Entry>,
    start: u64,
    /// How many batches are under the high watermark.
    committed: usize,
    /// Each broker knows nothing of the producer from before this batch.
    remembers_from: Vec<usize>,
    /// Whether anything has happened that can make the count of results unprovable.
    pub may_be_held: bool,
}

struct Entry {
    stored: Stored,
    at: Duration,
    /// How many results the log holds up to this batch's end.
    results: u64,
}

/// What a leader makes of a batch under the ledger's producer id.
pub enum Admission {
    Next,
    Repeat(Stored),
    Refused,
}

impl Log {
    pub fn new(leader: Leader, brokers: usize) -> Log {
        let (batches, remembers_from) = (Vec::new(), vec![0; brokers]);
        Log { leader, batches, start: 0, committed: 0, remembers_from, may_be_held: false }
    }

    fn offset_after(&self, batches: usize) -> u64 {
        self.batches[..batches].last().map_or(0, |last| last.stored.offsets.end)
    }

    fn results_in(&self, batches: usize) -> u64 {
        self.batches[..batches].last().map_or(0, |last| last.results)
    }

    fn batches_before(&self, offset: u64) -> usize {
        self.batches.partition_point(|batch| batch.stored.offsets.end <= offset)
    }

    pub fn end(&self) -> u64 {
        self.offset_after(self.batches.len())
    }

    pub fn appended_results(&self) -> u64 {
        self.results_in(self.batches.len())
    }

    pub fn committed_results(&self) -> u64 {
        self.results_in(self.committed)
    }

    /// How many batches no power loss can take any more.
    fn flushed(&self, now: Duration) -> usize {
        self.batches.partition_point(|batch| batch.at + FLUSH_TIME <= now).min(self.committed)
    }

    pub fn flushed_results(&self, now: Duration) -> u64 {
        self.results_in(self.flushed(now))
    }

    /// How many results lie before a place, unless the log has lost that place.
    pub fn results_before(&self, place: TopicOffset) -> Option<u64> {
        self.holds(place).then(|| self.results_in(self.batches_before(place.offset)))
    }

    /// Kafka's check: the leader knows the epoch, and the epoch reaches the offset.
    fn holds(&self, TopicOffset { offset, leader_epoch }: TopicOffset) -> bool {
        let Some(epoch) = leader_epoch else { return offset <= self.end() };
        let up_to = self.batches.partition_point(|it| it.stored.leader_epoch <= Some(epoch));
        let last = self.batches[..up_to].last().and_then(|it| it.stored.leader_epoch);
        (epoch == self.leader.epoch || last == Some(epoch)) && offset <= self.offset_after(up_to)
    }

    /// A new leader takes over. With `power_cut_at`, it may lack committed batches too.
    pub fn elect(&mut self, broker: usize, power_cut_at: Option<Duration>, dice: &mut Dice) {
        let safe = power_cut_at.map_or(self.committed, |now| self.flushed(now));
        self.batches.truncate(safe + dice.index(self.batches.len() - safe + 1));
        self.remembers_from.iter_mut().for_each(|from| *from = self.batches.len().min(*from));
        self.committed = self.batches.len();
        self.leader = Leader { broker: Broker(broker as i32), epoch: self.leader.epoch + 1 };
    }

    pub fn forget_producer(&mut self, broker: usize) {
        self.remembers_from[broker] = self.batches.len();
    }

    /// Deletes some or all of the flushed batches.
    pub fn delete(&mut self, now: Duration, dice: &mut Dice) {
        let flushed = self.flushed(now);
        let batches = if dice.one_in(2) { flushed } else { dice.index(flushed + 1) };
        self.start = self.start.max(self.offset_after(batches));
        self.may_be_held |= self.start > 0;
    }

    /// The batches under the ledger's producer id that the leader remembers, newest first.
    fn remembered(&self) -> impl Iterator<Item = (Sequence, &Entry)> {
        let known = &self.batches[self.remembers_from[self.leader.broker.0 as usize]..];
        known.iter().rev().filter_map(|batch| match batch.stored.author {
            Author::Ledger { sequence, .. } => Some((sequence, batch)),
            _ => None,
        })
    }

    pub fn next_sequence(&self) -> Option<Sequence> {
        let (sequence, last) = self.remembered().next()?;
        Some(sequence.after(length(&last.stored.offsets)))
    }

    pub fn admit(&mut self, sequence: Sequence, records: u64, now: Duration) -> Admission {
        if self.remembered().next().is_some_and(|(_, last)| last.at + PRODUCER_EXPIRY < now) {
            self.remembers_from.fill(self.batches.len());
        }
        let Some(next) = self.next_sequence() else { return Admission::Next };
        let mut recent = self.remembered().take(REMEMBERED_BATCHES);
        let repeated = recent.find(|(earlier, batch)| {
            (*earlier, length(&batch.stored.offsets)) == (sequence, records)
        });
        match repeated.filter(|_| sequence.epoch == next.epoch) {
            Some((_, batch)) => Admission::Repeat(batch.stored.clone()),
            None if sequence == next => Admission::Next,
            None if sequence.epoch > next.epoch && sequence.number == 0 => Admission::Next,
            None => Admission::Refused,
        }
    }

    pub fn append(&mut self, author: Author, records: u64, now: Duration) -> Stored {
        let is_own = matches!(author, Author::Ledger { first: Some(_), .. });
        let results = self.appended_results() + if is_own { records } else { 0 };
        let offsets = self.end()..self.end() + records;
        let stored = Stored { offsets, leader_epoch: Some(self.leader.epoch), author };
        self.batches.push(Entry { stored: stored.clone(), at: now, results });
        stored
    }

    pub fn commit(&mut self, offset: u64) {
        self.committed = self.committed.max(self.batches_before(offset));
    }

    /// Answers a read with at most `most_batches`.
    pub fn read(&self, look: &Look, most_batches: usize) -> End {
        let found = match look.from {
            None => Found::Batches(Vec::new()),
            Some(from) if from.offset < self.start => Found::OutOfRange { start: self.start },
            Some(from) if !self.holds(from) => Found::Diverged,
            Some(from) => {
                let later = self.batches[..self.committed].iter();
                let later = later.skip(self.batches_before(from.offset)).take(most_batches);
                Found::Batches(later.map(|batch| batch.stored.clone()).collect())
            }
        };
        let asks_for_producer = look.wants_producer || matches!(found, Found::OutOfRange { .. });
        let producer = asks_for_producer.then(|| self.next_sequence()).flatten();
        End {
            committed: self.offset_after(self.committed),
            appended: self.end(),
            found,
            producer,
            is_producer_young: false,
        }
    }
}

fn length(offsets: &Range<u64>) -> u64 {
    offsets.end - offsets.start
}
