//! When a reconfiguration has been prepared for long enough.
//!
//! Events wait while the last delta is saved and loaded. It holds what happened during the last
//! *round*, in which a checkpoint is taken and every node loads it. Each round has only the events
//! of the one before to deal with, so rounds shrink, down to what any checkpoint costs.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A round that is this short is the last.
pub(super) const SHORT_ROUND: Duration = Duration::from_millis(500);
/// How many rounds to run if none is that short, as with a slow checkpoint store. From the lower
/// bound on, a round that is about as short as any before it is enough.
const ROUNDS: RangeInclusive<usize> = 4..=12;
/// Once the rounds after the first have taken this long, they go on only while they shrink. A
/// ledger that has become slower would never match its shortest round again.
const PATIENCE: Duration = Duration::from_secs(20);

/// The first round is never enough, as a node may still be storing the long checkpoint before it.
pub(super) fn are_enough(rounds: &[Duration]) -> bool {
    let Some((&last, earlier)) = rounds.split_last() else { return false };
    let Some(&shortest) = earlier.iter().min() else { return false };
    let has_settled = rounds.len() >= *ROUNDS.start() && last <= shortest + shortest / 4;
    let is_futile = rounds[1..].iter().sum::<Duration>() >= PATIENCE && last > shortest * 3 / 4;
    last <= SHORT_ROUND || has_settled || is_futile || rounds.len() >= *ROUNDS.end()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rounds_run(seconds: &[u64]) -> Option<usize> {
        let rounds = Vec::from_iter(seconds.iter().copied().map(Duration::from_secs));
        (1..=rounds.len()).find(|&count| are_enough(&rounds[..count]))
    }

    #[test]
    fn long_rounds_end_once_they_cease_to_shrink() {
        assert_eq!(rounds_run(&[7, 12, 30, 74, 20, 25, 18, 40, 22, 19, 31, 27]), Some(3));
        assert_eq!(rounds_run(&[600, 200, 60, 20, 19]), Some(4));
        assert_eq!(rounds_run(&[3, 1, 1, 4, 1]), Some(5));
    }
}
