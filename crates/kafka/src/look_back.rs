//! Notices a batch whose base offset is too low, which no checksum covers.
//!
//! A broker either passes over such a batch, which looks like a gap, or serves its records under
//! the wrong offsets. Compaction and a fetch in mid-batch give the same signs, so only the log just
//! before that place can tell them apart. A reader that goes from batch to batch never looks there.

use std::ops::Range;
use std::time::Duration;

use crate::{
    Batches, Connection, Error, FetchLimits, FetchOutcome, FetchPartition, Fetched, Position,
    Result,
};

/// Room for two batches of the largest size that a new source takes.
pub(crate) const SOME_BATCHES: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 4 << 20, total_bytes: 4 << 20 };
/// How far back to look, in turn. A misplaced batch can hide those before it from a broker's search.
const STEPS: [i64; 5] = [1, 16, 256, 4096, 65_536];

impl Connection {
    /// Fails if the first batch of a fetch begins at another offset than was asked for, and what
    /// lies before it shows that damage is the cause.
    pub(crate) async fn check_start(
        &self,
        asked: &FetchPartition,
        fetched: &Fetched,
    ) -> Result<()> {
        let mut batches = Batches::new(&fetched.bytes).flatten();
        let Some((batch, first)) = batches.next().and_then(|it| Some((it, it.first_offset()?)))
        else {
            return Ok(());
        };
        let following = batches.next().and_then(|next| next.first_offset());
        let joins_up = batch.end_offset() == following.unwrap_or(fetched.high_watermark);
        let wanted = asked.from.offset;
        if first == wanted || (first < wanted && joins_up) || wanted == 0 {
            return Ok(());
        }

        let served = first..batch.end_offset();
        for step in STEPS {
            let back = (first.min(wanted) - step).max(0);
            let spans = self.spans_from(asked, back).await?;
            if let Some(offset) = misplaced(&spans, &served, wanted) {
                return Err(Error::Damaged(format!(
                    "cannot read the batch at offset {offset}: its offset is out of place"
                )));
            }
            let has_seen_enough = match first < wanted {
                true => spans.first().is_some_and(|span| span.start < first),
                false => spans.iter().skip(1).any(|span| span.end == wanted),
            };
            if has_seen_enough || back == 0 || spans.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// The offsets of some intact batches, from the one that the broker finds for `offset`.
    async fn spans_from(&self, asked: &FetchPartition, offset: i64) -> Result<Vec<Range<i64>>> {
        let earlier = [FetchPartition { from: Position::at(offset), ..asked.clone() }];
        let bytes = match self.fetch_uncommitted(&earlier, SOME_BATCHES).await?.swap_remove(0) {
            Ok(FetchOutcome::Records(bytes)) => bytes,
            Err(error) if error.is_retriable() => return Err(error),
            // What lies there is deleted or damaged, and so proves nothing.
            _ => return Ok(Vec::new()),
        };
        let intact = Batches::new(&bytes).flatten().filter(|batch| batch.verify().is_ok());
        Ok(intact.filter_map(|it| Some(it.first_offset()?..it.end_offset())).collect())
    }
}

/// The base offset of a batch that goes back, or that should have been served for `wanted`.
fn misplaced(spans: &[Range<i64>], served: &Range<i64>, wanted: i64) -> Option<i64> {
    let mut pairs = spans.windows(2).take_while(|pair| pair[1].start <= served.start);
    let going_back = pairs.find(|pair| pair[1].start < pair[0].end).map(|pair| &pair[1]);
    let due = spans.iter().find(|span| span.end > wanted).filter(|span| *span != served);
    going_back.or(due).map(|span| span.start)
}
