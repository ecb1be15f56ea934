//! The ledger's last result in each results partition, as the brokers and no node tell it.
//!
//! Each batch of results says how far its publisher had read the lane. That makes the partition a
//! witness against an order log that has since lost those records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use ledgerline_api::Application;
use ledgerline_config::KafkaConfig;
use ledgerline_config::identity::Identity;
use ledgerline_kafka::{
    Batch, Batches, BrokerId, Client, Connection, ErrorCode, FetchOutcome, FetchPartition,
    OffsetOf, Position, Scratch,
};
use ledgerline_protocol::{
    Epoch, LaneId, LogPosition, Mark, Partition, PublishedEnd, ShardId, StreamTopic,
};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;

use super::Destinations;
use super::link::READ_LIMITS;
use super::signature::{EPOCH_HEADER, POSITION_HEADER};
use super::topics::ResultsTopics;
use crate::TopicNames;
use crate::topics::is_lost;

const RETRY: Duration = Duration::from_millis(100);
/// A high watermark may be stuck until the publisher repeats a batch, and the results for that are
/// not made until the witnesses have answered.
const REPLICATION_PATIENCE: Duration = Duration::from_secs(1);
/// Each pass of the search for the ledger's last batch covers this many times more offsets.
const SEARCH_GROWTH: i64 = 4;

/// What the order log's readers tell a replica's publisher.
#[derive(Clone, Debug, Default)]
pub struct Provenance {
    /// How far each lane has been read.
    pub read: BTreeMap<LaneId, LogPosition>,
    /// Whether it is still unknown which partitions belong in `unchecked`.
    pub is_listing: bool,
    /// The partitions whose last result has yet to be checked against the order log. Nothing is
    /// written there, as it would follow results of another history, and hide them.
    pub unchecked: BTreeSet<Partition>,
}

/// The ledger's last result in a partition.
pub struct LastResult {
    /// The epoch that it ran in.
    pub epoch: Epoch,
    /// How far its publisher had read the lane that the partition then had.
    pub read: LogPosition,
    /// How many results the partition has had, with this one.
    pub count: u64,
    /// How many results of that epoch its batch holds.
    of_epoch: u64,
    /// As in a [`PublishedEnd`].
    digest: u64,
}

/// A reader of the ends of a ledger's results topics. Its calls wait out any outage.
pub struct Published {
    client: Client,
    names: Vec<String>,
    topics: ResultsTopics,
    connections: Mutex<BTreeMap<BrokerId, Arc<Connection>>>,
}

impl Published {
    /// Begins to look for the brokers.
    pub fn new(
        config: &KafkaConfig,
        application: &Application,
        identity: &Identity,
    ) -> Result<Published> {
        let names = TopicNames::new(config, application, &identity.layout);
        Self::of(config, Destinations::of(&names), identity)
    }

    /// Where each partition of the ledger's outputs ends. No node may run.
    pub async fn ends_of_outputs(
        config: &KafkaConfig,
        identity: &Identity,
    ) -> Result<Vec<(Partition, PublishedEnd)>> {
        let topics = identity.layout.live_outputs().map(|output| {
            (StreamTopic::Output(output.id), format!("{}{}", config.topic_prefix, output.name))
        });
        let destinations =
            Destinations { topics: topics.collect(), withheld: Arc::default(), copies: None };
        let published = &Self::of(config, destinations, identity)?;
        let ask = async |partition| {
            let last = persist(|| published.search(partition, Duration::MAX)).await?;
            let LastResult { epoch, count, of_epoch, digest, .. } = last;
            Some((partition, PublishedEnd { epoch, count, of_epoch, digest }))
        };
        let ends = join_all(published.partitions().await.into_iter().map(ask)).await;
        Ok(ends.into_iter().flatten().collect())
    }

    fn of(config: &KafkaConfig, destinations: Destinations, identity: &Identity) -> Result<Self> {
        let names = destinations.topics.values().cloned().collect();
        let topics = ResultsTopics::new(destinations, identity, ShardId(0))?;
        Ok(Published { client: config.client()?, names, topics, connections: Mutex::default() })
    }

    /// Whether a partition's results are published at all.
    pub fn has_topic_for(&self, partition: Partition) -> bool {
        self.topics.layout.publishes(partition)
    }

    /// The partition as Kafka's tools name it.
    pub fn name(&self, partition: Partition) -> String {
        self.topics.name(partition)
    }

    /// Every results partition, but for those of topics that were deleted or created anew.
    pub async fn partitions(&self) -> Vec<Partition> {
        let names = &self.names;
        let described = || async {
            let metadata = self.client.describe(names).await?;
            // A topic that a broker cannot describe for a moment is a witness all the same.
            let mut errors = names.iter().filter_map(|name| metadata.topic(name).err());
            let missing = Some(ErrorCode::UnknownTopicOrPartition);
            match errors.find(|it| it.may_pass() && it.code() != missing) {
                Some(error) => Err(error.into()),
                None => Ok(metadata),
            }
        };
        let metadata = persist(described).await;
        self.topics.partitions(&metadata).into_iter().map(|(partition, _)| partition).collect()
    }

    /// `None` if the partition holds none of the ledger's results. One that is not replicated yet
    /// is as good a witness as any.
    pub async fn last_result(&self, partition: Partition) -> Option<LastResult> {
        persist(|| self.search(partition, REPLICATION_PATIENCE)).await
    }

