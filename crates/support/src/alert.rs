//! Conditions that need a person's attention, though the node goes on serving.

use ledgerline_protocol::Partition;
use ledgerline_publisher::Hold;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Something wrong with one partition or server. Unlike a problem, it leaves the node ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    /// A fixed name in snake case, which labels the metric `ledgerline_alert`.
    pub kind: String,
    /// What it is about, such as the partition `transfers-3`.
    pub subject: String,
    /// What happened, and what to do about it.
    pub message: String,
}

/// A results partition whose count of results cannot be proven, so that nothing is written to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeldResults {
    /// Its topic and number, such as `transfers.results-3`.
    pub name: String,
    /// The same, as the engine numbers it.
    #[schema(value_type = Object)]
    pub partition: Partition,
    /// Why it is held, and what is known of its count.
    #[schema(value_type = Object)]
    pub hold: Hold,
}

/// How far a replica was behind its partitions of one source, at the last look.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SourceLag {
    /// The source's topic.
    pub topic: String,
    /// Offsets that can be read and have no result yet.
    pub lag_events: u64,
    /// How long this node has seen the oldest of them wait. It is 0 until the second look.
    pub lag_ms: u64,
    /// The time until `retention.ms` lets Kafka delete that one, unless it is unlimited.
    pub retention_headroom_ms: Option<u64>,
}
