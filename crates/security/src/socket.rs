//! TCP connections that may or may not be encrypted. A plain one costs a branch for each call.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;

use rustls::pki_types::ServerName;
use rustls::{ClientConnection, StreamOwned};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::tls::Ends;
use crate::{Renewed, TrustedStream};

/// Holds two whole records. Without it, rustls would make a system call for every 4 KiB.
const READ_BUFFER_BYTES: usize = 34 << 10;

/// A connection after its handshake, if it has one. What is written leaves only once flushed.
pub type Socket = Either<TcpStream, Box<TlsStream<BufReader<TrustedStream>>>>;

/// The two directions of a connection.
pub fn split(socket: Socket) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
    match socket {
        Either::Left(plain) => {
            let (reader, writer) = plain.into_split();
            (Either::Left(reader), Either::Left(writer))
        }
        Either::Right(encrypted) => {
            let (reader, writer) = tokio::io::split(encrypted);
            (Either::Right(reader), Either::Right(writer))
        }
    }
}

/// Has another runtime watch the connection, so that its first one can no longer delay it.
pub fn move_to(runtime: &Handle, socket: &mut Socket) -> io::Result<()> {
    let stream = match socket {
        Either::Left(plain) => plain,
        Either::Right(encrypted) => &mut encrypted.get_mut().0.get_mut().stream,
    };
    let _entered = runtime.enter();
    *stream = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Whether TLS itself failed, as for a certificate, and not the network under it.
pub fn is_tls_failure(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>())
}

/// The dialling end. The default encrypts nothing.
#[derive(Clone, Default)]
pub struct Connector(pub(crate) Option<Renewed<Ends>>);

impl Connector {
    /// Secures a connection to `host:port`, whose certificate must name that host. The caller
    /// bounds the time.
    pub async fn secure(&self, socket: TcpStream, address: &str) -> io::Result<Socket> {
        let Some(ends) = &self.0 else { return Ok(Either::Left(socket)) };
        let socket = TrustedStream::new(socket, ends);
        let connector = TlsConnector::from(socket.made_with.client());
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let socket = connector.connect(name_of(address)?, socket).await?;
        Ok(Either::Right(Box::new(socket.into())))
    }

    /// Like [`secure`](Self::secure), for a probe without a runtime. The handshake happens with
    /// the first write.
    pub fn secure_blocking(
        &self,
        socket: std::net::TcpStream,
        address: &str,
    ) -> io::Result<Box<dyn Blocking>> {
        let Some(ends) = &self.0 else { return Ok(Box::new(socket)) };
        let connection = ClientConnection::new(ends.current().client(), name_of(address)?);
        Ok(Box::new(StreamOwned::new(connection.map_err(io::Error::other)?, socket)))
    }
}

/// A blocking connection, plain or encrypted.
pub trait Blocking: Read + Write {}

impl<T: Read + Write> Blocking for T {}

/// The listening end. The default encrypts nothing.
#[derive(Clone, Default)]
pub struct Acceptor(pub(crate) Option<Renewed<Ends>>);

impl Acceptor {
    /// Secures an accepted connection. The caller bounds the time.
    pub async fn secure(&self, socket: TcpStream) -> io::Result<Socket> {
        let Some(ends) = &self.0 else { return Ok(Either::Left(socket)) };
        let socket = TrustedStream::new(socket, ends);
        let acceptor = TlsAcceptor::from(socket.made_with.server());
        let socket = acceptor.accept(BufReader::with_capacity(READ_BUFFER_BYTES, socket)).await?;
        Ok(Either::Right(Box::new(socket.into())))
    }
}

fn name_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)
}
