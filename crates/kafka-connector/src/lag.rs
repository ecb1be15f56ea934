//! Looks every few seconds at how far the replica is behind its sources.
//!
//! It also commits its positions to a consumer group, only so that lag monitors work. Nothing reads
//! them back, and no failure here holds up the ledger.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use ledgerline_api::erased::StreamId;
use ledgerline_kafka::{
    Batches, BrokerId, Client, Connection, FetchLimits, FetchOutcome, FetchPartition, OffsetOf,
    Position, Result,
};
use ledgerline_protocol::{Checkpoint, Layout, Partition, ShardId, SourceState};
use ledgerline_support::{Alert, CaughtUp, SourceLag};
use parking_lot::Mutex;

use super::topics::{Audit, Topics};

const INTERVAL: Duration = Duration::from_secs(5);
/// A source's leader that has not answered for this long is out of reach.
const UNREACHED_AFTER: Duration = Duration::from_secs(8);
/// An alert is raised once unread events have used 1/N of a source's retention.
const RETENTION_PARTS: u64 = 4;
const MOST_REMEMBERED_ENDS: usize = 1024;
const ONE_BATCH: FetchLimits =
    FetchLimits { wait: Duration::ZERO, partition_bytes: 1, total_bytes: 1 };

/// What the replica tells the [`Monitor`], and what that finds.
pub struct Lag {
    answered: Mutex<Vec<SourceState>>,
    found: Mutex<BTreeMap<StreamId, (SourceLag, Option<Alert>)>>,
    /// The sources whose leaders have not all answered since they were asked at this time.
    unanswered: Mutex<BTreeMap<String, Instant>>,
}

/// A partition's unread records, as Kafka's retention sees them.
#[derive(Default)]
struct Backlog {
    /// By the timestamp of the first.
    age_ms: u64,
    /// An estimate from the size of the first.
    bytes: u64,
}

impl Lag {
    pub fn at(checkpoint: &Checkpoint) -> Lag {
        let sources = checkpoint.lanes.iter().flat_map(|lane| &lane.sources);
        let (found, unanswered) = Default::default();
        Lag { answered: Mutex::new(sources.copied().collect()), found, unanswered }
    }

    /// Names a source that this node cannot read, though other brokers may answer it.
    pub fn unreached(&self) -> Option<String> {
        let unanswered = self.unanswered.lock();
        let (topic, _) = unanswered.iter().find(|(_, since)| since.elapsed() > UNREACHED_AFTER)?;
        Some(format!(
            "some leader of topic `{topic}` does not answer; check the brokers, and the network to them"
        ))
    }

    pub fn advance(&self, sources: Vec<SourceState>) {
        *self.answered.lock() = sources;
    }

    pub fn report(&self) -> Vec<SourceLag> {
        self.found.lock().values().map(|(lag, _)| lag.clone()).collect()
    }

    pub fn alerts(&self) -> Vec<Alert> {
        self.found.lock().values().filter_map(|(_, alert)| alert.clone()).collect()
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
    caught_up: CaughtUp,
    layout: Layout,
    shard: ShardId,
    connections: BTreeMap<BrokerId, Connection>,
    /// Where each partition ended at earlier looks, as long as that is unread.
    ends: BTreeMap<Partition, VecDeque<(i64, Instant)>>,
}

impl Monitor {
    pub fn new(
        client: &Client,
        topics: &Arc<Topics>,
        caught_up: CaughtUp,
        layout: &Layout,
        shard: ShardId,
    ) -> Monitor {
        Monitor {
            client: client.clone(),
            topics: topics.clone(),
            caught_up,
            layout: layout.clone(),
            shard,
            connections: BTreeMap::new(),
            ends: BTreeMap::new(),
        }
    }

    /// Never ends. While Kafka is in trouble the last findings stay, and `status` names the trouble.
    pub async fn run(mut self, lag: Arc<Lag>, audit: Arc<Audit>) -> anyhow::Result<()> {
        let mut has_warned = false;
        loop {
            tokio::time::sleep(INTERVAL).await;
            for stream in self.topics.names.streams() {
                let topic = self.topics.names.source(stream).to_owned();
                lag.unanswered.lock().entry(topic.clone()).or_insert_with(Instant::now);
                let looked = self.look_at(stream, &lag, &audit).await;
                if !looked.as_ref().is_err_and(|error| error.is_retriable()) {
                    lag.unanswered.lock().remove(&topic);
                }
                match looked {
                    Ok(Some(found)) => drop(lag.found.lock().insert(stream, found)),
                    Ok(None) => drop(lag.found.lock().remove(&stream)),
                    Err(error) => tracing::debug!("cannot measure a source's lag: {error}"),
                }
            }
            if let Err(error) = self.commit(&lag).await
                && !error.may_pass()
                && !std::mem::replace(&mut has_warned, true)
            {
                tracing::warn!("lag monitors will not see this ledger: {error}");
            }
        }
    }

