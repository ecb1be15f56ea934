//! Where an event's time goes on its way through Kafka and the ledger, as `status` reports it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The last few seconds of the events that came through Kafka, by broker and by triple.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct KafkaTimes {
    /// In the order of their ids.
    pub brokers: Vec<BrokerTimes>,
    /// In the order of their brokers' ids.
    pub triples: Vec<TripleTimes>,
}

/// One broker's probes, and the partitions that it leads.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct BrokerTimes {
    /// Its id.
    pub broker: i32,
    /// The time that events spent in the partitions that it leads.
    #[serde(flatten)]
    pub split: TimeSplit,
    /// How long the slowest quarter of the probes that need no disk took.
    pub round_trip_ms: Option<f64>,
    /// How much longer the slowest quarter of the probes that wait for its fsyncs took.
    pub disk_wait_ms: Option<f64>,
    /// If the nodes agree that it is slow, the likely cause: `network`, `busy_host` or `disk`.
    pub slow: Option<String>,
}

/// The partitions that one set of brokers holds. Kafka waits for all of those that are in sync.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TripleTimes {
    /// Their ids. There are as many as the topics have replicas.
    pub brokers: Vec<i32>,
    /// The time that events spent in those partitions.
    #[serde(flatten)]
    pub split: TimeSplit,
}

/// The three parts of an event's latency. A part is absent if no recent event was timed in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TimeSplit {
    /// From a record's timestamp until the ledger had fetched it. It includes any difference
    /// between the producer's clock and the node's.
    pub before_ledger: Option<Percentiles>,
    /// From then until the ledger had its result.
    pub inside_ledger: Option<Percentiles>,
    /// From then until every in-sync replica had that result.
    pub until_published: Option<Percentiles>,
}

/// A summary of some durations.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Percentiles {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
}

impl TimeSplit {
    /// Each part with its name, in order.
    pub fn parts(&self) -> [(&'static str, Option<Percentiles>); 3] {
        [
            ("before_ledger", self.before_ledger),
            ("inside_ledger", self.inside_ledger),
            ("until_published", self.until_published),
        ]
    }

    fn take_worse(&mut self, other: &TimeSplit) {
        let own = [&mut self.before_ledger, &mut self.inside_ledger, &mut self.until_published];
        for (own, (_, other)) in own.into_iter().zip(other.parts()) {
            *own = own.iter().copied().chain(other).max_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms));
        }
    }
}

impl TripleTimes {
    /// Its brokers' ids, such as `3,4,5`.
    pub fn name(&self) -> String {
        self.brokers.iter().map(i32::to_string).collect::<Vec<_>>().join(",")
    }
}

impl KafkaTimes {
    /// Merges several nodes' reports. Where two time the same part, the one with the worse p99 counts.
    pub fn merged<'a>(reports: impl Iterator<Item = &'a KafkaTimes> + Clone) -> KafkaTimes {
        let mut brokers: Vec<_> = reports.clone().flat_map(|it| it.brokers.clone()).collect();
        brokers.sort_by_key(|it| it.broker);
        brokers.dedup_by(|other, kept| {
            let is_same = other.broker == kept.broker;
            if is_same {
                kept.split.take_worse(&other.split);
                kept.round_trip_ms = kept.round_trip_ms.or(other.round_trip_ms);
                kept.disk_wait_ms = kept.disk_wait_ms.or(other.disk_wait_ms);
                kept.slow = kept.slow.take().or(other.slow.take());
            }
            is_same
        });
        let mut triples: Vec<_> = reports.flat_map(|it| it.triples.clone()).collect();
        triples.sort_by(|a, b| a.brokers.cmp(&b.brokers));
        triples.dedup_by(|other, kept| {
            let is_same = other.brokers == kept.brokers;
            if is_same {
                kept.split.take_worse(&other.split);
            }
            is_same
        });
        KafkaTimes { brokers, triples }
    }
}
