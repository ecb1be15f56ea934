//! The tokio shell: accepts connections, bounds how many there are, and moves their bytes.
//!
//! A newcomer is a *stranger* until it has finished TLS and logged in. It then needs a *place*. While
//! newcomers wait for one, idle connections give theirs up, and clients that may only read never hold
//! more than three quarters. Where there are no tokens, the same holds for those that have yet to speak:
//! a newcomer that finds no such place free stays a stranger until its first bytes.
//!
//! A connection from before a pause of the process is closed, and its requests are not taken.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use futures::future::{BoxFuture, poll_fn};
use futures::{FutureExt, StreamExt, stream};
use ledgerline_config::LONGEST_PAUSE;
use ledgerline_security::pauses::{HEARTBEAT, Pauses, accept_waiting};
use ledgerline_security::resources::share_of_files;
use ledgerline_security::{Acceptor, Strangers, split};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::memory::LEAST_ALLOWANCE_BYTES;
use crate::{Broker, Clock, Close, Connection, Openness, Room};

const BUFFER_BYTES: usize = 4 << 10;
/// A connection's two buffers, and its first allowance.
const CONNECTION_BYTES: usize = 2 * BUFFER_BYTES + LEAST_ALLOWANCE_BYTES;
const TLS_BYTES: usize = 32 << 10;
/// What an unfinished TLS handshake can hold.
const STRANGER_BYTES: usize = 256 << 10;
const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
/// How long a request may take to arrive, or a response to leave, while others wait for its room.
const TRANSFER_PATIENCE: Duration = Duration::from_secs(30);
/// While nobody does, it gets another second for so many bytes that have moved.
const LEAST_BYTES_PER_SECOND: usize = 4 << 10;
/// How long a client may read nothing of a response whose room others wait for.
const READER_PATIENCE: Duration = Duration::from_secs(5);
const READER_RECHECK: Duration = Duration::from_millis(250);
/// How often a connection's waits and its token are checked.
const LOOK_EVERY: Duration = Duration::from_millis(7500);
/// Kafka's own, which clients expect.
const IDLE_PATIENCE: Duration = Duration::from_secs(600);
/// While newcomers wait, a connection that has been idle this long is closed.
const IDLE_WHEN_CROWDED: Duration = Duration::from_secs(1);
const WARN_OF_CROWD_EVERY: Duration = Duration::from_secs(60);
/// How long a newcomer waits for a broker that is about to open, before it is sent elsewhere.
const OPENING_PATIENCE: Duration = Duration::from_millis(100);
/// How long a broker that is closed waits for the verdicts that it owes.
const PARTING_PATIENCE: Duration = Duration::from_secs(1);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The clock of the current tokio runtime.
pub struct TokioClock(Instant);

impl Default for TokioClock {
    fn default() -> Self {
        TokioClock(Instant::now())
    }
}

impl Clock for TokioClock {
    fn now(&self) -> Duration {
        self.0.elapsed()
    }

    fn sleep_until(&self, deadline: Duration) -> BoxFuture<'static, ()> {
        sleep_until(self.0 + deadline).boxed()
    }
}

struct Port {
    broker: Arc<Broker>,
    acceptor: Acceptor,
    places: Arc<Semaphore>,
    readers_places: Arc<Semaphore>,
    crowded: Notify,
    /// When the connections may next be woken for a crowd, and when that may next be logged.
    crowd_due_at: Mutex<[Instant; 2]>,
    pauses: Pauses,
    closing: CancellationToken,
}

