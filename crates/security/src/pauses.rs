//! Noticing that the process has stood still, so that the requests that waited for it are dropped.
//!
//! Their clients have given up long ago and may have sent them elsewhere, and what tells a repeat may
//! have been forgotten since. Nothing tells how long bytes have lain in a socket. So after a pause no
//! events are taken from any connection that was open, or waiting to be accepted, at its end.

use std::io;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};

/// How often the process should show that it runs, by asking for the [count](Pauses::count).
pub const HEARTBEAT: Duration = Duration::from_millis(250);

/// A moment by two clocks, since the monotonic one may stand still with a suspended machine.
#[derive(Clone, Copy)]
pub struct Moment(Instant, SystemTime);

impl Moment {
    /// Reads both clocks.
    pub fn now() -> Moment {
        Moment(Instant::now(), SystemTime::now())
    }

    /// The moment that much earlier. A span may come from a wall clock that has stepped by years,
    /// further back than the monotonic one reaches.
    pub fn minus(self, span: Duration) -> Moment {
        let wall = self.1.checked_sub(span).unwrap_or(SystemTime::UNIX_EPOCH);
        Moment(self.0.checked_sub(span).unwrap_or(self.0), wall)
    }

    /// The longer of the two clocks' spans.
    pub fn since(self, earlier: Moment) -> Duration {
        (self.0 - earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}

/// The pauses that one port has seen.
pub struct Pauses {
    longest: Duration,
    /// When the process was last seen running, and how many pauses it has had.
    seen: Mutex<(Moment, u64)>,
}

impl Pauses {
    /// Counts those of more than `longest`.
    pub fn new(longest: Duration) -> Pauses {
        Pauses { longest, seen: Mutex::new((Moment::now(), 0)) }
    }

    /// How many pauses there have been. Whichever task wakes first finds the new one.
    pub fn count(&self) -> u64 {
        let (seen_at, count) = &mut *self.seen.lock();
        let now = Moment::now();
        *count += u64::from(now.since(std::mem::replace(seen_at, now)) > self.longest);
        *count
    }
}

/// Takes a connection from the backlog, even one that the runtime has yet to hear of.
pub fn accept_waiting(listener: &TcpListener) -> io::Result<TcpStream> {
    let socket = std::net::TcpStream::from(rustix::net::accept(listener)?);
    socket.set_nonblocking(true).and_then(|()| TcpStream::from_std(socket))
}
