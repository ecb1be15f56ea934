//! The calendar time that a node puts into its batches, and by which it fires timers.
//!
//! [`reckoning`] has the rule. This file feeds it with clocks and other nodes' counts, and tells the
//! replica and the operator what it finds. [`boot_time`] carries it over a restart.

mod boot_time;
mod kernel;
mod reckoning;
mod witnesses;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use ledgerline_api::erased::CalendarTime;
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_engine::Input;
use ledgerline_order_log::ClockReadings;
use ledgerline_protocol::NodeId;
use ledgerline_support::{Alert, Bulletins, CountedTime};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use self::reckoning::{Count, LONGEST_STEP, Reckoning, TimeBounds};
use self::witnesses::{FOR_EVER, Witnesses};
use crate::log::Order;
use crate::status::Status;
use crate::uptime::since_boot;

/// How often a node looks at the clocks at most, and at the time if a timer may wait for it.
const ALARM_POLL: Duration = Duration::from_millis(10);
const IDLE_POLL: Duration = Duration::from_secs(1);

/// A process's knowledge of the time, which outlasts its replicas.
#[derive(Default)]
pub(crate) struct Calendar {
    /// `None` until the first replica starts.
    reckoning: Mutex<Option<Reckoning>>,
    /// Told when the count has begun or was replaced.
    has_changed: Notify,
    /// Whether events wait for the time.
    is_awaited: AtomicBool,
}

impl Calendar {
    fn count(&self, uptime: Duration) -> Option<Count> {
        self.reckoning.lock().as_ref()?.count(uptime)
    }

    /// Takes the clocks' time on an operator's word, and returns it. `None` if they give none.
    pub async fn confirm(&self) -> Option<CalendarTime> {
        // The operator may just have set them, so no earlier reading may count.
        tokio::time::sleep(ClockReadings::FRESH + LONGEST_STEP).await;
        let uptime = since_boot();
        self.reckoning.lock().as_mut()?.confirm(uptime).then_some(())?;
        self.has_changed.notify_one();
        self.count(uptime).map(|count| in_millis(count.time.latest))
    }

    /// Adds to the status of the node with this name.
    pub fn report(&self, node: &str, status: &mut Status) {
        let mut alert = |kind: &str, message| {
            status.alerts.push(Alert { kind: kind.into(), subject: node.into(), message });
        };
        if let Some(ms) = self.reckoning.lock().as_ref().and_then(Reckoning::unfollowed_ms) {
            let side = if ms > 0 { "ahead of" } else { "behind" };
            let message = format!(
                "the ledger's clocks are {} s {side} the time that {node} has counted, so it does \
                 not follow them; set them right, or if they are right, run `clocks confirm`",
                (ms.abs() + 500) / 1000
            );
            alert("time_held_back", message);
        }
        if let Some(count) = self.count(since_boot()).filter(|count| !count.unconfirmed.is_zero()) {
            let outage = match count.unconfirmed.as_secs() {
                seconds @ 172_800.. => format!("{} days", seconds / 86_400),
                seconds => format!("{} minutes", seconds / 60),
            };
            let message = format!(
                "by the ledger's clocks, {node} was down for {outage}, so it holds timers back by \
                 that long; check the clocks, and then run `clocks confirm`"
            );
            alert("timers_held", message);
        }
        if self.is_awaited.load(Relaxed) {
            status.problems.push(
                "it orders no events, as their time needs the clocks of two log servers that agree, \
                 or three of five; check the log servers, their clocks, and the network to them"
                    .into(),
            );
        }
    }
}

/// What depends on a replica's knowing the time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    /// It only replays. It is told no time, so that it fires no timer.
    None,
    /// It fills no lane, but may own timers, and is a witness for other nodes.
    Counts,
    /// It dates batches.
    Dates,
    /// It also fills lane 0, which wakes an idle ledger for timers.
    Alarms,
}

