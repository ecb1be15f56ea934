//! Fetch. Every record that a node holds is final, so both isolation levels read the same.
//!
//! On "out of range" a stock consumer jumps to the end. So that is said only of an offset that
//! retention has dropped, or that the whole ledger confirms it has never reached. An offset that a
//! loss took back is in the gap before the current history, and waits for that history's first record.
//! One that only another restore can have given out gets an error that resets nothing.
//!
//! Every reader gets its own copy of the records. So a fetch that finds no room for them drops them
//! before it waits, and reads them again. As room gets short, responses get smaller.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use kafka_protocol::messages::{BrokerId, FetchRequest, FetchResponse, TopicName};
use ledgerline_kafka::number_batch;
use ledgerline_protocol::topics::{Extent, LEAST_LEAP, PartitionId, TopicBatch};
use uuid::Uuid;

use crate::connection::Asker;
use crate::wire::{Call, millis};
use crate::{Broker, Close, Cluster, Response, Room, Topic, Unavailable};

const MOST_RESPONSE_BYTES: usize = 8 << 20;
/// The limit on a response when room is shortest. It is less than a socket buffers.
const CRAMPED_RESPONSE_BYTES: usize = 128 << 10;
const MOST_WAIT: Duration = Duration::from_secs(30);
/// For this long, a fetch that has too few bytes looks again whenever a partition grows.
const EAGER_WAIT: Duration = Duration::from_millis(20);
const FIRST_VERSION_WITH_IDS: i16 = 13;
const READS_AT_ONCE: usize = 8;
/// How long old records may take. It is under every stock client's own timeout.
const READ_PATIENCE: Duration = Duration::from_secs(8);
/// How long the ledger may take to say where a partition ends.
const END_PATIENCE: Duration = Duration::from_secs(1);
/// Stock consumers hand this error to their programs, and stay where they are.
const FOREIGN_OFFSET: ResponseError = ResponseError::PolicyViolation;

/// One partition of a request.
struct Wanted {
    /// A request gives one of the two.
    topic: (TopicName, Uuid),
    index: i32,
    most_bytes: usize,
    target: Result<Target, ResponseError>,
    batches: Vec<TopicBatch>,
}

#[derive(Clone, Copy)]
struct Target {
    partition: PartitionId,
    offset: u64,
    extent: Extent,
    /// A replica in the consumer's rack, if this node is not in it.
    nearer: Option<BrokerId>,
}

pub(crate) async fn fetch(
    asker: Asker,
    call: Call,
    request: FetchRequest,
) -> Result<Response, Close> {
    if request.session_id != 0 {
        let error = ResponseError::FetchSessionIdNotFound;
        return call.answer(&FetchResponse::default().with_error_code(error.code()));
    }
    let broker = &*asker.broker;
    let began = broker.clock.now();
    let deadline = began + millis(request.max_wait_ms).min(MOST_WAIT);
    let (responses, mut room) = (&broker.memory.responses, Room::default());
    let wanted = loop {
        let mut wanted = resolve(&asker, &request);
        let is_urgent = wanted.iter().any(|it| !it.target.is_ok_and(|it| it.nearer.is_none()));
        let is_old = |it: &Wanted| it.readable().is_some_and(|it| it.offset < it.extent.recent);
        let mut reading_room = None;
        if wanted.iter().any(is_old) {
            // Readers of old records wait for room among the responses, so none of that is held here.
            room = Room::default();
            reading_room = Some(broker.memory.old.take(2 * MOST_RESPONSE_BYTES).await);
        }
        let has_waited = room.bytes() > 0;
        let fair_bytes = (responses.free_bytes() / 2).max(CRAMPED_RESPONSE_BYTES);
        let most_bytes = if has_waited { room.bytes() } else { fair_bytes };
        let most_bytes = most_bytes.min(bytes_of(request.max_bytes)).min(MOST_RESPONSE_BYTES);
        let (bytes, is_all) = read(broker, &mut wanted, most_bytes).await;
        if is_urgent
            || has_waited
            || !is_all
            || bytes >= bytes_of(request.min_bytes)
            || broker.clock.now() >= deadline
        {
            if responses.try_resize(&mut room, bytes) {
                break wanted;
            }
            drop(room);
            let kept = reading_room.is_some().then_some(wanted);
            room = responses.take(bytes).await;
            match kept {
                Some(wanted) => break wanted,
                None => continue,
            }
        }
        let ends = wanted.into_iter().filter_map(|it| it.target.ok());
        let grown = broker.ledger.grown(ends.map(|it| (it.partition, it.extent.end)).collect());
        drop(reading_room);
        // Each look makes all the batches anew, so a consumer that waits for many gets ever fewer.
        let now = broker.clock.now();
        if bytes > 0 && now - began >= EAGER_WAIT {
            broker.clock.sleep_until(deadline.min(now + (now - began) / 3)).await;
        }
        broker.clock.before(deadline, grown).await;
    };
    let wanted = join_all(wanted.into_iter().map(|it| it.checked_against_the_end(broker))).await;
    Ok(Response { room, ..call.answer(&respond(wanted))? })
}

