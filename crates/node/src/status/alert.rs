//! Conditions that need a person's attention, though the node goes on serving.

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