/// Serves clients and [runs](Broker::run) the broker. `closing` ends every connection at once.
pub async fn serve(
    listener: TcpListener,
    acceptor: Acceptor,
    broker: Arc<Broker>,
    closing: CancellationToken,
) {
    let place_bytes = CONNECTION_BYTES + if broker.settings.has_tls { TLS_BYTES } else { 0 };
    let places = (broker.memory.connections_bytes / place_bytes).clamp(1, share_of_files(8));
    let seats = (broker.memory.strangers_bytes / STRANGER_BYTES).clamp(1, share_of_files(32));
    let port = Arc::new(Port {
        broker: broker.clone(),
        acceptor,
        places: Arc::new(Semaphore::new(places)),
        readers_places: Arc::new(Semaphore::new(places - places / 4)),
        crowded: Notify::new(),
        crowd_due_at: Mutex::new([Instant::now(); 2]),
        pauses: Pauses::new(LONGEST_PAUSE),
        closing: closing.clone(),
    });
    let accepting = async {
        let (mut strangers, mut pauses) = (Strangers::for_crowds(seats), 0);
        loop {
            let (socket, from) = accept(&listener, &port.pauses, &mut pauses).await;
            let greeting =
                timeout(STRANGER_PATIENCE, greet(port.clone(), socket, from.ip(), pauses));
            strangers.seat(from.ip(), || tokio::spawn(greeting).abort_handle()).await;
        }
    };
    closing.run_until_cancelled(async { tokio::join!(accepting, broker.run()) }).await;
}

/// The next connection that has not waited through a pause of the process. `known` is kept at the count of
/// those pauses.
pub(crate) async fn accept(
    listener: &TcpListener,
    pauses: &Pauses,
    known: &mut u64,
) -> (TcpStream, SocketAddr) {
    loop {
        let accepted = timeout(HEARTBEAT, listener.accept()).await;
        let count = pauses.count();
        if count > *known {
            let failure = std::iter::repeat_with(|| accept_waiting(listener)).find_map(Result::err);
            // A backlog that could not be emptied still holds connections from before the pause.
            if failure.is_some_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                *known = count;
            } else {
                sleep(ACCEPT_RETRY).await;
            }
            continue;
        }
        match accepted {
            Ok(Ok(accepted)) => return accepted,
            Ok(Err(error)) => {
                tracing::warn!(%error, "could not accept a Kafka client's connection");
                sleep(ACCEPT_RETRY).await;
            }
            Err(_) => {}
        }
    }
}

/// A stranger's errors are its own business, so they are not reported.
async fn greet(port: Arc<Port>, socket: TcpStream, from: IpAddr, pauses: u64) -> io::Result<()> {
    let mut openness = port.broker.openness.subscribe();
    let patience = if port.broker.settings.is_alone { STRANGER_PATIENCE } else { OPENING_PATIENCE };
    drop(timeout(patience, openness.wait_for(|&now| now == Openness::Open)).await?);
    socket.set_nodelay(true)?;
    let reached = socket.local_addr()?.ip().to_canonical();
    let (reader, mut writer) = split(port.acceptor.secure(socket).await?);
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    let mut connection = Connection::new(port.broker.clone(), [from, reached]);
    let spare_places = connection.is_logged_in().then(|| port.spare_places()).flatten();
    if spare_places.is_none() {
        reader.fill_buf().await?;
    }
    while !connection.is_logged_in() {
        let (frame, room) = read_request(&mut reader, &connection.admission()).await?;
        connection.handle_request(frame, room);
        while !connection.is_idle() {
            let response = poll_fn(|context| connection.poll_response(context)).await;
            writer.write_all(&response.map_err(io::Error::other)?.bytes).await?;
            writer.flush().await?;
        }
    }
    let is_reader = !connection.grant().is_some_and(|grant| grant.may_produce());
    let places = match spare_places {
        Some(places) => places,
        None if is_reader => {
            (Some(port.place(&port.readers_places).await), port.place(&port.places).await)
        }
        None => (None, port.place(&port.places).await),
    };
    tokio::spawn(port.closing.clone().run_until_cancelled_owned(async move {
        port.broker.connections.fetch_add(1, Relaxed);
        if let Err(error) = converse(&port, &mut connection, pauses, reader, writer).await {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(Close::Unencodable(_)) => tracing::error!(%from, "{error}"),
                _ => tracing::debug!(%from, "a Kafka client's connection has ended: {error}"),
            }
        }
        port.broker.connections.fetch_sub(1, Relaxed);
        drop(places);
        connection.finish().await;
    }));
    Ok(())
}

