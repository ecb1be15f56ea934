//! Accepts connections, bounds how many there are and what each may buffer, and ends them in order.

use std::io::ErrorKind;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_config::LONGEST_PAUSE;
use ledgerline_config::security::Role;
use ledgerline_security::Acceptor;
use ledgerline_security::pauses::{HEARTBEAT, Moment, Pauses, accept_waiting};
use ledgerline_security::resources::share_of_files;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use super::access;
use super::arrivals::Watched;
use super::floods::Floods;
use super::pauses::Connection;
use crate::server::BACKLOG;

/// Further clients wait in the kernel's backlog.
const MAX_CONNECTIONS: u64 = 8192;
/// Only tests have less memory than this takes.
const MIN_CONNECTIONS: u64 = 1024;
/// Also the limit on a request's headers.
const BUFFER_BYTES: usize = 16 << 10;
/// A node takes one connection for this much of its memory. Each holds up to three buffers' worth
/// even while it is idle, so all of them take about a tenth.
const MEMORY_BYTES_PER_CONNECTION: u64 = 512 << 10;
/// With TLS it takes this many times fewer, as an unfinished handshake can hold about 190 KiB.
const FEWER_WITH_TLS: u64 = 3;
/// A connection that sends no request for this long gives up its place.
const IDLE_PATIENCE: Duration = Duration::from_secs(120);
/// While every place is taken, a sweep this often closes the connections that have had no [`Use`]
/// since the sweep before. Otherwise they would lock new clients out, and the probes too.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A stranger's connection that is being closed gets this long to finish what it has begun.
const STRANGER_PATIENCE: Duration = Duration::from_millis(250);
/// The same for a client that may only read, if its place is needed.
const READER_PATIENCE: Duration = Duration::from_secs(1);
/// In a [flood](Floods) a stranger or a reader keeps its place this long for each that the port has. A full
/// backlog is then got through in two seconds.
const TENURE_PER_PLACE: Duration = Duration::from_micros(500);
const LEAST_TENURE: Duration = Duration::from_millis(100);
/// A client that stops reading its answer for this long gives up the answer's room.
#[cfg(target_os = "linux")]
const UNREAD_PATIENCE_MS: u32 = 30_000;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// What a connection has been used for. Only requests that have shown a token count, unless the
/// ledger has no tokens, so a stranger cannot hold a place.
#[derive(Default)]
pub(super) struct Use {
    is_clients: AtomicBool,
    may_write: AtomicBool,
    has_written: AtomicBool,
    was_swept: AtomicBool,
    /// The connection is to close, so its request should wait for nothing that it can do without.
    pub leaving: CancellationToken,
}

impl Use {
    /// Notes a request that needs one role, from a client that has shown another. A read gets its
    /// answer, but does not keep its connection from the next sweeps, so that readers cannot keep
    /// writers out.
    pub fn note(request: &Request, needed: Role, shown: Role) {
        let Some(usage) = request.extensions().get::<Arc<Use>>() else { return };
        usage.is_clients.store(true, Relaxed);
        usage.may_write.fetch_or(shown >= Role::Write, Relaxed);
        if needed >= Role::Write {
            usage.has_written.store(true, Relaxed);
            usage.was_swept.store(false, Relaxed);
        }
    }

    fn is_strangers(&self) -> bool {
        !self.is_clients.load(Relaxed)
    }

    /// Returns once two sweeps have come with no use between them.
    async fn until_idle(&self, sweeps: &Notify) {
        sweeps.notified().await;
        while !self.was_swept.swap(true, Relaxed) {
            sweeps.notified().await;
        }
    }
}

/// How many connections a port takes.
#[derive(Clone, Copy)]
pub(super) struct ConnectionSlots {
    most: usize,
    /// The backlog is emptied after a pause. Connections beyond this many are then closed unread.
    most_after_a_pause: usize,
    /// How long a stranger keeps one in a flood.
    tenure: Duration,
}

