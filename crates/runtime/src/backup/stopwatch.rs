//! The clock by which a lease runs out. Unlike [`std::time::Instant`], it counts a machine's sleep.

use std::time::{Duration, UNIX_EPOCH};

use crate::uptime::since_boot;

/// Smaller differences come from reading one clock after the other, and must not add up.
const LEAST_LEAP: Duration = Duration::from_millis(500);

/// The kernel of a paused virtual machine may miss the pause until its wall clock is set. So a leap
/// of that clock counts too. One that was no pause only makes the node wait for the next renewal.
pub(super) struct Stopwatch {
    elapsed: Duration,
    last: Readings,
}

#[derive(Clone, Copy)]
struct Readings {
    since_boot: Duration,
    wall: Duration,
}

impl Readings {
    fn now() -> Readings {
        Readings { since_boot: since_boot(), wall: UNIX_EPOCH.elapsed().unwrap_or_default() }
    }
}

impl Stopwatch {
    pub fn start() -> Stopwatch {
        Stopwatch { elapsed: Duration::ZERO, last: Readings::now() }
    }

    /// The time since its start. It never falls.
    pub fn read(&mut self) -> Duration {
        self.advance(Readings::now())
    }

    fn advance(&mut self, now: Readings) -> Duration {
        let before = std::mem::replace(&mut self.last, now);
        let counted = now.since_boot.saturating_sub(before.since_boot);
        let by_wall = now.wall.saturating_sub(before.wall);
        self.elapsed += if by_wall > counted + LEAST_LEAP { by_wall } else { counted };
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_counts_if_either_clock_shows_it_and_no_clock_takes_time_back() {
        let at = |boot_s, wall_s| Readings {
            since_boot: Duration::from_secs(boot_s),
            wall: Duration::from_secs(wall_s),
        };
        let mut stopwatch = Stopwatch { elapsed: Duration::ZERO, last: at(5, 1000) };
        let steps = [at(6, 1001), at(66, 1001), at(67, 1101), at(68, 50), at(69, 51)];
        assert_eq!(steps.map(|now| stopwatch.advance(now).as_secs()), [1, 61, 161, 162, 163]);
    }
}
