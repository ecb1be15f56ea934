//! The earliest of a shard's timers, in the order in which they fire, within a bound on memory.

use std::collections::BTreeSet;
use std::sync::Arc;

use hashbrown::HashTable;
use ledgerline_api::erased::{CalendarTime, Firing};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::TimersReport;

/// About what a timer takes here, beside its own bytes.
const OVERHEAD_BYTES: usize = 128;
/// The end of 1970. A load dates enqueued events before that only so that they run first.
const REAL_TIMES_FROM: CalendarTime = CalendarTime(365 * 86_400_000);

/// Enqueued events overtake a timer that is held for longer than this.
const BRIEF_HOLD_MS: u64 = 1000;

/// When a timer is due, and the bytes of its [`Firing`].
pub(super) type Timer = (CalendarTime, Arc<[u8]>);

/// It holds every timer that sorts before its horizon, and no other.
pub(super) struct Earliest {
    in_order: BTreeSet<Timer>,
    /// The same timers, each with the hash of its key.
    by_key: HashTable<(u64, Timer)>,
    /// Clients choose names; a seed that they don't know keeps them from choosing collisions.
    seed: u64,
    bytes: usize,
    most_bytes: usize,
    /// `None` if no timer has been left out.
    horizon: Option<Timer>,
    /// How many it held when it last left one out.
    count_when_full: usize,
    /// No enqueued event is due before this, so a search for those can skip the timers that are held.
    enqueued_from: CalendarTime,
}

impl Earliest {
    /// Those of a shard that has none.
    pub fn new(seed: u64, most_bytes: usize) -> Earliest {
        let (in_order, by_key, bytes, horizon, count_when_full) = Default::default();
        let enqueued_from = CalendarTime(u64::MAX);
        Earliest {
            in_order,
            by_key,
            seed,
            bytes,
            most_bytes,
            horizon,
            count_when_full,
            enqueued_from,
        }
    }

    /// Those of a shard that has yet to look.
    pub fn unknown() -> Earliest {
        Earliest { horizon: Some(Timer::default()), ..Earliest::new(0, 0) }
    }

    pub fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.seed)
    }

    /// Takes in a write to a table of timers.
    pub fn set(&mut self, key: &[u8], row: Option<&[u8]>) {
        self.remove(key);
        row.into_iter().for_each(|row| self.add(key, row));
    }

    /// Takes in a timer whose key it does not hold.
    #[inline]
    pub fn add(&mut self, key: &[u8], row: &[u8]) {
        let Some(firing) = Firing::of(key, row) else { return };
        if self.horizon.as_ref().is_some_and(|(due, _)| firing.due > *due) {
            return;
        }
        let timer: Timer = (firing.due, firing.to_bytes().into());
        if self.horizon.as_ref().is_some_and(|horizon| timer >= *horizon) {
            return;
        }
        if firing.due < self.enqueued_from && firing.is_enqueued() {
            self.enqueued_from = firing.due;
        }
        let hash = self.hash(key);
        self.bytes += timer.1.len() + OVERHEAD_BYTES;
        self.by_key.insert_unique(hash, (hash, timer.clone()), |(hash, _)| *hash);
        self.in_order.insert(timer);
        while self.bytes > self.most_bytes && self.in_order.len() > 1 {
            let last = self.in_order.last().expect("it holds several").clone();
            self.remove(key_of(&last));
            self.count_when_full = self.in_order.len();
            self.horizon = Some(last).filter(|_| !planted!("late-timers-are-forgotten"));
        }
    }

    fn remove(&mut self, key: &[u8]) {
        let hash = self.hash(key);
        if let Ok(found) = self.by_key.find_entry(hash, |it| it.0 == hash && key_of(&it.1) == key) {
            let ((_, timer), _) = found.remove();
            self.bytes -= timer.1.len() + OVERHEAD_BYTES;
            self.in_order.remove(&timer);
        }
    }

    /// Up to `most` firings of those that are due by the order log's time, `logged`. That may be ahead,
    /// so a timer is held until its time has `surely_come`. Also returns when the first held one is due.
    pub fn due(
        &mut self,
        (logged, surely_come): (CalendarTime, CalendarTime),
        most: usize,
    ) -> (Vec<&[u8]>, Option<CalendarTime>) {
        let is_logged = |timer: &&Timer| timer.0 <= logged;
        let is_free = |timer: &&Timer| timer.0 <= surely_come || is_enqueued(timer);
        let mut in_order = self.in_order.iter().take_while(is_logged).take(most).peekable();
        let mut due = Vec::from_iter(std::iter::from_fn(|| in_order.next_if(is_free)));
        let held = in_order.next();
        if let Some(held) = held.filter(|held| held.0.0 - surely_come.0 > BRIEF_HOLD_MS) {
            let from = (self.enqueued_from, Arc::default()).max(held.clone());
            let later = self.in_order.range(from..).take_while(is_logged);
            let free = due.len();
            due.extend(later.filter(|timer| is_enqueued(timer)).take(most - free));
            let first = due.iter().find(|timer| is_enqueued(timer));
            self.enqueued_from =
                first.map_or(CalendarTime(logged.0.saturating_add(1)), |timer| timer.0);
        }
        (due.into_iter().map(|(_, bytes)| &**bytes).collect(), held.map(|timer| timer.0))
    }

    /// When the first is due that is not by `now`.
    pub fn next_after(&self, now: CalendarTime) -> Option<CalendarTime> {
        let from: Timer = (CalendarTime(now.0.checked_add(1)?), Arc::default());
        self.in_order.range(from..).next().map(|(due, _)| *due)
    }

    /// If it has room for many of those that it left out, when the first of them may be due.
    pub fn runs_out_at(&self) -> Option<CalendarTime> {
        let has_room = self.in_order.len() * 2 <= self.count_when_full;
        self.horizon.as_ref().filter(|_| has_room).map(|(due, _)| *due)
    }

    /// A timer without a real due time is overdue for no longer than the replica has been running.
    pub fn report(&self, now: CalendarTime, running_ms: u64) -> TimersReport {
        let overdue_ms_from = |from: CalendarTime| {
            let first = self.in_order.range((from, Arc::default())..).next();
            first.map_or(0, |(due, _)| now.0.saturating_sub(due.0))
        };
        TimersReport {
            pending: self.in_order.len() as u64,
            has_more: self.horizon.is_some(),
            overdue_ms: overdue_ms_from(CalendarTime(0))
                .min(running_ms)
                .max(overdue_ms_from(REAL_TIMES_FROM)),
        }
    }

    /// All that it holds, so that it can be freed a little at a time.
    pub fn into_timers(self) -> impl Iterator<Item = Timer> + Send {
        self.in_order.into_iter().chain(self.by_key.into_iter().map(|(_, timer)| timer))
    }
}

fn is_enqueued((_, bytes): &Timer) -> bool {
    Firing::read(bytes).is_some_and(Firing::is_enqueued)
}

fn key_of((_, bytes): &Timer) -> &[u8] {
    Firing::read(bytes).expect("it was made from a firing").key
}
