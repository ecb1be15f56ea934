//! Signs of life from other servers.
//!
//! A server asks each peer for one [`Pulse`] that covers all lanes, on a connection and a thread
//! that carry no records. An answer shows that both directions work. Silence is counted in this
//! server's own ticks, so a server that was itself paused suspects nobody when it wakes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::Tuning;
use super::lull::Lull;
use crate::Lane;
use crate::wire::{Beat, Channel, Failure, Peers, Pulse, Request, Response};

/// After this much silence, every connection to the peer is made anew.
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
/// A peer that no lane has asked about for this long is no longer watched.
const FORGET_AFTER: Duration = Duration::from_secs(5);
const TICKS_BETWEEN_DIALS: u32 = 3;

pub(super) struct Heartbeats {
    /// Marked whenever a peer falls silent, or what it leads or holds changes.
    pub news: watch::Sender<()>,
    pub lull: Lull,
    pub runtime: Handle,
    period: Duration,
    election_timeout: Duration,
    peers: Arc<Peers>,
    watched: Mutex<HashMap<String, Watched>>,
}

struct Watched {
    asked_about: Instant,
    silence: Duration,
    pulse: Option<Pulse>,
    /// A moving average.
    round_trip: Duration,
    misconfiguration: Option<String>,
}

/// What is known of one peer's copy of one lane.
#[derive(Clone, Copy, Default)]
pub(super) struct Heard {
    pub silence: Duration,
    /// Whether the peer has answered on the present connection.
    pub has_answered: bool,
    pub beat: Option<Beat>,
    /// How long its answers have lately taken.
    pub round_trip: Duration,
}

impl Heartbeats {
    pub fn new(tuning: &Tuning, peers: Arc<Peers>, runtime: Handle) -> Arc<Heartbeats> {
        Arc::new(Heartbeats {
            news: watch::Sender::new(()),
            lull: Lull::new(),
            period: tuning.heartbeat,
            election_timeout: tuning.election_timeout,
            peers,
            runtime,
            watched: Mutex::default(),
        })
    }

    /// Asking about a peer is what starts its heartbeats, and keeps them going.
    pub fn heard(self: &Arc<Self>, name: &str, lane: Lane) -> Heard {
        let mut watched = self.watched.lock();
        let Some(peer) = watched.get_mut(name) else {
            let peer = Watched {
                asked_about: Instant::now(),
                silence: Duration::ZERO,
                pulse: None,
                round_trip: Duration::ZERO,
                misconfiguration: None,
            };
            watched.insert(name.to_owned(), peer);
            self.runtime.spawn(self.clone().watch(name.to_owned()));
            return Heard::default();
        };
        peer.asked_about = Instant::now();
        let beat = peer.pulse.as_ref().and_then(|pulse| pulse.get(&lane)).copied();
        Heard {
            silence: peer.silence,
            has_answered: peer.pulse.is_some(),
            beat,
            round_trip: peer.round_trip,
        }
    }

    /// The peer's copy of the lane, if the peer is answering.
    pub fn live(self: &Arc<Self>, name: &str, lane: Lane) -> Option<Beat> {
        let heard = self.heard(name, lane);
        heard.beat.filter(|_| heard.silence < self.election_timeout)
    }

    /// Whether the peer's connection has failed or timed out. One that is only slow, or has not been
    /// asked yet, is neither [live](Self::live) nor down.
    pub fn is_down(self: &Arc<Self>, name: &str, lane: Lane) -> bool {
        self.heard(name, lane).silence >= RECONNECT_AFTER
    }

    /// For how long a peer that is being watched has not answered.
    pub fn silence_of(&self, name: &str) -> Duration {
        self.watched.lock().get(name).map_or(Duration::ZERO, |peer| peer.silence)
    }

    /// The round trip to the nearest peer. It is long only if this server is the slow one.
    pub fn round_trip(&self) -> Duration {
        let watched = self.watched.lock();
        let answering = watched.values().filter(|peer| peer.pulse.is_some());
        answering.map(|peer| peer.round_trip.max(peer.silence)).min().unwrap_or_default()
    }

    pub fn misconfigurations(&self) -> Vec<String> {
        self.watched.lock().values().filter_map(|peer| peer.misconfiguration.clone()).collect()
    }

    async fn watch(self: Arc<Self>, name: String) {
        let mut ticks = interval(self.period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut answers, mut rest) = (FuturesOrdered::new(), 0);
        let limit = RECONNECT_AFTER.max(4 * self.election_timeout);
        loop {
            tokio::select! {
                biased;
                Some((answer, round_trip)) = answers.next() => {
                    if !self.note(&name, answer, round_trip) {
                        (answers, rest) = (FuturesOrdered::new(), TICKS_BETWEEN_DIALS);
                    } else if answers.is_empty() {
                        self.lull.rest(Duration::ZERO).await;
                    }
                }
                _ = ticks.tick() => {
                    if !self.tick(&name) {
                        return;
                    }
                    rest = rest.saturating_sub(1);
                    if rest == 0 {
                        let link = self.peers.link(&name, Channel::Heartbeats);
                        let (answer, sent) = (link.call(Request::Heartbeat, limit), Instant::now());
                        answers.push_back(async move { (answer.await, sent.elapsed()) });
                    }
                }
            }
        }
    }

    fn announce(&self) {
        self.lull.disturb();
        self.news.send_replace(());
    }

    /// Says whether the peer is still of interest.
    fn tick(&self, name: &str) -> bool {
        let mut watched = self.watched.lock();
        let Some(peer) = watched.get_mut(name) else { return false };
        if peer.asked_about.elapsed() > FORGET_AFTER {
            watched.remove(name);
            self.peers.link(name, Channel::Heartbeats).close();
            return false;
        }
        let was_trusted = peer.silence < self.election_timeout;
        peer.silence += self.period;
        if was_trusted && peer.silence >= self.election_timeout {
            self.announce();
        }
        true
    }

    /// Says whether the connection still works.
    fn note(&self, name: &str, answer: Result<Response, Failure>, round_trip: Duration) -> bool {
        let mut watched = self.watched.lock();
        let Some(peer) = watched.get_mut(name) else { return false };
        let Ok(Response::Pulse(pulse)) = answer else {
            // A closed connection shows at once that the peer is gone, so don't wait for the
            // timeout.
            peer.silence = peer.silence.max(RECONNECT_AFTER);
            if let Err(Failure::Misconfigured(why)) = answer {
                peer.misconfiguration = Some(why);
            }
            if peer.pulse.take().is_some() {
                self.peers.disconnect(name);
                self.announce();
            }
            return false;
        };
        let gist = |(&lane, beat): (&Lane, &Beat)| (lane, beat.id, beat.leads);
        if !peer.pulse.iter().flatten().map(gist).eq(pulse.iter().map(gist)) {
            self.announce();
        }
        (peer.silence, peer.pulse, peer.misconfiguration) = (Duration::ZERO, Some(pulse), None);
        peer.round_trip = (7 * peer.round_trip + round_trip) / 8;
        true
    }
}
