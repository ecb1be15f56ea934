//! One client's connection, and its moves from node to node.
//!
//! While a connection has carried only greetings, reads and idempotent batches, it moves unseen: the next
//! node gets its unanswered requests, as it would from the client itself. Any other is ended instead. If a
//! node may have batches that would run twice, that waits until the node is lost.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::{ApiKey, SaslAuthenticateResponse};
use kafka_protocol::protocol::StrBytes;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Proxy;
use super::link::{Link, Outgoing};
use super::requests::{Kind, readdress, without_rack};
use super::routes::{Fit, Health, Routes};
use crate::line::decode_response;
use crate::memory::MOST_LOGIN_BYTES;
use crate::transfer::TRANSFER_PATIENCE;
use crate::wire::{Call, with_length};
use crate::{Response, Room};

const MOST_GREETINGS: usize = 8;
/// A node also ends a connection because of its client, and then the next would too.
const MOST_FAILURES: u32 = 3;
/// An older batch is left to its client, which may have given it up.
const OLDEST_REPEAT: Duration = Duration::from_secs(2);

struct Waiting {
    /// `None` for a password in a frame without a header.
    call: Option<Call>,
    kind: Kind,
    request: Outgoing,
    since: Instant,
}

pub(super) struct Session {
    proxy: Arc<Proxy>,
    routes: watch::Receiver<Routes>,
    /// How often the process had been paused when the client connected.
    earlier_pauses: u64,
    home: Option<u16>,
    host: StrBytes,
    link: Option<Link>,
    /// The greetings that have been answered.
    greeting: Vec<Bytes>,
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    is_password_next: bool,
    /// Whether a node has taken the client's token, once it has sent one.
    login: Option<bool>,
    /// Whether a node has answered anything but a greeting, and so has let the client in.
    is_admitted: bool,
    may_move: bool,
    needs_home: bool,
    has_sent_blindly: bool,
    /// The nodes that have ended the connection since the last answer, and the last of them.
    failures: (u32, Option<u16>),
}

async fn next_response(link: &mut Option<Link>) -> Option<(Bytes, Room)> {
    match link {
        Some(link) => link.response().await,
        None => std::future::pending().await,
    }
}

impl Session {
    pub fn new(proxy: Arc<Proxy>, home: Option<u16>, host: StrBytes, earlier_pauses: u64) -> Self {
        Session {
            routes: proxy.routes.subscribe(),
            earlier_pauses,
            proxy,
            home,
            host,
            link: None,
            greeting: Vec::new(),
            waiting: VecDeque::new(),
            is_password_next: false,
            login: None,
            is_admitted: false,
            may_move: true,
            needs_home: false,
            has_sent_blindly: false,
            failures: (0, None),
        }
    }

    /// Whether a node has taken the client's token, once it has sent one.
    pub fn login(&self) -> Option<bool> {
        self.login
    }

    /// Whether a node has answered anything but a greeting.
    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether a producer has yet to get its id, or to hear what became of a batch.
    pub fn owes_a_producer(&self) -> bool {
        let mut calls = self.waiting.iter().filter_map(|request| request.call);
        calls.any(|call| matches!(call.key, ApiKey::Produce | ApiKey::InitProducerId))
    }

    /// Whether the client would send a batch again that a node may run, if it were sent away now.
    pub fn may_run_twice(&self) -> bool {
        self.waiting.iter().any(|request| request.kind == Kind::Unsequenced)
    }

    /// As at a node, the client may long have sent elsewhere what has lain in its socket.
    fn check_pauses(&self) -> io::Result<()> {
        match self.proxy.pauses.count() > self.earlier_pauses {
            true => Err(io::Error::other("this process was paused")),
            false => Ok(()),
        }
    }

    /// The oldest request's response. Meanwhile it moves the connection as the nodes come and go.
    /// It loses nothing if it is cancelled.
    pub async fn next_answer(&mut self) -> io::Result<Response> {
        loop {
            self.check_pauses()?;
            self.steer(&self.proxy.clone().routes.borrow())?;
            tokio::select! {
                response = next_response(&mut self.link) => match response {
                    Some((response, room)) => return self.answer(response, room),
                    None => self.handle_end()?,
                },
                _ = self.routes.changed() => {}
            }
        }
    }

    /// Passes a request on, and holds its `rooms` until no node needs it again.
    pub fn take(&mut self, frame: Bytes, rooms: [Room; 2]) -> io::Result<()> {
        self.check_pauses()?;
        let (call, kind) = if std::mem::take(&mut self.is_password_next) {
            (None, Kind::Greeting)
        } else {
            let call = Call::of(&frame).map_err(io::Error::other)?;
            self.is_password_next = (call.key, call.version) == (ApiKey::SaslHandshake, 0);
            (Some(call), Kind::of(call, &frame).map_err(io::Error::other)?)
        };
        let is_first_of_group = kind == Kind::Other && !self.needs_home;
        self.needs_home |= kind == Kind::Other;
        // A node that stands in is asked to relay only as the link opens.
        let stands_in =
            self.link.as_ref().is_some_and(|link| self.stood_in_for(link.node).is_some());
        if self.link.is_none() || (is_first_of_group && stands_in && self.can_repeat()) {
            self.connect(&self.proxy.clone().routes.borrow())?;
        }
        self.may_move &= matches!(kind, Kind::Greeting | Kind::Read | Kind::Sequenced);
        self.has_sent_blindly |= kind == Kind::Unanswered;
        let request = Outgoing { frame, is_greeting: kind == Kind::Greeting, _rooms: rooms.into() };
        let waiting = Waiting { call, kind, request, since: Instant::now() };
        self.send(self.link.as_ref().expect("it is connected"), &waiting)?;
        if kind != Kind::Unanswered {
            self.waiting.push_back(waiting);
        }
        Ok(())
    }

