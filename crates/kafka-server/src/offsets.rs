//! ListOffsets and OffsetForLeaderEpoch. A consumer moves to what these say, so each asks the whole
//! ledger for a partition's end, and none answers from a replica that lags.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::list_offsets_request::ListOffsetsPartition;
use kafka_protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use kafka_protocol::messages::offset_for_leader_epoch_request::OffsetForLeaderPartition;
use kafka_protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use kafka_protocol::messages::{
    ListOffsetsRequest, ListOffsetsResponse, OffsetForLeaderEpochRequest,
    OffsetForLeaderEpochResponse,
};
use ledgerline_kafka::{Batches, Scratch};
use ledgerline_protocol::topics::{PartitionId, TopicBatch};

use crate::connection::Asker;
use crate::fetch::{check_leader_epoch, joined};
use crate::wire::code;
use crate::{Broker, Cluster};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// After this a client is told to ask again. It is under every stock client's own timeout.
const PATIENCE: Duration = Duration::from_secs(8);
const ASK_AGAIN: ResponseError = ResponseError::LeaderNotAvailable;
/// A consumer asks where its leader epoch ends whenever a partition moves, which is when the ledger is
/// slowest. franz-go may give up after 100 ms, and then waits a second. So after this long, it is only
/// told that the current epoch has no end yet. A fetch still refuses an offset that was never reached.
const CURRENT_EPOCH_PATIENCE: Duration = Duration::from_millis(50);
const NO_END_YET: u64 = i64::MAX.cast_unsigned();
/// Enough for a topic's partitions to share one round of the ledger.
const LOOKUPS_AT_ONCE: usize = 256;
/// What a search by time may hold: a block, and one batch of it decompressed.
const SEARCH_BYTES: usize = 4 << 20;

/// An offset, its record's timestamp, and its leader epoch.
type Found = (i64, i64, i32);
const NOTHING: Found = (-1, -1, -1);

pub(crate) async fn list_offsets(asker: Asker, request: ListOffsetsRequest) -> ListOffsetsResponse {
    let (cluster, clock) = (asker.broker.ledger.cluster(), &asker.broker.clock);
    let (deadline, mut response) = (clock.now() + PATIENCE, ListOffsetsResponse::default());
    for topic in request.topics {
        let answer = |ask: ListOffsetsPartition| {
            let (asker, cluster, name) = (&asker, &*cluster, &topic.name);
            async move {
                let found = clock.before(deadline, find(asker, cluster, name, &ask)).await;
                let found = found.unwrap_or(Err(ASK_AGAIN));
                let (offset, timestamp_ms, leader_epoch) = found.unwrap_or(NOTHING);
                ListOffsetsPartitionResponse::default()
                    .with_partition_index(ask.partition_index)
                    .with_error_code(code(&found))
                    .with_offset(offset)
                    .with_timestamp(timestamp_ms)
                    .with_leader_epoch(if asker.version >= 4 { leader_epoch } else { -1 })
            }
        };
        let answers = stream::iter(topic.partitions).map(answer).buffered(LOOKUPS_AT_ONCE);
        let answers =
            ListOffsetsTopicResponse::default().with_partitions(answers.collect().boxed().await);
        response.topics.push(answers.with_name(topic.name));
    }
    response
}

async fn find(
    asker: &Asker,
    cluster: &Cluster,
    name: &str,
    ask: &ListOffsetsPartition,
) -> Result<Found, ResponseError> {
    let (broker, (_, partition)) =
        (&*asker.broker, asker.grant.partition(cluster, name, ask.partition_index)?);
    check_leader_epoch(cluster, ask.current_leader_epoch)?;
    let extent = broker.ledger.extent(partition).ok_or(ResponseError::NotLeaderOrFollower)?;
    let offset = match ask.timestamp {
        EARLIEST => extent.start,
        LATEST => broker.ledger.end(partition).await.map_err(|_| ASK_AGAIN)?,
        // Only tools ask for the record with the newest timestamp.
        ..0 => return Err(ResponseError::UnsupportedVersion),
        timestamp_ms => return first_since(broker, partition, timestamp_ms).await,
    };
    Ok((offset.cast_signed(), -1, cluster.leader_epoch()))
}

