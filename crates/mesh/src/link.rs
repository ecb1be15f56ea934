//! The way to one peer: a bounded queue, and a task that dials and drains it.
//!
//! The engine's thread only appends to the queue. Whatever gathers there while the task wakes or
//! writes goes out in one call, so the cost of a message falls as the load rises.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use std::{io, mem};

use anyhow::{Context, anyhow, ensure};
use ledgerline_engine::Input;
use ledgerline_protocol::{Message, Name, NodeId};
use ledgerline_release::{Format, Formats};
use ledgerline_security::frames::Frames;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::handshake::{Refusal, blame_certificates};
use super::losses::Losses;
use super::pulse::{PATIENCE, Pulse};
use super::{MeshReport, Shared, frame};

pub(super) const SILENT: &str = "it takes connections but does not answer; it may be paused";
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// Messages are queued for this long while a link waits for its first connection. Nodes that start
/// together often miss each other by a moment, and a message that was dropped then would be asked
/// for only much later.
const FIRST_CONNECTION_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct Link {
    peer: NodeId,
    address: String,
    bound_bytes: usize,
    queue: Mutex<Queue>,
    /// The queue is no longer empty, or a heartbeat is due.
    write_now: Notify,
    dial_now: Notify,
}

#[derive(Default)]
struct Queue {
    /// Why there is no connection; `None` while there is one.
    problem: Option<String>,
    awaits_first_connection: bool,
    /// That of `waiting`. Before the first connection it is a guess.
    format: Format,
    waiting: Frames,
    /// The payloads in `waiting`. A slow peer asks again and again, and needs only one copy.
    waiting_names: BTreeSet<Name>,
    writing_bytes: usize,
    dropped_messages: u64,
}

impl Queue {
    fn bytes(&self) -> usize {
        self.waiting.bytes() + self.writing_bytes
    }

    /// Notes a new connection. What was queued in another format is dropped, as any message may be.
    fn open(&mut self, format: Format) {
        if mem::replace(&mut self.format, format) != format {
            self.waiting = Frames::default();
            self.waiting_names.clear();
        }
        self.problem = None;
    }

    fn has_room(&self, bound_bytes: usize) -> bool {
        (self.problem.is_none() || self.awaits_first_connection) && self.bytes() < bound_bytes
    }
}

impl Link {
    pub fn new(peer: NodeId, address: String, bound_bytes: usize) -> Link {
        let problem = Some(format!("{address}: not connected yet"));
        let format = Formats::own().newest;
        let queue = Queue { problem, awaits_first_connection: true, format, ..Queue::default() };
        let queue = Mutex::new(queue);
        let (write_now, dial_now) = Default::default();
        Link { peer, address, bound_bytes, queue, write_now, dial_now }
    }

    /// Queues a message, or drops it, and says whether to [wake](Self::wake) the link. Fails only if no
    /// frame can hold it.
    pub fn queue(&self, message: &Message) -> anyhow::Result<bool> {
        let mut queue = self.queue.lock();
        if !queue.has_room(self.bound_bytes) {
            queue.dropped_messages += 1;
            return Ok(false);
        }
        if matches!(message, Message::Payload(payload) if !queue.waiting_names.insert(payload.name))
        {
            return Ok(false);
        }
        let was_empty = queue.waiting.bytes() == 0;
        frame::encode(message, queue.format, &mut queue.waiting)?;
        Ok(was_empty)
    }

    pub fn wake(&self) {
        self.write_now.notify_one();
    }

    /// Whether this payload would be sent, and so is worth reading from disk.
    pub fn would_send(&self, name: &Name) -> bool {
        let queue = self.queue.lock();
        queue.has_room(self.bound_bytes) && !queue.waiting_names.contains(name)
    }

    /// The peer is known to be up: if there is no connection, dial without waiting.
    pub fn peer_is_up(&self) {
        self.dial_now.notify_one();
    }

    pub fn describe(&self, report: &mut MeshReport) {
        let queue = self.queue.lock();
        report.unreachable.extend(queue.problem.clone().map(|problem| (self.peer, problem)));
        report.queued_bytes += queue.bytes() as u64;
        report.dropped_messages += queue.dropped_messages;
    }

