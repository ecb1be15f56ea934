//! The server's port: admitting nodes and other servers, and turning strangers away.
//!
//! Anybody can make a server work at a handshake, so those have a thread of their own. Only a
//! connection that has been admitted reaches the heartbeats' thread, or the main runtime.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_release::Format;
use ledgerline_security::resources::share_of_files;
use ledgerline_security::{Socket, Strangers, move_to};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::{Shared, serve};
use crate::Error;
use crate::wire::frame::invalid;
use crate::wire::handshake::{self, FOR_HEARTBEATS, FOR_REQUESTS, HANDSHAKE_TIMEOUT};

/// They also get no more than half of the process's files.
const MAX_CONNECTIONS: usize = 16_384;
/// They also get no more than an eighth of the files. Each can hold about 180 KiB.
const MAX_STRANGERS: usize = 512;
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

pub(super) async fn listen(shared: Arc<Shared>, listener: std::net::TcpListener) {
    let listener = match TcpListener::from_std(listener) {
        Ok(listener) => listener,
        Err(cause) => return shared.fail(Error::Unavailable(format!("cannot listen: {cause}"))),
    };
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS.min(share_of_files(2))));
    let mut strangers = Strangers::new(MAX_STRANGERS.min(share_of_files(8)));
    loop {
        match listener.accept().await {
            Ok((stream, from)) => {
                let admission = admit(shared.clone(), stream, from, places.clone());
                strangers.seat(from.ip(), || tokio::spawn(admission).abort_handle()).await;
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; check the limit on files");
                sleep(ACCEPT_AGAIN_AFTER).await;
            }
        }
    }
}

async fn admit(shared: Arc<Shared>, stream: TcpStream, from: SocketAddr, places: Arc<Semaphore>) {
    let greeted = timeout(HANDSHAKE_TIMEOUT, greet(&shared, stream)).await;
    let (mut socket, purpose, format) = match greeted.unwrap_or_else(|elapsed| Err(elapsed.into()))
    {
        Ok(greeted) => greeted,
        Err(error) => return tracing::debug!("turned {from} away: {error}"),
    };
    let Ok(place) = places.try_acquire_owned() else {
        return tracing::warn!("no place is left for {from}; check the limit on files");
    };
    let runtime = match purpose {
        FOR_HEARTBEATS => &shared.heartbeats.runtime,
        _ => &shared.runtime,
    };
    if let Err(error) = move_to(runtime, &mut socket) {
        return tracing::warn!("cannot serve {from}: {error}; check the limit on files");
    }
    let server = shared.clone();
    runtime.spawn(shared.stopped.clone().run_until_cancelled_owned(async move {
        if let Err(error) = serve::converse(&server, socket, purpose, format).await {
            tracing::debug!("the connection from {from} ended: {error}");
        }
        drop(place);
    }));
}

async fn greet(shared: &Shared, mut stream: TcpStream) -> io::Result<(Socket, u8, Format)> {
    let (config, purpose) = (&shared.config, stream.read_u8().await?);
    if ![FOR_HEARTBEATS, FOR_REQUESTS].contains(&purpose) {
        return Err(invalid("it does not speak the order log's protocol"));
    }
    stream.set_nodelay(true)?;
    // Without this, a connection from a machine that lost power would hold its place for ever.
    rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
    let mut socket = config.tls.acceptor.secure(stream).await?;
    let format = handshake::admit(&mut socket, config.ledger, &config.name, shared.process).await?;
    Ok((socket, purpose, format))
}
