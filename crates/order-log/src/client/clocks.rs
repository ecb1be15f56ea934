//! Reading the servers' wall clocks often, for a caller that must not go by a clock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{MissedTickBehavior, interval};

use super::Client;
use crate::wire::{Request, Response};

/// A reading counts for this long after it was asked for.
const FRESH: Duration = Duration::from_secs(2);

/// What the servers' wall clocks last showed.
#[derive(Clone, Default)]
pub struct ClockReadings {
    /// For each server, milliseconds since 1970, and when it was asked.
    shown: BTreeMap<String, (u64, Instant)>,
}

impl ClockReadings {
    /// The fresh ones. Nothing is added for their age, so each clock has reached what it shows here.
    pub fn fresh(&self) -> impl Iterator<Item = (String, u64)> {
        let fresh = self.shown.iter().filter(|(_, (_, asked_at))| asked_at.elapsed() < FRESH);
        fresh.map(|(name, (shown_ms, _))| (name.clone(), *shown_ms))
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

    /// Asks every server for its time this often, and calls `report` after each answer. A server that
    /// is slow delays no other.
    pub async fn read_clocks(
        &self,
        every: Duration,
        mut report: impl FnMut(&ClockReadings),
    ) -> std::convert::Infallible {
        let (mut readings, mut asked) = (ClockReadings::default(), Vec::<String>::new());
        let (mut ticks, mut calls) = (interval(every), FuturesUnordered::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some((name, reading)) = calls.next() => {
                    asked.retain(|it| *it != name);
                    if let Some(reading) = reading {
                        readings.shown.insert(name, reading);
                        report(&readings);
                    }
                }
                _ = ticks.tick() => {
                    let directory = self.shared.directory.borrow();
                    for name in directory.answering() {
                        if !asked.contains(name) {
                            asked.push(name.clone());
                            calls.push(self.read_clock(name.clone()));
                        }
                    }
                }
            }
        }
    }

    async fn read_clock(&self, name: String) -> (String, Option<(u64, Instant)>) {
        // No view has this version, so the answer comes at once.
        let (request, asked_at) = (Request::Watch { version: u64::MAX }, Instant::now());
        let reading = match self.shared.peers.call(&name, request, FRESH).await {
            Ok(Response::View(view)) => Some((view.clock.as_millis() as u64, asked_at)),
            _ => None,
        };
        (name, reading)
    }
}
