//! A broker's answers to the requests that the ledger makes.

use std::future::{Ready, ready};
use std::time::Duration;

use anyhow::Result;
use bytes::{BufMut, Bytes};
use kafka_protocol::messages::*;
use kafka_protocol::protocol::decode_request_header_from_buffer;
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use ledgerline_kafka::ErrorCode;
use ledgerline_simulator::Promise;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout_at};
use uuid::Uuid;

use super::log::{Entry, Holds, Log};
use super::{Kafka, PRODUCER_ID, Topic, port_of};
use crate::run::{World, world};

const EARLIEST: i64 = -2;

/// Serves one connection's requests in turn, until it or the broker's life ends.
pub async fn serve(broker: usize, socket: TcpStream) -> Result<()> {
    let life = || world(|world| world.kafka.brokers[broker].life);
    let (mut socket, first_life) = (BufReader::new(socket), life());
    loop {
        let mut frame = vec![0; socket.read_u32().await? as usize];
        socket.read_exact(&mut frame).await?;
        sleep(world(|world| world.delay(world.scenario.kafka_latency / 4))).await;
        if life() != first_life {
            return Ok(());
        }
        let mut frame = Bytes::from(frame);
        let header = decode_request_header_from_buffer(&mut frame).expect("it is well formed");
        let throttle_ms = world(|world| world.throttle_ms(header.request_api_key));
        let answer = answer(broker, Call { header, frame }, throttle_ms).await;
        socket.write_all(&answer.expect("the request is well formed")).await?;
        if throttle_ms > 0 {
            sleep(Duration::from_millis(throttle_ms as u64)).await;
        }
    }
}

async fn answer(broker: usize, call: Call, throttle_ms: i32) -> Result<Vec<u8>> {
    fn now<R, T>(act: impl FnOnce(&mut Kafka, R) -> T) -> impl FnOnce(R) -> Ready<T> {
        |request| ready(world(|world| act(&mut world.kafka, request)))
    }
    match ApiKey::try_from(call.header.request_api_key) {
        Ok(ApiKey::Fetch) if throttle_ms > 0 => {
            let empty = FetchResponse::default().with_throttle_time_ms(throttle_ms);
            call.answer(|_: FetchRequest| ready(empty)).await
        }
        Ok(ApiKey::Fetch) => call.answer(|it| fetch(broker, it)).await,
        Ok(ApiKey::Produce) => {
            call.answer(async |it| produce(broker, it).await.with_throttle_time_ms(throttle_ms))
                .await
        }
        Ok(ApiKey::Metadata) => {
            call.answer(now(|kafka, it| kafka.metadata(it).with_throttle_time_ms(throttle_ms)))
                .await
        }
        Ok(ApiKey::CreateTopics) => {
            call.answer(|it| ready(world(|world| world.create_topics(it)))).await
        }
        Ok(ApiKey::CreatePartitions) => call.answer(now(Kafka::grow)).await,
        Ok(ApiKey::DescribeConfigs) => call.answer(now(Kafka::settings)).await,
        Ok(ApiKey::ListOffsets) => call.answer(now(|kafka, it| kafka.offsets(broker, it))).await,
        Ok(ApiKey::OffsetForLeaderEpoch) => {
            call.answer(now(|kafka, it| kafka.ends(broker, it))).await
        }
        Ok(ApiKey::DescribeProducers) => {
            call.answer(now(|kafka, it| kafka.producers(broker, it))).await
        }
        Ok(ApiKey::InitProducerId) => {
            let given = InitProducerIdResponse::default().with_producer_id(PRODUCER_ID.into());
            call.answer(|_: InitProducerIdRequest| ready(given)).await
        }
        Ok(ApiKey::FindCoordinator) => {
            let found = FindCoordinatorResponse::default().with_node_id((broker as i32).into());
            call.answer(|_: FindCoordinatorRequest| ready(found)).await
        }
        Ok(ApiKey::ApiVersions) => {
            let served = ApiKey::iter().map(|key| {
                let newest =
                    if key == ApiKey::DescribeLogDirs { 4 } else { key.valid_versions().max };
                let served = api_versions_response::ApiVersion::default().with_api_key(key as i16);
                served.with_max_version(newest)
            });
            let as_in_4_2 = ApiVersionsResponse::default().with_api_keys(served.collect());
            call.answer(|_: ApiVersionsRequest| ready(as_in_4_2)).await
        }
        Ok(ApiKey::OffsetFetch) => {
            let denied = ErrorCode::GroupAuthorizationFailed.code();
            call.answer(|_: OffsetFetchRequest| {
                ready(OffsetFetchResponse::default().with_error_code(denied))
            })
            .await
        }
        Ok(ApiKey::OffsetCommit) => {
            call.answer(|_: OffsetCommitRequest| ready(Default::default())).await
        }
        other => anyhow::bail!("the request {other:?} is not simulated"),
    }
}

