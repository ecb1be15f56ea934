//! When this replica will next cut a batch, judged from when it last did.
//!
//! A request costs a broker far more than a record does. Records fetched early in an epoch only wait
//! for its cut, and a replica that cuts nothing holds them only in case its sibling fails. So sources
//! are fetched eagerly just in the time before a cut.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// Cuts that are closer together than this belong to the same epoch, in different lanes.
const SAME_EPOCH: Duration = Duration::from_millis(3);
/// A longer gap between cuts is a stall or a lull in traffic, and does not predict the next gap.
const LONGEST_GAP: Duration = Duration::from_millis(30);
/// A replica that has cut nothing for this long is standing by.
const STANDING_BY_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Rhythm {
    last_cut: Option<Instant>,
    last_gap: Duration,
}

impl Rhythm {
    /// Notes a cut. If it begins an epoch, returns when fetching for the next is worth while.
    pub fn cut(&mut self, now: Instant) -> Option<Range<Instant>> {
        let gap = self.last_cut.map_or(Duration::MAX, |last| now - last);
        if gap < SAME_EPOCH {
            return None;
        }
        let gap = if gap > LONGEST_GAP { Duration::ZERO } else { gap };
        let expected = gap.min(self.last_gap);
        (self.last_cut, self.last_gap) = (Some(now), gap);
        Some(now + expected / 2..now + STANDING_BY_AFTER)
    }
}
