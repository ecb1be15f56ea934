//! The sender's side: keeping payloads, and pushing or offering them.

use std::time::Duration;

use ledgerline_protocol::{Message, Name, NodeId, Payload, Step};

use super::Exchange;
use crate::context::Context;
use crate::{MeshCommand, Stop};

/// While epochs have fewer events than this, the network has room for second copies. Each hop then
/// takes the faster of two replicas, also for payloads up to [`SMALL_EPOCH_FACTOR`] times as large.
const SMALL_EPOCH_EVENTS: u32 = 5000;
const SMALL_EPOCH_FACTOR: usize = 8;

/// For how long a payload that [can wait](can_wait) does so at most.
const LONGEST_RIDERS_WAIT: Duration = Duration::from_millis(20);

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
        let can_wait = can_wait(payload.name, context);
        for node in context.layout().nodes_of(payload.name.receiver(context.layout())) {
            if context.builds.is_stranger(node) && !context.builds.is_shadowed_by(node) {
                continue;
            }
            let has_another_source = node.replica != context.setup.node.replica
                && context.builds.is_source(NodeId { replica: node.replica, ..context.setup.node })
                && !self.peers.is_covered(node, context.now);
            let message = if self.peers.is_done_with(node, payload.name.epoch) {
                self.digests.entry(node).or_default().push((payload.name, payload.digest));
                continue;
            } else if is_large && has_another_source {
                let bytes = u32::try_from(payload.body.len()).unwrap_or(u32::MAX);
                Message::Offer(payload.name, payload.digest, bytes)
            } else {
                Message::Payload(payload.clone())
            };
            if can_wait {
                self.riders.entry(node).or_default().push(message);
                self.riders_leave_at.get_or_insert(context.now + LONGEST_RIDERS_WAIT);
            } else {
                let riders = self.riders.remove(&node).unwrap_or_default();
                riders.into_iter().chain([message]).for_each(|it| context.tell([node], it));
                self.riders_leave_at.take_if(|_| self.riders.is_empty());
            }
        }
    }

    /// Sends the payloads that have waited in vain for another to travel with.
    pub fn send_overdue(&mut self, context: &mut Context) {
        if self.riders_leave_at.take_if(|at| *at <= context.now).is_some() {
            for (node, riders) in std::mem::take(&mut self.riders) {
                riders.into_iter().for_each(|message| context.tell([node], message));
            }
        }
    }
}

/// Whether a payload can travel with the next one for its receiver, and so cost no packet and no wake-up.
///
/// No answer waits for an early return, and owners lend several epochs ahead of it. That is a third of
/// what all shards send to all. The hub gets its work at the same moment anyway.
fn can_wait(name: Name, context: &Context) -> bool {
    name.step == Step::EarlyReturn
        && context.begun > name.epoch
        && context.settling_is_urgent_until < name.epoch
        && name.receiver(context.layout()) != context.layout().hub()
}
