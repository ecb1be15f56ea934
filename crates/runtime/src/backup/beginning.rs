//! Where a successor begins to publish to an outside Kafka, whatever it comes from.
//!
//! It skips only what is known to be published. Whatever is in doubt it publishes, since a consumer can
//! recognise a repeat, but cannot find a record that never came.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_api::Application;
use ledgerline_checkpoints::{Publication, count_given_up};
use ledgerline_protocol::{Checkpoint, Layout, Partition, StreamTopic};

/// For each partition, the numbers of the predecessor's records that the successor publishes.
pub(super) struct Beginning(BTreeMap<Partition, Range<u64>>);

impl Beginning {
    /// That of a successor of `checkpoint`, whose store has each partition's records from `kept` on.
    /// A ledger keeps each record until Kafka has had it for minutes, so the earlier ones are published.
    pub fn of(
        checkpoint: &Checkpoint,
        known: Option<&Publication>,
        kept: &BTreeMap<Partition, u64>,
    ) -> Beginning {
        let mut owed = BTreeMap::new();
        for lane in &checkpoint.lanes {
            for (partition, count) in lane.result_counts() {
                let seen = match known {
                    Some(Publication::All) => count,
                    Some(Publication::Counts(counts)) => {
                        counts.get(&partition).copied().unwrap_or(0)
                    }
                    None => 0,
                };
                let oldest = kept.get(&partition).copied().unwrap_or(count);
                let first = seen.max(count_given_up(lane, partition)).max(oldest);
                owed.insert(partition, first.min(count)..count);
            }
        }
        Beginning(owed)
    }

    /// The number of the first record in a new partition.
    pub fn first_of(&self, partition: Partition) -> Option<u64> {
        self.0.get(&partition).map(|owed| owed.start)
    }

    /// What to tell the operator, if consumers may get any record twice.
    pub fn caution(&self, layout: &Layout, version: &Application) -> Option<String> {
        let names = layout.topic_names(version);
        let mut repeats = BTreeMap::<_, u64>::new();
        for (&partition, owed) in self.0.iter().filter(|(_, owed)| !owed.is_empty()) {
            let name = names.get(&StreamTopic::for_results_of(partition));
            if let Some(name) = name.filter(|_| layout.publishes(partition)) {
                *repeats.entry(name).or_default() += owed.end - owed.start;
            }
        }
        let lines = repeats.iter().map(|(name, count)| format!("\n  {name}: {count} records"));
        (!repeats.is_empty()).then(|| {
            format!(
                "Its topics begin with the original's last records, which Kafka was not seen to hold. \
                 Consumers may get these again, and must skip those that they have had:{}",
                String::from_iter(lines)
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;
    use ledgerline_protocol::{Decision, Mark};

    use super::*;

    #[test]
    fn a_successor_skips_what_is_known_to_be_published_or_is_not_kept_and_nothing_else() {
        let partition = Partition::from_code(StreamId(0), 0);
        let seen = |count| Some(Publication::Counts([(partition, count)].into()));
        let cases = [
            // What is known, what was given up, the oldest that is kept, and the first to publish.
            (None, 0, 0, 0),
            (None, 0, 30, 30),
            (None, 50, 30, 50),
            (Some(Publication::Counts([].into())), 0, 30, 30),
            (seen(70), 50, 30, 70),
            (seen(10), 0, 30, 30),
            (seen(150), 0, 30, 100),
            (Some(Publication::All), 0, 30, 100),
        ];
        for (known, given_up, oldest, first) in cases {
            let mut checkpoint = Checkpoint::genesis(&Layout::default(), []);
            let lane = &mut checkpoint.lanes[0];
            lane.source_mut(partition).results = 100;
            let mark = Mark { count: given_up, ..Mark::default() };
            lane.decisions.push(Decision::ReleaseResults { partition, mark });
            let beginning =
                Beginning::of(&checkpoint, known.as_ref(), &[(partition, oldest)].into());
            assert_eq!(beginning.0[&partition], first..100, "{known:?} {given_up} {oldest}");
        }
    }
}
