//! When a lane forgets its keys, and how it knows a copy whose key it may have forgotten.
//!
//! Keys of about one age form a *cohort*. By the lane's own time, a cohort's window first *ends*,
//! and after a grace period its keys are forgotten. That time never runs faster than real time, so
//! no key goes early. Two things are noted as keys go, and neither depends on any clock being right:
//!
//! - the epoch in which their window ended. A copy that a gateway received before then is refused.
//! - their `Idempotency-Time`s. A copy that names one of those is refused, unless the lane's
//!   traces show that it is new.
//!
//! When the lanes are [dealt anew](crate::dealing), each *inherits* the cohorts of those that had any of
//! its slots. No key is copied: a cohort names the records in the checkpoints that hold its keys.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use ledgerline_api::erased::{LedgerTime, SLOTS};
use serde::{Deserialize, Serialize};

use super::times::Times;
use super::traces::{TRACES_PER_SLOT, Traces};
use super::{Piece, Request, RequestKey};
use crate::{Epoch, LaneId, LaneState, Settings};

/// About how many cohorts share the time for which a key is kept.
const COHORTS: u64 = 16;

/// How long keys are kept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// How long a client's key is remembered.
    pub window_ms: u32,
    /// How much longer any key is kept, for copies that are still on their way.
    pub grace_ms: u32,
    /// As [`Settings::most_traces`]. It is 0 in the batches of older builds, so that their replay
    /// leaves the lane as it was then.
    pub most_traces: u32,
}

impl Retention {
    /// What these settings ask for.
    pub fn of(settings: &Settings) -> Retention {
        let millis = |span: Duration| span.as_millis().try_into().unwrap_or(u32::MAX);
        let (window_ms, grace_ms) = (millis(settings.key_window), millis(settings.key_grace));
        Retention { window_ms, grace_ms, most_traces: settings.most_traces }
    }

    /// When the window of this piece's key may end, if the key is new at this time.
    pub fn ends_for(self, piece: &Piece, time: LedgerTime) -> RangeInclusive<LedgerTime> {
        // Without a client's key, all copies come from one receipt, and need only the grace period.
        let window_ms = if piece.is_keyed { u64::from(self.window_ms) } else { 0 };
        let window_ms =
            if planted!("a-key-is-forgotten-early") { window_ms / 8 } else { window_ms };
        let earliest = time.plus(Duration::from_millis(window_ms));
        let slack = Duration::from_millis((window_ms + u64::from(self.grace_ms)) / COHORTS);
        earliest..=earliest.plus(slack)
    }
}

/// Which keys a lane remembers. The keys themselves are in the engine's `KeyRecords`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWindow {
    /// Sorted by id.
    cohorts: Vec<Cohort>,
    next_id: u32,
    /// The latest epoch in which the window of a forgotten key ended.
    forgotten_end: Epoch,
    /// The `Idempotency-Time` of every forgotten key.
    forgotten_times: Times,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    traces: Option<Traces>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    pub id: u32,
    /// The epoch of its first piece.
    pub first: Epoch,
    /// How many pieces this lane has added. To an inherited cohort it adds only the rest of requests
    /// that an earlier lane began.
    pieces: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    inheritance: Option<Inheritance>,
    /// The `Idempotency-Time` of each.
    times: Times,
    /// When its window ends, or did end.
    pub ends: LedgerTime,
    grace_ms: u32,
    /// The epoch in which it did.
    pub ended: Option<Epoch>,
}

/// What a cohort had before the lanes were last dealt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Inheritance {
    /// Oldest first, so the first has the first piece of every request.
    sources: Vec<Source>,
    /// Their keys of other slots belong to other cohorts now.
    slots: Range<u16>,
    /// About how many of their pieces that leaves.
    pieces: u64,
}

/// The records that one lane has written for one cohort. No lane ever uses a cohort's id twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub lane: LaneId,
    pub cohort: u32,
    pub pieces: u64,
}

impl Cohort {
    /// The records that hold its keys, given that it belongs to `lane`.
    pub fn sources(&self, lane: LaneId) -> impl Iterator<Item = Source> {
        let own = Some(Source { lane, cohort: self.id, pieces: self.pieces });
        let earlier = self.inheritance.iter().flat_map(|it| &it.sources).copied();
        earlier.chain(own.filter(|own| own.pieces > 0))
    }

    /// The slots of those keys in its sources that are its own.
    pub fn slots(&self) -> Range<u16> {
        self.inheritance.as_ref().map_or(0..SLOTS, |it| it.slots.clone())
    }

    fn pieces(&self) -> u64 {
        self.pieces + self.inheritance.as_ref().map_or(0, |it| it.pieces)
    }
}

