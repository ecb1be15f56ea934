//! Which servers there are, and who leads each lane.
//!
//! The client keeps a request waiting at every server, which the server answers as soon as it
//! gains or loses a lane. So a new leader is known at once, and without asking the old one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::{RETRY_PAUSE, Shared};
use crate::raft::LeaderId;
use crate::wire::{Errand, Failure, Request, Response, View};
use crate::{Lane, Member};

/// A server answers within a second even if nothing changes.
pub(super) const WATCH_TIMEOUT: Duration = Duration::from_secs(3);
/// A reading of a server's clock is recent for this long.
const RECENT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Directory {
    /// Each server's last answer, if it has given any.
    servers: BTreeMap<String, Option<Result<View, Failure>>>,
    /// When each lane last had a route.
    led_at: BTreeMap<Lane, Instant>,
    /// The lanes that were full when they last had a leader.
    pub full: BTreeSet<Lane>,
    /// What each server's clock last showed, and when that was.
    clocks: BTreeMap<String, (Duration, Instant)>,
}

/// How a client gets to a lane's leader.
#[derive(Clone, PartialEq)]
pub(super) struct Route {
    /// The leader itself, or a follower that relays.
    pub server: String,
    leader: LeaderId,
    is_relayed: bool,
}

impl Route {
    pub fn request(&self, lane: Lane, errand: Errand) -> Request {
        if self.is_relayed { Request::Relay { lane, errand } } else { errand.request(lane) }
    }
}

impl Directory {
    fn views(&self) -> impl Iterator<Item = (&String, &View)> {
        self.servers.iter().filter_map(|(name, last)| Some((name, last.as_ref()?.as_ref().ok()?)))
    }

    /// Of those that claim the lane, the one that was elected last.
    pub fn leader(&self, lane: Lane) -> Option<(String, LeaderId)> {
        let claims =
            self.views().filter_map(|(name, view)| Some((name, (*view.lanes.get(&lane)?)?)));
        claims.max_by_key(|&(_, id)| id).map(|(name, id)| (name.clone(), id))
    }

    /// Straight to the leader, or else through a follower of a leader that does not answer here.
    pub fn route(&self, lane: Lane) -> Option<Route> {
        let is_silent = |leader: &String| matches!(self.servers.get(leader), Some(Some(Err(_))));
        let relayed = self.relays(lane).filter(|(leader, _)| is_silent(leader));
        let relayed = relayed.map(|(_, route)| route);
        relayed.chain(self.direct_route(lane)).max_by_key(|route| route.leader)
    }

    /// The other ways to the leader that `taken` goes to.
    pub fn other_routes(&self, lane: Lane, taken: &Route) -> Vec<Route> {
        let all = self.direct_route(lane).into_iter().chain(self.relays(lane).map(|(_, way)| way));
        all.filter(|route| route.leader == taken.leader && route != taken).collect()
    }

    fn direct_route(&self, lane: Lane) -> Option<Route> {
        self.leader(lane).map(|(server, leader)| Route { server, leader, is_relayed: false })
    }

    /// The route through each follower, after the name of its leader.
    fn relays(&self, lane: Lane) -> impl Iterator<Item = (&String, Route)> {
        self.views().filter_map(move |(server, view)| {
            let (name, leader) = view.follows.get(&lane)?;
            Some((name, Route { server: server.clone(), leader: *leader, is_relayed: true }))
        })
    }

    /// Takes this server's word on the lanes whose routes go to it.
    fn note_lanes(&mut self, name: &str) {
        let Some(Some(Ok(view))) = self.servers.get(name) else { return };
        for &lane in view.lanes.keys() {
            if self.route(lane).is_some_and(|route| route.server == name) {
                self.led_at.insert(lane, Instant::now());
                match view.full.contains(&lane) {
                    true => self.full.insert(lane),
                    false => self.full.remove(&lane),
                };
            }
        }
    }

    pub fn was_led_lately(&self, lane: Lane) -> bool {
        self.led_at.get(&lane).is_some_and(|at| at.elapsed() < WATCH_TIMEOUT)
            || self.route(lane).is_some_and(|route| route.is_relayed)
    }

    /// The servers from which the lane can be read.
    pub fn holders(&self, lane: Lane) -> Vec<String> {
        let holding = self.views().filter(|(_, view)| view.lanes.contains_key(&lane));
        holding.map(|(name, _)| name.clone()).collect()
    }

