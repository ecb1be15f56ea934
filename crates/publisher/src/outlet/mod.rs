//! One results partition: the results in hand, and what is known about its end.

mod memory;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{OutputKind, Partition, Results};

pub(crate) use self::memory::RECALL_BYTES;
use crate::io::{Batch, Broker, Doubt, End, Hold, Leader, Look, Settings};
use crate::survey::{Finding, Survey};
use crate::{Mark, Marks, Published};

/// The most that Kafka's framing adds to a record of a batch.
const RECORD_OVERHEAD_BYTES: usize = 16;
/// How many refusals at the same end, under the same leader, put a partition on hold. A lost race
/// moves the end, so even a second such refusal is abnormal.
const REFUSALS_TO_HOLD: u32 = 3;

/// What an outlet could do now, apart from reading its end.
#[derive(PartialEq, Eq)]
pub(crate) enum Need {
    Nothing,
    Write,
    Recall { first: u64 },
}

struct Kept {
    results: Results,
    arrived_at: Duration,
    /// The bytes of all results that this outlet was given before these.
    bytes_before: u64,
}

/// `mark` counts every batch that the partition's leader had appended by `since`.
#[derive(Clone, Copy)]
struct Sighting {
    mark: Mark,
    since: Duration,
    /// Unless it is followed by a batch of so many results that is stuck above the high watermark.
    /// Only that batch may then be written, and only until this time.
    stuck: Option<(usize, Duration)>,
}

#[derive(Default)]
pub(crate) struct Outlet {
    /// How many results the engine has made.
    made: u64,
    made_bytes: u64,
    /// The newest of them, without gaps.
    kept: VecDeque<Kept>,
    /// Older ones, back from a checkpoint.
    recalled: Vec<Results>,
    recalling: bool,
    /// When its last recall was answered.
    pub recalled_at: Duration,
    /// The count of a result that could not be recalled, and never can be.
    collected: Option<u64>,
    /// Whether unpublished results wait in checkpoints, and not in memory. That keeps one
    /// partition's trouble from holding back the events of all others.
    spilling: bool,
    /// How many results were published, and since when, while more wait.
    stalled: Option<(u64, Duration)>,
    /// Whether the last read left more to count, which may take long.
    is_counting: bool,

    leading: bool,
    /// Whether this replica's hedged write was needed, and no sibling has caught up since.
    covering: bool,
    /// The results under the high watermark, as last seen. It falls if Kafka loses a tail.
    committed: u64,
    /// The same count as siblings report it. It only saves work: no write is ever based on it.
    hinted: u64,

    leader: Option<Leader>,
    /// Whether its topic has gone missing since it was last told of a leader.
    pub is_lost: bool,
    survey: Survey,
    /// The end. Any error, and any new leader or connection, voids it.
    end: Option<Sighting>,
    /// When the newest end was asked for, and how old it was when it was learnt.
    learnt: (Duration, Duration),
    /// The lesser of the last two such ages. One late answer may be due to a pause of this node.
    slowness: Duration,
    /// The leader's log end offset, and when it was asked for, while waiting for the high watermark
    /// to reach it. With another writer active, the high watermark may never reach the current log
    /// end, but it does reach an earlier one.
    awaited: Option<(u64, Duration)>,
    /// When the end was last known under this leader. Any batch above the high watermark is younger.
    sighted_at: Option<Duration>,
    /// Whether the last read found that the high watermark has been below `awaited` for long.
    is_stuck: bool,
    /// When to read the end even if there is nothing to write.
    check_at: Duration,
    /// The earliest time to read the end for the sake of writing.
    retry_at: Duration,
    /// The end at which batches were last refused, and how many.
    refusals: (u64, u32),

    hold: Option<Hold>,

    reported: Option<Published>,
    reported_hold: Option<Hold>,
    reported_foreign: u64,
    /// A high watermark that counts as flushed once it has stood long enough under one leader.
    aging: Option<Sighting>,
    flushed: Option<u64>,
    settled: Option<Mark>,
}

impl Outlet {
    pub fn new(made: u64) -> Outlet {
        Outlet { made, ..Outlet::default() }
    }

    /// In a topic that replaces a lost one, the first result is not number 0.
    pub fn begin_at(&mut self, origin: Mark) {
        (self.survey.origin, self.spilling) = (origin, true);
    }

    /// What Kafka had flushed is gone too, so the checkpoints must keep whatever they still have.
    pub fn lose_topic(&mut self) {
        (self.leader, self.end, self.hold, self.spilling) = (None, None, None, true);
        if !std::mem::replace(&mut self.is_lost, true) {
            self.flushed = Some(0);
        }
    }

