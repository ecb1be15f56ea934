//! What the ledger remembers about its sources: the gaps that they had before its start, some batches
//! to know them by, and, so that it can trim them, which topics it created and when it had ordered
//! their records.
//!
//! Producers choose the records' timestamps, and a node's clock may be wrong. So the only dates here
//! are those at which the checkpoint store says that it wrote an object. Its clock may leap too, so
//! the ledger's [running time](super::ages) must agree.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::{Checkpoint, Epoch, Partition, Position, StreamTopic};
use serde::{Deserialize, Serialize};

use super::objects::is_number;
use super::{CheckpointStore, Result, document};

const CREATOR: &str = "creator.json";
const CREATED: &str = "created";
const OLD_GAPS: &str = "old-gaps";
const LANDMARKS: &str = "landmarks";
const ORDERED: &str = "ordered";
/// It is written only to read the checkpoint store's clock.
const CLOCK: &str = "ordered/clock.txt";
/// S3 rounds its times to seconds.
const CLOCK_STEP: Duration = Duration::from_secs(1);

type Positions = BTreeMap<Partition, Position>;
/// A partition, and its topic's `LaneState::topic_since`.
type Source = (Partition, u32);

/// How far the ledger has got in creating a source. Only a source that it has created is trimmed.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Creation {
    /// Kafka may have been asked for a topic with these settings.
    Asked(Vec<(String, String)>),
    /// The topic with this id is the ledger's.
    Done(String),
    /// Kafka has created nothing.
    Refused,
}

impl CheckpointStore {
    /// Notes how far the creation of a source has got.
    pub async fn note_creation(&self, topic: &str, creation: &Creation) -> Result<()> {
        self.objects.put(&format!("{CREATED}/{topic}.json"), document::encode(creation)).await
    }

    /// What [`note_creation`](Self::note_creation) has noted last, if anything.
    pub async fn creation_of(&self, topic: &str) -> Result<Option<Creation>> {
        self.objects.find_whole(&format!("{CREATED}/{topic}.json")).await
    }

    /// A number that is drawn once for this checkpoint store, before its ledger creates any topic.
    pub async fn creator_mark(&self) -> Result<u32> {
        let drawn = document::encode(&rand::random::<u32>());
        self.objects.decode(CREATOR, &self.objects.create(CREATOR, drawn).await?)
    }

    /// Notes the gaps that a source partition has before the ledger first reads it, in order.
    pub async fn save_old_gaps(
        &self,
        topic_id: &str,
        index: i32,
        gaps: &[Range<i64>],
    ) -> Result<()> {
        self.objects.put(&old_gaps_path(topic_id, index), document::encode(&gaps)).await
    }

    /// What [`save_old_gaps`](Self::save_old_gaps) has noted, if anything.
    pub async fn old_gaps(&self, topic_id: &str, index: i32) -> Result<Vec<Range<i64>>> {
        Ok(self.objects.find(&old_gaps_path(topic_id, index)).await?.unwrap_or_default())
    }

    /// Notes the leader epoch, the offset and the checksum of some batches of a source partition.
    pub async fn save_landmarks(
        &self,
        topic_id: &str,
        index: i32,
        batches: &[(i32, i64, u32)],
    ) -> Result<()> {
        self.objects.put(&landmarks_path(topic_id, index), document::encode(&batches)).await
    }

    /// What [`save_landmarks`](Self::save_landmarks) has noted last, if anything.
    pub async fn landmarks(&self, topic_id: &str, index: i32) -> Result<Vec<(i32, i64, u32)>> {
        Ok(self.objects.find(&landmarks_path(topic_id, index)).await?.unwrap_or_default())
    }

    /// Notes how far the newest complete checkpoint has ordered each source partition, and returns
    /// the positions of the newest such note that is at least `age` old. Any node may call it.
    pub async fn ordered_for(&self, age: Duration) -> Result<Positions> {
        let newest = self.newest_manifest().await?.checkpoint;
        let aged = self.complete_for(age, newest.epoch).await?;
        let (path, current) = (format!("{ORDERED}/{:020}.json", newest.epoch.0), positions(newest));
        self.objects.once().create(&path, document::encode(&Vec::from_iter(&current))).await?;
        self.objects.once().put(CLOCK, Bytes::from_static(b"now")).await?;

        let mut notes = self.objects.once().list(ORDERED).await?;
        notes.retain(|it| it.path == CLOCK || is_note(&it.path));
        let Some(clock) = notes.pop_if(|it| it.path == CLOCK) else { return Ok(Positions::new()) };
        let age = age.saturating_add(CLOCK_STEP);
        notes.retain(|note| clock.written.duration_since(note.written).is_ok_and(|it| it >= age));
        notes.retain(|note| note.stem().parse().is_ok_and(|epoch| Some(Epoch(epoch)) <= aged));
        let Some(due) = notes.pop() else { return Ok(Positions::new()) };
        self.objects.once().delete(notes.into_iter().map(|note| note.path).collect()).await?;
        let noted: Vec<(Source, Position)> =
            self.objects.find(&due.path).await?.unwrap_or_default();
        // A checkpoint store that has lost its newest manifests can hold notes that are ahead of
        // the ledger.
        let behind_checkpoint = |(source, position): (Source, Position)| {
            Some((source.0, position.min(*current.get(&source)?)))
        };
        Ok(noted.into_iter().filter_map(behind_checkpoint).collect())
    }
}

fn is_note(path: &str) -> bool {
    let epoch = path.split_once('/').and_then(|(_, name)| name.strip_suffix(".json"));
    epoch.is_some_and(|epoch| is_number(epoch, 20, 10))
}

fn old_gaps_path(topic_id: &str, index: i32) -> String {
    format!("{OLD_GAPS}/{topic_id}-{index}.json")
}

fn landmarks_path(topic_id: &str, index: i32) -> String {
    format!("{LANDMARKS}/{topic_id}-{index}.json")
}

fn positions(checkpoint: Checkpoint) -> BTreeMap<Source, Position> {
    let sources = checkpoint.lanes.iter().flat_map(|lane| {
        let since = |of: Partition| lane.topic_since(StreamTopic::Source(of.stream));
        lane.sources.iter().map(move |it| ((it.partition, since(it.partition)), it.position))
    });
    sources.collect()
}