struct Call {
    header: RequestHeader,
    frame: Bytes,
}

impl Call {
    async fn answer<R: Request, F: Future<Output = R::Response>>(
        mut self,
        act: impl FnOnce(R) -> F,
    ) -> Result<Vec<u8>> {
        let (version, mut bytes) = (self.header.request_api_version, vec![0; 4]);
        let response = act(<R as Decodable>::decode(&mut self.frame, version)?).await;
        let header = ResponseHeader::default().with_correlation_id(self.header.correlation_id);
        header.encode(&mut bytes, R::Response::header_version(version))?;
        response.encode(&mut bytes, version)?;
        let length = bytes.len() as u32 - 4;
        (&mut bytes[..]).put_u32(length);
        Ok(bytes)
    }
}

fn code<T>(outcome: &Result<T, ErrorCode>) -> i16 {
    outcome.as_ref().err().map_or(0, ErrorCode::code)
}

fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.into())
}

impl World {
    /// Nobody can claim a topic here, so the ledger could never take one that it had not noted.
    fn create_topics(&mut self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let response = self.kafka.create(request);
        let names = self.kafka.topics.iter().map(|topic| &topic.name);
        let is_noted = |name: &str| self.bucket.ever.contains_key(&format!("created/{name}.json"));
        let mut unnoted = names.filter(|name| !name.ends_with(".posted") && !is_noted(name));
        if let Some(name) = unnoted.next() {
            self.fail(Promise::Progress, format!("topic {name} was created before it was noted"));
        }
        response
    }
}

impl Kafka {
    /// A partition, if this broker leads it in this epoch, or in any if that is -1.
    fn led(
        &mut self,
        broker: usize,
        topic: &str,
        index: i32,
        epoch: i32,
    ) -> Result<&mut Log, ErrorCode> {
        let log = self.topic(topic).and_then(|it| it.partitions.get_mut(index as usize));
        match log.ok_or(ErrorCode::UnknownTopicOrPartition)? {
            log if log.leader != broker => Err(ErrorCode::NotLeaderOrFollower),
            log if (0..log.epoch).contains(&epoch) => Err(ErrorCode::FencedLeaderEpoch),
            log => Ok(log),
        }
    }

    /// The same for a client's request, which may be refused for a moment.
    fn asked(
        &mut self,
        broker: usize,
        topic: &str,
        index: i32,
        epoch: i32,
    ) -> Result<&mut Log, ErrorCode> {
        self.quirks.refusal().map_or(Ok(()), Err)?;
        self.led(broker, topic, index, epoch)
    }

