//! Kafka clients of the nodes themselves. Each burst is a new idempotent producer, which then
//! consumes its partition's events and results. Every attempt connects to any node.
//!
//! Some producers then use a sequence again: for a part of their events, packed anew, or for others.

use std::collections::BTreeMap;
use std::io;
use std::ops::ControlFlow::Continue;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    FetchRequest, InitProducerIdRequest, ListOffsetsRequest, ProduceRequest, RequestHeader,
    ResponseHeader, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use ledgerline_api::erased::StreamId;
use ledgerline_kafka::{BatchWriter, Batches, Compression, ProducerSequence, Scratch};
use ledgerline_protocol::{Epoch, Partition, Results};
use ledgerline_simulated_os as os;
use ledgerline_simulator::Promise;
use ledgerline_simulator::shared::{millis, value_of};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::clients::PATIENCE;
use super::machines::Role;
use super::{World, address, world};

/// As many batches as stock clients leave unanswered.
const IN_FLIGHT: u64 = 5;
const LATEST: i64 = -1;
/// What a batch must stay under, with room to spare.
const LARGE_VALUE_BYTES: usize = 100_000;

/// A node absorbs its clocks' errors of up to 5 s only slowly.
const MOST_ERROR: Duration = Duration::from_secs(6);

impl World {
    /// Has a new producer send these many events to one partition.
    pub(super) fn produce_to_ledger(&mut self, count: u64) {
        let stream = self.dice.index(self.scenario.streams(self.configuration));
        let index =
            self.dice.index(self.scenario.partitions.get(stream).map_or(1, |&it| it as usize));
        let partition = Partition::of_source(StreamId(stream as u16), index as u32);
        let events = Vec::from_iter((0..count).map(|_| {
            let id = self.history.next_id();
            let content = self.scenario.workload.content(&mut self.dice, id as u64, true);
            self.history.produced(partition, content, ledgerline_simulated_os::now());
            id
        }));
        let batch_events = count.div_ceil(self.dice.within(1..=IN_FLIGHT)) as usize;
        self.clients.waiting += 1;
        tokio::spawn(async move {
            let end = produce(partition, &Vec::from_iter(events.chunks(batch_events))).await;
            consume(partition, end).await;
            world(|world| world.clients.waiting -= 1);
        });
    }
}

pub(super) async fn new_producer_id() -> i64 {
    let mut tried = None;
    loop {
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        if let Some(answer) =
            ask(&mut tried, 4, &[request]).await.pop().filter(|it| it.error_code == 0)
        {
            return answer.producer_id.0;
        }
    }
}

/// Returns the offset after the last batch, once all are acknowledged.
async fn produce(partition: Partition, batches: &[&[usize]]) -> u64 {
    let producer_id = new_producer_id().await;
    let (mut base_sequence, mut requests) = (0, Vec::new());
    for events in batches {
        let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence };
        base_sequence += events.len() as i32;
        requests.push(request_for(partition, world(|world| batch_of(world, events, sequence))));
    }
    let (mut acknowledged, mut end) = (0, 0);
    let mut tried = None;
    while acknowledged < batches.len() {
        for answer in ask(&mut tried, 7, &requests[acknowledged..]).await {
            let answer = &answer.responses[0].partition_responses[0];
            // A node may not have the stream's version yet, or may ask for a batch again after a
            // stall. No other refusal has a cause here.
            let pass = [ResponseError::UnknownTopicOrPartition, ResponseError::RequestTimedOut];
            let pass = if world(|world| world.may_stall()) { &pass[..] } else { &pass[..1] };
            if !is_success(answer.error_code, pass) {
                break;
            }
            let (events, first) = (batches[acknowledged], answer.base_offset.cast_unsigned());
            world(|world| {
                world.note("produced batches acknowledged");
                if !world.may_stall() {
                    world.note("batches that may not time out");
                }
                let verdict = world.history.numbered(events, first);
                world.expect(verdict);
                if first < end {
                    world.fail(Promise::InputOrder, format!("a batch got {first} after {end}"));
                }
            });
            (acknowledged, end) = (acknowledged + 1, first + events.len() as u64);
        }
    }
    if world(|world| world.dice.one_in(3)) {
        use_sequence_again(partition, producer_id, batches[0]).await;
    }
    end
}

