//! Notices a source that was restored from a backup, whose new records would pass for ordered ones.
//!
//! A position's trail names the first batch of each recent leader epoch, and the newest batch. Brokers
//! must restart to be restored, so a reader checks those once for each connection, before it takes
//! anything from it. It also checks the batches that any replica has *seen*, which the checkpoint store
//! keeps. Those cover events that were acknowledged and not ordered, and readers that are behind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::KafkaConfig;
use ledgerline_kafka::{
    self as kafka, Batches, BrokerId, Client, Connection, Fetched, Landmark, TopicPartition,
};
use ledgerline_protocol::{Position, Trail};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedMappedMutexGuard, OwnedMutexGuard};
use tokio::time::{Instant, sleep, timeout};

use crate::topics::Topics;

const MOST_LANDMARKS: usize = 16;
/// A new leader epoch is saved at once. Otherwise it is enough to stay ahead of the trimming.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
const SAVES_AT_ONCE: usize = 8;
/// An outage of the checkpoint store keeps a source waiting for this long at most, when a node starts.
const FIRST_STORE_PATIENCE: Duration = Duration::from_secs(10);
/// The same once the node has landmarks of its own.
const STORE_PATIENCE: Duration = Duration::from_secs(1);
/// No Kafka is restarted twice in less than this.
const RESTORE_TIME: Duration = Duration::from_secs(3);
const STORE_RETRY: Duration = Duration::from_millis(500);

pub struct Landmarks {
    client: Client,
    topics: Arc<Topics>,
    checkpoint_store: CheckpointStore,
    is_synced: bool,
    seen: Mutex<BTreeMap<TopicPartition, Seen>>,
    unsaved: Notify,
    /// Each check fetches a whole batch, so a broker's partitions take turns.
    connections: Mutex<BTreeMap<BrokerId, Arc<tokio::sync::Mutex<Option<Connection>>>>>,
}

#[derive(Default)]
struct Seen {
    /// In the order of both their epochs and their offsets.
    landmarks: Vec<Landmark>,
    is_due: bool,
    saved_at: Option<Instant>,
    read_at: Option<Instant>,
}

impl Seen {
    fn note(&mut self, next: Landmark) {
        let order = |it: &Landmark| (it.leader_epoch, it.offset);
        let newest = self.landmarks.last().copied();
        if newest.is_some_and(|newest| order(&next) <= order(&newest)) {
            return;
        }
        self.is_due |= newest.is_none_or(|newest| newest.leader_epoch < next.leader_epoch)
            || self.saved_at.is_none_or(|at| at.elapsed() > SAVE_INTERVAL);
        self.landmarks.retain(|it| it.offset < next.offset);
        if matches!(self.landmarks[..], [.., first, _] if first.leader_epoch == next.leader_epoch) {
            self.landmarks.pop();
        } else if self.landmarks.len() == MOST_LANDMARKS {
            self.landmarks.remove(0);
        }
        self.landmarks.push(next);
    }
}

impl Landmarks {
    pub fn new(
        client: &Client,
        config: &KafkaConfig,
        topics: Arc<Topics>,
        checkpoint_store: &CheckpointStore,
    ) -> Landmarks {
        let (client, checkpoint_store) = (client.clone(), checkpoint_store.clone());
        let (seen, unsaved, connections) = Default::default();
        let is_synced = !config.allow_event_loss_on_power_cut;
        Landmarks { client, topics, checkpoint_store, is_synced, seen, unsaved, connections }
    }

    /// Takes note of batches from a connection that has passed [`overwritten`](Self::overwritten).
    pub fn note(&self, name: &TopicPartition, fetched: &Fetched) {
        let mut seen = self.seen.lock();
        let own = seen.entry(name.clone()).or_default();
        let landmarks = Batches::new(&fetched.bytes).flatten().filter_map(|it| Landmark::of(&it));
        landmarks.for_each(|landmark| own.note(landmark));
        own.read_at = Some(Instant::now());
        if own.is_due {
            self.unsaved.notify_one();
        }
    }

    /// A batch that was read, and before which the partition's leader now has records that were not.
    pub async fn overwritten(
        &self,
        name: &TopicPartition,
        trail: Trail,
    ) -> kafka::Result<Option<Landmark>> {
        let read_at = self.seen.lock().get(name).map(|it| it.read_at);
        // A sibling may have read a later leader's records while this replica read nothing.
        let saved = match read_at {
            None => self.recall(name, FIRST_STORE_PATIENCE).await,
            Some(Some(at)) if at.elapsed() < RESTORE_TIME => Vec::new(),
            Some(_) => self.recall(name, STORE_PATIENCE).await,
        };
        let landmarks = {
            let mut seen = self.seen.lock();
            let own = seen.entry(name.clone()).or_default();
            saved.into_iter().for_each(|landmark| own.note(landmark));
            own.landmarks.clone()
        };
        self.check(name, trail, &landmarks).await
    }

