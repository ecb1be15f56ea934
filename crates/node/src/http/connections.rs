//! Accepts connections, bounds how many there are and what each may buffer, and ends them in order.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use ledgerline_security::Acceptor;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// Further clients wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 8192;
/// Also the limit on a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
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
    closing: CancellationToken,
) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            () = closing.cancelled() => break,
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, _)) => {
                    let (acceptor, router) = (acceptor.clone(), router.clone());
                    connections.spawn(converse(socket, acceptor, router, closing.child_token()));
                }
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

/// A connection's errors are its client's business, so they are not reported.
async fn converse(
    socket: TcpStream,
    acceptor: Acceptor,
    router: Router,
    closing: CancellationToken,
) {
    let _ = socket.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&socket, UNREAD_PATIENCE_MS);
    let handshake = timeout(HANDSHAKE_PATIENCE, acceptor.secure(socket));
    let Some(Ok(Ok(socket))) = closing.run_until_cancelled(handshake).await else { return };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_PATIENCE)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), TowerToHyperService::new(router));
    let mut connection = std::pin::pin!(connection);
    if closing.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        let _ = connection.await;
    }
}