/// Sends the last of the acknowledged `first_batch`'s events alone, and another under its sequence.
async fn use_sequence_again(partition: Partition, producer_id: i64, first_batch: &[usize]) {
    use ResponseError::{NotLeaderOrFollower, RequestTimedOut, UnknownTopicOrPartition};
    let place = first_batch.len() - 1;
    let sequence = ProducerSequence { producer_id, producer_epoch: 0, base_sequence: place as i32 };
    let retry = world(|world| batch_of(world, &first_batch[place..], sequence));
    let mut writer = BatchWriter::default();
    writer.push(None, Some(b"impostor"), &[]);
    let impostor = writer.finish_at(0, Some(sequence), Compression::None);
    let requests = [impostor, retry].map(|batch| request_for(partition, batch));
    let pass = [NotLeaderOrFollower, RequestTimedOut, UnknownTopicOrPartition];
    let mut tried = None;
    loop {
        let answers = ask(&mut tried, 7, &requests).await;
        let mut answers = answers.iter().map(|answer| &answer.responses[0].partition_responses[0]);
        if answers.next().is_some_and(|answer| is_success(answer.error_code, &pass)) {
            let evidence = "another event was acknowledged under a taken sequence".to_owned();
            world(|world| world.fail(Promise::Durable, evidence));
        }
        if let Some(answer) = answers.next().filter(|answer| is_success(answer.error_code, &pass)) {
            return world(|world| {
                world.note("sequences used again");
                let offset = answer.base_offset.cast_unsigned();
                let verdict = world.history.numbered(&first_batch[place..], offset);
                world.expect(verdict);
            });
        }
    }
}

pub(super) fn request_for(partition: Partition, batch: Bytes) -> ProduceRequest {
    let data = PartitionProduceData::default().with_index(partition.index.cast_signed());
    let topic = TopicProduceData::default().with_name(topic(partition, ""));
    let topics = vec![topic.with_partition_data(vec![data.with_records(Some(batch))])];
    ProduceRequest::default().with_acks(-1).with_topic_data(topics)
}

pub(super) fn batch_of(world: &mut World, events: &[usize], sequence: ProducerSequence) -> Bytes {
    let mut writer = BatchWriter::default();
    for &id in events {
        let value = value_of(&world.history.event(id).content);
        writer.push(Some(&id.to_le_bytes()), value.as_deref(), &[]);
    }
    let is_packed = writer.size_bytes() > LARGE_VALUE_BYTES || world.dice.one_in(2);
    writer.finish_at(
        0,
        Some(sequence),
        if is_packed { Compression::Lz4 } else { Compression::None },
    )
}

/// Reads up to `end`, which is acknowledged, from the beginning or from where others have got to.
async fn consume(partition: Partition, end: u64) {
    let (source, results) = (topic(partition, ""), topic(partition, ".results"));
    let start = world(|world| match world.dice.one_in(8) {
        true => 0,
        false => world.history.result_count(partition).min(end - 1),
    });
    let mut sent_times = BTreeMap::new();
    read(&source, partition, (start, end), |world, (offset, _), key, _| {
        let id = key.and_then(|it| it.try_into().ok()).expect("a key is its event's number");
        let id = usize::from_le_bytes(id);
        sent_times.insert(offset, world.history.sent_time(id));
        world.history.numbered(&[id], offset)
    })
    .await;
    read(&results, partition, (start, end), |world, (offset, dated_ms), key, value| {
        check_date(world, sent_times[&offset], dated_ms);
        check_result(world, (partition, offset), key, value)
    })
    .await;
    let latest = latest_offset(&results, partition).await;
    if latest < end {
        let evidence = format!("{partition:?} is said to end at {latest}, after {end} was read");
        world(|world| world.fail(Promise::RealTime, evidence));
    }
}

pub(super) fn check_result(
    world: &mut World,
    (partition, offset): (Partition, u64),
    key: Option<&[u8]>,
    value: &[u8],
) -> Result<(), ledgerline_simulator::Failure> {
    let result: serde_json::Value = serde_json::from_slice(value).expect("a result is JSON");
    let epoch = Epoch(result["epoch"].as_u64().expect("a result has its epoch"));
    world.history.publishing(&Results::new(partition, epoch, offset, [(key, value)]))
}

/// A result is dated neither before its event was sent, nor far in the future.
fn check_date(world: &mut World, sent_time: Duration, dated_ms: i64) {
    let dated = Duration::from_millis(dated_ms.cast_unsigned());
    let lag = match world.clocks_set_back_at {
        None => Duration::ZERO,
        // After a leap of its uptime, a node takes the time from clocks that are near its count.
        Some(_) if world.history.times.leaps > 0 => MOST_ERROR,
        // Otherwise they steer it by 1 ms a second.
        Some(since) => (os::now() - since) / 1000,
    };
    let earliest = os::START_SINCE_1970 + sent_time - lag;
    let latest = os::START_SINCE_1970 + os::now() + MOST_ERROR;
    if !(earliest.as_millis()..=latest.as_millis()).contains(&dated.as_millis()) {
        let evidence = format!("the result of an event of {earliest:?} is dated {dated:?}");
        world.fail(Promise::RealTime, evidence);
    }
}

