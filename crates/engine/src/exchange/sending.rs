//! The sender's side: keeping payloads, and pushing or offering them.

use ledgerline_protocol::{Message, Name, NodeId, Payload};

use super::Exchange;
use crate::context::Context;
use crate::{MeshCommand, Stop};

/// While epochs have fewer events than this, the network has room for second copies. Each hop then
/// takes the faster of two replicas, also for payloads up to [`SMALL_EPOCH_FACTOR`] times as large.
const SMALL_EPOCH_EVENTS: u32 = 5000;
const SMALL_EPOCH_FACTOR: usize = 8;

impl Exchange {
    /// Takes in a payload that is for this shard itself. Keeps any other, and sends it.
    pub fn send(&mut self, payload: Payload, context: &mut Context) -> Result<(), Stop> {
        let Payload { name, digest, .. } = payload;
        let is_local = name.receiver(context.layout()) == context.shard();
        self.tell_siblings((name, digest), is_local, context);
        if is_local {
            // Each replica makes this for itself, and can make it again.
            return self.record(context.setup.node, name, digest, Some(payload.body));
        }
        if context.builds.is_shadowing() && !planted!("a-shadow-sends-its-payloads") {
            return self.record(context.setup.node, name, digest, None);
        }
        *self.kept.entry(name.epoch).or_default() += payload.body.len() as u64;
        self.kept_bytes += payload.body.len() as u64;
        *self.kept_counts.entry(name.epoch).or_default() += 1;
        self.kept_count += 1;
        context.mesh(MeshCommand::Keep(payload.clone()));
        self.push(payload, context);
        Ok(())
    }

    /// Sends each of these.
    pub fn send_all(&mut self, all: Vec<Payload>, context: &mut Context) -> Result<(), Stop> {
        all.into_iter().try_for_each(|payload| self.send(payload, context))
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

    fn push(&mut self, payload: Payload, context: &mut Context) {
        let factor = if context.done_events < SMALL_EPOCH_EVENTS { SMALL_EPOCH_FACTOR } else { 1 };
        let is_large = payload.body.len() / factor >= context.settings().offer_from_bytes;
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
}
