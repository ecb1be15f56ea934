//! Answers retried requests whose results have left memory, by reading them from the checkpoint
//! store.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_checkpoints::{CheckpointStore, KnownResults};
use ledgerline_protocol::{Partition, Results};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::posts::NO_ROOM_FOR_RESULTS;
use super::{Allowance, Failure};

/// How many segments of results are cached, each of a few MiB at most. Retries come in bursts, as
/// after a crash, and their results are adjacent.
const KEPT_SEGMENTS: usize = 8;
const FETCHES_AT_ONCE: usize = 4;
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub(super) struct StoredAnswers {
    /// Newest first, and none is empty.
    segments: Mutex<VecDeque<Arc<[Results]>>>,
    known: KnownResults,
    fetches: Semaphore,
}

impl StoredAnswers {
    pub fn new() -> StoredAnswers {
        let (segments, known) = Default::default();
        StoredAnswers { segments, known, fetches: Semaphore::new(FETCHES_AT_ONCE) }
    }

    /// Appends the results with these numbers. It waits out an outage of the checkpoint store.
    /// Their size is unknown beforehand, so `allowance` is asked after every few MiB.
    /// The rest of the answer lies before `answer_end`, and is read ahead.
    pub async fn write_lines(
        &self,
        checkpoint_store: &CheckpointStore,
        partition: Partition,
        (mut numbers, answer_end): (Range<u64>, u64),
        (out, allowance): (&mut Vec<u8>, &Allowance),
    ) -> Result<(), Failure> {
        while !numbers.is_empty() {
            let wanted = numbers.start..answer_end;
            let segment = self.segment_with(checkpoint_store, partition, wanted).await?;
            let first = segment.partition_point(|results| results.end() <= numbers.start);
            segment[first].write_lines(numbers.clone(), out);
            numbers.start = segment[first].end();
            if !allowance.covers(out.len()) {
                return Err(Failure::OutcomeUnknown(NO_ROOM_FOR_RESULTS.into()));
            }
        }
        Ok(())
    }

    async fn segment_with(
        &self,
        checkpoint_store: &CheckpointStore,
        partition: Partition,
        wanted: Range<u64>,
    ) -> Result<Arc<[Results]>, Failure> {
        let holds = |segment: &[Results]| {
            let ends = segment.first().zip(segment.last());
            ends.is_some_and(|(first, last)| {
                first.partition == partition && (first.first..last.end()).contains(&wanted.start)
            })
        };
        let kept = || self.segments.lock().iter().find(|segment| holds(segment)).cloned();
        if let Some(segment) = kept() {
            return Ok(segment);
        }
        let _turn = self.fetches.acquire().await;
        loop {
            if let Some(segment) = kept() {
                return Ok(segment);
            }
            match checkpoint_store.recall_results(partition, wanted.clone(), &self.known).await {
                Ok(results) if holds(&results) => {
                    let mut segments = self.segments.lock();
                    segments.truncate(KEPT_SEGMENTS - 1);
                    segments.push_front(results.into());
                    return Ok(segments[0].clone());
                }
                Err(error) if error.is_missing() => return Err(Failure::Expired),
                Err(error) if !error.is_retryable() => {
                    let reason = format!("the request has run, but its answer is lost: {error}");
                    return Err(Failure::OutcomeUnknown(reason));
                }
                _ => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;
    use ledgerline_config::CheckpointsConfig;
    use ledgerline_protocol::{Epoch, LaneId};

    use super::*;

    #[tokio::test]
    async fn a_late_copy_of_a_request_with_huge_results_takes_only_its_share_of_memory() {
        const RESULT_BYTES: usize = 1 << 16;
        const SHARE_BYTES: usize = 10 * RESULT_BYTES;
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().to_str().unwrap().into();
        let checkpoint_store =
            CheckpointStore::open(&CheckpointsConfig { url, ..CheckpointsConfig::default() })
                .unwrap();
        let (partition, text) = (Partition::posted(StreamId(0), LaneId(0)), [b'x'; RESULT_BYTES]);
        let result = |number| Results::new(partition, Epoch(1), number, [(None, &text[..])]);
        let stored = StoredAnswers::new();
        stored.segments.lock().push_front((0..100).map(result).collect());

        let allowance = Allowance::new(0, &Arc::new(Semaphore::new(SHARE_BYTES)));
        let mut lines = Vec::new();
        let written = stored.write_lines(
            &checkpoint_store,
            partition,
            (0..100, 100),
            (&mut lines, &allowance),
        );
        assert!(matches!(written.await, Err(Failure::OutcomeUnknown(_))));
        assert!(lines.len() <= SHARE_BYTES + RESULT_BYTES, "{} bytes", lines.len());
    }
}
