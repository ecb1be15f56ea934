//! The node's port: admitting peers, turning strangers away, and reading what peers send.
//!
//! A new connection gets a few seconds to finish TLS and send its 64-byte hello. Until then it is
//! one of a bounded number of [`Strangers`]. When one node name has too many connections, the oldest
//! is closed. So a client that holds sockets open cannot lock a peer out.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anyhow::Context;
use ledgerline_engine::Input;
use ledgerline_protocol::Message;
use ledgerline_security::frames;
use ledgerline_security::resources::share_of_files;
use ledgerline_security::{Socket, Strangers};
use ledgerline_support::wire;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use super::handshake::{Dialler, Refusal, blame_certificates};
use super::pulse::{PATIENCE, Pulse};
use super::{Shared, frame};

const BACKLOG: u32 = 4096;
/// Handshakes that may be under way, beyond one for each peer. They also get no more than an eighth
/// of the process's files.
const STRANGERS: usize = 128;
/// Room for two processes under one name, each with a dead connection not yet noticed.
const CONNECTIONS_PER_PEER: usize = 4;
/// Small messages share a read through this; larger ones go straight to their own memory.
const READ_BUFFER_BYTES: usize = 16 << 10;
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);
const REPEAT_REFUSAL_AFTER: Duration = Duration::from_secs(60);

/// A listening socket that can be closed at once, without waiting for the task that uses it.
pub(super) struct Listener(Mutex<Option<TcpListener>>);

/// An IP address or `localhost` is bound as it is. Another name may mean one address here and
/// another to peers, so for it the server listens on every interface.
pub fn bind(address: &str) -> io::Result<TcpListener> {
    address.parse().map(listen).unwrap_or_else(|_| {
        let (host, port) = address.rsplit_once(':').ok_or(io::ErrorKind::InvalidInput)?;
        let port = port.parse().map_err(|_| io::ErrorKind::InvalidInput)?;
        let on = |ip: IpAddr| listen(SocketAddr::new(ip, port));
        if host == "localhost" {
            return on(Ipv4Addr::LOCALHOST.into());
        }
        on(Ipv6Addr::UNSPECIFIED.into()).or_else(|_| on(Ipv4Addr::UNSPECIFIED.into()))
    })
}

impl Listener {
    pub fn bind(address: &str) -> anyhow::Result<Listener> {
        let listener = bind(address).with_context(|| {
            format!(
                "cannot listen for peers at {address}; check that this node is not running \
                 already, and that its `mesh` address is a free port of this machine"
            )
        })?;
        Ok(Listener(Mutex::new(Some(listener))))
    }

    /// Whether [`Listener::bind`] would be out of other machines' reach.
    pub fn stays_on_loopback(address: &str) -> bool {
        let is_localhost = address.rsplit_once(':').is_some_and(|(host, _)| host == "localhost");
        is_localhost || address.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
    }

    pub fn close(&self) {
        self.0.lock().take();
    }

    /// Serves the port for as long as it is polled. Peers are read on these [threads](wire) in turn.
    pub async fn serve(self: Arc<Self>, shared: Arc<Shared>, wires: Range<usize>) {
        let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
        let mut strangers = Strangers::new(strangers_beside(shared.links.len()));
        let mut peers = BTreeMap::new();
        let mut reported = BTreeMap::new();
        let mut threads = wires.cycle().map(wire);
        loop {
            tokio::select! {
                biased;
                Some(_) = connections.join_next() => {}
                Some(ended) = handshakes.join_next() => match ended {
                    Ok((_, Ok((dialler, socket)))) => {
                        let received = receive(socket, dialler, shared.clone());
                        let thread = threads.next().expect("they take turns for ever");
                        let task = connections.spawn_on(received, thread);
                        let seats = || Seats::new(CONNECTIONS_PER_PEER);
                        peers.entry(dialler.peer).or_insert_with(seats).take(task);
                    }
                    Ok((from, Err(error))) => report(from, &error, &mut reported),
                    Err(_unseated) => {}
                },
                (socket, from) = self.accept() => {
                    let admitted = admit(socket, shared.clone());
                    let start = || handshakes.spawn(async move { (from, admitted.await) });
                    strangers.seat(from.ip(), start).await;
                }
            }
        }
    }

    pub async fn accept(&self) -> (TcpStream, SocketAddr) {
        loop {
            let accepted = poll_fn(|context| match &*self.0.lock() {
                Some(listener) => listener.poll_accept(context),
                None => Poll::Pending,
            });
            match accepted.await {
                Ok(accepted) => return accepted,
                Err(error) => {
                    tracing::warn!("cannot accept a peer: {error}; check `ulimit -n`");
                    sleep(ACCEPT_AGAIN_AFTER).await;
                }
            }
        }
    }
}

