//! Letting the hub's runs take their turns in order, on whichever threads they come.
//!
//! No thread waits for a turn. A run that is early is left here, and the thread that ends the turn before
//! it goes straight on with it. So under load one thread does nothing but apply.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ledgerline_protocol::Epoch;

use super::shared::Run;
use super::slice::{Kept, Slice};
use crate::Setup;

/// A run that waits here must not hold it, or neither would be freed with the replica.
#[derive(Clone, Default)]
pub(super) struct Turnstile(Arc<Mutex<Turns>>);

#[derive(Default)]
struct Turns {
    /// The ticket that has its turn, or is the next to.
    ticket: u64,
    is_taken: bool,
    early: BTreeMap<u64, Box<Run>>,
    /// The slices that have all the cells of their epochs, oldest first.
    kept: VecDeque<Kept>,
}

impl Turnstile {
    fn lock(&self) -> MutexGuard<'_, Turns> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a run would have to wait, if it came now.
    pub fn is_early(&self, ticket: u64) -> bool {
        self.lock().ticket < ticket
    }

    /// The slices that are kept so far.
    pub fn kept(&self) -> Vec<Kept> {
        self.lock().kept.iter().cloned().collect()
    }

    /// Keeps only the last rows of a slice that has had its turn, if the whole ones are over their room.
    pub fn make_room(&self, slice: &Slice, setup: &Setup) {
        let is_own = |kept: &Kept| kept.epoch() == slice.facts.epoch;
        let (all, room_bytes) = (self.kept(), setup.settings.window_bytes);
        let (of_whole, of_rows): (Vec<_>, Vec<_>) = all.iter().map(Kept::memory_bytes).unzip();
        if of_whole.iter().sum::<usize>() <= room_bytes / 2 || !all.iter().any(is_own) {
            return;
        }
        let rows = Kept::rows_of(slice, room_bytes.saturating_sub(of_rows.iter().sum()), setup);
        if let Some(own) = self.lock().kept.iter_mut().find(|kept| is_own(kept)) {
            *own = rows;
        }
    }

    /// Returns the run if its turn has come.
    pub fn arrive(&self, ticket: u64, run: Box<Run>) -> Option<Box<Run>> {
        let mut turns = self.lock();
        turns.early.insert(ticket, run);
        turns.admit(self)
    }

    /// Ends a turn, which may leave a slice to keep. Returns the slices up to `needless`, so that the caller
    /// chooses where they are freed, and the next run if that is here.
    pub fn leave(
        &self,
        slice: Option<Arc<Slice>>,
        needless: Epoch,
    ) -> (Vec<Kept>, Option<Box<Run>>) {
        let mut turns = self.lock();
        turns.kept.extend(slice.map(Kept::Whole));
        let count = turns.kept.partition_point(|kept| kept.epoch() <= needless);
        (turns.ticket, turns.is_taken) = (turns.ticket + 1, false);
        (turns.kept.drain(..count).collect(), turns.admit(self))
    }
}

impl Turns {
    fn admit(&mut self, turnstile: &Turnstile) -> Option<Box<Run>> {
        let is_next = |ticket| ticket == self.ticket || planted!("the-hub-runs-out-of-turn");
        let first = self.early.first_entry().filter(|it| !self.is_taken && is_next(*it.key()))?;
        self.is_taken = true;
        let mut run = first.remove();
        run.turn = Some(turnstile.clone());
        Some(run)
    }
}
