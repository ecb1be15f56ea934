//! The schedule: a thread that queues events as they fall due, and waits for nothing else.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::meter::Meter;
use super::{Plan, kafka};
use crate::load::{Draft, Generator};

/// There are at most as many routes as Tallyway has partitions.
pub(super) const ROUTES: usize = 64;

/// A pacer that is behind still hands events over after drawing this many.
const MAX_EVENTS_PER_TICK: u64 = 50_000;

/// Gives an event's route.
pub(super) type Router = fn(&Draft) -> usize;

/// An event, and when it is due, counted from the start of the run.
pub(super) struct Scheduled {
    pub draft: Draft,
    pub due: Duration,
}

/// Events that are due and not yet sent. The run's `max_wait` bounds them.
#[derive(Default)]
pub(super) struct Route {
    unsent: Mutex<VecDeque<Scheduled>>,
    /// Wakes one sender of this route.
    pub filled: Notify,
}

impl Route {
    pub fn is_empty(&self) -> bool {
        self.unsent.lock().is_empty()
    }

    /// Takes the oldest events.
    pub fn take(&self, at_most: usize) -> Vec<Scheduled> {
        let mut unsent = self.unsent.lock();
        let count = unsent.len().min(at_most);
        if count < unsent.len() {
            self.filled.notify_one();
        }
        unsent.drain(..count).collect()
    }
}

/// What the pacer, the link and the run's watcher share.
pub(super) struct Traffic {
    pub plan: Plan,
    pub start: Instant,
    pub routes: Vec<Route>,
    /// Wakes one sender of all routes.
    pub ticked: Notify,
    pub meter: Mutex<Meter>,
    router: Router,
    pub start_ms: u64,
    stop_asked: AtomicBool,
    paced_all: AtomicBool,
}

/// Stops the pacer when dropped.
pub(super) struct Pacing(Arc<Traffic>, Option<JoinHandle<()>>);

impl Drop for Pacing {
    fn drop(&mut self) {
        self.0.stop_sending();
        if let Some(thread) = self.1.take() {
            thread.thread().unpark();
            // A pacer that panicked has said so already.
            let _ = thread.join();
        }
    }
}

impl Traffic {
    pub fn new(plan: Plan, router: Router, start: Instant, wall_start: SystemTime) -> Traffic {
        Traffic {
            start,
            routes: (0..ROUTES).map(|_| Route::default()).collect(),
            ticked: Notify::new(),
            meter: Mutex::new(Meter::new(plan.warmup_seconds)),
            router,
            start_ms: wall_start.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64,
            stop_asked: AtomicBool::new(false),
            paced_all: AtomicBool::new(false),
            plan,
        }
    }

    pub fn elapsed(&self) -> Duration {
        self.start.elapsed()
    }

    /// Once this is false, the meter knows of every event that will ever be sent.
    pub fn is_sending(&self) -> bool {
        !self.paced_all.load(Ordering::Acquire)
    }

    pub fn stop_sending(&self) {
        self.stop_asked.store(true, Ordering::Relaxed);
    }

    pub fn pace(self: &Arc<Self>, generator: Generator, interval: Duration) -> Result<Pacing> {
        let traffic = self.clone();
        let thread = std::thread::Builder::new().name("pacer".into()).spawn(move || {
            traffic.follow_schedule(generator, interval);
            traffic.paced_all.store(true, Ordering::Release);
        })?;
        Ok(Pacing(self.clone(), Some(thread)))
    }

    fn follow_schedule(&self, mut generator: Generator, interval: Duration) {
        let mut drawn: Vec<Vec<Scheduled>> = (0..ROUTES).map(|_| Vec::new()).collect();
        for second in 0..self.plan.total_seconds() {
            let events = self.plan.events_in(second);
            let due_of =
                |number: u64| Duration::new(second, (number * 1_000_000_000 / events) as u32);
            let mut next = 0;
            while next < events {
                let tick = (due_of(next) + interval).min(Duration::from_secs(second + 1));
                if !self.wait_until(tick) {
                    return;
                }
                let (now, last) = (self.elapsed(), events.min(next + MAX_EVENTS_PER_TICK));
                while next < last && due_of(next) <= now {
                    let due = due_of(next);
                    let draft = generator.next(self.start_ms + due.as_millis() as u64);
                    if self.plan.part.owns(kafka::route(&draft)) {
                        drawn[(self.router)(&draft)].push(Scheduled { draft, due });
                    }
                    next += 1;
                }
                self.hand_over(&mut drawn, second, tick);
            }
        }
    }

    /// Returns false if sending is to stop.
    fn wait_until(&self, time: Duration) -> bool {
        while !self.stop_asked.load(Ordering::Relaxed) {
            match (self.start + time).checked_duration_since(Instant::now()) {
                Some(left) => std::thread::park_timeout(left),
                None => return true,
            }
        }
        false
    }

    fn hand_over(&self, drawn: &mut [Vec<Scheduled>], second: u64, tick: Duration) {
        let lag = self.elapsed().saturating_sub(tick);
        self.meter.lock().scheduled(second, drawn.iter().map(Vec::len), lag);
        for (route, events) in self.routes.iter().zip(drawn) {
            if !events.is_empty() {
                route.unsent.lock().extend(events.drain(..));
                route.filled.notify_one();
            }
        }
        self.ticked.notify_one();
    }
}
