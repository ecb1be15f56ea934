//! When a lane forgets its keys, and how it knows a copy whose key it may have forgotten.
//!
//! Keys of about one age form a *cohort*. By the lane's own time, a cohort's window first *ends*,
//! and after a grace period its keys are forgotten. That time never runs faster than real time, so
//! no key goes early. Two things are noted as keys go, and neither depends on any clock being right:
//!
//! - the epoch in which their window ended. A copy that a gateway received before then is refused.
//! - their `Idempotency-Time`s. A copy that names one of those is refused.

use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use serde::{Deserialize, Serialize};

use super::times::Times;
use super::{Piece, Request};
use crate::{Epoch, Settings};

/// About how many cohorts share the time for which a key is kept.
const COHORTS: u64 = 16;

/// How long keys are kept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Retention {
    /// How long a client's key is remembered.
    pub window_ms: u32,
    /// How much longer any key is kept, for copies that are still on their way.
    pub grace_ms: u32,
}

impl Retention {
    /// What these settings ask for.
    pub fn of(settings: &Settings) -> Retention {
        let millis = |span: Duration| span.as_millis().try_into().unwrap_or(u32::MAX);
        Retention { window_ms: millis(settings.key_window), grace_ms: millis(settings.key_grace) }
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    pub id: u32,
    /// The epoch of its first piece.
    first: Epoch,
    pub pieces: u64,
    /// The `Idempotency-Time` of each.
    times: Times,
    /// When its window ends, or did end.
    ends: LedgerTime,
    grace_ms: u32,
    /// The epoch in which it did.
    pub ended: Option<Epoch>,
}

impl KeyWindow {
    /// Whether the lane has never had a posted event.
    pub fn is_unused(&self) -> bool {
        self.next_id == 0
    }

    /// The first epoch whose keys, and whose posted events' results, may still be asked for.
    pub fn oldest_epoch(&self) -> Option<Epoch> {
        self.cohorts.first().map(|cohort| cohort.first)
    }

    /// How many pieces it remembers. Most requests are one piece.
    pub fn pieces(&self) -> u64 {
        self.cohorts.iter().map(|cohort| cohort.pieces).sum()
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
    }

    /// Whether a key that was first sent at the request's time may have been forgotten.
    pub fn may_have_forgotten(&self, request: &Request) -> bool {
        request.sent_ms.is_some_and(|sent_ms| self.forgotten_times.contains(sent_ms))
    }

    /// The cohort for a key that is new in this epoch, at this time.
    pub fn cohort_for(
        &mut self,
        piece: &Piece,
        Retention { window_ms, grace_ms }: Retention,
        (epoch, time): (Epoch, LedgerTime),
    ) -> u32 {
        // Without a client's key, all copies come from one receipt, and need only the grace period.
        let window_ms = if piece.is_keyed { u64::from(window_ms) } else { 0 };
        let earliest = time.plus(Duration::from_millis(window_ms));
        let latest =
            earliest.plus(Duration::from_millis((window_ms + u64::from(grace_ms)) / COHORTS));
        let fits = |it: &&Cohort| it.ended.is_none() && (earliest..=latest).contains(&it.ends);
        if let Some(cohort) = self.cohorts.iter().rev().find(fits) {
            return cohort.id;
        }
        let (id, first, ends) = (self.next_id, epoch, latest);
        self.next_id += 1;
        let (times, ended) = (Times::default(), None);
        self.cohorts.push(Cohort { id, first, pieces: 0, times, ends, grace_ms, ended });
        id
    }

    /// Adds a piece to the cohort with this id.
    pub fn count(&mut self, id: u32, piece: &Piece) {
        let index = self.index_of(id).expect("a piece joins a cohort that is remembered");
        let cohort = &mut self.cohorts[index];
        cohort.pieces += 1;
        piece.sent_ms.into_iter().for_each(|sent_ms| cohort.times.add(sent_ms));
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
