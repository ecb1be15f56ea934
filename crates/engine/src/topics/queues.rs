//! The produced batches that wait at one replica for a place in its lane's batch.
//!
//! Each gateway has a queue in the order of its tickets, so a copy that is sent again goes before
//! the later batches of its producer. The gateways take turns.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use ledgerline_protocol::topics::Produced;
use ledgerline_protocol::{NodeId, Ticket};

use crate::sequencer::intake::Room;

#[derive(Default)]
pub(super) struct Queues {
    /// None is empty.
    gateways: BTreeMap<NodeId, Queue>,
    last_served: Option<NodeId>,
    pub size: Room,
}

struct Queue {
    copies: BTreeMap<u64, Queued>,
    /// When the lane last ordered a batch of this gateway, or else when this queue began.
    served_at: Duration,
    /// How many batches with room to spare the lane has had since.
    passed_over: u64,
}

pub(super) struct Queued {
    pub copy: Produced,
    pub arrived_at: Duration,
}

impl Queues {
    /// Adds a copy, in place of any with its ticket and an earlier attempt.
    pub fn push(&mut self, queued: Queued, now: Duration) {
        let Produced { ticket, attempt, .. } = queued.copy;
        if self.has(ticket, attempt) {
            return;
        }
        self.size.events += queued.copy.stamp.count as usize;
        self.size.bytes += queued.copy.sent_bytes();
        let new = || Queue { copies: BTreeMap::new(), served_at: now, passed_over: 0 };
        let queue = self.gateways.entry(ticket.node).or_insert_with(new);
        if let Some(replaced) = queue.copies.insert(ticket.number, queued) {
            replaced.leave(&mut self.size);
        }
    }

    /// Whether it holds this attempt, or a later one.
    pub fn has(&self, ticket: Ticket, attempt: u32) -> bool {
        self.get(ticket).is_some_and(|it| it.copy.attempt >= attempt)
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Queued> {
        self.gateways.get(&ticket.node)?.copies.get(&ticket.number)
    }

    /// The oldest copy of the gateway whose turn it is.
    pub fn pop(&mut self) -> Option<Queued> {
        let later = self.gateways.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let (&node, queue) = later.chain(&self.gateways).next()?;
        let number = *queue.copies.keys().next()?;
        self.last_served = Some(node);
        self.remove(Ticket { node, number })
    }

    /// Drops the copies that a batch which counts has made needless.
    pub fn handle_ordered(&mut self, logged: &[Produced], had_room: bool, now: Duration) {
        self.gateways.values_mut().for_each(|queue| queue.passed_over += u64::from(had_room));
        for &Produced { ticket, attempt, .. } in logged {
            let Some(queue) = self.gateways.get_mut(&ticket.node) else { continue };
            (queue.served_at, queue.passed_over) = (now, 0);
            if let Some(later) = self.remove(ticket).filter(|it| it.copy.attempt > attempt) {
                self.push(later, now);
            }
        }
    }

    /// Drops copies from the front of each queue for as long as they are `needless`.
    pub fn drop_first(&mut self, mut needless: impl FnMut(&Produced) -> bool) {
        self.gateways.retain(|_, queue| {
            while let Some(first) = queue.copies.first_entry().filter(|it| needless(&it.get().copy))
            {
                first.remove().leave(&mut self.size);
            }
            !queue.copies.is_empty()
        });
    }

    pub fn drop_arrivals_before(&mut self, limit: Duration) {
        for queue in self.gateways.values_mut() {
            let stale = queue.copies.extract_if(.., |_, it| it.arrived_at < limit);
            stale.for_each(|(_, it)| it.leave(&mut self.size));
        }
        self.gateways.retain(|_, queue| !queue.copies.is_empty());
    }

    /// For each gateway, since when it has waited, and how many batches have passed it over.
    pub fn waits(&self) -> impl Iterator<Item = (Duration, u64)> {
        self.gateways.values().map(|queue| (queue.served_at, queue.passed_over))
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Queued> {
        let queue = self.gateways.get_mut(&ticket.node)?;
        let queued = queue.copies.remove(&ticket.number)?;
        if queue.copies.is_empty() {
            self.gateways.remove(&ticket.node);
        }
        queued.leave(&mut self.size);
        Some(queued)
    }
}

impl Queued {
    fn leave(&self, size: &mut Room) {
        size.events -= self.copy.stamp.count as usize;
        size.bytes -= self.copy.sent_bytes();
    }
}