fn overlap(a: &Range<u16>, b: &Range<u16>) -> Range<u16> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl KeyWindow {
    /// The window of a lane that takes over `slots` at its time `now`, from earlier lanes with the
    /// slots that each had. It refuses all that they would, and keeps each key for as long.
    pub fn inherited<'a>(
        earlier: impl Iterator<Item = (&'a LaneState, Range<u16>)>,
        slots: &Range<u16>,
        now: LedgerTime,
    ) -> KeyWindow {
        let (mut window, mut traces) = (KeyWindow::default(), Traces::default());
        let mut has_traces = false;
        for (LaneState { lane, time, keys, .. }, its_slots) in earlier {
            window.next_id = window.next_id.max(keys.next_id);
            if overlap(slots, &its_slots).is_empty() {
                continue;
            }
            window.forgotten_end = window.forgotten_end.max(keys.forgotten_end);
            if !planted!("forgotten-times-are-not-inherited") {
                window.forgotten_times.add_all(&keys.forgotten_times);
            }
            for cohort in &keys.cohorts {
                if planted!("a-key-is-inherited-only-once") && cohort.inheritance.is_some() {
                    continue;
                }
                let had = overlap(&cohort.slots(), &its_slots);
                let slots = overlap(&had, slots);
                if slots.is_empty() {
                    continue;
                }
                let pieces = (cohort.pieces() * slots.len() as u64).div_ceil(had.len() as u64);
                let sources = cohort.sources(*lane).collect();
                let inheritance = Some(Inheritance { sources, slots, pieces });
                // Each lane has a time of its own, so only the distance from it carries over.
                let now = if planted!("an-inherited-key-keeps-its-old-time") { *time } else { now };
                let ends = LedgerTime(cohort.ends.0.saturating_add(now.0).saturating_sub(time.0));
                window.cohorts.push(Cohort { pieces: 0, inheritance, ends, ..cohort.clone() });
            }
            has_traces |= keys.traces.is_some();
            traces.add_all(&keys.traces.clone().unwrap_or_else(|| Traces::after(keys.times())));
        }
        traces.keep_about(slots.len() * TRACES_PER_SLOT);
        window.traces = has_traces.then_some(traces);
        window.cohorts.sort_by_key(|cohort| cohort.first);
        for cohort in &mut window.cohorts {
            cohort.id = window.next_id;
            window.next_id += 1;
        }
        window
    }

    fn times(&self) -> Times {
        let mut times = self.forgotten_times.clone();
        self.cohorts.iter().for_each(|cohort| times.add_all(&cohort.times));
        times
    }

    /// Whether the lane has never had a posted event, and refuses none.
    pub fn is_unused(&self) -> bool {
        *self == KeyWindow::default()
    }

    /// The first epoch whose keys, and whose posted events' results, may still be asked for.
    pub fn oldest_epoch(&self) -> Option<Epoch> {
        self.cohorts.first().map(|cohort| cohort.first)
    }

    /// About how many pieces it remembers. Most requests are one piece.
    pub fn pieces(&self) -> u64 {
        self.cohorts.iter().map(Cohort::pieces).sum()
    }

    /// The cohorts that are remembered, oldest first.
    pub fn cohorts(&self) -> &[Cohort] {
        &self.cohorts
    }

    /// A cohort's index in [`KeyWindow::cohorts`], unless it is forgotten.
    pub fn index_of(&self, id: u32) -> Option<usize> {
        self.cohorts.binary_search_by_key(&id, |cohort| cohort.id).ok()
    }

    /// Whether the gateway received this copy so long ago that its key may have come and gone.
    pub fn is_too_late_for(&self, request: &Request) -> bool {
        request.after < self.forgotten_end
            && (request.is_keyed || !planted!("a-late-copy-runs-again"))
    }

    /// Whether this key may have been ordered with this time, and forgotten.
    pub fn may_have_forgotten(&self, key: RequestKey, sent_ms: Option<u64>) -> bool {
        let is_new = |sent_ms| self.traces.as_ref().is_some_and(|it| it.rule_out(key, sent_ms));
        sent_ms.is_some_and(|sent_ms| self.forgotten_times.contains(sent_ms) && !is_new(sent_ms))
    }

    /// The cohort for a key that is new in this epoch, at this time.
    pub fn cohort_for(
        &mut self,
        piece: &Piece,
        retention: Retention,
        (epoch, time): (Epoch, LedgerTime),
    ) -> u32 {
        let allowed = retention.ends_for(piece, time);
        let fits = |it: &&Cohort| it.ended.is_none() && allowed.contains(&it.ends);
        let mut own = self.cohorts.iter().rev().take_while(|it| it.inheritance.is_none());
        if let Some(cohort) = own.find(fits) {
            return cohort.id;
        }
        let (id, first, ends, grace_ms) = (self.next_id, epoch, *allowed.end(), retention.grace_ms);
        self.next_id += 1;
        let (pieces, inheritance, times, ended) = Default::default();
        self.cohorts.push(Cohort { id, first, pieces, inheritance, times, ends, grace_ms, ended });
        id
    }

    /// Adds a piece to the cohort with this id.
    pub fn count(&mut self, id: u32, piece: &Piece, retention: Retention) {
        self.trace(piece, retention);
        let index = self.index_of(id).expect("a piece joins a cohort that is remembered");
        let cohort = &mut self.cohorts[index];
        cohort.pieces += 1;
        piece.sent_ms.into_iter().for_each(|sent_ms| cohort.times.add(sent_ms));
    }

    fn trace(&mut self, piece: &Piece, Retention { most_traces, .. }: Retention) {
        let Some(sent_ms) = piece.sent_ms else { return };
        let traces = self.traces.take();
        if most_traces > 0 {
            let mut traces = traces.unwrap_or_else(|| Traces::after(self.times()));
            traces.add(piece.key, sent_ms, most_traces as usize);
            self.traces = Some(traces);
        }
    }

    /// Ends windows and forgets cohorts, as of a batch of this epoch and time.
    pub fn advance(&mut self, epoch: Epoch, time: LedgerTime) {
        self.cohorts.retain_mut(|cohort| match cohort.ended {
            Some(end) if time > cohort.ends.plus(Duration::from_millis(cohort.grace_ms.into())) => {
                self.forgotten_end = self.forgotten_end.max(end);
                self.forgotten_times.add_all(&cohort.times);
                false
            }
            None if time > cohort.ends => {
                (cohort.ended, cohort.ends) = (Some(epoch), time);
                true
            }
            _ => true,
        });
    }
}
