//! Deletes the records of the ledger's own sources a stated time after it has ordered them.
//!
//! Kafka's retention goes by producers' timestamps and knows nothing of readers, so it can take an
//! event that has only just arrived. Sources therefore keep everything, and the nodes of shard 0
//! delete behind a complete checkpoint. They all do the same, and none depends on another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_checkpoints::CheckpointStore;
use ledgerline_config::SettingsRecord;
use ledgerline_config::identity::KafkaIdentity;
use ledgerline_kafka::{self as kafka, Client};
use ledgerline_protocol::{Partition, Position};
use ledgerline_support::Alert;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::sources::Landmarks;
use super::topics::Topics;

/// The ledger trims this many times in each retention period. A record is deleted at most two turns
/// late, and each turn can leave a note in the checkpoint store.
const TURNS_PER_AGE: u32 = 100;
const SHORTEST_TURN: Duration = Duration::from_secs(1);
/// Records age only from turn to turn, so a restart can add this much to their time.
const LONGEST_TURN: Duration = Duration::from_secs(900);
const SETTINGS_POLL: Duration = Duration::from_secs(5);
const PARTITIONS_AT_ONCE: usize = 8;

pub struct Trimmer {
    client: Client,
    topics: Arc<Topics>,
    landmarks: Arc<Landmarks>,
    checkpoint_store: CheckpointStore,
    own_sources: BTreeSet<String>,
    /// By topic, what Kafka refused in the last turn for a reason that will not pass.
    refusals: Mutex<BTreeMap<String, kafka::Error>>,
}

impl Trimmer {
    pub fn new(
        client: &Client,
        identity: &KafkaIdentity,
        (topics, landmarks): (&Arc<Topics>, &Arc<Landmarks>),
        checkpoint_store: &CheckpointStore,
    ) -> Trimmer {
        Trimmer {
            client: client.clone(),
            topics: topics.clone(),
            landmarks: landmarks.clone(),
            checkpoint_store: checkpoint_store.clone(),
            own_sources: identity.created_sources.clone(),
            refusals: Mutex::default(),
        }
    }

    /// Whatever fails is tried again in the next turn.
    pub async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        let mut trimmed = BTreeMap::new();
        while !self.own_sources.is_empty() {
            let (began, age) = (Instant::now(), self.age().await);
            if let Some(age) = age {
                match self.checkpoint_store.ordered_for(age).await {
                    Ok(due) => self.trim_all(due, &mut trimmed).await,
                    Err(error) => tracing::warn!("the sources are not trimmed for now: {error}"),
                }
            }
            let turn = age.map_or(LONGEST_TURN, |age| age / TURNS_PER_AGE);
            let next_at = began + turn.clamp(SHORTEST_TURN, LONGEST_TURN);
            _ = timeout_at(next_at, self.until_age_is_not(age)).await;
        }
        Ok(())
    }

    /// The ledger's `trim_sources_after_seconds`, if that is known just now.
    async fn age(&self) -> Option<Duration> {
        let record = self.checkpoint_store.settings().await;
        let record = record.inspect_err(|error| tracing::debug!("cannot trim: {error}")).ok()?;
        let settings = record.and_then(SettingsRecord::for_deleting)?;
        settings.trim_sources_after_seconds.map(Duration::from_secs)
    }

    async fn until_age_is_not(&self, age: Option<Duration>) {
        let mut poller = self.checkpoint_store.poller();
        loop {
            poller.next(SETTINGS_POLL).await;
            if self.age().await != age {
                return;
            }
        }
    }

    async fn trim_all(
        &self,
        mut due: BTreeMap<Partition, Position>,
        trimmed: &mut BTreeMap<Partition, Position>,
    ) {
        let (names, metadata) = (&self.topics.names, self.client.metadata());
        due.retain(|partition, position| {
            // A position without a leader epoch is where the ledger was told to start. The records
            // before it were never read, so they are not ours to delete.
            position.leader_epoch >= 0
                && trimmed.get(partition) != Some(position)
                && names.streams().any(|stream| stream == partition.stream)
                && self.own_sources.contains(names.source(partition.stream))
                && self.topics.find(&metadata, names.source(partition.stream)).is_some()
        });
        let trim = |(partition, to)| async move { (partition, to, self.trim(partition, to).await) };
        let mut outcomes = stream::iter(due).map(trim).buffer_unordered(PARTITIONS_AT_ONCE);
        let mut refusals = BTreeMap::new();
        while let Some((partition, to, outcome)) = outcomes.next().await {
            match outcome {
                Ok(()) => drop(trimmed.insert(partition, to)),
                // The other replica can delete a record just as this one looks at it.
                Err(error) if error.code() == Some(kafka::ErrorCode::OffsetOutOfRange) => {}
                Err(error) if error.may_pass() => tracing::debug!("cannot trim: {error}"),
                Err(error) => drop(refusals.insert(names.source(partition.stream).into(), error)),
            }
        }
        *self.refusals.lock() = refusals;
    }

    async fn trim(&self, partition: Partition, to: Position) -> kafka::Result<()> {
        let name = self.topics.names.source_partition(partition);
        // A restored source has unread records at the very positions that were ordered.
        if self.landmarks.overwritten_by_store(&name, to.trail).await?.is_some() {
            return Ok(());
        }
        let to = kafka::Position { offset: to.offset, leader_epoch: Some(to.leader_epoch) };
        let leader = self.client.connect_to_leader(&name).await?;
        leader.delete_read(&name, self.topics.id(&name.topic), to).await
    }

    pub fn alerts(&self) -> Vec<Alert> {
        let alert = |(topic, error): (&String, _)| Alert {
            kind: "source_not_trimmed".into(),
            subject: topic.clone(),
            message: format!(
                "topic `{topic}` grows without limit, because the ledger cannot trim it; check \
                 that the nodes' user may `Delete` on it: {error}"
            ),
        };
        self.refusals.lock().iter().map(alert).collect()
    }
}
