//! Doing next to nothing while the log is idle.
//!
//! A server's tasks poll every 10 to 100 ms, so that a failure under load costs little. A *lull*
//! begins once no record, vote or news of a peer has come for some seconds. The tasks then rest
//! between their rounds, and all wake at the same moment. Any such event ends the rests at once.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

const BEGINS_AFTER: Duration = Duration::from_secs(3);
/// In a lull, a silent leader is noticed up to this much later.
const LONGEST_REST: Duration = Duration::from_millis(250);

pub(super) struct Lull {
    disturbed_at: Mutex<Instant>,
    ended: Notify,
}

impl Lull {
    pub fn new() -> Lull {
        Lull { disturbed_at: Mutex::new(Instant::now()), ended: Notify::new() }
    }

    /// Ends any lull, and puts off the next.
    pub fn disturb(&self) {
        let last = std::mem::replace(&mut *self.disturbed_at.lock(), Instant::now());
        if last.elapsed() >= BEGINS_AFTER {
            self.ended.notify_waiters();
        }
    }

    /// Waits for `pause`. In a lull it rests instead.
    pub async fn rest(&self, pause: Duration) {
        let ended = self.ended.notified();
        let disturbed_at = *self.disturbed_at.lock();
        let quiet_for = disturbed_at.elapsed();
        if quiet_for >= BEGINS_AFTER {
            let rests = (quiet_for.as_millis() / LONGEST_REST.as_millis() + 1) as u64;
            let rested = Duration::from_millis(rests * LONGEST_REST.as_millis() as u64);
            _ = timeout_at(disturbed_at + rested, ended).await;
        } else if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn tasks_rest_only_in_a_lull_and_stop_resting_as_soon_as_it_ends() {
        let lull = Lull::new();
        assert!(lull.rest(Duration::ZERO).now_or_never().is_some());
        *lull.disturbed_at.lock() -= BEGINS_AFTER;
        lull.rest(Duration::ZERO).await;
        assert!(lull.disturbed_at.lock().elapsed() >= BEGINS_AFTER + LONGEST_REST);

        let mut rest = std::pin::pin!(lull.rest(Duration::ZERO));
        assert!((&mut rest).now_or_never().is_none());
        lull.disturb();
        assert!(rest.now_or_never().is_some());
        assert!(lull.rest(Duration::ZERO).now_or_never().is_some());
    }
}
