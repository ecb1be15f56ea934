//! How long a request may have lain unread at this node.
//!
//! A key is safe only against copies whose age is known. A request can wait for any time in the
//! listen backlog, or behind an earlier request on its connection. So it counts as having arrived
//! with the first bytes that were read since its socket was last found empty.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use ledgerline_runtime::gateway::Moment;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// A socket that notes when its bytes came.
pub(super) struct Watched<S> {
    socket: S,
    /// How long the first bytes may have waited before the connection was accepted.
    in_backlog: Duration,
    was_empty: bool,
    arrival: Arrival,
}

/// The earliest moment at which the bytes that are being parsed may have reached the node.
#[derive(Clone)]
pub(super) struct Arrival(Arc<Mutex<Moment>>);

impl Arrival {
    pub fn age(&self) -> Duration {
        Moment::now().since(*self.0.lock())
    }
}

impl<S> Watched<S> {
    pub fn new(socket: S, in_backlog: Duration) -> (Watched<S>, Arrival) {
        let arrival = Arrival(Arc::new(Mutex::new(Moment::now())));
        (Watched { socket, in_backlog, was_empty: true, arrival: arrival.clone() }, arrival)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.socket).poll_read(context, buffer);
        if read.is_pending() {
            // A task that has used up its turn is told to wait though there are bytes.
            self.was_empty |= tokio::task::coop::has_budget_remaining();
        } else if std::mem::take(&mut self.was_empty) {
            let in_backlog = std::mem::take(&mut self.in_backlog);
            *self.arrival.0.lock() = Moment::now().minus(in_backlog);
        }
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
