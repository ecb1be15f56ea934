//! Keeps a sidelined broker a few seconds behind: near enough to return quickly, and never so near
//! that Kafka takes it back into sync, which it does as soon as one fetch reaches a log's end.
//!
//! The usual ration is one *round.* When the broker's quota is clear, all its fetcher threads are waiting
//! at the leaders, which then release the partitions that lag by more than a fetch. Each thread gets one
//! answer, which uses up the quota for another window. So no partition can overshoot.
//!
//! When rounds fall short, as under heavy traffic or over a slow network, partitions are fed in *bulk,* at a
//! rate that covers a third of their lag. They share that rate, so one may overshoot if it is far quicker
//! than the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Settings, TopicPartition};

use super::view::{FETCH_BYTES, WINDOW_SECONDS, WINDOWS, number};

/// A rate that one batch uses up for a whole window.
pub const NO_RATE: u64 = 1;
/// How long a round's partitions stay released, and how long after a window the next round begins.
pub const ROUND: Duration = Duration::from_millis(200);
const BULK_FROM_FETCHES: u64 = 5;

/// What a sidelined broker may fetch for now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ration {
    pub partitions: BTreeSet<TopicPartition>,
    pub bytes_per_second: u64,
}

impl Ration {
    pub const NONE: Ration = Ration { partitions: BTreeSet::new(), bytes_per_second: NO_RATE };

    /// Whether this is a round, or nothing.
    pub fn is_one_fetch(&self) -> bool {
        self.bytes_per_second == NO_RATE
    }

    /// The ration that follows this one, for a broker whose partitions lag by so many bytes.
    pub fn then(&self, lags: &BTreeMap<TopicPartition, u64>, own: &Settings) -> Ration {
        let fetch_bytes = number(own, FETCH_BYTES);
        let lagging = |bytes| lags.iter().filter(move |it| *it.1 >= bytes).map(|it| it.0.clone());
        if lagging(BULK_FROM_FETCHES * fetch_bytes).next().is_some() {
            // A partition that takes three shares and two fetches must still be behind. Of the lags from
            // which we could feed them, we choose the one that moves the most bytes.
            let share = |least: u64| least.saturating_sub(2 * fetch_bytes) / 3;
            let bytes = |least: &u64| lagging(*least).count() as u64 * share(*least);
            let least = lags.values().copied().max_by_key(bytes).unwrap_or_default();
            let bytes_per_second = bytes(&least) / window(own).as_secs().max(1);
            Ration { partitions: lagging(least).collect(), bytes_per_second }
        } else if *self == Ration::NONE {
            Ration { partitions: lagging(fetch_bytes * 3 / 2).collect(), ..Ration::NONE }
        } else {
            Ration::NONE
        }
    }
}

/// For how long a broker counts fetched bytes against its rate.
pub fn window(settings: &Settings) -> Duration {
    Duration::from_secs(number(settings, WINDOWS) * number(settings, WINDOW_SECONDS))
}

/// Turns a lag in offsets into bytes. Replicas cut their segments in different places, so after the
/// first deletion their sizes cannot be compared.
#[derive(Debug, Default)]
pub struct Growth {
    /// The leader, and its log's end and size when we first looked.
    first: BTreeMap<TopicPartition, (BrokerId, i64, i64)>,
}

impl Growth {
    /// The bytes in the last `offsets` of a log that now has this end and size.
    pub fn bytes_in(
        &mut self,
        partition: &TopicPartition,
        now @ (leader, end, size): (BrokerId, i64, i64),
        offsets: i64,
    ) -> u64 {
        let first = self.first.entry(partition.clone()).or_insert(now);
        if first.0 != leader || first.1 > end || first.2 > size {
            *first = now;
        }
        // A log that has not grown since may lag too. Its average is too low after deletions, which is safe.
        let recent = (size - first.2).checked_div(end - first.1);
        let per_offset = recent.or(size.checked_div(end)).unwrap_or(0);
        per_offset.saturating_mul(offsets).max(0) as u64
    }
}