    fn metadata(&mut self, request: MetadataRequest) -> MetadataResponse {
        use metadata_response::*;
        let id = |broker: usize| BrokerId(broker as i32);
        let live = self.live_brokers();
        let brokers = live.iter().map(|&broker| {
            let described = MetadataResponseBroker::default().with_node_id(id(broker));
            described.with_host(text("127.0.0.1")).with_port(port_of(broker).into())
        });
        let partition = |(index, log): (i32, &Log)| {
            MetadataResponsePartition::default()
                .with_partition_index(index)
                .with_leader_id(if live.contains(&log.leader) {
                    id(log.leader)
                } else {
                    BrokerId(-1)
                })
                .with_leader_epoch(log.epoch)
                .with_replica_nodes((0..self.brokers.len()).map(id).collect())
                .with_isr_nodes(live.iter().copied().map(id).collect())
        };
        let topics = request.topics.into_iter().flatten().filter_map(|it| it.name).map(|name| {
            let place = self.topics.iter().position(|topic| topic.name == name.as_str());
            let described = MetadataResponseTopic::default().with_name(Some(name));
            let Some(place) = place else {
                return described.with_error_code(ErrorCode::UnknownTopicOrPartition.code());
            };
            let partitions = (0..).zip(&self.topics[place].partitions).map(partition).collect();
            described.with_topic_id(Uuid::from_u128(place as u128 + 1)).with_partitions(partitions)
        });
        MetadataResponse::default().with_brokers(brokers.collect()).with_topics(topics.collect())
    }

    fn create(&mut self, request: CreateTopicsRequest) -> CreateTopicsResponse {
        let results = request.topics.into_iter().map(|wanted| {
            let (name, live) = (wanted.name.to_string(), self.live_brokers());
            let leader = |index: usize| live.get(index % live.len().max(1)).copied().unwrap_or(0);
            let count = wanted.assignments.len().max(wanted.num_partitions.max(0) as usize);
            let partitions = (0..count).map(leader).map(Log::led_by).collect();
            let settings = wanted.configs.into_iter();
            let settings =
                settings.filter_map(|it| Some((it.name.to_string(), it.value?.to_string())));
            if !request.validate_only && self.topic(&name).is_none() {
                self.topics.push(Topic { name, settings: settings.collect(), partitions });
            }
            create_topics_response::CreatableTopicResult::default().with_name(wanted.name)
        });
        CreateTopicsResponse::default().with_topics(results.collect())
    }

    fn grow(&mut self, request: CreatePartitionsRequest) -> CreatePartitionsResponse {
        let results = request.topics.into_iter().map(|wanted| {
            let leader = self.live_brokers().first().copied().unwrap_or(0);
            let partitions = &mut self.topic(&wanted.name).expect("the topic exists").partitions;
            let count = partitions.len().max(wanted.count as usize);
            partitions.resize_with(count, || Log::led_by(leader));
            create_partitions_response::CreatePartitionsTopicResult::default()
                .with_name(wanted.name)
        });
        CreatePartitionsResponse::default().with_results(results.collect())
    }

    fn settings(&mut self, request: DescribeConfigsRequest) -> DescribeConfigsResponse {
        use describe_configs_response::*;
        let results = request.resources.into_iter().map(|resource| {
            let is_broker = resource.resource_name.parse::<i32>().is_ok();
            let topic = self.topic(&resource.resource_name);
            let is_unknown = topic.is_none() && !is_broker;
            let settings = topic.into_iter().flat_map(|it| &it.settings).map(|(name, value)| {
                let setting = DescribeConfigsResourceResult::default().with_name(text(name));
                setting.with_value(Some(text(value)))
            });
            DescribeConfigsResult::default()
                .with_error_code(i16::from(is_unknown) * ErrorCode::UnknownTopicOrPartition.code())
                .with_configs(settings.collect())
                .with_resource_name(resource.resource_name)
        });
        DescribeConfigsResponse::default().with_results(results.collect())
    }