impl Port {
    /// A reader's places, if nobody has to give way for them.
    fn spare_places(&self) -> Option<(Option<OwnedSemaphorePermit>, OwnedSemaphorePermit)> {
        let readers_place = self.readers_places.clone().try_acquire_owned().ok()?;
        Some((Some(readers_place), self.places.clone().try_acquire_owned().ok()?))
    }

    async fn place(&self, among: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        let mut place = pin!(among.clone().acquire_owned());
        loop {
            match timeout(IDLE_WHEN_CROWDED / 4, &mut place).await {
                Ok(place) => return place.expect("the semaphore is never closed"),
                Err(_) => self.note_crowd(),
            }
        }
    }

    /// Has idle connections give their places up. That wakes them all, so newcomers share one call.
    fn note_crowd(&self) {
        let ([sweep_at, warn_at], now) = (&mut *self.crowd_due_at.lock(), Instant::now());
        if *sweep_at <= now {
            *sweep_at = now + IDLE_WHEN_CROWDED / 4;
            self.crowded.notify_waiters();
        }
        if *warn_at <= now {
            *warn_at = now + WARN_OF_CROWD_EVERY;
            tracing::warn!(
                "new Kafka clients wait, as this node has {} connections. For more, raise its \
                 `memory_mib` and its limit on open files",
                self.broker.connections.load(Relaxed)
            );
        }
    }
}

async fn converse(
    port: &Port,
    connection: &mut Connection,
    earlier_pauses: u64,
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    // As a stream, a read that is half done survives the other branches.
    let admit = &connection.admission();
    let next = |mut reader| async move { Some((read_request(&mut reader, admit).await, reader)) };
    let mut requests = pin!(stream::unfold(reader, next));
    let mut used = Instant::now();
    let (bytes, rooms) = Default::default();
    let mut outbox = Outbox { writer, bytes, rooms, written_bytes: 0, since: None, moved_at: used };
    let (mut look, mut crowded) = (pin!(sleep(LOOK_EVERY)), Box::pin(port.crowded.notified()));
    let change_from = async |known: Openness| {
        let mut openness = port.broker.openness.subscribe();
        openness.wait_for(|&now| now != known).await.map_or(Openness::Closed, |now| *now)
    };
    let mut changed = pin!(change_from(Openness::Open));
    loop {
        let is_idle = connection.is_idle() && outbox.since.is_none();
        tokio::select! {
            biased;
            openness = &mut changed => match openness {
                Openness::Closed | Openness::Behind => break,
                Openness::Doubtful if !connection.lacks_idempotence() => break,
                Openness::Doubtful | Openness::Open => changed.set(change_from(openness)),
            },
            () = &mut look => {
                if outbox.is_stuck() || (is_idle && used.elapsed() >= IDLE_PATIENCE) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                let tokens = port.broker.settings.tokens.as_ref();
                if connection.grant().is_some_and(|rights| rights.are_revoked(tokens)) {
                    break;
                }
                look.as_mut().reset(Instant::now() + LOOK_EVERY);
            }
            response = poll_fn(|it| connection.poll_response(it)), if outbox.bytes.len() < BUFFER_BYTES => {
                used = Instant::now();
                match response {
                    Ok(response) => outbox.push(response.bytes, response.room, used),
                    Err(close) => {
                        timeout(TRANSFER_PATIENCE, outbox.send()).await??;
                        return Err(io::Error::other(close));
                    }
                }
            }
            sent = outbox.send(), if outbox.since.is_some() => sent?,
            Some(request) = requests.next(), if connection.wants_request() => match request {
                Ok(_) if port.pauses.count() > earlier_pauses => break,
                Ok((frame, room)) => connection.handle_request(frame, room),
                Err(error) => connection.close(error.downcast()?),
            },
            () = &mut crowded => {
                if is_idle && used.elapsed() >= IDLE_WHEN_CROWDED {
                    return Ok(());
                }
                crowded = Box::pin(port.crowded.notified());
            }
        }
    }
    // A producer without idempotence would send an unanswered batch again, and it would run twice.
    if connection.lacks_idempotence() {
        let mut openness = port.broker.openness.subscribe();
        tokio::select! {
            sent = send_verdicts(connection, &mut outbox) => sent?,
            _ = openness.wait_for(|&now| now == Openness::Closed) => {}
        }
    }
    let part = async {
        send_verdicts(connection, &mut outbox).await?;
        outbox.send().await?;
        outbox.writer.shutdown().await?;
        // Closing a socket with unread bytes resets it, and its peer then loses those responses.
        while let Some(Ok(_)) = requests.next().await {}
        Ok(())
    };
    timeout(PARTING_PATIENCE, part).await?
}

