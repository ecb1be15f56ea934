//! Outputs: the records that transactions emit, and the change feed.
//!
//! ```text
//! hub --HubOutcomes--> sequencer --Emit--> holder --Count--> lane 0's sequencer
//!  `capture`             `parcels`           `merge`           `markers`
//! ```
//!
//! Each partition of an output is dealt to a lane, whose sequencer is its *holder*. Any transaction may
//! have a record for it. So once a batch has its receipt, its sequencer sends every holder a payload,
//! even an empty one. A holder joins an epoch's payloads in lane order, which is the serial order, and
//! numbers the records. From there on they are published and saved as results are.
//!
//! An epoch stays open until its records are numbered, so a checkpoint has every partition's count.
//! Without outputs there are no holders, and none of this happens.

pub(crate) mod capture;
mod envelope;
mod expiring;
mod markers;
mod merge;
pub(crate) mod parcels;

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    Checkpoint, Epoch, LaneId, LaneState, Layout, Malformed, Name, OutputId, Partition, Payload,
    Results, ShardId, Spillable, Step,
};

pub use self::expiring::{ExpiringRows, SortedStore};
use self::markers::Markers;
pub(crate) use self::merge::Merged;
use crate::exchange::Gather;
use crate::jobs::Product;
use crate::shard::Shard;
use crate::{Setup, Stop, Trace};

/// The shards that hold a partition of any of these outputs, as far as they are on.
fn holders(layout: &Layout, is_meant: impl Fn(OutputId) -> bool) -> BTreeSet<ShardId> {
    let outputs = layout.live_outputs().filter(|output| is_meant(output.id));
    let partitions = outputs.flat_map(|output| output.all_partitions().take(layout.lanes.into()));
    partitions.map(|partition| layout.sequencer_of(layout.lane_of(partition))).collect()
}

/// A shard's work as a holder.
pub(crate) struct Outputs {
    epochs: BTreeMap<Epoch, Duties>,
    /// The last epoch whose records are numbered, and the last that has had its marker.
    numbered: Epoch,
    marked: Epoch,
    /// How many records each of its partitions has been given, and how many in done epochs.
    counts: BTreeMap<Partition, u64>,
    done_counts: BTreeMap<Partition, u64>,
    /// The shards that hold a feed.
    feed_holders: BTreeSet<ShardId>,
    markers: Option<Markers>,
    /// Whether it holds the feed of a table that expires. Its epochs are then merged one at a time,
    /// and each job borrows `expiring`.
    has_expiring_feed: bool,
    pub expiring: Option<ExpiringRows>,
}

struct Duties {
    stage: Stage,
    /// The feeds' reports, if this shard writes the markers.
    reports: Option<Gather>,
}

enum Stage {
    /// For each lane, its slices so far, and the next one if there is another.
    Gathering(Vec<(Vec<Spillable>, Option<Gather>)>),
    Merging,
    /// They have their numbers once [`Outputs::numbered`] has reached their epoch.
    Merged(Vec<Results>),
}

impl Outputs {
    /// `None` if the shard has nothing to do with outputs.
    pub fn new(checkpoint: &Checkpoint, shard: &Shard) -> Option<Outputs> {
        let (setup, this) = (&shard.context.setup, shard.context.shard());
        let layout = &setup.layout;
        let lanes = checkpoint.lanes.iter().filter(|it| layout.sequencer_of(it.lane) == this);
        let counts = BTreeMap::from_iter(lanes.flat_map(|lane| &lane.emitted).copied());
        let marks = holders(layout, |id| id == OutputId::MARKERS).contains(&this);
        holders(layout, |_| true).contains(&this).then(|| Outputs {
            epochs: BTreeMap::new(),
            numbered: checkpoint.epoch,
            marked: checkpoint.epoch,
            done_counts: counts.clone(),
            counts,
            feed_holders: holders(layout, |id| id.table().is_some()),
            markers: marks.then(|| Markers::new(checkpoint)),
            has_expiring_feed: !ExpiringRows::tables((&setup.application, layout), this).is_empty(),
            expiring: None,
        })
    }

