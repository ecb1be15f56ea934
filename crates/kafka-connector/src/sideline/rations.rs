//! Keeps a sidelined broker a few seconds behind: near enough to return quickly, and never so near
//! that Kafka takes it back into sync, which it does as soon as one fetch reaches a log's end.
//!
//! Once in each window of Kafka's replication quota, the partitions that lag most are released by
//! their leaders, and the broker gets a rate that covers about a quarter of their lag.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_kafka::{BrokerId, Settings, TopicPartition};

use super::view::{FETCH_BYTES, WINDOW_SECONDS, WINDOWS, number};

/// A rate that one batch uses up for a whole window.
pub const NO_RATE: u64 = 1;

/// What a sidelined broker may fetch for now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ration {
    pub partitions: BTreeSet<TopicPartition>,
    pub bytes_per_second: u64,
}

impl Ration {
    pub const NONE: Ration = Ration { partitions: BTreeSet::new(), bytes_per_second: NO_RATE };

    /// The ration of a broker with these settings, whose partitions lag by so many bytes.
    pub fn of(lags: &BTreeMap<TopicPartition, u64>, settings: &Settings) -> Ration {
        // The quota is checked between fetches, and all partitions draw on it. So one that is quick
        // may take three shares and three fetches, and must still be behind.
        let fetch_bytes = number(settings, FETCH_BYTES);
        let margin = 3 * fetch_bytes;
        let share = lags.values().max().map_or(0, |worst| worst.saturating_sub(margin) / 4);
        if share <= fetch_bytes / 8 {
            return Ration::NONE;
        }
        let fed = lags.iter().filter(|(_, lag)| **lag >= margin + 3 * share);
        let partitions: BTreeSet<_> = fed.map(|(name, _)| name.clone()).collect();
        let bytes_per_second = partitions.len() as u64 * share / window(settings).as_secs().max(1);
        Ration { partitions, bytes_per_second }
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