/// Answers the requests up to the last batch. Each one's own timeout bounds the wait.
async fn send_verdicts(
    connection: &mut Connection,
    outbox: &mut Outbox<impl AsyncWrite + Unpin>,
) -> io::Result<()> {
    while connection.owes_verdicts()
        && let Ok(response) = poll_fn(|context| connection.poll_response(context)).await
    {
        outbox.push(response.bytes, response.room, Instant::now());
        timeout(TRANSFER_PATIENCE, outbox.send()).await??;
    }
    Ok(())
}

async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    admit: &impl Fn(usize, [u8; 2]) -> BoxFuture<'static, Result<Room, Close>>,
) -> io::Result<(Bytes, Room)> {
    let (size_bytes, mut key) = (reader.read_u32().await? as usize, [0; 2]);
    let key_bytes = size_bytes.min(key.len());
    reader.read_exact(&mut key[..key_bytes]).await?;
    let room = admit(size_bytes, key).await.map_err(io::Error::other)?;
    let mut frame = Vec::with_capacity(size_bytes);
    frame.extend_from_slice(&key[..key_bytes]);
    let began = Instant::now();
    while let missing @ 1.. = size_bytes - frame.len() {
        let read = timeout(LOOK_EVERY, reader.read_buf(&mut (&mut frame).limit(missing))).await;
        if read.ok().transpose()? == Some(0) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if frame.len() < size_bytes && is_overdue(began, frame.len(), room.is_wanted()) {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok((frame.into(), room))
}

/// Whether to give up a request or a response that is on its way.
fn is_overdue(began: Instant, moved_bytes: usize, is_room_wanted: bool) -> bool {
    let earned_seconds = if is_room_wanted { 0 } else { moved_bytes / LEAST_BYTES_PER_SECOND };
    began.elapsed() >= TRANSFER_PATIENCE + Duration::from_secs(earned_seconds as u64)
}

/// Responses on their way out. Small ones that are ready together share a write.
struct Outbox<W> {
    writer: W,
    bytes: BytesMut,
    rooms: Vec<Room>,
    /// Since when something has been unsent.
    since: Option<Instant>,
    /// How much has been written since then.
    written_bytes: usize,
    /// When the last bytes were added or written.
    moved_at: Instant,
}

impl<W: AsyncWrite + Unpin> Outbox<W> {
    fn push(&mut self, bytes: BytesMut, room: Room, now: Instant) {
        if self.bytes.is_empty() {
            self.bytes = bytes;
        } else {
            self.bytes.extend_from_slice(&bytes);
        }
        self.rooms.push(room);
        (self.since, self.written_bytes, self.moved_at) = (Some(now), 0, now);
    }

    fn is_room_wanted(&self) -> bool {
        self.rooms.iter().any(Room::is_wanted)
    }

    fn is_stuck(&self) -> bool {
        self.since.is_some_and(|since| is_overdue(since, self.written_bytes, self.is_room_wanted()))
    }

    fn holds_others_up(&self) -> bool {
        self.moved_at.elapsed() >= READER_PATIENCE && self.is_room_wanted()
    }

    /// It loses nothing if it is cancelled.
    async fn send(&mut self) -> io::Result<()> {
        while !self.bytes.is_empty() {
            match timeout(READER_RECHECK, self.writer.write_buf(&mut self.bytes)).await {
                Ok(Ok(0)) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => {
                    self.written_bytes += written?;
                    self.moved_at = Instant::now();
                }
                Err(_) if self.holds_others_up() => return Err(io::ErrorKind::TimedOut.into()),
                Err(_) => {}
            }
        }
        (self.bytes, self.rooms) = Default::default();
        self.writer.flush().await?;
        self.since = None;
        Ok(())
    }
}