    /// The same for a partition that another node may be reading.
    pub async fn overwritten_by_store(
        &self,
        name: &TopicPartition,
        trail: Trail,
    ) -> kafka::Result<Option<Landmark>> {
        self.check(name, trail, &self.recall(name, FIRST_STORE_PATIENCE).await).await
    }

    /// Whether a leader that says that it has lost the records from `end` up to `position` may be wrong.
    ///
    /// If only the newest landmark has a damaged leader epoch, the cutter knows it by its checksum.
    pub async fn doubts_loss(
        &self,
        name: &TopicPartition,
        Position { leader_epoch, offset, trail }: Position,
        end: i64,
    ) -> kafka::Result<bool> {
        if end >= offset {
            return Ok(false);
        }
        // The newest landmark may lie beyond the position.
        let newest = trail.last().map_or(-1, |newest| newest.1);
        let (partition, last) = ((name, self.topics.id(&name.topic)), newest.max(offset - 1));
        // Going back would run that batch again. With no trail to know it by, any batch may be that
        // one, unless the source is expected to lose its tail.
        let may_be_read = |it: Landmark| {
            let is_same = |read: &(_, _, _)| (read.1, read.2) == (it.offset, it.checksum);
            trail.last().map_or(self.is_synced, |read| end < read.1 && is_same(read))
        };
        let leader = self.leader_of(name).await?;
        leader.may_have_kept(partition, (leader_epoch, last), newest >= end, may_be_read).await
    }

    async fn check(
        &self,
        name: &TopicPartition,
        trail: Trail,
        seen: &[Landmark],
    ) -> kafka::Result<Option<Landmark>> {
        if trail.is_empty() && seen.is_empty() {
            return Ok(None);
        }
        let (leader, partition) =
            (self.leader_of(name).await?, (name, self.topics.id(&name.topic)));
        // A power cut can take an unsynced source back before a short trail, but hardly a full one.
        let is_wary = self.is_synced || trail.is_full();
        let trail = Vec::from_iter(trail.iter().copied().map(Landmark::from));
        match leader.overwritten(partition, seen, self.is_synced).await? {
            None => leader.strays_from(partition, &trail, is_wary).await,
            lost => Ok(lost),
        }
    }

    /// Waits for this partition's turn on the connection to its leader.
    pub async fn leader_of(
        &self,
        name: &TopicPartition,
    ) -> kafka::Result<OwnedMappedMutexGuard<Option<Connection>, Connection>> {
        let leader = self.client.metadata().leader(name).map_or(-1, |leader| leader.broker);
        let turn = self.connections.lock().entry(leader).or_default().clone();
        let mut turn = turn.lock_owned().await;
        let connection = match turn.take().filter(|it| !it.is_broken()) {
            Some(open) => open,
            None => self.client.connect(leader)?,
        };
        Ok(OwnedMutexGuard::map(turn, |it| it.insert(connection)))
    }

    async fn recall(&self, name: &TopicPartition, patience: Duration) -> Vec<Landmark> {
        let topic_id = self.topics.id(&name.topic).to_string();
        let load = async {
            loop {
                match self.checkpoint_store.landmarks(&topic_id, name.index).await {
                    Err(error) if error.is_retryable() => sleep(STORE_RETRY).await,
                    loaded => return loaded.map_err(|error| error.to_string()),
                }
            }
        };
        let silent = |_| Err("the checkpoint store does not answer".into());
        let loaded = timeout(patience, load).await.unwrap_or_else(silent);
        let loaded = loaded.inspect_err(|why| {
            tracing::warn!("cannot check whether {name} was restored from a backup: {why}");
        });
        Vec::from_iter(loaded.into_iter().flatten().map(Landmark::from))
    }

    /// Never ends.
    pub async fn save(self: Arc<Self>) -> anyhow::Result<()> {
        loop {
            self.unsaved.notified().await;
            let mut due = Vec::new();
            for (name, own) in self.seen.lock().iter_mut().filter(|(_, it)| it.is_due) {
                (own.is_due, own.saved_at) = (false, Some(Instant::now()));
                due.push((name.clone(), own.landmarks.clone()));
            }
            let save = |(name, landmarks)| self.save_one(name, landmarks);
            stream::iter(due).for_each_concurrent(SAVES_AT_ONCE, save).await;
        }
    }

    async fn save_one(&self, name: TopicPartition, landmarks: Vec<Landmark>) {
        let topic_id = self.topics.id(&name.topic).to_string();
        let landmarks = Vec::from_iter(landmarks.into_iter().map(Into::into));
        if let Err(error) =
            self.checkpoint_store.save_landmarks(&topic_id, name.index, &landmarks).await
        {
            tracing::debug!("the landmarks of {name} will be saved later: {error}");
            sleep(STORE_RETRY).await;
            self.seen.lock().entry(name).and_modify(|it| it.is_due = true);
            self.unsaved.notify_one();
        }
    }
}
