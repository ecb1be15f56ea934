//! The sender's side: keeping payloads, and pushing or offering them, directly or through relays.

use ledgerline_protocol::{Bundle, Epoch, Hop, Message, Name, NodeId, Payload, ShardId, Step};

use super::Exchange;
use super::relay::{RELAYED_EPOCHS, by_shard};
use crate::context::Context;
use crate::{MeshCommand, Stop};

/// While epochs have fewer events than this, the network has room for second copies. Each hop then
/// takes the faster of two replicas, also for payloads up to [`SMALL_EPOCH_FACTOR`] times as large.
const SMALL_EPOCH_EVENTS: u32 = 5000;
const SMALL_EPOCH_FACTOR: usize = 8;

impl Exchange {
    /// Sends a payload straight to its receiver.
    pub fn send(&mut self, payload: Payload, context: &mut Context) -> Result<(), Stop> {
        self.keep([payload], context)?.into_iter().for_each(|payload| self.push(payload, context));
        Ok(())
    }

    /// Sends one epoch's payloads to any number of shards.
    pub fn spread(
        &mut self,
        epoch: Epoch,
        all: Vec<Payload>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let grid = self.relay.as_ref().map(|relay| relay.grid);
        let Some(grid) = grid.filter(|grid| all.len() > usize::from(grid.width)) else {
            return all.into_iter().try_for_each(|payload| self.send(payload, context));
        };
        let remote = self.keep_for_relays(all, context)?;
        let (this, layout) = (context.shard(), context.layout());
        let relay_for =
            |payload: &Payload| grid.spreader_for(this, payload.name.receiver(layout), epoch);
        by_shard(remote, relay_for).into_iter().try_for_each(|(relay, payloads)| {
            self.send_bundle(relay, Bundle { epoch, hop: Hop::Spread, payloads }, context)
        })
    }

    /// Sends all of this shard's loans for an epoch. Every shard does so once, even with none.
    pub fn lend(
        &mut self,
        epoch: Epoch,
        all: Vec<Payload>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let Some(relay) = &self.relay else {
            return all.into_iter().try_for_each(|payload| self.send(payload, context));
        };
        let relay = relay.grid.collector_for(context.shard(), epoch);
        let payloads = self.keep_for_relays(all, context)?;
        self.send_bundle(relay, Bundle { epoch, hop: Hop::Collect, payloads }, context)
    }

    /// Keeps payloads, sends what is too large for a bundle directly, and returns the rest.
    fn keep_for_relays(
        &mut self,
        all: Vec<Payload>,
        context: &mut Context,
    ) -> Result<Vec<Payload>, Stop> {
        let most_bytes = context.layout().limits.bundled_bytes();
        let is_small = |payload: &Payload| payload.body.len() <= most_bytes;
        let (small, large): (Vec<_>, _) = self.keep(all, context)?.into_iter().partition(is_small);
        large.into_iter().for_each(|payload| self.push(payload, context));
        Ok(small)
    }

    /// Takes in the payloads that are for this shard itself. Keeps the rest, and returns them.
    fn keep(
        &mut self,
        all: impl IntoIterator<Item = Payload>,
        context: &mut Context,
    ) -> Result<Vec<Payload>, Stop> {
        let mut remote = Vec::new();
        for payload in all {
            let Payload { name, digest, .. } = payload;
            let is_local = name.receiver(context.layout()) == context.shard();
            let is_shadowing = context.builds.is_shadowing();
            self.tell_siblings((name, digest), is_local, context);
            if is_local {
                // Each replica makes this for itself, and can make it again.
                self.record(context.setup.node, name, digest, Some(payload.body))?;
            } else if is_shadowing && !planted!("a-shadow-sends-its-payloads") {
                self.record(context.setup.node, name, digest, None)?;
            } else {
                *self.kept.entry(payload.name.epoch).or_default() += payload.body.len() as u64;
                self.kept_bytes += payload.body.len() as u64;
                *self.kept_counts.entry(payload.name.epoch).or_default() += 1;
                self.kept_count += 1;
                context.mesh(MeshCommand::Keep(payload.clone()));
                let askers = self.promised.remove(&payload.name).unwrap_or_default();
                context.tell(askers, Message::Payload(payload.clone()));
                remote.push(payload);
            }
        }
        Ok(remote)
    }

    fn tell_siblings(&mut self, seen: (Name, u64), is_local: bool, context: &Context) {
        for sibling in context.siblings().filter(|_| !context.builds.is_shadowing()) {
            if is_local || context.builds.is_shadowed_by(sibling) {
                self.digests.entry(sibling).or_default().push(seen);
            }
        }
    }

    /// Has the shard's replicas compare something that each makes for itself, and keeps to itself.
    pub fn compare_own(&mut self, name: Name, digest: u64, context: &Context) -> Result<(), Stop> {
        self.tell_siblings((name, digest), true, context);
        self.record(context.setup.node, name, digest, None)
    }

    /// Sends a payload again. A relay passes on only its first copy, which a peer that has
    /// restarted since never saw. So with relays, what is asked for before it is made is then sent
    /// directly.
    pub fn handle_want(&mut self, from: NodeId, names: Vec<Name>, context: &mut Context) {
        let unmade = context.done.next()..=context.window_end().plus(RELAYED_EPOCHS);
        if self.relay.is_some() {
            for name in names.iter().filter(|name| unmade.contains(&name.epoch)) {
                self.promised.entry(*name).or_default().insert(from);
            }
        }
        context.mesh(MeshCommand::Resend(from, names));
    }

    fn push(&mut self, payload: Payload, context: &mut Context) {
        let factor = if context.done_events < SMALL_EPOCH_EVENTS { SMALL_EPOCH_FACTOR } else { 1 };
        // The next epoch waits for what is forwarded, so that takes the better of two copies.
        let is_large = payload.body.len() / factor >= context.settings().offer_from_bytes
            && payload.name.step != Step::Forward;
        for node in context.layout().nodes_of(payload.name.receiver(context.layout())) {
            if context.builds.is_stranger(node) && !context.builds.is_shadowed_by(node) {
                continue;
            }
            let has_another_source = node.replica != context.setup.node.replica
                && context.builds.is_source(NodeId { replica: node.replica, ..context.setup.node })
                && !self.peers.is_covered(node, context.now);
            if self.peers.is_done_with(node, payload.name.epoch) {
                self.digests.entry(node).or_default().push((payload.name, payload.digest));
            } else if is_large && has_another_source {
                let bytes = u32::try_from(payload.body.len()).unwrap_or(u32::MAX);
                context.tell([node], Message::Offer(payload.name, payload.digest, bytes));
            } else {
                context.tell([node], Message::Payload(payload.clone()));
            }
        }
    }

    pub(super) fn send_bundle(
        &mut self,
        to: ShardId,
        bundle: Bundle,
        context: &mut Context,
    ) -> Result<(), Stop> {
        if to == context.shard() {
            return self.handle_bundle(context.setup.node, bundle, context);
        }
        if context.builds.is_shadowing() {
            return Ok(());
        }
        let forgotten = bundle.epoch.plus(RELAYED_EPOCHS);
        let nodes = context.layout().nodes_of(to);
        let nodes = nodes.filter(|&node| !self.peers.is_done_with(node, forgotten));
        context.tell(nodes, Message::Bundle(bundle));
        Ok(())
    }
}
