//! How many results each results partition holds, and before which offset.
//!
//! Those depend on what other writers did, and so differ between replicas. They are therefore kept
//! beside the checkpoints, in one document for each lane, and the last writer wins. Any mark that
//! was ever saved stays true, and an old one only costs the publisher a longer read. Each is
//! saved with its topic's `LaneState::topic_since`, as it says nothing about a replacement.
//!
//! A lane that has been dealt other partitions begins a new document, from all that there are.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{Checkpoint, LaneState, Partition, StreamTopic};
use ledgerline_publisher::Marks;

use super::objects::REQUESTS_AT_ONCE;
use super::{CheckpointStore, MARKS, Result, document};

type Saved = Vec<(Partition, (u32, Marks))>;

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
        let (saved, is_inherited) = match self.read_marks(path(state)).await? {
            None if state.dealt_in > 0 && !planted!("marks-are-not-inherited") => {
                (self.inherit_marks(state).await?, true)
            }
            found => (found.unwrap_or_default(), false),
        };
        let mut lanes = self.marks.lock();
        let own = lanes.entry(path(state)).or_default();
        own.changes += u64::from(is_inherited);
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

    async fn read_marks(&self, path: String) -> Result<Option<Saved>> {
        match self.objects.find(&path).await {
            Err(error) if !error.is_retryable() => {
                tracing::warn!("the results of a lane will be counted afresh: {error}");
                Ok(None)
            }
            found => found,
        }
    }

    /// The newest marks that any lane has saved for this lane's partitions.
    async fn inherit_marks(&self, state: &LaneState) -> Result<Saved> {
        let paths = self.objects.once().list(MARKS).await?.into_iter().map(|object| object.path);
        let reads = stream::iter(paths).map(|path| self.read_marks(path));
        let all: Vec<_> = reads.buffered(REQUESTS_AT_ONCE).try_collect().await?;
        let mut all: Saved = all.into_iter().flatten().flatten().collect();
        all.retain(|(partition, _)| state.result_counts().any(|(own, _)| own == *partition));
        all.sort_by_key(|(_, (since, marks))| (*since, marks.newest.place.offset));
        Ok(BTreeMap::from_iter(all).into_iter().collect())
    }

    /// Deletes the documents from before the lanes of the `oldest` kept checkpoint were dealt, once
    /// each of those lanes has its own.
    pub(super) async fn delete_old_marks(&self, oldest: &Checkpoint) -> Result<()> {
        let dealt_in = oldest.lanes.first().map_or(0, |lane| lane.dealt_in);
        if dealt_in == 0 || self.marks.lock().is_empty() {
            return Ok(());
        }
        let listed = self.objects.once().list(MARKS).await?;
        let mut paths = Vec::from_iter(listed.into_iter().map(|object| object.path));
        if oldest.lanes.iter().all(|lane| paths.contains(&path(lane))) {
            paths.retain(|path| deal_of(path).is_some_and(|deal| deal < dealt_in));
            self.objects.once().delete(paths).await?;
        }
        Ok(())
    }

    /// Notes a partition's marks for the next [`CheckpointStore::save_marks`] of this checkpoint
    /// store or a clone.
    pub fn note_marks(&self, state: &LaneState, partition: Partition, marks: Marks) {
        let marks = (state.topic_since(StreamTopic::for_results_of(partition)), marks);
        let mut lanes = self.marks.lock();
        let own = lanes.entry(path(state)).or_default();
        own.changes += u64::from(own.marks.insert(partition, marks) != Some(marks));
    }

    /// Writes the lanes whose marks have changed. Uploading a part does so too.
    pub async fn save_marks(&self) -> Result<()> {
        let changed: Vec<_> = (self.marks.lock().iter())
            .filter(|(_, own)| own.is_loaded && own.changes > own.saved_changes)
            .map(|(path, own)| (path.clone(), own.changes, Vec::from_iter(own.marks.clone())))
            .collect();
        let saves = changed.into_iter().map(|(path, changes, marks)| async move {
            self.objects.once().put(&path, document::encode(&marks)).await?;
            self.marks.lock().entry(path).or_default().saved_changes = changes;
            Ok(())
        });
        try_join_all(saves).await.map(drop)
    }
}

fn path(&LaneState { lane, dealt_in, .. }: &LaneState) -> String {
    match dealt_in {
        0 => format!("{MARKS}/{lane}.json"),
        _ => format!("{MARKS}/{lane}-since-{dealt_in}.json"),
    }
}

fn deal_of(path: &str) -> Option<u32> {
    let name = path.strip_prefix(MARKS)?.strip_prefix('/')?.strip_suffix(".json")?;
    let (lane, deal) = name.split_once("-since-").unwrap_or((name, "0"));
    lane.parse::<u16>().and(deal.parse()).ok()
}
