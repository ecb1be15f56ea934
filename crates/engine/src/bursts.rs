//! Lets the requests that a Kafka producer sends together share an epoch.
//!
//! A producer that flushes sends a request to each node. On a quiet ledger the first would begin an epoch, and
//! the others would wait a whole interval for a second one. So if the last burst had stragglers, the next is
//! given a moment to arrive. Requests that come one at a time do not wait, and neither does a steady load.

use std::time::Duration;

/// A burst begins after this long without an arrival.
const PAUSE: Duration = Duration::from_millis(3);
/// Later arrivals are not worth waiting for.
const LONGEST_WAIT: Duration = Duration::from_millis(1);
/// A shard sees only its own part of a burst, so the whole takes longer to arrive.
const SPREADS_TO_WAIT: u32 = 3;

/// How produced batches have lately arrived at one replica, for all its lanes.
#[derive(Default)]
pub(crate) struct Bursts {
    began_at: Duration,
    last_at: Duration,
    /// From the present burst's beginning to its last straggler, and the same for the burst before.
    spread: Duration,
    earlier_spread: Duration,
}

impl Bursts {
    /// Notes an arrival, and says by when the rest of its burst should be here.
    pub fn note_arrival(&mut self, now: Duration) -> Duration {
        if now >= self.last_at + PAUSE {
            self.began_at = now;
            self.earlier_spread = std::mem::take(&mut self.spread);
        }
        self.last_at = now;
        if now <= self.began_at + LONGEST_WAIT {
            self.spread = now.saturating_sub(self.began_at);
        }
        self.began_at + LONGEST_WAIT.min(self.earlier_spread * SPREADS_TO_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many microseconds the arrivals at these times wait.
    fn waits(arrivals_us: &[u64]) -> Vec<u128> {
        let mut bursts = Bursts::default();
        let times = arrivals_us.iter().map(|&micros| Duration::from_micros(1_000_000 + micros));
        times.map(|now| bursts.note_arrival(now).saturating_sub(now).as_micros()).collect()
    }

    #[test]
    fn a_burst_waits_only_if_the_last_had_stragglers_and_never_for_long() {
        assert_eq!(waits(&[0, 0, 10_000, 20_000]), [0, 0, 0, 0]);
        assert_eq!(waits(&[0, 200, 10_000, 10_200]), [0, 0, 600, 400]);
        assert_eq!(waits(&[0, 900, 10_000, 20_000]), [0, 0, 1_000, 0]);
        assert_eq!(waits(&[0, 1_500, 10_000]), [0, 0, 0]);
    }

    #[test]
    fn a_steady_load_does_not_wait() {
        let steady = Vec::from_iter((0..100).map(|number| number * 500));
        assert_eq!(waits(&steady), [0; 100]);
    }
}
