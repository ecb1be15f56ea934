//! What a node says about itself at `GET /v1/status`, and all nodes together at `/v1/overview`.

mod activity;
mod addressee;
pub mod credentials;
mod diagnosis;
mod disk;
mod flow;
mod groups;
mod order_log;
mod overview;
mod sinks;
mod spares;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use ledgerline_api::Application;
use ledgerline_engine::Report;
use ledgerline_mesh::MeshReport;
use ledgerline_protocol::{Epoch, NodeId};
use ledgerline_release::{Format, Release};
use ledgerline_state::StateStoreReport;
use ledgerline_support::{Alert, HeldResults, KafkaTimes, SourceLag};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::activity::{Activity, HotKey, RecentEpochs};
pub use self::addressee::{LEDGER_HEADER, accepted, addressed_to};
pub use self::diagnosis::stall;
pub(crate) use self::diagnosis::{cut_off, groups_alert, rollout_alert};
pub(crate) use self::disk::DiskTroubles;
pub use self::flow::Flow;
pub(crate) use self::groups::topic_offsets;
pub use self::groups::{CommittedOffsets, GroupLag, GroupLags, TopicLag};
pub use self::order_log::log_server_trouble;
pub use self::order_log::{LaneOverview, LogServerOverview, LogServerStatus};
pub use self::overview::{NodeOverview, Overview, Surveyor, listening};
pub use self::sinks::SinkStatus;
pub(crate) use self::sinks::SinkWatch;
pub use self::zones::ZoneOverview;
use crate::gateway::WindowReport;
use crate::listener::ListenerReport;

/// One node's state at one moment.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The node's name in the configuration file.
    pub name: String,
    /// The shard that it holds.
    pub shard: u16,
    /// Which of the shard's replicas it is.
    pub replica: u8,
    /// The release of Ledgerline that it runs, and its build.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub release: Option<Release>,
    /// The format that it stores in, while it has a replica.
    #[serde(default)]
    #[schema(value_type = Option<u32>)]
    pub format: Option<Format>,
    /// The application that it runs.
    pub application: String,
    /// The versions of it that the binary holds, newest first.
    pub versions: Vec<u32>,
    /// The version that its replica runs, while there is one.
    pub version: Option<u32>,
    /// That replica's configuration, which rises with each reconfiguration.
    pub configuration: Option<u32>,
    /// How far it is with a proposed configuration that has a part for it.
    #[schema(value_type = Option<Object>)]
    pub preparation: Option<Preparation>,
    /// What it is doing.
    pub phase: Phase,
    /// How long its process has run.
    pub uptime_ms: u64,
    /// Events of its shard's lanes that this process has seen through, replayed ones included.
    pub events: u64,
    /// How many of them were rejected.
    pub rejected_events: u64,
    /// What the traffic has been like.
    pub activity: Activity,
    /// How much posted work it has let in, and how much waits.
    #[serde(default)]
    pub admission: WindowReport,
    /// Its Kafka clients, if the ledger serves its own topics.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listener: Option<ListenerReport>,
    /// By native topic and partition, the offset after the newest record that this node holds.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub topic_ends: BTreeMap<String, BTreeMap<u32, u64>>,
    /// The same for the oldest record's offset.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub topic_starts: BTreeMap<String, BTreeMap<u32, u64>>,
    /// For each output and change feed, how many records this shard's partitions have ever had.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub output_records: BTreeMap<String, u64>,
    /// How far the ledger's backups reach.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub backups: Vec<crate::backup::BackupStatus>,
    /// How far the sinks' copies of the tables are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sinks: Vec<SinkStatus>,
    /// What a backup's follower needs to renew this node's lease, if the ledger has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lease: Option<crate::backup::LeaseRequest>,
    /// How far it is behind each source that its shard reads, on a cluster.
    pub sources: Vec<SourceLag>,
    /// The brokers' probes, and where the time of the events that it reads from Kafka goes.
    pub kafka: KafkaTimes,
    /// What needs a person's attention, each with its cure.
    pub problems: Vec<String>,
    /// What needs attention too, but does not keep the node from serving.
    pub alerts: Vec<Alert>,
    /// The results partitions that wait for `results release`.
    pub held_results: Vec<HeldResults>,
    /// Why its last look at the checkpoint store, or its last upload, failed. It stays ready, as
    /// events do not wait for that.
    pub checkpoint_store_error: Option<String>,
    /// How much of the last 10 s or so its checkpoints, restores and deletions spent waiting for
    /// their disk. From 60 on, `status` says that the disk is the limit.
    pub disk_busy_percent: u8,
    /// The replica's progress, while there is one.
    #[schema(value_type = Option<Object>)]
    pub engine: Option<Report>,
    /// The local tables and their cache.
    #[schema(value_type = Option<Object>)]
    pub state_store: Option<StateStoreReport>,
    /// The connections to peers, on a cluster.
    #[schema(value_type = Option<Object>)]
    pub mesh: Option<MeshReport>,
    /// The log servers that do not answer this node.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_log_servers: Vec<String>,
}

