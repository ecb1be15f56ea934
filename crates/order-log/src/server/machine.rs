//! Raft's state machine. The log itself is the state, so this only notes how far it is committed.
//!
//! A snapshot is made at the offset that the lane is trimmed to, and never later. A follower that
//! is sent one drops its log up to there, and must still end up with every record that is kept.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::raft::{LogId, Snapshot, SnapshotMeta, StoredMembership, Types};
use crate::store::Store;

#[derive(Clone)]
pub(super) struct Machine {
    store: Arc<Store>,
    /// The last snapshot, moved on through every committed entry.
    pub committed: watch::Sender<Snapshot>,
    /// When an entry was last committed.
    pub progressed_at: Arc<Mutex<Option<Instant>>>,
    /// Where the next snapshot should end.
    pub trim_before: Arc<AtomicU64>,
}

impl Machine {
    pub fn new(store: Arc<Store>) -> Machine {
        let committed = watch::Sender::new(store.snapshot());
        Machine { store, committed, progressed_at: Arc::default(), trim_before: Arc::default() }
    }

    fn current(&self) -> SnapshotOf<Types, Snapshot> {
        let snapshot = self.store.snapshot();
        SnapshotOf::<Types, Snapshot> { meta: snapshot.meta.clone(), snapshot }
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Snapshot;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Snapshot>> {
        let (trim_before, committed) =
            (self.trim_before.load(Relaxed), self.committed.borrow().end());
        let end = if planted!("a-snapshot-goes-beyond-the-trim") {
            committed
        } else {
            trim_before.min(committed)
        };
        let snapshot = self.store.advance(self.store.snapshot(), end);
        self.store.save_snapshot(Snapshot { first: snapshot.end(), ..snapshot });
        Ok(self.current())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Snapshot;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let meta = &self.committed.borrow().meta;
        Ok((meta.last_log_id, meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some(next) = entries.next().await {
            let (entry, responder) = next?;
            self.committed.send_modify(|committed| committed.apply(&entry));
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        *self.progressed_at.lock() = Some(Instant::now());
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, snapshot: Snapshot) -> io::Result<()> {
        self.store.save_snapshot(snapshot.clone());
        self.store.synced().await?;
        self.committed.send_replace(snapshot);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Snapshot>>> {
        Ok(Some(self.current()).filter(|snapshot| snapshot.meta.last_log_id.is_some()))
    }
}
