//! One client's connection, and its moves from node to node.
//!
//! While a connection has carried only greetings, reads and idempotent batches, it moves unseen: the next
//! node gets its unanswered requests, as it would from the client itself. Any other is ended instead. If a
//! node may have batches that would run twice, that waits until the node is lost.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::StrBytes;
use ledgerline_security::Socket;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, interval, timeout};

use super::Proxy;
use super::link::{Link, MOST_FRAME_BYTES, Outgoing, frames};
use super::requests::{Kind, readdress};
use super::routes::{Fit, Health, Routes};
use crate::wire::{Call, text};

/// What a connection's unanswered requests may take. A larger request is carried alone.
const ROOM_BYTES: usize = 16 << 20;
const LEAST_REQUEST_BYTES: usize = 4 << 10;
const MOST_LOGIN_BYTES: usize = 4 << 10;
const MOST_GREETINGS: usize = 8;
/// A node also ends a connection because of its client, and then the next would too.
const MOST_FAILURES: u32 = 3;
/// An older batch is left to its client, which may have given it up.
const OLDEST_REPEAT: Duration = Duration::from_secs(2);
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
const TRANSFER_PATIENCE: Duration = Duration::from_secs(30);
const IDLE_PATIENCE: Duration = Duration::from_secs(600);

struct Waiting {
    /// `None` for a password in a frame without a header.
    call: Option<Call>,
    kind: Kind,
    request: Outgoing,
    since: Instant,
}

struct Session {
    proxy: Arc<Proxy>,
    home: Option<u16>,
    host: StrBytes,
    link: Option<Link>,
    /// The greetings that have been answered.
    greeting: Vec<Bytes>,
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    is_password_next: bool,
    /// Whether a node has answered anything but a greeting, and so has let the client in.
    is_admitted: bool,
    may_move: bool,
    needs_home: bool,
    has_sent_blindly: bool,
    /// The nodes that have ended the connection since the last answer, and the last of them.
    failures: (u32, Option<u16>),
}

pub(super) async fn serve(
    proxy: Arc<Proxy>,
    socket: TcpStream,
    home: Option<u16>,
    earlier_pauses: u64,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let reached = socket.local_addr()?.ip().to_canonical();
    let host = text(proxy.settings.host.clone().unwrap_or_else(|| reached.to_string()));
    let mut unanswered = socket.as_fd().try_clone_to_owned().ok();
    let socket = timeout(STRANGER_PATIENCE, proxy.settings.acceptor.secure(socket)).await??;
    let session = Session::new(proxy, home, host);
    let outcome = converse(session, socket, earlier_pauses, &mut unanswered).await;
    // franz-go retries a reset for ever. If its first request is met by an orderly close for a minute, it
    // takes that for a mistake in its settings, and fails every event.
    if let Some(socket) = unanswered.filter(|_| outcome.is_err()) {
        TcpSocket::from_std_stream(socket.into()).set_zero_linger()?;
    }
    outcome
}