async fn read(
    topic: &TopicName,
    partition: Partition,
    (mut next, end): (u64, u64),
    mut check: impl FnMut(
        &mut World,
        (u64, i64),
        Option<&[u8]>,
        &[u8],
    ) -> Result<(), ledgerline_simulator::Failure>,
) {
    use ResponseError::{KafkaStorageError, NotLeaderOrFollower, UnknownTopicOrPartition};
    let mut tried = None;
    while next < end {
        let request = fetch_request(topic, partition, next);
        let Some(answer) = ask(&mut tried, 11, &[request]).await.pop() else { continue };
        let data = &answer.responses[0].partitions[0];
        if !is_success(
            data.error_code,
            &[NotLeaderOrFollower, KafkaStorageError, UnknownTopicOrPartition],
        ) {
            continue;
        }
        tried = None;
        for batch in Batches::new(data.records.as_deref().unwrap_or_default()) {
            let batch = batch.expect("a node serves whole batches");
            let dated_ms = batch.timestamp_ms();
            let read = batch.read(&mut Scratch::default(), next.cast_signed(), |record| {
                world(|world| match record.offset.cast_unsigned() {
                    offset if offset != next => world
                        .fail(Promise::ExactlyOnce, format!("{topic:?} skips {next}..{offset}")),
                    offset if offset < end => {
                        let verdict = check(
                            world,
                            (offset, dated_ms),
                            record.key,
                            record.value.unwrap_or_default(),
                        );
                        world.expect(verdict);
                    }
                    _ => {}
                });
                next += 1;
                Continue(())
            });
            assert!(read.is_ok(), "a node serves batches that can be read");
        }
    }
}

pub(super) fn fetch_request(topic: &TopicName, partition: Partition, from: u64) -> FetchRequest {
    let wanted = FetchPartition::default()
        .with_partition(partition.index.cast_signed())
        .with_fetch_offset(from.cast_signed())
        .with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(topic.clone()).with_partitions(vec![wanted]);
    FetchRequest::default().with_max_wait_ms(300).with_min_bytes(1).with_topics(vec![topic])
}

async fn latest_offset(topic: &TopicName, partition: Partition) -> u64 {
    use ResponseError::{LeaderNotAvailable, NotLeaderOrFollower, UnknownTopicOrPartition};
    let wanted =
        ListOffsetsPartition::default().with_partition_index(partition.index.cast_signed());
    let topic = ListOffsetsTopic::default().with_name(topic.clone());
    let topics = vec![topic.with_partitions(vec![wanted.with_timestamp(LATEST)])];
    let requests = [ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(topics)];
    let mut tried = None;
    loop {
        let Some(answer) = ask(&mut tried, 2, &requests).await.pop() else { continue };
        let found = &answer.topics[0].partitions[0];
        if is_success(
            found.error_code,
            &[LeaderNotAvailable, NotLeaderOrFollower, UnknownTopicOrPartition],
        ) {
            return found.offset.cast_unsigned();
        }
    }
}

pub(super) fn topic(partition: Partition, suffix: &str) -> TopicName {
    TopicName(format!("stream-{}{suffix}", partition.stream.0).into())
}

/// Fails the run for any error but those that `pass`.
fn is_success(code: i16, pass: &[ResponseError]) -> bool {
    match ResponseError::try_from_code(code) {
        Some(error) if !pass.contains(&error) => {
            world(|world| world.fail(Promise::Conduct, format!("a Kafka client got {error:?}")))
        }
        error => error.is_none(),
    }
}

/// Sends some requests in a row, and returns the answers that come in time. They go to any node at first,
/// and then to the one after the last that was `tried`. Chance alone could miss the only one that serves.
async fn ask<R: Request>(
    tried: &mut Option<Role>,
    version: i16,
    requests: &[R],
) -> Vec<R::Response> {
    let node = world(|it| match *tried {
        Some(last) => it.node_after(last),
        None => it.any_node(),
    });
    let port = tried.insert(node).kafka_port();
    let pause = world(|it| it.dice.up_to(millis(40)));
    sleep(pause).await;
    let mut answers = Vec::new();
    let converse = async {
        let mut stream = TcpStream::connect(address(port)).await?;
        for request in requests {
            stream.write_all(&frame(version, request)).await?;
        }
        for _ in requests {
            answers.push(read_answer::<R>(&mut stream, version).await?);
        }
        io::Result::Ok(())
    };
    let _ = timeout(PATIENCE, converse).await;
    answers
}

pub(super) async fn read_answer<R: Request>(
    stream: &mut TcpStream,
    version: i16,
) -> io::Result<R::Response> {
    let mut bytes = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut bytes).await?;
    let bytes = &mut Bytes::from(bytes);
    let header = ResponseHeader::decode(bytes, R::Response::header_version(version));
    let answer = header.and_then(|_| R::Response::decode(bytes, version));
    Ok(answer.expect("a node's answer can be read"))
}

pub(super) fn frame<R: Request>(version: i16, request: &R) -> BytesMut {
    let (mut body, mut frame) = (BytesMut::new(), BytesMut::new());
    let header = RequestHeader::default().with_request_api_key(R::KEY);
    let header =
        header.with_request_api_version(version).encode(&mut body, R::header_version(version));
    header.and_then(|()| request.encode(&mut body, version)).expect("a request can be written");
    frame.put_u32(body.len() as u32);
    frame.put(body);
    frame
}