impl ConnectionSlots {
    /// RocksDB may take half of a node's files, and the rest of the node needs some too.
    pub fn of_node(memory_bytes: u64, has_tls: bool) -> ConnectionSlots {
        let plain = (memory_bytes / MEMORY_BYTES_PER_CONNECTION).max(MIN_CONNECTIONS);
        let most = if has_tls { plain / FEWER_WITH_TLS } else { plain };
        ConnectionSlots::within(most.min(MAX_CONNECTIONS), share_of_files(4))
    }

    /// Only probes and operators use a log server's HTTP port.
    pub fn of_log_server() -> ConnectionSlots {
        ConnectionSlots::within(MIN_CONNECTIONS, share_of_files(16))
    }

    fn within(most: u64, files: usize) -> ConnectionSlots {
        let most = files.min(most as usize);
        let tenure = LEAST_TENURE.max(TENURE_PER_PLACE * most as u32);
        ConnectionSlots { most, most_after_a_pause: most + most / 4, tenure }
    }
}

/// What a port serves.
#[derive(Clone)]
pub(super) struct Routes {
    pub router: Router,
    /// The ledger's id, once it is known. It is checked outside the router, as each layer of that costs
    /// every request a copy of all those under it.
    pub ledger: Arc<OnceLock<u64>>,
}

