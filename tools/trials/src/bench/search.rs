//! The search for the highest held rate: short probes find it, and a full run must confirm it.

const PROBE_SECONDS: u64 = 10;
const LOWEST_RATE: u64 = 100;

/// Says which run to make next. Each run must have drained before the next starts.
#[derive(Clone, Debug)]
pub struct Search {
    seconds: u64,
    rate: u64,
    /// The highest rate that a probe held, and the lowest that one did not.
    held: Option<u64>,
    missed: Option<u64>,
    confirming: bool,
    confirmed: Option<u64>,
}

impl Search {
    /// Starts at `rate`, to find the highest rate that is held for `seconds`.
    pub fn new(rate: u64, seconds: u64) -> Search {
        Search { seconds, rate, held: None, missed: None, confirming: false, confirmed: None }
    }

    /// The rate and length of the next run, or `None` at the end.
    pub fn next_run(&self) -> Option<(u64, u64)> {
        let seconds = if self.confirming { self.seconds } else { self.seconds.min(PROBE_SECONDS) };
        (self.confirmed.is_none() && self.rate >= LOWEST_RATE).then_some((self.rate, seconds))
    }

    /// Takes the verdict on that run.
    pub fn record(&mut self, held: bool) {
        if self.confirming {
            self.confirmed = held.then_some(self.rate);
            self.rate = round(self.rate * 9 / 10);
            return;
        }
        *(if held { &mut self.held } else { &mut self.missed }) = Some(self.rate);
        self.rate = match (self.held, self.missed) {
            (Some(held), Some(missed)) if (missed - held) * 100 <= held * 7 => {
                self.confirming = true;
                self.confirmed = (self.seconds <= PROBE_SECONDS).then_some(held);
                held
            }
            (Some(held), Some(missed)) => round(held.midpoint(missed)),
            (Some(held), None) => round(held * 3 / 2),
            (None, _) => round(self.rate / 2),
        };
    }

    /// The highest rate that was held for the full length.
    pub fn highest_held(&self) -> Option<u64> {
        self.confirmed
    }
}

/// Keeps three digits.
fn round(rate: u64) -> u64 {
    rate - rate % 10u64.pow(rate.max(1).ilog10().saturating_sub(2))
}
