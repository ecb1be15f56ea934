//! The ledger's time in each epoch, as replicas report it, and the checks that it is a fair clock.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::{CalendarTime, LedgerTime};
use ledgerline_protocol::Epoch;

use crate::verdict::{Verdict, broken, check};

/// The documents promise that one epoch moves the time no further.
const LONGEST_STEP: Duration = Duration::from_secs(60);

/// How late a process may learn of the calendar time.
pub const LONGEST_LAG_MS: u64 = 40;

/// The calendar time so long before `now` on the world's clock.
pub fn calendar_at(now: Duration, lag_ms: u64) -> CalendarTime {
    CalendarTime(1_800_000_000_000 + now.as_millis() as u64 - lag_ms)
}

#[derive(Default)]
pub struct Times {
    calendars: BTreeMap<Epoch, CalendarTime>,
    epochs: BTreeMap<Epoch, LedgerTime>,
    /// How often a node's clock has leapt. Each leap may add one step to the time.
    pub leaps: u32,
}

impl Times {
    /// A replica has done this epoch, at `now` on the world's clock.
    pub fn note(&mut self, epoch: Epoch, time: LedgerTime, now: Duration) -> Verdict {
        let first = *self.epochs.entry(epoch).or_insert(time);
        check!(time == first, Agreement, "epoch {epoch} ran at {first:?} and at {time:?}");
        let before = self.of(epoch.minus(1))?;
        let is_a_step = (before..=before.plus(LONGEST_STEP)).contains(&time);
        check!(is_a_step, Time, "epoch {epoch} took the time from {before:?} to {time:?}");
        let latest = LedgerTime::START.plus(now + LONGEST_STEP * self.leaps);
        check!(time <= latest, Time, "epoch {epoch} ran at {time:?}, ahead of {latest:?}");
        Ok(())
    }

    /// As [`Times::note`], for the calendar time.
    pub fn note_calendar(&mut self, epoch: Epoch, time: CalendarTime, now: Duration) -> Verdict {
        let first = *self.calendars.entry(epoch).or_insert(time);
        check!(time == first, Agreement, "epoch {epoch} ran at {first:?} and at {time:?}");
        let possible = self.calendar_of(epoch.minus(1))..=calendar_at(now, 0);
        check!(
            possible.contains(&time),
            Time,
            "epoch {epoch} ran at {time:?}, not in {possible:?}"
        );
        Ok(())
    }

    pub fn calendar_of(&self, epoch: Epoch) -> CalendarTime {
        self.calendars.get(&epoch).copied().unwrap_or_default()
    }

    pub fn of(&self, epoch: Epoch) -> Verdict<LedgerTime> {
        match self.epochs.get(&epoch) {
            Some(&time) => Ok(time),
            None if epoch == Epoch(0) => Ok(LedgerTime::START),
            None => broken!(Conduct, "no replica has done epoch {epoch}"),
        }
    }
}
