//! Who owns which rows and lanes. Every node computes the same answers from the same few numbers.

use std::ops::Range;

use ledgerline_api::Application;
use ledgerline_api::erased::{SLOTS, slot_of};
use serde::{Deserialize, Serialize};

use crate::schemas::TopicSchema;
use crate::{
    LaneId, Limits, NodeId, OutputId, OutputKind, OutputTopic, Partition, RangeId, RequestKey,
    ShardId, StreamRoute,
};

/// The most [lent epochs](Layout::lent_epochs). No more are ever open at once.
pub const MOST_LENT_EPOCHS: u8 = 32;

/// The shape of a ledger. The embedded ledger has one shard, one replica and one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// How many ranges the slots are split into: 1 to [`SLOTS`].
    pub shards: u16,
    /// How many nodes hold each shard; at least 1.
    pub replicas: u8,
    /// How many partitions the order log has; at least 1.
    pub lanes: u16,
    /// For each stream, the lane of its partition 0. Later partitions take the lanes in turn.
    pub first_lanes: Vec<u16>,
    /// The source partitions that were given another lane than that, for their load. They are sorted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved: Vec<(Partition, LaneId)>,
    /// How many more lanes earlier layouts had. They still exist, but get no batches.
    #[serde(default)]
    pub retired_lanes: u16,
    /// Every output that the ledger has had, sorted by id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outputs: Vec<OutputTopic>,
    /// The streams whose topics are not the usual ones, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub routes: Vec<StreamRoute>,
    /// The topics that are written in a schema.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schemas: Vec<TopicSchema>,
    /// Whether its number of shards has given timers to other lanes, which makes a new [deal](crate::dealing).
    /// A layout that was stored without it made none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub deals_timers: bool,
    /// An owner lends an epoch's rows once it has settled the epoch so many before it. A row
    /// that one of the epochs between them may write goes to the hub.
    #[serde(default = "usual_lent_epochs", skip_serializing_if = "are_usual_lent_epochs")]
    pub lent_epochs: u8,
    /// The bounds on an epoch's bytes. They belong to the protocol, and are not stored.
    #[serde(skip)]
    pub limits: Limits,
}

fn usual_lent_epochs() -> u8 {
    10
}

fn are_usual_lent_epochs(&lent_epochs: &u8) -> bool {
    lent_epochs == usual_lent_epochs()
}

impl Default for Layout {
    /// One node and one lane, for one stream.
    fn default() -> Layout {
        Layout {
            shards: 1,
            replicas: 1,
            lanes: 1,
            first_lanes: vec![0],
            moved: Vec::new(),
            retired_lanes: 0,
            outputs: Vec::new(),
            routes: Vec::new(),
            schemas: Vec::new(),
            deals_timers: false,
            lent_epochs: usual_lent_epochs(),
            limits: Limits::default(),
        }
    }
}

impl Layout {
    /// Deals the application's partitions evenly over the lanes.
    pub fn new(application: &Application, shards: u16, replicas: u8, lanes: u16) -> Layout {
        assert!((1..=SLOTS).contains(&shards) && replicas > 0 && lanes > 0);
        let mut dealt = 0;
        let first_lanes = application.streams().iter().map(|stream| {
            let first = dealt % u64::from(lanes);
            dealt += u64::from(stream.partitions);
            first as u16
        });
        let first_lanes = first_lanes.collect();
        let deals_timers = application.has_timers();
        Layout { shards, replicas, lanes, first_lanes, deals_timers, ..Layout::default() }
            .with_outputs_of(application)
    }

