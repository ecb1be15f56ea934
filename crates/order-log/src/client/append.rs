//! Takes one lane's records to its leader, in order and many at a time.
//!
//! A record stays queued until it is committed. After a refusal or a change of leader, all that
//! are queued are offered again from the first. One that is late is [hedged](super::hedge).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::directory::{Route, WATCH_TIMEOUT};
use super::hedge::{self, Budget};
use super::{CALL_TIMEOUT, Shared, no_leader};
use crate::wire::{Channel, Errand, Failure, Link, Sequence, Terms};
use crate::{Lane, MAX_RECORD_BYTES};

const QUEUE_BYTES: usize = 64 << 20;
const QUEUE_RECORDS: usize = 16_384;
const WINDOW_BYTES: usize = 8 << 20;
const LEAST_WINDOW_BYTES: usize = 128 << 10;
const WINDOW_RECORDS: usize = 512;
const SHORTEST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// The wait for a commit doubles up to this each time it runs out, so that a link which is too slow
/// for one record does not carry that record for ever.
const LONGEST_PATIENCE: Duration = Duration::from_secs(40);
/// For how long records keep to the route of a hedge that has won. By then the directory has noticed
/// a leader that is out of reach.
const DETOUR: Duration = WATCH_TIMEOUT.saturating_add(Duration::from_secs(1));
/// A wait is a problem to report once it has lasted this long.
const PROBLEM_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Queue {
    writer: u64,
    state: Mutex<State>,
    pushed: Notify,
    /// It is no longer empty.
    begun: Notify,
}

/// The record that is first in a queue.
pub(super) struct Oldest {
    pub since: Instant,
    /// For how long those before it have been.
    pub usual_wait: Duration,
    /// How many records the queue has had committed before it, and how many bytes.
    pub number: u64,
    pub committed_bytes: u64,
}

#[derive(Default)]
struct State {
    records: VecDeque<Bytes>,
    bytes: usize,
    committed_records: u64,
    committed_bytes: u64,
    /// Since when the first record has been the first.
    waiting_since: Option<Instant>,
    /// For how long the slower records have lately been the first. It rises quickly and falls slowly.
    usual_wait: Duration,
    obstacle: Option<String>,
    timeline: Option<u64>,
}

impl Queue {
    pub fn new() -> Queue {
        Queue { writer: rand::random(), ..Queue::default() }
    }

    pub fn holds(&self, record: &Bytes) -> bool {
        self.state.lock().records.contains(record)
    }

    pub fn confine(&self, timeline: u64) {
        self.state.lock().timeline = Some(timeline);
    }

    /// Calls `taken` with a record that it does not drop, before that can be sent.
    pub fn push(&self, record: Bytes, taken: impl FnOnce(&Bytes)) {
        if record.len() > MAX_RECORD_BYTES {
            return tracing::error!("the order log takes no record of {} bytes", record.len());
        }
        let mut state = self.state.lock();
        // A copy of a record that still waits would only delay the records after it.
        if state.records.contains(&record) {
            return;
        }
        if state.bytes + record.len() <= QUEUE_BYTES && state.records.len() < QUEUE_RECORDS {
            taken(&record);
            state.bytes += record.len();
            state.records.push_back(record);
            if state.waiting_since.is_none() {
                state.waiting_since = Some(Instant::now());
                self.begun.notify_one();
            }
            self.pushed.notify_one();
        }
    }

    /// Drops the first record, and gives its size.
    fn pop(&self) -> usize {
        let mut state = self.state.lock();
        let bytes = state.records.pop_front().map_or(0, |record| record.len());
        state.bytes -= bytes;
        state.committed_records += 1;
        state.committed_bytes += bytes as u64;
        let waited = state.waiting_since.map_or(Duration::ZERO, |since| since.elapsed());
        state.usual_wait = (state.usual_wait * 15 / 16).max((state.usual_wait + waited) / 2);
        state.waiting_since = (!state.records.is_empty()).then(Instant::now);
        state.obstacle = None;
        bytes
    }

    /// A record with its number.
    fn get(&self, position: usize) -> Option<(Bytes, u64)> {
        let state = self.state.lock();
        Some((state.records.get(position)?.clone(), state.committed_records + position as u64))
    }

    pub async fn until_oldest(&self) -> Oldest {
        loop {
            if let State {
                waiting_since: Some(since),
                committed_records: number,
                committed_bytes,
                usual_wait,
                ..
            } = *self.state.lock()
            {
                return Oldest { since, usual_wait, number, committed_bytes };
            }
            self.begun.notified().await;
        }
    }

    /// That record, unless it has been committed.
    pub fn if_still_oldest(&self, oldest: &Oldest) -> Option<Bytes> {
        let state = self.state.lock();
        state.records.front().filter(|_| state.committed_records == oldest.number).cloned()
    }

    pub fn errand(&self, shared: &Shared, record: Bytes, number: u64) -> Errand {
        let may_use_reserve = shared.may_use_reserve.load(Relaxed);
        let timeline = self.state.lock().timeline;
        let sequence = Sequence { writer: self.writer, number };
        Errand::Append(record, Terms { may_use_reserve, timeline, sequence })
    }