    /// The servers that answered when they were last asked.
    pub fn answering(&self) -> impl Iterator<Item = &String> {
        self.views().map(|(name, _)| name)
    }

    /// The servers that did not, or have yet to.
    pub fn silent(&self) -> Vec<String> {
        let silent = self.servers.iter().filter(|(_, last)| !matches!(last, Some(Ok(_))));
        silent.map(|(name, _)| name.clone()).collect()
    }

    /// Whether the lane's leader is in no group with any other server.
    pub fn has_one_server(&self, lane: Lane) -> bool {
        let leads = |view: &View| matches!(view.lanes.get(&lane), Some(Some(_)));
        self.views()
            .any(|(name, view)| leads(view) && view.servers.iter().all(|it| it.name == *name))
    }

    pub fn servers_in_groups(&self) -> Vec<Member> {
        let in_groups = self.views().filter(|(_, view)| !view.lanes.is_empty());
        in_groups.flat_map(|(_, view)| view.servers.clone()).collect()
    }

    pub fn clocks(&self) -> Vec<(String, u64)> {
        let readings = self.clocks.iter().map(|(name, (shown, at))| (at.elapsed(), name, *shown));
        let mut readings = Vec::from_iter(readings);
        readings.sort_unstable();
        let recent = readings.partition_point(|(age, ..)| *age < RECENT);
        // If two servers disagree, the last reading of a third decides, however old it is.
        readings.truncate(if recent == 2 { 3 } else { recent });
        let now = |(age, name, shown): (Duration, &String, Duration)| {
            (name.clone(), shown.saturating_add(age).as_millis() as u64)
        };
        readings.into_iter().map(now).collect()
    }

    /// Describes servers that are misconfigured. Servers that are merely down are reported only if
    /// all are.
    pub fn problems(&self) -> Vec<String> {
        let is_cut_off = self.views().next().is_none();
        let failures = self.servers.values().filter_map(|last| last.as_ref()?.as_ref().err());
        let matters =
            |failure: &&Failure| is_cut_off || matches!(failure, Failure::Misconfigured(_));
        failures.filter(matters).map(Failure::to_string).collect()
    }

    /// Whether the groups have moved on without this server.
    fn has_forgotten(&self, name: &str) -> bool {
        let mut in_groups = self.views().filter(|(_, view)| !view.lanes.is_empty()).peekable();
        in_groups.peek().is_some()
            && in_groups.all(|(_, view)| view.servers.iter().all(|server| server.name != name))
    }
}

impl Shared {
    /// Watches the server, unless that is being done.
    pub fn discover(self: &Arc<Self>, server: &Member) {
        self.peers.learn(server);
        self.directory.send_if_modified(|directory| {
            directory.servers.entry(server.name.clone()).or_insert_with(|| {
                self.spawn(self.clone().watch(server.name.clone()));
                None
            });
            false
        });
    }

    async fn watch(self: Arc<Self>, name: String) {
        let is_configured = || self.peers.configured().iter().any(|server| server.name == name);
        let mut version = 0;
        loop {
            let asked_at = Instant::now();
            let answer = self.peers.call(&name, Request::Watch { version }, WATCH_TIMEOUT).await;
            let view = answer.and_then(|answer| match answer {
                Response::View(view) => Ok(view),
                _ => Err(Failure::unexpected()),
            });
            let (last_version, has_failed) = (version, view.is_err());
            version = view.as_ref().map_or(0, |view| view.version);
            view.iter().flat_map(|view| &view.servers).for_each(|server| self.discover(server));
            let mut is_forgotten = false;
            self.directory.send_if_modified(|directory| {
                // An answer that has waited out a pause of this process tells an old time.
                if let Ok(view) = &view
                    && asked_at.elapsed() < WATCH_TIMEOUT
                {
                    directory.clocks.insert(name.clone(), (view.clock, Instant::now()));
                }
                let is_first =
                    matches!(directory.servers.insert(name.clone(), Some(view)), Some(None));
                let full = directory.full.clone();
                directory.note_lanes(&name);
                is_forgotten = has_failed && !is_configured() && directory.has_forgotten(&name);
                if is_forgotten {
                    directory.servers.remove(&name);
                    directory.clocks.remove(&name);
                }
                is_first || version != last_version || full != directory.full
            });
            if has_failed && last_version != 0 {
                self.peers.disconnect(&name);
            }
            if is_forgotten {
                return;
            }
            if has_failed {
                sleep(2 * RETRY_PAUSE).await;
            }
        }
    }
}
