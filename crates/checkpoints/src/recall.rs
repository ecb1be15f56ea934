//! Reading results that lie in many checkpoints, as those of a request that ran for long do.
//!
//! A search by number reads the parts' documents from the newest backwards, so it passes every later
//! result on its way. Remembering where those are makes one search serve them all.

use std::collections::BTreeMap;
use std::ops::Range;

use ledgerline_protocol::{Partition, Results};
use parking_lot::Mutex;

use super::results::{ResultsSegment, SEGMENT_BYTES};
use super::{CheckpointStore, Result};

/// Each takes about 200 bytes.
const MOST_PLACES: usize = 1 << 14;

/// Where earlier searches have seen results, by partition and the end of their numbers.
#[derive(Default)]
pub struct KnownResults(Mutex<BTreeMap<(Partition, u64), ResultsSegment>>);

impl KnownResults {
    pub(super) fn note(&self, segment: &ResultsSegment) {
        let mut places = self.0.lock();
        if places.len() >= MOST_PLACES {
            places.clear();
        }
        places.insert((segment.partition, segment.counts.end), segment.clone());
    }

    /// The segment with the first of these results, and those that follow it, up to a few MiB.
    fn segments(&self, partition: Partition, numbers: &Range<u64>) -> Vec<ResultsSegment> {
        let (places, mut next, mut bytes) = (self.0.lock(), numbers.start, 0);
        let later = places.range((partition, next.saturating_add(1))..=(partition, u64::MAX));
        let run = later.map(|(_, segment)| segment).take_while(|segment| {
            let fits = bytes == 0 || bytes + segment.raw_bytes <= SEGMENT_BYTES;
            let is_wanted = next < numbers.end && segment.counts.contains(&next);
            (next, bytes) = (segment.counts.end, bytes + segment.raw_bytes);
            fits && is_wanted
        });
        run.cloned().collect()
    }
}

impl CheckpointStore {
    /// As [`CheckpointStore::results_from`] the first of `numbers`, with the earlier results that
    /// were read along with it. It reads ahead towards the last, as far as the places are `known`.
    pub async fn recall_results(
        &self,
        partition: Partition,
        numbers: Range<u64>,
        known: &KnownResults,
    ) -> Result<Vec<Results>> {
        match self.read_segments(known.segments(partition, &numbers)).await {
            Ok(results) if !results.is_empty() => Ok(results),
            // A known file may have been collected since, and a later one's damage is no obstacle.
            _ => self.results_around(partition, numbers.start, None, known).await,
        }
    }
}
