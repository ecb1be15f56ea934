//! Ending peers' connections once an authority that may have vouched for them is removed.
//!
//! A certificate is checked only in a handshake. So the peers connect again, and those that have a
//! certificate from an authority that is left get in.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::tls::Ends;
use crate::{Renewed, renewal};

/// The TCP connection under TLS. It fails once its other end may no longer be trusted.
pub struct TrustedStream {
    pub(crate) stream: TcpStream,
    ends: Renewed<Ends>,
    /// The settings for its handshake.
    pub(crate) made_with: Arc<Ends>,
    /// The count of renewals at the last check.
    checked_at: u64,
}

impl TrustedStream {
    pub(crate) fn new(stream: TcpStream, ends: &Renewed<Ends>) -> TrustedStream {
        let checked_at = renewal::count();
        TrustedStream { stream, ends: ends.clone(), made_with: ends.current(), checked_at }
    }

    fn checked(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let renewals = renewal::count();
        if renewals != self.checked_at && !self.ends.current().trusts_peers_of(&self.made_with) {
            let why = "an authority has been removed from `ca` since the connection was made";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, why));
        }
        self.checked_at = renewals;
        Ok(Pin::new(&mut self.stream))
    }
}

impl std::fmt::Debug for TrustedStream {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.fmt(f)
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for TrustedStream {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        self.checked()?.poll_read(task, into)
    }
}

impl AsyncWrite for TrustedStream {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.checked()?.poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        self.checked()?.poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