    /// The port's own node, if that is another than `node`.
    fn stood_in_for(&self, node: u16) -> Option<u16> {
        self.home.filter(|&home| home != node)
    }

    fn send(&self, link: &Link, Waiting { call, request, .. }: &Waiting) -> io::Result<()> {
        let stands_in = self.stood_in_for(link.node).is_some();
        let mut request = request.clone();
        if let Some(fetch) = call.filter(|call| stands_in && call.key == ApiKey::Fetch) {
            request.frame = without_rack(fetch, &request.frame)?;
        }
        link.send(request);
        Ok(())
    }

    fn answer(&mut self, response: Bytes, room: Room) -> io::Result<Response> {
        let Waiting { call, kind, request, .. } =
            self.waiting.pop_front().ok_or_else(|| io::Error::other("a response to no request"))?;
        if kind != Kind::Greeting {
            (self.is_admitted, self.failures) = (true, (0, None));
        } else if self.greeting.len() < MOST_GREETINGS && request.frame.len() <= MOST_LOGIN_BYTES {
            self.greeting.push(Bytes::copy_from_slice(&request.frame));
        } else {
            self.may_move = false;
        }
        let Some(call) = call else {
            // A node meets a wrong password without a header by hanging up.
            self.login = Some(true);
            return Ok(Response { bytes: with_length(&response), room });
        };
        if call.key == ApiKey::SaslAuthenticate {
            let verdict: SaslAuthenticateResponse =
                decode_response(response.clone(), call.key, call.version)?;
            self.login = Some(verdict.error_code == 0);
        }
        let bytes = readdress(call, response, &self.host, |node| self.proxy.port_of(node))?;
        Ok(Response { bytes, room })
    }

    /// The node has ended the connection. An idle one is opened again by its next request.
    fn handle_end(&mut self) -> io::Result<()> {
        let node = self.link.take().map(|link| link.node);
        if !self.waiting.is_empty() {
            self.failures = (self.failures.0 + 1, node);
        }
        let may_be_refused = !self.is_admitted && !self.greeting.is_empty();
        if may_be_refused || !self.can_repeat() || self.failures.0 > MOST_FAILURES {
            return Err(io::Error::other("the node has ended the connection"));
        }
        Ok(())
    }

    fn can_repeat(&self) -> bool {
        let oldest = self.waiting.iter().find(|request| request.kind == Kind::Sequenced);
        self.may_move && oldest.is_none_or(|request| request.since.elapsed() <= OLDEST_REPEAT)
    }

    /// Moves or ends the connection if another node would serve it better.
    fn steer(&mut self, routes: &Routes) -> io::Result<()> {
        let Some(node) = self.link.as_ref().map(|link| link.node) else {
            return if self.waiting.is_empty() { Ok(()) } else { self.connect(routes) };
        };
        let fit = routes.fit(self.home, node);
        if fit == Fit::Home {
            return Ok(());
        }
        let is_home_back = |home| home != node && routes.health(home).is_up();
        let has_better = routes.best(self.home, self.failures.1).is_some_and(|best| best.0 < fit)
            || (self.needs_home && self.home.is_some_and(is_home_back));
        if !has_better {
            Ok(())
        } else if self.can_repeat() {
            self.connect(routes)
        } else if routes.health(node) != Health::Lost
            && (self.has_sent_blindly || self.may_run_twice())
        {
            Ok(())
        } else {
            Err(io::Error::other("another node serves this port now"))
        }
    }

    fn connect(&mut self, routes: &Routes) -> io::Result<()> {
        let best = routes.best(self.home, self.failures.1);
        let best = best.and_then(|(_, node)| Some((node, routes.address(node)?)));
        let best = best.ok_or_else(|| io::Error::other("no node has answered yet"))?;
        let target = self.stood_in_for(best.0).filter(|_| self.needs_home);
        let link = Link::open(self.proxy.clone(), best, &self.greeting, target);
        self.waiting.iter().try_for_each(|waiting| self.send(&link, waiting))?;
        self.link = Some(link);
        Ok(())
    }

    /// The client has gone. Batches that it will never send again must still arrive.
    pub async fn finish(self) {
        if let Some(link) = self.link.filter(|_| !self.may_move) {
            _ = timeout(TRANSFER_PATIENCE, link.finish()).await;
        }
    }
}
