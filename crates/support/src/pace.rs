//! Spreading work that no event waits for over time, in steps too short for an event to notice.
//!
//! A low priority is not enough: the scheduler lets a thread finish its time slice of a few
//! milliseconds, and an epoch can wait behind such a thread at every hop. A thread that sleeps
//! every half millisecond frees its core quickly. It sleeps only while it is ahead of its schedule,
//! so on a busy machine pacing adds no further delay.

use std::time::{Duration, Instant};

use tokio_util::sync::CancellationToken;

/// The clock is read after this many rows.
const STEP_ROWS: usize = 256;
/// A shorter sleep would cost more in wake-ups than it frees.
const LEAST_REST: Duration = Duration::from_millis(1);
/// After losing time to other threads, the work catches up by at most this much without sleeping.
const MOST_CATCHING_UP: Duration = Duration::from_millis(20);

/// How fast to work. The default is as fast as possible.
#[derive(Clone, Default)]
pub struct Pace {
    time_per_row: Duration,
    hurry: CancellationToken,
}

impl Pace {
    /// About this long for each row, until `hurry` is cancelled.
    pub fn new(time_per_row: Duration, hurry: CancellationToken) -> Pace {
        Pace { time_per_row, hurry }
    }

    /// Begins a pass over the rows that is to take this share of their time.
    pub fn pass(&self, share: f64) -> Pacer {
        let pace = Pace::new(self.time_per_row.mul_f64(share), self.hurry.clone());
        Pacer { pace, rows: 0, due: Instant::now() }
    }

    /// Whether it holds work back at all.
    pub fn is_leisurely(&self) -> bool {
        !self.time_per_row.is_zero() && !self.hurry.is_cancelled()
    }
}

/// One thread's schedule.
pub struct Pacer {
    pace: Pace,
    /// Those that `due` does not count yet.
    rows: usize,
    due: Instant,
}

impl Pacer {
    /// Counts rows as done, and may sleep. So no lock that an event needs may be held.
    #[inline]
    pub fn count(&mut self, rows: usize) {
        self.rows += rows;
        if self.rows >= STEP_ROWS {
            self.rest();
        }
    }

    #[cold]
    fn rest(&mut self) {
        let (rows, now) = (std::mem::take(&mut self.rows), Instant::now());
        let lost = now.saturating_duration_since(self.due).saturating_sub(MOST_CATCHING_UP);
        self.due += lost + self.pace.time_per_row.mul_f64(rows as f64);
        let ahead = self.due.saturating_duration_since(now);
        if ahead >= LEAST_REST && self.pace.is_leisurely() {
            std::thread::sleep(ahead);
        }
    }
}
