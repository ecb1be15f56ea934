//! How a node's port and the proxy's take new connections, and bound how many there are.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_security::Strangers;
use ledgerline_security::pauses::{HEARTBEAT, Pauses, accept_waiting};
use ledgerline_security::resources::share_of_files;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::memory::Memory;

/// What an unfinished TLS handshake can hold.
const STRANGER_BYTES: usize = 256 << 10;
/// How long a newcomer has for TLS and its login.
pub(crate) const STRANGER_PATIENCE: Duration = Duration::from_secs(10);
/// Kafka's own, which clients expect.
pub(crate) const IDLE_PATIENCE: Duration = Duration::from_secs(600);
/// While newcomers wait, a connection that has been idle this long is closed.
pub(crate) const IDLE_WHEN_CROWDED: Duration = Duration::from_secs(1);
const WARN_OF_CROWD_EVERY: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) fn seats_for_strangers(memory: &Memory) -> Strangers {
    Strangers::for_crowds((memory.strangers_bytes / STRANGER_BYTES).clamp(1, share_of_files(32)))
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

/// The clients that have logged in, and wait for a place.
pub(crate) struct Crowd {
    sweeps: Notify,
    /// When the connections may next be woken for a crowd, and when that may next be logged.
    due_at: Mutex<[Instant; 2]>,
}

impl Crowd {
    pub fn new() -> Crowd {
        Crowd { sweeps: Notify::new(), due_at: Mutex::new([Instant::now(); 2]) }
    }

    /// Ends when idle connections should give their places up.
    pub fn next_sweep(&self) -> Notified<'_> {
        self.sweeps.notified()
    }

    /// Waits for a place. `warn` is called once a minute at most, for all that wait.
    pub async fn place(&self, among: &Arc<Semaphore>, warn: impl Fn()) -> OwnedSemaphorePermit {
        let mut place = pin!(among.clone().acquire_owned());
        loop {
            match timeout(IDLE_WHEN_CROWDED / 4, &mut place).await {
                Ok(place) => return place.expect("the semaphore is never closed"),
                Err(_) => self.sweep(&warn),
            }
        }
    }

    /// A sweep wakes every connection, so newcomers share one.
    fn sweep(&self, warn: impl Fn()) {
        let now = Instant::now();
        let [sweep_at, warn_at] = &mut *self.due_at.lock();
        if *sweep_at <= now {
            *sweep_at = now + IDLE_WHEN_CROWDED / 4;
            self.sweeps.notify_waiters();
        }
        if *warn_at <= now {
            *warn_at = now + WARN_OF_CROWD_EVERY;
            warn();
        }
    }
}
