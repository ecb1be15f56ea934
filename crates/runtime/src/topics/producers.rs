//! The produced batches that wait for their verdicts.
//!
//! They outlast the replica that they were given to. Their stamps make it safe to give them to the
//! next one, so a state sync or a reconfiguration delays a producer and does not fail it.

use std::collections::BTreeMap;
use std::time::Instant;

use ledgerline_engine::{Input, PRODUCE_PATIENCE};
use ledgerline_protocol::topics::{Produced, Verdict};
use ledgerline_protocol::{NodeId, Ticket};
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The listener's memory bounds them.
pub(crate) struct Producers(Mutex<State>);

struct State {
    /// The replica that takes new batches, if one does.
    replica: Option<(NodeId, Inputs)>,
    has_stopped: bool,
    next_number: u64,
    /// By their tickets' numbers.
    sent: BTreeMap<u64, Waiter>,
    /// For the next replica, oldest first.
    held: Vec<Waiter>,
}

struct Waiter {
    batch: Produced,
    since: Instant,
    wake: oneshot::Sender<Verdict>,
}

impl Default for Producers {
    fn default() -> Producers {
        // A replay gives verdicts on the tickets of earlier processes, which must match no new one.
        let next_number = if planted!("producers-tickets-start-at-zero") {
            0
        } else {
            rand::random::<u64>() >> 1
        };
        let (replica, has_stopped, sent, held) = Default::default();
        Producers(Mutex::new(State { replica, has_stopped, next_number, sent, held }))
    }
}

impl Producers {
    /// Gives the batches their tickets, and sends them on. A receiver fails if the outcome is unknown.
    pub fn send(&self, batches: Vec<Produced>) -> Vec<oneshot::Receiver<Verdict>> {
        let since = Instant::now();
        let waiter = |batch| {
            let (wake, verdict) = oneshot::channel();
            (Waiter { batch, since, wake }, verdict)
        };
        let (waiters, verdicts) = batches.into_iter().map(waiter).unzip();
        self.0.lock().send(waiters);
        verdicts
    }

    /// Gives a new replica all that waits, in the order in which it came.
    pub fn hand_over(&self, node: NodeId, inputs: &Inputs) {
        let mut state = self.0.lock();
        state.replica = Some((node, inputs.clone()));
        let all =
            std::mem::take(&mut state.sent).into_values().chain(std::mem::take(&mut state.held));
        state.send(all.filter(|waiter| waiter.since.elapsed() < PRODUCE_PATIENCE).collect());
    }

    /// Keeps new batches for the next replica.
    pub fn hold(&self) {
        self.0.lock().replica = None;
    }

    pub fn deliver(&self, verdicts: Vec<(u64, Option<Verdict>)>) {
        let mut state = self.0.lock();
        let end = |(number, verdict): (u64, Option<_>)| state.sent.remove(&number).zip(verdict);
        let ended = Vec::from_iter(verdicts.into_iter().filter_map(end));
        drop(state);
        // A connection waits for its oldest batch. Woken last, it finds the others answered too.
        ended.into_iter().rev().for_each(|(waiter, verdict)| _ = waiter.wake.send(verdict));
    }

    pub fn are_all_settled(&self) -> bool {
        self.0.lock().sent.is_empty()
    }

    /// Ends every wait without a verdict, now and from now on.
    pub fn abandon_all(&self) {
        let mut state = self.0.lock();
        (state.replica, state.has_stopped) = (None, true);
        (state.sent, state.held) = Default::default();
    }
}

impl State {
    fn send(&mut self, waiters: Vec<Waiter>) {
        let Some((node, inputs)) = self.replica.as_ref().filter(|_| !waiters.is_empty()) else {
            return self.held.extend(waiters.into_iter().filter(|_| !self.has_stopped));
        };
        let mut batches = Vec::with_capacity(waiters.len());
        for mut waiter in waiters {
            self.next_number += 1;
            waiter.batch.ticket = Ticket { node: *node, number: self.next_number };
            batches.push(waiter.batch.clone());
            self.sent.insert(self.next_number, waiter);
        }
        inputs.send(Input::Produce(batches));
    }
}
