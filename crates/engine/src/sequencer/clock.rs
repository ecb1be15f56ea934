//! A lane's time, which its batches carry and by which it forgets keys. Lane 0's is also the
//! ledger's time, by which rows expire.
//!
//! The leading replica adds what its own monotonic clock has measured since the batch before. So no
//! two machines' clocks are ever compared, none needs to be set right, and the ledger's time runs
//! no faster than that replica's clock. It stands still while the ledger does.
//!
//! Batches are still cut during a stall, as several epochs may be in flight. So the time gets no
//! more than one step ahead of the last epoch that has finished, however many batches there are.

use std::collections::VecDeque;
use std::time::Duration;

use ledgerline_api::erased::LedgerTime;
use ledgerline_protocol::Epoch;

/// The most that one batch or one stall moves the time, so that neither an outage nor a clock that
/// leaps expires everything at once.
pub(crate) const LONGEST_STEP: Duration = Duration::from_secs(60);

/// If any table expires, even an idle ledger has a checkpoint this often.
pub(crate) const IDLE_STEP: Duration = Duration::from_secs(30);

/// The time of a batch that claims this one, after a batch of the time `before`.
pub(crate) fn bounded(claimed: LedgerTime, before: LedgerTime) -> LedgerTime {
    claimed.clamp(before, before.plus(LONGEST_STEP))
}

pub(crate) struct Clock {
    time: Duration,
    /// The replica's own clock at that time.
    at: Duration,
    /// The time of the last epoch that every shard is known to have done.
    finished: LedgerTime,
    /// The times of the later batches in the log.
    unfinished: VecDeque<(Epoch, LedgerTime)>,
}

impl Clock {
    /// Goes on from a checkpoint.
    pub fn resuming(time: LedgerTime, now: Duration) -> Clock {
        let (finished, unfinished) = (time, VecDeque::new());
        Clock { time: Duration::from_millis(time.0), at: now, finished, unfinished }
    }

    /// Goes on from a batch that another process cut.
    pub fn set(&mut self, time: LedgerTime, now: Duration) {
        (self.time, self.at) = (Duration::from_millis(time.0), now);
    }

    pub fn handle_ordered(&mut self, epoch: Epoch, time: LedgerTime) {
        self.unfinished.push_back((epoch, time));
    }

    /// Every shard has done this epoch. The wait for that counts only up to the earlier bound.
    pub fn handle_finished(&mut self, epoch: Epoch, now: Duration) {
        self.step(now);
        while let Some((_, time)) = self.unfinished.pop_front_if(|it| it.0 <= epoch) {
            self.finished = time;
        }
    }

    /// The time for a batch that is cut now.
    pub fn step(&mut self, now: Duration) -> LedgerTime {
        let latest = Duration::from_millis(self.finished.plus(LONGEST_STEP).0);
        self.time = latest.min(self.time + now.saturating_sub(self.at)).max(self.time);
        self.at = now;
        LedgerTime::START.plus(self.time)
    }
}