impl Duty {
    pub fn of(first_lane: Option<ledgerline_protocol::LaneId>, has_timers: bool) -> Duty {
        match first_lane.map(|lane| lane.0) {
            None => Duty::Counts,
            Some(0) if has_timers => Duty::Alarms,
            Some(_) => Duty::Dates,
        }
    }
}

/// Tells one replica the time.
pub(crate) struct Timekeeper {
    calendar: Arc<Calendar>,
    duty: Duty,
    has_timers: bool,
    bulletins: Bulletins,
    witnesses: Witnesses,
    /// Whether it waits for other nodes, and so not for the clocks.
    awaits_nodes: bool,
    /// What the replica was last told, if anything.
    told: Option<Option<RangeInclusive<CalendarTime>>>,
    looked_at: Option<Duration>,
    _noting: Option<AbortOnDropHandle<()>>,
}

impl Timekeeper {
    /// `nodes` are all of the ledger's. If it has timers, they may have fired up to `timers_date`.
    pub fn new(
        calendar: Arc<Calendar>,
        (duty, timers_date): (Duty, Option<CalendarTime>),
        (folder, store): (&Path, &CheckpointStore),
        (bulletins, nodes): (Bulletins, impl Iterator<Item = NodeId>),
    ) -> Timekeeper {
        calendar.is_awaited.store(false, Relaxed);
        let _noting = (duty != Duty::None).then(|| {
            let date = timers_date.filter(|date| !date.is_unknown());
            let dated = date.map(|date| Reckoning::after_date(Duration::from_millis(date.0)));
            let resume = || boot_time::read(folder, store).or(dated).unwrap_or_default();
            calendar.reckoning.lock().get_or_insert_with(resume);
            AbortOnDropHandle::new(tokio::spawn(boot_time::keep(calendar.clone(), folder.into())))
        });
        let witnesses = Witnesses::new(bulletins.own, nodes);
        let (awaits_nodes, told, looked_at) = Default::default();
        Timekeeper {
            calendar,
            duty,
            has_timers: timers_date.is_some(),
            bulletins,
            witnesses,
            awaits_nodes,
            told,
            looked_at,
            _noting,
        }
    }

    /// The input that the replica needs, if the calendar has moved. Its latest time is no earlier than
    /// this call, so no event that the replica already has is dated before it arrived.
    pub fn poll(&mut self, order: &dyn Order) -> Option<Input> {
        if self.duty == Duty::None {
            return None;
        }
        let uptime = since_boot();
        if self.looked_at.is_none_or(|at| uptime >= at + ALARM_POLL) {
            self.looked_at = Some(uptime);
            self.look(order);
        }
        let count = self.calendar.count(since_boot());
        let time = count.map(|count| in_millis(count.surely_come())..=in_millis(count.time.latest));
        let is_awaited = time.is_none() && self.duty >= Duty::Dates && !self.awaits_nodes;
        self.calendar.is_awaited.store(is_awaited, Relaxed);
        (self.told.replace(time.clone()).as_ref() != Some(&time)).then_some(Input::Calendar(time))
    }

    fn look(&mut self, order: &dyn Order) {
        let (uptime, clocks) = read_clocks(order);
        let peers = self.witnesses.hear(&self.bulletins);
        let mut reckoning = self.calendar.reckoning.lock();
        let Some(reckoning) = reckoning.as_mut() else { return };
        let before = reckoning.count(uptime);
        let patience = self.witnesses.patience(reckoning.basis(), uptime);
        self.awaits_nodes = patience == FOR_EVER;
        reckoning.look(uptime, &clocks, &peers, patience);
        reckoning.excuse_outage(uptime, |counted| {
            !self.has_timers || kernel::synchronised_time().is_some_and(|own| own.is_near(counted))
        });
        let after = reckoning.count(uptime);
        let is_as_before = before.zip(after).is_some_and(|(before, after)| {
            before.surely_come().abs_diff(after.surely_come()) < ALARM_POLL
        });
        if after.is_some() && !is_as_before {
            self.calendar.has_changed.notify_one();
        }
        let counted = |count: Count| CountedTime {
            time: count.time.earliest,
            unconfirmed: count.unconfirmed,
        };
        self.bulletins.amend(|notice| {
            notice.counted = after.map(counted);
            notice.time_basis = reckoning.basis();
        });
    }

