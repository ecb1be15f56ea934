//! Scouting: once an event has missed a row, running later ones only to learn what they will miss.
//!
//! A scout sees the writes of the scouts before it, and all of those are undone afterwards. So no
//! result depends on anything here, only the number of rounds in which rows are fetched.
//!
//! A handler that reads in a scope may take a missed row for absent, and then write rows that no serial
//! order could commit. Such rows are *doubtful*. Only those handlers have promised to end on impossible
//! data, so any other event is not scouted while one of its rows is doubtful.
//!
//! Usually only the events that read in a scope are scouted, each until it misses nothing. The others
//! then run just once, but what they write may send a later event elsewhere than its scout went.
//! While such surprises come close together, every event is scouted, over a distance that grows.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use super::{Frame, FrameGuard, Progress, Slot, widen};
use crate::erased::{
    LookUps, MAX_LOOK_UPS, OutcomeFrame, PackedKeys, Rules, Status, TableSchema, table_of,
};
use crate::panics;

/// About so many events take as long as a round.
const ROUND_EVENTS: usize = 64;
const LONGEST_DISTANCE: usize = 4096;
/// Enough to follow the longest chain. It bounds the waste on events that keep changing their keys.
const MOST_SCOUTINGS: usize = MAX_LOOK_UPS + 28;

/// Which events to scout.
#[derive(Default)]
pub(super) struct Scouts {
    /// How often each has been scouted. It is empty until the expected ones have been found.
    scoutings: Vec<u8>,
    /// Those that are expected to miss, in order.
    expected: VecDeque<usize>,
    /// The last one that the frame has paused for.
    paused_at: Option<usize>,
    /// Before this one, the unexpected are scouted too. It was once so far ahead.
    all_until: usize,
    distance: usize,
}

impl Scouts {
    /// The frame pauses for this event. Returns the one before which all are to be scouted.
    fn pause_at(&mut self, at: usize) -> usize {
        self.expected.drain(..self.expected.partition_point(|&event| event < at));
        let was_expected = self.expected.pop_front_if(|event| *event == at).is_some();
        if self.paused_at.replace(at) == Some(at) || was_expected {
            let within = self.expected.partition_point(|&event| event < self.all_until);
            return within.checked_sub(1).map_or(0, |last| self.expected[last]);
        }
        self.distance = match at < self.all_until + ROUND_EVENTS {
            true => (4 * self.distance).clamp(ROUND_EVENTS, LONGEST_DISTANCE),
            false => 0,
        };
        self.all_until = self.scoutings.len().min(at + self.distance);
        self.all_until
    }
}

impl Frame {
    /// After [`Progress::Missed`], runs some of the events before `until` on guesses, so that `look_ups`
    /// learns what those will miss. It ends early once `goes_on` says no, or the guesses take `room_bytes`.
    ///
    /// It leaves the frame as it was. The same calls scout the same events on every replica.
    pub fn scout(
        &mut self,
        (until, room_bytes): (usize, usize),
        look_ups: &dyn LookUps,
        goes_on: impl Fn() -> bool,
        guard: &impl FrameGuard,
    ) -> Progress {
        self.expect_misses();
        let (produced_bytes, slots, overlay) =
            (self.produced_bytes, self.rows.len(), self.overlay.mark());
        let (keys, writes) = (self.work.keys.extent(), self.work.writes.extent());
        self.undo = Some(Vec::new());
        let goes_on =
            |frame: &Frame| frame.produced_bytes - produced_bytes <= room_bytes && goes_on();
        let progress = self.run_scouts(until, look_ups, goes_on, guard);
        let mut undo = self.undo.take().unwrap_or_default();
        if planted!("a-scout-overtakes-its-turn") {
            undo.pop();
        } else {
            self.work.writes.values.truncate(writes.1);
        }
        undo.into_iter().rev().for_each(|(slot, row)| self.rows[slot.0 as usize] = row);
        self.overlay.roll_back(overlay, (self.application.tables(), &self.work.keys), slots);
        self.rows.truncate(slots);
        self.work.keys.truncate(keys);
        self.work.writes.all.truncate(writes.0);
        self.produced_bytes = produced_bytes;
        progress
    }

