//! The calendar time that a node puts into its batches: what most log servers' clocks have reached.
//!
//! The order log's time never runs backwards, and a timer cannot be unfired. So a time that is too
//! late is the one mistake to avoid. Of two clocks the earlier counts, and a clock that leaps ahead
//! of this node's monotonic clock is not followed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use ledgerline_api::erased::CalendarTime;
use ledgerline_engine::Input;
use ledgerline_support::Alert;
use parking_lot::Mutex;

use crate::log::Order;
use crate::status::Status;

/// A clock may step ahead by this much at once. Readings are up to three seconds old when they come.
const TOLERATED_MS: u64 = 5_000;
/// How often a node looks at the time if a timer may wait for it, and how often at most.
pub(crate) const ALARM_POLL: Duration = Duration::from_millis(10);
const LEAST_POLL: Duration = Duration::from_millis(1);

/// Judges a node's readings of clocks. It outlasts the node's replicas, so only a restart of the
/// process accepts a leap.
#[derive(Default)]
pub(crate) struct Calendar {
    /// The latest reading that was believed, and when that was.
    believed: Option<(u64, Instant)>,
    /// A clock's first reading is believed, as it cannot have leapt.
    known: BTreeSet<String>,
    held_back_ms: u64,
    is_awaited: bool,
}

impl Calendar {
    /// The time that more than half of these named clocks have reached.
    fn judge(&mut self, clocks: Vec<(String, u64)>, now: Instant) -> Option<CalendarTime> {
        let mut times = Vec::new();
        for (name, shown_ms) in clocks {
            let expected = self.believed.map(|(ms, at)| ms + (now - at).as_millis() as u64);
            let expected_ms = expected.unwrap_or(0);
            let is_believed = self.known.insert(name) || shown_ms <= expected_ms + TOLERATED_MS;
            if is_believed && shown_ms > expected_ms {
                self.believed = Some((shown_ms, now));
            }
            times.push((shown_ms, if is_believed { shown_ms } else { expected_ms }));
        }
        times.sort_unstable();
        let (shown_ms, time_ms) = times[times.len().checked_sub(1)? / 2];
        self.held_back_ms = shown_ms - time_ms;
        Some(CalendarTime(time_ms))
    }

    /// Adds to the status of the node with this name.
    pub fn report(&self, node: &str, status: &mut Status) {
        status.alerts.extend((self.held_back_ms > 0).then(|| Alert {
            kind: "time_held_back".into(),
            subject: node.into(),
            message: format!(
                "the clocks that give the ledger its time have leapt {} s ahead, and {node} does not \
                 follow them, so that no timer fires early; set them back, or restart {node} if they \
                 are right",
                self.held_back_ms / 1000
            ),
        }));
        if self.is_awaited {
            status.problems.push(
                "it orders no events, as timers need the clocks of two log servers; check the log \
                 servers, and the network to them"
                    .into(),
            );
        }
    }
}

/// Tells one replica the time.
pub(crate) struct Timekeeper {
    calendar: Arc<Mutex<Calendar>>,
    duty: Duty,
    told: Option<CalendarTime>,
    looked_at: Option<Duration>,
}

/// What depends on a replica's knowing the time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    /// It fills no lane.
    None,
    /// Its batches are dated, but no event waits for that.
    Dates,
    /// The application has timers.
    Timers,
    /// It also fills lane 0, which wakes an idle ledger for them.
    Alarms,
}

impl Duty {
    pub fn of(first_lane: Option<ledgerline_protocol::LaneId>, has_timers: bool) -> Duty {
        match first_lane.map(|lane| lane.0) {
            None => Duty::None,
            Some(_) if !has_timers => Duty::Dates,
            Some(0) => Duty::Alarms,
            Some(_) => Duty::Timers,
        }
    }
}

impl Timekeeper {
    pub fn new(calendar: Arc<Mutex<Calendar>>, duty: Duty) -> Timekeeper {
        let mut judged = calendar.lock();
        (judged.is_awaited, judged.held_back_ms) = (false, 0);
        drop(judged);
        Timekeeper { calendar, duty, told: None, looked_at: None }
    }

    /// The input that the replica needs at this time of its own, if the calendar has moved.
    pub fn poll(&mut self, order: &dyn Order, now: Duration) -> Option<Input> {
        if self.duty == Duty::None || self.looked_at.is_some_and(|at| now < at + LEAST_POLL) {
            return None;
        }
        self.looked_at = Some(now);
        let (clocks, mut calendar) = (self.clocks(order), self.calendar.lock());
        let time = calendar.judge(clocks, Instant::now());
        calendar.is_awaited = time.is_none() && self.duty >= Duty::Timers;
        (std::mem::replace(&mut self.told, time) != time).then_some(Input::Calendar(time))
    }

    fn clocks(&self, order: &dyn Order) -> Vec<(String, u64)> {
        if let Some(readings) = order.clock_readings() {
            let fresh = Vec::from_iter(readings.fresh());
            return if fresh.len() > 1 || readings.is_alone { fresh } else { Vec::new() };
        }
        // An embedded ledger has only its own clock. Without timers, that is also a second opinion.
        let servers = order.clocks();
        let needs_own = servers.as_ref().is_none_or(|servers| servers.len() == 1);
        let own = || (String::new(), UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        servers.into_iter().flatten().chain(needs_own.then(own)).collect()
    }

    /// How soon to poll again, even if the replica has nothing to do.
    pub fn longest_sleep(&self) -> Duration {
        match (self.duty, self.told) {
            (Duty::Alarms, _) | (Duty::Timers, None) => ALARM_POLL,
            _ => Duration::MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const DAY: u64 = 86_400_000;

    /// Judges each step's clocks, a second after the step before.
    fn times(steps: &[&[u64]]) -> (Vec<u64>, u64) {
        let (mut calendar, start) = (Calendar::default(), Instant::now());
        let times = (0..).zip(steps).map(|(second, clocks)| {
            let named = clocks.iter().enumerate().map(|(name, ms)| (name.to_string(), *ms));
            calendar.judge(named.collect(), start + Duration::from_secs(second)).unwrap().0
        });
        (times.collect(), calendar.held_back_ms)
    }

    #[test]
    fn one_clock_that_is_ahead_never_gives_the_time() {
        assert_eq!(times(&[&[NOON + DAY, NOON, NOON + 1]]), (vec![NOON + 1], 0));
        assert_eq!(times(&[&[NOON + DAY, NOON]]), (vec![NOON], 0));
        let leaps = times(&[&[NOON, NOON], &[NOON + DAY, NOON + 1000]]);
        assert_eq!(leaps, (vec![NOON, NOON + 1000], 0));
    }

    #[test]
    fn a_leap_is_not_followed_until_the_clock_comes_back() {
        assert_eq!(times(&[&[NOON], &[NOON + DAY + 1000]]), (vec![NOON, NOON + 1000], DAY));
        let returns = times(&[&[NOON], &[NOON + DAY], &[NOON + 2001]]);
        assert_eq!(returns, (vec![NOON, NOON + 1000, NOON + 2001], 0));
    }

    #[test]
    fn a_slow_clock_that_is_outvoted_or_set_right_is_no_leap() {
        let slow = [NOON - DAY, NOON];
        let outvoted = times(&[&slow, &[NOON - DAY, NOON + 1000, NOON + 1000]]);
        assert_eq!(outvoted, (vec![NOON - DAY, NOON + 1000], 0));
        assert_eq!(times(&[&slow, &[NOON + 1000, NOON + 1000]]), outvoted);
    }
}
