//! The produced batches that wait for the schema registry.
//!
//! They take room that their lane's other partitions need, at their gateways too. So a batch waits
//! only briefly, and is then logged without its records, which tells its producer to retry. A producer
//! with `acks=0` never would, so its batch waits for as long as that leaves room for the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_protocol::Partition;
use ledgerline_protocol::topics::ProducerId;
use xxhash_rust::xxh3::xxh3_64;

use super::queues::{Queued, Queues};
use crate::context::Context;
use crate::schemas::gate::SchemaGate;

const PATIENCE: Duration = Duration::from_secs(3);
/// Half of one gateway's window, as a share of the lane's buffer.
const SPARE_SHARE: usize = 8;
const MOST_REMEMBERED: usize = 4096;

#[derive(Default)]
pub(super) struct Held {
    pub queues: Queues,
    /// A producer's later batches wait behind its first.
    flows: BTreeSet<(Partition, ProducerId)>,
    /// When to look at them all again, if no answer comes before.
    pub until: Option<Duration>,
    /// What they took when they were last looked at.
    released_bytes: usize,
    /// When each batch that was put off first came, by the hash of its bytes. If a retry counted as
    /// new, a slow registry's word that it lacks an id would always be too old for it.
    first_arrivals: BTreeMap<u64, Duration>,
}

impl Held {
    /// Keeps a batch, or gives it back for the batch of the log that is being cut.
    pub fn filter(
        &mut self,
        mut queued: Queued,
        gate: &mut SchemaGate,
        context: &mut Context,
    ) -> Option<Queued> {
        let (copy, arrived_at) = (&mut queued.copy, queued.arrived_at);
        if !context.layout().uses_registry(copy.partition.stream) {
            return Some(queued);
        }
        let flow = (copy.partition, copy.stamp.producer);
        if !self.flows.contains(&flow) {
            let mut give_up_at = None;
            let is_known = copy.schema_ids.iter().all(|&id| gate.knows(id, arrived_at));
            let digest = (!is_known).then(|| xxh3_64(&copy.bytes));
            let arrived_at =
                *digest.and_then(|it| self.first_arrivals.get(&it)).unwrap_or(&arrived_at);
            for &id in &copy.schema_ids {
                if !gate.knows(id, arrived_at) {
                    if gate.may_ask() {
                        gate.ask(id, arrived_at, context);
                    }
                    let since = gate.awaited_since(id).map_or(arrived_at, |it| it.min(arrived_at));
                    give_up_at = earlier(give_up_at, since + PATIENCE);
                }
            }
            if copy.is_sent_once
                && self.released_bytes < context.settings().post_buffer_bytes / SPARE_SHARE
            {
                give_up_at = give_up_at.and(Some(context.now + PATIENCE));
            }
            match give_up_at {
                None if gate.admit(&copy.schema_ids) => return Some(queued),
                Some(at) if at <= context.now => {
                    if self.first_arrivals.len() >= MOST_REMEMBERED {
                        self.first_arrivals.clear();
                    }
                    self.first_arrivals.extend(digest.zip(Some(arrived_at)));
                    copy.put_off();
                    return Some(queued);
                }
                at => self.until = earlier(self.until, at.unwrap_or(context.now)),
            }
        }
        self.flows.insert(flow);
        self.queues.push(queued, context.now);
        None
    }

    /// Puts them all back among those that wait for a batch.
    pub fn release(&mut self, queues: &mut Queues, now: Duration) {
        self.released_bytes = self.queues.size.bytes;
        (self.flows, self.until) = Default::default();
        while let Some(queued) = self.queues.pop(|_| true) {
            queues.push(queued, now);
        }
    }
}

fn earlier(known: Option<Duration>, time: Duration) -> Option<Duration> {
    Some(known.map_or(time, |known| known.min(time)))
}