    /// The stream's partitions that feed this shard's lanes.
    fn partitions_of(&self, stream: StreamId) -> Vec<Partition> {
        let metadata = self.client.metadata();
        let source = self.topics.find(&metadata, self.topics.names.source(stream));
        let count = source.map_or(0, |it| it.partitions.len());
        let all = (0..count as u32).map(|index| Partition::of_source(stream, index));
        all.filter(|it| self.layout.sequencer_of(self.layout.lane_of(*it)) == self.shard).collect()
    }

    async fn look_at(
        &mut self,
        stream: StreamId,
        lag: &Lag,
        audit: &Audit,
    ) -> Result<Option<(SourceLag, Option<Alert>)>> {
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
        let topic = self.topics.names.source(stream).to_owned();
        let [retention_ms, retention_bytes] =
            ["retention.ms", "retention.bytes"].map(|setting| audit.limit(&topic, setting));
        let (mut lag_events, mut lag_ms, mut worst) = (0, 0, Backlog::default());
        for ((&partition, end), offset) in partitions.iter().zip(ends).zip(lag.offsets(&partitions))
        {
            lag_events += end.saturating_sub(offset).max(0) as u64;
            let waited = self.waited(partition, offset, end);
            // Timestamps and sizes take a fetch to learn, so skip it while the ledger keeps up.
            if (waited.is_some() || offset < end && retention_ms.or(retention_bytes).is_some())
                && let Some(Backlog { age_ms, bytes }) = self.backlog(partition, offset).await?
            {
                lag_ms = lag_ms.max(waited.unwrap_or_default().as_millis() as u64);
                worst = Backlog { age_ms: worst.age_ms.max(age_ms), bytes: worst.bytes.max(bytes) };
            }
        }
        let uses = [("ms", worst.age_ms, retention_ms), ("bytes", worst.bytes, retention_bytes)];
        let alert = uses.into_iter().find_map(|(unit, used, limit)| {
            let limit = limit.filter(|limit| used > limit / RETENTION_PARTS)?;
            let message = format!(
                "unread events of topic `{topic}` have used {used} of its retention.{unit}={limit}, \
                 and Kafka will delete them at that limit. Set retention.{unit}=-1 on the topic now"
            );
            Some(Alert { kind: "input_at_risk".into(), subject: topic.clone(), message })
        });
        let retention_headroom_ms = retention_ms.map(|ms| ms.saturating_sub(worst.age_ms));
        Ok(Some((SourceLag { topic, lag_events, lag_ms, retention_headroom_ms }, alert)))
    }

    /// How long ago an earlier look first saw the record at `offset`. Its own timestamp could be
    /// years old, or in the future.
    fn waited(&mut self, partition: Partition, offset: i64, end: i64) -> Option<Duration> {
        let ends = self.ends.entry(partition).or_default();
        ends.retain(|(earlier, _)| (offset + 1..=end).contains(earlier));
        let waited = ends.front().map(|(_, seen)| seen.elapsed());
        if ends.len() >= MOST_REMEMBERED_ENDS {
            *ends = ends.iter().step_by(2).copied().collect();
        }
        ends.push_back((end, Instant::now()));
        waited
    }

    async fn backlog(&mut self, partition: Partition, offset: i64) -> Result<Option<Backlog>> {
        let name = self.topics.names.source_partition(partition);
        let asked = FetchPartition {
            topic_id: self.topics.id(&name.topic),
            current_leader_epoch: self.client.metadata().leader(&name).map_or(-1, |it| it.epoch),
            partition: name,
            from: Position::at(offset),
        };
        let outcome = self.leader_of(partition).await?.fetch(&[asked], ONE_BATCH).await?.pop();
        let Some(Ok(FetchOutcome::Records(fetched))) = outcome else { return Ok(None) };
        let batch = Batches::new(&fetched.bytes).next().transpose()?;
        // A transaction's closing marker has no result to wait for.
        let batch =
            batch.filter(|it| !it.is_control() || it.end_offset() < fetched.last_stable_offset);
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
        Ok(batch.map(|batch| {
            let written_ms = u64::try_from(batch.timestamp_ms()).unwrap_or(u64::MAX);
            let records = batch.end_offset().abs_diff(batch.base_offset()).max(1);
            let unread = fetched.high_watermark.abs_diff(batch.base_offset());
            Backlog {
                age_ms: (now_ms as u64).saturating_sub(written_ms),
                bytes: unread.saturating_mul(fetched.bytes.len() as u64) / records,
            }
        }))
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

    /// Commits the positions to the consumer group. Lanes that are being replayed are left out,
    /// since their positions would move a sibling's commits back.
    async fn commit(&self, lag: &Lag) -> Result<()> {
        let names = &self.topics.names;
        let mut partitions: Vec<_> =
            names.streams().flat_map(|it| self.partitions_of(it)).collect();
        partitions.retain(|partition| self.caught_up.includes(self.layout.lane_of(*partition)));
        if partitions.is_empty() {
            return Ok(());
        }
        let named = partitions.iter().map(|partition| names.source_partition(*partition));
        let offsets: Vec<_> = named.zip(lag.offsets(&partitions)).collect();
        self.client.commit(names.group(), &offsets).await
    }
}
