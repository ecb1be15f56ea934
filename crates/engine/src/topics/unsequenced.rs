//! Which streams have lately had batches without a sequence. `upgrade finish` asks, as such batches may be
//! refused afterwards. It follows from the order log and the checkpoints, so a rolling restart forgets none.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_api::erased::StreamId;

/// For how long such a batch counts as recent.
pub const UNSEQUENCED_WINDOW: Duration = Duration::from_secs(600);

/// Until when each stream counts, by the replica's clock. The ledger's own time stands still while it is idle.
#[derive(Default)]
pub(crate) struct Unsequenced(BTreeMap<StreamId, Duration>);

impl Unsequenced {
    /// Notes a batch that is at least so old.
    pub fn note(&mut self, stream: StreamId, age: Duration, now: Duration) {
        let until = self.0.entry(stream).or_default();
        *until = (*until).max(now + UNSEQUENCED_WINDOW.saturating_sub(age));
    }

    pub fn recent(&self, now: Duration) -> impl Iterator<Item = StreamId> {
        self.0.iter().filter(move |(_, until)| now < **until).map(|(stream, _)| *stream)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_counts_until_its_newest_batch_is_old() {
        let minutes = |count: u64| Duration::from_secs(60 * count);
        let mut unsequenced = Unsequenced::default();
        for (stream, age) in [(0, 0), (0, 9), (1, 4), (2, 600)] {
            unsequenced.note(StreamId(stream), minutes(age), minutes(1));
        }
        let recent = |at| Vec::from_iter(unsequenced.recent(minutes(at)).map(|stream| stream.0));
        assert_eq!([1, 6, 7, 11].map(recent), [vec![0, 1], vec![0, 1], vec![0], vec![]]);
    }
}
