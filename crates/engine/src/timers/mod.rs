//! An owner's watch over its timers: knowing which are next, and offering those that are due.
//!
//! ```text
//! owner --Alarm--> lane 0: cut a batch when the calendar gets there, even if the ledger is idle
//! owner --DueTimers--> its lane: order these firings
//! ```
//!
//! All of this is a hint. A timer is a row, and a [`Firing`](ledgerline_api::erased::Firing) does
//! nothing unless that row is still there and due. So replicas may differ in what they know, and any
//! message may be lost. An offer always begins with the earliest timer, which keeps their order.
//!
//! Only the [`earliest`] timers are in memory. A [`search`] of the state store finds them at the
//! start, and again before they run out.

mod earliest;
mod search;

use std::time::Duration;

use ledgerline_api::erased::{CalendarTime, TableId};
use ledgerline_protocol::codec::Put;
use ledgerline_protocol::{DueTimers, Epoch};

use self::earliest::{Earliest, Timer};
use self::search::Writes;
pub use self::search::{FoundTimers, TimerSearch};
use crate::context::Context;
use crate::owner::rows::Rows;
use crate::{Output, TimersReport};

/// Offers and alarms are sent again this often.
const REPEAT: Duration = Duration::from_millis(250);
/// A search begins this long before the first timer that is not in memory may be due.
const SEARCH_AHEAD_MS: u64 = 60_000;
/// How much of a replaced search is freed with each offer.
const FREED_AT_ONCE: usize = 8192;

pub(crate) struct Timers {
    tables: Vec<TableId>,
    earliest: Earliest,
    /// While a search runs, the writes that it lacks.
    unsearched: Option<Writes>,
    replaced: Option<Box<dyn Iterator<Item = Timer> + Send>>,
    /// The calendar time of the newest plan. Any batch that is yet to be ordered runs no earlier.
    calendar: CalendarTime,
    /// When that plan came.
    planned_at: Duration,
    started_at: Duration,
    /// The last epoch that has written a timer.
    written: Epoch,
    /// The returned epoch and the time that the last offer was for.
    offered: (Epoch, CalendarTime),
    had_due: bool,
    repeat_at: Duration,
}

/// What an owner has to tell the sequencers.
pub(crate) struct News {
    pub due: Option<DueTimers>,
    pub alarm: Option<CalendarTime>,
}

impl Timers {
    /// `None` if the application has no timers.
    pub fn new(calendar: CalendarTime, context: &Context) -> Option<Timers> {
        let tables = Vec::from_iter(context.setup.application.timer_tables());
        (!tables.is_empty()).then(|| Timers {
            tables,
            earliest: Earliest::unknown(),
            unsearched: None,
            replaced: None,
            calendar,
            planned_at: context.now,
            started_at: context.now,
            written: context.done,
            offered: (context.done, calendar),
            had_due: false,
            repeat_at: context.now,
        })
    }

    pub fn handle_plan(&mut self, calendar: CalendarTime, now: Duration) {
        (self.calendar, self.planned_at) = (self.calendar.max(calendar), now);
    }

    /// Takes in a timer that an epoch has written.
    pub fn handle_write(&mut self, epoch: Epoch, key: &[u8], row: Option<&[u8]>) {
        self.written = self.written.max(epoch);
        self.earliest.set(key, row);
        let unsearched = self.unsearched.as_mut();
        if let Some(writes) = unsearched.filter(|_| !planted!("a-search-misses-new-timers")) {
            writes.push(key, row);
        }
    }

    pub fn handle_found(&mut self, FoundTimers(mut earliest): FoundTimers, context: &mut Context) {
        let writes = self.unsearched.take().expect("only a search finds timers");
        // Much has been written meanwhile, and catching up with it here would hold up epochs.
        if writes.0.len() > most_bytes(context) / 256 + 1024 {
            return self.search(TimerSearch { earliest, tables: Vec::new(), writes }, context);
        }
        writes.iter().for_each(|(key, row)| earliest.set(key, row));
        let replaced = std::mem::replace(&mut self.earliest, *earliest);
        self.replaced = Some(Box::new(replaced.into_timers()));
        self.repeat_at = context.now;
    }