/// A client that names an older leader epoch must first learn where that history ended.
pub(crate) fn check_leader_epoch(cluster: &Cluster, known: i32) -> Result<(), ResponseError> {
    match known.cmp(&cluster.leader_epoch()) {
        Ordering::Less if known >= 0 => Err(ResponseError::FencedLeaderEpoch),
        Ordering::Greater => Err(ResponseError::UnknownLeaderEpoch),
        _ => Ok(()),
    }
}

fn bytes_of(limit: i32) -> usize {
    limit.try_into().unwrap_or(0)
}

fn resolve(asker: &Asker, request: &FetchRequest) -> Vec<Wanted> {
    let (ledger, mut seen) = (&asker.broker.ledger, BTreeSet::new());
    let cluster = ledger.cluster();
    let histories = ledger.histories();
    let mut target = |topic: &FetchTopic, ask: &FetchPartition| {
        let name = match asker.version {
            FIRST_VERSION_WITH_IDS.. => &asker.grant.topic_by_id(&cluster, topic.topic_id)?.name,
            _ => topic.topic.as_str(),
        };
        let (topic, partition) = asker.grant.partition(&cluster, name, ask.partition)?;
        seen.insert(partition).then_some(()).ok_or(ResponseError::InvalidRequest)?;
        check_leader_epoch(&cluster, ask.current_leader_epoch)?;
        let extent = ledger.extent(partition).ok_or(ResponseError::NotLeaderOrFollower)?;
        let offset = u64::try_from(ask.fetch_offset).ok();
        if offset.is_some_and(|offset| histories.is_of_another_restore(offset, extent.end)) {
            return Err(FOREIGN_OFFSET);
        }
        let offset = offset.filter(|&offset| offset >= extent.start);
        let offset = offset.ok_or(ResponseError::OffsetOutOfRange)?;
        let nearer = nearer_replica(&cluster, topic, partition, &request.rack_id);
        Ok(Target { partition, offset, extent, nearer })
    };
    let asks = request.topics.iter().flat_map(|it| it.partitions.iter().map(move |ask| (it, ask)));
    let wanted = |(topic, ask): (&FetchTopic, &FetchPartition)| Wanted {
        topic: (topic.topic.clone(), topic.topic_id),
        index: ask.partition,
        most_bytes: bytes_of(ask.partition_max_bytes),
        target: target(topic, ask),
        batches: Vec::new(),
    };
    asks.map(wanted).collect()
}

fn nearer_replica(
    cluster: &Cluster,
    topic: &Topic,
    partition: PartitionId,
    rack: &str,
) -> Option<BrokerId> {
    if rack.is_empty() || cluster.node(cluster.own)?.zone.as_deref() == Some(rack) {
        return None;
    }
    let mut replicas = cluster.replicas(topic, partition.index as usize, 1).into_iter();
    replicas.find(|(_, node)| node.is_up && node.zone.as_deref() == Some(rack)).map(|(id, _)| id)
}

