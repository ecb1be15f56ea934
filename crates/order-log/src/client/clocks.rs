//! Reading the servers' wall clocks often, for a caller that must not go by a clock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::Client;
use crate::wire::{Request, Response};

/// The wait between two rounds of readings doubles from the first of these to the second. A caller that
/// has just started needs a quick answer, to know the time closely.
const FIRST_WAIT: Duration = Duration::from_millis(5);
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// What each server's wall clock last showed, by the server's name.
#[derive(Clone, Default)]
pub struct ClockReadings(pub BTreeMap<String, ClockReading>);

/// One server's answer.
#[derive(Clone, Copy)]
pub struct ClockReading {
    /// Since 1970.
    pub shown: Duration,
    /// When it was asked, by the caller's uptime.
    pub asked_at: Duration,
    /// When the answer came, likewise.
    pub answered_at: Duration,
}

impl ClockReadings {
    /// A reading counts for this long after it was asked for.
    pub const FRESH: Duration = Duration::from_secs(2);

    /// For each fresh reading, the times between which its clock is at this uptime.
    pub fn fresh(&self, uptime: Duration) -> impl Iterator<Item = RangeInclusive<Duration>> {
        let since = move |then| uptime.saturating_sub(then);
        let fresh = self.0.values().filter(move |reading| since(reading.asked_at) < Self::FRESH);
        fresh.map(move |&ClockReading { shown, asked_at, answered_at }| {
            shown + since(answered_at)..=shown + since(asked_at)
        })
    }
}

impl Client {
    /// Whether so many servers are a majority of the lane's, which is meant to have `replication`.
    pub fn are_a_quorum(&self, servers: usize, lane: crate::Lane, replication: usize) -> bool {
        let directory = self.shared.directory.borrow();
        let names = || directory.servers_in_groups().into_iter().map(|server| server.name);
        match servers {
            0 => false,
            1 => directory.has_one_server(lane),
            2 => replication < 5 || BTreeSet::from_iter(names()).len() < 5,
            _ => true,
        }
    }

    /// Keeps asking every server for its time, and calls `report` after each answer. A server that is
    /// slow delays no other.
    pub async fn read_clocks(
        &self,
        uptime: fn() -> Duration,
        mut report: impl FnMut(&ClockReadings),
    ) -> std::convert::Infallible {
        let mut readings = ClockReadings::default();
        let mut asked = BTreeSet::<String>::new();
        let mut calls = FuturesUnordered::new();
        let mut directory = self.shared.directory.subscribe();
        let mut wait = FIRST_WAIT;
        let mut round_at = Instant::now();
        loop {
            tokio::select! {
                biased;
                Some((name, reading)) = calls.next() => {
                    asked.remove(&name);
                    if let Some(reading) = reading {
                        readings.0.insert(name, reading);
                        report(&readings);
                    }
                }
                () = sleep_until(round_at) => {
                    for name in directory.borrow().answering() {
                        if asked.insert(name.clone()) {
                            calls.push(self.read_clock(name.clone(), uptime));
                        }
                    }
                    round_at = Instant::now() + wait;
                    wait = LONGEST_WAIT.min(wait * 2);
                }
                Ok(()) = directory.changed() => {
                    let is_unread = |name| !readings.0.contains_key(name) && !asked.contains(name);
                    if directory.borrow().answering().any(is_unread) {
                        (round_at, wait) = (Instant::now(), FIRST_WAIT);
                    }
                }
            }
        }
    }

    async fn read_clock(
        &self,
        name: String,
        uptime: fn() -> Duration,
    ) -> (String, Option<ClockReading>) {
        // No view has this version, so the answer comes at once.
        let request = Request::Watch { version: u64::MAX };
        let asked_at = uptime();
        let reading = match self.shared.peers.call(&name, request, ClockReadings::FRESH).await {
            Ok(Response::View(view)) => {
                Some(ClockReading { shown: view.clock, asked_at, answered_at: uptime() })
            }
            _ => None,
        };
        (name, reading)
    }
}