    fn offsets(&mut self, broker: usize, request: ListOffsetsRequest) -> ListOffsetsResponse {
        use list_offsets_response::*;
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|asked| {
                let is_known = !self.quirks.lacks_offset();
                let log = self.asked(
                    broker,
                    &topic.name,
                    asked.partition_index,
                    asked.current_leader_epoch,
                );
                let offset = log.map(|it| {
                    if asked.timestamp == EARLIEST { it.start } else { it.high_watermark() }
                });
                ListOffsetsPartitionResponse::default()
                    .with_partition_index(asked.partition_index)
                    .with_error_code(code(&offset))
                    .with_offset(offset.ok().filter(|_| is_known).unwrap_or(-1))
            });
            ListOffsetsTopicResponse::default()
                .with_partitions(partitions.collect())
                .with_name(topic.name)
        });
        ListOffsetsResponse::default().with_topics(topics.collect())
    }

    fn ends(
        &mut self,
        broker: usize,
        request: OffsetForLeaderEpochRequest,
    ) -> OffsetForLeaderEpochResponse {
        use offset_for_leader_epoch_response::*;
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partitions.iter().map(|asked| {
                let log =
                    self.asked(broker, &topic.topic, asked.partition, asked.current_leader_epoch);
                let found = log.map(|log| log.end_of_epoch(asked.leader_epoch));
                let (epoch, end) = found.ok().flatten().unwrap_or((-1, -1));
                let answer = EpochEndOffset::default().with_partition(asked.partition);
                answer.with_error_code(code(&found)).with_leader_epoch(epoch).with_end_offset(end)
            });
            OffsetForLeaderTopicResult::default()
                .with_partitions(partitions.collect())
                .with_topic(topic.topic)
        });
        OffsetForLeaderEpochResponse::default().with_topics(topics.collect())
    }

    fn producers(
        &mut self,
        broker: usize,
        request: DescribeProducersRequest,
    ) -> DescribeProducersResponse {
        use describe_producers_response::*;
        let topics = request.topics.into_iter().map(|topic| {
            let partitions = topic.partition_indexes.iter().map(|&index| {
                let next = self
                    .asked(broker, &topic.name, index, -1)
                    .map(|it| it.next_sequence(PRODUCER_ID));
                let known = next.into_iter().flatten().map(|next| {
                    ProducerState::default()
                        .with_producer_id(PRODUCER_ID.into())
                        .with_producer_epoch(next.producer_epoch.into())
                        .with_last_sequence(next.base_sequence - 1)
                });
                let answer = PartitionResponse::default().with_partition_index(index);
                answer.with_error_code(code(&next)).with_active_producers(known.collect())
            });
            TopicResponse::default().with_partitions(partitions.collect()).with_name(topic.name)
        });
        DescribeProducersResponse::default().with_topics(topics.collect())
    }
}

/// Waits until there is anything to tell, or for as long as the request allows.
async fn fetch(broker: usize, request: FetchRequest) -> FetchResponse {
    use fetch_response::*;
    let end = Instant::now() + Duration::from_millis(request.max_wait_ms as u64);
    let changed = world(|world| world.kafka.changed.clone());
    loop {
        let topics = request.topics.iter().map(|topic| {
            let read = |asked| world(|world| world.read(broker, topic.topic_id, asked));
            let answer = FetchableTopicResponse::default().with_topic_id(topic.topic_id);
            answer.with_partitions(topic.partitions.iter().map(read).collect())
        });
        let mut topics: Vec<_> = topics.collect();
        if world(|world| world.kafka.quirks.is_crowded()) {
            let records = topics.iter_mut().flat_map(|it| &mut it.partitions);
            let records = records.flat_map(|it| &mut it.records).filter(|it| !it.is_empty());
            records.skip(1).for_each(Bytes::clear);
        }
        let has_news = topics.iter().flat_map(|topic| &topic.partitions).any(|it| {
            let has_records = it.records.as_ref().is_some_and(|records| !records.is_empty());
            has_records || it.error_code != 0 || it.diverging_epoch.epoch >= 0
        });
        if has_news || Instant::now() >= end || timeout_at(end, changed.notified()).await.is_err() {
            return FetchResponse::default().with_responses(topics);
        }
    }
}

