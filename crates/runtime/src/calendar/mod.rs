//! The calendar time that a node puts into its batches: what most log servers' clocks have reached.
//!
//! The order log's time never runs backwards, and a timer cannot be unfired. So a time that is too
//! late is the one mistake to avoid. Of two clocks the earlier counts, and a clock that leaps ahead
//! of this node's monotonic clock is not followed.

mod boot_time;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use ledgerline_api::erased::CalendarTime;
use ledgerline_engine::Input;
use ledgerline_support::Alert;
use parking_lot::Mutex;

use self::boot_time::BootTime;
use crate::log::Order;
use crate::status::Status;

/// A clock may step ahead by this much at once. Readings are up to three seconds old when they come.
const TOLERATED_MS: u64 = 5_000;
/// How often a node looks at the time if a timer may wait for it, and how often at most.
pub(crate) const ALARM_POLL: Duration = Duration::from_millis(10);
const LEAST_POLL: Duration = Duration::from_millis(1);
/// Without a quorum, a node counts on only while it looks at the time at least this often.
const LONGEST_GAP: Duration = Duration::from_secs(10);
const IDLE_POLL: Duration = Duration::from_secs(1);

/// Judges a node's readings of clocks. It outlasts the node's replicas, so only a restart of the
/// process accepts a leap.
#[derive(Default)]
pub(crate) struct Calendar {
    /// Each clock's last reading that was believed.
    believed: BTreeMap<String, Reading>,
    /// The furthest time that a quorum has given. Clocks that were set back may return to it.
    reached: Option<Reading>,
    /// The last time that a quorum gave, unless this process has stood still since.
    given: Option<Reading>,
    judged_at: Option<Instant>,
    held_back_ms: u64,
    is_awaited: bool,
    /// Whether the time rests on one of two clocks that disagree, and no third has ever decided.
    is_guessed: bool,
}

/// Milliseconds since 1970, and when that was.
#[derive(Clone, Copy)]
struct Reading(u64, Instant);

impl Reading {
    fn ms_at(self, now: Instant) -> u64 {
        self.0.saturating_add((now - self.1).as_millis() as u64)
    }
}

impl Calendar {
    /// The time that more than half of these named clocks have reached.
    fn judge(&mut self, clocks: Vec<(String, u64)>, now: Instant) -> Option<CalendarTime> {
        // A pause looks just like a leap of this machine's monotonic clock.
        if self.judged_at.replace(now).is_some_and(|last| now - last > LONGEST_GAP) {
            self.given = None;
        }
        let middle = clocks.len().checked_sub(1)? / 2;
        let reached_ms = self.reached.map_or(0, |reached| reached.ms_at(now));
        // Of two clocks that disagree, the earlier may be the wrong one, and is then set to the later.
        let mut known = Vec::from_iter(self.believed.values().map(|last| last.ms_at(now)));
        known.sort_unstable();
        let joins_half = |shown_ms: u64| {
            known.get(known.len() / 2).is_some_and(|&ms| shown_ms.abs_diff(ms) <= TOLERATED_MS)
        };
        let (mut shown, mut times) = (Vec::new(), Vec::new());
        for (name, shown_ms) in clocks {
            // A clock's first reading cannot have leapt.
            let own_ms = self.believed.get(&name).map_or(shown_ms, |last| last.ms_at(now));
            let expected_ms = own_ms.max(reached_ms);
            shown.push(shown_ms);
            if shown_ms.saturating_sub(expected_ms) <= TOLERATED_MS || joins_half(shown_ms) {
                self.believed.insert(name, Reading(shown_ms, now));
                times.push(shown_ms);
            } else {
                times.push(expected_ms);
            }
        }
        // Of two clocks, the earlier is outvoted if the other agrees with the time so far.
        let counted_ms = self.count_on(now).map_or(0, |time| time.0);
        let later_ms = *times.iter().max()?;
        let is_seconded = times.len() == 2 && later_ms.abs_diff(counted_ms) <= TOLERATED_MS;
        let are_at_odds = matches!(times[..], [one, other] if one.abs_diff(other) > TOLERATED_MS);
        self.is_guessed = are_at_odds && (self.is_guessed || self.given.is_none());
        let [shown_ms, mut time_ms] =
            [shown, times].map(|mut all| *all.select_nth_unstable(middle).1);
        self.held_back_ms = Some(shown_ms - time_ms).filter(|&ms| ms > TOLERATED_MS).unwrap_or(0);
        if is_seconded && counted_ms.saturating_sub(time_ms) > TOLERATED_MS {
            time_ms = later_ms.min(counted_ms);
        }
        self.given = Some(Reading(time_ms, now));
        if time_ms > reached_ms {
            self.reached = self.given;
        }
        Some(CalendarTime(time_ms))
    }

