//! Measures this client on three local brokers: the CPU that reading takes beside librdkafka, how
//! soon an fsynced append can be read, and what a paused or killed broker costs. Linux only.

use std::time::{Duration, Instant};

use ledgerline_kafka::{
    Acks, BatchWriter, Client, Compression, Consumer, ConsumerOptions, Content, Deliveries,
    NewTopic, Position, Scratch, TopicPartition,
};
use ledgerline_local::TestCluster;
use rdkafka::consumer::{BaseConsumer, Consumer as _};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

const RECORDS: usize = 2_000_000;
const PARTITIONS: i32 = 8;

#[tokio::main]
async fn main() {
    let kafka = TestCluster::kafka(3);
    let client = Client::new([kafka.bootstrap()]);
    for compression in [Compression::None, Compression::Lz4] {
        let topic = format!("{compression:?}");
        fill(&client, &topic, compression).await;
        for _ in 0..3 {
            let started = cpu_seconds();
            let bytes = read_batches(&client, &topic).await;
            let between = cpu_seconds();
            assert_eq!(read_with_librdkafka(&kafka, &topic), bytes);
            let [ours, theirs] = [between - started, cpu_seconds() - between];
            let [ours, theirs] = [ours, theirs].map(|seconds| seconds * 1e6 / RECORDS as f64);
            println!("{topic}: {ours:.2} µs a record in batches, {theirs:.2} µs with librdkafka");
        }
    }
    for (round, acks) in [Acks::All, Acks::Leader].repeat(3).into_iter().enumerate() {
        time_appends(&client, &format!("synced-{round}"), acks).await;
    }
    for round in 0..3 {
        time_fault(&kafka, &client, &format!("paused-{round}"), TestCluster::pause_broker).await;
        time_fault(&kafka, &client, &format!("killed-{round}"), TestCluster::kill_broker).await;
    }
}

fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let user_and_system = stat.split(' ').skip(13).take(2);
    user_and_system.map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn batch(first: usize, count: usize, compression: Compression) -> bytes::Bytes {
    let mut writer = BatchWriter::default();
    for number in first..first + count {
        let id = (number as u128 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        let (wallet, amount) = (id >> 80, id % 9973);
        let event = format!(
            r#"{{"id":"{id:032x}","time":1798761600000,"wallet":{wallet},"merchant":3,"amount":{amount},"currency":"USD"}}"#
        );
        writer.push(None, Some(event.as_bytes()), &[]);
    }
    writer.finish(None, compression)
}

async fn create(client: &Client, name: &str, partitions: i32, replicas: i16, synced: bool) {
    let settings = Vec::from_iter(synced.then(|| ("flush.messages".into(), "1".into())));
    client
        .create_topic(&NewTopic { name: name.into(), partitions, replicas, settings })
        .await
        .unwrap();
}

async fn append(client: &Client, partition: &TopicPartition, batch: bytes::Bytes) {
    let attempt = async || {
        client.connect_to_leader(partition).await?.produce_one(partition, batch.clone()).await
    };
    while attempt().await.is_err() {
        client.refreshed().await;
    }
}

async fn fill(client: &Client, topic: &str, compression: Compression) {
    create(client, topic, PARTITIONS, 1, false).await;
    for (first, index) in (0..RECORDS).step_by(500).zip((0..PARTITIONS).cycle()) {
        append(client, &TopicPartition::new(topic, index), batch(first, 500, compression)).await;
    }
}

fn follow(client: &Client, topic: &str, partitions: i32) -> Deliveries {
    let options = ConsumerOptions { pace: Duration::ZERO, ..ConsumerOptions::default() };
    let (consumer, deliveries) = Consumer::start(client, options);
    (0..partitions)
        .for_each(|at| consumer.assign(&TopicPartition::new(topic, at), Position::at(0)));
    deliveries
}

async fn read_batches(client: &Client, topic: &str) -> usize {
    let (mut deliveries, mut scratch) = (follow(client, topic, PARTITIONS), Scratch::default());
    let (mut count, mut bytes) = (0, 0);
    while count < RECORDS {
        if let Content::Records(fetched) = deliveries.next().await.content {
            let read = fetched.for_each(&mut scratch, |record| {
                count += 1;
                bytes += record.value.map_or(0, <[u8]>::len);
            });
            read.unwrap();
        }
    }
    bytes
}

fn read_with_librdkafka(kafka: &TestCluster, topic: &str) -> usize {
    let settings = [
        ("bootstrap.servers", kafka.bootstrap().as_str()),
        ("group.id", "costs"),
        ("enable.auto.commit", "false"),
        ("enable.auto.offset.store", "false"),
        ("check.crcs", "true"),
        ("fetch.queue.backoff.ms", "5"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()));
    let consumer: BaseConsumer = ClientConfig::from_iter(settings).create().unwrap();
    let mut assignment = TopicPartitionList::new();
    assignment.add_partition_range(topic, 0, PARTITIONS - 1);
    assignment.set_all_offsets(Offset::Beginning).unwrap();
    consumer.assign(&assignment).unwrap();
    consumer
        .iter()
        .take(RECORDS)
        .map(|record| record.unwrap().payload().map_or(0, <[u8]>::len))
        .sum()
}

/// Appends 300 events every 10 ms on one connection, as a busy lane does, and times their reading.
async fn time_appends(client: &Client, topic: &str, acks: Acks) {
    const BATCHES: u32 = 400;
    create(client, topic, 1, 3, true).await;
    let partition = TopicPartition::new(topic, 0);
    append(client, &partition, batch(0, 300, Compression::Lz4)).await;
    let mut deliveries = follow(client, topic, 1);
    let connection = client.connect_to_leader(&partition).await.unwrap();
    let started = Instant::now() + Duration::from_millis(500);
    let due = move |number: u32| started + Duration::from_millis(10) * number;
    tokio::spawn(async move {
        for number in 0..BATCHES {
            let batches = vec![(partition.clone(), batch(0, 300, Compression::Lz4))];
            tokio::time::sleep_until(due(number).into()).await;
            tokio::spawn(connection.produce(acks, batches));
        }
    });
    let mut waits = Vec::new();
    while waits.len() < BATCHES as usize {
        if let Content::Records(fetched) = deliveries.next().await.content {
            let numbers = waits.len() as u32..(fetched.next.offset as u32 / 300).saturating_sub(1);
            waits.extend(numbers.map(|number| due(number).elapsed()));
        }
    }
    waits.sort();
    let [median, tail] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{acks:?}: readable after {median:.1?} at the median, {tail:.1?} at p99");
}

async fn time_fault(
    kafka: &TestCluster,
    client: &Client,
    topic: &str,
    fault: fn(&TestCluster, usize),
) {
    create(client, topic, 1, 3, true).await;
    let partition = TopicPartition::new(topic, 0);
    let mut deliveries = follow(client, topic, 1);
    let mut round_trip = async |offset| {
        append(client, &partition, batch(0, 1, Compression::None)).await;
        while !matches!(deliveries.next().await.content, Content::Records(it) if it.next.offset > offset)
        {
        }
    };
    round_trip(0).await;
    let started = Instant::now();
    fault(kafka, client.metadata().leader(&partition).unwrap().broker as usize);
    round_trip(1).await;
    println!("{topic}: a record was written and read after {:.2?}", started.elapsed());
    kafka.restart();
    while client.topic(topic).await.unwrap().partitions[0].in_sync.len() < 3 {}
}
