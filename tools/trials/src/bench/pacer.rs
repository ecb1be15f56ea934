//! The schedule: a thread that queues events as they fall due, and waits for nothing else.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Notify;

use super::meter::Meter;
use super::{Part, Plan, kafka};
use crate::load::{Draft, Generator};
use crate::prefetch::prefetch;

/// There are at most as many routes as Tallyway has partitions.
pub(super) const ROUTES: usize = 64;

/// A pacer that is behind still hands events over after each crew has drawn this many.
const MAX_EVENTS_PER_TICK: u64 = 50_000;
/// The crews take turns at drawing so many of a second's events.
const EVENTS_PER_TURN: u64 = 256;

const SHORT_LOT_EVENTS: usize = 1_000;

/// Gives an event's route.
pub(super) type Router = fn(&Draft) -> usize;

/// An event, and when it is due, counted from the start of the run.
#[derive(Clone, Copy)]
pub(super) struct Scheduled {
    pub draft: Draft,
    pub due: Duration,
}

/// Events that are due and not yet sent. The run's `max_wait` bounds them.
#[derive(Default)]
pub(super) struct Route {
    /// In the lots in which they were drawn, so that the pacer copies none. No lot is empty.
    unsent: Mutex<VecDeque<Vec<Scheduled>>>,
    /// Wakes one sender of this route.
    pub filled: Notify,
}

impl Route {
    pub fn is_empty(&self) -> bool {
        self.unsent.lock().is_empty()
    }

    /// Takes the oldest events, in lots.
    pub fn take(&self, mut at_most: usize) -> Vec<Vec<Scheduled>> {
        let (mut unsent, mut taken) = (self.unsent.lock(), Vec::new());
        while let Some(mut lot) = unsent.pop_front_if(|_| at_most > 0) {
            if lot.len() > at_most {
                // A long lot is cut once, and not for each sender.
                let rest = lot[at_most..].chunks(SHORT_LOT_EVENTS);
                rest.rev().for_each(|short| unsent.push_front(short.to_vec()));
                lot.truncate(at_most);
            }
            at_most -= lot.len();
            taken.push(lot);
        }
        if !unsent.is_empty() {
            self.filled.notify_one();
        }
        taken
    }
}

/// What the pacer, the link and the run's watcher share.
pub(super) struct Traffic {
    pub plan: Plan,
    pub start: Instant,
    pub routes: Vec<Route>,
    /// Each wakes one crew's sender.
    pub ticked: Vec<Notify>,
    pub meter: Mutex<Meter>,
    router: Router,
    pub start_ms: u64,
    stop_asked: AtomicBool,
    paced_all: AtomicBool,
}

/// One crew's generator, and the events that it has drawn in this tick, by route.
pub(super) struct Drawer {
    generator: Generator,
    drawn: Vec<Vec<Scheduled>>,
}

impl Drawer {
    /// One for each crew. They have the same busy accounts, and other events.
    pub fn all_of(plan: &Plan) -> Result<Vec<Drawer>> {
        let drawer = |crew: u64| {
            let mut generator = Generator::new(plan.accounts, plan.load, plan.seed)?;
            generator.draw_from(plan.seed ^ crew.wrapping_mul(0x9E37_79B9_7F4A_7C15));
            Ok(Drawer { generator, drawn: (0..ROUTES).map(|_| Vec::new()).collect() })
        };
        (0..plan.crews() as u64).map(drawer).collect()
    }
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
            ticked: (0..plan.crews()).map(|_| Notify::new()).collect(),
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

    pub fn pace(self: &Arc<Self>, drawers: Vec<Drawer>, interval: Duration) -> Result<Pacing> {
        let traffic = self.clone();
        let pool =
            ThreadPoolBuilder::new().num_threads(drawers.len()).thread_name(|_| "pacer".into());
        let pool = (drawers.len() > 1).then(|| pool.build()).transpose()?;
        let thread = std::thread::Builder::new().name("pacer".into()).spawn(move || {
            traffic.follow_schedule(drawers, pool, interval);
            traffic.paced_all.store(true, Ordering::Release);
        })?;
        Ok(Pacing(self.clone(), Some(thread)))
    }

    fn follow_schedule(
        &self,
        mut drawers: Vec<Drawer>,
        pool: Option<ThreadPool>,
        interval: Duration,
    ) {
        for second in 0..self.plan.total_seconds() {
            let (events, mut next) = (self.plan.events_in(second), 0);
            while next < events {
                let tick =
                    (due_of(second, next, events) + interval).min(Duration::from_secs(second + 1));
                if !self.wait_until(tick) {
                    return;
                }
                let passed = self.elapsed().saturating_sub(Duration::from_secs(second));
                let due = (passed.as_nanos() * u128::from(events) / 1_000_000_000) as u64 + 1;
                let most = next + MAX_EVENTS_PER_TICK * drawers.len() as u64;
                let numbers = next..due.clamp(next + 1, most).min(events);
                let draw = |(crew, drawer)| self.draw((crew, drawer), second, numbers.clone());
                match &pool {
                    Some(pool) => {
                        pool.install(|| drawers.par_iter_mut().enumerate().for_each(draw))
                    }
                    None => drawers.iter_mut().enumerate().for_each(draw),
                }
                self.hand_over(&mut drawers, second, tick);
                next = numbers.end;
            }
        }
    }

    /// Draws a crew's share of the events that have these numbers within their second.
    fn draw(&self, (crew, drawer): (usize, &mut Drawer), second: u64, numbers: Range<u64>) {
        let (events, part) = (self.plan.events_in(second), self.plan.part);
        let turns = numbers.start / EVENTS_PER_TURN..numbers.end.div_ceil(EVENTS_PER_TURN);
        for turn in turns.filter(|&turn| turn as usize % self.ticked.len() == crew) {
            let first = turn * EVENTS_PER_TURN;
            for number in first.max(numbers.start)..numbers.end.min(first + EVENTS_PER_TURN) {
                let due = due_of(second, number, events);
                let time_ms = self.start_ms + 1000 * second + u64::from(due.subsec_millis());
                let draft = drawer.generator.next(time_ms);
                if part == Part::WHOLE || part.owns(kafka::route(&draft)) {
                    let lot = &mut drawer.drawn[(self.router)(&draft)];
                    lot.push(Scheduled { draft, due });
                    // The processor cannot follow so many lots by itself.
                    lot.spare_capacity_mut().first().inspect(|&next| prefetch(next, 3));
                }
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

    fn hand_over(&self, drawers: &mut [Drawer], second: u64, tick: Duration) {
        let lag = self.elapsed().saturating_sub(tick);
        let count = |route: usize| drawers.iter().map(|drawer| drawer.drawn[route].len()).sum();
        self.meter.lock().scheduled(second, (0..ROUTES).map(count), lag);
        for (index, route) in self.routes.iter().enumerate() {
            let all = drawers.iter_mut().map(|drawer| &mut drawer.drawn[index]);
            let mut all = all.filter(|events| !events.is_empty()).peekable();
            if all.peek().is_some() {
                let next = |events: &Vec<_>| Vec::with_capacity(events.len() + events.len() / 4);
                let take = |events: &mut Vec<_>| std::mem::replace(events, next(events));
                route.unsent.lock().extend(all.map(take));
                route.filled.notify_one();
            }
        }
        self.ticked.iter().for_each(Notify::notify_one);
    }
}

/// When the event of this number is due, in a second that has so many.
fn due_of(second: u64, number: u64, events: u64) -> Duration {
    Duration::new(second, (number * 1_000_000_000 / events) as u32)
}
