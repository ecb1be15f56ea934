//! The produced batches that wait at one replica for a place in its lane's batch.
//!
//! A producer's batches from one gateway go in the order of their tickets, so a copy that is sent again
//! goes before its later ones. The producers take [turns](Turns).

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::topics::{Produced, ProducerId};
use ledgerline_protocol::{NodeId, Ticket};

use crate::sequencer::intake::Room;
use crate::turns::Turns;

#[derive(Default)]
pub(super) struct Queues {
    /// None is empty.
    gateways: BTreeMap<NodeId, Queue>,
    turns: Turns<(ProducerId, NodeId)>,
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
        let line = queued.line();
        if let Some(replaced) = queue.copies.insert(ticket.number, queued) {
            replaced.leave(&mut self.size, &mut self.turns);
        }
        self.turns.insert(line, ticket.number);
    }

    /// Whether it holds this attempt, or a later one.
    pub fn has(&self, ticket: Ticket, attempt: u32) -> bool {
        self.get(ticket).is_some_and(|it| it.copy.attempt >= attempt)
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Queued> {
        self.gateways.get(&ticket.node)?.copies.get(&ticket.number)
    }

    /// The oldest copy of the producer whose turn it is, among those that may be served.
    pub fn pop(&mut self, may_serve: impl Fn(ProducerId) -> bool) -> Option<Queued> {
        let (line @ (_, node), number) = self.turns.next(|(producer, _)| may_serve(producer))?;
        let ticket = Ticket { node, number };
        self.turns.charge(line, self.get(ticket)?.copy.stamp.count as usize);
        self.remove(ticket)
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
                first.remove().leave(&mut self.size, &mut self.turns);
            }
            !queue.copies.is_empty()
        });
    }

    pub fn drop_arrivals_before(&mut self, limit: Duration) {
        for queue in self.gateways.values_mut() {
            let stale = queue.copies.extract_if(.., |_, it| it.arrived_at < limit);
            stale.for_each(|(_, it)| it.leave(&mut self.size, &mut self.turns));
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
        queued.leave(&mut self.size, &mut self.turns);
        Some(queued)
    }
}

impl Queued {
    fn line(&self) -> (ProducerId, NodeId) {
        (self.copy.stamp.producer, self.copy.ticket.node)
    }

    fn leave(&self, size: &mut Room, turns: &mut Turns<(ProducerId, NodeId)>) {
        turns.remove(self.line(), self.copy.ticket.number);
        size.events -= self.copy.stamp.count as usize;
        size.bytes -= self.copy.sent_bytes();
    }
}
