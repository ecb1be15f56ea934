//! Noticing where a ledger's calendar is ahead of the real time.
//!
//! The calendar never goes back, so one start with a fast clock misdates every epoch until the real time
//! has caught up. Two things show that: an epoch that is dated after the follower has read it, and an
//! epoch whose own batches are dated before the calendar.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// Clocks that are right may differ by this much.
pub(crate) const TOLERATED_MS: u64 = 5_000;
const MOST_RANGES: usize = 16;

/// What is known against the calendar, up to some epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dating {
    /// If that epoch is dated too late, a time before which no later one was answered.
    pub true_to_ms: Option<u64>,
    /// An epoch with one of these times may have been answered much earlier. Earliest first.
    too_late_ms: Vec<RangeInclusive<u64>>,
}

impl Dating {
    /// Takes in the next epoch. The calendar was at `before_ms`, the epoch's latest batch is dated
    /// `cut_ms` if all have a date, and the follower's clocks show `now_ms`.
    pub fn note(&mut self, before_ms: u64, time_ms: u64, cut_ms: Option<u64>, now_ms: Option<u64>) {
        let is_future = |ms: u64| now_ms.is_some_and(|now_ms| ms > now_ms + TOLERATED_MS);
        if is_future(time_ms) && time_ms > before_ms {
            self.suspect(before_ms + 1..=time_ms);
        }
        let set_back_to = cut_ms.filter(|cut_ms| cut_ms + TOLERATED_MS < time_ms);
        if let Some(cut_ms) = set_back_to {
            self.suspect(cut_ms + 1..=time_ms);
        }
        let true_before_ms = self.true_to_ms.unwrap_or(before_ms);
        self.true_to_ms = match cut_ms {
            _ if is_future(cut_ms.unwrap_or(time_ms)) => Some(true_before_ms),
            Some(_) => set_back_to,
            None => self.true_to_ms,
        };
    }

    pub fn has_doubts(&self) -> bool {
        !self.too_late_ms.is_empty()
    }

    /// Whether an epoch with this time may have been answered much earlier.
    pub fn is_too_late(&self, time_ms: u64) -> bool {
        self.too_late_ms.iter().any(|range| range.contains(&time_ms))
    }

    /// No earlier range ends later, as the calendar never goes back.
    fn suspect(&mut self, range: RangeInclusive<u64>) {
        let (mut from_ms, to_ms) = range.into_inner();
        let ranges = &mut self.too_late_ms;
        while let Some(last) = ranges.pop_if(|last| last.end() + 1 >= from_ms) {
            from_ms = from_ms.min(*last.start());
        }
        ranges.push(from_ms..=to_ms);
        if ranges.len() > MOST_RANGES {
            let oldest = ranges.remove(0);
            ranges[0] = *oldest.start()..=*ranges[0].end();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 86_400;

    /// Each epoch has the seconds at which it was cut, and at which it was copied. Returns the seconds of
    /// those that are suspected, and up to when the backup is true.
    fn copy(epochs: &[(u64, u64)]) -> (Vec<u64>, Option<u64>) {
        let mut dating = Dating::default();
        let mut times_ms = vec![0];
        for (cut_s, copied_s) in epochs {
            let before_ms = *times_ms.last().unwrap();
            let time_ms = before_ms.max(cut_s * 1000);
            dating.note(before_ms, time_ms, Some(cut_s * 1000), Some(copied_s * 1000));
            times_ms.push(time_ms);
        }
        times_ms.retain(|&time_ms| dating.is_too_late(time_ms));
        (times_ms.iter().map(|ms| ms / 1000).collect(), dating.true_to_ms.map(|ms| ms / 1000))
    }

    #[test]
    fn clocks_that_differ_a_little_and_a_late_follower_raise_no_doubt() {
        assert_eq!(copy(&[(10, 7), (8, 8), (20, DAY)]), (vec![], None));
    }

    #[test]
    fn an_epoch_from_the_future_vouches_for_no_time() {
        assert_eq!(copy(&[(10, 10), (DAY, 11)]), (vec![DAY], Some(10)));
        assert_eq!(copy(&[(10, 10), (DAY, 11), (12, 12)]), (vec![DAY, DAY], Some(12)));
    }

    #[test]
    fn a_follower_that_comes_days_later_sees_that_the_clock_was_set_back() {
        let cut = [10, DAY, 12, DAY + 1].map(|cut_s| (cut_s, 9 * DAY));
        assert_eq!(copy(&cut), (vec![DAY, DAY], None));
    }

    #[test]
    fn many_faults_take_little_room_and_none_is_forgotten() {
        let mut dating = Dating::default();
        (1..100).for_each(|day| dating.suspect(day * DAY..=day * DAY + 1));
        assert_eq!(dating.too_late_ms.len(), MOST_RANGES);
        assert!((1..100).all(|day| dating.is_too_late(day * DAY)));
    }
}
