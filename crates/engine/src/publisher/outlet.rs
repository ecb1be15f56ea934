//! One results partition: the results in hand, and what is known about its end.

use std::collections::VecDeque;
use std::time::Duration;

use super::io::{Batch, Broker, End, Leader, Settings};
use crate::{Epoch, Partition, Results};

/// The most that Kafka's framing adds to a record of a batch.
const RECORD_OVERHEAD_BYTES: usize = 16;
/// Losing a race moves the end, so even a second refusal at one end under one leader is wrong.
const REFUSALS_TO_STOP: u32 = 3;

/// What an outlet could do now, apart from reading its end.
#[derive(PartialEq, Eq)]
pub(super) enum Need {
    Nothing,
    Write,
    Recall { first: u64 },
}

struct Held {
    results: Results,
    arrived_at: Duration,
    /// The bytes of all results that this outlet was given before these.
    bytes_before: u64,
}

/// A partition held `count` results at some moment after `since`.
#[derive(Clone, Copy)]
struct Sighting {
    count: u64,
    since: Duration,
}

#[derive(Default)]
pub(super) struct Outlet {
    /// How many results the engine has made.
    made: u64,
    made_bytes: u64,
    /// The newest of them, without gaps.
    held: VecDeque<Held>,
    /// Older ones, back from a checkpoint.
    recalled: Vec<Results>,
    recalling: bool,

    leading: bool,
    /// Whether our hedge was needed, and no sibling has caught up since.
    covering: bool,
    /// The high watermark, as last seen from here. It falls if Kafka loses a tail.
    committed: u64,
    /// The same according to siblings. It saves work, and is never written upon.
    hinted: u64,

    leader: Option<Leader>,
    /// The end, with nothing under way. Any error, and any new leader or connection, voids it.
    end: Option<Sighting>,
    /// When to read the end even if there is nothing to write.
    check_at: Duration,
    /// The earliest time to read the end for the sake of writing.
    retry_at: Duration,
    /// The end at which batches were last refused, and how many.
    refusals: (u64, u32),

    reported: u64,
    /// A high watermark that counts as flushed once it has stood long enough under one leader.
    aging: Option<Sighting>,
    flushed: Option<u64>,
}

impl Outlet {
    pub fn new(made: u64) -> Outlet {
        Outlet { made, ..Outlet::default() }
    }

    pub fn leader(&self) -> Option<Leader> {
        self.leader
    }

    pub fn is_on(&self, broker: Broker) -> bool {
        self.leader.is_some_and(|leader| leader.broker == broker)
    }

    pub fn hold(&mut self, results: Results, leading: bool, now: Duration) {
        assert_eq!(results.first, self.made, "results of {:?} have a gap", results.partition);
        let bytes_before = self.made_bytes;
        self.made = results.end();
        self.made_bytes += results.bytes() as u64;
        self.leading = leading;
        self.held.push_back(Held { results, arrived_at: now, bytes_before });
    }

    pub fn hint(&mut self, count: u64) {
        self.hinted = self.hinted.max(count);
        self.covering &= count < self.committed;
    }

    pub fn follow(&mut self, leader: Leader) {
        if self.leader.is_none_or(|known| leader.epoch > known.epoch) {
            self.leader = Some(leader);
            (self.end, self.aging, self.refusals) = (None, None, (0, 0));
            (self.check_at, self.retry_at) = (Duration::ZERO, Duration::ZERO);
        }
    }

    pub fn read(&mut self, end: End, asked_at: Duration, now: Duration, settings: &Settings) {
        self.hinted = self.hinted.min(end.appended);
        self.saw_committed(end.committed, asked_at, now, settings);
        if end.committed != end.appended {
            self.end = None;
        }
        self.retry_at = now + settings.retry_after * u32::from(self.end.is_none());
    }

    pub fn wrote(&mut self, count: u64, sent_at: Duration, now: Duration, settings: &Settings) {
        self.covering = !self.leading && self.hinted < count;
        self.saw_committed(count, sent_at, now, settings);
    }

    fn saw_committed(&mut self, count: u64, since: Duration, now: Duration, settings: &Settings) {
        self.committed = count;
        self.end = Some(Sighting { count, since });
        self.check_at = now + settings.check_interval;
        // Results that this replica has not made yet are no use to the checkpoints' collector.
        let fresh = Sighting { count: count.min(self.made), since: now };
        match self.aging.filter(|aging| aging.count <= count) {
            Some(aging) if since < aging.since + settings.flushed_after => {}
            Some(aging) => (self.flushed, self.aging) = (Some(aging.count), Some(fresh)),
            None => self.aging = Some(fresh),
        }
    }

    /// Another writer got there first. Returns whether that can no longer be the explanation.
    pub fn refused(&mut self, count: u64, now: Duration, settings: &Settings) -> bool {
        (self.end, self.covering) = (None, false);
        self.retry_at = if self.leading { now } else { now + settings.hedge_after };
        let earlier = if self.refusals.0 == count { self.refusals.1 } else { 0 };
        self.refusals = (count, earlier + 1);
        self.refusals.1 >= REFUSALS_TO_STOP
    }