    /// Keeps a connection up for as long as it is polled.
    pub async fn run(&self, shared: &Shared) {
        let (started, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        loop {
            let Err(error) = self.connect_and_send(shared).await;
            if self.queue.lock().problem.is_none() {
                backoff = FIRST_BACKOFF;
            }
            self.fall(&error, started.elapsed() < FIRST_CONNECTION_WITHIN);
            let _ = timeout(backoff, self.dial_now.notified()).await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
        }
    }

    async fn connect_and_send(&self, shared: &Shared) -> anyhow::Result<Infallible> {
        let interval = shared.limits.heartbeat_interval;
        let socket = dial(&self.address, interval * PATIENCE).await?;
        let losses = Losses::of(socket.as_raw_fd());
        let introduced = async {
            let mut socket = shared.connector.secure(socket, &self.address).await?;
            let format = shared.credentials.introduce(&mut socket, self.peer).await?;
            Ok((socket, format))
        };
        let (socket, format) = timeout(interval * PATIENCE, introduced)
            .await
            .map_err(|_| anyhow!(SILENT))?
            .map_err(blame_certificates)?;
        self.queue.lock().open(format);
        tracing::debug!(peer = %self.peer, address = self.address, "connected to a peer");
        shared.inputs.send(Input::Connected(self.peer));

        let (reader, writer) = ledgerline_security::split(socket);
        let pulse = Pulse::default();
        tokio::select! {
            biased;
            ended = self.write(writer, losses, shared) => ended,
            ended = hear_heartbeats(reader, &pulse) => ended,
            ended = self.watch(&pulse, interval) => ended,
        }
    }

    async fn write(
        &self,
        mut socket: impl AsyncWrite + Unpin,
        mut losses: Losses,
        shared: &Shared,
    ) -> anyhow::Result<Infallible> {
        let mut frames = Frames::default();
        loop {
            self.write_now.notified().await;
            {
                let mut queue = self.queue.lock();
                mem::swap(&mut queue.waiting, &mut frames);
                queue.waiting_names.clear();
                queue.writing_bytes = frames.bytes();
            }
            frames.write_to(&mut socket).await?;
            self.queue.lock().writing_bytes = 0;
            if losses.are_mounting() {
                shared.bulletins.note_losses(self.peer);
            }
        }
    }

    async fn watch(&self, pulse: &Pulse, interval: Duration) -> anyhow::Result<Infallible> {
        loop {
            pulse.tick(interval).await?;
            self.write_now.notify_one();
        }
    }

    /// Empties the queue, and reports a lost connection or a refusal once.
    fn fall(&self, error: &anyhow::Error, is_early: bool) {
        let problem = format!("{}: {error:#}", self.address);
        let mut queue = self.queue.lock();
        let before = queue.problem.replace(problem.clone());
        if !(is_early && before.is_some() && queue.awaits_first_connection) {
            let (problem, dropped_messages) = (queue.problem.take(), queue.dropped_messages);
            *queue = Queue { problem, dropped_messages, ..Queue::default() };
        }
        drop(queue);
        match before {
            None => tracing::warn!("lost {} at {problem}", self.peer),
            Some(known)
                if known != problem
                    && error
                        .downcast_ref::<Refusal>()
                        .is_some_and(|it| *it != Refusal::Configuration) =>
            {
                tracing::error!("refused by {} at {problem}", self.peer);
            }
            Some(_) => {}
        }
    }
}

/// Looks the name up anew each time, since a replaced machine may come back at another address.
pub(super) async fn dial(address: &str, patience: Duration) -> anyhow::Result<TcpStream> {
    let addresses = lookup_host(address).await.context("cannot look up its name")?;
    let mut failure = io::Error::other("its name has no address");
    for address in addresses {
        match timeout(patience, connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => failure = error,
            Err(_) => failure = io::ErrorKind::TimedOut.into(),
        }
    }
    Err(anyhow!("{failure}; check that the node runs and that its port is open"))
}

async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Otherwise the port that the kernel picks could keep a node on this machine from listening.
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.connect(address).await
}

/// A listener sends nothing but heartbeats, so any byte will do.
async fn hear_heartbeats(
    mut socket: impl AsyncRead + Unpin,
    pulse: &Pulse,
) -> anyhow::Result<Infallible> {
    loop {
        ensure!(socket.read(&mut [0; 64]).await? > 0, "it closed the connection");
        pulse.heard();
    }
}
