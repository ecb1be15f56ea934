//! A lane's time, which its batches carry and by which it forgets keys. Lane 0's is also the
//! ledger's time, by which rows expire.
//!
//! The leading replica adds what its own monotonic clock has measured since the batch before. So no
//! two machines' clocks are ever compared, none needs to be set right, and the ledger's time runs
//! no faster than that replica's clock. It stands still while the ledger does.

use std::time::Duration;

use ledgerline_api::erased::LedgerTime;

/// The most that one batch moves the time, so that neither an outage nor a clock that leaps
/// expires everything at once.
const LONGEST_STEP: Duration = Duration::from_secs(60);

/// If any table expires, even an idle ledger has a checkpoint this often.
pub(super) const IDLE_STEP: Duration = Duration::from_secs(30);

/// The time of a batch that claims this one, after a batch of the time `before`.
pub(super) fn bounded(claimed: LedgerTime, before: LedgerTime) -> LedgerTime {
    claimed.clamp(before, before.plus(LONGEST_STEP))
}

pub(super) struct Clock {
    time: Duration,
    /// The replica's own clock at that time.
    at: Duration,
}

impl Clock {
    /// Goes on from a checkpoint, or from a batch that another process cut.
    pub fn resuming(time: LedgerTime, now: Duration) -> Clock {
        Clock { time: Duration::from_millis(time.0), at: now }
    }

    /// The time for a batch that is cut now.
    pub fn step(&mut self, now: Duration) -> LedgerTime {
        self.time += LONGEST_STEP.min(now.saturating_sub(self.at));
        self.at = now;
        LedgerTime::START.plus(self.time)
    }
}