    pub fn forget_leader(&mut self) {
        (self.leader, self.end) = (None, None);
    }

    pub fn leader(&self) -> Option<Leader> {
        self.leader
    }

    pub fn is_on(&self, broker: Broker) -> bool {
        self.leader.is_some_and(|leader| leader.broker == broker)
    }

    pub fn keep(&mut self, results: Results, leading: bool, now: Duration) {
        if results.partition.output != OutputKind::Results {
            self.skip_to(results.first);
        }
        assert_eq!(results.first, self.made, "results of {:?} have a gap", results.partition);
        let bytes_before = self.made_bytes;
        self.made = results.end();
        self.made_bytes += results.bytes() as u64;
        self.leading = leading;
        self.kept.push_back(Kept { results, arrived_at: now, bytes_before });
    }

    pub fn hint(&mut self, Published { count, mark, .. }: Published) {
        self.hinted = self.hinted.max(count);
        self.covering &= count < self.committed;
        self.survey.offer(mark);
    }

    pub fn remember(&mut self, Marks { newest, settled }: Marks) {
        self.reported_foreign = self.reported_foreign.max(self.in_topic(newest).foreign_records());
        self.survey.offer(newest);
        self.settle(settled);
    }

    /// Takes an operator's word for the count.
    pub fn release(&mut self, mark: Mark) {
        self.survey.release(mark, self.hold.is_some());
        (self.refusals, self.check_at) = ((0, 0), Duration::ZERO);
    }

    fn settle(&mut self, mark: Mark) {
        self.settled = Some(mark);
        self.survey.settle(mark);
    }

    pub fn follow(&mut self, leader: Leader) {
        if self.leader.is_none_or(|known| leader.epoch > known.epoch) {
            (self.leader, self.is_lost) = (Some(leader), false);
            (self.end, self.awaited, self.aging, self.refusals) = (None, None, None, (0, 0));
            (self.check_at, self.retry_at, self.sighted_at) =
                (Duration::ZERO, Duration::ZERO, None);
        }
    }

    pub fn look(&mut self, partition: Partition, leader: Leader) -> Look {
        Look {
            partition,
            leader,
            from: self.survey.begin_read(),
            wants_producer: self.hold.is_some() || self.is_stuck,
        }
    }

    pub fn read(&mut self, end: &End, asked_at: Duration, now: Duration, settings: &Settings) {
        self.check_at = now + settings.check_interval;
        let finding = self.survey.read(end);
        self.is_counting = matches!(finding, Finding::Unfinished);
        let doubt = match finding {
            Finding::Unfinished => {
                (self.end, self.check_at) = (None, now);
                return;
            }
            Finding::Unproven(doubt) => Some(doubt),
            Finding::Counted(mark) if self.collected == Some(mark.count) => Some(Doubt::Collected),
            Finding::Counted(mark) if self.refusals == (mark.count, REFUSALS_TO_HOLD) => {
                Some(Doubt::Refused)
            }
            Finding::Counted(mark) => {
                self.counted(mark, (end.appended, asked_at), now, settings);
                self.repeat_if_stuck(mark, end, (asked_at, now), settings);
                None
            }
        };
        let Some(doubt) = doubt else { return self.hold = None };
        // A release needs the broker's sequence, which only the reads of a held partition ask for.
        if self.hold.is_none() {
            self.check_at = now;
        }
        self.hold_for(doubt, end);
    }

    fn counted(
        &mut self,
        mark: Mark,
        log_end: (u64, Duration),
        now: Duration,
        settings: &Settings,
    ) {
        self.committed = mark.count;
        let is_passed = |&(offset, _): &(u64, Duration)| offset <= mark.place.offset;
        let awaited = self.awaited.filter(|_| !planted!("a-moving-end-is-waited-for"));
        if let Some((_, since)) = Some(log_end).filter(is_passed).or(awaited.filter(is_passed)) {
            (self.hinted, self.awaited) = (self.hinted.min(mark.count), Some(log_end));
            self.sighted(Sighting { mark, since, stuck: None }, now, settings);
        }
        self.awaited.get_or_insert(log_end);
        self.end.take_if(|end| (end.mark.count, end.mark.next) != (mark.count, mark.next));
        self.retry_at = now + settings.retry_after * u32::from(!is_passed(&log_end));
    }

