//! What a node has seen of the traffic.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the traffic has been like.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The rejected events of this shard's lanes since the process started, by reason.
    pub rejections: BTreeMap<String, u64>,
    /// The epochs of the last two seconds, if there were any.
    pub recent_epochs: Option<RecentEpochs>,
    /// The keys of the whole ledger that were written most often of late, hottest first.
    pub hot_keys: Vec<HotKey>,
    /// The size of the sample that they come from.
    pub sampled_events: u64,
    /// The time since this process started, or last learned of a complete checkpoint.
    pub checkpoint_age_ms: u64,
}

/// How long epochs took, from their start to their results. The wait in a source is not included.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RecentEpochs {
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// Each stage's name and mean, in order.
    pub stages_ms: Vec<(String, f64)>,
    /// The mean number of events in an epoch, over all lanes.
    pub events: f64,
    /// The mean number of an epoch's events that ran on the hub. Only shard 0 knows it.
    pub largest_group: f64,
}

/// A key that many events write.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HotKey {
    /// Its table.
    pub table: String,
    /// The key, as in a row's URL.
    pub key: String,
    /// The share of sampled events that declared a write of it, from 0 to 1.
    pub share: f64,
}
