//! The produced batches that wait for their verdicts.
//!
//! They outlast the replica that they were given to. Their stamps make it safe to give them to the
//! next one, so a state sync or a reconfiguration delays a producer and does not fail it.
//!
//! Each input wakes the engine, and becomes a message to every replica of its lanes. That costs more
//! than a small batch does. So while requests come thick and fast, those of a millisecond share one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_engine::{Input, PRODUCE_PATIENCE};
use ledgerline_protocol::topics::{Produced, Verdict};
use ledgerline_protocol::{NodeId, Ticket};
use ledgerline_support::Inputs;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// In the long run, inputs are this far apart.
const INPUT_SPACING: Duration = Duration::from_millis(1);
/// So many may come at once. librdkafka sends a request for each partition.
const INPUTS_AT_ONCE: u32 = 32;

/// The listener's memory bounds them.
pub(crate) struct Producers(Arc<Mutex<State>>);

struct State {
    /// The replica that takes new batches, if one does.
    replica: Option<(NodeId, Inputs)>,
    has_stopped: bool,
    next_number: u64,
    /// By their tickets' numbers.
    sent: BTreeMap<u64, Waiter>,
    /// For the next input or the next replica, oldest first.
    held: Vec<Waiter>,
    /// When the next input would be due, had all so far been evenly spaced.
    due_at: Instant,
    /// Whether a task will soon send what is held.
    has_timer: bool,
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
        let ((replica, has_stopped, sent, held, has_timer), due_at) =
            (Default::default(), Instant::now());
        let state = State { replica, has_stopped, next_number, sent, held, due_at, has_timer };
        Producers(Arc::new(Mutex::new(state)))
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
        let (waiters, verdicts): (Vec<_>, _) = batches.into_iter().map(waiter).unzip();
        let mut state = self.0.lock();
        if !state.has_stopped {
            state.held.extend(waiters);
        }
        if state.due_at <= since + INPUT_SPACING * INPUTS_AT_ONCE {
            state.send_held();
        } else if !std::mem::replace(&mut state.has_timer, true) {
            let state = self.0.clone();
            tokio::spawn(async move {
                tokio::time::sleep(INPUT_SPACING).await;
                let mut state = state.lock();
                state.has_timer = false;
                state.send_held();
            });
        }
        verdicts
    }

    /// Gives a new replica all that waits, in the order in which it came.
    pub fn hand_over(&self, node: NodeId, inputs: &Inputs) {
        let mut state = self.0.lock();
        state.replica = Some((node, inputs.clone()));
        let all =
            std::mem::take(&mut state.sent).into_values().chain(std::mem::take(&mut state.held));
        state.held = all.filter(|waiter| waiter.since.elapsed() < PRODUCE_PATIENCE).collect();
        state.send_held();
    }

    /// Keeps new batches for the next replica.
    pub fn hold(&self) {
        let mut state = self.0.lock();
        state.send_held();
        state.replica = None;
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
    fn send_held(&mut self) {
        let Some((node, inputs)) = self.replica.as_ref().filter(|_| !self.held.is_empty()) else {
            return;
        };
        let now = Instant::now();
        self.due_at = self.due_at.clamp(now, now + INPUT_SPACING * INPUTS_AT_ONCE) + INPUT_SPACING;
        let mut batches = Vec::with_capacity(self.held.len());
        for mut waiter in std::mem::take(&mut self.held) {
            self.next_number += 1;
            waiter.batch.ticket = Ticket { node: *node, number: self.next_number };
            batches.push(waiter.batch.clone());
            self.sent.insert(self.next_number, waiter);
        }
        inputs.send(Input::Produce(batches));
    }
}