    /// A leader also waits for a replica that is about to rejoin. If that one stops fetching, the
    /// leader looks at its high watermark again only when it is sent a batch. So the ledger's batch
    /// above it is sent again, which the broker knows by its sequence and does not append.
    /// If that sequence shows that only other writers' batches are stuck, the next results follow them.
    fn repeat_if_stuck(
        &mut self,
        mark: Mark,
        end: &End,
        (asked_at, now): (Duration, Duration),
        settings: &Settings,
    ) {
        self.is_stuck = false;
        let awaited = self.awaited.filter(|&(offset, _)| offset > mark.place.offset);
        let Some((_, since)) = awaited else { return };
        // Each repeat holds up the broker's other partitions, so they become rarer.
        let waited = self.sighted_at.map_or(Duration::MAX, |at| since.saturating_sub(at));
        let patience = settings.check_interval.min(waited / 2);
        self.is_stuck = asked_at >= since + patience.max(settings.repeat_after);
        // A replica that did not see the batch come, or saw it long ago, goes by the broker's word.
        let until = match end.is_producer_young {
            true => asked_at + settings.remembered_for,
            false => self.sighted_at.map_or(Duration::ZERO, |at| at + settings.remembered_for),
        };
        let may_repeat = self.is_stuck && asked_at < until;
        let Some(next) = end.producer.filter(|it| may_repeat && it.epoch == mark.next.epoch) else {
            return;
        };
        let count = next.number.wrapping_sub(mark.next.number) & i32::MAX;
        if count == 0 {
            self.learn(Sighting { mark, since: asked_at, stuck: None }, now);
        } else if mark.count + count as u64 <= self.made {
            let stuck = Some((count as usize, until));
            self.learn(Sighting { mark, since: asked_at, stuck }, now);
        }
    }

    fn hold_for(&mut self, doubt: Doubt, end: &End) {
        let reached = self.survey.reached();
        // Deleting records also hides whether an earlier leader lost some that were counted.
        let counted_under = self.survey.proven().and_then(|mark| mark.place.leader_epoch);
        let has_same_leader = counted_under == self.leader.map(|leader| leader.epoch);
        let first = self.survey.origin.count;
        let (least, most) = match doubt {
            Doubt::Collected => (reached.count, self.made),
            Doubt::Deleted if !has_same_leader => (first, first + reached.place.offset),
            _ => (reached.count, reached.count + self.survey.unproven_records()),
        };
        // A batch beyond the place may have moved the broker's sequence. If a release named that
        // sequence, and the batch were then deleted unread, it would pass for a foreign one.
        let may_be_ahead = doubt == Doubt::Deleted
            && end.appended > reached.place.offset
            && !planted!("a-release-names-a-later-sequence");
        let producer = end.producer.filter(|it| !may_be_ahead || it.epoch != reached.next.epoch);
        let likely = match doubt {
            Doubt::Deleted => producer.and_then(|next| self.survey.count_if_all_own(next)),
            Doubt::Impersonated | Doubt::Refused => Some(reached.count),
            Doubt::Damaged | Doubt::Collected => None,
        };
        let resume = Mark { next: producer.unwrap_or(reached.next), ..reached };
        let most = most.min(self.made).max(least);
        let likely = likely.filter(|it| (least..=most).contains(it));
        let is_sequence_unknown =
            producer.is_none() && matches!(doubt, Doubt::Deleted | Doubt::Damaged);
        self.hold = Some(Hold { doubt, resume, least, most, likely, is_sequence_unknown });
        (self.end, self.spilling) = (None, true);
    }

    pub fn wrote(&mut self, mark: Mark, sent_at: Duration, now: Duration, settings: &Settings) {
        self.covering = !self.leading && self.hinted < mark.count;
        (self.committed, self.check_at) = (mark.count, now + settings.check_interval);
        self.survey.resume_from(mark);
        self.sighted(Sighting { mark, since: sent_at, stuck: None }, now, settings);
    }

    fn learn(&mut self, end: Sighting, now: Duration) {
        self.end = Some(end);
        let ((asked_before, age_before), age) = (self.learnt, now.saturating_sub(end.since));
        if end.since > asked_before {
            (self.learnt, self.slowness) = ((end.since, age), age.min(age_before));
        }
    }

    fn sighted(&mut self, end: Sighting, now: Duration, settings: &Settings) {
        self.learn(end, now);
        (self.sighted_at, self.is_stuck) = (Some(end.since), false);
        if self.settled.is_none() {
            self.settle(end.mark);
        }
        let fresh = Sighting { since: now, ..end };
        match self.aging.filter(|aging| aging.mark.count <= end.mark.count) {
            Some(aging) if end.since < aging.since + settings.flushed_after => {}
            Some(aging) => {
                // Results that this replica has not made yet are no use to the checkpoints' collector.
                (self.flushed, self.aging) = (Some(aging.mark.count.min(self.made)), Some(fresh));
                self.settle(aging.mark);
            }
            None => self.aging = Some(fresh),
        }
    }