    /// How soon to poll again, even if the replica has nothing to do.
    pub fn longest_sleep(&self) -> Duration {
        match (self.duty, &self.told) {
            (Duty::None, _) => Duration::MAX,
            (Duty::Alarms, _) | (_, None | Some(None)) => ALARM_POLL,
            _ => IDLE_POLL,
        }
    }
}

/// The uptime, and what a quorum of clocks shows by then, or none. A node's own clock has no say in a
/// cluster, as it may be that of a log server too.
fn read_clocks(order: &dyn Order) -> (Duration, Vec<TimeBounds>) {
    let Some(readings) = order.clock_readings() else {
        let before = since_boot();
        let earliest = UNIX_EPOCH.elapsed().unwrap_or_default();
        let uptime = since_boot();
        return (uptime, vec![TimeBounds { earliest, latest: earliest + (uptime - before) }]);
    };
    let uptime = since_boot();
    let bounds = |shown: RangeInclusive<Duration>| TimeBounds {
        earliest: *shown.start(),
        latest: *shown.end(),
    };
    let clocks = Vec::from_iter(readings.fresh(uptime).map(bounds));
    (uptime, if order.are_a_quorum(clocks.len()) { clocks } else { Vec::new() })
}

fn in_millis(time: Duration) -> CalendarTime {
    CalendarTime(time.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use ledgerline_order_log::{ClockReading, ClockReadings};
    use ledgerline_protocol::{LaneId, NodeId, ShardId};

    use super::*;

    const NOON: Duration = Duration::from_secs(1_800_000_000);

    /// So many log servers have just shown noon.
    struct Heard(usize);

    impl Order for Heard {
        fn read(&self, _: LaneId, _: i64, _: bool) {}

        fn append(&self, _: LaneId, _: Bytes) {}

        /// They are dated ahead, so that no pause of the test makes them stale.
        fn clock_readings(&self) -> Option<ClockReadings> {
            let reading =
                ClockReading { shown: NOON, asked_at: Duration::MAX, answered_at: Duration::MAX };
            Some(ClockReadings((0..self.0).map(|name| (name.to_string(), reading)).collect()))
        }
    }

    fn is_told_the_time(reckoning: Reckoning, replicas: u8, servers: usize) -> bool {
        let node = |replica| NodeId { shard: ShardId(0), replica };
        let calendar = Calendar { reckoning: Mutex::new(Some(reckoning)), ..Calendar::default() };
        let mut timekeeper = Timekeeper {
            calendar: Arc::new(calendar),
            duty: Duty::Dates,
            has_timers: true,
            bulletins: Bulletins::new(node(0)),
            witnesses: Witnesses::new(node(0), (0..replicas).map(node)),
            awaits_nodes: false,
            told: None,
            looked_at: None,
            _noting: None,
        };
        let Some(Input::Calendar(time)) = timekeeper.poll(&Heard(servers)) else {
            panic!("the replica was told nothing")
        };
        time.is_some()
    }

    #[test]
    fn one_log_server_dates_no_batch_and_the_replica_is_told_to_wait() {
        let told = [0, 1, 2].map(|servers| is_told_the_time(Reckoning::default(), 1, servers));
        assert_eq!(told, [false, false, true]);
    }

    #[test]
    fn only_a_lone_node_decides_without_waiting_for_another() {
        assert!(!is_told_the_time(Reckoning::default(), 2, 3));
        // All of the uptime has passed unseen, and the clocks are far behind the count.
        let time = TimeBounds { earliest: NOON * 2, latest: NOON * 2 };
        let count = Count { time, unconfirmed: Duration::ZERO };
        let unsure = || Reckoning::resuming(count, Some(Duration::ZERO));
        assert!(!is_told_the_time(unsure(), 2, 3));
        assert!(is_told_the_time(unsure(), 1, 3));
    }
}
