//! Matches replies to the requests that wait for them.
//!
//! A request takes a run of ticket numbers, one for each of its events, and is woken once, when the
//! last reply is in.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ledgerline_engine::{NodeId, Reply, Ticket};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Allowance;

pub(crate) struct Tickets {
    issued: Mutex<Issued>,
}

struct Issued {
    next_number: u64,
    /// By the number of their first ticket.
    waiters: BTreeMap<u64, Waiter>,
}

struct Waiter {
    replies: Vec<Option<Bytes>>,
    missing: usize,
    bytes: usize,
    allowance: Option<Arc<Allowance>>,
    wake: Option<oneshot::Sender<()>>,
}

/// A run of tickets. Replies that come after it is dropped are ignored.
pub(crate) struct Claim<'a> {
    tickets: &'a Tickets,
    pub first: Ticket,
    woken: oneshot::Receiver<()>,
}

impl Tickets {
    pub fn new() -> Tickets {
        // A replay answers the tickets of earlier processes, which must not be mistaken for ours.
        let next_number = rand::random::<u64>() >> 1;
        Tickets { issued: Mutex::new(Issued { next_number, waiters: BTreeMap::new() }) }
    }

    /// Takes `count` tickets in the name of `node`; at least one.
    pub fn claim(
        &self,
        node: NodeId,
        count: usize,
        allowance: Option<Arc<Allowance>>,
    ) -> Claim<'_> {
        let (wake, woken) = oneshot::channel();
        let waiter = Waiter {
            replies: vec![None; count],
            missing: count,
            bytes: 0,
            allowance,
            wake: Some(wake),
        };
        let mut issued = self.issued.lock();
        let number = issued.next_number;
        issued.next_number += count as u64;
        issued.waiters.insert(number, waiter);
        Claim { tickets: self, first: Ticket { node, number }, woken }
    }

    pub fn deliver(&self, replies: Vec<Reply>) {
        let mut issued = self.issued.lock();
        let mut replies = replies.into_iter().peekable();
        while let Some(number) = replies.peek().map(|reply| reply.number) {
            let waiter = issued.waiters.range_mut(..=number).next_back();
            let waiter = waiter.filter(|(first, it)| number - **first < it.replies.len() as u64);
            let Some((&first, waiter)) = waiter else {
                replies.next();
                continue;
            };
            let numbers = first..first + waiter.replies.len() as u64;
            while let Some(reply) = replies.next_if(|reply| numbers.contains(&reply.number)) {
                waiter.accept((reply.number - first) as usize, reply.body);
            }
            if waiter.allowance.as_ref().is_some_and(|it| !it.covers(waiter.bytes)) {
                issued.waiters.remove(&first);
            } else if let Some(wake) = waiter.wake.take_if(|_| waiter.missing == 0) {
                let _ = wake.send(());
            }
        }
    }

    pub fn are_all_settled(&self) -> bool {
        self.issued.lock().waiters.is_empty()
    }

    /// Wakes every request without its replies.
    pub fn abandon_all(&self) {
        self.issued.lock().waiters.clear();
    }
}

impl Waiter {
    fn accept(&mut self, index: usize, body: Bytes) {
        if self.replies[index].is_none() {
            (self.missing, self.bytes) = (self.missing - 1, self.bytes + body.len());
            self.replies[index] = Some(body);
        }
    }
}

impl Claim<'_> {
    /// Every ticket's reply, in order; or `None` if the node stops first, or they outgrow their
    /// allowance.
    pub async fn replies(mut self) -> Option<Vec<Bytes>> {
        (&mut self.woken).await.ok()?;
        self.withdraw()?.replies.into_iter().collect()
    }

    fn withdraw(&self) -> Option<Waiter> {
        self.tickets.issued.lock().waiters.remove(&self.first.number)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.withdraw();
    }
}