    pub fn problem(&self, lane: Lane) -> Option<String> {
        let state = self.state.lock();
        state.waiting_since.filter(|since| since.elapsed() > PROBLEM_AFTER)?;
        Some(state.obstacle.clone().unwrap_or_else(|| held_up(lane, "it has not answered")))
    }
}

fn held_up(lane: Lane, why: impl std::fmt::Display) -> String {
    format!(
        "the leader of lane {lane} of the order log commits nothing ({why}); \
         look at the log servers' status for a full or slow disk"
    )
}

/// How hard a lane's records are offered.
struct Pace {
    /// Between a failure and the next offer.
    pause: Duration,
    /// For a commit.
    patience: Duration,
    /// What is in flight when an offer ends is sent again. On a choked link that causes the next
    /// election, so this halves each time, and grows back slowly.
    window_bytes: usize,
}

pub(super) async fn deliver(shared: Arc<Shared>, lane: Lane, queue: Arc<Queue>) {
    let mut directory = shared.directory.subscribe();
    let link_to = |name: &str| shared.peers.link(name, Channel::Records(lane));
    let mut pace =
        Pace { pause: SHORTEST_PAUSE, patience: CALL_TIMEOUT, window_bytes: WINDOW_BYTES };
    let (mut budget, mut detour) = (Budget::new(), None::<(Route, Instant)>);
    loop {
        let usual = directory.borrow().route(lane);
        let route = detour.as_ref().map(|(route, _)| route.clone()).or(usual.clone());
        let detour_ends_at = detour.take().map(|(_, until)| until);
        let link = route.as_ref().map(|route| link_to(&route.server));
        let replaced = async {
            loop {
                let (now, holders) = {
                    let directory = directory.borrow_and_update();
                    (directory.route(lane), directory.holders(lane))
                };
                if now != usual {
                    return now;
                }
                // Connect to all of the lane's servers now, so that a failover does not wait for a
                // new connection.
                holders.iter().for_each(|name| drop(link_to(name)));
                _ = directory.changed().await;
            }
        };
        let offered = async {
            let (Some(link), Some(route)) = (&link, &route) else {
                queue.state.lock().obstacle = Some(no_leader(lane));
                return std::future::pending().await;
            };
            let failure = offer(&shared, (link, route), lane, &queue, &mut pace).await;
            if link.has_timed_out() {
                pace.patience = (2 * pace.patience).min(LONGEST_PATIENCE);
            }
            queue.state.lock().obstacle = Some(held_up(lane, failure));
            sleep(pace.pause).await;
            pace.pause = (2 * pace.pause).min(LONGEST_PAUSE);
        };
        let overtaken = async {
            let Some(route) = &route else { return std::future::pending().await };
            hedge::until_overtaken(&shared, (lane, route), &queue, &mut budget).await
        };
        tokio::select! {
            // A hedge has won only if the original's answer is not waiting too.
            biased;
            () = offered => {}
            winner = overtaken => {
                queue.pop();
                link.iter().for_each(Link::close);
                let is_detour = Some(&winner) != usual.as_ref();
                detour = is_detour.then(|| (winner, Instant::now() + DETOUR));
            }
            () = sleep_until(detour_ends_at.unwrap_or_else(Instant::now)),
                if detour_ends_at.is_some() => {}
            _ = replaced => {
                (pace.pause, pace.patience) = (SHORTEST_PAUSE, CALL_TIMEOUT);
                link.iter().for_each(Link::close);
            }
        }
        if link.is_some() && queue.get(0).is_some() {
            pace.window_bytes = (pace.window_bytes / 2).max(LEAST_WINDOW_BYTES);
        }
    }
}

/// Sends the queue from its start, and all that joins it, until something fails.
async fn offer(
    shared: &Shared,
    (link, route): (&Link, &Route),
    lane: Lane,
    queue: &Queue,
    pace: &mut Pace,
) -> Failure {
    let (mut sent, mut bytes) = (FuturesOrdered::new(), 0);
    loop {
        while bytes < pace.window_bytes
            && sent.len() < WINDOW_RECORDS
            && let Some((record, number)) = queue.get(sent.len())
        {
            bytes += record.len();
            let request = route.request(lane, queue.errand(shared, record, number));
            sent.push_back(link.call(request, pace.patience));
        }
        tokio::select! {
            () = queue.pushed.notified() => {}
            Some(answer) = sent.next() => {
                if let Err(failure) = answer {
                    // Wait for the outstanding appends to be answered. Otherwise every retry would
                    // add to the number in flight.
                    while sent.next().await.is_some() {}
                    return failure;
                }
                let committed_bytes = queue.pop();
                bytes -= committed_bytes;
                pace.pause = SHORTEST_PAUSE;
                pace.window_bytes = (pace.window_bytes + committed_bytes / 8).min(WINDOW_BYTES);
            }
        }
    }
}
