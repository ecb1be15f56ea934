//! Noticing that the process has stood still, so that the requests that waited for it are dropped.
//!
//! Their clients have given up long ago and may have sent them elsewhere, and the keys may have
//! been forgotten since. Nothing tells how long bytes have lain in a socket. So after a pause no
//! events are taken from any connection that was open, or waiting to be accepted, at its end.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_config::LONGEST_PAUSE;
use ledgerline_runtime::gateway::Moment;
use parking_lot::Mutex;

/// How often the process shows that it runs.
pub(super) const HEARTBEAT: Duration = Duration::from_millis(250);

pub(super) struct Pauses {
    /// When the process was last seen running, and how many pauses it has had.
    seen: Mutex<(Moment, u64)>,
}

/// What a request knows of its connection.
#[derive(Clone)]
pub(super) struct Connection {
    pub pauses: Arc<Pauses>,
    /// The connection was made after this many pauses had ended.
    pub made_after: u64,
    /// How long the request may have lain unread. Before the first, that is the wait for a place.
    pub unread_for: Duration,
}

impl Pauses {
    pub fn new() -> Arc<Pauses> {
        Arc::new(Pauses { seen: Mutex::new((Moment::now(), 0)) })
    }

    /// How many pauses there have been. Whichever task wakes first finds the new one.
    pub fn count(&self) -> u64 {
        let (seen_at, count) = &mut *self.seen.lock();
        let now = Moment::now();
        *count += u64::from(now.since(std::mem::replace(seen_at, now)) > LONGEST_PAUSE);
        *count
    }
}

impl Connection {
    /// The moment at which a request counts as received, unless it may have waited out a pause.
    pub fn receipt(&self) -> Option<Moment> {
        let now = Moment::now();
        (self.pauses.count() == self.made_after).then_some(now)
    }
}
