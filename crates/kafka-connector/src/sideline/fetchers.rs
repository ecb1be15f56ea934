//! Changing a broker's number of fetcher threads so that certain partitions move to another thread.
//!
//! A busy partition that stays on its thread escapes a kick: the answer to the fetch in flight tells
//! the broker that it is up to date again.

use ledgerline_kafka::{BrokerSettings, Edit, TopicPartition};

use super::entries::{FETCHERS, OURS};

/// Hardly any partition is on the same thread under every count up to this one.
const ENOUGH_THREADS: u32 = 16;

/// A broker's number of fetcher threads for each leader.
///
/// Our value says how to undo it. It has two leading zeros for each thread that we have added, and one
/// more if it stands in for a value that an operator had set on the same broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fetchers {
    count: u32,
    original: u32,
    was_overridden: bool,
}

impl Fetchers {
    pub fn of(settings: &BrokerSettings) -> Option<Fetchers> {
        let count: u32 = settings.effective.get(FETCHERS)?.parse().ok()?;
        let written = settings.overrides.get(FETCHERS);
        let ours = written.filter(|it| it.starts_with(OURS));
        let zeros = ours.map(|it| it.bytes().take_while(|digit| *digit == b'0').count() as u32);
        // The count in effect follows the written one only after a moment, and may not after a restart.
        let meant = ours.map_or(Some(count), |it| it.parse().ok())?;
        let original = meant.saturating_sub(zeros.unwrap_or(0) / 2).max(1);
        let was_overridden = zeros.map_or(written.is_some(), |zeros| zeros % 2 == 1);
        Some(Fetchers { count, original, was_overridden })
    }

    /// How many threads we have added.
    pub fn added(self) -> u32 {
        self.count.saturating_sub(self.original)
    }

    /// Kafka lets one change halve or double the count at most.
    fn least(self) -> u32 {
        self.count.div_ceil(2).max(self.original)
    }

    /// The edit that moves the most of these partitions. If some must stay, it makes the count as large
    /// as it can, which gives the next kick more to choose from.
    pub fn moving<'a>(self, partitions: impl Iterator<Item = &'a TopicPartition>) -> Option<Edit> {
        let hashes: Vec<_> = partitions.map(kafkas_hash).collect();
        let most = (2 * self.count).min(ENOUGH_THREADS.max(2 * self.original));
        let cost = |count: &u32| match hashes
            .iter()
            .filter(|it| *it % count == *it % self.count)
            .count()
        {
            0 => (0, *count),
            staying => (staying, most - count),
        };
        let count = (self.least()..=most).filter(|it| *it != self.count).min_by_key(cost)?;
        Some(self.change_to(count))
    }

    /// The next edit on the way back to the original count.
    pub fn lower(self) -> Edit {
        self.change_to(self.least())
    }

    /// A broker that restarts with such a count refuses it, and its other dynamic settings with it.
    pub fn is_over_double(self) -> bool {
        self.count > 2 * self.original
    }

    fn change_to(self, count: u32) -> Edit {
        let zeros = 2 * (count - self.original) + u32::from(self.was_overridden);
        match (count == self.original, self.was_overridden) {
            (true, false) => Edit::Delete,
            (true, true) => Edit::Set(count.to_string()),
            (false, _) => Edit::Set(format!("{}{count}", "0".repeat(zeros as usize))),
        }
    }
}

/// A broker gives a partition to the thread whose number is this, modulo the count.
fn kafkas_hash(partition: &TopicPartition) -> u32 {
    let parts = partition.topic.bytes().map(i32::from).chain([partition.index]);
    parts.fold(0, |hash: i32, part| hash.wrapping_mul(31).wrapping_add(part)).unsigned_abs()
}
