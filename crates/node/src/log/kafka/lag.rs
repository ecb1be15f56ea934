//! Looks every few seconds at how far the replica is behind its sources.
//!
//! It also commits its positions to a consumer group, only so that lag monitors work. Nothing reads
//! them back, and no failure here holds up the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use ledgerline_api::erased::StreamId;
use ledgerline_engine::{Checkpoint, Layout, Partition, ShardId, SourceState};
use ledgerline_kafka::{
    Batches, BrokerId, Client, Connection, FetchLimits, FetchOutcome, FetchPartition, OffsetOf,
    Position, Result,
};
use parking_lot::Mutex;

use super::order::Reader;
use super::topics::Topics;
use crate::status::SourceLag;

const INTERVAL: Duration = Duration::from_secs(5);
const ONE_BATCH: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };

/// What the replica tells the [`Monitor`], and what that finds.
pub struct Lag {
    answered: Mutex<Vec<SourceState>>,
    found: Mutex<BTreeMap<StreamId, SourceLag>>,
}

impl Lag {
    pub fn at(checkpoint: &Checkpoint) -> Lag {
        let sources = checkpoint.lanes.iter().flat_map(|lane| &lane.sources);
        Lag { answered: Mutex::new(sources.copied().collect()), found: Mutex::default() }
    }

    pub fn advance(&self, sources: Vec<SourceState>) {
        *self.answered.lock() = sources;
    }

    pub fn report(&self) -> Vec<SourceLag> {
        self.found.lock().values().cloned().collect()
    }

    /// The offset before which each of these partitions has results.
    fn offsets(&self, partitions: &[Partition]) -> Vec<i64> {
        let known: BTreeMap<_, _> =
            self.answered.lock().iter().map(|it| (it.partition, it.position.offset)).collect();
        partitions.iter().map(|partition| known.get(partition).copied().unwrap_or(0)).collect()
    }
}

pub struct Monitor {
    client: Client,
    topics: Arc<Topics>,
    reader: Arc<Reader>,
    layout: Layout,
    shard: ShardId,
    connections: BTreeMap<BrokerId, Connection>,
    /// Where each partition ended at the last look.
    ends: BTreeMap<Partition, i64>,
}

impl Monitor {
    pub fn new(
        client: &Client,
        topics: &Arc<Topics>,
        reader: &Arc<Reader>,
        layout: &Layout,
        shard: ShardId,
    ) -> Monitor {
        Monitor {
            client: client.clone(),
            topics: topics.clone(),
            reader: reader.clone(),
            layout: layout.clone(),
            shard,
            connections: BTreeMap::new(),
            ends: BTreeMap::new(),
        }
    }

    /// Never ends. While Kafka is in trouble the last findings stay, and `status` names the trouble.
    pub async fn run(mut self, lag: Arc<Lag>) -> anyhow::Result<()> {
        let mut has_warned = false;
        loop {
            tokio::time::sleep(INTERVAL).await;
            for stream in self.topics.names.streams() {
                match self.look_at(stream, &lag).await {
                    Ok(found) => lag.found.lock().extend(found.map(|found| (stream, found))),
                    Err(error) => tracing::debug!("cannot measure a source's lag: {error}"),
                }
            }
            if let Err(error) = self.commit(&lag).await
                && !error.is_retriable()
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!("lag monitors will not see this ledger: {error}");
            }
        }
    }

    /// The stream's partitions that feed this shard's lanes.
    fn partitions_of(&self, stream: StreamId) -> Vec<Partition> {
        let metadata = self.client.metadata();
        let count =
            metadata.topic(self.topics.names.source(stream)).map_or(0, |it| it.partitions.len());
        let all = (0..count as u32).map(|index| Partition { stream, index });
        all.filter(|it| self.layout.home_of(self.layout.lane_of(*it)) == self.shard).collect()
    }

    async fn look_at(&mut self, stream: StreamId, lag: &Lag) -> Result<Option<SourceLag>> {
        let partitions = self.partitions_of(stream);
        if partitions.is_empty() {
            return Ok(None);
        }
        let mut asked = Vec::new();
        for &partition in &partitions {
            let name = self.topics.names.source_partition(partition);
            asked.push(self.leader_of(partition).await?.offset(&name, OffsetOf::StableEnd));
        }
        let ends = try_join_all(asked).await?;
        let (mut lag_events, mut lag_ms) = (0, 0);
        for ((&partition, end), offset) in partitions.iter().zip(ends).zip(lag.offsets(&partitions))
        {
            lag_events += end.saturating_sub(offset).max(0) as u64;
            // An age costs a fetch, which a ledger that keeps up is spared.
            if self.ends.insert(partition, end).is_some_and(|earlier_end| offset < earlier_end) {
                lag_ms = lag_ms.max(self.age_ms(partition, offset).await?);
            }
        }
        let topic = self.topics.names.source(stream).to_owned();
        let settings = self.client.topic_settings(&topic).await?;
        let retention_ms = settings.get("retention.ms").and_then(|ms| ms.parse::<u64>().ok());
        let retention_headroom_ms = retention_ms.map(|ms| ms.saturating_sub(lag_ms));
        Ok(Some(SourceLag { topic, lag_events, lag_ms, retention_headroom_ms }))
    }

    async fn age_ms(&mut self, partition: Partition, offset: i64) -> Result<u64> {
        let name = self.topics.names.source_partition(partition);
        let asked = FetchPartition {
            topic_id: self.topics.id(&name.topic),
            current_leader_epoch: self.client.metadata().leader(&name).map_or(-1, |it| it.epoch),
            partition: name,
            from: Position::at(offset),
        };
        let outcome = self.leader_of(partition).await?.fetch(&[asked], ONE_BATCH).await?.pop();
        let Some(Ok(FetchOutcome::Records(fetched))) = outcome else { return Ok(0) };
        let batch = Batches::new(&fetched.bytes).next().transpose()?;
        // A transaction's closing marker has no result to wait for.
        let batch =
            batch.filter(|it| !it.is_control() || it.end_offset() < fetched.last_stable_offset);
        let written_ms = batch.and_then(|batch| u64::try_from(batch.timestamp_ms()).ok());
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        Ok(written_ms.map_or(0, |written_ms| (now_ms as u64).saturating_sub(written_ms)))
    }

    async fn leader_of(&mut self, partition: Partition) -> Result<Connection> {
        let name = self.topics.names.source_partition(partition);
        let leader = self.client.metadata().leader(&name);
        let open = leader.and_then(|leader| self.connections.get(&leader.broker));
        if let Some(connection) = open.filter(|connection| !connection.is_broken()) {
            return Ok(connection.clone());
        }
        let connection = self.client.connect_to_leader(&name).await?;
        self.connections.insert(connection.broker(), connection.clone());
        Ok(connection)
    }

    /// Leaves out lanes that are being replayed, whose positions would undo a sibling's.
    async fn commit(&self, lag: &Lag) -> Result<()> {
        let names = &self.topics.names;
        let mut partitions: Vec<_> =
            names.streams().flat_map(|it| self.partitions_of(it)).collect();
        partitions.retain(|partition| self.reader.is_caught_up(self.layout.lane_of(*partition)));
        if partitions.is_empty() {
            return Ok(());
        }
        let named = partitions.iter().map(|partition| names.source_partition(*partition));
        let offsets: Vec<_> = named.zip(lag.offsets(&partitions)).collect();
        self.client.commit(names.group(), &offsets).await
    }
}
