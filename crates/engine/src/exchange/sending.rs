//! The sender's side: keeping data, and pushing or offering it, directly or through relays.

use super::Exchange;
use super::relay::{RELAYED_EPOCHS, by_shard};
use crate::context::Context;
use crate::{Bundle, Data, Epoch, Hop, MeshCommand, Message, Name, NodeId, ShardId, Step, Stop};

impl Exchange {
    /// Sends data straight to its receiver.
    pub fn send(&mut self, data: Data, context: &mut Context) -> Result<(), Stop> {
        self.keep([data], context)?.into_iter().for_each(|data| self.push(data, false, context));
        Ok(())
    }

    /// The same for data whose receivers should have a guess at it, so that an offer will do.
    pub fn confirm(&mut self, data: Data, context: &mut Context) -> Result<(), Stop> {
        self.keep([data], context)?.into_iter().for_each(|data| self.push(data, true, context));
        Ok(())
    }

    /// Sends one epoch's data to any number of shards.
    pub fn spread(
        &mut self,
        epoch: Epoch,
        all: Vec<Data>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let grid = self.relay.as_ref().map(|relay| relay.grid);
        let Some(grid) = grid.filter(|grid| all.len() > usize::from(grid.width)) else {
            return all.into_iter().try_for_each(|data| self.send(data, context));
        };
        let remote = self.keep_for_relays(all, context)?;
        let (this, layout) = (context.shard(), context.layout());
        let relay_for = |data: &Data| grid.spreader_for(this, data.name.receiver(layout), epoch);
        by_shard(remote, relay_for).into_iter().try_for_each(|(relay, data)| {
            self.send_bundle(relay, Bundle { epoch, hop: Hop::Spread, data }, context)
        })
    }

    /// Sends all of this shard's loans for an epoch. Every shard does so once, even with none.
    pub fn lend(
        &mut self,
        epoch: Epoch,
        all: Vec<Data>,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let Some(relay) = &self.relay else {
            return all.into_iter().try_for_each(|data| self.send(data, context));
        };
        let relay = relay.grid.collector_for(context.shard(), epoch);
        let data = self.keep_for_relays(all, context)?;
        self.send_bundle(relay, Bundle { epoch, hop: Hop::Collect, data }, context)
    }

    /// Keeps data, sends what is too large for a bundle directly, and returns the rest.
    fn keep_for_relays(
        &mut self,
        all: Vec<Data>,
        context: &mut Context,
    ) -> Result<Vec<Data>, Stop> {
        let most_bytes = context.layout().limits.bundled_bytes();
        let is_small = |data: &Data| data.body.len() <= most_bytes;
        let (small, large): (Vec<_>, _) = self.keep(all, context)?.into_iter().partition(is_small);
        large.into_iter().for_each(|data| self.push(data, false, context));
        Ok(small)
    }

    /// Takes in the data that is for this shard itself. Keeps the rest, and returns it.
    fn keep(
        &mut self,
        all: impl IntoIterator<Item = Data>,
        context: &mut Context,
    ) -> Result<Vec<Data>, Stop> {
        let mut remote = Vec::new();
        for data in all {
            if data.name.receiver(context.layout()) == context.shard() {
                // Each replica makes this for itself, and can make it again.
                for sibling in context.siblings() {
                    self.digests.entry(sibling).or_default().push((data.name, data.digest));
                }
                self.record(context.setup.node, data.name, data.digest, Some(data.body))?;
            } else {
                *self.kept.entry(data.name.epoch).or_default() += data.body.len() as u64;
                self.kept_bytes += data.body.len() as u64;
                context.mesh(MeshCommand::Keep(data.clone()));
                let askers = self.promised.remove(&data.name).unwrap_or_default();
                context.tell(askers, Message::Data(data.clone()));
                remote.push(data);
            }
        }
        Ok(remote)
    }

    /// Sends data again. A relay passes on only its first copy, which a peer that has restarted since
    /// never saw. So with relays, what is asked for before it is made is then sent directly.
    pub fn handle_want(&mut self, from: NodeId, names: Vec<Name>, context: &mut Context) {
        let unmade = context.done.next()..=context.window_end().plus(RELAYED_EPOCHS);
        if self.relay.is_some() {
            for name in names.iter().filter(|name| unmade.contains(&name.epoch)) {
                self.promised.entry(*name).or_default().insert(from);
            }
        }
        context.mesh(MeshCommand::Resend(from, names));
    }

    fn push(&mut self, data: Data, was_guessed: bool, context: &mut Context) {
        // The next epoch waits for what is forwarded, so that takes the better of two copies.
        let is_large = data.body.len() >= context.settings().offer_from_bytes
            && data.name.step != Step::Forward;
        for node in context.layout().nodes_of(data.name.receiver(context.layout())) {
            let has_another_source = match node.replica == context.setup.node.replica {
                true => was_guessed,
                false => !self.peers.is_covered(node, context.now),
            };
            if self.peers.is_done_with(node, data.name.epoch) {
                self.digests.entry(node).or_default().push((data.name, data.digest));
            } else if is_large && has_another_source {
                let bytes = u32::try_from(data.body.len()).unwrap_or(u32::MAX);
                context.tell([node], Message::Offer(data.name, data.digest, bytes));
            } else {
                context.tell([node], Message::Data(data.clone()));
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
        let forgotten = bundle.epoch.plus(RELAYED_EPOCHS);
        let nodes = context.layout().nodes_of(to);
        let nodes = nodes.filter(|&node| !self.peers.is_done_with(node, forgotten));
        context.tell(nodes, Message::Bundle(bundle));
        Ok(())
    }
}