    /// How many records this shard's partitions of each output have had in done epochs.
    pub fn emitted(&self) -> BTreeMap<OutputId, u64> {
        let mut totals = BTreeMap::new();
        for (partition, count) in &self.done_counts {
            partition.output_id().inspect(|id| *totals.entry(*id).or_default() += count);
        }
        totals
    }

    /// An epoch has begun and fits into the window.
    pub fn open(&mut self, epoch: Epoch, shard: &mut Shard) {
        let lanes = shard.context.layout().all_lanes();
        let lanes = lanes.map(|lane| (Vec::new(), Some(await_slice((epoch, lane), 0, shard))));
        let stage = Stage::Gathering(lanes.collect());
        let reports = self.feed_holders.iter().map(|&from| report_name(epoch, from, shard));
        let reports = Vec::from_iter(reports);
        let reports = self.markers.is_some().then(|| shard.gather(reports));
        self.epochs.insert(epoch, Duties { stage, reports });
    }

    /// Payloads may have arrived for an epoch.
    pub fn handle_payloads(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        self.merge(epoch, shard)?;
        self.mark(shard)
    }

    fn merge(&mut self, epoch: Epoch, shard: &mut Shard) -> Result<(), Stop> {
        let Some(Duties { stage, .. }) = self.epochs.get_mut(&epoch) else { return Ok(()) };
        let Stage::Gathering(lanes) = stage else { return Ok(()) };
        for (lane, (slices, next)) in (0..).map(LaneId).zip(&mut *lanes) {
            while let Some(body) = shard.exchange.collect(next).and_then(|mut all| all.pop()) {
                let end = body.len().checked_sub(1).ok_or(Malformed("it is empty"))?;
                slices.push(body.slice(0..end));
                if body.part(end..end + 1) != [0] && !planted!("later-slices-of-emits-are-lost") {
                    *next = Some(await_slice((epoch, lane), slices.len() as u32, shard));
                }
            }
        }
        let is_in_turn = epoch == self.numbered.next() || !self.has_expiring_feed;
        if !is_in_turn || lanes.iter().any(|(_, next)| next.is_some()) {
            return Ok(());
        }
        if planted!("lanes-emit-in-the-wrong-order") {
            lanes.reverse();
        }
        let bodies = lanes.drain(..).flat_map(|(slices, _)| slices);
        let bodies = Vec::from_iter(bodies.filter(|body| !body.is_empty()));
        if bodies.is_empty() && !self.has_expiring_feed {
            return self.handle_merged(epoch, Merged { pieces: Vec::new(), expiring: None }, shard);
        }
        *stage = Stage::Merging;
        let rows = || self.expiring.take().expect("the shell has restored the rows that expire");
        let expiring = self.has_expiring_feed.then(rows);
        // One of the payloads is this shard's own, so the plan has brought the time.
        let Trace { time, calendar, .. } = *shard.context.trace(epoch);
        let urgency = shard.context.setup.urgency_for(bodies.iter().map(Spillable::len).sum());
        shard.context.spawn(epoch, urgency, move |setup| {
            merge::merge(setup, (epoch, time, calendar), &bodies, expiring).map(Product::Merged)
        });
        Ok(())
    }

    /// Numbers and publishes the records of this epoch and later ones, as far as none is missing.
    pub fn handle_merged(
        &mut self,
        epoch: Epoch,
        merged: Merged,
        shard: &mut Shard,
    ) -> Result<(), Stop> {
        if let Some(failure) = merged.expiring.as_ref().and_then(ExpiringRows::failure) {
            return Err(Stop::ExpiringRowsLost(failure.into()));
        }
        self.expiring = merged.expiring;
        let duties = self.epochs.get_mut(&epoch).expect("an epoch stays open for its jobs");
        duties.stage = Stage::Merged(merged.pieces);
        while let epoch = self.numbered.next()
            && let Some(Duties { stage: Stage::Merged(pieces), .. }) = self.epochs.get_mut(&epoch)
        {
            self.numbered = epoch;
            publish(epoch, pieces, &mut self.counts, shard);
            if self.feed_holders.contains(&shard.context.shard()) {
                let name = report_name(epoch, shard.context.shard(), shard);
                shard.send(Payload::new(name, markers::report(pieces)))?;
            }
        }
        self.handle_payloads(self.numbered.next(), shard)
    }