/// `unanswered` is a second handle of the socket, which is dropped at the first response.
async fn converse(
    mut session: Session,
    socket: Socket,
    earlier_pauses: u64,
    unanswered: &mut Option<OwnedFd>,
) -> io::Result<()> {
    let proxy = session.proxy.clone();
    let needs_login = proxy.settings.token.is_some();
    let mut client = frames(socket, if needs_login { MOST_LOGIN_BYTES } else { MOST_FRAME_BYTES });
    let (room, mut routes) = (Arc::new(Semaphore::new(ROOM_BYTES)), proxy.routes.subscribe());
    let (mut looks, mut used_at) = (interval(STRANGER_PATIENCE / 2), Instant::now());
    let (mut held, mut is_stranger) = (None::<Bytes>, needs_login);
    // As at a node, the client may long have sent elsewhere what has lain in its socket.
    let check_pauses = || match proxy.pauses.count() > earlier_pauses {
        true => Err(io::Error::other("this process was paused")),
        false => Ok(()),
    };
    loop {
        let wanted = held.as_ref().map_or(0, |it| it.len().clamp(LEAST_REQUEST_BYTES, ROOM_BYTES));
        tokio::select! {
            frame = client.next(), if held.is_none() => match frame {
                Some(Ok(frame)) => held = Some(frame.freeze()),
                ending => {
                    session.finish().await;
                    return ending.transpose().map(drop);
                }
            },
            Ok(taken) = room.clone().acquire_many_owned(wanted as u32), if held.is_some() => {
                check_pauses()?;
                let frame = held.take().expect("this branch needs a request");
                session.take(Outgoing { frame, _room: Some(Arc::new(taken)) })?;
                used_at = Instant::now();
            }
            response = next_response(&mut session.link) => match response {
                Some(response) => {
                    let (response, is_login) = session.answer(response)?;
                    if is_login {
                        is_stranger = false;
                        client.codec_mut().set_max_frame_length(MOST_FRAME_BYTES);
                    }
                    *unanswered = None;
                    timeout(TRANSFER_PATIENCE, client.send(response)).await??;
                }
                None => session.handle_end()?,
            },
            _ = routes.changed() => {}
            _ = looks.tick() => {
                let patience = if is_stranger { STRANGER_PATIENCE } else { IDLE_PATIENCE };
                if used_at.elapsed() >= patience {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        check_pauses()?;
        session.steer(&routes.borrow_and_update())?;
    }
}

async fn next_response(link: &mut Option<Link>) -> Option<Bytes> {
    match link {
        Some(link) => link.response().await,
        None => std::future::pending().await,
    }
}

impl Session {
    fn new(proxy: Arc<Proxy>, home: Option<u16>, host: StrBytes) -> Session {
        Session {
            proxy,
            home,
            host,
            link: None,
            greeting: Vec::new(),
            waiting: VecDeque::new(),
            is_password_next: false,
            is_admitted: false,
            may_move: true,
            needs_home: false,
            has_sent_blindly: false,
            failures: (0, None),
        }
    }

    fn take(&mut self, request: Outgoing) -> io::Result<()> {
        let (call, kind) = if std::mem::take(&mut self.is_password_next) {
            (None, Kind::Greeting)
        } else {
            let call = Call::of(&request.frame).map_err(io::Error::other)?;
            self.is_password_next = (call.key, call.version) == (ApiKey::SaslHandshake, 0);
            (Some(call), Kind::of(call, &request.frame).map_err(io::Error::other)?)
        };
        if self.link.is_none() {
            self.connect(&self.proxy.clone().routes.borrow())?;
        }
        self.may_move &= matches!(kind, Kind::Greeting | Kind::Read | Kind::Sequenced);
        self.needs_home |= kind == Kind::Other;
        self.has_sent_blindly |= kind == Kind::Unanswered;
        self.link.as_ref().expect("it is connected").send(request.clone());
        if kind != Kind::Unanswered {
            self.waiting.push_back(Waiting { call, kind, request, since: Instant::now() });
        }
        Ok(())
    }

    /// The response for the client, and whether it is that to a password.
    fn answer(&mut self, response: Bytes) -> io::Result<(Bytes, bool)> {
        let Waiting { call, kind, request, .. } =
            self.waiting.pop_front().ok_or_else(|| io::Error::other("a response to no request"))?;
        if kind != Kind::Greeting {
            (self.is_admitted, self.failures) = (true, (0, None));
        } else if self.greeting.len() < MOST_GREETINGS && request.frame.len() <= MOST_LOGIN_BYTES {
            self.greeting.push(Bytes::copy_from_slice(&request.frame));
        } else {
            self.may_move = false;
        }
        let Some(call) = call else { return Ok((response, true)) };
        let response = readdress(call, response, &self.host, |node| self.proxy.port_of(node))?;
        Ok((response, call.key == ApiKey::SaslAuthenticate))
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
        let may_run_twice = || self.waiting.iter().any(|request| request.kind == Kind::Unsequenced);
        if !has_better {
            Ok(())
        } else if self.can_repeat() {
            self.connect(routes)
        } else if routes.health(node) != Health::Lost && (self.has_sent_blindly || may_run_twice())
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
        let link = Link::open(self.proxy.settings.connector.clone(), best, &self.greeting);
        self.waiting.iter().for_each(|waiting| link.send(waiting.request.clone()));
        self.link = Some(link);
        Ok(())
    }

    /// The client has gone. Batches that it will never send again must still arrive.
    async fn finish(self) {
        if let Some(link) = self.link.filter(|_| !self.may_move) {
            _ = timeout(TRANSFER_PATIENCE, link.finish()).await;
        }
    }
}
