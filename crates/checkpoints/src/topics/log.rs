//! One partition as a node sees it: a catalog, and the newest batches in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use ledgerline_protocol::Epoch;
use ledgerline_protocol::topics::{Extent, TopicBatch, may_follow};

use super::{Catalog, Shelf, take_within};
use crate::Result;

/// A partition's final batches. Its reads borrow nothing, so no lock need be held while one waits.
pub struct TopicLog {
    shelf: Shelf,
    catalog: Arc<Catalog>,
    /// All that the catalog lacks, and perhaps some before those.
    recent: VecDeque<TopicBatch>,
    recent_bytes: usize,
}

impl TopicLog {
    /// A partition as some checkpoint has it.
    pub fn new(shelf: Shelf, catalog: Catalog) -> TopicLog {
        TopicLog { shelf, catalog: Arc::new(catalog), recent: VecDeque::new(), recent_bytes: 0 }
    }

    /// The offsets that it can serve.
    pub fn extent(&self) -> Extent {
        let saved = self.catalog.offsets();
        Extent {
            start: saved.start,
            recent: self.recent.front().map_or(saved.end, |batch| batch.first.min(saved.end)),
            end: self.recent.back().map_or(saved.end, TopicBatch::end),
        }
    }

    /// What its recent batches take.
    pub fn memory_bytes(&self) -> usize {
        self.recent_bytes + self.recent.len() * size_of::<TopicBatch>()
    }

    /// Adds the next batch. One that it has already, as after a replay, is ignored. A log
    /// that is empty begins anew at a batch without records.
    ///
    /// # Panics
    /// If the batch would leave a gap that is no leap, or overlap the end.
    pub fn append(&mut self, batch: TopicBatch) {
        let Extent { start, end, .. } = self.extent();
        if batch.count == 0 && start == end && batch.first > end {
            self.catalog = Arc::new(Catalog::new(self.catalog.partition(), batch.first));
        } else if batch.end() > end {
            assert!(may_follow(end, batch.first), "a partition's batches follow one another");
            self.recent_bytes += batch.bytes.len();
            self.recent.push_back(batch);
        }
    }

    /// What to [save](Shelf::save) for the checkpoint at `epoch`.
    pub fn unsaved(&self, epoch: Epoch) -> (Catalog, Vec<TopicBatch>) {
        let batches = self.recent_from(self.catalog.offsets().end);
        ((*self.catalog).clone(), batches.take_while(|it| it.epoch <= epoch).cloned().collect())
    }

    /// Takes the catalog of a later checkpoint that is complete, whichever replica saved it. It may
    /// be ahead of this node.
    ///
    /// # Panics
    /// If the catalog is another partition's, or an earlier one.
    pub fn adopt(&mut self, catalog: Catalog) {
        let (old, new) = (self.catalog.offsets(), catalog.offsets());
        assert_eq!(catalog.partition(), self.catalog.partition());
        assert!(new.start >= old.start && new.end >= old.end, "a catalog never goes back");
        let kept_from = if new.end > self.extent().end { new.end } else { new.start };
        self.drop_while(|_, oldest| oldest.first < kept_from);
        self.catalog = Arc::new(catalog);
    }

    /// Forgets the saved records before `start`, at which a block begins or ends. Says whether it had any.
    pub fn drop_before(&mut self, start: u64) -> bool {
        let saved = self.catalog.offsets();
        let has_any = saved.start < start && start <= saved.end;
        if has_any {
            self.adopt(self.catalog.starting_at(start));
        }
        has_any
    }

    /// Drops saved batches from memory until it takes at most `bytes`. Unsaved ones stay, so a
    /// caller whose memory is still short must hold new events back.
    pub fn shrink_to(&mut self, bytes: usize) {
        let saved = self.catalog.offsets().end;
        self.drop_while(|log, oldest| oldest.first < saved && log.memory_bytes() > bytes);
    }

    /// As [`Shelf::read`], and from memory where it can.
    pub fn read(
        &self,
        offset: u64,
        most_bytes: usize,
    ) -> BoxFuture<'static, Result<Vec<TopicBatch>>> {
        if offset >= self.extent().recent {
            return future::ok(take_within(self.recent_from(offset), most_bytes)).boxed();
        }
        let (shelf, catalog) = (self.shelf.clone(), self.catalog.clone());
        async move { shelf.read(&catalog, offset, most_bytes).await }.boxed()
    }

    /// As [`Shelf::first_since`], with the batches that are not saved yet.
    pub fn first_since(&self, timestamp_ms: i64) -> BoxFuture<'static, Result<Option<TopicBatch>>> {
        let mut unsaved = self.recent_from(self.catalog.offsets().end);
        let recent = unsaved.find(|batch| batch.newest_timestamp_ms >= timestamp_ms).cloned();
        let (shelf, catalog) = (self.shelf.clone(), self.catalog.clone());
        async move { Ok(shelf.first_since(&catalog, timestamp_ms).await?.or(recent)) }.boxed()
    }

    fn recent_from(&self, offset: u64) -> impl Iterator<Item = &TopicBatch> {
        self.recent.range(self.recent.partition_point(|batch| batch.end() <= offset)..)
    }

    fn drop_while(&mut self, should_go: impl Fn(&Self, &TopicBatch) -> bool) {
        while let Some(oldest) = self.recent.front().filter(|oldest| should_go(self, oldest)) {
            self.recent_bytes -= oldest.bytes.len();
            self.recent.pop_front();
        }
    }
}
