//! A lane's time, which its batches carry and by which it forgets keys. Lane 0's is also the
//! ledger's time, by which rows expire.
//!
//! The leading replica adds what its own monotonic clock has measured since the batch before. So no
//! two machines' clocks are ever compared, none needs to be set right, and the ledger's time runs
//! no faster than that replica's clock. It stands still while the ledger does.
//!
//! Batches are still cut during a stall, as several epochs may be in flight. So the time gets no
//! more than one step ahead of the last epoch that has finished, however many batches there are.
//! Epochs that finish while the lane takes no events, as for checkpoints or reads, end no stall.
//!
//! That step would use up a short lifetime. So the clock by which rows expire also stops as soon as
//! its replica [notices an outage](Outages), and leaves out any span for which that replica was paused.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::Epoch;
use ledgerline_protocol::batch::LONGEST_STEP;

/// If any table expires, even an idle ledger has a checkpoint this often.
pub(crate) const IDLE_STEP: Duration = Duration::from_secs(30);

/// An epoch that has made no headway for this long is held up by an outage.
const LONGEST_EPOCH: Duration = Duration::from_secs(1);
/// A replica that has missed this many of its own reports of progress was paused.
const MISSED_IN_A_PAUSE: u32 = 2;

/// What a replica has seen of outages. It needs no epoch to see one, since an idle ledger has none.
pub(crate) struct Outages {
    longest_sleep: Duration,
    /// Whether the lane takes events, and the order log and every shard are within reach.
    is_available: bool,
    /// The last epoch that is done while later ones are not, and since when.
    waiting: Option<(Epoch, Duration)>,
}

impl Outages {
    /// For a replica that wakes at least this often.
    pub fn new(progress_interval: Duration) -> Outages {
        let longest_sleep = progress_interval * MISSED_IN_A_PAUSE;
        Outages { longest_sleep, is_available: true, waiting: None }
    }

    /// For how much of a span the ledger was running, by what was known at its start.
    fn running_time(&self, from: Duration, to: Duration) -> Duration {
        let end = self.waiting.map_or(to, |(_, since)| to.min(since + LONGEST_EPOCH));
        match self.is_available {
            true => end.saturating_sub(from).min(self.longest_sleep),
            false => Duration::ZERO,
        }
    }

    fn is_under_way(&self, now: Duration) -> bool {
        !self.is_available || self.waiting.is_some_and(|(_, since)| since + LONGEST_EPOCH <= now)
    }
}

pub(crate) struct Clock {
    /// Only the clock by which rows expire looks out for these.
    outages: Option<Outages>,
    /// How much time those have taken since the last checkpoint was ordered.
    left_out: Duration,
    time: Duration,
    /// The replica's own clock at that time.
    at: Duration,
    /// The time of the last epoch that every shard is known to have done.
    finished: LedgerTime,
    /// What that was when the lane last took events.
    working: LedgerTime,
    /// For how long this replica has seen the lane take events, up to a step. A stall adds no more than
    /// that, since one that began before the replica's start has had its step.
    worked: Duration,
    takes_events: bool,
    /// The times of the later batches in the log.
    unfinished: VecDeque<(Epoch, LedgerTime)>,
}

impl Clock {
    /// Goes on from a checkpoint.
    pub fn resuming(time: LedgerTime, now: Duration) -> Clock {
        let (finished, unfinished) = (time, VecDeque::new());
        Clock {
            outages: None,
            left_out: Duration::ZERO,
            time: Duration::from_millis(time.0),
            at: now,
            finished,
            working: finished,
            worked: Duration::ZERO,
            takes_events: true,
            unfinished,
        }
    }

    pub fn stopping_in(self, outages: Option<Outages>) -> Clock {
        Clock { outages, ..self }
    }

    /// Call this after a [step](Self::step). `waits_after` is the last done epoch, if a later one has begun.
    pub fn handle_health(&mut self, is_available: bool, waits_after: Option<Epoch>) {
        let Some(outages) = &mut self.outages else { return };
        outages.is_available = is_available;
        if outages.waiting.map(|(done, _)| done) != waits_after {
            outages.waiting = waits_after.map(|done| (done, self.at));
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.outages.as_ref().is_some_and(|outages| outages.is_under_way(self.at))
    }

    pub fn handle_checkpoint(&mut self) {
        self.left_out = Duration::ZERO;
    }

    /// How long after the last checkpoint an idle ledger's time has moved by a whole [`IDLE_STEP`].
    pub fn idle_interval(&self) -> Duration {
        IDLE_STEP + self.left_out
    }

    /// Goes on from a batch that another process cut.
    pub fn set(&mut self, time: LedgerTime, now: Duration) {
        (self.time, self.at) = (Duration::from_millis(time.0), now);
    }

    pub fn handle_ordered(&mut self, epoch: Epoch, time: LedgerTime) {
        self.unfinished.push_back((epoch, time));
    }

    /// Every shard has done this epoch. The wait for that counts only up to the earlier bound.
    pub fn handle_finished(&mut self, epoch: Epoch, takes_events: bool, now: Duration) {
        self.step(now);
        while let Some((_, time)) = self.unfinished.pop_front_if(|it| it.0 <= epoch) {
            self.finished = time;
        }
        self.takes_events = takes_events;
        if takes_events {
            self.working = self.finished;
        }
    }

    /// The time for a batch that is cut now.
    pub fn step(&mut self, now: Duration) -> LedgerTime {
        let mut passed = now.saturating_sub(self.at);
        if let Some(outages) = &self.outages {
            let running = outages.running_time(self.at, now);
            self.left_out += passed - running;
            passed = running;
        }
        if self.takes_events {
            self.worked = (self.worked + passed).min(LONGEST_STEP);
        }
        let room = if self.takes_events { LONGEST_STEP } else { self.worked };
        let latest = Duration::from_millis(self.working.plus(room).0);
        self.time = latest.min(self.time + passed).max(self.time);
        self.at = now;
        LedgerTime::START.plus(self.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_in_a_stall_adds_no_second_minute() {
        let mut clock = Clock::resuming(LedgerTime(60_000), Duration::ZERO);
        // The replica hears only after a second that the order log is full.
        for second in 0..100 {
            clock.handle_finished(Epoch(0), second == 0, Duration::from_secs(second));
        }
        assert_eq!(clock.step(Duration::from_secs(100)), LedgerTime(61_000));
    }

    #[test]
    fn a_stall_adds_a_minute_at_most_though_epochs_go_on_finishing() {
        let mut clock = Clock::resuming(LedgerTime::START, Duration::ZERO);
        let mut run = |seconds: std::ops::RangeInclusive<u64>, takes_events| {
            let epoch_at = |second| {
                let (epoch, now) = (Epoch(second), Duration::from_secs(second));
                let time = clock.step(now);
                clock.handle_ordered(epoch, time);
                clock.handle_finished(epoch, takes_events, now);
                time.0 / 1000
            };
            seconds.map(epoch_at).max().unwrap()
        };
        let times = [run(1..=100, true), run(101..=500, false), run(501..=511, true)];
        assert_eq!(times, [100, 160, 170]);
    }
}