async fn produce(broker: usize, request: ProduceRequest) -> ProduceResponse {
    use produce_response::*;
    let mut taken = Vec::new();
    for topic in request.topic_data {
        for data in topic.partition_data {
            let bytes = data.records.unwrap_or_default();
            let outcome = world(|world| world.take_batch(broker, &topic.name, data.index, &bytes));
            taken.push((topic.name.clone(), data.index, outcome));
        }
    }
    sleep(world(|world| world.delay(world.scenario.kafka_latency))).await;
    // The followers have caught up, unless the leader has changed meanwhile.
    let topics = taken.into_iter().map(|(name, index, outcome)| {
        let outcome = outcome.and_then(|(epoch, entry)| {
            let commit = |log: &mut Log| log.commit(entry.offsets.end);
            let committed = world(|it| it.kafka.led(broker, &name, index, epoch).map(commit));
            committed.map(|()| entry).map_err(|_| ErrorCode::NotLeaderOrFollower)
        });
        let answer =
            PartitionProduceResponse::default().with_index(index).with_error_code(code(&outcome));
        let (offset, time_ms) = outcome.map_or((-1, -1), |it| (it.offsets.start, it.time_ms));
        let answer = answer.with_base_offset(offset).with_log_append_time_ms(time_ms);
        TopicProduceResponse::default().with_name(name).with_partition_responses(vec![answer])
    });
    ProduceResponse::default().with_responses(topics.collect())
}

impl World {
    /// How long the broker reads nothing more from a connection, after it has answered this request.
    fn throttle_ms(&mut self, key: i16) -> i32 {
        self.kafka.quirks.is_stormy = self.is_stormy;
        let has_quota = [ApiKey::Fetch, ApiKey::Produce, ApiKey::Metadata].map(|it| it as i16);
        let ms = if has_quota.contains(&key) { self.kafka.quirks.throttle_ms() } else { 0 };
        if ms > 0 {
            self.note("requests throttled");
        }
        ms
    }

    fn read(
        &mut self,
        broker: usize,
        topic: Uuid,
        asked: &fetch_request::FetchPartition,
    ) -> fetch_response::PartitionData {
        let answer = fetch_response::PartitionData::default().with_partition_index(asked.partition);
        let (name, offset) =
            (self.kafka.topics[topic.as_u128() as usize - 1].name.clone(), asked.fetch_offset);
        let log = match self.kafka.asked(broker, &name, asked.partition, asked.current_leader_epoch)
        {
            Ok(log) => log,
            Err(error) => return answer.with_error_code(error.code()),
        };
        let end = log.high_watermark();
        let answer = answer.with_high_watermark(end).with_last_stable_offset(end);
        let answer = answer.with_log_start_offset(log.start);
        match log.divergence(offset, asked.last_fetched_epoch) {
            Some((epoch, end)) if offset >= log.start => {
                let diverging = fetch_response::EpochEndOffset::default().with_epoch(epoch);
                answer.with_diverging_epoch(diverging.with_end_offset(end))
            }
            _ if !(log.start..=log.end()).contains(&offset) => {
                answer.with_error_code(ErrorCode::OffsetOutOfRange.code())
            }
            _ => {
                let unread = log.batches[..log.committed].iter().skip(log.batches_before(offset));
                let (mut records, most_batches) =
                    (Vec::new(), self.dice.pick(&[1, 4, 1_000, 1_000]));
                for batch in unread.take(most_batches) {
                    if records.len() < asked.partition_max_bytes as usize {
                        records.extend_from_slice(&batch.bytes);
                    }
                }
                answer.with_records(Some(records.into()))
            }
        }
    }

    /// Returns the leader's epoch, and where the batch lies.
    fn take_batch(
        &mut self,
        broker: usize,
        topic: &str,
        index: i32,
        bytes: &[u8],
    ) -> Result<(i32, Entry), ErrorCode> {
        let partition = self.kafka.topic(topic).and_then(|it| it.results_of(index as usize));
        let log = self.kafka.asked(broker, topic, index, -1)?;
        let (epoch, first) = (log.epoch, log.results_in(log.batches.len()));
        let admitted =
            log.admit(bytes).inspect_err(|_| self.witness.note("result batches refused"))?;
        if let Some(earlier) = admitted {
            self.note("result batches repeated");
            return Ok((epoch, earlier));
        }
        let entry = log.append(bytes, Holds::Results);
        self.witness.say(format_args!(
            "kafka: {topic}-{index} gets {:?}, from result {first}",
            entry.offsets
        ));
        self.check_published(partition.expect("the ledger writes only results"), first, bytes);
        Ok((epoch, entry))
    }
}
