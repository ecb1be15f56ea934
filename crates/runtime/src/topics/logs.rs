//! The partitions that a node can serve. Every record in them is final, so they are served also while
//! the node has no replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use ledgerline_checkpoints::Manifest;
use ledgerline_checkpoints::topics::{Catalog, Shelf, TopicLog};
use ledgerline_engine::Shown;
use ledgerline_protocol::topics::{EarlierProducers, Histories, PartitionId};
use ledgerline_protocol::{Epoch, LaneState, Layout, ShardId};
use parking_lot::RwLock;
use tokio::sync::watch;

/// One partition behind a lock of its own, with those who wait for it to grow.
pub(super) type Log = watch::Sender<TopicLog>;

#[derive(Default)]
pub(crate) struct Logs {
    /// `None` until the first replica starts.
    state: RwLock<Option<State>>,
    shown_through: AtomicU64,
    are_in_use: AtomicBool,
    occupied_groups: RwLock<Vec<Arc<str>>>,
    pub(super) rounds: super::records::Rounds,
}

struct State {
    layout: Layout,
    shard: ShardId,
    shelf: Shelf,
    histories: Histories,
    earlier_producers: EarlierProducers,
    /// The newest checkpoint whose catalogs they have.
    adopted: Epoch,
    /// Whether those are of this node's own part, which it had set aside.
    is_set_aside: bool,
    /// A partition of this shard that is missing has had no record.
    logs: BTreeMap<PartitionId, Log>,
}

impl Logs {
    /// Takes up the partitions that `shard` has after a checkpoint, and lets go of all others.
    pub(super) fn open(
        &self,
        (manifest, shard): (&Manifest, ShardId),
        catalogs: Vec<Catalog>,
        shelf: Shelf,
        histories: Histories,
    ) {
        let mut guard = self.state.write();
        // The files of a part that was set aside may have ended with its replica.
        let earlier = guard.take().filter(|it| !it.is_set_aside);
        let (adopted, logs) = earlier.map(|it| (it.adopted, it.logs)).unwrap_or_default();
        let (layout, is_news) = (manifest.layout.clone(), manifest.epoch() > adopted);
        let adopted = adopted.max(manifest.epoch());
        let state = guard.insert(State {
            layout,
            shard,
            shelf,
            histories,
            earlier_producers: manifest.checkpoint.lanes[0].earlier_producers,
            adopted,
            is_set_aside: false,
            logs: BTreeMap::new(),
        });
        // A lane that has served no topics so far begins them after the results that it has had.
        let counts = manifest.checkpoint.lanes.iter().flat_map(LaneState::result_counts);
        let empty = counts
            .flat_map(|(it, count)| PartitionId::all_of(it).map(move |id| Catalog::new(id, count)));
        for (id, catalog) in
            BTreeMap::from_iter(empty.chain(catalogs).map(|it| (it.partition(), it)))
        {
            match logs.get(&id) {
                _ if !state.holds(id) => {}
                // Its lane has begun to serve topics since that checkpoint.
                Some(log) if log.borrow().extent().start > catalog.offsets().start => {}
                Some(log) if is_news => log.send_modify(|log| log.adopt(catalog)),
                Some(_) => {}
                None => {
                    _ = state.logs.insert(id, Log::new(TopicLog::new(state.shelf.clone(), catalog)))
                }
            }
        }
        let kept = Vec::from_iter(logs.into_iter().filter(|(id, _)| state.holds(*id)));
        state.logs.extend(kept);
        self.shown_through.store(manifest.epoch().0, SeqCst);
        self.are_in_use.fetch_or(!manifest.topics.is_empty(), SeqCst);
        self.note_groups(manifest);
    }

    pub(super) fn note_groups(&self, manifest: &Manifest) {
        *self.occupied_groups.write() = manifest.checkpoint.lanes[0].consumer_groups.occupied();
    }

    /// The consumer groups that have members in the newest checkpoint.
    pub fn occupied_groups(&self) -> Vec<Arc<str>> {
        self.occupied_groups.read().clone()
    }

    /// A partition's log, if this node holds it.
    pub(super) fn get(&self, id: PartitionId) -> Option<Log> {
        if let Some(log) = self.state.read().as_ref()?.logs.get(&id) {
            return Some(log.clone());
        }
        let mut guard = self.state.write();
        let state = guard.as_mut().filter(|state| state.holds(id))?;
        let empty = || Log::new(TopicLog::new(state.shelf.clone(), Catalog::new(id, 0)));
        Some(state.logs.entry(id).or_insert_with(empty).clone())
    }

    pub(super) fn history(&self) -> u32 {
        self.state.read().as_ref().map_or(0, |state| state.histories.current)
    }

