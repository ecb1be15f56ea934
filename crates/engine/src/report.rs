//! What a replica tells about itself, for `status`, metrics and logs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use ledgerline_api::erased::{CalendarTime, LedgerTime, StreamId};
use ledgerline_protocol::{Epoch, LaneId, NodeId, OutputId, ShardId, SourceState, Standing, Step};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A replica's state at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// All duties up to this epoch are done.
    pub done: Epoch,
    /// For each of its lanes, the last epoch whose answers it has let out.
    pub released: Vec<(LaneId, Epoch)>,
    /// For some of those lanes, a later epoch that this build has answered in an earlier run, or may
    /// have if the replica has yet to read it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub answered_earlier: Vec<(LaneId, Epoch)>,
    /// The newest epoch known to have begun anywhere.
    pub begun: Epoch,
    /// The newest checkpoint known to be complete.
    pub complete: Epoch,
    /// The checkpoint that the state store holds.
    pub stored: Epoch,
    /// A digest of its executable.
    #[serde(default)]
    pub build: String,
    /// That of the build which the order log names, if it names one.
    #[serde(default)]
    pub named_build: Option<String>,
    /// How far it is from answering for the ledger.
    #[serde(default)]
    pub standing: Standing,
    /// Whether it finds that the named build cannot go on, and so asks its own to take over.
    #[serde(default)]
    pub wants_name: bool,
    /// Whether every shard has a node, and the ledger waits only for one build to have one of each.
    #[serde(default)]
    pub awaits_rollout: bool,
    /// The nodes that have said that they are about to stop, or that run another build.
    #[serde(skip)]
    pub unfit_spares: Vec<NodeId>,
    /// Whether it has heard from every shard, read its lanes to their ends, and keeps up. It also
    /// counts as caught up while it awaits a rollout, which would otherwise wait for it in turn.
    pub caught_up: bool,
    /// Whether new events are held back, for want of a checkpoint or of room for results.
    pub backpressure: bool,
    /// What it must keep until another checkpoint is complete.
    pub unsaved_bytes: u64,
    /// The lanes that it appends to at the moment.
    pub leading_lanes: Vec<u16>,
    /// Events that it has read from sources and that are not yet in the order log.
    pub queued_events: u64,
    /// The keys of posted requests that its lanes remember.
    pub remembered_keys: u64,
    /// Whether the checkpoint store had lost some of those when this replica started.
    #[serde(default)]
    pub lacks_keys: bool,
    /// How much of the room for new consumer groups is taken. Only lane 0's replicas know.
    #[serde(default)]
    pub groups_used_percent: usize,
    /// The streams of which its lanes have lately had batches without a sequence.
    #[serde(skip)]
    pub unsequenced: BTreeSet<StreamId>,
    /// Its lanes' posted events that have been answered since it started, and are not yet in Kafka.
    pub unpublished_posted: u64,
    /// What the oldest unfinished epoch waits for; empty if there is none.
    pub waiting_for: Vec<Wait>,
    /// How long that epoch has been open here.
    pub waiting_ms: u64,
    /// How many records its shard's partitions of each output have ever had.
    #[serde(skip)]
    pub emitted: BTreeMap<OutputId, u64>,
    /// Its shard's timers, if the application has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timers: Option<TimersReport>,
}

/// A shard's pending timers. Only the earliest are in memory, and only those are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimersReport {
    /// How many are in memory.
    pub pending: u64,
    /// Whether the state store may have others.
    pub has_more: bool,
    /// For how long the earliest has been due, by the ledger's calendar.
    pub overdue_ms: u64,
}

/// Something that an epoch lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// This lane's batch, from the order log.
    Batch(LaneId),
    /// The receipt for this lane's results, from the order log.
    Receipt(LaneId),
    /// This step's payload, from this shard.
    Payload(Step, ShardId),
    /// The state store, which must take in a checkpoint first.
    Ingestion,
    /// Rows from the state store.
    Rows,
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Wait::Batch(lane) => write!(f, "the batch of lane {lane} in the order log"),
            Wait::Receipt(lane) => {
                write!(f, "the receipt for the results of lane {lane} in the order log")
            }
            Wait::Payload(step, shard) => write!(f, "the {step:?} payload from shard {shard}"),
            Wait::Ingestion => f.write_str("the state store to take in a checkpoint"),
            Wait::Rows => f.write_str("rows from the state store"),
        }
    }
}

