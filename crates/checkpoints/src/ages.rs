//! How old checkpoints are at least, by no calendar.
//!
//! A wall clock that is set ahead makes everything look old. So whoever deletes by age also counts
//! the time for which it has run, on its monotonic clock, and shares its counts in `ages.json`. Every
//! count is a lower bound. So the larger of two holds, any writer may overwrite another, and losing
//! the document only keeps things for longer.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_protocol::Epoch;
use tokio::time::Instant;

use super::{CheckpointStore, Result, document};

const AGES: &str = "ages.json";
/// Callers look at least hourly. A longer gap may be a leap of the monotonic clock.
const LONGEST_STEP: Duration = Duration::from_secs(2 * 3600);
/// A checkpoint's age is underestimated by at most about this fraction.
const PRECISION: u64 = 32;

/// What one process knows of the ages of checkpoints.
#[derive(Default)]
pub struct Ages {
    /// Everything up to each epoch is at least so many milliseconds old.
    least_ms: BTreeMap<Epoch, u64>,
    as_of: Option<Instant>,
}

impl Ages {
    /// Takes in `stored` counts, and that the checkpoint `newest` is complete. Returns the latest one
    /// that is at least `age` old, and the counts to store.
    pub fn count(
        &mut self,
        stored: Vec<(Epoch, u64)>,
        newest: Epoch,
        age: Duration,
    ) -> (Option<Epoch>, Vec<(Epoch, u64)>) {
        // A ledger that has discarded checkpoints makes them again.
        self.least_ms.retain(|epoch, _| *epoch <= newest);
        let others = stored.into_iter().filter(|(epoch, _)| *epoch <= newest);
        self.advance(Instant::now(), others.chain([(newest, 0)]));
        (self.newest_older_than(age), self.least_ms.clone().into_iter().collect())
    }

    /// Moves on to `now`, and takes in other counts that hold at that moment.
    fn advance(&mut self, now: Instant, others: impl IntoIterator<Item = (Epoch, u64)>) {
        let step = self.as_of.replace(now).map_or(Duration::ZERO, |last| now - last);
        let step_ms = step.min(LONGEST_STEP).as_millis() as u64;
        self.least_ms.values_mut().for_each(|age_ms| *age_ms = age_ms.saturating_add(step_ms));
        for (epoch, age_ms) in others {
            let own_ms = self.least_ms.entry(epoch).or_default();
            *own_ms = age_ms.max(*own_ms);
        }
        let mut kept = Vec::<(Epoch, u64)>::new();
        for (&epoch, &age_ms) in self.least_ms.iter().rev() {
            match kept[..] {
                [.., (_, later_ms)] if age_ms <= later_ms => continue,
                [.., (_, later_ms), _] if age_ms - later_ms < later_ms / PRECISION => {
                    _ = kept.pop()
                }
                _ => {}
            }
            kept.push((epoch, age_ms));
        }
        self.least_ms = kept.into_iter().collect();
    }

    fn newest_older_than(&self, age: Duration) -> Option<Epoch> {
        let is_older = |(_, age_ms): &(_, &u64)| Duration::from_millis(**age_ms) >= age;
        self.least_ms.iter().rfind(is_older).map(|(epoch, _)| *epoch)
    }
}

impl CheckpointStore {
    /// Notes that the checkpoint `newest` is complete. Returns the latest one that has been so for
    /// `age`, counting only the time in which some caller ran. Call it at least hourly.
    pub async fn complete_for(&self, age: Duration, newest: Epoch) -> Result<Option<Epoch>> {
        let stored: Vec<(Epoch, u64)> = self.objects.find_whole(AGES).await?.unwrap_or_default();
        let (found, counts) = self.ages.lock().count(stored, newest, age);
        // A store that is full must still get rid of what is old.
        if let Err(error) = self.objects.put(AGES, document::encode(&counts)).await {
            tracing::debug!(%error, "cannot save the ages of checkpoints");
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn ages_are_never_too_high_and_nearly_exact_in_little_room() {
        let (mut ages, start) = (Ages::default(), Instant::now());
        for minute in 0..=20_000 {
            ages.advance(start + MINUTE * minute, [(Epoch(minute.into()), 0)]);
        }
        for wanted in [1, 10, 100, 1000, 10_080, 19_000] {
            let real = 20_000 - ages.newest_older_than(MINUTE * wanted).unwrap().0 as u32;
            assert!((wanted..=wanted + wanted / 30).contains(&real), "{real} for {wanted}");
        }
        assert_eq!(ages.newest_older_than(MINUTE * 20_001), None);
        assert!(ages.least_ms.len() < 500, "{}", ages.least_ms.len());
    }

    #[test]
    fn a_restart_goes_on_from_the_saved_counts_and_neither_downtime_nor_a_leap_counts() {
        let (mut ages, start) = (Ages::default(), Instant::now());
        ages.advance(start, [(Epoch(1), 60_000), (Epoch(2), 0)]);
        ages.advance(start + MINUTE, [(Epoch(1), 60_000)]);
        let found = [1, 2, 3].map(|minutes| ages.newest_older_than(MINUTE * minutes));
        assert_eq!(found, [Some(Epoch(2)), Some(Epoch(1)), None]);
        ages.advance(start + MINUTE * 100_000, []);
        assert_eq!(ages.newest_older_than(LONGEST_STEP + MINUTE * 3), None);
    }
}
