//! What a follower has written, and how far behind it was meanwhile.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// A follower's figures since its start.
#[derive(Clone, Default)]
pub struct Totals {
    pub(super) log: Writes,
    pub(super) checkpoints: Writes,
    pub(super) others: Writes,
    pub(super) ran_for: Duration,
    /// How often each lag was seen, in ms rounded up to two digits.
    lags_ms: BTreeMap<u64, u64>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Writes {
    requests: u64,
    bytes: u64,
}

impl Writes {
    pub fn add(&mut self, bytes: usize) {
        self.requests += 1;
        self.bytes += bytes as u64;
    }
}

impl fmt::Display for Writes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes in {} requests", self.bytes, self.requests)
    }
}

impl Totals {
    pub(super) fn note_lag(&mut self, lag_ms: u64) {
        let step = 10u64.pow(lag_ms.max(10).ilog10() - 1);
        *self.lags_ms.entry(lag_ms.next_multiple_of(step)).or_default() += 1;
    }

    fn lag_ms(&self, percent: u64) -> u64 {
        let mut left = (self.lags_ms.values().sum::<u64>() * percent).div_ceil(100);
        let reaches = |(_, count): &(&u64, &u64)| {
            left = left.saturating_sub(**count);
            left == 0
        };
        self.lags_ms.iter().find(reaches).map_or(0, |(lag_ms, _)| *lag_ms)
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals { log, checkpoints, others, ran_for, .. } = self;
        let [p50, p99, longest] = [50, 99, 100].map(|percent| self.lag_ms(percent));
        write!(
            f,
            "In {} s it wrote {log} for the order log, {checkpoints} for checkpoints, and {others} for \
             the rest.\nIts lag was {p50} ms at the median, {p99} ms at the p99 and {longest} ms at most.",
            ran_for.as_secs()
        )
    }
}