/// Something that moved an epoch on when it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// This replica's own cut of a lane's batch, once it had given up on the node that led the lane.
    Takeover(LaneId, NodeId),
    /// A lane's batch, which this node appended.
    Batch(LaneId, NodeId),
    /// The receipt for a lane's results.
    Receipt(LaneId),
    /// A payload, of which this node's copy came first.
    Payload(Step, NodeId),
    /// A job on this node's own threads.
    Job,
    /// Rows from the state store.
    Rows,
    /// The state store's word that it had taken in a checkpoint.
    Ingestion,
}

/// One epoch's passage through one replica. Times are on the clock given to the replica, and
/// `None` where it had no part in a stage.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    /// The epoch.
    pub epoch: Epoch,
    /// The ledger's time in it.
    pub time: LedgerTime,
    /// The calendar time in it.
    pub calendar: CalendarTime,
    /// Events of this shard's lanes.
    pub events: u32,
    /// The same by stream, with their rejections.
    pub streams: BTreeMap<String, StreamCounts>,
    /// How far the partitions of this shard's lanes have results.
    pub sources: Vec<SourceState>,
    /// If this shard samples the epoch, a few of its transactions: the keys that each writes.
    pub sample: Vec<Vec<Vec<u8>>>,
    /// Events of all lanes.
    pub all_events: u32,
    /// Events that ran on the hub. Only its shard knows.
    pub largest_group: u32,
    /// How many epochs may be lent at once.
    pub lent_epochs: u32,
    /// Whether a batch declared too many keys, so that the hub declared some of its events again.
    pub has_undeclared: bool,
    /// How many slices the hub ran after the first.
    pub later_slices: u32,
    /// How often the hub asked owners for rows.
    pub rounds: u32,
    /// On how many threads the hub ran it, if on several.
    pub parts: u8,
    /// How many times it asked for payloads.
    pub asked: u32,
    /// The bytes of batches that its lanes have read and skipped since the last epoch was done.
    pub skipped_bytes: u64,
    /// The longest time in which nothing came for it, and what came then.
    pub longest_wait: Option<(Awaited, Duration)>,
    /// For how long new events had waited for a checkpoint, if that ended while it was the oldest.
    pub held_back: Duration,
    /// When the replica learned that the epoch had begun.
    pub begun: Option<Duration>,
    /// When the last of its lanes' batches came back from the order log.
    pub logged: Option<Duration>,
    /// When they were all declared.
    pub declared: Option<Duration>,
    /// When every lane's keys were here.
    pub gathered: Option<Duration>,
    /// When its rows were in memory.
    pub fetched: Option<Duration>,
    /// When it lent them.
    pub lent: Option<Duration>,
    /// When the hub had all its events and rows.
    pub borrowed: Option<Duration>,
    /// When they had all come back.
    pub returned: Option<Duration>,
    /// When its lanes' results had their receipts, and left.
    pub answered: Option<Duration>,
}

/// Some events of one stream.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StreamCounts {
    /// How many there were.
    pub events: u32,
    /// How many of them were rejected, by reason.
    pub rejections: BTreeMap<String, u32>,
    /// How many of their results and emitted records did not fit their topics' schemas.
    pub misfits: u32,
}

impl StreamCounts {
    pub(crate) fn count_rejections(&mut self, reason: &str, count: u32) {
        match self.rejections.get_mut(reason) {
            Some(known) => *known += count,
            None => _ = self.rejections.insert(reason.into(), count),
        }
    }
}

/// A [sample](Trace::sample) has one transaction in so many at most, so many of them, and so many keys of each.
const SAMPLE_ONE_IN: usize = 32;
const SAMPLED_TRANSACTIONS: usize = 16;
pub(crate) const SAMPLED_KEYS: usize = 16;

/// The evenly spaced places of the transactions that an epoch samples, among so many.
pub(crate) fn sampled_places(epoch: Epoch, transactions: usize) -> impl Iterator<Item = usize> {
    let step = transactions.div_ceil(SAMPLED_TRANSACTIONS).max(SAMPLE_ONE_IN);
    (xxh3_64_with_seed(&[], epoch.0) as usize % step..transactions).step_by(step)
}