    /// The broker has a batch with the sequence that was sent, and a read must say whose it is.
    /// If the count turns out not to have moved, the broker took it for a repeat of an older batch.
    pub fn unconfirmed(&mut self, counts: Range<u64>, now: Duration) {
        self.covering = !self.leading && self.hinted < counts.end;
        (self.end, self.awaited, self.check_at) = (None, None, now);
        self.count_refusal(counts.start);
    }

    /// Whether the record at `offset` was counted before the batch that is under way was made.
    pub fn has_counted(&self, offset: u64) -> bool {
        offset < self.survey.reached().place.offset
    }

    /// Another batch under the ledger's producer id got there first, usually a sibling's.
    pub fn refused(&mut self, count: u64, now: Duration, settings: &Settings) {
        (self.end, self.awaited, self.covering) = (None, None, false);
        self.retry_at = if self.leading { now } else { now + settings.hedge_after };
        self.count_refusal(count);
    }

    fn count_refusal(&mut self, count: u64) {
        let earlier = if self.refusals.0 == count { self.refusals.1 } else { 0 };
        self.refusals = (count, REFUSALS_TO_HOLD.min(earlier + 1));
    }

    pub fn failed(&mut self, now: Duration, settings: &Settings) {
        if !planted!("an-end-outlives-its-connection") {
            (self.end, self.awaited) = (None, None);
        }
        self.refusals = (0, 0);
        self.retry_at = now + settings.retry_after;
        self.check_at = now + settings.check_interval;
    }

    /// Curing that takes a person, so results wait in the checkpoints and tries are rare.
    pub fn denied(&mut self, now: Duration, settings: &Settings) {
        self.failed(now, settings);
        (self.retry_at, self.spilling) = (self.check_at, true);
    }

    pub fn collected(&mut self, count: u64) {
        (self.recalling, self.collected) = (false, Some(count));
        (self.end, self.check_at) = (None, Duration::ZERO);
    }

    pub fn recalling(&mut self) {
        self.recalling = true;
    }

    pub fn recalled(&mut self, results: Vec<Results>, now: Duration, settings: &Settings) {
        (self.recalling, self.recalled_at) = (false, now);
        // A stuck batch must be repeated whole, which may take several recalls.
        let lacked = self.end.and_then(|end| self.first_lacking(end));
        let is_next = results.first().is_some_and(|it| Some(it.first) == lacked)
            && self.end.is_some_and(|end| Some(end.mark.count) < lacked);
        if !is_next {
            self.recalled.clear();
        }
        self.recalled.extend(results);
        if self.end.and_then(|end| self.first_lacking(end)).is_some_and(|it| Some(it) <= lacked) {
            self.end = None;
            self.retry_at = now + settings.find_leaders_interval;
        }
    }

    /// How many results are published, as far as anybody has said.
    fn published(&self) -> u64 {
        self.committed.max(self.hinted)
    }

    /// The kept results from the one that contains `count`; none if that one is not kept.
    fn kept_from(&self, count: u64) -> impl Iterator<Item = &Kept> {
        let index = self.kept.partition_point(|kept| kept.results.end() <= count);
        let contains = self.kept.get(index).is_some_and(|kept| kept.results.first <= count);
        self.kept.range(if contains { index } else { self.kept.len() }..)
    }

    /// The same for recalled results, or else for kept ones.
    fn in_hand_from(&self, count: u64) -> impl Iterator<Item = &Results> {
        let later = &self.recalled[self.recalled.partition_point(|old| old.end() <= count)..];
        let recalled =
            if later.first().is_some_and(|old| old.first <= count) { later } else { &[] };
        let kept = self.kept_from(count).filter(move |_| recalled.is_empty());
        recalled.iter().chain(kept.map(|kept| &kept.results))
    }

    /// The same, and then the kept ones that follow recalled ones.
    fn all_in_hand_from(&self, count: u64) -> impl Iterator<Item = &Results> {
        let end = self.in_hand_from(count).last().map_or(count, Results::end);
        self.in_hand_from(count).chain(self.kept_from(end).map(|kept| &kept.results))
    }

    /// The first result that must be recalled before anything can be written upon `end`.
    fn first_lacking(&self, Sighting { mark, stuck, .. }: Sighting) -> Option<u64> {
        let Some((count, _)) = stuck else {
            return self.in_hand_from(mark.count).next().is_none().then_some(mark.count);
        };
        let end = self.all_in_hand_from(mark.count).last().map_or(mark.count, Results::end);
        (end < mark.count + count as u64).then_some(end)
    }