/// Serves until `closing`, and then until the requests in progress are answered.
pub(super) async fn serve(
    listener: TcpListener,
    acceptor: Acceptor,
    router: Routes,
    ConnectionSlots { most, most_after_a_pause, tenure }: ConnectionSlots,
    closing: CancellationToken,
) {
    let pauses = Arc::new(Pauses::new(LONGEST_PAUSE));
    let (mut connections, mut made_after) = (JoinSet::new(), 0);
    let mut heartbeat = interval(HEARTBEAT);
    heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (sweeps, mut swept_at) = (Arc::new(Notify::new()), Instant::now());
    // Readers have a flood of their own, which leaves a slow writer time for its handshake.
    let [mut strangers, mut readers] = [(); 2].map(|()| Floods::new(most, tenure));
    // One connection is accepted beyond the bound, and waits here. That shows when clients began to
    // wait, and none in the backlog has come before then.
    let (mut next, mut waiting_since) = (None, None::<Moment>);
    let start = |socket, made_after, waiting_since: Option<Moment>, floods: [&Floods; 2]| {
        let unread_for = waiting_since.map_or(Duration::ZERO, |it| Moment::now().since(it));
        let connection = Connection { pauses: pauses.clone(), made_after, unread_for };
        let endings = (closing.child_token(), sweeps.clone());
        let (usage, acceptor, router) = (Arc::<Use>::default(), acceptor.clone(), router.clone());
        let conversation = converse((socket, connection, usage.clone()), acceptor, router, endings);
        within_tenure(conversation, floods.map(Floods::tenure), usage)
    };
    loop {
        let count = pauses.count();
        if count > made_after {
            tracing::warn!(
                "the process was paused; dropping the events that were posted meanwhile"
            );
            let failure = (0..2 * BACKLOG).find_map(|_| {
                match next.take().map_or_else(|| accept_waiting(&listener), Ok) {
                    Ok(socket) if connections.len() < most_after_a_pause => {
                        connections.spawn(start(
                            socket,
                            made_after,
                            waiting_since,
                            [&strangers, &readers],
                        ));
                    }
                    Ok(_closed_unread) => {}
                    Err(error) => return Some(error),
                }
                None
            });
            // A backlog that could not be emptied still holds connections from before the pause.
            if failure.is_none_or(|error| error.kind() == ErrorKind::WouldBlock) {
                made_after = count;
            }
        }
        if let Some(socket) = next.take_if(|_| connections.len() < most) {
            connections.spawn(start(socket, made_after, waiting_since, [&strangers, &readers]));
        }
        if next.is_some() {
            waiting_since.get_or_insert_with(Moment::now);
        } else if waiting_since.is_some() {
            match accept_waiting(&listener) {
                Ok(socket) => {
                    next = Some(socket);
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => waiting_since = None,
                Err(_) => {}
            }
        }
        let is_crowded = connections.len() >= most || waiting_since.is_some();
        strangers.update(is_crowded);
        readers.update(is_crowded);
        if is_crowded && swept_at.elapsed() >= SWEEP_INTERVAL {
            swept_at = Instant::now();
            sweeps.notify_waiters();
        }
        tokio::select! {
            () = closing.cancelled() => break,
            _ = heartbeat.tick() => {}
            Some(ending) = connections.join_next() => match ending {
                Ok(Ending::StrangerEvicted) => strangers.note_eviction(),
                Ok(Ending::ReaderEvicted) => readers.note_eviction(),
                _ => {}
            },
            accepted = listener.accept(), if next.is_none() => match accepted {
                Ok((socket, _)) => next = Some(socket),
                Err(error) => {
                    waiting_since.get_or_insert_with(Moment::now);
                    tracing::warn!(%error, "could not accept an HTTP connection");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            },
        }
    }
    drop((listener, next));
    while connections.join_next().await.is_some() {}
}

enum Ending {
    StrangerEvicted,
    ReaderEvicted,
    Other,
}

/// Drops the conversation if it is still a stranger's when that tenure ends. A reader's is asked to end.
async fn within_tenure(
    conversation: impl Future<Output = Ending>,
    [as_stranger, as_reader]: [impl Future<Output = ()>; 2],
    usage: Arc<Use>,
) -> Ending {
    let has_outstayed = async {
        as_stranger.await;
        usage.is_strangers()
    };
    let dismiss_reader = async {
        as_reader.await;
        while usage.is_strangers() {
            tokio::time::sleep(LEAST_TENURE).await;
        }
        if !usage.has_written.load(Relaxed) {
            usage.leaving.cancel();
        }
        std::future::pending().await
    };
    let eviction = async {
        tokio::select! {
            biased;
            true = has_outstayed => Ending::StrangerEvicted,
            never = dismiss_reader => never,
        }
    };
    tokio::select! {
        biased;
        ending = conversation => ending,
        ending = polled_when_woken(eviction) => ending,
    }
}

/// A task polls all that it waits for, whichever has woken it. This spares each request the locks of
/// what seldom happens, which all connections share.
async fn polled_when_woken<T>(seldom: impl Future<Output = T>) -> T {
    FuturesUnordered::from_iter([seldom]).next().await.expect("it holds a future")
}

/// A connection's errors are its client's business, so they are not reported.
async fn converse(
    (socket, about, usage): (TcpStream, Connection, Arc<Use>),
    acceptor: Acceptor,
    Routes { router, ledger }: Routes,
    (closing, sweeps): (CancellationToken, Arc<Notify>),
) -> Ending {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&socket, UNREAD_PATIENCE_MS);
    let evicted = usage.leaving.run_until_cancelled(usage.until_idle(&sweeps));
    let mut ending = pin!(polled_when_woken(closing.run_until_cancelled(evicted)));
    let socket = tokio::select! {
        biased;
        _ = &mut ending => return Ending::StrangerEvicted,
        secured = timeout(HANDSHAKE_PATIENCE, acceptor.secure(socket)) => secured,
    };
    let Ok(Ok(socket)) = socket else { return Ending::Other };
    let (socket, arrival) = Watched::new(socket, about.unread_for);
    let service = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(usage.clone());
        request.extensions_mut().insert(Connection { unread_for: arrival.age(), ..about.clone() });
        match access::is_for_another(&ledger, request.headers()) {
            true => Either::Left(access::turn_away(request.map(Body::new)).map(Ok).boxed()),
            false => Either::Right(service.call(request)),
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_PATIENCE)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = pin!(connection);
    tokio::select! {
        biased;
        _ = connection.as_mut() => return Ending::Other,
        _ = ending => {}
    }
    // A client's request that is under way still gets its answer.
    connection.as_mut().graceful_shutdown();
    usage.leaving.cancel();
    let has_ended = timeout(STRANGER_PATIENCE, connection.as_mut()).await.is_ok();
    if usage.is_strangers() {
        return Ending::StrangerEvicted;
    }
    match has_ended {
        true => {}
        false if usage.may_write.load(Relaxed) || closing.is_cancelled() => _ = connection.await,
        false => _ = timeout(READER_PATIENCE, connection).await,
    }
    if usage.has_written.load(Relaxed) { Ending::Other } else { Ending::ReaderEvicted }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Sweeps alone would take over six minutes to reach the probe.
    #[tokio::test]
    async fn a_probe_gets_through_a_backlog_that_is_full_of_strangers() {
        let listener = crate::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let _strangers =
            Vec::from_iter((0..400).map(|_| std::net::TcpStream::connect(address).unwrap()));
        let places =
            ConnectionSlots { most: 2, most_after_a_pause: 2, tenure: Duration::from_millis(5) };
        let router =
            Routes { router: Router::new().fallback(async || "alive"), ledger: Arc::default() };
        tokio::spawn(serve(listener, Acceptor::default(), router, places, Default::default()));
        let probe = async || {
            let mut socket = TcpStream::connect(address).await?;
            socket.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").await?;
            socket.read_u8().await
        };
        // On a slow machine the probe may itself outstay so short a tenure.
        let is_answered = async { while probe().await.is_err() {} };
        timeout(Duration::from_secs(120), is_answered).await.expect("the probe gets in");
    }

    /// These readers' requests would never end by themselves.
    #[tokio::test]
    async fn readers_that_hold_every_place_make_room_for_a_writer() {
        for (path, shown) in [("/poll", Role::Admin), ("/stuck", Role::Read)] {
            let handle = async move |request: Request| {
                if request.method() == "POST" {
                    return Use::note(&request, Role::Write, Role::Write);
                }
                Use::note(&request, Role::Read, shown);
                let usage = request.extensions().get::<Arc<Use>>().cloned().unwrap();
                match path {
                    "/poll" => usage.leaving.cancelled().await,
                    _ => std::future::pending().await,
                }
            };
            let listener = crate::listen("127.0.0.1:0").await.unwrap();
            let (address, router) =
                (listener.local_addr().unwrap(), Router::new().fallback(handle));
            let (router, places) =
                (Routes { router, ledger: Arc::default() }, ConnectionSlots::within(2, 2));
            tokio::spawn(serve(listener, Acceptor::default(), router, places, Default::default()));
            let send = async |method: &str| {
                let mut socket = TcpStream::connect(address).await.unwrap();
                let _ =
                    socket.write_all(format!("{method} {path} HTTP/1.1\r\n\r\n").as_bytes()).await;
                socket
            };
            let _readers = [send("GET").await, send("GET").await];
            let is_answered = async { while send("POST").await.read_u8().await.is_err() {} };
            timeout(Duration::from_secs(60), is_answered).await.expect("the writer gets in");
        }
    }

    #[test]
    fn strangers_hold_at_most_a_quarter_of_a_nodes_memory_even_after_a_pause() {
        // What one connection can hold, with some slack for the allocator.
        for (has_tls, held_kib) in [(false, 64), (true, 260)] {
            for memory_mib in [512, 768, 4096, 65_536] {
                let places = ConnectionSlots::of_node(memory_mib << 20, has_tls);
                let held_mib = (places.most_after_a_pause as u64 * held_kib) >> 10;
                assert!(held_mib <= memory_mib / 4, "{held_mib} of {memory_mib} MiB");
            }
        }
    }
}
