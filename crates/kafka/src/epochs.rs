//! Notices a batch whose leader epoch is wrong, which no checksum covers.
//!
//! Readers order records by leader epoch first. So one that is too low makes its batch look read
//! already, and one that is too high does that to the batches after it. The leader keeps its own
//! record of where each epoch ends, which a reader at the end of the log never needs to ask for.

use crate::look_back::SOME_BATCHES;
use crate::{
    Batch, Batches, Connection, FetchOutcome, FetchPartition, Fetched, Landmark, Position, Result,
};

impl Connection {
    /// Cuts a fetch short before the first batch whose leader epoch is not the one that the leader
    /// has on record for its offsets, and fails if that leaves nothing.
    pub(crate) async fn check_epochs(
        &self,
        asked: &FetchPartition,
        fetched: &mut Fetched,
    ) -> Result<()> {
        let is_known = |epoch| Some(epoch) == asked.from.leader_epoch;
        let is_current = |epoch| epoch == asked.current_leader_epoch;
        let bytes = fetched.bytes.clone();
        // The old formats have no epoch, and a batch that compaction emptied may have no offset.
        let batches = Batches::new(&bytes).flatten();
        let batches =
            batches.filter(|it| it.leader_epoch() >= 0 && it.end_offset() > it.base_offset());
        let batches: Vec<Batch> = batches.collect();
        let runs = Vec::from_iter(batches.chunk_by(|a, b| a.leader_epoch() == b.leader_epoch()));
        for (index, &run) in runs.iter().enumerate() {
            let (epoch, mut start, mut end) = (run[0].leader_epoch(), None, None);
            if epoch > 0 && !is_known(epoch) {
                start = self.end_of_epoch(&asked.partition, epoch - 1).await?;
            }
            if !is_current(epoch) {
                end = self.end_of_epoch(&asked.partition, epoch).await?;
            }
            let is_outside = |batch: &&Batch| {
                start.is_some_and(|start| batch.end_offset() <= start)
                    || end.is_some_and(|end| batch.end_offset() > end)
            };
            let mut wrong = run.iter().find(is_outside);
            if let ([lone], None) = (run, wrong)
                && !is_known(epoch)
                && lone.end_offset() < fetched.high_watermark
                && runs.get(index + 1).is_none_or(|next| next[0].leader_epoch() < epoch)
                && self.stands_out(asked, lone).await?
            {
                wrong = Some(lone);
            }
            if let Some(batch) = wrong {
                *fetched = fetched.before(batch.end_offset() - 1);
                return match fetched.next == fetched.from {
                    true => Err(batch.damaged("its leader epoch is out of place").into()),
                    false => Ok(()),
                };
            }
        }
        Ok(())
    }

    /// Whether a lower epoch follows this batch, and its own does not come back right after that.
    /// A leader that has crashed rebuilds its record from the log, and then believes such a batch.
    async fn stands_out(&self, asked: &FetchPartition, batch: &Batch<'_>) -> Result<bool> {
        let after = [FetchPartition { from: Position::at(batch.end_offset()), ..asked.clone() }];
        // A batch that is too large breaks its connection.
        let outcome =
            self.client.connect(self.broker())?.fetch_uncommitted(&after, SOME_BATCHES).await;
        let bytes = match outcome.and_then(|mut outcomes| outcomes.swap_remove(0)) {
            Ok(FetchOutcome::Records(bytes)) => bytes,
            Err(error) if error.is_retriable() && !error.is_too_large() => return Err(error),
            _ => return Ok(false),
        };
        let mut epochs = Batches::new(&bytes).flatten().map(|it| it.leader_epoch());
        let is_lower = epochs.next().is_some_and(|next| (0..batch.leader_epoch()).contains(&next));
        // If it does come back, either batch may be the damaged one. A reader may take this one only
        // if it can know it again in a healthy copy.
        let comes_back = epochs.next() == Some(batch.leader_epoch());
        Ok(is_lower && !(comes_back && Landmark::of(batch).is_some()))
    }
}
