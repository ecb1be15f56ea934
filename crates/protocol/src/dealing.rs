//! Dealing the source partitions, the idempotency keys and the timers out to other lanes.
//!
//! It happens in the checkpoint that ends a configuration, so no replica ever knows two deals. Lanes
//! learn of that end too late to stop there. What they have logged beyond it has not run, and no
//! longer counts: sources are read again from the checkpoint, and gateways send their requests again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ledgerline_api::erased::StreamId;
use serde::{Deserialize, Serialize};

use crate::schemas::LaneSchemas;
use crate::{Checkpoint, KeyWindow, LaneId, LaneState, Layout, Partition, Replacement};

/// Where a lane stood when a layout with fewer lanes left it out. It goes on from there if a later
/// layout has it again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredLane {
    /// The lane.
    pub lane: LaneId,
    /// As [`LaneState::log_offset`].
    pub log_offset: i64,
    digest: u64,
    /// As [`LaneState::posted`]. Some of those results may have yet to be published.
    pub posted: BTreeMap<StreamId, u64>,
}

impl Checkpoint {
    /// Turns the lanes of the layout `before` into those of `layout`, which `configuration` has.
    pub fn deal_lanes(&mut self, before: &Layout, layout: &Layout, configuration: u32) {
        if layout.deals_as(before) {
            return;
        }
        let calendar = self.calendar();
        let (time, old) = (self.time(), std::mem::take(&mut self.lanes));
        let schemas = LaneSchemas::joined(old.iter().map(|it| &it.schemas));
        let mut ends = BTreeMap::new();
        for LaneState { lane, log_offset, digest, posted, retired, .. } in old.iter().cloned() {
            let own = RetiredLane { lane, log_offset, digest, posted };
            ends.extend(retired.into_iter().chain([own]).map(|end| (end.lane, end)));
        }
        for lane in layout.all_lanes() {
            let RetiredLane { log_offset, digest, posted, .. } =
                ends.remove(&lane).unwrap_or_default();
            let is_its = |partition| layout.lane_of(partition) == lane;
            let sources = old.iter().flat_map(|it| &it.sources).filter(|it| is_its(it.partition));
            let mut sources: Vec<_> = sources.copied().collect();
            sources.sort_by_key(|source| source.partition);
            let emitted = old.iter().flat_map(|it| &it.emitted).filter(|it| is_its(it.0));
            let mut emitted: Vec<_> = emitted.copied().collect();
            emitted.sort();
            emitted.retain(|_| !planted!("a-deal-forgets-the-outputs-counts"));
            let same = old.get(usize::from(lane.0));
            let decisions = old.iter().flat_map(|it| &it.decisions);
            let windows = old.iter().map(|it| (it, before.key_slots_of(it.lane)));
            self.lanes.push(LaneState {
                lane,
                dealt_in: configuration,
                log_offset,
                digest,
                claim: old.iter().map(|it| it.claim).max().unwrap_or_default(),
                time,
                calendar,
                sources,
                decisions: decisions.filter(|it| is_its(it.partition())).cloned().collect(),
                consumer_groups: same.map(|it| it.consumer_groups.clone()).unwrap_or_default(),
                replacements: replacements_among(&old, is_its),
                posted,
                emitted,
                keys: KeyWindow::inherited(windows, &layout.key_slots_of(lane), time),
                topics_history: old.iter().filter_map(|it| it.topics_history).max(),
                topics_shift: old.iter().map(|lane| lane.topics_shift).max().unwrap_or(0),
                earlier_producers: old
                    .iter()
                    .map(|lane| lane.earlier_producers)
                    .max()
                    .unwrap_or_default(),
                schemas: schemas.clone(),
                retired: Vec::new(),
            });
        }
        for end in ends.into_values().filter(|_| !planted!("a-retired-lane-is-forgotten")) {
            let publisher = layout.lane_of(Partition::posted(StreamId(0), end.lane));
            self.lanes[usize::from(publisher.0)].retired.push(end);
        }
    }
}

/// Every lane lists every replacement, each with the facts about its own partitions.
fn replacements_among(lanes: &[LaneState], is_its: impl Fn(Partition) -> bool) -> Vec<Replacement> {
    let gather = |&Replacement { topic, after, .. }| {
        let all = lanes.iter().flat_map(|lane| &lane.replacements).filter(|it| it.topic == topic);
        let origins = all.clone().flat_map(|it| &it.origins).filter(|it| is_its(it.0));
        let read_to = all.flat_map(|it| &it.read_to).filter(|it| is_its(it.0));
        let (origins, read_to) = (origins.copied().collect(), read_to.copied().collect());
        Replacement { topic, after, origins, read_to }
    };
    lanes[0].replacements.iter().map(gather).collect()
}

impl Layout {
    /// This layout as the successor of `running`. It keeps the lanes that it has no use for as retired
    /// ones, and with the same number of lanes it leaves every partition where it is.
    pub fn after(mut self, running: &Layout) -> Layout {
        self.keep_outputs_of(running);
        self.schemas.clone_from(&running.schemas);
        if self.shards == running.shards {
            self.deals_timers = running.deals_timers;
        }
        let moved = if self.lanes == running.lanes { running.moved.clone() } else { Vec::new() };
        Layout { retired_lanes: running.lanes_ever().saturating_sub(self.lanes), moved, ..self }
    }

    /// This layout with the source partitions dealt out by their numbers of recent events. The
    /// busiest go first, each to the idlest shard, and there to its idlest lane.
    pub fn balanced(self, events: &BTreeMap<Partition, u64>) -> Layout {
        let mut layout = Layout { moved: Vec::new(), ..self };
        let mut busy: Vec<_> = events.iter().filter(|(_, count)| **count > 0).collect();
        busy.sort_by_key(|(_, count)| Reverse(**count));
        let (mut of_shard, mut of_lane) = (BTreeMap::new(), BTreeMap::new());
        let mut moved = Vec::new();
        for (&partition, &count) in busy {
            let usual = layout.lane_of(partition);
            let load = |lane: &LaneId| {
                let shard = layout.sequencer_of(*lane);
                (of_shard.get(&shard).copied(), of_lane.get(lane).copied(), *lane != usual)
            };
            let lane = layout.all_lanes().min_by_key(load).unwrap_or(usual);
            *of_shard.entry(layout.sequencer_of(lane)).or_insert(0) += count;
            *of_lane.entry(lane).or_insert(0) += count;
            moved.extend((lane != usual).then_some((partition, lane)));
        }
        moved.sort();
        layout.moved = moved;
        layout
    }

    /// The most of these events that any one shard takes in.
    pub fn busiest_share(&self, events: &BTreeMap<Partition, u64>) -> u64 {
        let mut of_shard = BTreeMap::new();
        for (&partition, count) in events {
            *of_shard.entry(self.sequencer_of(self.lane_of(partition))).or_insert(0) += count;
        }
        of_shard.into_values().max().unwrap_or(0)
    }

    /// Whether every partition, key and timer keeps the lane that it had `before`.
    fn deals_as(&self, before: &Layout) -> bool {
        let moves_timers = self.deals_timers && self.shards != before.shards;
        (self.lanes, &self.moved) == (before.lanes, &before.moved) && !moves_timers
    }
}
