//! Admission control: how much posted work a gateway has in the ledger at once.
//!
//! The window holds enough to keep every epoch in flight full, and a few more batches waiting. It is
//! measured in epochs and not in time. So it fits fast and slow machines alike, a stall does not
//! shrink it, and neither does a backlog in Kafka, which makes every epoch long.
//!
//! A request that finds the window full waits its turn with its body unread, which costs next to
//! nothing. That rides out a burst or a stall. Only a request that waits too long is refused.
//!
//! A flood does not keep others out: a *flow* of requests that has little in the window may go beyond it.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Epoch, Layout, Settings};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

/// The window is this many epochs longer than the epochs in flight. They cover a request's way to
/// its lane and back, and the differences between lanes.
const SPARE_EPOCHS: u64 = 4;
/// About what a small event counts for, with its result.
const EVENT_BYTES: usize = 400;
/// Light flows may add one part in this many to a full window, and each of them half of that.
const SPARE_PARTS: usize = 8;
/// A request that has waited this long is refused.
const PATIENCE: Duration = Duration::from_secs(1);
/// A gateway counts as overloaded for a second after a refusal, and requests then wait only this long.
const OVERLOADED_PATIENCE: Duration = Duration::from_millis(100);
/// How often the waiting requests are looked at.
const TICK: Duration = Duration::from_millis(20);
/// A refusal costs CPU too, and a careless client answers it with another copy. So each core gives
/// only this many a tick, and further requests are held for up to [`LONGEST_WAIT`].
const REFUSALS_PER_TICK: usize = 8;
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// One gateway's window, and the requests that wait for a place in it.
#[derive(Default)]
pub struct Window(Mutex<State>);

#[derive(Default)]
struct State {
    /// This node's share of `epochs` full epochs.
    least_bytes: usize,
    /// What its memory allows.
    most_bytes: usize,
    epochs: u64,
    epoch: Epoch,
    /// What was answered during each of the last `epochs`, and the sum of that. A gateway that gets
    /// more than its share of the load earns a larger window by it.
    answered: VecDeque<(Epoch, usize)>,
    answered_bytes: usize,
    /// Requests go by their numbers, which count arrivals.
    arrivals: u64,
    /// Each with its flow and its bytes.
    admitted: HashMap<u64, (u64, usize)>,
    bytes_by_flow: HashMap<u64, usize>,
    admitted_bytes: usize,
    waiting: BTreeMap<u64, Waiter>,
    /// Whether a task looks out for requests that have waited too long.
    is_watched: bool,
    cores: usize,
    refused_at: Option<Instant>,
    refused_requests: u64,
}

struct Waiter {
    flow: u64,
    bytes: usize,
    since: Instant,
    /// Dropping this refuses the request.
    admit: oneshot::Sender<()>,
}

/// How full a gateway's window is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct WindowReport {
    /// The window's size.
    pub limit_bytes: u64,
    /// What the requests in it count for.
    pub admitted_bytes: u64,
    /// How many requests wait for a place.
    pub waiting_requests: u64,
    /// How many this process has refused for waiting too long.
    pub refused_requests: u64,
}

/// A request's place in the window. Dropping it makes room for the next.
pub struct Permit {
    window: Arc<Window>,
    number: u64,
    was_answered: bool,
}

impl Window {
    /// Sizes the window for a ledger. It leaves a quarter of the memory for requests to the bodies
    /// that are still coming in.
    pub fn fit(
        &self,
        settings: &Settings,
        layout: &Layout,
        request_memory_bytes: usize,
        cores: usize,
    ) {
        let state = &mut *self.0.lock();
        let epoch_bytes = settings.batch_events * usize::from(layout.lanes) * EVENT_BYTES;
        let nodes = usize::from(layout.shards) * usize::from(layout.replicas);
        state.epochs = settings.epochs_in_flight + SPARE_EPOCHS;
        // The last term is for large clusters, where a few requests that meet by chance exceed a share.
        state.least_bytes = epoch_bytes * state.epochs as usize / nodes + epoch_bytes / 6;
        state.cores = cores;
        state.most_bytes = request_memory_bytes / 4 * 3;
        state.admit_waiting();
    }

    /// Says that an epoch is done.
    pub fn note_epoch(&self, epoch: Epoch) {
        let state = &mut *self.0.lock();
        state.epoch = state.epoch.max(epoch);
        let oldest = state.epoch.minus(state.epochs);
        while let Some((_, bytes)) = state.answered.pop_front_if(|(it, _)| *it <= oldest) {
            state.answered_bytes -= bytes;
        }
    }

