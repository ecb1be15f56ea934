//! Matches replies to the reads and proposals that wait for them.

use std::collections::BTreeMap;

use bytes::Bytes;
use ledgerline_protocol::{NodeId, Reply, Spillable, Ticket};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(crate) struct Tickets {
    issued: Mutex<Issued>,
}

struct Issued {
    next_number: u64,
    /// By the number of their ticket.
    waiters: BTreeMap<u64, oneshot::Sender<Spillable>>,
}

/// A ticket. Replies that come after it is dropped are ignored.
pub(crate) struct Claim<'a> {
    tickets: &'a Tickets,
    pub ticket: Ticket,
    reply: oneshot::Receiver<Spillable>,
}

impl Tickets {
    pub fn new() -> Tickets {
        // Start at random. A replay answers the tickets of earlier processes again, and those
        // replies must match no new ticket.
        let next_number =
            if planted!("tickets-start-at-zero") { 0 } else { rand::random::<u64>() >> 1 };
        Tickets { issued: Mutex::new(Issued { next_number, waiters: BTreeMap::new() }) }
    }

    /// Takes a ticket in the name of `node`.
    pub fn claim(&self, node: NodeId) -> Claim<'_> {
        let (wake, reply) = oneshot::channel();
        let mut issued = self.issued.lock();
        let number = issued.next_number;
        issued.next_number += 1;
        issued.waiters.insert(number, wake);
        Claim { tickets: self, ticket: Ticket { node, number }, reply }
    }

    pub fn deliver(&self, replies: Vec<Reply>) {
        let mut issued = self.issued.lock();
        for Reply { number, body } in replies {
            if let Some(wake) = issued.waiters.remove(&number) {
                let _ = wake.send(body);
            }
        }
    }

    pub fn are_all_settled(&self) -> bool {
        self.issued.lock().waiters.is_empty()
    }

    /// Wakes every request without its reply.
    pub fn abandon_all(&self) {
        self.issued.lock().waiters.clear();
    }
}

impl Claim<'_> {
    /// The ticket's reply, or `None` if the node stops first.
    pub async fn reply(mut self) -> Option<Bytes> {
        // Rows are slices of the reply, and a slow client would read a spilled one long after its check.
        (&mut self.reply).await.ok().map(Spillable::into_memory)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.tickets.issued.lock().waiters.remove(&self.ticket.number);
    }
}