    /// When the first unpublished result falls to this replica, if there is one.
    fn due_at(&self, settings: &Settings) -> Option<Duration> {
        let oldest = self.kept_from(self.published()).next();
        let hedged = oldest.filter(|_| !self.leading && !self.covering);
        let due_at = hedged.map_or(Duration::ZERO, |kept| kept.arrived_at + settings.hedge_after);
        (self.published() < self.made && self.hold.is_none()).then_some(due_at)
    }

    /// The end, if it can be written upon until it goes stale. A hedge needs one that was asked
    /// for after the sibling's time ran out, as the sibling has most often written by then.
    fn usable_end(&self, settings: &Settings) -> Option<Sighting> {
        let due_at = self.due_at(settings)?;
        self.end.filter(|end| end.since >= due_at && end.mark.count >= self.hinted)
    }

    pub fn fresh_until(&self, settings: &Settings) -> Duration {
        let Some(end) = self.usable_end(settings) else { return Duration::ZERO };
        // Without that slack, every end from a slow broker would be stale on arrival.
        let trusted_for = (settings.fresh_for + self.slowness).min(settings.remembered_for);
        let trusted_for = trusted_for * if planted!("an-end-never-goes-stale") { 1000 } else { 1 };
        (end.since + trusted_for).min(end.stuck.map_or(Duration::MAX, |(_, until)| until))
    }

    pub fn need(&self, now: Duration, settings: &Settings) -> Need {
        let end = self.usable_end(settings).filter(|_| now < self.fresh_until(settings));
        match end.map(|end| self.first_lacking(end)) {
            Some(None) => Need::Write,
            Some(Some(first)) if !self.recalling => Need::Recall { first },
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
        let Sighting { mark, stuck, .. } = self.end.expect("a write needs a known end");
        let Mark { count: first, next, .. } = mark;
        let (is_repeat, parts) = (stuck.is_some(), Vec::new());
        let mut batch = Batch { partition, first, count: 0, sequence: next, is_repeat, parts };
        if let Some((count, _)) = stuck {
            let parts =
                self.all_in_hand_from(first).take_while(|it| it.first < first + count as u64);
            return Batch { count, parts: parts.cloned().collect(), ..batch };
        }
        let mut bytes = 0;
        for results in self.in_hand_from(first) {
            batch.parts.push(results.clone());
            let whole_bytes = results.bytes() + results.count as usize * RECORD_OVERHEAD_BYTES;
            if results.first >= first && bytes + whole_bytes <= limit_bytes {
                batch.count += results.count as usize;
                bytes += whole_bytes;
                continue;
            }
            for record in results.whole_records().skip(first.saturating_sub(results.first) as usize)
            {
                let parts = [record.key, record.value, Some(record.raw_headers)];
                bytes += parts.into_iter().flatten().map(<[u8]>::len).sum::<usize>()
                    + RECORD_OVERHEAD_BYTES;
                if bytes > limit_bytes && batch.count > 0 {
                    return batch;
                }
                batch.count += 1;
            }
        }
        batch
    }

    pub fn marks(&self) -> Option<Marks> {
        let newest = self.survey.proven()?;
        Some(Marks { newest, settled: self.settled.unwrap_or(newest) })
    }

    pub fn final_offset(&self) -> Option<u64> {
        let Mark { count, place, .. } = self.survey.proven()?;
        Some(place.offset + self.made.saturating_sub(count))
    }

    pub fn newly_published(&mut self, partition: Partition) -> Option<Published> {
        let (count, mark) = (self.committed.min(self.made), self.survey.proven()?);
        let published = Published { partition, count: count.min(mark.count), mark };
        (self.reported.replace(published) != Some(published)).then_some(published)
    }

    /// `mark`, counting each offset before the origin as a result, and no result of an earlier topic.
    fn in_topic(&self, mark: Mark) -> Mark {
        let origin = self.survey.origin;
        Mark { count: (mark.count + origin.place.offset).saturating_sub(origin.count), ..mark }
    }

    pub fn newly_foreign(&mut self) -> Option<Mark> {
        let mark = self.in_topic(self.survey.proven()?);
        let before = std::mem::replace(&mut self.reported_foreign, mark.foreign_records());
        (self.reported_foreign > before).then_some(mark)
    }

    pub fn newly_held(&mut self) -> Option<Option<Hold>> {
        (std::mem::replace(&mut self.reported_hold, self.hold) != self.hold).then_some(self.hold)
    }

    pub fn newly_flushed(&mut self) -> Option<u64> {
        self.flushed.take()
    }
}
