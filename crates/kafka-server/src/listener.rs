//! The tokio shell: accepts connections, bounds how many there are, and moves their bytes.
//!
//! A newcomer is a *stranger* until it has finished TLS and logged in. It then needs a *place*. While
//! newcomers wait for one, idle connections give theirs up, and clients that may only read never hold
//! more than three quarters. Where there are no tokens, the same holds for those that have yet to speak:
//! a newcomer that finds no such place free stays a stranger until its first bytes.
//!
//! A connection from before a pause of the process is closed, and its requests are not taken.

use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, poll_fn};
use futures::{FutureExt, StreamExt};
use ledgerline_config::LONGEST_PAUSE;
use ledgerline_security::Acceptor;
use ledgerline_security::pauses::Pauses;
use ledgerline_security::resources::share_of_files;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;

use crate::memory::LEAST_ALLOWANCE_BYTES;
use crate::newcomers::{
    Crowd, IDLE_PATIENCE, IDLE_WHEN_CROWDED, STRANGER_PATIENCE, accept, seats_for_strangers,
};
use crate::transfer::{
    BUFFER_BYTES, LOOK_EVERY, Outbox, PARTING_PATIENCE, TRANSFER_PATIENCE, Unanswered, frames_from,
    read_frame,
};
use crate::{Broker, Clock, Close, Connection, Openness};

/// A connection's two buffers, and its first allowance.
const CONNECTION_BYTES: usize = 2 * BUFFER_BYTES + LEAST_ALLOWANCE_BYTES;
const TLS_BYTES: usize = 32 << 10;
/// How long a newcomer waits for a broker that is about to open, before it is sent elsewhere.
const OPENING_PATIENCE: Duration = Duration::from_millis(100);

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
    crowd: Crowd,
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
    let port = Arc::new(Port {
        broker: broker.clone(),
        acceptor,
        places: Arc::new(Semaphore::new(places)),
        readers_places: Arc::new(Semaphore::new(places - places / 4)),
        crowd: Crowd::new(),
        pauses: Pauses::new(LONGEST_PAUSE),
        closing: closing.clone(),
    });
    let accepting = async {
        let (mut strangers, mut pauses) = (seats_for_strangers(&broker.memory), 0);
        loop {
            let (socket, from) = accept(&listener, &port.pauses, &mut pauses).await;
            let greeting =
                timeout(STRANGER_PATIENCE, greet(port.clone(), socket, from.ip(), pauses));
            strangers.seat(from.ip(), || tokio::spawn(greeting).abort_handle()).await;
        }
    };
    closing.run_until_cancelled(async { tokio::join!(accepting, broker.run()) }).await;
}

/// A stranger's errors are its own business, so they are not reported.
async fn greet(port: Arc<Port>, socket: TcpStream, from: IpAddr, pauses: u64) -> io::Result<()> {
    let mut openness = port.broker.openness.subscribe();
    let patience = if port.broker.settings.is_alone { STRANGER_PATIENCE } else { OPENING_PATIENCE };
    drop(timeout(patience, openness.wait_for(|&now| now == Openness::Open)).await?);
    socket.set_nodelay(true)?;
    let reached = socket.local_addr()?.ip().to_canonical();
    // A client that has logged in takes no close for a mistake in its settings.
    let unanswered =
        port.broker.settings.tokens.is_none().then(|| Unanswered::of(&socket)).flatten();
    // Dropping one of these halves ends nothing, so no orderly close comes before a reset.
    let (reader, mut writer) = tokio::io::split(port.acceptor.secure(socket).await?);
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    let mut connection = Connection::new(port.broker.clone(), [from, reached]);
    let spare_places = connection.is_logged_in().then(|| port.spare_places()).flatten();
    if spare_places.is_none() {
        reader.fill_buf().await?;
    }
    while !connection.is_logged_in() {
        let (frame, room) = read_frame(&mut reader, &connection.admission()).await?;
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
        if let Err(error) =
            converse(&port, &mut connection, pauses, (reader, writer), unanswered).await
        {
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
        let warn = || {
            tracing::warn!(
                "new Kafka clients wait, as this node has {} connections. For more, raise its \
                 `memory_mib` and its limit on open files",
                self.broker.connections.load(Relaxed)
            );
        };
        self.crowd.place(among, warn).await
    }
}

async fn converse(
    port: &Port,
    connection: &mut Connection,
    earlier_pauses: u64,
    (reader, writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    mut unanswered: Option<Unanswered>,
) -> io::Result<()> {
    let admit = connection.admission();
    let mut requests = pin!(frames_from(reader, admit));
    let mut used = Instant::now();
    let mut outbox = Outbox::new(writer);
    let (mut look, mut crowded) = (pin!(sleep(LOOK_EVERY)), Box::pin(port.crowd.next_sweep()));
    let change_from = async |known: Openness| {
        let mut openness = port.broker.openness.subscribe();
        openness.wait_for(|&now| now != known).await.map_or(Openness::Closed, |now| *now)
    };
    let mut changed = pin!(change_from(Openness::Open));
    loop {
        let is_idle = connection.is_idle() && outbox.is_empty();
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
            response = poll_fn(|it| connection.poll_response(it)), if outbox.has_room() => {
                used = Instant::now();
                unanswered.take_if(|_| connection.has_served());
                match response {
                    Ok(response) => outbox.push(response.bytes, response.room, used),
                    Err(close) => {
                        timeout(TRANSFER_PATIENCE, outbox.send()).await??;
                        return Err(io::Error::other(close));
                    }
                }
            }
            sent = outbox.send(), if !outbox.is_empty() => sent?,
            Some(request) = requests.next(), if connection.wants_request() => match request {
                Ok(_) if port.pauses.count() > earlier_pauses => break,
                Ok((frame, room)) => connection.handle_request(frame, room),
                Err(error) => connection.close(error.downcast()?),
            },
            () = &mut crowded => {
                if is_idle && used.elapsed() >= IDLE_WHEN_CROWDED {
                    return Ok(());
                }
                crowded = Box::pin(port.crowd.next_sweep());
            }
        }
    }
    if let Some(socket) = unanswered.filter(|_| !connection.owes_verdicts()) {
        socket.reset();
        return Ok(());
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
        outbox.part(requests).await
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
