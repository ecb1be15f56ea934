//! A [`Store`] as openraft's log storage.

use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};

use super::Store;
use crate::raft::{Entry, LogId, RaftId, Types, Vote, end_of};

#[derive(Clone)]
pub(crate) struct RaftStorage {
    pub id: RaftId,
    pub store: Arc<Store>,
}

impl RaftLogReader<Types> for RaftStorage {
    /// openraft uses this to apply entries and to find memberships, which need no record's bytes.
    /// Should it ever try to replicate an evicted record, the encoder refuses.
    async fn try_get_log_entries<R: RangeBounds<u64>>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&last) => last + 1,
            Bound::Excluded(&end) => end,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.store.state.lock().memory.entries(start..end).cloned().collect())
    }

    /// openraft uses this to replicate.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.store.read(start..end).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.store.vote().0)
    }
}

impl RaftLogStorage<Types> for RaftStorage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = &self.store.state.lock().memory;
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: memory.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// An id survives a crash only with its note, which has the vote at once, so none can vote twice.
    /// Terms must not repeat when the ids are gone either. For that it is enough that a vote for another
    /// is durable before it is granted, and that any vote is written before the entries of its term.
    /// An election then waits for one fsync, and not four.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.store.save_vote(*vote)?;
        let is_granted = !vote.committed && vote.leader_id.node_id != self.id;
        if is_granted { self.store.synced().await } else { Ok(()) }
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry>,
    {
        if planted!("an-entry-is-acknowledged-before-its-fsync") {
            self.store.append(entries.into_iter().collect(), || {});
            flushed.io_completed(Ok(()));
            return Ok(());
        }
        self.store.append(entries.into_iter().collect(), || flushed.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.store.truncate(end_of(last));
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.store.purge(last);
        Ok(())
    }
}