/// Fills in the partitions' batches, in the request's order. Returns their size, and whether waiting
/// could add to it. As with Kafka, only the very first batch may exceed a limit.
async fn read(broker: &Broker, wanted: &mut [Wanted], most_bytes: usize) -> (usize, bool) {
    let readable = wanted.iter().enumerate();
    let readable: Vec<_> =
        readable.filter_map(|(at, it)| Some((at, it.readable()?, it.most_bytes))).collect();
    let share_bytes = most_bytes / readable.len().clamp(1, READS_AT_ONCE);
    let deadline = broker.clock.now() + READ_PATIENCE;
    let read = |(at, target, limit): (usize, Target, usize)| async move {
        let read = broker.ledger.read(target.partition, target.offset, limit.min(share_bytes));
        (at, target, broker.clock.before(deadline, read).await.unwrap_or(Err(Unavailable)))
    };
    let mut reads = stream::iter(readable).map(read).buffered(READS_AT_ONCE);
    let (mut bytes, mut is_all) = (0, true);
    while let Some((at, target, batches)) = reads.next().await {
        let wanted = &mut wanted[at];
        let Ok(batches) = batches else {
            wanted.target = Err(ResponseError::KafkaStorageError);
            is_all = false;
            continue;
        };
        is_all &= batches.last().is_some_and(|batch| batch.end() >= target.extent.end);
        for batch in batches {
            let size = batch.bytes.len();
            if bytes > 0 && bytes + size > most_bytes {
                return (bytes, false);
            } else if bytes > 0 && size > wanted.most_bytes {
                is_all = false;
                break;
            }
            bytes += size;
            wanted.batches.push(batch);
        }
    }
    (bytes, is_all)
}

impl Wanted {
    fn readable(&self) -> Option<Target> {
        self.target.ok().filter(|it| it.nearer.is_none() && it.offset < it.extent.end)
    }

    async fn checked_against_the_end(mut self, broker: &Broker) -> Wanted {
        if let Ok(Target { partition, offset, extent, nearer: None }) = self.target
            && offset > extent.end
            && offset >= broker.ledger.histories().shift()
            && let deadline = broker.clock.now() + END_PATIENCE
            && let Some(Ok(end)) = broker.clock.before(deadline, broker.ledger.end(partition)).await
            && offset > end
        {
            let has_leapt = offset - end > LEAST_LEAP / 2;
            self.target =
                Err(if has_leapt { FOREIGN_OFFSET } else { ResponseError::OffsetOutOfRange });
        }
        self
    }

    fn data(&mut self) -> PartitionData {
        // The partition may have grown between the look at its extent and the read.
        let read_end = self.batches.last().map_or(0, TopicBatch::end);
        let data = PartitionData::default().with_partition_index(self.index);
        let data = data.with_records(Some(joined(std::mem::take(&mut self.batches))));
        let Target { extent, nearer, .. } = match self.target {
            Ok(target) => target,
            Err(error) => return data.with_error_code(error.code()).with_high_watermark(-1),
        };
        let end = read_end.max(extent.end).cast_signed();
        data.with_high_watermark(end)
            .with_last_stable_offset(end)
            .with_log_start_offset(extent.start.cast_signed())
            .with_preferred_read_replica(nearer.unwrap_or(BrokerId(-1)))
    }
}

/// The batches as consumers see them.
pub(crate) fn joined(batches: Vec<TopicBatch>) -> Bytes {
    let all_bytes: usize = batches.iter().map(|batch| batch.bytes.len()).sum();
    let mut records = BytesMut::new();
    for batch in batches {
        let start = records.len();
        if batch.bytes.len() == all_bytes {
            // Results that were rendered for this response alone are not copied.
            records = batch.bytes.into();
        } else {
            records.reserve(all_bytes - start);
            records.extend_from_slice(&batch.bytes);
        }
        number_batch(&mut records[start..], batch.first.cast_signed(), batch.history.cast_signed());
    }
    records.freeze()
}

fn respond(mut wanted: Vec<Wanted>) -> FetchResponse {
    let topics = wanted.chunk_by_mut(|left, right| left.topic == right.topic).map(|partitions| {
        let (name, id) = partitions[0].topic.clone();
        let topic = FetchableTopicResponse::default().with_topic(name).with_topic_id(id);
        topic.with_partitions(partitions.iter_mut().map(Wanted::data).collect())
    });
    FetchResponse::default().with_responses(topics.collect())
}
