//! Notices a batch whose base offset is too low, which no checksum covers.
//!
//! A broker either passes over such a batch, which looks like a gap, or serves its records under
//! the wrong offsets. Compaction and a fetch in mid-batch give the same signs, so only the log just
//! before that place can tell them apart. A reader that goes from batch to batch never looks there.

use std::time::Duration;

use crate::{
    Batches, Connection, Error, FetchLimits, FetchOutcome, FetchPartition, Fetched, Position,
    Result,
};

/// Room for two batches of the largest size that a new source takes.
const TWO_BATCHES: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 4 << 20, total_bytes: 4 << 20 };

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

        let back = (first.min(wanted) - 1).max(0);
        let earlier = [FetchPartition { from: Position::at(back), ..asked.clone() }];
        let bytes = match self.fetch_uncommitted(&earlier, TWO_BATCHES).await?.swap_remove(0) {
            Ok(FetchOutcome::Records(bytes)) => bytes,
            Err(error) if error.is_retriable() => return Err(error),
            // What lies there is deleted or damaged, and so proves nothing.
            _ => return Ok(()),
        };
        let intact = Batches::new(&bytes).flatten().filter(|batch| batch.verify().is_ok());
        let mut spans =
            intact.filter_map(|it| Some(it.first_offset()?..it.end_offset())).peekable();
        let out_of_place = if first < wanted {
            // The batch claims an offset that an earlier one holds.
            let holder = spans.find(|span| span.end > first);
            holder.is_some_and(|span| span != (first..batch.end_offset())).then_some(first)
        } else {
            // Another batch lies between the one before the gap and the one after it.
            spans.next_if(|before| before.start <= back);
            spans.next().map(|span| span.start).filter(|&between| between < first)
        };
        out_of_place.map_or(Ok(()), |offset| {
            let why =
                format!("cannot read the batch at offset {offset}: its offset is out of place");
            Err(Error::Damaged(why))
        })
    }
}