    pub fn failed(&mut self, now: Duration, settings: &Settings) {
        (self.end, self.refusals) = (None, (0, 0));
        self.retry_at = now + settings.retry_after;
        self.check_at = now + settings.check_interval;
    }

    pub fn recalling(&mut self) {
        self.recalling = true;
    }

    pub fn recalled(&mut self, results: Vec<Results>, now: Duration, settings: &Settings) {
        self.recalling = false;
        self.recalled = results;
        if self.end.is_some_and(|end| self.in_hand_from(end.count).next().is_none()) {
            self.end = None;
            self.retry_at = now + settings.find_leaders_interval;
        }
    }

    /// How many results are published, as far as anybody has said.
    fn published(&self) -> u64 {
        self.committed.max(self.hinted)
    }

    /// The held results from the one that contains `count`; none if that one is not held.
    fn held_from(&self, count: u64) -> impl Iterator<Item = &Held> {
        let index = self.held.partition_point(|held| held.results.end() <= count);
        let contains = self.held.get(index).is_some_and(|held| held.results.first <= count);
        self.held.range(if contains { index } else { self.held.len() }..)
    }

    /// The same for recalled results, or else for held ones.
    fn in_hand_from(&self, count: u64) -> impl Iterator<Item = &Results> {
        let later = &self.recalled[self.recalled.partition_point(|old| old.end() <= count)..];
        let recalled =
            if later.first().is_some_and(|old| old.first <= count) { later } else { &[] };
        let held = self.held_from(count).filter(move |_| recalled.is_empty());
        recalled.iter().chain(held.map(|held| &held.results))
    }

    /// When the first unpublished result falls to this replica, if there is one.
    fn due_at(&self, settings: &Settings) -> Option<Duration> {
        let oldest = self.held_from(self.published()).next();
        let hedged = oldest.filter(|_| !self.leading && !self.covering);
        let due_at = hedged.map_or(Duration::ZERO, |held| held.arrived_at + settings.hedge_after);
        (self.published() < self.made).then_some(due_at)
    }

    /// The end, if it can be written upon until it goes stale. A hedge needs one that was asked
    /// for after the sibling's time ran out, as the sibling has most often written by then.
    fn usable_end(&self, settings: &Settings) -> Option<Sighting> {
        let due_at = self.due_at(settings)?;
        self.end.filter(|end| end.since >= due_at && end.count >= self.hinted)
    }

    pub fn fresh_until(&self, settings: &Settings) -> Duration {
        self.usable_end(settings).map_or(Duration::ZERO, |end| end.since + settings.fresh_for)
    }

    pub fn need(&self, now: Duration, settings: &Settings) -> Need {
        match self.usable_end(settings).filter(|_| now < self.fresh_until(settings)) {
            Some(end) if self.in_hand_from(end.count).next().is_some() => Need::Write,
            Some(end) if !self.recalling => Need::Recall { first: end.count },
            _ => Need::Nothing,
        }
    }

    /// When the end should be read next.
    pub fn read_at(&self, settings: &Settings) -> Duration {
        let Some(due_at) = self.due_at(settings) else { return self.check_at };
        self.check_at.min(due_at.max(self.retry_at).max(self.fresh_until(settings)))
    }

    /// The next results after the end. Call it only when the need is to write.
    pub fn batch(&self, partition: Partition, limit_bytes: usize) -> Batch {
        let first = self.end.expect("a write needs a known end").count;
        let mut batch = Batch { partition, first, count: 0, parts: Vec::new() };
        let mut bytes = 0;
        for results in self.in_hand_from(first) {
            batch.parts.push(results.clone());
            let whole_bytes = results.bytes() + results.count as usize * RECORD_OVERHEAD_BYTES;
            if results.first >= first && bytes + whole_bytes <= limit_bytes {
                batch.count += results.count as usize;
                bytes += whole_bytes;
                continue;
            }
            for (key, value) in results.iter().skip(first.saturating_sub(results.first) as usize) {
                bytes += key.map_or(0, <[u8]>::len) + value.len() + RECORD_OVERHEAD_BYTES;
                if bytes > limit_bytes && batch.count > 0 {
                    return batch;
                }
                batch.count += 1;
            }
        }
        batch
    }

    /// Lets go of results that are published, and could be recalled if Kafka lost them.
    pub fn release(&mut self, archived: Epoch) {
        let published = self.published();
        let is_safe =
            |held: &mut Held| held.results.epoch <= archived && held.results.end() <= published;
        while self.held.pop_front_if(is_safe).is_some() {}
        if self.recalled.last().is_some_and(|last| last.end() <= published) {
            self.recalled = Vec::new();
        }
    }

    pub fn unpublished_bytes(&self) -> u64 {
        let index = self.held.partition_point(|held| held.results.end() <= self.published());
        self.held.get(index).map_or(0, |held| self.made_bytes - held.bytes_before)
    }

    /// A replica vouches only for results that it has made, so one that is still replaying does
    /// not look like one that keeps up.
    pub fn newly_published(&mut self) -> Option<u64> {
        let count = self.committed.min(self.made);
        (std::mem::replace(&mut self.reported, count) != count).then_some(count)
    }

    pub fn newly_flushed(&mut self) -> Option<u64> {
        self.flushed.take()
    }
}
