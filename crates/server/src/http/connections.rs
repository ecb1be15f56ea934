//! Accepts connections, bounds how many there are and what each may buffer, and ends them in order.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_security::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use super::pauses::{Connection, HEARTBEAT, Pauses};

/// Further clients wait in the kernel's backlog.
const MAX_CONNECTIONS: u64 = 8192;
/// Only tests have less memory than this takes.
const MIN_CONNECTIONS: u64 = 1024;
/// Also the limit on a request's headers.
const BUFFER_BYTES: usize = 16 << 10;
/// A node takes one connection for this much of its memory. Each holds up to three buffers' worth
/// even while it is idle, so all of them take about a tenth.
const MEMORY_BYTES_PER_CONNECTION: u64 = 512 << 10;
/// A connection that sends no request for this long gives up its place.
const IDLE_PATIENCE: Duration = Duration::from_secs(120);
/// A client that stops reading its answer for this long gives up the answer's room.
#[cfg(target_os = "linux")]
const UNREAD_PATIENCE_MS: u32 = 30_000;
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves until `closing`, and then until the requests in progress are answered.
pub(super) async fn serve(
    listener: TcpListener,
    acceptor: Acceptor,
    router: Router,
    memory_bytes: u64,
    closing: CancellationToken,
) {
    let most = (memory_bytes / MEMORY_BYTES_PER_CONNECTION).clamp(MIN_CONNECTIONS, MAX_CONNECTIONS);
    let (mut connections, pauses, mut made_after) = (JoinSet::new(), Pauses::new(), 0);
    let mut heartbeat = interval(HEARTBEAT);
    heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let start = |socket, made_after| {
        let connection = Connection { pauses: pauses.clone(), made_after };
        converse((socket, connection), acceptor.clone(), router.clone(), closing.child_token())
    };
    loop {
        let count = pauses.count();
        if count > made_after {
            tracing::warn!(
                "the process was paused; dropping the events that were posted meanwhile"
            );
            for socket in std::iter::from_fn(|| accept_waiting(&listener)) {
                connections.spawn(start(socket, made_after));
            }
            made_after = count;
        }
        tokio::select! {
            () = closing.cancelled() => break,
            _ = heartbeat.tick() => {}
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < most as usize => match accepted {
                Ok((socket, _)) => _ = connections.spawn(start(socket, made_after)),
                Err(error) => {
                    tracing::warn!(%error, "could not accept an HTTP connection");
                    tokio::time::sleep(ACCEPT_RETRY).await;
                }
            },
        }
    }
    drop(listener);
    while connections.join_next().await.is_some() {}
}

/// Accepts straight from the kernel's backlog, which may hold connections that tokio has not
/// noticed yet.
fn accept_waiting(listener: &TcpListener) -> Option<TcpStream> {
    let socket = std::net::TcpStream::from(rustix::net::accept(listener).ok()?);
    socket.set_nonblocking(true).and_then(|()| TcpStream::from_std(socket)).ok()
}

/// A connection's errors are its client's business, so they are not reported.
async fn converse(
    (socket, about): (TcpStream, Connection),
    acceptor: Acceptor,
    router: Router,
    closing: CancellationToken,
) {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&socket, UNREAD_PATIENCE_MS);
    let handshake = timeout(HANDSHAKE_PATIENCE, acceptor.secure(socket));
    let Some(Ok(Ok(socket))) = closing.run_until_cancelled(handshake).await else { return };
    let service = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        request.extensions_mut().insert(about.clone());
        service.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_PATIENCE)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    let mut connection = std::pin::pin!(connection);
    if closing.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}
