//! What a replica says of itself when asked: how far it is, and what it waits for.

use super::Replica;
use crate::jobs::forwarding;
use crate::lane::Lane;
use crate::shard::Shard;
use crate::{Epoch, LaneId, Report, Wait};

impl Replica {
    /// Describes the replica's state.
    pub fn report(&self) -> Report {
        let Shard { context, in_flight, .. } = &self.shard;
        let leading = self.lanes.iter().filter(|lane| lane.sequencer.is_leading(context));
        let opened = context.open.values().next().and_then(|oldest| oldest.trace.begun);
        Report {
            done: context.done,
            released: in_flight.released().collect(),
            answered_earlier: Vec::new(),
            begun: context.begun,
            complete: context.complete,
            stored: self.saving.stored,
            caught_up: self.is_caught_up(),
            backpressure: self.backlog || self.pace().is_full,
            unsaved_bytes: self.saving.unsaved_bytes(&self.shard),
            leading_lanes: leading.map(|lane| lane.id().0).collect(),
            queued_events: self.lanes.iter().map(|l| l.sequencer.queued_events() as u64).sum(),
            remembered_keys: self.lanes.iter().map(|lane| lane.remembered_keys()).sum(),
            lacks_keys: self.lanes.iter().any(|lane| lane.lacks_keys()),
            unpublished_posted: self
                .lanes
                .iter()
                .map(|l| l.sequencer.posts.unpublished(context))
                .sum(),
            forwarding_is_off: forwarding::obstacle(&context.setup).map(String::from),
            waiting_for: self.waiting_for(),
            waiting_ms: opened.map_or(0, |at| (context.now - at).as_millis() as u64),
        }
    }

    /// See [`Report::answered_earlier`]. `is_answered` is given a batch's epoch and digest. Without a
    /// digest, it is asked about any batch of that epoch or a later one.
    pub fn answered_earlier(
        &self,
        is_answered: impl Fn(Epoch, Option<u64>) -> bool,
    ) -> Vec<(LaneId, Epoch)> {
        let newest = |lane: &Lane| {
            let known = self.shard.in_flight.unreleased(lane.id()).chain(lane.waiting());
            let mut batches = Vec::from_iter(known.map(|(epoch, digest)| (epoch, Some(digest))));
            // A lane's answers leave in order, so the first batch that is left stands for all.
            if batches.is_empty() && !lane.reached_end {
                batches.push((lane.logged().next(), None));
            }
            let answered = batches.into_iter().rfind(|&(epoch, batch)| is_answered(epoch, batch));
            answered.map(|(epoch, _)| (lane.id(), epoch))
        };
        self.lanes.iter().filter_map(newest).collect()
    }

    /// The last epoch that it has done or answered any of. Every lane has a batch for that.
    pub fn last_run(&self) -> Epoch {
        let Shard { context, in_flight, .. } = &self.shard;
        in_flight.released().map(|(_, epoch)| epoch).fold(context.done, Epoch::max)
    }

    /// [`Report::caught_up`], without the cost of a report.
    pub fn is_caught_up(&self) -> bool {
        let Shard { context, exchange, .. } = &self.shard;
        let mut others = context.layout().all_shards().filter(|&shard| shard != context.shard());
        context.begun <= context.done.plus(2 * context.settings().epochs_in_flight)
            && self.lanes.iter().all(|lane| lane.reached_end)
            && others.all(|shard| exchange.peers.has_heard_from(shard))
    }

    /// No later epoch had been answered when this replica started, as an epoch needs a batch of every
    /// lane. It is known once one of the shard's lanes has been read to its end.
    pub fn end_of_replay(&self) -> Option<Epoch> {
        self.lanes.iter().filter_map(|lane| lane.first_end).min()
    }

    fn waiting_for(&self) -> Vec<Wait> {
        let Shard { context, exchange, rows, .. } = &self.shard;
        let Some(&epoch) = context.open.keys().next() else { return Vec::new() };
        let unlogged = self.lanes.iter().filter(|lane| lane.logged() < epoch);
        let batches = unlogged.map(|lane| Wait::Batch(lane.id()));
        let payloads = exchange.wanted(epoch);
        let payloads = payloads.map(|name| Wait::Payload(name.step, name.sender(context.layout())));
        let store = rows.must_await_store(context).then_some(Wait::Ingestion);
        let fetch = (!rows.are_fetched(epoch)).then_some(Wait::Rows);
        batches.chain(payloads).chain(store).chain(fetch).take(8).collect()
    }
}
