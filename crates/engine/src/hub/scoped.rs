//! Applying events that have scopes, on what has been [looked up](super::look_ups) or by [calls].

use std::cell::RefCell;
use std::collections::BTreeMap;

use bumpalo::Bump;
use ledgerline_api::erased::{Frame, LookUps, Progress};

use super::calls::{self, Calls};
use super::facts::Facts;
use super::look_ups::LookedUp;
use crate::Setup;
use crate::frames::{Round, Watch};
use crate::guard::{CallKind, Guard};
use crate::owner::rows::LentRange;

/// The rows in a slice's scopes, between two rounds.
pub(super) struct Scopes<'a> {
    looked_up: &'a LookedUp,
    /// Empty unless look-ups are calls, and the epoch has had a round.
    ranges: &'a [LentRange],
    /// The memory for the rows that calls copy from those.
    copies: RefCell<Bump>,
    round: u32,
    /// A lane has no rounds. It passes an event that misses to the hub.
    is_in_lane: bool,
    /// If look-ups are calls, the positions of the epoch's events that the guard holds.
    held: Vec<u64>,
    facts: &'a Facts,
    setup: &'a Setup,
    guard: &'a dyn Guard,
}

impl<'a> Scopes<'a> {
    pub fn new(
        (looked_up, ranges): (&'a LookedUp, &'a [LentRange]),
        (facts, rounds): (&'a Facts, u32),
        setup: &'a Setup,
        guard: &'a dyn Guard,
    ) -> Scopes<'a> {
        let (mut round, mut held) = (rounds, Vec::new());
        if calls::are_made(&setup.layout, facts) {
            let calls = guard.held_calls().into_iter();
            let own =
                calls.filter(|call| (call.epoch, call.kind) == (facts.epoch, CallKind::Apply));
            (round, held) = (0, own.map(|call| call.position).collect());
        }
        Scopes {
            is_in_lane: false,
            looked_up,
            ranges,
            copies: RefCell::default(),
            round,
            held,
            facts,
            setup,
            guard,
        }
    }

    /// For a lane, which knows `nothing` of any scope.
    pub fn in_lane(
        nothing: &'a LookedUp,
        facts: &'a Facts,
        setup: &'a Setup,
        guard: &'a dyn Guard,
    ) -> Scopes<'a> {
        Scopes { is_in_lane: true, ..Scopes::new((nothing, &[]), (facts, 0), setup, guard) }
    }

    fn calls<'c>(&'c self, copies: &'c mut Bump, allowed: Option<u32>) -> Calls<'c> {
        copies.reset();
        Calls::new(
            (self.ranges, self.looked_up, copies),
            (self.setup, self.guard),
            self.facts.time,
            allowed,
        )
    }

    fn watch<'w>(&'w self, round: Round<'w>) -> Watch<'w> {
        Watch::new(self.guard, self.facts.epoch, self.facts.calendar).in_round(round)
    }

    /// Gives `work` the rows, and what says whether more misses are worth finding.
    pub fn with_look_ups<T>(&self, work: impl FnOnce(&dyn LookUps, &dyn Fn() -> bool) -> T) -> T {
        let limits = &self.setup.layout.limits;
        if self.ranges.is_empty() {
            return work(self.looked_up, &|| self.looked_up.has_room(limits));
        }
        let copies = &mut self.copies.borrow_mut();
        let calls = self.calls(copies, None);
        work(&calls, &|| {
            self.looked_up.has_room(limits) && calls.copied_bytes.get() <= limits.looked_up_bytes()
        })
    }

    /// As [`Frame::apply`], but it may stop sooner, and is then to be called again.
    pub fn apply(&self, frame: &mut Frame, (mut until, room_bytes): (usize, usize)) -> Progress {
        if !self.ranges.is_empty() {
            // The copies of one event's rows are dropped before the next's are made.
            until = frame.applied() + 1;
            if self.held.contains(&frame.head(frame.applied()).position) {
                return self.hold(frame);
            }
        }
        let rows_at_hand =
            &|packed: &[u8]| self.looked_up.copy_for(packed, &self.setup.application);
        let watch = self.watch(Round { number: self.round, is_scout: false, rows_at_hand });
        self.with_look_ups(|rows, _| frame.apply(until, room_bytes, Some(rows), &watch))
    }

    /// Attempts the next event with ever more look-ups, until the guard holds it or a row must be fetched.
    #[cold]
    fn hold(&self, frame: &mut Frame) -> Progress {
        let (mut met, mut number) = (BTreeMap::new(), 0);
        loop {
            let copies = &mut self.copies.borrow_mut();
            let calls = self.calls(copies, Some(number));
            let rows_at_hand = &|_: &[u8]| met.clone();
            let watch = self.watch(Round { number, is_scout: false, rows_at_hand });
            let progress = frame.apply(frame.applied() + 1, usize::MAX, Some(&calls), &watch);
            if progress != Progress::Missed || self.looked_up.has_missed() {
                return progress;
            }
            (met, number) = (calls.met.take(), number + 1);
        }
    }

    /// Scouts would be wasted if the next round brings the ranges, and could not be kept from a held event.
    pub fn may_scout(&self) -> bool {
        !self.is_in_lane
            && self.held.is_empty()
            && self.ranges.is_empty() != calls::are_made(&self.setup.layout, self.facts)
    }

    /// After a miss, runs some of the events before `until` for what they will miss.
    pub fn scout(&self, frame: &mut Frame, until: usize) -> Progress {
        if !self.may_scout() {
            return Progress::Missed;
        }
        let rows_at_hand =
            &|packed: &[u8]| self.looked_up.copy_for(packed, &self.setup.application);
        let watch = self.watch(Round { number: self.round, is_scout: true, rows_at_hand });
        let bounds = (until, self.setup.layout.limits.slice_bytes);
        self.with_look_ups(|rows, goes_on| frame.scout(bounds, rows, goes_on, &watch))
    }
}
