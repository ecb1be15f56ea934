//! What a replica starts from: where every lane stands as of one epoch.

use std::collections::BTreeMap;

use ledgerline_api::erased::{CalendarTime, LedgerTime, StreamId};
use serde::{Deserialize, Serialize};

use crate::dealing::RetiredLane;
use crate::schemas::LaneSchemas;
use crate::topics::{ConsumerGroups, EarlierProducers};
use crate::{
    Claim, Decision, Epoch, KeyWindow, LaneId, Layout, Partition, Position, Replacement,
    StreamTopic,
};

/// All that is needed to resume after an epoch, apart from the tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The last epoch that the tables include.
    pub epoch: Epoch,
    /// Every lane, in order.
    pub lanes: Vec<LaneState>,
}

impl Checkpoint {
    /// Epoch 0. Partitions that `starts` leaves out begin at [`Position::START`].
    pub fn genesis(
        layout: &Layout,
        starts: impl IntoIterator<Item = (Partition, Position)>,
    ) -> Checkpoint {
        let lanes = layout.all_lanes().map(LaneState::empty).collect();
        let mut genesis = Checkpoint { epoch: Epoch(0), lanes };
        genesis.add_sources(layout, starts);
        genesis
    }

    /// The ledger's time in its last epoch. Rows that have expired by then are absent for good.
    pub fn time(&self) -> LedgerTime {
        self.lanes.first().map_or(LedgerTime::START, |lane| lane.time)
    }

    /// The calendar time in its last epoch.
    pub fn calendar(&self) -> CalendarTime {
        self.lanes.iter().map(|lane| lane.calendar).max().unwrap_or_default()
    }

    /// Says where the partitions of streams that are new at this checkpoint begin.
    pub fn add_sources(
        &mut self,
        layout: &Layout,
        starts: impl IntoIterator<Item = (Partition, Position)>,
    ) {
        for (partition, position) in starts {
            let lane = &mut self.lanes[usize::from(layout.lane_of(partition).0)];
            lane.source_mut(partition).position = position;
        }
    }

    /// Forgets all that refers to the offsets of a topic that is replaced at this checkpoint.
    pub fn replace_topic(&mut self, layout: &Layout, replacement: &Replacement) {
        let topic = replacement.topic;
        for lane in &mut self.lanes {
            let mut own = replacement.clone();
            own.origins.retain(|(partition, _)| layout.lane_of(*partition) == lane.lane);
            for SourceState { partition, position, .. } in &mut lane.sources {
                if topic == StreamTopic::Source(partition.stream) {
                    own.read_to.push((*partition, std::mem::take(position).offset));
                }
            }
            lane.decisions.retain(|decision| decision.topic() != topic);
            lane.replacements.retain(|earlier| earlier.topic != topic);
            lane.replacements.push(own);
        }
    }
}

/// Where a lane stands after one of its batches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneState {
    /// The lane.
    pub lane: LaneId,
    /// The configuration in which the lanes were last [dealt](crate::dealing) their partitions and keys.
    #[serde(default)]
    pub dealt_in: u32,
    /// The order log's offset just past that batch. Replay needs nothing before it.
    pub log_offset: i64,
    /// That batch's digest, which the next batch must name.
    pub digest: u64,
    /// The highest claim in the lane before that batch.
    #[serde(default, skip_serializing_if = "Claim::is_first")]
    pub claim: Claim,
    /// That batch's time. Lane 0's is the ledger's.
    pub time: LedgerTime,
    /// The latest calendar time in the lane up to that batch.
    #[serde(default, skip_serializing_if = "CalendarTime::is_unknown")]
    pub calendar: CalendarTime,
    /// The lane's partitions, sorted. One that is missing is at its start, with no results.
    pub sources: Vec<SourceState>,
    /// What operators have decided about those partitions, oldest first and without repeats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub decisions: Vec<Decision>,
    /// The consumer groups of the topics that the ledger serves. Only lane 0 has any.
    #[serde(default, skip_serializing_if = "ConsumerGroups::is_empty")]
    pub consumer_groups: ConsumerGroups,
    /// The topics that have been replaced, as far as that concerns this lane's partitions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replacements: Vec<Replacement>,
    /// How many events have been posted to each stream through this lane.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub posted: BTreeMap<StreamId, u64>,
    /// How many records those of its [outputs'](crate::outputs) partitions have that have any, sorted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub emitted: Vec<(Partition, u64)>,
    /// Which of the posted requests' keys it remembers.
    #[serde(default, skip_serializing_if = "KeyWindow::is_unused")]
    pub keys: KeyWindow,
    /// Once it serves native topics, the history that that batch was cut in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topics_history: Option<u32>,
    /// The [shift](crate::topics::Histories::shift) that that batch was cut with.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub topics_shift: u64,
    /// The same in all lanes, from the ledger's creation on.
    #[serde(default, skip_serializing_if = "EarlierProducers::is_empty")]
    pub earlier_producers: EarlierProducers,
    /// The schemas that its batches have carried.
    #[serde(default, skip_serializing_if = "LaneSchemas::is_empty")]
    pub schemas: LaneSchemas,
    /// The retired lanes whose results its sequencer publishes, and whose records it trims.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired: Vec<RetiredLane>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// How far one source partition has been ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// The partition.
    pub partition: Partition,
    /// Every record before this is in the order log.
    pub position: Position,
    /// How many records that is, and so how many results.
    pub results: u64,
}

impl LaneState {
    /// A lane before its first batch.
    pub fn empty(lane: LaneId) -> LaneState {
        LaneState { lane, ..LaneState::default() }
    }

    /// Tells a topic from earlier ones of its name: offsets from a configuration with a lower number
    /// than this are those of an earlier topic.
    pub fn topic_since(&self, topic: StreamTopic) -> u32 {
        self.replacements.iter().find(|it| it.topic == topic).map_or(0, |it| it.after + 1)
    }

    /// How many results each of the lane's partitions has, those of posted events and outputs included.
    pub fn result_counts(&self) -> impl Iterator<Item = (Partition, u64)> + Clone {
        let sources = self.sources.iter().map(|source| (source.partition, source.results));
        let retired = self.retired.iter().map(|it| (it.lane, &it.posted));
        let posted = [(self.lane, &self.posted)].into_iter().chain(retired);
        sources
            .chain(posted.flat_map(|(lane, counts)| {
                counts.iter().map(move |(&stream, &count)| (Partition::posted(stream, lane), count))
            }))
            .chain(self.emitted.iter().copied())
    }

    /// A partition's state, which is added if it is missing.
    pub fn source_mut(&mut self, partition: Partition) -> &mut SourceState {
        let found = self.sources.binary_search_by_key(&partition, |source| source.partition);
        let index = found.unwrap_or_else(|index| {
            let source = SourceState { partition, position: Position::START, results: 0 };
            self.sources.insert(index, source);
            index
        });
        &mut self.sources[index]
    }
}