    /// A quorum's last time, and what has passed since.
    fn count_on(&self, now: Instant) -> Option<CalendarTime> {
        self.given.map(|given| CalendarTime(given.ms_at(now)))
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
        if self.is_awaited && self.is_guessed {
            status.problems.push(
                "it orders no events, as it hears only two log servers, and their clocks disagree; \
                 correct the wrong clock, or start the third log server"
                    .into(),
            );
        } else if self.is_awaited {
            status.problems.push(
                "it orders no events, as their time needs the clocks of two log servers, or three of \
                 five; check the log servers, and the network to them"
                    .into(),
            );
        }
    }
}

/// Tells one replica the time.
pub(crate) struct Timekeeper {
    calendar: Arc<Mutex<Calendar>>,
    duty: Duty,
    /// Only an application with timers needs it.
    boot_time: Option<BootTime>,
    /// What the replica was last told, if anything.
    told: Option<Option<CalendarTime>>,
    looked_at: Option<Duration>,
}

/// What depends on a replica's knowing the time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    /// It fills no lane.
    None,
    /// Its batches are dated, if need be by counting on from a quorum's last time.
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
    pub fn new(calendar: Arc<Mutex<Calendar>>, duty: Duty, folder: &Path) -> Timekeeper {
        let mut judged = calendar.lock();
        (judged.is_awaited, judged.held_back_ms) = (false, 0);
        drop(judged);
        let boot_time = (duty >= Duty::Timers).then(|| BootTime::read(folder));
        Timekeeper { calendar, duty, boot_time, told: None, looked_at: None }
    }

    /// The input that the replica needs at this time of its own, if the calendar has moved.
    pub fn poll(&mut self, order: &dyn Order, now: Duration) -> Option<Input> {
        if self.duty == Duty::None || self.looked_at.is_some_and(|at| now < at + LEAST_POLL) {
            return None;
        }
        self.looked_at = Some(now);
        let (clocks, mut calendar, now) =
            (self.clocks(order), self.calendar.lock(), Instant::now());
        let boot_time = self.boot_time.as_mut().filter(|_| clocks.len() > 1);
        let mut time = calendar.judge(clocks, now);
        if time.is_none() && self.duty == Duty::Dates {
            time = calendar.count_on(now);
        }
        if let (Some(boot_time), Some(CalendarTime(time_ms))) = (boot_time, time) {
            // A timer that is set by a slow clock fires early, so the earlier of two needs a witness.
            let is_far = |counted_ms: u64| counted_ms.abs_diff(time_ms) > TOLERATED_MS;
            calendar.is_guessed &= boot_time.count_on_ms().is_none_or(is_far);
            match calendar.is_guessed {
                true => time = None,
                false => boot_time.note(time_ms),
            }
        }
        calendar.is_awaited = time.is_none();
        (self.told.replace(time) != Some(time)).then_some(Input::Calendar(time))
    }

    /// The readings of a quorum of clocks, or none. A node's own clock has no say in a cluster, as
    /// it may be that of a log server too.
    fn clocks(&self, order: &dyn Order) -> Vec<(String, u64)> {
        let fresh = order.clock_readings().map(|readings| Vec::from_iter(readings.fresh()));
        match fresh.or_else(|| order.clocks()) {
            Some(servers) if order.are_a_quorum(servers.len()) => servers,
            Some(_) => Vec::new(),
            None => {
                vec![(String::new(), UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)]
            }
        }
    }

    /// How soon to poll again, even if the replica has nothing to do.
    pub fn longest_sleep(&self) -> Duration {
        match (self.duty, self.told) {
            (Duty::None, _) => Duration::MAX,
            (Duty::Alarms, _) | (_, None | Some(None)) => ALARM_POLL,
            _ => IDLE_POLL,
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
    fn a_clock_that_is_or_was_ahead_does_not_excuse_a_leap_of_the_others() {
        let (first, leapt) = ([NOON, NOON, NOON + DAY], NOON + DAY / 24);
        let corrected = times(&[&first, &[NOON + 1000; 3], &[leapt + 2000; 3]]);
        assert_eq!(corrected, (vec![NOON, NOON + 1000, NOON + 2000], DAY / 24));
        let uncorrected = times(&[&first, &[leapt + 1000, leapt + 1000, NOON + DAY]]);
        assert_eq!(uncorrected, (vec![NOON, NOON + 1000], DAY / 24));
    }

    #[test]
    fn a_slow_clock_stays_outvoted_when_a_third_server_goes() {
        let slow = NOON - DAY;
        let outvoted = times(&[&[slow, NOON, NOON], &[slow, NOON + 1000], &[slow, NOON + 4000]]);
        assert_eq!(outvoted, (vec![NOON, NOON + 1000, NOON + 2000], 0));
    }

    #[test]
    fn clocks_that_were_set_back_may_return() {
        let returned = times(&[&[NOON; 3], &[NOON - DAY; 3], &[NOON + 2000; 3]]);
        assert_eq!(returned, (vec![NOON, NOON - DAY, NOON + 2000], 0));
    }

    /// Three log servers, of which these answer.
    struct Heard(Vec<u64>);

    impl Order for Heard {
        fn read(&self, _: ledgerline_protocol::LaneId, _: i64, _: bool) {}

        fn append(&self, _: ledgerline_protocol::LaneId, _: bytes::Bytes) {}

        fn clocks(&self) -> Option<Vec<(String, u64)>> {
            Some(self.0.iter().enumerate().map(|(name, ms)| (name.to_string(), *ms)).collect())
        }
    }

    #[test]
    fn one_log_server_dates_no_batch_and_the_replica_is_told_to_wait() {
        for heard in [vec![], vec![NOON + DAY]] {
            let mut timekeeper = Timekeeper::new(Arc::default(), Duty::Dates, Path::new(""));
            let told = timekeeper.poll(&Heard(heard), Duration::ZERO);
            assert!(matches!(told, Some(Input::Calendar(None))));
        }
    }

    #[test]
    fn two_clocks_that_disagree_at_a_start_set_no_timer_until_a_third_decides() {
        let folder = tempfile::tempdir().unwrap();
        let mut timekeeper = Timekeeper::new(Arc::default(), Duty::Timers, folder.path());
        let mut poll = |clocks: &[u64], second| match timekeeper
            .poll(&Heard(clocks.into()), Duration::from_secs(second))
        {
            Some(Input::Calendar(time)) => time.map(|time| time.0),
            _ => panic!("the replica was told nothing"),
        };
        assert_eq!(poll(&[NOON - DAY, NOON], 0), None);
        assert_eq!(poll(&[NOON - DAY, NOON, NOON], 1), Some(NOON));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_restarted_node_follows_the_earlier_of_two_clocks_only_if_that_has_kept_the_time() {
        let folder = tempfile::tempdir().unwrap();
        let start = |clocks: &[u64]| {
            let mut timekeeper = Timekeeper::new(Arc::default(), Duty::Timers, folder.path());
            let told = timekeeper.poll(&Heard(clocks.into()), Duration::ZERO);
            let Some(Input::Calendar(time)) = told else { panic!("the replica was told nothing") };
            time.map(|time| time.0)
        };
        assert_eq!(start(&[NOON + DAY, NOON]), None);
        assert_eq!(start(&[NOON + DAY, NOON]), None, "a guess is no witness");
        assert_eq!(start(&[NOON + DAY, NOON, NOON]), Some(NOON));
        assert_eq!(start(&[NOON - DAY, NOON]), None);
        let now = BootTime::read(folder.path()).count_on_ms().unwrap();
        assert_eq!(start(&[now + DAY, now]), Some(now));
    }

    #[test]
    fn a_node_counts_on_from_a_quorums_time_until_it_has_stood_still() {
        let (mut calendar, start) = (Calendar::default(), Instant::now());
        calendar.judge(Heard(vec![NOON; 3]).clocks().unwrap(), start);
        let counted = [9, 18, 40, 41].map(|second| {
            let now = start + Duration::from_secs(second);
            calendar.judge(Vec::new(), now).or(calendar.count_on(now)).map(|time| time.0)
        });
        assert_eq!(counted, [Some(NOON + 9000), Some(NOON + 18_000), None, None]);
    }

    #[test]
    fn a_slow_clock_that_is_outvoted_or_set_right_is_no_leap() {
        let slow = [NOON - DAY, NOON];
        let outvoted = times(&[&slow, &[NOON - DAY, NOON + 1000, NOON + 1000]]);
        assert_eq!(outvoted, (vec![NOON - DAY, NOON + 1000], 0));
        assert_eq!(times(&[&slow, &[NOON + 1000, NOON + 1000]]), outvoted);
    }
}
