//! What one run sends, and when.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::load::{Accounts, Load};

const MAX_RATE: u64 = 100_000_000;
const MAX_SECONDS: u64 = 86_400;
const RATE_OF_A_CREW: u64 = 1_000_000;
const MOST_CREWS: u64 = 16;

/// One run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// What to call the load.
    pub name: String,
    /// The shape of the traffic.
    pub load: Load,
    /// The accounts that the ledger started with.
    pub accounts: Accounts,
    /// Decides the events, and which accounts are busy.
    pub seed: u64,
    /// Events a second, over all parts.
    pub rate: u64,
    /// Events of these first seconds are sent, and not measured.
    pub warmup_seconds: u64,
    /// The seconds that are measured.
    pub seconds: u64,
    /// A time at a higher rate.
    pub burst: Option<Burst>,
    /// The share of the load that this machine sends.
    pub part: Part,
}

impl Plan {
    pub(super) fn check(&self) -> Result<()> {
        ensure!((1..=MAX_RATE).contains(&self.rate), "give a rate from 1 to {MAX_RATE}");
        let lasts = (1..=MAX_SECONDS).contains(&self.seconds) && self.warmup_seconds <= MAX_SECONDS;
        ensure!(lasts, "a run measures from 1 to {MAX_SECONDS} seconds");
        let bursts_in_time = self.burst.is_none_or(|burst| burst.at_second < self.seconds);
        ensure!(bursts_in_time, "the burst would start after the run has ended");
        Ok(())
    }

    /// How many *crews* share the work. Each draws some of the events, and has a producer and a consumer
    /// of some partitions. Only the rate decides it, so that all parts draw the same events.
    pub(super) fn crews(&self) -> usize {
        (self.rate / RATE_OF_A_CREW).clamp(1, MOST_CREWS) as usize
    }

    pub(super) fn total_seconds(&self) -> u64 {
        self.warmup_seconds + self.seconds
    }

    /// Whether a measured second starts or ends at this time.
    pub(super) fn is_measured_boundary(&self, second: u64) -> bool {
        (self.warmup_seconds..=self.total_seconds()).contains(&second)
    }

    /// How many events fall due in a second, counted from the start of the warm-up.
    pub(super) fn events_in(&self, second: u64) -> u64 {
        let bursting = self.burst.filter(|burst| {
            let since = second.checked_sub(self.warmup_seconds + burst.at_second);
            since.is_some_and(|since| since < burst.seconds)
        });
        bursting.map_or(self.rate, |burst| (self.rate as f64 * burst.factor) as u64)
    }
}

/// A time at a higher rate, written `FACTOR:SECONDS:AT`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// The rate is multiplied by this.
    pub factor: f64,
    /// How long it lasts.
    pub seconds: u64,
    /// When it starts, counted from the end of the warm-up.
    pub at_second: u64,
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Burst> {
        let parse = || {
            let [factor, seconds, at] = text.split(':').collect::<Vec<_>>().try_into().ok()?;
            let (factor, seconds) = (factor.parse().ok()?, seconds.parse().ok()?);
            Some(Burst { factor, seconds, at_second: at.parse().ok()? })
        };
        parse()
            .filter(|burst| (1.0..=100.0).contains(&burst.factor) && burst.seconds <= MAX_SECONDS)
            .context("write FACTOR:SECONDS:AT, such as 3:5:10, with a factor from 1 to 100")
    }
}

/// One of several machines that share a run, written `INDEX/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Which machine this is, from 0.
    pub index: usize,
    /// How many there are.
    pub count: usize,
}

impl Part {
    /// The only machine.
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    /// Whether this part sends a partition, numbered across the streams.
    pub(super) fn owns(self, partition: usize) -> bool {
        partition % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Part> {
        let parse = || {
            let (index, count) = text.split_once('/')?;
            Some(Part { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        parse()
            .filter(|part| part.index < part.count && part.count <= 64)
            .context("write INDEX/COUNT, from 0/4 to 3/4 for four machines; 64 at most")
    }
}
