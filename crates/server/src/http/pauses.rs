//! Refusing the requests that may have waited out one of the process's [`Pauses`].

use std::sync::Arc;
use std::time::Duration;

use ledgerline_security::pauses::{Moment, Pauses};

/// What a request knows of its connection.
#[derive(Clone)]
pub(super) struct Connection {
    pub pauses: Arc<Pauses>,
    /// The connection was made after this many pauses had ended.
    pub made_after: u64,
    /// How long the request may have lain unread. Before the first, that is the wait for a place.
    pub unread_for: Duration,
}

impl Connection {
    /// The moment at which a request counts as received, unless it may have waited out a pause.
    pub fn receipt(&self) -> Option<Moment> {
        let now = Moment::now();
        (self.pauses.count() == self.made_after).then_some(now)
    }
}