async fn first_since(
    broker: &Broker,
    partition: PartitionId,
    timestamp_ms: i64,
) -> Result<Found, ResponseError> {
    let ledger = &broker.ledger;
    let end = ledger.end(partition).await.map_err(|_| ASK_AGAIN)?;
    while let here = ledger.extent(partition).ok_or(ResponseError::NotLeaderOrFollower)?.end
        && here < end
    {
        ledger.grown(vec![(partition, here)]).await;
    }
    let _room = broker.memory.old.take(SEARCH_BYTES).await;
    match ledger.first_since(partition, timestamp_ms).await.map_err(|_| ASK_AGAIN)? {
        Some(batch) => record_since(batch, timestamp_ms).ok_or(ResponseError::KafkaStorageError),
        None => Ok(NOTHING),
    }
}

fn record_since(batch: TopicBatch, wanted_ms: i64) -> Option<Found> {
    let (bytes, mut found) = (joined(vec![batch]), None);
    let batch = Batches::new(&bytes).next()?.ok()?;
    let _ = batch.read(&mut Scratch::default(), 0, |record| {
        let timestamp_ms = batch.first_timestamp_ms().saturating_add(record.timestamp_delta_ms);
        found = (timestamp_ms >= wanted_ms).then_some((
            record.offset,
            timestamp_ms,
            record.leader_epoch,
        ));
        if found.is_some() { Break(()) } else { Continue(()) }
    });
    found
}

pub(crate) async fn offset_for_leader_epoch(
    asker: Asker,
    request: OffsetForLeaderEpochRequest,
) -> OffsetForLeaderEpochResponse {
    let (cluster, clock) = (asker.broker.ledger.cluster(), &asker.broker.clock);
    let (began, mut response) = (clock.now(), OffsetForLeaderEpochResponse::default());
    for topic in request.topics {
        let mut answers = OffsetForLeaderTopicResult::default();
        for asks in topic.partitions.chunks(LOOKUPS_AT_ONCE) {
            let end = |ask| {
                let end = end_of_epoch(&asker, &cluster, &topic.topic, ask);
                let (patience, if_late) = match ask.leader_epoch == cluster.leader_epoch() {
                    true => (CURRENT_EPOCH_PATIENCE, Ok(Some(NO_END_YET))),
                    false => (PATIENCE, Err(ASK_AGAIN)),
                };
                clock.before(began + patience, end).map(move |end| end.unwrap_or(if_late))
            };
            for (ask, end) in asks.iter().zip(join_all(asks.iter().map(end)).await) {
                let answer = EpochEndOffset::default().with_partition(ask.partition);
                answers.partitions.push(match end {
                    Ok(Some(end)) => answer
                        .with_leader_epoch(ask.leader_epoch)
                        .with_end_offset(end.cast_signed()),
                    _ => answer.with_error_code(code(&end)),
                });
            }
        }
        response.topics.push(answers.with_topic(topic.topic));
    }
    response
}

/// Up to where an epoch's offsets still mean what they did. `None` if there was no such epoch.
async fn end_of_epoch(
    asker: &Asker,
    cluster: &Cluster,
    name: &str,
    ask: &OffsetForLeaderPartition,
) -> Result<Option<u64>, ResponseError> {
    let (_, partition) = asker.grant.partition(cluster, name, ask.partition)?;
    check_leader_epoch(cluster, ask.current_leader_epoch)?;
    let history = u32::try_from(ask.leader_epoch).ok().filter(|&it| it <= cluster.history);
    let Some(history) = history else { return Ok(None) };
    asker.broker.ledger.end_of_history(partition, history).await.map(Some).map_err(|_| ASK_AGAIN)
}