impl Status {
    pub(crate) fn new(name: &str, node: NodeId, application: &Arc<Application>) -> Status {
        Status {
            name: name.into(),
            shard: node.shard.0,
            replica: node.replica,
            release: None,
            format: None,
            application: application.name().into(),
            versions: application.versions().map(|it| it.version()).collect(),
            version: None,
            configuration: None,
            preparation: None,
            phase: Phase::Starting,
            uptime_ms: 0,
            events: 0,
            rejected_events: 0,
            activity: Activity::default(),
            admission: WindowReport::default(),
            listener: None,
            topic_ends: BTreeMap::new(),
            topic_starts: BTreeMap::new(),
            output_records: BTreeMap::new(),
            backups: Vec::new(),
            sinks: Vec::new(),
            lease: None,
            sources: Vec::new(),
            kafka: KafkaTimes::default(),
            problems: Vec::new(),
            alerts: Vec::new(),
            held_results: Vec::new(),
            checkpoint_store_error: None,
            disk_busy_percent: ledgerline_support::disk::busy_percent(),
            engine: None,
            state_store: None,
            mesh: None,
            silent_log_servers: Vec::new(),
        }
    }

    /// Whether clients should be sent to this node.
    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Serving && self.problems.is_empty()
    }
}

/// What this process runs.
pub async fn own_release() -> Option<Release> {
    // Once the build is known, asking for it does not block.
    crate::poison::build().await.ok().map(|_| Release::own())
}

/// How far a node is with a proposed configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preparation {
    /// The configuration's number.
    pub configuration: u32,
    /// How far it is.
    pub stage: Stage,
    /// The node's build, unless it cannot read its own file.
    pub build: Option<String>,
    /// Whether it is failing because its disk has no room for its new slots.
    #[serde(default)]
    pub lacks_room: bool,
}

/// A step in getting ready for a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It is loading its new slots.
    Loading {
        /// The size of what it has so far.
        bytes: u64,
    },
    /// It is filling their cache.
    Warming,
    /// It has its new slots as of this checkpoint; `None` if it keeps those that it has.
    Ready(Option<Epoch>),
    /// It cannot get ready, for this reason, and keeps trying.
    Failing(String),
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Stage::Loading { bytes } => write!(f, "loading its tables, {} MiB so far", bytes >> 20),
            Stage::Warming => f.write_str("warming its cache"),
            Stage::Ready(_) => f.write_str("ready"),
            Stage::Failing(reason) => f.write_str(reason),
        }
    }
}

/// A stage in a node's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is finding its ledger, or loading the starting tables.
    Starting,
    /// It has no part in the ledger, and waits for `layout apply` to give it one.
    Standby,
    /// It is bringing its tables to the newest complete checkpoint.
    Restoring,
    /// It is replaying the order log, or waiting to hear from another shard.
    CatchingUp,
    /// It keeps up with the ledger.
    Serving,
    /// The engine's thread did not answer in time.
    Unresponsive,
    /// It is shutting down.
    Stopping,
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Phase::Starting => "starting",
            Phase::Standby => "standing by",
            Phase::Restoring => "restoring",
            Phase::CatchingUp => "catching up",
            Phase::Serving => "serving",
            Phase::Unresponsive => "unresponsive",
            Phase::Stopping => "stopping",
        })
    }
}