    /// What it holds for a search that is under way. That counts toward backpressure.
    pub fn unsearched_bytes(&self) -> u64 {
        self.unsearched.as_ref().map_or(0, |writes| writes.0.len() as u64)
    }

    /// The calendar stands still in a stall, while the timers get later.
    pub fn report(&self, now: Duration) -> TimersReport {
        let ms_since = |time| now.saturating_sub(time).as_millis() as u64;
        let calendar = CalendarTime(self.calendar.0.saturating_add(ms_since(self.planned_at)));
        self.earliest.report(calendar, ms_since(self.started_at))
    }

    pub fn deadline(&self) -> Duration {
        self.repeat_at
    }

    /// Searches if it must, and says what is due once `returned` is the last epoch whose rows are back.
    pub fn poll(
        &mut self,
        returned: Epoch,
        rows: &mut Rows,
        context: &mut Context,
    ) -> Option<News> {
        if rows.can_search() {
            self.search_all(rows, context);
        }
        if self.offered == (returned, self.calendar) && context.now < self.repeat_at {
            return None;
        }
        (self.offered, self.repeat_at) = ((returned, self.calendar), context.now + REPEAT);
        self.replaced.take_if(|timers| timers.nth(FREED_AT_ONCE).is_none());
        let search_at = self.earliest.runs_out_at();
        let search_at = search_at.map(|due| CalendarTime(due.0.saturating_sub(SEARCH_AHEAD_MS)));
        if search_at.is_some_and(|at| at <= self.calendar) && self.unsearched.is_none() {
            self.search_all(rows, context);
        }
        // Half an epoch's writes may hold an enqueued event without the one before it.
        if self.written > returned {
            return None;
        }
        let firings = self.due(context);
        let had_due = std::mem::replace(&mut self.had_due, !firings.is_empty());
        let search_at = search_at.filter(|at| *at > self.calendar);
        Some(News {
            due: (had_due || self.had_due)
                .then(|| DueTimers { after: returned, firings: firings.into() }),
            alarm: self.earliest.next_after(self.calendar).into_iter().chain(search_at).min(),
        })
    }

    /// The first firings that are due. They include those that are ordered and have yet to run, so
    /// however many timers are due, about two batches of them are in flight.
    fn due(&mut self, context: &Context) -> Vec<u8> {
        let (settings, mut firings) = (context.settings(), Vec::new());
        let times = (self.calendar, context.surely_come);
        let (due, held) = self.earliest.due(times, settings.batch_events.min(4096) * 2);
        if let Some(held) = held {
            let wait = Duration::from_millis(held.0 - context.surely_come.0);
            self.repeat_at = context.now + wait.min(REPEAT);
        }
        for firing in due {
            firings.put_bytes(firing);
            if firings.len() >= settings.batch_bytes / 2 {
                break;
            }
        }
        firings
    }

    fn search_all(&mut self, rows: &mut Rows, context: &mut Context) {
        let Some(unstored) = rows.unstored(&self.tables) else { return };
        let mut writes = Writes::default();
        for (key, row) in unstored.filter(|_| !planted!("a-search-misses-unstored-timers")) {
            writes.push(key, row);
        }
        let earliest = Box::new(Earliest::new(context.setup.ledger, most_bytes(context)));
        self.search(TimerSearch { earliest, tables: self.tables.clone(), writes }, context);
    }

    fn search(&mut self, search: TimerSearch, context: &mut Context) {
        self.unsearched = Some(Writes::default());
        context.output(Output::FindTimers(search));
    }
}

fn most_bytes(context: &Context) -> usize {
    context.settings().timer_bytes.min(context.settings().unsaved_bytes / 8) as usize
}