    /// The last result of every partition that holds one.
    pub async fn last_results(&self) -> Vec<(Partition, LastResult)> {
        let ask = async |partition| Some((partition, self.last_result(partition).await?));
        join_all(self.partitions().await.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// How many of a partition's results are published, by what its leader holds now. The `saved`
    /// mark counts only for records that were deleted since, as a power cut may have voided it.
    pub async fn count(&self, partition: Partition, saved: Mark) -> u64 {
        let place = self.topics.partition(partition);
        let is_deleted = persist(|| async {
            let metadata = self.client.metadata();
            if is_lost(&metadata, &place.topic, self.topics.topic_id(partition)) {
                return Ok(true);
            }
            let leader = metadata.leader(&place).context("it has no leader")?;
            let start = self.connection(leader.broker)?.offset(&place, OffsetOf::Start).await?;
            Ok(saved.place.offset <= start as u64)
        });
        let deleted = if is_deleted.await { saved.count } else { 0 };
        let last = persist(|| self.search(partition, Duration::MAX)).await;
        last.map_or(deleted, |last| last.count.max(deleted))
    }

    /// Reads ever longer stretches before the end, to get past the batches of other writers. It
    /// goes above the high watermark only after waiting for that for `patience`.
    async fn search(&self, partition: Partition, patience: Duration) -> Result<Option<LastResult>> {
        let (place, metadata) = (self.topics.partition(partition), self.client.metadata());
        if is_lost(&metadata, &place.topic, self.topics.topic_id(partition)) {
            return Ok(None);
        }
        let leader = metadata.leader(&place).context("it has no leader")?;
        let connection = self.connection(leader.broker)?;
        let asked = [(place.clone(), leader.epoch)];
        let ends = async || connection.ends(&asked).await?.swap_remove(0);
        let mut known = ends().await?;
        let (appended, began) = (known.log_end, Instant::now());
        // What is not replicated yet may be the very result that matters.
        while known.high_watermark < appended.min(known.log_end) && began.elapsed() < patience {
            known = ends().await?;
            tokio::time::sleep(RETRY / 10).await;
        }
        let start = connection.offset(&place, OffsetOf::Start).await?;
        let replicated = known.high_watermark as i64;
        let (mut end, mut reach, mut last) =
            (replicated.max(appended.min(known.log_end) as i64), 1, None);
        while last.is_none() && start < end {
            let from = start.max(end - reach);
            let mut next = from;
            while next < end {
                let wanted = [FetchPartition {
                    partition: place.clone(),
                    topic_id: self.topics.topic_id(partition),
                    current_leader_epoch: leader.epoch,
                    from: Position::at(next),
                }];
                let is_replicated = next < replicated;
                let mut fetched = match is_replicated {
                    true => connection.fetch_uncommitted(&wanted, READ_LIMITS).await?,
                    false => connection.fetch_unreplicated(&wanted, READ_LIMITS).await?,
                };
                next += 1;
                let bytes = match fetched.pop() {
                    // A broker that keeps those to itself is asked again, until they are replicated.
                    Some(Ok(FetchOutcome::Records(it))) if is_replicated || !it.is_empty() => it,
                    Some(Err(ledgerline_kafka::Error::Damaged(_))) => continue,
                    _ => bail!("it cannot be read just now"),
                };
                for batch in Batches::new(&bytes).map_while(Result::ok) {
                    next = next.max(batch.end_offset());
                    last = self.last_in(partition, &batch).or(last);
                }
            }
            (end, reach) = (from, reach * SEARCH_GROWTH);
        }
        Ok(last)
    }

    fn connection(&self, broker: BrokerId) -> Result<Arc<Connection>> {
        let mut connections = self.connections.lock();
        if connections.get(&broker).is_none_or(|it| it.is_broken()) {
            connections.insert(broker, Arc::new(self.client.connect(broker)?));
        }
        Ok(connections[&broker].clone())
    }

    /// `None` unless the batch is intact and the ledger's own. Nothing less proves anything.
    fn last_in(&self, partition: Partition, batch: &Batch) -> Option<LastResult> {
        let signer = self.topics.signer;
        if batch.producer_id() != signer.producer_id || batch.verify().is_err() {
            return None;
        }
        let (mut read, mut epoch, mut of_epoch, mut digest) = (None, None, 0, 0);
        let _ = batch.read(&mut Scratch::default(), 0, |record| {
            read = read.or_else(|| signer.position_in(record.header(POSITION_HEADER)?));
            let epoch_before = epoch;
            if let Some(header) = record.header(EPOCH_HEADER) {
                epoch = str::from_utf8(header).ok().and_then(|it| it.parse().ok()).map(Epoch);
            } else if epoch.is_none() && record.offset + 1 == batch.end_offset() {
                epoch = record.value.and_then(|json| epoch_in_json(partition, json));
            }
            of_epoch = if epoch == epoch_before { of_epoch + 1 } else { 1 };
            if record.offset + 1 == batch.end_offset() {
                digest = PublishedEnd::digest_of(record.key, record.value);
            }
            ControlFlow::Continue(())
        });
        let count = signer.count_after(partition, batch).unwrap_or(0);
        Some(LastResult { epoch: epoch?, read: read?, count, of_epoch, digest })
    }
}

/// Earlier releases wrote no [`EPOCH_HEADER`], and their results are witnesses too. An application's
/// output is merged into its result, and may have a member named `result` too.
fn epoch_in_json(partition: Partition, record: &[u8]) -> Option<Epoch> {
    #[derive(Deserialize)]
    struct Dated {
        epoch: Epoch,
    }
    #[derive(Deserialize)]
    struct Posted {
        result: Dated,
    }
    let result = match partition.is_posted() {
        true => serde_json::from_slice::<Posted>(record).map(|posted| posted.result),
        false => serde_json::from_slice::<Dated>(record),
    };
    Some(result.ok()?.epoch)
}

async fn persist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!("cannot read the last results yet: {error:#}"),
        }
        tokio::time::sleep(RETRY).await;
    }
}
