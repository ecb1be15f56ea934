//! A connection to one broker, and the rule for how long to wait on it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::error::{FENCED, TIMED_OUT};
use crate::transport::Transport;
use crate::versions::Api;
use crate::{BrokerId, Client, Result};

/// After this long beyond a request's own wait, ask the cluster whether its broker is alive.
const OVERDUE: Duration = Duration::from_millis(100);

/// A broker that the cluster has not fenced gets this much longer to answer. The limit catches a
/// broken network path to a healthy broker, and is long so that a loaded broker is not sent the
/// same work twice.
const GIVE_UP: Duration = Duration::from_secs(10);

/// How often a throttle's wait looks at the metadata. It asks for none, as that has a quota too.
const THROTTLED_LOOK: Duration = Duration::from_millis(250);

/// One TCP connection to one broker, from [`Client::connect`]. Clones share it.
///
/// Requests leave in the order of the calls, without waiting for answers or for their futures to
/// be polled. The broker serves them one at a time, so a fetch that may wait needs a connection
/// of its own. A connection never reconnects: once broken, it fails every request.
#[derive(Clone)]
pub struct Connection {
    broker: BrokerId,
    transport: Arc<Transport>,
    pub(crate) client: Client,
}

impl Connection {
    pub(crate) fn open(client: Client, broker: BrokerId, transport: Transport) -> Self {
        Self { broker, transport: Arc::new(transport), client }
    }

    /// Makes a new connection's oversized responses wait for this room.
    pub(crate) fn within(self, room: &crate::room::Room) -> Self {
        self.transport.read_within(room.clone());
        self
    }

    /// The broker at the other end.
    pub fn broker(&self) -> BrokerId {
        self.broker
    }

    /// Whether the connection has failed or been closed.
    pub fn is_broken(&self) -> bool {
        self.transport.broken().is_cancelled()
    }

    /// Whether a quota keeps requests from leaving just now.
    pub fn is_throttled(&self) -> bool {
        self.transport.quiet_until().is_some_and(|end| Instant::now() < end)
    }

    /// Returns once no quota keeps requests from leaving, or the connection is broken. It breaks
    /// if the broker is fenced meanwhile.
    pub async fn unthrottled(&self) {
        while timeout(THROTTLED_LOOK, self.transport.unthrottled()).await.is_err() {
            if !self.client.metadata().is_alive(self.broker) {
                self.transport.close(FENCED);
            }
        }
    }

    /// Sends a request that the broker may rightly hold for `wait`, after any throttle.
    pub(crate) fn send<R: Api>(
        &self,
        request: &R,
        wait: Duration,
    ) -> impl Future<Output = Result<R::Response>> + use<R> {
        let response = self.transport.send(request);
        let this = self.clone();
        async move {
            let mut response = pin!(response);
            let response = tokio::select! {
                biased;
                response = &mut response => response,
                reason = this.lose_patience(wait) => Err(this.transport.close(reason)),
            };
            if let Ok(response) = &response {
                this.client.note_throttle(this.broker, R::throttle(response));
            }
            response.inspect_err(|_| this.client.refresh_soon())
        }
    }

    async fn lose_patience(&self, wait: Duration) -> &'static str {
        loop {
            self.unthrottled().await;
            let throttle = self.transport.quiet_until();
            sleep(wait + OVERDUE).await;
            // An earlier request's answer may bring a throttle, which this one must sit out.
            let is_unchanged = || self.transport.quiet_until() == throttle;
            let fenced = async {
                while is_unchanged() {
                    if !self.client.refreshed().await.is_alive(self.broker) {
                        return true;
                    }
                }
                false
            };
            match timeout(GIVE_UP, fenced).await {
                Ok(true) => return FENCED,
                Err(_) if is_unchanged() => return TIMED_OUT,
                _ => {}
            }
        }
    }
}
