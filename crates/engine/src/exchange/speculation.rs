//! Speculation: payloads that are sent early, while the batches that they come from are on their
//! way into the order log.
//!
//! A speculative payload lets its receiver work ahead, and decides nothing. The real payload is
//! then only offered, and a receiver whose speculative copy has the offer's digest takes that in
//! its place. Speculative payloads are never kept, asked for or compared, so recovery knows nothing
//! of them.

use bytes::Bytes;

use super::{Content, Exchange};
use crate::context::Context;
use crate::{Message, Name, NodeId, Payload, Stop};

impl Exchange {
    pub fn send_speculation(
        &mut self,
        speculation: Payload,
        to: NodeId,
        context: &mut Context,
    ) -> Result<(), Stop> {
        if to == context.setup.node {
            return self.receive_speculation(speculation, context);
        }
        context.tell([to], Message::Speculation(speculation));
        Ok(())
    }

    pub fn receive_speculation(
        &mut self,
        speculation: Payload,
        context: &mut Context,
    ) -> Result<(), Stop> {
        let (name, layout) = (speculation.name, context.layout());
        if name.receiver(layout) != context.shard()
            || !(context.done.next()..=context.window_end()).contains(&name.epoch)
        {
            return Ok(());
        }
        // What a shard owes itself is always made. Otherwise the epoch could end here before this
        // replica has made the payloads that it owes to others.
        let may_stand_in = name.sender(layout) != context.shard();
        self.speculations
            .insert(name, (speculation.body, may_stand_in.then_some(speculation.digest)));
        context.learn_begun(name.epoch);
        self.news.insert(name.epoch);
        // The offer may have overtaken it.
        let Some(seen) = self.seen.get(&name) else { return Ok(()) };
        self.record(seen.witness, name, seen.digest, None)
    }

    /// The payload if it is here and unused, and otherwise a speculative copy, which may be wrong.
    pub fn likely(&self, name: Name) -> Option<Bytes> {
        match self.seen.get(&name).map(|seen| &seen.content) {
            Some(Content::Arrived(body)) => Some(body.clone()),
            _ => self.speculations.get(&name).map(|(body, _)| body.clone()),
        }
    }

    pub(super) fn confirmed_speculation(&self, name: Name, digest: u64) -> Option<Bytes> {
        let speculation =
            self.speculations.get(&name).filter(|(_, speculated)| *speculated == Some(digest));
        speculation.map(|(body, _)| body.clone())
    }
}