    /// Waits for a place for a request that counts for `bytes`, or returns `None` to refuse it. Requests
    /// that seem to be one client's have the same `flow`.
    pub async fn enter(self: &Arc<Self>, flow: u64, bytes: usize) -> Option<Permit> {
        let (admit, admitted);
        let place = {
            let state = &mut *self.0.lock();
            state.arrivals += 1;
            if state.waiting.is_empty() && state.has_room() || state.has_spare_room(flow, bytes) {
                state.admit(state.arrivals, flow, bytes);
                return Some(Permit {
                    window: self.clone(),
                    number: state.arrivals,
                    was_answered: false,
                });
            }
            (admit, admitted) = oneshot::channel();
            state
                .waiting
                .insert(state.arrivals, Waiter { flow, bytes, since: Instant::now(), admit });
            state.admit_waiting();
            if !state.waiting.is_empty() && !std::mem::replace(&mut state.is_watched, true) {
                tokio::spawn(self.clone().refuse_overdue());
            }
            Permit { window: self.clone(), number: state.arrivals, was_answered: false }
        };
        admitted.await.ok().map(|()| place)
    }

    /// Runs for as long as requests wait. They have no timers, as there may be thousands of them.
    async fn refuse_overdue(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let (state, now) = (&mut *self.0.lock(), Instant::now());
            let patience = if state.is_overloaded() { OVERLOADED_PATIENCE } else { PATIENCE };
            let mut quota = state.cores * REFUSALS_PER_TICK;
            while let Some(oldest) = state.waiting.first_entry()
                && now >= oldest.get().since + if quota > 0 { patience } else { LONGEST_WAIT }
            {
                oldest.remove();
                quota = quota.saturating_sub(1);
                state.refused_at = Some(now);
                state.refused_requests += 1;
            }
            if state.waiting.is_empty() {
                return state.is_watched = false;
            }
        }
    }

    /// How full it is at this moment.
    pub fn report(&self) -> WindowReport {
        let state = self.0.lock();
        WindowReport {
            limit_bytes: state.limit_bytes() as u64,
            admitted_bytes: state.admitted_bytes as u64,
            waiting_requests: state.waiting.len() as u64,
            refused_requests: state.refused_requests,
        }
    }
}

impl State {
    fn limit_bytes(&self) -> usize {
        self.answered_bytes.max(self.least_bytes).min(self.most_bytes)
    }

    /// Before a node's first replica, requests go on to learn that it is starting.
    fn has_room(&self) -> bool {
        self.admitted_bytes <= self.limit_bytes() || self.epochs == 0
    }

    fn has_spare_room(&self, flow: u64, bytes: usize) -> bool {
        let spare_bytes = self.limit_bytes() / SPARE_PARTS;
        let own_bytes = self.bytes_by_flow.get(&flow).unwrap_or(&0).saturating_add(bytes);
        own_bytes <= spare_bytes / 2 && self.admitted_bytes <= self.limit_bytes() + spare_bytes
    }

    fn admit(&mut self, number: u64, flow: u64, bytes: usize) {
        self.admitted.insert(number, (flow, bytes));
        self.admitted_bytes += bytes;
        *self.bytes_by_flow.entry(flow).or_default() += bytes;
    }

    /// Returns the request's flow and bytes, if it was admitted.
    fn release(&mut self, number: u64) -> Option<(u64, usize)> {
        let (flow, bytes) = self.admitted.remove(&number)?;
        self.admitted_bytes -= bytes;
        match self.bytes_by_flow.get(&flow).map_or(0, |all| all - bytes) {
            0 => self.bytes_by_flow.remove(&flow),
            left => self.bytes_by_flow.insert(flow, left),
        };
        Some((flow, bytes))
    }

    fn is_overloaded(&self) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() < PATIENCE)
    }

    /// The last request may overfill the window, so that none is too large for it. In an overload the
    /// newest go first, since the clients of the oldest may give up before their results come.
    fn admit_waiting(&mut self) {
        let is_lifo = self.is_overloaded();
        while self.has_room()
            && let Some((number, Waiter { flow, bytes, admit, .. })) =
                if is_lifo { self.waiting.pop_last() } else { self.waiting.pop_first() }
        {
            self.admit(number, flow, bytes);
            let _ = admit.send(());
        }
    }
}

impl Permit {
    /// Changes what the request counts for. This never fails, even if it overfills the window.
    pub fn resize(&mut self, bytes: usize) {
        let state = &mut *self.window.0.lock();
        let (flow, _) = state.release(self.number).expect("it was admitted");
        state.admit(self.number, flow, bytes);
        state.admit_waiting();
    }

    /// Gives up the place of a request that has its results.
    pub fn answered(mut self) {
        self.was_answered = true;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let state = &mut *self.window.0.lock();
        state.waiting.remove(&self.number);
        let Some((_, bytes)) = state.release(self.number) else { return };
        if self.was_answered {
            state.answered_bytes += bytes;
            match state.answered.back_mut() {
                Some((epoch, sum)) if *epoch == state.epoch => *sum += bytes,
                _ => state.answered.push_back((state.epoch, bytes)),
            }
        }
        state.admit_waiting();
    }
}
