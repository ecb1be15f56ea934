//! The client's end of a connection, which is guarded as at a node's port.
//!
//! A stranger has a seat, and one small request at a time. A client that has logged in has a place, and
//! its requests are read only once they have room. However a connection ends, the responses that have
//! come for it are sent first.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use ledgerline_security::Socket;
use tokio::io::{BufReader, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::{Instant, interval, sleep, timeout};

use super::Proxy;
use super::session::Session;
use crate::memory::{Allowance, Share, admit_stranger};
use crate::newcomers::{IDLE_PATIENCE, IDLE_WHEN_CROWDED};
use crate::transfer::{
    BUFFER_BYTES, LOOK_EVERY, Outbox, PARTING_PATIENCE, TRANSFER_PATIENCE, Unanswered, frames_from,
    read_frame,
};
use crate::wire::text;
use crate::{Close, Response, Room};

/// What a connection's unanswered requests may take. A larger request is carried alone.
const ROOM_BYTES: usize = 16 << 20;
const LEAST_REQUEST_BYTES: usize = 4 << 10;

/// Resets the connection however it ends, also if its stranger is unseated.
struct Reset(Option<Unanswered>);

impl Drop for Reset {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Unanswered::reset);
    }
}

struct Client {
    proxy: Arc<Proxy>,
    session: Session,
    outbox: Outbox<WriteHalf<Socket>>,
    reset: Reset,
    used_at: Instant,
}

/// Returns once the client has a place, and a task of its own. A stranger's errors are not reported.
pub(super) async fn greet(
    proxy: Arc<Proxy>,
    (socket, from): (TcpStream, SocketAddr),
    home: Option<u16>,
    earlier_pauses: u64,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let reached = socket.local_addr()?.ip().to_canonical();
    let host = text(proxy.settings.host.clone().unwrap_or_else(|| reached.to_string()));
    let reset = Reset(Unanswered::of(&socket));
    let (reader, writer) = tokio::io::split(proxy.settings.acceptor.secure(socket).await?);
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    let mut client = Client {
        session: Session::new(proxy.clone(), home, host, earlier_pauses),
        proxy: proxy.clone(),
        outbox: Outbox::new(writer),
        reset,
        used_at: Instant::now(),
    };
    while proxy.settings.token.is_some() && client.session.login() != Some(true) {
        let (frame, _) = read_frame(&mut reader, &admit_stranger).await?;
        client.session.take(frame, Default::default())?;
        let response = client.session.next_answer().await?;
        client.push(response);
        client.outbox.send().await?;
        if client.session.login() == Some(false) {
            return Err(io::Error::other(Close::Unauthenticated));
        }
    }
    let warn = || tracing::warn!("new clients wait; raise this proxy's limit on open files");
    let place = proxy.crowd.place(&proxy.places, warn).await;
    proxy.clients.clone().spawn(async move {
        let allowance = Allowance::new();
        // Only the nodes know what a token may do.
        let admit = |size_bytes, key| allowance.admit(&proxy.memory, true, size_bytes, key);
        if let Err(error) = client.serve(pin!(frames_from(reader, admit))).await {
            tracing::debug!(%from, "a Kafka client's connection has ended: {error}");
        }
        drop(place);
    });
    Ok(())
}

impl Client {
    fn push(&mut self, Response { bytes, room }: Response) {
        if self.session.is_admitted() || self.session.login() == Some(false) {
            self.reset.0 = None;
        }
        self.used_at = Instant::now();
        self.outbox.push(bytes, room, self.used_at);
    }

    async fn serve(
        mut self,
        mut requests: impl Stream<Item = io::Result<(Bytes, Room)>> + Unpin,
    ) -> io::Result<()> {
        let outcome = self.converse(&mut requests).await;
        let Client { session, mut outbox, reset, .. } = self;
        let part = async {
            timeout(TRANSFER_PATIENCE, outbox.send()).await??;
            match reset.0 {
                Some(_) => Ok(()),
                None => timeout(PARTING_PATIENCE, outbox.part(requests)).await?,
            }
        };
        match outcome {
            Ok(()) => tokio::join!(part, session.finish()).0,
            Err(error) => {
                drop(session);
                part.await.and(Err(error))
            }
        }
    }

    /// Carries requests and responses, until the client hangs up or should be sent away.
    async fn converse(
        &mut self,
        mut requests: impl Stream<Item = io::Result<(Bytes, Room)>> + Unpin,
    ) -> io::Result<()> {
        let proxy = self.proxy.clone();
        let own_share = &Share::new(ROOM_BYTES);
        let within_share = |request: io::Result<(Bytes, Room)>| async move {
            let (frame, room) = request?;
            let own_room = own_share.take(frame.len().max(LEAST_REQUEST_BYTES)).await;
            io::Result::Ok((frame, [room, own_room]))
        };
        let mut requests = pin!(requests.by_ref().then(within_share));
        let mut looks = interval(LOOK_EVERY);
        let mut sweep = Box::pin(proxy.crowd.next_sweep());
        let mut stopping = pin!(proxy.stopping.cancelled());
        loop {
            let is_idle = self.session.is_idle() && self.outbox.is_empty();
            tokio::select! {
                biased;
                () = &mut stopping => return self.send_verdicts().await,
                _ = looks.tick() => {
                    if self.outbox.is_stuck() || self.used_at.elapsed() >= IDLE_PATIENCE {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                }
                response = self.session.next_answer(), if self.outbox.has_room() => {
                    self.push(response?);
                }
                sent = self.outbox.send(), if !self.outbox.is_empty() => sent?,
                Some(request) = requests.next() => match request {
                    Ok((frame, rooms)) => {
                        self.used_at = Instant::now();
                        self.session.take(frame, rooms)?;
                    }
                    Err(error) if error.kind() == io::ErrorKind::Other => {
                        return self.send_verdicts().await.and(Err(error));
                    }
                    Err(_) => return Ok(()),
                },
                () = &mut sweep => {
                    if is_idle && self.used_at.elapsed() >= IDLE_WHEN_CROWDED {
                        return Ok(());
                    }
                    sweep = Box::pin(proxy.crowd.next_sweep());
                }
            }
        }
    }

    /// Answers the requests up to the last batch. Only one that would run twice is waited for at length.
    async fn send_verdicts(&mut self) -> io::Result<()> {
        let mut patience = pin!(sleep(PARTING_PATIENCE));
        while self.session.owes_a_producer() {
            let may_run_twice = self.session.may_run_twice();
            tokio::select! {
                response = self.session.next_answer() => self.push(response?),
                () = &mut patience, if !may_run_twice => break,
            }
            timeout(TRANSFER_PATIENCE, self.outbox.send()).await??;
        }
        Ok(())
    }
}
