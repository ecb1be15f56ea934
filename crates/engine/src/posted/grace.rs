//! How long a lane keeps keys for copies that are still on their way.
//!
//! A gateway stamps a request with its last done epoch, and a lane forgets keys by its newest batch.
//! So a request looks older than it is, by the time that an epoch is in flight. If that came near the
//! grace, every request would be refused as stale, and the grace therefore grows with it.

use std::time::Duration;

use ledgerline_protocol::Epoch;

/// A stamp is one flight old at first. The request may wait another for a batch, and runs in a third.
const FLIGHTS: u32 = 4;
/// A lane's time gets no further ahead of its finished epochs.
const LONGEST_FLIGHT: Duration = ledgerline_protocol::batch::LONGEST_STEP;

/// Times one epoch after another, from the order log until every shard has done it.
#[derive(Default)]
pub(crate) struct Grace {
    timed: Option<(Epoch, Duration)>,
    /// The last two. A stall lengthens only one.
    flights: [Duration; 2],
}

impl Grace {
    pub fn keep_time(&mut self, logged: Epoch, finished: Epoch, now: Duration) {
        if let Some((_, since)) = self.timed.take_if(|(epoch, _)| *epoch <= finished) {
            self.flights = [self.flights[1], now.saturating_sub(since)];
        }
        if logged > finished {
            self.timed.get_or_insert((logged, now));
        }
    }

    /// The least that serves at the present pace.
    pub fn needed_ms(&self) -> u32 {
        (self.flights.into_iter().fold(LONGEST_FLIGHT, Duration::min) * FLIGHTS).as_millis() as u32
    }
}