    fn mark(&mut self, shard: &mut Shard) -> Result<(), Stop> {
        let Some(markers) = &mut self.markers else {
            self.marked = self.numbered;
            return Ok(());
        };
        while let epoch = self.marked.next()
            && epoch <= self.numbered
            && let Some(Duties { stage: Stage::Merged(pieces), reports }) =
                self.epochs.get_mut(&epoch)
            && let Some(reports) = shard.exchange.collect(reports)
        {
            self.marked = epoch;
            let at = (epoch, shard.batches.ends_in_checkpoint(epoch));
            let mut marker = Vec::from_iter(markers.mark(&shard.context.setup, at, &reports)?);
            publish(epoch, &mut marker, &mut self.counts, shard);
            pieces.extend(marker);
        }
        Ok(())
    }

    pub fn is_done_with(&self, epoch: Epoch) -> bool {
        self.marked >= epoch
    }

    /// Forgets a done epoch, adds the counts to its lanes' states, and returns the records to save.
    pub fn close(
        &mut self,
        epoch: Epoch,
        lanes: &mut [LaneState],
        Setup { layout, issuer, .. }: &Setup,
    ) -> Vec<Results> {
        let Some(Duties { stage: Stage::Merged(pieces), .. }) = self.epochs.remove(&epoch) else {
            panic!("an epoch is closed only when its records have left");
        };
        self.done_counts.extend(pieces.iter().map(|piece| (piece.partition, piece.end())));
        // No piece shows the numbers that a replay skips to reach the end of Kafka's records.
        for (partition, end) in &issuer.published_ends {
            if end.epoch == epoch && self.counts.contains_key(partition) {
                let count = self.done_counts.entry(*partition).or_default();
                *count = end.count.max(*count);
            }
        }
        let is_ahead = planted!("a-checkpoint-counts-later-emits");
        let counts = if is_ahead { &self.counts } else { &self.done_counts };
        for state in lanes {
            let own =
                counts.iter().filter(|(partition, _)| layout.lane_of(**partition) == state.lane);
            state.emitted = own.map(|(&partition, &count)| (partition, count)).collect();
        }
        pieces
    }
}

/// Gives one epoch's pieces their numbers, and sends them on their way, lane by lane.
fn publish(
    epoch: Epoch,
    pieces: &mut Vec<Results>,
    counts: &mut BTreeMap<Partition, u64>,
    shard: &mut Shard,
) {
    let (setup, mut replayed) = (&shard.context.setup, Vec::new());
    for (partition, end) in &setup.issuer.published_ends {
        if epoch <= end.epoch
            && setup.layout.sequencer_of(setup.layout.lane_of(*partition)) == setup.node.shard
        {
            let own = Vec::from_iter(pieces.extract_if(.., |piece| piece.partition == *partition));
            replayed.extend(end.number(epoch, &own, counts.entry(*partition).or_default()));
        }
    }
    for piece in &mut *pieces {
        let count = counts.entry(piece.partition).or_default();
        (piece.first, *count) = (*count, *count + u64::from(piece.count));
    }
    pieces.extend(replayed);
    let mut by_lane = BTreeMap::<_, Vec<_>>::new();
    for piece in pieces {
        let lane = shard.context.layout().lane_of(piece.partition);
        by_lane.entry((piece.epoch, lane)).or_default().push(piece.clone());
    }
    for (batch, pieces) in by_lane {
        shard.batches.publish(batch, &pieces, &mut shard.context);
    }
}

fn await_slice((epoch, lane): (Epoch, LaneId), slice: u32, shard: &mut Shard) -> Gather {
    let to = shard.context.shard().0;
    shard.gather([Name { epoch, slice, step: Step::Emit, from: lane.0, to }])
}

fn report_name(epoch: Epoch, from: ShardId, shard: &Shard) -> Name {
    let to = shard.context.layout().sequencer_of(LaneId(0));
    Name { epoch, slice: 0, step: Step::Count, from: from.0, to: to.0 }
}
