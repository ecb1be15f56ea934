//! How many results each results partition holds, and before which offset.
//!
//! Those depend on what other writers did, and so differ between replicas. They are therefore kept
//! beside the checkpoints, in one document for each lane, and the last writer wins. Any mark that
//! was ever saved stays true, and an old one only costs the publisher a longer read. Each is
//! saved with its topic's `LaneState::topic_since`, as it says nothing about a replacement.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ledgerline_engine::{LaneId, LaneState, Partition, StreamTopic};
use ledgerline_publisher::Marks;

use super::{CheckpointStore, MARKS, Result, document};

/// One lane's document as this node would write it.
#[derive(Default)]
pub(super) struct LaneMarks {
    marks: BTreeMap<Partition, (u32, Marks)>,
    /// Until the document has been read, writing it could drop other partitions' marks.
    is_loaded: bool,
    changes: u64,
    saved_changes: u64,
}

impl CheckpointStore {
    /// The marks that were last saved for a lane's results partitions.
    pub async fn load_marks(&self, state: &LaneState) -> Result<Vec<(Partition, Marks)>> {
        let lane = state.lane;
        let saved: Vec<(Partition, (u32, Marks))> = match self.objects.find(&path(lane)).await {
            Err(error) if !error.is_retryable() => {
                tracing::warn!("the results of lane {} will be counted afresh: {error}", lane.0);
                Vec::new()
            }
            found => found?.unwrap_or_default(),
        };
        let mut lanes = self.marks.lock();
        let own = lanes.entry(lane).or_default();
        let mut current = Vec::new();
        for (partition, (since, marks)) in saved {
            let known = own.marks.entry(partition).or_insert((since, marks));
            if (known.0, known.1.newest.place.offset) < (since, marks.newest.place.offset) {
                *known = (since, marks);
            }
            if since == state.topic_since(StreamTopic::for_results_of(partition)) {
                current.push((partition, marks));
            }
        }
        own.is_loaded = true;
        Ok(current)
    }

    /// Notes a partition's marks for the next [`CheckpointStore::save_marks`] of this checkpoint
    /// store or a clone.
    pub fn note_marks(&self, state: &LaneState, partition: Partition, marks: Marks) {
        let marks = (state.topic_since(StreamTopic::for_results_of(partition)), marks);
        let mut lanes = self.marks.lock();
        let own = lanes.entry(state.lane).or_default();
        own.changes += u64::from(own.marks.insert(partition, marks) != Some(marks));
    }

    /// Writes the lanes whose marks have changed. Uploading a part does so too.
    pub async fn save_marks(&self) -> Result<()> {
        let changed: Vec<_> = (self.marks.lock().iter())
            .filter(|(_, own)| own.is_loaded && own.changes > own.saved_changes)
            .map(|(&lane, own)| (lane, own.changes, Vec::from_iter(own.marks.clone())))
            .collect();
        let saves = changed.into_iter().map(|(lane, changes, marks)| async move {
            self.objects.put(&path(lane), document::encode(&marks)).await?;
            self.marks.lock().entry(lane).or_default().saved_changes = changes;
            Ok(())
        });
        try_join_all(saves).await.map(drop)
    }
}

fn path(lane: LaneId) -> String {
    format!("{MARKS}/{}.json", lane.0)
}