/// How many handshakes may be under way at a node with so many peers.
pub(super) fn strangers_beside(peers: usize) -> usize {
    STRANGERS.min(share_of_files(8)) + peers
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// A bounded number of tasks, of which the oldest gives way to a new one.
struct Seats {
    bound: usize,
    taken: VecDeque<AbortHandle>,
}

impl Seats {
    fn new(bound: usize) -> Seats {
        Seats { bound, taken: VecDeque::new() }
    }

    fn take(&mut self, task: AbortHandle) {
        self.taken.retain(|task| !task.is_finished());
        self.taken.push_back(task);
        let excess = self.taken.len().saturating_sub(self.bound);
        self.taken.drain(..excess).for_each(|oldest| oldest.abort());
    }
}

async fn admit(socket: TcpStream, shared: Arc<Shared>) -> anyhow::Result<(Dialler, Socket)> {
    socket.set_nodelay(true)?;
    let admitted = async {
        let mut socket = shared.acceptor.secure(socket).await?;
        let is_peer = |peer| shared.links.contains_key(&peer);
        Ok((shared.credentials.admit(&mut socket, is_peer).await?, socket))
    };
    timeout(shared.limits.heartbeat_interval * PATIENCE, admitted)
        .await?
        .map_err(blame_certificates)
}

/// A refused node dials again and again, and must not fill the log.
fn report(from: SocketAddr, error: &anyhow::Error, reported: &mut BTreeMap<Refusal, Instant>) {
    match error.downcast_ref::<Refusal>().filter(|kind| **kind != Refusal::Configuration) {
        Some(kind) if reported.get(kind).is_none_or(|at| at.elapsed() > REPEAT_REFUSAL_AFTER) => {
            reported.insert(*kind, Instant::now());
            tracing::error!("refused a node that dialled from {}: {error:#}", from.ip());
        }
        _ => tracing::debug!("turned {from} away: {error:#}"),
    }
}

async fn receive(mut socket: Socket, dialler: Dialler, shared: Arc<Shared>) {
    let peer = dialler.peer;
    if let Err(error) = ledgerline_security::move_to(&Handle::current(), &mut socket) {
        tracing::debug!("the connection from {peer} stays with the port's thread: {error}");
    }
    shared.links[&peer].peer_is_up();
    let (reader, writer) = ledgerline_security::split(socket);
    let pulse = Pulse::raising(shared.bulletins.sign_of_life(peer));
    let Err(error) = tokio::select! {
        biased;
        ended = read(reader, dialler, &pulse, &shared) => ended,
        ended = send_heartbeats(writer, &pulse, shared.limits.heartbeat_interval) => ended,
    };
    shared.bulletins.note_hang_up(peer);
    if error.is::<io::Error>() {
        tracing::debug!("{peer} hung up: {error:#}");
    } else {
        tracing::warn!("closed the connection from {peer}: {error:#}");
    }
}

async fn read(
    socket: impl AsyncRead + Unpin,
    Dialler { peer, pedigree, format }: Dialler,
    pulse: &Pulse,
    shared: &Shared,
) -> anyhow::Result<Infallible> {
    let mut socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
    // Backpressure stops this node from reading. Keep the pulse alive meanwhile, so that the peer
    // is not taken for dead.
    let hand_over = |input, bytes| shared.intake.hand_over(input, bytes, || pulse.heard());
    hand_over(Input::Connected(peer), 0).await;
    loop {
        let header = frames::read_header(&mut socket, usize::MAX, || pulse.heard()).await?;
        let _room = shared.intake.reserve(header.length, || pulse.heard()).await;
        match frame::read(&mut socket, header, format, pulse).await? {
            Some((Message::Bulletin(bulletin), _)) => shared.bulletins.receive(peer, bulletin),
            Some((Message::Record(lane, record), _)) => {
                _ = shared.bulletins.siblings_records.send((lane, record));
            }
            Some((message, bytes)) => hand_over(Input::Peer(peer, pedigree, message), bytes).await,
            None => {}
        }
    }
}

async fn send_heartbeats(
    mut socket: impl AsyncWrite + Unpin,
    pulse: &Pulse,
    interval: Duration,
) -> anyhow::Result<Infallible> {
    loop {
        pulse.tick(interval).await?;
        socket.write_all(&[0]).await?;
        socket.flush().await?;
    }
}
