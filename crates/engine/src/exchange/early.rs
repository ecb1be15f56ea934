//! Guesses at data, sent while the batches that they come from are on their way into the order log.
//!
//! A guess lets its receiver work ahead, and decides nothing. When the real data has been made,
//! whoever got the right guess is only offered it, and takes the guess in its place by its digest.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Exchange;
use crate::context::Context;
use crate::{Data, Epoch, Message, Name, NodeId, Stop};

/// The newest guess for each name.
#[derive(Default)]
pub(super) struct Early {
    received: BTreeMap<Name, Data>,
    /// Guesses at what this shard owes itself. They never stand in: an epoch could then end here
    /// before this replica has made the data that it owes to others.
    own: BTreeMap<Name, Bytes>,
    sent: BTreeMap<(Name, NodeId), u64>,
}

impl Early {
    pub fn confirmed(&self, name: Name, digest: u64) -> Option<Bytes> {
        self.received.get(&name).filter(|data| data.digest == digest).map(|data| data.body.clone())
    }

    pub fn was_sent(&self, data: &Data, to: NodeId) -> bool {
        self.sent.get(&(data.name, to)) == Some(&data.digest)
    }

    pub fn forget_through(&mut self, done: Epoch) {
        self.received.retain(|name, _| name.epoch > done);
        self.own.retain(|name, _| name.epoch > done);
        self.sent.retain(|(name, _), _| name.epoch > done);
    }
}

impl Exchange {
    pub fn send_early(
        &mut self,
        data: Data,
        to: NodeId,
        context: &mut Context,
    ) -> Result<(), Stop> {
        if to == context.setup.node {
            return self.receive_early(data, context);
        }
        if !self.peers.is_done_with(to, data.name.epoch) {
            self.early.sent.insert((data.name, to), data.digest);
            context.tell([to], Message::Early(data));
        }
        Ok(())
    }

    pub fn receive_early(&mut self, data: Data, context: &mut Context) -> Result<(), Stop> {
        let (name, layout) = (data.name, context.layout());
        let is_ours =
            name.receiver(layout) == context.shard() && name.sender(layout).0 < layout.shards;
        if !is_ours || name.epoch <= context.done || name.epoch > context.window_end() {
            return Ok(());
        }
        context.learn_begun(name.epoch);
        self.news.insert(name.epoch);
        if name.sender(context.layout()) == context.shard() {
            self.early.own.insert(name, data.body);
            return Ok(());
        }
        self.early.received.insert(name, data);
        // Its confirmation may have overtaken it.
        let Some(seen) = self.seen.get(&name) else { return Ok(()) };
        self.record(seen.witness, name, seen.digest, None)
    }

    /// The guess at some data, which may be wrong.
    pub fn early(&self, name: Name) -> Option<Bytes> {
        self.early.received.get(&name).map(|data| &data.body).or(self.early.own.get(&name)).cloned()
    }
}