    pub(super) fn earlier_producers(&self) -> EarlierProducers {
        self.state.read().as_ref().map(|state| state.earlier_producers).unwrap_or_default()
    }

    pub(super) fn histories(&self) -> Histories {
        self.state.read().as_ref().map(|state| state.histories.clone()).unwrap_or_default()
    }

    /// Whether the ledger is known to serve topics.
    pub(super) fn are_in_use(&self) -> bool {
        self.are_in_use.load(SeqCst)
    }

    /// The last epoch of which they have every record.
    pub fn shown_through(&self) -> Epoch {
        Epoch(self.shown_through.load(SeqCst))
    }

    pub fn note_done(&self, epoch: Epoch) {
        self.shown_through.store(epoch.0, SeqCst);
    }

    /// Carries out [`Output::Shown`](ledgerline_engine::Output::Shown).
    pub fn show(&self, shown: &Shown) {
        self.are_in_use.store(true, SeqCst);
        for batches in shown.chunk_by(|a, b| a.0 == b.0) {
            let log = self.get(batches[0].0).expect("a replica shows only its own partitions");
            log.send_modify(|log| batches.iter().for_each(|(_, batch)| log.append(batch.clone())));
        }
    }

    /// Takes the catalogs of a checkpoint that is complete or set aside, and keeps about `room_bytes` of what they hold.
    pub fn adopt(
        &self,
        checkpoint: Epoch,
        is_set_aside: bool,
        catalogs: Vec<Catalog>,
        room_bytes: usize,
    ) {
        let mut guard = self.state.write();
        let Some(state) = guard.as_mut() else { return };
        if state.adopted >= checkpoint {
            // Parts that were set aside are trimmed only as they are uploaded.
            for catalog in catalogs {
                if let Some(log) = state.logs.get(&catalog.partition()) {
                    log.send_if_modified(|log| log.drop_before(catalog.offsets().start));
                }
            }
            return;
        }
        (state.adopted, state.is_set_aside) = (checkpoint, is_set_aside);
        for catalog in catalogs {
            let new = || Log::new(TopicLog::new(state.shelf.clone(), catalog.clone()));
            let log = state.logs.entry(catalog.partition()).or_insert_with(new);
            // A part that is set aside knows nothing of what a sibling's parts have trimmed.
            let start = log.borrow().extent().start;
            let is_trimmed = is_set_aside && start > catalog.offsets().start;
            log.send_modify(|log| {
                log.adopt(if is_trimmed { catalog.starting_at(start) } else { catalog })
            });
        }
        let logs = Vec::from_iter(state.logs.values().cloned());
        drop(guard);
        logs.iter().for_each(|log| log.send_modify(|log| log.shrink_to(room_bytes / logs.len())));
    }
}

impl State {
    fn holds(&self, id: PartitionId) -> bool {
        let known = id.partition().filter(|&partition| self.layout.knows(partition));
        known.is_some_and(|it| self.layout.sequencer_of(self.layout.lane_of(it)) == self.shard)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_checkpoints::CheckpointStore;
    use ledgerline_config::CheckpointsConfig;
    use ledgerline_protocol::topics::TopicBatch;

    use super::*;

    #[tokio::test]
    async fn the_earliest_offset_follows_the_retention_while_parts_that_were_set_aside_drain() {
        let folder = tempfile::tempdir().unwrap();
        let url = folder.path().display().to_string();
        let store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() });
        let (shelf, id) = (store.unwrap().topics_shelf(0), PartitionId { topic: 0, index: 0 });
        let mut catalogs = vec![Catalog::new(id, 0)];
        for first in 0..3 {
            let (epoch, bytes) = (Epoch(first + 1), "a batch".into());
            let batch =
                TopicBatch { first, count: 1, epoch, history: 0, newest_timestamp_ms: 0, bytes };
            let additions = vec![(catalogs[first as usize].clone(), vec![batch])];
            catalogs.extend(shelf.save(epoch, 1, additions).await.unwrap());
        }
        let (logs, layout) = (Logs::default(), Layout::default());
        let (tables, expiring, lineage, topics, indexed) = Default::default();
        let checkpoint = ledgerline_protocol::Checkpoint::genesis(&layout, []);
        let manifest = Manifest {
            checkpoint,
            configuration: 0,
            layout,
            tables,
            expiring,
            lineage,
            topics,
            indexed,
        };
        logs.open((&manifest, ShardId(0)), Vec::new(), shelf, Histories::default());
        logs.adopt(Epoch(3), true, vec![catalogs[3].clone()], 0);
        logs.adopt(Epoch(2), false, vec![catalogs[2].starting_at(1)], 0);
        let extent = logs.get(id).unwrap().borrow().extent();
        assert_eq!((extent.start, extent.end), (1, 3));
    }
}
