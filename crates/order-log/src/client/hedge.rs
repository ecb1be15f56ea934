//! Sends a late record to its leader by another way, and keeps to that way if it wins.
//!
//! A leader that only its clients cannot reach keeps its lane, so no election helps them. A leader that
//! is merely slow gets the original first, and does not append the copy. So a copy that is appended shows
//! that the fault is in the way there. Only the oldest record is copied, only once it is later than is
//! usual, and only within a budget of bytes.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use super::append::Queue;
use super::directory::Route;
use super::{CALL_TIMEOUT, Shared};
use crate::Lane;
use crate::wire::{Channel, Failure, Response};

/// A record is late once it has been the oldest for three times the usual wait, within these bounds.
const LATE_AFTER: Duration = Duration::from_millis(40);
const LATE_AT_THE_LATEST: Duration = Duration::from_secs(1);
/// Copies may add one part in this many to the committed bytes, and [`SPARE_BYTES`] more.
const COMMITTED_PER_COPIED: i64 = 16;
const SPARE_BYTES: i64 = 1 << 20;

/// How many bytes may still be copied. One record may overdraw it.
pub(super) struct Budget {
    credit_bytes: i64,
    committed_bytes: u64,
}

impl Budget {
    pub fn new() -> Budget {
        Budget { credit_bytes: SPARE_BYTES, committed_bytes: 0 }
    }

    /// `committed_bytes` is the lane's running total.
    fn spend(&mut self, bytes: usize, committed_bytes: u64) -> bool {
        let earned = (committed_bytes - self.committed_bytes) as i64 / COMMITTED_PER_COPIED;
        self.committed_bytes = committed_bytes;
        self.credit_bytes = (self.credit_bytes + earned).min(SPARE_BYTES);
        let has_credit = self.credit_bytes > 0;
        if has_credit {
            self.credit_bytes -= bytes as i64;
        }
        has_credit
    }
}

/// Returns another route than `taken`, once that has committed the queue's oldest record.
pub(super) async fn until_overtaken(
    shared: &Shared,
    (lane, taken): (Lane, &Route),
    queue: &Queue,
    budget: &mut Budget,
) -> Route {
    let began_at = Instant::now();
    loop {
        let oldest = queue.until_oldest().await;
        let late_after = (3 * oldest.usual_wait).clamp(LATE_AFTER, LATE_AT_THE_LATEST);
        let late_at = began_at.max(oldest.since) + late_after;
        let (mut copies, mut due_at) = (FuturesUnordered::new(), late_at);
        let mut tried = Vec::new();
        loop {
            let winner = tokio::select! {
                Some(answer) = copies.next() => Result::ok(answer),
                () = sleep_until(due_at) => None,
            };
            let Some(record) = queue.if_still_oldest(&oldest) else { break };
            if let Some(route) = winner {
                return route;
            }
            let others = shared.directory.borrow().other_routes(lane, taken);
            if let Some(route) = others.into_iter().find(|route| !tried.contains(route))
                && budget.spend(record.len(), oldest.committed_bytes)
            {
                tried.push(route.clone());
                let link = shared.peers.link(&route.server, Channel::Records(lane));
                let request = route.request(lane, queue.errand(shared, record, oldest.number));
                let answer = link.call(request, CALL_TIMEOUT);
                copies.push(async move {
                    // The original has arrived, so only the way back can be at fault.
                    if let Response::Repeated = answer.await? {
                        sleep(late_after).await;
                    }
                    Ok::<_, Failure>(route)
                });
            }
            due_at = Instant::now() + late_after;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_of_a_slow_log_stay_a_small_share_of_what_it_commits() {
        let (mut budget, record_bytes) = (Budget::new(), 3 << 20);
        let committed = (0..1_600).map(|records| records * record_bytes as u64);
        let copies = committed.filter(|&committed| budget.spend(record_bytes, committed)).count();
        assert!((90..=101).contains(&copies), "{copies} records were copied");
    }
}
