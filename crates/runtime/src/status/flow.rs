//! Whether results flow, and whether they would go on flowing through a node's restart.

use std::collections::BTreeMap;

use serde::Serialize;
use utoipa::ToSchema;

use super::{LaneOverview, LogServerOverview, NodeOverview, Status};

const KAFKA_ALERT: &str = "kafka_unavailable";
/// Alerts which say that some partition's events or results wait.
const HOLDING_ALERTS: [&str; 13] = [
    "open_transaction",
    crate::poison::ALERT,
    "results_held",
    "results_refused",
    "source_damaged",
    "source_deleted",
    "source_gap",
    "source_restored",
    "source_transaction_unsafe",
    "source_unreadable",
    "source_unsupported",
    "topic_lost",
    KAFKA_ALERT,
];

/// Whether an event that came now would get its result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case", tag = "state", content = "reason")]
pub enum Flow {
    /// Every event would.
    Flowing,
    /// Some would wait, for this reason.
    Partial(String),
    /// All would wait, for this reason.
    Stopped(String),
}

impl Flow {
    /// Takes the lanes that the layout uses.
    pub(super) fn of(
        nodes: &[NodeOverview],
        servers: &[LogServerOverview],
        lanes: &[LaneOverview],
    ) -> Flow {
        if !lanes.iter().all(|lane| lane.can_spare(|_| false, servers)) {
            return Flow::Stopped("the order log cannot take batches".into());
        }
        let mut shards = BTreeMap::<u16, Vec<&Status>>::new();
        for node in nodes {
            shards.entry(node.shard).or_default().extend(node.status.iter().filter(|_| node.ready));
        }
        // One replica without a trouble is enough for its shard.
        let shard_where_all = |has_trouble: &dyn Fn(&Status) -> bool| {
            let mut troubled = shards.iter().filter(|(_, it)| it.iter().all(|it| has_trouble(it)));
            troubled.next().map(|(shard, _)| *shard)
        };
        if let Some(shard) = shard_where_all(&|_| false) {
            return Flow::Stopped(format!("shard {shard} has no ready node"));
        }
        let awaits_rollout = |it: &Status| it.engine.as_ref().is_some_and(|it| it.awaits_rollout);
        if shard_where_all(&awaits_rollout).is_some() {
            return Flow::Stopped("no build runs in every shard".into());
        }
        let holds_back = |it: &Status| it.engine.as_ref().is_some_and(|it| it.backpressure);
        if let Some(shard) = shard_where_all(&holds_back) {
            return Flow::Partial(format!(
                "shard {shard} holds new events back until a checkpoint is complete or results are \
                 published"
            ));
        }
        if let Some(shard) = shard_where_all(&|it| it.has_alert(&[KAFKA_ALERT])) {
            return Flow::Partial(format!("shard {shard} waits for Kafka"));
        }
        match shard_where_all(&|it| it.has_alert(&HOLDING_ALERTS)) {
            Some(shard) => Flow::Partial(format!("some partition of shard {shard} is held")),
            None => Flow::Flowing,
        }
    }
}

impl Status {
    fn has_alert(&self, kinds: &[&str]) -> bool {
        self.alerts.iter().any(|alert| kinds.contains(&alert.kind.as_str()))
    }
}

/// Whether this node could come back from a restart, and a sibling would do all its work meanwhile.
pub(super) fn is_safe_to_restart(node: &NodeOverview, nodes: &[NodeOverview]) -> bool {
    let uses_store = |it: &NodeOverview| {
        it.status.as_ref().is_some_and(|status| status.checkpoint_store_error.is_none())
    };
    let stands_in = |other: &NodeOverview| {
        (other.shard == node.shard && other.name != node.name && other.ready && uses_store(other))
            && other.status.as_ref().is_some_and(|it| !it.has_alert(&[KAFKA_ALERT]))
    };
    let mut statuses = nodes.iter().flat_map(|it| &it.status);
    let is_store_damaged = statuses.any(|it| it.has_alert(&[crate::checkpoint::DAMAGE_ALERT]));
    uses_store(node) && !is_store_damaged && nodes.iter().any(stands_in)
}