    /// Every shard, in order.
    pub fn all_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards).map(ShardId)
    }

    /// Every lane, in order.
    pub fn all_lanes(&self) -> impl Iterator<Item = LaneId> + use<> {
        (0..self.lanes).map(LaneId)
    }

    /// How many lanes the log servers hold, and how many partitions each `<stream>.posted` has.
    pub fn lanes_ever(&self) -> u16 {
        self.lanes.saturating_add(self.retired_lanes)
    }

    /// Every node, by shard and then by replica.
    pub fn all_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.all_shards().flat_map(|shard| self.nodes_of(shard))
    }

    /// The replicas of a shard.
    pub fn nodes_of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.replicas).map(move |replica| NodeId { shard, replica })
    }

    /// Whether the layout has such a node.
    pub fn contains(&self, node: NodeId) -> bool {
        node.shard.0 < self.shards && node.replica < self.replicas
    }

    /// Whether the layout has a lane for such a partition.
    pub fn knows(&self, partition: Partition) -> bool {
        match partition.output_id() {
            Some(id) => self.output(id).is_some_and(|it| partition.index < it.partitions),
            None => usize::from(partition.stream.0) < self.first_lanes.len(),
        }
    }

    /// Whether its numbers are in range. A layout that was read must be, before it is used.
    pub fn is_sound(&self) -> bool {
        (1..=SLOTS).contains(&self.shards)
            && self.replicas > 0
            && (1..=SLOTS).contains(&self.lanes)
            && self
                .moved
                .iter()
                .all(|(it, lane)| it.output == OutputKind::Results && lane.0 < self.lanes)
            && (1..=MOST_LENT_EPOCHS).contains(&self.lent_epochs)
            && self.has_sound_outputs()
    }

    /// The slots that a shard owns.
    pub fn slots_of(&self, shard: ShardId) -> Range<u16> {
        share_of_slots(shard.0, self.shards)
    }

    /// The shard that owns a slot.
    #[inline]
    pub fn owner_of_slot(&self, slot: u16) -> ShardId {
        ShardId((u32::from(slot) * u32::from(self.shards) / u32::from(SLOTS)) as u16)
    }

    /// The shard that owns a stored key.
    #[inline]
    pub fn owner_of(&self, key: &[u8]) -> ShardId {
        self.owner_of_slot(slot_of(key))
    }

    /// How many ranges the slots are cut into. Each shard has the same number. More ranges let more
    /// threads lend at once. Payloads are between shards, so they take no more messages.
    #[inline]
    pub fn ranges(&self) -> u16 {
        match self.shards {
            1 | 2 => 16,
            shards @ 3..=16 => 4 * shards,
            shards => shards,
        }
    }

    /// A shard's ranges, in order, each with its slots.
    pub fn ranges_of(&self, shard: ShardId) -> impl Iterator<Item = (RangeId, Range<u16>)> + use<> {
        let (all, each) = (self.ranges(), self.ranges() / self.shards);
        (shard.0 * each..(shard.0 + 1) * each).map(move |it| (RangeId(it), share_of_slots(it, all)))
    }

    /// The range that lends a stored key.
    #[inline]
    pub fn range_of(&self, key: &[u8]) -> RangeId {
        range_of_slot(slot_of(key), self.ranges())
    }

    /// The lane that orders a partition. Adding partitions moves none of the others. For the posted
    /// events of a retired lane, it is the lane whose sequencer publishes what is left of their results.
    pub fn lane_of(&self, partition: Partition) -> LaneId {
        if let Ok(index) = self.moved.binary_search_by_key(&partition, |(moved, _)| *moved) {
            return self.moved[index].1;
        }
        let first = match partition.output {
            OutputKind::Posted => 0,
            // Only lane 0 knows which epochs end in a checkpoint.
            OutputKind::Emitted if partition.output_id() == Some(OutputId::MARKERS) => 0,
            OutputKind::Emitted => partition.stream.0,
            OutputKind::Results => self.first_lanes[usize::from(partition.stream.0)],
        };
        LaneId(((u64::from(first) + u64::from(partition.index)) % u64::from(self.lanes)) as u16)
    }

    /// The lane that orders the requests with this key. Each lane has a range of slots.
    pub fn lane_of_key(&self, key: RequestKey) -> LaneId {
        LaneId((u32::from(key.slot()) * u32::from(self.lanes) / u32::from(SLOTS)) as u16)
    }

    /// The slots of the keys whose requests a lane orders.
    pub fn key_slots_of(&self, lane: LaneId) -> Range<u16> {
        share_of_slots(lane.0, self.lanes)
    }

    /// The lane that orders a shard's timers when they are due: its own, if it has any.
    pub fn lane_of_timers(&self, shard: ShardId) -> LaneId {
        self.lanes_of(shard).next().unwrap_or(LaneId(shard.0 % self.lanes))
    }

    /// The shard that fills a lane and publishes its results.
    pub fn sequencer_of(&self, lane: LaneId) -> ShardId {
        ShardId((u32::from(lane.0) * u32::from(self.shards) / u32::from(self.lanes)) as u16)
    }

    /// The lanes whose sequencer is `shard`; possibly none.
    pub fn lanes_of(&self, shard: ShardId) -> impl Iterator<Item = LaneId> + '_ {
        self.all_lanes().filter(move |&lane| self.sequencer_of(lane) == shard)
    }

    /// What one batch's declared keys may take before its later events wait to be declared on the hub.
    pub fn declared_bytes(&self) -> usize {
        self.limits.declared_bytes / usize::from(self.lanes)
    }

    /// The shard that runs the events which share rows.
    pub fn hub(&self) -> ShardId {
        ShardId(0)
    }
}

/// The range that has a slot, among so many [ranges](Layout::ranges).
#[inline]
pub fn range_of_slot(slot: u16, ranges: u16) -> RangeId {
    RangeId((u32::from(slot) * u32::from(ranges) / u32::from(SLOTS)) as u16)
}

/// The slots of one of so many even shares.
fn share_of_slots(share: u16, shares: u16) -> Range<u16> {
    let start = |share| (u32::from(share) * u32::from(SLOTS)).div_ceil(u32::from(shares)) as u16;
    start(share)..start(share + 1)
}
