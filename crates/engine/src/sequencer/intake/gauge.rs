//! How much work [heavy flows](super::Shares) may have in a lane's epochs in flight.
//!
//! It is what the lane gets done in the time that an epoch is to take. So it grows while epochs are quicker than
//! that, and shrinks while they are slower. But a slow disk or peer also makes them slow, and holding work back
//! would then only lose throughput. So the window also grows while the rate is well below what it has been.
//!
//! A load that the ledger keeps up with must not be held back, however long its epochs take. So they are to be
//! short only once it has fallen behind, and even then heavy flows get a quarter more than they had before.

use std::time::Duration;

/// How much longer than the quickest epoch one may take while heavy flows fill their window.
const QUEUEING: Duration = Duration::from_millis(35);
/// The same until the lane is flooded, which it is once an epoch has taken two thirds of that.
const QUEUEING_WHEN_CALM: Duration = Duration::from_millis(225);
/// A flood is over once the window has had room to spare in so many spans in a row.
const CALMING_SPANS: u32 = 20;
const LEAST_WINDOW: u64 = 256;
/// A load that had to start slowly would build up a backlog, and pass for a flood.
const LEAST_WINDOW_WHEN_CALM: u64 = 65_536;
/// No lane has so much in flight. A window that grows in every span would overflow within seconds.
const MOST_WINDOW: u64 = 1 << 24;
const LITTLE_WORK: u64 = 8 * LEAST_WINDOW;
/// The rate is measured over spans of this length. A stall is one span, however long it lasts, so the
/// backlog after it finds the window as it was.
const SPAN: Duration = Duration::from_millis(50);
/// Each span moves an estimate by one part in this many.
const PARTS: u64 = 8;

/// Rates are in events a second.
#[derive(Default)]
pub(super) struct Gauge {
    /// It rises at once, and sinks slowly.
    peak_rate: u64,
    mean_rate: u64,
    /// The highest mean, and the mean while epochs were quick enough.
    best_rate: u64,
    quick_rate: u64,
    /// The mean before the flood, and how long an epoch then took.
    calm_rate: u64,
    calm_time: Duration,
    /// For how many more spans it counts as flooded.
    flooded_spans: u32,
    /// The window that it takes to keep up a part of those.
    needed_window: u64,
    quickest: Option<Duration>,
    /// The same for this span and the two before, among epochs that had [little work](LITTLE_WORK) ahead.
    unburdened: [Option<Duration>; 3],
    span_began_at: Duration,
    span_work: u64,
    /// Whether heavy flows have taken all that they might in this span.
    pub was_used_up: bool,
    /// Whether they were left out of a batch in it for lack of memory. Its rate then says nothing of the window.
    pub was_shut_out: bool,
}

impl Gauge {
    /// How long an epoch is to take.
    pub fn depth(&self) -> Duration {
        let queueing = if self.flooded_spans > 0 { QUEUEING } else { QUEUEING_WHEN_CALM };
        (self.quickest.unwrap_or_default() + queueing).max(self.calm_time * 5 / 4)
    }

    pub fn window(&self) -> u64 {
        let by_time = self.peak_rate.saturating_mul(self.depth().as_micros() as u64) / 1_000_000;
        let least = if self.flooded_spans > 0 { LEAST_WINDOW } else { LEAST_WINDOW_WHEN_CALM };
        by_time.max(self.needed_window).clamp(least, MOST_WINDOW)
    }

    /// `work_ahead` is what was in flight when the epoch was logged, with its own.
    pub fn handle_done(&mut self, (work, work_ahead): (u64, u64), took: Duration, now: Duration) {
        let lower = |quickest: &mut Option<_>| *quickest = Some(quickest.unwrap_or(took).min(took));
        lower(&mut self.quickest);
        if work_ahead <= LITTLE_WORK {
            lower(&mut self.unburdened[0]);
        }
        self.span_work += work;
        let span = now - self.span_began_at;
        if span < SPAN {
            return;
        }
        if std::mem::take(&mut self.was_shut_out) {
            (self.span_began_at, self.span_work, self.was_used_up) = (now, 0, false);
            return;
        }
        let (window, was_used_up) = (self.window(), std::mem::take(&mut self.was_used_up));
        // Holding back more would not help, so something else has become slower.
        let quickest = self.quickest.unwrap_or(took);
        let recent = self.unburdened.into_iter().min().flatten();
        self.quickest = recent.filter(|&took| took > quickest + QUEUEING).or(self.quickest);
        self.unburdened.rotate_right(1);
        self.unburdened[0] = None;
        let rate = std::mem::take(&mut self.span_work) * 1_000_000 / span.as_micros() as u64;
        self.span_began_at = now;
        self.peak_rate = rate.max(sunk(self.peak_rate));
        self.mean_rate = (3 * self.mean_rate + rate) / 4;
        self.best_rate = self.best_rate.max(self.mean_rate);
        self.needed_window = sunk(self.needed_window);
        if took > quickest + QUEUEING_WHEN_CALM * 2 / 3 || self.flooded_spans > 0 && was_used_up {
            self.flooded_spans = CALMING_SPANS;
        } else if self.flooded_spans > 0 {
            self.flooded_spans -= 1;
        } else {
            self.calm_rate = (15 * self.calm_rate + rate) / 16;
            self.calm_time = (31 * self.calm_time + took) / 32;
        }
        let owed_rate = sunk(self.quick_rate).max(self.best_rate / 3).max(self.calm_rate * 5 / 4);
        let is_behind = self.flooded_spans > 0 && self.mean_rate < owed_rate;
        match (is_behind, was_used_up) {
            (false, _) if took <= 2 * self.depth() => {
                self.quick_rate = sunk(self.quick_rate) + rate / PARTS;
            }
            (false, _) => {}
            (true, true) => self.needed_window = window + window / 4,
            // The window is not what keeps the rate down.
            (true, false) => {
                for rate in [&mut self.quick_rate, &mut self.best_rate, &mut self.calm_rate] {
                    *rate = sunk(*rate);
                }
            }
        }
    }
}

fn sunk(estimate: u64) -> u64 {
    estimate - estimate.div_ceil(PARTS)
}