    /// Finds the events that may miss rows, unless it has before.
    pub(super) fn expect_misses(&mut self) {
        if self.scouts.scoutings.is_empty() {
            self.scouts.scoutings = vec![0; self.events.len()];
            self.scouts.expected = (0..self.events.len())
                .filter(|&event| self.may_miss(&self.packed_of(event)))
                .collect();
        }
    }

    fn run_scouts(
        &mut self,
        until: usize,
        look_ups: &dyn LookUps,
        goes_on: impl Fn(&Frame) -> bool,
        guard: &impl FrameGuard,
    ) -> Progress {
        let (at, mut doubts, mut still_expected) = (self.applied(), BTreeSet::new(), Vec::new());
        if self.guess(at, look_ups, &mut doubts, guard) == Progress::Held {
            return Progress::Held;
        }
        let mut all = at + 1..self.scouts.pause_at(at);
        while goes_on(self)
            && let Some(next) = all.next().or(self.scouts.expected.front().copied())
            && next < until
        {
            let expected = self.scouts.expected.pop_front_if(|event| *event == next);
            if usize::from(self.scouts.scoutings[next]) >= MOST_SCOUTINGS {
                continue;
            }
            self.scouts.scoutings[next] += 1;
            if !self.admits(next, &doubts) {
                still_expected.extend(expected);
                continue;
            }
            match self.guess(next, look_ups, &mut doubts, guard) {
                Progress::Held => return Progress::Held,
                Progress::Missed => still_expected.push(next),
                Progress::Done | Progress::Full => {}
            }
        }
        still_expected.into_iter().rev().for_each(|event| self.scouts.expected.push_front(event));
        Progress::Missed
    }

    /// Runs an event, and lets later scouts see its writes.
    fn guess(
        &mut self,
        event: usize,
        look_ups: &dyn LookUps,
        doubts: &mut BTreeSet<Slot>,
        guard: &impl FrameGuard,
    ) -> Progress {
        let progress = panics::quietly(|| self.run(event, Some(look_ups), guard));
        let first_write = self.undo.as_ref().map_or(0, Vec::len);
        self.commit_any(event);
        let has_missed = progress == Progress::Missed;
        let outcome = OutcomeFrame(&self.work.outcome).read();
        let is_applied = outcome.is_some_and(|outcome| outcome.status == Status::Applied);
        let may_be_misled = has_missed || !doubts.is_empty();
        if has_missed && !is_applied || may_be_misled && self.reads_in_scope(event) {
            doubts
                .extend(self.undo.iter().flat_map(|all| &all[first_write..]).map(|(slot, _)| slot));
        }
        progress
    }

    /// Whether an event may be scouted.
    fn admits(&self, event: usize, doubts: &BTreeSet<Slot>) -> bool {
        !self.uses[widen(&self.events[event].keys)].iter().any(|slot| doubts.contains(slot))
            || self.reads_in_scope(event)
            || PackedKeys(&self.packed_of(event)).rules() == Rules::First
    }

    /// Whether an event's handler may itself look rows up. A scope of an index alone only serves its upkeep.
    fn reads_in_scope(&self, event: usize) -> bool {
        self.scopes_of(PackedKeys(&self.packed_of(event)))
            .any(|(table, reads)| reads && table.index().is_none())
    }

    /// Whether a packed event is expected to look rows up. Any other does so only if it puts a row of an older type.
    pub fn may_miss(&self, packed: &[u8]) -> bool {
        self.scopes_of(PackedKeys(packed))
            .any(|(table, reads)| reads || self.settings.captured.contains(table.id()))
    }

    /// The table of each of an event's scopes, and whether it may read there.
    fn scopes_of(&self, keys: PackedKeys) -> impl Iterator<Item = (&TableSchema, bool)> {
        keys.with_reads().filter_map(|(key, reads)| {
            let table = &self.application.tables()[usize::from(table_of(key).0)];
            table.is_scope(key).then_some((table, reads))
        })
    }

    fn packed_of(&self, event: usize) -> Cow<'_, [u8]> {
        self.packed.get(&self.events[event])
    }
}
