//! What a replica says of itself when asked: how far it is, and what it waits for.

use ledgerline_protocol::{Candidacy, Epoch, LaneId};

use super::Replica;
use crate::shard::Shard;
use crate::{Report, Wait};

impl Replica {
    /// Describes the replica's state.
    pub fn report(&self) -> Report {
        let Shard { context, batches, .. } = &self.shard;
        let leading = self.lanes.iter().filter(|lane| lane.sequencer.is_leading(context));
        let opened = context.open.values().next().and_then(|oldest| oldest.trace.begun);
        let answered_earlier = (self.lanes.iter().zip(batches.released()))
            .filter_map(|(lane, (id, released))| Some((id, lane.receipts.beyond(released)?)));
        let Candidacy { claim, standing, wants_name, .. } = context.builds.candidacy;
        let strangers =
            context.layout().all_nodes().filter(|&node| context.builds.is_stranger(node));
        Report {
            done: context.done,
            released: batches.released().collect(),
            answered_earlier: answered_earlier.collect(),
            begun: context.begun,
            complete: context.complete,
            stored: self.saving.stored,
            build: context.setup.issuer.build.to_string(),
            named_build: (!claim.is_first()).then(|| claim.build.to_string()),
            standing,
            wants_name,
            awaits_rollout: context.builds.awaits_rollout(context.now),
            unfit_spares: self.leavers.nodes().chain(strangers).collect(),
            caught_up: self.is_caught_up(),
            backpressure: self.backlog || self.pace().is_full,
            unsaved_bytes: self.saving.unsaved_bytes(&self.shard),
            leading_lanes: leading.map(|lane| lane.id().0).collect(),
            queued_events: self
                .lanes
                .iter()
                .map(|l| l.sequencer.intakes.queued_events() as u64)
                .sum(),
            remembered_keys: self.lanes.iter().map(|lane| lane.remembered_keys()).sum(),
            lacks_keys: self.lanes.iter().any(|lane| lane.lacks_keys()),
            groups_used_percent: self.lanes.iter().map(|lane| lane.groups_used_percent()).sum(),
            unsequenced: (self.lanes.iter())
                .flat_map(|lane| lane.sequencer.intakes.produced.unsequenced.recent(context.now))
                .collect(),
            unpublished_posted: self
                .lanes
                .iter()
                .map(|l| l.sequencer.intakes.posts.unpublished(context))
                .sum(),

            waiting_for: self.waiting_for(),
            waiting_ms: opened.map_or(0, |at| (context.now - at).as_millis() as u64),
            emitted: self.outputs.as_ref().map(|outputs| outputs.emitted()).unwrap_or_default(),
            timers: self.shard.timers.as_ref().map(|timers| timers.report(context.now)),
        }
    }

    /// The last epoch that it has done or answered any of. Every lane has a batch for that.
    pub fn last_run(&self) -> Epoch {
        let Shard { context, batches, .. } = &self.shard;
        batches.released().map(|(_, epoch)| epoch).fold(context.done, Epoch::max)
    }

    /// Whether some epoch is known to have begun, and is not done here.
    pub fn has_unfinished_epochs(&self) -> bool {
        self.shard.context.begun > self.shard.context.done
    }

    /// The batches of its lanes that are running in slices, each with how many of those have ended.
    pub fn sliced_batches(&self) -> impl Iterator<Item = ((Epoch, LaneId), usize)> {
        self.shard.batches.slices().filter(|(_, slices)| *slices > 0)
    }

    /// [`Report::caught_up`], without the cost of a report.
    pub fn is_caught_up(&self) -> bool {
        let Shard { context, exchange, .. } = &self.shard;
        let mut others = context.layout().all_shards().filter(|&shard| shard != context.shard());
        context.begun <= context.done.plus(2 * context.epochs_in_flight())
            && self.lanes.iter().all(|lane| lane.reached_end)
            && others.all(|shard| exchange.peers.has_heard_from(shard))
            && context.builds.is_settled(context.now)
            || context.builds.awaits_rollout(context.now)
    }

    fn waiting_for(&self) -> Vec<Wait> {
        let Shard { context, exchange, rows, .. } = &self.shard;
        let Some(&epoch) = context.open.keys().next() else { return Vec::new() };
        let unlogged = self.lanes.iter().filter(|lane| lane.logged() < epoch);
        let batches = unlogged.map(|lane| Wait::Batch(lane.id()));
        let uncovered = self.lanes.iter().filter(|it| it.receipts.oldest_missing() == Some(epoch));
        let receipts = uncovered.map(|lane| Wait::Receipt(lane.id()));
        let payloads = exchange.wanted(epoch);
        let payloads = payloads.map(|name| Wait::Payload(name.step, name.sender(context.layout())));
        let store = rows.must_await_store(context).then_some(Wait::Ingestion);
        let fetch = (!rows.are_fetched(epoch)).then_some(Wait::Rows);
        batches.chain(receipts).chain(payloads).chain(store).chain(fetch).take(8).collect()
    }
}
