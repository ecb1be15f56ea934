//! How often epochs should begin, judged from how the last few fared.

use std::time::Duration;

use ledgerline_protocol::Settings;

use crate::Trace;

/// A slower stage is a stall, and counts as only this long.
const LONGEST_INTERVAL: Duration = Duration::from_millis(30);

/// Epochs begin so that about this many are on their way through the order log.
const EPOCHS_BEING_ORDERED: u32 = 3;

/// Epochs begin so that about this many are lent at once.
const LENT_EPOCHS_IN_USE: u32 = 4;

/// In each epoch a node exchanges several messages with every other. Unless the interval is set, it
/// grows with the shards, so that this takes no growing share of a node's time.
const INTERVAL_PER_SHARD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Cadence {
    /// From lending rows to having them back, divided by how many epochs may be out at once.
    round_trip: Duration,
    /// From an epoch's beginning until every lane's keys are here, less its jobs, divided by [`EPOCHS_BEING_ORDERED`].
    ordering: Duration,
}

impl Cadence {
    pub fn handle_done(&mut self, trace: &Trace) {
        let between =
            |from: Option<Duration>, to: Option<Duration>| Some(to?.saturating_sub(from?));
        // The rest of the hub's window is for epochs that take longer than usual, and for full batches.
        let lent = trace.lent_epochs.clamp(1, LENT_EPOCHS_IN_USE);
        let round_trip = between(trace.lent, trace.returned);
        blend(&mut self.round_trip, round_trip.map(|time| time / lent));
        // Jobs run side by side, and grow with their epoch. Waiting for them would make the next larger.
        let jobs = between(trace.logged, trace.declared).unwrap_or_default();
        let ordering = between(trace.begun, trace.gathered).map(|time| time.saturating_sub(jobs));
        blend(&mut self.ordering, ordering.map(|time| time / EPOCHS_BEING_ORDERED));
    }

    /// Epochs lend one after another, so begun any faster than rows come back they would only queue.
    /// And brokers pay per request, so when they are slow, fewer and larger epochs relieve them.
    pub fn interval(&self, settings: &Settings, shards: u16) -> Duration {
        let least = settings.epoch_interval;
        let affordable = match settings.hurries_full_batches {
            true => (INTERVAL_PER_SHARD * u32::from(shards)).min(LONGEST_INTERVAL),
            false => Duration::ZERO,
        };
        least.max(self.round_trip + least / 3).max(self.ordering).max(affordable)
    }
}

fn blend(average: &mut Duration, sample: Option<Duration>) {
    if let Some(sample) = sample {
        *average = (*average * 7 + sample.min(LONGEST_INTERVAL)) / 8;
    }
}
