//! Whether results flow.

use std::collections::BTreeMap;

use ledgerline_engine::Wait;
use serde::Serialize;
use utoipa::ToSchema;

use super::spares::{Lack, Lost, crews};
use super::{LaneOverview, LogServerOverview, NodeOverview, Status};

pub(super) const KAFKA_ALERT: &str = "kafka_unavailable";
const SCHEMA_ALERT: &str = "schema_awaited";
const KEYS_ALERT: &str = "stored_keys_lost";
/// Alerts which say that some partition's events or results wait.
pub(super) const HOLDING_ALERTS: [&str; 15] = [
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
    KEYS_ALERT,
    SCHEMA_ALERT,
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
        if !lanes.iter().all(|lane| lane.takes_batches(servers)) {
            return Flow::Stopped("the order log cannot take batches".into());
        }
        let working = match crews(nodes, lanes, &Lost::default()) {
            Ok(working) => working,
            Err(Lack::Node(first)) => {
                return Flow::Stopped(Lack::Node(culprit(nodes).unwrap_or(first)).to_string());
            }
            Err(lack @ Lack::Contest) => return Flow::Partial(lack.to_string()),
            Err(lack) => return Flow::Stopped(lack.to_string()),
        };
        let mut shards = BTreeMap::<u16, Vec<&Status>>::new();
        working.iter().for_each(|status| shards.entry(status.shard).or_default().push(status));
        // One replica without a trouble is enough for its shard.
        let shard_where_all = |has_trouble: &dyn Fn(&Status) -> bool| {
            let mut troubled = shards.iter().filter(|(_, it)| it.iter().all(|it| has_trouble(it)));
            troubled.next().map(|(shard, _)| *shard)
        };
        let awaits_rollout = |it: &Status| it.engine.as_ref().is_some_and(|it| it.awaits_rollout);
        if shard_where_all(&awaits_rollout).is_some() {
            return Flow::Stopped(Lack::Build.to_string());
        }
        if let Some(shard) = shard_where_all(&Status::holds_events_back) {
            return Flow::Partial(format!(
                "shard {shard} holds new events back until a checkpoint is complete or results are \
                 published"
            ));
        }
        if let Some(shard) = shard_where_all(&|it| it.has_alert(&[KAFKA_ALERT])) {
            return Flow::Partial(format!("shard {shard} waits for Kafka"));
        }
        // Only the replica that cuts a lane's batches need ask the registry.
        let awaits_schema = |status: &Status| status.has_alert(&[SCHEMA_ALERT]);
        let leads = |status: &Status| status.engine.iter().any(|own| !own.leading_lanes.is_empty());
        let leader = working.iter().find(|status| leads(status) && awaits_schema(status));
        if let Some(shard) = leader.map(|status| status.shard).or(shard_where_all(&awaits_schema)) {
            return Flow::Partial(format!("shard {shard} waits for the schema registry"));
        }
        if let Some(shard) = shard_where_all(&|status| status.has_alert(&[KEYS_ALERT])) {
            return Flow::Partial(format!("shard {shard} runs no new request with a key"));
        }
        match shard_where_all(&|it| it.has_alert(&HOLDING_ALERTS)) {
            Some(shard) => Flow::Partial(format!("some partition of shard {shard} is held")),
            None => Flow::Flowing,
        }
    }
}

impl Status {
    pub(super) fn has_alert(&self, kinds: &[&str]) -> bool {
        self.alerts.iter().any(|alert| kinds.contains(&alert.kind.as_str()))
    }

    pub(super) fn holds_events_back(&self) -> bool {
        self.engine.as_ref().is_some_and(|engine| engine.backpressure)
    }
}

/// How near a node is to being ready.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    Silent,
    WithoutReplica,
    Unready,
    AwaitsAnotherShard,
    Ready,
}

/// The shard whose best node is worst off. One shard that is down makes all the others unready.
fn culprit(nodes: &[NodeOverview]) -> Option<u16> {
    let mut best = BTreeMap::new();
    for node in nodes {
        let health = match node.status.as_ref().map(|status| &status.engine) {
            _ if node.ready => Health::Ready,
            None => Health::Silent,
            Some(None) => Health::WithoutReplica,
            Some(Some(engine)) => match engine.waiting_for.first() {
                Some(Wait::Payload(..)) => Health::AwaitsAnotherShard,
                _ => Health::Unready,
            },
        };
        let known = best.entry(node.shard).or_insert(health);
        *known = health.max(*known);
    }
    best.into_iter().min_by_key(|&(_, health)| health).map(|(shard, _)| shard)
}
